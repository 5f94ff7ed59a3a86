"""How a step of the migration replaces the layers of a build."""

from collections.abc import Iterable, Sequence
from uuid import uuid4

from crossfeed.cluster.messages import Attempt
from crossfeed.model.partitions import PARTITION_COUNT, PartitionRange, split_partitions
from crossfeed.storage.layers import Layer
from crossfeed.storage.manifest import Manifest, ManifestRef
from crossfeed.storage.object_store import ObjectStore
from crossfeed.storage.records import ViewRecord


def create_name_prefix(record: ViewRecord) -> str:
    """The next coordinator has a later epoch, and so collects the objects that no manifest has."""
    return Attempt(record.epoch, 0).get_object_name(record.build, f"migrated-{uuid4().hex}")


def list_stored_ranges(
    piece_ranges: Iterable[PartitionRange], max_count: int = PARTITION_COUNT
) -> list[PartitionRange]:
    """Split all partitions into up to `max_count` ranges, as wide as the narrowest of `piece_ranges`."""
    width = min((item.end - item.start for item in piece_ranges), default=PARTITION_COUNT)
    return list(split_partitions(min(PARTITION_COUNT // width, max_count)))


def write_unrelated_manifest(
    store: ObjectStore, previous: ManifestRef, name_prefix: str, layers: Sequence[Layer]
) -> ManifestRef:
    """The result's parent does not exist, so whoever follows `previous` reads all rows again."""
    parent = Manifest(ManifestRef(previous.sequence, f"{name_prefix}-parent"), tuple(layers), ())
    return parent.replace_layers(store, f"{name_prefix}-manifest", 0, 0, ()).head
