"""A node's views: the latest version of each, and the DuckDB instance in which queries run.

DuckDB stores no rows. Its catalog has each view's columns, so that queries can be bound, and
`crossfeed.serving.scan` replaces each reference to a view before a query runs. A reader must see columns,
rows and positions of one version, so they all change under the lock that begins snapshots.
"""

import math
from collections.abc import Callable, Mapping
from pathlib import Path

import duckdb

from crossfeed.config.gateway import GatewayConfig
from crossfeed.model.status import SnapshotId
from crossfeed.model.types import quote_identifier
from crossfeed.serving.admission import Cancellation
from crossfeed.serving.allocation_limit import AllocationLimit
from crossfeed.serving.execution.local_query import LocalQuery
from crossfeed.serving.memory_budget import MemoryBudget
from crossfeed.serving.node_state import NodeState
from crossfeed.serving.scan.plan import ScanContext
from crossfeed.serving.sql.postgres.server import PostgresServer
from crossfeed.serving.sql.syntax import VIEW_SCHEMA
from crossfeed.serving.sql.system_catalog import read_system_catalog
from crossfeed.serving.sql.templates.fallback_runner import register_fallback, register_zone_offsets
from crossfeed.serving.sql.templates.result_sizes import register_size_check
from crossfeed.serving.store.instance import (
    QUERY_NICENESS,
    create_spill_directory,
    get_query_limits,
    get_row_bytes,
    open_cursor,
    open_expression_database,
    open_instance,
)
from crossfeed.serving.store.stored_table import TableVersion
from crossfeed.serving.store.view_state import ViewStates
from crossfeed.serving.store.view_store import ViewChanges, ViewStore
from crossfeed.serving.work_classes import QueryQueue

_MIN_CALL_BYTES = 256 * 2**20
_UNPLANNED_READ_ERROR = "error('this use of a view is not supported')"


def list_snapshot_ids(views: ViewStates) -> list[SnapshotId]:
    return [state.status.snapshot_id for state in views.values() if state.status.snapshot_id]


class QueryDatabase(ViewStore):
    """Thread-safe. A reader process has the `node_state`, and calls `wait_for_updates` before each read."""

    def __init__(
        self,
        config: GatewayConfig,
        cache_directory: Path,
        node_state: NodeState | None = None,
        wait_for_updates: Callable[[], None] = lambda: None,
    ) -> None:
        self.node_state = node_state or NodeState()
        self._wait_for_updates = wait_for_updates
        self._instance = open_instance(config, cache_directory)
        self._fallback_server = PostgresServer(cache_directory / "fallback", config.postgres_directory)
        self.fallback_runner = register_fallback(self._instance, self._fallback_server)
        self.system_catalog = read_system_catalog(self._instance)
        self.query_limits = limits = get_query_limits(self._instance, config, len(self.node_state.readers))
        self.memory_budget = MemoryBudget(self.node_state, limits.total_bytes)
        self.allocation_limit: AllocationLimit | None = None  # Only a process of its own may have one.
        self.query_queue = QueryQueue(
            limits, config.queue_timeout_seconds or math.inf, self.node_state, self.memory_budget
        )
        super().__init__(cache_directory, get_row_bytes(config, limits.total_bytes), self._declare_views)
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
            self.node_state,
        )

    def close(self) -> None:
        """Release DuckDB. `SessionServer.run` must have returned."""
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
        self._wait_for_updates()
        return self._views

    def begin_snapshot(self, cursor: duckdb.DuckDBPyConnection) -> ViewStates:
        """Begin a read-only transaction on `cursor`, and return the views' states in it."""
        self._wait_for_updates()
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

    def _declare_views(self, changes: ViewChanges) -> None:
        for name, state in sorted(changes.items(), key=lambda item: item[1] is not None):
            old_table = old_state.table if (old_state := self._views.get(name)) else None
            if state is None:
                self._instance.execute(f"DROP VIEW IF EXISTS {_qualify_name(name)}")
            elif (table := state.table) and (not old_table or old_table.view.columns != table.view.columns):
                columns = (
                    f"NULL::{item.type} AS {quote_identifier(item.name)}" for item in table.view.columns
                )
                query = f"SELECT {', '.join(columns)} WHERE {_UNPLANNED_READ_ERROR}"
                self._instance.execute(f"CREATE OR REPLACE VIEW {_qualify_name(name)} AS {query}")


def _qualify_name(view_name: str) -> str:
    return f"memory.{VIEW_SCHEMA}.{quote_identifier(view_name)}"
