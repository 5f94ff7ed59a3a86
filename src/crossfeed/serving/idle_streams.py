"""Limits the half-read results that idle sessions keep in memory."""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Protocol

from crossfeed.serving.admission import POLL_INTERVAL_SECONDS, Cancellation
from crossfeed.serving.execution.database import QueryDatabase
from crossfeed.serving.node_state import ReaderField
from crossfeed.serving.store.instance import measure_memory

# A suspended scan holds its read-ahead and DuckDB's buffers, which no allocator of a query counts.
_STREAM_BYTES = 80 * 10**6
_MEASUREMENT_INTERVAL = 0.25


class StreamOwner(Protocol):
    @property
    def has_running_stream(self) -> bool: ...


class IdleStreams:
    """A quarter of `memory_limit` is theirs, in all readers together. Thread-safe.

    A sorted result also keeps the memory of one query slot in DuckDB. So while DuckDB uses more than a
    quarter, there are no more streams than slots.
    """

    def __init__(self, database: QueryDatabase) -> None:
        self._database = database
        self._readers: dict[StreamOwner, str] = {}
        self._duckdb_bytes, self._measured_at = 0.0, 0.0

    @contextmanager
    def track_reader(self, reader: StreamOwner, user_name: str) -> Iterator[None]:
        """`reader` is idle during the body."""
        if reader.has_running_stream:
            self._readers[reader] = user_name
        try:
            yield
        finally:
            if self._readers.pop(reader, None) is not None:
                self._database.node_state.own[ReaderField.IDLE_STREAM_COUNT] = len(self._list_streams())

    def is_over_limit(self, reader: StreamOwner) -> bool:
        """Return whether `reader` must move its stream to disk. The most recently used ones stay."""
        return reader in self._find_excess()

    def wait_for_capacity(self, cancellation: Cancellation) -> None:
        """Keep a user from opening streams faster than that user's earlier ones move to disk."""
        while cancellation.user_name in self._find_excess().values():
            cancellation.raise_if_canceled()
            time.sleep(POLL_INTERVAL_SECONDS)

    def _list_streams(self) -> list[tuple[StreamOwner, str]]:
        return [item for item in self._readers.copy().items() if item[0].has_running_stream]

    def _find_excess(self) -> dict[StreamOwner, str]:
        items = self._list_streams()
        limits = self._database.query_limits
        max_count = max(limits.unspillable_bytes // _STREAM_BYTES, 1)
        total_count = int(self._database.node_state.compute_total(ReaderField.IDLE_STREAM_COUNT, len(items)))
        if (
            limits.large_query_count < min(total_count, max_count)
            and self._measure_duckdb() > limits.unspillable_bytes * len(items) / total_count
        ):
            max_count = limits.large_query_count
        kept_count = max_count * len(items) // max(total_count, 1)  # Each reader keeps its share.
        return dict(items[: max(len(items) - kept_count, 0)])

    def _measure_duckdb(self) -> float:
        if time.monotonic() - self._measured_at > _MEASUREMENT_INTERVAL:
            self._measured_at = time.monotonic()
            with self._database.open_parser() as cursor:
                self._duckdb_bytes = measure_memory(cursor)
        return self._duckdb_bytes
