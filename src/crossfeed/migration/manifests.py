"""How a step of the migration replaces the layers of a build."""

from collections.abc import Sequence
from uuid import uuid4

from crossfeed.cluster.transport.messages import Attempt
from crossfeed.storage.layers import Layer
from crossfeed.storage.manifest import Manifest, ManifestRef
from crossfeed.storage.object_store import ObjectStore
from crossfeed.storage.records import ViewRecord


def create_name_prefix(record: ViewRecord) -> str:
    """The next coordinator has a later epoch, and so collects the objects that no manifest has."""
    return Attempt(record.epoch, 0).get_object_name(record.build, f"migrated-{uuid4().hex}")


def write_unrelated_manifest(
    store: ObjectStore, previous: ManifestRef, name_prefix: str, layers: Sequence[Layer]
) -> ManifestRef:
    """The result's parent does not exist, so whoever follows `previous` reads all rows again."""
    parent = Manifest(ManifestRef(previous.sequence, f"{name_prefix}-parent"), tuple(layers), ())
    return parent.replace_layers(store, f"{name_prefix}-manifest", 0, 0, ()).head
