"""Limits the half-read results that idle sessions keep in memory."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Protocol

from crossfeed.serving.store.instance import QueryLimits

# A suspended scan holds its read-ahead and DuckDB's buffers, which no allocator of a query counts.
_STREAM_BYTES = 80 * 10**6


class StreamOwner(Protocol):
    @property
    def has_running_stream(self) -> bool: ...


class IdleStreams:
    """Each may also hold the memory of one query slot, so there are no more than slots. Thread-safe."""

    def __init__(self, limits: QueryLimits) -> None:
        self._max_count = max(min(limits.slot_count, limits.unspillable_bytes // _STREAM_BYTES), 1)
        self._readers: dict[StreamOwner, None] = {}

    @contextmanager
    def track_reader(self, reader: StreamOwner) -> Iterator[None]:
        """`reader` is idle during the body."""
        if reader.has_running_stream:
            self._readers[reader] = None
        try:
            yield
        finally:
            self._readers.pop(reader, None)

    def is_over_limit(self, reader: StreamOwner) -> bool:
        """Return whether `reader` must move its stream to disk. The most recently used ones stay."""
        return reader in [item for item in list(self._readers) if item.has_running_stream][: -self._max_count]
