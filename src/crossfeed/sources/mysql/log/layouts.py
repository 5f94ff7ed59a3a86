"""The readings of the catalog that give tables their layouts. `table_log` has the argument.

DDL under `sql_log_bin = 0`, as in a rolling schema change, is not in the log. So the layouts in use are
compared with the catalog periodically, and before a checkpoint covers rows that they have decoded. A
difference may also come from DDL that the log has not reached yet, so it counts only if it remains at the
head of a reading.
"""

import math
import time
from collections.abc import Set
from typing import NamedTuple

from crossfeed.model.errors import ConfigError, TableLockedError
from crossfeed.sources.mysql.catalog import (
    TableLayout,
    check_layout,
    fetch_columns,
    fetch_layout,
    lock_definition,
)
from crossfeed.sources.mysql.connection import ConnectionPool
from crossfeed.sources.mysql.log.statements import ADDED_COLUMN
from crossfeed.sources.mysql.log.storage_monitor import StorageMonitor
from crossfeed.sources.mysql.log.table_log import TableLog
from crossfeed.sources.mysql.server import check_settings, fetch_head

_RETRY_INTERVAL = 2.0
_SETTINGS_INTERVAL = 10.0


class _Reading(NamedTuple):
    """A table at `head_offset`. `layout` is None if it cannot be read."""

    head_offset: int
    layout: TableLayout | None


class LayoutLoader:
    """Reads the layout of each table that needs one, and gives it to `log` at the head of that reading."""

    def __init__(self, pool: ConnectionPool, log: TableLog) -> None:
        self._pool, self._log = pool, log
        self._readings: dict[str, _Reading] = {}
        self._comparisons: dict[str, _Reading] = {}
        self._storage = StorageMonitor(pool, log)
        self._failed_at: dict[str, float] = {}
        self._settings_checked_at = -math.inf
        self._settings_problem = ""

    @property
    def next_offset(self) -> int | None:
        pending = (*self._readings.values(), *self._comparisons.values())
        return min((item.head_offset for item in pending), default=None)

    @property
    def comparison_offset(self) -> int:
        """The offset at which all pending comparisons with the catalog are complete."""
        return max((item.head_offset for item in self._comparisons.values()), default=0)

    def read_first_layouts(self) -> int:
        """Read those of new tables and new columns. Return the offset from which they are all in use."""
        self._storage.wait_for_first_scan()
        self._check_settings()
        for name, table in self._log.tables.items():
            if layout := self._log.layouts.get(name):
                known_names = [n for n in table.value_names if layout.columns.get(n) != ADDED_COLUMN]
                try:
                    check_layout(self._pool.context, layout, table.select_columns(known_names))
                except ConfigError as error:
                    self._log.remove_layout(name, str(error))
                else:
                    if known_names == table.value_names:
                        continue
            self._read_layout(name)
        return max((item.head_offset for item in self._readings.values()), default=0)

    def update_layouts(self, offset: int) -> None:
        """`offset` is the log's last boundary. The reader must not have passed one at `next_offset`."""
        self._check_settings()
        self._complete_comparisons(offset)
        for name in self._log.problems.keys() - self._readings.keys():
            if time.monotonic() - self._failed_at.get(name, -math.inf) > _RETRY_INTERVAL:
                self._read_layout(name)
        for name, reading in list(self._readings.items()):
            if reading.head_offset <= offset:
                assert reading.layout
                self._log.set_layout(name, reading.layout)
                del self._readings[name]
        self._storage.compare_ids(offset, _SETTINGS_INTERVAL)

    def _check_settings(self) -> None:
        """The new connection also shows whether the URL still leads to this server."""
        is_first_check = self._settings_checked_at == -math.inf
        interval = _RETRY_INTERVAL if self._settings_problem else _SETTINGS_INTERVAL
        if time.monotonic() - self._settings_checked_at < interval:
            return
        with self._pool.acquire(is_new=not is_first_check) as connection:
            try:
                self._settings, self._settings_problem = check_settings(connection), ""
            except ConfigError as error:
                self._settings_problem, self._readings = str(error), {}
                for name in self._log.tables:
                    self._log.remove_layout(name, self._settings_problem)
        for name, layout in list(self._log.layouts.items()):
            if layout.cascades and layout.logs_cascades and not self._settings.logs_cascades:
                label = self._pool.context.label
                self._log.remove_layout(
                    name, f"{label} no longer logs the foreign key actions of table {name!r}"
                )
        self.confirm_layouts(self._log.layouts.keys())
        self._settings_checked_at = time.monotonic()

    def confirm_layouts(self, table_names: Set[str]) -> bool:
        """Return whether no table differs from its layout. Start a comparison for each one that does."""
        is_confirmed = table_names.isdisjoint(self._comparisons)
        if not (names := (self._log.layouts.keys() & table_names) - self._comparisons.keys()):
            return is_confirmed
        with self._pool.acquire() as connection:
            tables = fetch_columns(connection, names)
        for name in names:
            if name not in tables or not self._log.layouts[name].has_columns(*tables[name]):
                is_confirmed &= self._confirm_under_lock(name)
        return is_confirmed

    def _confirm_under_lock(self, name: str) -> bool:
        if not (reading := self._try_reading(name)):
            return False
        if self._has_columns(name, reading):
            return True
        self._comparisons[name] = reading
        return False

    def _complete_comparisons(self, offset: int) -> None:
        for name, reading in list(self._comparisons.items()):
            if reading.head_offset <= offset:
                del self._comparisons[name]
                if name in self._log.layouts and not self._has_columns(name, reading):
                    self._log.remove_layout(name, self._log.describe_unlogged_ddl(name, "altered"))

    def _has_columns(self, name: str, reading: _Reading) -> bool:
        actual = reading.layout
        return actual is not None and self._log.layouts[name].has_columns(actual.columns, actual.primary_key)

    def _try_reading(self, name: str) -> _Reading | None:
        """Return None while the table is locked."""
        try:
            return self._fetch_reading(name)
        except TableLockedError:
            return None
        except ConfigError:
            with self._pool.acquire() as connection:
                return _Reading(fetch_head(connection).offset, None)

    def _fetch_reading(self, name: str) -> _Reading:
        with self._pool.acquire() as connection, lock_definition(connection, name):
            layout = fetch_layout(connection, name, self._settings.logs_cascades)
            return _Reading(fetch_head(connection).offset, layout)

    def _read_layout(self, name: str) -> None:
        if self._settings_problem:
            return
        try:
            reading = self._fetch_reading(name)
            assert reading.layout
            check_layout(self._pool.context, reading.layout, self._log.tables[name])
            self._readings[name] = reading
        except (ConfigError, TableLockedError) as error:
            self._failed_at[name] = time.monotonic()
            self._log.remove_layout(name, str(error))
