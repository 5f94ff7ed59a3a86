"""Totals of the traffic that one source shard causes."""

import threading
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from crossfeed.model.status import EgressCause, EgressTotal

_attribution: ContextVar[tuple[EgressCause, Counter[str]] | None] = ContextVar("attribution", default=None)


class EgressMeter:
    """Safe for use by several threads."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._counts: dict[EgressCause, Counter[str]] = defaultdict(Counter)

    def add(
        self,
        cause: EgressCause,
        *,
        query_count: int = 0,
        source_byte_count: int = 0,
        forwarded_byte_count: int = 0,
    ) -> None:
        """Add traffic to `cause`, or to the cause of an enclosing `attribute_to`."""
        cause, request_counts = _attribution.get() or (cause, Counter())
        with self._lock:
            for counts in (self._counts[cause], request_counts):
                counts["query_count"] += query_count
                counts["source_byte_count"] += source_byte_count
                counts["forwarded_byte_count"] += forwarded_byte_count

    @contextmanager
    def attribute_to(self, cause: EgressCause) -> Iterator[Counter[str]]:
        """Count the traffic of this thread and of its `map_in_threads` as `cause`. The outermost call wins.

        Yields that traffic alone, by the parameter names of `add`.
        """
        attribution = _attribution.get() or (cause, Counter[str]())
        token = _attribution.set(attribution)
        try:
            yield attribution[1]
        finally:
            _attribution.reset(token)

    def get_totals(self) -> tuple[EgressTotal, ...]:
        with self._lock:
            return tuple(EgressTotal(cause, **counts) for cause, counts in sorted(self._counts.items()))
