"""Splits calls with many operands into the kernel's operators, once the operands' types are known.

DuckDB casts each operand directly to the common type of all. A nested call would see only some of them.
"""

import duckdb

from crossfeed.serving.planning.values import escape_braces, is_string_literal
from crossfeed.serving.scan.evaluation import Evaluator
from crossfeed.serving.scan.operands import get_exact_limits
from crossfeed.serving.scan_requests import Call, Value

_CHOICE_TEMPLATE = "CASE WHEN {0} THEN {1} ELSE {2} END"
_MAX_NARROW_PRECISION = 18


def nest_branches(call: Call, evaluator: Evaluator) -> Call:
    """Return an `IF` or a `COALESCE` as calls with two branches each, all of the result's type."""
    sql_type = evaluator.get_type(call)

    def cast_branch(branch: Value) -> Value:
        if evaluator.get_type(branch) == sql_type:
            return branch
        return Call(f"CAST({{0}} AS {escape_braces(sql_type)})", (branch,), "CAST", call.time_zone)

    template, step = (_CHOICE_TEMPLATE, 2) if call.operator == "IF" else ("coalesce({0}, {1})", 1)
    result = cast_branch(call.arguments[-1])
    for index in reversed(range(0, len(call.arguments) - 1, step)):
        *conditions, branch = call.arguments[index : index + step]
        result = Call(template, (*conditions, cast_branch(branch), result), call.operator, call.time_zone)
    assert isinstance(result, Call)
    return result


def can_split_range(call: Call, evaluator: Evaluator) -> bool:
    """Return whether each comparison of `split_range` converts its operands as the `BETWEEN` does."""
    try:
        value_type, *bound_types = map(evaluator.get_type, call.arguments)
    except duckdb.Error:
        return False
    if bound_types[0] == bound_types[1]:
        return is_string_literal(call.arguments[1]) == is_string_literal(call.arguments[2])
    return all(map(_is_narrow_number, bound_types)) and (
        value_type == "DOUBLE" or _is_narrow_number(value_type)
    )


def split_range(call: Call) -> Call:
    value, low, high = call.arguments
    comparisons = (
        Call("({0} >= {1})", (value, low), ">=", call.time_zone),
        Call("({0} <= {1})", (value, high), "<=", call.time_zone),
    )
    return Call("({0} AND {1})", comparisons, "AND", call.time_zone)


def _is_narrow_number(sql_type: str) -> bool:
    """Return whether `sql_type` is exact, and has an exact common type with every other such type."""
    if sql_type.startswith("DECIMAL("):
        return int(sql_type[len("DECIMAL(") :].partition(",")[0]) <= _MAX_NARROW_PRECISION
    return "HUGEINT" not in sql_type and get_exact_limits(sql_type) is not None
