"""What a gateway reports about its queries. No text has a literal."""

import math

import msgspec

LATENCY_BOUNDS = (*(step / 10**power for power in (3, 2, 1, 0, -1) for step in (1, 2, 5)), 600.0, math.inf)
"""The upper bounds of the latency histogram's buckets, in seconds."""


class ShapeReport(msgspec.Struct, frozen=True):
    """The totals of all queries with one `text`. `reuse_count` is the uses of kept results."""

    query_id: int
    text: str
    call_count: int
    seconds: float
    cpu_seconds: float
    reuse_count: int


class QueryReport(msgspec.Struct, frozen=True):
    """Totals count from the gateway's start. The rate and the quantiles are those of the last minute.

    Attributes:
        latency_counts: The queries in each bucket of `LATENCY_BOUNDS`.
        shapes: Those with the most CPU time.
    """

    latency_counts: tuple[int, ...] = (0,) * len(LATENCY_BOUNDS)
    seconds: float = 0.0
    cpu_seconds: float = 0.0
    error_count: int = 0
    queries_per_second: float = 0.0
    p50_seconds: float | None = None
    p99_seconds: float | None = None
    shapes: tuple[ShapeReport, ...] = ()
