"""A capture session: the difference between consecutive exact states of the table copies.

A change is the complete row at a checkpoint, so it is a blind write whatever commands produced it. A full
resync needs no separate path: it starts a scan, and the next difference spans the gap.

Backfill chunks come from the copies at a checkpoint, never from between two. A value that changes and
changes back between checkpoints is in no difference, so nothing would correct a chunk that had seen it.
"""

import contextlib
import itertools
import math
import threading
import zlib
from collections import deque
from collections.abc import Collection, Iterator

import msgspec
import numpy as np

from crossfeed.config.sources import ValkeyConfig
from crossfeed.model.changes import Changes, Operation
from crossfeed.model.errors import DataError, LogGapError
from crossfeed.model.positions import Checkpoint, LogOffset, Position
from crossfeed.model.schema import TableSchema
from crossfeed.sources.base import (
    Chunk,
    LogBatch,
    SessionRequest,
    ShardContext,
    SourceSession,
    limit_chunk_row_count,
)
from crossfeed.sources.valkey.client import Client
from crossfeed.sources.valkey.connection import Connection
from crossfeed.sources.valkey.follower import Follower
from crossfeed.sources.valkey.state import ChunkDescriptor, ResumeToken, StateLog, decode_record
from crossfeed.sources.valkey.stream import open_stream
from crossfeed.sources.valkey.table_copy import Difference, TableCopy
from crossfeed.sources.valkey.table_layout import TableLayout

_MAX_BATCH_BYTES = 64 << 20
_ROW_OVERHEAD_BYTES = 256


class ValkeySession(SourceSession):
    def __init__(self, context: ShardContext[ValkeyConfig], request: SessionRequest) -> None:
        if request.checkpoint and not request.state:
            raise LogGapError(f"{context.label}: the stored checkpoint has no stored copy of the keys.")
        self._waits = context.waits
        self._chunk_row_count = request.chunk_row_count
        self._tables = {t.name: TableCopy(TableLayout(context, t.name, t.columns)) for t in request.tables}
        self._batches: deque[LogBatch] = deque()
        self._has_skipped_to_head = False
        # Guards `_committed_offset`, `_chunks`, `_invalid_keys` and the tables' committed values.
        self._lock = threading.Lock()
        self._committed_offset = 0
        self._chunks: dict[tuple[str, bytes], tuple[np.ndarray, np.ndarray, LogOffset]] = {}
        tables = list(self._tables.values())
        position = (
            request.checkpoint.position if request.checkpoint else Position(request.first_generation - 1, 0)
        )
        token = decode_record(request.checkpoint.resume_token, ResumeToken) if request.checkpoint else None
        with contextlib.ExitStack() as connections:
            client = connections.enter_context(contextlib.closing(Client(context)))
            self._state_log = StateLog(tables, client.connection.endpoint.database)
            self._new_tables, self._redefined_tables = self._state_log.restore(request.state)
            self._invalid_keys = {
                table: table.layout.find_invalid_keys(list(table.committed)) for table in tables
            }
            resume = (token.replication_id, position.offset, token.selected_database) if token else ()
            start = open_stream(
                lambda: connections.enter_context(contextlib.closing(Connection(context))), client, *resume
            )
            self._stream, self._generation = start.stream, position.generation + (not start.is_continued)
            for table in () if start.is_continued else tables:
                table.start_scan()
            self._follower = Follower(client, start, tables)
            self._connections = connections.pop_all()

    def read_log(self, duration: float) -> LogBatch:
        if not self._batches and self._follower.advance(duration):
            try:
                self._commit()
                self._has_skipped_to_head = False
            except DataError:
                # The value may have been corrected since. Otherwise every restart would fail here again.
                if self._has_skipped_to_head:
                    raise
                self._has_skipped_to_head = True
                self._follower.require_head()
        self._waits.set_wait("valkey", self._follower.describe_wait())
        return self._batches.popleft() if self._batches else LogBatch({}, None)

    def fetch_head(self) -> LogOffset:
        return (self._generation, self._follower.fetch_head_offset())

    def plan_backfill(self, table: TableSchema, start: Checkpoint) -> list[bytes]:
        with self._lock:
            values = self._tables[table.name].committed.values()
            row_count, byte_count = max(len(values), 1), sum(map(len, values))
        chunk_count = math.ceil(
            row_count / limit_chunk_row_count(self._chunk_row_count, byte_count / row_count)
        )
        return _encode_descriptors(chunk_count, start.position.log_offset)

    def read_chunk(self, table: TableSchema, descriptor: bytes) -> Chunk:
        table_copy = self._tables[table.name]
        with self._lock:
            if (table.name, descriptor) not in self._chunks:
                self._partition_keys(table_copy, decode_record(descriptor, ChunkDescriptor))
            keys, values, high_offset = self._chunks.pop((table.name, descriptor))
        rows = table_copy.layout.build_rows(keys.tolist(), values.tolist())
        return Chunk(rows.select(table.arrow_schema.names), high_offset)

    def close(self) -> None:
        self._connections.close()

    def _partition_keys(self, table: TableCopy, descriptor: ChunkDescriptor) -> None:
        """Assign the committed keys and values to all chunks of a plan. The log has any later change."""
        committed = _remove_keys(table.committed, self._invalid_keys[table])
        high_offset = (self._generation, self._committed_offset)
        keys = np.fromiter(committed, object, len(committed))
        values = np.fromiter(committed.values(), object, len(committed))
        chunk_indexes = np.fromiter(map(zlib.crc32, committed), np.uint32) % descriptor.chunk_count
        # NumPy uses a radix sort for types of up to 16 bits.
        order = chunk_indexes.astype(np.min_scalar_type(descriptor.chunk_count)).argsort(kind="stable")
        ends = np.bincount(chunk_indexes, minlength=descriptor.chunk_count).cumsum()
        descriptors = _encode_descriptors(descriptor.chunk_count, descriptor.start_offset)
        for data, indexes in zip(descriptors, np.split(order, ends[:-1]), strict=True):
            self._chunks[table.layout.schema.name, data] = (keys[indexes], values[indexes], high_offset)

    def _commit(self) -> None:
        """Queue the batches that lead to the stream's offset, at which the copies are exact."""
        differences = {table: table.compute_difference() for table in self._tables.values()}
        batches: list[dict[str, Changes]] = [{}]
        invalid_keys = {
            table: table.layout.find_invalid_keys(list(differences[table])) for table in differences
        }
        for name, table in self._tables.items():
            difference = _remove_keys(differences[table], invalid_keys[table])
            # Converting a new table's rows keeps values that are not valid rows out of the copy.
            for changes in _build_changes(table, difference, table in self._redefined_tables):
                if table not in self._new_tables:
                    if name in batches[-1]:
                        batches.append({})
                    batches[-1][name] = changes
        with self._lock:
            for table, difference in differences.items():
                table.commit(difference)
                known_keys = self._invalid_keys[table] | invalid_keys[table]
                self._invalid_keys[table] = {
                    key: known_keys[key] for key in known_keys if key in table.committed
                }
            self._committed_offset = self._stream.offset
        self._new_tables.clear()
        self._redefined_tables.clear()
        self._batches += [LogBatch(changes, None) for changes in batches[:-1]]
        state_update = self._state_log.build_update(differences)
        errors = {
            table.layout.schema.name: table.layout.describe_invalid_key(*next(iter(keys.items())))
            for table, keys in self._invalid_keys.items()
            if keys
        }
        self._batches.append(
            LogBatch(batches[-1], self._build_checkpoint(), state_update, table_errors=errors)
        )

    def _build_checkpoint(self) -> Checkpoint:
        replication_id, offset = self._stream.replication_id, self._stream.offset
        token = ResumeToken(replication_id, self._follower.interpreter.selected_database)
        position = Position(self._generation, offset, f"{replication_id}:{offset}")
        return Checkpoint(position, msgspec.msgpack.encode(token))


def _remove_keys(values: dict, keys: Collection[bytes]) -> dict:
    return {key: value for key, value in values.items() if key not in keys} if keys else values


def _encode_descriptors(chunk_count: int, start_offset: LogOffset) -> list[bytes]:
    return [
        msgspec.msgpack.encode(ChunkDescriptor(index, chunk_count, start_offset))
        for index in range(chunk_count)
    ]


def _build_changes(table: TableCopy, difference: Difference, truncates: bool) -> Iterator[Changes]:
    """Return `difference` in parts of about `_MAX_BATCH_BYTES`."""
    if truncates:
        yield Changes(table.layout.schema.arrow_schema.empty_table(), np.empty(0, np.uint8), truncate=True)
    if not difference:
        return
    keys, values = list(difference), list(difference.values())
    sizes = np.fromiter((len(value or b"") for value in values), np.int64, len(values)) + _ROW_OVERHEAD_BYTES
    _, starts = np.unique(sizes.cumsum() // _MAX_BATCH_BYTES, return_index=True)
    for start, stop in itertools.pairwise([*starts, len(keys)]):
        part = values[start:stop]
        is_deleted = [value is None for value in part]
        operations = np.where(is_deleted, Operation.DELETE, Operation.UPSERT).astype(np.uint8)
        yield Changes(table.layout.build_rows(keys[start:stop], part), operations)
