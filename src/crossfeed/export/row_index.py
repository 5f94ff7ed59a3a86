"""Where each live row of a table is, so that deleting one costs a probe instead of a scan."""

from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, get_arrays
from crossfeed.columnar.indexed_table import ANY_STATE, IndexedTable
from crossfeed.export.data_files import THREAD_COUNT, DataFile, build_live_mask, read_deleted_indexes
from crossfeed.export.location import RESET_HINT
from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.errors import DataError
from crossfeed.storage.encoding import read_table
from crossfeed.storage.object_store import ObjectStore

_ADDRESS_COLUMN = "address"
_ROW_INDEX_BITS = 32
_TABLE_COUNT = 4  # Each holds at most 1.7 billion rows.


class RowIndex:
    """Maps a row's hidden key to its address: a number for its file, and its index in that file.

    It is a cache of the key files and deletion vectors, and is changed only after a commit.
    """

    def __init__(self, store: ObjectStore, key_count: int) -> None:
        self._store = store
        self._key_names = tuple(f"id{index}" for index in range(key_count))
        schema = pa.schema((name, pa.int64()) for name in (*self._key_names, _ADDRESS_COLUMN))
        self._tables = [IndexedTable(schema) for _ in range(_TABLE_COUNT)]
        for table in self._tables:
            table.create_index(self._key_names)
        self._paths: dict[int, str] = {}

    def locate_rows(self, keys: pa.Table, allows_missing: bool) -> Iterator[tuple[str, Indexes]]:
        """Yield the path of each file that has rows with `keys`, and their indexes in it."""
        parts = [table.read_column(_ADDRESS_COLUMN, slots) for table, slots in self._find_slots(keys)]
        addresses = np.sort(np.concatenate(parts))
        if (count := len(addresses)) != keys.num_rows and not allows_missing:
            raise DataError(f"the table has {count} rows for {keys.num_rows} deleted keys", RESET_HINT)
        numbers, indexes = np.divmod(addresses, 1 << _ROW_INDEX_BITS)
        starts = np.flatnonzero(np.diff(numbers, prepend=-1))
        for number, file_indexes in zip(numbers[starts], np.split(indexes, starts)[1:], strict=True):
            yield self._paths[number], file_indexes

    def remove_rows(self, keys: pa.Table) -> None:
        for table, slots in self._find_slots(keys):
            table.remove(slots)

    def update_files(self, files: Sequence[DataFile]) -> None:
        """Index the new ones among the table's `files`. A row that has moved there loses its old address."""
        known_paths, paths = set(self._paths.values()), {file.path for file in files}
        added = [file for file in files if file.path not in known_paths]
        numbered = list(enumerate(added, max(self._paths, default=0) + 1))
        for entries in map_in_threads(lambda item: self._read_entries(*item), numbered, THREAD_COUNT):
            if known_paths:
                self.remove_rows(entries)
            with ThreadPoolExecutor(_TABLE_COUNT) as executor:
                list(executor.map(lambda pair: pair[0].insert(pair[1], 1), self._split_rows(entries)))
        self._paths = {number: path for number, path in self._paths.items() if path in paths}
        self._paths |= {number: file.path for number, file in numbered}

    def _find_slots(self, keys: pa.Table) -> Iterator[tuple[IndexedTable, Indexes]]:
        for table, rows in self._split_rows(keys):
            yield table, table.probe(self._key_names, get_arrays(rows, self._key_names), ANY_STATE)[1]

    def _split_rows(self, rows: pa.Table) -> Iterator[tuple[IndexedTable, pa.Table]]:
        # The lowest bits of a row id follow the worker that allocated it, and may be uneven.
        numbers = (rows["id0"].to_numpy() >> 8) % _TABLE_COUNT
        return ((table, rows.filter(numbers == number)) for number, table in enumerate(self._tables))

    def _read_entries(self, number: int, file: DataFile) -> pa.Table:
        indexes = np.flatnonzero(build_live_mask(file, read_deleted_indexes(self._store, file)))
        keys = read_table(self._store, file.keys).select(self._key_names).take(indexes)
        return keys.append_column(_ADDRESS_COLUMN, pa.array(indexes + (number << _ROW_INDEX_BITS)))
