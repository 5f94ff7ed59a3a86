"""The entry point of the ClickHouse connector."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress

from crossfeed.config.sources import ClickHouseConfig
from crossfeed.model.errors import ConfigError, ProblemList
from crossfeed.model.positions import Checkpoint, Position
from crossfeed.model.schema import Column, TableDescription, TableProfile, TableSchema
from crossfeed.sources.base import Source
from crossfeed.sources.clickhouse.alignment import (
    MARKER_GRANT_HINT,
    MARKER_GRANT_QUERY,
    MEMORY_JOIN_HINT,
    MEMORY_JOIN_PROBLEM,
)
from crossfeed.sources.clickhouse.catalog import (
    fetch_catalog_table,
    fetch_server_identity,
    fetch_table_identity,
    resolve_table,
)
from crossfeed.sources.clickhouse.checksums import LiveChecksums
from crossfeed.sources.clickhouse.client import ONE_REPLICA_HINT, Client, QueryError
from crossfeed.sources.clickhouse.discovery import discover_tables
from crossfeed.sources.clickhouse.queries import TableQueries
from crossfeed.sources.clickhouse.session import ClickHouseSession
from crossfeed.sources.discovery import DiscoveredTable
from crossfeed.sources.identity import SourceIdentity
from crossfeed.sources.session import SessionRequest, SourceSession
from crossfeed.sources.warehouse import resolve_primary_key

_ROUTING_CONNECTION_COUNT = 8


class ClickHouseSource(Source[ClickHouseConfig]):
    """One ClickHouse server. Nothing is ever written to it."""

    def discover_tables(self) -> Iterator[DiscoveredTable]:
        return discover_tables(self.context)

    def describe_table(self, name_parts: Sequence[str]) -> TableDescription:
        with closing(Client(self.context)) as client:
            name, row_count = resolve_table(client, name_parts)
            table = fetch_catalog_table(client, name)
        key = resolve_primary_key(self.context, name, table.columns, table.unsupported_columns)
        columns = tuple(Column(name, mapping.sql_type) for name, mapping in table.columns.items())
        schema = TableSchema(self.context.source_name, name, columns, key)
        fallible = frozenset(name for name, mapping in table.columns.items() if mapping.failure_template)
        return TableDescription(schema, row_count, table.unsupported_columns, fallible_columns=fallible)

    def fetch_identity(
        self, table_names: Sequence[str], checkpoint: Checkpoint | None = None
    ) -> SourceIdentity:
        with closing(Client(self.context)) as client:
            tables = [fetch_table_identity(client, name) for name in table_names]
            return SourceIdentity(
                frozenset().union(*(table.locations for table in tables)),
                fetch_server_identity(client),
                possible_locations=dict(
                    item for table in tables for item in table.possible_locations.items()
                ),
            )

    def fetch_time(self) -> float:
        with closing(Client(self.context)) as client:
            return float(client.fetch_table("SELECT toInt64(now())")[0][0].as_py())

    def profile_table(self, table: TableSchema) -> TableProfile:
        """There are no lookups, because the server cannot read a table as of an earlier poll."""
        if not table.predicate:
            return TableProfile()
        with closing(Client(self.context)) as client:
            catalog_table = fetch_catalog_table(client, table.name)
            catalog_table.check_columns(table, ConfigError)
            share = f"(countIf({TableQueries(catalog_table, table).condition}) + 1) / (count() + 1)"
            result = client.fetch_table(f"SELECT assumeNotNull({share}) FROM {catalog_table.row_source}")
        return TableProfile(selectivity=result[0][0].as_py())

    def check_prerequisites(self, tables: Sequence[TableSchema]) -> None:
        problems = ProblemList()
        with closing(Client(self.context)) as client:
            for table in tables:
                with problems.collect():
                    catalog_table = fetch_catalog_table(client, table.name)
                    catalog_table.check_columns(table, ConfigError)
                    # Reads no rows, but fails without the SELECT grant. A poll reports other errors.
                    with suppress(QueryError):
                        query = TableQueries(catalog_table, table).build_chunk_query([0])
                        client.fetch_table(f"{query} LIMIT 0")
        problems.raise_errors()

    def check_log_access(self) -> None:
        """A load balancer may choose a server for each request, or for each connection."""
        server_ids = set()
        for _ in range(_ROUTING_CONNECTION_COUNT):
            with closing(Client(self.context)) as client:
                server_ids |= {fetch_server_identity(client), fetch_server_identity(client)}
        if len(server_ids) > 1:
            message = f"{self.context.label}: the URL leads to {len(server_ids)} servers in turn"
            raise ConfigError(message, f"{ONE_REPLICA_HINT}.")

    def list_warnings(self) -> list[str]:
        """Return what would hold a view that reads several of the declared tables."""
        tables, warnings = {}, []
        with closing(Client(self.context)) as client:
            for name in self.context.config.tables:
                with suppress(ConfigError):  # `check_prerequisites` reports those of the needed tables.
                    tables[name] = fetch_catalog_table(client, resolve_table(client, name.split(".", 1))[0])
            if len(tables) > 1 and any(table.is_merge_tree for table in tables.values()):
                try:
                    client.fetch_table(MARKER_GRANT_QUERY)
                except ConfigError:
                    warnings.append(f"views that read several of its tables would wait. {MARKER_GRANT_HINT}")
        if len(memory_names := [name for name, table in tables.items() if table.is_memory]) > 1:
            warnings.append(f"{', '.join(memory_names)}: {MEMORY_JOIN_PROBLEM}. {MEMORY_JOIN_HINT}")
        return warnings

    def open_session(self, request: SessionRequest) -> SourceSession:
        return ClickHouseSession(self.context, request)

    @contextmanager
    def open_table_reader(self, table: TableSchema) -> Iterator[LiveChecksums]:
        with closing(Client(self.context)) as client:
            yield LiveChecksums(client, table)

    def create_head_check(self, table: TableSchema, position: Position) -> Callable[[Position], bool]:
        # The poll after `position` may have started already.
        return lambda later: later.offset >= position.offset + 2
