"""Finds the database that is selected in a replication stream which was joined at its head.

The server writes SELECT only when the database changes, or after a full resynchronization. So a second
connection asks for one, with an RDB that holds no keys and names the selected database at its offset.

The server forks once that connection has been silent for `repl-diskless-sync-delay`, which is 5 seconds by
default. Any byte restarts the delay, so the probe never sends a keepalive.
"""

import re
from typing import NamedTuple

from crossfeed.model.errors import TransientError
from crossfeed.sources.valkey.connection import Connection

_POLL_SECONDS = 0.001
# A server that waits to fork sends a newline every second.
_REPLY_PATTERN = re.compile(rb"\n*\+FULLRESYNC (\w+) (\d+)\r\n\n*\$EOF:(\w{40})\r\n(.*?)\3", re.DOTALL)
_ERROR_PATTERN = re.compile(rb"\n*-(.*)\r\n")
# The RDB's auxiliary field, followed by an integer of 1, 2 or 4 bytes.
_STREAM_DATABASE_PATTERN = re.compile(rb"\xfa\x0erepl-stream-db(?:\xc0(.)|\xc1(..)|\xc2(....))", re.DOTALL)


class Selection(NamedTuple):
    """`database` applies to the commands from `offset` up to the next SELECT."""

    replication_id: str
    offset: int
    database: int


class DatabaseProbe:
    """Reads the reply to a PSYNC that the server does not continue. `data` is what has arrived of it."""

    def __init__(self, connection: Connection, data: bytes = b"") -> None:
        self.connection = connection
        self._data = data
        self._is_closed = False

    def check_reply(self) -> None:
        """Raise if the server has rejected the request."""
        self._data += self.connection.poll(_POLL_SECONDS)
        if match := _ERROR_PATTERN.match(self._data):
            raise self.connection.translate_error_reply("PSYNC", match[1].decode(errors="replace"))

    def poll_selection(self) -> Selection | None:
        """Return the result if it has arrived. After a failure, only a SELECT reveals the database."""
        if not self._is_closed:
            try:
                self.check_reply()
            except TransientError:
                self.close()
        if not (reply := _REPLY_PATTERN.match(self._data)):
            return None
        self.close()
        field = _STREAM_DATABASE_PATTERN.search(reply[4])
        database = int.from_bytes(b"".join(field.groups(b"")), "little") if field else 0
        return Selection(reply[1].decode(), int(reply[2]), database)

    def close(self) -> None:
        self._is_closed = True
        self.connection.close()
