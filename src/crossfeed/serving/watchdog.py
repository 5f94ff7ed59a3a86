"""Interrupts queries that are canceled or past their timeout, or that use the writer's memory."""

import asyncio
import math
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass

import psutil

from crossfeed.serving.admission import POLL_INTERVAL_SECONDS, Cancellation
from crossfeed.serving.errors import build_sql_error
from crossfeed.serving.store.database import QueryDatabase
from crossfeed.serving.store.instance import has_exceeded_memory, measure_memory, read_default_memory_limit

_MIN_GROWTH_BYTES = 2**30
_TOLERANCE_BYTES = 2**26


@dataclass
class _MemoryUsage:
    """The process's memory during one query."""

    initial_bytes: int
    peak_counted_bytes: float = 0


class MemoryGrowthLimit:
    """Cancels queries by the memory of the process, most of which DuckDB does not count.

    The size alone would also fail every query of a node whose key indexes have outgrown `memory_limit`.
    Memory is not measured by query. So the last one that started before the growth is canceled first, and
    the others only if the growth continues.
    """

    def __init__(self, database: QueryDatabase, max_process_bytes: float = math.inf) -> None:
        """Memory that DuckDB counts may take the process past `memory_limit`, up to `max_process_bytes`."""
        self._database = database
        self._max_process_bytes = max_process_bytes
        self._max_growth = max(database.query_limits.total_bytes // 2, _MIN_GROWTH_BYTES)
        self._usages: dict[tuple[Cancellation, float], _MemoryUsage] = {}
        self._bytes_at_cancellation: int | None = None

    def check_queries(
        self, cancellations: Sequence[Cancellation], process_bytes: int, counted_bytes: float = 0
    ) -> None:
        """`counted_bytes` is the part of `process_bytes` that DuckDB limits itself, by spilling."""
        used_bytes = process_bytes - self._database.buffer_pool.count_resident_bytes()
        keys = [(item, item.admitted_at) for item in cancellations]
        self._usages = {
            key: self._usages.get(key) or _MemoryUsage(used_bytes) for key in keys if key[1] < math.inf
        }
        candidates = []
        for (cancellation, _), usage in self._usages.items():
            # The allocator returns freed memory to the system only later.
            usage.peak_counted_bytes = max(usage.peak_counted_bytes, counted_bytes)
            has_grown = used_bytes - usage.initial_bytes > self._max_growth
            if has_grown and process_bytes > self._get_process_limit(usage):
                candidates.append(cancellation)
        if not candidates:
            self._bytes_at_cancellation = None
        elif self._bytes_at_cancellation is None:
            self._bytes_at_cancellation = used_bytes
            self._cancel_query(self._find_last_query_before_growth())
        elif used_bytes - self._bytes_at_cancellation > self._max_growth // 4:
            for cancellation in candidates:
                self._cancel_query(cancellation)

    def _get_process_limit(self, usage: _MemoryUsage) -> float:
        total_bytes = self._database.query_limits.total_bytes
        extended_bytes = total_bytes + min(usage.peak_counted_bytes, self._max_growth)
        return max(total_bytes, min(extended_bytes, self._max_process_bytes))

    def _find_last_query_before_growth(self) -> Cancellation:
        max_bytes = min(usage.initial_bytes for usage in self._usages.values()) + _TOLERANCE_BYTES
        keys = [key for key, usage in self._usages.items() if usage.initial_bytes <= max_bytes]
        return max(keys, key=lambda key: key[1])[0]

    def _cancel_query(self, cancellation: Cancellation) -> None:
        cause = f"the process grew by more than {self._max_growth >> 20} MiB during the query"
        cancellation.cancel_statement(build_sql_error("out of memory", cause))


async def watch_queries(
    database: QueryDatabase, list_cancellations: Callable[[], Sequence[Cancellation]]
) -> None:
    """When memory is short, the query that has held its slot for the longest is canceled."""
    process = psutil.Process()
    growth_limit = MemoryGrowthLimit(database, read_default_memory_limit())
    with database.open_cursor() as cursor:
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            database.resume_backends()
            database.scan_context.evaluation.interrupt_canceled()
            cancellations = list_cancellations()
            for cancellation in cancellations:
                cancellation.interrupt_if_canceled()
            oldest = min(cancellations, key=lambda item: item.admitted_at, default=None)
            if oldest and time.monotonic() - oldest.admitted_at > POLL_INTERVAL_SECONDS:
                with suppress(OSError):  # Clients may hold every file descriptor.
                    process_bytes = process.memory_info().rss
                    growth_limit.check_queries(cancellations, process_bytes, measure_memory(cursor))
                if has_exceeded_memory(cursor, database.query_limits):
                    oldest.cancel_statement(
                        build_sql_error("out of memory", "the query's state cannot be spilled to disk")
                    )
