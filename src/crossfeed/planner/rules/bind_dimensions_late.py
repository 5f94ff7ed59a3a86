"""Moves the view's dimensions to the end of its joins, and leaves those joins to its readers.

A join commutes with the later ones unless they read its right side. They then see further rows, on which an
expression may fail. That is harmless, since an error counts only in a row that reaches the view.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from crossfeed.model.plan import Plan
from crossfeed.planner.dimensions import find_range_inputs, is_dimension, rearrange_inputs
from crossfeed.planner.safety import build_binding


def bind_dimensions_late(plan: Plan, row_counts: Mapping[str, int]) -> Plan:
    view, fact_inputs, dimensions = plan.view, {0, *find_range_inputs(plan)}, []
    for right, join in reversed(list(enumerate(view.joins, start=1))):
        condition_inputs = (
            {item.input_index for item in join.condition.arguments} if join.condition else set()
        )
        # A left join's condition becomes part of the fact's key, and an inner join's becomes a filter.
        has_late_padding = join.kind == "left" and right in condition_inputs
        if right in fact_inputs or has_late_padding or not is_dimension(plan, right, row_counts):
            fact_inputs |= {right, join.left_input, *condition_inputs}
        else:
            dimensions.append(right)
            fact_inputs |= {join.left_input, *(condition_inputs if join.kind == "left" else ())}
    if not dimensions:
        return plan
    view = rearrange_inputs(view, [*sorted(fact_inputs), *sorted(dimensions)], {})
    plan = replace(plan, stages=(*plan.stages[:-1], view))
    return replace(plan, binding=build_binding(plan, len(fact_inputs)))
