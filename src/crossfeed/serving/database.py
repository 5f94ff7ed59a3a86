"""Views in DuckDB, with one writer and snapshot readers.

A reader must see rows and positions of the same version. Statuses change too often to be written to
DuckDB, so they live in memory, and an *epoch* links the two. Every transaction that changes rows also
stores the next epoch number in a table, and registers that epoch's statuses before it commits. A reader
reads the epoch inside its own snapshot and then looks up the statuses. `set_status` replaces the current
epoch's statuses, which is valid because the caller guarantees that no row changed. Epochs, and the
statuses within an epoch, only advance, so a later reader never sees an earlier version.

The database file is a cache. It has no write-ahead log and is never reopened. A maintenance thread writes
checkpoints and compacts tables, and excludes the writer with `_write_lock` where it must.
`set_status` needs only `_status_lock`, so it waits for neither.
"""

import itertools
import logging
import threading
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

import duckdb
import pyarrow as pa

from crossfeed.config.gateway import GatewayConfig
from crossfeed.model.errors import ConfigError, DataError, TransientError
from crossfeed.model.schema import Column
from crossfeed.model.status import ViewStatus
from crossfeed.model.types import quote_identifier
from crossfeed.serving.compaction import Compaction, needs_compaction
from crossfeed.serving.instance import get_query_limits, open_cursor, open_instance, read_system_catalog
from crossfeed.serving.lexer import fold_case
from crossfeed.serving.tables import STORAGE_SCHEMA, VIEW_SCHEMA, StoredTable

_EPOCH_TABLE = f"{STORAGE_SCHEMA}.epoch"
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


class QueryDatabase:
    """The gateway's copy of the views. One thread calls the methods that change it.

    A method that raises changes nothing. TransientError means that DuckDB ran out of memory, so the
    same call may succeed later. After a `duckdb.Error`, the cache must be discarded: a DELETE that ran
    out of memory can leave rows that stay visible but can no longer be deleted.
    """

    def __init__(self, config: GatewayConfig, cache_directory: Path) -> None:
        self.cache_directory = cache_directory
        self._instance = open_instance(config, cache_directory)
        self.system_catalog = read_system_catalog(self._instance)
        self.query_limits = get_query_limits(self._instance, config)
        self._writer = self.open_cursor()
        self._writer.execute(f"CREATE TABLE {_EPOCH_TABLE} AS SELECT 0::BIGINT AS epoch")
        self._write_lock = threading.Lock()
        self._status_lock = threading.Lock()
        self._epoch = 0
        self._views_by_epoch: dict[int, ViewStates] = {0: {}}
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
        with self._status_lock:
            state = ViewState(status, self._get_table(status.name))
            self._views_by_epoch[self._epoch] = {**self.get_latest_views(), status.name: state}

    def replace_view(
        self, status: ViewStatus, columns: Sequence[Column], key_count: int, batches: Iterable[pa.Table]
    ) -> None:
        """Load a whole view and swap it in atomically."""
        self._check_name(status.name)
        table = StoredTable(next(self._table_ids), tuple(columns), key_count)
        with self._write_lock:
            old_table = self._get_table(status.name)
            with self._write_view(status.name, table, status):
                table.create(self._writer)
                for rows in table.coalesce_batches(batches):
                    table.insert_rows(self._writer, rows)
                table.expose_as(self._writer, status.name)
                if old_table:
                    old_table.drop(self._writer)
        self._checkpoint_due.set()

    def apply_delta(self, status: ViewStatus, deleted_keys: pa.Table, batches: Iterable[pa.Table]) -> None:
        """Atomically delete `deleted_keys`, insert `batches` and set `status`."""
        with self._write_lock:
            table = self._get_table(status.name)
            if table is None:
                raise ValueError(f"apply_delta was called for view {status.name!r} before replace_view")
            is_compacting = self._compaction is not None and self._compaction.source is table
            changed_keys = [table.copy_key_columns(deleted_keys)]
            with self._write_view(status.name, table, status):
                table.delete_keys(self._writer, changed_keys[0])
                self._unflushed_bytes += deleted_keys.num_rows * _BYTES_PER_DELETE
                for rows in table.coalesce_batches(batches):
                    table.insert_rows(self._writer, rows)
                    self._unflushed_bytes += rows.nbytes
                    if is_compacting:
                        changed_keys.append(table.copy_key_columns(rows))
            if self._compaction and is_compacting:
                self._compaction.record_keys(pa.concat_tables(changed_keys))
            if self._unflushed_bytes >= _CHECKPOINT_BYTES:
                self._checkpoint_due.set()

    def remove_view(self, name: str) -> None:
        """Remove the view `name`, if it exists. Open transactions keep it."""
        with self._write_lock, self._write_view(name, None):
            if table := self._get_table(name):
                self._writer.execute(f"DROP VIEW {VIEW_SCHEMA}.{quote_identifier(name)}")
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

    def get_latest_views(self) -> ViewStates:
        """Return the views' current states, for uses that read no rows. Thread-safe."""
        while (views := self._views_by_epoch.get(self._epoch)) is None:
            pass
        return views

    def begin_snapshot(self, cursor: duckdb.DuckDBPyConnection) -> ViewStates:
        """Begin a read-only transaction on `cursor`, and return the views' states in it. Thread-safe."""
        while True:
            cursor.execute("BEGIN TRANSACTION READ ONLY")
            # DuckDB takes the snapshot at the first table read, not at BEGIN.
            [(epoch,)] = cursor.execute(f"FROM {_EPOCH_TABLE}").fetchall()
            if (views := self._views_by_epoch.get(epoch)) is not None:
                return views
            cursor.rollback()

    def _check_name(self, view_name: str) -> None:
        for name in self.get_latest_views():
            if name != view_name and fold_case(name) == fold_case(view_name):
                raise ConfigError(
                    f"the view names {name!r} and {view_name!r} differ only in case", "rename one of them"
                )

    @contextmanager
    def _write_view(
        self, name: str, table: StoredTable | None, status: ViewStatus | None = None
    ) -> Iterator[None]:
        """Run the body in a transaction that commits the next epoch. The caller holds `_write_lock`.

        In that epoch the view `name` has `table`, or is absent if that is None. `status` defaults to the
        view's status at the commit.
        """
        self._writer.begin()
        try:
            yield
            epoch = self._epoch + 1
            # An in-place UPDATE would block checkpoints while readers are open.
            self._writer.execute(f"DELETE FROM {_EPOCH_TABLE}; INSERT INTO {_EPOCH_TABLE} VALUES ({epoch})")
        except BaseException as error:
            self._writer.rollback()
            if isinstance(error, duckdb.OutOfMemoryException):
                raise TransientError(
                    f"the gateway ran out of memory while writing view {name!r}", "raise gateway.memory_limit"
                ) from error
            if isinstance(error, duckdb.ConversionException):
                raise DataError(f"a value of view {name!r} does not fit its type: {error}") from error
            raise
        with self._status_lock:
            views = dict(self.get_latest_views())
            if table:
                views[name] = ViewState(status or views[name].status, table)
            else:
                views.pop(name, None)
            self._views_by_epoch[epoch] = views
            self._writer.commit()
            self._epoch = epoch
            self._views_by_epoch.pop(epoch - 2, None)

    def _get_table(self, name: str) -> StoredTable | None:
        state = self.get_latest_views().get(name)
        return state.table if state else None

    def _run_maintenance(self) -> None:
        while self._checkpoint_due.wait() and not self._is_closed:
            try:
                self._write_checkpoint()
                for name in self.get_latest_views():
                    self._compact_view(name)
            except (duckdb.Error, TransientError) as error:
                if not self._is_closed:
                    _logger.warning(
                        "maintenance of the gateway's cache failed and will be retried: %s", error
                    )

    def _write_checkpoint(self) -> None:
        """Compress new rows to disk. DuckDB would block writes during a checkpoint anyway."""
        with self._write_lock:
            self._checkpoint_due.clear()
            self._unflushed_bytes = 0
            self._maintainer.execute("CHECKPOINT cache")

    def _compact_view(self, name: str) -> None:
        """Replace the view's table with a compacted copy if it needs one, unless the writer drops it."""
        source = self._get_table(name)
        if source is None:
            return
        compaction = Compaction(source, replace(source, table_id=next(self._table_ids)))
        try:
            if not needs_compaction(self._maintainer, source):
                return
            with self._write_lock:
                self._compaction = compaction
            for _ in compaction.copy_rows(self._maintainer):
                if self._is_closed or self._get_table(name) is not source:
                    return
                if self._checkpoint_due.is_set():
                    self._write_checkpoint()
            with self._write_lock:
                if self._get_table(name) is source:
                    with self._write_view(name, compaction.target):
                        compaction.catch_up(self._writer)
                        compaction.target.expose_as(self._writer, name)
                        source.drop(self._writer)
        except duckdb.CatalogException:
            if self._get_table(name) is source:
                raise
        finally:
            with self._write_lock:
                if self._compaction and self._get_table(name) is not compaction.target:
                    compaction.target.drop(self._maintainer)
                self._compaction = None
