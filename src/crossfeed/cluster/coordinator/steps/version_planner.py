"""Combines the schedules of a group's mirror sets into the steps of one version.

Each set has its own cursors, so one that is stopped, in repair or loading holds back no other. Sets with
equal cursors read under the same `GroupLimits`, and so stay equal. One that is behind becomes equal at the
end of the log.
"""

import asyncio
import time
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import zip_longest

from msgspec.structs import replace

from crossfeed.cluster.coordinator.access_paths.controller import StepAccess
from crossfeed.cluster.coordinator.builds import phases, transitions
from crossfeed.cluster.coordinator.builds.mirror_set import MirrorSet
from crossfeed.cluster.coordinator.builds.registry import Builds
from crossfeed.cluster.coordinator.steps.fan_outs import FanOutSlicer, StepLimits
from crossfeed.cluster.coordinator.steps.log_limits import LogLimiter
from crossfeed.cluster.coordinator.steps.scheduling import (
    STEP_SIZE_PER_RANGE,
    GroupLimits,
    Schedule,
    Scheduler,
    StepInput,
    find_corrected_offset,
    list_error_keys,
)
from crossfeed.cluster.transport.messages import StepDone
from crossfeed.config.pipeline import DEFAULT_STEP_MEMORY_BYTES
from crossfeed.engine.joins.fill import ALL_ROWS
from crossfeed.model.errors import DataError
from crossfeed.model.hot_keys import advance_hot_keys
from crossfeed.model.plan import Plan
from crossfeed.model.row_errors import merge_errors
from crossfeed.model.schema import TableSchema
from crossfeed.storage.group_record import GroupRecord
from crossfeed.storage.records import ViewDefinition, ViewRecord


@dataclass(frozen=True)
class PlannedStep:
    """`accesses` are by the build of each mirror set that takes part."""

    step_input: StepInput = field(default_factory=StepInput)
    accesses: Mapping[int, StepAccess] = field(default_factory=dict)
    limits: StepLimits = field(default_factory=StepLimits)


@dataclass(frozen=True)
class PlannedVersion:
    """Running `steps` gives the mirror sets of `record`.

    Attributes:
        stop_causes: By build, why a view cannot be live in this version, whatever its steps find.
        is_cooling_keys: No key may become hot, because a new view waits until some are cold.
    """

    steps: Sequence[PlannedStep]
    record: GroupRecord
    stop_causes: Mapping[int, str] = field(default_factory=dict)
    is_cooling_keys: bool = False


@dataclass
class GroupInputs:
    """What a group can read at one moment.

    Attributes:
        schedulers: By build, for the mirror sets that can advance.
        stop_causes: By build, why a mirror set cannot advance, or why a view cannot be live.
        paused_builds: The views whose successors take over.
        input_causes: By build, why the views that it reads keep it from being live. Its mirrors go on.
    """

    schedulers: dict[int, Scheduler] = field(default_factory=dict)
    stop_causes: dict[int, str] = field(default_factory=dict)
    paused_builds: frozenset[int] = frozenset()
    input_causes: dict[int, str] = field(default_factory=dict)

    def list_freeze_causes(self) -> dict[int, str]:
        return dict.fromkeys(self.paused_builds, phases.REPLACED_CAUSE) | self.input_causes | self.stop_causes


class VersionPlanner:
    """`definitions` are those of the builds in the group's record, and `mirror_sets` are by build."""

    def __init__(self, builds: Builds) -> None:
        self._builds = builds
        self.definitions: phases.Definitions = {}
        self.mirror_sets: dict[int, MirrorSet] = {}
        self.plans: tuple[Plan, ...] = ()
        self.narrowed_tables: dict[str, TableSchema] = {}
        self._views: list[ViewDefinition] = []
        self._table_names: dict[str, set[str]] = {}
        self._readers: dict[int, set[int]] = {}
        self._slicer = FanOutSlicer()
        self._limiter = LogLimiter()
        self.budget = self._limiter.budget

    def set_definitions(self, definitions: phases.Definitions) -> None:
        self.definitions = definitions
        self._slicer.set_definitions(definitions)
        self._views = [item for item in definitions.values() if not item.is_shared_mirror]
        self.plans = tuple(
            replace(item.plan, read_columns=tuple(item.read_columns.items()))
            for item in self._views
            if not item.is_excluded
        )
        self.mirror_sets = {
            build: self.mirror_sets.get(build) or MirrorSet(item, self._builds)
            for build, item in definitions.items()
            if not item.imports
        }
        self.narrowed_tables = {
            mirror.name: mirror.table
            for item in definitions.values()
            if item.is_shared_mirror and item.read_columns
            for mirror in item.list_read_mirrors()
        }
        self._table_names, self._readers = defaultdict(set), defaultdict(set)
        for build, mirror_set in self.mirror_sets.items():
            mirror_set.definition = definitions[build]
            for mirror in definitions[build].plan.mirrors:
                self._table_names[mirror.table.source].add(mirror.table.name)
        for view in self._views:
            for build in view.mirror_sets:
                self._readers[build].add(view.build)
        self._limiter.set_definitions(definitions, self._table_names)

    def read_inputs(self) -> GroupInputs:
        """Take the captures' current reports. `definitions` must be those of the current catalog."""
        inputs = GroupInputs(
            paused_builds=frozenset(v.build for v in self._views if self._builds.is_paused(v))
        )
        if self._views:
            inputs.input_causes = self._builds.find_input_causes(self._views[0].group)
        for build, mirror_set in self.mirror_sets.items():
            definition, scheduler = mirror_set.definition, mirror_set.create_scheduler()
            if build in inputs.paused_builds:
                continue
            cause = transitions.find_stop_cause(definition, mirror_set.list_errors())
            cause = cause or self._builds.find_successor_error(definition)
            if cause := cause or scheduler.find_table_error():
                inputs.stop_causes[build] = cause
            elif mirror_set.has_all_reports():
                inputs.schedulers[build] = scheduler
        for view in (item for item in self._views if item.imports):
            set_causes = map(inputs.stop_causes.get, view.mirror_sets)
            if cause := transitions.find_stop_cause(view, set_causes) or self._builds.find_successor_error(
                view
            ):
                inputs.stop_causes[view.build] = cause
        return inputs

    def list_failed_builds(self, error: DataError) -> list[int]:
        """Return the views that need the operator which has raised `error`, unless all of them do."""
        builds = [view.build for view in self._views if view.plan.view.name in error.output_names]
        return builds if len(builds) < len(self.plans) else []

    def find_table_error(self, view: ViewDefinition) -> str | None:
        sets = filter(None, map(self.mirror_sets.get, view.mirror_sets))
        return next(filter(None, (item.create_scheduler().find_table_error() for item in sets)), None)

    def list_inexact_mirrors(self, record: GroupRecord) -> frozenset[str]:
        return frozenset(
            mirror.name
            for build, item in record.mirror_sets.items()
            if item.version is None or item.repair_causes or item.previewed_sequences
            for mirror in self.definitions[build].plan.mirrors
        )

    def update_paths(self, record: GroupRecord, inputs: GroupInputs) -> GroupRecord:
        updated = (
            self.mirror_sets[build].access.update_paths(record.mirror_sets[build], scheduler.captures)
            for build, scheduler in inputs.schedulers.items()
        )
        return phases.set_mirror_sets(record, *updated)

    async def plan_version(
        self,
        base: GroupRecord,
        record: GroupRecord,
        inputs: GroupInputs,
        range_count: int,
        state: transitions.BuildState,
    ) -> PlannedVersion:
        """Plan the successor of `base`, from the result `record` of `update_paths`."""
        sets, schedulers = record.mirror_sets, inputs.schedulers
        unfinished = {key for b, item in schedulers.items() for key in item.find_unfinished_logs(sets[b])}
        aligned_at = self._find_aligned_time(inputs)
        for scheduler in schedulers.values() if len(sets) > 1 or aligned_at is not None else ():
            scheduler.group_limits = GroupLimits(self._table_names, len(unfinished), aligned_at)
        held_sources = {build: self.mirror_sets[build].access.list_held_sources() for build in schedulers}

        def create_schedules() -> dict[int, Schedule]:
            if is_idle:
                self.budget.choose_ends({}, range_count, time.monotonic())
            elif aligned_at is None and not state.is_consolidating:
                arguments = (held_sources, self._builds.segments, range_count, state.failure_count)
                self._limiter.limit_schedulers(record, schedulers, *arguments)
            schedules = dict(self._create_schedules(record, inputs, range_count, state, held_sources))
            self._limiter.record_schedules(record, schedules)
            return schedules

        is_idle = not unfinished and all(sets[b].cursors and not sets[b].repair_causes for b in schedulers)
        schedules = create_schedules() if is_idle else await asyncio.to_thread(create_schedules)
        log_steps, chunk_steps, scheduled_sets = list[list[PlannedStep]](), list[list[PlannedStep]](), []
        limits = StepLimits()
        if len(sets) > 1 and aligned_at is None and not state.is_consolidating:
            limits = self._slicer.slice_schedules(
                record, schedules, self._get_memory_size(state), range_count
            )
        for build, schedule in schedules.items():
            is_exact = schedule.record.version is None and schedulers[build].is_exact(schedule.record)
            scheduled_sets.append(scheduled := phases.finish_schedule(schedule.record, is_exact))
            steps = self._plan_accesses(base.mirror_sets[build], scheduled, schedule.steps, state)
            (log_steps if sets[build].cursors else chunk_steps).append(steps)
        steps = _merge_steps(log_steps) + _merge_steps(chunk_steps)
        steps[:1] = (PlannedStep(step.step_input, step.accesses, limits) for step in steps[:1])
        record = phases.set_mirror_sets(record, *scheduled_sets)
        stop_causes = dict(self._find_pair_errors(record, inputs)) | inputs.list_freeze_causes()
        needs_step = bool(record.fills) or record.needs_step
        if not (steps or needs_step):
            self.budget.record_version(0.0)
        return PlannedVersion(steps or [PlannedStep()] * needs_step, record, stop_causes)

    def add_step_results(
        self, record: GroupRecord, step: PlannedStep, results: Sequence[StepDone]
    ) -> GroupRecord:
        changed_sets = (
            self.mirror_sets[build].access.add_results(record.mirror_sets[build], access, results)
            for build, access in step.accesses.items()
        )
        self._slicer.record_step()
        failed_names = {name for result in results for name in result.errors}
        return replace(
            phases.set_mirror_sets(record, *changed_sets),
            hot_keys=advance_hot_keys(record.hot_keys, [result.hot_key_reports for result in results]),
            next_row_id=max(result.next_row_id for result in results),
            needs_step=False,
            fills={
                name: (after, min(result.watermarks[name] for result in results))
                for name, (_, after) in record.fills.items()
                if after != ALL_ROWS
            },
            errors={
                view.build: merge_errors(result.errors[name] for result in results if name in result.errors)
                for view in (self._views if failed_names else ())
                if (name := view.plan.stages[-1].name) in failed_names
            },
        )

    def finish_version(self, base: GroupRecord, record: GroupRecord, planned: PlannedVersion) -> GroupRecord:
        return phases.advance_outputs(base, record, self.definitions, planned.stop_causes)

    def _get_memory_size(self, state: transitions.BuildState) -> int:
        return state.get_step_memory(self._builds.get_config().cluster.step_memory_bytes)

    def _find_aligned_time(self, inputs: GroupInputs) -> float | None:
        """Return the time up to which the slowest source is complete, if a view asks for alignment."""
        views = self._builds.get_config().views
        if not any(item.name in views and views[item.name].align for item in self._views):
            return None
        return min(item.complete_at for s in inputs.schedulers.values() for item in s.captures.values())

    def _create_schedules(
        self,
        record: GroupRecord,
        inputs: GroupInputs,
        range_count: int,
        state: transitions.BuildState,
        held_sources: Mapping[int, Collection[str]],
    ) -> Iterator[tuple[int, Schedule]]:
        """A view's sets load their chunks in the order of their builds. All sets share one step's size."""
        memory_size = self._get_memory_size(state)
        step_size = chunk_size = STEP_SIZE_PER_RANGE * range_count * memory_size // DEFAULT_STEP_MEMORY_BYTES
        loading_views: set[int] = set()
        for build, scheduler in inputs.schedulers.items():
            mirror_set, is_consolidated = record.mirror_sets[build], state.is_consolidating
            if mirror_set.cursors:
                yield (
                    build,
                    scheduler.create_schedule(mirror_set, step_size, is_consolidated, held_sources[build]),
                )
                continue
            if chunk_size > 0 and loading_views.isdisjoint(self._readers[build]):
                schedule = scheduler.create_schedule(mirror_set, chunk_size, is_consolidated)
                chunk_size -= 2 * sum(step.decoded_size for step in schedule.steps)
                yield build, schedule
                if schedule.record.cursors:
                    continue
            loading_views |= self._readers[build]

    def _plan_accesses(
        self, base: ViewRecord, record: ViewRecord, inputs: Sequence[StepInput], state: transitions.BuildState
    ) -> list[PlannedStep]:
        """Partial mirrors may add steps without input."""
        controller = self.mirror_sets[record.build].access
        accesses = controller.plan_steps(base, record, len(inputs), state.is_consolidating)
        return [
            PlannedStep(inputs[index] if index < len(inputs) else StepInput(), {record.build: access})
            for index, access in enumerate(accesses)
        ]

    def _find_pair_errors(self, record: GroupRecord, inputs: GroupInputs) -> Iterator[tuple[int, str]]:
        """Yield the views that import two tables which may be inconsistent at the cursors of `record`."""
        captures = {
            shard_id: capture
            for scheduler in inputs.schedulers.values()
            for shard_id, capture in scheduler.captures.items()
            if capture.table_errors or capture.corrected_offsets
        }
        for view in (item for item in self._views if item.imports) if captures else ():
            for cursor in (item for item in record.list_cursors(view) if item.shard_id in captures):
                capture = captures[cursor.shard_id]
                names = [mirror.table.name for mirror in view.get_captured_mirrors(cursor.shard_id)]
                if error := next(filter(None, map(capture.table_errors.get, list_error_keys(names))), None):
                    yield view.build, error
                elif cursor.position.log_offset < find_corrected_offset(capture, names):
                    yield view.build, phases.CATCHING_UP_CAUSE


def _merge_steps(sequences: Sequence[Sequence[PlannedStep]]) -> list[PlannedStep]:
    """Run the steps of different mirror sets side by side."""
    merged = []
    for items in zip_longest(*sequences):
        first, *others = steps = [step for step in items if step]
        groups = [group for step in steps for group in step.step_input.groups]
        accesses = {build: access for step in steps for build, access in step.accesses.items()}
        merged.append(PlannedStep(StepInput(groups), accesses) if others else first)
    return merged
