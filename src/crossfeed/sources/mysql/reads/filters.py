"""Predicates as MySQL conditions with DuckDB's meaning. A clause that might differ is left out.

Text is compared as the bytes of its UTF-8 form, which removes the effects of a collation, of padding and of
an enum's order. A time is cast to `datetime(6)`, so that no constant is converted to the column's type.
"""

import datetime

import pyarrow as pa

from crossfeed.model.predicates import Comparison
from crossfeed.model.schema import TableSchema
from crossfeed.sources.mysql.catalog import TableLayout
from crossfeed.sources.mysql.connection import Connection, quote_name
from crossfeed.sources.mysql.values.types import ColumnType
from crossfeed.sources.predicates import parse_constants

_DATE_KINDS = ("date", "datetime", "timestamp")
_TEXT_KINDS = ("text", "enum", "set", "uuid")
_EPOCH, _MIN_TIME = datetime.datetime(1970, 1, 1), datetime.datetime(1000, 1, 1)
_MICROSECOND = datetime.timedelta(microseconds=1)
_TIME_RANGE = range((_MIN_TIME - _EPOCH) // _MICROSECOND, (datetime.datetime.max - _EPOCH) // _MICROSECOND)
_MICROSECONDS_PER_DAY = 86_400_000_000
_SAMPLE_RANGE_COUNT, _SAMPLE_ROW_COUNT = 50, 10_000
_SAMPLE_TIMEOUT_SECONDS = 60


def format_predicate(table: TableSchema, layout: TableLayout) -> str:
    """Return a condition that accepts at least the rows that pass `table.predicate`."""
    types = {name: layout.get_type(name) for name in table.value_names}
    clauses = [
        [_format_comparison(item, types[item.column]) if item.column in types else "" for item in clause]
        for clause in table.predicate
    ]
    return " AND ".join(f"({' OR '.join(clause)})" for clause in clauses if clause and all(clause)) or "true"


def estimate_selectivity(connection: Connection, table: TableSchema, layout: TableLayout) -> float:
    """Sample evenly spaced ranges of an integer key, or else both ends of the key's index."""
    if (condition := format_predicate(table, layout)) == "true":
        return 1.0
    quoted_table, key = quote_name(table.name), quote_name(table.primary_key[0])
    ranges = [f"ORDER BY {key}", f"ORDER BY {key} DESC"]
    if layout.get_type(table.primary_key[0]).kind == "integer":
        [(low, high)] = connection.query(f"SELECT min({key}), max({key}) FROM {quoted_table}")
        if low is not None:
            starts = range(low, high + 1, (high - low) // _SAMPLE_RANGE_COUNT + 1)
            ranges = [f"WHERE {key} >= {n} AND {key} < {n + starts.step} ORDER BY {key}" for n in starts]
    columns = ", ".join(map(quote_name, table.value_names))
    sample = " UNION ALL ".join(
        f"(SELECT {columns} FROM {quoted_table} {item} LIMIT {_SAMPLE_ROW_COUNT // len(ranges)})"
        for item in ranges
    )
    [(row_count, passing_count)] = connection.query(
        f"SELECT count(*), count(CASE WHEN {condition} THEN 1 END) FROM ({sample}) AS sample",
        _SAMPLE_TIMEOUT_SECONDS,
    )
    return (passing_count + 1) / (row_count + 1)


def _format_comparison(comparison: Comparison, column_type: ColumnType) -> str:
    """Return a condition that accepts the values that pass and all error cells, or an empty string."""
    name, kind = quote_name(comparison.column), column_type.kind
    validity = ""
    if kind in _TEXT_KINDS:
        operand = f"cast(convert({name} USING utf8mb4) AS binary)"
        if column_type.is_fallible:
            # The conversion changes invalid bytes, except for surrogates, which start with 0xED.
            validity = f"{operand} = cast({name} AS binary) AND locate(X'ED', {operand}) = 0"
    elif kind in _DATE_KINDS:
        operand = f"cast({name} AS datetime(6))"
        validity = f"year({name}) > 0 AND dayofmonth({name}) BETWEEN 1 AND dayofmonth(last_day({name}))"
    elif kind in ("integer", "year", "bit") or (kind == "decimal" and column_type.sql_type != "VARCHAR"):
        operand = f"({name} + 0)"  # Otherwise a `year` would read the constant 50 as 2050.
        operand += f" % {comparison.modulus}" if comparison.modulus else ""
    else:
        return ""
    if comparison.operator == "IS ERROR":
        condition = "false"
    elif not comparison.values:
        condition = f"{operand} {comparison.operator}"
    elif constants := _format_constants(parse_constants(comparison, column_type.sql_type), kind):
        condition = f"{operand} {comparison.operator} ({', '.join(constants)})"
    else:
        return ""
    return f"{condition} OR {name} IS NOT NULL AND ({validity}) IS NOT TRUE" if validity else condition


def _format_constants(values: pa.Array, kind: str) -> list[str]:
    """Return no constants if one is outside the range that MySQL supports."""
    if kind in _TEXT_KINDS:
        return [f"X'{text.encode().hex()}'" for text in values.to_pylist()]
    if kind not in _DATE_KINDS:
        return [f"{value:f}" if kind == "decimal" else str(value) for value in values.to_pylist()]
    times = [item.value * (_MICROSECONDS_PER_DAY if kind == "date" else 1) for item in values]
    if not all(microseconds in _TIME_RANGE for microseconds in times):
        return []
    return [f"TIMESTAMP '{_EPOCH + microseconds * _MICROSECOND}'" for microseconds in times]
