"""A node's views: the latest version of each, and the DuckDB instance in which queries run.

DuckDB stores no rows. Its catalog has each view's columns, so that queries can be bound, and
`crossfeed.serving.scan` replaces each reference to a view before a query runs. A reader must see columns,
rows and positions of one version, so they all change under the lock that begins snapshots.
"""

import threading
from collections.abc import Mapping
from pathlib import Path

import duckdb

from crossfeed.config.gateway import GatewayConfig
from crossfeed.model.errors import ConfigError
from crossfeed.model.status import SnapshotId, ViewStatus
from crossfeed.model.types import quote_identifier
from crossfeed.serving.admission import AdmissionQueue, Cancellation
from crossfeed.serving.planning.syntax import VIEW_SCHEMA
from crossfeed.serving.scan.local_query import LocalQuery
from crossfeed.serving.scan.plan import ScanContext
from crossfeed.serving.sql.lexer import fold_case
from crossfeed.serving.sql.postgres.server import PostgresServer
from crossfeed.serving.sql.templates.fallback_runner import register_fallback, register_zone_offsets
from crossfeed.serving.sql.templates.result_sizes import register_size_check
from crossfeed.serving.store.buffers import BufferPool
from crossfeed.serving.store.instance import (
    QUERY_NICENESS,
    create_spill_directory,
    get_query_limits,
    open_cursor,
    open_expression_database,
    open_instance,
    read_system_catalog,
)
from crossfeed.serving.store.stored_table import TableVersion
from crossfeed.serving.store.view_state import ViewState, ViewStates

_MIN_CALL_BYTES = 256 * 2**20
_UNPLANNED_READ_ERROR = "error('this use of a view is not supported')"


def list_snapshot_ids(views: ViewStates) -> list[SnapshotId]:
    return [state.status.snapshot_id for state in views.values() if state.status.snapshot_id]


def select_served_builds(view_names: Mapping[int, str]) -> dict[int, str]:
    """Of names that differ only in case, which DuckDB cannot tell apart, keep that of the newest build.

    A renamed view's old build stays in the catalog while the new one copies from it.
    """
    spellings = {fold_case(name): name for _, name in sorted(view_names.items())}
    return {build: name for build, name in view_names.items() if spellings[fold_case(name)] == name}


class QueryDatabase:
    """Thread-safe."""

    def __init__(
        self, config: GatewayConfig, cache_directory: Path, checkpoint_name: str = "checkpoints"
    ) -> None:
        self.checkpoint_directory = cache_directory / checkpoint_name
        self.cache_directory = cache_directory
        self._instance = open_instance(config, cache_directory)
        self._fallback_server = PostgresServer(cache_directory / "fallback", config.postgres_directory)
        self.fallback_runner = register_fallback(self._instance, self._fallback_server)
        self.system_catalog = read_system_catalog(self._instance)
        self.query_limits = limits = get_query_limits(self._instance, config)
        self.query_queue = AdmissionQueue(limits.slot_count)
        self.buffer_pool = BufferPool(cache_directory / "segments", limits.row_bytes)
        self._expression_database = open_expression_database(limits)
        for instance in (self._instance, self._expression_database):
            register_zone_offsets(instance, self._fallback_server)
            register_size_check(
                instance, max(limits.unspillable_bytes // limits.thread_count, _MIN_CALL_BYTES)
            )
        self.scan_context = ScanContext(
            self._expression_database.cursor,
            limits.thread_count,
            QUERY_NICENESS,
            limits.memory_bytes,
            limits.slot_count,
        )
        self._views: ViewStates = {}
        self._lock = threading.Lock()

    def set_status(self, status: ViewStatus) -> None:
        """Declare a view, or update the status of one whose rows have not changed."""
        with self._lock:
            self._views = {**self._views, status.name: ViewState(status, self._get_table(status.name))}

    def publish_version(self, status: ViewStatus, table: TableVersion) -> None:
        with self._lock:
            old_table = self._get_table(status.name)
            if old_table is None or old_table.view.columns != table.view.columns:
                columns = (
                    f"NULL::{item.type} AS {quote_identifier(item.name)}" for item in table.view.columns
                )
                query = f"SELECT {', '.join(columns)} WHERE {_UNPLANNED_READ_ERROR}"
                self._instance.execute(f"CREATE OR REPLACE VIEW {_qualify_name(status.name)} AS {query}")
            self._views = {**self._views, status.name: ViewState(status, table)}

    def remove_view(self, name: str) -> None:
        """Remove the view `name`, if it exists. Open transactions keep it."""
        with self._lock:
            self._instance.execute(f"DROP VIEW IF EXISTS {_qualify_name(name)}")
            self._views = {key: state for key, state in self._views.items() if key != name}

    def close(self) -> None:
        """Release DuckDB. `serve_clients` must have returned."""
        self.scan_context.executor.shutdown()
        self._expression_database.close()
        self._instance.close()
        self._fallback_server.stop()

    def resume_backends(self) -> None:
        self._fallback_server.resume_backends()

    def open_cursor(self) -> duckdb.DuckDBPyConnection:
        return open_cursor(self._instance)

    def open_query_cursor(self) -> duckdb.DuckDBPyConnection:
        """Return a new connection for analysts' queries."""
        cursor, memory_bytes = self.open_cursor(), self.query_limits.memory_bytes
        cursor.execute(f"SET errors_as_json = true; SET operator_memory_limit = '{memory_bytes}B'")
        return cursor

    def open_parser(self) -> duckdb.DuckDBPyConnection:
        """Return a new connection for `check_query`."""
        return self._instance.cursor()

    def get_latest_views(self) -> ViewStates:
        return self._views

    def begin_snapshot(self, cursor: duckdb.DuckDBPyConnection) -> ViewStates:
        """Begin a read-only transaction on `cursor`, and return the views' states in it."""
        with self._lock:
            cursor.execute("BEGIN TRANSACTION READ ONLY")
            return self._views

    def create_local_query(
        self,
        cursor: duckdb.DuckDBPyConnection,
        versions: Mapping[str, TableVersion],
        time_zone: str,
        cancellation: Cancellation,
    ) -> LocalQuery:
        functions = self.system_catalog.functions
        create_spill_directory(self.cache_directory)
        return LocalQuery(
            self.scan_context, cursor, versions, functions, time_zone, cancellation.raise_if_canceled
        )

    def _get_table(self, view_name: str) -> TableVersion | None:
        if state := self._views.get(view_name):
            return state.table
        for name in self._views:
            if fold_case(name) == fold_case(view_name):
                raise ConfigError(
                    f"the view names {name!r} and {view_name!r} differ only in case", "rename one of them"
                )
        return None


def _qualify_name(view_name: str) -> str:
    return f"memory.{VIEW_SCHEMA}.{quote_identifier(view_name)}"
