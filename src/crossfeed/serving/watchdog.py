"""Interrupts queries that are canceled or past their timeout, or that take the node past its memory limit."""

import asyncio
import itertools
import math
import mmap
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import duckdb

from crossfeed.serving.admission import POLL_INTERVAL_SECONDS, Cancellation
from crossfeed.serving.errors import build_sql_error
from crossfeed.serving.execution.database import QueryDatabase
from crossfeed.serving.memory_budget import measure_private_memory, measure_proportional_memory
from crossfeed.serving.node_state import NodeField, ReaderField
from crossfeed.serving.store.instance import measure_memory

_MIN_GROWTH_BYTES = 2**29
_TOLERANCE_BYTES, _MIN_STEP_BYTES = 2**26, 2**22
_MIN_DUCKDB_BYTES = 2**28
_IDLE_POLLS_PER_MEASUREMENT = 10
_BLOCKS_BEFORE_CANCELLATION = 4


@dataclass
class _MemoryUsage:
    """The memory of all readers, and of the query's own, when the query was first seen."""

    initial_bytes: float
    initial_own_bytes: float
    initial_touched_bytes: int


class MemoryGrowthLimit:
    """Fails the queries that take the node past `memory_limit`. DuckDB does not count most of their memory.

    The size alone would also fail every query of a node whose key indexes have outgrown the limit, so the
    readers must have grown too. Memory is not measured by query. So large allocations fail first, which
    ends a query that makes them. Then the query whose thread has touched the most new pages is canceled,
    or without such a one the last that started before the growth. Others follow only if the growth continues.
    """

    def __init__(self, database: QueryDatabase) -> None:
        self._database = database
        self._usages: dict[tuple[Cancellation, float], _MemoryUsage] = {}
        self._candidates: set[tuple[Cancellation, float]] = set()
        self._bytes_at_cancellation: float | None = None
        self._block_count, self._last_own_bytes = 0, 0.0

    def check_queries(self, cancellations: Sequence[Cancellation], used_bytes: float) -> None:
        """`used_bytes` is the memory of all readers."""
        state, allocation_limit = self._database.node_state, self._database.allocation_limit
        own_bytes = state.own[ReaderField.PRIVATE_BYTES]
        keys = {(item, item.admitted_at) for item in cancellations if item.admitted_at < math.inf}
        if self._candidates - keys:  # The growth was probably that of the query that has ended.
            self._usages.clear()
        self._usages = {
            key: self._usages.get(key) or _MemoryUsage(used_bytes, own_bytes, _measure_touched_bytes(key[0]))
            for key in keys
        }
        state.own[ReaderField.GROWTH_BYTES] = max(
            [0, *(own_bytes - usage.initial_own_bytes for usage in self._usages.values())]
        )
        is_exceeded = used_bytes + state.values[
            NodeField.WRITER_BYTES
        ] > self._database.query_limits.total_bytes and state.has_maximum(ReaderField.GROWTH_BYTES)
        self._candidates = {
            key
            for key, usage in self._usages.items()
            if is_exceeded and used_bytes - usage.initial_bytes > _MIN_GROWTH_BYTES
        }
        if not self._candidates:
            self._bytes_at_cancellation, self._block_count, self._last_own_bytes = None, 0, 0
            return
        if allocation_limit:
            if own_bytes < self._last_own_bytes + _MIN_STEP_BYTES:
                return
            allocation_limit.block_large_allocations()
            self._block_count, self._last_own_bytes = self._block_count + 1, own_bytes
            if self._block_count <= _BLOCKS_BEFORE_CANCELLATION:
                return
        if self._bytes_at_cancellation is None:
            self._bytes_at_cancellation = used_bytes
            _cancel_query(
                next(iter(self.list_growing_queries()), None) or self._find_last_query_before_growth()
            )
        elif used_bytes - self._bytes_at_cancellation > _MIN_GROWTH_BYTES // 2:
            for cancellation in self.list_growing_queries() or [key[0] for key in self._candidates]:
                _cancel_query(cancellation)

    def list_growing_queries(self) -> list[Cancellation]:
        """Return those whose threads have touched many new pages, the most first."""
        sizes = {
            query: _measure_touched_bytes(query) - usage.initial_touched_bytes
            for (query, _), usage in self._usages.items()
        }
        return [
            query for query in sorted(sizes, key=lambda item: -sizes[item]) if sizes[query] > _TOLERANCE_BYTES
        ]

    def _find_last_query_before_growth(self) -> Cancellation:
        max_bytes = min(usage.initial_bytes for usage in self._usages.values()) + _TOLERANCE_BYTES
        keys = [key for key, usage in self._usages.items() if usage.initial_bytes <= max_bytes]
        return max(keys, key=lambda key: key[1])[0]


def _measure_touched_bytes(query: Cancellation) -> int:
    """Return the minor page faults of its thread, in bytes. That thread shares all of the work."""
    with suppress(OSError):
        fields = Path(f"/proc/self/task/{query.thread_id}/stat").read_text().rpartition(")")[2].split()
        return int(fields[7]) * mmap.PAGESIZE
    return 0


def _cancel_query(cancellation: Cancellation) -> None:
    cause = f"the node passed its limit, and grew by more than {_MIN_GROWTH_BYTES >> 20} MiB during the query"
    cancellation.cancel_statement(build_sql_error("out of memory", cause))


class _DuckDbLimit:
    """Gives DuckDB's buffer pool what the budget has left.

    `operator_memory_limit` bounds only the blocks that a query has pinned. DuckDB writes the others to disk
    only once its own `memory_limit` is reached.
    """

    def __init__(self, database: QueryDatabase, cursor: duckdb.DuckDBPyConnection) -> None:
        self._database = database
        self._cursor = cursor
        self._limit_bytes = database.query_limits.total_bytes

    def update_limit(self, used_bytes: float, unspillable_bytes: float) -> None:
        """The limit stays above `used_bytes`, so setting it evicts nothing. Other readers may grow too."""
        database, limits = self._database, self._database.query_limits
        reserved_bytes = database.node_state.own[ReaderField.RESERVED_BYTES]
        min_bytes = unspillable_bytes + max(reserved_bytes, limits.memory_bytes, _MIN_DUCKDB_BYTES)
        free_bytes = max(database.memory_budget.unused_bytes, 0) / 2
        limit_bytes = int(min(max(used_bytes + free_bytes, min_bytes), limits.total_bytes))
        if abs(limit_bytes - self._limit_bytes) > _TOLERANCE_BYTES:
            with suppress(duckdb.OutOfMemoryException):  # A query has pinned more meanwhile.
                self._cursor.execute(f"SET memory_limit = '{limit_bytes}B'")
                self._limit_bytes = limit_bytes


async def watch_queries(
    database: QueryDatabase, list_cancellations: Callable[[], Sequence[Cancellation]]
) -> None:
    """The limits are for all readers together. The one that uses the most cancels a query of its own."""
    state, growth_limit = database.node_state, MemoryGrowthLimit(database)
    # The writer counts the pages that this process shares with the fork server.
    shared_bytes = max(measure_private_memory() - measure_proportional_memory(), 0)
    with database.open_cursor() as cursor:
        duckdb_limit = _DuckDbLimit(database, cursor)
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
                    database.memory_budget.record_private_bytes(measure_private_memory() - shared_bytes)
                if database.allocation_limit:
                    database.allocation_limit.renew_limit()
            if not (oldest and is_busy):
                state.own[ReaderField.GROWTH_BYTES : ReaderField.UNSPILLABLE_BYTES + 1] = 0
                continue
            reader_bytes = state.readers[:, ReaderField.PRIVATE_BYTES].sum()
            growth_limit.check_queries(cancellations, reader_bytes)
            # Asking DuckDB takes milliseconds of the event loop.
            is_near_limit = (
                reader_bytes > database.query_limits.unspillable_bytes // 2
                or database.memory_budget.unused_bytes < database.query_limits.unspillable_bytes
            )
            own_unspillable_bytes = is_near_limit and measure_memory(cursor, "ALLOCATOR")
            duckdb_limit.update_limit(is_near_limit and measure_memory(cursor), own_unspillable_bytes)
            # DuckDB does not enforce this limit itself.
            unspillable_bytes = state.compute_total(ReaderField.UNSPILLABLE_BYTES, own_unspillable_bytes)
            is_exceeded = unspillable_bytes > database.query_limits.unspillable_bytes
            if is_exceeded and state.has_maximum(ReaderField.UNSPILLABLE_BYTES):
                next(iter(growth_limit.list_growing_queries()), oldest).cancel_statement(
                    build_sql_error("out of memory", "the query's state cannot be spilled to disk")
                )
