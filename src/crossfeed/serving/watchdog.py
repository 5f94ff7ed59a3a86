"""Interrupts queries that are canceled or past their timeout, or that use the writer's memory."""

import asyncio
import math
import time
from collections.abc import Callable, Sequence
from contextlib import suppress

import psutil

from crossfeed.serving.admission import POLL_INTERVAL_SECONDS, Cancellation
from crossfeed.serving.errors import build_sql_error
from crossfeed.serving.store.database import QueryDatabase
from crossfeed.serving.store.instance import has_exceeded_memory

_MIN_GROWTH_BYTES = 2**30


class MemoryGrowthLimit:
    """Cancels queries by the memory of the process, most of which DuckDB does not count.

    The size alone would also fail every query of a node whose key indexes have outgrown `memory_limit`.
    """

    def __init__(self, database: QueryDatabase) -> None:
        self._database = database
        self._initial_bytes: dict[tuple[Cancellation, float], int] = {}

    def check_queries(self, cancellations: Sequence[Cancellation], process_bytes: int) -> None:
        total_bytes = self._database.query_limits.total_bytes
        used_bytes = process_bytes - self._database.buffer_pool.count_resident_bytes()
        keys = [(item, item.admitted_at) for item in cancellations]
        self._initial_bytes = {
            key: self._initial_bytes.get(key, used_bytes) for key in keys if key[1] < math.inf
        }
        max_growth = max(total_bytes // 2, _MIN_GROWTH_BYTES)
        for (cancellation, _), initial_bytes in self._initial_bytes.items():
            if process_bytes > total_bytes and used_bytes - initial_bytes > max_growth:
                cause = f"the process grew by more than {max_growth >> 20} MiB during the query"
                cancellation.cancel_statement(build_sql_error("out of memory", cause))


async def watch_queries(
    database: QueryDatabase, list_cancellations: Callable[[], Sequence[Cancellation]]
) -> None:
    """When memory is short, the query that has held its slot for the longest is canceled."""
    process, growth_limit = psutil.Process(), MemoryGrowthLimit(database)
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
                    growth_limit.check_queries(cancellations, process.memory_info().rss)
                if has_exceeded_memory(cursor, database.query_limits):
                    oldest.cancel_statement(
                        build_sql_error("out of memory", "the query's state cannot be spilled to disk")
                    )
