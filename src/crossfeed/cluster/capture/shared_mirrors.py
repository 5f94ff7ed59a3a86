"""The mirrors that several builds have of one table, as one set of rows that is compared with the source.

The builds may read other columns, and stand at other positions. A key is *agreed* if every mirror has it,
with equal values in the columns that they share. Only those rows are compared, with the columns of all
mirrors, after every other key has been deleted. Each mirror then holds its columns of exactly those rows, so
the same differences repair all of them.
"""

from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa

from crossfeed.cluster.stored_rows.mirrors import read_mirror_rows
from crossfeed.columnar.arrays import assign_group_ids, compare_arrays, get_array, get_arrays
from crossfeed.model.changes import Changes, add_null_columns, build_deletes
from crossfeed.model.partitions import PARTITION_COUNT, PartitionRange, split_partitions
from crossfeed.model.schema import TableSchema
from crossfeed.storage.manifest import read_manifest
from crossfeed.storage.object_store import ObjectStore
from crossfeed.storage.records import ViewSnapshot

_STORED_SIZE_PER_RANGE = 32 << 20
_ROW_COUNT_PER_RANGE = 4_000_000


class SharedMirrors:
    """`table` has the columns of all `builds`. `views` must show their pending repairs."""

    def __init__(
        self, store: ObjectStore, views: ViewSnapshot, builds: Sequence[int], table: TableSchema, shard: int
    ) -> None:
        self._store = store
        self._table = table
        self._shard = shard
        self._mirrors = [
            (item.plan, views.records[item.build].manifest, mirror)
            for item in views.catalog.definitions
            if item.build in builds and (mirror := item.find_mirror(table))
            # The repair of the lookup path begins by removing all rows.
            if views.records[item.build].get_access_path(mirror) != "lookup"
        ]

    def read_agreed_rows(self) -> Iterator[pa.Table]:
        if len(self._mirrors) == 1:
            return (
                rows.select(self._table.arrow_schema.names) for rows in self._read_rows(0, PartitionRange())
            )
        return (self._merge_range(partitions)[0] for partitions in self._list_ranges())

    def delete_other_keys(self) -> Iterator[Changes]:
        """Yield the deletes of the keys that are not agreed."""
        for partitions in self._list_ranges():
            if (keys := self._merge_range(partitions)[1]).num_rows:
                yield build_deletes(keys, self._table)

    def _list_ranges(self) -> list[PartitionRange]:
        """Return ranges whose rows fit in memory, or none if there is nothing to merge."""
        if len(self._mirrors) < 2:
            return []
        load = sum(
            max(piece.extent.size / _STORED_SIZE_PER_RANGE, piece.row_count / _ROW_COUNT_PER_RANGE)
            for _, manifest, mirror in self._mirrors
            for layer in read_manifest(self._store, manifest).layers
            for piece in layer
            if piece.relation == mirror.name
        )
        return split_partitions(min(int(load) + 1, PARTITION_COUNT))

    def _read_rows(self, index: int, partitions: PartitionRange) -> Iterator[pa.Table]:
        plan, manifest, mirror = self._mirrors[index]
        yield mirror.table.arrow_schema.empty_table()
        batches = read_mirror_rows(self._store, plan, manifest, mirror.name, partitions)
        names = mirror.table.arrow_schema.names  # A shared mirror may store more columns than it maintains.
        yield from (batch[self._shard].select(names) for batch in batches if self._shard in batch)

    def _merge_range(self, partitions: PartitionRange) -> tuple[pa.Table, pa.Table]:
        """Return the agreed rows, and the other keys."""
        parts = [pa.concat_tables(self._read_rows(index, partitions)) for index in range(len(self._mirrors))]
        key_names = self._table.key_names
        keys = pa.concat_tables(
            add_null_columns(part, self._table.arrow_schema).select(key_names) for part in parts
        )
        key_ids, key_count = assign_group_ids(get_arrays(keys, key_names))
        is_agreed, columns = np.ones(key_count, np.bool_), dict[str, pa.Array]()
        for part, ids in zip(parts, np.split(key_ids, np.cumsum(list(map(len, parts)))), strict=False):
            indexes = np.full(key_count, -1)
            indexes[ids] = np.arange(len(ids))
            is_agreed &= indexes >= 0
            rows = part.take(pa.array(indexes, mask=indexes < 0))
            for name in rows.column_names:
                is_agreed &= compare_arrays(values := get_array(rows, name), columns.setdefault(name, values))
        agreed = add_null_columns(pa.table(columns), self._table.arrow_schema).filter(is_agreed)
        return agreed, keys.filter(~is_agreed[key_ids])
