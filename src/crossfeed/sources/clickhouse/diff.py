"""One poll of one table: the changes between a `RowIndex` and the table's current rows.

The server compares our sum of row hashes per bucket with its own, and returns all rows of the buckets that
differ. Within those, a row whose hash we lack is an upsert, and a key that did not come back is a delete.
Rows with equal keys share a bucket, so a new duplicate always arrives together with the other row.

The query scans twice. It reports the digest of its first scan, and the result is used only if it turns the
index into one with that digest. So each poll equals the table as a single scan saw it, unless 64-bit
hashes collide, even if the two scans saw different rows or a limit on the server shortened the result.
"""

from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import ExitStack
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from crossfeed.model.changes import Changes, build_deletes
from crossfeed.model.errors import DataError, TransientError
from crossfeed.model.schema import TableSchema
from crossfeed.sources.clickhouse.catalog import describe_pending_mutations, fetch_catalog_table
from crossfeed.sources.clickhouse.client import Client, QueryError, list_batches
from crossfeed.sources.clickhouse.queries import (
    BUCKET,
    DIGEST_CHANGE,
    IS_ROW,
    ROW_HASH,
    SLOT,
    SLOT_COUNT,
    TableQueries,
)
from crossfeed.sources.clickhouse.state import IndexUpdate, RowIndex
from crossfeed.sources.warehouse import (
    check_unique_keys,
    coalesce_tables,
    format_key_match,
    join_identifiers,
    open_cursor,
)

_BUCKET_ROW_COUNT = 64
_DELETE_BATCH_ROW_COUNT = 100_000


class ConcurrentWriteError(TransientError):
    """A table has changed between the two scans of a query. No change has been yielded."""


class TableReadError(TransientError):
    """A table's query has failed, or has given a wrong result. No change has been yielded."""


def find_members(values: NDArray[np.uint64], value_set: NDArray[np.uint64]) -> NDArray[np.bool_]:
    """Return which `values` are in `value_set`."""
    return pc.is_in(values, pa.array(value_set)).to_numpy(zero_copy_only=False)


class TableDiff:
    """Compares a table with `index`, or with nothing if the table is new and `index` is None.

    Rows with a hash in `stale_hashes` are reported again even if they have not changed. After
    `read_changes` has finished, `update` turns the old index into `index`, or is None if they are equal.
    All rows are stale unless `index_fingerprint` equals the current `hash_fingerprint`.
    """

    def __init__(
        self,
        client: Client,
        table: TableSchema,
        index: RowIndex | None,
        stale_hashes: NDArray[np.uint64],
        index_fingerprint: str | None = None,
    ) -> None:
        self._client = client
        self._table = table
        self._key_table = table.select_columns(())
        self._is_new = index is None
        self.index = index or RowIndex.create_empty(table)
        self.update: IndexUpdate | None = None
        self.catalog_table = fetch_catalog_table(client, table.name)
        self.catalog_table.check_columns(table, DataError)
        self._queries = TableQueries(self.catalog_table, table)
        self.hash_fingerprint = self._queries.hash_fingerprint
        self._old_hashes = self.index.row_hashes
        if index_fingerprint != self.hash_fingerprint:
            self._old_hashes = self._old_hashes + np.uint64(1)
        elif len(stale_hashes):
            self._old_hashes = self._old_hashes + find_members(self._old_hashes, stale_hashes)
        self._old_digest = int(self._old_hashes.sum(dtype=np.uint64))
        self._bucket_count = min(SLOT_COUNT, 1 << (len(self._old_hashes) // _BUCKET_ROW_COUNT).bit_length())
        self._column_names = [c.name for c in (self._key_table if self._is_new else table).value_columns]
        self.result_names = self._queries.list_diff_names(self._column_names)
        self.digest_query = self._queries.build_digest_query()

    def read_changes(self) -> Generator[Changes, None, None]:
        """Yield the deletes, then the upserts. A new table yields nothing, because backfill loads it."""
        with ExitStack() as resources:
            try:
                if self._client.fetch_table(self.digest_query)[0][0].as_py() == self._old_digest:
                    return
                result = resources.enter_context(self._client.spool_result(self.build_query()))
            except QueryError as error:
                fetch_catalog_table(self._client, self._table.name)  # Raises unless only this table fails.
                cause = error.message.removeprefix(f"{self._client.label}: ")
                raise TableReadError(
                    f"{self._queries.label} cannot be read: {cause}",
                    describe_pending_mutations(self._client, self._table.name),
                ) from None
            yield from self.apply_result(partial(list_batches, result))

    def build_query(self) -> str:
        """Return the query for the differing buckets, whose columns are `result_names`."""
        bucket_sums = np.zeros(self._bucket_count, np.uint64)
        np.add.at(bucket_sums, self._compute_old_buckets(), self._old_hashes)
        return self._queries.build_diff_query(bucket_sums, self._column_names)

    def apply_result(self, list_result: Callable[[], Iterable[pa.Table]]) -> Generator[Changes, None, None]:
        """Like `read_changes`, for the batches of `build_query` that each call of `list_result` returns."""
        if fetch_catalog_table(self._client, self._table.name) != self.catalog_table:
            raise TransientError(f"{self._queries.label} was altered during a poll")
        entries, differs, digest_change = self._read_entries(list_result())
        old_indexes = np.flatnonzero(differs[self._compute_old_buckets()])
        old_hashes, new_hashes = self._old_hashes[old_indexes], entries[ROW_HASH].to_numpy()
        is_added = ~find_members(new_hashes, old_hashes)
        update = IndexUpdate(old_indexes[~find_members(old_hashes, new_hashes)], entries.filter(is_added))
        deleted_keys = self._find_deleted_keys(entries, update)
        index = self.index.apply_update(update)
        if index.digest != (self._old_digest + digest_change) % 2**64:
            if not self.catalog_table.is_merge_tree:
                raise ConcurrentWriteError(
                    f"{self._queries.label}: the rows of a poll do not match its checksum",
                    "If the table is written continuously, use a MergeTree engine, "
                    "whose scans share a snapshot.",
                )
            raise TableReadError(
                f"{self._queries.label}: the rows of a poll do not match its checksum",
                "If this repeats, check that no captured ALIAS column is nondeterministic, and that "
                "the user's settings do not truncate results.",
            )
        for batch in deleted_keys.to_batches(_DELETE_BATCH_ROW_COUNT):
            yield build_deletes(pa.table(batch), self._table)
        if not self._is_new:
            for rows in coalesce_tables(_filter_rows(list_result(), is_added)):
                yield Changes.from_rows(self._queries.decode_rows(rows, self._table))
        self.index, self.update = index, update

    def _compute_old_buckets(self) -> NDArray[np.uint16]:
        return self.index.slots & np.uint16(self._bucket_count - 1)

    def _read_entries(self, result: Iterable[pa.Table]) -> tuple[pa.Table, NDArray[np.bool_], int]:
        """Return the index entries of the result's rows, which buckets differ, and the digest's change."""
        parts = [self.index.entries.slice(0, 0)]
        differs = np.zeros(self._bucket_count, np.bool_)
        digest_change = 0
        for batch, rows in read_batches(result):
            differs[batch[BUCKET].to_numpy()] = True
            digest_change = batch[DIGEST_CHANGE][0].as_py()
            keys = self._queries.decode_rows(rows, self._key_table)
            parts.append(pa.table([*keys.columns, rows[SLOT], rows[ROW_HASH]], schema=parts[0].schema))
        return pa.concat_tables(parts), differs, digest_change

    def _find_deleted_keys(self, entries: pa.Table, update: IndexUpdate) -> pa.Table:
        """Check the keys of `entries`, and return the removed keys that are not among them."""
        keys = join_identifiers(self._key_table.arrow_schema.names)
        with open_cursor() as cursor:
            cursor.register("entries", entries)
            check_unique_keys(cursor, "entries", self._table, self._queries.label)
            cursor.register("removed", self.index.entries.take(update.removed_indexes))
            match = format_key_match(self._table, "removed", "entries")
            deleted_keys = cursor.sql(f"SELECT {keys} FROM removed ANTI JOIN entries ON {match}")
            return deleted_keys.to_arrow_table().cast(self._key_table.arrow_schema)


def read_batches(result: Iterable[pa.Table]) -> Iterator[tuple[pa.Table, pa.Table]]:
    """Yield each non-empty batch of a diff result, with and without the placeholders of empty buckets."""
    for batch in result:
        if batch.num_rows:
            yield batch, batch.filter(batch[IS_ROW].cast(pa.bool_()))


def _filter_rows(result: Iterable[pa.Table], is_selected: NDArray[np.bool_]) -> Iterator[pa.Table]:
    offset = 0
    for _, rows in read_batches(result):
        yield rows.filter(is_selected[offset : offset + rows.num_rows])
        offset += rows.num_rows
