"""A table's Parquet files and deletion vectors.

A Parquet file holds exactly the view's columns. The hidden keys of its rows are in a *key file* of their own,
in the same order. In memory, rows have the stored names (`id0`, `c0`) and the exported types.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from uuid import UUID

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from pyroaring import BitMap64

from crossfeed.columnar.arrays import Mask
from crossfeed.export.location import PRIVATE_DIRECTORY
from crossfeed.export.schema import ExportSchema
from crossfeed.export.statistics import format_statistics
from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.errors import UnreadableObjectError
from crossfeed.sources.delta.actions import DeletionVector
from crossfeed.sources.delta.deletion_vectors import (
    RECORD_OVERHEAD,
    decode_vector_record,
    encode_vector_file,
    get_vector_path,
)
from crossfeed.storage.encoding import Extent, ObjectBuilder, read_table
from crossfeed.storage.object_store import ObjectStore

THREAD_COUNT = 3
"""How many files are read or written at once."""


class FileLimits(msgspec.Struct, frozen=True):
    """When a data file is full. `memory_size` counts uncompressed bytes."""

    row_count: int = 1_000_000
    memory_size: int = 128 << 20

    def compute_fill(self, rows: pa.Table) -> float:
        """Return how many files `rows` fill."""
        return max(rows.num_rows / self.row_count, rows.nbytes / self.memory_size)


class DataFile(msgspec.Struct, frozen=True, array_like=True):
    """A Parquet file with its current deletion vector.

    Attributes:
        fill: Its share of `FileLimits`, deleted rows included.
        keys: The table in its key file.
    """

    path: str
    size: int
    row_count: int
    fill: float
    statistics: str
    keys: Extent
    vector: DeletionVector | None = None

    @property
    def live_share(self) -> float:
        return 1 - (self.vector.cardinality if self.vector else 0) / self.row_count

    def list_object_names(self) -> list[str]:
        return [self.path, self.keys.object_name, *([get_vector_path(self.vector)] if self.vector else [])]


def read_deleted_indexes(store: ObjectStore, file: DataFile) -> BitMap64:
    if (vector := file.vector) is None:
        return BitMap64()
    name = get_vector_path(vector)
    indexes = decode_vector_record(
        store.get(name, vector.offset or 0, vector.size_in_bytes + RECORD_OVERHEAD)
    )
    if indexes is None:
        raise UnreadableObjectError(f"the file {name} is corrupt: its checksum does not match")
    return indexes


def build_live_mask(file: DataFile, deleted_indexes: BitMap64) -> Mask:
    is_live = np.ones(file.row_count, np.bool_)
    is_live[np.array(deleted_indexes.to_array(), np.int64)] = False
    return is_live


def read_rows(store: ObjectStore, schema: ExportSchema, file: DataFile, is_selected: Mask) -> pa.Table:
    """Return the selected rows of `file`, with their hidden columns."""
    try:
        parquet_file = pq.ParquetFile(pa.BufferReader(store.get(file.path)), page_checksum_verification=True)
        data = parquet_file.read(use_threads=False)
    except (OSError, pa.ArrowInvalid) as error:
        raise UnreadableObjectError(f"the file {file.path} is corrupt: {error}") from error
    keys = read_table(store, file.keys)
    return pa.table([*keys.columns, *data.columns], [*keys.column_names, *schema.data_names]).filter(
        is_selected
    )


class FileWriter:
    """Writes the files of one commit. They are durable on return."""

    def __init__(
        self, store: ObjectStore, schema: ExportSchema, limits: FileLimits, create_id: Callable[[], UUID]
    ) -> None:
        self.store = store
        self.schema = schema
        self._limits = limits
        self._create_id = create_id

    def write_rows(self, tables: Iterable[pa.Table]) -> list[DataFile]:
        """Write `tables` to full files and at most one that is not, holding only a few in memory."""
        return list(map_in_threads(self._write_file, self._regroup_rows(tables), THREAD_COUNT))

    def write_vectors(self, bitmaps: Sequence[BitMap64]) -> list[DeletionVector]:
        data, vectors = encode_vector_file(self._create_id(), bitmaps)
        if vectors:
            self.store.put(get_vector_path(vectors[0]), data)
        return vectors

    def _regroup_rows(self, tables: Iterable[pa.Table]) -> Iterator[pa.Table]:
        pending: list[pa.Table] = []
        free_share = 1.0
        for rows in tables:
            while rows.num_rows and (fill := self._limits.compute_fill(rows)) >= free_share:
                count = max(1, round(rows.num_rows * free_share / fill))
                yield pa.concat_tables([*pending, rows.slice(0, count)])
                pending, free_share, rows = [], 1.0, rows.slice(count)
            if rows.num_rows:
                pending.append(rows)
                free_share -= fill
        if pending:
            yield pa.concat_tables(pending)

    def _write_file(self, rows: pa.Table) -> DataFile:
        # Row ids follow the order of the source's scan, which compresses best and keeps statistics narrow.
        rows, file_id = rows.combine_chunks().sort_by("id0"), self._create_id()
        data = rows.select(self.schema.data_names).rename_columns(self.schema.names)
        sink = pa.BufferOutputStream()
        pq.write_table(data, sink, row_group_size=1 << 17, compression="zstd", write_page_checksum=True)
        path, contents = f"part-{file_id}.parquet", sink.getvalue().to_pybytes()
        self.store.put(path, contents)
        builder = ObjectBuilder(f"{PRIVATE_DIRECTORY}/keys-{file_id}")
        keys = builder.add_table(rows.drop_columns(self.schema.data_names))
        builder.write(self.store)
        fill = self._limits.compute_fill(rows)
        return DataFile(path, len(contents), rows.num_rows, fill, format_statistics(data), keys)
