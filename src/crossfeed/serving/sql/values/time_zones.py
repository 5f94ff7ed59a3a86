"""PostgreSQL's rules of a time zone, for the zones in which DuckDB's own database has other rules.

The two are released separately, and DuckDB's also lacks some old and some irregular transitions.
"""

import re
from typing import NamedTuple

import duckdb
import numpy as np
import pyarrow as pa

from crossfeed.model.types import quote_literal
from crossfeed.serving.sql.values.catalog import RunQuery

OFFSET_FUNCTION = "crossfeed_zone_offset"
"""Takes a zone, whether the time is local, and the time's microseconds. Returns microseconds east of UTC."""

MINUTE_OFFSET_PATTERN = re.compile(r"(?:<[+-]\d\d:?\d\d>)?([+-]?)(0?\d|1[0-4]):([0-5]\d)")
"""A POSIX zone with one offset, which counts hours and minutes west of Greenwich."""

_DAY_SECONDS = 86_400
_CYCLE_SECONDS = 146_097 * _DAY_SECONDS
# No zone has a transition before 1840, or an irregular one after 2100. The calendar repeats every 400 years.
_FIRST_SECOND, _REGULAR_SECOND = -47_482 * _DAY_SECONDS, 47_482 * _DAY_SECONDS
_END_SECOND = _REGULAR_SECOND + _CYCLE_SECONDS


class ZoneRules(NamedTuple):
    """`offsets[index + 1]` applies from `transitions[index]`. Both are in seconds."""

    transitions: np.ndarray
    offsets: np.ndarray
    differs_from_duckdb: bool

    def find_offsets(self, seconds: np.ndarray, is_local: bool) -> np.ndarray:
        """As in PostgreSQL, a skipped local time has the earlier offset, and a repeated one the later."""
        repeated = (seconds - _REGULAR_SECOND) % _CYCLE_SECONDS + _REGULAR_SECOND
        seconds = np.minimum(seconds, repeated)
        if not is_local:
            return self.offsets[np.searchsorted(self.transitions, seconds, "right")]
        # PostgreSQL considers only the first transition after the previous day.
        indexes = np.searchsorted(self.transitions, seconds - _DAY_SECONDS, "right")
        starts = np.append(self.transitions + self.offsets[1:], np.iinfo(np.int64).max)
        return self.offsets[indexes + (seconds >= starts[indexes])]


_rules_by_zone: dict[str, ZoneRules] = {}


def is_utc(time_zone: str) -> bool:
    return time_zone.lower().removeprefix("etc/") in ("utc", "gmt")


def get_duckdb_zone(time_zone: str) -> str:
    """Return DuckDB's name for a session's `time_zone`. Its offsets count east of Greenwich."""
    if match := MINUTE_OFFSET_PATTERN.fullmatch(time_zone):
        return f"GMT{'+' if match[1] == '-' else '-'}{int(match[2]):02}:{match[3]}"
    return time_zone


def has_other_rules(zone: str, run_query: RunQuery) -> bool:
    """Return whether DuckDB's conversions in `zone` must not be used."""
    return not is_utc(zone) and load_rules(zone, run_query).differs_from_duckdb


def load_rules(zone: str, run_query: RunQuery) -> ZoneRules:
    if zone not in _rules_by_zone:
        _rules_by_zone[zone] = _fetch_rules(zone, run_query)
    return _rules_by_zone[zone]


def build_offset(zone: str, moment_sql: str, is_local: bool = False) -> str:
    return f"{OFFSET_FUNCTION}({quote_literal(zone)}, {is_local}, epoch_us({moment_sql}))"


def get_local_time_pattern(zone: str) -> str:
    """Return a pattern for `format_sql` that converts the `TIMESTAMPTZ` `{0}` to a `TIMESTAMP`."""
    local_time = f"make_timestamp(epoch_us({{0}}) + {build_offset(zone, '{0}')})"
    return f"if(isinf({{0}}), CAST({{0}} AS TIMESTAMP), {local_time})"


def get_instant_pattern(zone: str) -> str:
    """Return the inverse of `get_local_time_pattern`, which also takes a `DATE`."""
    instant = f"make_timestamptz(epoch_us({{0}}) - {build_offset(zone, '{0}', is_local=True)})"
    return f"if(isinf({{0}}), CAST({{0}} AS TIMESTAMPTZ), {instant})"


def get_text_pattern(zone: str) -> str:
    """Return a pattern for what the cast of the `TIMESTAMPTZ` `{0}` to `VARCHAR` would give in `zone`."""
    offset = build_offset(zone, "{0}")
    digits = f"regexp_replace(strftime(make_timestamp(abs({offset})), '%H:%M:%S'), '(:00)+$', '')"
    suffix = f"if(isinf({{0}}), '', if({offset} < 0, '-', '+') || {digits})"
    return f"(CAST({get_local_time_pattern(zone)} AS VARCHAR) || {suffix})"


def _fetch_rules(zone: str, run_query: RunQuery) -> ZoneRules:
    """Sample the offset, and bisect each change. No zone returns to an offset between two samples."""

    def fetch_offsets(seconds: np.ndarray) -> np.ndarray:
        # The colon keeps a name such as CET from being read as an abbreviation.
        name = zone if MINUTE_OFFSET_PATTERN.fullmatch(zone) else f":{zone}"
        local_time = f"pg_catalog.timezone({quote_literal(name)}, pg_catalog.to_timestamp(second))"
        [(text,)] = run_query(
            f"SELECT ARRAY(SELECT pg_catalog.date_part('epoch', {local_time})::int8 - second "
            f"FROM pg_catalog.unnest('{{{','.join(map(str, seconds.tolist()))}}}'::int8[]) second)"
        )
        return np.array((text or "").strip("{}").replace(",", " ").split(), np.int64)

    samples = np.append(
        np.arange(_FIRST_SECOND, _REGULAR_SECOND, 3 * _DAY_SECONDS),
        np.arange(_REGULAR_SECOND, _END_SECOND + 1, 21 * _DAY_SECONDS),
    )
    offsets = fetch_offsets(samples)
    while len(indexes := np.flatnonzero((np.diff(offsets) != 0) & (np.diff(samples) > 1)) + 1):
        middles = (samples[indexes - 1] + samples[indexes]) // 2
        samples, offsets = (
            np.insert(samples, indexes, middles),
            np.insert(offsets, indexes, fetch_offsets(middles)),
        )
    indexes = np.flatnonzero(np.diff(offsets)) + 1
    rules = ZoneRules(samples[indexes], np.append(offsets[0], offsets[indexes]), False)
    table = pa.table({"second": samples, "expected": offsets})
    local_time = f"timezone({quote_literal(get_duckdb_zone(zone))}, make_timestamptz(second * 1000000))"
    with duckdb.connect(config={"threads": 1}) as connection:
        differences = connection.from_arrow(table).filter(
            f"epoch_us({local_time}) <> (second + expected) * 1000000"
        )
        return rules._replace(differs_from_duckdb=bool(differences.limit(1).fetchall()))
