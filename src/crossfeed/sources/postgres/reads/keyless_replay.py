"""A keyless table at a checkpoint of capture, for a process that has no session.

A snapshot has no LSN, and capture's segments have no xids. So a temporary copy of the slot decodes the log
again. It gives the transactions before the checkpoint that the snapshot lacks, and later ones that it has.
"""

import time
from collections.abc import Iterator
from typing import NoReturn

import numpy as np
import pyarrow as pa

from crossfeed.model.changes import Changes, Operation
from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.model.positions import Position
from crossfeed.model.schema import TableSchema
from crossfeed.sources.postgres.client.connection import ConnectionPool, translate_errors
from crossfeed.sources.postgres.client.transactions import fetch_flush_lsn, fetch_head_lsn
from crossfeed.sources.postgres.log.pgoutput import BEGIN, Messages
from crossfeed.sources.postgres.log.projection import Projection
from crossfeed.sources.postgres.log.slot_copy import SlotCopy
from crossfeed.sources.postgres.log.table_log import IndexedMessages, TableLog
from crossfeed.sources.postgres.reads.checksums import PostgresChecksums
from crossfeed.sources.postgres.reads.keyless import SnapshotChecksums
from crossfeed.sources.postgres.schema.catalog import fetch_catalog
from crossfeed.sources.postgres.values.decoding import RowDecoder
from crossfeed.sources.postgres.values.opaque_values import print_values
from crossfeed.sources.reads import SnapshotReplay

_RANGE_SIZE = 64 << 20
_FLUSH_POLL_INTERVAL_SECONDS = 0.05
# The copy is idle during the scan and the wait for capture. The timeout releases its WAL after a pause.
_IDLE_TIMEOUT_SQL = "SET idle_session_timeout = '1h'"


class KeylessReplay(SnapshotReplay):
    """The copy of the slot precedes the snapshot, and lasts until `close`."""

    def __init__(self, pool: ConnectionPool, table: TableSchema) -> None:
        self._pool = pool
        with pool.acquire() as connection:
            self._catalog = fetch_catalog(connection, [table.name]).catalog
        self._reader = SnapshotChecksums(pool, table, lambda: self._catalog)
        self._table = table
        self._copy: SlotCopy | TransientError
        try:
            with translate_errors(pool.context):
                self._copy = SlotCopy(pool, None)
                self._copy.connection.query(_IDLE_TIMEOUT_SQL)
        except ConfigError as error:  # There is no free slot, which only `read_corrections` needs.
            self._copy = TransientError(error.message, error.hint)

    def create_checksums(self) -> PostgresChecksums:
        return self._reader.create_checksums()

    def read_corrections(self, position: Position) -> Iterator[Changes]:
        types = self._catalog.resolve_column_types(self._table.name)
        decoder = RowDecoder(self._pool.context.label, self._table, types, self._print_values)
        table_log = TableLog(decoder, (), self._raise_gap)
        leaf_oids = {leaf.oid for leaf in self._catalog.tables[self._table.name].leaves}
        snapshot = self._reader.snapshot
        for messages in self._read_messages(position.offset):
            indexed = IndexedMessages.build(messages)
            transaction_indexes = np.cumsum(messages.kinds == BEGIN) - 1
            is_included = (messages.read_commit_lsns() < position.offset)[transaction_indexes]
            is_visible = snapshot.is_visible(snapshot.widen_xids(messages.read_xids()))[transaction_indexes]
            if any(oids & leaf_oids and not is_included[index] for index, oids in indexed.truncations):
                self._raise_gap("the table was truncated")
            if wire := table_log.extract_changes(
                indexed, leaf_oids, set(), self._catalog.types, lambda *_: None
            ):
                is_added = (wire.operations == Operation.UPSERT) == is_included[wire.message_indexes]
                operations = np.where(is_added, Operation.UPSERT, Operation.DELETE).astype(np.uint8)
                indexes = np.flatnonzero((is_included != is_visible)[wire.message_indexes])
                yield Changes(wire.decode(decoder).rows, operations).take(indexes)

    def close(self) -> None:
        if isinstance(self._copy, SlotCopy):
            self._copy.connection.close()

    def _read_messages(self, checkpoint_lsn: int) -> Iterator[Messages]:
        """Yield the log up to both `checkpoint_lsn` and the snapshot."""
        if not isinstance(copy := self._copy, SlotCopy):
            raise copy
        if copy.lsn > checkpoint_lsn:
            self._raise_gap("the replication slot is past capture's position")
        with self._pool.acquire() as connection:
            end_lsn = fetch_head_lsn(connection)
            while fetch_flush_lsn(connection) < end_lsn:
                time.sleep(_FLUSH_POLL_INTERVAL_SECONDS)
        while (lsn := copy.lsn) < end_lsn:
            with translate_errors(self._pool.context):
                parts = list(copy.read_range(lsn, min(lsn + _RANGE_SIZE, end_lsn), Projection((), set(), 0)))
            yield from (part.messages for part in parts if len(part.messages))

    def _print_values(self, values: pa.Array, type_oid: int) -> pa.Array:
        with self._pool.acquire() as connection:
            return print_values(connection, values, type_oid, self._catalog.types)

    def _raise_gap(self, cause: str) -> NoReturn:
        raise TransientError(f"{self._pool.context.label}: {cause}")
