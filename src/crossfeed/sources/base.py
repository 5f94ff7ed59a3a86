"""The entry point that every connector implements. It opens the sessions of `crossfeed.sources.session`.

Errors
------
Methods raise `TransientError` for a lost connection or timeout, `ConfigError` for a missing prerequisite,
`LogGapError` if the log does not describe every change since the checkpoint, and `DataError` for a change
that cannot be represented exactly. No driver exception escapes, and no call blocks forever on a silent
network. After any error the caller closes the session, and opens another at the last durable checkpoint, or
with no checkpoint in order to repair a gap.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import AbstractContextManager
from typing import Generic

import pyarrow as pa

from crossfeed.model.positions import Checkpoint, Position
from crossfeed.model.schema import TableDescription, TableProfile, TableSchema
from crossfeed.sources.context import ConfigT, ShardContext
from crossfeed.sources.discovery import DiscoveredTable
from crossfeed.sources.identity import SourceIdentity
from crossfeed.sources.reads import (
    RowReplay,
    SnapshotReplay,
    TableReader,
)
from crossfeed.sources.session import SessionRequest, SourceSession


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
    def discover_tables(self) -> Iterator[DiscoveredTable]:
        """Yield the shard's tables lazily, so that the caller's limit also limits the sampling."""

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

    def fetch_time(self) -> float | None:
        """Return the Unix time on the server's clock, or None if the store has no server."""
        return None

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

    def is_log_in_use(self) -> bool:
        """Return whether a process reads a log of this pipeline that only one can read at a time."""
        return False

    def drop_inactive_log(self, max_offset: int | None) -> None:
        """Like `drop` for the URL's database, but raise `TransientError` while a process reads the log.

        A log that has been acknowledged beyond `max_offset` belongs to a copy of the pipeline, and stays.
        """
