"""The replication stream, with the offset of each command.

An offset counts the stream's bytes. The server writes every command as an array of bulk strings, which has
one encoding, so encoding a parsed command again gives its size.
"""

import bisect
import itertools
import re
import threading
import time
from collections.abc import Callable, Mapping
from typing import NamedTuple

from crossfeed.model.errors import TransientError
from crossfeed.sources.valkey.client import Client
from crossfeed.sources.valkey.connection import Connection, encode_command
from crossfeed.sources.valkey.database_probe import DatabaseProbe
from crossfeed.sources.valkey.rdb_channel import RdbChannel, is_rdb_channel_safe

Command = list[bytes]

# The RDB of a full resynchronization then holds no keys. The server requires `capa eof` for this filter.
HANDSHAKE_REQUEST = ("REPLCONF", "capa", "eof", "capa", "psync2", "rdb-filter-only", "")

_KEEPALIVE_SECONDS = 0.1
_PROBE_SECONDS = 2.0
_MAX_FAILED_PROBE_COUNT = 4
# A line of INFO replication for a replica that announces no port and has just acknowledged offset 0.
_LIVE_CONSUMER_PATTERN = re.compile(r",port=0,state=(\w+),offset=0,lag=[0-2]\b")
_BACKLOG_TIMEOUT_SECONDS = 10.0
_MIN_DISCONNECTED_SECONDS = 1.0
# The server forgets a transfer after a minute, and the switch to the exempt stream repeats the delay.
_MAX_EXEMPT_DELAY_SECONDS = 20.0


class ReplicationStream:
    """A PSYNC connection that asks for the commands after `offset`.

    Attributes:
        resync_reply: None if the stream continues. Otherwise it has no commands, and this is the start of
            the reply that announces a full resynchronization.
        offset: The end of the last command that was consumed.
        received_offset: The end of the last command that has arrived.
        is_exempt: Whether the server does not count the stream for `min-replicas-to-write`.
        rdb_channel: Makes the stream exempt. The stream's owner closes it.
    """

    def __init__(self, connection: Connection, client: Client, replication_id: str, offset: int) -> None:
        self._connection = connection
        self._commands: list[Command] = []
        self._end_offsets: list[int] = []
        self._client = client
        self._keepalive_time = 0.0
        self._probe_time = time.monotonic() + _PROBE_SECONDS
        self._failed_probe_count = 0
        self._has_reply = False
        self.offset = self.received_offset = offset
        self.resync_reply: bytes | None = None
        self._is_suspended = False
        self._head_offset = offset
        self._head_lock = threading.Lock()
        self._reconnect_time: float | None = None  # None while connected.
        self.rdb_channel = RdbChannel(client)
        self._needs_exemption = self.is_exempt = False
        started_at = time.monotonic()
        self._request_commands(replication_id)
        self._delay_seconds = time.monotonic() - started_at
        self._allows_exemption = (
            is_rdb_channel_safe(client.valkey_version) and self._delay_seconds < _MAX_EXEMPT_DELAY_SECONDS
        )

    def record_head(self, offset: int, is_suspended: bool, needs_exemption: bool) -> None:
        """Note an offset that the server has reached. Thread-safe.

        A suspended stream is connected only while it receives the commands up to such an offset.
        That ends once it is exempt from `min-replicas-to-write`.
        """
        with self._head_lock:
            self._head_offset = max(self._head_offset, offset)
            self._is_suspended = is_suspended and not self.is_exempt
            self._needs_exemption = needs_exemption

    def _request_commands(self, replication_id: str) -> None:
        connection = self._connection
        self._has_reply = False
        _send_psync(connection, replication_id, self.received_offset + 1)
        data = b""
        while b"\n" not in data:
            data += self._poll(_KEEPALIVE_SECONDS)
        self._has_reply = True
        if data.startswith((b"\n", b"+FULLRESYNC")):
            self.resync_reply = data
            return
        line, _, data = data.partition(b"\r\n")
        reply = line.decode(errors="replace")
        if not reply.startswith("+CONTINUE "):
            raise connection.translate_error_reply("PSYNC", reply.removeprefix("-"))
        self.replication_id = reply.split()[1]
        self._append(data)

    def receive(self, timeout: float) -> bool:
        """Wait up to `timeout` seconds for more of the stream. Return whether any has arrived."""
        start_offset, head_offset = self.received_offset, self._head_offset
        if self._needs_exemption and self._allows_exemption and not self.is_exempt:
            self._try_exempt()
        if self._reconnect_time is not None:
            is_needed = not self._is_suspended or start_offset < head_offset
            if not is_needed or time.monotonic() < self._reconnect_time:
                time.sleep(min(max(timeout, 0.001), _KEEPALIVE_SECONDS))
                return False
            self._reconnect()
        if not self._is_suspended:
            data = self._poll(timeout)
            self._append(data)
            return bool(data) or self.received_offset > start_offset
        while self.received_offset < head_offset:
            self._append(self._poll(_KEEPALIVE_SECONDS))
        self._connection.close()
        self._reconnect_time = time.monotonic() + _MIN_DISCONNECTED_SECONDS
        return self.received_offset > start_offset

    def consume(self, offset: int) -> list[Command]:
        """Return the received commands that end at or before `offset`."""
        command_count = bisect.bisect_right(self._end_offsets, offset)
        commands = self._commands[:command_count]
        if commands:
            self.offset = self._end_offsets[command_count - 1]
            del self._commands[:command_count], self._end_offsets[:command_count]
        return commands

    def peek(self, start_offset: int, end_offset: int) -> list[tuple[Command, int]]:
        """Return the received commands between the two offsets, with their ends, and consume nothing."""
        start, end = (bisect.bisect_right(self._end_offsets, offset) for offset in (start_offset, end_offset))
        return list(zip(self._commands[start:end], self._end_offsets[start:end], strict=True))

    def _try_exempt(self) -> None:
        transfer = self.rdb_channel.poll_transfer()
        if transfer and (self.received_offset >= transfer.offset or self._reconnect_time is not None):
            self._connection.close()
            self._reconnect(transfer.client_id)
            self.rdb_channel.close()

    def _reconnect(self, rdb_client_id: int | None = None) -> None:
        replication_id, self._reconnect_time = self.replication_id, None
        self._connection.open()
        if rdb_client_id is not None:  # The server forgets a transfer after a minute.
            (reply,) = self._connection.execute_pipeline([("REPLCONF", "set-rdb-client-id", rdb_client_id)])
            with self._head_lock:
                self.is_exempt = reply == b"OK"
                self._is_suspended &= not self.is_exempt
        self._request_commands(replication_id)
        if self.resync_reply is not None or self.replication_id != replication_id:
            raise TransientError(
                f"{self._connection.label} does not continue its stream after a reconnection."
            )

    def _poll(self, timeout: float) -> bytes:
        if not self.is_exempt and time.monotonic() >= self._keepalive_time:
            # The server drops a replica that sends no ACK. Offset 0 never satisfies another client's WAIT.
            self._connection.send([("REPLCONF", "ACK", 0)])
            self._keepalive_time = time.monotonic() + _KEEPALIVE_SECONDS
        data = self._connection.poll(min(max(timeout, 0.001), _KEEPALIVE_SECONDS))
        if data:
            self._failed_probe_count = 0
        elif time.monotonic() >= self._probe_time:
            self._probe_link()
        else:
            return data
        self._probe_time = time.monotonic() + _PROBE_SECONDS
        return data

    def _probe_link(self) -> None:
        """Tell a dead link from an idle or delayed one, by whether the server receives the keepalives."""
        info = self._client.fetch_info("replication")
        states = _LIVE_CONSUMER_PATTERN.findall("\n".join(info.values()))
        is_alive = "online" in states if self._has_reply else bool(states)
        max_failed_count: float = _MAX_FAILED_PROBE_COUNT
        if self.is_exempt:  # It sends no keepalives, so only a timeout tells a dead link from a delayed one.
            max_failed_count += self._delay_seconds // _PROBE_SECONDS
            is_alive = self._has_reply and int(info["master_repl_offset"]) <= self.received_offset
        self._failed_probe_count = 0 if is_alive else self._failed_probe_count + 1
        if self._failed_probe_count >= max_failed_count:
            raise TransientError(f"{self._connection.label}: the replication connection is unresponsive.")

    def _append(self, data: bytes) -> None:
        if commands := self._connection.parse(data):
            sizes = map(len, map(encode_command, map(tuple, commands)))
            end_offsets = itertools.accumulate(sizes, initial=self.received_offset)
            self._end_offsets += itertools.islice(end_offsets, 1, None)
            self._commands += commands
            self.received_offset = self._end_offsets[-1]


class StreamStart(NamedTuple):
    """An open stream, with either its selected database or the probe that will find it.

    Attributes:
        is_continued: Whether the stream starts at the requested offset. If not, it starts at the head.
    """

    stream: ReplicationStream
    is_continued: bool
    selected_database: int | None
    probe: DatabaseProbe | None


def open_stream(
    connect: Callable[[], Connection],
    client: Client,
    replication_id: str | None = None,
    offset: int = 0,
    selected_database: int | None = None,
) -> StreamStart:
    """Continue `replication_id` after `offset` if the backlog allows it, and otherwise start at the head."""
    connection = connect()
    if replication_id is None:
        probe = _start_probe(connection)
    else:
        stream = ReplicationStream(connection, client, replication_id, offset)
        if stream.resync_reply is None:
            is_known = selected_database is not None
            return StreamStart(stream, True, selected_database, None if is_known else _start_probe(connect()))
        probe = DatabaseProbe(connection, stream.resync_reply)
    # The probe's request creates the backlog, so the stream need not wait for the fork.
    deadline = time.monotonic() + _BACKLOG_TIMEOUT_SECONDS
    while (info := client.fetch_info("replication"))["repl_backlog_active"] != "1":
        probe.check_reply()
        if time.monotonic() > deadline:
            raise TransientError(f"{connection.label} has not created a replication backlog after PSYNC.")
        time.sleep(0.01)
    return StreamStart(open_stream_at_head(connect(), client, info), False, None, probe)


def open_stream_at_head(connection: Connection, client: Client, info: Mapping[str, str]) -> ReplicationStream:
    """Start at the offset in `info`, which is a recent reply to `INFO replication`."""
    stream = ReplicationStream(connection, client, info["master_replid"], int(info["master_repl_offset"]))
    if stream.resync_reply is not None:
        raise TransientError(
            f"{connection.label}: the replication backlog does not reach back to the last INFO reply.",
            "If this repeats, raise repl-backlog-size.",
        )
    return stream


def restart_probe(probe: DatabaseProbe) -> DatabaseProbe:
    """Ask again, on the connection of the finished `probe`."""
    probe.connection.open()
    return _start_probe(probe.connection)


def _start_probe(connection: Connection) -> DatabaseProbe:
    _send_psync(connection, "?", -1)
    return DatabaseProbe(connection)


def _send_psync(connection: Connection, replication_id: str, first_offset: int) -> None:
    connection.execute(*HANDSHAKE_REQUEST)
    connection.send([(connection.login.psync_command, replication_id, first_offset)])
