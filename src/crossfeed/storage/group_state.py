"""The committed state of a group. Only exceptions have a phase, so a healthy group stores little."""

import msgspec

from crossfeed.model.positions import LogOffset
from crossfeed.storage.manifest import ManifestRef
from crossfeed.storage.records import Cursor, ShardId


class Loading(msgspec.Struct, frozen=True, tag=True):
    """The shard's first chunks are being applied."""

    chunk_count: int = 0


class Replaying(msgspec.Struct, frozen=True, tag=True):
    """The rows follow the log from their own `cursor`, and are exact from `exact_from` on."""

    cursor: Cursor
    exact_from: LogOffset


class Held(msgspec.Struct, frozen=True, tag=True):
    """The table has no valid contents at the end of the log. `exact_from` is as in `Replaying`."""

    cursor: Cursor
    exact_from: LogOffset
    cause: str


class Repairing(msgspec.Struct, frozen=True, tag=True):
    """Capture compares the table with the rows in `manifest`, which are kept meanwhile."""

    number: int
    manifest: ManifestRef
    cause: str


MirrorPhase = Loading | Replaying | Held | Repairing
MirrorShard = tuple[str, ShardId]
"""A mirror's name, and one of its table's shards."""


class Building(msgspec.Struct, frozen=True, tag=True):
    """The view has no version yet."""


class Live(msgspec.Struct, frozen=True, tag=True):
    """Readers get the group's manifest and cursors, as the group's version plus `version_offset`."""

    version_offset: int


class Frozen(msgspec.Struct, frozen=True, tag=True):
    """Readers stay at the view's last version, while its operators go on with the group."""

    version: int
    manifest: ManifestRef
    cursors: tuple[Cursor, ...]


OutputPhase = Building | Live | Frozen


class GroupState(msgspec.Struct, frozen=True):
    """A mirror's shard that is not in `mirror_phases` is *live*: exact, and at the group's cursor.

    Attributes:
        cursors: A shard has none until one of its mirrors has been loaded.
        fills: By the name of each stage that is being filled, its watermark.
        outputs: By build.
        repair_count: The number of the last repair that was requested.
    """

    version: int = 0
    manifest: ManifestRef = ManifestRef()
    cursors: dict[ShardId, Cursor] = {}
    mirror_phases: dict[MirrorShard, MirrorPhase] = {}
    fills: dict[str, int] = {}
    outputs: dict[int, OutputPhase] = {}
    repair_count: int = 0
