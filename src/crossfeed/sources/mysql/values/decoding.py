"""Fields of row events and of query results, as Arrow columns.

Each of the two is first brought to one *stored form*, from which a single conversion gives the cells. So a
value is an error, and a raw key has its text, in the same way on both paths.

| Kind | Stored form |
|---|---|
| A date or a time | The packed integer of `kernels` |
| `enum`, `set` | The member's number, or the members' bits |
| `decimal` | Text |
| `text`, `json` | Bytes in the column's character set |
| Others | The value |
"""

import uuid
from collections.abc import Callable, Mapping
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import build_array, get_validity, get_values
from crossfeed.model.cell_errors import CellError
from crossfeed.model.errors import DataError
from crossfeed.model.schema import Column, TableSchema
from crossfeed.model.types import get_arrow_type
from crossfeed.sources.error_cells import Cells, build_rows, convert_cells
from crossfeed.sources.mysql.connection import quote_name
from crossfeed.sources.mysql.values import kernels
from crossfeed.sources.mysql.values.binary_json import format_json
from crossfeed.sources.mysql.values.types import ColumnType

_MICROSECONDS_PER_DAY = 86_400_000_000
_TIME_KINDS = ("date", "datetime", "timestamp", "time")
# MySQL's latin1 is Windows-1252, whose five undefined bytes stand for the code points of their numbers.
_LATIN1_CHARACTERS = {code: bytes([code]).decode("cp1252", "ignore") or chr(code) for code in range(128, 160)}


class Fields(NamedTuple):
    """One column of some rows. See `kernels`."""

    data: kernels.Bytes
    starts: kernels.Integers
    lengths: kernels.Integers

    def gather_bytes(self) -> pa.Array:
        """The fields are every second value of an array that also has the bytes between them."""
        bounds = np.zeros(2 * len(self.starts) + 1, np.int64)
        bounds[1::2], bounds[2::2] = self.starts, self.starts + np.maximum(self.lengths, 0)
        indexes = self.build_array(pa.int64(), np.arange(1, len(bounds), 2))
        return build_array(pa.large_binary(), [bounds, self.data], None).take(indexes)

    def build_array(self, arrow_type: pa.DataType, values: np.ndarray) -> pa.Array:
        return build_array(arrow_type, [values], self.lengths >= 0)


def format_selection(name: str, column_type: ColumnType) -> str:
    """Return the expression whose text `read_result_field` takes. A plain float prints too few digits."""
    if column_type.kind == "float":
        return f"{quote_name(name)} * 1e0"
    is_number = column_type.kind in ("integer", "decimal", "year", "bit", "enum", "set")
    if column_type.kind == "set":
        return f"{quote_name(name)} | 0"
    return f"{quote_name(name)} + 0" if is_number else quote_name(name)  # The sum has no ZEROFILL.


def read_result_field(fields: Fields, column_type: ColumnType) -> pa.Array:
    kind = column_type.kind
    if kind in _TIME_KINDS:
        return fields.build_array(pa.int64(), kernels.parse_packed_times(*fields, kind != "time"))
    if kind in ("text", "json", "binary"):
        return fields.gather_bytes()
    texts = fields.gather_bytes().view(pa.large_string())
    if kind in ("decimal", "uuid"):
        return texts
    if kind in ("enum", "set"):
        return texts.cast(pa.uint64())
    return (texts.cast(pa.float64()) if kind == "float" else texts).cast(get_arrow_type(column_type.sql_type))


def read_event_field(fields: Fields, column_type: ColumnType) -> pa.Array:
    kind, arrow_type = column_type.kind, get_arrow_type(column_type.sql_type)
    if kind in ("text", "binary", "json", "uuid"):
        return _read_event_bytes(fields.gather_bytes(), column_type)
    if kind == "decimal":
        matrix = kernels.format_decimals(*fields, column_type.precision, column_type.scale)
        offsets = np.arange(len(matrix) + 1) * matrix.shape[1]
        return build_array(pa.large_string(), [offsets, matrix.ravel()], fields.lengths >= 0)
    if kind in ("datetime", "time"):
        return fields.build_array(pa.int64(), kernels.read_packed_times(*fields, 3 if kind == "time" else 5))
    values = kernels.read_integers(*fields, kind in ("bit", "timestamp"))
    if kind == "timestamp":
        return fields.build_array(pa.int64(), _pack_timestamps(values, (column_type.scale + 1) // 2))
    if kind == "date":
        return fields.build_array(
            pa.int64(), ((values >> 9) * 13 + (values >> 5 & 15) << 5 | values & 31) << 41
        )
    if kind in ("enum", "set"):
        return fields.build_array(pa.uint64(), values)
    if kind == "year":
        values += 1900 * (values > 0)
    elif column_type.sql_type == "INTEGER" and fields.lengths.max(initial=0) == 3:
        values = values << 40 >> 40
    return fields.build_array(arrow_type, values.astype(f"i{arrow_type.byte_width}", copy=False))


def convert_rows(
    label: str, table: TableSchema, types: Mapping[str, ColumnType], stored: Mapping[str, pa.Array]
) -> pa.Table:
    """Return the rows of `table` from the stored form of each of its value columns."""

    def build_error(column: Column, index: int, cause: str) -> DataError:
        return DataError(f"{label}: in column {column.name!r} of table {table.name!r}, {cause}")

    cells = {name: _convert_column(values, types[name]) for name, values in stored.items()}
    return build_rows(table, cells, build_error, lambda name, index: stored[name][index])


def _read_event_bytes(values: pa.Array, column_type: ColumnType) -> pa.Array:
    """An event omits the zeros at the end of a `binary(n)`."""
    size = column_type.precision
    if column_type.kind == "json":
        return _map_values(values, format_json, pa.large_binary())
    if column_type.kind == "uuid":
        return _map_values(
            values, lambda item: str(uuid.UUID(bytes=item.ljust(size, b"\0"))), pa.large_string()
        )
    if not size:
        return values
    padding, separator = (pa.scalar(item, pa.large_binary()) for item in (bytes(size), b""))
    return pc.binary_slice(pc.binary_join_element_wise(values, padding, separator), 0, size)


def _pack_timestamps(values: kernels.Integers, fraction_width: int) -> kernels.Integers:
    """A timestamp is stored as seconds since 1970, of which 0 stands for the zero date."""
    seconds, fractions = np.divmod(values, 1 << 8 * fraction_width)
    days, clock = np.divmod(seconds, 86_400)
    months = days.astype("M8[D]").astype("M8[M]")
    years, month_indexes = np.divmod(months.astype(np.int64), 12)
    dates = (years + 1970) * 13 + month_indexes + 1 << 5 | days - months.astype("M8[D]").astype(np.int64) + 1
    packed = dates << 17 | clock // 3600 << 12 | clock // 60 % 60 << 6 | clock % 60
    return np.where(values == 0, 0, packed << 24 | fractions * 100 ** (3 - fraction_width))


def _convert_column(stored: pa.Array, column_type: ColumnType) -> Cells:
    kind, labels, arrow_type = column_type.kind, column_type.labels, get_arrow_type(column_type.sql_type)
    if kind in _TIME_KINDS:
        return _convert_times(stored, column_type)
    if kind == "enum":  # Number 0 is the empty text that replaces an invalid value outside strict mode.
        values = pa.array(["", *labels], arrow_type).take(stored)
    elif kind == "set":
        values = _map_values(stored, lambda bits: ",".join(_list_members(labels, bits)), arrow_type)
    elif kind == "decimal" and column_type.sql_type == "VARCHAR":
        values = pc.replace_substring_regex(pc.utf8_rtrim(stored, "."), r"^(-?)0*(\d)", r"\1\2")
    elif column_type.charset == "latin1" and not pc.all(_is_ascii(stored), min_count=0).as_py():
        values = _map_values(
            stored, lambda text: text.decode("latin1").translate(_LATIN1_CHARACTERS), arrow_type
        )
    elif kind in ("text", "json"):
        return convert_cells(stored, lambda part: part.cast(arrow_type), arrow_type)
    else:
        values = stored.cast(arrow_type)
    return Cells.from_causes(values, {})


def _convert_times(stored: pa.Array, column_type: ColumnType) -> Cells:
    values = kernels.unpack_times(get_values(stored).view(np.int64).copy(), column_type.kind != "time")
    is_present, is_valid = get_validity(stored), values != kernels.INVALID_TIME
    if column_type.kind == "date":
        values = (values // _MICROSECONDS_PER_DAY).astype(np.int32)
    causes = np.full(len(values), CellError.OUT_OF_RANGE, np.uint8)
    return Cells(
        build_array(get_arrow_type(column_type.sql_type), [values], is_present & is_valid),
        build_array(pa.uint8(), [causes], is_present & ~is_valid),
    )


def _is_ascii(values: pa.Array) -> pa.Array:
    return pc.string_is_ascii(values.view(pa.large_string()))


def _list_members(labels: tuple[str, ...], bits: int) -> list[str]:
    return [label for index, label in enumerate(labels) if bits >> index & 1]


def _map_values(values: pa.Array, convert: Callable, arrow_type: pa.DataType) -> pa.Array:
    """Call `convert` once for each distinct value."""
    encoded = values.dictionary_encode()
    return pa.array(map(convert, encoded.dictionary.to_pylist()), arrow_type).take(encoded.indices)
