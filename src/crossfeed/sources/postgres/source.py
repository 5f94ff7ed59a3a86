"""The connector's entry point."""

import logging
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import closing, contextmanager

from crossfeed.config.sources import PostgresConfig
from crossfeed.model.positions import Checkpoint, Position
from crossfeed.model.schema import TableDescription, TableProfile, TableSchema
from crossfeed.sources.base import Source
from crossfeed.sources.discovery import DiscoveredTable
from crossfeed.sources.identity import SourceIdentity
from crossfeed.sources.postgres.client.connection import Connection, ConnectionPool, count_hosts
from crossfeed.sources.postgres.client.copy_stream import compile_receive_kernel
from crossfeed.sources.postgres.client.names import get_object_name
from crossfeed.sources.postgres.client.transactions import fetch_head_lsn
from crossfeed.sources.postgres.client.url_secrets import redact_url, restore_url
from crossfeed.sources.postgres.failover.hosts import list_server_urls
from crossfeed.sources.postgres.failover.reported_standbys import list_standby_warnings
from crossfeed.sources.postgres.log.replication import check_replication_connection
from crossfeed.sources.postgres.log.slot import drop_slot, is_slot_in_use, try_drop_unused_slot
from crossfeed.sources.postgres.prerequisites import check_prerequisites, list_warnings
from crossfeed.sources.postgres.reads.checksums import PostgresChecksums
from crossfeed.sources.postgres.reads.held_snapshots import HistoryLimits
from crossfeed.sources.postgres.reads.keyless_replay import KeylessReplay
from crossfeed.sources.postgres.reads.profile import profile_table
from crossfeed.sources.postgres.schema.catalog import fetch_catalog
from crossfeed.sources.postgres.schema.deferred_tables import DeferredTables
from crossfeed.sources.postgres.schema.discovery import discover_tables
from crossfeed.sources.postgres.schema.publication import drop_publication
from crossfeed.sources.postgres.schema.tables import describe_table
from crossfeed.sources.postgres.session import PostgresSession
from crossfeed.sources.postgres.values.kernels import compile_kernels
from crossfeed.sources.postgres.values.results import compile_result_kernel
from crossfeed.sources.reads import DEFAULT_CHUNK_ROW_COUNT
from crossfeed.sources.session import SessionRequest, SourceSession

_SLOT_NAMES_QUERY = "SELECT slot_name FROM pg_replication_slots WHERE database = current_database()"
_logger = logging.getLogger(__name__)


class PostgresSource(Source[PostgresConfig]):
    """One PostgreSQL database, captured through a publication and a logical replication slot."""

    logs_every_write = True
    has_replication_slots = True
    history_limits = HistoryLimits()

    def discover_tables(self) -> Iterator[DiscoveredTable]:
        return discover_tables(self.context)

    def describe_table(self, name_parts: Sequence[str]) -> TableDescription:
        with self._connect() as connection:
            return describe_table(connection, name_parts)

    def fetch_identity(
        self, table_names: Sequence[str], checkpoint: Checkpoint | None = None
    ) -> SourceIdentity:
        """Servers that were cloned from one another differ in their start times."""
        with self._connect() as connection:
            [(database_id, start_time)] = connection.query(
                "SELECT format('database %I of cluster %s', current_database(), system_identifier), "
                "extract(epoch FROM pg_postmaster_start_time())::text FROM pg_control_system()"
            )
        return SourceIdentity(frozenset([f"{database_id}, started at {start_time}"]), database_id)

    def fetch_time(self) -> float:
        with self._connect() as connection:
            return float(connection.query("SELECT extract(epoch FROM clock_timestamp())::text")[0][0])

    def profile_table(self, table: TableSchema) -> TableProfile:
        with self._connect() as connection:
            return profile_table(connection, table)

    def check_prerequisites(self, tables: Sequence[TableSchema]) -> None:
        with self._connect() as connection:
            catalog = fetch_catalog(connection, [table.name for table in tables]).catalog
            check_prerequisites(connection, catalog, tables)

    def check_log_access(self) -> None:
        with self._connect() as connection:
            check_replication_connection(connection)

    def list_warnings(self) -> list[str]:
        with self._connect() as connection:
            return list_warnings(connection) + list_standby_warnings(
                connection, count_hosts(self.context) - 1
            )

    def check_new_log(self, tables: Sequence[TableSchema]) -> None:
        with self._connect() as connection:
            catalog = fetch_catalog(connection, [table.name for table in tables]).catalog
            DeferredTables(tables).check_prerequisites(connection, catalog)

    def open_session(self, request: SessionRequest) -> SourceSession:
        return PostgresSession(self.context, request, self.history_limits)

    @contextmanager
    def open_table_reader(self, table: TableSchema) -> Iterator[PostgresChecksums]:
        with closing(ConnectionPool(self.context)) as pool:
            yield PostgresChecksums(pool, table, DEFAULT_CHUNK_ROW_COUNT)

    @contextmanager
    def open_snapshot_replay(self, table: TableSchema) -> Iterator[KeylessReplay]:
        with closing(ConnectionPool(self.context)) as pool, closing(KeylessReplay(pool, table)) as replay:
            yield replay

    def updates_filtered_rows(self, table: TableSchema) -> bool:
        """A publication has a row filter only if the table's updates log whole rows."""
        with self._connect() as connection:
            catalog = fetch_catalog(connection, [table.name]).catalog
        return catalog.get_filter(table.name).condition == "true"

    def create_head_check(self, table: TableSchema, position: Position) -> Callable[[Position], bool]:
        with self._connect() as connection:
            head = fetch_head_lsn(connection)
        return lambda later: later.offset >= head

    def compile_kernels(self) -> None:
        compile_kernels()
        compile_receive_kernel()
        compile_result_kernel()

    def holds_log(self) -> bool:
        return self.context.shard in self.list_shards_with_logs()

    def list_shards_with_logs(self) -> list[int]:
        return self._list_shards(_SLOT_NAMES_QUERY)

    def list_shards_with_objects(self) -> list[int]:
        return self._list_shards(f"{_SLOT_NAMES_QUERY} UNION SELECT pubname FROM pg_publication")

    def list_server_urls(self) -> list[str]:
        return list_server_urls(self.context)

    def redact_url(self) -> str:
        return redact_url(self.context)

    def restore_url(self, known_urls: Collection[str]) -> str:
        return restore_url(self.context, known_urls)

    def drop(self, keeps_other_databases: bool = False) -> None:
        with self._connect() as connection:
            drop_slot(connection, keeps_other_databases)
            drop_publication(connection)

    def is_log_in_use(self) -> bool:
        with self._connect() as connection:
            return is_slot_in_use(connection)

    def drop_inactive_log(self, max_offset: int | None) -> None:
        with self._connect() as connection:
            if try_drop_unused_slot(connection, max_offset):
                drop_publication(connection)
            else:
                _logger.warning(
                    "replication slot %s at a previous URL of %s stays, because another copy of this "
                    "pipeline has advanced it. If that copy no longer exists, drop the slot and its "
                    "publication",
                    get_object_name(self.context),
                    self.context.label,
                )

    def _list_shards(self, names_query: str) -> list[int]:
        prefix = get_object_name(self.context).rpartition("_")[0]
        with self._connect() as connection:
            rows = connection.query(
                f"SELECT name FROM ({names_query}) AS objects (name) WHERE name ~ %s", [f"^{prefix}_[0-9]+$"]
            )
        return [int(name.rpartition("_")[2]) for (name,) in rows]

    @contextmanager
    def _connect(self) -> Iterator[Connection]:
        with closing(ConnectionPool(self.context)) as pool, pool.acquire() as connection:
            yield connection
