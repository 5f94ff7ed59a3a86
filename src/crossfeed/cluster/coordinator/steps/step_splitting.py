"""Splits a backfill step whose joins multiply its rows, so that workers store the result in parts.

A step is sized by its input, because its result is unknown beforehand. A worker refuses one whose join grows
too much, before it builds the rows. The next attempt reads the same chunks in several steps of one commit.
The tables keep their order, so those steps equal a backfill with smaller chunks.
"""

from collections.abc import Iterable

from crossfeed.cluster.coordinator.steps.scheduling import Read, Schedule, StepInput
from crossfeed.model.operations import Aggregate, TopRows
from crossfeed.model.plan import Plan, Stage

_MAX_JOIN_GROWTH = 2_000_000
_SPLIT_FACTOR = 16
_MAX_SPLIT_COUNT = 2
"""After this many splits the steps have no limit, since a single row may exceed it."""


def split_backfill_step(plans: Iterable[Plan], schedule: Schedule, split_count: int) -> Schedule:
    """`schedule` reads only chunks, which workers have refused `split_count` times."""
    if not schedule.steps or any(map(_joins_updated_rows, plans)):
        return schedule
    [step], slice_count = schedule.steps, _SPLIT_FACTOR**split_count
    max_growth = _MAX_JOIN_GROWTH if split_count < _MAX_SPLIT_COUNT else None
    if split_count == 0:
        return Schedule([StepInput(step.groups, None, max_growth)], schedule.record)
    groups_by_mirror: dict[str, list[list[Read]]] = {}
    for group in step.groups:
        [((mirror_name, _), _)] = group
        groups_by_mirror.setdefault(mirror_name, []).append(group)
    steps = [
        StepInput(groups, (index, slice_count), max_growth)
        for groups in groups_by_mirror.values()
        for index in range(slice_count)
    ]
    return Schedule(steps, schedule.record)


def _joins_updated_rows(plan: Plan) -> bool:
    """Every step may replace all groups or ranked rows, so more steps would only repeat a join of those."""
    updated_names: set[str] = set()
    for stage in plan.stages:
        has_updated_input = not updated_names.isdisjoint(stage.inputs)
        if has_updated_input and isinstance(stage, Stage) and stage.joins:
            return True
        if has_updated_input or isinstance(stage, Aggregate | TopRows):
            updated_names.add(stage.name)
    return False
