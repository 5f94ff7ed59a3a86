"""Templates for `extract`, `date_part` and `date_trunc`."""

from crossfeed.serving.sql.templates.dates import (
    INFINITY_ERROR,
    Duration,
    build_epoch_microseconds,
    find_region_zone,
    get_zone_patterns,
)
from crossfeed.serving.sql.templates.intervals import DAY_MICROSECONDS, PART_PATTERNS
from crossfeed.serving.sql.templates.numerics import scale_integer
from crossfeed.serving.sql.templates.table import TemplateTable, format_sql, get_constant
from crossfeed.serving.sql.values.calls import Call
from crossfeed.serving.sql.values.expression import Expression, build_decimal
from crossfeed.serving.sql.values.time_zones import is_utc

TEMPLATES = TemplateTable()

# PostgreSQL has no year 0, and the year of an infinite date is infinite.
_YEAR = (
    f"CASE WHEN isinf({{0}}) THEN {INFINITY_ERROR} ELSE year({{0}}) - CAST(year({{0}}) <= 0 AS INTEGER) END"
)
_DATE_FIELDS = {
    "year": _YEAR,
    "isoyear": _YEAR.replace("year(", "isoyear("),
    **{name: f"{name}({{0}})" for name in ("quarter", "month", "week", "day", "isodow")},
    "dow": "dayofweek({0})",
    "doy": "dayofyear({0})",
}
_SECOND_SCALES = {"second": 6, "millisecond": 3, "microsecond": 0}
_INTERVAL_EPOCH = (
    f"((year({{0}}) * 1461 + month({{0}}) * 120 + day({{0}}) * 4) * {DAY_MICROSECONDS // 4} + "
    f"{PART_PATTERNS['microseconds']})"
)
_DATE_UNITS = ("year", "quarter", "month", "week", "day")
# The microseconds that truncation removes.
_TIME_UNITS = {
    "hour": "minute({0}) * 60000000 + microsecond({0})",
    "minute": "microsecond({0})",
    "second": "microsecond({0}) % 1000000",
    "millisecond": "microsecond({0}) % 1000",
}
_FIELD_TYPES = ("date", "time", "timestamp", "timestamptz", "interval")


def _get_unit(name: Expression) -> str:
    unit = get_constant(name).lower()
    singular = unit.removesuffix("s")
    return singular if singular in (*_TIME_UNITS, *_SECOND_SCALES, "year", "month", "week", "day") else unit


def _build_field(field: str, value: Expression) -> tuple[str, int] | None:
    """Return an integer's SQL, and the power of ten by which that exceeds the field."""
    type_name = value.type.name
    if field == "epoch":
        if isinstance(value.origin, Duration):
            return value.origin.microseconds_sql, 6
        if type_name == "interval":
            return format_sql(_INTERVAL_EPOCH, value.sql), 6
        sql = f"epoch_us({value.sql})" if type_name == "time" else build_epoch_microseconds(value.sql)
        return (f"({sql} // 1000000)", 0) if type_name == "date" else (sql, 6)
    if type_name != "date" and field in _SECOND_SCALES:
        return f"microsecond({value.sql})", _SECOND_SCALES[field]
    if (type_name != "date" and field in ("hour", "minute")) or (
        type_name == "interval" and field in ("year", "month", "day")
    ):
        return f"{field}({value.sql})", 0
    if field in _DATE_FIELDS and type_name not in ("time", "interval"):
        return format_sql(
            _DATE_FIELDS[field], value.sql if type_name == "date" else f"CAST({value.sql} AS DATE)"
        ), 0
    return None


@TEMPLATES.register(*(f"extract(text,{name})" for name in _FIELD_TYPES), constants=[0])
def _translate_extract(_: Call, name: Expression, value: Expression) -> Expression | None:
    if not (field := _build_field(unit := _get_unit(name), value)):
        return None
    sql, scale = field
    return (
        scale_integer(sql, scale)
        if scale or unit == "epoch"
        else build_decimal(f"CAST({sql} AS DECIMAL(9,0))", 9, 0)
    )


@TEMPLATES.register(*(f"date_part(text,{name})" for name in _FIELD_TYPES), constants=[0])
def _translate_date_part(_: Call, name: Expression, value: Expression) -> str | None:
    if not (field := _build_field(_get_unit(name), value)):
        return None
    sql, scale = field
    return f"(CAST({sql} AS DOUBLE) / 1e{scale})" if scale else f"CAST({sql} AS DOUBLE)"


@TEMPLATES.register("date_trunc(text,timestamp)", "date_trunc(text,timestamptz)", constants=[0])
def _translate_truncation(call: Call, name: Expression, value: Expression) -> str | None:
    unit = _get_unit(name)
    if value.type.name == "timestamptz" and call.has_other_rules(call.time_zone):
        return _truncate_in_zone(call, unit, value, call.time_zone)
    if unit in _TIME_UNITS and value.type.name == "timestamptz" and not is_utc(call.time_zone):
        return _truncate_time(unit, value, "{0}")
    return f"date_trunc('{unit}', {value.sql})" if unit in (*_DATE_UNITS, *_TIME_UNITS) else None


@TEMPLATES.register("date_trunc(text,timestamptz,text)", constants=[0, 2])
def _translate_truncation_in_zone(
    call: Call, name: Expression, value: Expression, zone: Expression
) -> str | None:
    region = find_region_zone(get_constant(zone))
    return region and _truncate_in_zone(call, _get_unit(name), value, region)


def _truncate_in_zone(call: Call, unit: str, value: Expression, zone: str) -> str | None:
    local_time, instant = get_zone_patterns(call, zone)
    if unit in _TIME_UNITS:
        return _truncate_time(unit, value, local_time)
    truncated = f"date_trunc('{unit}', {format_sql(local_time, value.sql)})"
    return format_sql(instant, truncated) if unit in _DATE_UNITS else None


def _truncate_time(unit: str, value: Expression, local_time_pattern: str) -> str:
    """PostgreSQL keeps the value's offset. DuckDB moves a repeated hour's first occurrence to the second."""
    remainder = _TIME_UNITS[unit].format(local_time_pattern)
    return format_sql(f"coalesce(make_timestamptz(epoch_us({{0}}) - ({remainder})), {{0}})", value.sql)
