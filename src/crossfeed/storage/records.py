"""The records in the metadata store, and their keys.

| Key | Value | Writer |
|---|---|---|
| `pipeline` | `PipelineRecord` | The first process to start |
| `views/catalog` | `Catalog` | The coordinator |
| `views/builds/GROUP` | `GroupRecord`, or a `ViewRecord` of format 2 | The coordinator |
| `captures/SOURCE/SHARD` | `CaptureRecord` | That shard's capture |
| `exports/DIGEST` | `ExportRecord` | The exporter |
| `status` | `PipelineStatus`, compressed | The active coordinator's monitoring |
| `leases/coordinator-fence` | The epoch that may write | The coordinator |
| `leases/ROLE` | `LeaseRecord` | The role's active process |
| `leases/ROLE-standby` | `StandbyRecord` | The role's standbys |
"""

from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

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

FORMAT_VERSION = 3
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


class OriginBuild(msgspec.Struct, frozen=True):
    """A published build whose mirror of a table supplies a new build with the keys and with `columns`."""

    build: int
    columns: tuple[str, ...]


class ViewDefinition(msgspec.Struct, frozen=True):
    """One build of a view. Editing a view makes a new build, which replaces the old one once it is ready.

    A view either has mirrors of its own, or *imports* all of them. A shared mirror is a build too, whose plan
    has that mirror and no stage. The own mirrors of one build are a *mirror set*, and have common cursors.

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
        shared_group: The number of the group, from the counter of builds. 0 if the build runs alone.
        group_name: The `group` of the view's configuration. Empty if it has none.
        imports: By mirror name, the build of that shared mirror.
        read_columns: By the name of an imported mirror, the columns that the view was planned with. For a
            shared mirror, those that are still captured, unless all are. The others hold arbitrary values.
        fill_builds: By the name of each stage that joined a running group by a fill, the build that added it.
        stored_view: That of `plan`, for readers. None in format 2, whose records have it.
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
    shared_group: int = 0
    group_name: str = ""
    imports: dict[str, int] = {}
    read_columns: dict[str, tuple[str, ...]] = {}
    fill_builds: dict[str, int] = {}
    stored_view: StoredView | None = None

    @property
    def group(self) -> int:
        return self.shared_group or self.build

    @property
    def is_shared_mirror(self) -> bool:
        return not self.plan.stages

    @property
    def mirror_sets(self) -> Collection[int]:
        """The builds whose own mirrors this one reads."""
        return self.imports.values() or (self.build,)

    @property
    def is_frozen(self) -> bool:
        return bool(self.invalid_mirrors)

    def get_tables_by_shard(self) -> dict[ShardId, list[TableSchema]]:
        tables: dict[ShardId, list[TableSchema]] = {}
        for mirror in self.plan.mirrors:
            for shard_id in list_shards(mirror):
                tables.setdefault(shard_id, []).append(mirror.table)
        return tables

    def list_read_mirrors(self) -> list[Mirror]:
        """Return the plan's mirrors with only their `read_columns`."""
        return [
            replace(mirror, table=mirror.table.select_columns(self.read_columns[mirror.name]))
            if mirror.name in self.read_columns
            else mirror
            for mirror in self.plan.mirrors
        ]

    def get_captured_mirrors(self, shard_id: ShardId) -> list[Mirror]:
        """Return the build's valid mirrors of the shard's tables, also imported ones."""
        return [
            mirror
            for mirror in self.list_read_mirrors()
            if mirror.table.source == shard_id.source
            and shard_id.shard < mirror.shard_count
            and mirror.name not in self.invalid_mirrors
        ]

    def find_mirror(self, table: TableSchema) -> Mirror | None:
        """Return the build's own mirror of `table`."""
        mirrors = () if self.imports else self.list_read_mirrors()
        return next((mirror for mirror in mirrors if mirror.table.label == table.label), None)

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
    `shared_mirrors` are the builds that views import.
    """

    definitions: tuple[ViewDefinition, ...] = ()
    next_build: int = 1
    applied: AppliedDefinitions | None = None
    reloaded_views: tuple[str, ...] = ()
    position_scopes: dict[str, PositionScopes] = {}
    shared_mirrors: tuple[ViewDefinition, ...] = ()

    def list_builds(self) -> list[ViewDefinition]:
        """Return the views and the shared mirrors, oldest first."""
        return sorted([*self.definitions, *self.shared_mirrors], key=lambda item: item.build)

    def replace_builds(self, builds: Collection[ViewDefinition]) -> "Catalog":
        return replace(
            self,
            definitions=tuple(item for item in builds if not item.is_shared_mirror),
            shared_mirrors=tuple(item for item in builds if item.is_shared_mirror),
        )

    def collect_groups(self) -> dict[int, dict[int, ViewDefinition]]:
        """Return the definitions by group and build, oldest first."""
        groups: dict[int, dict[int, ViewDefinition]] = {}
        for definition in self.list_builds():
            groups.setdefault(definition.group, {})[definition.build] = definition
        return groups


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


class ViewRecord(msgspec.Struct, frozen=True, omit_defaults=True):
    """The committed state of one build: a mirror set in a `GroupRecord`, or what `describe_build` derives.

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
        unpublished: The newest state, if the view is `Frozen`. `version`, `manifest` and `cursors` are then
            those of its last version, whose objects are kept.
        position_scopes: Those of the build's definition, for readers.
        shared_group: As in the definition, like `group_name`.
        group_version: Orders the records of a group's views. Those of one commit have the same.
        stale_cause: Why the view is `Frozen`.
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
    shared_group: int = 0
    group_name: str = ""
    group_version: int = 0
    stale_cause: str = ""

    @property
    def group(self) -> int:
        return self.shared_group or self.build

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
        return replace(self, epoch=latest.epoch, errors=NO_ERRORS, unpublished=latest)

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


NO_STORED_VIEW = StoredView.from_flat_relation("", 0, ())


class Building(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """The view has no version yet."""


class Live(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """Readers get the group's manifest and the mirrors' cursors, as its version plus `version_offset`."""

    version_offset: int


class Frozen(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """Readers stay at the view's last version, while its operators go on with the group."""

    version: int
    manifest: ManifestRef
    cursors: tuple[Cursor, ...]
    cause: str = ""


OutputPhase = Building | Live | Frozen


class GroupRecord(msgspec.Struct, frozen=True, tag=True):
    """The committed state of a group: one dataflow with one manifest. Writing it commits all of its views.

    Attributes:
        epoch: The coordinator that owns the record.
        version: Rises with each commit that moves a cursor or a phase.
        plan_revision: Rises whenever a build joins or leaves the dataflow.
        last_build: The newest build that has joined.
        hot_keys: By the name of a stage, the keys whose rows are spread over all partitions.
        fills: By the name of each stage that is being filled, its watermarks before and after the next step.
        mirror_sets: By build. One has version 1 from the end of its first load. It has a `manifest` only
            during a repair: that which capture compares.
        outputs: By the build of each view.
        errors: By build, for the views that have any.
    """

    group: int
    epoch: int
    version: int = 0
    manifest: ManifestRef = ManifestRef()
    next_row_id: int = 1
    plan_revision: int = 0
    last_build: int = 0
    hot_keys: dict[str, HotKeys] = {}
    fills: dict[str, tuple[int, int]] = {}
    mirror_sets: dict[int, ViewRecord] = {}
    outputs: dict[int, OutputPhase] = {}
    errors: dict[int, ViewErrors] = {}

    @staticmethod
    def from_view_record(record: ViewRecord) -> "GroupRecord":
        """Return the group of one view that a record of format 2 stands for."""
        latest, build = record.latest, record.build
        phase: OutputPhase = Building() if record.version is None else Live(0)
        if record.unpublished and record.version is not None:
            cause = latest.errors.describe_blocking() or ""
            phase = Frozen(record.version, record.manifest, record.cursors, cause)
        mirror_set = replace(
            latest,
            stored_view=NO_STORED_VIEW,
            version=latest.version and 1,
            manifest=latest.manifest if latest.repair_causes else ManifestRef(),
            next_row_id=1,
            hot_keys={},
            errors=NO_ERRORS,
            position_scopes={},
        )
        return GroupRecord(
            build,
            record.epoch,
            latest.version or 0,
            latest.manifest,
            latest.next_row_id,
            last_build=build,
            hot_keys=latest.hot_keys,
            mirror_sets={build: mirror_set},
            outputs={build: phase},
            errors={build: latest.errors} if latest.errors != NO_ERRORS else {},
        )

    def has_build(self, build: int) -> bool:
        return build in self.outputs or build in self.mirror_sets

    def list_kept_manifests(self) -> set[ManifestRef]:
        """Return the earlier manifests that new readers and repairs still need."""
        manifests = {item.manifest for item in self.outputs.values() if isinstance(item, Frozen)}
        manifests |= {item.manifest for item in self.mirror_sets.values() if item.repair_causes}
        return manifests - {self.manifest}

    def describe_mirror_set(self, build: int) -> ViewRecord:
        """Return the mirror set with a manifest that has its rows."""
        record = self.mirror_sets[build]
        return record if record.repair_causes else replace(record, manifest=self.manifest)

    def list_cursors(self, definition: ViewDefinition) -> tuple[Cursor, ...]:
        """Return the build's cursor in each shard, or none while one of its mirror sets is loading chunks.

        Where the cursors of its sets differ, the result has the lowest.
        """
        sets = [self.mirror_sets[build] for build in definition.mirror_sets]
        if len(sets) == 1 or not all(item.cursors for item in sets):
            return sets[0].cursors if len(sets) == 1 else ()
        cursors: dict[ShardId, Cursor] = {}
        for cursor in (cursor for item in sets for cursor in item.cursors):
            other = cursors.setdefault(cursor.shard_id, cursor)
            if cursor.position.log_offset < other.position.log_offset:
                cursors[cursor.shard_id] = cursor
            elif cursor.position.log_offset == other.position.log_offset and cursor is not other:
                cursors[cursor.shard_id] = _merge_cursors(other, cursor, definition)
        return tuple(cursors.values())

    def describe_build(self, definition: ViewDefinition) -> ViewRecord:
        """Return the record that readers of the build get."""
        build, phase = definition.build, self.outputs.get(definition.build)
        if phase is None:
            return self.describe_mirror_set(build)
        if definition.imports:
            sets = [self.mirror_sets[item] for item in definition.mirror_sets]
            record = ViewRecord(
                definition.name,
                build,
                self.epoch,
                NO_STORED_VIEW,
                cursors=self.list_cursors(definition),
                loaded_chunk_counts={k: v for item in sets for k, v in item.loaded_chunk_counts.items()},
                repair_causes={k: v for item in sets for k, v in item.repair_causes.items()},
                mirror_sizes={k: v for item in sets for k, v in item.mirror_sizes.items()},
            )
        else:
            record = self.mirror_sets[build]
        record = replace(
            record,
            epoch=self.epoch,
            stored_view=definition.stored_view or NO_STORED_VIEW,
            version=self.version + phase.version_offset if isinstance(phase, Live) else None,
            manifest=self.manifest,
            next_row_id=self.next_row_id,
            hot_keys=self.hot_keys,
            errors=self.errors.get(build, NO_ERRORS),
            position_scopes=definition.position_scopes or {},
            shared_group=definition.shared_group,
            group_name=definition.group_name,
            group_version=self.version,
        )
        if not isinstance(phase, Frozen):
            return record
        return replace(
            record,
            version=phase.version,
            manifest=phase.manifest,
            cursors=phase.cursors,
            errors=NO_ERRORS,
            unpublished=replace(record, version=phase.version),
            stale_cause=phase.cause,
        )


def _merge_cursors(first: Cursor, second: Cursor, definition: ViewDefinition) -> Cursor:
    """Combine two cursors at one offset. With one log per table, each has the text of only its own table."""
    cursor = first if first.complete_at >= second.complete_at else second
    if not (texts := first.position.table_texts | second.position.table_texts):
        return cursor
    position = replace(cursor.position, table_texts=texts)
    names = {
        item.table.name for item in definition.plan.mirrors if item.table.source == cursor.shard_id.source
    }
    return replace(cursor, position=position, text=position.format_for_tables(names & texts.keys()))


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
                item.build: group.describe_build(item)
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
    is_group = msgspec.msgpack.decode(value, type=_TaggedRecord).type == GroupRecord.__name__
    return msgspec.msgpack.decode(value, type=GroupRecord if is_group else ViewRecord)
