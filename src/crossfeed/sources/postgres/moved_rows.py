"""Recovery of unchanged TOAST values for rows whose key changes during backfill.

The log omits a large value that an update does not change. If the update changes the key, a consumer takes
the value from the old key's row. During backfill that row may be in no chunk, or may be a later row.

Reading the value by its new key does not converge, because a busy row has moved again by then. Instead:

1. While chunks are being read, such a `MOVE` writes NULL, and the value is recorded as missing. The record
   follows the row through later moves, and ends when the log overwrites the value or deletes the row.
2. Once the log has passed every chunk, all other values are exact, so no further value goes missing. A
   snapshot is then taken and held. It includes every transaction read so far.
3. Each record also follows the row's key in that snapshot, by applying only the moves that are visible in
   it. Row locks make those a prefix of the row's moves. The key is final when the log passes the snapshot.
4. The values are read from the snapshot, and written to the rows' current keys. No transaction has changed
   them since step 1, so they are exact.

The records are stored with each checkpoint. A new session starts again at step 1.
"""

from contextlib import ExitStack
from dataclasses import dataclass

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.model.changes import Changes, Operation
from crossfeed.model.errors import DataError
from crossfeed.model.types import quote_identifier
from crossfeed.sources.postgres import kernels
from crossfeed.sources.postgres.catalog import CatalogTable
from crossfeed.sources.postgres.connection import Connection, ConnectionPool
from crossfeed.sources.postgres.decoding import Fields, RowDecoder
from crossfeed.sources.postgres.kernels import Integers
from crossfeed.sources.postgres.names import quote_table_name
from crossfeed.sources.postgres.table_log import WireChanges
from crossfeed.sources.postgres.transactions import Snapshot, fetch_head_lsn, fetch_snapshot

Key = tuple[bytes, ...]
"""A primary key in the binary wire format."""

_KEYS_PER_LOOKUP = 500


class IncompleteRow(msgspec.Struct, frozen=True):
    """The row that now has `key` lacks the values of `columns`."""

    key: Key
    columns: frozenset[str]
    snapshot_key: Key


@dataclass(frozen=True)
class _HeldSnapshot:
    connection: Connection
    snapshot: Snapshot
    high_lsn: int


class MovedRows:
    """The incomplete rows of one table that is being backfilled."""

    def __init__(self, decoder: RowDecoder, rows: list[IncompleteRow]) -> None:
        self.rows = {row.key: row for row in rows}
        self.has_passed_chunks = False
        self._decoder = decoder
        self._held: _HeldSnapshot | None = None
        self._resources = ExitStack()

    def track_changes(self, changes: WireChanges, xids: Integers) -> None:
        """Update the records, and set newly missing values to NULL in `changes`. `xids` is per change."""
        if changes.truncate:
            self.rows.clear()
        is_visible = np.ones(len(xids), np.bool_)
        if self._held:
            is_visible = self._held.snapshot.is_visible(self._held.snapshot.widen_xids(xids))
        for index in self._find_relevant_changes(changes):
            key = tuple(changes.columns[name].get_value(index) for name in changes.old_keys)
            record = self.rows.pop(
                tuple(fields.get_value(index) for fields in changes.old_keys.values()), None
            )
            missing = {
                name for name, fields in changes.columns.items() if fields.lengths[index] == kernels.UNCHANGED
            }
            if changes.operations[index] == Operation.MOVE and not self.has_passed_chunks:
                for name in missing:
                    changes.columns[name].lengths[index] = kernels.NULL
            else:
                missing &= record.columns if record else set()
            if missing:
                snapshot_key = record.snapshot_key if record and not is_visible[index] else key
                self.rows[key] = IncompleteRow(key, frozenset(missing), snapshot_key)

    def hold_snapshot(self, pool: ConnectionPool, invisible_xids: list[int]) -> None:
        """Take the snapshot, unless one is held or a transaction that has been read is still invisible."""
        if self._held:
            return
        connection = self._resources.enter_context(pool.acquire())
        connection.query("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
        snapshot = fetch_snapshot(connection)
        if not snapshot.is_visible(invisible_xids).all():
            self._release_snapshot(connection)
            return
        with pool.acquire() as head_connection:
            self._held = _HeldSnapshot(connection, snapshot, fetch_head_lsn(head_connection))
        self.rows = {key: IncompleteRow(key, row.columns, key) for key, row in self.rows.items()}

    def complete_rows(self, lsn: int, table: CatalogTable) -> Changes | None:
        """Return the changes that write the missing values, if the log at `lsn` has passed the snapshot."""
        if self._held is None or (self.rows and lsn < self._held.high_lsn):
            return None
        records, schema = list(self.rows.values()), self._decoder.table
        values: dict[Key, dict[str, bytes | None]] = {}
        for start in range(0, len(records), _KEYS_PER_LOOKUP):
            values |= self._look_up_rows(
                self._held.connection, table, records[start : start + _KEYS_PER_LOOKUP]
            )
        self._release_snapshot(self._held.connection)
        self.rows = {}
        if not records:
            return None
        if any(record.snapshot_key not in values for record in records):
            raise DataError(
                f"{self._decoder.label}: a row in the log of table {schema.name!r} is not in the table"
            )
        rows = [
            values[record.snapshot_key] | dict(zip(schema.primary_key, record.key, strict=True))
            for record in records
        ]
        columns = {
            column.name: Fields.from_values([row.get(column.name) for row in rows])
            for column in schema.columns
        }
        unchanged = {
            name: np.array([name not in record.columns for record in records])
            for name in columns
            if name not in schema.primary_key
        }
        operations = np.full(len(records), Operation.UPSERT, np.uint8)
        return Changes(
            self._decoder.decode(columns), operations, {n: m for n, m in unchanged.items() if m.any()}
        )

    def close(self) -> None:
        """Return the snapshot's connection to its pool, which must be closed."""
        self._resources.close()

    def _release_snapshot(self, connection: Connection) -> None:
        connection.query("COMMIT")
        self._held = None
        self._resources.close()

    def _find_relevant_changes(self, changes: WireChanges) -> list[int]:
        """Return a superset of the indexes of the changes that create or affect a record."""
        has_unchanged = np.any(
            [fields.lengths == kernels.UNCHANGED for fields in changes.columns.values()], axis=0
        )
        is_partial_move = has_unchanged & (changes.operations == Operation.MOVE)
        if not self.rows and (self.has_passed_chunks or not is_partial_move.any()):
            return []
        is_recorded = np.ones(len(is_partial_move), np.bool_)
        for key_index, (name, old_fields) in enumerate(changes.old_keys.items()):
            recorded = pa.array([key[key_index] for key in self.rows], pa.large_binary())
            moved = changes.columns[name].gather_binary(pa.large_binary()).filter(is_partial_move)
            matches = pc.is_in(
                old_fields.gather_binary(pa.large_binary()), pa.concat_arrays([recorded, moved])
            )
            is_recorded &= matches.to_numpy(zero_copy_only=False)
        return np.flatnonzero(is_recorded | is_partial_move).tolist()

    def _look_up_rows(
        self, connection: Connection, table: CatalogTable, records: list[IncompleteRow]
    ) -> dict[Key, dict[str, bytes | None]]:
        schema = self._decoder.table
        key_count = len(schema.primary_key)
        missing_names = [
            c.name for c in schema.columns if any(c.name in record.columns for record in records)
        ]
        names = [*schema.primary_key, *missing_names]
        placeholders = ", ".join(
            "(" + ", ".join(f"${row * key_count + column + 1}" for column in range(key_count)) + ")"
            for row in range(len(records))
        )
        rows = connection.query_binary(
            f"SELECT {', '.join(map(quote_identifier, names))} FROM {quote_table_name(schema.name)} "
            f"WHERE ({', '.join(map(quote_identifier, schema.primary_key))}) IN (VALUES {placeholders})",
            [value for record in records for value in record.snapshot_key],
            [table.columns[name].type_oid for name in schema.primary_key] * len(records),
        )
        return {
            tuple(value or b"" for value in row[:key_count]): dict(zip(names, row, strict=True))
            for row in rows
        }
