"""Parquet files, read in batches of bounded size."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from itertools import chain, islice

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from crossfeed.model.concurrency import ItemT, map_in_threads
from crossfeed.model.schema import TableSchema
from crossfeed.sources.lake.pruning import ColumnStatistics, Conditions, find_possible_matches
from crossfeed.sources.lake.stored_file import StoredFile

READ_THREAD_COUNT = 4
_DECODED_BATCH_BYTE_COUNT = 4 << 20
_FIRST_BATCH_ROW_COUNT = 32


def open_parquet(file: StoredFile) -> pq.ParquetFile:
    return pq.ParquetFile(
        pa.PythonFile(file, "r"), buffer_size=2 << 20, pre_buffer=False, coerce_int96_timestamp_unit="us"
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


def read_batches(
    parquet_file: pq.ParquetFile,
    stored_names: Mapping[str, str],
    conditions: Conditions,
    deleted_indexes: NDArray[np.int64],
    index_range: range,
    is_unbounded: bool,
) -> Iterator[tuple[pa.RecordBatch, NDArray[np.int64]]]:
    """Yield the rows in `index_range`, with their indexes, except the ascending `deleted_indexes`.

    `stored_names` has the file's name of each column to read, by its name in `conditions`, which exclude row
    groups. `is_unbounded` says that a column has values of any size.
    """
    start, stop, selected_names = index_range.start, index_range.stop, list(stored_names.values())
    may_match = find_possible_matches(
        conditions,
        parquet_file.num_row_groups,
        lambda name: _list_statistics(parquet_file, stored_names.get(name)),
    )
    for group_index, (offset, group_stop) in enumerate(get_row_group_bounds(parquet_file)):
        if max(offset, start) >= min(group_stop, stop) or not may_match[group_index]:
            continue
        row_size = parquet_file.metadata.row_group(group_index).total_byte_size / (group_stop - offset)
        batch_size = max(1, min(32_768, int(_DECODED_BATCH_BYTE_COUNT / (row_size + 1))))
        first_size = _FIRST_BATCH_ROW_COUNT if is_unbounded else batch_size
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
            yield kept, indexes[is_kept]
            if offset >= stop:
                break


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


def get_field_id(field: pa.Field) -> int | None:
    text = (field.metadata or {}).get(b"PARQUET:field_id")
    return None if text is None else int(text)


def remove_view_types(stored_type: pa.DataType) -> pa.DataType:
    replacements = {pa.string_view(): pa.large_string(), pa.binary_view(): pa.large_binary()}
    return replacements.get(stored_type) or map_fields(
        stored_type, lambda field: field.with_type(remove_view_types(field.type))
    )


def map_fields(stored_type: pa.DataType, map_field: Callable[[pa.Field], pa.Field]) -> pa.DataType:
    if pa.types.is_struct(stored_type):
        return pa.struct(map(map_field, stored_type))
    if pa.types.is_map(stored_type):
        return pa.map_(map_field(stored_type.key_field), map_field(stored_type.item_field))
    return pa.list_(map_field(stored_type.value_field)) if pa.types.is_list(stored_type) else stored_type
