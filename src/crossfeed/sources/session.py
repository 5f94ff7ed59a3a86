"""The interface of an open log. `crossfeed.sources.reads` has the backfill protocol."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from dataclasses import dataclass

import pyarrow as pa

from crossfeed.model.errors import TransientError
from crossfeed.model.positions import Checkpoint, LogOffset, Position
from crossfeed.model.schema import TableSchema
from crossfeed.sources.checksums import TableChecksums
from crossfeed.sources.log_batch import LogBatch
from crossfeed.sources.reads import (
    DEFAULT_CHUNK_ROW_COUNT,
    Chunk,
    Page,
    TableSnapshot,
)


@dataclass(frozen=True)
class SessionRequest:
    """What a session captures, and where it resumes.

    Attributes:
        tables: The tables and columns to capture. They may differ from the previous session's. A table
            or column that is new need only be captured from the session's first checkpoint.
        checkpoint: The last durable checkpoint. None on the first start, which begins at the log's head
            and may find what an interrupted first start left in the source.
        state: The last state snapshot and the later increments, oldest first.
        backfilling_tables: Names of the tables whose backfill has not ended.
        chunk_row_count: The target size of a chunk. Tests lower it.
        first_generation: The generation of the log that begins if there is no checkpoint.
        repairing_tables: Names of the tables that will be loaded from the source or compared with it. A
            connector's own copy of one is not to be trusted.
        database_id: The `SourceIdentity.database_id` that the caller has accepted, if any.
    """

    tables: Sequence[TableSchema]
    checkpoint: Checkpoint | None = None
    state: Sequence[bytes] = ()
    backfilling_tables: frozenset[str] = frozenset()
    chunk_row_count: int = DEFAULT_CHUNK_ROW_COUNT
    first_generation: int = 1
    repairing_tables: frozenset[str] = frozenset()
    database_id: str = ""


class SourceSession(ABC):
    """An open log, with the reads that are tied to its positions.

    One thread calls `read_log`, `retain_history`, `try_end_backfill` and `is_table_exact`, while the previous
    batch may not be durable yet. After the first checkpoint, other threads call the rest concurrently.
    """

    @abstractmethod
    def read_log(self, duration: float) -> LogBatch:
        """Collect changes for about `duration` seconds, or until they fill about 64 MB.

        An idle log returns no changes and the current checkpoint. A source that has been silent for
        about 10 seconds, although asked for a reply, raises `TransientError`.
        """

    def acknowledge(self, checkpoint: Checkpoint) -> None:  # noqa: B027
        """Let the source release its log up to the durable `checkpoint`."""

    @abstractmethod
    def fetch_head(self) -> LogOffset:
        """Return an offset that includes every commit acknowledged before this call.

        The log must reach the offset promptly even if the source stays idle. The caller polls twice a
        second to measure lag, so this is also the place for a heartbeat.
        """

    def describe_unknown_lag(self) -> str:
        """Return why `fetch_head` may now omit the commits of another server, or else empty text."""
        return ""

    def is_head_sufficient(self) -> bool:
        """Return whether `crossfeed.wait_for` may rely on the `fetch_head` that has just returned."""
        return not self.describe_unknown_lag()

    @abstractmethod
    def plan_backfill(self, table: TableSchema, start: Checkpoint) -> list[bytes]:
        """Return descriptors of chunks that cover `table`, including keys inserted later.

        On return, every commit up to `start` is visible to `read_chunk`. Descriptors are stored, and
        stay valid in later sessions.
        """

    @abstractmethod
    def read_chunk(self, table: TableSchema, descriptor: bytes) -> Chunk:
        """Read one chunk. No primary key is in two chunks."""

    def retain_history(self, oldest_offset: LogOffset | None) -> LogOffset | None:
        """Keep what lookups at or after `oldest_offset` need. None means that there will be no lookups.

        Called by the log's thread after each `read_log`. Returns the offset from which lookups are exact
        now, which may be later than the checkpoint, or None if there is none yet.
        """
        return None

    def look_up_rows(self, table: TableSchema, keys: pa.Table, position: Position) -> pa.Table:
        """Return the rows whose columns equal one of the distinct `keys`, exactly as of `position`.

        `position` is that of a durable checkpoint, possibly of an earlier session. `keys` has columns of
        `table` in their own types, and any number of rows. Only a primary key has a NULL, which stands for
        any error. The result may have further rows, if
        they are as exact, but no primary key twice. Raises `TransientError` if the history of `position`
        is gone, with a message that names the setting which extends it.
        """
        raise NotImplementedError

    def read_page(self, table: TableSchema, token: bytes, position: Position) -> Page:
        """Return the next rows of a scan, exactly as of `position`, in about a quarter of a second.

        The first token is empty. Tokens stay valid in later sessions, and positions never decrease. The
        pages together have every row whose primary key exists from the first position to the last.
        """
        raise NotImplementedError

    def create_checksums(self, table: TableSchema, start: Checkpoint) -> TableChecksums | None:
        """Return checksums whose reads are as valid as chunks, up to a later `fetch_head`.

        None makes `diff.diff_table` read all chunks instead.
        """
        return None

    def create_snapshot(self, table: TableSchema, start: Checkpoint) -> TableSnapshot:
        """Replaces chunks and checksums for a keyless `table`. `start` is the session's first checkpoint."""
        raise NotImplementedError

    def try_end_backfill(self, table: TableSchema) -> bool:
        """Return whether `table` is exact from the last returned checkpoint on.

        Called after each checkpoint, once the log has passed the `high_offset` of every chunk, until it
        returns true.
        """
        return True

    def is_table_exact(self, table: TableSchema) -> bool:
        """Return whether `try_end_backfill` would return true now, without its effects.

        The log goes on as another backfill of `table`, whose chunks it has not passed yet, needs it.
        """
        return True

    @abstractmethod
    def close(self) -> None:
        """Close all connections. Never raises. Calls running in other threads may then fail."""


def check_generation(label: str, position: Position, generation: int) -> None:
    """Refuse a read as of a `position` that is not in the session's log `generation`."""
    if position.generation != generation:
        raise TransientError(
            f"{label}: position {position.text} is in generation {position.generation}, "
            f"whose history was replaced by that of generation {generation}"
        )
