"""A log made of polls, and a backfill that is exact against it.

A poll reports only net changes, so a chunk cannot simply be read from the live table: if a value goes from
A to B and back between two polls, a chunk may hold B while no poll ever reports the key. Therefore a chunk
keeps only the rows whose hash is in the index of the last poll. Indexed rows that it did not find are
marked stale, which makes the next poll report their keys whatever their state, and the chunk's
`high_offset` is that poll. Marks are not stored, so the caller must reach `high_offset` in this session.

A poll reads each table alone. After a change, `alignment` then shows whether their states have coexisted, and
reads again those that have changed meanwhile. If that fails, only the views that join such tables wait.
"""

import math
import threading
import time
from collections.abc import Generator, Iterable, Iterator
from contextlib import ExitStack
from dataclasses import dataclass, field
from functools import partial

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from crossfeed.config.sources import ClickHouseConfig
from crossfeed.model.changes import Changes
from crossfeed.model.errors import (
    ConfigError,
    CrossfeedError,
    DataError,
    InvalidKeyError,
    LogGapError,
    TransientError,
)
from crossfeed.model.positions import Checkpoint, LogOffset, Position
from crossfeed.model.schema import TableSchema
from crossfeed.sources.clickhouse.alignment import (
    MARKER_GRANT_HINT,
    MEMORY_JOIN_HINT,
    MEMORY_JOIN_PROBLEM,
    AlignmentQuery,
    list_unaligned_pairs,
)
from crossfeed.sources.clickhouse.catalog import fetch_catalog_table
from crossfeed.sources.clickhouse.checksums import PollChecksums
from crossfeed.sources.clickhouse.client import Client
from crossfeed.sources.clickhouse.diff import ConcurrentWriteError, TableDiff, TableReadError, find_members
from crossfeed.sources.clickhouse.queries import ROW_HASH, SLOT_COUNT, TableQueries
from crossfeed.sources.clickhouse.state import (
    IndexUpdate,
    RowIndex,
    decode_state,
    encode_snapshot,
    encode_updates,
)
from crossfeed.sources.context import ShardContext
from crossfeed.sources.log_batch import LogBatch, StateUpdate, list_pair_keys
from crossfeed.sources.reads import Chunk, limit_chunk_row_count
from crossfeed.sources.session import SessionRequest
from crossfeed.sources.warehouse import PollingSession, group_changes

# Replaying an update copies the index, so their number bounds the time to open a session.
_MAX_UPDATE_COUNT = 200
_MAX_ALIGNMENT_ATTEMPT_COUNT = 6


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
        pair_errors: By the key of a pair of tables, why their `indexes` may not have coexisted.
    """

    indexes: dict[str, RowIndex]
    stale_hashes: dict[str, NDArray[np.uint64]]
    hash_fingerprints: dict[str, str]
    updates: dict[str, IndexUpdate] = field(default_factory=dict)
    errors: dict[str, str] = field(default_factory=dict)
    pair_errors: dict[str, str] = field(default_factory=dict)


class ClickHouseSession(PollingSession):
    def __init__(self, context: ShardContext[ClickHouseConfig], request: SessionRequest) -> None:
        self._tables = request.tables
        self._chunk_row_count = request.chunk_row_count
        self._poll_interval = context.config.poll_interval_seconds
        self._next_poll_time = 0.0
        self._table_errors: dict[str, str] = {}
        self._aligned_digests: dict[str, int] = {}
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
        indexes, errors = poll.indexes, poll.errors | poll.pair_errors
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
        diffs = {}
        for table in self._tables:
            name, diff = table.name, self._create_diff(table, poll)
            has_stale_hashes = poll.stale_hashes.pop(name, None) is not None
            if error := (yield from _apply_diff(name, diff, diff.read_changes(), poll)):
                if has_stale_hashes:  # A chunk waits for this poll to report its keys.
                    raise TransientError(error.message, error.hint)
                if isinstance(error, TableReadError) and len(self._tables) == 1:
                    raise error  # No other table needs this session, and a new one starts with backoff.
                poll.errors[name] = str(error)
            else:
                diffs[name] = diff
        memory_pairs = list_pair_keys(name for name, diff in diffs.items() if diff.catalog_table.is_memory)
        if list_pair_keys(diffs) - memory_pairs and _get_digests(poll, diffs) != self._aligned_digests:
            unaligned_pairs, problem = yield from self._align_tables(diffs, memory_pairs, poll)
            poll.pair_errors = dict.fromkeys(sorted(unaligned_pairs), str(problem))
            self._aligned_digests = {} if unaligned_pairs else _get_digests(poll, diffs)
        problem = DataError(f"{self._client.label}: {MEMORY_JOIN_PROBLEM}", MEMORY_JOIN_HINT)
        poll.pair_errors |= dict.fromkeys(sorted(memory_pairs), str(problem))

    def _align_tables(
        self, diffs: dict[str, TableDiff], ignored_pairs: set[str], poll: _Poll
    ) -> Generator[tuple[str, Changes], None, tuple[set[str], CrossfeedError]]:
        """Yield further changes of the tables in `diffs`. Return the pairs that stay unaligned, and why."""
        changing_names: set[str] = set()
        for _ in range(_MAX_ALIGNMENT_ATTEMPT_COUNT):
            diffs = diffs | {
                t.name: self._create_diff(t, poll) for t in self._tables if t.name in changing_names
            }
            query, failed_names = AlignmentQuery(diffs, changing_names), set()
            with ExitStack() as resources:
                try:
                    result = resources.enter_context(self._client.spool_result(query.build_query()))
                except (ConfigError, TransientError) as error:  # Views of one table need no such query.
                    hint = MARKER_GRANT_HINT if isinstance(error, ConfigError) else error.hint
                    return list_pair_keys(diffs), TransientError(error.message, hint)
                for name in sorted(changing_names):
                    changes = diffs[name].apply_result(partial(query.select_diff_batches, result, name))
                    if (yield from _apply_diff(name, diffs[name], changes, poll)):
                        failed_names.add(name)
                digests = _get_digests(poll, diffs.keys() - failed_names)
                observed_names, constant_names = query.compare_states(result, digests)
            unaligned_pairs = list_unaligned_pairs(diffs, observed_names, constant_names) - ignored_pairs
            if not unaligned_pairs:
                break
            changing_names |= diffs.keys() - observed_names
        return unaligned_pairs, TransientError(
            f"{self._client.label}: tables of this view changed during every read, so their states may not "
            "have coexisted",
            "Insert in larger batches, use MergeTree engines, or declare the tables in separate sources.",
        )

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


def _apply_diff(
    name: str, diff: TableDiff, changes: Iterator[Changes], poll: _Poll
) -> Generator[tuple[str, Changes], None, CrossfeedError | None]:
    """Yield the `changes` of `diff` in the table `name` and update `poll`, or return why there are none."""
    try:
        for part in changes:
            yield name, part
    except (
        InvalidKeyError,
        ConcurrentWriteError,
        TableReadError,
    ) as error:  # They precede the table's first change.
        return error
    if update := diff.update:
        if earlier := poll.updates.get(name):  # A stored update has one step for each table.
            update = earlier.combine_with(update, poll.indexes[name].entries.num_rows)
        poll.updates[name] = update
    poll.indexes[name] = diff.index
    poll.hash_fingerprints[name] = diff.hash_fingerprint
    return None


def _get_digests(poll: _Poll, names: Iterable[str]) -> dict[str, int]:
    return {name: poll.indexes[name].digest for name in names}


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
