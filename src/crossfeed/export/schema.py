"""A view's columns in Delta Lake's types. A type that Delta lacks becomes a wider one, or else text."""

import json
from collections.abc import Sequence
from typing import Any, NamedTuple

import duckdb
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.model.deltas import get_data_name
from crossfeed.model.errors import DataError
from crossfeed.model.schema import Column
from crossfeed.model.types import get_arrow_type, quote_identifier
from crossfeed.sources.warehouse import open_cursor

# By DuckDB's type id: the Delta type, and the DuckDB type that equals it.
_PRIMITIVE_TYPES = {
    "boolean": ("boolean", "BOOLEAN"),
    "tinyint": ("byte", "TINYINT"),
    "smallint": ("short", "SMALLINT"),
    "utinyint": ("short", "SMALLINT"),
    "integer": ("integer", "INTEGER"),
    "usmallint": ("integer", "INTEGER"),
    "bigint": ("long", "BIGINT"),
    "uinteger": ("long", "BIGINT"),
    "ubigint": ("decimal(20,0)", "DECIMAL(20,0)"),
    "float": ("float", "FLOAT"),
    "double": ("double", "DOUBLE"),
    "blob": ("binary", "BLOB"),
    "date": ("date", "DATE"),
    "timestamp": ("timestamp_ntz", "TIMESTAMP"),
    "timestamp_s": ("timestamp_ntz", "TIMESTAMP"),
    "timestamp_ms": ("timestamp_ntz", "TIMESTAMP"),
    "timestamp with time zone": ("timestamp", "TIMESTAMP WITH TIME ZONE"),
}


class _ExportedType(NamedTuple):
    """One type in three notations."""

    delta: Any
    sql: str
    arrow: pa.DataType


class ExportSchema:
    """The columns of one table.

    Attributes:
        names: The view's column names.
        data_names: The names of the same columns in layers.
        schema_string: The schema as the table's metadata holds it.
    """

    def __init__(self, columns: Sequence[Column]) -> None:
        with open_cursor() as cursor:
            types = [_map_type(cursor.sqltype(column.type)) for column in columns]
        self.names = [column.name for column in columns]
        self.data_names = [get_data_name(index) for index in range(len(columns))]
        self.schema_string = json.dumps(_build_struct(dict(zip(self.names, types, strict=True))).delta)
        self._types = dict(zip(self.data_names, types, strict=True))
        self._declared_types = {get_data_name(index): column.type for index, column in enumerate(columns)}
        self._padded_names = {
            name
            for name, column in zip(self.data_names, columns, strict=True)
            if column.source_type and column.source_type.is_padded
        }

    def convert_rows(self, rows: pa.Table) -> pa.Table:
        """Convert those data columns that `rows` has from their carried types to their exported ones."""
        columns = [
            self._convert_values(name, rows[name]) if name in self._types else rows[name]
            for name in rows.column_names
        ]
        return pa.table(columns, names=rows.column_names)

    def _convert_values(self, name: str, values: pa.ChunkedArray) -> pa.ChunkedArray:
        exported = self._types[name]
        if name in self._padded_names:  # Readers compare strings by their bytes.
            values = pc.utf8_rtrim(values, " ")
        if (values.type == pa.large_string()) != (exported.arrow == pa.large_string()):
            with open_cursor() as cursor:
                cast = f"CAST(CAST(value AS {self._declared_types[name]}) AS {exported.sql})"
                try:
                    values = cursor.from_arrow(pa.table({"value": values})).project(cast).to_arrow_table()[0]
                except duckdb.Error as error:
                    column_name = self.names[self.data_names.index(name)]
                    raise DataError(
                        f"cannot export column {column_name!r} as {exported.sql}: {error}"
                    ) from None
        return values.cast(exported.arrow)


def _map_type(sql_type: Any) -> _ExportedType:
    match sql_type.id:
        case "decimal":
            return _ExportedType(str(sql_type).lower(), str(sql_type), get_arrow_type(str(sql_type)))
        case "list" | "array":
            element = _map_type(sql_type.children[0][1])
            delta = {"type": "array", "elementType": element.delta, "containsNull": True}
            return _ExportedType(delta, f"{element.sql}[]", pa.large_list(pa.field("element", element.arrow)))
        case "map":
            key, value = (_map_type(child) for _, child in sql_type.children)
            delta = {"type": "map", "keyType": key.delta, "valueType": value.delta, "valueContainsNull": True}
            return _ExportedType(delta, f"MAP({key.sql}, {value.sql})", pa.map_(key.arrow, value.arrow))
        case "struct" if sql_type.children:  # Parquet has no group without fields.
            return _build_struct({name: _map_type(child) for name, child in sql_type.children})
    delta_name, sql = _PRIMITIVE_TYPES.get(sql_type.id, ("string", "VARCHAR"))
    return _ExportedType(delta_name, sql, get_arrow_type(sql))


def _build_struct(fields: dict[str, _ExportedType]) -> _ExportedType:
    delta_fields = [
        {"name": name, "type": item.delta, "nullable": True, "metadata": {}} for name, item in fields.items()
    ]
    return _ExportedType(
        {"type": "struct", "fields": delta_fields},
        "STRUCT(" + ", ".join(f"{quote_identifier(name)} {item.sql}" for name, item in fields.items()) + ")",
        pa.struct([(name, item.arrow) for name, item in fields.items()]),
    )
