"""Predicates as PostgreSQL conditions with DuckDB's meaning. A clause that might differ is left out.

Both systems order NaN above all other numbers and equal to itself, give a remainder the sign of its dividend,
and order UUIDs by their bytes. Text is cast to `text` and compared in the "C" collation, which removes the
effects of a column's collation, of `citext`, of an enum's order and of the padding of `char(n)`.
"""

import re
from collections.abc import Mapping

from psycopg import sql

from crossfeed.model.predicates import Comparison
from crossfeed.model.schema import TableSchema
from crossfeed.model.types import get_arrow_type, quote_identifier
from crossfeed.sources.postgres.client.connection import Connection
from crossfeed.sources.postgres.values.types import (
    FIXED_WIDTH_TYPES,
    INTEGER_FORMATS,
    ColumnType,
    is_decimal_type,
)

_DATE = r"\d{4}-\d\d-\d\d"
_TIME = r"\d\d:\d\d:\d\d(\.\d{1,6})?"
_FLOAT = r"-?\d+(\.\d+)?(e[-+]?\d+)?|-?inf|nan"
# By wire format, the constants that both systems parse as the same value.
CONSTANT_PATTERNS = {
    **dict.fromkeys(INTEGER_FORMATS, r"-?\d+"),
    "bool": "true|false",
    "numeric": r"-?\d*\.?\d+",
    "float4": _FLOAT,
    "float8": _FLOAT,
    "date": f"{_DATE}|-?infinity",
    "time": _TIME,
    "timestamp": rf"{_DATE}( {_TIME}(\+00)?)?|-?infinity",
    "uuid": r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}",
}


def format_predicate(connection: Connection, table: TableSchema, types: Mapping[str, ColumnType]) -> str:
    """Return a condition that accepts at least the rows that pass `table.predicate`.

    It uses only the columns that are in both `table` and `types`.
    """
    usable_types = {column.name: types[column.name] for column in table.columns if column.name in types}
    clauses = [
        [
            _admit_unfit_values(
                _format_comparison(connection, item, types[item.column]),
                table,
                item.column,
                types[item.column],
            )
            if item.column in usable_types
            else ""
            for item in clause
        ]
        for clause in table.predicate
    ]
    return " AND ".join(f"({' OR '.join(clause)})" for clause in clauses if clause and all(clause)) or "true"


def _admit_unfit_values(condition: str, table: TableSchema, name: str, column_type: ColumnType) -> str:
    """Extend `condition` to the error cells of the column `name`, for which its result is unknown."""
    if not condition or not table.has_error_column(name):
        return condition
    value = quote_identifier(name)
    if is_decimal_type(column_type.sql_type):
        decimal = get_arrow_type(column_type.sql_type)
        limit = f"1e{decimal.precision - decimal.scale}"
        return f"{condition} OR abs({value}) >= {limit} OR {value} <> round({value}, {decimal.scale})"
    if column_type.wire_format == "timestamp":
        return f"{condition} OR {value} >= '294247-01-10' AND isfinite({value})"
    return ""


def _format_comparison(connection: Connection, comparison: Comparison, column_type: ColumnType) -> str:
    """Return an exactly equivalent condition, or an empty string."""
    operand, operator, values = quote_identifier(comparison.column), comparison.operator, comparison.values
    wire_format = column_type.wire_format
    if operator == "IS ERROR":
        return "false"
    if operator in ("IS NULL", "IS NOT NULL"):
        # A composite value IS NULL also if all of its fields are.
        return "" if column_type.is_unmapped else f"{operand} {operator}"
    if not values or column_type.is_unmapped or (comparison.modulus and wire_format not in INTEGER_FORMATS):
        return ""
    if column_type.keeps_padding:  # The cast to `text` would remove it.
        return ""
    if column_type.sql_type == "VARCHAR":
        # Every server encoding has ASCII, and orders all other characters after it.
        pattern = r"[^\0]*" if connection.stores_utf8 else r"[\x01-\x7f]*"
        operand, type_name = f'{operand}::text COLLATE "C"', "text"
    elif wire_format in INTEGER_FORMATS:
        pattern, type_name = CONSTANT_PATTERNS[wire_format], "int8"
        operand += "::int8" * (wire_format == "oid")
        operand = f"mod({operand}, {comparison.modulus}::int8)" if comparison.modulus else operand
    elif wire_format in CONSTANT_PATTERNS:
        pattern = CONSTANT_PATTERNS[wire_format]
        type_name = FIXED_WIDTH_TYPES.get(column_type.sql_type, (wire_format, 0))[0]
    else:
        return ""
    if not all(re.fullmatch(pattern, value, re.ASCII) for value in values):
        return ""
    constants = ", ".join(f"{sql.Literal(value).as_string(connection)}::{type_name}" for value in values)
    return f"{operand} {operator} ({constants})"
