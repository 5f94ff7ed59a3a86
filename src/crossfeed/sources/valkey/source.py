"""The connector for Valkey and Redis. Tables are declared in the configuration."""

import contextlib
import dataclasses
import functools
from collections import Counter
from collections.abc import Callable, Iterator, Sequence

import hiredis
import pyarrow as pa

from crossfeed.config.sources import ValkeyConfig
from crossfeed.model.errors import ConfigError, ProblemList
from crossfeed.model.names import find_name_matches
from crossfeed.model.positions import Checkpoint, Position
from crossfeed.model.schema import TableDescription, TableSchema
from crossfeed.sources.base import Source
from crossfeed.sources.context import ShardContext
from crossfeed.sources.discovery import DiscoveredTable
from crossfeed.sources.identity import SourceIdentity
from crossfeed.sources.reads import RowReplay
from crossfeed.sources.session import SessionRequest, SourceSession
from crossfeed.sources.valkey.client import Client
from crossfeed.sources.valkey.discovery import discover_tables
from crossfeed.sources.valkey.packed_values import pack_fields, unpack_columns
from crossfeed.sources.valkey.replay import KeyReplay
from crossfeed.sources.valkey.replica_gate import ReplicaHistory
from crossfeed.sources.valkey.replication_info import Upstream, WriteQuorum
from crossfeed.sources.valkey.session import ValkeySession
from crossfeed.sources.valkey.slot_imports import compute_slot, expand_ranges
from crossfeed.sources.valkey.state import ResumeToken, decode_record
from crossfeed.sources.valkey.stream import HANDSHAKE_REQUEST
from crossfeed.sources.valkey.table_layout import TableLayout
from crossfeed.sources.valkey.topology import connect_to_primaries, fetch_slot_claim

_SAMPLE_KEY_COUNT = 1000


@functools.cache
def _get_url_history(url: str) -> ReplicaHistory:
    """The offsets outlast a source, since a failing capture in a cluster gets a new one at each handover."""
    return ReplicaHistory()


class ValkeySource(Source[ValkeyConfig]):
    computes_logged_rows = True

    def __init__(self, context: ShardContext[ValkeyConfig]) -> None:
        super().__init__(context)
        self._replica_history = dataclasses.replace(_get_url_history(context.url), delay_seconds={})

    def discover_tables(self) -> Iterator[DiscoveredTable]:
        return discover_tables(self.context)

    def describe_table(self, name_parts: Sequence[str]) -> TableDescription:
        layout = TableLayout(self.context, self._resolve_table_name(".".join(name_parts)))
        with connect_to_primaries(self.context) as clients:
            sample = [key for client in clients for key in _sample_keys(client)]
            key_count = sum(client.execute("DBSIZE") for client in clients)
        match_count = sum(1 for key in sample if layout.pattern.match(key))
        fallible = {column.name for column in layout.schema.columns if column.type != "BLOB"}
        return TableDescription(
            layout.schema,
            key_count * match_count // max(len(sample), 1),
            fallible_columns=frozenset(fallible),
        )

    def fetch_identity(
        self, table_names: Sequence[str], checkpoint: Checkpoint | None = None
    ) -> SourceIdentity:
        """A replica has the replication ID of its primary."""
        token = decode_record(checkpoint.resume_token, ResumeToken) if checkpoint else None
        with connect_to_primaries(self.context, token) as clients:
            return SourceIdentity(
                frozenset(
                    f"database {client.connection.login.database} of replication ID "
                    f"{client.fetch_info('replication')['master_replid']}"
                    for client in clients
                )
            )

    def fetch_time(self) -> float | None:
        """`TIME` would need a further permission."""
        with connect_to_primaries(self.context) as clients:
            microseconds = clients[0].fetch_info("server").get("server_time_usec")
        return int(microseconds) / 1e6 if microseconds else None

    def check_prerequisites(self, tables: Sequence[TableSchema]) -> None:
        layouts = [TableLayout(self.context, self._resolve_table_name(t.name), t.columns) for t in tables]
        problems = ProblemList()
        with connect_to_primaries(self.context) as clients:
            for client in clients:
                with problems.collect():
                    _check_replication(client)
                with problems.collect():
                    client.declares_keys(b"GET")
                with problems.collect():
                    sample = _sample_keys(client)
                    for layout in layouts:
                        with problems.collect():
                            _check_table(client, layout, list(filter(layout.pattern.match, sample)))
        problems.raise_errors()

    def list_warnings(self) -> list[str]:
        with connect_to_primaries(self.context) as clients, contextlib.ExitStack() as resources:
            if Upstream(self.context, clients[0], resources).has_reached_primary:
                return []
        effect = (
            "rows can revert if the replica needs longer than replica_catch_up_seconds"
            if self.context.config.replica_catch_up_seconds
            else "after a crash of the primary, the views are stale until you set replica_catch_up_seconds"
        )
        return [
            "The URL leads to a replica whose primary does not answer INFO. The lag is unknown, capture "
            f"cannot wait for the primary's other replicas, and {effect}. "
            "Let the user run INFO on the primary."
        ]

    def open_session(self, request: SessionRequest) -> SourceSession:
        return ValkeySession(self.context, request, self._replica_history)

    @contextlib.contextmanager
    def open_table_reader(self, table: TableSchema) -> Iterator[Iterator[pa.Table]]:
        layout = TableLayout(self.context, table.name, table.columns)
        with connect_to_primaries(self.context) as clients:
            yield (rows for client in clients for rows in _scan_rows(client, layout, clients))

    def create_head_check(self, table: TableSchema, position: Position) -> Callable[[Position], bool]:
        def fetch_heads() -> dict[str, int]:
            with connect_to_primaries(self.context) as clients:
                infos = [client.fetch_info("replication") for client in clients]
            return {info["master_replid"]: int(info["master_repl_offset"]) for info in infos}

        heads = fetch_heads()

        def includes_heads(later: Position) -> bool:
            nonlocal heads
            offsets = dict(part.split(":") for part in later.text.split(","))
            if not heads.keys() <= offsets.keys():  # A failover may have ended one of those streams.
                heads = fetch_heads()
            return all(int(offsets.get(replication_id, -1)) >= head for replication_id, head in heads.items())

        return includes_heads

    @contextlib.contextmanager
    def open_replay(self, table: TableSchema, keys: pa.Table) -> Iterator[RowReplay]:
        layout = TableLayout(self.context, table.name, table.columns)
        with connect_to_primaries(self.context) as clients, contextlib.ExitStack() as resources:
            yield KeyReplay(self.context, clients, layout, layout.format_keys(keys), resources)

    def compile_kernels(self) -> None:
        unpack_columns(pa.array([pack_fields([None])], pa.large_binary()), 1)

    def _resolve_table_name(self, name: str) -> str:
        declared = self.context.config.tables
        matches = find_name_matches(name, declared)
        if len(matches) == 1:
            return matches[0]
        if matches:
            raise ConfigError(
                f"{self.context.label}: the table name {name!r} matches {' and '.join(matches)}.",
                "Write the name in the letter case of its declaration.",
            )
        raise ConfigError(
            f"{self.context.label} has no table {name!r}. Declared tables: {', '.join(declared) or 'none'}.",
            f"Add [sources.{self.context.source_name}.tables.{name}] with, for example, "
            f'key_pattern = "{name}:{{id}}" and columns = {{ id = "BIGINT", name = "VARCHAR" }}.',
        )


def _scan_rows(client: Client, layout: TableLayout, primaries: Sequence[Client]) -> Iterator[pa.Table]:
    """Yield every row that exists throughout the scan at least once.

    A key that `client`'s node is importing is no row while the slot's owner among `primaries` has it too.
    """
    imported_slots = (
        expand_ranges(fetch_slot_claim(client).imported_ranges) if client.is_cluster_node else set()
    )
    slots_by_owner = {
        other: imported_slots & expand_ranges(fetch_slot_claim(other).ranges)
        for other in primaries
        if imported_slots and other is not client
    }
    cursor: bytes | None = b"0"
    while cursor:
        page, _ = client.read_scan_page(layout, cursor)
        cursor, values = page.next_cursor, page.values
        for keys in page.split_unread_keys():
            values |= client.read_keys({layout: keys}, checks_existence=True).values[layout]
        for owner, slots in slots_by_owner.items():
            if imported_keys := [key for key in values if slots and compute_slot(key) in slots]:
                for key in owner.fetch_types(imported_keys):
                    del values[key]
        if rows := {key: value for key, value in values.items() if isinstance(value, bytes)}:
            yield layout.build_rows(list(rows), list(rows.values()))


def _sample_keys(client: Client) -> list[bytes]:
    return client.execute("SCAN", 0, "COUNT", _SAMPLE_KEY_COUNT)[1]


def _check_replication(client: Client) -> None:
    WriteQuorum(client).check_replicas(client.fetch_info("replication"))
    client.execute(*HANDSHAKE_REQUEST)
    # The server checks that PSYNC exists and is permitted, then rejects the offset and starts nothing.
    (reply,) = client.connection.execute_pipeline([(client.connection.login.psync_command, "?", "invalid")])
    if isinstance(reply, hiredis.ReplyError) and "not an integer" not in str(reply):
        raise client.connection.translate_error_reply("PSYNC", str(reply))


def _check_table(client: Client, layout: TableLayout, sample: Sequence[bytes]) -> None:
    example_key = layout.pattern.text.format_map(dict.fromkeys(layout.pattern.column_names, 0)).encode()
    client.read_keys({layout: [example_key]}, checks_existence=True)
    if layout.is_hash and not client.is_cluster_node:
        client.execute("HGET", example_key, "")
    client.read_scan_page(layout, b"0")
    type_counts = Counter(client.fetch_types(sample).values())
    expected_type = b"hash" if layout.is_hash else b"string"
    if type_counts and expected_type not in type_counts:
        actual_type = type_counts.most_common(1)[0][0].decode()
        raise ConfigError(
            f"{client.connection.label}: the sampled keys that match {layout.pattern.text!r} have type "
            f"{actual_type}, but {layout.section} declares {expected_type.decode()} keys.",
            "Set value_column for string keys, and omit it for hash keys. Other types cannot be tables.",
        )
