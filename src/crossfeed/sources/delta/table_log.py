"""The log of one Delta table, and the checks that it continues from a stored cursor."""

from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from functools import lru_cache

import msgspec

from crossfeed.model.changes import Changes
from crossfeed.model.errors import InvalidKeyError, LogGapError
from crossfeed.model.schema import TableSchema
from crossfeed.sources.delta.backfill import ChunkReader
from crossfeed.sources.delta.commit_files import CommitFiles
from crossfeed.sources.delta.consolidation import check_snapshot_keys, read_net_changes
from crossfeed.sources.delta.directory import MissingFileError, TableDirectory
from crossfeed.sources.delta.replay import load_snapshot
from crossfeed.sources.delta.schema import DeltaColumn
from crossfeed.sources.delta.snapshot import Snapshot

_RECENT_SNAPSHOT_COUNT = 8


class _ColumnReplacedError(LogGapError):
    """A captured column has another type, or is another column of the same name."""


class TableCursor(msgspec.Struct, frozen=True):
    """A version at which `primary_key` is known to be unique.

    Attributes:
        fingerprint: Identifies the version's commit file. None if log cleanup had removed the file.
        column_identities: `DeltaColumn.identity` of each captured column.
    """

    table_id: str
    version: int
    fingerprint: str | None
    primary_key: tuple[str, ...]
    column_identities: dict[str, str]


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
        self._read_version: int | None = None
        self._snapshot: Snapshot | None = None
        self._recent_snapshots: deque[Snapshot] = deque(maxlen=_RECENT_SNAPSHOT_COUNT)
        self.load_snapshot = lru_cache(_RECENT_SNAPSHOT_COUNT)(self._find_snapshot)

    def refresh_head(self) -> tuple[int, str | None]:
        """Return the latest version and its fingerprint. An idle table costs two small requests."""
        version, fingerprint = self._head
        with self.directory.translate_errors():
            head = self.commit_files.find_last_version(version) if fingerprint else version
            head_fingerprint = self.commit_files.read_fingerprint(head) if head > version else fingerprint
            # Log cleanup deletes the oldest files first. So if the previous head's file is still there
            # after the search, the search did not stop at a deleted file.
            if not self._confirm_commit(version, fingerprint):
                head = self._find_head_by_replay()
                head_fingerprint = self.commit_files.fetch_fingerprint(head)
        self._head = (head, head_fingerprint)
        return self._head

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
                base = self._snapshot
                if base is None and self.cursor.version < version:
                    with suppress(FileNotFoundError):  # Log cleanup may have kept only the later commits.
                        base = load_snapshot(self.directory, self.cursor.version)
                snapshot = base or self._find_snapshot(version)
                commits = self.commit_files.read_commits(self.cursor.version, version)
                if snapshot.version < version:
                    snapshot = self._check_snapshot(Snapshot(self.directory, commits, snapshot))
                yield from read_net_changes(base, snapshot, self.table, commits)
            # The table may have been replaced while its files were read.
            self._confirm_commit(version, fingerprint)
        self._snapshot, self.columns = snapshot, snapshot.columns
        self._recent_snapshots.append(snapshot)
        identities = self._list_identities(snapshot)
        self.cursor = TableCursor(snapshot.table_id, version, fingerprint, self.table.primary_key, identities)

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
        return {column.name: snapshot.columns[column.name].identity for column in self.table.value_columns}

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
                    "which changes its values without feed rows"
                )

    def _build_replaced_error(self, evidence: str) -> LogGapError:
        return LogGapError(f"{self.directory.label} was deleted and recreated: {evidence}")
