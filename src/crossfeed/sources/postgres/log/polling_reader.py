"""The committed transactions of the log, read by SQL calls on copies of the slot.

The log is divided into consecutive ranges of LSNs, which the copies decode concurrently, and which are
returned in order. A transaction belongs to the range in which its commit record starts. The pipeline's own
slot is only advanced to durable positions, so any failure can fall back to streaming from it.

A copy reaches its range by reading the WAL before it, and its next call reads most of that again, because a
call moves the restart point by only one step. So each range gets a new copy of the preceding range's copy.
"""

import contextlib
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from concurrent import futures

import numpy as np
import psycopg

from crossfeed.model.errors import TransientError
from crossfeed.sources.postgres.client.connection import (
    LONG_TIMEOUT_SECONDS,
    ConnectionPool,
    translate_errors,
)
from crossfeed.sources.postgres.client.names import get_object_name
from crossfeed.sources.postgres.client.transactions import fetch_flush_lsn
from crossfeed.sources.postgres.log.pgoutput import BEGIN, LogPart, Messages, get_commit_lsn
from crossfeed.sources.postgres.log.projection import Projection
from crossfeed.sources.postgres.log.replication import MAX_BATCH_BYTES
from crossfeed.sources.postgres.log.slot import check_slot
from crossfeed.sources.postgres.log.slot_copy import SlotCopy, advance_slot

MIN_RANGE_SIZE, _FIRST_RANGE_SIZE, _MAX_RANGE_SIZE = 16 << 20, 64 << 20, 1 << 30
_TARGET_RESULT_BYTES = 64 << 20
_MAX_PART_MESSAGE_COUNT = 250_000
_MIN_POLL_INTERVAL, _MAX_POLL_INTERVAL = 0.25, 1.0
_REQUEST_INTERVAL = 0.05
_ADVANCE_INTERVAL = 5.0
_MAX_CURRENT_BACKLOG_BYTES = 64 << 20
_FREE_SLOTS_QUERY = (
    "SELECT current_setting('max_replication_slots')::int - count(*) FROM pg_replication_slots"
)
_SNAPSHOT_PRIVILEGE_QUERY = "SELECT has_function_privilege(to_regproc('pg_log_standby_snapshot'), 'EXECUTE')"


class PollingReader:
    """Reads from `start_lsn` with up to `copy_count` copies, and at most half of the server's free slots.

    Attributes:
        range_seconds: How long the server took to decode the last range.
    """

    def __init__(
        self,
        pool: ConnectionPool,
        start_lsn: int,
        copy_count: int,
        build_projection: Callable[[], Projection],
    ) -> None:
        self._head_lsn = self._requested_lsn = self._lsn = start_lsn
        self.range_seconds = 0.0
        self._pool = pool
        self._build_projection = build_projection
        self._executor = futures.ThreadPoolExecutor(copy_count + 1, "postgres-poll")
        self._is_closed = threading.Event()
        self._ranges: deque[tuple[SlotCopy, futures.Future[list[LogPart]]]] = deque()
        self._parts: Iterator[LogPart] = iter(())
        self._range_size = _FIRST_RANGE_SIZE
        self._requested_at = self._head_read_at = 0.0
        self._durable_lsn = self._current_advance_count = 0
        with pool.acquire_reserved() as connection:
            self._copy_count = min(copy_count, connection.query(_FREE_SLOTS_QUERY)[0][0] // 2)
            [(self._can_log_snapshot,)] = connection.query(_SNAPSHOT_PRIVILEGE_QUERY)
        if not self._copy_count:
            raise TransientError("fewer than 2 replication slots are free")
        self._last_copy = self._create_copy(None)
        self._advancer = self._executor.submit(self._advance_slot_periodically)

    @property
    def is_current(self) -> bool:
        return self._head_lsn - self._lsn < _MAX_CURRENT_BACKLOG_BYTES and self.range_seconds > 0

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
        self._request_ranges()
        if not self._ranges:
            time.sleep(min(duration, _MIN_POLL_INTERVAL))
            return LogPart(Messages.from_bytes(), self._lsn)
        if not futures.wait([self._ranges[0][1]], min(duration, _REQUEST_INTERVAL)).done:
            return None
        results = self._ranges[0][1].result()
        if (copy := self._ranges.popleft()[0]) is not self._last_copy:
            copy.connection.close()
        self._request_ranges()
        self._lsn = max([self._lsn, *(result.lsn or 0 for result in results)])
        self._parts = (part for result in results for part in _split_part(result))
        return next(self._parts, None)

    def acknowledge(self, lsn: int) -> None:
        self._durable_lsn = lsn

    def close(self) -> None:
        self._is_closed.set()
        if not self._ranges:
            self._last_copy.connection.close()
        for copy, result in self._ranges:
            result.add_done_callback(lambda _, copy=copy: copy.connection.close())  # type: ignore[misc]
        self._executor.shutdown(wait=False)

    def release_slot(self) -> None:
        """Close the copies, and wait until the pipeline's slot is not being advanced."""
        self.close()
        futures.wait([self._advancer])

    def _request_ranges(self) -> None:
        if self._head_lsn - self._requested_lsn >= self._range_size:
            if time.monotonic() - self._head_read_at >= _MAX_POLL_INTERVAL:
                self._read_head()  # A call may take a minute, so this is what notices a silent server.
        else:
            # Each call reads the WAL again from the slot's restart point, so calls should not be continuous.
            interval = min(max(4 * self.range_seconds, _MIN_POLL_INTERVAL), _MAX_POLL_INTERVAL)
            if time.monotonic() - self._requested_at < interval:
                return
            self._read_head()
        while len(self._ranges) < self._copy_count:
            size = min(self._head_lsn - self._requested_lsn, self._range_size)
            copy = self._last_copy
            if self._ranges:
                if size < min(self._range_size, _FIRST_RANGE_SIZE) or not copy.has_reached_range.is_set():
                    break
                copy = self._last_copy = self._create_copy(copy)
            arguments = (copy, self._requested_lsn, max(size, 0), self._build_projection())
            self._ranges.append((copy, self._executor.submit(self._read_range, *arguments)))
            self._requested_lsn, self._requested_at = self._requested_lsn + max(size, 0), time.monotonic()

    def _read_head(self) -> None:
        with self._pool.acquire_reserved() as connection:
            self._head_lsn, self._head_read_at = fetch_flush_lsn(connection), time.monotonic()

    def _create_copy(self, original: SlotCopy | None) -> SlotCopy:
        with translate_errors(self._pool.context):
            copy = SlotCopy(self._pool, original)
        copy.connection.cancelled = self._is_closed
        try:
            with self._pool.acquire_reserved() as connection:  # The slot may have been replaced meanwhile.
                check_slot(connection, self._lsn)
        except BaseException:
            copy.connection.close()
            raise
        return copy

    def _read_range(self, copy: SlotCopy, start_lsn: int, size: int, projection: Projection) -> list[LogPart]:
        started_at = time.monotonic()
        with translate_errors(self._pool.context):
            if self._can_log_snapshot and 1 << 20 < size < self._range_size:
                copy.connection.query("SELECT pg_log_standby_snapshot()")  # A later restart point.
            parts = copy.read_range(start_lsn, start_lsn + size, projection)
            self.range_seconds = time.monotonic() - started_at
            copy.wait_for_standbys()
        if size >= MIN_RANGE_SIZE:
            byte_count = 1 + sum(int(part.messages.ends[-1]) for part in parts if len(part.messages))
            self._range_size = min(
                max(size * _TARGET_RESULT_BYTES // byte_count, MIN_RANGE_SIZE), _MAX_RANGE_SIZE
            )
        return parts

    def _advance_slot_periodically(self) -> None:
        name = get_object_name(self._pool.context)
        while not self._is_closed.wait(_ADVANCE_INTERVAL):
            advance_count = self._current_advance_count + 1 if self.is_current else 0
            with self._pool.acquire() as connection, contextlib.suppress(psycopg.errors.ObjectInUse):
                check_slot(connection, self._lsn)
                advance_slot(connection, name, self._durable_lsn, LONG_TIMEOUT_SECONDS)
            self._current_advance_count = advance_count


def _split_part(part: LogPart) -> Iterator[LogPart]:
    """Every transaction before a Begin message ends at or before that message's commit LSN."""
    messages = part.messages
    while len(messages):
        count = int(np.searchsorted(messages.starts, messages.starts[0] + MAX_BATCH_BYTES))
        if (count := min(count, _MAX_PART_MESSAGE_COUNT)) == len(messages):
            break
        begins = 1 + np.flatnonzero(messages.kinds[1 : count + 1] == BEGIN)
        count = int(begins[-1]) if len(begins) else count
        yield LogPart(messages[:count], get_commit_lsn(messages.read_message(count)) if len(begins) else None)
        messages = messages[count:]
    yield LogPart(messages, part.lsn)
