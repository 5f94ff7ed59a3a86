"""A file of a source, read within its query budget."""

import io
import threading
from collections.abc import Callable
from typing import Any

import pyarrow as pa

from crossfeed.sources.context import ShardContext

_TAIL_BYTE_COUNT = 64 << 10  # What the Parquet reader asks for first.


class StoredFile(io.RawIOBase):
    """A file whose reads are requests. It keeps its last bytes, which are all of a small file."""

    def __init__(
        self,
        file: pa.PythonFile,
        context: ShardContext[Any],
        send_request: Callable[[Callable[[], bytes]], bytes],
    ) -> None:
        self.size: int = file.size()
        self._file = file
        self._context, self._send_request = context, send_request
        self._position = 0
        self._tail = b""
        self._lock = threading.Lock()  # deltalake's file claims to be closed while another thread reads.

    def fetch_range(self, offset: int, byte_count: int) -> bytes:
        """Read from the store. Thread-safe."""
        byte_count = min(byte_count, self.size - offset)
        with self._lock:
            data = self._send_request(lambda: self._file.read_at(byte_count, offset))
        self._context.record_bytes(len(data))
        return data

    def read_at(self, byte_count: int, offset: int) -> bytes:
        tail_offset = max(self.size - _TAIL_BYTE_COUNT, 0)
        if offset < tail_offset and (not self._tail or offset + byte_count <= tail_offset):
            return self.fetch_range(offset, byte_count)
        self._tail = self._tail or self.fetch_range(tail_offset, _TAIL_BYTE_COUNT)
        head = self.fetch_range(offset, tail_offset - offset) if offset < tail_offset else b""
        return head + self._tail[max(offset - tail_offset, 0) : offset + byte_count - tail_offset]

    def readable(self) -> bool:
        return True

    def read(self, byte_count: int = -1) -> bytes:
        data = self.read_at(self.size if byte_count < 0 else byte_count, self._position)
        self._position += len(data)
        return data

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        self._position = offset + (0, self._position, self.size)[whence]
        return self._position
