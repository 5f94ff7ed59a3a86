"""Separates the checks for errors, such as a float's overflow, from the values that they guard.

The kernel cannot fail. So it computes a value as if no check applied, and also aggregates the checks'
conditions. The result counts only if none has been true, and DuckDB raises the error otherwise.
"""

import functools

from msgspec.structs import replace

from crossfeed.model.plan import InputColumn
from crossfeed.serving.planning import syntax
from crossfeed.serving.planning.plan import format_value
from crossfeed.serving.planning.values import MAX_REPEATED_LENGTH, ValueConverter, build_choice
from crossfeed.serving.scan.operands import UnsupportedError
from crossfeed.serving.scan.requests import Call, Value
from crossfeed.serving.scan.values import find_hourly_call

# Only a hint: taking any other constant for an error makes a scan slower, but never wrong.
_ERROR_MARKER = "SQLSTATE "
_FALSE = Call("false")


@functools.lru_cache(1024)
def split_guards(value: Value) -> tuple[Value, tuple[Value, ...]]:
    """Return a value that equals `value` where none of the conditions is true, and those conditions."""
    if isinstance(value, InputColumn) or value.operator == "HOURLY":
        return value, ()
    if value.operator == "CHECK":
        (result, result_guards), (condition, condition_guards) = map(split_guards, value.arguments[:2])
        return result, tuple(dict.fromkeys((*result_guards, *condition_guards, condition)))
    if _ERROR_MARKER not in format_value(value) or (not value.sql_type and find_hourly_call(value)):
        return value, ()
    parts = list(map(split_guards, value.arguments))
    arguments = tuple(argument for argument, _ in parts)
    guards = tuple(guard for _, argument_guards in parts for guard in argument_guards)
    if body := _expand_binding(value.template, arguments):
        result, body_guards = split_guards(body)
        return result, guards + body_guards
    if value.operator == "IF":
        return _split_choice(parts)
    return replace(value, arguments=arguments), guards


def _split_choice(parts: list[tuple[Value, tuple[Value, ...]]]) -> tuple[Value, tuple[Value, ...]]:
    """`parts` are the results of `split_guards` for the arguments of an `IF`."""
    operands, guards = [parts[-1][0]], parts[-1][1]
    for index in reversed(range(0, len(parts) - 1, 2)):
        (condition, condition_guards), (branch, branch_guards) = parts[index : index + 2]
        guards = (
            *condition_guards,
            *(build_choice(condition, guard, _FALSE) for guard in branch_guards),
            *(build_choice(condition, _FALSE, guard) for guard in guards),
        )
        if isinstance(branch, Call) and not branch.arguments and _ERROR_MARKER in branch.template:
            guards = (*guards, condition)
        else:
            operands[:0] = condition, branch
    return build_choice(*operands) if len(operands) > 1 else operands[0], guards


def _expand_binding(template: str, arguments: tuple[Value, ...]) -> Value | None:
    """Return the body of `invoke(lambda parameters: body, values)`, with the values in it."""
    if not template.startswith("invoke((lambda "):
        return None
    names = [f"crossfeed_argument_{index}" for index in range(len(arguments))]
    function, *operands = (
        item["expression"] for item in syntax.parse_expression(template.format(*names))["arguments"]
    )
    values = {(name,): argument for name, argument in zip(names, arguments, strict=True)}
    converter = ValueConverter(lambda node: values.get(tuple(node.get("column_names", ()))), ())
    parameters = [
        tuple(node["column_names"]) for node in syntax.walk_tree(function["lhs"]) if "column_names" in node
    ]
    values.update(zip(parameters, converter.find_values(operands) or (), strict=False))
    body = converter.find_value(function["expr"])
    if body and len(format_value(body)) > MAX_REPEATED_LENGTH:
        raise UnsupportedError
    return body
