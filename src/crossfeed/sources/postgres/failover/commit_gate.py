"""The wait that keeps a part of the log from views while a failover could remove its commits.

- The log offers a commit that still waits for a synchronous standby. The part waits until queries see each of
  its transactions, without a timeout. So every later snapshot includes all that the session has decoded.
- The part also waits until the URL's standbys have flushed it. One that delays a commit for
  `STANDBY_TIMEOUT_SECONDS` is no longer awaited, until `primary_monitor` finds that it has caught up. That
  time counts from the commit, since a timeout for each part or session would not bound the delay.
"""

import time
from collections import deque

from crossfeed.sources.postgres.client.connection import ConnectionPool
from crossfeed.sources.postgres.client.transactions import Snapshot, fetch_snapshot
from crossfeed.sources.postgres.failover.primary_monitor import PrimaryMonitor
from crossfeed.sources.postgres.failover.url_hosts import UrlHost
from crossfeed.sources.postgres.log.pgoutput import LogPart, get_commit_time
from crossfeed.sources.postgres.values.kernels import Integers

STANDBY_TIMEOUT_SECONDS = 30.0
_MIN_STANDBY_WAIT_SECONDS = 1.0  # For a part that is late for another reason.
_MIN_POLL_INTERVAL_SECONDS = 0.002
_AGE_QUERY = "SELECT extract(epoch FROM now() - '2000-01-01 00:00+00')::float8 - %s::int8 / 1e6"


class CommitGate:
    """`blocked_lsn` is the LSN up to which the latest failed wait would have succeeded, or 0."""

    def __init__(self, pool: ConnectionPool, monitor: PrimaryMonitor, checkpoint_lsn: int) -> None:
        self.blocked_lsn = 0
        self._pool = pool
        self._monitor = monitor
        self._heads: deque[tuple[float, int]] = deque(maxlen=100)  # About 50 seconds of probes.
        self._flush_lsns: dict[UrlHost, int] = {}
        self._started_at: float | None = None
        self._checkpoint_lsn = checkpoint_lsn
        self._first_begin: bytes | None = None  # The first Begin message after the checkpoint.

    def add_head(self, lsn: int) -> None:
        """Record that the primary has `lsn` now. Any thread may call this."""
        self._heads.append((time.monotonic(), lsn))

    def pass_checkpoint(self, lsn: int) -> None:
        """Record that views can advance to `lsn`."""
        self._checkpoint_lsn, self._first_begin = lsn, None

    def wait_for_part(self, part: LogPart, snapshot: Snapshot, duration: float) -> bool:
        """Return whether `part` may be decoded, within about `duration` seconds. If not, call again."""
        deadline = time.monotonic() + duration
        started_at = self._started_at = self._started_at or time.monotonic()
        self._first_begin = self._first_begin or part.messages.read_begin(0)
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
                commit_lsns = part.messages.read_commit_lsns()
                self.blocked_lsn = (
                    int(commit_lsns[is_invisible][0])
                    if len(invisible_xids)
                    else self._find_flushed_boundary(commit_lsns)
                )
                return False
            if len(invisible_xids):
                with self._pool.acquire_reserved() as connection:
                    snapshot = fetch_snapshot(connection)
        self._started_at = None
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
        late_names = []
        for host in self._list_awaited_hosts():
            if lsn <= self._checkpoint_lsn or self._has_flushed(host, lsn):
                continue
            if self._measure_delay(host, started_at) < STANDBY_TIMEOUT_SECONDS:
                late_names.append(host.name)
            else:
                host.missed_lsn, host.is_awaited = lsn, False
        return f"standby {', '.join(late_names)} to flush the log" if late_names else None

    def _list_awaited_hosts(self) -> list[UrlHost]:
        return [host for host in self._monitor.list_standbys() if host.is_awaited]

    def _find_flushed_boundary(self, commit_lsns: Integers) -> int:
        """Return the last known start of a WAL record that no awaited standby precedes, or 0."""
        flush_lsn = min((self._flush_lsns.get(host, 0) for host in self._list_awaited_hosts()), default=0)
        boundaries = (*commit_lsns.tolist(), *(head for _, head in self._heads.copy()))
        return max((lsn for lsn in boundaries if lsn <= flush_lsn), default=0)

    def _measure_delay(self, host: UrlHost, started_at: float) -> float:
        """Return the seconds by which the late `host` has delayed the log, at least since `started_at`."""
        wait_seconds, flush_lsn = time.monotonic() - started_at, self._flush_lsns[host]
        if wait_seconds < _MIN_STANDBY_WAIT_SECONDS:
            return max(wait_seconds, self._measure_age(flush_lsn) if flush_lsn else 0.0)
        # The host has stopped, or DDL allows no checkpoint at what it has flushed.
        return max(wait_seconds, self._measure_age(self._checkpoint_lsn), self._fetch_commit_age())

    def _measure_age(self, lsn: int) -> float:
        """Return the seconds since the first probe of the head that was past `lsn`."""
        now = time.monotonic()
        return now - min((at for at, head in self._heads.copy() if head > lsn), default=now)

    def _fetch_commit_age(self) -> float:
        """Return the age of the first unpublished commit if it precedes the probes, as in a new session."""
        if not self._first_begin or any(head <= self._checkpoint_lsn for _, head in self._heads.copy()):
            return 0.0
        with self._pool.acquire_reserved() as connection:
            return connection.query(_AGE_QUERY, [get_commit_time(self._first_begin)])[0][0]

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
