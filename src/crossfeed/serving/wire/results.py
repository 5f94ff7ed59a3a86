"""A query's encoded rows, consumed in pieces of any size."""

import itertools
from collections.abc import Generator, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO, NamedTuple

import pyarrow as pa

from crossfeed.serving.errors import SqlError, SqlState, translate_transient_errors
from crossfeed.serving.wire.pg_types import ResultColumn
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

    def take_rows(self, max_row_count: int | None) -> pa.Array:
        """Return some of the next `max_row_count` rows. An empty array means that none is left."""
        if self._error:
            raise self._error
        try:
            while not len(self._chunk) and self._later_chunks:
                if (chunk := next(self._later_chunks, None)) is None:
                    self._later_chunks = None
                else:
                    self._chunk = chunk
        except SqlError as error:
            self.close(error)
            raise
        rows = self._chunk[:max_row_count]
        self._chunk = self._chunk[len(rows) :]
        return rows

    def spool_rows(self, directory: Path) -> None:
        """Finish the query into a temporary file, which frees its DuckDB connection for another."""
        if not self._later_chunks:
            return
        file = open_temporary_file(directory)
        try:
            with (
                _translate_disk_errors(),
                pa.ipc.new_stream(file, pa.schema([("message", self._chunk.type)])) as writer,
            ):
                for chunk in itertools.chain([self._chunk], self._later_chunks):
                    writer.write_batch(pa.record_batch([chunk], ["message"]))
                    if file.tell() > MAX_SPOOL_BYTES:
                        raise SqlError(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            f"an open cursor has more than {MAX_SPOOL_BYTES} bytes of unread rows",
                            "read or close the cursor before running another query",
                        )
        except SqlError as error:
            with suppress(OSError):  # It flushes.
                file.close()
            self.close(error)
            raise
        self._chunk, self._later_chunks = pa.array([], self._chunk.type), _read_spool(file)

    def close(self, error: SqlError | None = None) -> None:
        """Release the query. Reading on raises `error`."""
        self._error = error or SqlError(SqlState.INVALID_CURSOR_NAME, "the cursor is closed")
        if self._later_chunks:
            self._later_chunks.close()
            self._later_chunks = None


@contextmanager
def _translate_disk_errors() -> Iterator[None]:
    """The session would take an OSError for its client's disconnection."""
    try:
        yield
    except OSError as error:
        raise SqlError(
            SqlState.DISK_FULL, f"the gateway cannot store an open cursor's rows: {error}"
        ) from None


def _read_spool(file: IO[bytes]) -> MessageChunks:
    with _translate_disk_errors(), file, translate_transient_errors():
        file.seek(0)
        for batch in pa.ipc.open_stream(file):
            yield batch.column(0)
