"""Finds the stages of a plan that can store far more rows than its tables and its result have."""

from crossfeed.model.operations import Aggregate, GroupSummary, TopRows
from crossfeed.model.plan import Plan, Stage
from crossfeed.planner.dimensions import is_key


def list_growth_warnings(plan: Plan) -> list[str]:
    """Warn of each join that stores pairs of rows, chosen by a condition, for a later stage to reduce."""
    reduced_names: set[str] = set()
    for stage in reversed(plan.stages):
        if isinstance(stage, Aggregate | GroupSummary | TopRows) or stage.name in reduced_names:
            reduced_names.update(stage.inputs)
    return [
        f"the stage {stage.name} stores every matching pair of {stage.inputs[0]} and {name} "
        "before it reduces them, so its memory can grow with the square of a key's rows. "
        "A window function or ASOF JOIN stores no pairs."
        for stage in plan.join_stages
        if stage.name in reduced_names and not (stage.match_limit or stage.is_streamed)
        for name in _list_paired_inputs(plan, stage)
    ]


def _list_paired_inputs(plan: Plan, stage: Stage) -> list[str]:
    """Return the inputs that are joined many-to-many, and that a condition compares with another input."""
    conditions = filter(None, [stage.filter, *(join.condition for join in stage.joins)])
    conjuncts = (conjunct for condition in conditions for conjunct in condition.list_conjuncts())
    groups = ({argument.input_index for argument in conjunct.arguments} for conjunct in conjuncts)
    compared = {index for group in groups if len(group) > 1 for index in group}
    return [
        stage.inputs[right]
        for right, join in enumerate(stage.joins, start=1)
        if right in compared
        and not is_key(plan, stage.inputs[right], join.right_columns)
        and not is_key(plan, stage.inputs[join.left_input], join.left_columns)
    ]
