"""The interface to immutable objects, and its local implementation."""

import errno
import math
import os
import secrets
import time
from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from crossfeed.model.errors import TransientError, UnreadableObjectError

LARGE_PROBE_SIZE = 300_000  # With one node paused, MinIO still takes much smaller writes.
MARKER_NAME = "marker"  # See `crossfeed.storage.marker`.
_RECENT_FAILURE_SECONDS = 5.0
_TEMPORARY_PREFIX = ".crossfeed-"
_MAX_TEMPORARY_AGE_SECONDS = 3600.0


class ObjectNotFoundError(UnreadableObjectError):
    """The object was collected as garbage, or a replica of the store does not have it yet."""


class ObjectStoreError(TransientError):
    """Every attempt at a request to a remote store has failed, or none was answered in time."""


class ObjectStore(ABC):
    """Objects with unique names that are written once. Failures raise `TransientError`.

    An object is referenced only after `put` has returned, so a partly written one is never read.
    """

    _last_failure_at = -math.inf

    @abstractmethod
    def put(self, name: str, data: bytes) -> None:
        """Write an object. On return it survives a power cut."""

    @abstractmethod
    def get(self, name: str, offset: int = 0, size: int | None = None) -> bytes:
        """Read `size` bytes at `offset`, or fewer at the object's end. None reads the whole object."""

    @abstractmethod
    def list_names(self, prefix: str) -> list[str]:
        """List the objects below the directory `prefix`. Only garbage collection may depend on this."""

    @abstractmethod
    def delete(self, names: Sequence[str]) -> None:
        """Delete those of `names` that exist."""

    def choose_balanced_name(self, prefix: str, index: int) -> str:
        """Return a name with `prefix`, such that consecutive `index` values go to different buckets."""
        return prefix

    def get_bucket_index(self, name: str) -> int:
        """Return the number of the bucket that holds, or would hold, the object `name`."""
        return 0

    def get_wait_seconds(self) -> float:
        """Return the age of this process's oldest unanswered request to a remote store, or 0."""
        return 0.0

    def has_failed_recently(self) -> bool:
        """Return whether a request has failed in the last few seconds, other than for a missing object."""
        return time.monotonic() - self._last_failure_at < _RECENT_FAILURE_SECONDS

    def unblock_endpoints(self) -> None:  # noqa: B027
        """In the background, make the nodes of a remote store stop waiting for a paused peer."""

    def probe_writes(self, size: int = 1) -> bool:
        """Return whether the store takes a write of `size` bytes. A remote one gets about a second."""
        with suppress(TransientError):
            self.put("barriers/0", bytes(size))
            return True
        return False


def sync_directory(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory(path: Path) -> None:
    """Create `path` and its parents, so that they survive a power cut and only their owner can read them."""
    if not path.parent.is_dir():
        create_directory(path.parent)
    path.mkdir(mode=0o700, exist_ok=True)
    sync_directory(path.parent)


class LocalObjectStore(ObjectStore):
    """Files below `root`."""

    def __init__(self, root: Path) -> None:
        self._root = root
        self._synced_directories: set[Path] = set()

    @contextmanager
    def _translate_errors(self, action: str, name: str) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            message = f"cannot {action} {self._root / name}: {error.strerror}"
            if isinstance(error, FileNotFoundError):
                raise ObjectNotFoundError(message, name) from error
            self._last_failure_at = time.monotonic()
            if action == "read" and error.errno == errno.EIO:  # A bad sector, or a file system's checksum.
                raise UnreadableObjectError(message, name) from error
            raise TransientError(message) from error

    def put(self, name: str, data: bytes) -> None:
        path = self._root / name
        with self._translate_errors("write", name):
            # A cleanup job may delete an empty directory. An unmounted volume also lacks the marker.
            is_deleted = not path.parent.is_dir() and (self._root / MARKER_NAME).exists()
            if is_deleted or path.parent not in self._synced_directories:
                create_directory(path.parent)
                self._synced_directories.add(path.parent)
            # A kill must not leave a part under `name`, where a restore would take it for the last copy.
            # The rename precedes the sync, so that one commit of the file system's journal covers both.
            temporary_path = path.with_name(_TEMPORARY_PREFIX + secrets.token_hex(8))
            try:
                with temporary_path.open("wb") as file:
                    file.write(data)
                    file.flush()
                    temporary_path.replace(path)
                    os.fsync(file.fileno())
            except BaseException:
                temporary_path.unlink(missing_ok=True)
                raise
            sync_directory(path.parent)

    def get(self, name: str, offset: int = 0, size: int | None = None) -> bytes:
        with self._translate_errors("read", name), (self._root / name).open("rb") as file:
            file.seek(offset)
            return file.read(size)

    def list_names(self, prefix: str) -> list[str]:
        """Also deletes the temporary files of writers that have died."""
        names = []
        for directory, _, file_names in os.walk(self._root / prefix):
            relative_directory = Path(directory).relative_to(self._root)
            # A file manager or NFS also leaves hidden files.
            names += [f"{relative_directory}/{name}" for name in file_names if not name.startswith(".")]
            for path in (Path(directory, name) for name in file_names if name.startswith(_TEMPORARY_PREFIX)):
                with suppress(OSError):
                    if time.time() - path.stat().st_mtime > _MAX_TEMPORARY_AGE_SECONDS:
                        path.unlink()
        return names

    def delete(self, names: Sequence[str]) -> None:
        for name in names:
            with suppress(ObjectNotFoundError), self._translate_errors("delete", name):
                (self._root / name).unlink()
