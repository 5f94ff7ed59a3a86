"""Separates the checks for errors, such as a float's overflow, from the values that they guard.

The kernel cannot fail. So it computes a value as if no check applied, and also aggregates the checks'
conditions. The result counts only if none has been true, and DuckDB raises the error otherwise.
"""

import functools

from msgspec.structs import replace

from crossfeed.model.plan import InputColumn
from crossfeed.serving.planning.values import build_choice
from crossfeed.serving.scan_requests import Call, Value

_FALSE = Call("false")


@functools.lru_cache(1024)
def split_guards(value: Value) -> tuple[Value, tuple[Value, ...]]:
    """Return a value that equals `value` where none of the conditions is true, and those conditions."""
    if isinstance(value, InputColumn) or value.operator == "HOURLY":
        return value, ()
    if value.operator == "CHECK":
        (result, result_guards), (condition, condition_guards) = map(split_guards, value.arguments[:2])
        return result, tuple(dict.fromkeys((*result_guards, *condition_guards, condition)))
    parts = list(map(split_guards, value.arguments))
    if not (guards := tuple(guard for _, argument_guards in parts for guard in argument_guards)):
        return value, ()
    unguarded = replace(value, arguments=tuple(argument for argument, _ in parts))
    return unguarded, _list_branch_guards(parts) if value.operator == "IF" else guards


def _list_branch_guards(parts: list[tuple[Value, tuple[Value, ...]]]) -> tuple[Value, ...]:
    """`parts` are the results of `split_guards` for the arguments of an `IF`."""
    guards = parts[-1][1]
    for index in reversed(range(0, len(parts) - 1, 2)):
        (condition, condition_guards), (_, branch_guards) = parts[index : index + 2]
        guards = (
            *condition_guards,
            *(build_choice(condition, guard, _FALSE) for guard in branch_guards),
            *(build_choice(condition, _FALSE, guard) for guard in guards),
        )
    return guards
