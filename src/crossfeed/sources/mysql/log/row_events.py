"""The changes in the row events of one table."""

from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.model.changes import Changes, add_null_columns
from crossfeed.model.schema import TableSchema
from crossfeed.sources.mysql.catalog import TableLayout
from crossfeed.sources.mysql.log.event_kernels import UNSUPPORTED_ROWS
from crossfeed.sources.mysql.packets import read_packed_integer
from crossfeed.sources.mysql.values import kernels
from crossfeed.sources.mysql.values.decoding import Fields, convert_rows, read_event_field
from crossfeed.sources.mysql.values.types import ColumnType, FieldType

_FIXED_WIDTHS = {
    **{FieldType.TINY: 1, FieldType.SHORT: 2, FieldType.INT24: 3, FieldType.LONG: 4, FieldType.LONGLONG: 8},
    **{FieldType.DATE: 3, FieldType.YEAR: 1},
}
_TIME_WIDTHS = {FieldType.TIMESTAMP2: 4, FieldType.DATETIME2: 5, FieldType.TIME2: 3}
_VARCHAR_TYPES = (FieldType.VARCHAR, FieldType.VARCHAR_COMPRESSED)
_WIDE_METADATA_TYPES = (*_VARCHAR_TYPES, FieldType.BIT, FieldType.DECIMAL, FieldType.STRING)
_ESTIMATED_ROW_SIZE = 24


class RowEvents(NamedTuple):
    """Events of one table that have the same `table_map`. `events` has rows of kind, start and end."""

    table_name: str
    table_map: bytes
    data: kernels.Bytes
    events: kernels.Integers


class UndecodableEventError(Exception):
    """The message completes "the table"."""


class LayoutMismatchError(UndecodableEventError):
    """The table map contradicts the table's layout."""


class _MappedColumn(NamedTuple):
    """`width` is as in `kernels.split_row_events`."""

    field_type: FieldType
    width: int
    precision: int = 0
    scale: int = 0


def decode_row_events(label: str, rows: RowEvents, table: TableSchema, layout: TableLayout) -> Changes:
    """A column that the layout cannot read is NULL. `table_log` allows that only before its backfill."""
    mapped_columns, indexes = _parse_table_map(rows.table_map), {n: i for i, n in enumerate(layout.columns)}
    names = dict.fromkeys([*table.primary_key, *table.value_names])
    types = {name: item for name in names if isinstance(item := layout.columns.get(name), ColumnType)}
    hidden_count = len(mapped_columns) - len(indexes)
    has_other_count = hidden_count < 0 or (hidden_count and not layout.has_hidden_columns)
    if has_other_count or not all(_is_match(mapped_columns[indexes[n]], item) for n, item in types.items()):
        raise LayoutMismatchError("has other columns in the log than in the catalog")
    if (rows.events[:, 0] == UNSUPPORTED_ROWS).any():
        raise UndecodableEventError("has rows that were logged with PARTIAL_JSON or log_bin_compress")
    outputs = np.full(len(mapped_columns), -1)
    outputs[[indexes[name] for name in types]] = range(len(types))
    widths = np.array([column.width for column in mapped_columns])
    count, capacity = (
        int((rows.events[:, 2] - rows.events[:, 1]).sum()) // (_ESTIMATED_ROW_SIZE + len(types)),
        0,
    )
    while count > capacity - 2:
        capacity = count + 2
        (starts, lengths), operations = (
            np.empty((2, len(types), capacity), np.int64),
            np.empty(capacity, np.uint8),
        )
        arguments = (widths, outputs, len(table.primary_key), starts, lengths, operations)
        count = kernels.split_row_events(rows.data, rows.events, *arguments)
    if count == kernels.PARTIAL_IMAGE:
        raise UndecodableEventError("has rows that were logged without all columns (binlog_row_image)")
    if count == kernels.MALFORMED_EVENT:
        raise LayoutMismatchError("has a row event that contradicts its table map")
    stored: dict[str, pa.Array] = {
        name: read_event_field(Fields(rows.data, starts[index, :count], lengths[index, :count]), item)
        for index, (name, item) in enumerate(types.items())
    }
    if any(_has_unknown_member(stored[name], item) for name, item in types.items() if item.labels):
        raise LayoutMismatchError("has a member of an enum or a set in the log that was not in the catalog")
    if len(types) == len(names):
        return Changes(convert_rows(label, table, types, stored), operations[:count].copy())
    known_rows = convert_rows(label, table.select_columns(types), types, stored)
    return Changes(add_null_columns(known_rows, table.arrow_schema), operations[:count].copy())


def _has_unknown_member(stored: pa.Array, column_type: ColumnType) -> bool:
    maximum = pc.max(stored).as_py() or 0
    return (maximum if column_type.kind == "enum" else maximum.bit_length()) > len(column_type.labels)


def _is_match(mapped: _MappedColumn, expected: ColumnType) -> bool:
    has_precision = mapped.precision == expected.precision or expected.kind != "decimal"
    return mapped.field_type == expected.field_type and mapped.scale == expected.scale and has_precision


def _parse_table_map(table_map: bytes) -> list[_MappedColumn]:
    index = table_map[0] + 2
    column_count, index = read_packed_integer(table_map, index + table_map[index] + 2)
    codes, columns = table_map[index : index + column_count], []
    index = read_packed_integer(table_map, index + column_count)[1]
    for code in codes:
        try:
            field_type = FieldType(code)
        except ValueError:
            raise UndecodableEventError(
                f"has a column of the obsolete type {code}, which ALTER TABLE ... FORCE converts"
            ) from None
        size = 0 if field_type in _FIXED_WIDTHS else 2 if field_type in _WIDE_METADATA_TYPES else 1
        columns.append(_map_column(field_type, *table_map[index : index + size].ljust(2, b"\0")))
        index += size
    return columns


def _map_column(field_type: FieldType, first: int, second: int) -> _MappedColumn:
    """`first` and `second` are the bytes of the column's metadata."""
    if field_type in _FIXED_WIDTHS:
        return _MappedColumn(field_type, _FIXED_WIDTHS[field_type])
    if field_type in (FieldType.FLOAT, FieldType.DOUBLE):
        return _MappedColumn(field_type, first)
    if field_type in _TIME_WIDTHS:
        return _MappedColumn(field_type, _TIME_WIDTHS[field_type] + (first + 1) // 2, scale=first)
    if field_type in _VARCHAR_TYPES:
        return _MappedColumn(field_type, -2 if second else -1)
    if field_type == FieldType.BIT:
        return _MappedColumn(field_type, second + (first > 0))
    if field_type == FieldType.DECIMAL:
        width = sum(count // 9 * 4 + (count % 9 + 1) // 2 for count in (first - second, second))
        return _MappedColumn(field_type, width, first, second)
    if field_type != FieldType.STRING:
        return _MappedColumn(field_type, -first)
    if first in (FieldType.ENUM, FieldType.SET):
        return _MappedColumn(FieldType(first), second)
    # Two inverted bits of the real type hold the high bits of the maximum length.
    return _MappedColumn(field_type, -1 if first & 0x30 == 0x30 else -2)
