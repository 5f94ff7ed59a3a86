"""Obtains a replication stream that does not count for `min-replicas-to-write`.

The server counts only replicas in the state `online`. In Valkey's dual-channel replication, a replica takes
its RDB on one connection, and names that connection's client ID on a second one. The second then receives the
stream in the state `bg_transfer`, until its first `REPLCONF ACK`, which capture never sends.

Valkey 8 and later accept this also without `dual-channel-replication-enabled`. It costs the server one fork,
after `repl-diskless-sync-delay`, for an RDB that holds no keys.
"""

import re
import time
from typing import NamedTuple

from crossfeed.model.errors import CrossfeedError
from crossfeed.sources.valkey.client import Client
from crossfeed.sources.valkey.connection import Connection

_POLL_SECONDS = 0.001
_POLL_INTERVAL_SECONDS = 0.05
_RETRY_SECONDS = 60.0
_HANDSHAKE_REQUEST = ("REPLCONF", "capa", "eof", "rdb-only", 1, "rdb-channel", 1, "rdb-filter-only", "")
_REPLY_PATTERN = re.compile(rb"\$ENDOFF:(\d+) \w+ \S+ (\d+)\r\n.*?\$EOF:(\w{40})\r\n.*?\3", re.DOTALL)
# By release series. Earlier versions fail an assertion if they are demoted, and loaded from their new
# primary, within a minute of a transfer that no PSYNC has named.
_FIRST_SAFE_VERSIONS: dict[tuple[int, ...], tuple[int, ...]] = {(8, 0): (8, 0, 7), (8, 1): (8, 1, 6)}
_FIRST_SAFE_LATER_VERSION = (9, 0, 2)


def is_rdb_channel_safe(valkey_version: tuple[int, ...]) -> bool:
    """Return whether the server has the RDB channel, and survives an abandoned transfer."""
    return valkey_version >= _FIRST_SAFE_VERSIONS.get(valkey_version[:2], _FIRST_SAFE_LATER_VERSION)


class RdbTransfer(NamedTuple):
    """The server keeps its stream from `offset` on, for the PSYNC that names `client_id`."""

    offset: int
    client_id: int


class RdbChannel:
    """Requests a transfer from the server of `client`, at most once in `_RETRY_SECONDS`."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._connection: Connection | None = None
        self._data = b""
        self._next_request_at = self._next_poll_at = 0.0

    def poll_transfer(self) -> RdbTransfer | None:
        """Return a complete transfer, repeatedly until `close`. Most calls return None at once."""
        if time.monotonic() < self._next_poll_at:
            return None
        self._next_poll_at = time.monotonic() + _POLL_INTERVAL_SECONDS
        try:
            if self._connection is None and time.monotonic() >= self._next_request_at:
                self._next_request_at = time.monotonic() + _RETRY_SECONDS
                origin = self._client.connection
                self._connection = Connection(self._client.context, origin.address, origin.login)
                self._connection.execute(*_HANDSHAKE_REQUEST)
                self._connection.send([(self._connection.login.psync_command, "?", -1)])
            if self._connection and not _REPLY_PATTERN.search(self._data):
                self._data += self._connection.poll(_POLL_SECONDS)
        except CrossfeedError:
            self.close()
        if self._data.lstrip().startswith(b"-"):  # An error reply, as after a failed fork.
            self.close()
        reply = _REPLY_PATTERN.search(self._data)
        return RdbTransfer(int(reply[1]), int(reply[2])) if reply else None

    def close(self) -> None:
        if self._connection:
            self._connection.close()
        self._connection, self._data = None, b""
