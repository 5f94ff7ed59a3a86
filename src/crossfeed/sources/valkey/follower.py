"""Keeps the table copies equal to the server's keys at the stream's offset.

Invariant: every value that a copy knows is the key's value at `stream.offset`.

Commands such as HINCRBY are not idempotent, so values cannot be loaded first and the stream replayed over
them. Instead each read is a transaction that includes `INFO replication`, which gives the offset at which
its values hold. The stream is applied up to that offset, and only then are the values stored.

While a scan runs, a key that is not in the copy is unknown. When it ends, a key that exists either existed
throughout, so SCAN returned it, or was written by a command, which stored its value or marked it unknown.
The copies are *exact* when no scan runs, no key is unknown, and the stream is outside MULTI.

Unknown keys are read again. Under continuous traffic the commands before that read mark further keys, so the
copies might never be exact at the offset of a read. Two rules counter that:

- A value that was read at a later offset also holds at the current one, if no command in between may change
  the key. This resolves keys that are written rarely.
- Each read repeats the keys of the earlier attempts. This resolves keys that are written all the time.
"""

import itertools
import time
from collections import deque
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from crossfeed.model.errors import TransientError
from crossfeed.sources.valkey.client import Client, KeyRead
from crossfeed.sources.valkey.interpreter import Interpreter
from crossfeed.sources.valkey.replication_info import WriteQuorum, has_write_quorum
from crossfeed.sources.valkey.stream import StreamStart, restart_probe
from crossfeed.sources.valkey.table_copy import Scan, TableCopy, Value

# A transaction blocks the server for about a microsecond per key.
_MAX_READ_KEY_COUNT = 10_000
_MAX_LOOKAHEAD_BYTES = 4 << 20
_MIN_RESOLVE_SECONDS = 0.1

TableValues = dict[TableCopy, dict[bytes, Value]]


@dataclass(frozen=True)
class _PendingRead:
    """Values that hold at `offset`, and wait for the stream to reach it.

    Attributes:
        later_offset: Includes the deletes that the read caused.
        is_reread: Whether the read's only purpose is to resolve unknown keys.
        finished_scan: The scan whose last keys these are.
    """

    values: TableValues
    offset: int
    later_offset: int
    is_reread: bool
    finished_scan: Scan | None


class Follower:
    """Merges the replication stream and reads of keys into `tables`.

    Attributes:
        info: The last `INFO replication` that passed `check_server`, at the monotonic `info_time`.
    """

    def __init__(self, client: Client, start: StreamStart, tables: Sequence[TableCopy]) -> None:
        self._client = client
        self._quorum = WriteQuorum(client)
        self.stream = start.stream
        self._probe = start.probe
        self._start_offset = start.stream.offset
        self._tables = tables
        for table in () if start.is_continued else tables:
            table.start_scan()
        database = client.connection.login.database
        self.interpreter = Interpreter(tables, database, start.selected_database, client.declares_keys)
        self._repeated_keys: dict[TableCopy, set[bytes]] = {table: set() for table in tables}
        self._reads: deque[_PendingRead] = deque()
        info = client.fetch_info("replication")
        self.info: Mapping[str, str] = info
        self.info_time = time.monotonic()
        self._is_replica = info["role"] != "master"
        self._promotion_offset = int(info["second_repl_offset"])
        if has_write_quorum(info):
            self.check_server(info)
            self.stream.receive(0)  # Requests the exemption, and disconnects if the replicas do not suffice.

    def advance(self, duration: float) -> bool:
        """Work for about `duration` seconds. Return whether the copies are exact."""
        self._resolve_database()
        for table in self._tables:
            table.may_hide_expired = self._is_replica or self.stream.offset < self._promotion_offset - 1
        if self._is_exact():
            self._apply_stream(duration)
        return self.resolve(duration)

    def buffer_stream(self) -> None:
        """Receive what has arrived, so that the server does not drop a stream whose offset stays."""
        deadline = time.monotonic() + _MIN_RESOLVE_SECONDS
        while self.stream.receive(0) and time.monotonic() < deadline:
            pass

    def resolve(self, duration: float) -> bool:
        """Like `advance`, but go only as far in the stream as the copies need to be exact."""
        deadline = time.monotonic() + max(duration, _MIN_RESOLVE_SECONDS)
        while not self._is_exact():
            if time.monotonic() >= deadline:
                return False
            if scanned_tables := [table for table in self._tables if table.scan and table.scan.cursor]:
                self._read_scan_chunk(scanned_tables[0])
            elif self._reads:
                self.stream.receive(deadline - time.monotonic())
            elif self.interpreter.is_in_transaction:
                self._finish_transaction(deadline - time.monotonic())
            else:
                self._read_unknown_keys()
            self._merge_reads(deadline)
        for keys in self._repeated_keys.values():
            keys.clear()
        return True

    def describe_wait(self) -> str | None:
        """Return what the copies lack to be exact, or None if they are."""
        if any(table.scan and table.scan.cursor for table in self._tables):
            return "the scan of the keys to end"
        if self._reads or self.interpreter.is_in_transaction:
            return "the replication stream to deliver the commands that the server has already run"
        return None if self._is_exact() else "keys that are being replaced to be read again"

    def require_head(self) -> None:
        """Make the next exact state include the server's current offset."""
        self._read_keys({})

    def fetch_head_offset(self) -> int:
        """Return the server's current offset. Thread-safe."""
        return self._get_offset(self._client.fetch_info("replication"))

    def check_server(self, info: Mapping[str, str]) -> None:
        """Raise `TransientError` unless the stream of the server with this `info` may be followed further."""
        label = self._client.connection.label
        if info["master_replid"] != self.stream.replication_id:
            raise TransientError(f"{label} has changed its replication ID, as in a failover.")
        if info.get("master_link_status", "up") != "up":
            raise TransientError(f"{label} is a replica that has lost the connection to its primary.")
        if not self.stream.is_exempt:
            self._quorum.check_replicas(info)
        self.info, self.info_time = info, time.monotonic()
        self.stream.record_head(
            int(info["master_repl_offset"]), not self._quorum.is_met(info), has_write_quorum(info)
        )

    def _resolve_database(self) -> None:
        if self._probe is None:
            return
        if self.interpreter.selected_database is not None:
            self._probe.close()
            self._probe = None
        elif (
            (selection := self._probe.poll_selection())
            and selection.replication_id == self.stream.replication_id
            and selection.offset <= self.stream.offset
        ):
            if selection.offset < self._start_offset:  # The stream may have missed a SELECT in between.
                self._probe = restart_probe(self._probe)
            else:
                self.interpreter.selected_database = selection.database

    def _get_offset(self, info: Mapping[str, str]) -> int:
        self.check_server(info)
        return int(info["master_repl_offset"])

    def _is_exact(self) -> bool:
        is_incomplete = any(table.scan or table.unknown_keys for table in self._tables)
        return not (is_incomplete or self._reads or self.interpreter.is_in_transaction)

    def apply_until(self, offset: int) -> None:
        self.interpreter.apply(self.stream.consume(offset))

    def _apply_stream(self, duration: float) -> None:
        deadline = time.monotonic() + duration
        while True:
            self.stream.receive(deadline - time.monotonic())
            self.apply_until(self.stream.received_offset)
            if time.monotonic() >= deadline:
                return

    def _finish_transaction(self, timeout: float) -> None:
        if self.stream.offset == self.stream.received_offset:
            self.stream.receive(timeout)
        commands = self.stream.peek(self.stream.offset, self.stream.received_offset)
        ends = (end_offset for command, end_offset in commands if command[0].upper() == b"EXEC")
        self.apply_until(next(ends, self.stream.received_offset))

    def _read_scan_chunk(self, table: TableCopy) -> None:
        scan = table.scan
        assert scan is not None and scan.cursor is not None
        page, read = self._client.read_scan_page(table.layout, scan.cursor)
        scan.cursor = page.next_cursor
        if page.values:
            self._queue_read(read)
        for keys in page.split_unread_keys():
            self._read_keys({table: keys})
        if scan.cursor is None:
            self._read_keys({}, finished_scan=scan)

    def _read_unknown_keys(self) -> None:
        for table, keys in self._repeated_keys.items():
            if len(keys) > _MAX_READ_KEY_COUNT:
                keys.clear()
            keys.update(itertools.islice(table.unknown_keys, _MAX_READ_KEY_COUNT))
        self._read_keys({table: list(keys) for table, keys in self._repeated_keys.items()}, is_reread=True)

    def _read_keys(
        self,
        keys: Mapping[TableCopy, list[bytes]],
        is_reread: bool = False,
        finished_scan: Scan | None = None,
    ) -> None:
        layout_keys = {table.layout: table_keys for table, table_keys in keys.items() if table_keys}
        read = self._client.read_keys(layout_keys, checks_existence=is_reread)
        if self._get_offset(read.info) < self.stream.received_offset:
            raise TransientError(
                f"{self._client.connection.label} is behind its own replication stream.",
                "The URL must lead to one server, not to a load balancer over several.",
            )
        self._queue_read(read, is_reread, finished_scan)

    def _queue_read(self, read: KeyRead, is_reread: bool = False, finished_scan: Scan | None = None) -> None:
        offset, later_offset = self._get_offset(read.info), self._get_offset(read.later_info)
        values = {table: read.values.get(table.layout, {}) for table in self._tables}
        self._reads.append(_PendingRead(values, offset, later_offset, is_reread, finished_scan))

    def _merge_reads(self, deadline: float) -> None:
        """Store the reads whose offsets the stream reaches without waiting."""
        while self._reads:
            read = self._reads[0]
            if read.later_offset - self.stream.offset > _MAX_LOOKAHEAD_BYTES:
                self.apply_until(read.offset)
            if self.stream.received_offset >= read.later_offset:
                self._store_read(self._reads.popleft())
            elif not self.stream.receive(0) or time.monotonic() >= deadline:
                return

    def _store_read(self, read: _PendingRead) -> None:
        offset = self._skip_lazy_expiry(read)
        if read.is_reread and self._are_unknown_keys_unchanged(offset):
            for table, values in read.values.items():
                for key in table.unknown_keys & values.keys():
                    table.set(key, values[key])
            return
        self.apply_until(offset)
        if self.stream.offset != offset:
            raise TransientError(f"{self._client.connection.label}: no command ends at offset {offset}.")
        for table, values in read.values.items():
            table.update(values)
            if table.scan is read.finished_scan:
                table.scan = None

    def _are_unknown_keys_unchanged(self, offset: int) -> bool:
        """Return whether the unknown keys have the same values now as at the later `offset`."""
        keys = set().union(*(table.unknown_keys for table in self._tables))
        commands = self.stream.peek(self.stream.offset, offset)
        return not any(self.interpreter.may_change(command, keys) for command, _ in commands)

    def _skip_lazy_expiry(self, read: _PendingRead) -> int:
        """Return the end of the deletes that `read` caused, or its offset if there are none.

        Reading an expired key deletes it. The read sees no key, but the delete follows the read's offset.
        """
        offset = read.offset
        is_in_transaction = False
        for command, end_offset in self.stream.peek(read.offset, read.later_offset):
            name = command[0].upper()
            if name in (b"MULTI", b"EXEC"):
                is_in_transaction = name == b"MULTI"
            elif name in (b"DEL", b"UNLINK"):
                if any(_has_value(read.values, key) for key in command[1:]):
                    break
            elif name != b"SELECT":
                break
            if not is_in_transaction:
                offset = end_offset
        return offset


def _has_value(values: TableValues, key: bytes) -> bool:
    return any(isinstance(table_values.get(key), bytes) for table_values in values.values())
