"""The transitions of a group's record, as pure functions.

A view is `Building` until its first version. It is then `Live`, or `Frozen` while it cannot follow the group.
A frozen view's operators go on, over mirrors at unequal cursors. That is an exact join of those rows, merely
not one to publish. Invariants:

1. All mirrors of a live view are exact, and have one position in each shard.
2. All live views of a group have the same position in each shard that they share.
3. For one view name, versions rise and no position goes back. A build that replaces one of another group
   first catches up with the logs, and then *takes over*: its predecessor gets no further version. Its first
   version is at or after all of that one's positions.
4. A mirror's phase changes no view that does not read it.
5. A live view has the served definitions of the views in its group that it reads. See `swaps`.
"""

from collections.abc import Collection, Mapping

from msgspec.structs import replace

from crossfeed.cluster.coordinator.builds import transitions
from crossfeed.cluster.coordinator.builds.gaps import Gap
from crossfeed.engine.joins.fill import NO_ROWS
from crossfeed.model.positions import LogOffset
from crossfeed.storage.group_record import (
    NO_STORED_VIEW,
    SLICING_CAUSE,
    Building,
    Frozen,
    GroupRecord,
    Live,
    OutputPhase,
)
from crossfeed.storage.history import get_version_base
from crossfeed.storage.manifest import ManifestRef
from crossfeed.storage.records import PartialMirror, ShardId, ViewDefinition, ViewRecord

Definitions = Mapping[int, ViewDefinition]
"""Those of a group's views and shared mirrors, by build."""

_VERSIONS_PER_DROP = 10**9
"""A subscriber resumes by name and version, so a view must not repeat the versions of a dropped one."""

CATCHING_UP_CAUSE = "its tables are catching up with the other views of its group"
REPLACED_CAUSE = "the view is being replaced"


def has_builds(record: GroupRecord, definitions: Definitions) -> bool:
    """Return whether `set_builds` would change nothing."""
    has_same_builds = definitions.keys() == {*record.outputs, *record.mirror_sets}
    return has_same_builds and record.excluded_builds == _list_excluded_builds(definitions)


def lacks_reused_relation(record: GroupRecord, definitions: Definitions) -> bool:
    """Return whether a view that waits to join needs a relation that would leave the dataflow meanwhile."""
    waiting = [item for build, item in definitions.items() if not record.has_build(build)]
    running = [item for build, item in definitions.items() if build in record.outputs]
    names = {
        part.name
        for item in (*running, *waiting)
        for part in (*item.plan.mirrors, *item.plan.stages)
        if not item.is_excluded and (record.has_build(item.build) or part.name not in item.reused_names)
    }
    return not all(item.reused_names <= names for item in waiting)


def _list_excluded_builds(definitions: Definitions) -> frozenset[int]:
    return frozenset(build for build, item in definitions.items() if item.is_excluded)


def set_builds(record: GroupRecord, definitions: Definitions, relation_names: Collection[str]) -> GroupRecord:
    """Return `record` with exactly the builds of `definitions`. The dataflow then has `relation_names`."""
    added = [item for build, item in definitions.items() if not record.has_build(build)]
    fills = {
        name: (NO_ROWS, NO_ROWS)
        for definition in added
        for name, build in definition.fill_builds.items()
        if build > record.last_build and not definition.is_excluded
    }
    return replace(
        record,
        plan_revision=record.plan_revision + 1,
        last_build=max([record.last_build, *definitions]),
        hot_keys={name: item for name, item in record.hot_keys.items() if name in relation_names},
        fills={name: item for name, item in record.fills.items() if name in relation_names} | fills,
        mirror_sets={
            build: record.mirror_sets.get(build) or _create_mirror_set(item)
            for build, item in definitions.items()
            if not item.imports
        },
        outputs={
            build: record.outputs.get(build, Building())
            for build, item in definitions.items()
            if not item.is_shared_mirror
        },
        errors={build: item for build, item in record.errors.items() if build in definitions},
        needs_step=record.needs_step or any(item.imports for item in added),
        excluded_builds=_list_excluded_builds(definitions),
    )


def _create_mirror_set(definition: ViewDefinition) -> ViewRecord:
    partial_mirrors = {
        name: PartialMirror(estimate.path, estimate.needs_lookups(estimate.path))
        for name, estimate in definition.estimates.items()
        if estimate.path != "mirror"
    }
    return ViewRecord(definition.name, definition.build, 0, NO_STORED_VIEW, partial_mirrors=partial_mirrors)


def set_mirror_sets(record: GroupRecord, *mirror_sets: ViewRecord) -> GroupRecord:
    return replace(record, mirror_sets=record.mirror_sets | {item.build: item for item in mirror_sets})


def request_repairs(record: GroupRecord, build: int, gaps: Mapping[ShardId, Gap]) -> GroupRecord:
    """Capture compares the set's rows in the current manifest, which is kept until the repair is applied."""
    return set_mirror_sets(record, transitions.request_repairs(record.describe_mirror_set(build), gaps))


def finish_schedule(mirror_set: ViewRecord, is_exact: bool) -> ViewRecord:
    """End the first load of a set that `is_exact`, and forget an applied repair and replayed slices."""
    if mirror_set.manifest.sequence and not mirror_set.repair_causes:
        mirror_set = replace(mirror_set, manifest=ManifestRef())
    if mirror_set.version is None and is_exact:
        return replace(mirror_set, version=1, initial_copies={}, previewed_sequences={})
    if mirror_set.version is not None and (previewed := mirror_set.previewed_sequences):
        behind = (c.shard_id.key for c in mirror_set.cursors if c.sequence < previewed.get(c.shard_id.key, 0))
        return replace(mirror_set, previewed_sequences={key: previewed[key] for key in behind})
    return mirror_set


class _LivePositions:
    """The positions of the views that are live in `record`, which are admitted one at a time."""

    def __init__(self, record: GroupRecord) -> None:
        self._record = record
        self._positions: dict[ShardId, tuple[LogOffset, int]] = {}
        self._admitted_sets: set[int] = set()

    def admit_view(self, definition: ViewDefinition) -> str | None:
        """Return why the view cannot be live, or else add its positions."""
        record, added = self._record, dict[ShardId, tuple[LogOffset, int]]()
        builds = [build for build in definition.mirror_sets if build not in self._admitted_sets]
        for mirror_set in (record.mirror_sets[build] for build in builds):
            if cause := transitions.describe_repair(mirror_set):
                return cause
            if mirror_set.version is None:
                return CATCHING_UP_CAUSE
            if mirror_set.previewed_sequences:
                return SLICING_CAUSE
            for cursor in mirror_set.cursors if len(record.mirror_sets) > 1 else ():
                position = (cursor.position.log_offset, cursor.sequence)  # Segments may share an offset.
                expected = self._positions.get(cursor.shard_id) or added.setdefault(cursor.shard_id, position)
                if position != expected:
                    return CATCHING_UP_CAUSE
        if not record.fills.keys().isdisjoint(definition.fill_builds):
            return CATCHING_UP_CAUSE
        if (errors := record.errors.get(definition.build)) and (cause := errors.describe_blocking()):
            return cause
        self._positions |= added
        self._admitted_sets.update(builds)
        return None


def advance_outputs(
    committed: GroupRecord, record: GroupRecord, definitions: Definitions, stop_causes: Mapping[int, str]
) -> GroupRecord:
    """Return `record` as the successor of `committed`. Its version rises unless only times differ.

    A view freezes if its build is in `stop_causes`. The views that were live decide the group's positions.
    """
    version, positions, outputs = committed.version + 1, _LivePositions(record), dict(record.outputs)
    published = [(build, phase) for build, phase in outputs.items() if not isinstance(phase, Building)]
    published.sort(key=lambda item: (isinstance(item[1], Frozen), not definitions[item[0]].imports))
    for build, phase in published:
        if cause := stop_causes.get(build) or positions.admit_view(definitions[build]):
            outputs[build] = _freeze_view(committed, definitions[build], phase, cause)
        elif isinstance(phase, Frozen):
            outputs[build] = Live(phase.version + 1 - version)
    record = replace(record, outputs=outputs)
    return replace(record, version=version) if transitions.has_group_changed(record, committed) else record


def _freeze_view(
    committed: GroupRecord, definition: ViewDefinition, phase: Live | Frozen, cause: str
) -> Frozen:
    if isinstance(phase, Frozen):
        return replace(phase, cause=cause)
    version = committed.version + phase.version_offset
    return Frozen(version, committed.manifest, committed.list_cursors(definition), cause)


def freeze_views(record: GroupRecord, definitions: Definitions, causes: Mapping[int, str]) -> GroupRecord:
    """Keep the live views among `causes`, which are by build, at their versions in `record`."""
    frozen = {
        build: _freeze_view(record, definitions[build], phase, cause)
        for build, cause in causes.items()
        if isinstance(phase := record.outputs.get(build), Live)
    }
    return replace(record, outputs=record.outputs | frozen)


def list_publishable_builds(
    record: GroupRecord, definitions: Definitions, stop_causes: Collection[int]
) -> list[int]:
    """Return the views that are `Building`, and could all become live beside those that are."""
    building = [build for build, phase in record.outputs.items() if isinstance(phase, Building)]
    positions = _LivePositions(record)
    for build, phase in record.outputs.items() if building else ():
        if isinstance(phase, Live):
            positions.admit_view(definitions[build])
    return [b for b in building if b not in stop_causes and not positions.admit_view(definitions[b])]


def is_withheld(record: GroupRecord, definition: ViewDefinition) -> bool:
    """Return whether the view may be behind a version that was served before a restore."""
    cursors = record.list_cursors(definition) if record.withheld_until else ()
    return any(cursor.complete_at <= record.withheld_until for cursor in cursors)


def can_succeed(record: GroupRecord, definition: ViewDefinition, predecessor: ViewRecord) -> bool:
    offsets = {cursor.shard_id: cursor.position.log_offset for cursor in predecessor.cursors}
    return transitions.has_reached(record.list_cursors(definition), offsets)


def publish_builds(
    record: GroupRecord, definitions: Definitions, predecessors: Mapping[int, ViewRecord | None]
) -> GroupRecord:
    """Give the builds in `predecessors` their first versions. A predecessor in this group freezes."""
    version, outputs = record.version + 1, dict[int, OutputPhase](record.outputs)
    for build, predecessor in predecessors.items():
        last_version = get_version_base(record.epoch)
        last_version += definitions[build].drop_count * _VERSIONS_PER_DROP
        if predecessor:
            last_version = predecessor.version or 0
            if isinstance(phase := outputs.get(predecessor.build), Live):
                old_definition = definitions[predecessor.build]
                outputs[predecessor.build] = _freeze_view(record, old_definition, phase, REPLACED_CAUSE)
        outputs[build] = Live(last_version + 1 - version)
    is_building = any(isinstance(phase, Building) for phase in outputs.values())
    withheld_until = record.withheld_until if is_building else 0.0
    return replace(record, version=version, outputs=outputs, withheld_until=withheld_until)
