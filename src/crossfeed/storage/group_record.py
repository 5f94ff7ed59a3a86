"""The record of a group, and what readers of each of its views derive from it."""

from collections.abc import Iterable, Sequence
from itertools import chain

import msgspec
from msgspec.structs import replace

from crossfeed.model.hot_keys import HotKeys
from crossfeed.model.row_errors import NO_ERRORS, ViewErrors
from crossfeed.model.stored_view import StoredView
from crossfeed.storage.build_records import Cursor, ShardId, ViewDefinition, ViewRecord
from crossfeed.storage.manifest import ManifestRef

NO_STORED_VIEW = StoredView.from_flat_relation("", 0, ())
SLICING_CAUSE = "a change to one of its tables is rewriting many of its rows"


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
        excluded_builds: The views whose plans are not in the dataflow.
        needs_step: A view has joined since the last step. One that constant rows drive has no fill.
        withheld_until: After `crossfeed restore`, a view is published only with later `Cursor.complete_at`.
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
    excluded_builds: frozenset[int] = frozenset()
    needs_step: bool = False
    withheld_until: float = 0.0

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
        by_source: dict[str, list[tuple[Cursor, ...]]] = {}
        for item in sets:  # A shared mirror has the shards of one source.
            by_source.setdefault(item.cursors[0].shard_id.source, []).append(item.cursors)
        return tuple(chain.from_iterable(_find_lowest(tuples, definition) for tuples in by_source.values()))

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


def _find_lowest(tuples: Sequence[tuple[Cursor, ...]], definition: ViewDefinition) -> Iterable[Cursor]:
    first, *others = tuples
    if not others or (tuples.count(first) == len(tuples) and not any(c.position.table_texts for c in first)):
        return first
    cursors: dict[ShardId, Cursor] = {}
    for cursor in chain.from_iterable(tuples):
        other = cursors.setdefault(cursor.shard_id, cursor)
        if cursor.position.log_offset < other.position.log_offset:
            cursors[cursor.shard_id] = cursor
        elif cursor.position.log_offset == other.position.log_offset and cursor is not other:
            cursors[cursor.shard_id] = _merge_cursors(other, cursor, definition)
    return cursors.values()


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
