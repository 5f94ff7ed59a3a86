"""A keyless table at a checkpoint of capture, for a process that has no session.

A snapshot has no LSN, and capture's segments have no xids. So a temporary copy of the slot decodes the log
again up to a checkpoint after the snapshot, and gives the transactions that the snapshot lacks.
"""

from collections.abc import Iterator
from typing import NoReturn

import numpy as np
import pyarrow as pa

from crossfeed.model.changes import Changes
from crossfeed.model.errors import TransientError
from crossfeed.model.positions import Position
from crossfeed.model.schema import TableSchema
from crossfeed.sources.base import SnapshotReplay
from crossfeed.sources.postgres.client.connection import ConnectionPool, translate_errors
from crossfeed.sources.postgres.log.pgoutput import BEGIN, Messages
from crossfeed.sources.postgres.log.projection import Projection
from crossfeed.sources.postgres.log.slot_copy import SlotCopy
from crossfeed.sources.postgres.log.table_log import IndexedMessages, TableLog
from crossfeed.sources.postgres.reads.checksums import PostgresChecksums
from crossfeed.sources.postgres.reads.keyless import SnapshotChecksums
from crossfeed.sources.postgres.schema.catalog import fetch_catalog
from crossfeed.sources.postgres.values.decoding import RowDecoder
from crossfeed.sources.postgres.values.opaque_values import print_values

_RANGE_SIZE = 64 << 20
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
        with translate_errors(pool.context):
            self._copy = SlotCopy(pool, None)
            self._copy.connection.query(_IDLE_TIMEOUT_SQL)

    def create_checksums(self) -> PostgresChecksums:
        return self._reader.create_checksums()

    def read_later_changes(self, position: Position) -> Iterator[Changes]:
        types = self._catalog.resolve_column_types(self._table.name)
        decoder = RowDecoder(self._pool.context.label, self._table, types, self._print_values)
        table_log = TableLog(decoder, (), self._raise_gap)
        leaf_oids = {leaf.oid for leaf in self._catalog.tables[self._table.name].leaves}
        snapshot = self._reader.snapshot
        for messages in self._read_messages(position.offset):
            indexed = IndexedMessages.build(messages)
            if wire := table_log.extract_changes(
                indexed, leaf_oids, set(), self._catalog.types, lambda *_: None
            ):
                is_later = ~snapshot.is_visible(snapshot.widen_xids(messages.read_xids()))
                is_later &= messages.read_commit_lsns() < position.offset
                transaction_indexes = np.cumsum(messages.kinds == BEGIN)[wire.message_indexes] - 1
                yield wire.decode(decoder).take(np.flatnonzero(is_later[transaction_indexes]))

    def close(self) -> None:
        self._copy.connection.close()

    def _read_messages(self, end_lsn: int) -> Iterator[Messages]:
        while (lsn := self._copy.lsn) < end_lsn:
            with translate_errors(self._pool.context):
                parts = self._copy.read_range(lsn, min(lsn + _RANGE_SIZE, end_lsn), Projection((), set(), 0))
            yield from (part.messages for part in parts if len(part.messages))

    def _print_values(self, values: pa.Array, type_oid: int) -> pa.Array:
        with self._pool.acquire() as connection:
            return print_values(connection, values, type_oid, self._catalog.types)

    def _raise_gap(self, cause: str) -> NoReturn:
        raise TransientError(f"{self._pool.context.label}: {cause}")
