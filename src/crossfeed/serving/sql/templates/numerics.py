"""Templates for `numeric`.

Sums and products of `DECIMAL` values are exact in DuckDB, or fail. A quotient's scale differs by row, so it
is text, which the functions of `crossfeed.model.exact` compute on at about 0.5 µs an operation.

Rounding a quotient avoids most of that cost. A chain of at most `_MAX_OPERATION_COUNT` products and quotients
is also computed in doubles. Each operation and conversion errs by at most a few parts in 10^16, and so does
each of PostgreSQL's rounded quotients. So the two results differ by far less than `_TOLERANCE` times their
value, and round alike unless the double is that near a boundary. Only those rows take the exact path.
"""

from dataclasses import replace
from typing import NamedTuple

from crossfeed.model.exact.quotients import PART_DIGIT_COUNT, QUOTIENT_FUNCTION, SCALE_PLACE
from crossfeed.serving.scan_requests import Operator
from crossfeed.serving.sql.templates.floats import DIVISION_BY_ZERO, OUT_OF_RANGE
from crossfeed.serving.sql.templates.table import TemplateTable, format_sql, get_constant
from crossfeed.serving.sql.values import nodes
from crossfeed.serving.sql.values.calls import Call
from crossfeed.serving.sql.values.expression import (
    MAX_PRECISION,
    Choice,
    Expression,
    build_decimal,
    get_duckdb_type,
)
from crossfeed.serving.sql.values.text_format import format_text
from crossfeed.serving.wire.pg_types import NUMERIC

TEMPLATES = TemplateTable()

_INTEGER_PRECISIONS = {"int2": 5, "int4": 10, "int8": 19}
_MAX_INT64_PRECISION = 18
_MAX_DOUBLE_PRECISION = 15
# A result that may exceed a DECIMAL stays one while it has room for this many integer digits.
_MIN_INTEGER_DIGIT_COUNT = 20
_MAX_OPERATION_COUNT = 6
_TOLERANCE = "1e-13"
_ALIGNED_OPERATIONS: dict[str, tuple[str, Operator]] = {
    "add": ("add", "+"),
    "sub": ("subtract", "-"),
    "mod": ("modulo", "%"),
}


class _Approximation(NamedTuple):
    """The origin of a finite value: its SQL in doubles, and a bound on its number of integer digits.

    `operands` is set for a quotient of two values with fixed scales.
    """

    sql: str
    integer_digit_count: int
    operation_count: int = 0
    is_per_row: bool = True
    operands: tuple[Expression, Expression] | None = None


@TEMPLATES.register("numeric(int2)", "numeric(int4)", "numeric(int8)")
def _translate_integer_cast(_: Call, value: Expression) -> Expression:
    return convert_to_numeric(value)


def cast_to_decimal(sql: str, precision: int, scale: int) -> Expression:
    return build_decimal(nodes.build_cast(sql, f"DECIMAL({precision},{scale})"), precision, scale)


def convert_to_numeric(value: Expression) -> Expression:
    """`value` is an integer or a `numeric`."""
    if precision := _INTEGER_PRECISIONS.get(value.type.name):
        return cast_to_decimal(value.sql, precision, 0)
    return value


def scale_integer(sql: str, scale: int) -> Expression:
    """Return `sql / 10 ** scale` for an integer of at most 18 digits."""
    sql = cast_to_decimal(sql, _MAX_INT64_PRECISION, 0).sql
    if scale:
        sql = nodes.build_infix(sql, "*", f"{10**-scale:.{scale}f}")
    return build_decimal(sql, _MAX_INT64_PRECISION, scale)


def call_exact_function(name: str, *operands: Expression) -> Expression:
    return Expression(nodes.build_exact_call(f"numeric_{name}", *map(format_text, operands)), NUMERIC)


def _fit_precision(integer_digit_count: int, scale: int) -> int | None:
    if min(integer_digit_count, _MIN_INTEGER_DIGIT_COUNT) + scale > MAX_PRECISION:
        return None
    return min(integer_digit_count + scale, MAX_PRECISION)


def _build_larger_scale(left: Expression, right: Expression) -> str | None:
    if any(not value.scale_sql and value.scale == max(left.scale, right.scale) for value in (left, right)):
        return None
    return f"greatest({left.display_scale_sql}, {right.display_scale_sql})"


@TEMPLATES.register(
    *(f"{name}(numeric,numeric)" for name in ("numeric_add", "numeric_sub", "numeric_mod", "mod"))
)
def _translate_aligned_operation(call: Call, left: Expression, right: Expression) -> Expression:
    name, operator = _ALIGNED_OPERATIONS[call.function.name[-3:]]
    if left.precision and right.precision:
        scale = max(left.scale, right.scale)
        digit_count = max(left.precision - left.scale, right.precision - right.scale) + (operator != "%")
        precision = _fit_precision(digit_count, scale)
        # DuckDB computes a remainder in doubles if no DECIMAL holds both operands.
        if precision and (operator != "%" or precision == digit_count + scale):
            sql = nodes.build_infix(left.sql, operator, right.sql)
            return build_decimal(sql, precision, scale, _build_larger_scale(left, right))
    return call_exact_function(name, left, right)


@TEMPLATES.register("numeric_mul(numeric,numeric)")
def translate_product(_: Call, left: Expression, right: Expression) -> Expression:
    scale = left.scale + right.scale
    if not (
        left.precision and right.precision and _fit_precision(left.precision + right.precision - scale, scale)
    ):
        return _build_approximated_operation("multiply", left, right)
    left_sql, left_precision = left.sql, left.precision
    if max(left_precision, right.precision) <= _MAX_INT64_PRECISION < left_precision + right.precision:
        left_precision = _MAX_INT64_PRECISION + 1  # Otherwise DuckDB multiplies in 64 bits.
        left_sql = cast_to_decimal(left_sql, left_precision, left.scale).sql
    scale_sql = (
        left.scale_sql or right.scale_sql
    ) and f"({left.display_scale_sql} + {right.display_scale_sql})"
    precision = min(left_precision + right.precision, MAX_PRECISION)
    return build_decimal(nodes.build_infix(left_sql, "*", right.sql), precision, scale, scale_sql)


@TEMPLATES.register("numeric_div(numeric,numeric)")
def _translate_quotient(_: Call, left: Expression, right: Expression) -> Expression:
    return divide_numerics(left, right)


def divide_numerics(left: Expression, right: Expression) -> Expression:
    return _build_approximated_operation("divide", left, right)


def _build_approximated_operation(name: str, left: Expression, right: Expression) -> Expression:
    result = call_exact_function(name, left, right)
    a, b = _get_approximation(left), _get_approximation(right)
    if not (a and b) or (count := a.operation_count + b.operation_count + 1) > _MAX_OPERATION_COUNT:
        return result
    if name == "multiply":
        origin = _Approximation(f"({a.sql} * {b.sql})", a.integer_digit_count + b.integer_digit_count, count)
    else:
        digit_count = a.integer_digit_count + (right.scale if right.precision else MAX_PRECISION)
        # NULL selects the exact path, which reports the division by zero.
        origin = _Approximation(f"({a.sql} / nullif({b.sql}, 0))", digit_count, count)
        if all(value.precision and not value.scale_sql for value in (left, right)):
            origin = origin._replace(operands=(left, right))
    return Expression(result.sql, NUMERIC, origin=origin)


def split_quotient(value: Expression) -> tuple[str, dict[int, str]] | None:
    """Return the SQL of the scale, and that of the parts by place, if `value` is a quotient of DECIMALs."""
    if isinstance(value.origin, Choice):
        return _split_choice(value.origin)
    if not (isinstance(value.origin, _Approximation) and value.origin.operands):
        return None
    left, right = value.origin.operands
    assert right.precision

    def build_part(place: int) -> str:
        pattern = f"{QUOTIENT_FUNCTION}({{0}}, {{1}}, {{2}})"
        return nodes.build_operator("QUOTIENT", pattern, left.sql, right.sql, str(place))

    least_weight = -left.scale // 4 - (right.precision - right.scale - 1) // 4 - 1
    max_scale = max(16 - 4 * least_weight, left.scale, right.scale)
    places = range(max_scale, -value.origin.integer_digit_count, -PART_DIGIT_COUNT)
    is_error = nodes.build_infix(
        nodes.build_infix(right.sql, "=", "0"), "AND", nodes.build_value_test(left.sql)
    )
    scale = build_part(SCALE_PLACE)
    scale_sql = nodes.mark_operator(
        f"CASE WHEN {is_error} THEN {DIVISION_BY_ZERO} ELSE {scale} END", "CHECK", scale, is_error
    )
    return scale_sql, {place: build_part(place) for place in places}


def _split_choice(choice: Choice) -> tuple[str, dict[int, str]] | None:
    """Accept one quotient among NULLs and zeros, whose scale and parts are NULL and zero too."""
    others = [value for value in choice.values if not (value.is_null or value.constant == "0")]
    if len(others) != 1 or not (quotient := split_quotient(others[0])):
        return None

    def choose_part(sql: str) -> str:
        return choice.build_sql(
            [
                sql if value is others[0] else f"CAST({value.constant or 'NULL'} AS BIGINT)"
                for value in choice.values
            ]
        )

    return choose_part(quotient[0]), {place: choose_part(sql) for place, sql in quotient[1].items()}


def mark_aggregated(value: Expression) -> Expression:
    """Make rounding use only the exact path. For few rows, binding the other costs more than it saves."""
    if isinstance(value.origin, _Approximation):
        return replace(value, origin=value.origin._replace(is_per_row=False))
    return value


def _get_approximation(value: Expression) -> _Approximation | None:
    if value.precision:
        return _Approximation(f"CAST({value.sql} AS DOUBLE)", value.precision - value.scale)
    return value.origin if isinstance(value.origin, _Approximation) else None


@TEMPLATES.register(*(f"{name}(numeric)" for name in ("round", "trunc", "floor", "ceil", "ceiling")))
def _translate_integer_rounding(call: Call, value: Expression) -> Expression:
    return _round_numeric(call.function.name.removesuffix("ing"), value, 0)


@TEMPLATES.register("round(numeric,int4)", "trunc(numeric,int4)")
def _translate_rounding(call: Call, value: Expression, scale: Expression) -> Expression | str:
    if scale.constant is not None and int(scale.constant) >= 0:
        return _round_numeric(call.function.name, value, int(scale.constant))
    return f"numeric_{call.function.name}({format_text(value)}, {scale.sql})"


def _round_numeric(mode: str, value: Expression, scale: int) -> Expression:
    """`mode` is the name of a rounding function in both systems, and `scale` is not negative."""
    scale_argument = f", {scale}" if mode in ("round", "trunc") else ""
    sql = nodes.build_exact_call(f"numeric_{mode}", format_text(value), *[str(scale)] * bool(scale_argument))
    approximation = _get_approximation(value)
    if not approximation or not (precision := _fit_precision(approximation.integer_digit_count + 1, scale)):
        return Expression(sql, NUMERIC)
    result_type = f"DECIMAL({precision},{scale})"
    if value.precision:
        sql = value.sql if scale >= value.scale else f"{mode}({value.sql}{scale_argument})"
    elif scale <= _MAX_DOUBLE_PRECISION and approximation.is_per_row:
        distance = "0.5 - abs({0} - round({0}))" if mode == "round" else "abs({0} - round({0}))"
        integer = format_sql(
            f"CASE WHEN {distance} > abs({{0}}) * {_TOLERANCE} OR {{0}} = 0 "
            f"THEN CAST({mode}({{0}}) AS BIGINT) END",
            f"({approximation.sql} * 1e{scale})",
        )
        approximate_sql = scale_integer(integer, scale).sql
        sql = f"coalesce(CAST({approximate_sql} AS {result_type}), CAST({sql} AS {result_type}))"
        if operands := approximation.operands:
            sql = nodes.mark_operator(
                sql, "ROUNDED_QUOTIENT", *(item.sql for item in operands), sql_type=result_type, texts=(mode,)
            )
    return cast_to_decimal(sql, precision, scale)


@TEMPLATES.register("numeric(numeric,int4)", constants=[1])
def _translate_type_modifier(_: Call, value: Expression, modifier: Expression) -> Expression | None:
    precision, scale = divmod(int(get_constant(modifier)) - 4, 1 << 16)
    if not (0 < precision <= MAX_PRECISION and scale <= precision):
        return None
    sql = _round_numeric("round", value, scale).sql
    return cast_to_decimal(sql, precision, scale)


@TEMPLATES.register("int2(numeric)", "int4(numeric)", "int8(numeric)")
def _translate_cast_to_integer(call: Call, value: Expression) -> str:
    is_integer = value.precision and not value.scale
    sql = value.sql if is_integer else _round_numeric("round", value, 0).sql
    return nodes.build_cast(sql, get_duckdb_type(call.result_type))


@TEMPLATES.register("float8(numeric)")
def translate_cast_to_double(_: Call, value: Expression) -> str:
    """DuckDB's cast is correctly rounded only while a double holds the unscaled value exactly."""
    if not value.precision or value.scale > _MAX_DOUBLE_PRECISION:
        return _parse_float(value, "DOUBLE")
    if value.precision <= _MAX_DOUBLE_PRECISION:
        return nodes.build_cast(value.sql, "DOUBLE")
    sql = format_sql(
        f"CASE WHEN abs({{0}}) < {10 ** (_MAX_DOUBLE_PRECISION - value.scale)} THEN CAST({{0}} AS DOUBLE) "
        "ELSE CAST(CAST({0} AS VARCHAR) AS DOUBLE) END",
        value.sql,
    )
    return nodes.mark_operator(sql, "CAST", value.sql)  # The kernel converts only exact doubles.


@TEMPLATES.register("float4(numeric)")
def _translate_cast_to_real(_: Call, value: Expression) -> str:
    return _parse_float(value, "FLOAT")


def _parse_float(value: Expression, duckdb_type: str) -> str:
    number = f"CAST({{0}} AS {duckdb_type})"
    return format_sql(
        f"CASE WHEN strlen({{0}}) > {MAX_PRECISION} AND (isinf({number}) OR {number} = 0 "
        f"AND trim({{0}}, '0.') <> '') "
        f"THEN {OUT_OF_RANGE} ELSE {number} END",
        format_text(value),
    )


@TEMPLATES.register("numeric_uminus(numeric)")
def _translate_negation(_: Call, value: Expression) -> Expression | str:
    if value.precision:
        return value.replace_sql(f"(- {value.sql})", value.scale_sql)
    return f"numeric_subtract('0', {value.sql})"


@TEMPLATES.register("numeric_abs(numeric)", "abs(numeric)")
def _translate_absolute_value(_: Call, value: Expression) -> Expression:
    return value.replace_sql(
        f"abs({value.sql})" if value.precision else f"ltrim({value.sql}, '-')", value.scale_sql
    )


@TEMPLATES.register("sign(numeric)")
def _translate_sign(_: Call, value: Expression) -> Expression | str:
    if value.precision:
        return build_decimal(f"CAST(sign({value.sql}) AS DECIMAL(1,0))", 1, 0)
    return format_sql("if({0} = 'NaN', {0}, CAST(numeric_compare({0}, '0') AS VARCHAR))", value.sql)


@TEMPLATES.register(
    "width_bucket(numeric,numeric,numeric,int4)",
    "width_bucket(float8,float8,float8,int4)",
    constants=[1, 2, 3],
)
def _translate_width_bucket(
    call: Call, value: Expression, lower: Expression, upper: Expression, count: Expression
) -> str | None:
    low, high, bucket_count = (float(get_constant(item)) for item in (lower, upper, count))
    if not (-1e15 < low < high < 1e15 and 0 < bucket_count < 1e6):
        return None
    if value.type is not NUMERIC:
        index = "least(floor({3} * (({0} - {1}) / ({2} - {1}))), {3} - 1)"
    elif all(item.precision and item.scale <= 12 for item in (value, lower, upper)):
        decimal_type = f"DECIMAL(28,{max(value.scale, lower.scale, upper.scale)})"
        offset, width = f"CAST({{0}} - {{1}} AS {decimal_type}) * {{3}}", "({2} - {1})"
        index = f"({offset} - {offset} % {width}) / {width}"
    else:
        return None
    nan_check = "" if value.precision else f"WHEN isnan({{0}}) THEN {OUT_OF_RANGE} "
    return format_sql(
        f"CASE {nan_check}WHEN {{0}} < {{1}} THEN 0 WHEN {{0}} >= {{2}} THEN {{3}} + 1 "
        f"WHEN {{0}} < {{2}} THEN CAST({index} AS INTEGER) + 1 END",
        *(item.sql for item in call.arguments),
    )


TEMPLATES.add_patterns(
    {
        "numeric(float8)": "numeric_input(replace(printf('%.15g', {0}), '-nan', 'nan'))",
        "numeric(float4)": "numeric_input(replace(printf('%.6g', {0}), '-nan', 'nan'))",
    }
)
