"""The exact comparison of two sets of rows by primary key, in bounded memory."""

import threading
from collections.abc import Iterator
from contextlib import ExitStack, closing
from dataclasses import dataclass
from typing import IO

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import assign_group_ids, compare_arrays, get_arrays
from crossfeed.columnar.hashing import hash_columns
from crossfeed.model.changes import Changes
from crossfeed.model.schema import TableSchema
from crossfeed.sources.multisets import add_weights, build_weighted_schema, consolidate_rows
from crossfeed.storage.temporary_files import open_temporary_file

MAX_BUFFER_BYTES = 32 << 20
_FAN_OUT_BITS = 6
_IS_STORED = "__crossfeed_is_stored"


@dataclass(frozen=True)
class RowDifferences:
    """How stored rows differ from source rows. No key occurs in two attributes, other than the last two.

    Attributes:
        missing: Source rows whose key is not stored.
        extra: Stored rows whose key is not in the source.
        changed: Source rows whose key is stored with other values, or more than once.
        changed_stored: The stored row for each row of `changed`.
    """

    missing: pa.Table
    extra: pa.Table
    changed: pa.Table
    changed_stored: pa.Table


class RowComparison:
    """Collects rows from any thread, then compares them. Of two source rows with one key, either is used.

    Attributes:
        table: The schema of the differences. For a keyless table, whose copies all count, it has weights.
    """

    def __init__(self, table: TableSchema, max_buffer_bytes: int = MAX_BUFFER_BYTES) -> None:
        self._is_keyless = not table.primary_key
        self.table = build_weighted_schema(table) if self._is_keyless else table
        self._rows = _SpillingPartitioner(self.table.primary_key, max_buffer_bytes)
        self._lock = threading.Lock()

    def add_stored_rows(self, rows: pa.Table) -> None:
        self._add_rows(rows, is_stored=True)

    def add_source_rows(self, rows: pa.Table) -> None:
        self._add_rows(rows, is_stored=False)

    def add_source_changes(self, changes: Changes, sign: int) -> None:
        """Apply `changes` to a keyless table's source rows, or undo them if `sign` is -1."""
        if len(changes):
            self._add_marked_rows(consolidate_rows(add_weights(changes, sign)), is_stored=False)

    def read_differences(self) -> Iterator[RowDifferences]:
        """Yield the differences in non-empty parts."""
        for rows in self._rows.read_partitions():
            differences = self._compare_partition(rows)
            if differences.missing.num_rows or differences.extra.num_rows or differences.changed.num_rows:
                yield differences

    def close(self) -> None:
        with self._lock:
            self._rows.close()

    def _add_rows(self, rows: pa.Table, is_stored: bool) -> None:
        if rows.num_rows:
            rows = consolidate_rows(add_weights(Changes.from_rows(rows))) if self._is_keyless else rows
            self._add_marked_rows(rows, is_stored)

    def _add_marked_rows(self, rows: pa.Table, is_stored: bool) -> None:
        if rows.num_rows:
            with self._lock:
                self._rows.add(rows.append_column(_IS_STORED, pa.repeat(is_stored, rows.num_rows)))

    def _compare_partition(self, rows: pa.Table) -> RowDifferences:
        if self._is_keyless:
            sides = (rows.filter(pc.field(_IS_STORED) == side) for side in (False, True))
            rows = pa.concat_tables(map(consolidate_rows, sides))
        is_stored = rows[_IS_STORED].to_numpy()
        rows = rows.drop_columns(_IS_STORED)
        key_ids, key_count = assign_group_ids(get_arrays(rows, self.table.key_names))
        stored_indexes, source_indexes = np.full((2, key_count), -1)
        stored_indexes[key_ids[is_stored]] = np.flatnonzero(is_stored)
        source_indexes[key_ids[~is_stored]] = np.flatnonzero(~is_stored)
        is_in_both = (stored_indexes >= 0) & (source_indexes >= 0)
        stored, source = rows.take(stored_indexes[is_in_both]), rows.take(source_indexes[is_in_both])
        is_changed = np.bincount(key_ids[is_stored], minlength=key_count)[is_in_both] > 1
        names = rows.column_names
        for stored_column, source_column in zip(
            get_arrays(stored, names), get_arrays(source, names), strict=True
        ):
            is_changed |= ~compare_arrays(stored_column, source_column)
        return RowDifferences(
            rows.take(source_indexes[stored_indexes < 0]),
            rows.take(stored_indexes[source_indexes < 0]),
            source.filter(is_changed),
            stored.filter(is_changed),
        )


class _SpillingPartitioner:
    """Groups rows into partitions that fit in memory, keeping equal keys together.

    Rows beyond `max_buffer_bytes` go to temporary files by `_FAN_OUT_BITS` bits of their key's hash. A file
    that is too large is divided again by the next bits.
    """

    def __init__(self, key_names: tuple[str, ...], max_buffer_bytes: int, hash_shift: int = 0) -> None:
        self._key_names = key_names
        self._max_buffer_bytes = max_buffer_bytes
        self._hash_shift = hash_shift
        self._buffer: list[pa.Table] = []
        self._buffer_bytes = 0
        self._files: list[tuple[IO[bytes], pa.ipc.RecordBatchStreamWriter]] = []
        self._resources = ExitStack()

    def add(self, rows: pa.Table) -> None:
        self._buffer.append(rows)
        self._buffer_bytes += rows.nbytes
        if self._buffer_bytes > self._max_buffer_bytes and self._hash_shift + _FAN_OUT_BITS <= 64:
            self._spill_buffer()

    def read_partitions(self) -> Iterator[pa.Table]:
        if self._buffer and self._files:
            self._spill_buffer()
        if self._buffer:
            yield pa.concat_tables(self._buffer).combine_chunks()
        for file, writer in self._files:
            writer.close()
            file.seek(0)
            shift = self._hash_shift + _FAN_OUT_BITS
            with closing(_SpillingPartitioner(self._key_names, self._max_buffer_bytes, shift)) as partitioner:
                for batch in pa.ipc.open_stream(file):
                    partitioner.add(pa.table(batch))
                file.close()
                yield from partitioner.read_partitions()

    def close(self) -> None:
        self._resources.close()

    def _spill_buffer(self) -> None:
        rows = pa.concat_tables(self._buffer).combine_chunks()
        self._buffer, self._buffer_bytes = [], 0
        while len(self._files) < 1 << _FAN_OUT_BITS:
            file = self._resources.enter_context(open_temporary_file())
            self._files.append((file, pa.ipc.new_stream(file, rows.schema)))
        hashes = hash_columns(get_arrays(rows, self._key_names))
        file_indexes = (hashes >> np.uint64(self._hash_shift)) % np.uint64(len(self._files))
        for index, (_, writer) in enumerate(self._files):
            if len(row_indexes := np.flatnonzero(file_indexes == index)):
                writer.write_table(rows.take(row_indexes))
