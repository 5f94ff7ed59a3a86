"""The connector of the `clock` source. Its log has one upsert of the current time for each batch.

A position's offset is that time in microseconds, and rises with each batch of a generation. The system clock
may be set at any moment, so each reading is compared with the time that the monotonic clock predicts:

| Difference | Effect |
|---|---|
| At most `MAX_JUMP_SECONDS` | It is accepted. After a step back, the time waits for the system clock |
| Larger, and most of the other sources' clocks disagree | The log stops, so its views are stale |
| Larger and confirmed, forward | It is accepted |
| Larger and confirmed, back | The log ends with a gap, so the next one has a higher generation |
"""

import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, nullcontext
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import NamedTuple

import msgspec
import pyarrow as pa

from crossfeed.config.sources import ClockConfig
from crossfeed.model.changes import Changes
from crossfeed.model.clock import (
    CLOCK_DESCRIPTION,
    CLOCK_KEY_COLUMN,
    CLOCK_SOURCE,
    CLOCK_TABLE,
    CLOCK_TIME_COLUMN,
)
from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.errors import ConfigError, CrossfeedError, LogGapError, TransientError
from crossfeed.model.positions import Checkpoint, LogOffset, Position
from crossfeed.model.schema import TableDescription, TableSchema
from crossfeed.sources.base import Source
from crossfeed.sources.discovery import DiscoveredTable
from crossfeed.sources.identity import SourceIdentity
from crossfeed.sources.log_batch import LogBatch
from crossfeed.sources.reads import Chunk, TableReader
from crossfeed.sources.registry import create_source
from crossfeed.sources.session import SessionRequest, SourceSession

MAX_JUMP_SECONDS = 30
"""Also the largest difference from a source's clock that counts as a confirmation."""

_TICKS_PER_BATCH_INTERVAL = 2
"""So every version of a view has a new tick, also one that another source's change has started."""
_THREAD_COUNT = 8


class ClockReading(NamedTuple):
    """Simultaneous readings in seconds. Processes with the same `boot_id` share their monotonic clock."""

    unix_time: float
    monotonic_time: float
    boot_id: str


def read_system_clocks() -> ClockReading:
    return ClockReading(time.time(), time.monotonic(), Path("/proc/sys/kernel/random/boot_id").read_text())


def build_clock_rows(table: TableSchema, microseconds: int) -> pa.Table:
    values = {CLOCK_KEY_COLUMN: [True], CLOCK_TIME_COLUMN: [microseconds]}
    return pa.table({column.name: values[column.name] for column in table.columns}, schema=table.arrow_schema)


def _format_time(microseconds: int) -> str:
    return f"{datetime.fromtimestamp(0, UTC) + timedelta(microseconds=microseconds):%Y-%m-%d %H:%M:%S.%f}+00"


class ClockSource(Source[ClockConfig]):
    logs_every_write = True

    def discover_tables(self) -> Iterator[DiscoveredTable]:
        return iter(())

    def describe_table(self, name_parts: Sequence[str]) -> TableDescription:
        if list(name_parts) != [CLOCK_TABLE]:
            raise ConfigError(f"{self.context.label} has no table {'.'.join(name_parts)!r}", "Use now().")
        return CLOCK_DESCRIPTION

    def fetch_identity(
        self, table_names: Sequence[str], checkpoint: Checkpoint | None = None
    ) -> SourceIdentity:
        return SourceIdentity(frozenset())

    def check_prerequisites(self, tables: Sequence[TableSchema]) -> None:
        """There are none."""

    def open_session(self, request: SessionRequest) -> SourceSession:
        return ClockSession(request, read_system_clocks, self._measure_skews)

    def open_table_reader(self, table: TableSchema) -> AbstractContextManager[TableReader]:
        return nullcontext(iter([build_clock_rows(table, time.time_ns() // 1000)]))

    def create_head_check(self, table: TableSchema, position: Position) -> Callable[[Position], bool]:
        return lambda later: later.log_offset > position.log_offset

    def _measure_skews(self) -> dict[str, float | None]:
        """Return how far each source that has a clock is ahead of this machine. None if it is unreachable."""
        sources = self.context.config.reference_sources

        def measure_skew(name: str) -> dict[str, float | None]:
            try:
                source_time = create_source(name, 0, sources[name], self.context.pipeline_id).fetch_time()
            except CrossfeedError:
                return {name: None}
            return {} if source_time is None else {name: source_time - time.time()}

        results = map_in_threads(measure_skew, sources, _THREAD_COUNT)
        return {name: skew for result in results for name, skew in result.items()}


class ClockSession(SourceSession):
    """A checkpoint's `resume_token` is the `ClockReading` from which its time was taken."""

    def __init__(
        self,
        request: SessionRequest,
        read_clocks: Callable[[], ClockReading],
        measure_skews: Callable[[], dict[str, float | None]],
    ) -> None:
        self._tables = request.tables
        self._read_clocks = read_clocks
        self._measure_skews = measure_skews
        self._lock = threading.Lock()  # A head follows every tick whose time was read before it.
        checkpoint = request.checkpoint
        self._position = checkpoint.position if checkpoint else Position(request.first_generation, 0)
        self._reading = (
            msgspec.msgpack.decode(checkpoint.resume_token, type=ClockReading)
            if checkpoint
            else read_clocks()
        )

    def read_log(self, duration: float) -> LogBatch:
        time.sleep(duration / _TICKS_PER_BATCH_INTERVAL)
        with self._lock:
            reading, previous = self._read_clocks(), self._reading
            is_same_boot = reading.boot_id == previous.boot_id
            elapsed_seconds = reading.monotonic_time - previous.monotonic_time if is_same_boot else 0
            jump_seconds = reading.unix_time - (previous.unix_time + elapsed_seconds)
            is_reset = reading.unix_time < self._position.offset / 1e6 - MAX_JUMP_SECONDS
            if is_reset or abs(jump_seconds) > MAX_JUMP_SECONDS:
                self._confirm_jump(jump_seconds)
            if is_reset:
                raise LogGapError(f"the clock has been set back from {self._position.text}")
            offset = max(round(reading.unix_time * 1e6), self._position.offset + 1)
            position = Position(self._position.generation, offset, _format_time(offset))
            self._reading, self._position = reading, position
        changes = {table.name: Changes.from_rows(build_clock_rows(table, offset)) for table in self._tables}
        return LogBatch(changes, Checkpoint(position, msgspec.msgpack.encode(reading)))

    def fetch_head(self) -> LogOffset:
        with self._lock:
            return self._position.generation, self._position.offset + 1

    def plan_backfill(self, table: TableSchema, start: Checkpoint) -> list[bytes]:
        return [b""]

    def read_chunk(self, table: TableSchema, descriptor: bytes) -> Chunk:
        position = self._position
        return Chunk(build_clock_rows(table, position.offset), position.log_offset)

    def close(self) -> None:
        """There is no connection."""

    def _confirm_jump(self, jump_seconds: float) -> None:
        """Raise `TransientError` unless most reachable clocks agree with this one, or no source has one."""
        skews = self._measure_skews()
        measured = [skew for skew in skews.values() if skew is not None]
        if skews and 2 * sum(abs(skew) <= MAX_JUMP_SECONDS for skew in measured) <= len(measured):
            details = (
                f"{name} is unreachable" if skew is None else f"{name} differs by {skew:+.0f} s"
                for name, skew in skews.items()
            )
            raise TransientError(
                f"the clock has jumped by {jump_seconds:+.0f} s, which the sources' clocks do not confirm: "
                + ", ".join(details),
                f"Bring the clock of the capture of {CLOCK_SOURCE!r} within {MAX_JUMP_SECONDS} s of theirs.",
            )
