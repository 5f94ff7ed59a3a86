"""What clients saw and which faults were injected. All times are Unix times of the load generator's host."""

import time
from typing import Annotated, Self

import msgspec

from crossfeed.testbed.oracle import SourceShard

MAX_LAG_SECONDS = 60.0


class PositionRow(msgspec.Struct, frozen=True):
    """A row of `crossfeed.positions`, with `position` as `parse_position` returns it."""

    view_name: str
    version: int
    source: str
    shard: int
    generation: int
    position: int
    lag_seconds: float
    status: str

    @property
    def source_shard(self) -> SourceShard:
        return (self.source, self.shard)


class Contents(msgspec.Struct, frozen=True):
    """A view's checksum, and the version that the same transaction read after it."""

    view_name: str
    version: int
    row_count: int
    checksum: str
    warnings: list[str]


class Read(msgspec.Struct, frozen=True):
    """One transaction of one client. It read `rows` first, then `contents` if it is a sample."""

    client: str
    gateway_index: int
    invoked_at: float
    completed_at: float
    rows: list[PositionRow] = []
    contents: Contents | None = None
    error: str | None = None

    def group_rows_by_view(self) -> dict[str, list[PositionRow]]:
        groups: dict[str, list[PositionRow]] = {}
        for row in self.rows:
            groups.setdefault(row.view_name, []).append(row)
        return groups


class Fault(msgspec.Struct, frozen=True):
    """A fault, from its injection until its repair at `ended_at`.

    Attributes:
        max_lag_seconds: The limit for each commit that was waiting to be served at some time during the
            fault.
        unreachable_source: Views that read this source must be stale. Their lag counts from `ended_at`.
        delayed_source: Its log offers a commit after `delay_seconds`, or at `ended_at` if that is earlier.
            The lag counts from then, and its limit is `MAX_LAG_SECONDS`.
        stops_all_views: Every view must be stale, as while nothing can be stored. Lag counts from `ended_at`.
        recovery_seconds: How long after `ended_at` the limit still applies, to cover a node's return.
        clock_skew_seconds: The offset of a node's clock, by which `lag_seconds` and `status` may be wrong.
    """

    name: str
    started_at: float
    ended_at: float
    max_lag_seconds: Annotated[float, msgspec.Meta(le=MAX_LAG_SECONDS)] = MAX_LAG_SECONDS
    unreachable_source: str | None = None
    delayed_source: str | None = None
    stops_all_views: bool = False
    recovery_seconds: float = 0
    clock_skew_seconds: float = 0
    delay_seconds: float = 0

    @property
    def recovered_at(self) -> float:
        return self.ended_at + self.recovery_seconds

    @property
    def affects_status(self) -> bool:
        return bool(self.unreachable_source or self.delayed_source or self.stops_all_views)

    def overlaps_period(self, start_time: float, end_time: float) -> bool:
        """Whether the fault or its recovery lasted at some moment of the period."""
        return self.started_at <= end_time and start_time <= self.recovered_at


class History(msgspec.Struct):
    """Can be saved with `msgspec.json`, and checked elsewhere. `export_reads` are of the Delta Lake table."""

    reads: list[Read] = []
    faults: list[Fault] = []
    export_reads: list[Read] = []


class Violation(msgspec.Struct, frozen=True):
    """`promise` is one of the names in `crossfeed.testbed.faults.checker`."""

    promise: str
    message: str

    @classmethod
    def from_read(cls, promise: str, read: Read, message: str) -> Self:
        clock_time = time.strftime("%H:%M:%S", time.localtime(read.invoked_at))
        return cls(promise, f"{clock_time}, {read.client} on gateway {read.gateway_index}: {message}")
