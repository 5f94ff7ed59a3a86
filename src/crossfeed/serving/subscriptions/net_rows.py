"""Adds up the weights of equal rows, in bounded memory.

Rows are compared by their wire values. So two values that SQL takes for equal, such as 1.0 and 1.00, stay
apart, and a row that a merge of segments has only moved cancels out.

Rows beyond `MAX_MEMORY_BYTES` are partitioned by hash in a temporary file, one buffer at a time, and each
partition is summed in the same way. A buffer merges at least two tables into one, so the recursion ends.
"""

from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import closing
from itertools import chain, islice, pairwise
from pathlib import Path

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import find_representatives, get_arrays
from crossfeed.columnar.hashing import assign_group_ids_by_hash, hash_columns
from crossfeed.serving.errors import translate_query_errors
from crossfeed.serving.store.instance import create_spill_directory
from crossfeed.serving.wire.chunks import CHUNK_BYTES
from crossfeed.storage.temporary_files import open_temporary_file

WEIGHT = "weight"
MAX_MEMORY_BYTES = 8 * CHUNK_BYTES
_BUFFER_COUNT = 8
_PARTITION_BITS = 4
_PARTITION_COUNT = 2**_PARTITION_BITS

Tables = Generator[pa.Table, None, None]


def sum_weights(parts: Iterable[pa.Table], directory: Path, check_canceled: Callable[[], None]) -> Tables:
    """Read all of `parts`, and then yield the rows whose `WEIGHT` is not 0, with the negative ones first.

    Up to `MAX_MEMORY_BYTES` give one table. More rows need temporary files in `directory`.
    """
    with translate_query_errors(), closing(_sum_partitions(parts, directory, check_canceled, 0)) as sums:
        if len(tables := list(islice(sums, 2))) < 2:
            yield from (table.take(np.argsort(_get_weights(table) > 0, kind="stable")) for table in tables)
            return
        with open_temporary_file(directory) as file:
            with pa.ipc.new_stream(file, tables[0].schema) as writer:
                for table in chain(tables, sums):
                    is_added = _get_weights(table) > 0
                    writer.write_table(table.take(np.flatnonzero(is_added)))
                    yield table.take(np.flatnonzero(~is_added))
            file.seek(0)
            yield from (pa.table(batch) for batch in pa.ipc.open_stream(file))


def _sum_partitions(
    parts: Iterable[pa.Table], directory: Path, check_canceled: Callable[[], None], depth: int
) -> Tables:
    """Yield the sums, with each distinct row in only one table."""
    tables, byte_count, remaining = [], 0, _collect_buffers(parts)
    for table in remaining:
        tables.append(table)
        if (byte_count := byte_count + table.nbytes) > MAX_MEMORY_BYTES and len(tables) > 1:
            break
    else:
        yield from [_sum_buffer(pa.concat_tables(tables))] if tables else ()
        return
    create_spill_directory(directory)
    with open_temporary_file(directory) as file:
        with pa.ipc.new_file(file, tables[0].schema) as writer:
            for table in chain(tables, remaining):
                check_canceled()
                for batch in _partition_rows(_sum_buffer(table), depth):
                    writer.write_batch(batch)
        del tables, table, batch
        reader = pa.ipc.open_file(file)
        for partition in range(_PARTITION_COUNT):
            check_canceled()
            indexes = range(partition, reader.num_record_batches, _PARTITION_COUNT)
            stored_parts = (pa.table(reader.get_batch(index)) for index in indexes)
            yield from _sum_partitions(stored_parts, directory, check_canceled, depth + 1)


def _collect_buffers(parts: Iterable[pa.Table]) -> Iterator[pa.Table]:
    tables, byte_count = [], 0
    for table in filter(len, parts):
        tables.append(table)
        if (byte_count := byte_count + table.nbytes) > MAX_MEMORY_BYTES // _BUFFER_COUNT and len(tables) > 1:
            yield pa.concat_tables(tables)
            tables, byte_count = [], 0
    if tables:
        yield pa.concat_tables(tables)


def _sum_buffer(table: pa.Table) -> pa.Table:
    group_ids, group_count = assign_group_ids_by_hash(_get_cells(table := table.combine_chunks()))
    if group_count == len(table):
        return table
    sums = np.zeros(group_count, np.int64)
    np.add.at(sums, group_ids, _get_weights(table))
    rows = table.take(find_representatives(group_ids, group_count)[sums != 0])
    return rows.set_column(table.num_columns - 1, WEIGHT, pa.array(sums[sums != 0]))


def _partition_rows(table: pa.Table, depth: int) -> Iterator[pa.RecordBatch]:
    """Each `depth` has its own bits of the hash, from the top, since `_sum_buffer` uses the bottom ones."""
    cells = _get_cells(table)
    # In one call of `hash_columns`, a NULL would discard the earlier columns.
    hashes = hash_columns([pa.array(hash_columns([column])) for column in cells])
    hashes <<= np.uint64(depth * _PARTITION_BITS % 64)
    partitions = (hashes >> np.uint64(64 - _PARTITION_BITS)).astype(np.uint8)
    batch = pa.record_batch([*cells, _get_weights(table)], schema=table.schema)
    batch = batch.take(order := np.argsort(partitions, kind="stable"))
    starts = np.searchsorted(partitions[order], np.arange(_PARTITION_COUNT + 1))
    return (batch[start:end] for start, end in pairwise(starts))


def _get_cells(table: pa.Table) -> list[pa.Array]:
    return get_arrays(table, table.column_names[:-1])


def _get_weights(table: pa.Table) -> np.ndarray:
    return table[WEIGHT].to_numpy()
