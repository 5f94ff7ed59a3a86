"""A query's encoded rows, consumed in pieces of any size."""

import os
from collections import deque
from collections.abc import Callable, Generator, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO, NamedTuple

import pyarrow as pa

from crossfeed.columnar.arrays import get_array
from crossfeed.serving.errors import SqlError, SqlState, translate_transient_errors
from crossfeed.serving.wire.pg_types import ResultColumn
from crossfeed.storage.encoding import deserialize_table, serialize_table
from crossfeed.storage.temporary_files import open_temporary_file

MAX_SPOOL_BYTES = 4 * 2**30

MessageChunks = Generator[pa.Array, None, None]


class QueryResult(NamedTuple):
    """`later_chunks` is None if `first_chunk` has all rows."""

    columns: list[ResultColumn]
    first_chunk: pa.Array
    later_chunks: MessageChunks | None


class RowStream:
    """Wire messages, one per row. A stream that has failed keeps failing, so it never looks complete."""

    def __init__(self, first_chunk: pa.Array, later_chunks: MessageChunks | None = None) -> None:
        self._chunk = first_chunk
        self._later_chunks = later_chunks
        self._error: SqlError | None = None
        self._file: IO[bytes] | None = None
        self._locations: deque[tuple[int, int]] = deque()

    def take_rows(self, max_row_count: int | None) -> pa.Array:
        """Return some of the next `max_row_count` rows. An empty array means that none is left."""
        if self._error:
            raise self._error.copy()
        with self.close_on_error():
            while not len(self._chunk) and (chunk := self._take_chunk()) is not None:
                self._chunk = chunk
        rows = self._chunk[:max_row_count]
        self._chunk = self._chunk[len(rows) :]
        return rows

    def spool_rows(self, directory: Path, should_pause: Callable[[], bool] = lambda: False) -> None:
        """Finish the query into a temporary file, which frees its DuckDB connection and its memory."""
        if not self._later_chunks:
            return
        with self.close_on_error():
            self._file = self._file or open_temporary_file(directory)
            while not should_pause():
                if (chunk := next(self._later_chunks, None)) is None:
                    self._locations.appendleft(_write_chunk(self._file, self._chunk))
                    self._chunk, self._later_chunks = pa.array([], self._chunk.type), None
                    return
                self._locations.append(_write_chunk(self._file, chunk))

    def close(self, error: SqlError | None = None) -> None:
        """Release the query. Reading on raises `error`."""
        self._error = (
            error.copy() if error else SqlError(SqlState.INVALID_CURSOR_NAME, "the cursor is closed")
        )
        if self._later_chunks:
            self._later_chunks.close()
            self._later_chunks = None
        if self._file:
            with suppress(OSError):  # It flushes.
                self._file.close()

    def _take_chunk(self) -> pa.Array | None:
        if self._file and self._locations:
            offset, size = self._locations.popleft()
            self._file.seek(offset)
            return get_array(deserialize_table(pa.py_buffer(self._file.read(size))), "message")
        if self._later_chunks and (chunk := next(self._later_chunks, None)) is not None:
            return chunk
        self._later_chunks = None
        return None

    @contextmanager
    def close_on_error(self) -> Iterator[None]:
        try:
            with translate_transient_errors():
                yield
        except OSError as cause:  # The session would take it for its client's disconnection.
            error = SqlError(SqlState.DISK_FULL, f"the gateway cannot store an open cursor's rows: {cause}")
            self.close(error)
            raise error from None
        except SqlError as error:
            self.close(error)
            raise


def _write_chunk(file: IO[bytes], chunk: pa.Array) -> tuple[int, int]:
    """Append `chunk`, and return its offset and size."""
    if (offset := file.seek(0, os.SEEK_END)) > MAX_SPOOL_BYTES:
        raise SqlError(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            f"an open cursor has more than {MAX_SPOOL_BYTES} bytes of unread rows",
            "read or close the cursor before running another query or pausing",
        )
    return offset, file.write(serialize_table(pa.table({"message": chunk})))
