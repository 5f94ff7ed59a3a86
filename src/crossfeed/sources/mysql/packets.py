"""The packets of a long reply, received in bulk so that a kernel can parse them."""

import select
import ssl
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from contextvars import copy_context

import numpy as np

from crossfeed.model.errors import TransientError
from crossfeed.sources.mysql.connection import TIMEOUT_SECONDS, Connection

HEADER_SIZE = 4
MAX_PAYLOAD_SIZE = 0xFFFFFF
"""A packet of this size is continued by the next one."""

_BUFFER_SIZE = 8 << 20
_MIN_FREE_SIZE = 64 << 10
_BACKGROUND_POLL_SECONDS = 0.001
_ERROR_MARKER = b"\xff"


class PacketBuffer:
    """`data[start:end]` has the unread bytes. No byte is overwritten, so references to `data` stay valid."""

    def __init__(self, connection: Connection, timeout: float) -> None:
        self.data = np.empty(_BUFFER_SIZE, np.uint8)
        self.start = self.end = 0
        self._connection = connection
        self._timeout = timeout
        self._silent_seconds = self._checked_seconds = 0.0
        self._poller = select.poll()
        with connection.translate_errors():
            self._poller.register(connection.socket, select.POLLIN)

    @property
    def is_full(self) -> bool:
        return len(self.data) - self.end < _MIN_FREE_SIZE

    def receive(self, duration: float) -> int:
        """Append what has arrived, after waiting at most `duration` seconds for it. Return its size."""
        if self.is_full:
            unread = self.data[self.start : self.end]
            self.data = np.empty(max(_BUFFER_SIZE, 2 * len(unread)), np.uint8)
            self.data[: len(unread)] = unread
            self.start, self.end = 0, len(unread)
        if not (byte_count := self._drain_socket()):
            started_at = time.monotonic()
            self._poller.poll(1000 * max(duration, 0))
            self._silent_seconds += time.monotonic() - started_at
            byte_count = self._drain_socket()
        if byte_count:
            self._silent_seconds = self._checked_seconds = 0.0
            self._connection.context.record_bytes(byte_count)
        elif self._silent_seconds > self._checked_seconds + TIMEOUT_SECONDS:
            # A slow query or a late stream goes on while the server has its thread.
            if self._silent_seconds > self._timeout or not self._connection.has_server_thread():
                label = self._connection.context.label
                raise TransientError(f"{label} has been silent for {self._silent_seconds:.0f} s")
            self._checked_seconds = self._silent_seconds
        return byte_count

    @contextmanager
    def receive_in_background(self) -> Iterator[None]:
        """Receive up to one buffer in a thread. The block may read only an earlier `data`.

        A lost connection is left for the next `receive` to raise, since an unread packet may have the cause.
        """
        is_stopped = threading.Event()

        def fill_buffer() -> None:
            with suppress(TransientError):
                self.receive(_BACKGROUND_POLL_SECONDS)
                while not self.is_full and not is_stopped.is_set():
                    self.receive(_BACKGROUND_POLL_SECONDS)

        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(copy_context().run, fill_buffer)
            try:
                yield
            finally:
                is_stopped.set()
        future.result()

    def read_payload(self) -> bytes:
        """Wait for the next message, which may take several packets. Raise the error that it may be."""
        parts: list[bytes] = []
        while not parts or len(parts[-1]) == MAX_PAYLOAD_SIZE:
            size = int.from_bytes(self._read_bytes(HEADER_SIZE)[:3], "little")
            parts.append(self._read_bytes(size))
        payload = b"".join(parts)
        if payload.startswith(_ERROR_MARKER):
            message = payload[9:] if payload[3:4] == b"#" else payload[3:]
            code = int.from_bytes(payload[1:3], "little")
            raise self._connection.build_error(code, message.decode(errors="replace"))
        return payload

    def _read_bytes(self, size: int) -> bytes:
        while self.end - self.start < size:
            self.receive(1.0)
        self.start += size
        return self.data[self.start - size : self.start].tobytes()

    def _drain_socket(self) -> int:
        socket, first_end, view = self._connection.socket, self.end, self.data.data
        with self._connection.translate_errors():
            timeout = socket.gettimeout()
            socket.setblocking(False)
            try:
                while self.end < len(view) and (byte_count := socket.recv_into(view[self.end :])):
                    self.end += byte_count
                if self.end == first_end:
                    raise ConnectionResetError("the server has closed the connection")
            except (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError):
                pass
            finally:
                if self._connection.is_closed:  # After its `shutdown`, a TLS socket returns ciphertext.
                    self.end = first_end
                    raise ConnectionAbortedError("the connection is closed")
                socket.settimeout(timeout)
        return self.end - first_end


def read_packed_integer(data: bytes, index: int) -> tuple[int, int]:
    """Return the length-encoded integer at `index`, and the index after it."""
    if (width := {252: 2, 253: 3, 254: 8}.get(data[index])) is None:
        return data[index], index + 1
    return int.from_bytes(data[index + 1 : index + 1 + width], "little"), index + 1 + width
