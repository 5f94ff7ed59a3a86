"""The wait that keeps a checkpoint from views while a failover to a listed replica would remove its commits.

Batches queue up, so that a replica's delay is added to each commit once. A replica is *skipped*, until it has
caught up, if it lacks what the primary had `REPLICA_TIMEOUT_SECONDS` ago. That time counts from when capture
first saw the primary at that position, also in an earlier session, so neither a long queue nor reconnections
prolong the wait. Capture's own outage is no evidence: the replica must be asked after that time, or else be
silent while the primary answers.
"""

import copy
import threading
import time
from collections import deque
from collections.abc import Sequence
from contextlib import closing, suppress
from contextvars import copy_context
from dataclasses import dataclass
from typing import NamedTuple

from crossfeed.model.addresses import Address
from crossfeed.model.errors import CrossfeedError
from crossfeed.model.positions import Checkpoint
from crossfeed.sources.log_batch import LogBatch
from crossfeed.sources.mysql.connection import Connection, ConnectionPool, ServerIdentity
from crossfeed.sources.mysql.log.gtids import GtidSet
from crossfeed.sources.mysql.replicas import Progress, fetch_progress

REPLICA_TIMEOUT_SECONDS = 30.0
_MIN_SILENCE_SECONDS = 5.0
_MAX_POLL_GAP_SECONDS = 1.5  # More time between two polls is a pause of capture, and no silence of a replica.
_MAX_QUEUE_SIZE = 64 << 20
_MIN_PROBE_INTERVAL_SECONDS, _MAX_PROBE_INTERVAL_SECONDS, _RETRY_INTERVAL_SECONDS = 0.005, 0.2, 1.0


class _Mark(NamedTuple):
    """A checkpoint, and the monotonic time by which the primary had it."""

    generation: int
    offset: int
    gtids: GtidSet
    observed_at: float


@dataclass
class ListedReplica:
    """What outlasts a session.

    Attributes:
        is_awaited: None until the first attempt to reach it. If that fails, it is skipped at once.
        target: A checkpoint that it lacked. While it is awaited, the oldest one.
    """

    address: Address
    is_awaited: bool | None = None
    target: _Mark | None = None


class _Answer(NamedTuple):
    """`progress` is None if the replica has failed to answer, or if it is the primary."""

    asked_at: float
    progress: Progress | None
    is_primary: bool = False


class _Prober:
    """Asks one replica in a thread, for as long as it lacks `mark`."""

    def __init__(
        self, replica: ListedReplica, pool: ConnectionPool, primary: ServerIdentity, answered: threading.Event
    ) -> None:
        self.replica, self.silent_seconds = replica, 0.0
        self.answer: _Answer | None = None
        self.seen_answer: _Answer | None = None
        self._context, self._primary, self._answered = pool.context, primary, answered
        self._mark: _Mark | None = None
        self._wakeup, self._is_closed = threading.Event(), False
        threading.Thread(target=copy_context().run, args=(self._probe_until_closed,), daemon=True).start()

    def set_mark(self, mark: _Mark) -> None:
        self._mark = mark
        if self.replica.is_awaited is not False or not self.answer:
            self._wakeup.set()

    def close(self) -> None:
        self._is_closed = True
        self._wakeup.set()

    def _probe_until_closed(self) -> None:
        self._wakeup.wait()
        while not self._is_closed:
            asked_at = time.monotonic()
            with (
                suppress(CrossfeedError),
                closing(Connection(self._context, self.replica.address)) as connection,
            ):
                if connection.server.server_id == self._primary.server_id:
                    self._publish_answer(_Answer(asked_at, None, is_primary=True))
                    return
                self._probe_replica(connection)
            self._publish_answer(_Answer(asked_at, None))
            time.sleep(_RETRY_INTERVAL_SECONDS)

    def _probe_replica(self, connection: Connection) -> None:
        interval = _MIN_PROBE_INTERVAL_SECONDS
        while not self._is_closed:
            self._wakeup.clear()
            mark, asked_at = self._mark, time.monotonic()
            assert mark
            progress = fetch_progress(connection, self._primary, needs_offset=not mark.gtids.is_complete)
            self._publish_answer(_Answer(asked_at, progress))
            if self.replica.is_awaited is False:
                time.sleep(_RETRY_INTERVAL_SECONDS)
            elif progress.includes(mark.offset, mark.gtids):
                interval = _MIN_PROBE_INTERVAL_SECONDS
                self._wakeup.wait(_MIN_SILENCE_SECONDS / 2)
            else:
                time.sleep(interval := min(2 * interval, _MAX_PROBE_INTERVAL_SECONDS))

    def _publish_answer(self, answer: _Answer) -> None:
        self.answer = answer
        self._answered.set()


class ReplicaGate:
    """A queue of batches. Any thread may call `add_head`, and the log's thread calls the rest."""

    def __init__(
        self, pool: ConnectionPool, primary: ServerIdentity, replicas: Sequence[ListedReplica]
    ) -> None:
        self._pool, self._answered = pool, threading.Event()
        self._probers = [_Prober(replica, pool, primary, self._answered) for replica in replicas]
        self._queue: deque[tuple[LogBatch, _Mark | None, int]] = deque()
        self._heads: deque[tuple[int, float]] = deque(maxlen=10_000)
        self._last_mark: _Mark | None = None
        self._last_checkpoint: Checkpoint | None = None
        self._polled_at = time.monotonic()

    @property
    def is_empty(self) -> bool:
        return not self._queue

    @property
    def is_full(self) -> bool:
        return sum(size for _, _, size in self._queue) >= _MAX_QUEUE_SIZE

    def add_head(self, offset: int) -> None:
        if self._probers:
            self._heads.append((offset, time.monotonic()))

    def add_batch(self, batch: LogBatch, gtids: GtidSet) -> None:
        """`gtids` are the transactions up to the checkpoint of `batch`."""
        checkpoint, previous, mark = batch.checkpoint, self._last_checkpoint, None
        if self._queue and not batch.changes and not batch.table_gaps and checkpoint in (None, previous):
            return
        self._last_checkpoint = checkpoint or previous
        if self._probers and checkpoint and not (previous and previous.position == checkpoint.position):
            generation, offset = checkpoint.position.log_offset
            while self._heads and self._heads[0][0] < offset:
                self._heads.popleft()
            observed_at = self._heads[0][1] if self._heads else time.monotonic()
            self._last_mark = mark = _Mark(generation, offset, copy.deepcopy(gtids), observed_at)
            for prober in self._probers:
                prober.set_mark(mark)
        self._queue.append((batch, mark, sum(changes.rows.nbytes for changes in batch.changes.values())))

    def take_batch(self, timeout: float) -> LogBatch | None:
        """Return the oldest batch if it may be published within `timeout` seconds."""
        deadline, waits = time.monotonic() + timeout, self._pool.context.waits
        while True:
            self._answered.clear()
            late_names = self._list_late_replicas()
            waits.set_wait(
                "replica", f"replica {', '.join(late_names)} to apply the log" if late_names else None
            )
            if not late_names:
                return self._queue.popleft()[0] if self._queue else None
            if (remaining := deadline - time.monotonic()) <= 0:
                return None
            self._answered.wait(remaining)

    def close(self) -> None:
        for prober in self._probers:
            prober.close()

    def _list_late_replicas(self) -> list[str]:
        """Return the awaited ones that lack the oldest batch. Name the skipped ones in the status."""
        now, late_names, skipped_names = time.monotonic(), [], []
        elapsed, self._polled_at = min(now - self._polled_at, _MAX_POLL_GAP_SECONDS), now
        marks = [mark for _, mark, _ in self._queue if mark]
        for prober in self._probers if self._last_mark else ():
            replica, answer = prober.replica, prober.answer
            if answer and answer.is_primary:
                replica.is_awaited, replica.target = False, None
                continue
            is_new_answer = answer and answer.progress and answer is not prober.seen_answer
            prober.silent_seconds, prober.seen_answer = (
                0 if is_new_answer else prober.silent_seconds + elapsed,
                answer,
            )
            missing_marks = self._update_replica(prober, answer, marks)
            if replica.is_awaited is False:
                skipped_names.append(str(replica.address))
            elif missing_marks and missing_marks[0] is self._queue[0][1]:
                late_names.append(str(replica.address))
        names = ", ".join(skipped_names)
        subject = f"replica {names} to catch up, and meanwhile publishes commits that a failover to it loses"
        self._pool.context.waits.set_wait("skipped replica", subject if names else None)
        return late_names

    def _update_replica(self, prober: _Prober, answer: _Answer | None, marks: list[_Mark]) -> list[_Mark]:
        """Decide whether the replica is awaited. Return those of the queue's `marks` that it lacks."""
        replica, last_mark, progress = prober.replica, self._last_mark, answer and answer.progress
        assert last_mark
        if answer and replica.is_awaited is None:
            replica.is_awaited = progress is not None

        def is_applied(mark: _Mark) -> bool:
            return bool(progress and progress.includes(mark.offset, mark.gtids))

        applied_count = next((index for index in range(len(marks), 0, -1) if is_applied(marks[index - 1])), 0)
        missing_marks, target = marks[applied_count:], replica.target
        if target and (target.generation != last_mark.generation or is_applied(target) or applied_count):
            replica.target = None
        if replica.is_awaited is False:
            is_recent = target and time.monotonic() - target.observed_at < REPLICA_TIMEOUT_SECONDS / 2
            replica.is_awaited = bool(is_applied(last_mark) or (target and is_recent and is_applied(target)))
            replica.target = None if replica.is_awaited else replica.target or last_mark
        elif missing_marks:
            replica.target = replica.target or missing_marks[0]
            if self._is_overdue(prober, answer, replica.target.observed_at + REPLICA_TIMEOUT_SECONDS):
                replica.is_awaited = False
        return missing_marks

    def _is_overdue(self, prober: _Prober, answer: _Answer | None, deadline: float) -> bool:
        if answer and answer.progress and answer.asked_at >= deadline:
            return True
        if time.monotonic() < deadline or prober.silent_seconds < _MIN_SILENCE_SECONDS:
            return False
        with self._pool.acquire() as connection:
            connection.query("SELECT 1")  # This fails if it is capture that has lost its network.
        return True
