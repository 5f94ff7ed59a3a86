"""The replication stream, with the offset of each command.

An offset counts the stream's bytes. The server writes every command as an array of bulk strings, which has
one encoding, so encoding a parsed command again gives its size.
"""

import bisect
import itertools
import re
import time

from crossfeed.model.errors import TransientError
from crossfeed.sources.valkey.client import Client
from crossfeed.sources.valkey.connection import Connection, encode_command

Command = list[bytes]

# The RDB that precedes the stream then holds no keys. The server requires `capa eof` for this filter.
HANDSHAKE_REQUEST = ("REPLCONF", "capa", "eof", "capa", "psync2", "rdb-filter-only", "")

_KEEPALIVE_SECONDS = 0.1
_PROBE_SECONDS = 2.0
_MAX_FAILED_PROBE_COUNT = 4
# A line of INFO replication for a replica that announces no port and has just acknowledged offset 0.
_LIVE_CONSUMER_PATTERN = re.compile(r",port=0,state=\w+,offset=0,lag=[0-2]\b")
# The RDB's auxiliary field, followed by an integer of 1, 2 or 4 bytes.
_STREAM_DATABASE_PATTERN = re.compile(rb"\xfa\x0erepl-stream-db(?:\xc0(.)|\xc1(..)|\xc2(....))", re.DOTALL)


class ReplicationStream:
    """A PSYNC connection.

    Attributes:
        is_continued: Whether the stream starts at the requested offset. If not, it starts at the head.
        initial_database: The database that is selected at the start, if the stream is not continued.
        offset: The end of the last command that was consumed.
        received_offset: The end of the last command that has arrived.
    """

    def __init__(
        self, connection: Connection, client: Client, replication_id: str | None, offset: int
    ) -> None:
        self._connection = connection
        self._commands: list[Command] = []
        self._end_offsets: list[int] = []
        self._client = client
        self._keepalive_time = 0.0
        self._probe_time = time.monotonic() + _PROBE_SECONDS
        self._failed_probe_count = 0
        connection.execute(*HANDSHAKE_REQUEST)
        connection.send([("PSYNC", replication_id, offset + 1) if replication_id else ("PSYNC", "?", -1)])
        line, data = self._receive_line(b"")
        reply = line.decode(errors="replace")
        status, *arguments = reply.split()
        if status not in ("+CONTINUE", "+FULLRESYNC"):
            raise connection.translate_error_reply("PSYNC", reply.removeprefix("-"))
        self.is_continued = status == "+CONTINUE"
        self.replication_id = arguments[0]
        self.offset = self.received_offset = offset if self.is_continued else int(arguments[1])
        self.initial_database = 0
        if not self.is_continued:
            data = self._skip_rdb(data)
        self._append(data)

    def receive(self, timeout: float) -> bool:
        """Wait up to `timeout` seconds for more of the stream. Return whether any has arrived."""
        data = self._poll(timeout)
        self._append(data)
        return bool(data)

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

    def _poll(self, timeout: float) -> bytes:
        if time.monotonic() >= self._keepalive_time:
            # The server starts the stream on an ACK and drops a replica that sends none. Offset 0 never
            # satisfies another client's WAIT.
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
        is_alive = any(map(_LIVE_CONSUMER_PATTERN.search, info.values()))
        self._failed_probe_count = 0 if is_alive else self._failed_probe_count + 1
        if self._failed_probe_count >= _MAX_FAILED_PROBE_COUNT:
            raise TransientError(f"{self._connection.label}: the replication connection is unresponsive.")

    def _append(self, data: bytes) -> None:
        if commands := self._connection.parse(data):
            sizes = map(len, map(encode_command, map(tuple, commands)))
            end_offsets = itertools.accumulate(sizes, initial=self.received_offset)
            self._end_offsets += itertools.islice(end_offsets, 1, None)
            self._commands += commands
            self.received_offset = self._end_offsets[-1]

    def _receive_line(self, data: bytes) -> tuple[bytes, bytes]:
        """Return the first line and the bytes after it. A server that waits to fork sends newlines."""
        while b"\r\n" not in data:
            data += self._poll(_KEEPALIVE_SECONDS)
        line, _, data = data.lstrip(b"\n").partition(b"\r\n")
        return line, data

    def _skip_rdb(self, data: bytes) -> bytes:
        header, data = self._receive_line(data)
        if not header.startswith(b"$EOF:"):
            raise self._connection.translate_error_reply("PSYNC", header.decode(errors="replace"))
        end_marker = header.removeprefix(b"$EOF:")
        while end_marker not in data:
            data += self._poll(_KEEPALIVE_SECONDS)
        rdb, _, data = data.partition(end_marker)
        # A replica forwards its primary's stream, so it cannot start with a SELECT of its own.
        if match := _STREAM_DATABASE_PATTERN.search(rdb):
            self.initial_database = int.from_bytes(b"".join(match.groups(b"")), "little")
        return data
