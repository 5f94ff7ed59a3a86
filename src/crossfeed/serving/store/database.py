"""Views in DuckDB, with one writer and snapshot readers.

The database file is a cache. It has no write-ahead log and is never reopened. `view_writer` describes the
locks. Neither `load_table` nor `set_status` waits for the writer.
"""

import itertools
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext
from dataclasses import replace
from pathlib import Path

import duckdb
import pyarrow as pa

from crossfeed.config.gateway import GatewayConfig
from crossfeed.model.concurrency import prefetch_items
from crossfeed.model.errors import ConfigError
from crossfeed.model.status import SnapshotId, ViewStatus
from crossfeed.model.types import quote_identifier
from crossfeed.serving.admission import AdmissionQueue
from crossfeed.serving.sql.lexer import fold_case
from crossfeed.serving.sql.postgres.server import PostgresServer
from crossfeed.serving.sql.templates.fallback_runner import register_fallback
from crossfeed.serving.store.cache_errors import translate_write_errors
from crossfeed.serving.store.instance import get_query_limits, open_cursor, open_instance, read_system_catalog
from crossfeed.serving.store.maintenance import Maintenance
from crossfeed.serving.store.maintenance_timer import MERGE_POLICY, MaintenanceTimer
from crossfeed.serving.store.overlays import ROW_GROUP_ROW_COUNT
from crossfeed.serving.store.tables import (
    VIEW_SCHEMA,
    StoredTable,
    TableDelta,
    TableLayout,
    TableState,
    Writer,
)
from crossfeed.serving.store.view_writer import ViewState, ViewStates, ViewWriter

_BYTES_PER_DELETE = 64


def list_snapshot_ids(views: ViewStates) -> list[SnapshotId]:
    return [state.status.snapshot_id for state in views.values() if state.status.snapshot_id]


class QueryDatabase:
    """The gateway's copy of the views. Each view is changed by one thread at a time.

    A method that raises changes nothing. TransientError means that DuckDB ran out of memory, so the
    same call may succeed later. After a `duckdb.Error`, the cache must be discarded: a DELETE that ran
    out of memory can leave rows that stay visible but can no longer be deleted.
    """

    def __init__(self, config: GatewayConfig, cache_directory: Path) -> None:
        self.cache_directory = cache_directory
        with translate_write_errors():
            self._instance = open_instance(config, cache_directory)
        self._fallback_server = PostgresServer(cache_directory / "fallback", config.postgres_directory)
        register_fallback(self._instance, self._fallback_server)
        self.system_catalog = read_system_catalog(self._instance)
        self.query_limits = get_query_limits(self._instance, config)
        self.query_queue = AdmissionQueue(self.query_limits.slot_count)
        self._connections = Writer(self.open_cursor(), self.open_cursor())
        self._writer = ViewWriter(self._connections)
        self._table_ids = itertools.count()
        self._maintenance = Maintenance(self._writer, self.open_cursor(), self.query_queue, self._table_ids)

    def set_status(self, status: ViewStatus) -> None:
        """Declare a view, or update the status of one whose rows have not changed."""
        self._check_name(status.name)
        with self._writer.commit_lock:
            state = ViewState(status, self._writer.get_table(status.name))
            self._writer.views = {**self._writer.views, status.name: state}

    def load_table(
        self, layout: TableLayout, batches: Iterable[pa.Table], hidden_tag: int = 0
    ) -> StoredTable:
        """Return a new table that readers cannot see yet. Other views are updated meanwhile."""
        table = StoredTable(next(self._table_ids), layout, MaintenanceTimer(self.query_queue, MERGE_POLICY))
        table.state = replace(table.state, hidden_tag=hidden_tag)
        with self.open_cursor() as cursor:
            try:
                with self._writer.checkpoint_lock, translate_write_errors():
                    table.create(cursor)
                for rows in prefetch_items(table.coalesce_batches(batches)):
                    with self._writer.checkpoint_lock, translate_write_errors():
                        table.state = table.append_rows(cursor, rows)
                    # DuckDB has already compressed the full row groups to disk.
                    unflushed_share = min(ROW_GROUP_ROW_COUNT / rows.num_rows, 1)
                    self._maintenance.count_unflushed_bytes(int(rows.nbytes * unflushed_share))
            except BaseException:
                self.drop_table(table)
                raise
        return table

    def update_table(self, table: StoredTable, deltas: Iterable[TableDelta]) -> None:
        """Atomically apply `deltas` to a table that has not been exposed."""
        with self._lock_for_deltas(lambda: table, deltas) as (_, deltas, is_deferred):
            with self._writer.run_transaction():
                state = self._write_deltas(table, deltas, is_deferred)
            table.state = state

    def expose_table(self, status: ViewStatus, table: StoredTable) -> None:
        """Make `table` the view's rows, atomically, and drop its previous table."""
        self._check_name(status.name)
        with self._writer.base_lock, self._writer.write_lock:
            old_table = self._writer.get_table(status.name)
            with self._writer.write_view(status.name, table, status):
                self._connections.memory.execute(table.build_view_statement(status.name, table.state))
                if old_table:
                    old_table.drop(self._connections)
        self._maintenance.checkpoint_due.set()

    def drop_table(self, table: StoredTable) -> None:
        """Drop a table that has not been exposed."""
        with self._writer.base_lock, self._writer.write_lock:
            table.drop(self._connections)

    def apply_deltas(self, status: ViewStatus, deltas: Iterable[TableDelta]) -> None:
        """Atomically apply `deltas` to the view's table, and set `status`. Memory holds two at most."""

        def get_table() -> StoredTable:
            if (table := self._writer.get_table(status.name)) is None:
                raise ValueError(f"apply_deltas was called for view {status.name!r} before expose_table")
            return table

        with self._lock_for_deltas(get_table, deltas) as (table, deltas, is_deferred):
            table.merge_timer.record_version()
            compaction = self._maintenance.compaction
            changed_keys: list[pa.Table] | None = [] if compaction and compaction.source is table else None
            with self._writer.write_view(status.name, table, status):
                state = self._write_deltas(table, deltas, is_deferred, changed_keys)
                table.update_view(self._connections.memory, status.name, state)
            table.state = state
            if compaction and changed_keys:
                compaction.record_keys(pa.concat_tables(changed_keys))

    def remove_view(self, name: str) -> None:
        """Remove the view `name`, if it exists. Open transactions keep it."""
        with self._writer.base_lock, self._writer.write_lock, self._writer.write_view(name, None):
            if table := self._writer.get_table(name):
                self._connections.memory.execute(f"DROP VIEW {VIEW_SCHEMA}.{quote_identifier(name)}")
                table.drop(self._connections)
        self._maintenance.checkpoint_due.set()

    def close(self) -> None:
        """Release DuckDB. `serve_clients` must have returned."""
        self._maintenance.stop()
        self._instance.close()
        self._fallback_server.stop()

    def open_cursor(self) -> duckdb.DuckDBPyConnection:
        """Return a new DuckDB connection. Thread-safe."""
        return open_cursor(self._instance)

    def open_query_cursor(self) -> duckdb.DuckDBPyConnection:
        """Return a new connection for analysts' queries. Thread-safe."""
        cursor, memory_bytes = self.open_cursor(), self.query_limits.memory_bytes
        cursor.execute(f"SET errors_as_json = true; SET operator_memory_limit = '{memory_bytes}B'")
        return cursor

    def open_parser(self) -> duckdb.DuckDBPyConnection:
        """Return a new connection for `check_query`. Thread-safe."""
        return self._instance.cursor()

    def get_latest_views(self) -> ViewStates:
        """Return the views' current states, for uses that read no rows. Thread-safe."""
        return self._writer.views

    def begin_snapshot(self, cursor: duckdb.DuckDBPyConnection) -> ViewStates:
        """Begin a read-only transaction on `cursor`, and return the views' states in it. Thread-safe."""
        with self._writer.commit_lock:
            cursor.execute("BEGIN TRANSACTION READ ONLY")
            return self._writer.views

    def _check_name(self, view_name: str) -> None:
        for name in self.get_latest_views():
            if name != view_name and fold_case(name) == fold_case(view_name):
                raise ConfigError(
                    f"the view names {name!r} and {view_name!r} differ only in case", "rename one of them"
                )

    @contextmanager
    def _lock_for_deltas(
        self, get_table: Callable[[], StoredTable], deltas: Iterable[TableDelta]
    ) -> Iterator[tuple[StoredTable, Iterable[TableDelta], bool]]:
        """Hold the locks that `deltas` need. Yield the table, the deltas, and whether they stay pending."""
        writer, remaining = self._writer, iter(deltas)
        leading = list(itertools.islice(remaining, 1))
        if is_small := bool(leading) and get_table().can_defer(leading[0]):
            leading += itertools.islice(remaining, 1)
        if is_small and len(leading) == 1:
            with writer.write_lock, ExitStack() as locks:
                if (table := get_table()).can_defer(leading[0]):
                    # This reverses the order of the locks, which is safe because it does not wait.
                    if is_merged := table.prefers_merge(leading[0]) and writer.base_lock.acquire(False):
                        locks.callback(writer.base_lock.release)
                    yield table, leading, not is_merged
                    return
        with writer.base_lock, writer.write_lock:
            consumed = (leading.pop(0) for _ in range(len(leading)))
            yield get_table(), itertools.chain(consumed, remaining), False

    def _write_deltas(
        self,
        table: StoredTable,
        deltas: Iterable[TableDelta],
        is_deferred: bool,
        changed_keys: list[pa.Table] | None = None,
    ) -> TableState:
        """Write `deltas` in the current transaction, and return the table's new state."""
        state = table.state
        for delta in deltas:
            keys = table.copy_key_columns(delta.deleted_keys)
            inserted = list(table.coalesce_batches(delta.inserted))
            with nullcontext() if is_deferred else table.merge_timer.measure_work():
                converted = replace(delta, deleted_keys=keys, inserted=inserted)
                state = table.write_delta(self._connections, state, converted, is_deferred)
            inserted_bytes = sum(rows.get_total_buffer_size() for rows in inserted)
            self._maintenance.count_unflushed_bytes(keys.num_rows * _BYTES_PER_DELETE + inserted_bytes)
            if changed_keys is not None:
                changed_keys += [keys, *map(table.copy_key_columns, inserted)]
        return state
