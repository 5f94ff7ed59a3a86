"""Large transactions, which the server sends in blocks before they end.

Their messages wait in a local temporary file. At the commit they are replayed as an ordinary transaction, so
nothing later in the connector knows of them, and a crash loses nothing: the server sends them again.

Changes of aborted subtransactions are removed by their status in the server's commit log. So the result does
not depend on the server sending an abort message for each subtransaction that it has streamed.

After the commit, the server may count a Relation message as sent even if all changes to its relation were
aborted. So that message is replayed too, unless one that was received later has been returned already: the
abort releases the relation's lock, and other transactions can then alter it.
"""

import struct
from collections.abc import Iterator

import numpy as np
import pyarrow as pa

from crossfeed.model.concurrency import prefetch_items
from crossfeed.model.errors import LogGapError
from crossfeed.sources.postgres.client.connection import LONG_TIMEOUT_SECONDS, ConnectionPool
from crossfeed.sources.postgres.client.transactions import fetch_snapshot
from crossfeed.sources.postgres.log.pgoutput import CHANGE_KINDS, RELATION, LogPart, Messages
from crossfeed.sources.postgres.values.kernels import Integers
from crossfeed.storage.temporary_files import open_temporary_file

_PIECE_BYTES = 32 << 20
_STATUS_QUERY = """
SELECT xid, status FROM unnest(%s::int8[]) AS xid, pg_xact_status(xid::text::xid8) AS status
WHERE status IS NULL OR status = 'aborted'
"""


class OpenTransaction:
    """The messages so far of the transaction with the 32-bit `xid`.

    With `is_replayed_if_empty`, it has a Begin message even if the server sent none of its changes.
    """

    def __init__(self, xid: int, is_replayed_if_empty: bool = False) -> None:
        self._xid = xid
        self._is_replayed_if_empty = is_replayed_if_empty
        self._file = open_temporary_file()
        self._unwritten: list[Messages] = []
        self._pieces: list[list[tuple[int, int, np.dtype]]] = []
        self._changed_relations = [np.empty(0, np.int64)]  # See `_read_xids_and_oids`.
        self._last_relations: dict[int, tuple[int, bytes]] = {}  # The sequence number and message, by OID.

    def add_messages(self, messages: Messages, sequence_number: int) -> None:
        """`sequence_number` increases in the order in which the stream's messages are received."""
        messages = messages[np.isin(messages.kinds, (*CHANGE_KINDS, RELATION))]
        if not len(messages):
            return
        for index in np.flatnonzero(messages.kinds == RELATION).tolist():
            body = messages.read_message(index)[5:]
            self._last_relations[int.from_bytes(body[:4])] = (sequence_number, bytes([RELATION]) + body)
        self._changed_relations.append(np.unique(_read_xids_and_oids(messages)[messages.kinds != RELATION]))
        self._unwritten.append(Messages.concatenate([messages]))
        if sum(len(part.data) for part in self._unwritten) >= _PIECE_BYTES:
            self._write_piece()

    def replay_messages(
        self, pool: ConnectionPool, stream_commit: bytes, relation_sequence_numbers: dict[int, int]
    ) -> Iterator[LogPart]:
        """Yield the transaction that the message `stream_commit` ends.

        `relation_sequence_numbers` identifies the last returned Relation message by OID, and is updated.
        """
        commit_lsn, end_lsn, commit_time = struct.unpack_from(">QQq", stream_commit, 6)
        changed = np.concatenate(self._changed_relations)
        xids = changed >> 32 & 0xFFFFFFFF
        aborted_xids = _find_aborted_xids(pool, np.setdiff1d(xids, [self._xid]))
        changed_oids = np.unique(changed[~np.isin(xids, aborted_xids)] & 0xFFFFFFFF)
        if len(changed_oids) or self._is_replayed_if_empty:
            yield LogPart(
                Messages.from_bytes(struct.pack(">cQqI", b"B", commit_lsn, commit_time, self._xid)), None
            )
            # A thread decompresses the next piece while the caller decodes this one.
            yield from prefetch_items(
                LogPart(_select_committed(messages, changed_oids, aborted_xids), None)
                for messages in self._read_pieces()
            )
        relations = []
        for oid, (sequence_number, message) in self._last_relations.items():
            if sequence_number > relation_sequence_numbers.get(oid, -1):
                relation_sequence_numbers[oid] = sequence_number
                if oid not in changed_oids:
                    relations.append(message)
        yield LogPart(Messages.from_bytes(*relations), end_lsn)

    def close(self) -> None:
        self._file.close()

    def _write_piece(self) -> None:
        piece, self._unwritten = Messages.concatenate(self._unwritten), []
        arrays = (piece.data, piece.starts, piece.ends, piece.kinds)
        self._pieces.append([(self._file.write(pa.compress(a, "lz4")), a.nbytes, a.dtype) for a in arrays])

    def _read_pieces(self) -> Iterator[Messages]:
        self._file.seek(0)
        for piece in self._pieces:
            yield Messages(
                *(
                    np.frombuffer(pa.decompress(self._file.read(stored_size), size, "lz4"), dtype)
                    for stored_size, size, dtype in piece
                )
            )
        if self._unwritten:
            yield Messages.concatenate(self._unwritten)


def _select_committed(messages: Messages, changed_oids: Integers, aborted_xids: list[int]) -> Messages:
    """Return ordinary messages, which have no xid after their type."""
    is_kept = np.ones(len(messages), np.bool_)
    if aborted_xids:
        is_kept = ~np.isin(messages.read_uint32(slice(None), 0), aborted_xids)
    relations = np.flatnonzero(messages.kinds == RELATION)
    is_kept[relations] = np.isin(messages.read_uint32(relations, 4), changed_oids)
    return Messages(messages.data, messages.starts + 4, messages.ends, messages.kinds)[is_kept]


def _read_xids_and_oids(messages: Messages) -> Integers:
    """Return the subtransaction of each message in the high 32 bits, and its relation in the low ones."""
    return messages.read_uint32(slice(None), 0) << 32 | messages.read_uint32(slice(None), 4)


def _find_aborted_xids(pool: ConnectionPool, xids: Integers) -> list[int]:
    if not len(xids):
        return []
    with pool.acquire_reserved() as connection:
        wide_xids = fetch_snapshot(connection).widen_xids(xids).tolist()
        statuses = connection.query(_STATUS_QUERY, [wide_xids], LONG_TIMEOUT_SECONDS)
    if not all(status for _, status in statuses):
        raise LogGapError(
            f"{pool.context.label}: the server no longer knows whether a subtransaction committed"
        )
    return [xid & 0xFFFFFFFF for xid, _ in statuses]
