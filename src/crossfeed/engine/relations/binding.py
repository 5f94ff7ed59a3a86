"""Splits a view's stage into the fact rows that workers store and the rest, which readers evaluate."""

import functools
from typing import NamedTuple

from msgspec.structs import replace

from crossfeed.model.plan import Expression, InputColumn, Output, Plan, Stage, conjoin_expressions
from crossfeed.model.schema import HIDDEN_COLUMN_PREFIX, Column


class SplitView(NamedTuple):
    """The other fields refer to the outputs of `fact_stage`, as those of a `StoredView` do."""

    fact_stage: Stage
    fact_keys: tuple[tuple[str, ...], ...]
    filters: tuple[Expression, ...]
    outputs: tuple[Output, ...]


@functools.lru_cache(256)
def split_view(plan: Plan) -> SplitView:
    stage = plan.view
    input_count = plan.binding.fact_input_count if plan.binding else len(stage.inputs)
    fact_outputs: list[Output] = []

    def is_late(expression: Expression) -> bool:
        return any(argument.input_index >= input_count for argument in expression.arguments)

    def get_column(argument: InputColumn) -> Column:
        columns = plan.get_columns(stage.inputs[argument.input_index])
        return next(column for column in columns if column.name == argument.name)

    def store_column(argument: InputColumn, condition: Expression | None = None) -> str:
        """Return the name of a fact column that has `argument` where `condition` is true."""
        expression = Expression("a0", (argument,))
        if condition:
            sql = f"CASE WHEN ({condition.sql}) THEN a{len(condition.arguments)} END"
            expression = Expression(sql, (*condition.arguments, argument))
        if not any(output.expression == expression for output in fact_outputs):
            name = f"{HIDDEN_COLUMN_PREFIX}{len(fact_outputs)}_{argument.name}"
            fact_outputs.append(Output(replace(get_column(argument), name=name), expression))
        return next(output.column.name for output in fact_outputs if output.expression == expression)

    def bind_late(expression: Expression) -> Expression:
        arguments = (
            InputColumn(argument.input_index - input_count + 1, argument.name)
            if argument.input_index >= input_count
            else InputColumn(0, store_column(argument))
            for argument in expression.arguments
        )
        return Expression(expression.sql, tuple(arguments))

    fact_outputs += [output for output in stage.outputs if not is_late(output.expression)]
    outputs = tuple(
        Output(output.column, bind_late(output.expression))
        if is_late(output.expression)
        else Output(output.column, Expression("a0", (InputColumn(0, output.column.name),)))
        for output in stage.outputs
    )
    late_joins = stage.joins[input_count - 1 :]
    fact_keys = tuple(
        tuple(
            store_column(InputColumn(join.left_input, name), join.condition if join.kind == "left" else None)
            for name in join.left_columns
        )
        for join in late_joins
    )
    conditions = [*(join.condition for join in late_joins if join.kind == "inner"), stage.filter]
    conjuncts = [item for condition in conditions if condition for item in condition.list_conjuncts()]
    filters = tuple(map(bind_late, filter(is_late, conjuncts)))
    fact_filter = stage.filter
    if filters or any(conditions[:-1]):
        fact_filter = conjoin_expressions([item for item in conjuncts if not is_late(item)])
    fact_stage = Stage(
        stage.name,
        stage.inputs[:input_count],
        stage.joins[: input_count - 1],
        fact_filter,
        tuple(fact_outputs),
        tuple(index for index in stage.key_inputs if index < input_count),
        is_stable=stage.is_stable,
    )
    return SplitView(fact_stage, fact_keys, filters, outputs)
