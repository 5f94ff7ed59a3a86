"""Views in DuckDB, with one writer and snapshot readers.

A reader must see rows and positions of the same version. The rows are in two DuckDB databases (see `tables`),
and the statuses in Python. So the writer commits to both and replaces the statuses under `_commit_lock`, and
every transaction that reads rows begins under it. With `immediate_transaction_mode`, BEGIN takes its snapshot
of all databases at once.

The database file is a cache. It has no write-ahead log and is never reopened. A maintenance thread writes
checkpoints and compacts tables, and excludes the writer with `_write_lock` where it must.
`load_table` takes only `_checkpoint_lock` and `set_status` only `_commit_lock`, so neither waits for the
writer.
"""

import itertools
import logging
import threading
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from dataclasses import dataclass, replace
from pathlib import Path

import duckdb
import pyarrow as pa

from crossfeed.config.gateway import GatewayConfig
from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.model.status import SnapshotId, ViewStatus
from crossfeed.model.types import quote_identifier
from crossfeed.serving.admission import AdmissionQueue
from crossfeed.serving.cache_errors import exit_if_unusable, translate_write_errors
from crossfeed.serving.compaction import Compaction, needs_compaction
from crossfeed.serving.instance import get_query_limits, open_cursor, open_instance, read_system_catalog
from crossfeed.serving.lexer import fold_case
from crossfeed.serving.maintenance_timer import FOLD_POLICY, MERGE_POLICY, MaintenanceTimer
from crossfeed.serving.tables import (
    SMALL_TABLE_ROW_COUNT,
    VIEW_SCHEMA,
    StoredTable,
    TableDelta,
    TableLayout,
    TableState,
    Writer,
)

_CHECKPOINT_BYTES = 128 * 2**20
_BYTES_PER_DELETE = 64

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class ViewState:
    """A view's status, and its rows once they are loaded."""

    status: ViewStatus
    table: StoredTable | None = None

    @property
    def is_published(self) -> bool:
        return self.table is not None and self.status.version is not None


ViewStates = Mapping[str, ViewState]


def list_snapshot_ids(views: ViewStates) -> list[SnapshotId]:
    return [state.status.snapshot_id for state in views.values() if state.status.snapshot_id]


@contextmanager
def _roll_back_on_error(*connections: duckdb.DuckDBPyConnection) -> Iterator[None]:
    try:
        yield
    except BaseException:
        for connection in connections:
            with suppress(duckdb.TransactionException):
                connection.rollback()
        raise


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
        self.system_catalog = read_system_catalog(self._instance)
        self.query_limits = get_query_limits(self._instance, config)
        self.query_queue = queue = AdmissionQueue(self.query_limits.slot_count)
        self._fold_timers: dict[str, MaintenanceTimer] = defaultdict(
            lambda: MaintenanceTimer(queue, FOLD_POLICY)
        )
        self._writer = Writer(self.open_cursor(), self.open_cursor())
        self._write_lock = threading.Lock()
        self._checkpoint_lock = threading.Lock()
        self._commit_lock = threading.Lock()
        self._views: ViewStates = {}
        self._table_ids = itertools.count()
        self._unflushed_bytes = 0
        self._compaction: Compaction | None = None
        self._is_closed = False
        self._checkpoint_due = threading.Event()
        self._maintainer = self.open_cursor()
        self._maintenance_thread = threading.Thread(
            target=self._run_maintenance, name="maintenance", daemon=True
        )
        self._maintenance_thread.start()

    def set_status(self, status: ViewStatus) -> None:
        """Declare a view, or update the status of one whose rows have not changed."""
        self._check_name(status.name)
        with self._commit_lock:
            state = ViewState(status, self._get_table(status.name))
            self._views = {**self._views, status.name: state}

    def load_table(
        self, layout: TableLayout, batches: Iterable[pa.Table], hidden_tag: int = 0
    ) -> StoredTable:
        """Return a new table that readers cannot see yet. Other views are updated meanwhile."""
        table = StoredTable(next(self._table_ids), layout, MaintenanceTimer(self.query_queue, MERGE_POLICY))
        table.state = replace(table.state, hidden_tag=hidden_tag)
        with self.open_cursor() as cursor:
            try:
                with self._checkpoint_lock, translate_write_errors():
                    table.create(cursor)
                for rows in table.coalesce_batches(batches):
                    with self._checkpoint_lock, translate_write_errors():
                        table.state = table.append_rows(cursor, rows)
                    self._count_unflushed_bytes(rows.nbytes)
            except BaseException:
                self.drop_table(table)
                raise
        return table

    def update_table(self, table: StoredTable, deltas: Iterable[TableDelta]) -> None:
        """Atomically apply `deltas` to a table that has not been exposed."""
        with self._write_lock:
            with self._write_transaction():
                state = self._write_deltas(table, deltas)
            table.state = state

    def expose_table(self, status: ViewStatus, table: StoredTable) -> None:
        """Make `table` the view's rows, atomically, and drop its previous table."""
        self._check_name(status.name)
        with self._write_lock:
            old_table = self._get_table(status.name)
            with self._write_view(status.name, table, status):
                self._writer.memory.execute(table.build_view_statement(status.name, table.state))
                if old_table:
                    old_table.drop(self._writer)
        self._checkpoint_due.set()

    def drop_table(self, table: StoredTable) -> None:
        """Drop a table that has not been exposed."""
        with self._write_lock:
            table.drop(self._writer)

    def apply_deltas(self, status: ViewStatus, deltas: Iterable[TableDelta]) -> None:
        """Atomically apply `deltas` to the view's table, and set `status`. Memory holds two at most."""
        with self._write_lock:
            table = self._get_table(status.name)
            if table is None:
                raise ValueError(f"apply_deltas was called for view {status.name!r} before expose_table")
            compaction = self._compaction if self._compaction and self._compaction.source is table else None
            changed_keys: list[pa.Table] = []
            self._update_view(status.name, table, status, deltas, changed_keys if compaction else None)
            if compaction and changed_keys:
                compaction.record_keys(pa.concat_tables(changed_keys))

    def remove_view(self, name: str) -> None:
        """Remove the view `name`, if it exists. Open transactions keep it."""
        with self._write_lock, self._write_view(name, None):
            if table := self._get_table(name):
                self._writer.memory.execute(f"DROP VIEW {VIEW_SCHEMA}.{quote_identifier(name)}")
                table.drop(self._writer)
        self._checkpoint_due.set()

    def close(self) -> None:
        """Release DuckDB. `serve_clients` must have returned."""
        self._is_closed = True
        while self._maintenance_thread.is_alive():
            self._checkpoint_due.set()
            self._maintainer.interrupt()
            self._maintenance_thread.join(0.1)
        self._instance.close()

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
        return self._views

    def begin_snapshot(self, cursor: duckdb.DuckDBPyConnection) -> ViewStates:
        """Begin a read-only transaction on `cursor`, and return the views' states in it. Thread-safe."""
        with self._commit_lock:
            cursor.execute("BEGIN TRANSACTION READ ONLY")
            return self._views

    def _check_name(self, view_name: str) -> None:
        for name in self.get_latest_views():
            if name != view_name and fold_case(name) == fold_case(view_name):
                raise ConfigError(
                    f"the view names {name!r} and {view_name!r} differ only in case", "rename one of them"
                )

    def _update_view(
        self,
        name: str,
        table: StoredTable,
        status: ViewStatus | None,
        deltas: Iterable[TableDelta],
        changed_keys: list[pa.Table] | None = None,
    ) -> None:
        """Commit `deltas` to an exposed table. The caller holds `_write_lock`."""
        with self._write_view(name, table, status):
            state = self._write_deltas(table, deltas, changed_keys)
            sql = table.build_view_statement(name, state)
            if sql != table.build_view_statement(name, table.state):
                self._writer.memory.execute(sql)
        table.state = state

    def _write_deltas(
        self, table: StoredTable, deltas: Iterable[TableDelta], changed_keys: list[pa.Table] | None = None
    ) -> TableState:
        """Write `deltas` in the current transaction, and return the table's new state."""
        state, remaining = table.state, iter(deltas)
        leading = list(itertools.islice(remaining, 1))
        if is_deferred := bool(leading) and table.can_defer(leading[0]):
            leading += itertools.islice(remaining, 1)
            is_deferred = len(leading) == 1
        for delta in itertools.chain((leading.pop(0) for _ in range(len(leading))), remaining):
            keys, inserted = (
                table.copy_key_columns(delta.deleted_keys),
                list(table.coalesce_batches(delta.inserted)),
            )
            with nullcontext() if is_deferred else table.merge_timer.measure_work():
                state = table.write_delta(
                    self._writer,
                    state,
                    TableDelta(keys, inserted, delta.patches, delta.hidden_tag),
                    is_deferred,
                )
            inserted_bytes = sum(rows.get_total_buffer_size() for rows in inserted)
            self._count_unflushed_bytes(keys.num_rows * _BYTES_PER_DELETE + inserted_bytes)
            if changed_keys is not None:
                changed_keys += [keys, *map(table.copy_key_columns, inserted)]
        return state

    def _count_unflushed_bytes(self, byte_count: int) -> None:
        self._unflushed_bytes += byte_count
        if self._unflushed_bytes >= _CHECKPOINT_BYTES:
            self._checkpoint_due.set()

    @contextmanager
    def _write_transaction(self, update_views: Callable[[], None] = lambda: None) -> Iterator[None]:
        """Run the body in a transaction on each database. The caller holds `_write_lock`."""
        with translate_write_errors(), _roll_back_on_error(*self._writer):
            for connection in self._writer:
                connection.begin()
            yield
            with self._commit_lock:
                self._writer.file.commit()
                try:
                    self._writer.memory.commit()
                except duckdb.Error as error:
                    exit_if_unusable(error, is_corruption=True)
                update_views()

    def _write_view(
        self, name: str, table: StoredTable | None, status: ViewStatus | None = None
    ) -> AbstractContextManager[None]:
        """Run the body in a transaction that gives the view `name` the `table`, or removes it.

        `status` defaults to the view's status at the commit.
        """

        def update_views() -> None:
            views = dict(self._views)
            if table:
                views[name] = ViewState(status or views[name].status, table)
            else:
                views.pop(name, None)
            self._views = views

        return self._write_transaction(update_views)

    @contextmanager
    def _run_maintenance_transaction(self) -> Iterator[None]:
        with _roll_back_on_error(self._maintainer):
            with self._commit_lock:
                self._maintainer.begin()
            yield
            self._maintainer.commit()

    def _get_table(self, name: str) -> StoredTable | None:
        state = self.get_latest_views().get(name)
        return state.table if state else None

    def _run_maintenance(self) -> None:
        while not self._is_closed:
            try:
                if self._checkpoint_due.wait(1.0):
                    self._write_checkpoint()
                # A table's id rises with each compaction, so no view waits for another twice.
                tables = [
                    (name, state.table) for name, state in self.get_latest_views().items() if state.table
                ]
                for name, table in sorted(tables, key=lambda item: item[1].table_id):
                    self._maintain_table(name, table)
            except (duckdb.Error, TransientError) as error:
                if not self._is_closed:
                    _logger.warning(
                        "maintenance of the gateway's cache failed and will be retried: %s", error
                    )

    def _maintain_table(self, name: str, table: StoredTable) -> None:
        state, fold_timer = table.state, self._fold_timers[name]
        has_overlay = any(overlay.entries.num_rows for overlay in state.overlays)
        is_fold_due = (
            fold_timer.is_allowed() if state.row_count < SMALL_TABLE_ROW_COUNT else fold_timer.is_due()
        )
        if needs_compaction(state) or (has_overlay and is_fold_due):
            with fold_timer.measure_work():
                self._compact_view(name, table)
        elif state.pending_count and table.merge_timer.is_due():
            with self._write_lock:
                if self._get_table(name) is table and table.state is state:
                    self._update_view(name, table, None, [TableDelta(table.key_schema.empty_table())])

    @translate_write_errors()
    def _write_checkpoint(self) -> None:
        """Compress new rows to disk. DuckDB would block writes during a checkpoint anyway."""
        with self._checkpoint_lock, self._write_lock:
            self._checkpoint_due.clear()
            # It is refused while a transaction is older than a base table's creation or removal.
            with suppress(duckdb.TransactionException):
                self._maintainer.execute("CHECKPOINT cache")
                self._unflushed_bytes = 0

    @translate_write_errors()
    def _compact_view(self, name: str, source: StoredTable) -> None:
        """Replace the view's table with a compacted copy, unless the writer drops it."""
        compaction = Compaction(source, StoredTable(next(self._table_ids), source.layout, source.merge_timer))
        try:
            with self._write_lock:
                self._compaction = compaction
            for _ in compaction.copy_rows(self._maintainer, self._run_maintenance_transaction):
                if self._is_closed or self._get_table(name) is not source:
                    return
                if self._checkpoint_due.is_set():
                    self._write_checkpoint()
            with self._write_lock:
                if self._get_table(name) is source:
                    with self._write_view(name, compaction.target):
                        state = compaction.finish(self._writer)
                        self._writer.memory.execute(compaction.target.build_view_statement(name, state))
                        source.drop(self._writer)
                    compaction.target.state = state
        except duckdb.CatalogException:
            if self._get_table(name) is source:
                raise
        finally:
            with self._write_lock:
                if self._compaction and self._get_table(name) is not compaction.target:
                    compaction.target.drop(self._writer)
                self._compaction = None
