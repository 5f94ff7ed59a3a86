"""The committed transactions of the replication stream, in parts of bounded size."""

import itertools
from collections.abc import Iterator

import numpy as np

from crossfeed.model.errors import LocalDiskError
from crossfeed.sources.postgres.client.connection import Connection, ConnectionPool
from crossfeed.sources.postgres.log.open_transactions import OpenTransaction
from crossfeed.sources.postgres.log.part_splitting import split_part
from crossfeed.sources.postgres.log.pgoutput import (
    STREAM_ABORT,
    STREAM_COMMIT,
    STREAM_START,
    STREAM_STOP,
    LogPart,
    Messages,
)
from crossfeed.sources.postgres.log.replication import MAX_BATCH_BYTES, ReplicationStream

_EMPTY_TRANSACTION_OMISSION_VERSION = 150000


class StreamReader:
    """`has_ended_open_transaction` is set when a large transaction ends, and reset by the caller."""

    def __init__(self, pool: ConnectionPool, replication: Connection, start_lsn: int) -> None:
        self.has_ended_open_transaction = False
        self._pool = pool
        self._has_empty_transactions = replication.info.server_version < _EMPTY_TRANSACTION_OMISSION_VERSION
        self._stream = ReplicationStream(replication, pool, start_lsn, has_open_transactions=True)
        self._parts: Iterator[LogPart] = iter(())
        self._open: dict[int, OpenTransaction] = {}
        self._block_xid: int | None = None
        self._is_in_transaction = False
        self._sequence_numbers = itertools.count()
        self._relation_sequence_numbers: dict[int, int] = {}

    @property
    def has_open_transactions(self) -> bool:
        return bool(self._open)

    def read_part(self, duration: float) -> LogPart | None:
        try:
            if part := next(self._parts, None):
                return part
            received = self._receive_parts(duration)
            self._parts = itertools.chain.from_iterable(split_part(item, duration) for item in received)
            return next(self._parts, None)
        except OSError as error:
            raise LocalDiskError(
                f"{self._pool.context.label}: cannot keep a large transaction in a temporary file: {error}",
                "Set TMPDIR for capture to a directory with more free space.",
            ) from None

    def acknowledge(self, lsn: int) -> None:
        self._stream.acknowledge(lsn)

    def close(self) -> None:
        self._stream.close()
        while self._open:
            self._open.popitem()[1].close()

    def release_slot(self) -> None:
        """Close the stream, and wait until its server process has ended."""
        self.close()
        with self._pool.acquire_reserved() as connection:
            connection.query(
                "SELECT pg_terminate_backend(active_pid, 5000) FROM pg_replication_slots "
                "WHERE active_pid = %s",
                [self._stream.sender_pid],
            )

    def _receive_parts(self, duration: float) -> Iterator[LogPart]:
        buffer = self._stream.messages
        self._stream.receive(duration)
        messages, start = Messages.parse(buffer.data, buffer.offsets), 0
        is_control = np.isin(messages.kinds, (STREAM_START, STREAM_STOP, STREAM_COMMIT, STREAM_ABORT))
        for index in np.flatnonzero(is_control).tolist():
            # Blocks come only between ordinary transactions.
            if self._block_xid is not None:
                self._open[self._block_xid].add_messages(messages[start:index], next(self._sequence_numbers))
            elif start < index and (part := self._cut_part(messages[start:index], is_full=False)):
                yield part
            yield from self._apply_control_message(messages.read_message(index))
            start = index + 1
        if self._block_xid is not None:
            self._open[self._block_xid].add_messages(messages[start:], next(self._sequence_numbers))
            start = len(messages)
        elif part := self._cut_part(
            messages[start:], is_full=not start and buffer.byte_count >= MAX_BATCH_BYTES
        ):
            yield part
            start += len(part.messages)
        buffer.discard(start)

    def _cut_part(self, messages: Messages, is_full: bool) -> LogPart | None:
        boundary = messages.find_last_boundary(self._is_in_transaction)
        if boundary is None and not is_full:
            return None
        self._is_in_transaction = boundary is None
        part = LogPart(messages[: boundary[0]], boundary[1]) if boundary else LogPart(messages, None)
        for _, relation in part.messages.read_relations():
            self._relation_sequence_numbers[relation.oid] = next(self._sequence_numbers)
        return part

    def _apply_control_message(self, message: bytes) -> Iterator[LogPart]:
        kind, xid = message[0], int.from_bytes(message[1:5])
        self._block_xid = xid if kind == STREAM_START else None
        if kind == STREAM_START and xid not in self._open:
            self._open[xid] = OpenTransaction(xid, self._has_empty_transactions)
        elif kind == STREAM_COMMIT and xid in self._open:
            yield from self._open[xid].replay_messages(self._pool, message, self._relation_sequence_numbers)
            self._end_transaction(xid)
        elif kind == STREAM_ABORT and message[1:5] == message[5:9] and xid in self._open:
            self._end_transaction(xid)

    def _end_transaction(self, xid: int) -> None:
        self._open.pop(xid).close()
        self.has_ended_open_transaction = True
