"""The replication connection: reading on a timer, acknowledgements and liveness."""

import contextlib
import struct
import threading
import time

import psycopg

from crossfeed.model.errors import TransientError
from crossfeed.sources.postgres.client.connection import (
    RESPONSE_TIMEOUT_SECONDS,
    Connection,
    ConnectionPool,
)
from crossfeed.sources.postgres.client.copy_stream import MAX_BYTES_PER_CALL, CopyStream
from crossfeed.sources.postgres.client.names import get_object_name
from crossfeed.sources.postgres.client.transactions import format_lsn
from crossfeed.sources.postgres.failover.synchronous_standby import check_standby_names
from crossfeed.sources.postgres.log.slot import identify_log, is_slot_active

MAX_BATCH_BYTES = 64 << 20
_READ_INTERVAL_SECONDS = 0.025
"""A reader that wakes for each message triples the CPU time that the server spends on sending it."""
_UNIX_READ_INTERVAL_SECONDS = 0.002  # A Unix socket buffers only a few hundred messages.
_STATUS_INTERVAL_SECONDS = 1.0
_SENDER_QUERY = "SELECT 1 FROM pg_stat_activity WHERE pid = %s"


def connect_replication(pool: ConnectionPool) -> Connection:
    """Open a connection that accepts replication commands."""
    connection = pool.connect(replication="database", prepare_threshold=None)
    try:
        # While the server skips a large transaction, it answers only after half of wal_sender_timeout.
        connection.query(f"SET lock_timeout = 0; SET wal_sender_timeout = '{RESPONSE_TIMEOUT_SECONDS}s'")
    except BaseException:
        connection.close()
        raise
    return connection


def check_replication_connection(connection: Connection) -> None:
    """Connect as capture will, unless it has. That may have taken the last of `max_wal_senders`."""
    if not is_slot_active(connection):
        with (
            contextlib.closing(ConnectionPool(connection.context)) as pool,
            contextlib.closing(connect_replication(pool)) as sender,
        ):
            identify_log(sender)


class ReplicationStream:
    """The slot's messages after `start_lsn`, and if `has_open_transactions`, those of large uncommitted ones.

    With `has_messages`, they include the database's logical messages. A caller that holds the pool's
    reserved connection must pass it.

    A thread sends a status update every second, so the server keeps the connection while the caller is busy.
    """

    def __init__(
        self,
        connection: Connection,
        pool: ConnectionPool,
        start_lsn: int,
        has_open_transactions: bool = False,
        has_messages: bool = False,
        reserved_connection: Connection | None = None,
    ) -> None:
        name = get_object_name(pool.context)
        connection.start_copy(
            f"START_REPLICATION SLOT {name} LOGICAL {format_lsn(start_lsn)} "
            f"(proto_version '2', publication_names '{name}', binary 'true', "
            f"streaming '{has_open_transactions}', messages '{has_messages}')"
        )
        self.messages = CopyStream(connection)
        self._connection = connection
        self._pool = pool
        self._reserved_connection = reserved_connection
        self._read_interval = (
            _READ_INTERVAL_SECONDS if connection.info.hostaddr else _UNIX_READ_INTERVAL_SECONDS
        )
        self.sender_pid = connection.server_pid
        self._acknowledged_lsn = 0
        self._lock = threading.Lock()
        threading.Thread(target=self._send_status_periodically, name="postgres-status", daemon=True).start()

    def receive(self, duration: float) -> None:
        """Append to `messages` for `duration` seconds, or until they fill `MAX_BATCH_BYTES`."""
        deadline, messages = time.monotonic() + duration, self.messages
        first_byte_count = messages.byte_count
        while (byte_count := messages.byte_count) < MAX_BATCH_BYTES:
            with self._lock:
                self._connection.check_deadline(float("inf"))
                messages.receive()
            if messages.has_ended:
                raise TransientError(f"{self._pool.context.label}: the server ended the replication stream")
            remaining, received_count = deadline - time.monotonic(), messages.byte_count - byte_count
            if remaining <= 0:
                self._check_liveness()
                break
            if received_count < MAX_BYTES_PER_CALL:
                interval = self._read_interval if received_count else 0
                messages.wait_for_input(interval, min(remaining, _STATUS_INTERVAL_SECONDS))
        if messages.byte_count > first_byte_count:
            with self._lock:
                self._connection.record_received_bytes()

    def acknowledge(self, lsn: int) -> None:
        """Let the server release its log up to `lsn`."""
        if lsn > self._acknowledged_lsn:
            with self._pool.acquire_reserved() as connection:
                check_standby_names(connection)
            self._acknowledged_lsn = lsn
            self._send_status(lsn, is_reply_requested=False)

    def close(self) -> None:
        with self._lock:
            self._connection.close()

    def _check_liveness(self) -> None:
        if time.monotonic() - self.messages.last_receive_time < RESPONSE_TIMEOUT_SECONDS:
            return
        # The server ends a sender that gets no status message for wal_sender_timeout. So one that still
        # exists is spilling a large transaction, or its stream is late. Reconnecting would help neither.
        held = self._reserved_connection
        with contextlib.nullcontext(held) if held else self._pool.acquire_reserved() as connection:
            if not connection.query(_SENDER_QUERY, [self.sender_pid], timeout=2):
                raise TransientError(
                    f"{self._pool.context.label}: the replication stream has been silent for "
                    f"{RESPONSE_TIMEOUT_SECONDS} seconds"
                )
        self.messages.last_receive_time = time.monotonic()

    def _send_status(self, flush_lsn: int, is_reply_requested: bool) -> None:
        """The last message has no flush position, so no later setting makes this a synchronous standby."""
        with self._lock:
            lsn = self._acknowledged_lsn
            for reported_lsn in (flush_lsn, 0) if flush_lsn else (0,):
                self._connection.pgconn.put_copy_data(
                    struct.pack(">cQQQq?", b"r", lsn, reported_lsn, lsn, 0, is_reply_requested)
                )
            self._connection.pgconn.flush()

    def _send_status_periodically(self) -> None:
        # `receive` reports a failed connection.
        with contextlib.suppress(psycopg.Error):
            while not self._pool.cancelled.wait(_STATUS_INTERVAL_SECONDS):
                self._send_status(0, is_reply_requested=True)
