"""Recovery of unchanged TOAST values for rows whose key changes during backfill.

The log omits a large value that an update does not change. If the update changes the key, a consumer takes
the value from the old key's row. During backfill that row may be in no chunk, or may be a later row.

Reading the row by its new key does not converge, because a busy row has moved again by then. Instead:

1. While chunks are being read, the row of each such `MOVE` is recorded as inexact. The record follows the
   row through later moves, and ends when the log deletes the row or writes all of its columns.
2. Once the log has passed every chunk, all other rows are exact, so no further row becomes inexact. A
   snapshot is then taken and held. It includes every transaction read so far.
3. A change that is visible in the snapshot updates the record's key in that snapshot. Any other change adds
   its values to the record. Row locks make the visible changes a prefix of the row's changes.
4. When the log has passed the snapshot, each row is read from the snapshot. With the record's values
   applied, it is the row at the log's position, and it is emitted as a complete upsert.

The log's own changes are not modified, and the upserts have no effect on a consumer that is already exact.
The records' keys are stored with each checkpoint. A new session starts again at step 1.
"""

import threading
from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.model.changes import Changes, Operation
from crossfeed.model.errors import DataError
from crossfeed.sources.postgres.client.connection import Connection, ConnectionPool
from crossfeed.sources.postgres.client.names import quote_table_name
from crossfeed.sources.postgres.client.transactions import Snapshot, emit_barrier, fetch_snapshot
from crossfeed.sources.postgres.log.table_log import WireChanges
from crossfeed.sources.postgres.schema.catalog import Catalog
from crossfeed.sources.postgres.schema.table_identity import check_snapshot_files, lock_table
from crossfeed.sources.postgres.values.decoding import Fields, RowDecoder
from crossfeed.sources.postgres.values.kernels import UNCHANGED, Integers
from crossfeed.sources.postgres.values.types import find_base_type

Key = tuple[bytes | None, ...]
"""A primary key in the binary wire format."""
_Row = dict[str, bytes | None]

_KEYS_PER_LOOKUP = 500


@dataclass(frozen=True)
class _Record:
    snapshot_key: Key
    later_values: _Row = field(default_factory=dict)


@dataclass(frozen=True)
class _HeldSnapshot:
    connection: Connection
    snapshot: Snapshot
    high_lsn: int


class MovedRows:
    """The inexact rows of one table that is being backfilled."""

    def __init__(self, decoder: RowDecoder, keys: Sequence[Key]) -> None:
        self._decoder = decoder
        self._records = {key: _Record(key) for key in keys}
        self._has_passed_chunks = False
        self._held: _HeldSnapshot | None = None
        self._resources = ExitStack()
        self._lock = threading.Lock()  # Keeps `close` from freeing a connection that is in use.

    def list_keys(self) -> list[Key]:
        return list(self._records)

    def track_changes(self, changes: WireChanges, xids: Integers) -> None:
        """Apply `changes` to the records. `xids` has each change's 32-bit transaction id."""
        if changes.truncate:
            self._records.clear()
        is_partial = np.any([fields.lengths == UNCHANGED for fields in changes.columns.values()], axis=0)
        is_partial_move = is_partial & (changes.operations == Operation.MOVE)
        if not self._records and (self._has_passed_chunks or not is_partial_move.any()):
            return
        is_visible = np.ones(len(xids), np.bool_)
        if self._held:
            is_visible = self._held.snapshot.is_visible(self._held.snapshot.widen_xids(xids))
        for index in self._find_candidates(changes, is_partial_move):
            old_key = tuple(fields.get_value(index) for fields in changes.old_keys.values())
            record = self._records.pop(old_key, None)
            key = tuple(changes.columns[name].get_value(index) for name in changes.old_keys)
            if record and is_partial[index] and not is_visible[index]:
                for name, fields in changes.columns.items():
                    if fields.lengths[index] != UNCHANGED:
                        record.later_values[name] = fields.get_value(index)
                self._records[key] = record
            elif (record and is_partial[index]) or (is_partial_move[index] and not self._has_passed_chunks):
                self._records[key] = _Record(key)

    def try_end_backfill(self, pool: ConnectionPool) -> bool:
        """Return whether all rows are exact. If not, take the snapshot."""
        self._has_passed_chunks = True
        if self._records and self._held is None:
            with self._lock:
                connection = self._resources.enter_context(pool.acquire())
                connection.query("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
                snapshot = fetch_snapshot(connection)
                with pool.acquire_reserved() as other_connection:
                    self._held = _HeldSnapshot(connection, snapshot, emit_barrier(other_connection))
        return not self._records

    def complete_rows(self, lsn: int, catalog: Catalog) -> Changes | None:
        """Return the upserts that make the rows exact at `lsn`, if it is past the snapshot."""
        if self._held is None or (self._records and lsn < self._held.high_lsn):
            return None
        records, self._records = list(self._records.values()), {}
        keys = [record.snapshot_key for record in records]
        with self._lock:
            snapshot_rows = self._read_snapshot_rows(self._held.connection, catalog, keys) if keys else {}
            self._release_snapshot(self._held.connection)
        if not records:
            return None
        schema = self._decoder.table
        if snapshot_rows.keys() != set(keys):
            raise DataError(f"{self._decoder.label}: table {schema.name!r} lacks a row that its log has")
        rows = [snapshot_rows[record.snapshot_key] | record.later_values for record in records]
        columns = {name: Fields.from_values([row[name] for row in rows]) for name in schema.value_names}
        return Changes.from_rows(self._decoder.decode(columns))

    def close(self) -> None:
        """Return the snapshot's connection to its pool, which must be closed."""
        with self._lock:
            self._resources.close()

    def _release_snapshot(self, connection: Connection) -> None:
        connection.query("COMMIT")
        self._held = None
        self._resources.close()

    def _find_candidates(self, changes: WireChanges, is_partial_move: np.ndarray) -> list[int]:
        """Return a superset of the indexes of the changes that create or affect a record."""
        is_recorded = np.ones(len(is_partial_move), np.bool_)
        for key_index, (name, old_fields) in enumerate(changes.old_keys.items()):
            recorded = pa.array([key[key_index] for key in self._records], pa.large_binary())
            moved = changes.columns[name].gather_binary().filter(is_partial_move)
            matches = pc.is_in(old_fields.gather_binary(), pa.concat_arrays([recorded, moved]))
            is_recorded &= matches.to_numpy(zero_copy_only=False)
        return np.flatnonzero(is_recorded | is_partial_move).tolist()

    def _read_snapshot_rows(
        self, connection: Connection, catalog: Catalog, keys: list[Key]
    ) -> dict[Key, _Row]:
        rows: dict[Key, _Row] = {}
        with lock_table(connection, catalog, self._decoder.table):
            check_snapshot_files(connection, catalog, self._decoder.table.name)
            for start in range(0, len(keys), _KEYS_PER_LOOKUP):
                rows |= self._look_up_rows(connection, catalog, keys[start : start + _KEYS_PER_LOOKUP])
        return rows

    def _look_up_rows(self, connection: Connection, catalog: Catalog, keys: list[Key]) -> dict[Key, _Row]:
        schema = self._decoder.table
        columns = catalog.tables[schema.name].columns
        names, key_count = schema.value_names, len(schema.primary_key)
        placeholders = ", ".join(
            "(" + ", ".join(f"${row * key_count + column + 1}" for column in range(key_count)) + ")"
            for row in range(len(keys))
        )
        results = connection.query_binary(
            f"SELECT {self._decoder.format_select_list()} FROM {quote_table_name(schema.name)} "
            f"WHERE ({catalog.format_key(schema)}) IN (VALUES {placeholders})",
            [value for key in keys for value in key],
            [find_base_type(columns[name].type_oid, catalog.types).oid for name in schema.primary_key]
            * len(keys),
        )
        rows = (dict(zip(names, values, strict=True)) for values in results)
        return {tuple(row[name] for name in schema.primary_key): row for row in rows}
