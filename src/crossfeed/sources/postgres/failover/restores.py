"""Detection of a server that was restored from a file system snapshot.

Such a server keeps its identity, its timeline and the slot, and reuses LSNs for other commits. Its slot has
confirmed less than the checkpoint, but so has that of a server which crashed. To tell the two apart, the log
must still have the last record on which the stored rows depend, because it then has all earlier ones too.

That record is the last captured transaction, unless the rows also depend on a later state that the log does
not describe: a table's contents before its capture began, or DDL. After observing such a state, capture
commits a `Marker` with a random content, and gives no checkpoint until the log has passed it.
"""

import secrets
import time
from collections.abc import Callable
from contextlib import closing

import msgspec
import numpy as np

from crossfeed.sources.postgres.client.connection import LONG_TIMEOUT_SECONDS, Connection, ConnectionPool
from crossfeed.sources.postgres.client.transactions import EMIT_MESSAGE, fetch_head_lsn, parse_lsn
from crossfeed.sources.postgres.log import slot
from crossfeed.sources.postgres.log.pgoutput import LOGICAL_MESSAGE, Messages, get_commit_lsn
from crossfeed.sources.postgres.log.replication import ReplicationStream


class Marker(msgspec.Struct, frozen=True):
    """A logical message, whose transaction commits between `start_lsn` and `end_lsn`."""

    start_lsn: int = 0
    end_lsn: int = 0
    content: str = ""

    def is_in(self, messages: Messages) -> bool:
        indexes = np.flatnonzero(messages.kinds == LOGICAL_MESSAGE).tolist()
        return any(messages.read_message(index).endswith(self.content.encode()) for index in indexes)


def emit_marker(connection: Connection) -> Marker:
    content = secrets.token_hex(16)
    [(lsn,)] = connection.query(f"SELECT {EMIT_MESSAGE.format('%s::text')}::text", [content])
    return Marker(parse_lsn(lsn), fetch_head_lsn(connection), content)


def check_restore(
    pool: ConnectionPool,
    connection: Connection,
    replication: Connection,
    lsn: int,
    last_begin: bytes,
    marker: Marker,
) -> None:
    """Raise `LogGapError` unless the log has `last_begin` and `marker`, which precede the checkpoint `lsn`.

    Only the log after the confirmed LSN can differ, because a snapshot has the log that its slot confirmed.
    The SQL functions would write a whole transaction to a temporary file, so this reads a stream. That closes
    `replication`.
    """
    commit_lsn = get_commit_lsn(last_begin)
    has_later_marker = marker.start_lsn > commit_lsn
    start_lsn, end_lsn = (
        (marker.start_lsn, marker.end_lsn) if has_later_marker else (commit_lsn, commit_lsn + 1)
    )
    if start_lsn < slot.check_slot(connection, lsn):
        return
    stream = ReplicationStream(
        replication, pool, start_lsn, has_messages=has_later_marker, reserved_connection=connection
    )
    with closing(stream):
        is_intact = _search_stream(
            connection,
            stream,
            end_lsn,
            marker.is_in if has_later_marker else lambda messages: messages.read_begin(0) == last_begin,
        )
    slot.release_slot(connection)
    if not is_intact:
        raise slot.build_divergence_error(connection.context.label, lsn)


def _search_stream(
    connection: Connection, stream: ReplicationStream, end_lsn: int, has_record: Callable[[Messages], bool]
) -> bool:
    """Return whether `has_record` accepts some messages before the stream has reached `end_lsn`."""
    deadline, is_in_transaction = time.monotonic() + LONG_TIMEOUT_SECONDS, False
    while True:
        connection.check_deadline(deadline)
        stream.receive(0.02)
        messages = Messages.parse(stream.messages.data, stream.messages.offsets)
        if has_record(messages):
            return True
        count, lsn = messages.find_last_boundary(is_in_transaction) or (0, 0)
        if lsn >= end_lsn or (messages.read_commit_lsns() >= end_lsn).any():
            return False
        is_in_transaction = (is_in_transaction and not count) or bool(messages[count:].read_begin(0))
        stream.messages.discard(len(messages))
