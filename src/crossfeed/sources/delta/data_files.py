"""Decoding of Parquet data files. Backfill and the feed both use it, so their values are identical."""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from itertools import chain, islice

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from numpy.typing import NDArray

from crossfeed.model.concurrency import ItemT, map_in_threads
from crossfeed.model.errors import DataError
from crossfeed.model.names import match_name
from crossfeed.model.schema import Column, TableSchema
from crossfeed.sources.delta.actions import DataFile, DeletionVector
from crossfeed.sources.delta.conversion import (
    convert_values,
    get_field_id,
    parse_partition_value,
    remove_view_types,
)
from crossfeed.sources.delta.deletion_vectors import (
    RECORD_OVERHEAD,
    decode_inline_vector,
    decode_vector_record,
    get_vector_path,
)
from crossfeed.sources.delta.directory import READ_THREAD_COUNT, TableDirectory
from crossfeed.sources.delta.pruning import ColumnStatistics, Conditions, find_possible_matches
from crossfeed.sources.delta.schema import DeltaColumn
from crossfeed.sources.delta.split_reader import IndexedRows
from crossfeed.sources.error_cells import Cells, build_rows

_DECODED_BATCH_BYTE_COUNT = 4 << 20
_FIRST_BATCH_ROW_COUNT = 32
_CHANGE_TYPE_COLUMN = "_change_type"
_CHANGE_TYPES = pa.array(["insert", "update_postimage", "delete", "update_preimage"])
_CHANGE_WEIGHTS = np.array([1, 1, -1, -1], np.int8)


def open_parquet_file(directory: TableDirectory, file: DataFile) -> pq.ParquetFile:
    return pq.ParquetFile(
        pa.PythonFile(directory.open_file(file.path), "r"),
        buffer_size=2 << 20,
        pre_buffer=False,
        coerce_int96_timestamp_unit="us",
    )


def get_row_group_bounds(parquet_file: pq.ParquetFile) -> list[tuple[int, int]]:
    """Return the `(start, stop)` row indexes of each row group."""
    row_counts = [parquet_file.metadata.row_group(i).num_rows for i in range(parquet_file.num_row_groups)]
    return [
        (int(stop) - count, int(stop)) for count, stop in zip(row_counts, np.cumsum(row_counts), strict=True)
    ]


def has_unbounded_values(table: TableSchema) -> bool:
    return not {pa.large_string(), pa.large_binary()}.isdisjoint(table.arrow_schema.types)


def read_ahead(reads: Iterable[Iterator[ItemT]]) -> Iterator[ItemT]:
    """Chain lazy reads of files. Their first two batches are read concurrently, to hide latency."""
    started_reads = map_in_threads(lambda read: chain(list(islice(read, 2)), read), reads, READ_THREAD_COUNT)
    return chain.from_iterable(started_reads)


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
            if key is None and (stored_name := _find_stored_name(column, parquet_file)):
                stored_names[name] = stored_name
            else:
                constants[name] = parse_partition_value(key and partition_values[key], column)
        selected_names = [*stored_names.values(), *extra_names]
        may_match = find_possible_matches(
            self._conditions,
            parquet_file.num_row_groups,
            lambda name: _list_statistics(parquet_file, stored_names.get(name)),
        )
        for group_index, (offset, group_stop) in enumerate(get_row_group_bounds(parquet_file)):
            if max(offset, start) >= min(group_stop, stop) or not may_match[group_index]:
                continue
            row_size = parquet_file.metadata.row_group(group_index).total_byte_size / (group_stop - offset)
            batch_size = max(1, min(32_768, int(_DECODED_BATCH_BYTE_COUNT / (row_size + 1))))
            first_size = _FIRST_BATCH_ROW_COUNT if self._has_unbounded_values else batch_size
            for batch in parquet_file.iter_batches(first_size, [group_index], selected_names, False):
                # The row group's size counts a dictionary's values once, so only decoded rows show theirs.
                fitting_count = _DECODED_BATCH_BYTE_COUNT * batch.num_rows // (batch.nbytes + 1) + 1
                parquet_file.reader.set_batch_size(min(batch_size, fitting_count, 32 * batch.num_rows))
                indexes = np.arange(offset, offset + batch.num_rows)
                first, last = np.searchsorted(deleted_indexes, [offset, offset + batch.num_rows])
                is_kept = (indexes >= start) & (indexes < stop)
                is_kept[deleted_indexes[first:last] - offset] = False
                offset += batch.num_rows
                kept = batch if is_kept.all() else _remove_view_types(batch).filter(is_kept)
                repetitions = np.zeros(int(is_kept.sum()), np.int32)
                cells = {
                    name: Cells(*(array.take(repetitions) for array in constants[name]))
                    if name in constants
                    else convert_values(kept[stored_names[name]], column)
                    for name, column in self._columns.items()
                }
                yield self._build_rows(file, cells, kept, stored_names), kept, indexes[is_kept]
                if offset >= stop:
                    break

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


def _remove_view_types(batch: pa.RecordBatch) -> pa.RecordBatch:
    """deltalake's merges store string views, which Arrow cannot filter."""
    return batch.cast(pa.schema(field.with_type(remove_view_types(field.type)) for field in batch.schema))


def _list_statistics(parquet_file: pq.ParquetFile, stored_name: str | None) -> list[ColumnStatistics]:
    """Return the statistics of a top-level column in each row group."""
    schema, results = parquet_file.schema, [ColumnStatistics()] * parquet_file.num_row_groups
    indexes = [i for i in range(len(schema)) if schema.column(i).path == schema.column(i).name == stored_name]
    for group_index in range(len(results) if indexes else 0):
        group = parquet_file.metadata.row_group(group_index)
        if statistics := group.column(indexes[0]).statistics:
            with suppress(ValueError, OverflowError):  # A bound is a cut UTF-8 sequence, or an extreme date.
                results[group_index] = ColumnStatistics.from_values(
                    statistics.min, statistics.max, statistics.null_count, group.num_rows
                )
    return results


def _find_stored_name(column: DeltaColumn, parquet_file: pq.ParquetFile) -> str | None:
    """Return the column's name in the file, or None if the file was written before the column was added."""
    schema = parquet_file.schema_arrow
    names_by_id = {field_id: f.name for f in schema if (field_id := get_field_id(f)) is not None}
    if column.field_id is not None and names_by_id:
        return names_by_id.get(column.field_id)
    return match_name(column.physical_name, schema.names)
