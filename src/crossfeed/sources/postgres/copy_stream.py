"""Reception of CopyData messages into one buffer, without the GIL.

psycopg creates a Python object per message, which costs several times as much as decoding it. So a compiled
loop calls libpq directly, and libpq still does authentication, TLS and framing.
"""

import ctypes
import select
import sys
import time
from typing import Any

import numba
import numpy as np
import psycopg
from numpy.typing import NDArray

from crossfeed.sources.postgres.connection import Connection

_NO_MESSAGE, _COPY_ENDED, _CONNECTION_FAILED, _BUFFER_FULL = 0, -1, -2, -3
_MAX_BYTES_PER_CALL = 4 << 20

# Symbols looked up in psycopg's extension module resolve to the libpq that owns its connections.
LIBPQ = ctypes.CDLL(sys.modules[psycopg.pq.PGconn.__module__].__file__)
ADDRESS = ctypes.c_ssize_t
COPY_MEMORY = ctypes.CFUNCTYPE(ADDRESS, ADDRESS, ADDRESS, ADDRESS)(("memcpy", ctypes.CDLL(None)))
_FUNCTIONS = (
    ctypes.CFUNCTYPE(ctypes.c_int, ADDRESS)(("PQconsumeInput", LIBPQ)),
    ctypes.CFUNCTYPE(ctypes.c_int, ADDRESS, ADDRESS, ctypes.c_int)(("PQgetCopyData", LIBPQ)),
    ctypes.CFUNCTYPE(None, ADDRESS)(("PQfreemem", LIBPQ)),
    COPY_MEMORY,
)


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

    def receive(self) -> bool:
        """Append messages without blocking. Return whether more input is available immediately."""
        previous_count = self.message_count
        while True:
            status, self.message_count = _receive_messages(
                self._connection.pgconn.pgconn_ptr,
                self.data,
                self._offsets,
                self.message_count,
                self._pending_message,
                *_FUNCTIONS,
            )
            if status != _BUFFER_FULL:
                break
            self._grow_buffers()
        if status == _CONNECTION_FAILED:
            raise psycopg.OperationalError(self._connection.pgconn.get_error_message())
        if status == _COPY_ENDED:
            self._connection.read_results()
            self.has_ended = True
            return False
        has_more = status != _NO_MESSAGE or bool(self._poller.poll(0))
        if has_more or self.message_count > previous_count:
            self.last_receive_time = time.monotonic()
            self._connection.record_received_bytes()
        return has_more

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


@numba.njit(cache=True, nogil=True)
def _receive_messages(
    connection: int,
    data: NDArray[np.uint8],
    offsets: NDArray[np.int64],
    count: int,
    pending: NDArray[np.int64],
    consume_input: Any,
    get_copy_data: Any,
    free_memory: Any,
    copy_memory: Any,
) -> tuple[int, int]:
    """Return a status, which is positive if input remains, and the new message count."""
    limit = offsets[count] + _MAX_BYTES_PER_CALL
    while offsets[count] < limit:
        if pending[1] == 0:
            length = get_copy_data(connection, pending.ctypes.data, 1)
            if length == _NO_MESSAGE:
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
    return 1, count
