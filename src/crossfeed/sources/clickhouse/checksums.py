"""Bucket checksums of a ClickHouse table. They are the ones that a poll uses."""

from collections.abc import Callable, Iterator

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, Mask, get_array
from crossfeed.columnar.hashing import Hashes
from crossfeed.model.errors import DataError
from crossfeed.model.schema import TableSchema
from crossfeed.sources.checksums import AddRows, TableChecksums
from crossfeed.sources.clickhouse.catalog import fetch_catalog_table
from crossfeed.sources.clickhouse.client import Client, list_batches
from crossfeed.sources.clickhouse.diff import read_batches
from crossfeed.sources.clickhouse.queries import BUCKET, SLOT_COUNT, TableQueries
from crossfeed.sources.clickhouse.row_hashes import hash_rows
from crossfeed.sources.clickhouse.state import RowIndex
from crossfeed.sources.warehouse import normalize_floats


class LiveChecksums(TableChecksums):
    """Compares with the table's current rows, by the query of a poll."""

    max_bucket_count = SLOT_COUNT

    def __init__(self, client: Client, table: TableSchema) -> None:
        self._client = client
        self._table = table
        self._value_names = [column.name for column in table.value_columns]
        self._catalog_table = fetch_catalog_table(client, table.name)
        self._catalog_table.check_columns(table, DataError)

    def hash_keys(self, rows: pa.Table) -> Hashes:
        names = self._table.primary_key
        keys = pa.table({name: normalize_floats(get_array(rows, name)) for name in names})
        return hash_rows(keys, names, self._catalog_table.type_names) % np.uint64(SLOT_COUNT)

    def hash_rows(self, rows: pa.Table) -> Hashes:
        return hash_rows(rows, self._value_names, self._catalog_table.type_names)

    def fetch_differing_buckets(self, range_index: int, sums: Hashes, add_rows: AddRows) -> Mask:
        queries = TableQueries(self._catalog_table, self._table)
        differs = np.zeros(len(sums), np.bool_)
        with self._client.spool_result(queries.build_diff_query(sums, self._value_names)) as result:
            for batch, rows in read_batches(list_batches(result)):
                differs[batch[BUCKET].to_numpy()] = True
                add_rows(queries.decode_rows(rows, self._table))
        return differs


class PollChecksums(LiveChecksums):
    """Compares with a session's last poll, as a backfill must. `read_slots` reads rows as a chunk does."""

    def __init__(
        self,
        client: Client,
        table: TableSchema,
        index: RowIndex,
        read_slots: Callable[[Indexes], Iterator[pa.Table]],
    ) -> None:
        super().__init__(client, table)
        self._index = index
        self._read_slots = read_slots

    def fetch_differing_buckets(self, range_index: int, sums: Hashes, add_rows: AddRows) -> Mask:
        slot_buckets = np.arange(SLOT_COUNT) % len(sums)
        index_sums = np.zeros(len(sums), np.uint64)
        np.add.at(index_sums, slot_buckets[self._index.slots], self._index.row_hashes)
        differs = index_sums != sums
        for rows in self._read_slots(np.flatnonzero(differs[slot_buckets])):
            add_rows(rows)
        return differs
