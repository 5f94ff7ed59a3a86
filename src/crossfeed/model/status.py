"""What readers are told about a view."""

from typing import Literal

import msgspec

Freshness = Literal["fresh", "lagging", "stale"]
LAGGING_THRESHOLD = 10.0
"""The lag, in seconds, above which a source is `lagging`."""


class ShardStatus(msgspec.Struct, frozen=True):
    """One row of `crossfeed.positions`.

    Attributes:
        complete_at: A Unix time such that `position` includes every commit made before it.
            `lag_seconds` is the time since then.
        message: The cause, if `status` is `stale`.
    """

    source: str
    shard: int
    generation: int
    position: str
    complete_at: float
    status: Freshness
    message: str = ""


class ViewStatus(msgspec.Struct, frozen=True):
    """A view's version and the state of its sources.

    Attributes:
        version: None until the first version is published.
        message: The backfill's progress, or the error that has stopped the view.
    """

    name: str
    version: int | None
    shards: tuple[ShardStatus, ...] = ()
    message: str = ""
