"""What connectors share in order to produce the error columns of `model.cell_errors`."""

import re
from collections.abc import Callable, Mapping
from typing import NamedTuple

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import Mask
from crossfeed.model.cell_errors import CellError, get_error_column_name, is_error_column
from crossfeed.model.errors import DataError
from crossfeed.model.schema import RAW_KEY_COLUMN, Column, TableSchema


class Cells(NamedTuple):
    """A column and its error column."""

    values: pa.Array
    errors: pa.Array

    @staticmethod
    def from_causes(values: pa.Array, causes: Mapping[int, CellError]) -> "Cells":
        """Return `values` with an error, and NULL, at each index in `causes`."""
        if not causes:
            return Cells(values, pa.nulls(len(values), pa.uint8()))
        codes = np.zeros(len(values), np.uint8)
        codes[list(causes)] = list(causes.values())
        indexes = pa.array(np.arange(len(values)), mask=codes != 0)
        return Cells(values.take(indexes), pa.array(codes, mask=codes == 0))


def convert_cells(stored: pa.Array, convert: Callable[[pa.Array], pa.Array], carried: pa.DataType) -> Cells:
    """Apply `convert`, which raises if any value does not fit. Bisection finds those, since they are rare."""
    try:
        return Cells.from_causes(convert(stored), {})
    except (pa.ArrowNotImplementedError, pa.ArrowTypeError):  # No value of the stored type fits.
        indexes = pc.indices_nonzero(stored.is_valid()).to_pylist()
        return Cells.from_causes(pa.nulls(len(stored), carried), dict.fromkeys(indexes, CellError.WRONG_TYPE))
    except (pa.ArrowInvalid, duckdb.DataError, duckdb.InvalidInputException) as error:
        if len(stored) <= 1:
            cause = (
                CellError.INEXACT if re.search("lose data|data loss", str(error)) else CellError.OUT_OF_RANGE
            )
            cause = CellError.INVALID_UTF8 if "UTF8" in str(error) else cause
            return Cells.from_causes(pa.nulls(len(stored), carried), dict.fromkeys(range(len(stored)), cause))
    middle = len(stored) // 2
    # A copy has no offset into its children, whose other values would fail the conversion again.
    halves = (pa.concat_arrays([half]) for half in (stored[:middle], stored[middle:]))
    parts = [convert_cells(half, convert, carried) for half in halves]
    return Cells(*map(pa.concat_arrays, zip(*parts, strict=True)))


def build_rows(
    table: TableSchema,
    cells: Mapping[str, Cells],
    build_error: Callable[[Column, int, str], DataError],
    read_raw_value: Callable[[str, int], pa.Scalar],
) -> pa.Table:
    """Return the rows of `table` from the `cells` of each of its value columns.

    An error in a column without an error column raises `build_error(column, row_index, cause)`.
    `read_raw_value(name, row_index)` returns a key's error cell as the source stores it.
    """
    arrays, schema = {}, table.arrow_schema
    for column in table.value_columns:
        error_name = get_error_column_name(column.name)
        arrays[column.name], arrays[error_name] = _, errors = cells[column.name]
        if errors.null_count < len(errors) and error_name not in schema.names:
            index = errors.is_valid().index(True).as_py()
            raise build_error(column, index, CellError(errors[index].as_py()).describe_cause(column.type))
    if RAW_KEY_COLUMN in table.columns:
        arrays[RAW_KEY_COLUMN.name] = _build_raw_keys(
            {n: cells[n] for n in table.primary_key}, read_raw_value
        )
    return pa.table(arrays, schema=schema)


def _build_raw_keys(keys: Mapping[str, Cells], read_raw_value: Callable[[str, int], pa.Scalar]) -> pa.Array:
    def format_key(index: int) -> str:
        key = {
            name: read_raw_value(name, index) if errors[index].is_valid else values[index]
            for name, (values, errors) in keys.items()
        }
        return ", ".join(f"{name} = {_format_value(value)}" for name, value in key.items())

    has_error = pc.coalesce(*(cells.errors for cells in keys.values())).is_valid()
    raw_keys = pa.nulls(len(has_error), pa.large_string())
    if not has_error.true_count:
        return raw_keys
    texts = pa.array(map(format_key, pc.indices_nonzero(has_error).to_pylist()), raw_keys.type)
    return pc.replace_with_mask(raw_keys, has_error, texts)


def _format_value(value: pa.Scalar) -> str:
    """Return a text that no other value of the type has. It is part of the stored format."""
    if not value.is_valid:
        return "NULL"
    if isinstance(value, pa.BinaryScalar):
        return repr(value.as_buffer().to_pybytes()).removeprefix("b")
    if isinstance(value, pa.ListScalar | pa.StructScalar):
        children = value.values if isinstance(value, pa.ListScalar) else value.values()
        return f"[{', '.join(map(_format_value, children))}]"
    return str(value.value if pa.types.is_temporal(value.type) else value.as_py())


def find_rows_with_errors(rows: pa.Table) -> Mask:
    has_error = np.zeros(rows.num_rows, np.bool_)
    for name in filter(is_error_column, rows.column_names):
        if rows[name].null_count < rows.num_rows:
            has_error |= np.asarray(rows[name].is_valid())
    return has_error
