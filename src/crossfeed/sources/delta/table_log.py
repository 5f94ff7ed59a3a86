"""The log of one Delta table, and the checks that it continues from a stored cursor."""

from collections.abc import Iterator
from functools import partial

import msgspec
from deltalake import DeltaTable

from crossfeed.model.changes import Changes
from crossfeed.model.errors import LogGapError
from crossfeed.model.schema import TableSchema
from crossfeed.sources.delta.consolidation import check_snapshot_keys, read_net_changes
from crossfeed.sources.delta.directory import TableDirectory
from crossfeed.sources.delta.schema import DeltaColumn
from crossfeed.sources.delta.snapshot import Snapshot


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
        self._delta_table: DeltaTable | None = None

    def refresh_head(self) -> tuple[int, str | None]:
        """Return the latest version and its fingerprint. An idle table costs three small requests."""
        version, fingerprint = self._head
        with self.directory.translate_errors():
            head = self.directory.find_last_version(version) if fingerprint else version
            head_fingerprint = self.directory.fetch_fingerprint(head) if head > version else fingerprint
            # Log cleanup deletes the oldest files first. So if the previous head's file is still there
            # after the search, the search did not stop at a deleted file.
            if not self._confirm_commit(version, fingerprint):
                head = self.directory.load_table().version()
                head_fingerprint = self.directory.fetch_fingerprint(head)
                self._check_head(head)
        self._head = (head, head_fingerprint)
        return self._head

    def read_changes(self, version: int, fingerprint: str | None) -> Iterator[Changes]:
        """Yield the net changes up to a result of `refresh_head`, then move `cursor` there."""
        if self._delta_table and self.cursor and self.cursor.version == version:
            return
        with self.directory.translate_errors():
            snapshot = self._load_snapshot(version)
            identities = {c.name: snapshot.columns[c.name].identity for c in self.table.columns}
            self._check_identities(identities)
            if self.cursor is None or self.cursor.primary_key != self.table.primary_key:
                check_snapshot_keys(snapshot, self.table)
            else:
                yield from read_net_changes(snapshot, self.table, self.cursor.version)
            # The table may have been replaced while its files were read.
            self._confirm_commit(version, fingerprint)
        self.columns = snapshot.columns
        self.cursor = TableCursor(snapshot.table_id, version, fingerprint, self.table.primary_key, identities)

    def _load_snapshot(self, version: int) -> Snapshot:
        if self._delta_table is None:
            self._delta_table = self.directory.load_table(version)
        else:
            self.directory.send_request(partial(self._delta_table.load_as_version, version))
        snapshot = Snapshot(self.directory, self._delta_table)
        if self.cursor and snapshot.table_id != self.cursor.table_id:
            raise self._build_replaced_error(f"its id is {snapshot.table_id}, not {self.cursor.table_id}")
        snapshot.check_feed(LogGapError)
        snapshot.check_columns(self.table, LogGapError)
        return snapshot

    def _confirm_commit(self, version: int, fingerprint: str | None) -> bool:
        """Return whether the commit file still exists. Raise `LogGapError` if it is another commit's."""
        actual = self.directory.fetch_fingerprint(version) if fingerprint else None
        if actual not in (None, fingerprint):
            raise self._build_replaced_error(f"version {version} is now a different commit")
        return actual is not None

    def _check_head(self, head: int) -> None:
        if head < self._head[0]:
            raise self._build_replaced_error(f"its latest version is {head}, below {self._head[0]}")
        if self.cursor:
            table_id = str(self.directory.load_table(head).metadata().id)
            if table_id != self.cursor.table_id:
                raise self._build_replaced_error(f"its id is {table_id}, not {self.cursor.table_id}")

    def _check_identities(self, identities: dict[str, str]) -> None:
        for name, identity in identities.items():
            if self.cursor and self.cursor.column_identities.get(name, identity) != identity:
                raise LogGapError(
                    f"{self.directory.label}: column {name!r} was replaced by another column of that name, "
                    "which changes its values without feed rows"
                )

    def _build_replaced_error(self, evidence: str) -> LogGapError:
        return LogGapError(f"{self.directory.label} was deleted and recreated: {evidence}")
