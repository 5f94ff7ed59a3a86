"""Computes some keys' values at a checkpoint of capture, without capture's copy of them.

A read has its own offset, which is rarely that of a checkpoint. So a second stream carries the values from
there to a later checkpoint. It is joined at its head, which costs the server no fork but leaves the selected
database unknown. The keys are therefore read after a first checkpoint, whose token names that database.
"""

import time
from collections import deque
from collections.abc import Sequence
from contextlib import ExitStack, closing

import numpy as np

from crossfeed.model.changes import Changes, Operation
from crossfeed.model.errors import TransientError
from crossfeed.model.positions import Checkpoint
from crossfeed.sources.context import ShardContext
from crossfeed.sources.reads import RowReplay
from crossfeed.sources.valkey.client import Client, KeyRead
from crossfeed.sources.valkey.connection import Connection
from crossfeed.sources.valkey.interpreter import Interpreter
from crossfeed.sources.valkey.replication_info import WriteQuorum
from crossfeed.sources.valkey.state import ResumeToken, decode_record
from crossfeed.sources.valkey.stream import open_stream_at_head
from crossfeed.sources.valkey.table_copy import TableCopy
from crossfeed.sources.valkey.table_layout import TableLayout

_READ_KEY_COUNT = 2000
_MAX_RECEIVE_SECONDS = 1.0


class _ServerReplay:
    """Follows one server's stream. `copy` has the values that are known at its offset."""

    def __init__(
        self, client: Client, connection: Connection, layout: TableLayout, keys: Sequence[bytes]
    ) -> None:
        self._client = client
        self._keys = keys
        self._quorum = WriteQuorum(client)
        self._reads: deque[KeyRead] = deque()
        self._last_read_offset: int | None = None
        info = self._fetch_checked_info()
        self._stream = open_stream_at_head(connection, client, info)
        self.copy = TableCopy(layout)
        self.copy.start_scan()
        self.copy.may_hide_expired = info["role"] != "master"
        self._interpreter = Interpreter([self.copy], connection.login.database, None, client.declares_keys)

    def try_reach(self, checkpoint: Checkpoint, token: ResumeToken) -> bool:
        offset, selected_database = self._find_stream_state(checkpoint, token)
        self._receive_stream()
        if not self._stream.offset <= offset <= self._stream.received_offset:
            return False
        if self._last_read_offset is None:
            self._interpreter.apply(self._stream.consume(offset))
            self._interpreter.selected_database = selected_database
            self._last_read_offset = self._read_keys()
        if offset < self._last_read_offset:
            return False
        while self._reads:
            read = self._reads.popleft()
            self._interpreter.apply(self._stream.consume(int(read.info["master_repl_offset"])))
            self.copy.update(read.values[self.copy.layout])
        self._interpreter.apply(self._stream.consume(offset))
        return True

    def _find_stream_state(self, checkpoint: Checkpoint, token: ResumeToken) -> tuple[int, int | None]:
        """Return this stream's offset and selected database at `checkpoint`."""
        states = {node.replication_id: (node.offset, node.selected_database) for node in token.nodes}
        states[token.replication_id] = (checkpoint.position.offset, token.selected_database)
        if self._stream.replication_id not in states:
            raise TransientError(f"capture has left {self._client.connection.label}, as in a failover.")
        return states[self._stream.replication_id]

    def _read_keys(self) -> int:
        """Return an offset that includes the deletes of the expired keys that the reads have found."""
        for start in range(0, len(self._keys), _READ_KEY_COUNT):
            keys = {self.copy.layout: self._keys[start : start + _READ_KEY_COUNT]}
            self._reads.append(self._client.read_keys(keys, checks_existence=True))
            self._receive_stream()
        return int(self._reads[-1].later_info["master_repl_offset"]) if self._reads else 0

    def _receive_stream(self) -> None:
        self._fetch_checked_info()
        deadline = time.monotonic() + _MAX_RECEIVE_SECONDS
        while self._stream.receive(0) and time.monotonic() < deadline:
            pass

    def _fetch_checked_info(self) -> dict[str, str]:
        info = self._client.fetch_info("replication")
        if not self._quorum.is_met(info):
            raise TransientError(
                f"{self._client.connection.label} lacks its min-replicas-to-write, and the stream that "
                "verifies its changing keys would count as a replica.",
                "Restore the replicas, and verify again.",
            )
        return info


class KeyReplay(RowReplay):
    """Replays `keys` on each of the primaries `clients`. Closing `resources` ends the streams."""

    def __init__(
        self,
        context: ShardContext,
        clients: Sequence[Client],
        layout: TableLayout,
        keys: Sequence[bytes],
        resources: ExitStack,
    ) -> None:
        self._layout = layout
        self._keys = keys
        self._servers: list[_ServerReplay] = []
        for client in clients:
            connection = Connection(context, client.connection.address, client.connection.login)
            resources.enter_context(closing(connection))
            self._servers.append(_ServerReplay(client, connection, layout, keys))

    def try_reach(self, checkpoint: Checkpoint) -> bool:
        token = decode_record(checkpoint.resume_token, ResumeToken)
        results = [server.try_reach(checkpoint, token) for server in self._servers]
        return all(results)

    def build_changes(self) -> Changes:
        """Omits a key that capture has had to read again too, or that several nodes have."""
        copies = [server.copy for server in self._servers]
        known_keys = set(self._keys)
        for copy in copies:
            known_keys = known_keys.intersection(copy.list_written_keys()) - copy.unknown_keys
        values: dict[bytes, bytes | None] = {}
        for key in known_keys:
            found = [value for copy in copies if (value := copy.get_exact(key)) is not None]
            if len(found) <= 1:
                values[key] = found[0] if found else None
        operations = [Operation.DELETE if value is None else Operation.UPSERT for value in values.values()]
        rows = self._layout.build_rows(list(values), list(values.values()))
        return Changes(rows, np.array(operations, np.uint8))
