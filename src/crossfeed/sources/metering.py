"""Totals of the traffic that one source shard causes."""

import threading
from collections import Counter, defaultdict

from crossfeed.model.status import EgressCause, EgressTotal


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
        with self._lock:
            self._counts[cause].update(
                query_count=query_count,
                source_byte_count=source_byte_count,
                forwarded_byte_count=forwarded_byte_count,
            )

    def get_totals(self) -> tuple[EgressTotal, ...]:
        with self._lock:
            return tuple(EgressTotal(cause, **counts) for cause, counts in sorted(self._counts.items()))
