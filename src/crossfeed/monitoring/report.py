"""The status of a pipeline at one moment. `crossfeed status --json` prints these structs."""

import math
import zlib
from collections.abc import Collection
from typing import Literal

import msgspec

from crossfeed.model.access import AccessReport
from crossfeed.model.query_statistics import QueryReport
from crossfeed.model.repairs import RepairSummary
from crossfeed.model.status import LAGGING_THRESHOLD, MAX_LAG_SECONDS, EgressTotal, Freshness
from crossfeed.storage.verification_record import TableVerification

STATUS_KEY = "status"
"""The metadata key under which the active coordinator publishes a `PipelineStatus` every second."""
NO_COORDINATOR_MESSAGE = "no coordinator is active"

ViewState = Literal["backfilling", "loading", "fresh", "lagging", "stale"]


class ShardPosition(msgspec.Struct, frozen=True):
    """The position in one source shard at which readers get a view.

    An unknown lag is infinite, and null in JSON.
    """

    source: str
    shard: int
    generation: int
    position: str
    lag_seconds: float
    status: Freshness
    committed_lag_seconds: float = 0.0

    @property
    def has_known_lag(self) -> bool:
        return math.isfinite(self.lag_seconds)


class BackfillProgress(msgspec.Struct, frozen=True):
    """`fraction` is None until every scan is planned, and `remaining_seconds` until a rate is known."""

    row_count: int
    fraction: float | None
    remaining_seconds: float | None


class BuildStatus(msgspec.Struct, frozen=True):
    """One build of a view. An edited view has two until the new one is published.

    Attributes:
        build: 0 for a view that has none, or of which the coordinator has no report yet.
        version: The last committed version.
        served_version: The oldest version that a gateway serves, if any does.
        load_message: Why some gateway does not serve a published view.
        last_served_version: `served_version`, or its last value while that is None.
    """

    name: str
    build: int
    version: int | None
    state: ViewState
    error: str | None
    backfill: BackfillProgress | None
    positions: tuple[ShardPosition, ...]
    access: tuple[AccessReport, ...] = ()
    served_version: int | None = None
    load_message: str | None = None
    last_served_version: int | None = None


class CaptureStatus(msgspec.Struct, frozen=True):
    """One source shard. Totals count from the start of its capture process.

    Attributes:
        lag_seconds: How far the stored log is behind the source. None before the first checkpoint.
        source_cost: The price of the bytes in `egress` from the source to capture.
        forwarded_cost: The same for the bytes from capture to the rest of the pipeline. Only one of the two
            is billed: this one if capture runs in the source's network.
        wait: What capture has long been waiting for.
        warnings: The previous URLs that may still have a replication slot.
    """

    source: str
    shard: int
    error: str | None
    lag_seconds: float | None
    change_count: int
    changes_per_second: float
    egress: tuple[EgressTotal, ...]
    queries_per_second: float
    source_bytes_per_second: float
    forwarded_bytes_per_second: float
    cost_per_gb: float
    source_cost: float
    forwarded_cost: float
    wait: str | None = None
    last_repair: RepairSummary | None = None
    warnings: tuple[str, ...] = ()


class ExportStatus(msgspec.Struct, frozen=True):
    """A view's Delta Lake table. `lag_seconds` is the time since it last had the view's newest version."""

    view_name: str
    url: str
    table_version: int | None = None
    view_version: int | None = None
    lag_seconds: float | None = None
    error: str | None = None


class NodeStatus(msgspec.Struct, frozen=True):
    """`connection_id` tells a restarted node from its predecessor at the same `address`."""

    role: str
    address: str
    detail: str = ""
    connection_id: str = ""


class RoleStatus(msgspec.Struct, frozen=True):
    """`lost_count` is how often a node has disconnected from an active coordinator."""

    role: str
    connected_count: int
    expected_count: int
    lost_count: int


class Event(msgspec.Struct, frozen=True):
    time: float
    message: str


class PipelineStatus(msgspec.Struct, frozen=True):
    """Without a running coordinator, only `views` is filled, from the committed records."""

    pipeline_id: str
    time: float
    is_running: bool
    views: tuple[BuildStatus, ...]
    sources: tuple[CaptureStatus, ...] = ()
    nodes: tuple[NodeStatus, ...] = ()
    page_url: str | None = None
    exports: tuple[ExportStatus, ...] = ()
    format_version: int = 1
    roles: tuple[RoleStatus, ...] = ()
    events: tuple[Event, ...] = ()
    currency: str = "USD"
    definitions_revision: int | None = None
    definitions_problem: str | None = None
    verification: tuple[TableVerification, ...] = ()
    queries: dict[str, QueryReport] = {}

    def list_problems(self) -> list[str]:
        """Return why the views are not all served and within `MAX_LAG_SECONDS` of their sources."""
        if not self.is_running:
            return [NO_COORDINATOR_MESSAGE]
        published_names = {view.name for view in self.views if view.version is not None}
        problems = [
            f"the export of view {e.view_name!r} has stopped: {e.error}" for e in self.exports if e.error
        ]
        for view in self.views:
            if view.error:
                if view.version is not None:
                    state = "has stopped"
                elif view.name in published_names:
                    state = "cannot be rebuilt"
                else:
                    state = "is not built yet"
                problems.append(f"view {view.name!r} {state}: {view.error}")
            elif view.name not in published_names:
                problems.append(f"view {view.name!r} is {view.state}")
            elif view.state == "loading":
                subject = "no gateway serves" if view.served_version is None else "not every gateway serves"
                problems.append(f"{subject} view {view.name!r} yet: {view.load_message or 'starting'}")
            problems += [
                f"view {view.name!r} is {item.lag_seconds:.0f} s behind source {item.source!r}"
                if item.has_known_lag
                else f"the lag of view {view.name!r} behind source {item.source!r} is unknown"
                for item in view.positions
                if item.lag_seconds > MAX_LAG_SECONDS and not view.error
            ]
        return problems if self.views else ["the coordinator is starting, or no view is defined"]

    def find_outage(self, shard_ids: Collection[tuple[str, int]]) -> str | None:
        """Return why no view that reads `shard_ids` can be rebuilt now."""
        causes = [item.error for item in self.sources if (item.source, item.shard) in shard_ids]
        running_roles = {node.role for node in self.nodes}
        causes += [f"no {role} is running" for role in ("worker", "compactor") if role not in running_roles]
        return next(filter(None, causes), None)


def classify_lag(lag_seconds: float, is_stale: bool) -> Freshness:
    return "stale" if is_stale else "lagging" if lag_seconds > LAGGING_THRESHOLD else "fresh"


def compute_cost(byte_count: float, cost_per_gb: float) -> float:
    return byte_count / 1e9 * cost_per_gb


def encode_status(status: PipelineStatus) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(status))


def decode_status(data: bytes) -> PipelineStatus:
    return msgspec.msgpack.decode(zlib.decompress(data), type=PipelineStatus)
