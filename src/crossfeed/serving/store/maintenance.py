"""The thread that merges pending changes, writes checkpoints and compacts tables."""

import logging
import threading
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import duckdb

from crossfeed.model.errors import TransientError
from crossfeed.serving.admission import AdmissionQueue
from crossfeed.serving.store.cache_errors import translate_write_errors
from crossfeed.serving.store.compaction import Compaction, needs_compaction
from crossfeed.serving.store.maintenance_timer import FOLD_POLICY, MaintenanceTimer
from crossfeed.serving.store.tables import SMALL_TABLE_ROW_COUNT, StoredTable
from crossfeed.serving.store.view_writer import ViewWriter, roll_back_on_error

_CHECKPOINT_BYTES = 128 * 2**20
_CHECK_INTERVAL = 1.0

_logger = logging.getLogger(__name__)


class Maintenance:
    """Runs from construction until `stop`. `compaction` is the one in progress."""

    def __init__(
        self,
        writer: ViewWriter,
        connection: duckdb.DuckDBPyConnection,
        query_queue: AdmissionQueue,
        table_ids: Iterator[int],
    ) -> None:
        self.compaction: Compaction | None = None
        self.checkpoint_due = threading.Event()
        self._writer = writer
        self._connection = connection
        self._table_ids = table_ids
        self._fold_timers: dict[str, MaintenanceTimer] = defaultdict(
            lambda: MaintenanceTimer(query_queue, FOLD_POLICY)
        )
        self._unflushed_bytes = 0
        self._is_stopped = False
        self._thread = threading.Thread(target=self._run, name="maintenance", daemon=True)
        self._thread.start()

    def count_unflushed_bytes(self, byte_count: int) -> None:
        self._unflushed_bytes += byte_count
        if self._unflushed_bytes >= _CHECKPOINT_BYTES:
            self.checkpoint_due.set()

    def stop(self) -> None:
        self._is_stopped = True
        while self._thread.is_alive():
            self.checkpoint_due.set()
            self._connection.interrupt()
            self._thread.join(0.1)

    def _run(self) -> None:
        while not self._is_stopped:
            try:
                self.checkpoint_due.wait(_CHECK_INTERVAL)
                self._flush_changes()
                for name, table in self._list_tables():
                    self._compact_if_due(name, table)
            except (duckdb.Error, TransientError) as error:
                if not self._is_stopped:
                    _logger.warning(
                        "maintenance of the gateway's cache failed and will be retried: %s", error
                    )

    def _list_tables(self) -> list[tuple[str, StoredTable]]:
        """A table's id rises with each compaction, so in this order no view waits for another twice."""
        tables = [(name, state.table) for name, state in self._writer.views.items() if state.table]
        return sorted(tables, key=lambda item: item[1].table_id)

    def _flush_changes(self) -> None:
        """Do the work that cannot wait until a compaction has ended."""
        if self.checkpoint_due.is_set():
            self._write_checkpoint()
        for name, table in self._list_tables():
            if table.needs_merge():
                self._merge_view(name, table)

    @translate_write_errors()
    def _write_checkpoint(self) -> None:
        """Compress new rows to disk. DuckDB would block writes to base tables meanwhile anyway."""
        with self._writer.checkpoint_lock, self._writer.base_lock:
            self.checkpoint_due.clear()
            # It is refused while a transaction is older than a base table's creation or removal.
            with suppress(duckdb.TransactionException):
                self._connection.execute("CHECKPOINT cache")
                self._unflushed_bytes = 0

    @translate_write_errors()
    def _merge_view(self, name: str, table: StoredTable) -> None:
        writer, connection = self._writer, self._connection
        with writer.base_lock, roll_back_on_error(connection), table.merge_timer.measure_work():
            with writer.write_lock:
                if writer.get_table(name) is not table:
                    return
                merged = table.state
                connection.begin()
            deleted_count = table.merge_pending(connection)
            with writer.write_lock:
                with writer.write_view(name, table, open_transactions=[connection]):
                    state = table.remove_merged(writer.connections.memory, table.state, merged, deleted_count)
                    table.update_view(writer.connections.memory, name, state)
                table.state = state

    def _compact_if_due(self, name: str, table: StoredTable) -> None:
        state, fold_timer = table.state, self._fold_timers[name]
        has_overlay = any(overlay.entries.num_rows for overlay in state.overlays)
        is_fold_due = (
            fold_timer.is_allowed() if state.row_count < SMALL_TABLE_ROW_COUNT else fold_timer.is_due()
        )
        if needs_compaction(state) or (has_overlay and is_fold_due):
            with fold_timer.measure_work():
                self._compact_view(name, table)

    @translate_write_errors()
    def _compact_view(self, name: str, source: StoredTable) -> None:
        """Replace the view's table with a compacted copy, unless the writer drops it."""
        writer = self._writer
        compaction = Compaction(source, StoredTable(next(self._table_ids), source.layout, source.merge_timer))
        try:
            with writer.write_lock:
                self.compaction = compaction
            for _ in compaction.copy_rows(self._connection, self._run_transaction):
                if self._is_stopped or writer.get_table(name) is not source:
                    return
                self._flush_changes()
            with writer.base_lock:
                if writer.get_table(name) is source:
                    self._finish_compaction(name, compaction)
        except duckdb.CatalogException:
            if writer.get_table(name) is source:
                raise
        finally:
            self.compaction = None
            if writer.get_table(name) is not compaction.target:
                with writer.write_lock:
                    compaction.target.drop(writer.connections)

    def _finish_compaction(self, name: str, compaction: Compaction) -> None:
        """The caller holds `base_lock`, so the writer leaves all further changes pending."""
        writer, target = self._writer, compaction.target
        with roll_back_on_error(self._connection):
            with writer.write_lock:
                keys, copied = compaction.take_keys(), compaction.source.state
                self._connection.begin()
            compaction.copy_last_keys(self._connection, keys, copied)
            self._connection.commit()
        with writer.write_lock:
            with writer.write_view(name, target):
                state = compaction.finish(writer.connections.memory, copied)
                writer.connections.memory.execute(target.build_view_statement(name, state))
                compaction.source.drop(writer.connections)
            target.state = state

    @contextmanager
    def _run_transaction(self) -> Iterator[None]:
        with roll_back_on_error(self._connection):
            with self._writer.commit_lock:
                self._connection.begin()
            yield
            self._connection.commit()
