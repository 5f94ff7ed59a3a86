"""The wait that keeps a part of the log from views while a failover could remove its commits.

- The log offers a commit that still waits for a synchronous standby. The part waits until queries see each of
  its transactions, without a timeout. So every later snapshot includes all that the session has decoded.
- The part also waits until the standbys have flushed it: the URL's, and those that the primary reports.

A standby is *skipped*, until `primary_monitor` finds that it has caught up, if:

- It lacks what the primary had `STANDBY_TIMEOUT_SECONDS` ago. That time counts from the commit, since a
  timeout for each part or session would not bound the delay.
- The gate has waited for that long in all since the last checkpoint, because DDL keeps postponing the next.

The age of a commit that the standby has is no evidence: it includes capture's own outages.
"""

import time
from collections import deque

from crossfeed.sources.postgres.client.connection import ConnectionPool
from crossfeed.sources.postgres.client.transactions import Snapshot, fetch_snapshot
from crossfeed.sources.postgres.failover.primary_monitor import PrimaryMonitor
from crossfeed.sources.postgres.failover.standby import Standby
from crossfeed.sources.postgres.log.pgoutput import LogPart, Messages, get_commit_lsn, get_commit_time
from crossfeed.sources.postgres.values.kernels import Integers

STANDBY_TIMEOUT_SECONDS = 30.0
_MIN_STANDBY_WAIT_SECONDS = 1.0  # For a part that is late for another reason.
_MIN_POLL_INTERVAL_SECONDS = 0.002
_MAX_POLL_OVERHEAD_SECONDS = 2.0  # More time between two polls is a pause of capture, and no wait.
_AGE_QUERY = "SELECT extract(epoch FROM now() - '2000-01-01 00:00+00')::float8 - %s::int8 / 1e6"


class CommitGate:
    """`blocked_lsn` is the LSN up to which the latest failed wait would have succeeded, or 0."""

    def __init__(self, pool: ConnectionPool, monitor: PrimaryMonitor, checkpoint_lsn: int) -> None:
        self.blocked_lsn = 0
        self._pool = pool
        self._monitor = monitor
        self._heads: deque[tuple[float, int]] = deque(maxlen=100)  # About 50 seconds of probes.
        self._flush_lsns: dict[Standby, int] = {}
        self._started_at: float | None = None
        self._polled_at: float | None = None  # Of the last poll, if that found a late standby.
        self._wait_seconds = 0.0  # For standbys, since the last checkpoint.
        self._checkpoint_lsn = checkpoint_lsn
        self._first_begin: bytes | None = None  # The first Begin message that no poll has let pass.

    def add_head(self, lsn: int) -> None:
        """Record that the primary has `lsn` now. Any thread may call this."""
        self._heads.append((time.monotonic(), lsn))

    def pass_checkpoint(self, lsn: int) -> None:
        """Record that views can advance to `lsn`."""
        self._checkpoint_lsn, self._wait_seconds = lsn, 0.0

    def wait_for_part(self, part: LogPart, snapshot: Snapshot, duration: float) -> bool:
        """Return whether `part` may be decoded, within about `duration` seconds. If not, call again."""
        deadline = time.monotonic() + duration
        started_at = self._started_at = self._started_at or time.monotonic()
        self._first_begin = self._first_begin or part.messages.read_begin(0)
        xids = snapshot.widen_xids(part.messages.read_xids())
        while True:
            invisible_xids = xids[is_invisible := ~snapshot.is_visible(xids)]
            subject = _describe_commit(invisible_xids) or self._poll_standbys(part, started_at, duration)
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
        if part.lsn is not None:
            self._first_begin = None
        return True

    def report_skipped_standbys(self) -> None:
        """Name the standbys that are not awaited in the status."""
        names = ", ".join(host.name for host in self._monitor.list_standbys() if not host.is_awaited)
        subject = f"standby {names} to catch up, and meanwhile publishes commits that a failover to it loses"
        self._pool.context.waits.set_wait("standby", subject if names else None)

    def _poll_standbys(self, part: LogPart, started_at: float, duration: float) -> str | None:
        """Return what the checkpoint at the end of `part` still waits for."""
        if (lsn := part.lsn) is None:
            return None
        if not self._monitor.has_probed.is_set():
            return "the URL's other hosts to answer"
        # The time precedes the answers, so a pause of this process makes no standby seem late.
        now, late_names = time.monotonic(), []
        if self._polled_at is not None:
            self._wait_seconds += min(now - self._polled_at, duration + _MAX_POLL_OVERHEAD_SECONDS)
        standbys = [
            item
            for item in self._list_awaited_standbys()
            if lsn > max(self._checkpoint_lsn, self._flush_lsns.get(item, 0))
        ]
        for standby, flush_lsn in self._monitor.fetch_flush_lsns(standbys).items():
            self._flush_lsns[standby] = flush_lsn = flush_lsn or self._flush_lsns.get(standby, 0)
            if flush_lsn >= lsn:
                continue
            if self._measure_delay(flush_lsn, part.messages, started_at, now) < STANDBY_TIMEOUT_SECONDS:
                late_names.append(standby.name)
            else:
                standby.missed_lsn, standby.is_awaited = lsn, False
        self._polled_at = now if late_names else None
        return f"standby {', '.join(late_names)} to flush the log" if late_names else None

    def _list_awaited_standbys(self) -> list[Standby]:
        return [standby for standby in self._monitor.list_standbys() if standby.is_awaited]

    def _find_flushed_boundary(self, commit_lsns: Integers) -> int:
        """Return the last known start of a WAL record that no awaited standby precedes, or 0."""
        flush_lsn = min((self._flush_lsns.get(item, 0) for item in self._list_awaited_standbys()), default=0)
        boundaries = (*commit_lsns.tolist(), *(head for _, head in self._heads.copy()))
        return max((lsn for lsn in boundaries if lsn <= flush_lsn), default=0)

    def _measure_delay(self, flush_lsn: int, messages: Messages, started_at: float, now: float) -> float:
        """Return by how many seconds a standby has delayed the log. `flush_lsn` is 0 if it is unknown."""
        if now - started_at < _MIN_STANDBY_WAIT_SECONDS:
            return self._measure_age(flush_lsn, now) if flush_lsn else 0.0
        lsn = max(flush_lsn, self._checkpoint_lsn)
        return max(
            self._wait_seconds, self._measure_age(lsn, now), self._fetch_commit_age(lsn, messages, now)
        )

    def _measure_age(self, lsn: int, now: float) -> float:
        """Return the seconds since the first probe of the head that was past `lsn`."""
        return now - min((at for at, head in self._heads.copy() if head > lsn), default=now)

    def _fetch_commit_age(self, lsn: int, messages: Messages, now: float) -> float:
        """Return the age of the first commit after `lsn` if it precedes the probes, as in a new session."""
        begin = self._first_begin
        if not begin or get_commit_lsn(begin) < lsn:
            commit_lsns = messages.read_commit_lsns()
            rank = int(commit_lsns.searchsorted(lsn))
            begin = messages.read_begin(rank) if rank < len(commit_lsns) else None
        if not begin or any(head <= lsn for _, head in self._heads.copy()):
            return 0.0
        with self._pool.acquire_reserved() as connection:
            return connection.query(_AGE_QUERY, [get_commit_time(begin)])[0][0] - (time.monotonic() - now)


def _describe_commit(invisible_xids: Integers) -> str | None:
    if not len(invisible_xids):
        return None
    return (
        f"a synchronous standby to confirm transaction {invisible_xids[0] & 0xFFFFFFFF} "
        "(backend_xid in pg_stat_activity)"
    )
