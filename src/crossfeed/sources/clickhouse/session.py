"""A log made of polls, and a backfill that is exact against it.

A poll reports only net changes, so a chunk cannot simply be read from the live table: if a value goes from
A to B and back between two polls, a chunk may hold B while no poll ever reports the key. Therefore a chunk
keeps only the rows whose hash is in the index of the last poll. Indexed rows that it did not find are
marked stale, which makes the next poll report their keys whatever their state, and the chunk's
`high_offset` is that poll. Marks are not stored, so the caller must reach `high_offset` in this session.

The server has no snapshot of several tables. A table that is equal in two reads is taken to have had those
rows in between, so the states coexisted if all other tables were read, unchanged, after the last change.
Tables that change during every pass never allow that. `combined_diff` then puts their two reads within
milliseconds. If that fails too, or an engine has no snapshots, only the views that join such tables wait.
"""

import math
import threading
import time
from collections.abc import Generator, Iterator
from dataclasses import dataclass, field
from functools import partial

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from crossfeed.config.sources import ClickHouseConfig
from crossfeed.model.changes import Changes
from crossfeed.model.errors import DataError, InvalidKeyError, LogGapError, TransientError
from crossfeed.model.positions import Checkpoint, LogOffset, Position
from crossfeed.model.schema import TableSchema
from crossfeed.sources.base import (
    Chunk,
    LogBatch,
    SessionRequest,
    ShardContext,
    StateUpdate,
    limit_chunk_row_count,
    list_pair_keys,
)
from crossfeed.sources.clickhouse.catalog import fetch_catalog_table
from crossfeed.sources.clickhouse.checksums import PollChecksums
from crossfeed.sources.clickhouse.client import Client
from crossfeed.sources.clickhouse.combined_diff import (
    build_combined_query,
    is_at_common_moment,
    select_batches,
)
from crossfeed.sources.clickhouse.diff import ConcurrentWriteError, TableDiff, find_members
from crossfeed.sources.clickhouse.queries import ROW_HASH, SLOT_COUNT, TableQueries
from crossfeed.sources.clickhouse.state import (
    IndexUpdate,
    RowIndex,
    decode_state,
    encode_snapshot,
    encode_updates,
)
from crossfeed.sources.warehouse import PollingSession, group_changes

# Replaying an update copies the index, so their number bounds the time to open a session.
_MAX_UPDATE_COUNT = 200
_SEPARATE_PASS_COUNT = 2
_MAX_PASS_COUNT = 5

_ReadStep = Generator[tuple[str, Changes], None, bool]


class _ResumeToken(msgspec.Struct, frozen=True):
    digests: dict[str, int]
    format_version: int = 1
    hash_fingerprints: dict[str, str] = msgspec.field(default_factory=dict)


class _ChunkDescriptor(msgspec.Struct, frozen=True):
    start_slot: int
    stop_slot: int
    format_version: int = 1


@dataclass
class _Poll:
    """The state of an unfinished poll, by table name.

    Attributes:
        hash_fingerprints: The `TableQueries.hash_fingerprint` of each of `indexes`, where it is known.
        aligned_names: The tables whose `indexes` are known to have coexisted.
        combinable_names: The tables that have changed, and whose engines have snapshots.
    """

    indexes: dict[str, RowIndex]
    stale_hashes: dict[str, NDArray[np.uint64]]
    hash_fingerprints: dict[str, str]
    updates: dict[str, IndexUpdate] = field(default_factory=dict)
    errors: dict[str, str] = field(default_factory=dict)
    aligned_names: set[str] = field(default_factory=set)
    combinable_names: set[str] = field(default_factory=set)


class ClickHouseSession(PollingSession):
    def __init__(self, context: ShardContext[ClickHouseConfig], request: SessionRequest) -> None:
        self._tables = request.tables
        self._chunk_row_count = request.chunk_row_count
        self._poll_interval = context.config.poll_interval_seconds
        self._next_poll_time = 0.0
        self._table_errors: dict[str, str] = {}
        self._checkpoint = request.checkpoint or Checkpoint(Position(request.first_generation, 0))
        self._generation, self._started_poll_number = self._checkpoint.position.log_offset
        stored_indexes, fingerprints = _restore_indexes(context.label, request)
        self._indexes = {
            table.name: index
            for table in request.tables
            if table.name in stored_indexes and (index := stored_indexes[table.name].conform_to(table))
        }
        self._hash_fingerprints = {name: item for name, item in fingerprints.items() if name in self._indexes}
        is_state_current = stored_indexes.keys() == self._indexes.keys() == {t.name for t in request.tables}
        is_state_current &= all(
            index.entries.schema == stored_indexes[name].entries.schema
            for name, index in self._indexes.items()
        )
        self._state_sizes = [len(data) for data in request.state] if is_state_current else []
        self._stale_hashes: dict[str, NDArray[np.uint64]] = {}
        # Guards `_checkpoint`, `_indexes`, `_stale_hashes` and `_started_poll_number`.
        self._lock = threading.Lock()
        self._client = Client(context, request.database_id)

    def run_poll(self, duration: float) -> Generator[LogBatch, None, None]:
        delay = self._next_poll_time - time.monotonic()
        time.sleep(max(0.0, min(delay, duration)))
        if delay > duration:
            yield LogBatch({}, self._checkpoint, table_errors=self._table_errors)
            return
        with self._lock:
            self._started_poll_number += 1
            stale_hashes, self._stale_hashes = self._stale_hashes, {}
        poll = _Poll(dict(self._indexes), stale_hashes, dict(self._hash_fingerprints))
        changes = yield from group_changes(self._read_changes(poll))
        indexes, errors = poll.indexes, poll.errors | _build_join_errors(self._client.label, poll)
        if indexes.keys() != self._indexes.keys():
            self._state_sizes = []
        digests = {name: index.digest for name, index in indexes.items()}
        text = f"{self._started_poll_number}:{sum(digests.values()) % 2**64:016x}"
        position = Position(self._generation, self._started_poll_number, text)
        self._hash_fingerprints = poll.hash_fingerprints
        token = _ResumeToken(digests, hash_fingerprints=poll.hash_fingerprints)
        with self._lock:
            self._indexes = indexes
            self._checkpoint = Checkpoint(position, msgspec.msgpack.encode(token))
        self._next_poll_time = time.monotonic() + self._poll_interval
        self._table_errors = errors
        yield LogBatch(changes, self._checkpoint, self._build_state_update(poll.updates), table_errors=errors)

    def fetch_head(self) -> LogOffset:
        with self._lock:
            return (self._generation, self._started_poll_number + 1)

    def plan_backfill(self, table: TableSchema, start: Checkpoint) -> list[bytes]:
        row_count = self._indexes[table.name].entries.num_rows
        chunk_count = max(1, math.ceil(row_count / self._choose_chunk_row_count(table)))
        width = math.ceil(SLOT_COUNT / chunk_count)
        chunks = (
            _ChunkDescriptor(slot, min(slot + width, SLOT_COUNT)) for slot in range(0, SLOT_COUNT, width)
        )
        return [msgspec.msgpack.encode(chunk) for chunk in chunks]

    def read_chunk(self, table: TableSchema, descriptor: bytes) -> Chunk:
        chunk = msgspec.msgpack.decode(descriptor, type=_ChunkDescriptor)
        return self._read_slots(table, np.arange(chunk.start_slot, chunk.stop_slot))

    def create_checksums(self, table: TableSchema, start: Checkpoint) -> PollChecksums | None:
        if not any((other.name, other.columns) == (table.name, table.columns) for other in self._tables):
            return None  # The index's hashes cover more columns than `table` has.
        index = self._indexes[table.name]
        width = max(1, SLOT_COUNT * self._choose_chunk_row_count(table) // max(index.entries.num_rows, 1))

        def read_slots(slots: NDArray[np.int64]) -> Iterator[pa.Table]:
            for first in range(0, len(slots), width):
                yield self._read_slots(table, slots[first : first + width]).rows

        return PollChecksums(self._client, table, index, read_slots)

    def close(self) -> None:
        super().close()
        self._client.close()

    def _choose_chunk_row_count(self, table: TableSchema) -> int:
        catalog_table = fetch_catalog_table(self._client, table.name)
        catalog_table.check_columns(table, DataError)
        result = self._client.fetch_table(TableQueries(catalog_table, table).build_row_size_query())
        return limit_chunk_row_count(self._chunk_row_count, result[0][0].as_py())

    def _read_slots(self, table: TableSchema, slots: NDArray[np.int64]) -> Chunk:
        catalog_table = fetch_catalog_table(self._client, table.name)
        catalog_table.check_columns(table, DataError)
        # Hashes cover the session's columns, of which `table` may have only some.
        queries = TableQueries(catalog_table, next(t for t in self._tables if t.name == table.name))
        result = self._client.fetch_table(queries.build_chunk_query(slots))
        row_hashes, row_indexes = np.unique(result[ROW_HASH].to_numpy(), return_index=True)
        with self._lock:
            index, high_offset = self._indexes[table.name], self._checkpoint.position.log_offset
            indexed = index.row_hashes[np.isin(index.slots, slots)]
            missing = indexed[~find_members(indexed, row_hashes)]
            if len(missing):
                self._stale_hashes[table.name] = np.union1d(
                    self._stale_hashes.get(table.name, missing), missing
                )
                high_offset = (self._generation, self._started_poll_number + 1)
        rows = result.take(row_indexes[find_members(row_hashes, indexed)])
        return Chunk(queries.decode_rows(rows, table), high_offset)

    def _read_changes(self, poll: _Poll) -> Iterator[tuple[str, Changes]]:
        """Read the tables in a cycle, until all of their states have coexisted."""
        for pass_index in range(_MAX_PASS_COUNT):
            groups = [[table] for table in self._tables]
            if pass_index >= _SEPARATE_PASS_COUNT:
                # The first table of a combined diff may change at any rate.
                tables = sorted(
                    self._tables, key=lambda t: (t.name not in poll.updates, t.name in poll.aligned_names)
                )
                groups = [[table for table in tables if table.name in poll.combinable_names]]
                groups += [[table] for table in tables if table.name not in poll.combinable_names]
            for group in filter(None, groups):
                yield from self._read_group(group, poll)
                if len(poll.aligned_names) == len(self._tables):
                    return

    def _read_group(self, tables: list[TableSchema], poll: _Poll) -> Iterator[tuple[str, Changes]]:
        """Yield the changes of `tables` since `poll.indexes`, and update `poll`."""
        names, diffs = [table.name for table in tables], [self._create_diff(table, poll) for table in tables]
        aligned_names, has_changed = set(names), False
        if len(tables) == 1:
            has_changed = yield from _apply_diff(names[0], diffs[0], diffs[0].read_changes(), poll)
        else:
            with self._client.spool_result(build_combined_query(diffs)) as result:
                for index, (name, diff) in enumerate(zip(names, diffs, strict=True)):
                    changes = diff.apply_result(partial(select_batches, result, index, diff.result_names))
                    has_changed |= yield from _apply_diff(name, diff, changes, poll)
                    if name not in poll.errors and not is_at_common_moment(result, diffs, index):
                        aligned_names.remove(name)
        poll.aligned_names = aligned_names if has_changed else poll.aligned_names.union(names)

    def _create_diff(self, table: TableSchema, poll: _Poll) -> TableDiff:
        stale = poll.stale_hashes.get(table.name, np.empty(0, np.uint64))
        fingerprint = poll.hash_fingerprints.get(table.name)
        return TableDiff(self._client, table, poll.indexes.get(table.name), stale, fingerprint)

    def _build_state_update(self, updates: dict[str, IndexUpdate]) -> StateUpdate | None:
        if self._state_sizes:
            if not updates:
                return None
            data = encode_updates(updates)
            self._state_sizes.append(len(data))
            snapshot_size, *update_sizes = self._state_sizes
            if sum(update_sizes) <= snapshot_size and len(update_sizes) <= _MAX_UPDATE_COUNT:
                return StateUpdate(data, is_snapshot=False)
        data = encode_snapshot(self._indexes)
        self._state_sizes = [len(data)]
        return StateUpdate(data, is_snapshot=True)


def _apply_diff(name: str, diff: TableDiff, changes: Iterator[Changes], poll: _Poll) -> _ReadStep:
    """Yield the `changes` of `diff` in the table `name`, and update `poll`. Return whether it changed."""
    has_stale_hashes = poll.stale_hashes.pop(name, None) is not None
    try:
        for part in changes:
            yield name, part
    except (InvalidKeyError, ConcurrentWriteError) as error:  # They precede the table's first change.
        if has_stale_hashes:  # A chunk waits for this poll to report its keys.
            raise TransientError(error.message, error.hint) from None
        poll.errors[name] = str(error)
        return False
    poll.errors.pop(name, None)
    if update := diff.update:
        if earlier := poll.updates.get(name):  # A stored update has one step for each table.
            update = earlier.combine_with(update, poll.indexes[name].entries.num_rows)
        poll.updates[name] = update
        if diff.catalog_table.is_merge_tree or diff.catalog_table.engine == "Memory":
            poll.combinable_names.add(name)
    poll.indexes[name] = diff.index
    poll.hash_fingerprints[name] = diff.hash_fingerprint
    return diff.update is not None


def _build_join_errors(label: str, poll: _Poll) -> dict[str, str]:
    """Return the `LogBatch.table_errors` of the pairs of tables whose states may not have coexisted."""
    constant_names = poll.aligned_names - poll.updates.keys()
    keys = list_pair_keys(poll.indexes.keys() - constant_names) - list_pair_keys(poll.aligned_names)
    message = (
        f"{label}: tables of this view changed during every read, so their states may not have coexisted"
        "\nHint: Insert in larger batches, avoid the Log engines, or declare the tables in separate sources."
    )
    return dict.fromkeys(sorted(keys), message)


def _restore_indexes(label: str, request: SessionRequest) -> tuple[dict[str, RowIndex], dict[str, str]]:
    """Return the stored indexes and their hash fingerprints, by table name."""
    if request.checkpoint is None:
        return {}, {}
    indexes = decode_state(request.state)
    token = msgspec.msgpack.decode(request.checkpoint.resume_token, type=_ResumeToken)
    if {name: index.digest for name, index in indexes.items()} != token.digests:
        raise LogGapError(
            f"{label}: the stored row hashes do not match position {request.checkpoint.position.text}"
        )
    return indexes, token.hash_fingerprints
