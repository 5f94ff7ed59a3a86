"""Formats a plan for `crossfeed explain`."""

from collections.abc import Sequence

from crossfeed.model.cell_errors import is_error_column
from crossfeed.model.operations import (
    Aggregate,
    AsOfMatch,
    ConstantRows,
    FunctionCall,
    GroupSummary,
    Operation,
    Threshold,
    TopRows,
    UnionAll,
    Unnest,
    Window,
)
from crossfeed.model.plan import Expression, Mirror, Plan, Stage
from crossfeed.model.predicates import format_predicate
from crossfeed.model.types import quote_identifier


def format_plan(plan: Plan) -> str:
    """Return the mirrors in backfill order, then the stages in dependency order, as lines of text."""
    lines = [line for mirror in plan.mirrors for line in _format_mirror(mirror)]
    for stage in plan.stages:
        lines += _format_stage(stage, plan) if isinstance(stage, Stage) else _format_operation(stage)
    return "\n".join(lines)


def _format_mirror(mirror: Mirror) -> list[str]:
    table = mirror.table
    shards = f" ({mirror.shard_count} shards)" if mirror.shard_count > 1 else ""
    partitioning = _format_partitioning(table.primary_key) if table.primary_key else "without a key"
    column_names = (column.name for column in table.columns if not is_error_column(column.name))
    lines = [
        f"mirror {mirror.name}: {table.source}.{table.name}{shards}, {partitioning}",
        f"  columns {', '.join(map(_format_name, column_names))}",
    ]
    if mirror.predicate:
        lines.append(f"  needs rows where {format_predicate(mirror.predicate, _format_name)}")
    if semijoin := mirror.semijoin:
        own, other = (
            ", ".join(map(_format_name, names)) for names in (semijoin.columns, semijoin.relation_columns)
        )
        lines.append(f"  needs rows where ({own}) is in {semijoin.relation} ({other})")
    return lines


def _format_stage(stage: Stage, plan: Plan) -> list[str]:
    is_view = stage is plan.view
    placement = "replicated" if plan.is_replicated(stage.name) else _format_partitioning(stage.partition_by)
    placement = "not stored" if stage.is_streamed else placement
    lines = ["view" if is_view else f"stage {stage.name}: {placement}"]
    lines.append(f"  from {stage.inputs[0]} t0")
    for index, join in enumerate(stage.joins, 1):
        if is_view and plan.binding and index == plan.binding.fact_input_count:
            check = "" if plan.binding.safety_condition else ", checked row by row"
            lines.append(f"  -- dimensions, joined when a query runs{check}")
        conditions = [
            f"t{join.left_input}.{_format_name(left)} = t{index}.{_format_name(right)}"
            for left, right in zip(join.left_columns, join.right_columns, strict=True)
        ]
        conditions += [
            f"t{join.left_input}.{_format_name(left)} = t{index}.{_format_name(right)} (or an error)"
            for left, right in join.pruning_columns
        ]
        conditions += [_format_expression(join.condition)] if join.condition else []
        cardinality = "" if index in stage.key_inputs else " (at most one match)"
        lines.append(
            f"  {join.kind} join {stage.inputs[index]} t{index} on {' AND '.join(conditions)}{cardinality}"
        )
    if stage.filter:
        lines.append(f"  where {_format_expression(stage.filter)}")
    if stage.match_limit:
        lines.append(
            f"  only the matches that can be among the first {stage.match_limit.count} of a row of t0"
        )
    for output in stage.outputs:
        column = output.column
        lines.append(
            f"  output {_format_name(column.name)} {column.type} = {_format_expression(output.expression)}"
        )
    return lines


def _format_operation(operation: Operation) -> list[str]:
    lines = [f"stage {operation.name}: {_format_partitioning(operation.partition_by)}"]
    match operation:
        case Aggregate():
            columns = operation.columns[len(operation.partition_by) :]
            for column, item in zip(columns, operation.accumulators, strict=True):
                call = f"{item.function}({', '.join(map(_format_name, item.arguments))})"
                input_name = operation.inputs[item.input_index]
                lines.append(f"  aggregate {_format_name(column.name)} = {call} of {input_name}")
        case TopRows():
            order = ", ".join(f"{_format_name(name)} {direction}" for name, direction in operation.order)
            lines.append(f"  first {operation.limit} of {operation.inputs[0]} by {order or 'row id'}")
        case UnionAll():
            lines.append(f"  union all of {', '.join(operation.inputs)}")
        case Unnest():
            lines.append(f"  unnest the last column of {operation.inputs[0]}")
        case Window():
            order = ", ".join(f"{_format_name(name)} {direction}" for name, direction in operation.order)
            lines.append(f"  window over {operation.inputs[0]} by {order or 'row id'}")
            lines += _format_calls(operation, operation.functions)
        case GroupSummary():
            method = "by an ordered index" if operation.quantiles else "from all of its rows"
            lines.append(f"  aggregate each changed group of {operation.inputs[0]} {method}")
            lines += _format_calls(operation, operation.calls)
        case AsOfMatch():
            left, right = (
                f"{name} ({', '.join(map(_format_name, columns))})"
                for name, columns in zip(
                    operation.inputs, (operation.left_columns, operation.right_columns), strict=True
                )
            )
            operator = ("<" if operation.is_forward else ">") + ("" if operation.is_strict else "=")
            action = "ordered test" if isinstance(operation, Threshold) else "nearest match"
            lines.append(f"  {action} of {left} {operator} {right}")
        case ConstantRows():
            lines.append(f"  {operation.row_count} constant rows")
    return lines


def _format_calls(operation: Operation, calls: Sequence[FunctionCall]) -> list[str]:
    return [
        f"  output {_format_name(column.name)} = {call.format_sql([*map(_format_name, call.arguments)], 'w')}"
        for column, call in zip(operation.columns[-len(calls) :], calls, strict=True)
    ]


def _format_partitioning(column_names: Sequence[str]) -> str:
    return f"partitioned by {', '.join(map(_format_name, column_names))}" if column_names else "not moved"


def _format_expression(expression: Expression) -> str:
    return expression.format_sql(lambda column: f"t{column.input_index}.{_format_name(column.name)}")


def _format_name(name: str) -> str:
    return name if name.isidentifier() else quote_identifier(name)
