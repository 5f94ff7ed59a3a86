"""Decoding of Parquet data files. Backfill and the feed both use it, so their values are identical."""

from collections.abc import Iterable, Iterator, Mapping

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from numpy.typing import NDArray

from crossfeed.model.errors import DataError
from crossfeed.model.names import match_name
from crossfeed.model.schema import Column, TableSchema
from crossfeed.sources.delta.actions import DataFile, DeletionVector
from crossfeed.sources.delta.conversion import (
    convert_values,
    parse_partition_value,
)
from crossfeed.sources.delta.deletion_vectors import (
    RECORD_OVERHEAD,
    decode_inline_vector,
    decode_vector_record,
    get_vector_path,
)
from crossfeed.sources.delta.directory import TableDirectory
from crossfeed.sources.delta.schema import DeltaColumn
from crossfeed.sources.error_cells import Cells, build_rows
from crossfeed.sources.lake.parquet import (
    get_field_id,
    has_unbounded_values,
    open_parquet,
    read_ahead,
    read_batches,
)
from crossfeed.sources.lake.pruning import Conditions
from crossfeed.sources.lake.split_reader import IndexedRows

_CHANGE_TYPE_COLUMN = "_change_type"
_CHANGE_TYPES = pa.array(["insert", "update_postimage", "delete", "update_preimage"])
_CHANGE_WEIGHTS = np.array([1, 1, -1, -1], np.int8)


def open_parquet_file(directory: TableDirectory, file: DataFile) -> pq.ParquetFile:
    return open_parquet(directory.open_file(file.path))


class DataFileReader:
    """Reads the columns of `table` from data files, except the row groups that `conditions` exclude."""

    def __init__(
        self,
        directory: TableDirectory,
        table: TableSchema,
        columns: Mapping[str, DeltaColumn],
        conditions: Conditions = (),
    ) -> None:
        self._conditions = conditions
        self._directory = directory
        self._table = table
        self._has_unbounded_values = has_unbounded_values(table)
        self._columns = {column.name: columns[column.name] for column in table.value_columns}

    def read_files(self, files: Iterable[DataFile]) -> Iterator[pa.Table]:
        return read_ahead(map(self.read_rows, files))

    def read_rows(self, file: DataFile, start: int = 0, stop: int | None = None) -> Iterator[pa.Table]:
        """Yield the rows with an index in `[start, stop)` that the file's deletion vector keeps."""
        return (rows for _, rows in self.read_indexed_rows(file, start, stop))

    def read_indexed_rows(self, file: DataFile, start: int, stop: int | None) -> Iterator[IndexedRows]:
        """Yield the rows of `read_rows` together with their indexes in the file."""
        return ((indexes, rows) for rows, _, indexes in self._read_batches(file, [], start, stop))

    def read_weighted_rows(
        self, file: DataFile, weight: int | None
    ) -> Iterator[tuple[pa.Table, NDArray[np.int8]]]:
        """Yield rows with their weights, which come from `_change_type` if `weight` is None."""
        for rows, batch, _ in self._read_batches(file, [] if weight else [_CHANGE_TYPE_COLUMN], 0, None):
            if weight:
                yield rows, np.full(rows.num_rows, weight, np.int8)
            else:
                change_types = batch[_CHANGE_TYPE_COLUMN].cast(pa.string())
                yield rows, _CHANGE_WEIGHTS[pc.index_in(change_types, _CHANGE_TYPES).to_numpy()]

    def _read_batches(
        self, file: DataFile, extra_names: list[str], start: int, stop: int | None
    ) -> Iterator[tuple[pa.Table, pa.RecordBatch, NDArray[np.int64]]]:
        parquet_file = open_parquet_file(self._directory, file)
        stop = parquet_file.metadata.num_rows if stop is None else stop
        deleted_indexes = self._read_deleted_indexes(file.deletion_vector)
        partition_values = file.partition_values or {}
        constants, stored_names = {}, {}
        for name, column in self._columns.items():
            key = match_name(column.physical_name, partition_values)
            if key is None and (stored_name := find_stored_name(column, parquet_file)):
                stored_names[name] = stored_name
            else:
                constants[name] = parse_partition_value(key and partition_values[key], column)
        selected_names = stored_names | {name: name for name in extra_names}
        arguments = (self._conditions, deleted_indexes, range(start, stop), self._has_unbounded_values)
        for kept, indexes in read_batches(parquet_file, selected_names, *arguments):
            repetitions = np.zeros(len(indexes), np.int32)
            cells = {
                name: Cells(*(array.take(repetitions) for array in constants[name]))
                if name in constants
                else convert_values(kept[stored_names[name]], column)
                for name, column in self._columns.items()
            }
            yield self._build_rows(file, cells, kept, stored_names), kept, indexes

    def _build_rows(
        self,
        file: DataFile,
        cells: Mapping[str, Cells],
        stored: pa.RecordBatch,
        stored_names: Mapping[str, str],
    ) -> pa.Table:
        def build_error(column: Column, index: int, cause: str) -> DataError:
            return DataError(f"{self._directory.label}: in column {column.name!r} of {file.path}, {cause}")

        def read_raw_value(name: str, index: int) -> pa.Scalar:
            partition_value = (file.partition_values or {}).get(self._columns[name].physical_name)
            return pa.scalar(partition_value) if partition_value else stored[stored_names[name]][index]

        return build_rows(self._table, cells, build_error, read_raw_value)

    def _read_deleted_indexes(self, vector: DeletionVector | None) -> NDArray[np.int64]:
        if vector is None:
            return np.empty(0, np.int64)
        if vector.storage_type == "i":
            location, indexes = vector.path_or_inline_dv, decode_inline_vector(vector)
        else:
            location, size = get_vector_path(vector), vector.size_in_bytes + RECORD_OVERHEAD
            indexes = decode_vector_record(
                self._directory.open_file(location).read_at(size, vector.offset or 1)
            )
        if indexes is None:
            raise DataError(f"{self._directory.label} has a corrupt deletion vector: {location}")
        return np.frombuffer(indexes.to_array(), np.int64)


def find_stored_name(column: DeltaColumn, parquet_file: pq.ParquetFile) -> str | None:
    """Return the column's name in the file, or None if the file was written before the column was added."""
    schema = parquet_file.schema_arrow
    names_by_id = {field_id: f.name for f in schema if (field_id := get_field_id(f)) is not None}
    if column.field_id is not None and names_by_id:
        return names_by_id.get(column.field_id)
    return match_name(column.physical_name, schema.names)
