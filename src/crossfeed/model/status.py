"""What readers are told about a view."""

import math
from typing import Literal, NamedTuple

import msgspec

from crossfeed.model.row_errors import NO_ERRORS, ViewErrors

Freshness = Literal["fresh", "lagging", "stale"]
MAX_LAG_SECONDS = 60.0
LAGGING_THRESHOLD = 10.0
"""The lag, in seconds, above which a source is `lagging`."""
MAX_CLOCK_ERROR = 1.0
"""The seconds by which two nodes' estimates of the coordinator's clock may differ."""
LOADING_MESSAGE = "its rows are being loaded"
"""The `ViewStatus.message` of a view that is published, but that a node does not serve yet."""


class ShardStatus(msgspec.Struct, frozen=True):
    """One row of `crossfeed.positions`.

    Attributes:
        complete_at: A time on the coordinator's clock such that `position` includes every earlier commit.
            It is 0 if no such time is known. `lag_seconds` is the time since then.
        message: The cause, if `status` is `stale` or `is_lag_known` is false.
        offset: The `Position.offset` of `position`.
        is_lag_known: False if `complete_at` holds only for a server that may itself be late.
        generation_offset: What `generation` has above that of the shard's log. See `PositionScope`.
    """

    source: str
    shard: int
    generation: int
    position: str
    complete_at: float
    status: Freshness
    message: str = ""
    offset: int = 0
    is_lag_known: bool = True
    generation_offset: int = 0


def compute_lag(complete_at: float, now: float, is_lag_known: bool) -> float:
    """Return an upper bound of a shard's lag in seconds, which is infinite if `complete_at` is unknown."""
    return round(max(now - complete_at, 0.0), 3) if is_lag_known and complete_at > 0 else math.inf


EgressCause = Literal["log", "backfill", "lookup", "repair"]


class EgressTotal(msgspec.Struct, frozen=True):
    """The traffic of one source shard for one cause. Heartbeats and catalog queries count as `log`.

    Attributes:
        source_byte_count: Bytes on the wire from the source to capture.
        forwarded_byte_count: Bytes from capture to the rest of the pipeline.
    """

    cause: EgressCause
    query_count: int = 0
    source_byte_count: int = 0
    forwarded_byte_count: int = 0


class SnapshotId(NamedTuple):
    """Identifies a view's rows: its build, and the sequence number of a committed manifest."""

    build: int
    sequence: int


class ViewStatus(msgspec.Struct, frozen=True):
    """A view's version and the state of its sources.

    Attributes:
        version: None until the first version is published.
        message: The backfill's progress, or the error that has stopped the view.
        errors: Those of the newest version, which may be unpublished.
        unserved_sources: The sources of a published version, while this node serves none.
        group_name: Empty if the view runs alone.
        manifest: The fields of the version's `ManifestRef`.
    """

    name: str
    version: int | None
    shards: tuple[ShardStatus, ...] = ()
    message: str = ""
    snapshot_id: SnapshotId | None = None
    errors: ViewErrors = NO_ERRORS
    unserved_sources: tuple[str, ...] = ()
    group_name: str = ""
    manifest: tuple[int, str, int] | None = None
