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
import time
import zlib
from collections import deque
from collections.abc import Iterator, Sequence

import msgspec
import numpy as np

from crossfeed.config.sources import ValkeyConfig
from crossfeed.model.changes import Changes, Operation
from crossfeed.model.errors import DataError, LogGapError
from crossfeed.model.positions import Checkpoint, LogOffset, Position
from crossfeed.model.schema import TableSchema
from crossfeed.sources.context import ShardContext
from crossfeed.sources.log_batch import LogBatch
from crossfeed.sources.reads import Chunk, limit_chunk_row_count
from crossfeed.sources.session import SessionRequest, SourceSession
from crossfeed.sources.valkey.client import Client
from crossfeed.sources.valkey.cluster import Cluster
from crossfeed.sources.valkey.replica_gate import CheckpointQueue, ReplicaHistory
from crossfeed.sources.valkey.server_group import SingleServer
from crossfeed.sources.valkey.state import ChunkDescriptor, ResumeToken, StateLog, decode_record
from crossfeed.sources.valkey.table_copy import Difference
from crossfeed.sources.valkey.table_layout import TableLayout
from crossfeed.sources.valkey.topology import (
    check_lower_epoch,
    connect_client,
    find_sentinel_primary,
    select_url_token,
)
from crossfeed.sources.valkey.urls import parse_url

_MAX_BATCH_BYTES = 64 << 20
_ROW_OVERHEAD_BYTES = 256
_MAX_HEAD_AGE_SECONDS = 1.0


class ValkeySession(SourceSession):
    def __init__(
        self, context: ShardContext[ValkeyConfig], request: SessionRequest, history: ReplicaHistory
    ) -> None:
        if request.checkpoint and not request.state:
            raise LogGapError(f"{context.label}: the stored checkpoint has no stored copy of the keys.")
        self._waits = context.waits
        self._chunk_row_count = request.chunk_row_count
        self._layouts = {t.name: TableLayout(context, t.name, t.columns) for t in request.tables}
        self._batches: deque[LogBatch] = deque()
        self._has_skipped_to_head = False
        self._head_fetched_at = time.monotonic()
        # Guards `_committed_offset`, `_chunks` and the tables' committed values.
        self._lock = threading.Lock()
        self._committed_offset: LogOffset = (0, 0)
        self._chunks: dict[tuple[str, bytes], tuple[np.ndarray, np.ndarray, LogOffset]] = {}
        position = (
            request.checkpoint.position if request.checkpoint else Position(request.first_generation - 1, 0)
        )
        token = decode_record(request.checkpoint.resume_token, ResumeToken) if request.checkpoint else None
        url = parse_url(context.url, context.label)
        known = select_url_token(url, token)
        primary = (
            find_sentinel_primary(context, url, known.sentinel_primary, counts_replicas=True)
            if url.sentinel_service
            else None
        )
        self._connections = contextlib.ExitStack()
        with contextlib.ExitStack() as on_error:
            on_error.enter_context(self._connections)
            if primary:
                check_lower_epoch(context, url, known, primary)
                client = Client(context, primary.address, url.login)
            else:
                client = connect_client(context, url, known)
            self._connections.callback(client.close)
            if token and bool(token.nodes) != client.is_cluster_node:
                raise LogGapError(f"{context.label} has entered or left cluster mode.")
            group_type = Cluster if client.is_cluster_node else SingleServer
            self._servers = group_type(context, url, position, self._connections, primary, history)
            self._servers.create_copies(client, list(self._layouts.values()), token)
            self._restore_copies(request.state, url.login.database)
            for copy in self._servers.copies.values():
                if copy.layout.schema.name in request.repairing_tables:
                    copy.start_scan()
            self._servers.open_streams()
            self._queue = CheckpointQueue(self._servers.gates)
            on_error.pop_all()

    def read_log(self, duration: float) -> LogBatch:
        if not self._batches and self._servers.advance(duration) and self._queue.is_checkpoint_due():
            try:
                self._commit()
                self._has_skipped_to_head = False
            except DataError:
                # The value may have been corrected since. Otherwise every restart would fail here again.
                if self._has_skipped_to_head:
                    raise
                self._has_skipped_to_head = True
                self._servers.require_head()
        if not self._batches:
            is_head_old = time.monotonic() - self._head_fetched_at > _MAX_HEAD_AGE_SECONDS
            # An awaited replica may have been promoted. The caller probes only after a first checkpoint.
            if is_head_old and self._queue.describe_awaited_replicas():
                self.fetch_head()
            self._batches += self._queue.release_batches()
        self._waits.set_wait(
            "awaited replicas", None if self._batches else self._queue.describe_awaited_replicas()
        )
        self._waits.set_wait("bypassed replicas", self._queue.describe_bypassed_replicas())
        self._waits.set_wait("valkey", self._servers.describe_wait())
        return self._batches.popleft() if self._batches else LogBatch({}, None)

    def fetch_head(self) -> LogOffset:
        self._head_fetched_at = time.monotonic()
        return self._servers.fetch_head()

    def describe_unknown_lag(self) -> str:
        return self._servers.describe_unknown_lag()

    def is_head_sufficient(self) -> bool:
        return self._servers.confirm_head()

    def plan_backfill(self, table: TableSchema, start: Checkpoint) -> list[bytes]:
        with self._lock:
            values = self._servers.get_committed_values(table.name).values()
            row_count, byte_count = max(len(values), 1), sum(map(len, values))
        chunk_count = math.ceil(
            row_count / limit_chunk_row_count(self._chunk_row_count, byte_count / row_count)
        )
        return _encode_descriptors(chunk_count, start.position.log_offset)

    def read_chunk(self, table: TableSchema, descriptor: bytes) -> Chunk:
        with self._lock:
            if (table.name, descriptor) not in self._chunks:
                self._partition_keys(table.name, decode_record(descriptor, ChunkDescriptor))
            keys, values, high_offset = self._chunks.pop((table.name, descriptor))
        rows = self._layouts[table.name].build_rows(keys.tolist(), values.tolist())
        return Chunk(Changes.from_rows(rows).conform_to(table).rows, high_offset)

    def close(self) -> None:
        self._connections.close()

    def _partition_keys(self, name: str, descriptor: ChunkDescriptor) -> None:
        """Assign the committed keys and values to all chunks of a plan. The log has any later change."""
        committed = self._servers.get_committed_values(name)
        keys = np.fromiter(committed, object, len(committed))
        values = np.fromiter(committed.values(), object, len(committed))
        chunk_indexes = np.fromiter(map(zlib.crc32, committed), np.uint32) % descriptor.chunk_count
        # NumPy uses a radix sort for types of up to 16 bits.
        order = chunk_indexes.astype(np.min_scalar_type(descriptor.chunk_count)).argsort(kind="stable")
        ends = np.bincount(chunk_indexes, minlength=descriptor.chunk_count).cumsum()
        descriptors = _encode_descriptors(descriptor.chunk_count, descriptor.start_offset)
        for data, indexes in zip(descriptors, np.split(order, ends[:-1]), strict=True):
            self._chunks[name, data] = (keys[indexes], values[indexes], self._committed_offset)

    def _restore_copies(self, state: Sequence[bytes], database: int) -> None:
        copies = self._servers.copies
        self._state_log = StateLog(copies, database)
        new_copies, redefined_copies = self._state_log.restore(state)
        stored_names = {copy.layout.schema.name for copy in copies.values() if copy not in new_copies}
        self._new_names = self._layouts.keys() - stored_names
        self._redefined_names = {copy.layout.schema.name for copy in redefined_copies}

    def _commit(self) -> None:
        """Queue the batches that lead to the streams' offsets, at which the copies are exact."""
        differences = {copy: copy.compute_difference() for copy in self._servers.copies.values()}
        batches: list[dict[str, Changes]] = [{}]
        for name, layout in self._layouts.items():
            difference = self._servers.merge_differences(name, differences)
            # Converting a new table's rows keeps values that are not valid rows out of the copy.
            for changes in _build_changes(layout, difference, name in self._redefined_names):
                if name not in self._new_names:
                    if name in batches[-1]:
                        batches.append({})
                    batches[-1][name] = changes
        with self._lock:
            for copy, difference in differences.items():
                copy.commit(difference)
            checkpoint = self._servers.commit_position()
            self._committed_offset = checkpoint.position.log_offset
        self._new_names.clear()
        self._redefined_names.clear()
        resync_cause, self._servers.resync_cause = self._servers.resync_cause, ""
        state_update = self._state_log.build_update(differences)
        last_batch = LogBatch(batches[-1], checkpoint, state_update, resync_cause=resync_cause)
        self._queue.add_checkpoint([*(LogBatch(changes, None) for changes in batches[:-1]), last_batch])


def _encode_descriptors(chunk_count: int, start_offset: LogOffset) -> list[bytes]:
    return [
        msgspec.msgpack.encode(ChunkDescriptor(index, chunk_count, start_offset))
        for index in range(chunk_count)
    ]


def _build_changes(layout: TableLayout, difference: Difference, truncates: bool) -> Iterator[Changes]:
    """Return `difference` in parts of about `_MAX_BATCH_BYTES`."""
    if truncates:
        yield Changes(layout.schema.arrow_schema.empty_table(), np.empty(0, np.uint8), truncate=True)
    if not difference:
        return
    keys, values = list(difference), list(difference.values())
    sizes = np.fromiter((len(value or b"") for value in values), np.int64, len(values)) + _ROW_OVERHEAD_BYTES
    _, starts = np.unique(sizes.cumsum() // _MAX_BATCH_BYTES, return_index=True)
    for start, stop in itertools.pairwise([*starts, len(keys)]):
        part = values[start:stop]
        is_deleted = [value is None for value in part]
        operations = np.where(is_deleted, Operation.DELETE, Operation.UPSERT).astype(np.uint8)
        yield Changes(layout.build_rows(keys[start:stop], part), operations)
