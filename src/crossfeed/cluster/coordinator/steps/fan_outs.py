"""Fan-outs in slices, so that the views of a group which do not read the changed table go on.

If changes to a small shared mirror may rewrite many rows, their step gets a limit, at which workers give up.
The mirror's cursors then stay, and its readers freeze. Each version applies the same changes to one more
range of its keys' partitions. The version after the last slice reads the log from the cursors as usual, which
finds those rows unchanged, and the readers are live again.

The slices only save that version's work. Every change is a blind write, so the mirror is exact once its
cursors have passed `previewed_sequences`, whichever slices were lost in a failure. Until then no reader is
live, and no build copies it. See journal/decisions/cluster/sliced-fan-outs.md.
"""

import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from crossfeed.cluster.coordinator.steps.scheduling import Schedule, StepInput
from crossfeed.columnar.indexed_table import NO_LIMIT
from crossfeed.model.partitions import PARTITION_COUNT, PartitionRange
from crossfeed.model.plan import Plan
from crossfeed.storage.group_record import GroupRecord, Live
from crossfeed.storage.records import Cursor, ViewDefinition, ViewRecord

_BYTES_PER_REWRITTEN_ROW = 4096
"""Turns `step_memory_bytes` into the rows of a first slice in each range, by default 65,536."""
_MIN_SLICE_COUNT, _MAX_UNSLICED_COUNT = 8, 2
"""In slices: the estimate from which a step gets a limit, and that limit."""
_FAST_STEP_SECONDS = 0.15


def list_fan_outs(plan: Plan) -> Iterator[tuple[str, str]]:
    """Yield each mirror whose changes rewrite stored rows, with the mirror that has one row for each of them.

    Dimensions are joined when they are read, and an operation's rows are unknown, so neither counts.
    """
    drivers = {mirror.name: mirror.name for mirror in plan.mirrors}
    for stage in plan.join_stages:
        input_count = plan.binding.fact_input_count if plan.binding and stage is plan.view else None
        if driver := drivers.get(stage.inputs[0]):
            drivers[stage.name] = driver
            yield from ((drivers[name], driver) for name in stage.inputs[1:input_count] if name in drivers)


@dataclass
class _FanOut:
    """`step_input` follows `cursors`. The next slice has `width` partitions from `end` on."""

    cursors: tuple[Cursor, ...]
    step_input: StepInput
    previewed_sequences: dict[str, int]
    min_width: int
    width: int
    end: int = 0


@dataclass
class StepLimits:
    """The fields of `Step` with these names."""

    key_partitions: dict[str, PartitionRange] = field(default_factory=dict)
    max_joined_row_count: int = NO_LIMIT


class FanOutSlicer:
    """Decides for the shared mirrors of one group."""

    def __init__(self, get_time: Callable[[], float] = time.monotonic) -> None:
        self._get_time = get_time
        self._mirror_names: dict[int, str] = {}
        self._drivers: dict[int, set[int]] = {}
        self._readers: dict[int, set[int]] = {}
        self._fan_outs: dict[int, _FanOut] = {}
        self._limited_builds: set[int] = set()  # Their steps have had a limit, and none has succeeded since.
        self._planned_at = 0.0

    def set_definitions(self, definitions: Mapping[int, ViewDefinition]) -> None:
        self._mirror_names = {
            build: item.plan.mirrors[0].name
            for build, item in definitions.items()
            if item.is_shared_mirror and item.plan.mirrors[0].table.primary_key
        }
        self._drivers, self._readers = defaultdict(set), defaultdict(set)
        for view in (item for item in definitions.values() if item.imports and not item.is_excluded):
            for name, driver in list_fan_outs(view.plan):
                self._drivers[view.imports[name]].add(view.imports[driver])
            for build in view.imports.values():
                self._readers[build].add(view.build)
        self._fan_outs = {build: item for build, item in self._fan_outs.items() if build in definitions}

    def slice_schedules(
        self, group: GroupRecord, schedules: dict[int, Schedule], memory_size: int, range_count: int
    ) -> StepLimits:
        """Replace those of `schedules` that are sliced, and return the limits of the first step."""
        limits, slice_row_count = StepLimits(), max(1, memory_size // _BYTES_PER_REWRITTEN_ROW)
        failed_builds = frozenset(self._limited_builds)
        for build in schedules.keys() & self._mirror_names.keys():
            record, schedule = group.mirror_sets[build], schedules[build]
            fan_out = self._fan_outs.pop(build, None)
            is_split = schedule.record.previewed_sequences != record.previewed_sequences  # See `log_limits`.
            if record.version is None or record.repair_causes or is_split:
                continue
            if not record.previewed_sequences:
                slice_count = self._estimate_row_count(group, schedule) // (slice_row_count * range_count)
                if slice_count < _MIN_SLICE_COUNT or not _has_other_live_view(group, self._readers[build]):
                    continue
                if build not in failed_builds:
                    self._limited_builds.add(build)
                    continue
                width = max(1, PARTITION_COUNT // slice_count)
                sequences = {cursor.shard_id.key: cursor.sequence for cursor in schedule.record.cursors}
                fan_out = _FanOut(record.cursors, schedule.steps[0], sequences, width, width)
            # After the cursors have moved, a slice could overwrite a later change.
            if fan_out and fan_out.cursors == record.cursors:
                partitions = PartitionRange(fan_out.end, min(fan_out.end + fan_out.width, PARTITION_COUNT))
                limits.key_partitions[self._mirror_names[build]] = partitions
                fan_out.end = partitions.end
                record = replace(record, previewed_sequences=fan_out.previewed_sequences)
                schedules[build], self._planned_at = Schedule([fan_out.step_input], record), self._get_time()
                self._fan_outs |= {build: fan_out} if fan_out.end < PARTITION_COUNT else {}
        if self._limited_builds != failed_builds:
            limits.max_joined_row_count = _MAX_UNSLICED_COUNT * slice_row_count
        return limits

    def record_step(self) -> None:
        """Widen the slices after a fast step, since the estimate ignores filters and unchanged values."""
        self._limited_builds.clear()
        is_fast = self._get_time() - self._planned_at < _FAST_STEP_SECONDS
        for item in self._fan_outs.values():
            item.width = 2 * item.width if is_fast else max(item.min_width, item.width // 2)

    def _estimate_row_count(self, group: GroupRecord, schedule: Schedule) -> int:
        """Return the rows that `schedule` would rewrite, or 0 if it cannot be sliced."""
        build = schedule.record.build
        if len(schedule.steps) != 1 or not self._drivers.get(build):
            return 0
        driver_count = max(_count_rows(group.mirror_sets[item]) for item in self._drivers[build])
        row_count = max(_count_rows(schedule.record), 1)
        change_count = sum(part.row_count for reads in schedule.steps[0].groups for _, part in reads)
        if driver_count < _MIN_SLICE_COUNT * row_count or change_count < _MIN_SLICE_COUNT:
            return 0
        return (
            0
            if schedule.steps[0].has_partial_moves
            else min(change_count, row_count) * driver_count // row_count
        )


def _has_other_live_view(group: GroupRecord, readers: Collection[int]) -> bool:
    return any(isinstance(phase, Live) and build not in readers for build, phase in group.outputs.items())


def _count_rows(record: ViewRecord) -> int:
    return sum(size.row_count for size in record.mirror_sizes.values())
