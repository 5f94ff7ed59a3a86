"""The proof that the server still writes the binary log that a stream is reading.

`RESET BINARY LOGS` deletes the files and starts again at number 1, and the server need not end a stream. That
stream stays at the end of a deleted file, and later continues with the new file of the next number. An
offset alone then says nothing about the events before it.

| After a reset, the new log | Shown by |
|---|---|
| Ends before a position that was seen | The head |
| Ends at that position | The server's count of `RESET` statements, and then another event at the position |
| Ends later in the same file | The server, which cannot send the next event |
| Has a later file | Another event at the last position of the file that the stream has left |

A server without `log_replica_updates` may also have been a replica for a while, as between a switchover and
its reversal. Its log then lacks that time's transactions, but its GTIDs have them.
"""

import threading

import msgspec

from crossfeed.model.errors import LogGapError
from crossfeed.sources.mysql.connection import Connection, ConnectionPool
from crossfeed.sources.mysql.log.event_stream import FIRST_OFFSET
from crossfeed.sources.mysql.log.gtids import fetch_replicated_gtids
from crossfeed.sources.mysql.log.reader import Boundary, FileEnd, check_boundary
from crossfeed.sources.mysql.server import BinlogPosition, fetch_head, fetch_settings, is_replica


class ReplicationState(msgspec.Struct, frozen=True, array_like=True):
    """What the server had applied as a replica, and whether it logs such transactions."""

    gtids: str
    is_logged: bool


class ContinuityChecker:
    """Create it before the stream. Any thread may call `fetch_head`.

    Attributes:
        replication: The last state that `find_unlogged_replication` has accounted for.
    """

    def __init__(
        self,
        pool: ConnectionPool,
        connection: Connection,
        start: Boundary,
        replication: ReplicationState | None,
    ) -> None:
        settings = fetch_settings(connection)
        self._pool, self._boundary = pool, start
        self._is_logged = settings.logs_replicated_changes
        self._is_primary = settings["read_only"] == "OFF" or not is_replica(connection)
        self.replication = replication or ReplicationState(
            fetch_replicated_gtids(connection), self._is_logged
        )
        self._lock = threading.Lock()
        self._highest_position = start.position
        # A statement is counted when it starts, so the boundary is checked for two heads after a change.
        self._reset_counts = (_fetch_reset_count(connection),) * 2

    def fetch_head(self, connection: Connection) -> BinlogPosition:
        """Return the head. A stream that has reached it has every commit that preceded this call."""
        highest_position, head = self._highest_position, fetch_head(connection)
        if head.offset < highest_position.offset:
            raise LogGapError(
                f"{self._pool.context.label}: the binary log now ends before {highest_position}"
            )
        self._add_position(head)
        if (boundary := self._boundary).position.offset >= head.offset:
            counts, count = self._reset_counts, _fetch_reset_count(connection)
            if count != counts[0]:
                self._check_boundary(boundary, may_be_purged=True)
            self._reset_counts = (counts[1], count)
        return head

    def check_primary(self, connection: Connection) -> None:
        """Raise `TransientError` if a switchover has left the open connections with the former primary."""
        if self._is_primary and connection.query("SELECT @@read_only")[0][0] not in (0, "OFF"):
            with self._pool.open_temporary_connection():
                pass

    def find_unlogged_replication(self) -> bool:
        """Return whether the server has applied transactions without logging them, since the last call."""
        if self._is_logged and self.replication.is_logged:
            return False
        with self._pool.acquire() as connection:
            gtids = fetch_replicated_gtids(connection)
        earlier, self.replication = self.replication, ReplicationState(gtids, self._is_logged)
        return gtids != earlier.gtids

    def check_progress(self, boundary: Boundary, file_end: FileEnd | None) -> None:
        """Accept the stream up to `boundary`. `file_end` is that of the first file that it has left."""
        if file_end:
            self._check_boundary(file_end.boundary, may_be_purged=file_end.names_next_file)
        self._boundary = boundary
        self._add_position(boundary.position)

    def _add_position(self, position: BinlogPosition) -> None:
        with self._lock:
            self._highest_position = max(self._highest_position, position, key=lambda item: item.offset)

    def _check_boundary(self, boundary: Boundary, may_be_purged: bool) -> None:
        if (
            boundary.position.file_offset >> 32
        ):  # No request can name it. The file's time identifies the file.
            boundary = Boundary(
                BinlogPosition(boundary.position.file_name, FIRST_OFFSET), boundary.file_created_at
            )
        try:
            with self._pool.open_temporary_connection() as connection:
                check_boundary(connection, boundary)
        except LogGapError:
            with self._pool.acquire() as connection:
                first_file_name = connection.query("SHOW BINARY LOGS")[0][0]
            if not (may_be_purged and BinlogPosition(first_file_name, 0).offset > boundary.position.offset):
                raise


def _fetch_reset_count(connection: Connection) -> int:
    return int(connection.query("SHOW GLOBAL STATUS LIKE 'Com_reset'")[0][1])
