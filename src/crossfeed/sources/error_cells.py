"""What connectors share in order to produce the error columns of `model.cell_errors`."""

from collections.abc import Callable, Mapping
from typing import NamedTuple

import duckdb
import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Mask
from crossfeed.model.cell_errors import CellError, get_error_column_name, is_error_column
from crossfeed.model.errors import DataError
from crossfeed.model.schema import Column, TableSchema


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
    except (pa.ArrowInvalid, duckdb.DataError) as error:
        if len(stored) <= 1:
            cause = CellError.INEXACT if "lose data" in str(error) else CellError.OUT_OF_RANGE
            cause = CellError.INVALID_UTF8 if "UTF8" in str(error) else cause
            return Cells.from_causes(pa.nulls(len(stored), carried), dict.fromkeys(range(len(stored)), cause))
    middle = len(stored) // 2
    # A copy has no offset into its children, whose other values would fail the conversion again.
    halves = (pa.concat_arrays([half]) for half in (stored[:middle], stored[middle:]))
    parts = [convert_cells(half, convert, carried) for half in halves]
    return Cells(*map(pa.concat_arrays, zip(*parts, strict=True)))


def build_rows(
    table: TableSchema, cells: Mapping[str, Cells], build_error: Callable[[Column, int, str], DataError]
) -> pa.Table:
    """Return the rows of `table` from the `cells` of each of its value columns.

    An error in a column without an error column raises `build_error(column, row_index, cause)`.
    """
    arrays, schema = {}, table.arrow_schema
    for column in table.value_columns:
        error_name = get_error_column_name(column.name)
        arrays[column.name], arrays[error_name] = _, errors = cells[column.name]
        if errors.null_count < len(errors) and error_name not in schema.names:
            index = errors.is_valid().index(True).as_py()
            raise build_error(column, index, CellError(errors[index].as_py()).describe_cause(column.type))
    return pa.table(arrays, schema=schema)


def find_rows_with_errors(rows: pa.Table) -> Mask:
    has_error = np.zeros(rows.num_rows, np.bool_)
    for name in filter(is_error_column, rows.column_names):
        if rows[name].null_count < rows.num_rows:
            has_error |= np.asarray(rows[name].is_valid())
    return has_error
