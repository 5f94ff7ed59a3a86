"""Converts between a value in DuckDB and the text of PostgreSQL's output function.

The text is that of the default settings: `DateStyle` ISO, `IntervalStyle` postgres, `bytea_output` hex and
shortest-precise floats.
"""

import re
from collections.abc import Sequence
from functools import partial

from crossfeed.model.types import quote_literal
from crossfeed.serving.sql.values import nodes
from crossfeed.serving.sql.values.expression import (
    MAX_PRECISION,
    Expression,
    bind_once,
    get_duckdb_type,
    raise_unsupported,
)
from crossfeed.serving.sql.values.time_zones import get_text_pattern
from crossfeed.serving.wire.pg_types import NUMERIC, PgType

_ARRAY_ELEMENT = r'"(?:[^"\\]|\\.)*"|[^,{}]+'
_UNSUPPORTED_ARRAY = "an array with several dimensions or with a lower bound other than 1"
_DECIMAL_TEXT = re.compile(r"-?(\d+)\.?(\d*)")
_DATE_TYPES = ("date", "timestamp", "timestamptz")


def build_constant(text: str | None, pg_type: PgType) -> Expression:
    """Return the constant for which the output function of `pg_type` gives `text`."""
    if pg_type is NUMERIC and (match := _DECIMAL_TEXT.fullmatch(text or "0")):
        scale = len(match[2])
        if (precision := len(match[1]) + scale) <= MAX_PRECISION:
            sql = f"CAST({quote_literal(text) if text else 'NULL'} AS DECIMAL({precision},{scale}))"
            return Expression(sql, pg_type, precision, scale, is_constant=True, constant=text)
    return Expression(_build_literal(text, pg_type), pg_type, is_constant=True, constant=text)


def split_array_text(text: str) -> list[str | None]:
    """Return the text of each element of an array."""
    if text.startswith(("{{", "[")):
        raise_unsupported(_UNSUPPORTED_ARRAY)
    return [
        re.sub(r"\\(.)", r"\1", item[1:-1]) if item[0] == '"' else None if item == "NULL" else item
        for item in re.findall(_ARRAY_ELEMENT, text)
    ]


def format_text(value: Expression, text_zone: str | None = None) -> str:
    """Return SQL for the output text of `value`.

    A `timestamptz` follows PostgreSQL's rules for `text_zone`, or else DuckDB's for the connection's zone.
    """
    sql, name = value.sql, value.type.name
    if value.precision:
        return _format_decimal(value)
    if value.type.element:
        text = format_text(Expression("element", value.type.element), text_zone)
        item = bind_once(text, _quote_array_element)
        items = f"list_transform({sql}, lambda element: {item})"
        return f"('{{' || {bind_once(items, _join_array_elements)} || '}}')"
    if text_zone and name == "timestamptz":
        sql = bind_once(sql, get_text_pattern(text_zone).format)
    if name in _DATE_TYPES:
        return rf"regexp_replace(CAST({sql} AS VARCHAR), ' \(BC\)(.*)', '\1 BC')"
    match name:
        case "bool":
            return f"left(CAST({sql} AS VARCHAR), 1)"
        case "bytea":
            return rf"('\x' || lower(hex({sql})))"
        case "float4" | "float8":
            return bind_once(sql, partial(_format_float, digit_count=6 if name == "float4" else 15))
        case "interval":
            return bind_once(sql, _format_interval)
    return sql if value.duckdb_type == "VARCHAR" else f"CAST({sql} AS VARCHAR)"


def format_json(sql: str) -> str:
    """Return the JSON text of a nested value. Like PostgreSQL, and unlike DuckDB, quote NaN and infinity."""
    pattern = r"""'("(?:[^"\\]|\\.)*")|(NaN|-?Infinity)'"""
    # Each string is followed by a mark and an empty string, and each such word is quoted after a mark.
    marked = rf"""regexp_replace(CAST(to_json({sql}) AS VARCHAR), {pattern}, '\1' || chr(1) || '"\2"', 'g')"""
    return f"""replace(replace({marked}, chr(1) || '""', ''), chr(1), '')"""


def parse_text(sql: str, pg_type: PgType) -> Expression:
    """Invert `format_text`. This is no input function: `sql` must give text that PostgreSQL has output."""
    duckdb_type = get_duckdb_type(pg_type)
    if pg_type.element:
        return Expression(bind_once(sql, partial(_parse_array, element_type=pg_type.element)), pg_type)
    if pg_type.name == "bytea":
        return Expression(f"unhex(substr({sql}, 3))", pg_type)
    if pg_type.name in _DATE_TYPES:
        sql = rf"regexp_replace({sql}, '^(\S+)(.*) BC$', '\1 (BC)\2')"
    elif pg_type.name == "interval":
        sql = f"replace({sql}, '+', '')"
    return Expression(sql if duckdb_type == "VARCHAR" else f"CAST({sql} AS {duckdb_type})", pg_type)


def format_record(fields: Sequence[Expression], text_zone: str | None) -> str:
    """Return SQL for the output text of a row."""
    items = " || ',' || ".join(
        bind_once(format_text(field, text_zone), _quote_record_field) for field in fields
    )
    return f"('(' || {items or quote_literal('')} || ')')"


def parse_record_field(sql: str, index: int, pg_type: PgType) -> Expression:
    """Return a field of the row whose output text is `sql`."""

    def remove_quotes(field: str) -> str:
        return (
            rf"""CASE WHEN prefix({field}, '"') THEN regexp_replace({field}[2:-2], '["\\](.)', '\1', 'g') """
            f"ELSE nullif({field}, '') END"
        )

    fields = f"""regexp_extract_all({sql}, '[(,]("(?:[^"]|"")*"|[^,)]*)', 1)"""
    return parse_text(bind_once(f"{fields}[{index + 1}]", remove_quotes), pg_type)


def _build_literal(text: str | None, pg_type: PgType) -> str:
    duckdb_type = get_duckdb_type(pg_type)
    if text is None:
        return f"CAST(NULL AS {duckdb_type})"
    if pg_type.element:
        items = ", ".join(_build_literal(item, pg_type.element) for item in split_array_text(text))
        return f"CAST([{items}] AS {duckdb_type})"
    if pg_type.name in _DATE_TYPES:
        text = re.sub(r"^(\S+)(.*) BC$", r"\1 (BC)\2", text)
    match pg_type.name:
        case "bool":
            return "true" if text == "t" else "false"
        case "int4" if text.isdecimal():
            return text
        case "bytea":
            return f"unhex({quote_literal(text[2:])})"
        case "interval":
            if text.endswith("infinity"):
                raise_unsupported("an infinite interval")
            text = text.replace("+", "")
    literal = quote_literal(text)
    return literal if duckdb_type == "VARCHAR" else f"CAST({literal} AS {duckdb_type})"


def _format_decimal(value: Expression) -> str:
    if value.is_constant:
        return _build_literal(value.constant, NUMERIC)
    text = nodes.build_cast(value.sql, "VARCHAR")
    if value.precision == value.scale:  # DuckDB then omits the zero before the point.
        text = f"replace({text}, '.', '0.')"
    if value.scale_sql and value.scale:
        text = f"rtrim(array_slice({text}, 1, {value.scale_sql} - {value.scale + 1}), '.')"
    return text


def _format_float(number: str, digit_count: int) -> str:
    """PostgreSQL uses an exponent from 10 ** `digit_count` on, which is earlier than DuckDB does."""
    duckdb_type = "FLOAT" if digit_count == 6 else "DOUBLE"
    candidates = ", ".join(f"printf('%.{digit_count + extra}e', {number})" for extra in range(-1, 3))
    if duckdb_type == "DOUBLE":  # At a power of two, the shortest digits need not be the nearest ones.
        own_digits = rf"regexp_replace(CAST({number} AS VARCHAR), '^(-?\d)e', '\1.0e')"
        candidates = f"if(abs({number}) >= 1e21, {own_digits}, '0.0e0'), {candidates}"
    mantissa = "abs(CAST(replace(split_part(digits, 'e', 1), '.', '') AS BIGINT))"
    exponent = "(CAST(split_part(digits, 'e', 2) AS INTEGER) + strpos(digits, '.') - strpos(digits, 'e') + 1)"
    # PostgreSQL rejects digits that lie exactly between two floats, so numbers on both sides must read back.
    reads_back = " AND ".join(
        f"TRY_CAST({neighbor} || 'e' || {exponent} AS {duckdb_type}) = abs({number})"
        for neighbor in (f"{mantissa} || '.{1:020}'", f"({mantissa} - 1) || '.{'9' * 20}'")
    )
    shortest = f"list_filter([{candidates}], lambda digits: {reads_back})[1]"
    return (
        f"CASE WHEN isnan({number}) THEN 'NaN' "
        f"WHEN isinf({number}) THEN if({number} > 0, 'Infinity', '-Infinity') "
        rf"WHEN abs({number}) >= 1e{digit_count} THEN regexp_replace({shortest}, '\.?0*e', 'e') "
        rf"ELSE regexp_replace(CAST({number} AS VARCHAR), '\.0$', '') END"
    )


def _format_interval(interval: str) -> str:
    """DuckDB's text has `month`, a singular for -1, and no plus sign after a negative field."""
    text = f"replace(CAST({interval} AS VARCHAR), 'month', 'mon')"
    text = rf"regexp_replace({text}, '(-1 (?:year|mon|day))\b', '\1s', 'g')"
    return rf"regexp_replace({text}, '(-\d+ [a-z]+ )(\d)', '\1+\2', 'g')"


def _quote_array_element(text: str) -> str:
    return (
        rf"""CASE WHEN regexp_matches({text}, '(?i)^$|^null$|[{{}},"\\\s\v]') """
        rf"""THEN '"' || replace(replace({text}, '\', '\\'), '"', '\"') || '"' """
        f"""ELSE coalesce({text}, 'NULL') END"""
    )


def _join_array_elements(items: str) -> str:
    return f"CASE WHEN len({items}) = 0 THEN '' ELSE list_aggregate({items}, 'string_agg', ',') END"


def _quote_record_field(text: str) -> str:
    return (
        rf"""CASE WHEN regexp_matches({text}, '^$|[(),"\\\s\v]') """
        rf"""THEN '"' || replace(replace({text}, '\', '\\'), '"', '""') || '"' """
        f"""ELSE coalesce({text}, '') END"""
    )


def _parse_array(text: str, element_type: PgType) -> str:
    unquoted = (
        r"""CASE WHEN prefix(item, '"') THEN regexp_replace(item[2:-2], '\\(.)', '\1', 'g') """
        "ELSE nullif(item, 'NULL') END"
    )
    return (
        f"CASE WHEN prefix({text}, '{{{{') OR prefix({text}, '[') "
        f"THEN error('{_UNSUPPORTED_ARRAY} is not supported') "
        f"ELSE list_transform(regexp_extract_all({text}, '{_ARRAY_ELEMENT}'), "
        f"lambda item: {parse_text(unquoted, element_type).sql}) END"
    )
