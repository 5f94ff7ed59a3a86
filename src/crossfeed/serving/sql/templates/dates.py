"""Templates for casts, comparisons, arithmetic and time zones of dates and timestamps."""

import itertools
import re
from functools import cache
from typing import NamedTuple

import pytz

from crossfeed.model.types import quote_literal
from crossfeed.serving.sql.templates.floats import COMPARISONS
from crossfeed.serving.sql.templates.intervals import DAY_MICROSECONDS, PART_PATTERNS, parse_interval
from crossfeed.serving.sql.templates.table import TemplateTable, build_error, format_sql, get_constant
from crossfeed.serving.sql.values import nodes
from crossfeed.serving.sql.values.calls import Call
from crossfeed.serving.sql.values.expression import NATIVE_TYPES, Expression, get_duckdb_type
from crossfeed.serving.sql.values.time_zones import get_instant_pattern, get_local_time_pattern, is_utc

TEMPLATES = TemplateTable()

INFINITY_ERROR = build_error("this function is not supported for an infinite date or timestamp")
_RANGE_ERROR = build_error("date or timestamp out of range", "22008")
_MIN_DATE, _MAX_DATE = "4714-11-24 (BC)", "5874897-12-31"
_MOMENT_TYPES = ("date", "timestamp", "timestamptz")
# Hours east of UTC. The session's own zone may give an abbreviation, also one such as +04, another meaning.
_ZONE_ABBREVIATIONS = {
    **{"est": -5, "edt": -4, "cst": -6, "cdt": -5, "mst": -7, "mdt": -6, "pst": -8, "pdt": -7},
    **{"cet": 1, "cest": 2, "jst": 9},
}
_POSIX_OFFSET = re.compile(r"(?:utc|gmt)?([+-])(0?\d|1[0-4])(?::([0-5]\d))?")


class Duration(NamedTuple):
    """The origin of the difference of two timestamps."""

    microseconds_sql: str


def find_region_zone(name: str) -> str | None:
    """Return the usual spelling of a zone such as `Europe/Oslo`, which is no abbreviation."""
    return "UTC" if is_utc(name) else _get_region_zones().get(name.lower())


def get_zone_patterns(call: Call, zone: str) -> tuple[str, str]:
    """Return the patterns that convert an instant to the local time in `zone`, and back."""
    if call.has_other_rules(zone):
        return get_local_time_pattern(zone), get_instant_pattern(zone)
    return (f"timezone({quote_literal(zone)}, {{0}})",) * 2


@cache
def _get_region_zones() -> dict[str, str]:
    return {name.lower(): name for name in pytz.all_timezones if "/" in name}


def build_epoch_microseconds(moment_sql: str) -> str:
    sql = format_sql(f"CASE WHEN isinf({{0}}) THEN {INFINITY_ERROR} ELSE epoch_us({{0}}) END", moment_sql)
    return nodes.mark_operator(sql, "epoch_us", moment_sql)  # The kernel accepts only finite values.


@TEMPLATES.register(
    *(f"date_{name}(date,int4)" for name in ("pli", "mii")),
    *(f"{name}_{suffix}_interval({name},interval)" for name in _MOMENT_TYPES for suffix in ("pl", "mi")),
)
def _translate_shift(call: Call, moment: Expression, offset: Expression) -> str:
    operator = "+" if "_pl" in call.function.name else "-"
    if moment.type.name == "timestamptz":
        sql = _shift_instant(call, moment.sql, operator, offset)
    else:
        sql = f"({moment.sql} {operator} {offset.sql})"
    if call.result_type.name == "date":
        is_outside = f"{{0}} NOT BETWEEN DATE '{_MIN_DATE}' AND DATE '{_MAX_DATE}'"
    else:
        is_outside = f"{{0}} < {get_duckdb_type(call.result_type)} '{_MIN_DATE} 00:00:00+00'"
    return format_sql(f"CASE WHEN {is_outside} AND isfinite({{0}}) THEN {_RANGE_ERROR} ELSE {{0}} END", sql)


def _shift_instant(call: Call, sql: str, operator: str, offset: Expression) -> str:
    """PostgreSQL adds the months and then the days to the local time, and finds the offset after each."""
    local_shift = f"CAST(CAST({{0}} AS TIMESTAMP) {operator} to_UNIT({{1}}) AS TIMESTAMPTZ)"
    if call.has_other_rules(call.time_zone):
        local_time, instant = get_zone_patterns(call, call.time_zone)
        local_shift = instant.format(f"({local_time} {operator} to_UNIT({{1}}))")
    is_in_utc = is_utc(call.time_zone)
    parts = [format_sql(pattern, offset.sql) for pattern in PART_PATTERNS.values()]
    if offset.constant:
        months, days, time = parse_interval(offset.constant)
        parts = list(
            map(str, (months, 0, days * DAY_MICROSECONDS + time) if is_in_utc else (months, days, time))
        )
    else:
        local_shift = f"if({{1}} = 0, {{0}}, {local_shift})"
    patterns = [local_shift.replace("UNIT", unit) for unit in ("months", "days")]
    patterns.append(f"if(isinf({{0}}), {{0}}, make_timestamptz(epoch_us({{0}}) {operator} {{1}}))")
    for pattern, part in zip(patterns, parts, strict=True):
        sql = sql if part == "0" else format_sql(pattern, sql, part)
    return sql


@TEMPLATES.register(
    "integer_pl_date(int4,date)", *(f"interval_pl_{name}(interval,{name})" for name in _MOMENT_TYPES)
)
def _translate_commuted_shift(call: Call, offset: Expression, moment: Expression) -> str:
    return _translate_shift(call, moment, offset)


@TEMPLATES.register("timestamp_mi(timestamp,timestamp)", "timestamptz_mi(timestamptz,timestamptz)")
def _translate_difference(call: Call, left: Expression, right: Expression) -> Expression:
    """DuckDB's own difference counts calendar days, where PostgreSQL counts periods of 24 hours."""
    microseconds = nodes.build_infix(
        build_epoch_microseconds(left.sql), "-", build_epoch_microseconds(right.sql)
    )
    pattern = f"(to_days({{0}} // {DAY_MICROSECONDS}) + to_microseconds({{0}} % {DAY_MICROSECONDS}))"
    return Expression(format_sql(pattern, microseconds), call.result_type, origin=Duration(microseconds))


@TEMPLATES.register("timezone(text,timestamp)", "timezone(text,timestamptz)", constants=[0])
def _translate_time_zone(call: Call, zone: Expression, moment: Expression) -> str | None:
    name = get_constant(zone).lower()
    if region := find_region_zone(name):
        local_time, instant = get_zone_patterns(call, region)
        return format_sql(instant if moment.type.name == "timestamp" else local_time, moment.sql)
    if name in _ZONE_ABBREVIATIONS and is_utc(call.time_zone):
        minutes = _ZONE_ABBREVIATIONS[name] * 60
    elif (match := _POSIX_OFFSET.fullmatch(name)) and (name[0].isalpha() or is_utc(call.time_zone)):
        minutes = (int(match[2]) * 60 + int(match[3] or 0)) * (-1 if match[1] == "+" else 1)
    else:
        return None
    if moment.type.name == "timestamp":
        return f"timezone('UTC', {moment.sql} - to_minutes({minutes}))"
    return f"(timezone('UTC', {moment.sql}) + to_minutes({minutes}))"


@TEMPLATES.register(*(f"date_bin(interval,{name},{name})" for name in _MOMENT_TYPES[1:]), constants=[0, 2])
def _translate_bin(call: Call, stride: Expression, moment: Expression, origin: Expression) -> str | None:
    months, days, time = parse_interval(get_constant(stride))
    if months or (width := days * DAY_MICROSECONDS + time) <= 0 or get_constant(origin).endswith("infinity"):
        return None
    remainder = f"((epoch_us({{0}}) - epoch_us({{1}})) % {width} + {width}) % {width}"
    pattern = f"coalesce(make_{call.result_type.name}(epoch_us({{0}}) - {remainder}), {{0}})"
    return format_sql(pattern, moment.sql, origin.sql)


def _build_conversion_patterns() -> dict[str, str]:
    patterns = {}
    for left, right in itertools.permutations(_MOMENT_TYPES, 2):
        patterns[f"{left}({right})"] = f"CAST({{0}} AS {NATIVE_TYPES[left]})"
    return patterns


@TEMPLATES.register(
    *(
        f"{left}_{name}_{right}({left},{right})"
        for left, right in itertools.permutations(_MOMENT_TYPES, 2)
        for name in COMPARISONS
    )
)
def _translate_mixed_comparison(call: Call, *moments: Expression) -> str:
    first_type, name, second_type = call.function.name.split("_")
    operands, index = [moment.sql for moment in moments], first_type > second_type
    operands[index] = f"CAST({operands[index]} AS {NATIVE_TYPES[max(first_type, second_type)]})"
    return nodes.build_infix(operands[0], COMPARISONS[name], operands[1])


TEMPLATES.add_patterns(_build_conversion_patterns())
TEMPLATES.add_patterns(
    {
        "date_mi(date,date)": (
            f"CASE WHEN isinf({{0}}) OR isinf({{1}}) THEN {INFINITY_ERROR} "
            f"ELSE CAST({{0}} - {{1}} AS INTEGER) END"
        ),
        "time(timestamp) time(timestamptz)": "if(isinf({0}), NULL, CAST(CAST({0} AS TIMESTAMP) AS TIME))",
        "datetime_pl(date,time)": "({0} + {1})",
        "isfinite(date) isfinite(timestamp) isfinite(timestamptz)": "isfinite({0})",
        "make_date(int4,int4,int4)": (
            f"CASE WHEN {{0}} + 0 * ({{1}} | {{2}}) NOT BETWEEN -4713 AND 5874897 "
            f"OR {{0}} + 0 * ({{1}} | {{2}}) = 0 "
            f"THEN {_RANGE_ERROR} ELSE make_date({{0}} + CAST({{0}} < 0 AS INTEGER), {{1}}, {{2}}) END"
        ),
        # PostgreSQL rounds the microseconds since 2000.
        "to_timestamp(float8)": "make_timestamptz(CAST(({0} - 946684800) * 1e6 AS BIGINT) + 946684800000000)",
    }
)
