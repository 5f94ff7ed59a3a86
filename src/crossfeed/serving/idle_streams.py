"""Limits the half-read results that idle sessions keep in memory."""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Protocol

from crossfeed.serving.admission import POLL_INTERVAL_SECONDS, Cancellation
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
        self._readers: dict[StreamOwner, str] = {}

    @contextmanager
    def track_reader(self, reader: StreamOwner, user_name: str) -> Iterator[None]:
        """`reader` is idle during the body."""
        if reader.has_running_stream:
            self._readers[reader] = user_name
        try:
            yield
        finally:
            self._readers.pop(reader, None)

    def is_over_limit(self, reader: StreamOwner) -> bool:
        """Return whether `reader` must move its stream to disk. The most recently used ones stay."""
        return reader in self._find_excess()

    def wait_for_capacity(self, cancellation: Cancellation) -> None:
        """Keep a user from opening streams faster than that user's earlier ones move to disk."""
        while cancellation.user_name in self._find_excess().values():
            cancellation.raise_if_canceled()
            time.sleep(POLL_INTERVAL_SECONDS)

    def _find_excess(self) -> dict[StreamOwner, str]:
        items = [item for item in self._readers.copy().items() if item[0].has_running_stream]
        return dict(items[: -self._max_count])
