"""The MongoDB connector's entry points and prerequisites."""

import functools
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from datetime import UTC
from typing import Any

import pyarrow as pa

from crossfeed.config.sources import MongoConfig
from crossfeed.model.errors import ConfigError, ProblemList, TransientError
from crossfeed.model.names import match_name
from crossfeed.model.positions import Checkpoint, LogOffset, Position
from crossfeed.model.schema import TableDescription, TableProfile, TableSchema
from crossfeed.sources.base import Source
from crossfeed.sources.context import ShardContext
from crossfeed.sources.discovery import DiscoveredTable
from crossfeed.sources.identity import SourceIdentity
from crossfeed.sources.log_batch import LogBatch
from crossfeed.sources.mongodb.backfill import (
    estimate_decoded_size,
    estimate_document_count,
    plan_chunks,
    read_chunk_rows,
    wait_for_clone,
)
from crossfeed.sources.mongodb.checksums import MongoChecksums
from crossfeed.sources.mongodb.client import Client, Cursor
from crossfeed.sources.mongodb.discovery import discover_tables
from crossfeed.sources.mongodb.history import History
from crossfeed.sources.mongodb.key_bounds import KeyBounds
from crossfeed.sources.mongodb.layout import CollectionLayout, build_schema
from crossfeed.sources.mongodb.log import LogReader
from crossfeed.sources.mongodb.lookups import look_up_rows, read_page
from crossfeed.sources.mongodb.profile import fetch_history_seconds, profile_collection
from crossfeed.sources.mongodb.raw_bson import compile_kernels
from crossfeed.sources.mongodb.shard_continuity import CHUNKS_GRANT_HINT, fetch_last_migration_time
from crossfeed.sources.mongodb.sharding import (
    fetch_cluster_id,
    fetch_shard_keys,
    list_committing_transactions,
)
from crossfeed.sources.reads import DEFAULT_CHUNK_ROW_COUNT, Chunk, Page, limit_chunk_row_count
from crossfeed.sources.session import SessionRequest, SourceSession, check_generation

_HISTORY_CHECK_INTERVAL_SECONDS = 10
_MIN_WIRE_VERSION = 21  # MongoDB 7.0, the first major release with `disambiguatedPaths`.
_MIN_SHARDED_VERSION = [8, 2, 1]  # The first with `showCommitTimestamp`.


class MongoSource(Source[MongoConfig]):
    """One database of one replica set or sharded cluster. Capture creates nothing in it."""

    logs_every_write = True

    def discover_tables(self) -> Iterator[DiscoveredTable]:
        return discover_tables(self.context)

    def describe_table(self, name_parts: Sequence[str]) -> TableDescription:
        name = self._find_declared_name(".".join(name_parts))
        with Client(self.context) as client:
            _check_server(client)
            schema = build_schema(self.context, name, client.is_sharded)
            _check_collection(client, name)
            fallible = frozenset(schema.arrow_schema.names).difference(schema.primary_key)
            return TableDescription(schema, estimate_document_count(client, name), fallible_columns=fallible)

    def fetch_identity(
        self, table_names: Sequence[str], checkpoint: Checkpoint | None = None
    ) -> SourceIdentity:
        """A cluster has several routers, and cloned replica sets have equal UUIDs."""
        with Client(self.context) as client:
            _check_server(client)
            if client.is_sharded:
                uuids = filter(None, map(_get_uuid, client.list_collections(table_names).values()))
                locations = frozenset(f"collection {uuid.hex()}" for uuid in uuids)
                prefix = f"database {client.database_name} of cluster "
                if cluster_id := fetch_cluster_id(client):
                    return SourceIdentity(locations, prefix + cluster_id)
                return SourceIdentity(locations, database_id_prefix=prefix)
            database_id = f"database {client.database_name} of replica set {client.hello['setName']}"
            process_id = client.hello["topologyVersion"]["processId"]
        return SourceIdentity(frozenset([f"{database_id}, on process {process_id}"]), database_id)

    def fetch_time(self) -> float:
        with Client(self.context) as client:
            return float(client.hello["localTime"].replace(tzinfo=UTC).timestamp())

    def profile_table(self, table: TableSchema) -> TableProfile:
        with Client(self.context) as client:
            _check_collection(client, table.name)
            return profile_collection(client, _build_layouts(self.context, client, [table])[table.name])

    def check_prerequisites(self, tables: Sequence[TableSchema]) -> None:
        with Client(self.context) as client:
            _check_server(client)
            problems = ProblemList()
            for table in tables:
                with problems.collect():
                    _check_collection(client, table.name)
                    _build_layouts(self.context, client, [table])
            command = {"aggregate": 1, "pipeline": [{"$changeStream": {}}], "cursor": {"batchSize": 0}}
            with problems.collect(), Cursor(client, command) as cursor:
                cursor.fetch_batch()
            if client.is_sharded:
                with problems.collect():
                    list_committing_transactions(client)
            problems.raise_errors()

    def list_warnings(self) -> list[str]:
        with Client(self.context) as client:
            if not client.is_sharded:
                return []
            try:
                fetch_last_migration_time(client, [], [], 0)
            except ConfigError:
                return [
                    "the user may not read config.chunks, so every added shard and every restart or "
                    f"election of a shard causes a repair. {CHUNKS_GRANT_HINT}"
                ]
        return []

    def open_session(self, request: SessionRequest) -> SourceSession:
        with ExitStack() as on_error:
            client = on_error.enter_context(Client(self.context))
            _check_server(client)
            session = MongoSession(self.context, client, request)
            on_error.pop_all()
            return session

    @contextmanager
    def open_table_reader(self, table: TableSchema) -> Iterator[MongoChecksums]:
        with Client(self.context) as client:
            layout = _build_layouts(self.context, client, [table])[table.name]
            yield MongoChecksums(client, layout, DEFAULT_CHUNK_ROW_COUNT)

    def updates_filtered_rows(self, table: TableSchema) -> bool:
        return True

    def create_head_check(self, table: TableSchema, position: Position) -> Callable[[Position], bool]:
        with Client(self.context) as client:
            head = client.fetch_head()
        return lambda later: later.offset >= head

    def compile_kernels(self) -> None:
        compile_kernels()

    def _find_declared_name(self, name: str) -> str:
        declared = self.context.config.tables
        declared_name = match_name(name, declared)
        if declared_name is None:
            raise ConfigError(
                f"{self.context.label}: table {name!r} is not declared in the configuration "
                f"(declared: {', '.join(declared) or 'none'})",
                f"Correct the name, or add [sources.{self.context.source_name}.tables.{name}] "
                'with its fields, as in columns = { order_id = "BIGINT" }',
            )
        return declared_name


class MongoSession(SourceSession):
    def __init__(self, context: ShardContext[MongoConfig], client: Client, request: SessionRequest) -> None:
        self._context = context
        self._client = client
        self._chunk_row_count = request.chunk_row_count
        self._get_chunk_row_count = functools.cache(self._choose_chunk_row_count)
        checkpoint = request.checkpoint
        self._opened_at = client.fetch_head()
        self._history_seconds = 0
        self._history_checked_at = 0
        self._derived_layouts: dict[TableSchema, CollectionLayout] = {}
        self._layouts = layouts = _build_layouts(context, client, request.tables)
        self._key_bounds = KeyBounds(client, layouts)
        self._generation, start_time = (
            checkpoint.position.log_offset if checkpoint else (request.first_generation, self._opened_at)
        )
        collections = client.list_collections(layouts)
        uuids = {name: _get_uuid(collections.get(name)) for name in layouts}
        self._history = history = History(client, layouts, uuids, self._opened_at, request)
        if client.is_sharded:  # Any DDL ends the generation, so its positions have one UUID for each name.
            client.snapshot_uuids = {n: state.uuid for n, state in history.collections.items() if state.uuid}
        use_post_images = any(
            layouts[name].json_paths
            and entry["options"].get("changeStreamPreAndPostImages", {}).get("enabled")
            for name, entry in collections.items()
        )
        self._log = LogReader(
            client,
            layouts,
            history,
            self._generation,
            start_time,
            use_post_images,
            request.backfilling_tables,
        )

    def read_log(self, duration: float) -> LogBatch:
        batch = self._log.read_batch(duration)
        self._key_bounds.add_batch(batch)
        return batch

    def fetch_head(self) -> LogOffset:
        return (self._generation, self._client.fetch_head())

    def plan_backfill(self, table: TableSchema, start: Checkpoint) -> list[bytes]:
        # The log omits a new table's events from before this session, so its chunks must include them.
        start_time = max(start.position.offset, self._opened_at)
        wait_for_clone(self._client, table.name)
        return plan_chunks(self._client, table.name, start_time, self._get_chunk_row_count(table))

    def read_chunk(self, table: TableSchema, descriptor: bytes) -> Chunk:
        rows = read_chunk_rows(self._client, self._build_layout(table), descriptor)
        return Chunk(rows, self.fetch_head())

    def retain_history(self, oldest_offset: LogOffset | None) -> LogOffset | None:
        """The server keeps a fixed window of history, whatever its clients need."""
        if oldest_offset is None:
            return None
        head_seconds = self._client.last_head >> 32
        if head_seconds >= self._history_checked_at + _HISTORY_CHECK_INTERVAL_SECONDS:
            self._history_seconds = fetch_history_seconds(self._client)
            self._history_checked_at = head_seconds
        return (self._generation, max(head_seconds - self._history_seconds + 1, 0) << 32)

    def look_up_rows(self, table: TableSchema, keys: pa.Table, position: Position) -> pa.Table:
        cluster_time = self._get_cluster_time(table, position)
        keys = self._key_bounds.remove_absent_keys(table.name, keys, cluster_time)
        return look_up_rows(self._client, self._build_layout(table), keys, cluster_time)

    def read_page(self, table: TableSchema, token: bytes, position: Position) -> Page:
        cluster_time = self._get_cluster_time(table, position)
        return read_page(
            self._client, self._build_layout(table), token, cluster_time, self._get_chunk_row_count(table)
        )

    def create_checksums(self, table: TableSchema, start: Checkpoint) -> MongoChecksums:
        wait_for_clone(self._client, table.name)
        return MongoChecksums(self._client, self._build_layout(table), self._chunk_row_count)

    def try_end_backfill(self, table: TableSchema) -> bool:
        self._log.backfilling_tables.discard(table.name)
        return True

    def close(self) -> None:
        self._log.close()
        self._client.close()

    def _choose_chunk_row_count(self, table: TableSchema) -> int:
        row_size = estimate_decoded_size(self._client, self._build_layout(table))
        return limit_chunk_row_count(self._chunk_row_count, row_size)

    def _build_layout(self, table: TableSchema) -> CollectionLayout:
        """`table` may have fewer columns than the session captures, and another predicate."""
        if table not in self._derived_layouts:
            captured = self._layouts[table.name]
            layout = CollectionLayout(self._context, table, captured.shard_key, captured.collation)
            self._derived_layouts[table] = layout
        return self._derived_layouts[table]

    def _get_cluster_time(self, table: TableSchema, position: Position) -> int:
        check_generation(self._context.label, position, self._generation)
        # The log omits a new collection's earlier events, so it would not bring the rows up to date.
        state = self._history.collections.get(table.name)
        if state is None or position.offset < state.start_time:
            raise TransientError(
                f"{self._context.label}: position {position.text} precedes the capture of collection "
                f"{table.name!r}, so lookups wait for the log"
            )
        return position.offset


def _build_layouts(
    context: ShardContext[MongoConfig], client: Client, tables: Sequence[TableSchema]
) -> dict[str, CollectionLayout]:
    names = [table.name for table in tables]
    shard_keys = fetch_shard_keys(client, names)
    collations = {
        name: entry["options"].get("collation") for name, entry in client.list_collections(names).items()
    }
    return {
        table.name: CollectionLayout(context, table, shard_keys.get(table.name), collations.get(table.name))
        for table in tables
    }


def _get_uuid(collection: dict[str, Any] | None) -> bytes | None:
    uuid = collection and collection["info"].get("uuid")
    return bytes(uuid) if uuid else None


def _check_server(client: Client) -> None:
    hello = client.hello
    if client.is_sharded:
        if client.run_command({"buildInfo": 1})["versionArray"][:3] < _MIN_SHARDED_VERSION:
            raise ConfigError(
                f"{client.label}: the sharded cluster is older than MongoDB 8.2.1, so its change events lack "
                "the commit time of cross-shard transactions",
                "Upgrade the cluster.",
            )
        return
    # Only the members of a sharded cluster report their implicit default write concern.
    if "isImplicitDefaultMajorityWC" in hello:
        raise ConfigError(
            f"{client.label}: the server is a member of a sharded cluster, so it has orphaned documents and "
            "its change stream omits chunk migrations",
            "Use the URL of the cluster's mongos routers.",
        )
    if "setName" not in hello:
        raise ConfigError(
            f"{client.label}: the server is standalone, and change streams need a replica set",
            "Restart mongod with --replSet rs0, then run rs.initiate() once. One member is enough.",
        )
    if hello["maxWireVersion"] < _MIN_WIRE_VERSION:
        raise ConfigError(f"{client.label}: the server is older than MongoDB 7.0", "Upgrade the server.")
    if not hello["isWritablePrimary"]:
        raise TransientError(
            f"{client.label}: the server is not its replica set's primary",
            "Remove directConnection=true from the URL, so that Crossfeed follows the primary.",
        )


def _check_collection(client: Client, name: str) -> None:
    collection = client.list_collections([name]).get(name)
    if collection is None:
        raise ConfigError(
            f"{client.label}: database {client.database_name!r} has no collection {name!r}",
            "Check the database in the URL and the table's name in the configuration, which are "
            f'case-sensitive, or run db.createCollection("{name}").',
        )
    if collection["type"] != "collection":
        raise ConfigError(
            f"{client.label}: {name!r} has the type {collection['type']!r}, which has no change events",
            "Declare an ordinary collection instead.",
        )
