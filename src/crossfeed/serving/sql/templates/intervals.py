"""Templates for `interval`, which has months, days and microseconds in both systems."""

import re

from crossfeed.serving.sql.templates.floats import DIVISION_BY_ZERO
from crossfeed.serving.sql.templates.table import TemplateTable, format_sql
from crossfeed.serving.sql.values.calls import Call
from crossfeed.serving.sql.values.expression import Expression

TEMPLATES = TemplateTable()

DAY_MICROSECONDS = 86_400_000_000
PART_PATTERNS = {
    "months": "(year({0}) * 12 + month({0}))",
    "days": "day({0})",
    "microseconds": "(hour({0}) * 3600000000 + minute({0}) * 60000000 + microsecond({0}))",
}
_INTERVAL_TEXT = re.compile(
    r"(?:(\S+) years? ?)?(?:(\S+) mons? ?)?(?:(\S+) days? ?)?(?:([+-]?)(\d+):(\d\d):(\d\d)\.?(\d*))?"
)

TEMPLATES.add_patterns(
    {
        "interval_pl(interval,interval) time_pl_interval(time,interval)": "({0} + {1})",
        "interval_mi(interval,interval) time_mi_interval(time,interval)": "({0} - {1})",
        "time_mi_time(time,time)": "to_microseconds(epoch_us({0}) - epoch_us({1}))",
        "interval_um(interval)": "(- {0})",
    }
)


def parse_interval(text: str) -> tuple[int, int, int]:
    """Return the months, days and microseconds of a finite interval's output text."""
    match = _INTERVAL_TEXT.fullmatch(text)
    assert match, text
    years, months, days, hours, minutes, seconds = (int(match[index] or 0) for index in (1, 2, 3, 5, 6, 7))
    time = ((hours * 60 + minutes) * 60 + seconds) * 10**6 + int((match[8] or "").ljust(6, "0"))
    return years * 12 + months, days, -time if match[4] == "-" else time


def build_interval_length(interval_sql: str) -> str:
    """Return the microseconds by which PostgreSQL compares intervals. A month counts as 30 days."""
    months, days, microseconds = PART_PATTERNS.values()
    pattern = f"(CAST({months} * 30 + {days} AS HUGEINT) * {DAY_MICROSECONDS} + {microseconds})"
    return format_sql(pattern, interval_sql)


@TEMPLATES.register("interval_mul(interval,float8)")
def _translate_product(_: Call, interval: Expression, factor: Expression) -> str:
    return scale_interval(interval.sql, "*", factor.sql)


@TEMPLATES.register("mul_d_interval(float8,interval)")
def _translate_commuted_product(_: Call, factor: Expression, interval: Expression) -> str:
    return scale_interval(interval.sql, "*", factor.sql)


@TEMPLATES.register("interval_div(interval,float8)")
def _translate_quotient(_: Call, interval: Expression, divisor: Expression) -> str:
    pattern = f"if({{1}} = 0 AND {{0}} IS NOT NULL, {DIVISION_BY_ZERO}, {{1}})"
    return scale_interval(interval.sql, "/", format_sql(pattern, interval.sql, divisor.sql))


def scale_interval(interval_sql: str, operator: str, factor_sql: str) -> str:
    """A fraction of a month carries to the days, and one of a day to the time.

    DuckDB's own operators do the same at a higher precision, so their last microsecond can differ.
    """

    def round_to_microunits(sql: str) -> str:
        return f"(CAST(({sql}) * 1e6 AS BIGINT) / 1e6)"

    months, days, time = (f"({pattern} {operator} {{1}})" for pattern in PART_PATTERNS.values())
    result = (
        f"to_months(CAST(trunc({months}) AS INTEGER)) "
        f"+ to_days(CAST(trunc({days}) + trunc(carried_days) + trunc(carried_seconds / 86400) AS INTEGER)) "
        f"+ to_microseconds(CAST({time} + carried_seconds % 86400 * 1e6 AS BIGINT))"
    )
    carried_seconds = round_to_microunits(f"({days} % 1 + carried_days - trunc(carried_days)) * 86400")
    result = f"invoke(lambda carried_seconds: {result}, {carried_seconds})"
    result = f"invoke(lambda carried_days: {result}, {round_to_microunits(f'{months} % 1 * 30')})"
    return format_sql(result, interval_sql, factor_sql)
