"""The directory or S3 prefix of one table: its ownership, and the names of its files.

Every file outside the log has a UUID in its name, made of the start of the table's id, the table version
that it was written for, and random bits. So no two attempts share a name, and garbage collection can tell
from a name alone whether a file is the table's, and whether it can still be committed.
"""

import re
import secrets
from contextlib import suppress
from pathlib import Path
from uuid import UUID

from crossfeed.config.export import ExportConfig
from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.storage.export_record import ExportRecord
from crossfeed.storage.object_store import (
    LocalObjectStore,
    ObjectNotFoundError,
    ObjectStore,
    sync_directory,
)
from crossfeed.storage.s3 import S3ObjectStore

LOG_DIRECTORY = "_delta_log"
PRIVATE_DIRECTORY = "_crossfeed"
"""Holds what only the exporter reads. Delta Lake clients ignore names that start with an underscore."""
LAST_CHECKPOINT_NAME = f"{LOG_DIRECTORY}/_last_checkpoint"
RESET_HINT = (
    "Set export.url to an empty location, or delete everything in this one. The view is then exported anew."
)

_MARKER_PREFIX = "_crossfeed_table_"
_FILE_ID_PATTERN = re.compile(r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")
_IGNORED_NAME_PATTERN = re.compile(r"\.|barriers/|lost\+found$|$")


def get_commit_name(version: int) -> str:
    return f"{LOG_DIRECTORY}/{version:020}.json"


def get_checkpoint_name(version: int) -> str:
    return f"{LOG_DIRECTORY}/{version:020}.checkpoint.parquet"


def create_file_id(table_id: str, version: int) -> UUID:
    return UUID(table_id[:8] + secrets.token_hex(7) + f"{version:010x}", version=4)


def parse_file_id(name: str) -> UUID | None:
    match = None if name.startswith(_MARKER_PREFIX) else _FILE_ID_PATTERN.search(name)
    return UUID(match[0]) if match else None


def parse_file_version(table_id: str, name: str) -> int | None:
    """Return the table version that the file `name` was written for, or None if it is not the table's."""
    file_id = parse_file_id(name)
    return int(file_id.hex[-10:], 16) if file_id and file_id.hex.startswith(table_id[:8]) else None


def is_uncommitted(record: ExportRecord, name: str) -> bool:
    """Return whether the file `name` was written for a table of `record`, for a version after its last."""
    return any(
        number is not None and (head is None or number > head.table_version)
        for table_id, head in [(record.table_id, record.head), *record.missing_heads.items()]
        for number in [parse_file_version(table_id, name)]
    )


class TableLocation:
    """Construction does no I/O."""

    def __init__(self, config: ExportConfig) -> None:
        self.url = config.url
        self._directory = Path(config.url) if config.is_local else None
        self.store: ObjectStore = (
            LocalObjectStore(self._directory)
            if self._directory
            else S3ObjectStore(config.url, config.options or {})
        )

    def read_optional(self, name: str) -> bytes | None:
        with suppress(ObjectNotFoundError):
            return self.store.get(name)
        return None

    def is_owned_by(self, table_id: str) -> bool:
        return self.read_optional(_MARKER_PREFIX + table_id) is not None

    def list_files(self) -> list[str]:
        return sorted(name.removeprefix("./") for name in self.store.list_names(""))

    def check_unused(self, record: ExportRecord | None) -> list[str]:
        """Return the uncommitted files of `record`. Raise `ConfigError` if the location has any other."""
        names = {name for name in self._list_entries() if not _IGNORED_NAME_PATTERN.match(name)}
        if PRIVATE_DIRECTORY in names:
            names = names.union(self.store.list_names(PRIVATE_DIRECTORY)) - {PRIVATE_DIRECTORY}
        leftover_names = [name for name in names if record and is_uncommitted(record, name)]
        names.difference_update(leftover_names)
        # A listing can be incomplete, so the files that identify a table are also asked for by name.
        if names := names or set(filter(self.read_optional, (get_commit_name(0), LAST_CHECKPOINT_NAME))):
            is_table = any(name.startswith(LOG_DIRECTORY) for name in names)
            contents = "a Delta Lake table" if is_table else f"files, such as {min(names)!r},"
            raise ConfigError(f"{self.url} holds {contents} that this pipeline did not write", RESET_HINT)
        return leftover_names

    def claim(self, table_id: str) -> None:
        """Mark the unused location as that of `table_id`."""
        self.store.put(_MARKER_PREFIX + table_id, b"Crossfeed is the only writer of this table.\n")

    def has_other_claim(self, table_id: str) -> bool:
        markers = {name for name in self._list_entries() if name.startswith(_MARKER_PREFIX)}
        return bool(markers - {_MARKER_PREFIX + table_id})

    def withdraw_claim(self, table_id: str) -> None:
        self.store.delete([_MARKER_PREFIX + table_id])

    def publish(self, name: str, data: bytes, file_id: UUID) -> None:
        """Write a log file atomically, because readers find it by listing."""
        if self._directory is None:
            self.store.put(name, data)
            return
        temporary_name, path = f"{PRIVATE_DIRECTORY}/temporary-{file_id}", self._directory / name
        self.store.put(temporary_name, data)
        try:
            path.parent.mkdir(exist_ok=True)
            (self._directory / temporary_name).replace(path)
            sync_directory(path.parent)
            sync_directory(self._directory)
        except OSError as error:
            raise TransientError(f"cannot write {path}: {error.strerror}") from error

    def _list_entries(self) -> list[str]:
        if self._directory is None:
            return self.store.list_names("")
        try:
            return [path.name for path in self._directory.iterdir()]
        except FileNotFoundError:
            return []
        except OSError as error:
            raise ConfigError(f"cannot list {self.url}: {error.strerror}", "Correct export.url.") from None
