"""Joins a small table that only another small table references into that one.

    (fact ⋈ parent) ⋈ child  =  fact ⋈ (parent ⋈ child)

The result is keyed by the fact's columns, and so can be bound late. If the child's join is an inner one it
rejects a padded parent, whose join therefore becomes an inner one too.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from crossfeed.model.plan import Expression, InputColumn, Output, Plan, Stage
from crossfeed.planner.dimensions import is_dimension, list_used_columns, rearrange_inputs
from crossfeed.planner.emit import make_unique_name


def merge_dimensions(plan: Plan, row_counts: Mapping[str, int]) -> Plan:
    for child in reversed(range(1, len(plan.view.inputs))):
        plan = _merge_into_parent(plan, child, row_counts) or plan
    return plan


def _merge_into_parent(plan: Plan, child: int, row_counts: Mapping[str, int]) -> Plan | None:
    stages, view = list(plan.stages[:-1]), plan.view
    join = view.joins[child - 1]
    parent = join.left_input
    if not (parent and is_dimension(plan, parent, row_counts) and is_dimension(plan, child, row_counts)):
        return None
    stage = plan.get_join_stage(view.inputs[parent])
    origins = {
        item.column.name: item.expression.arguments[0] for item in stage.outputs if item.expression.is_column
    }
    arguments = join.list_left_columns()
    arguments += join.condition.arguments if join.condition else ()
    if not all(a.input_index == child or (a.input_index == parent and a.name in origins) for a in arguments):
        return None
    # A semijoin on the parent needs the parent's rows as they are before the child's are looked up.
    is_referenced = any(mirror.semijoin and mirror.semijoin.relation == stage.name for mirror in plan.mirrors)
    if is_referenced or len({origins[item.name].input_index for item in join.list_left_columns()}) > 1:
        return None

    merged, child_names = _build_merged_stage(plan, stage, child, origins)
    joins = list(view.joins)
    joins[parent - 1] = (
        replace(joins[parent - 1], kind="inner") if join.kind == "inner" else joins[parent - 1]
    )
    view = replace(
        view,
        inputs=(*view.inputs[:parent], merged.name, *view.inputs[parent + 1 :]),
        joins=tuple(joins),
        key_inputs=tuple({parent if index == child else index for index in view.key_inputs}),
    )
    order = [index for index in range(len(view.inputs)) if index != child]
    moved = {InputColumn(child, old): InputColumn(parent, new) for old, new in child_names.items()}
    stages += [merged, rearrange_inputs(view, order, moved)]
    if not any(stage.name in item.inputs for item in stages):
        stages.remove(stage)
    return replace(plan, stages=tuple(stages))


def _build_merged_stage(
    plan: Plan, parent: Stage, child: int, origins: Mapping[str, InputColumn]
) -> tuple[Stage, dict[str, str]]:
    """Return `parent` joined to the view's input `child`, and the new name of each column of that."""
    view, index = plan.view, len(parent.inputs)
    join = view.joins[child - 1].map_columns(
        lambda column: (
            InputColumn(index, column.name) if column.input_index == child else origins[column.name]
        )
    )
    outputs, names, used = list(parent.outputs), {}, list_used_columns(view)
    for column in plan.get_columns(view.inputs[child]):
        if InputColumn(child, column.name) in used:
            names[column.name] = make_unique_name(column.name, [output.column.name for output in outputs])
            expression = Expression("a0", (InputColumn(index, column.name),))
            outputs.append(Output(replace(column, name=names[column.name]), expression))
    merged = replace(
        parent,
        name=make_unique_name(
            "join_replicated", [*(m.name for m in plan.mirrors), *(s.name for s in plan.stages)]
        ),
        inputs=(*parent.inputs, view.inputs[child]),
        joins=(*parent.joins, join),
        outputs=tuple(outputs),
        key_inputs=parent.key_inputs + ((index,) if child in view.key_inputs else ()),
    )
    return merged, names
