"""Templates for `real` and `double precision`. PostgreSQL fails where IEEE 754 overflows or underflows."""

import itertools

from crossfeed.serving.errors import SqlState
from crossfeed.serving.scan_requests import Operator
from crossfeed.serving.sql.templates.table import TemplateTable, build_error, format_sql
from crossfeed.serving.sql.values import nodes
from crossfeed.serving.sql.values.calls import Call
from crossfeed.serving.sql.values.expression import Expression

_OPERATORS: dict[str, Operator] = {"pl": "+", "mi": "-", "mul": "*", "div": "/"}
_INTEGER_ORIGIN = "integer"
COMPARISONS: dict[str, Operator] = {"eq": "=", "ne": "<>", "lt": "<", "le": "<=", "gt": ">", "ge": ">="}
DIVISION_BY_ZERO = build_error("division by zero", SqlState.DIVISION_BY_ZERO)
OUT_OF_RANGE = build_error("value out of range: overflow or underflow", SqlState.NUMERIC_VALUE_OUT_OF_RANGE)


def _build_arithmetic(left: str, operator: str, right: str) -> str:
    result = f"({left} {operator} {right})"
    is_out_of_range = f"isinf({result})"
    if operator in "*/":
        is_out_of_range = f"({is_out_of_range} OR {result} = 0 AND {{0}} <> 0 AND {{1}} <> 0)"
    zero_check = f"WHEN {{1}} = 0 AND NOT isnan({{0}}) THEN {DIVISION_BY_ZERO} " if operator == "/" else ""
    return (
        f"CASE {zero_check}WHEN {is_out_of_range} AND isfinite({{0}}) AND isfinite({{1}}) "
        f"THEN {OUT_OF_RANGE} ELSE {result} END"
    )


def _build_operator_patterns() -> dict[str, str]:
    patterns = {}
    for left_size, right_size in itertools.product("48", repeat=2):
        prefix = f"float{left_size}{right_size if right_size != left_size else ''}"
        parameters = f"(float{left_size},float{right_size})"
        left = "CAST({0} AS DOUBLE)" if left_size < right_size else "{0}"
        right = "CAST({1} AS DOUBLE)" if right_size < left_size else "{1}"
        for suffix, operator in _OPERATORS.items():
            patterns[prefix + suffix + parameters] = _build_arithmetic(left, operator, right)
        for suffix, comparison in COMPARISONS.items() if left_size != right_size else ():
            patterns[prefix + suffix + parameters] = f"({left} {comparison} {right})"
    return patterns


TEMPLATES = TemplateTable()
TEMPLATES.add_patterns(_build_operator_patterns())
TEMPLATES.add_patterns(
    {
        "float8(float4)": "CAST({0} AS DOUBLE)",
        "float4(int2) float4(int4) float4(int8)": "CAST({0} AS FLOAT)",
        "float4(float8)": (
            f"CASE WHEN CAST({{0}} AS FLOAT) = 0 AND {{0}} <> 0 THEN {OUT_OF_RANGE} "
            f"ELSE CAST({{0}} AS FLOAT) END"
        ),
        "float4um(float4) float8um(float8)": "(- {0})",
        "float4abs(float4) float8abs(float8) abs(float4) abs(float8)": "abs({0})",
        "ceil(float8) ceiling(float8)": "ceil({0})",
        "trunc(float8)": "trunc({0})",
        "round(float8)": "CASE WHEN abs({0} - trunc({0})) = 0.5 THEN 2 * round({0} / 2) ELSE round({0}) END",
        "sign(float8)": "CAST(sign({0}) AS DOUBLE)",
        "sqrt(float8) dsqrt(float8)": (
            f"CASE WHEN {{0}} < 0 "
            f"THEN {build_error('cannot take square root of a negative number', '2201F')} "
            "ELSE sqrt({0}) END"
        ),
        **{
            signatures: (
                f"CASE WHEN {{0}} <= 0 THEN {build_error('cannot take logarithm of zero or less', '2201E')} "
                f"ELSE {name}({{0}}) END"
            )
            for signatures, name in {"ln(float8)": "ln", "log(float8) log10(float8)": "log10"}.items()
        },
        "exp(float8)": (
            f"CASE WHEN isfinite({{0}}) AND (isinf(exp({{0}})) OR exp({{0}}) = 0) THEN {OUT_OF_RANGE} "
            "ELSE exp({0}) END"
        ),
        "dpow(float8,float8) pow(float8,float8) power(float8,float8)": (
            "CASE WHEN (NOT isfinite(pow({0}, {1})) OR pow({0}, {1}) = 0 AND {0} <> 0) "
            "AND isfinite({0}) AND isfinite({1}) OR {0} = 0 AND {1} < 0 OR {0} < 0 AND floor({1}) <> {1} "
            f"THEN {build_error('the power is undefined or out of range', '2201F')} "
            f"ELSE pow({{0}}, {{1}}) END"
        ),
        **{f"{name}(float8)": f"{name}({{0}})" for name in ("atan", "cbrt")},
        **{
            f"{name}(float8)": f"CASE WHEN isinf({{0}}) THEN {OUT_OF_RANGE} ELSE {name}({{0}}) END"
            for name in ("sin", "cos", "tan")
        },
        **{
            f"{name}(float8)": f"if(abs({{0}}) > 1 AND NOT isnan({{0}}), {OUT_OF_RANGE}, {name}({{0}}))"
            for name in ("asin", "acos")
        },
        "atan2(float8,float8)": "atan2({0}, {1})",
        "radians(float8)": f"if(radians({{0}}) = 0 AND {{0}} <> 0, {OUT_OF_RANGE}, radians({{0}}))",
        "random()": "random()",
    }
)


@TEMPLATES.register("float8(int2)", "float8(int4)", "float8(int8)")
def _translate_integer_cast(call: Call, value: Expression) -> Expression:
    return Expression(nodes.build_cast(value.sql, "DOUBLE"), call.result_type, origin=_INTEGER_ORIGIN)


@TEMPLATES.register(*(f"float8{suffix}(float8,float8)" for suffix in ("pl", "mi", "mul")))
def _translate_double_arithmetic(call: Call, left: Expression, right: Expression) -> str:
    """The kernel accepts only operands whose result cannot overflow, so only underflow needs a check."""
    operator = _OPERATORS[call.function.name.removeprefix("float8")]
    if operator == "*" and not any(
        value.origin is _INTEGER_ORIGIN or abs(float(value.constant or 0)) > 0.5 for value in (left, right)
    ):
        sql = format_sql(_build_arithmetic("{0}", operator, "{1}"), left.sql, right.sql)
        product = nodes.build_infix(left.sql, "*", right.sql)
        tests = [
            nodes.build_infix(product, "=", "0"),
            *(nodes.build_infix(item.sql, "<>", "0") for item in (left, right)),
        ]
        return nodes.mark_operator(
            sql, "CHECK", product, nodes.build_junction("AND", tests), left.sql, right.sql
        )
    sql = (
        f"invoke(lambda x, y: CASE WHEN isinf(x {operator} y) AND isfinite(x) AND isfinite(y) "
        f"THEN {OUT_OF_RANGE} ELSE x {operator} y END, {left.sql}, {right.sql})"
    )
    return nodes.mark_operator(sql, operator, left.sql, right.sql)


@TEMPLATES.register("float8div(float8,float8)")
def _translate_double_quotient(_: Call, left: Expression, right: Expression) -> str:
    """The kernel accepts only a divisor that cannot be 0 and a result that cannot overflow."""
    sql = format_sql(_build_arithmetic("{0}", "/", "{1}"), left.sql, right.sql)
    quotient = nodes.build_infix(left.sql, "/", right.sql)
    tests = [nodes.build_infix(quotient, "=", "0"), nodes.build_infix(left.sql, "<>", "0")]
    return nodes.mark_operator(
        sql, "CHECK", quotient, nodes.build_junction("AND", tests), left.sql, right.sql
    )


@TEMPLATES.register("floor(float8)")
def _translate_floor(_: Call, value: Expression) -> str:
    return nodes.build_function("floor", value.sql)
