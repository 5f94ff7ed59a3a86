"""Removes a left join to a small table that has at most one match, and of which no column is read.

    SELECT f(l) FROM l LEFT JOIN r ON r.key = l.x  =  SELECT f(l) FROM l

A view on a wide view usually has several such joins. The table's mirror stays in the plan, because the view's
positions and `verify` still cover it. Without its join that mirror has no semijoin, and is read in full. So
a table whose lookups might save egress keeps its join.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from crossfeed.model.operations import Operation
from crossfeed.model.plan import Plan, Stage
from crossfeed.planner.dimensions import list_used_columns, rearrange_inputs
from crossfeed.planner.pipeline import SMALL_TABLE_ROW_COUNT


def drop_unused_joins(plan: Plan, row_counts: Mapping[str, int]) -> Plan:
    stages: list[Stage | Operation] = []
    for stage in reversed(plan.stages):
        if not stages or any(stage.name in reader.inputs for reader in stages):
            stages.append(_drop_joins(plan, stage, row_counts) if isinstance(stage, Stage) else stage)
    return replace(plan, stages=tuple(reversed(stages)))


def _drop_joins(plan: Plan, stage: Stage, row_counts: Mapping[str, int]) -> Stage:
    is_selective = any(
        item.has_conditions or any(join.kind == "inner" for join in item.joins) for item in plan.join_stages
    )
    max_row_count = max(SMALL_TABLE_ROW_COUNT, 0 if is_selective else row_counts.get(stage.inputs[0], 0))
    for right, join in reversed(list(enumerate(stage.joins, start=1))):
        if (
            join.kind == "left"
            and not (join.condition or join.pruning_columns or right in stage.key_inputs)
            and all(column.input_index != right for column in list_used_columns(stage))
            and all(_is_source_column(plan, stage.inputs[join.left_input], n) for n in join.left_columns)
            and _is_small_table(plan, stage.inputs[right], row_counts, max_row_count)
        ):
            stage = rearrange_inputs(stage, [i for i in range(len(stage.inputs)) if i != right], {})
    return stage


def _is_source_column(plan: Plan, relation: str, name: str) -> bool:
    """A computed key keeps its join, so that an expression which fails still stops the view."""
    if not (stage := next((item for item in plan.join_stages if item.name == relation), None)):
        return any(mirror.name == relation for mirror in plan.mirrors)
    [expression] = (output.expression for output in stage.outputs if output.column.name == name)
    return expression.is_column and all(
        _is_source_column(plan, stage.inputs[item.input_index], item.name) for item in expression.arguments
    )


def _is_small_table(plan: Plan, name: str, row_counts: Mapping[str, int], max_row_count: int) -> bool:
    """Return whether the relation `name` is a replicated copy of a mirror with up to `max_row_count` rows."""
    if not plan.is_replicated(name) or (stage := plan.get_join_stage(name)).joins or stage.has_conditions:
        return False
    return 0 <= row_counts.get(stage.inputs[0], -1) <= max_row_count
