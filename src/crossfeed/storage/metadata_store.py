"""The interface to the few mutable records, and its implementation for one machine."""

import sqlite3
import threading
from abc import ABC, abstractmethod
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

from crossfeed.model.errors import TransientError
from crossfeed.storage.object_store import create_directory, sync_directory

ABSENT = 0
"""The revision of a key that does not exist."""


class Entry(NamedTuple):
    value: bytes
    revision: int


class MetadataStore(ABC):
    """A linearizable, durable key-value store. It is thread-safe, and failures raise `TransientError`."""

    @abstractmethod
    def get(self, key: str) -> Entry | None: ...

    @abstractmethod
    def get_prefix(self, prefix: str) -> dict[str, Entry]:
        """Read all keys that start with `prefix`, atomically."""

    @abstractmethod
    def compare_and_swap(self, key: str, expected_revision: int, value: bytes) -> int | None:
        """Write `value` if `key` has `expected_revision`. Return the new revision, or None if it has not.

        A key never has the same revision twice. After an error the write may or may not take effect.
        """

    @abstractmethod
    def delete(self, key: str) -> None: ...


class SqliteMetadataStore(MetadataStore):
    """A SQLite file that the processes of one machine share."""

    def __init__(self, path: Path) -> None:
        create_directory(path.parent)
        self._path = path
        self._lock = threading.Lock()
        self._connection = sqlite3.connect(path, timeout=10, isolation_level=None, check_same_thread=False)
        self._execute("PRAGMA journal_mode = WAL")
        self._execute("PRAGMA synchronous = FULL")
        self._execute(
            "CREATE TABLE IF NOT EXISTS entries"
            " (revision INTEGER PRIMARY KEY AUTOINCREMENT, key TEXT NOT NULL UNIQUE, value BLOB NOT NULL)"
        )
        sync_directory(path.parent)

    def _execute(self, sql: str, parameters: Sequence[object] = ()) -> list[Any]:
        try:
            with self._lock:
                return self._connection.execute(sql, parameters).fetchall()
        except sqlite3.Error as error:
            raise TransientError(f"cannot use the metadata file {self._path}: {error}") from error

    def get(self, key: str) -> Entry | None:
        rows = self._execute("SELECT value, revision FROM entries WHERE key = ?", [key])
        return Entry(*rows[0]) if rows else None

    def get_prefix(self, prefix: str) -> dict[str, Entry]:
        sql = "SELECT key, value, revision FROM entries WHERE substr(key, 1, ?) = ?"
        return {key: Entry(*entry) for key, *entry in self._execute(sql, [len(prefix), prefix])}

    def compare_and_swap(self, key: str, expected_revision: int, value: bytes) -> int | None:
        rows = self._execute(
            "INSERT OR REPLACE INTO entries (key, value) SELECT ?, ?"
            " WHERE coalesce((SELECT revision FROM entries WHERE key = ?), ?) = ? RETURNING revision",
            [key, value, key, ABSENT, expected_revision],
        )
        return rows[0][0] if rows else None

    def delete(self, key: str) -> None:
        self._execute("DELETE FROM entries WHERE key = ?", [key])
