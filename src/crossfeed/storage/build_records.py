"""The definitions of builds, and their state. `records` has their keys, and exports these names."""

from collections.abc import Collection, Iterable
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from crossfeed.model.access import AccessEstimate, AccessPath
from crossfeed.model.clock import CLOCK_SOURCE
from crossfeed.model.hot_keys import HotKeys
from crossfeed.model.plan import Mirror, Plan
from crossfeed.model.position_scopes import PositionScopes
from crossfeed.model.positions import Position
from crossfeed.model.row_errors import NO_ERRORS, ViewErrors
from crossfeed.model.schema import Column, TableSchema
from crossfeed.model.stored_view import StoredView
from crossfeed.storage.definition_records import AppliedDefinitions
from crossfeed.storage.manifest import ManifestRef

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
        is_removed: The configuration does not need the build. It stays only as an origin build, and is
            never served again.
        estimates: By mirror name.
        planned_columns: By table label, the names of all columns that the table had when it was planned.
        position_scopes: None until the build is in a reconciled catalog.
        shared_group: The number of the group, from the counter of builds. 0 if the build runs alone.
        group_name: The `group` of the view. Empty if it runs alone.
        is_default_group: The configuration has none, and `choose_default_groups` has chosen that name.
        imports: By mirror name, the build of that shared mirror.
        read_columns: By the name of an imported mirror, the columns that the view was planned with. For a
            shared mirror, those that are still captured, unless all are. The others hold arbitrary values.
        fill_builds: By the name of each stage that joined a running group by a fill, the build that added it.
        stored_view: That of `plan`, for readers. None in format 2, whose records have it.
        is_excluded: An operator has failed, so the build is frozen and its group runs without its plan.
        is_isolated: It succeeds an excluded build, and so runs alone whatever its view's `group` is.
        reused_names: The relations of `plan` that earlier builds have added to the group.
        drop_count: The entry of `Catalog.drop_counts` for `name`, when the build was added.
        input_digests: By name, the `sql_digest` of each view that it reads, also indirectly.
        narrower_builds: The builds that, when this one was added, were being replaced since a `*` has more
            columns. They disagree with it, although their digests may be equal.
        scan_builds: By table label, the result of `get_scan_build` for a mirror that was copied or repaired.
        min_scan_builds: By table label, the least scan build of a mirror that may supply the view's rows.
            Like `input_digests`, it is None in a build of release 0.4 until a coordinator has started.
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
    is_excluded: bool = False
    is_isolated: bool = False
    reused_names: frozenset[str] = frozenset()
    is_default_group: bool = False
    drop_count: int = 0
    input_digests: dict[str, str] | None = None
    narrower_builds: frozenset[int] = frozenset()
    scan_builds: dict[str, int] = {}
    min_scan_builds: dict[str, int] | None = None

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

    def get_scan_build(self, mirror: Mirror) -> int:
        """Return the oldest build whose scan or comparison of the source has supplied the own `mirror`."""
        return self.scan_builds.get(
            mirror.table.label, 0 if mirror.name in self.origin_builds else self.build
        )

    def accepts_scan_build(self, table_label: str, scan_build: int) -> bool:
        return scan_build >= (self.min_scan_builds or {}).get(table_label, 0)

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
    `drop_counts` says how often a view of each name has been dropped. Its next view has higher versions.
    `last_dropped_builds` has, by name, the newest build of a dropped view. No reader may get its rows.
    `planning_errors` says, by view name, why no build has the view's current definition.
    """

    definitions: tuple[ViewDefinition, ...] = ()
    next_build: int = 1
    applied: AppliedDefinitions | None = None
    reloaded_views: tuple[str, ...] = ()
    position_scopes: dict[str, PositionScopes] = {}
    shared_mirrors: tuple[ViewDefinition, ...] = ()
    drop_counts: dict[str, int] = {}
    last_dropped_builds: dict[str, int] = {}
    planning_errors: dict[str, str] = {}

    def list_active_builds(self) -> list[ViewDefinition]:
        """Return the builds of the views that readers may get, oldest first."""
        return [item for item in self.definitions if not item.is_removed]

    def collect_view_names(self) -> dict[int, str]:
        """Return the name of each active build."""
        return {item.build: item.name for item in self.list_active_builds()}

    def list_defined_views(self) -> set[str]:
        """Return the names of the served views, whether or not they have been planned."""
        names = set(self.collect_view_names().values())
        if self.applied:
            names |= {
                name for name, view in self.applied.definitions.views.items() if view.get("served", True)
            }
            names |= {name for name, view in self.applied.sql_views.items() if view.is_materialized}
        return names

    def reads_clock(self) -> bool:
        return any(
            mirror.table.source == CLOCK_SOURCE for item in self.definitions for mirror in item.plan.mirrors
        )

    def collect_unbuilt_views(self) -> dict[str, str]:
        """Return the `planning_errors` of the views that have no active build."""
        built_names = set(self.collect_view_names().values())
        return {name: error for name, error in self.planning_errors.items() if name not in built_names}

    def list_builds(self) -> list[ViewDefinition]:
        """Return the views and the shared mirrors, oldest first."""
        return sorted([*self.definitions, *self.shared_mirrors], key=lambda item: item.build)

    def replace_builds(self, builds: Collection[ViewDefinition]) -> "Catalog":
        definitions = tuple(item for item in builds if not item.is_shared_mirror)
        old_names, new_names = (
            {item.name for item in items if not item.is_removed} for items in (self.definitions, definitions)
        )
        drop_counts = {name: self.drop_counts.get(name, 0) + 1 for name in sorted(old_names - new_names)}
        dropped_builds = {item.name: item.build for item in self.definitions if item.name in drop_counts}
        return replace(
            self,
            definitions=definitions,
            last_dropped_builds=self.last_dropped_builds | dropped_builds,
            drop_counts=self.drop_counts | drop_counts,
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
        previewed_sequences: By `ShardId.key`, the end of the log that was applied early, with a chunk
            or in slices.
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
