"""Compares two plans of one view by the rows that they store between the mirrors and the view."""

from collections.abc import Mapping

from crossfeed.model.operations import Aggregate
from crossfeed.model.plan import Plan, Stage
from crossfeed.planner.pipeline import REPLICATION_SIZE_RATIO

_MIN_SAVED_SHARE = 1 / 3
_MIN_SAVED_ROW_COUNT = 200_000


def is_worth_rebuilding(old_plan: Plan, new_plan: Plan, row_counts: Mapping[str, int]) -> bool:
    """`row_counts` are by table label."""
    if _count_lower_aggregates(new_plan) > _count_lower_aggregates(old_plan):
        return True
    old_cost, new_cost = (_estimate_stage_row_count(plan, row_counts) for plan in (old_plan, new_plan))
    return old_cost - new_cost >= max(old_cost * _MIN_SAVED_SHARE, _MIN_SAVED_ROW_COUNT)


def _count_lower_aggregates(plan: Plan) -> int:
    """Each of those saves a join of all facts whenever a small table changes."""
    return sum(isinstance(stage, Aggregate) and stage.keeps_errors for stage in plan.stages)


def _estimate_stage_row_count(plan: Plan, row_counts: Mapping[str, int]) -> int:
    sizes, total = {mirror.name: row_counts.get(mirror.table.label, 0) for mirror in plan.mirrors}, 0
    for stage in plan.stages[:-1]:
        indexes = stage.key_inputs if isinstance(stage, Stage) else range(len(stage.inputs))
        is_single_row = isinstance(stage, Aggregate) and stage.is_global
        sizes[stage.name] = 1 if is_single_row else max((sizes[stage.inputs[i]] for i in indexes), default=0)
        if isinstance(stage, Stage) and stage.is_streamed:
            continue
        total += sizes[stage.name] * (REPLICATION_SIZE_RATIO if plan.is_replicated(stage.name) else 1)
    return total
