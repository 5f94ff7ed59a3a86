"""The metadata records of sharded serving. The coordinator writes all but the upper bounds.

| Key | Value |
|---|---|
| `serving/ceilings` | `VersionRanks` that no gateway with a copy of all rows has gone beyond |
| `serving/directory` | `ServingDirectory` |
| `serving/views/NAME` | The newest `ViewRecord` of the view that a query node of every shard has applied |
"""

from typing import NamedTuple

import msgspec

from crossfeed.model.addresses import Address

SERVING_PREFIX = "serving/"
DIRECTORY_KEY = f"{SERVING_PREFIX}directory"
SERVED_RECORD_PREFIX = f"{SERVING_PREFIX}views/"
UPPER_BOUNDS_KEY = f"{SERVING_PREFIX}ceilings"

VersionRanks = dict[str, tuple[int, int]]
"""A build and a version, by view name."""


def get_served_key(view_name: str) -> str:
    return SERVED_RECORD_PREFIX + view_name


class QueryShard(NamedTuple):
    """The range `shard_index` of `split_partitions(shard_count)`, in every view."""

    shard_index: int
    shard_count: int

    def __str__(self) -> str:
        return f"shard {self.shard_index} of {self.shard_count}"


class QueryNodeEntry(NamedTuple):
    address: Address
    shard: QueryShard


class ServingDirectory(msgspec.Struct, frozen=True):
    """The views and the query nodes.

    Attributes:
        epoch: The coordinator that owns the record.
        view_names: By build.
        problems: By view name, why the query nodes cannot serve its newest version.
    """

    epoch: int
    view_names: dict[int, str]
    nodes: tuple[QueryNodeEntry, ...]
    problems: dict[str, str]
