"""How a capture compares its server with that of a shard which it cannot query.

A restart changes a server's locations, so those in another shard's record prove nothing by differing. The
requester stores its locations and the shard's index. That shard's capture reads them, then queries its own
server, and stores both. If the requester's server still has the same locations after that, it ran throughout,
and the two sets describe the same moment.
"""

from collections.abc import Mapping

import msgspec

from crossfeed.sources.base import Source
from crossfeed.storage.metadata_store import MetadataStore
from crossfeed.storage.records import CAPTURE_RECORD_PREFIX, CaptureRecord, ShardId


def read_other_records(source: Source, metadata: MetadataStore) -> dict[int, CaptureRecord]:
    """Return the records of the other shards in the configuration of `source`, by shard index."""
    name, shards = source.context.source_name, range(len(source.context.config.urls))
    entries = metadata.get_prefix(f"{CAPTURE_RECORD_PREFIX}{name}/") if len(shards) > 1 else {}
    return {
        shard: msgspec.msgpack.decode(entry.value, type=CaptureRecord)
        for shard in shards
        if shard != source.context.shard and (entry := entries.get(ShardId(name, shard).key))
    }


def find_requested_locations(source: Source, other_records: Mapping[int, CaptureRecord]) -> frozenset[str]:
    """Return the locations of the shards that wait for a comparison with the server of `source`."""
    return frozenset(
        location
        for other in other_records.values()
        if source.context.shard in other.awaited_shards
        for location in other.locations
    )
