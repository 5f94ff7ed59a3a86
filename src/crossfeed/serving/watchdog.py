"""Interrupts queries that are canceled or past their timeout, or that use the writer's memory."""

import asyncio
import itertools
import math
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass

from crossfeed.serving.admission import POLL_INTERVAL_SECONDS, Cancellation
from crossfeed.serving.errors import build_sql_error
from crossfeed.serving.execution.database import QueryDatabase
from crossfeed.serving.memory_budget import measure_private_memory
from crossfeed.serving.node_state import NodeField, ReaderField
from crossfeed.serving.store.instance import measure_memory, read_default_memory_limit

_MIN_GROWTH_BYTES = 2**30
_TOLERANCE_BYTES = 2**26
_IDLE_POLLS_PER_MEASUREMENT = 10


@dataclass
class _MemoryUsage:
    """The memory of all readers, and of the query's own, during one query."""

    initial_bytes: int
    initial_own_bytes: float
    peak_counted_bytes: float = 0


class MemoryGrowthLimit:
    """Cancels queries by the memory of the readers, most of which DuckDB does not count.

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
        self, cancellations: Sequence[Cancellation], used_bytes: int, counted_bytes: float = 0
    ) -> None:
        """`used_bytes` is the memory of all readers. DuckDB limits `counted_bytes` of it, by spilling."""
        state = self._database.node_state
        process_bytes = used_bytes + state.values[NodeField.WRITER_BYTES]
        own_bytes = state.own[ReaderField.PRIVATE_BYTES]
        keys = [(item, item.admitted_at) for item in cancellations]
        self._usages = {
            key: self._usages.get(key) or _MemoryUsage(used_bytes, own_bytes)
            for key in keys
            if key[1] < math.inf
        }
        state.own[ReaderField.GROWTH_BYTES] = max(
            [0, *(own_bytes - usage.initial_own_bytes for usage in self._usages.values())]
        )
        candidates = []
        for (cancellation, _), usage in self._usages.items():
            # The allocator returns freed memory to the system only later.
            usage.peak_counted_bytes = max(usage.peak_counted_bytes, counted_bytes)
            has_grown = used_bytes - usage.initial_bytes > self._max_growth
            if has_grown and process_bytes > self._get_process_limit(usage):
                candidates.append(cancellation)
        if not (candidates and state.has_maximum(ReaderField.GROWTH_BYTES)):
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
    """The limits are for all readers together. The one that uses the most cancels a query of its own."""
    state, growth_limit = database.node_state, MemoryGrowthLimit(database, read_default_memory_limit())
    # Of these, the pages that a reader has not written to are shared with the other readers.
    initial_bytes = measure_private_memory()
    with database.open_cursor() as cursor:
        for number in itertools.count():
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            database.resume_backends()
            database.scan_context.evaluation.interrupt_canceled()
            cancellations = list_cancellations()
            for cancellation in cancellations:
                cancellation.interrupt_if_canceled()
            oldest = min(cancellations, key=lambda item: item.admitted_at, default=None)
            is_busy = oldest and time.monotonic() - oldest.admitted_at > POLL_INTERVAL_SECONDS
            if is_busy or number % _IDLE_POLLS_PER_MEASUREMENT == 0:
                with suppress(OSError):  # Clients may hold every file descriptor.
                    database.memory_budget.record_private_bytes(measure_private_memory() - initial_bytes)
            if not (oldest and is_busy):
                state.own[ReaderField.GROWTH_BYTES : ReaderField.UNSPILLABLE_BYTES + 1] = 0
                continue
            reader_bytes = initial_bytes + int(state.readers[:, ReaderField.PRIVATE_BYTES].sum())
            # DuckDB's memory is part of the readers'. Asking for it takes milliseconds of the event loop.
            is_near_limit = reader_bytes > database.query_limits.unspillable_bytes // 2
            duckdb_bytes = state.compute_total(
                ReaderField.DUCKDB_BYTES, is_near_limit and measure_memory(cursor)
            )
            growth_limit.check_queries(cancellations, reader_bytes, duckdb_bytes)
            # DuckDB does not enforce this limit itself.
            unspillable_bytes = state.compute_total(
                ReaderField.UNSPILLABLE_BYTES, is_near_limit and measure_memory(cursor, "ALLOCATOR")
            )
            is_exceeded = unspillable_bytes > database.query_limits.unspillable_bytes
            if is_exceeded and state.has_maximum(ReaderField.UNSPILLABLE_BYTES):
                oldest.cancel_statement(
                    build_sql_error("out of memory", "the query's state cannot be spilled to disk")
                )
