"""The log of one Delta table, and the checks that it continues from a stored cursor."""

import itertools
import math
import time
from collections import deque
from collections.abc import Iterator, Sequence
from functools import lru_cache

import msgspec

from crossfeed.model.changes import Changes
from crossfeed.model.errors import InvalidKeyError, LogGapError
from crossfeed.model.schema import TableSchema
from crossfeed.sources.delta.actions import Commit
from crossfeed.sources.delta.backfill import ChunkReader
from crossfeed.sources.delta.commit_files import CommitFiles
from crossfeed.sources.delta.consolidation import check_snapshot_keys, read_net_changes
from crossfeed.sources.delta.directory import MissingFileError, TableDirectory
from crossfeed.sources.delta.earlier_values import may_have_wrong_values
from crossfeed.sources.delta.profile import get_log_retention_seconds
from crossfeed.sources.delta.replay import fetch_checkpoint_version, load_snapshot
from crossfeed.sources.delta.schema import DeltaColumn
from crossfeed.sources.delta.snapshot import Snapshot

_RECENT_SNAPSHOT_COUNT = 8
_MAX_TRUSTED_RETENTION_SECONDS = 60.0  # An unread commit may have shortened the retention.


class _ColumnReplacedError(LogGapError):
    """A captured column has another type or decoding, or is another column of its name."""


class TableCursor(msgspec.Struct, frozen=True):
    """A version at which `primary_key` is known to be unique.

    Attributes:
        fingerprint: Identifies the version's commit file. None if log cleanup had removed the file.
        column_identities: `DeltaColumn.identity` of each captured column.
        has_checked_values: False from the releases before 0.5.0, which `earlier_values` must check.
    """

    table_id: str
    version: int
    fingerprint: str | None
    primary_key: tuple[str, ...]
    column_identities: dict[str, str]
    has_checked_values: bool = False


class TableLog:
    """Follows one table. Callers serialize `refresh_head`, and one thread calls `read_changes`."""

    def __init__(self, directory: TableDirectory, table: TableSchema, cursor: TableCursor | None) -> None:
        self.directory = directory
        self.table = table
        self.cursor = cursor
        self.columns: dict[str, DeltaColumn] = {}
        self._head = (cursor.version, cursor.fingerprint) if cursor else (-1, None)
        self.commit_files = CommitFiles(directory)
        self.chunk_reader = ChunkReader(directory, lambda: self.columns)
        self.gap_cause: str | None = None
        self.key_error: str | None = None
        self._refreshed_at = -math.inf
        self._read_version: int | None = None
        self._snapshot: Snapshot | None = None
        self._recent_snapshots: deque[Snapshot] = deque(maxlen=_RECENT_SNAPSHOT_COUNT)
        self.load_snapshot = lru_cache(_RECENT_SNAPSHOT_COUNT)(self._find_snapshot)

    def refresh_head(self) -> tuple[int, str | None]:
        """Return the latest version and its fingerprint. An idle table costs two small requests."""
        version, fingerprint = self._head
        started_at = time.monotonic()
        with self.directory.translate_errors():
            self.directory.check_location()
            head = self.commit_files.find_last_version(version) if fingerprint else version
            head_fingerprint = self.commit_files.read_fingerprint(head) if head > version else fingerprint
            if not self._confirm_commit(version, fingerprint) or self._has_hole_after(head):
                head = self._find_head_by_replay()
                head_fingerprint = self.commit_files.fetch_fingerprint(head)
        self._head, self._refreshed_at = (head, head_fingerprint), started_at
        return self._head

    def _has_hole_after(self, version: int) -> bool:
        """Return whether the search for the head ended at a commit that log cleanup has deleted.

        Cleanup deletes in any order, but only commits that precede a checkpoint and are older than the
        retention. The commits in question are newer than the previous search.
        """
        retention = get_log_retention_seconds(self._snapshot) if self._snapshot else 0.0
        if time.monotonic() - self._refreshed_at < min(retention, _MAX_TRUSTED_RETENTION_SECONDS):
            return False
        return fetch_checkpoint_version(self.directory) > version

    def read_changes(self, version: int, fingerprint: str | None) -> Iterator[Changes]:
        """Yield the net changes up to a result of `refresh_head`, then move `cursor` there.

        If that version's keys are invalid, only set `key_error`. They are checked before the first change.
        """
        self.gap_cause = None
        if version != self._read_version:
            self.key_error = None
            try:
                yield from self._advance_past_gap(version, fingerprint)
            except InvalidKeyError as error:
                self.key_error = str(error)
            self._read_version = version

    def _advance_past_gap(self, version: int, fingerprint: str | None) -> Iterator[Changes]:
        """Set `gap_cause` if the feed has lost a file or omits DDL, while the table itself is intact."""
        try:
            yield from self._advance_cursor(version, fingerprint, reads_feed=True)
        except (MissingFileError, _ColumnReplacedError) as error:
            cursor = self.cursor
            self.cursor = cursor and msgspec.structs.replace(cursor, column_identities={})
            try:
                yield from self._advance_cursor(version, fingerprint, reads_feed=False)
            except InvalidKeyError:
                self.cursor = cursor  # The gap is found again once the keys are valid.
                raise
            self.gap_cause = str(error)

    def _advance_cursor(self, version: int, fingerprint: str | None, reads_feed: bool) -> Iterator[Changes]:
        with self.directory.translate_errors():
            if not reads_feed or self.cursor is None or self.cursor.primary_key != self.table.primary_key:
                snapshot = self._find_snapshot(version)
                check_snapshot_keys(snapshot, self.table)
            else:
                # Only the cursor's list of files shows which actions are repetitions.
                base = self._snapshot or self._load_base(self.cursor.version, version)
                self._check_identities(self._list_identities(base))
                if not self.cursor.has_checked_values and may_have_wrong_values(base, self.table):
                    raise _ColumnReplacedError(
                        f"{self.directory.label}: an earlier release may have decoded some values wrongly"
                    )
                commits = self.commit_files.read_commits(self.cursor.version, version)
                snapshot = self._check_snapshot(Snapshot(self.directory, commits, base)) if commits else base
                self._check_earlier_types(base, commits, snapshot)
                yield from read_net_changes(base, snapshot, self.table, commits)
            # The table may have been replaced while its files were read.
            self._confirm_commit(version, fingerprint)
        self._snapshot, self.columns = snapshot, snapshot.columns
        self._recent_snapshots.append(snapshot)
        identities = self._list_identities(snapshot)
        self.cursor = TableCursor(
            snapshot.table_id,
            version,
            fingerprint,
            self.table.primary_key,
            identities,
            has_checked_values=True,
        )

    def _load_base(self, version: int, head_version: int) -> Snapshot:
        """A version before the head may lack the feed, or a column that is newly captured."""
        return (
            self._find_snapshot(version)
            if version == head_version
            else load_snapshot(self.directory, version)
        )

    def _check_earlier_types(self, base: Snapshot, commits: Sequence[Commit], snapshot: Snapshot) -> None:
        """Raise unless the types of `snapshot` also describe the files that `commits` add and remove."""
        schemas = [base, *(Snapshot(self.directory, [commit], base) for commit in commits if commit.metadata)]
        for schema, column in itertools.product(schemas, self.table.value_columns):
            earlier = schema.columns.get(column.name)
            if column.name in schema.unsupported_columns or (earlier and earlier.sql_type != column.type):
                raise _ColumnReplacedError(
                    f"{self.directory.label}: column {column.name!r} has another type at version "
                    f"{snapshot.version} than at version {schema.version}"
                )

    def _find_snapshot(self, version: int) -> Snapshot:
        """Return the table at `version`. Thread-safe."""
        recent = [snapshot for snapshot in self._recent_snapshots.copy() if snapshot.version == version]
        return recent[0] if recent else self._check_snapshot(load_snapshot(self.directory, version))

    def _check_snapshot(self, snapshot: Snapshot) -> Snapshot:
        if self.cursor and snapshot.table_id != self.cursor.table_id:
            raise self._build_replaced_error(f"its id is {snapshot.table_id}, not {self.cursor.table_id}")
        snapshot.check_feed(LogGapError)
        snapshot.check_columns(self.table, LogGapError)
        self._check_identities(self._list_identities(snapshot))
        return snapshot

    def _list_identities(self, snapshot: Snapshot) -> dict[str, str]:
        names = (column.name for column in self.table.value_columns if column.name in snapshot.columns)
        return {name: snapshot.columns[name].identity for name in names}

    def _confirm_commit(self, version: int, fingerprint: str | None) -> bool:
        """Return whether the commit file still exists. Raise `LogGapError` if it is another commit's."""
        actual = self.commit_files.fetch_fingerprint(version) if fingerprint else None
        if actual not in (None, fingerprint):
            raise self._build_replaced_error(f"version {version} is now a different commit")
        return actual is not None

    def _find_head_by_replay(self) -> int:
        head = load_snapshot(self.directory)
        if head.version < self._head[0]:
            raise self._build_replaced_error(f"its latest version is {head.version}, below {self._head[0]}")
        self._recent_snapshots.append(self._check_snapshot(head))
        return head.version

    def _check_identities(self, identities: dict[str, str]) -> None:
        for name, identity in identities.items():
            if self.cursor and self.cursor.column_identities.get(name, identity) != identity:
                raise _ColumnReplacedError(
                    f"{self.directory.label}: column {name!r} was replaced by another column of that name, "
                    "or has another partition_time_zone, which changes its values without feed rows"
                )

    def _build_replaced_error(self, evidence: str) -> LogGapError:
        return LogGapError(f"{self.directory.label} was deleted and recreated: {evidence}")
