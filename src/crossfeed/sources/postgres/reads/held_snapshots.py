"""Exported snapshots, which lookups import.

A READ COMMITTED transaction can export any number of snapshots, which all last until it ends. So one
connection holds a snapshot for every second, and a lookup is compensated with about a second of changes,
however late the log is. Such a *holder* reads no table, so it locks none. It delays vacuum, and is therefore
replaced after a few seconds, and ended as soon as no position needs its snapshots. The server itself ends it
at the age of `max_log_delay`, even if this process hangs.
"""

import logging
import threading
import time
from collections.abc import Mapping
from dataclasses import dataclass

from crossfeed.columnar.arrays import Mask
from crossfeed.model.errors import CrossfeedError
from crossfeed.sources.postgres.client.connection import Connection, ConnectionPool, translate_errors
from crossfeed.sources.postgres.client.transactions import Snapshot, fetch_head_lsn
from crossfeed.sources.snapshot_history import LoggedChanges, SnapshotHistory, TransactionIds

# The timeout counts from the transaction's last statement, so each one sets the time that is left.
_EXPORT_QUERY = """
SELECT pg_export_snapshot(), pg_current_snapshot()::text,
    set_config('idle_in_transaction_session_timeout', %s, true) IS NULL
"""
_MAX_TIMEOUT_MILLISECONDS = 2**31 - 1
_MAX_BUDGET_SHARE = 0.2
_REQUESTS_PER_SNAPSHOT = 2
_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class HistoryLimits:
    """Times are in seconds.

    Attributes:
        holder_interval: For how long a holder exports while the one before it is not needed any more.
        late_holder_count: Otherwise it exports for this fraction of `max_log_delay`.
        max_size: The bytes of retained changes.
    """

    snapshot_interval: float = 1.0
    holder_interval: float = 5.0
    late_holder_count: int = 6
    max_size: int = 256 << 20


@dataclass(eq=False)
class _Holder:
    connection: Connection
    started_at: float
    is_open: bool = True


@dataclass(frozen=True)
class ExportedSnapshot:
    name: str
    snapshot: Snapshot
    high_offset: int
    holder: _Holder

    @property
    def is_open(self) -> bool:
        return self.holder.is_open

    def is_visible(self, transaction_ids: TransactionIds) -> Mask:
        return self.snapshot.is_visible(transaction_ids)


class SnapshotPool:
    """Maintains `history` while lookups are expected. Its own thread exports, so the log never waits.

    Attributes:
        last_error: Why the last export failed, if it did.
    """

    def __init__(self, pool: ConnectionPool, limits: HistoryLimits) -> None:
        self.history: SnapshotHistory[ExportedSnapshot] | None = None
        self.last_error = ""
        self._pool = pool
        self._limits = limits
        self._max_age = pool.context.config.max_log_delay
        self._holders: list[_Holder] = []
        self._spare_connection: Connection | None = None
        self._thread = threading.Thread(
            target=self._export_periodically, name="postgres-snapshots", daemon=True
        )

    def add_changes(self, changes: Mapping[str, LoggedChanges], checkpoint_lsn: int | None) -> None:
        if self.history:
            self.history.add_changes(changes, checkpoint_lsn)

    def retain_history(self, oldest_lsn: int | None, lsn: int) -> int | None:
        """Implement `SourceSession.retain_history`."""
        if oldest_lsn is None:
            self.history = None
            return None
        if self.history is None or self.history.is_exhausted():
            self.history = SnapshotHistory(lsn, self._limits.max_size)
        if self._thread.ident is None:
            self._thread.start()
        return self.history.release_before(oldest_lsn)

    def _export_periodically(self) -> None:
        context = self._pool.context
        budget = _MAX_BUDGET_SHARE * (context.config.max_queries_per_second or float("inf"))
        interval = max(
            min(self._limits.snapshot_interval, self._max_age / 8), _REQUESTS_PER_SNAPSHOT / budget
        )
        try:
            while not self._pool.cancelled.is_set():
                try:
                    with context.meter.attribute_to("lookup"), translate_errors(context):
                        self._update_holders()
                    self.last_error = ""
                except CrossfeedError as error:
                    if not (self.last_error or self._pool.cancelled.is_set()):
                        _logger.warning("cannot hold a snapshot for lookups: %s", error.message)
                    self.last_error = error.message
                self._pool.cancelled.wait(interval)
        finally:
            for holder in self._holders:
                holder.is_open = False
                holder.connection.close()
            self._close_spare_connection()

    def _update_holders(self) -> None:
        history = self.history
        needed = {snapshot.holder for snapshot in history.list_needed_snapshots()} if history else set()
        for holder in list(self._holders):
            is_expired = time.monotonic() - holder.started_at > self._max_age
            if holder not in needed or is_expired or not holder.is_open or holder.connection.is_terminated():
                self._end_holder(holder)
        if history is None:
            return self._close_spare_connection()
        export_duration = self._max_age / self._limits.late_holder_count
        if len(self._holders) == 1:
            export_duration = min(export_duration, self._limits.holder_interval)
        if not self._holders or time.monotonic() - self._holders[-1].started_at >= export_duration:
            self._start_holder()
        elif history.is_snapshot_current():
            return None
        return history.add_snapshot(self._export_snapshot(self._holders[-1]))

    def _start_holder(self) -> None:
        connection, self._spare_connection = self._spare_connection or self._pool.connect(), None
        self._holders.append(_Holder(connection, time.monotonic()))
        connection.query("BEGIN READ ONLY")

    def _end_holder(self, holder: _Holder) -> None:
        holder.is_open = False
        self._holders.remove(holder)
        self._close_spare_connection()
        self._spare_connection = holder.connection
        if holder.connection.is_terminated():
            self._close_spare_connection()
            return
        try:
            holder.connection.query("ROLLBACK")
        except BaseException:
            self._close_spare_connection()
            raise

    def _close_spare_connection(self) -> None:
        if self._spare_connection:
            self._spare_connection.close()
            self._spare_connection = None

    def _export_snapshot(self, holder: _Holder) -> ExportedSnapshot:
        remaining_seconds = holder.started_at + self._max_age - time.monotonic()
        timeout = min(max(int(1000 * remaining_seconds), 1), _MAX_TIMEOUT_MILLISECONDS)
        try:
            [(name, snapshot_text, _)] = holder.connection.query(_EXPORT_QUERY, [str(timeout)])
        except BaseException:
            holder.is_open = False
            raise
        with self._pool.acquire_reserved() as connection:
            return ExportedSnapshot(name, Snapshot.parse(snapshot_text), fetch_head_lsn(connection), holder)
