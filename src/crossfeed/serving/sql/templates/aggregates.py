"""Templates for aggregates. Averages and variances of exact types are computed from exact sums."""

import functools
import itertools
import math
from dataclasses import replace
from decimal import Decimal

from crossfeed.serving.scan_requests import has_exact_rank
from crossfeed.serving.sql.templates.integers import INTEGER_TYPES
from crossfeed.serving.sql.templates.intervals import PART_PATTERNS, scale_interval
from crossfeed.serving.sql.templates.numerics import (
    cast_to_decimal,
    convert_to_numeric,
    divide_numerics,
    mark_aggregated,
    scale_integer,
    split_quotient,
    translate_product,
)
from crossfeed.serving.sql.templates.table import TemplateTable, build_error, format_sql
from crossfeed.serving.sql.values import nodes
from crossfeed.serving.sql.values.calls import AggregateClauses, Call, SortItem
from crossfeed.serving.sql.values.comparison import (
    build_equality_key,
    build_sort_key,
    convert_to_text_numeric,
    is_float_array,
    pass_as_text,
)
from crossfeed.serving.sql.values.expression import MAX_PRECISION, Expression, build_decimal, get_duckdb_type
from crossfeed.serving.sql.values.text_format import format_text, split_array_text
from crossfeed.serving.wire.pg_types import INT8, NUMERIC

TEMPLATES = TemplateTable()

_EXACT_TYPES = (*INTEGER_TYPES, "numeric")
_FLOAT_TYPES = ("float4", "float8")
_ORDERED_TYPES = (
    *(*_EXACT_TYPES, *_FLOAT_TYPES, "date", "time", "timestamp", "timestamptz", "interval"),
    *("text", "bpchar", "citext", "bytea", "anyenum", "anyarray"),
)
_VARIANCES = ("variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop")
_NOT_FINITE_ERROR = build_error("a statistic of floats is infinite or NaN", "22003")
# PostgreSQL fails if a running sum overflows, and for `avg` also a sum of squares. Within these, neither can.
_SUMMAND_LIMITS = {"sum": "1e290", "avg": "1e140"}
_INT8_BASE = 3_037_000_500  # The square root of 2**63, rounded up: a product of two digits is an int8.
_MAX_SQUARED_PRECISION = 14  # The squares of 10**10 such values fit `MAX_PRECISION`.
_FRACTION_ERROR = build_error("a percentile value is not between 0 and 1", "22003")
_MAX_SUM_SCALE = 59
_SUM_SCALE_ERROR = build_error(f"a sum of values with over {_MAX_SUM_SCALE} decimal places is not supported")


def get_clauses(call: Call) -> AggregateClauses:
    assert call.clauses is not None
    return call.clauses


@TEMPLATES.register("count()", "count(any)")
def _translate_count(call: Call, *values: Expression) -> str:
    clauses = get_clauses(call)
    if values and not clauses.is_distinct and (quotient := split_quotient(values[0])):
        return clauses.build_call("count", quotient[0])
    arguments = [build_equality_key(value) if clauses.is_distinct else value.sql for value in values]
    return clauses.build_call("count", *arguments or "*")


@TEMPLATES.register(
    *("bool_and(bool)", "bool_or(bool)", "every(bool)", "avg(float4)"),
    *(f"bit_{name}({type_name})" for name in ("and", "or", "xor") for type_name in INTEGER_TYPES),
)
def _translate_equivalent_aggregate(call: Call, *values: Expression) -> str:
    name = call.function.name.replace("every", "bool_and")
    return get_clauses(call).build_call(name, *(value.sql for value in values))


@TEMPLATES.register("sum(int2)", "sum(int4)", "regr_count(float8,float8)")
def _translate_wider_aggregate(call: Call, *values: Expression) -> str:
    return nodes.build_cast(_translate_equivalent_aggregate(call, *values), get_duckdb_type(call.result_type))


@TEMPLATES.register("sum(float8)", "avg(float8)")
def _translate_double_sum(call: Call, value: Expression) -> str:
    name = call.function.name
    limit = _SUMMAND_LIMITS[name]
    error = build_error(f"{name} of a value beyond {limit} could overflow", "22003")
    is_too_large = f"isfinite(x) AND (x > {limit} OR x < -{limit})"
    summand = f"invoke(lambda x: CASE WHEN {is_too_large} THEN {error} ELSE x END, {value.sql})"
    total = get_clauses(call).build_call(name, nodes.mark_operator(summand, "SUMMAND", value.sql))
    return _restore_zero_sign(call, value, total) if name == "sum" else total


@TEMPLATES.register("sum(float4)")
def _translate_real_sum(call: Call, value: Expression) -> str:
    return _restore_zero_sign(call, value, _translate_wider_aggregate(call, value))


def _restore_zero_sign(call: Call, value: Expression, total: str) -> str:
    """DuckDB's sum starts at 0. PostgreSQL's starts at the first value, so it is -0 if all values are."""
    is_negative = get_clauses(call).build_call("bool_and", nodes.build_function("signbit", value.sql))
    sql = f"CASE WHEN {total} = 0 AND {is_negative} THEN -abs({total}) ELSE {total} END"
    condition = nodes.build_infix(nodes.build_infix(total, "=", "0"), "AND", is_negative)
    return nodes.mark_operator(sql, "CHECK", total, condition)


def _check_finite(sql: str) -> str:
    """The two systems differ in whether infinite or huge inputs give NaN, infinity or an error."""
    checked_sql = format_sql(f"if(NOT isfinite({{0}}), {_NOT_FINITE_ERROR}, {{0}})", sql)
    return nodes.mark_operator(
        checked_sql, "CHECK", sql, nodes.build_negation(nodes.build_function("isfinite", sql))
    )


@TEMPLATES.register(*(f"{name}({type_name})" for name in _VARIANCES for type_name in _FLOAT_TYPES))
def _translate_float_variance(call: Call, value: Expression) -> str:
    sql = _check_finite(_translate_equivalent_aggregate(call, value))
    if not call.function.name.endswith("_pop"):
        return sql
    # DuckDB gives 0 for any single value, even NaN.
    is_error = nodes.build_negation(
        nodes.build_function("isfinite", get_clauses(call).build_call("sum", value.sql))
    )
    return nodes.mark_operator(f"if({is_error}, {_NOT_FINITE_ERROR}, {sql})", "CHECK", sql, is_error)


@TEMPLATES.register(
    *(
        f"{name}(float8,float8)"
        for name in ("corr", "covar_pop", "covar_samp", "regr_slope", "regr_intercept")
    )
)
def _translate_regression(call: Call, y: Expression, x: Expression) -> str:
    """DuckDB gives NaN for a divisor of zero, where PostgreSQL gives NULL."""
    sql = _translate_equivalent_aggregate(call, y, x)
    divisors = {"corr": ["regr_sxx", "regr_syy"], "regr": ["regr_sxx"]}.get(call.function.name[:4], [])
    conditions = [f"{get_clauses(call).build_call(name, y.sql, x.sql)} <> 0" for name in divisors]
    if conditions:
        sql = f"CASE WHEN {' AND '.join(conditions)} THEN coalesce({sql}, CAST('NaN' AS DOUBLE)) END"
    return _check_finite(sql)


@TEMPLATES.register("sum(int8)", "sum(numeric)")
def _translate_exact_sum(call: Call, value: Expression) -> Expression | None:
    clauses = get_clauses(call)
    if not clauses.is_distinct and (quotient := split_quotient(value)):
        return _build_quotient_sum(clauses, *quotient)
    if value.type is NUMERIC and not value.precision:
        return None if clauses.is_distinct else _build_text_sum(clauses, value.sql)
    sql = clauses.build_call("sum", value.sql)
    if not value.precision:
        return cast_to_decimal(sql, MAX_PRECISION, 0)
    scale_sql = value.scale_sql and clauses.build_call(
        "max", nodes.build_choice([nodes.build_value_test(value.sql)], [value.scale_sql, "NULL"])
    )
    return build_decimal(sql, MAX_PRECISION, value.scale, scale_sql)


def _build_quotient_sum(clauses: AggregateClauses, scale_sql: str, parts: dict[int, str]) -> Expression:
    terms = [
        f"numeric_multiply(CAST({clauses.build_call('sum', sql)} AS VARCHAR), '{Decimal(10) ** -place:f}')"
        for place, sql in parts.items()
    ]
    total = functools.reduce("numeric_add({}, {})".format, terms)
    return Expression(f"numeric_trunc({total}, {clauses.build_call('max', scale_sql)})", NUMERIC)


def _build_text_sum(clauses: AggregateClauses, text_sql: str) -> Expression:
    """Add the values as integers at one scale. A mask records the scales and special values that occur."""
    digits = f"TRY_CAST(replace(numeric_trunc({text_sql}, {_MAX_SUM_SCALE}), '.', '') AS BIGNUM)"
    infinity, negative_infinity = 2 << _MAX_SUM_SCALE, 4 << _MAX_SUM_SCALE
    scale = "(strlen({0}) - strpos({0}, '.')) % strlen({0})"
    bit = format_sql(
        f"CASE WHEN {{0}} = 'Infinity' THEN {infinity} WHEN {{0}} = '-Infinity' THEN {negative_infinity} "
        f"WHEN {{0}} = 'NaN' THEN {infinity | negative_infinity} WHEN {scale} > {_MAX_SUM_SCALE} "
        f"THEN {_SUM_SCALE_ERROR} ELSE CAST(1 AS BIGINT) << {scale} END",
        text_sql,
    )
    total = f"numeric_multiply(CAST({{1}} AS VARCHAR), '0.{1:0{_MAX_SUM_SCALE}}')"
    sql = format_sql(
        f"CASE WHEN {{0}} >= {infinity} THEN ['Infinity', '-Infinity', 'NaN'][{{0}} // {infinity}] "
        f"ELSE numeric_trunc({total}, length(bin({{0}})) - 1) END",
        clauses.build_call("bit_or", bit),
        clauses.build_call("sum", digits),
    )
    return Expression(sql, NUMERIC)


@TEMPLATES.register(*(f"avg({name})" for name in _EXACT_TYPES))
def _translate_exact_average(call: Call, value: Expression) -> Expression | None:
    total = _translate_exact_sum(call, value)
    return total and mark_aggregated(divide_numerics(total, scale_integer(_translate_count(call, value), 0)))


@TEMPLATES.register(*(f"{name}({type_name})" for name in _VARIANCES for type_name in _EXACT_TYPES))
def _translate_exact_variance(call: Call, value: Expression) -> str | None:
    name = call.function.name
    total, squares = _translate_exact_sum(call, value), _sum_squares(call, value)
    if not (total and squares) or get_clauses(call).is_distinct:
        return None
    count = _translate_count(call, value)
    dividend = format_sql(
        "numeric_subtract(numeric_multiply(CAST({0} AS VARCHAR), {1}), numeric_multiply({2}, {2}))",
        count,
        format_text(squares),
        format_text(total),
    )
    variance = format_sql(
        "CASE WHEN {1} = 0 THEN NULL WHEN numeric_compare({0}, '0') <= 0 THEN '0' "
        "ELSE numeric_divide({0}, CAST({1} AS VARCHAR)) END",
        dividend,
        f"(CAST({count} AS HUGEINT) * ({count} - {0 if name.endswith('_pop') else 1}))",
    )
    return f"numeric_sqrt({variance})" if name.startswith("stddev") else variance


def _sum_squares(call: Call, value: Expression) -> Expression | None:
    """Three squares of an int8 can overflow 128 bits, so it is split into two digits of `_INT8_BASE`."""
    if value.type is not INT8:
        return _sum_numeric_squares(call, convert_to_numeric(value))
    return Expression(_sum_integer_squares(call, value.sql, _INT8_BASE, 2), NUMERIC)


def _sum_integer_squares(call: Call, integer_sql: str, base: int, digit_count: int) -> str:
    """Sum each product of two digits of `base` separately, and combine the sums as text numerics."""
    quotients = [
        integer_sql,
        *(nodes.build_infix(integer_sql, "//", str(base**index)) for index in range(1, digit_count)),
    ]
    digits = [*(nodes.build_infix(sql, "%", str(base)) for sql in quotients[:-1]), quotients[-1]]
    terms = []
    for high, low in itertools.combinations_with_replacement(reversed(range(digit_count)), 2):
        total = get_clauses(call).build_call("sum", nodes.build_infix(digits[high], "*", digits[low]))
        factor = base ** (high + low) * (1 if high == low else 2)
        terms.append(f"numeric_multiply(CAST({total} AS VARCHAR), '{factor}')")
    return functools.reduce("numeric_add({}, {})".format, terms)


def _sum_numeric_squares(call: Call, value: Expression) -> Expression | None:
    """The squares that could overflow a sum of DECIMALs are added apart, as unscaled integers."""
    square = translate_product(call, value, value)
    if not (square.precision and value.precision) or value.precision <= _MAX_SQUARED_PRECISION:
        return _translate_exact_sum(call, square)
    is_large = f"abs({value.sql}) >= {10 ** (_MAX_SQUARED_PRECISION - value.scale)}"
    small = build_decimal(
        f"CASE WHEN {is_large} THEN 0 ELSE {value.sql} END", value.precision, value.scale, value.scale_sql
    )
    if not (small_sum := _translate_exact_sum(call, translate_product(call, small, small))):
        return None
    digits = f"replace(CAST(CASE WHEN {is_large} THEN {value.sql} END AS VARCHAR), '.', '')"
    integer_type, width = ("BIGINT", 9) if value.precision <= 18 else ("HUGEINT", _MAX_SQUARED_PRECISION)
    large_sum = _sum_integer_squares(
        call, f"CAST({digits} AS {integer_type})", 10**width, math.ceil(value.precision / width)
    )
    unit = Decimal(10) ** -square.scale
    scaled_sum = f"numeric_multiply(coalesce({large_sum}, '0'), '{unit:f}')"
    sql = f"numeric_add({format_text(small_sum)}, numeric_trunc({scaled_sum}, {small_sum.display_scale_sql}))"
    return Expression(sql, NUMERIC)


@TEMPLATES.register("sum(interval)", "avg(interval)")
def _translate_interval_sum(call: Call, value: Expression) -> str | None:
    clauses = get_clauses(call)
    if clauses.is_distinct:
        return None
    total = " + ".join(
        f"to_{unit}(CAST({clauses.build_call('sum', format_sql(pattern, value.sql))} AS BIGINT))"
        for unit, pattern in PART_PATTERNS.items()
    )
    return (
        f"({total})"
        if call.function.name == "sum"
        else scale_interval(f"({total})", "/", f"CAST({_translate_count(call, value)} AS DOUBLE)")
    )


@TEMPLATES.register(*(f"{name}({type_name})" for name in ("min", "max") for type_name in _ORDERED_TYPES))
def _translate_extremum(call: Call, value: Expression) -> Expression:
    name, clauses, key = (
        call.function.name,
        replace(get_clauses(call), is_distinct=False),
        build_sort_key(value),
    )
    if is_float_array(value.type):
        return pass_as_text(value, lambda text: clauses.build_call(f"arg_{name}", text, key))
    sql = (
        clauses.build_call(name, key)
        if key == value.sql
        else clauses.build_call(f"arg_{name}", value.sql, key)
    )
    return value.replace_sql(sql, value.scale_sql and clauses.build_call(f"arg_{name}", value.scale_sql, key))


@TEMPLATES.register("any_value(anyelement)")
def _translate_any_value(call: Call, value: Expression) -> str:
    select_value = functools.partial(get_clauses(call).build_call, "any_value", is_ordered=True)
    if is_float_array(value.type):
        return pass_as_text(value, select_value).sql
    return select_value(convert_to_text_numeric(value).sql)


def _build_ordered_list(clauses: AggregateClauses, value: Expression) -> str:
    """PostgreSQL implements DISTINCT by sorting, so its result is sorted even without ORDER BY.

    DuckDB refuses DISTINCT with ORDER BY for an argument that it deems volatile, as it does `error`.
    """
    if not clauses.is_distinct:
        return clauses.build_call("list", value.sql, is_ordered=True)
    key = next((item for item in clauses.order if not item.value.is_constant), SortItem(value, False, False))
    direction, null_order = key.direction_sql.split(maxsplit=1)
    return f"list_sort({clauses.build_call('list', value.sql)}, '{direction}', '{null_order}')"


@TEMPLATES.register("string_agg(text,text)", constants=[1])
def _translate_string_aggregate(call: Call, value: Expression, separator: Expression) -> str:
    clauses = get_clauses(call)
    if clauses.is_distinct:
        return f"list_aggregate({_build_ordered_list(clauses, value)}, 'string_agg', {separator.sql})"
    return clauses.build_call("string_agg", value.sql, separator.sql, is_ordered=True)


@TEMPLATES.register("array_agg(anynonarray)")
def _translate_array_aggregate(call: Call, value: Expression) -> str | None:
    clauses = get_clauses(call)
    if not clauses.is_distinct:
        value = convert_to_text_numeric(value)
    elif value.scale_sql or build_equality_key(value) != value.sql or build_sort_key(value) != value.sql:
        return None
    sql = _build_ordered_list(clauses, value)
    if value.precision:
        return f"list_transform({sql}, lambda element: {format_text(value.replace_sql('element'))})"
    return sql


@TEMPLATES.register("mode(anyelement)")
def _translate_mode(call: Call) -> Expression | None:
    """Both systems return the first of the most frequent values."""
    clauses = get_clauses(call)
    value = clauses.order[0].value
    if (
        value.scale_sql
        or build_sort_key(value) != value.sql
        or value.type.name in (*_FLOAT_TYPES, "interval")
    ):
        return None
    return value.replace_sql(clauses.build_call("mode", value.sql, is_ordered=True))


@TEMPLATES.register(
    *(
        f"percentile_cont({fractions},{name})"
        for fractions in ("float8", "_float8")
        for name in ("float8", "interval")
    ),
    *(f"percentile_disc({fractions},anyelement)" for fractions in ("float8", "_float8")),
)
def _translate_percentiles(call: Call, fractions: Expression) -> Expression | str | None:
    value = get_clauses(call).order[0].value
    if (text := fractions.constant) is None:
        if fractions.type.element:
            return None
        fraction_sql = format_sql(f"if({{0}} NOT BETWEEN 0 AND 1, {_FRACTION_ERROR}, {{0}})", fractions.sql)
        return _select_percentile(call, convert_to_text_numeric(value), fraction_sql)
    numbers = [
        float(item or "nan") for item in (split_array_text(text) if fractions.type.element else [text])
    ]
    if not (numbers and all(0 <= number <= 1 for number in numbers)):
        return None
    if value.scale_sql or (build_sort_key(value) != value.sql and value.type.name != "interval"):
        return None
    results = [value.replace_sql(_build_percentile(call, number)) for number in numbers]
    if not fractions.type.element:
        return results[0]
    elements = ", ".join(convert_to_text_numeric(result).sql for result in results)
    return f"CASE WHEN {_translate_count(call, value)} > 0 THEN [{elements}] END"


def _build_percentile(call: Call, fraction: float) -> str:
    clauses, is_discrete = get_clauses(call), call.function.name == "percentile_disc"
    value, is_descending, _ = clauses.order[0]
    fraction_sql = f"CAST('{fraction}' AS DOUBLE)"
    has_same_index = not is_discrete or has_exact_rank(fraction)
    if has_same_index and not is_descending and value.type.name != "interval":
        sql = clauses.build_call(f"quantile_{'disc' if is_discrete else 'cont'}", value.sql, fraction_sql)
        return sql if is_discrete else _check_finite(sql)
    return _select_percentile(call, value, fraction_sql)


def _select_percentile(call: Call, value: Expression, fraction_sql: str) -> str:
    """Apply PostgreSQL's formula to the sorted list of the group's values."""
    clauses = get_clauses(call)
    if call.function.name == "percentile_disc":
        pattern = "{0}[if({2} = 0, 1, CAST(ceil({1} * {2}) AS BIGINT))]"
    else:
        index = "({1} - 1) * {2}"
        lower, upper = (f"{{0}}[CAST({mode}({index}) AS BIGINT) + 1]" for mode in ("floor", "ceil"))
        step = scale_interval("gap", "*", "weight") if value.type.name == "interval" else "gap * weight"
        step = f"invoke(lambda gap, weight: {step}, {upper} - {lower}, {index} % 1)"
        pattern = f"if({index} % 1 = 0, {lower}, {lower} + {step})"
    clauses = replace(clauses, order=(clauses.order[0]._replace(has_nulls_first=False),))
    values = clauses.build_call("list", value.sql, is_ordered=True)
    return format_sql(pattern, f"({values})", _translate_count(call, value), fraction_sql)
