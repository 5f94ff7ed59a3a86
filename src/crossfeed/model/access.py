"""Access paths: how much of a table a view mirrors, and what it has cost to look up the rest.

- `mirror`: every row.
- `prefilter`: the rows that pass the mirror's predicate.
- `lookup`: of those, the rows that match its semijoin.

The last two are *partial* mirrors. They may hold further rows, and every row that they hold is exact.
"""

from typing import Literal, get_args

import msgspec

from crossfeed.model.schema import TableProfile

AccessPath = Literal["mirror", "prefilter", "lookup"]
ACCESS_PATHS: tuple[AccessPath, ...] = get_args(AccessPath)
"""Widest first."""


class AccessEstimate(msgspec.Struct, frozen=True):
    """The planner's view of one mirror, over all shards.

    Attributes:
        key_count: How many keys the `lookup` path would look up to load the view.
        matched_share: The share of the rows that match the semijoin.
        path: The path with which the view is loaded.
        has_external_keys: Whether the semijoin's keys depend on a table of another source.
    """

    row_count: int = 0
    profile: TableProfile = TableProfile()
    key_count: float = 0.0
    matched_share: float = 1.0
    path: AccessPath = "mirror"
    reason: str = ""
    has_external_keys: bool = False

    def count_rows(self, path: AccessPath) -> float:
        """Return how many rows `path` reads."""
        selectivity = 1.0 if path == "mirror" else self.profile.selectivity
        return self.row_count * selectivity * (self.matched_share if path == "lookup" else 1.0)

    def needs_lookups(self, path: AccessPath) -> bool:
        """A filtered mirror must look up a row that begins to pass by a partial update."""
        return path == "lookup" or (path == "prefilter" and self.profile.has_partial_updates)


class LookupTotals(msgspec.Struct, frozen=True):
    """What one or more steps have asked of a partial mirror.

    Attributes:
        probe_count: Keys that the joins needed, with repetitions.
        miss_count: Those of them that the mirror did not cover.
        key_count: Distinct keys that were sent to a shard, primary keys included.
    """

    probe_count: int = 0
    miss_count: int = 0
    key_count: int = 0
    row_count: int = 0
    query_count: int = 0
    source_byte_count: int = 0
    seconds: float = 0.0

    def __add__(self, other: "LookupTotals") -> "LookupTotals":
        pairs = zip(msgspec.structs.astuple(self), msgspec.structs.astuple(other), strict=True)
        return LookupTotals(*(left + right for left, right in pairs))


class AccessReport(msgspec.Struct, frozen=True):
    """The path of the mirror of `table`, and what the batches of the last `window_seconds` did.

    Attributes:
        batch_counts: By what a batch needed: `local` rows only, a `lookup`, or a page of a `scan`.
        estimated_byte_count: What the cost model expects for `lookups.source_byte_count`.
        warnings: Why the mirror stays above `max_mirror_bytes`, or why its source is held back.
    """

    table: str
    path: AccessPath
    reason: str
    row_count: int
    byte_count: int
    window_seconds: float
    batch_counts: dict[str, int]
    lookups: LookupTotals
    estimated_byte_count: int
    warnings: tuple[str, ...] = ()
