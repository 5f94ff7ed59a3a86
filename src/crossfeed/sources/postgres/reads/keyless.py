"""Snapshots of keyless tables, and the logged changes that they include. `sources.reads` has the protocol.

Commits become visible in another order than they are logged, so a change counts as included by its xid.
"""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import numpy as np
import pyarrow as pa

from crossfeed.model.changes import Changes, decode_changes, encode_changes
from crossfeed.model.errors import TransientError
from crossfeed.model.schema import TableSchema
from crossfeed.sources.postgres.client.connection import LONG_TIMEOUT_SECONDS, Connection, ConnectionPool
from crossfeed.sources.postgres.client.transactions import Snapshot, fetch_head_lsn, fetch_snapshot
from crossfeed.sources.postgres.reads.backfill import copy_rows
from crossfeed.sources.postgres.reads.checksums import PostgresChecksums
from crossfeed.sources.postgres.schema.catalog import Catalog
from crossfeed.sources.postgres.schema.table_identity import check_snapshot_files, lock_table
from crossfeed.sources.postgres.values.decoding import RowDecoder
from crossfeed.sources.reads import DEFAULT_CHUNK_ROW_COUNT, TableSnapshot
from crossfeed.sources.snapshot_history import LoggedChanges
from crossfeed.storage.encoding import compress_table, decompress_table
from crossfeed.storage.temporary_files import open_temporary_file

_XID_COLUMN = "xid"
_POLL_INTERVAL_SECONDS = 0.02


class ChangeSpool:
    """One table's changes since the checkpoint `lsn`, in a temporary file. Thread-safe."""

    def __init__(self, lsn: int) -> None:
        self.lsn = lsn
        self._file = open_temporary_file()
        self._extents: list[tuple[int, int]] = []
        self._lock = threading.Lock()

    def add_changes(self, logged: LoggedChanges | None, lsn: int) -> None:
        """Append the changes with which the log has reached `lsn`."""
        if logged:
            xids = pa.array(logged.transaction_ids[: len(logged.changes)])
            data = compress_table(encode_changes(logged.changes).append_column(_XID_COLUMN, xids))
            with self._lock:
                self._extents.append((sum(self._extents[-1]) if self._extents else 0, self._file.write(data)))
        self.lsn = lsn

    def read_visible_changes(self, snapshot: Snapshot) -> Iterator[Changes]:
        for offset, size in self._extents.copy():
            with self._lock:
                self._file.seek(offset)
                rows = decompress_table(self._file.read(size))
            is_visible = snapshot.is_visible(rows[_XID_COLUMN].to_numpy())
            yield decode_changes(rows.drop_columns(_XID_COLUMN)).take(np.flatnonzero(is_visible))


class SnapshotChecksums:
    """Reads `table` in one transaction. `get_catalog` returns the catalog that the rows must agree with.

    Attributes:
        snapshot: That of the last transaction.
        scope: The condition that selects the table's rows in it.
    """

    def __init__(self, pool: ConnectionPool, table: TableSchema, get_catalog: Callable[[], Catalog]) -> None:
        self._pool = pool
        self._table = table
        self._get_catalog = get_catalog

    def create_checksums(self) -> PostgresChecksums:
        return PostgresChecksums(
            self._pool, self._table, DEFAULT_CHUNK_ROW_COUNT, self._get_catalog, self._begin_transaction
        )

    @contextmanager
    def _begin_transaction(self) -> Iterator[Connection]:
        table, catalog = self._table, self._get_catalog()
        with self._pool.acquire() as connection:
            connection.query("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
            with lock_table(connection, catalog, table) as scope:
                check_snapshot_files(connection, catalog, table.name)  # The snapshot precedes the lock.
                self.snapshot, self.scope = fetch_snapshot(connection), scope
                yield connection
            connection.query("COMMIT")


class KeylessSnapshot(SnapshotChecksums, TableSnapshot):
    """`spool` begins at the backfill's start. `get_catalog` returns the session's accepted catalog."""

    def __init__(
        self,
        pool: ConnectionPool,
        decoder: RowDecoder,
        get_catalog: Callable[[], Catalog],
        spool: ChangeSpool,
    ) -> None:
        super().__init__(pool, decoder.table, get_catalog)
        self._decoder = decoder
        self._spool = spool

    def read_rows(self) -> Iterator[pa.Table]:
        with self._begin_transaction() as connection:
            yield from copy_rows(connection, self._decoder, self.scope, LONG_TIMEOUT_SECONDS)

    def read_included_changes(self) -> Iterator[Changes]:
        with self._pool.acquire() as connection:
            high_lsn = fetch_head_lsn(connection)
        while self._spool.lsn < high_lsn:
            if self._pool.cancelled.wait(_POLL_INTERVAL_SECONDS):
                raise TransientError(f"{self._decoder.label}: the session is closed")
        for changes in self._spool.read_visible_changes(self.snapshot):
            yield changes.select_columns(self._decoder.table.arrow_schema.names)
