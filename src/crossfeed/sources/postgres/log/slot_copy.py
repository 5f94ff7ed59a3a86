"""A temporary copy of the slot, from which SQL calls decode ranges of the log.

The server writes a call's whole result to a temporary file before it sends any. So a call is limited in WAL,
messages and time, and it asks for large transactions in blocks, after any of which those limits can end it.
Every later call would decode such a transaction again, so its first block ends polling.

An error drops the copy, and decoding again in that server process can crash some releases. So the connection
is never used after one.
"""

import secrets
import threading
import time
from collections.abc import Iterator

from crossfeed.model.errors import TransientError
from crossfeed.model.spans import record_wait
from crossfeed.sources.postgres.client.connection import Connection, ConnectionPool
from crossfeed.sources.postgres.client.copy_stream import COPY_HEADER_SIZE, CopyStream
from crossfeed.sources.postgres.client.names import get_copy_prefix, get_object_name
from crossfeed.sources.postgres.client.transactions import format_lsn, parse_lsn
from crossfeed.sources.postgres.log.pgoutput import STREAM_START, LogPart, Messages
from crossfeed.sources.postgres.log.projection import Projection

MAX_MESSAGE_COUNT = 1_000_000
_MAX_CALL_BYTES = 256 << 20
_CALL_TIMEOUT_SECONDS = 30
_ROW_HEADER_SIZE = 6
# The last two settings end the process, and so release the copy's WAL, if capture is paused or cut off.
_SETTINGS = f"""
SET statement_timeout = '{_CALL_TIMEOUT_SECONDS}s'; SET idle_session_timeout = '2min';
SET tcp_user_timeout = '2min'
"""
_ADVANCE_QUERY = """
SELECT pg_replication_slot_advance(slot_name, %(lsn)s::pg_lsn) FROM pg_replication_slots
WHERE slot_name = %(name)s AND confirmed_flush_lsn < %(lsn)s::pg_lsn
"""
# The next Begin message ends a transaction, so Commit, Origin and Type messages are not needed.
_COPY_STATEMENT = """
COPY (SELECT {message} FROM pg_logical_slot_get_binary_changes('{name}', '{end}', {count},
    'proto_version', '2', 'publication_names', '{publication}', 'binary', 'true', 'streaming', 'true')
WHERE get_byte(data, 0) NOT IN (67, 79, 89)) TO STDOUT (FORMAT binary)
"""
_POSITIONS_QUERY = """
SELECT confirmed_flush_lsn::text, restart_lsn::text FROM pg_replication_slots WHERE slot_name = %s
"""
_LATE_STANDBYS_QUERY = """
SELECT name FROM string_to_table(
    lower(translate(current_setting('synchronized_standby_slots', true), '" ', '')), ',') AS name
WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = name AND restart_lsn >= %s::pg_lsn)
"""


class UnpollableRangeError(TransientError):
    """Only the stream can read the log up to `end_lsn`."""

    def __init__(self, cause: str, end_lsn: int) -> None:
        super().__init__(cause)
        self.end_lsn = end_lsn


def advance_slot(connection: Connection, name: str, lsn: int, timeout: float) -> None:
    connection.query(_ADVANCE_QUERY, {"name": name, "lsn": format_lsn(lsn)}, timeout)


class SlotCopy:
    """Starts at the confirmed LSN of `original`, or of the pipeline's slot. For one thread at a time.

    Attributes:
        has_reached_range: Set once `read_range` has skipped to the start of its first range.
    """

    def __init__(self, pool: ConnectionPool, original: "SlotCopy | None") -> None:
        self.has_reached_range = threading.Event()
        self._name = get_copy_prefix(pool.context) + secrets.token_hex(8)
        self._publication = get_object_name(pool.context)
        self.connection = pool.connect()
        try:
            self.connection.query(_SETTINGS)
            [(lsn,)] = self.connection.query(
                "SELECT lsn::text FROM pg_copy_logical_replication_slot(%s, %s, true)",
                [original._name if original else self._publication, self._name],
            )
        except BaseException:
            self.connection.close()
            raise
        self.lsn = parse_lsn(lsn)

    def read_range(
        self, start_lsn: int, end_lsn: int, projection: Projection, message_count: int = MAX_MESSAGE_COUNT
    ) -> Iterator[LogPart]:
        """Yield the transactions that commit from `start_lsn` to before `end_lsn`, and possibly one more.

        Each part is the result of one call, which ends with the transaction that exceeds `message_count`.
        """
        if self.lsn < start_lsn:
            with record_wait("advance"):
                advance_slot(self.connection, self._name, start_lsn, 2 * _CALL_TIMEOUT_SECONDS)
        self.has_reached_range.set()
        while self.lsn < end_lsn:
            messages = self._fetch_messages(end_lsn, projection, message_count)
            if not all(projection.covers_relation(relation) for _, relation in messages.read_relations()):
                raise UnpollableRangeError("the columns of a table have moved", end_lsn)
            previous_lsn, self.lsn = (
                self.lsn,
                parse_lsn(self.connection.query(_POSITIONS_QUERY, [self._name])[0][0]),
            )
            if self.lsn <= previous_lsn:
                raise UnpollableRangeError("a call made no progress", end_lsn)
            yield LogPart(messages, self.lsn)

    def fetch_restart_lsn(self) -> int:
        """Return where the next call would begin to read the WAL."""
        return parse_lsn(self.connection.query(_POSITIONS_QUERY, [self._name])[0][1])

    def wait_for_standbys(self) -> None:
        """Unlike the slot, its copy returns commits that the standbys would lose in a failover."""
        with self.connection.context.waits.track("the standbys in synchronized_standby_slots"):
            while self.connection.query(_LATE_STANDBYS_QUERY, [format_lsn(self.lsn)]):
                self.connection.check_deadline(float("inf"))
                time.sleep(0.05)

    def _fetch_messages(self, end_lsn: int, projection: Projection, message_count: int) -> Messages:
        statement = _COPY_STATEMENT.format(
            message=projection.format_sql(),
            name=self._name,
            end=format_lsn(end_lsn),
            count=message_count,
            publication=self._publication,
        )
        deadline = time.monotonic() + 2 * _CALL_TIMEOUT_SECONDS
        self.connection.start_copy(statement, 2 * _CALL_TIMEOUT_SECONDS)
        stream = CopyStream(self.connection)
        while True:
            checked_count = max(stream.message_count - 1, 0)
            stream.receive()
            if STREAM_START in _parse_rows(stream, checked_count).kinds:
                raise UnpollableRangeError("the log has a large transaction", end_lsn)
            if stream.byte_count > _MAX_CALL_BYTES:
                raise UnpollableRangeError("the log has large values", end_lsn)
            if stream.has_ended:
                return _parse_rows(stream, 0)
            stream.wait_for_input(0.002, 0.05)
            self.connection.check_deadline(deadline)


def _parse_rows(stream: CopyStream, first: int) -> Messages:
    """Return the rows from the index `first`, without the last message, which may be the trailer."""
    starts = stream.offsets[first:-2] + _ROW_HEADER_SIZE
    starts[:1] += 0 if first else COPY_HEADER_SIZE
    return Messages(stream.data, starts, stream.offsets[first + 1 : -1], stream.data[starts])
