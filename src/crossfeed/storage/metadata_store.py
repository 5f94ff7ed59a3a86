"""The interface to the few mutable records, and its implementation for one machine."""

import sqlite3
import threading
import zlib
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Generic, NamedTuple, TypeVar

from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.storage.object_store import create_directory, sync_directory
from crossfeed.storage.revision_file import RevisionFile

ValueT = TypeVar("ValueT")

ABSENT = 0
"""The revision of a key that does not exist."""
MAX_TRANSACTION_KEY_COUNT = 40
"""The most keys that one transaction may write."""


class MetadataRefusedError(ConfigError):
    """The store has refused a request, and would refuse it again. The request has had no effect."""


class HistoryCopyError(TransientError):
    """The object store has failed to copy a transaction, which has had no effect."""


class Entry(NamedTuple):
    value: bytes
    revision: int


class DecodedEntry(NamedTuple, Generic[ValueT]):
    value: ValueT
    revision: int


class MetadataStore(ABC):
    """A linearizable, durable key-value store for values of any size. It is thread-safe.

    Each write has a greater revision than all earlier writes, to any key. Failures raise `TransientError`,
    after which a write may or may not take effect, or `MetadataRefusedError`.
    """

    def __init__(self) -> None:
        self._decoded_entries: dict[tuple[str, object], dict[str, DecodedEntry[Any]]] = {}
        self._last_store_revision = ABSENT

    @abstractmethod
    def get(self, key: str) -> Entry | None: ...

    @abstractmethod
    def get_changes(self, prefix: str, after_revision: int) -> tuple[dict[str, Entry], int]:
        """Of the keys that start with `prefix`, atomically read the later written ones and count all."""

    @abstractmethod
    def commit_transaction(
        self, expected_revisions: Mapping[str, int], writes: Mapping[str, bytes | None]
    ) -> dict[str, int] | None:
        """Atomically apply `writes`, where None deletes, if all keys have their `expected_revisions`.

        Return the revision of each new value, or None if a key has another revision.
        """

    def get_prefix(self, prefix: str) -> dict[str, Entry]:
        """Read all keys that start with `prefix`, atomically."""
        return self.get_changes(prefix, ABSENT)[0]

    def stream_changes(self, key: str) -> Iterator[Entry | None]:
        """Yield later values of `key`, where None is a deletion. It may end at any time, or at once."""
        return iter(())

    def get_decoded_prefix(
        self, prefix: str, decode_value: Callable[[str, bytes], ValueT]
    ) -> Mapping[str, DecodedEntry[ValueT]]:
        """Like `get_prefix`, but transfer and decode only what has changed since the last such call."""
        cache = self._decoded_entries
        known = cache.get((prefix, decode_value), {})
        last_revision = max((entry.revision for entry in known.values()), default=ABSENT)
        changes, key_count = self.get_changes(prefix, last_revision)
        if cache is not self._decoded_entries:
            return self.get_decoded_prefix(prefix, decode_value)
        entries = dict(known)
        if len(known.keys() | changes.keys()) != key_count:  # A key has been deleted.
            changes, entries = self.get_prefix(prefix), {}
        for key, (value, revision) in changes.items():
            is_known = key in known and known[key].revision == revision
            entries[key] = known[key] if is_known else DecodedEntry(decode_value(key, value), revision)
        cache[prefix, decode_value] = entries
        return entries

    def _record_store_revision(self, previous_revision: int, revision: int) -> None:
        """Clear the cache after a restore. `previous_revision` is `_last_store_revision` before the read."""
        if revision < previous_revision:
            self._decoded_entries = {}
        self._last_store_revision = revision

    def compare_and_swap(self, key: str, expected_revision: int, value: bytes) -> int | None:
        """Write `value` if `key` has `expected_revision`. Return the new revision, or None if it has not."""
        revisions = self.commit_transaction({key: expected_revision}, {key: value})
        return None if revisions is None else revisions[key]

    def try_compare_and_swap(self, key: str, expected_revision: int, value: bytes) -> int | None:
        """Like `compare_and_swap`, but raise `HistoryCopyError` instead of waiting for the object store."""
        return self.compare_and_swap(key, expected_revision, value)

    def delete(self, key: str) -> None:
        self.commit_transaction({}, {key: None})

    def checkpoint_log(self) -> None:  # noqa: B027
        """Empty the store's local write-ahead log, if it has one. For use after all nodes have stopped."""


def _compute_checksum(key: str, value: bytes) -> int:
    return zlib.crc32(value, zlib.crc32(key.encode()))


def _read_store_revision(connection: sqlite3.Connection) -> int:
    [(revision,)] = connection.execute("SELECT coalesce(max(seq), 0) FROM sqlite_sequence")
    return int(revision)


class SqliteMetadataStore(MetadataStore):
    """A SQLite file that the processes of one machine share.

    SQLite has no checksums, so the first write adds a column for them. Earlier releases leave that NULL.
    A file that has lost commits is refused, unless there are `rollback_writes` with which to record that.
    """

    def __init__(self, path: Path, rollback_writes: Mapping[str, bytes] | None = None) -> None:
        super().__init__()
        create_directory(path.parent)
        self._path = path
        self._revision_file = RevisionFile(path)
        expected_revision = self._revision_file.read_revision()
        self._lock = threading.Lock()
        self._connection = sqlite3.connect(path, timeout=10, isolation_level=None, check_same_thread=False)
        with self._use_connection() as connection:
            connection.execute("PRAGMA journal_mode = WAL")
            connection.execute("PRAGMA synchronous = FULL")
            connection.execute(
                "CREATE TABLE IF NOT EXISTS entries"
                " (revision INTEGER PRIMARY KEY AUTOINCREMENT, key TEXT NOT NULL UNIQUE, value BLOB NOT NULL)"
            )
            if connection.execute("PRAGMA integrity_check").fetchall() != [("ok",)]:
                raise self._build_corruption_error("its index")
            has_lost_commits = _read_store_revision(connection) < expected_revision
        if has_lost_commits:
            if not rollback_writes:
                raise self._build_corruption_error(f"the commits up to revision {expected_revision}")
            self.commit_transaction({}, rollback_writes)
        sync_directory(path.parent)

    @contextmanager
    def _use_connection(self) -> Iterator[sqlite3.Connection]:
        """Lock the connection. A transaction that the block begins is committed or rolled back at its end."""
        try:
            with self._lock, self._connection:
                yield self._connection
        except sqlite3.Error as error:
            raise TransientError(f"cannot use the metadata file {self._path}: {error}") from error

    def checkpoint_log(self) -> None:
        """SQLite takes a damaged frame for the log's end, and would silently drop the later commits."""
        with self._use_connection() as connection:
            connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()

    def _build_corruption_error(self, subject: str) -> TransientError:
        return TransientError(
            f"the metadata file {self._path} is corrupt, in {subject}",
            f"Stop the pipeline, delete {self._path.name}*, and run `crossfeed drop`. The next start reads "
            "the sources again.",
        )

    def _verify_rows(self, rows: Iterable[tuple[Any, ...]]) -> dict[str, Entry]:
        entries = {}
        for revision, key, value, *checksum in rows:
            if checksum not in ([], [None], [_compute_checksum(key, value)]):
                raise self._build_corruption_error(f"the record {key!r}")
            entries[key] = Entry(value, revision)
        return entries

    def get(self, key: str) -> Entry | None:
        with self._use_connection() as connection:
            rows = connection.execute("SELECT * FROM entries WHERE key = ?", [key]).fetchall()
        return self._verify_rows(rows).get(key)

    def get_changes(self, prefix: str, after_revision: int) -> tuple[dict[str, Entry], int]:
        matches, bounds = "FROM entries WHERE key >= ? AND key < ?", [prefix, prefix + "\U0010ffff"]
        with self._use_connection() as connection:
            connection.execute("BEGIN")
            self._record_store_revision(self._last_store_revision, _read_store_revision(connection))
            [(key_count,)] = connection.execute(f"SELECT count(*) {matches}", bounds)
            rows = connection.execute(f"SELECT * {matches} AND revision > ?", [*bounds, after_revision])
            return self._verify_rows(rows.fetchall()), key_count

    def commit_transaction(
        self, expected_revisions: Mapping[str, int], writes: Mapping[str, bytes | None]
    ) -> dict[str, int] | None:
        revisions = {}
        with self._use_connection() as connection:
            connection.execute("BEGIN IMMEDIATE")
            for key, expected_revision in expected_revisions.items():
                rows = connection.execute("SELECT revision FROM entries WHERE key = ?", [key]).fetchall()
                if (rows[0][0] if rows else ABSENT) != expected_revision:
                    return None
            if ("checksum",) not in connection.execute(
                "SELECT name FROM pragma_table_info('entries')"
            ).fetchall():
                connection.execute("ALTER TABLE entries ADD COLUMN checksum INTEGER")
            for key, value in writes.items():
                if value is None:
                    connection.execute("DELETE FROM entries WHERE key = ?", [key])
                else:
                    sql = "INSERT OR REPLACE INTO entries VALUES (NULL, ?, ?, ?) RETURNING revision"
                    [(revisions[key],)] = connection.execute(sql, [key, value, _compute_checksum(key, value)])
        if revisions:
            self._revision_file.write_revision(max(revisions.values()))
        return revisions
