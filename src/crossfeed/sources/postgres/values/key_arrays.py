"""Keys as query parameters: one array in the binary wire format for each column."""

import struct
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import get_array, get_offsets_and_data, get_validity, get_values
from crossfeed.model.types import quote_identifier
from crossfeed.sources.hash_inputs import get_lengths, join_bytes, pack_values
from crossfeed.sources.postgres.client.connection import Connection
from crossfeed.sources.postgres.schema.catalog import Catalog
from crossfeed.sources.postgres.values.decoding import EPOCH_OFFSETS
from crossfeed.sources.postgres.values.types import (
    BYTEA_OID,
    FIXED_WIDTH_TYPES,
    TEXT_OID,
    VARCHAR_OID,
    CatalogType,
    ColumnType,
    find_base_type,
    format_text,
)

_TEXT_OIDS = (TEXT_OID, VARCHAR_OID)
_FIRST_DAY = -2_440_588  # 4714-11-24 BC, in days from 1970.
_MIN_VALUES = {"date": _FIRST_DAY, "timestamp": _FIRST_DAY * 86_400_000_000}


def is_key_type(column_type: ColumnType) -> bool:
    """Return whether values of the type can be sent, and are equal only if their carried forms are."""
    return (
        column_type.wire_format not in ("array", "interval", "opaque", "printed")
        and column_type.sql_type != "JSON"
    )


def encode_fixed_width(values: pa.Array, column_type: ColumnType) -> pa.Array:
    """Return the binary wire form of each of `values`, whose type is in `FIXED_WIDTH_TYPES`."""
    bits = get_values(values)
    if epoch_offset := EPOCH_OFFSETS.get(column_type.wire_format):
        bits = bits.view(f"i{bits.itemsize}")
        infinity = np.iinfo(bits.dtype).max
        bits = np.where(bits == -infinity, bits - 1, np.where(bits == infinity, bits, bits - epoch_offset))
    return pack_values(bits.astype(bits.dtype.newbyteorder(">")), get_validity(values))


@dataclass(frozen=True)
class _KeyColumn:
    """The parameter `data` is an array of `sent_type`, whose elements compare with `operand` after `cast`."""

    operand: str
    sent_type: str
    cast: str
    data: bytes


class KeyArrays:
    """The parameters for `keys`, whose columns belong to the table `table_name` and pass `is_key_type`.

    Keys that the columns cannot hold are left out, because the server would refuse them.
    """

    def __init__(self, catalog: Catalog, table_name: str, keys: pa.Table) -> None:
        columns = catalog.tables[table_name].columns
        self._types = catalog.resolve_column_types(table_name)
        self._base_types = {n: find_base_type(columns[n].type_oid, catalog.types) for n in keys.column_names}
        for name, base_type in self._base_types.items():
            is_storable = _find_storable_values(get_array(keys, name), self._types[name], base_type)
            keys = keys if is_storable is None else keys.filter(is_storable)
        self.keys = keys

    def format_match(self, connection: Connection) -> tuple[str, list[bytes]]:
        """Return a condition that accepts at least the rows with one of the keys, and its parameters."""
        columns = [self._encode_column(name, connection.stores_utf8) for name in self.keys.column_names]
        if not columns:
            condition = "true"
        elif len(columns) == 1 and not columns[0].cast:
            condition = f"{columns[0].operand} = ANY($1::{columns[0].sent_type}[])"
        else:
            values = ", ".join(f"key_{index}{column.cast}" for index, column in enumerate(columns))
            operands = ", ".join(column.operand for column in columns)
            condition = f"({operands}) IN (SELECT {values} FROM {_format_unnest(columns)})"
        return condition, [column.data for column in columns]

    def format_rows(self, quoted_table: str) -> tuple[str, list[bytes]]:
        """Return a query for each key's rank from 1 and its values, and the query's parameters.

        The keys must come from the table. The empty branch gives them the collations of its columns.
        """
        columns = [self._encode_column(name, True) for name in self.keys.column_names]
        values = ", ".join(f"key_{index}{column.cast}" for index, column in enumerate(columns))
        query = (
            f"SELECT 0::int8, {', '.join(column.operand for column in columns)} FROM {quoted_table} "
            f"WHERE false UNION ALL SELECT rank, {values} FROM {_format_unnest(columns)}"
        )
        return query, [column.data for column in columns]

    def _encode_column(self, name: str, is_translatable: bool) -> _KeyColumn:
        values, column_type, base_type = get_array(self.keys, name), self._types[name], self._base_types[name]
        operand = f"{quote_identifier(name)}::{base_type.qualified_name}"
        if column_type.sql_type in FIXED_WIDTH_TYPES:
            type_name, oid = FIXED_WIDTH_TYPES[column_type.sql_type]
            return _KeyColumn(
                operand, type_name, "", _encode_array(encode_fixed_width(values, column_type), oid)
            )
        if column_type.wire_format == "bytea":
            return _KeyColumn(operand, "bytea", "", _encode_array(values, BYTEA_OID))
        texts = values.cast(pa.large_string())
        if not (is_translatable or pc.all(pc.string_is_ascii(texts)).as_py()):
            # The server's encoding may lack one of the characters. This form cannot use an index.
            operand = f"convert_to({format_text(operand, column_type)}, 'UTF8')"
            return _KeyColumn(operand, "bytea", "", _encode_array(texts, BYTEA_OID))
        cast = "" if base_type.oid in _TEXT_OIDS else f"::{base_type.qualified_name}"
        return _KeyColumn(operand, "text", cast, _encode_array(texts, TEXT_OID))


def _format_unnest(columns: list[_KeyColumn]) -> str:
    arrays = ", ".join(f"${index + 1}::{column.sent_type}[]" for index, column in enumerate(columns))
    aliases = ", ".join(f"key_{index}" for index in range(len(columns)))
    return f"unnest({arrays}) WITH ORDINALITY AS keys({aliases}, rank)"


def _encode_array(values: pa.Array, element_oid: int) -> bytes:
    """Return a one-dimensional array of the non-empty binary `values`, none of which is NULL."""
    offsets, data = get_offsets_and_data(join_bytes([pack_values(get_lengths(values).astype(">i4")), values]))
    return struct.pack(">iiIii", 1, 0, element_oid, len(values), 1) + data[offsets[0] : offsets[-1]].tobytes()


def _find_storable_values(
    values: pa.Array, column_type: ColumnType, base_type: CatalogType
) -> pa.Array | None:
    """Return which of `values` a column of the type can hold, or None if it can hold any."""
    if base_type.kind == "e":
        return pc.is_in(values, pa.array(base_type.enum_labels.values(), values.type))
    if column_type == ColumnType("VARCHAR", "numeric"):
        return pc.match_substring_regex(values, r"^(-?\d+(\.\d+)?|-?Infinity|NaN)$")
    if column_type.sql_type == "VARCHAR":
        return pc.invert(pc.match_substring(values, "\0"))
    if column_type.wire_format in _MIN_VALUES and len(values):
        integers = get_values(values).view(f"i{values.type.byte_width}")
        is_infinite = integers == -np.iinfo(integers.dtype).max
        return pa.array(is_infinite | (integers >= _MIN_VALUES[column_type.wire_format]))
    return None
