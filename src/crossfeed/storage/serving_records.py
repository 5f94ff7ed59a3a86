"""The metadata records of sharded serving. The coordinator writes all but the upper bounds.

| Key | Value |
|---|---|
| `serving/ceilings` | `VersionRanks` that no gateway with a copy of all rows has gone beyond |
| `serving/filters` | Each user's last row filters, and the builds that they apply to |
| `serving/directory` | `ServingDirectory` |
| `serving/views/NAME` | The newest `ViewRecord` of the view that a query node of every shard has applied |
| `serving/groups/GROUP` | The same for a shared group, as a `ServedGroup`. The newest build counts |
"""

from collections.abc import Mapping
from typing import NamedTuple

import msgspec

from crossfeed.model.addresses import Address
from crossfeed.storage.metadata_store import Entry
from crossfeed.storage.packed_records import PackedRecords
from crossfeed.storage.records import ViewRecord

SERVING_PREFIX = "serving/"
DIRECTORY_KEY = f"{SERVING_PREFIX}directory"
SERVED_RECORD_PREFIX = f"{SERVING_PREFIX}views/"
SERVED_GROUP_PREFIX = f"{SERVING_PREFIX}groups/"
ROW_FILTERS_KEY = f"{SERVING_PREFIX}filters"
UPPER_BOUNDS_KEY = f"{SERVING_PREFIX}ceilings"

VersionRanks = dict[str, tuple[int, int]]
"""A build and a version, by view name."""


def get_served_key(view_name: str) -> str:
    return SERVED_RECORD_PREFIX + view_name


class ServedGroup(msgspec.Struct, frozen=True):
    """`epoch` is the coordinator that owns the record. `records` has one for each view name."""

    epoch: int
    records: PackedRecords


def get_served_rank(record: ViewRecord) -> tuple[int, int, int, int]:
    """Order the records of one view name."""
    return (record.build, record.version or 0, record.manifest.sequence, record.group_version)


def decode_served_records(entries: Mapping[str, Entry]) -> dict[str, ViewRecord]:
    """Return the newest record of each view name among `entries`, which are by key."""
    records: list[ViewRecord] = []
    for key, entry in entries.items():
        if key.startswith(SERVED_RECORD_PREFIX):
            records.append(msgspec.msgpack.decode(entry.value, type=ViewRecord))
        elif key.startswith(SERVED_GROUP_PREFIX):
            records += msgspec.msgpack.decode(entry.value, type=ServedGroup).records.unpack()
    return {record.name: record for record in sorted(records, key=get_served_rank)}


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
        unbuilt_views: By view name, why it has no build.
        last_dropped_builds: As in the `Catalog`, for the names in `view_names`.
    """

    epoch: int
    view_names: dict[int, str]
    nodes: tuple[QueryNodeEntry, ...]
    problems: dict[str, str]
    unbuilt_views: dict[str, str] = {}
    last_dropped_builds: dict[str, int] = {}
