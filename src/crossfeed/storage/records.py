"""The records in the metadata store, and their keys.

| Key | Value | Writer |
|---|---|---|
| `pipeline` | `PipelineRecord` | The first process to start |
| `views/catalog` | `Catalog` | The coordinator |
| `views/builds/BUILD` | `ViewRecord` | The coordinator |
| `captures/SOURCE/SHARD` | `CaptureRecord` | That shard's capture |
| `exports/DIGEST` | `ExportRecord` | The exporter |
| `status` | `PipelineStatus`, compressed | The active coordinator's monitoring |
| `leases/coordinator-fence` | The epoch that may write | The coordinator |
| `leases/ROLE` | `LeaseRecord` | The role's active process |
| `leases/ROLE-standby` | `StandbyRecord` | The role's standbys |
"""

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import msgspec

from crossfeed.model.access import AccessEstimate, AccessPath
from crossfeed.model.addresses import Address
from crossfeed.model.hot_keys import HotKeys
from crossfeed.model.plan import Mirror, Plan
from crossfeed.model.position_scopes import PositionScopes
from crossfeed.model.positions import Checkpoint, LogOffset, Position
from crossfeed.model.repairs import RepairSummary
from crossfeed.model.row_errors import NO_ERRORS, ViewErrors
from crossfeed.model.schema import Column, TableSchema
from crossfeed.model.stored_view import StoredView
from crossfeed.storage.definition_records import AppliedDefinitions
from crossfeed.storage.manifest import ManifestRef
from crossfeed.storage.metadata_store import ABSENT, MetadataStore
from crossfeed.storage.owned_record import read_record
from crossfeed.storage.segments import Stream

FORMAT_VERSION = 2
"""The version of all records and objects, including the hash of keys."""

PIPELINE_KEY = "pipeline"
VIEWS_PREFIX = "views/"
CATALOG_KEY = "views/catalog"
VIEW_RECORD_PREFIX = "views/builds/"
CAPTURE_RECORD_PREFIX = "captures/"


class ShardId(NamedTuple):
    source: str
    shard: int

    @property
    def key(self) -> str:
        """The key of the shard's `CaptureRecord`, and the prefix of its objects."""
        return f"{CAPTURE_RECORD_PREFIX}{self.source}/{self.shard}"


def list_shards(mirror: Mirror) -> list[ShardId]:
    return [ShardId(mirror.table.source, shard) for shard in range(mirror.shard_count)]


def get_view_key(build: int) -> str:
    """Return the key of a build's `ViewRecord`, which is also the prefix of its objects."""
    return f"{VIEW_RECORD_PREFIX}{build}"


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


class OriginBuild(msgspec.Struct, frozen=True):
    """A published build whose mirror of a table supplies a new build with the keys and with `columns`."""

    build: int
    columns: tuple[str, ...]


class ViewDefinition(msgspec.Struct, frozen=True):
    """One build of a view. Editing a view makes a new build, which replaces the old one once it is ready.

    Attributes:
        build: Unique in the pipeline, and greater than that of every earlier build.
        sql_digest: Covers the view's SQL and that of the views it reads.
        table_digests: For each mirror in the plan's order, a digest of each column's configuration.
        table_references: By mirror name, the identifiers by which the SQL names the table in its source.
        origin_builds: By mirror name. A mirror with no origin builds is scanned from its source.
        invalid_mirrors: The mirrors whose table has another schema or configuration now. They are not
            captured any more, and the build is *frozen*: it can be read but not updated.
        is_outdated: The plan must be replaced, as after an enum gains a value. The build runs until then.
        planner_version: The `PLANNER_VERSION` of the release that made `plan`.
        planning_error: Why a frozen build has no successor.
        is_removed: The configuration does not need the build. It stays only as an origin build.
        estimates: By mirror name.
        planned_columns: By table label, the names of all columns that the table had when it was planned.
        position_scopes: None until the build is in a reconciled catalog.
    """

    name: str
    build: int
    sql_digest: str
    table_digests: tuple[dict[str, str], ...]
    plan: Plan
    table_references: dict[str, tuple[str, ...]] = {}
    origin_builds: dict[str, tuple[OriginBuild, ...]] = msgspec.field(default={}, name="donors")
    invalid_mirrors: frozenset[str] = frozenset()
    freeze_cause: str = ""
    planning_error: str = ""
    is_removed: bool = False
    estimates: dict[str, AccessEstimate] = {}
    is_outdated: bool = False
    planned_columns: dict[str, tuple[str, ...]] = {}
    planner_version: int = 0
    position_scopes: PositionScopes | None = None

    @property
    def is_frozen(self) -> bool:
        return bool(self.invalid_mirrors)

    def get_tables_by_shard(self) -> dict[ShardId, list[TableSchema]]:
        tables: dict[ShardId, list[TableSchema]] = {}
        for mirror in self.plan.mirrors:
            for shard_id in list_shards(mirror):
                tables.setdefault(shard_id, []).append(mirror.table)
        return tables

    def get_captured_mirrors(self, shard_id: ShardId) -> list[Mirror]:
        return [
            mirror
            for mirror in self.plan.mirrors
            if mirror.table.source == shard_id.source
            and shard_id.shard < mirror.shard_count
            and mirror.name not in self.invalid_mirrors
        ]

    def find_mirror(self, table: TableSchema) -> Mirror | None:
        return next((mirror for mirror in self.plan.mirrors if mirror.table.label == table.label), None)

    def get_estimate(self, mirror: Mirror) -> AccessEstimate:
        return self.estimates.get(mirror.name, AccessEstimate())

    def get_scanned_table(self, mirror: Mirror) -> TableSchema | None:
        """Return the key and the columns that no origin build supplies, or None if there is no scan."""
        if mirror.name not in self.origin_builds:
            return None if self.get_estimate(mirror).path == "lookup" else mirror.table
        copied = {name for origin in self.origin_builds[mirror.name] for name in origin.columns}
        missing = set(mirror.table.value_names).difference(copied, mirror.table.key_names)
        return mirror.table.select_columns(missing) if missing else None

    def has_single_origin(self, mirror: Mirror) -> bool:
        """Return whether one origin build supplies all of `mirror`, which then needs no backfill."""
        return len(self.origin_builds.get(mirror.name, ())) == 1 and self.get_scanned_table(mirror) is None


class Catalog(msgspec.Struct, frozen=True):
    """The builds of all views, oldest first, and the `applied` definitions from which they were planned.

    `applied` is None in a new pipeline, and in one of format 1 until a coordinator has supplied it.
    `reloaded_views` were dropped to be loaded from their sources, so their next builds get no origin builds.
    `position_scopes` are, by view name or by the key of an export, those of its last build. They outlast it.
    """

    definitions: tuple[ViewDefinition, ...] = ()
    next_build: int = 1
    applied: AppliedDefinitions | None = None
    reloaded_views: tuple[str, ...] = ()
    position_scopes: dict[str, PositionScopes] = {}


class Cursor(msgspec.Struct, frozen=True):
    """How far a view has read one shard's log.

    Attributes:
        sequence: The first segment that the view does not include.
        text: The position as `crossfeed.positions` shows it.
        complete_at: A Unix time such that `position` includes every commit made before it.
        unknown_lag_cause: If not empty, why `complete_at` holds only for the server that capture follows.
    """

    shard_id: ShardId
    sequence: int
    position: Position
    text: str
    complete_at: float
    unknown_lag_cause: str = ""


class InitialCopy(msgspec.Struct, frozen=True):
    """The first rows of a mirror, copied from its origin builds into segments whose parts are named by shard.

    Attributes:
        segment_counts: How many segments were written for each partition range.
        cursors: By shard, where the replay of the log begins. Empty if it begins at the start of the
            mirror's backfill. Generation 0 means that no log continues the rows, so they need repair.
    """

    name_prefix: str
    segment_counts: tuple[int, ...]
    cursors: tuple[Cursor, ...]

    def list_segment_names(self) -> list[str]:
        return [
            f"{self.name_prefix}-{range_index}-{index}"
            for range_index, count in enumerate(self.segment_counts)
            for index in range(count)
        ]


class PartialMirror(msgspec.Struct, frozen=True):
    """The state of a mirror that lacks rows which cannot join.

    Attributes:
        needs_lookups: False if the log has every row that begins to join in full.
        peak_row_count: The most rows that the mirror has had when it began or abandoned a move.
        spent_cost: Of the lookups on this path since the view was published, in dollars.
        next_path: The path to which the mirror is moving.
        page_tokens: During a move to a wider path, the next page of each shard that has one.
    """

    path: AccessPath
    needs_lookups: bool
    peak_row_count: int = 0
    spent_cost: float = 0.0
    next_path: AccessPath | None = None
    page_tokens: dict[int, bytes] = {}


class MirrorSize(NamedTuple):
    """`byte_count` is the size of the rows as Arrow columns."""

    row_count: int = 0
    byte_count: int = 0


class ViewRecord(msgspec.Struct, frozen=True):
    """The committed state of one build. Writing it commits a version.

    Attributes:
        epoch: The coordinator that owns the record.
        version: None until the backfill is exact.
        loaded_chunk_counts: By `"MIRROR/SHARD"`, or `"MIRROR"` for an initial copy, while chunks are being
            loaded.
        cursors: Empty while chunks are being loaded.
        initial_copies: By mirror name, until the build is published.
        previewed_sequences: By `ShardId.key`, the end of the log that was applied early, with a chunk.
        repair_counts: By `ShardId.key`, the number of the last repair that was requested.
        repair_causes: By `ShardId.key`, for the repairs that are pending. While there is one, `manifest`
            stays as it is.
        repair_tables: By `ShardId.key`, the tables of the last repair, unless it covers all of them.
        partial_mirrors: By mirror name. The other mirrors are full.
        mirror_sizes: By mirror name.
        path_reasons: By mirror name, why it has left its first access path.
        lookup_positions: By `ShardId.key`, the position of the last lookups, until the build is published.
        hot_keys: By the name of a stage, the keys whose rows are spread over all partitions.
        unpublished: The newest state, if it has a blocking error. The other fields are then those of the last
            version without one, whose objects are kept.
        position_scopes: Those of the build's definition, for readers.
    """

    name: str
    build: int
    epoch: int
    stored_view: StoredView
    version: int | None = None
    manifest: ManifestRef = ManifestRef()
    next_row_id: int = 1
    loaded_chunk_counts: dict[str, int] = {}
    cursors: tuple[Cursor, ...] = ()
    initial_copies: dict[str, InitialCopy] = msgspec.field(default={}, name="seeds")
    previewed_sequences: dict[str, int] = {}
    repair_counts: dict[str, int] = {}
    repair_causes: dict[str, str] = {}
    repair_tables: dict[str, frozenset[str]] = {}
    partial_mirrors: dict[str, PartialMirror] = {}
    mirror_sizes: dict[str, MirrorSize] = {}
    path_reasons: dict[str, str] = {}
    lookup_positions: dict[str, Position] = {}
    hot_keys: dict[str, HotKeys] = {}
    errors: ViewErrors = NO_ERRORS
    unpublished: "ViewRecord | None" = None
    position_scopes: PositionScopes = {}

    @property
    def columns(self) -> tuple[Column, ...]:
        return self.stored_view.columns

    @property
    def latest(self) -> "ViewRecord":
        """The state from which the build goes on. Readers use the record itself."""
        return self.unpublished or self

    def advance(self, latest: "ViewRecord") -> "ViewRecord":
        """Return the record that commits `latest`. Readers stay at this one if that has a blocking error."""
        if latest.errors.blocking.count == 0 or latest.version is None:
            return latest
        return msgspec.structs.replace(self, epoch=latest.epoch, errors=NO_ERRORS, unpublished=latest)

    def describe_settled_error(self) -> str | None:
        """Describe the blocking error, unless the rows still await their load or a repair."""
        generations = [cursor.position.generation for cursor in self.cursors]
        is_loaded = min(generations, default=0) > 0 and not self.repair_causes
        return self.errors.describe_blocking() if is_loaded else None

    def is_in_first_load(self, shard_id: ShardId) -> bool:
        """Return whether the shard's tables that are not in repair still need their backfills and copies."""
        pending_count = int(shard_id.key in self.repair_causes)
        return self.version is None and self.repair_counts.get(shard_id.key, 0) == pending_count

    def is_in_repair(self, shard_id: ShardId, table_name: str) -> bool:
        names = self.repair_tables.get(shard_id.key)
        return shard_id.key in self.repair_causes and (names is None or table_name in names)

    def get_access_path(self, mirror: Mirror) -> AccessPath:
        return self.partial_mirrors[mirror.name].path if mirror.name in self.partial_mirrors else "mirror"

    def needs_lookups(self, mirror: Mirror) -> bool:
        return mirror.name in self.partial_mirrors and self.partial_mirrors[mirror.name].needs_lookups

    def get_lookup_positions(self, shard_ids: Iterable[ShardId]) -> list[Position]:
        """Return where lookups read. An unpublished build may be further behind than any history reaches."""
        positions = {cursor.shard_id.key: cursor.position for cursor in self.cursors} | self.lookup_positions
        return [positions.get(shard_id.key, Position(0, 0)) for shard_id in shard_ids]

    def get_cursor(self, shard_id: ShardId) -> Cursor:
        return next(cursor for cursor in self.cursors if cursor.shard_id == shard_id)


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

    def matches(self, build: int, table_name: str, repair_number: int) -> bool:
        return build in self.builds and (self.table.name, self.repair_number) == (table_name, repair_number)


class TableGap(msgspec.Struct, frozen=True):
    """The log has all changes to a table only from `offset` on."""

    offset: LogOffset
    cause: str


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


@dataclass(frozen=True)
class ViewSnapshot:
    """The catalog and the view records by build, as they were at one moment."""

    catalog: Catalog
    records: dict[int, ViewRecord]
    catalog_revision: int = ABSENT
    record_revisions: dict[int, int] = field(default_factory=dict)

    def is_published(self, build: int) -> bool:
        return build in self.records and self.records[build].version is not None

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
        record = self.records.get(definition.build)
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
    records = {record.build: record for record, _ in entries.values()}
    return ViewSnapshot(
        catalog,
        records | _fill_missing_times(metadata, records.values()),
        catalog_revision,
        {record.build: revision for record, revision in entries.values()},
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
        return msgspec.structs.replace(cursor, complete_at=complete_at)

    return {
        record.build: msgspec.structs.replace(record, cursors=tuple(map(fill_time, record.cursors)))
        for record in incomplete
    }


def _decode_view_entry(key: str, value: bytes) -> Any:
    return msgspec.msgpack.decode(value, type=Catalog if key == CATALOG_KEY else ViewRecord)
