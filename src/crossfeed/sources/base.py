"""The interface that every connector implements.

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

Errors
------
Methods raise `TransientError` for a lost connection or timeout, `ConfigError` for a missing prerequisite,
`LogGapError` if the log does not describe every change since the checkpoint, and `DataError` for a change
that cannot be represented exactly. No driver exception escapes, and no call blocks forever on a silent
network. After any error the caller closes the session, and opens another at the last durable checkpoint, or
with no checkpoint in order to repair a gap.
"""

import itertools
from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass, field
from typing import Generic, TypeVar

import pyarrow as pa

from crossfeed.config.sources import BaseSourceConfig
from crossfeed.model.changes import Changes
from crossfeed.model.errors import TransientError
from crossfeed.model.positions import Checkpoint, LogOffset, Position
from crossfeed.model.schema import TableDescription, TableProfile, TableSchema
from crossfeed.sources.checksums import TableChecksums
from crossfeed.sources.identity import SourceIdentity
from crossfeed.sources.metering import EgressMeter
from crossfeed.sources.rate_limit import RateLimiter, ResultT
from crossfeed.sources.waits import WaitTracker

ConfigT = TypeVar("ConfigT", bound=BaseSourceConfig)

TableReader = TableChecksums | Iterator[pa.Table]
"""A table's checksums or, where the store cannot compute any, all of its rows."""

DEFAULT_CHUNK_ROW_COUNT = 250_000
CHUNK_BYTE_COUNT = 16 << 20


def limit_chunk_row_count(row_count: int, row_size: float) -> int:
    """Return at most `row_count`, such that rows of `row_size` uncompressed bytes fit `CHUNK_BYTE_COUNT`."""
    return max(1, min(row_count, int(CHUNK_BYTE_COUNT / max(row_size, 1))))


def list_pair_keys(table_names: Iterable[str]) -> set[str]:
    """Return the key in `LogBatch.table_errors` of each pair of different `table_names`."""
    return set(map("\0".join, itertools.combinations(sorted(set(table_names)), 2)))


@dataclass(frozen=True)
class StateUpdate:
    """Connector state that is too large for a resume token, such as Valkey's copy of its keys.

    A snapshot replaces all earlier updates. Write one when the increments outgrow the last snapshot.
    """

    data: bytes
    is_snapshot: bool


@dataclass(frozen=True)
class LogBatch:
    """The next part of a shard's log.

    Attributes:
        changes: By `TableSchema.name`. Tables without changes are omitted.
        checkpoint: The position that this batch and all earlier ones reach *exactly*: they contain every
            transaction up to it and nothing later. It never decreases, and it may repeat. None if the
            batch ends inside a transaction. Such batches are discarded if the session ends before the
            next checkpoint, so a connector ends a batch at its last transaction boundary when it has one.
        state_update: Stored atomically with `checkpoint`, which must then be set.
        table_gaps: By table name, why the log omits some of its changes before the next checkpoint, whose
            offset must rise. The log goes on, and only these tables are repaired.
        table_errors: By table name, why it has no valid contents at `checkpoint`. Only its views wait. Its
            changes are complete again at the first checkpoint without an error, so it needs no repair.
            A key from `list_pair_keys` holds only the views that read both of its tables.
        resync_cause: If the changes since the last checkpoint come from a scan instead of the log, why.
    """

    changes: dict[str, Changes]
    checkpoint: Checkpoint | None
    state_update: StateUpdate | None = None
    table_gaps: dict[str, str] = field(default_factory=dict)
    table_errors: dict[str, str] = field(default_factory=dict)
    resync_cause: str = ""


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
        """Return whether `crossfeed.wait_for` may rely on the last `fetch_head`.

        It stays true if the lag is unknown only through an ordinary fault, such as a dead standby.
        """
        return True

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


@dataclass(frozen=True)
class ShardContext(Generic[ConfigT]):
    """One shard of a configured source.

    Attributes:
        pipeline_id: 12 hex digits that are unique to the pipeline's storage. Use them in the names of
            objects created in the source.
        rate_limiter: The query budget, which `send_request` and `charge_request` keep.
        meter: Has each request and the bytes of its reply. The caller of a method sets their cause.
        waits: Where a connector names each wait that can last, such as for a transaction or a lock.
    """

    source_name: str
    shard: int
    config: ConfigT
    pipeline_id: str
    rate_limiter: RateLimiter = field(default_factory=lambda: RateLimiter(None))
    meter: EgressMeter = field(default_factory=EgressMeter)
    waits: WaitTracker = field(default_factory=WaitTracker)

    @property
    def url(self) -> str:
        return self.config.urls[self.shard]

    @property
    def label(self) -> str:
        """The shard's name in messages."""
        suffix = f" shard {self.shard}" if len(self.config.urls) > 1 else ""
        return f"source {self.source_name!r}{suffix}"

    def send_request(self, request: Callable[[], ResultT]) -> ResultT:
        """Call `request` within the query budget, and again while it raises `ThrottledError`."""

        def send_once() -> ResultT:
            self.charge_request()
            return request()

        return self.rate_limiter.retry_fairly(send_once)

    def charge_request(self) -> None:
        """Wait for the query budget, and count the request."""
        self.rate_limiter.acquire()
        self.meter.add("log", query_count=1)

    def record_bytes(self, byte_count: int) -> None:
        """Count bytes from the source."""
        self.meter.add("log", source_byte_count=byte_count)


class Source(ABC, Generic[ConfigT]):
    """One source shard. Construction does no I/O, and only sessions keep connections open.

    Attributes:
        logs_every_write: False if the log has only the net changes between checkpoints.
        has_replication_slots: Whether `list_shards_with_logs` shows every shard that reads the database.
        computes_logged_rows: Whether capture computes logged rows from its own copy, which may be wrong.
    """

    logs_every_write = False
    has_replication_slots = False
    computes_logged_rows = False

    def __init__(self, context: ShardContext[ConfigT]) -> None:
        self.context = context

    @abstractmethod
    def describe_table(self, name_parts: Sequence[str]) -> TableDescription:
        """Describe a table without changing the source.

        `name_parts` are the identifiers after the source's name in view SQL: `["orders"]` or
        `["billing", "invoices"]`. As in DuckDB they match in any letter case; an exact match wins.
        """

    @abstractmethod
    def fetch_identity(
        self, table_names: Sequence[str], checkpoint: Checkpoint | None = None
    ) -> SourceIdentity:
        """Identify what the URL leads to. `table_names` are `TableSchema.name`s, which need not exist.

        `checkpoint` is the last durable one. It may name servers through which a session would connect.
        """

    def profile_table(self, table: TableSchema) -> TableProfile:
        """Estimate from statistics or a small sample, without changing the source."""
        return TableProfile()

    @abstractmethod
    def check_prerequisites(self, tables: Sequence[TableSchema]) -> None:
        """Raise `ConfigError` with the exact fix if `tables` cannot be captured. Changes nothing."""

    def check_log_access(self) -> None:
        """Open the log as a session would, if `check_prerequisites` does not. Changes nothing."""

    def list_warnings(self) -> list[str]:
        """Return the risks in the server's settings that do not prevent capture, each with its fix."""
        return []

    def check_new_log(self, tables: Sequence[TableSchema]) -> None:
        """Like `check_prerequisites`, but allow the problems that a session reports as `table_errors`."""
        self.check_prerequisites(tables)

    @abstractmethod
    def open_session(self, request: SessionRequest) -> SourceSession:
        """Create what capture needs in the source, and start reading the log."""

    @abstractmethod
    def open_table_reader(self, table: TableSchema) -> AbstractContextManager[TableReader]:
        """Read the live table without a session. Each read includes every commit that is visible by now."""

    @abstractmethod
    def create_head_check(self, table: TableSchema, position: Position) -> Callable[[Position], bool]:
        """Return a test of whether a position includes every commit to `table` that is visible by now.

        It serves a process that has no session. `position` is the durable one of the process that does.
        """

    def open_replay(self, table: TableSchema, keys: pa.Table) -> AbstractContextManager[RowReplay]:
        """Replay the rows with the primary keys in `keys`. Needed only if `computes_logged_rows`."""
        raise NotImplementedError

    def open_snapshot_replay(self, table: TableSchema) -> AbstractContextManager[SnapshotReplay]:
        """Replaces `open_table_reader` for a keyless `table`."""
        raise NotImplementedError

    def updates_filtered_rows(self, table: TableSchema) -> bool:
        """Return whether a row that fails `table.predicate` is logged, and can pass by a partial update."""
        return False

    def compile_kernels(self) -> None:
        """Compile the decoder's loops before their first use, which takes seconds on a new machine."""

    def holds_log(self) -> bool:
        """Return whether the source retains its log for this pipeline, until `drop`."""
        return False

    def list_shards_with_logs(self) -> list[int]:
        """Return the shard indexes under which `holds_log` is true for this URL, as after a reordering."""
        return []

    def list_shards_with_objects(self) -> list[int]:
        """Like `list_shards_with_logs`, but include the shards whose `drop` was interrupted."""
        return self.list_shards_with_logs()

    def list_server_urls(self) -> list[str]:
        """Return a URL for each of this URL's servers that may hold the log, including unreachable ones."""
        return [self.context.url]

    def redact_url(self) -> str:
        """Return a form of the URL without secrets, or raise `ConfigError`. Needs `has_replication_slots`."""
        raise NotImplementedError

    def restore_url(self, known_urls: Collection[str]) -> str:
        """Return this redacted URL with those of its secrets that one of `known_urls` has."""
        raise NotImplementedError

    def drop(self, keeps_other_databases: bool = False) -> None:
        """Remove everything that sessions of this pipeline have created in the source.

        With `keeps_other_databases`, what has a server-wide name stays unless it is in the URL's database.
        """

    def drop_inactive_log(self, max_offset: int | None) -> None:
        """Like `drop` for the URL's database, but raise `TransientError` while a process reads the log.

        A log that has been acknowledged beyond `max_offset` belongs to a copy of the pipeline, and stays.
        """
