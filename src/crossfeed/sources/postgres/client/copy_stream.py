"""Reception of CopyData messages into one buffer, without the GIL.

psycopg creates a Python object per message, which costs several times as much as decoding it. So a compiled
loop calls libpq directly, and libpq still does authentication, TLS and framing.
"""

import select
import time

import numba
import numpy as np
import psycopg
from numpy.typing import NDArray

from crossfeed.sources.postgres.client.connection import Connection
from crossfeed.sources.postgres.client.libpq import consume_input, copy_memory, free_memory, get_copy_data

_NO_MESSAGE, _COPY_ENDED, _CONNECTION_FAILED, _BUFFER_FULL, _LIMIT_REACHED = 0, -1, -2, -3, -4
MAX_BYTES_PER_CALL = 4 << 20
COPY_HEADER_SIZE = 19


class CopyStream:
    """The messages that a connection in COPY mode has received and the caller has not discarded.

    Message `i` is `data[offsets[i]:offsets[i + 1]]`.
    """

    def __init__(self, connection: Connection) -> None:
        self.data: NDArray[np.uint8] = np.empty(1 << 20, np.uint8)
        self.message_count = 0
        self.has_ended = False
        self.last_receive_time = time.monotonic()
        self._connection = connection
        self._offsets = np.zeros(1 << 14, np.int64)
        self._pending_message = np.zeros(2, np.int64)  # Address and length, while the buffer grows.
        self._poller = select.poll()
        self._poller.register(connection.fileno(), select.POLLIN)

    @property
    def offsets(self) -> NDArray[np.int64]:
        return self._offsets[: self.message_count + 1]

    @property
    def byte_count(self) -> int:
        return int(self._offsets[self.message_count])

    def wait_for_input(self, min_seconds: float, max_seconds: float) -> None:
        time.sleep(min(min_seconds, max_seconds))
        if max_seconds > min_seconds:
            self._poller.poll(1000 * (max_seconds - min_seconds))

    def receive(self) -> None:
        """Append the messages that have arrived, up to a few megabytes, without blocking."""
        previous_count, limit = self.message_count, self.byte_count + MAX_BYTES_PER_CALL
        has_input = bool(self._poller.poll(0))
        status = _BUFFER_FULL
        # libpq reads at most one TLS record per call, which may not complete a message.
        while status == _BUFFER_FULL or (status == _NO_MESSAGE and self._poller.poll(0)):
            self._grow_buffers()
            status, self.message_count = _receive_messages(
                self._connection.pgconn.pgconn_ptr,
                self.data,
                self._offsets,
                self.message_count,
                limit,
                self._pending_message,
            )
        if status == _CONNECTION_FAILED:
            raise psycopg.OperationalError(self._connection.pgconn.get_error_message())
        if status == _COPY_ENDED:
            self._connection.read_results()
            self.has_ended = True
        if has_input or self.message_count > previous_count:
            self.last_receive_time = time.monotonic()

    def discard(self, message_count: int) -> None:
        """Remove the first `message_count` messages. This overwrites `data`."""
        remaining = self.offsets[message_count:].copy()
        self.data[: remaining[-1] - remaining[0]] = self.data[remaining[0] : remaining[-1]]
        self._offsets[: len(remaining)] = remaining - remaining[0]
        self.message_count -= message_count

    def _grow_buffers(self) -> None:
        required_size = self.byte_count + int(self._pending_message[1])
        if required_size > len(self.data):
            data = np.empty(2 * required_size, np.uint8)
            data[: self.byte_count] = self.data[: self.byte_count]
            self.data = data
        if self.message_count + 1 == len(self._offsets):
            self._offsets = np.concatenate([self._offsets, np.empty_like(self._offsets)])


def compile_receive_kernel() -> None:
    """A pending message that does not fit makes the loop return before it uses the connection."""
    _receive_messages(0, np.empty(0, np.uint8), np.zeros(1, np.int64), 0, 0, np.ones(2, np.int64))


@numba.njit(cache=True, nogil=True)
def _receive_messages(
    connection: int,
    data: NDArray[np.uint8],
    offsets: NDArray[np.int64],
    count: int,
    limit: int,
    pending: NDArray[np.int64],
) -> tuple[int, int]:
    """Read the socket until `data` has `limit` bytes. Return a status and the new message count."""
    while True:
        if pending[1] == 0:
            length = get_copy_data(connection, pending.ctypes.data, 1)
            if length == _NO_MESSAGE:
                if offsets[count] > limit:
                    return _LIMIT_REACHED, count
                if not consume_input(connection):
                    return _CONNECTION_FAILED, count
                length = get_copy_data(connection, pending.ctypes.data, 1)
            if length <= 0:
                return length, count
            pending[1] = length
        end = offsets[count] + pending[1]
        if end > len(data) or count + 1 == len(offsets):
            return _BUFFER_FULL, count
        copy_memory(np.int64(data.ctypes.data) + offsets[count], pending[0], pending[1])
        free_memory(pending[0])
        pending[1] = 0
        count += 1
        offsets[count] = end
