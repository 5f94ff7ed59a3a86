"""Sends a feed's rows to its client, for COPY or for FETCH."""

import copy
import time
from collections.abc import Generator, Sequence
from typing import NoReturn

import numpy as np
import pyarrow as pa

from crossfeed.serving.admission import Cancellation
from crossfeed.serving.context import ReaderContext
from crossfeed.serving.encoding.copy_out import start_copy
from crossfeed.serving.encoding.values import encode_copy_rows, encode_data_rows, get_contiguous_bytes
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.sessions.feed import ChangeFeed, Changes
from crossfeed.serving.sql.settings import SessionSettings
from crossfeed.serving.sql.sized_cache import SizedCache
from crossfeed.serving.sql.subscription_syntax import Subscribe
from crossfeed.serving.subscriptions.net_rows import WEIGHT
from crossfeed.serving.wire import pg_types
from crossfeed.serving.wire.chunks import expand_format_flags
from crossfeed.serving.wire.pg_types import ResultColumn
from crossfeed.serving.wire.protocol import ClientSocket, CopyFormat
from crossfeed.serving.wire.startup import Login

CLIENT_TIMEOUT_SECONDS = 60.0
"""A subscriber keeps an old version in memory, so one that reads nothing for this long is disconnected."""

_MAX_SHARED_BYTES = 2**16
# Subscribers get the same table for a small delta. An entry holds it, so that its id is not reused.
_shared_messages: SizedCache[tuple[pa.Table | None, pa.Array]] = SizedCache(4 * 2**20)


class Subscription:
    """Only the session's own thread ever waits for its client.

    Attributes:
        deadline: When the session must end, unless its client fetches rows.
    """

    def __init__(
        self,
        context: ReaderContext,
        login: Login,
        settings: SessionSettings,
        cancellation: Cancellation,
        command: Subscribe,
    ) -> None:
        self._feed = feed = ChangeFeed(context, login, copy.copy(settings), cancellation, command.view_name)
        self.columns = [
            ResultColumn("version", pg_types.INT8),
            ResultColumn(WEIGHT, pg_types.INT8),
            *feed.columns,
        ]
        self.deadline = time.monotonic() + CLIENT_TIMEOUT_SECONDS
        self._after_version = command.after_version
        self._cancellation = cancellation
        self._changes: Generator[Changes, None, None] | None = None
        self._messages = pa.array([], pa.large_binary())
        self._ends_version = self._has_failed = False

    def close(self) -> None:
        if self._changes:
            self._changes.close()
        self._feed.close()

    def copy_rows(self, client: ClientSocket, command: Subscribe) -> NoReturn:
        """`statement_timeout` does not apply."""
        assert command.copy_format
        self._cancellation.raise_if_canceled()
        self._cancellation.start_statement(0)
        start_copy(client, self.columns, command.copy_format)
        while True:
            client.flush()
            self.write_rows(client, None, (), command.copy_format)

    def write_rows(
        self,
        client: ClientSocket | None,
        max_row_count: int | None,
        binary_flags: Sequence[bool],
        copy_format: CopyFormat | None = None,
    ) -> int:
        """Wait for the next rows, and write them up to the end of their version. Return their number."""
        if self._has_failed:
            raise SqlError(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "an earlier fetch from the cursor has failed"
            )
        self._has_failed, row_count = True, 0
        flags = expand_format_flags(binary_flags, len(self.columns))
        if self._changes is None:
            self._changes = self._feed.read_changes(self._after_version, flags[2:])
        while row_count != max_row_count:
            self._cancellation.raise_if_canceled()
            if not len(self._messages):
                changes = next(self._changes)
                self._messages = self._encode_changes(changes, flags, copy_format)
                self._ends_version = changes.table is None
            rows = self._messages[: None if max_row_count is None else max_row_count - row_count]
            self._messages, row_count = self._messages[len(rows) :], row_count + len(rows)
            self.deadline = time.monotonic() + CLIENT_TIMEOUT_SECONDS
            if client:
                client.deadline = self.deadline
                client.write_bytes(get_contiguous_bytes(rows))
            if self._ends_version:
                break
        self._has_failed = False
        return row_count

    def _encode_changes(
        self, changes: Changes, flags: list[bool], copy_format: CopyFormat | None
    ) -> pa.Array:
        """Each of Arrow's calls hands the GIL over, which costs many concurrent subscribers far more."""
        key = (changes.version, id(changes.table), copy_format, *flags)
        if entry := _shared_messages.get(key):
            return entry[1]
        cells = self._build_cells(changes, flags)
        messages = encode_copy_rows(cells, copy_format) if copy_format else encode_data_rows(cells)
        table_bytes = 0 if changes.table is None else changes.table.get_total_buffer_size()
        if (byte_count := table_bytes + messages.get_total_buffer_size()) <= _MAX_SHARED_BYTES:
            _shared_messages.put(key, (changes.table, messages), byte_count)
        return messages

    def _build_cells(self, changes: Changes, flags: list[bool]) -> list[pa.Array]:
        if changes.table is None:
            weights, cells = np.zeros(1, np.int64), [pa.nulls(1, pa.large_binary())] * len(self._feed.columns)
        else:
            *cells, weight_array = (column.combine_chunks() for column in changes.table.columns)
            weights = weight_array.to_numpy()
        versions = _encode_integers(np.array([changes.version]), flags[0])
        return [pa.repeat(versions[0], len(weights)), _encode_integers(weights, flags[1]), *cells]


def _encode_integers(values: np.ndarray, is_binary: bool) -> pa.Array:
    if not is_binary:
        return pa.array(values).cast(pa.large_string()).cast(pa.large_binary())
    data = pa.py_buffer(values.astype(">i8"))
    return pa.Array.from_buffers(pa.binary(8), len(values), [None, data]).cast(pa.large_binary())
