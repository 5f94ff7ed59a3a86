"""The records in the metadata store, and their keys.

| Key | Value | Writer |
|---|---|---|
| `pipeline` | `PipelineRecord` | The first process to start |
| `views/catalog` | `Catalog` | The coordinator |
| `views/builds/GROUP` | `GroupRecord`, which may be packed, or a `ViewRecord` of format 2 | The coordinator |
| `captures/SOURCE/SHARD` | `CaptureRecord` | That shard's capture |
| `exports/DIGEST` | `ExportRecord` | The exporter |
| `status` | `PipelineStatus`, compressed | The active coordinator's monitoring |
| `leases/coordinator-fence` | The epoch that may write | The coordinator |
| `leases/ROLE` | `LeaseRecord` | The role's active process |
| `leases/ROLE-standby` | `StandbyRecord` | The role's standbys |
"""

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any

import msgspec
from msgspec.structs import replace

from crossfeed.model.addresses import Address
from crossfeed.model.positions import Checkpoint, LogOffset, Position
from crossfeed.model.repairs import RepairSummary
from crossfeed.model.schema import TableSchema
from crossfeed.storage.build_records import CAPTURE_RECORD_PREFIX as CAPTURE_RECORD_PREFIX
from crossfeed.storage.build_records import Catalog as Catalog
from crossfeed.storage.build_records import Cursor as Cursor
from crossfeed.storage.build_records import InitialCopy as InitialCopy
from crossfeed.storage.build_records import MirrorSize as MirrorSize
from crossfeed.storage.build_records import OriginBuild as OriginBuild
from crossfeed.storage.build_records import PartialMirror as PartialMirror
from crossfeed.storage.build_records import ShardId as ShardId
from crossfeed.storage.build_records import ViewDefinition as ViewDefinition
from crossfeed.storage.build_records import ViewRecord as ViewRecord
from crossfeed.storage.build_records import list_shards as list_shards
from crossfeed.storage.group_record import GroupRecord
from crossfeed.storage.metadata_store import ABSENT, MetadataStore
from crossfeed.storage.owned_record import read_record
from crossfeed.storage.packed_records import PackedGroupRecord
from crossfeed.storage.segments import Stream

FORMAT_VERSION = 3
"""The version of all records and objects, including the hash of keys."""

PIPELINE_KEY = "pipeline"
VIEWS_PREFIX = "views/"
CATALOG_KEY = "views/catalog"
VIEW_RECORD_PREFIX = "views/builds/"


def get_view_key(group: int) -> str:
    """Return the key of a group's record, which is also the prefix of its objects."""
    return f"{VIEW_RECORD_PREFIX}{group}"


class LeaseRecord(msgspec.Struct, frozen=True):
    """The active process of a role. `epoch` rises with each holder, and `renewal_count` while it lives.

    Attributes:
        slow_delays: The results of the holder's last probes, for as long as they are slow.
        move_count: How often in a row the lease has left a slow holder.
    """

    epoch: int
    holder_id: str
    address: Address | None
    renewal_count: int = 0
    is_released: bool = False
    is_offered: bool = False
    slow_delays: tuple[float, ...] = ()
    move_count: int = 0


class StandbyRecord(msgspec.Struct, frozen=True):
    """A process that waits for the lease of the holder with `holder_epoch`."""

    holder_epoch: int
    address: Address | None


class PipelineRecord(msgspec.Struct, frozen=True):
    """`migration_step_index` is the pending step, while the storage is migrated to `format_version`."""

    format_version: int
    pipeline_id: str
    storage_url: str
    extra_bucket_urls: list[str] = []
    migration_step_index: int | None = None

    @property
    def needs_migration(self) -> bool:
        return self.format_version < FORMAT_VERSION or self.migration_step_index is not None


class HistoryRecord(msgspec.Struct, frozen=True, order=True):
    """Counts the commits.

    Attributes:
        first_epoch: The one at which the records were last restored from the objects, or 0.
        epoch: That of the coordinator.
        sequence: 0 until a recovery has finished.
    """

    era: int = 0
    first_epoch: int = 0
    epoch: int = 0
    sequence: int = 0

    @property
    def is_recovering(self) -> bool:
        return (self.era > 0 or self.first_epoch > 0) and self.sequence == 0

    def increment_sequence(self) -> "HistoryRecord":
        return replace(self, sequence=self.sequence + 1)


class Backfill(msgspec.Struct, frozen=True):
    """One scan of a table, shared by the `builds` that started together.

    Attributes:
        start: The checkpoint from which the log must be replayed, which is just before `start_sequence`.
        stream: Object 0 holds the chunk descriptors, and the following ones are the chunks.
        chunk_count: None until the scan has been planned or, unless it `is_resumable`, until it is stored.
        exact_from: Where the replayed table becomes exact. None until that is known.
        repair_number: If not 0, the chunks are the differences between one build's mirror and the table.
            The repairs of several builds may share one `stream`.
    """

    table: TableSchema
    builds: tuple[int, ...]
    start: Checkpoint
    start_sequence: int
    stream: Stream
    chunk_count: int | None = None
    row_count: int = 0
    exact_from: LogOffset | None = None
    repair_number: int = 0

    @property
    def stored_chunk_count(self) -> int:
        return max(self.stream.next_sequence - 1, 0)

    @property
    def is_stored(self) -> bool:
        return self.stored_chunk_count == self.chunk_count

    @property
    def is_resumable(self) -> bool:
        """A comparison and a keyless table's snapshot end with their session, and then start again."""
        return bool(self.table.primary_key) and not self.repair_number

    def list_chunk_names(self) -> list[str]:
        if not (self.is_resumable or self.is_stored):
            return []
        return [self.stream.get_name(sequence) for sequence in range(1, self.stream.next_sequence)]

    def list_object_names(self) -> list[str]:
        """Return the chunks, and the descriptors if the scan must go on."""
        needs_descriptors = self.is_resumable and self.chunk_count is not None and not self.is_stored
        return self.list_chunk_names() + ([self.stream.get_name(0)] if needs_descriptors else [])

    def matches(self, build: int, table_name: str, repair_number: int) -> bool:
        return build in self.builds and (self.table.name, self.repair_number) == (table_name, repair_number)


class TableGap(msgspec.Struct, frozen=True):
    """The log has all changes to a table only from `offset` on."""

    offset: LogOffset
    cause: str


class LogCoverage(msgspec.Struct, frozen=True):
    """What a log is captured for.

    Attributes:
        digest: Of the tables and the builds of the last session.
        history: That of the metadata store when `digest` changed, after that session's catalog was applied.
    """

    digest: str
    table_names: tuple[str, ...]
    history: HistoryRecord


class CaptureRecord(msgspec.Struct, frozen=True):
    """The durable state of one shard's capture. The source is acknowledged only up to `checkpoint`.

    Attributes:
        writer: Rises with every session.
        log: Segments, the last of which ends at or before `checkpoint` with no change in between.
        state: The connector's state updates, from its last snapshot.
        first_generation: The log is continuous from here. It does not continue any earlier generation.
        gap_cause: Why the log before `first_generation` was abandoned.
        source_type: The connector that wrote `checkpoint` and `state`.
        table_gaps: By table name, its last gap.
        table_errors: By table name, why it has no valid contents at `checkpoint`.
        corrected_offsets: By table name, where its last error ended. A version must not stop before that.
        locations: The `SourceIdentity.locations` to which the URL led at the last start of a session.
        database_id: The `SourceIdentity.database_id` of the last session that opened.
        url_digest: Of that session's URL, without its credentials.
        url_digests: Short ones of the URLs of all shards, in the last session that reached a checkpoint.
        awaited_shards: Their captures must compare their servers with `locations` before a new log starts.
        compared_locations: Those of the shards that awaited this one before `locations` were fetched.
        unknown_lag_cause: See `Cursor`.
        last_offsets: By `database_id`, the `collect_last_offsets` of the last new log or edit of the URL.
        previous_url_digests: The URLs whose slots the active capture has yet to release, for its successor.
        coverage: None until a session of release 0.5 has started.
    """

    writer: int
    log: Stream
    state: Stream
    checkpoint: Checkpoint | None = None
    complete_at: float = 0.0
    backfills: tuple[Backfill, ...] = ()
    first_generation: int = 1
    gap_cause: str = ""
    source_type: str = ""
    table_gaps: dict[str, TableGap] = {}
    table_errors: dict[str, str] = {}
    corrected_offsets: dict[str, LogOffset] = {}
    locations: frozenset[str] = frozenset()
    database_id: str = ""
    url_digest: str = ""
    url_digests: tuple[int, ...] = ()
    unknown_lag_cause: str = ""
    awaited_shards: frozenset[int] = frozenset()
    compared_locations: frozenset[str] = frozenset()
    last_repair: RepairSummary | None = None
    last_offsets: dict[str, int] = {}
    previous_url_digests: frozenset[str] = frozenset()
    coverage: LogCoverage | None = None

    def collect_last_offsets(self) -> dict[str, int]:
        """Return, by `database_id`, an offset that no slot of this pipeline has been advanced beyond."""
        if not (self.checkpoint and self.database_id):
            return self.last_offsets
        offset = max(self.checkpoint.position.offset, self.last_offsets.get(self.database_id, 0))
        return self.last_offsets | {self.database_id: offset}

    def find_backfill(self, build: int, table_name: str, repair_number: int = 0) -> Backfill | None:
        return next((item for item in self.backfills if item.matches(build, table_name, repair_number)), None)

    def get_complete_at(self, sequence: int, position: Position) -> float:
        """Return the `complete_at` of a cursor at the end of the log, and 0 for an earlier one."""
        is_at_end = (
            self.checkpoint is not None
            and position.log_offset >= self.checkpoint.position.log_offset
            and sequence >= self.log.next_sequence
        )
        return self.complete_at if is_at_end else 0.0


_MAX_DESCRIBED_BUILD_COUNT = 10_000
_described_builds: dict[int, tuple[GroupRecord, ViewDefinition, ViewRecord]] = {}


def _describe_build(group: GroupRecord, definition: ViewDefinition) -> ViewRecord:
    """Each transaction of a gateway reads a snapshot, in which most records are the objects of the last."""
    known = _described_builds.get(definition.build)
    if known is None or known[0] is not group or known[1] is not definition:
        if len(_described_builds) >= _MAX_DESCRIBED_BUILD_COUNT:
            _described_builds.clear()
        known = _described_builds[definition.build] = (group, definition, group.describe_build(definition))
    return known[2]


@dataclass(frozen=True)
class ViewSnapshot:
    """The catalog and the records, as they were at one moment.

    Attributes:
        records: By the build of each view.
        record_revisions: By group.
        mirror_records: By the build of each shared mirror.
    """

    catalog: Catalog
    records: dict[int, ViewRecord]
    catalog_revision: int = ABSENT
    record_revisions: dict[int, int] = field(default_factory=dict)
    mirror_records: dict[int, ViewRecord] = field(default_factory=dict)
    groups: dict[int, GroupRecord] = field(default_factory=dict)

    @staticmethod
    def from_groups(catalog: Catalog, groups: dict[int, GroupRecord]) -> "ViewSnapshot":
        def describe_builds(definitions: Iterable[ViewDefinition]) -> dict[int, ViewRecord]:
            return {
                item.build: _describe_build(group, item)
                for item in definitions
                if (group := groups.get(item.group)) and group.has_build(item.build)
            }

        records, mirror_records = map(describe_builds, (catalog.definitions, catalog.shared_mirrors))
        return ViewSnapshot(catalog, records, mirror_records=mirror_records, groups=groups)

    def get_record(self, build: int) -> ViewRecord | None:
        return self.records.get(build) or self.mirror_records.get(build)

    def is_published(self, build: int) -> bool:
        return (record := self.get_record(build)) is not None and record.version is not None

    def select_mirror_sets(self) -> "ViewSnapshot":
        """Return the snapshot for capture, with the builds that have own mirrors in place of the views."""
        definitions = tuple(item for item in self.catalog.list_builds() if not item.imports)
        records = {
            build: group.describe_mirror_set(build)
            for group in self.groups.values()
            for build in group.mirror_sets
        }
        catalog = replace(self.catalog, definitions=definitions, shared_mirrors=())
        return ViewSnapshot(catalog, records, self.catalog_revision, self.record_revisions)

    def find_oldest_lookup_offset(self, shard_id: ShardId) -> LogOffset | None:
        """Return a lower bound on the positions of all later lookups, or None if no build needs any."""
        offsets = [
            record.get_lookup_positions([shard_id])[0].log_offset
            for definition in self.catalog.definitions
            if not definition.is_frozen and (record := self.records.get(definition.build))
            for mirror in definition.get_captured_mirrors(shard_id)
            if record.needs_lookups(mirror)
        ]
        return min(offsets, default=None)

    def list_uncopied_mirrors(self, definition: ViewDefinition) -> list[str]:
        """Return the mirrors of `definition` that have yet to be copied from their origin builds."""
        record = self.get_record(definition.build)
        if definition.is_frozen or (record and record.cursors):
            return []
        return [name for name in definition.origin_builds if not (record and name in record.initial_copies)]


def is_migration_pending(metadata: MetadataStore) -> bool:
    record = read_record(metadata, PIPELINE_KEY, PipelineRecord)
    return record is not None and record.needs_migration


def read_capture_records(metadata: MetadataStore) -> dict[ShardId, CaptureRecord]:
    """Only the records that have changed since the last call are transferred and decoded."""
    return {
        ShardId(source, int(shard)): entry.value
        for key, entry in metadata.get_decoded_prefix(CAPTURE_RECORD_PREFIX, _decode_capture_record).items()
        for _, source, shard in [key.split("/")]
    }


def read_log_ends(metadata: MetadataStore) -> dict[ShardId, LogOffset]:
    """Return, for each shard, an offset that no committed version is beyond, and that its log will reach."""
    return {
        shard_id: item.checkpoint.position.log_offset if item.checkpoint else (item.first_generation, 0)
        for shard_id, item in read_capture_records(metadata).items()
    }


def _decode_capture_record(key: str, value: bytes) -> CaptureRecord:
    return msgspec.msgpack.decode(value, type=CaptureRecord)


def read_catalog(metadata: MetadataStore) -> Catalog:
    """The catalog is transferred and decoded only if it has changed since the last call."""
    entry = metadata.get_decoded_prefix(CATALOG_KEY, _decode_view_entry).get(CATALOG_KEY)
    return entry.value if entry else Catalog()


def read_view_snapshot(metadata: MetadataStore) -> ViewSnapshot:
    """Only the records that have changed since the last call are transferred and decoded."""
    entries = dict(metadata.get_decoded_prefix(VIEWS_PREFIX, _decode_view_entry))
    catalog, catalog_revision = entries.pop(CATALOG_KEY, (Catalog(), ABSENT))
    old_records = {item.build: item for item, _ in entries.values() if isinstance(item, ViewRecord)}
    old_records |= _fill_missing_times(metadata, old_records.values())
    groups = {item.group: item for item, _ in entries.values() if isinstance(item, GroupRecord)}
    views = ViewSnapshot.from_groups(catalog, groups)
    return ViewSnapshot(
        catalog,
        views.records | old_records,
        catalog_revision,
        {item.group: revision for item, revision in entries.values()},
        views.mirror_records,
        groups | {build: GroupRecord.from_view_record(item) for build, item in old_records.items()},
    )


def _fill_missing_times(metadata: MetadataStore, records: Iterable[ViewRecord]) -> dict[int, ViewRecord]:
    """Return, by build, the published records that lack a `complete_at`, with the times of their captures.

    Formats 1 and 2 store 0 in a view's first version, which stays its last while the sources are idle.
    """
    incomplete = [
        record
        for record in records
        if record.version is not None and not all(cursor.complete_at for cursor in record.cursors)
    ]
    captures = read_capture_records(metadata) if incomplete else {}

    def fill_time(cursor: Cursor) -> Cursor:
        if cursor.complete_at or (capture := captures.get(cursor.shard_id)) is None:
            return cursor
        complete_at = capture.get_complete_at(cursor.sequence, cursor.position)
        return replace(cursor, complete_at=complete_at)

    return {
        record.build: replace(record, cursors=tuple(map(fill_time, record.cursors))) for record in incomplete
    }


class _TaggedRecord(msgspec.Struct):
    type: str = ""


def _decode_view_entry(key: str, value: bytes) -> Any:
    if key == CATALOG_KEY:
        return msgspec.msgpack.decode(value, type=Catalog)
    tag = msgspec.msgpack.decode(value, type=_TaggedRecord).type
    if tag == PackedGroupRecord.__name__:
        return msgspec.msgpack.decode(value, type=PackedGroupRecord).unpack()
    return msgspec.msgpack.decode(value, type=GroupRecord if tag == GroupRecord.__name__ else ViewRecord)
