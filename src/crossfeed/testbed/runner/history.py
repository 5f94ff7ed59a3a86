"""What a run records. All times are Unix times of the load generator's host."""

import time
from collections.abc import Iterable, Mapping
from typing import Annotated, Self, TypeVar

import msgspec

from crossfeed.testbed.limits import RequestCounts
from crossfeed.testbed.load.generator import TableLoad
from crossfeed.testbed.oracle import SourceShard, TextRow

MAX_LAG_SECONDS = 60.0
ONE_NODE_MAX_LAG_SECONDS = 10.0

FAILOVER_CLIENT = "failover"
SAMPLER_CLIENT = "sampler"
FINAL_CLIENT = "final"

_NumberT = TypeVar("_NumberT", int, float)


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
    """A view's checksum, and the version that the same transaction read after it. `rows` are optional."""

    view_name: str
    version: int
    row_count: int
    checksum: str
    warnings: list[str]
    rows: list[TextRow] | None = None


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


class Answer(msgspec.Struct, frozen=True):
    """An analyst's query. Only a checked one has `rows`, and the positions of its transaction in `read`."""

    family: str
    sql: str
    due_at: float
    read: Read
    rows: list[TextRow]

    @property
    def latency_seconds(self) -> float:
        return self.read.completed_at - self.due_at


class Wait(msgspec.Struct, frozen=True):
    """A call of `crossfeed.wait_for` at `called_at` that has returned, and the `read` that followed it."""

    source: str
    position: int | None
    called_at: float
    read: Read


class SubscribedVersion(msgspec.Struct, frozen=True):
    """The sum of all changes so far. If netted, removals came first, and no removed row was added."""

    version: int
    row_count: int
    checksum: str
    is_netted: bool = True


class Subscription(msgspec.Struct):
    """One connection of a subscriber. `is_refused` means that it was told to subscribe without `AFTER`."""

    view_name: str
    expected_view_name: str
    gateway_index: int
    invoked_at: float
    after_version: int | None
    versions: list[SubscribedVersion] = []
    error: str | None = None
    is_refused: bool = False


class Definition(msgspec.Struct):
    """A statement, the errors of its attempts, and which gateways had its view once it had succeeded."""

    view_name: str
    statement: str
    invoked_at: float
    completed_at: float | None = None
    errors: list[str] = []
    serving_gateway_indexes: list[int] = []
    absent_gateway_indexes: list[int] = []


class WalSample(msgspec.Struct, frozen=True):
    sampled_at: float
    head_lsn: int
    retained_bytes: int


class Usage(msgspec.Struct, frozen=True):
    """The totals up to the Unix time `seconds`, or, as a difference, those of a phase of that duration.

    Bytes and request counts are by source. CPU time and memory are by role, or by member name. Memory is the
    largest sampled resident set, mapped files included. It and the request counts cover all earlier phases.
    """

    seconds: float
    egress_bytes: dict[str, int] = {}
    request_bytes: dict[str, int] = {}
    cpu_seconds: dict[str, float] = {}
    peak_memory_bytes: dict[str, int] = {}
    request_counts: dict[str, list[RequestCounts]] = {}

    def __add__(self, other: "Usage") -> "Usage":
        """Add another host's totals, and keep `seconds`."""
        (_, *own_totals), (_, *other_totals) = map(msgspec.structs.astuple, (self, other))
        return Usage(
            self.seconds,
            *(
                left | right | {name: left[name] + right[name] for name in left.keys() & right.keys()}
                for left, right in zip(own_totals, other_totals, strict=True)
            ),
        )

    def __sub__(self, start: "Usage") -> "Usage":
        return Usage(
            self.seconds - start.seconds,
            subtract_totals(self.egress_bytes, start.egress_bytes),
            subtract_totals(self.request_bytes, start.request_bytes),
            subtract_totals(self.cpu_seconds, start.cpu_seconds),
            self.peak_memory_bytes,
            self.request_counts,
        )


class Violation(msgspec.Struct, frozen=True):
    """`promise` is one of the names in `crossfeed.testbed.checks.checker`."""

    promise: str
    message: str

    @classmethod
    def from_read(cls, promise: str, read: Read, message: str) -> Self:
        clock_time = time.strftime("%H:%M:%S", time.localtime(read.invoked_at))
        return cls(promise, f"{clock_time}, {read.client} on gateway {read.gateway_index}: {message}")


class History(msgspec.Struct):
    """Can be saved with `msgspec.json`, and checked elsewhere.

    Attributes:
        export_reads: The reads of the Delta Lake table.
        definition_reads: The samples of the views of `definitions`.
        client_errors: Those of analysts and of callers of `wait_for`, failed connections included.
        violations: Those that the deployment noticed during the run.
        usage: Totals from the start of the clients until the end of the run.
        backfill: From the start of the pipeline until its views are served.
        steady_state: From the start of the clients until the last commit is served.
        loads: By table.
    """

    reads: list[Read] = []
    faults: list[Fault] = []
    export_reads: list[Read] = []
    answers: list[Answer] = []
    waits: list[Wait] = []
    subscriptions: list[Subscription] = []
    definitions: list[Definition] = []
    definition_reads: list[Read] = []
    client_errors: list[str] = []
    violations: list[Violation] = []
    wal: list[WalSample] = []
    usage: list[Usage] = []
    backfilled_at: float = 0
    backfill: Usage = Usage(0)
    steady_state: Usage = Usage(0)
    loads: dict[str, TableLoad] = {}

    @property
    def sample_count(self) -> int:
        """The number of samples before the final ones."""
        return sum(read.client == SAMPLER_CLIENT for read in self.reads if read.contents)


def format_row(row: Iterable[object]) -> TextRow:
    return tuple(None if value is None else str(value) for value in row)


def subtract_totals(end: Mapping[str, _NumberT], start: Mapping[str, _NumberT]) -> dict[str, _NumberT]:
    return {name: value - start.get(name, 0) for name, value in end.items()}


def sum_clock_skews(faults: Iterable[Fault], start_time: float, end_time: float) -> float:
    """Return by how many seconds the clocks may have disagreed during the period."""
    return sum(
        abs(fault.clock_skew_seconds) for fault in faults if fault.overlaps_period(start_time, end_time)
    )
