"""The commit files in a table's `_delta_log`."""

import hashlib
from functools import lru_cache

from crossfeed.model.concurrency import map_in_threads
from crossfeed.sources.delta.actions import Commit, decode_actions
from crossfeed.sources.delta.directory import StoredFile, TableDirectory
from crossfeed.sources.lake.parquet import READ_THREAD_COUNT

_FINGERPRINT_BYTE_COUNT = 512
_OPEN_FILE_COUNT = 64


class CommitFiles:
    """Keeps recent files open, since each opening is a request. Thread-safe."""

    def __init__(self, directory: TableDirectory) -> None:
        @lru_cache(_OPEN_FILE_COUNT)
        def open_commit(version: int) -> StoredFile:
            return directory.open_file(f"_delta_log/{version:020}.json")

        self._open_commit = open_commit

    def read_commits(self, start_version: int, end_version: int) -> list[Commit]:
        """Return the commits after `start_version`, up to `end_version`."""

        def read_commit(version: int) -> Commit:
            file = self._open_commit(version)
            return Commit(version, decode_actions(file.read_at(file.size, 0)))

        return list(map_in_threads(read_commit, range(start_version + 1, end_version + 1), READ_THREAD_COUNT))

    def read_fingerprint(self, version: int) -> str:
        """Return a hash that identifies a commit. Its file starts with a timestamp or a unique name."""
        file = self._open_commit(version)
        return _format_fingerprint(file, file.read_at(_FINGERPRINT_BYTE_COUNT, 0))

    def fetch_fingerprint(self, version: int) -> str | None:
        """Return the fingerprint of the file that the store has now, or None if it has none."""
        try:
            file = self._open_commit(version)
            return _format_fingerprint(file, file.fetch_range(0, _FINGERPRINT_BYTE_COUNT))
        except FileNotFoundError:
            return None

    def find_last_version(self, version: int) -> int:
        """Return the last of the consecutive commits after `version`, by exponential search."""
        first_version, step = version, 1
        while self.has_commit(version + step):
            version += step
            step = version - first_version
        while step := step // 2:
            if self.has_commit(version + step):
                version += step
        return version

    def has_commit(self, version: int) -> bool:
        try:
            self._open_commit(version)
        except FileNotFoundError:
            return False
        return True


def _format_fingerprint(file: StoredFile, prefix: bytes) -> str:
    return f"{file.size}:{hashlib.sha256(prefix).hexdigest()[:16]}"
