"""Conversion of binary wire values to Arrow. The log, backfill and lookups all use this one decoder."""

import threading
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from crossfeed.model.cell_errors import CellError
from crossfeed.model.errors import DataError
from crossfeed.model.private_database import open_private_database
from crossfeed.model.schema import TableSchema
from crossfeed.model.types import get_arrow_type
from crossfeed.sources.error_cells import Cells, build_rows
from crossfeed.sources.postgres.client.names import quote_column_name
from crossfeed.sources.postgres.values import kernels
from crossfeed.sources.postgres.values.kernels import Bytes, Integers
from crossfeed.sources.postgres.values.types import ColumnType, format_text, is_decimal_type

_EPOCH_DAYS = 10_957  # From 1970-01-01 to PostgreSQL's epoch, 2000-01-01.
EPOCH_OFFSETS = {"date": _EPOCH_DAYS, "timestamp": _EPOCH_DAYS * 86_400_000_000}
_ARRAY_HEADER_SIZE = 12
_thread_state = threading.local()


class _UnfitValuesError(Exception):
    """The values where `is_unfit` have no exact equivalent in their DuckDB type."""

    def __init__(self, is_unfit: NDArray[np.bool_], cause: CellError) -> None:
        self.is_unfit = is_unfit
        self.cause = cause


class _MalformedValueError(Exception):
    """A value is not in the binary format of its column's type."""


@dataclass(frozen=True)
class Fields:
    """One column's wire values, as ranges of `data`. A negative length means no value."""

    data: Bytes
    starts: Integers
    lengths: Integers

    @staticmethod
    def from_values(values: Sequence[bytes | None]) -> "Fields":
        lengths = np.array([kernels.NULL if value is None else len(value) for value in values], np.int64)
        data = np.frombuffer(bytearray().join(filter(None, values)), np.uint8)
        return Fields(data, _build_offsets(lengths)[:-1], lengths)

    def get_value(self, row: int) -> bytes | None:
        start, length = self.starts[row], self.lengths[row]
        return self.data[start : start + length].tobytes() if length >= 0 else None

    def remove_values(self, is_removed: NDArray[np.bool_]) -> "Fields":
        return replace(self, lengths=np.where(is_removed, kernels.NULL, self.lengths))

    def gather_binary(self) -> pa.Array:
        """Copy the values to a large binary array."""
        offsets = _build_offsets(self.lengths)
        values = np.empty(offsets[-1], np.uint8)
        kernels.gather_bytes(self.data, self.starts, offsets, values)
        return _build_array(pa.large_binary(), self.lengths >= 0, offsets, values)


@dataclass(frozen=True)
class RowDecoder:
    """Decodes the columns of `table`, whose types are in `column_types`.

    `print_values(values, type_oid)` converts binary values of an unmapped type to text. Without it, such
    values must be text already.
    """

    label: str
    table: TableSchema
    column_types: dict[str, ColumnType]
    print_values: Callable[[pa.Array, int], pa.Array] | None = None

    def format_select_list(self) -> str:
        """Return the SQL expressions whose binary results `decode` reads."""
        text_formats = ("printed",) if self.print_values else ("printed", "opaque")
        types = {
            quote_column_name(column.name): self.column_types[column.name]
            for column in self.table.value_columns
        }
        return ", ".join(format_text(n, t) if t.wire_format in text_formats else n for n, t in types.items())

    def decode(self, fields_by_column: dict[str, Fields]) -> pa.Table:
        """Return the table's rows. The result shares no memory with `fields_by_column`."""
        cells = {name: self._decode_cells(name, fields) for name, fields in fields_by_column.items()}
        return build_rows(
            self.table,
            cells,
            lambda column, _, cause: self._build_error(column.name, cause),
            lambda name, index: _read_raw_value(fields_by_column[name], index, self.column_types[name]),
        )

    def decode_keys(self, fields_by_column: dict[str, Fields]) -> pa.Table:
        keys = replace(self, table=self.table.select_columns(())).decode(fields_by_column)
        return keys.select(self.table.key_names)

    def _decode_cells(self, name: str, fields: Fields) -> Cells:
        column_type, errors = self.column_types[name], pa.nulls(len(fields.starts), pa.uint8())
        if self.print_values and column_type.wire_format == "opaque":
            return Cells(self.print_values(fields.gather_binary(), column_type.oid), errors)
        while True:
            try:
                return Cells(_decode_column(fields, column_type), errors)
            except _UnfitValuesError as error:
                errors = pc.if_else(error.is_unfit, pa.scalar(int(error.cause), pa.uint8()), errors)
                fields = fields.remove_values(error.is_unfit)
            except _MalformedValueError:
                raise self._build_error(name, "a value has another format, so the type has changed") from None

    def _build_error(self, name: str, cause: str) -> DataError:
        return DataError(
            f"{self.label}: column {name!r} of table {self.table.name!r} cannot be read: {cause}"
        )


def is_fallible(column_type: ColumnType) -> bool:
    """Return whether the type has values that do not fit its DuckDB type."""
    return column_type.wire_format in ("timestamp", "interval", "array") or is_decimal_type(
        column_type.sql_type
    )


def _read_raw_value(fields: Fields, index: int, column_type: ColumnType) -> pa.Scalar:
    """Return a number as its text, and any other value in its wire format."""
    value = Fields.from_values([fields.get_value(index)])
    if column_type.wire_format == "numeric":
        return _decode_numeric(value, ColumnType("VARCHAR", "numeric"))[0]
    return value.gather_binary()[0]


def _reject_values(is_unfit: NDArray[np.bool_], cause: CellError) -> None:
    if is_unfit.any():
        raise _UnfitValuesError(is_unfit, cause)


def read_integers(
    data: Bytes, starts: Integers, width: int, is_valid: NDArray[np.bool_] | None = None
) -> Integers:
    """Return the signed big-endian integers at `starts`, with 0 where `is_valid` is false."""
    values = np.empty(len(starts), np.int64)
    is_valid = np.ones(len(starts), np.bool_) if is_valid is None else is_valid
    kernels.read_integers(data, starts, is_valid, width, values)
    return values


def split_fields(data: Bytes, starts: Integers, ends: Integers, offsets: Integers) -> Fields | None:
    """Return the fields that `kernels.split_fields` finds, or None if the input is malformed."""
    fields = Fields(data, np.empty(offsets[-1], np.int64), np.empty(offsets[-1], np.int64))
    return (
        fields if kernels.split_fields(data, starts, ends, offsets, fields.starts, fields.lengths) else None
    )


def list_distinct_texts(fields: Fields, column_type: ColumnType) -> list[str]:
    """Return the distinct values or array elements of a text column."""
    if column_type.element:
        try:
            return list_distinct_texts(_split_arrays(fields)[0], column_type.element)
        except _UnfitValuesError as error:
            return list_distinct_texts(fields.remove_values(error.is_unfit), column_type)
    return _decode_bytes(fields, column_type).drop_null().unique().to_pylist()


def _decode_column(fields: Fields, column_type: ColumnType) -> pa.Array:
    return _DECODERS.get(column_type.wire_format, _decode_fixed_width)(fields, column_type)


def _build_offsets(lengths: Integers) -> Integers:
    offsets = np.zeros(len(lengths) + 1, np.int64)
    np.cumsum(np.maximum(lengths, 0), out=offsets[1:])
    return offsets


def _build_array(arrow_type: pa.DataType, is_valid: NDArray[np.bool_], *buffers: NDArray) -> pa.Array:
    validity = None if is_valid.all() else pa.py_buffer(np.packbits(is_valid, bitorder="little"))
    return pa.Array.from_buffers(arrow_type, len(is_valid), [validity, *map(pa.py_buffer, buffers)])


def _check_width(fields: Fields, width: int) -> NDArray[np.bool_]:
    """Return where `fields` has a value, after checking that each one is `width` bytes long."""
    is_valid = fields.lengths >= 0
    if (is_valid != (fields.lengths == width)).any():
        raise _MalformedValueError
    return is_valid


def _decode_fixed_width(fields: Fields, column_type: ColumnType) -> pa.Array:
    arrow_type = get_arrow_type(column_type.sql_type)
    width = max(arrow_type.bit_width // 8, 1)
    is_valid = _check_width(fields, width)
    values = read_integers(fields.data, fields.starts, width, is_valid)
    if column_type.wire_format == "bool":
        return _build_array(arrow_type, is_valid, np.packbits(values, bitorder="little"))
    if epoch_offset := EPOCH_OFFSETS.get(column_type.wire_format):
        # PostgreSQL's infinities are the largest and smallest integers. DuckDB's are +/- the largest.
        infinity = (1 << 8 * width - 1) - 1
        is_infinite = (values == infinity) | (values == -infinity - 1)
        _reject_values(~is_infinite & (values >= infinity - epoch_offset), CellError.OUT_OF_RANGE)
        values = np.where(is_infinite, np.maximum(values, -infinity), values + epoch_offset)
    return _build_array(arrow_type, is_valid, values.astype(f"i{width}", copy=False))


def _decode_bytes(fields: Fields, column_type: ColumnType) -> pa.Array:
    return fields.gather_binary().view(get_arrow_type(column_type.sql_type))


def _decode_padded_text(fields: Fields, column_type: ColumnType) -> pa.Array:
    values = _decode_bytes(fields, column_type)
    return values if column_type.keeps_padding else pc.ascii_rtrim(values, " ")


def _decode_jsonb(fields: Fields, column_type: ColumnType) -> pa.Array:
    """The value is a version byte followed by text."""
    return _decode_bytes(Fields(fields.data, fields.starts + 1, fields.lengths - 1), column_type)


def _decode_numeric(fields: Fields, column_type: ColumnType) -> pa.Array:
    arrow_type = get_arrow_type(column_type.sql_type)
    if column_type.sql_type == "VARCHAR":
        return _build_array(
            arrow_type,
            fields.lengths >= 0,
            *kernels.format_numerics(fields.data, fields.starts, fields.lengths),
        )
    limbs = np.zeros((len(fields.starts), 4), np.uint32)
    errors = np.zeros(len(limbs), np.uint8)
    kernels.read_numerics(
        fields.data, fields.starts, fields.lengths, arrow_type.precision, arrow_type.scale, limbs, errors
    )
    if code := int(errors.max(initial=0)):
        raise _UnfitValuesError(errors == code, CellError(code))
    return _build_array(arrow_type, fields.lengths >= 0, limbs.ravel())


def _decode_uuid(fields: Fields, column_type: ColumnType) -> pa.Array:
    is_valid = _check_width(fields, 16)
    text = kernels.format_uuids(fields.data, fields.starts[is_valid])
    return _build_array(pa.large_string(), is_valid, _build_offsets(is_valid * 36), text.ravel())


def _decode_interval(fields: Fields, column_type: ColumnType) -> pa.Array:
    is_valid = _check_width(fields, 16)
    parts = {
        name: _build_array(
            pa.int64(), is_valid, read_integers(fields.data, fields.starts + start, width, is_valid)
        )
        for name, start, width in (("microseconds", 0, 8), ("days", 8, 4), ("months", 12, 4))
    }
    _reject_values(np.abs(parts["months"].fill_null(0).to_numpy()) >= 2**31 - 1, CellError.INFINITE)
    expression = "to_months(months::INTEGER) + to_days(days::INTEGER) + to_microseconds(microseconds)"
    return _format_with_duckdb(pa.table(parts), expression, column_type)


def _split_arrays(fields: Fields) -> tuple[Fields, Integers]:
    """Return the arrays' elements, and the offsets at which each array's elements start.

    An array is a header, a length and a lower bound per dimension, and length-prefixed elements.
    """
    data, starts = fields.data, fields.starts
    has_elements = fields.lengths >= _ARRAY_HEADER_SIZE + 8
    dimension_counts = read_integers(data, starts, 4, has_elements)
    lower_bounds = read_integers(data, starts + _ARRAY_HEADER_SIZE + 4, 4, has_elements)
    _reject_values(has_elements & ((dimension_counts != 1) | (lower_bounds != 1)), CellError.ARRAY)
    offsets = _build_offsets(read_integers(data, starts + _ARRAY_HEADER_SIZE, 4, has_elements))
    ends = starts + np.maximum(fields.lengths, 0)
    elements = split_fields(data, np.minimum(starts + _ARRAY_HEADER_SIZE + 8, ends), ends, offsets)
    if elements is None:
        raise _MalformedValueError
    return elements, offsets


def _decode_array(fields: Fields, column_type: ColumnType) -> pa.Array:
    assert column_type.element
    elements, offsets = _split_arrays(fields)
    try:
        values = _decode_column(elements, column_type.element)
    except _UnfitValuesError as error:
        unfit_counts = np.diff(_build_offsets(error.is_unfit.astype(np.int64))[offsets])
        raise _UnfitValuesError(unfit_counts > 0, error.cause) from None
    lists = pa.LargeListArray.from_arrays(offsets, values, mask=pa.array(fields.lengths < 0))
    expression = f"list_transform(elements, lambda element: element::{column_type.element.sql_type})"
    return _format_with_duckdb(pa.table({"elements": lists}), expression, column_type)


def _format_with_duckdb(inputs: pa.Table, expression: str, column_type: ColumnType) -> pa.Array:
    """Return the text form of `expression`, after checking that it casts back to the same values."""
    if not hasattr(_thread_state, "connection"):
        _thread_state.connection = open_private_database(arrow_large_buffer_size=True)
    projection = (
        f"TRY(({expression})::VARCHAR) AS text, NOT coalesce("
        f"TRY(CAST(text AS {column_type.sql_type}) IS NOT DISTINCT FROM ({expression})), false) AS is_unfit"
    )
    result = _thread_state.connection.from_arrow(inputs).project(projection).to_arrow_table()
    _reject_values(result["is_unfit"].to_numpy(), CellError.OUT_OF_RANGE)
    return result["text"].combine_chunks()


_DECODERS: dict[str, Callable[[Fields, ColumnType], pa.Array]] = {
    "array": _decode_array,
    "bpchar": _decode_padded_text,
    "bytea": _decode_bytes,
    "interval": _decode_interval,
    "jsonb": _decode_jsonb,
    "numeric": _decode_numeric,
    "opaque": _decode_bytes,
    "printed": _decode_bytes,
    "text": _decode_bytes,
    "uuid": _decode_uuid,
}
