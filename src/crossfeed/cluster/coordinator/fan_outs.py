"""When a build stages a fan-out, and which sources wait meanwhile.

Workers reject a step that would rewrite too many rows. The version is then run again as the start of a
fan-out, in which the mirrors advance but the published positions of the dimension's sources do not. One
fan-out is staged at a time, and the log of another rejected dimension is not read until its turn.

Workers write slices faster than a gateway applies them, and a backlog there would delay every source again.
So versions have no slice until all readers have applied the previous one. At the fan-out's deadline the
remaining rows become one slice, which is no larger than the plain rewrite.

A netted version or a repair needs every log, so it cancels the fan-out and rewrites the rows in one step.
"""

import time
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from crossfeed.cluster.coordinator.membership import Membership
from crossfeed.cluster.coordinator.scheduling import Schedule, StepInput
from crossfeed.cluster.messages import StepDone
from crossfeed.engine.dimensions import DimensionGroup, find_dimension_groups
from crossfeed.model.errors import CrossfeedError
from crossfeed.model.fan_outs import FanOut
from crossfeed.model.plan import Plan
from crossfeed.storage.records import ViewRecord

_EXPECTED_SLICE_SECONDS = 1.2
# Each fan-out may use half of what the waiting sources have left of this, so no series of them exceeds it.
_MAX_HOLD_SECONDS = 45.0


class StepRejectedError(CrossfeedError):
    """The version must be scheduled again, because a worker has found a fan-out to stage."""


class FanOutController:
    def __init__(
        self, plan: Plan, membership: Membership, clock: Callable[[], float] = time.monotonic
    ) -> None:
        self._clock = clock
        self._membership = membership
        self._groups = find_dimension_groups(plan)
        self._stageable_groups: list[DimensionGroup] = []
        self._queue: list[DimensionGroup] = []
        self._slice_base_sequence = 0
        self._deadline: float | None = None
        self._is_waiting_for_readers = False

    def plan_version(self, record: ViewRecord, is_enabled: bool) -> tuple[ViewRecord, set[str]]:
        """Return the record from which the next version starts, and the sources that it must not read."""
        is_enabled = is_enabled and record.version is not None and not record.repair_causes
        eligible_groups = [item for item in self._groups if is_enabled and _is_eligible(item, record)]
        self._queue = [group for group in self._queue if group in eligible_groups]
        if self._deadline is None or not record.fan_out:
            self._deadline = self._clock() + (_MAX_HOLD_SECONDS - self._measure_backlog(record)) / 2
        held_groups = self._queue
        if fan_out := record.fan_out:
            active = [group for group in eligible_groups if group.relations == fan_out.relations]
            self._queue = [group for group in self._queue if group not in active]
            held_groups = active + self._queue
            record = record if active else replace(record, fan_out=fan_out.cancel())
        elif self._queue:
            group, *held_groups = self._queue
            cursors = tuple(cursor for cursor in record.cursors if cursor.shard_id.source in group.sources)
            fan_out = FanOut(record.next_row_id, group.relations)
            record = replace(record, fan_out=fan_out, held_cursors=cursors, unstaged=record)
        # A move of hot keys can change a dimension whose source is held. Rejecting that would never end.
        self._stageable_groups = [group for group in eligible_groups if group not in held_groups]
        self._is_waiting_for_readers = self._has_unapplied_slice(record)
        return record, {source for group in held_groups for source in group.sources}

    def add_steps(self, schedule: Schedule) -> Schedule:
        """Give a slice a step even if no log has changes, and a cancellation one to reset the watermark."""
        if not (fan_out := schedule.record.fan_out) or self._is_waiting_for_readers:
            return schedule
        resets = [StepInput()] if fan_out.is_cancelled and fan_out.watermark else []
        return Schedule([*resets, *(schedule.steps or [StepInput()])], schedule.record)

    def get_step_fan_out(self, record: ViewRecord) -> FanOut | None:
        if record.fan_out and self._is_waiting_for_readers:
            return replace(record.fan_out, next_watermark=record.fan_out.watermark)
        return record.fan_out

    def count_remaining_slices(self) -> int:
        """Return how many slices fit before the fan-out's deadline."""
        return max(1, int(((self._deadline or 0) - self._clock()) / _EXPECTED_SLICE_SECONDS))

    def list_stageable_relations(self, record: ViewRecord) -> tuple[str, ...]:
        held = record.fan_out.relations if record.fan_out else ()
        return tuple(name for group in self._stageable_groups for name in group.relations if name not in held)

    def add_results(self, record: ViewRecord, results: Sequence[StepDone], is_last_step: bool) -> ViewRecord:
        """Return `record` after one step, or raise `StepRejectedError`."""
        if names := {result.rejected_relation for result in results if result.rejected_relation}:
            self._queue += [group for group in self._groups if names.intersection(group.relations)]
            raise StepRejectedError(f"the changes to {', '.join(sorted(names))} have a large fan-out")
        if record.fan_out is None or self._is_waiting_for_readers:
            return record
        if record.fan_out.is_starting and not is_last_step:
            return record  # Any step of the first version may have changes of the held sources.
        self._slice_base_sequence = record.manifest.sequence
        if fan_out := record.fan_out.advance_watermark(result.watermark_limit for result in results):
            return replace(record, fan_out=fan_out)
        return replace(record, fan_out=None, held_cursors=(), unstaged=None)

    def _measure_backlog(self, record: ViewRecord) -> float:
        """Return the most seconds of a dimension's log that are captured but not published."""
        sources = {source for group in self._groups for source in group.sources}
        cursors = (cursor for cursor in record.published_cursors if cursor.shard_id.source in sources)
        captures = self._membership.captures
        return max([0.0, *(captures[c.shard_id].record.complete_at - c.complete_at for c in cursors)])

    def _has_unapplied_slice(self, record: ViewRecord) -> bool:
        if not record.fan_out or record.fan_out.is_cancelled or record.fan_out.watermark == 0:
            return False
        gateways = [report for report in self._membership.gateways.values() if not report.is_exporter]
        pins = [item.pins for item in gateways] + [
            item.pins for item in self._membership.query_nodes.values()
        ]
        return self._clock() < (self._deadline or 0) and any(
            item[record.build] <= self._slice_base_sequence for item in pins if record.build in item
        )


def _is_eligible(group: DimensionGroup, record: ViewRecord) -> bool:
    """Lookups by key and pages would change a held relation, or would cover only one of its snapshots."""
    states = filter(None, map(record.partial_mirrors.get, group.mirrors))
    return not any(state.path == "lookup" or state.next_path for state in states)
