"""Views in DuckDB, with one writer and snapshot readers.

A reader must see rows and positions of the same version. Statuses change too often to be written to
DuckDB, so they live in memory, and an *epoch* links the two. Every transaction that changes rows also
stores the next epoch number in a table, and registers that epoch's statuses before it commits. A reader
reads the epoch inside its own snapshot and then looks up the statuses. `set_status` replaces the current
epoch's statuses, which is valid because the caller guarantees that no row changed. Epochs, and the
statuses within an epoch, only advance, so a later reader never sees an earlier version.

The database file is a cache. It has no write-ahead log and is never reopened.
"""

import itertools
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
from crossfeed.serving.instance import open_cursor, open_instance, read_system_catalog
from crossfeed.serving.lexer import fold_case
from crossfeed.serving.tables import STORAGE_SCHEMA, VIEW_SCHEMA, StoredTable

_EPOCH_TABLE = f"{STORAGE_SCHEMA}.epoch"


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
    """The gateway's copy of the views. One thread calls the methods that change it."""

    def __init__(self, config: GatewayConfig, cache_directory: Path) -> None:
        self.cache_directory = cache_directory
        self._instance = open_instance(config, cache_directory)
        self.system_catalog = read_system_catalog(self._instance)
        self._writer = self.open_cursor()
        self._writer.execute(f"CREATE TABLE {_EPOCH_TABLE} AS SELECT 0::BIGINT AS epoch")
        self.thread_count: int = self._writer.sql("SELECT system.current_setting('threads')").fetchall()[0][0]
        self._epoch = 0
        self._views_by_epoch: dict[int, ViewStates] = {0: {}}
        self._table_ids = itertools.count()

    def set_status(self, status: ViewStatus) -> None:
        """Declare a view, or update the status of one whose rows have not changed."""
        views = self._views_by_epoch[self._epoch]
        state = replace(self._get_state(status), status=status)
        self._views_by_epoch[self._epoch] = {**views, status.name: state}

    def replace_view(
        self, status: ViewStatus, columns: Sequence[Column], key_count: int, batches: Iterable[pa.Table]
    ) -> None:
        """Load a whole view and swap it in atomically. If `batches` raises, nothing changes."""
        old_table = self._get_state(status).table
        table = StoredTable(next(self._table_ids), tuple(columns), key_count)
        with self._write_view(status.name, ViewState(status, table)):
            table.create(self._writer)
            for rows in table.coalesce_batches(batches):
                table.insert_rows(self._writer, rows)
            table.expose_as(self._writer, status.name)
            if old_table:
                old_table.drop(self._writer)

    def apply_delta(self, status: ViewStatus, deleted_keys: pa.Table, batches: Iterable[pa.Table]) -> None:
        """Atomically delete `deleted_keys`, insert `batches` and set `status`.

        If this raises, nothing changes.
        """
        table = self._get_state(status).table
        if table is None:
            raise ValueError(f"apply_delta was called for view {status.name!r} before replace_view")
        with self._write_view(status.name, ViewState(status, table)):
            table.delete_keys(self._writer, deleted_keys)
            for rows in table.coalesce_batches(batches):
                table.insert_rows(self._writer, rows)

    def remove_view(self, name: str) -> None:
        """Remove the view `name`, if it exists. Open transactions keep it."""
        state = self._views_by_epoch[self._epoch].get(name)
        with self._write_view(name, None):
            if state and state.table:
                self._writer.execute(f"DROP VIEW {VIEW_SCHEMA}.{quote_identifier(name)}")
                state.table.drop(self._writer)

    def close(self) -> None:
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

    def _get_state(self, status: ViewStatus) -> ViewState:
        views = self._views_by_epoch[self._epoch]
        if status.name in views:
            return views[status.name]
        for name in views:
            if fold_case(name) == fold_case(status.name):
                raise ConfigError(
                    f"the view names {name!r} and {status.name!r} differ only in case", "rename one of them"
                )
        return ViewState(status)

    @contextmanager
    def _write_view(self, name: str, state: ViewState | None) -> Iterator[None]:
        """Run the body in a transaction that commits the next epoch, in which view `name` has `state`."""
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
        views = dict(self._views_by_epoch[self._epoch])
        if state:
            views[name] = state
        else:
            views.pop(name, None)
        self._views_by_epoch[epoch] = views
        self._writer.commit()
        self._epoch = epoch
        self._views_by_epoch.pop(epoch - 2, None)
