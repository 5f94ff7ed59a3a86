"""The connector's entry point."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager

from msgspec.structs import replace

from crossfeed.config.sources import MySqlConfig
from crossfeed.model.addresses import Address
from crossfeed.model.errors import ProblemList
from crossfeed.model.positions import Checkpoint, Position
from crossfeed.model.schema import TableDescription, TableProfile, TableSchema
from crossfeed.sources.base import Source
from crossfeed.sources.discovery import DiscoveredTable
from crossfeed.sources.identity import SourceIdentity
from crossfeed.sources.mysql import catalog, server
from crossfeed.sources.mysql.connection import Connection, ConnectionPool, Context
from crossfeed.sources.mysql.log.commit_gate import CommitBarrier
from crossfeed.sources.mysql.log.reader import Boundary, check_boundary
from crossfeed.sources.mysql.log.replica_gate import ListedReplica
from crossfeed.sources.mysql.reads.checksums import MySqlChecksums
from crossfeed.sources.mysql.reads.filters import estimate_selectivity
from crossfeed.sources.mysql.replicas import list_replica_warnings
from crossfeed.sources.mysql.session import MySqlSession
from crossfeed.sources.mysql.urls import parse_url
from crossfeed.sources.mysql.warm_up import compile_kernels
from crossfeed.sources.reads import DEFAULT_CHUNK_ROW_COUNT
from crossfeed.sources.session import SessionRequest, SourceSession


class MySqlSource(Source[MySqlConfig]):
    """One database of a MySQL or MariaDB server. Nothing is created in it, and nothing is written."""

    logs_every_write = True

    def __init__(self, context: Context) -> None:
        super().__init__(context)
        self._replicas: dict[Address, ListedReplica] = {}

    def discover_tables(self) -> Iterator[DiscoveredTable]:
        with self._connect() as connection:
            names = catalog.list_table_names(connection)
        return (DiscoveredTable((name,)) for name in names)

    def describe_table(self, name_parts: Sequence[str]) -> TableDescription:
        with self._connect() as connection:
            name = catalog.find_table_name(connection, name_parts)
            layout = catalog.fetch_layout(connection, name, server.fetch_settings(connection).logs_cascades)
            return catalog.describe_table(connection, name, layout)

    def fetch_identity(
        self, table_names: Sequence[str], checkpoint: Checkpoint | None = None
    ) -> SourceIdentity:
        """No identifier outlasts a failover, so the session decides whether a server continues the log."""
        with self._connect() as connection:
            [(host, port)] = connection.query("SELECT @@hostname, @@port")
            identity = connection.server
        return SourceIdentity(
            frozenset([f"database {identity.database} of {host}:{port} ({identity.server_id})"])
        )

    def fetch_time(self) -> float:
        with self._connect() as connection:
            return float(connection.query("SELECT UNIX_TIMESTAMP()")[0][0])

    def profile_table(self, table: TableSchema) -> TableProfile:
        with self._connect() as connection:
            row_count, row_size = catalog.fetch_size(connection, table.name)
            profile = TableProfile(row_size=row_size) if row_count > 1000 and row_size else TableProfile()
            if not table.predicate:
                return profile
            with catalog.lock_definition(connection, table.name):
                layout = catalog.fetch_layout(connection, table.name, logs_cascades=True)
                catalog.check_layout(self.context, layout, table)
                return replace(profile, selectivity=estimate_selectivity(connection, table, layout))

    def check_prerequisites(self, tables: Sequence[TableSchema]) -> None:
        problems = ProblemList()
        with self._connect() as connection:
            with problems.collect():
                server.check_settings(connection)
            settings = server.fetch_settings(connection)
            for table in tables:
                with problems.collect():
                    with catalog.lock_definition(connection, table.name):
                        layout = catalog.fetch_layout(connection, table.name, settings.logs_cascades)
                    catalog.check_layout(self.context, layout, table)
            connection.query("COMMIT")
            with problems.collect():
                CommitBarrier(0, (), None).is_passed(connection)
        problems.raise_errors()

    def check_log_access(self) -> None:
        with self._connect() as connection:
            check_boundary(connection, Boundary(server.fetch_head(connection)))

    def check_new_log(self, tables: Sequence[TableSchema]) -> None:
        self.check_log_access()

    def list_warnings(self) -> list[str]:
        with self._connect() as connection:
            return server.list_warnings(connection) + list_replica_warnings(connection)

    def open_session(self, request: SessionRequest) -> SourceSession:
        addresses = parse_url(self.context.label, self.context.url).replica_addresses
        self._replicas = {item: self._replicas.get(item) or ListedReplica(item) for item in addresses}
        return MySqlSession(self.context, request, list(self._replicas.values()))

    @contextmanager
    def open_table_reader(self, table: TableSchema) -> Iterator[MySqlChecksums]:
        with closing(ConnectionPool(self.context)) as pool:
            yield MySqlChecksums(pool, table, DEFAULT_CHUNK_ROW_COUNT)

    def create_head_check(self, table: TableSchema, position: Position) -> Callable[[Position], bool]:
        with self._connect() as connection:
            head = (position.generation, server.fetch_head(connection).offset)
        return lambda later: later.log_offset >= head

    def compile_kernels(self) -> None:
        compile_kernels()

    @contextmanager
    def _connect(self) -> Iterator[Connection]:
        with closing(Connection(self.context)) as connection:
            yield connection
