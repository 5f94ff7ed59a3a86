"""What a connector reads from its tables, and how that combines with the log.

Backfill protocol
-----------------
A chunked scan of a live table is a snapshot of no position. It becomes exact like this:

1. The log is read and stored from a checkpoint `start`.
2. Chunks are read afterwards, in any order, each at its own time. Each row read includes every commit up
   to `start`, and no commit after the chunk's `high_offset`.
3. A consumer upserts all chunks, then replays the log from `start`. It drops a change that has
   `unchanged` columns and finds no row, because a later change deletes or replaces that row.

Changes are blind writes. At a position P at or past every `high_offset`, a value written in
`(start, P]` ends as its last write, and any other value was constant while its chunk was read. So the
table is exact from there on. A `MOVE` with `unchanged` columns is the exception, because it reads the old
key's row, which may be missing or newer. While the table is being backfilled, a connector must follow such
a change with an upsert of the complete row, and delay `SourceSession.try_end_backfill` until that is exact.

A keyless table's changes are not blind writes, so its backfill must equal the table at exactly `start`. It is
one `TableSnapshot`, minus the logged changes after `start` that the snapshot includes. Sums of multisets do
not depend on their order, so that holds even if the snapshot is no prefix of the log. A consumer applies it
only once it is complete, and applies each later change exactly once.

Predicates
----------
`TableSchema.predicate` is a permission, not a duty. Chunks and lookups may omit any row that fails it, and
must return every row that passes it in DuckDB. A row with an error cell in one of its columns counts as
passing. The log may omit the insert of a row that fails it. It may
omit other changes only to rows that fail it both before and afterwards, and must then report a row that
begins to pass as a complete upsert, and one that ceases to as a delete. Any write after which a row is
known to fail may be reported as a delete. So a partial update can follow a delete, and its row does exist.
"""

from abc import ABC, abstractmethod
from collections.abc import Iterator
from dataclasses import dataclass

import pyarrow as pa

from crossfeed.model.changes import Changes
from crossfeed.model.positions import Checkpoint, LogOffset, Position
from crossfeed.sources.checksums import TableChecksums

TableReader = TableChecksums | Iterator[pa.Table]
"""A table's checksums or, where the store cannot compute any, all of its rows."""
DEFAULT_CHUNK_ROW_COUNT = 250_000
CHUNK_BYTE_COUNT = 16 << 20


def limit_chunk_row_count(row_count: int, row_size: float) -> int:
    """Return at most `row_count`, such that rows of `row_size` uncompressed bytes fit `CHUNK_BYTE_COUNT`."""
    return max(1, min(row_count, int(CHUNK_BYTE_COUNT / max(row_size, 1))))


@dataclass(frozen=True)
class Chunk:
    """Complete rows with `TableSchema.arrow_schema`, none of which reflects a commit after `high_offset`.

    The log must reach `high_offset` even if the source stays idle. The caller keeps the chunk only if
    the same session stores a checkpoint at or past that offset.
    """

    rows: pa.Table
    high_offset: LogOffset


@dataclass(frozen=True)
class Page:
    """Complete rows with `TableSchema.arrow_schema`. `next_token` is None after a table's last page."""

    rows: pa.Table
    next_token: bytes | None


class TableSnapshot(ABC):
    """One read of a keyless table, by either of the first two methods. It includes the backfill's start."""

    @abstractmethod
    def read_rows(self) -> Iterator[pa.Table]: ...

    @abstractmethod
    def create_checksums(self) -> TableChecksums: ...

    @abstractmethod
    def read_included_changes(self) -> Iterator[Changes]:
        """Wait until the log has passed the read, and yield the changes since the start that it included."""


class RowReplay(ABC):
    """Reads some rows from the source, and follows its log from there to a checkpoint of capture."""

    @abstractmethod
    def try_reach(self, checkpoint: Checkpoint) -> bool:
        """Return whether the rows are now as of `checkpoint`. Poll it with capture's durable checkpoint."""

    @abstractmethod
    def build_changes(self) -> Changes:
        """Return an upsert or a delete for each key whose row at the checkpoint follows from the log."""


class SnapshotReplay(ABC):
    """One read of a keyless table without a session, and the log from there to a checkpoint of capture."""

    @abstractmethod
    def create_checksums(self) -> TableChecksums: ...

    @abstractmethod
    def read_corrections(self, position: Position) -> Iterator[Changes]:
        """Yield the changes that turn the read into the table at `position`, a checkpoint since the open."""
