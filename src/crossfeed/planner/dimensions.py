"""Recognizes the dimensions among the inputs of a view's stage, and rearranges those inputs."""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from crossfeed.model.operations import Aggregate, ConstantRows, has_unique_key
from crossfeed.model.plan import ROW_ID_COLUMN, InputColumn, Plan, Stage
from crossfeed.planner.pipeline import MAX_LATE_BOUND_ROW_COUNT


def is_dimension(plan: Plan, input_index: int, row_counts: Mapping[str, int]) -> bool:
    """Return whether an input of the view is small, replicated and joined on a key of each shard.

    `row_counts` are by mirror name.
    """
    view = plan.view
    name = view.inputs[input_index]
    return (
        plan.is_replicated(name)
        and estimate_row_count(plan, name, row_counts) <= MAX_LATE_BOUND_ROW_COUNT
        and is_key(plan, name, view.joins[input_index - 1].right_columns)
    )


def find_range_inputs(plan: Plan) -> set[int]:
    """Return the view's inputs that a conjunct reads together with another side of a multiplying join.

    Such a conjunct, like a test for a validity period, may be all that keeps the stored rows from being a
    product of tables. A single join to the children of input 0 gives no more rows than its tables have.
    """
    view, roots, multiplying = plan.view, [0], []
    for right, join in enumerate(view.joins, start=1):
        is_unique = is_key(plan, view.inputs[right], join.right_columns)
        roots.append(roots[join.left_input] if is_unique else right)
        multiplying += [] if is_unique else [join]
    if len(multiplying) <= 1 and all(
        join.left_input == 0 and is_key(plan, view.inputs[0], join.left_columns) for join in multiplying
    ):
        return set()
    conditions = [view.filter, *(join.condition for join in view.joins if join.kind == "inner")]
    conjuncts = [item for condition in conditions if condition for item in condition.list_conjuncts()]
    groups = [{argument.input_index for argument in item.arguments} for item in conjuncts]
    return {index for group in groups if len({roots[index] for index in group}) > 1 for index in group}


def estimate_row_count(plan: Plan, relation: str, row_counts: Mapping[str, int]) -> int:
    if relation in row_counts:
        return row_counts[relation]
    stage = plan.get_stage(relation)
    if isinstance(stage, Aggregate) and stage.is_global:
        return 1
    if isinstance(stage, ConstantRows):
        return stage.row_count
    names = [stage.inputs[index] for index in stage.key_inputs] if isinstance(stage, Stage) else stage.inputs
    return max(estimate_row_count(plan, name, row_counts) for name in names)


def list_used_columns(stage: Stage) -> set[InputColumn]:
    """Return the columns that `stage` reads, other than as the right key of a join."""
    expressions = [stage.filter, *(j.condition for j in stage.joins), *(o.expression for o in stage.outputs)]
    keys = {column for join in stage.joins for column in join.list_left_columns()}
    return keys.union(*(expression.arguments for expression in expressions if expression))


def rearrange_inputs(stage: Stage, order: Sequence[int], moved: Mapping[InputColumn, InputColumn]) -> Stage:
    """Return `stage` with the inputs at the indexes `order`. `moved` replaces the columns of any others."""

    def convert_column(column: InputColumn) -> InputColumn:
        column = moved.get(column, column)
        return InputColumn(order.index(column.input_index), column.name)

    return replace(
        stage,
        inputs=tuple(stage.inputs[index] for index in order),
        joins=tuple(stage.joins[index - 1].map_columns(convert_column) for index in order[1:]),
        filter=stage.filter and stage.filter.map_arguments(convert_column),
        outputs=tuple(
            replace(o, expression=o.expression.map_arguments(convert_column)) for o in stage.outputs
        ),
        key_inputs=tuple(sorted(map(order.index, stage.key_inputs))),
    )


def is_key(plan: Plan, relation: str, names: Sequence[str]) -> bool:
    """Return whether the columns `names` would identify a row of `relation` if each table had one shard."""
    for mirror in plan.mirrors:
        if mirror.name == relation:
            return ROW_ID_COLUMN.name in names or set(names) >= set(mirror.table.primary_key) > set()
    stage = plan.get_stage(relation)
    if not isinstance(stage, Stage):
        return has_unique_key(stage) and set(names) >= set(stage.partition_by)
    copied = [
        o.expression.arguments[0] for o in stage.outputs if o.expression.is_column and o.column.name in names
    ]
    return is_key(plan, stage.inputs[0], [item.name for item in copied if item.input_index == 0]) and all(
        is_key(plan, name, join.right_columns)
        for name, join in zip(stage.inputs[1:], stage.joins, strict=True)
    )
