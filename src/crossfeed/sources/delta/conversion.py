"""Conversion of stored values and partition values to the Arrow types that carry their columns."""

from collections.abc import Mapping

import duckdb
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import widen_decimals
from crossfeed.model.cell_errors import CellError
from crossfeed.model.types import get_arrow_type
from crossfeed.sources.delta.partition_times import resolve_partition_text
from crossfeed.sources.delta.schema import DeltaColumn
from crossfeed.sources.error_cells import Cells, convert_cells
from crossfeed.sources.lake.parquet import get_field_id, map_fields
from crossfeed.sources.nested_values import format_cells
from crossfeed.sources.warehouse import open_cursor


def convert_values(stored: pa.Array, column: DeltaColumn) -> Cells:
    """Convert the values of a data file."""
    cells = convert_cells(stored, lambda part: _cast_values(part, column), column.logical_type)
    return (
        cells
        if column.logical_type == get_arrow_type(column.sql_type)
        else format_cells(cells, column.sql_type)
    )


def parse_partition_value(text: str | None, column: DeltaColumn) -> Cells:
    """Return the one cell that all rows have in a file that does not store `column`. Empty text is NULL."""
    if not text:
        return _build_empty_cell(column, None)
    if isinstance(resolved := resolve_partition_text(text, column), CellError):
        return _build_empty_cell(column, resolved)
    with open_cursor() as cursor:
        value = resolved.encode() if column.sql_type == "BLOB" else resolved
        try:
            result = cursor.sql(f"SELECT CAST(? AS {column.sql_type})", params=[value]).to_arrow_table()
        except duckdb.DataError:
            return _build_empty_cell(column, CellError.INVALID_TEXT)
    return convert_values(result[0].combine_chunks(), column)


def _build_empty_cell(column: DeltaColumn, cause: CellError | None) -> Cells:
    return Cells(pa.nulls(1, get_arrow_type(column.sql_type)), pa.array([cause], pa.uint8()))


def _cast_values(values: pa.Array, column: DeltaColumn) -> pa.Array:
    values.validate(full=True)  # The Parquet reader does not check UTF-8.
    if column.nested_names:
        values = values.view(_rename_fields(values.type, column.nested_names))
    # A Delta timestamp has microseconds, whatever unit its file uses.
    if pa.types.is_timestamp(values.type) and values.type.unit == "ns" != column.physical_type.unit:
        values = pc.floor_temporal(values, unit="microsecond")
    values = widen_decimals(values, column.physical_type)
    values = values.cast(options=pc.CastOptions(column.physical_type, allow_time_truncate=True))
    return values if values.type == column.logical_type else values.view(column.logical_type)


def _rename_fields(stored_type: pa.DataType, names: Mapping[int | None, str]) -> pa.DataType:
    """Return `stored_type` with the `names` of its nested fields' ids."""

    def rename_field(field: pa.Field) -> pa.Field:
        renamed = field.with_name(names.get(get_field_id(field), field.name))
        return renamed.with_type(_rename_fields(field.type, names))

    return map_fields(stored_type, rename_field)
