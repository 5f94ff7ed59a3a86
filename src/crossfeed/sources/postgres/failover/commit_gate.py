"""The wait that keeps a part of the log from views while a failover could remove its commits.

- The log offers a commit that still waits for a synchronous standby. The part waits until queries see each of
  its transactions, without a timeout. So every later snapshot includes all that the session has decoded.
- The part also waits until the URL's standbys have flushed it. One that delays the log for
  `STANDBY_TIMEOUT_SECONDS` is no longer awaited, until `primary_monitor` finds that it has caught up.
"""

import time
from collections import deque

from crossfeed.sources.postgres.client.connection import ConnectionPool
from crossfeed.sources.postgres.client.transactions import Snapshot, fetch_snapshot
from crossfeed.sources.postgres.failover.primary_monitor import PrimaryMonitor
from crossfeed.sources.postgres.failover.url_hosts import UrlHost
from crossfeed.sources.postgres.log.pgoutput import LogPart
from crossfeed.sources.postgres.values.kernels import Integers

STANDBY_TIMEOUT_SECONDS = 30.0
_MIN_STANDBY_WAIT_SECONDS = 1.0  # For a part that is late for another reason.
_MIN_POLL_INTERVAL_SECONDS = 0.002


class CommitGate:
    """`blocked_lsn` is the commit LSN of the first transaction that outlasted the latest failed wait."""

    def __init__(self, pool: ConnectionPool, monitor: PrimaryMonitor) -> None:
        self.blocked_lsn = 0
        self._pool = pool
        self._monitor = monitor
        self._heads: deque[tuple[float, int]] = deque(maxlen=100)  # About 50 seconds of probes.
        self._flush_lsns: dict[UrlHost, int] = {}
        self._started_at: float | None = None
        self._passed_lsn = 0

    def add_head(self, lsn: int) -> None:
        """Record that the primary has `lsn` now. Any thread may call this."""
        self._heads.append((time.monotonic(), lsn))

    def wait_for_part(self, part: LogPart, snapshot: Snapshot, duration: float) -> bool:
        """Return whether `part` may be decoded, within about `duration` seconds. If not, call again."""
        deadline = time.monotonic() + duration
        started_at = self._started_at = self._started_at or time.monotonic()
        xids = snapshot.widen_xids(part.messages.read_xids())
        while True:
            invisible_xids = xids[is_invisible := ~snapshot.is_visible(xids)]
            subject = _describe_commit(invisible_xids) or self._poll_standbys(part.lsn, started_at)
            self._pool.context.waits.set_wait("commit", subject)
            if not subject:
                break
            now = time.monotonic()
            interval = max((now - started_at) / 2, _MIN_POLL_INTERVAL_SECONDS)
            if self._pool.cancelled.wait(min(interval, deadline - now)) or now + interval >= deadline:
                self.blocked_lsn = int(next(iter(part.messages.read_commit_lsns()[is_invisible]), 0))
                return False
            if len(invisible_xids):
                with self._pool.acquire_reserved() as connection:
                    snapshot = fetch_snapshot(connection)
        self._started_at, self._passed_lsn = None, part.lsn or self._passed_lsn
        return True

    def report_skipped_standbys(self) -> None:
        """Name the standbys that are not awaited in the status."""
        names = ", ".join(host.name for host in self._monitor.list_standbys() if not host.is_awaited)
        subject = f"standby {names} to catch up, and meanwhile publishes commits that a failover to it loses"
        self._pool.context.waits.set_wait("standby", subject if names else None)

    def _poll_standbys(self, lsn: int | None, started_at: float) -> str | None:
        """Return what the checkpoint `lsn` still waits for."""
        if lsn is None:
            return None
        if not self._monitor.has_probed.is_set():
            return "the URL's other hosts to answer"
        awaited_hosts = (host for host in self._monitor.list_standbys() if host.is_awaited)
        late_hosts = [host for host in awaited_hosts if not self._has_flushed(host, lsn)]
        if not late_hosts:
            return None
        # A timeout for each part would let a slow standby delay the log without a bound.
        logged_at = min([started_at, *(at for at, head in self._heads.copy() if head > self._passed_lsn)])
        deadline = max(logged_at + STANDBY_TIMEOUT_SECONDS, started_at + _MIN_STANDBY_WAIT_SECONDS)
        if time.monotonic() < deadline:
            return f"standby {', '.join(host.name for host in late_hosts)} to flush the log"
        for host in late_hosts:
            host.missed_lsn, host.is_awaited = lsn, False
        return None

    def _has_flushed(self, host: UrlHost, lsn: int) -> bool:
        if self._flush_lsns.get(host, 0) < lsn:
            reported_lsn = None if host.is_unreachable else host.fetch_flush_lsn()
            self._flush_lsns[host] = reported_lsn or host.fetch_sender_lsn(self._monitor.list_standbys()) or 0
        return self._flush_lsns[host] >= lsn


def _describe_commit(invisible_xids: Integers) -> str | None:
    if not len(invisible_xids):
        return None
    return (
        f"a synchronous standby to confirm transaction {invisible_xids[0] & 0xFFFFFFFF} "
        "(backend_xid in pg_stat_activity)"
    )
