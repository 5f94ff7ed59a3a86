"""Reading of a build's stored mirror, and the copying of mirrors into the initial copy of a new build.

A mirror at a committed version is its table at an exact position P. So a copy of one mirror is exact when
the log is replayed from P. Columns from several origins are joined by primary key. Each origin includes
every commit up to the start of the table's backfill, so the result is a set of chunks in the sense of
`crossfeed.sources.reads`. A key that one origin lacks was inserted or deleted after that start, and the
replay does so again.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence

import numpy as np
import pyarrow as pa

from crossfeed.cluster.transport.messages import CopyMirror, OriginColumns
from crossfeed.columnar.arrays import drop_malformed_rows, get_arrays
from crossfeed.columnar.hashing import compute_partitions
from crossfeed.columnar.indexed_table import ANY_STATE, IndexedTable
from crossfeed.engine.mirrors.resolve import probe_keys
from crossfeed.engine.relations.layout import SHARD_COLUMN
from crossfeed.model.changes import Changes
from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.deltas import get_data_name
from crossfeed.model.partitions import PartitionRange
from crossfeed.model.plan import Plan
from crossfeed.model.schema import TableSchema
from crossfeed.sources.warehouse import coalesce_tables
from crossfeed.storage.layers import LayerFold
from crossfeed.storage.manifest import ManifestRef, read_manifest
from crossfeed.storage.object_store import ObjectStore
from crossfeed.storage.segments import read_changes, read_segment, write_segment

RowsByShard = dict[int, pa.Table]

_READ_THREAD_COUNT = 2
_BATCH_ROW_COUNT = 250_000


def read_mirror_rows(
    store: ObjectStore, plan: Plan, manifest: ManifestRef, mirror_name: str, partitions: PartitionRange
) -> Iterator[RowsByShard]:
    """Yield the rows of a stored mirror in batches, with the column names of its table."""
    table = next(mirror.table for mirror in plan.mirrors if mirror.name == mirror_name)
    fold = LayerFold(store, read_manifest(store, manifest).layers, mirror_name, partitions)
    return split_mirror_rows(table, fold.read_all_rows())


def _salvage_rows(
    store: ObjectStore, origin: OriginColumns, partitions: PartitionRange
) -> Iterator[RowsByShard]:
    """Like `read_mirror_rows`, but ignores unmatched deletes, malformed rows and unknown shards."""
    mirror = next(mirror for mirror in origin.plan.mirrors if mirror.name == origin.mirror_name)
    fold = LayerFold(store, read_manifest(store, origin.manifest).layers, mirror.name, partitions)
    for batch in split_mirror_rows(mirror.table, map(drop_malformed_rows, fold.read_inserted())):
        yield {shard: rows for shard, rows in batch.items() if shard < mirror.shard_count}


def split_mirror_rows(schema: TableSchema, tables: Iterable[pa.Table]) -> Iterator[RowsByShard]:
    """Convert a mirror's stored `tables` to batches with the column names of `schema`."""
    stored_names = {column.name: get_data_name(index) for index, column in enumerate(schema.columns)}
    for table in coalesce_tables(tables):
        for start in range(0, table.num_rows, _BATCH_ROW_COUNT):
            stored = table.slice(start, _BATCH_ROW_COUNT)
            rows = stored.select(list(stored_names.values())).rename_columns(list(stored_names))
            if SHARD_COLUMN in stored.column_names:
                shards = stored.column(SHARD_COLUMN).to_numpy()
                yield {int(shard): rows.filter(shards == shard) for shard in np.unique(shards)}
            else:
                yield {0: rows}


class _ColumnLookup:
    """Columns of a table, in memory by shard and primary key."""

    def __init__(self, table: TableSchema, batches: Iterable[RowsByShard]) -> None:
        self._table = table
        self._value_names = [column.name for column in table.columns if column.name not in table.key_names]
        self._shards: dict[int, IndexedTable] = defaultdict(lambda: IndexedTable(table.arrow_schema))
        for batch in batches:
            for shard, rows in batch.items():
                self._shards[shard].insert(_conform_rows(rows, table), 1)

    def join_columns(self, shard: int, rows: pa.Table) -> pa.Table:
        """Return those of `rows` whose key is known, with the columns appended."""
        stored = self._shards[shard]
        names = {name: name for name in self._table.key_names}
        indexes, slots = probe_keys(stored, names, self._table, rows, ANY_STATE)
        rows = rows.take(indexes)
        for name in self._value_names:
            rows = rows.append_column(name, stored.read_column(name, slots))
        return rows


def _conform_rows(rows: pa.Table, table: TableSchema) -> pa.Table:
    """Select the columns of `table`. Chunks and frozen mirrors from format 1 lack the error columns."""
    return Changes.from_rows(rows).conform_to(table).rows


def _read_chunks(
    store: ObjectStore, chunks: Sequence[tuple[int, str]], table: TableSchema, owned: PartitionRange
) -> Iterator[RowsByShard]:
    def read_chunk(chunk: tuple[int, str]) -> RowsByShard:
        shard, name = chunk
        rows = read_changes(store, read_segment(store, name).parts[table.name].extent).rows
        partitions = compute_partitions(get_arrays(rows, table.primary_key))
        return {shard: rows.filter((partitions >= owned.start) & (partitions < owned.end))}

    return map_in_threads(read_chunk, chunks, _READ_THREAD_COUNT)


def copy_mirror(store: ObjectStore, request: CopyMirror) -> int:
    """Write the copy's segments for one range, and return their number. Only the first build is streamed."""
    table = request.table

    def read_origin_build(origin: OriginColumns) -> Iterator[RowsByShard]:
        if not origin.is_trusted:
            return _salvage_rows(store, origin, request.partitions)
        return read_mirror_rows(store, origin.plan, origin.manifest, origin.mirror_name, request.partitions)

    first, *others = request.origin_builds
    lookups = [
        _ColumnLookup(table.select_columns(origin.columns), read_origin_build(origin)) for origin in others
    ]
    if request.scanned_table:
        chunks = _read_chunks(store, request.chunks, table, request.partitions)
        lookups.append(_ColumnLookup(request.scanned_table, chunks))
    segment_count = 0
    for batch in read_origin_build(first):
        parts = {}
        for shard, rows in batch.items():
            rows = _conform_rows(rows, table.select_columns(first.columns))
            for lookup in lookups:
                rows = lookup.join_columns(shard, rows)
            parts[str(shard)] = Changes.from_rows(rows.select(table.arrow_schema.names))
        write_segment(store, f"{request.name_prefix}-{segment_count}", parts)
        segment_count += 1
    return segment_count
