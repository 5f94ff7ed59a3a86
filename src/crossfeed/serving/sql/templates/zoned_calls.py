"""Adapts the calls that depend on the session's time zone, if DuckDB has other rules for that zone."""

import re
from dataclasses import replace

from crossfeed.serving.sql.templates.table import format_sql
from crossfeed.serving.sql.values.calls import Call
from crossfeed.serving.sql.values.catalog import Volatility
from crossfeed.serving.sql.values.expression import Expression
from crossfeed.serving.sql.values.time_zones import get_instant_pattern, get_local_time_pattern
from crossfeed.serving.wire.pg_types import DATE, TIMESTAMP, TIMESTAMPTZ, PgType

_LOCAL_TIME_READERS = ("date", "time", "timestamp", "to_char", "extract", "date_part")
_INSTANT_READERS = re.compile(r"timestamptz|\w+_(eq|ne|lt|le|gt|ge)_\w+")
# Their templates apply the rules themselves.
_ZONE_AWARE = re.compile(r"date_trunc|timestamptz_(pl|mi)_interval|interval_pl_timestamptz")


def has_instants(pg_type: PgType) -> bool:
    return (pg_type.element or pg_type) is TIMESTAMPTZ


def adapt_call(call: Call) -> Call | None:
    """Return a call for which the template gives the result of `call`, or None if PostgreSQL must."""
    name, types = call.function.name, [call.result_type, *(value.type for value in call.arguments)]
    if call.function.volatility is not Volatility.STABLE or not any(map(has_instants, types)):
        return call
    is_epoch = name in ("extract", "date_part") and (call.arguments[0].constant or "").lower() == "epoch"
    if is_epoch or _ZONE_AWARE.fullmatch(name) or not call.has_other_rules(call.time_zone):
        return call
    sources: tuple[PgType, ...]
    if name in _LOCAL_TIME_READERS:
        sources, pattern, target = (TIMESTAMPTZ,), get_local_time_pattern(call.time_zone), TIMESTAMP
    elif _INSTANT_READERS.fullmatch(name):
        sources, pattern, target = (DATE, TIMESTAMP), get_instant_pattern(call.time_zone), TIMESTAMPTZ
    else:
        return None
    arguments = (
        Expression(format_sql(pattern, value.sql), target) if value.type in sources else value
        for value in call.arguments
    )
    return replace(call, arguments=tuple(arguments))
