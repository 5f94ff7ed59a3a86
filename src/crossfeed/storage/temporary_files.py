"""Temporary files that never return other bytes than were written."""

import errno
import io
import os
import tempfile
import zlib
from array import array
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, BinaryIO, cast

from crossfeed.model.errors import LocalDiskError, report_corruption

_BLOCK_SIZE = 64 << 10


def open_temporary_file(directory: Path | None = None, max_memory_size: int = _BLOCK_SIZE) -> BinaryIO:
    """Open an unnamed file, which stays in memory until it exceeds `max_memory_size` bytes.

    A write always appends. A read raises `CacheCorruptionError` if the disk has changed the bytes.
    """
    return cast(BinaryIO, _VerifiedFile(directory, max_memory_size))


@contextmanager
def translate_full_disk() -> Iterator[None]:
    """Raise `LocalDiskError` if the block fails because the system's temporary directory is full."""
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.ENOSPC, errno.EDQUOT):
            raise
        raise LocalDiskError(
            f"cannot write a temporary file in {tempfile.gettempdir()}: {error.strerror}",
            "Free space there, or set TMPDIR to a larger disk.",
        ) from error


class _VerifiedFile(io.BufferedIOBase):
    """Keeps the CRC-32 of each block in memory."""

    def __init__(self, directory: Path | None, max_memory_size: int) -> None:
        self._directory = str(directory or tempfile.gettempdir())
        self._file = tempfile.SpooledTemporaryFile(max_memory_size, dir=self._directory)  # noqa: SIM115
        self._checksums = array("I")
        self._size = self._position = 0

    def readable(self) -> bool:
        return True

    writable = seekable = readable

    def write(self, data: Any) -> int:
        remaining, old_size = memoryview(data).cast("B"), self._file.seek(self._size)
        self._file.write(remaining)
        while remaining:
            used_size = self._size % _BLOCK_SIZE
            part, remaining = remaining[: _BLOCK_SIZE - used_size], remaining[_BLOCK_SIZE - used_size :]
            self._checksums.append(zlib.crc32(part, self._checksums.pop() if used_size else 0))
            self._size += len(part)
        return self.seek(self._size) - old_size

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._position = (
            offset + {os.SEEK_SET: 0, os.SEEK_CUR: self._position, os.SEEK_END: self._size}[whence]
        )
        return self._position

    def read(self, size: int | None = -1) -> bytes:
        end = self._size if size is None or size < 0 else min(self._position + size, self._size)
        parts = []
        while self._position < end:
            index, offset = divmod(self._position, _BLOCK_SIZE)
            parts.append(self._read_block(index)[offset : offset + end - self._position])
            self._position += len(parts[-1])
        return b"".join(parts)

    def close(self) -> None:
        super().close()
        self._file.close()

    def _read_block(self, index: int) -> bytes:
        start = self._file.seek(index * _BLOCK_SIZE)
        block = self._file.read(min(_BLOCK_SIZE, self._size - start))
        if zlib.crc32(block) != self._checksums[index]:
            raise report_corruption(self._directory)
        return block
