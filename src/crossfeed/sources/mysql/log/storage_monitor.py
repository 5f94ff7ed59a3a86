"""The comparison of InnoDB's table ids, which an unlogged `TRUNCATE` replaces.

To list them, the server scans its whole dictionary, and MySQL waits for the metadata lock of each table in
every database. So a thread does that, holds no table's lock meanwhile, and may fail without delaying the log.

A scan can overlap DDL. New ids therefore count only if a second scan repeats them after the table's lock was
free, and if the log has no rebuild of the table from the start of the first scan up to a head after both.
"""

import math
import time
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextvars import copy_context
from typing import NamedTuple

from crossfeed.model.errors import ConfigError, CrossfeedError, TableLockedError
from crossfeed.sources.mysql.catalog import fetch_storage_ids, lock_definition
from crossfeed.sources.mysql.connection import Connection, ConnectionPool
from crossfeed.sources.mysql.log.table_log import TableLog
from crossfeed.sources.mysql.server import fetch_head

_FIRST_SCAN_TIMEOUT_SECONDS = 5.0
_IDLE_TIME_RATIO = 10  # The least time between two scans, relative to the duration of the first.


class _Scan(NamedTuple):
    """`storage_ids` has the tables whose ids were unknown or different."""

    head_offset: int
    storage_ids: dict[str, list[int]]


class StorageMonitor:
    """Only the log's thread calls the methods. Closing `pool` ends a scan."""

    def __init__(self, pool: ConnectionPool, log: TableLog) -> None:
        self._pool, self._log = pool, log
        self._pending: Future[_Scan | None] | None = None
        self._started_at = self._idle_until = -math.inf
        self._has_failed = False

    def wait_for_first_scan(self) -> None:
        """Unless that is slow, a new table's ids then precede its backfill."""
        wait([self._start_scan()], _FIRST_SCAN_TIMEOUT_SECONDS)

    def compare_ids(self, offset: int, interval_seconds: float) -> None:
        """`offset` is the log's last boundary. Unknown ids are read before `interval_seconds` have passed."""
        log, now = self._log, time.monotonic()
        if self._pending is None:
            has_unknown_ids = not self._has_failed and log.layouts.keys() - log.storage_ids.keys()
            if now >= self._idle_until and (has_unknown_ids or now >= self._started_at + interval_seconds):
                self._start_scan()
        elif self._pending.done():
            scan = self._pending.result()
            if scan and scan.head_offset > offset:
                return
            self._pending, self._has_failed = None, scan is None
            for name, storage_ids in scan.storage_ids.items() if scan else ():
                if name not in log.rebuilt_names:
                    log.set_storage_ids(name, storage_ids)

    def _start_scan(self) -> Future[_Scan | None]:
        self._log.rebuilt_names.clear()
        self._started_at, executor = time.monotonic(), ThreadPoolExecutor(1, "mysql-storage")
        self._pending = executor.submit(copy_context().run, self._try_scan, dict(self._log.storage_ids))
        executor.shutdown(wait=False)
        return self._pending

    def _try_scan(self, known_ids: dict[str, list[int]]) -> _Scan | None:
        """Return None without the privilege `PROCESS`, or after an error such as a lock's timeout."""
        try:
            with self._pool.acquire() as connection:
                try:
                    return self._scan_dictionary(connection, known_ids)
                except ConfigError:
                    return None
        except CrossfeedError:
            return None
        finally:
            self._idle_until = time.monotonic() + _IDLE_TIME_RATIO * (time.monotonic() - self._started_at)

    def _scan_dictionary(self, connection: Connection, known_ids: dict[str, list[int]]) -> _Scan:
        first_ids = fetch_storage_ids(connection, self._log.tables)
        names = [
            name for name, ids in first_ids.items() if ids != known_ids.get(name) and self._is_unlocked(name)
        ]
        if not names:
            return _Scan(0, {})
        second_ids = fetch_storage_ids(connection, names)
        return _Scan(
            fetch_head(connection).offset, {n: ids for n, ids in second_ids.items() if ids == first_ids[n]}
        )

    def _is_unlocked(self, name: str) -> bool:
        try:
            with self._pool.acquire() as connection, lock_definition(connection, name):
                return True
        except (ConfigError, TableLockedError):
            return False
