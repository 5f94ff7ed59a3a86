"""The committed transactions of the log, read by SQL calls on copies of the slot.

The log is divided into consecutive ranges of LSNs, which the copies decode concurrently, and which are
returned in order. A transaction belongs to the range in which its commit record starts. The pipeline's own
slot is only advanced to durable positions, so any failure can fall back to streaming from it.

A copy reaches its range by reading the WAL before it, and its next call reads most of that again, because a
call moves the restart point by only one step. So each range gets a new copy of the preceding range's copy.
A thread of its own starts the ranges, so the server goes on decoding while the caller processes a result.
"""

import contextlib
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from concurrent import futures
from typing import NamedTuple

import psycopg

from crossfeed.model.errors import TransientError
from crossfeed.model.spans import record_span
from crossfeed.sources.postgres.client.connection import (
    LONG_TIMEOUT_SECONDS,
    ConnectionPool,
    translate_errors,
)
from crossfeed.sources.postgres.client.names import get_object_name
from crossfeed.sources.postgres.client.transactions import fetch_flush_lsn
from crossfeed.sources.postgres.log.part_splitting import split_part
from crossfeed.sources.postgres.log.pgoutput import LogPart, Messages
from crossfeed.sources.postgres.log.projection import Projection
from crossfeed.sources.postgres.log.slot import check_slot
from crossfeed.sources.postgres.log.slot_copy import MAX_MESSAGE_COUNT, SlotCopy, advance_slot

MIN_RANGE_SIZE, _FIRST_RANGE_SIZE = 16 << 20, 64 << 20
_MAX_SECOND_RANGE_SIZE, _MAX_RANGE_SIZE = 1 << 30, 4 << 30
_MIN_CALL_MESSAGE_COUNT = 1000
_TARGET_RESULT_BYTES = 64 << 20
_TARGET_CALL_SECONDS = 10.0
_MAX_CALL_SECONDS, _MAX_CURRENT_CALL_SECONDS = 20.0, 5.0
_MAX_REREAD_RATIO = 4
_BUFFERED_RANGE_COUNT = 2
_MIN_POLL_INTERVAL, _MAX_POLL_INTERVAL = 0.25, 1.0
_REQUEST_INTERVAL = 0.05
_ADVANCE_INTERVAL = 5.0
_MAX_CURRENT_BACKLOG_BYTES = 64 << 20
_FREE_SLOTS_QUERY = (
    "SELECT current_setting('max_replication_slots')::int - count(*) FROM pg_replication_slots"
)
_SNAPSHOT_PRIVILEGE_QUERY = "SELECT has_function_privilege(to_regproc('pg_log_standby_snapshot'), 'EXECUTE')"


class _Range(NamedTuple):
    copy: SlotCopy
    parts: deque[LogPart]
    result: futures.Future[None]


class PollingReader:
    """Reads from `start_lsn` with up to `copy_count` copies, and at most half of the server's free slots.

    Attributes:
        slow_call_seconds: If not 0, the last call took so long that a stream would be faster. An old open
            transaction makes every call read the WAL from that transaction's start.
    """

    def __init__(
        self,
        pool: ConnectionPool,
        start_lsn: int,
        copy_count: int,
        build_projection: Callable[[], Projection],
    ) -> None:
        self._head_lsn = self._requested_lsn = self._lsn = start_lsn
        self.slow_call_seconds = self._call_seconds = 0.0
        self._pool = pool
        self._build_projection = build_projection
        self._executor = futures.ThreadPoolExecutor(copy_count + 2, "postgres-poll")
        self._is_closed = threading.Event()
        self._has_changed = threading.Event()  # Wakes the dispatcher.
        self._unread_ranges: deque[_Range] = deque()
        self._has_parts = threading.Event()  # Wakes the caller.
        self._parts: Iterator[LogPart] = iter(())
        self._range_size, self._call_message_count = _FIRST_RANGE_SIZE, MAX_MESSAGE_COUNT
        self._head_read_at = 0.0
        self._durable_lsn = self._current_advance_count = 0
        with pool.acquire_reserved() as connection:
            self._copy_count = min(copy_count, connection.query(_FREE_SLOTS_QUERY)[0][0] // 2)
            [(self._can_log_snapshot,)] = connection.query(_SNAPSHOT_PRIVILEGE_QUERY)
        if not self._copy_count:
            raise TransientError("fewer than 2 replication slots are free")
        self._dispatcher = self._executor.submit(self._dispatch_ranges, self._create_copy(None))
        self._advancer = self._executor.submit(self._advance_slot_periodically)

    @property
    def is_current(self) -> bool:
        return self._head_lsn - self._lsn < _MAX_CURRENT_BACKLOG_BYTES and self._head_read_at > 0

    @property
    def is_slot_current(self) -> bool:
        """Whether a stream would start promptly. A slot's restart point follows one advance behind."""
        return self.is_current and self._current_advance_count >= 2

    def read_part(self, duration: float) -> LogPart | None:
        """After an error, the last part that was returned ends between transactions."""
        if part := next(self._parts, None):
            return part
        if self._advancer.done():
            self._advancer.result()
        self._update_head()
        self._has_parts.clear()
        if not self._take_result(duration):
            if not self._unread_ranges and self._dispatcher.done():
                self._dispatcher.result()
            self._has_parts.wait(
                min(duration, _REQUEST_INTERVAL if self._unread_ranges else _MIN_POLL_INTERVAL)
            )
            if not self._take_result(duration):
                return None if self._unread_ranges else LogPart(Messages.from_bytes(), self._lsn)
        return next(self._parts)

    def acknowledge(self, lsn: int) -> None:
        self._durable_lsn = lsn

    def close(self) -> None:
        self._is_closed.set()
        self._has_changed.set()

    def release_slot(self) -> None:
        """Close the copies, and wait until the pipeline's slot is not being advanced."""
        self.close()
        futures.wait([self._advancer])

    def _take_result(self, duration: float) -> bool:
        """Set `_parts` to the next call's result, if that has arrived. Raise the error of the next range."""
        while self._unread_ranges:
            item = self._unread_ranges[0]
            is_done = item.result.done()  # Read before `parts`, which is complete by then.
            if item.parts:
                part = item.parts.popleft()
                self._lsn, self._parts = max(self._lsn, part.lsn or 0), split_part(part, duration)
                return True
            if not is_done:
                break
            item.result.result()
            self._unread_ranges.popleft()
            self._has_changed.set()
        return False

    def _update_head(self) -> None:
        """A call may take a minute, so this is also what notices a silent server."""
        # Each call reads the WAL again from the slot's restart point, so calls should not be continuous.
        interval = min(max(4 * self._call_seconds, _MIN_POLL_INTERVAL), _MAX_POLL_INTERVAL)
        if time.monotonic() - self._head_read_at >= interval:
            with self._pool.acquire_reserved() as connection:
                self._head_lsn, self._head_read_at = fetch_flush_lsn(connection), time.monotonic()
            self._has_changed.set()

    def _dispatch_ranges(self, copy: SlotCopy) -> None:
        """Start ranges until the reader is closed or one has failed. Only this thread closes a copy."""
        ranges: list[_Range] = []  # Those whose copy is open. The last one has `copy`.
        try:
            while not self._is_closed.is_set():
                self._has_changed.wait(_REQUEST_INTERVAL if ranges else _MAX_POLL_INTERVAL)
                self._has_changed.clear()
                finished = [item for item in ranges if item.result.done()]
                if any(item.result.exception() for item in finished):
                    return
                ranges = [item for item in ranges if not any(item is other for other in finished)]
                for item in finished:
                    if item.copy is not copy:
                        item.copy.connection.close()
                is_copy_busy = bool(ranges) and ranges[-1].copy is copy
                if not (size := self._choose_range_size(len(ranges))):
                    continue
                if is_copy_busy:
                    if not copy.has_reached_range.is_set():
                        continue
                    copy = self._create_copy(copy)
                parts = deque[LogPart]()
                arguments = (copy, self._requested_lsn, size, self._build_projection(), parts)
                ranges.append(_Range(copy, parts, self._executor.submit(self._read_range, *arguments)))
                self._unread_ranges.append(ranges[-1])
                for event in (self._has_changed, self._has_parts):
                    ranges[-1].result.add_done_callback(lambda _, event=event: event.set())  # type: ignore[misc]
                self._requested_lsn += size
        finally:
            self._executor.shutdown(wait=False)
            if not any(item.copy is copy for item in ranges):
                copy.connection.close()
            for item in ranges:
                item.result.add_done_callback(lambda _, item=item: item.copy.connection.close())  # type: ignore[misc]

    def _choose_range_size(self, running_count: int) -> int:
        """Return 0 unless a range should start. The end of a backlog is divided among the copies."""
        if (
            running_count >= self._copy_count
            or len(self._unread_ranges) >= self._copy_count + _BUFFERED_RANGE_COUNT
        ):
            return 0
        backlog = max(self._head_lsn - self._requested_lsn, 0)
        min_share = max(self._range_size // 2, 2 * _FIRST_RANGE_SIZE)  # Every range also reads earlier WAL.
        size = min(backlog, self._range_size, max(backlog // self._copy_count, min_share))
        return 0 if running_count and size < min(self._range_size, _FIRST_RANGE_SIZE) else size

    def _create_copy(self, original: SlotCopy | None) -> SlotCopy:
        with translate_errors(self._pool.context):
            copy = SlotCopy(self._pool, original)
            copy.connection.cancelled = self._is_closed
            try:
                check_slot(copy.connection, self._lsn)  # The slot may have been replaced meanwhile.
            except BaseException:
                copy.connection.close()
                raise
        return copy

    def _read_range(
        self, copy: SlotCopy, start_lsn: int, size: int, projection: Projection, parts: deque[LogPart]
    ) -> None:
        """Append to `parts`. A range with more changes than expected waits for the caller between calls."""
        seconds, byte_count, message_count = 0.0, 0, 0
        with record_span("decode range", f"{start_lsn}+{size}"), translate_errors(self._pool.context):
            started_at = time.monotonic()
            if self._can_log_snapshot and size > 1 << 20 and start_lsn + size >= self._head_lsn:
                copy.connection.query("SELECT pg_log_standby_snapshot()")  # A later restart point.
            for part in copy.read_range(start_lsn, start_lsn + size, projection, self._call_message_count):
                seconds += time.monotonic() - started_at
                byte_count, message_count = (
                    byte_count + _count_bytes(part),
                    message_count + len(part.messages),
                )
                self._record_duration(copy, start_lsn, size, seconds)
                copy.wait_for_standbys()
                parts.append(part)
                self._has_parts.set()
                while (
                    copy.lsn < start_lsn + size
                    and sum(map(_count_bytes, parts.copy())) > _TARGET_RESULT_BYTES
                ):
                    copy.connection.check_deadline(float("inf"))
                    time.sleep(_REQUEST_INTERVAL)
                started_at = time.monotonic()
        if size >= MIN_RANGE_SIZE and seconds:
            factor = min(_TARGET_RESULT_BYTES / (1 + byte_count), _TARGET_CALL_SECONDS / seconds)
            max_size = min(max(2 * size, _MAX_SECOND_RANGE_SIZE), _MAX_RANGE_SIZE)
            self._range_size = min(max(int(size * factor), MIN_RANGE_SIZE), max_size)
            count = 2 * _TARGET_RESULT_BYTES * (1 + message_count) // (1 + byte_count)
            self._call_message_count = min(max(count, _MIN_CALL_MESSAGE_COUNT), MAX_MESSAGE_COUNT)

    def _record_duration(self, copy: SlotCopy, start_lsn: int, size: int, seconds: float) -> None:
        max_seconds = _MAX_CURRENT_CALL_SECONDS if size < MIN_RANGE_SIZE else _MAX_CALL_SECONDS
        is_slow = seconds > max_seconds and start_lsn - copy.fetch_restart_lsn() > _MAX_REREAD_RATIO * size
        self._call_seconds, self.slow_call_seconds = seconds, seconds if is_slow else 0.0

    def _advance_slot_periodically(self) -> None:
        name = get_object_name(self._pool.context)
        while not self._is_closed.wait(_ADVANCE_INTERVAL):
            advance_count = self._current_advance_count + 1 if self.is_current else 0
            with self._pool.acquire() as connection, contextlib.suppress(psycopg.errors.ObjectInUse):
                check_slot(connection, self._lsn)
                advance_slot(connection, name, self._durable_lsn, LONG_TIMEOUT_SECONDS)
            self._current_advance_count = advance_count


def _count_bytes(part: LogPart) -> int:
    return int(part.messages.ends[-1]) if len(part.messages) else 0
