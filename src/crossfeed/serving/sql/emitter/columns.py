"""Reads a stored column as a value of the type that PostgreSQL has for it."""

import re

import duckdb

from crossfeed.model.schema import Column
from crossfeed.model.types import quote_identifier
from crossfeed.serving.sql.values import nodes
from crossfeed.serving.sql.values.comparison import convert_to_text_numeric
from crossfeed.serving.sql.values.expression import Expression, Padding, build_decimal, get_duckdb_type
from crossfeed.serving.sql.values.text_format import format_json
from crossfeed.serving.wire.pg_types import BPCHAR, JSON, NUMERIC, PgType, describe_column

_TYPES_BY_KIND = {"numeric": NUMERIC, "char": BPCHAR}
_DECIMAL_TYPE = re.compile(r"DECIMAL\((\d+), ?(\d+)\)")


def read_column(alias: str, column: Column, pg_type: PgType | None) -> Expression:
    """Without `pg_type`, as for a whole-row reference, `citext` and enums count as text."""
    if pg_type is None:
        kind = column.source_type.kind if column.source_type else ""
        pg_type = (
            _TYPES_BY_KIND.get(kind) or describe_column("", duckdb.sqltypes.DuckDBPyType(column.type)).type
        )
    sql = nodes.build_column(alias, column.name, quote_identifier(column.name))
    if column.source_type and (length := column.source_type.length):  # A `char(n)` is stored without padding.
        return Expression(f"rpad({sql}, {length}, ' ')", pg_type, origin=Padding(sql))
    return _convert_value(sql, column.type, pg_type)


def _convert_value(sql: str, stored_type: str, pg_type: PgType) -> Expression:
    duckdb_type = get_duckdb_type(pg_type)
    if stored_type.replace("TIMESTAMP WITH TIME ZONE", "TIMESTAMPTZ") == duckdb_type:
        return Expression(sql, pg_type)
    if match := _DECIMAL_TYPE.fullmatch(stored_type):
        return build_decimal(sql, int(match[1]), int(match[2]))
    if stored_type == "UBIGINT":
        return build_decimal(nodes.build_cast(sql, "DECIMAL(20,0)"), 20, 0)
    if pg_type.element is NUMERIC:
        element = convert_to_text_numeric(_convert_value("element", stored_type.rpartition("[")[0], NUMERIC))
        return Expression(f"list_transform({sql}, lambda element: {element.sql})", pg_type)
    if pg_type is JSON and stored_type != "JSON":
        sql = format_json(sql)
    if pg_type.name in ("int2", "int4", "int8"):
        return Expression(nodes.build_cast(sql, duckdb_type), pg_type)
    return Expression(f"CAST({sql} AS {duckdb_type})", pg_type)
