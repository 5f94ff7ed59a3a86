"""Conversion of stored bytes to a column's type, without loss.

DuckDB parses the text, but its casts round `1.5` to the integer 2 and drop the time of day from a date. So
a cast counts only if the text also has a form that the type holds exactly.
"""

import re
from contextlib import suppress
from decimal import Decimal, InvalidOperation
from functools import cache

import duckdb
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.model.cell_errors import CellError
from crossfeed.model.private_database import open_private_database
from crossfeed.model.types import get_arrow_type, get_carried_type
from crossfeed.sources.error_cells import Cells, convert_cells

_EXACT_NUMBER_TYPE = re.compile(r"U?(?:TINYINT|SMALLINT|INTEGER|BIGINT|HUGEINT)|DECIMAL\(\d+,(\d+)\)")
_DATE = r"\d{4,}[-/]\d\d?[-/]\d\d?"
_TIME = r"\d\d?:\d\d(:\d\d(\.\d{0,6}0*)?)?"
_UTC = r"( ?(Z|UTC|[+-]00(:?00)?))?"
_EXACT_FORMS = {
    "BOOLEAN": ".*",
    "UUID": ".*",
    "JSON": ".*",
    "DATE": rf"{_DATE}([ T]00:00(:00(\.0*)?)?{_UTC})?|-?infinity",
    "TIME": _TIME,
    "TIMESTAMP": rf"{_DATE}([ T]{_TIME}{_UTC})?|-?infinity",
    "TIMESTAMP WITH TIME ZONE": rf"{_DATE}([ T]{_TIME}([^\d.:].*)?)?|-?infinity",
}


def convert_values(values: pa.Array, sql_type: str, *, is_key: bool) -> Cells:
    """Convert the binary array `values` to the Arrow type that carries `sql_type`.

    If `is_key`, only the canonical text of each value is accepted, so that distinct keys stay distinct.
    """
    if sql_type == "BLOB":
        return Cells.from_causes(values, {})
    texts, errors = convert_cells(values, lambda part: part.cast(pa.large_string()), pa.large_string())
    if sql_type == "VARCHAR":
        return Cells(texts, errors)
    if (integers := _parse_canonical_integers(texts, get_arrow_type(sql_type))) is not None:
        return Cells(integers, errors)
    condition = "text = value::VARCHAR" if is_key else _build_exactness_condition(sql_type)
    if is_key and sql_type in ("FLOAT", "DOUBLE"):
        condition += " AND text NOT IN ('-0.0', '-nan')"  # These equal 0.0 and nan.
    with _get_database().cursor() as cursor:
        cursor.register("texts", pa.table({"text": texts}))
        result = cursor.sql(
            f"SELECT value::{get_carried_type(sql_type)} AS value, "
            f"text IS NULL OR (value IS NOT NULL AND ({condition})) AS is_exact "
            f"FROM (SELECT text, TRY_CAST(text AS {sql_type}) AS value FROM texts)"
        ).to_arrow_table()
    converted = result["value"].cast(get_arrow_type(sql_type)).combine_chunks()
    may_have_exponent = not is_key and _EXACT_NUMBER_TYPE.fullmatch(sql_type)
    causes = {}
    for index in pc.indices_nonzero(pc.invert(result["is_exact"])).to_pylist():
        if not (may_have_exponent and _is_same_number(texts[index].as_py(), converted[index].as_py())):
            causes[index] = CellError.INVALID_TEXT
    cells = Cells.from_causes(converted, causes)
    return Cells(cells.values, pc.coalesce(errors, cells.errors))


def format_key_values(values: pa.ChunkedArray, sql_type: str) -> list[bytes]:
    """Return the canonical text of each of `values`, which `convert_values` has accepted in a key."""
    if sql_type not in ("BLOB", "VARCHAR"):
        with _get_database().cursor() as cursor:
            cursor.register("keys", pa.table({"value": values}))
            values = cursor.sql(f"SELECT value::{sql_type}::VARCHAR FROM keys").to_arrow_table()[0]
    return values.cast(pa.large_binary()).to_pylist()


def _parse_canonical_integers(texts: pa.Array, arrow_type: pa.DataType) -> pa.Array | None:
    """The common case, for which Arrow is several times faster than a query."""
    with suppress(pa.ArrowInvalid):
        if pa.types.is_integer(arrow_type) and (integers := texts.cast(arrow_type)).cast(texts.type) == texts:
            return integers
    return None


@cache
def _get_database() -> duckdb.DuckDBPyConnection:
    return open_private_database()


def _build_exactness_condition(sql_type: str) -> str:
    """Return an SQL condition under which the non-NULL cast `value` equals its `text`."""
    if match := _EXACT_NUMBER_TYPE.fullmatch(sql_type):
        return rf"regexp_full_match(text, '[+-]?\d+(\.\d{{0,{match[1] or 0}}}0*)?')"
    if sql_type in ("FLOAT", "DOUBLE"):
        return "NOT isinf(value) OR text ILIKE '%inf%'"
    if sql_type in _EXACT_FORMS:
        return rf"regexp_full_match(text, '(?is)\s*({_EXACT_FORMS[sql_type]})\s*')"
    without_quoting = """regexp_replace({}, '[\\s"'']', '', 'g')"""
    return f"{without_quoting.format('text')} = {without_quoting.format('value::VARCHAR')}"


def _is_same_number(text: str, value: int | Decimal | str | None) -> bool:
    try:
        return value is not None and Decimal(text) == Decimal(value)
    except InvalidOperation:
        return False
