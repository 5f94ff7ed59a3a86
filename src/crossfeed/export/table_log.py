"""Commits, checkpoints and garbage collection of one exported table.

Delta Lake orders commits by creating `N.json` only if it is absent. MinIO's conditional writes can let a
paused writer replace a file, so the metadata store decides instead:

1. The commit's bytes and the new list of files are written to a *state object* with a unique name.
2. A fenced compare-and-swap makes it the record's head. That fixes the contents of `N.json` forever.
3. The bytes are copied to `N.json`, by this exporter or else by its successor, before it commits N + 1.

So a paused predecessor can write only files that nothing refers to, or the same `N.json` again.

A file that was written for version N, and is not in a committed version C >= N, is in no later version
either. So any exporter, even a fenced one, may delete it once the versions before C have expired.
A file that was written for a version after the head may be a successor's. So it is deleted only if a fenced
write succeeds after the file was listed, and the log has no commit that the record lacks. A copy of the
pipeline has its own record, which fences nobody. So another process's file also gets a grace period, and a
writer checks that its new files exist before it commits them.

Readers trust the log: without its newest commit they return the previous version. So each export compares
the log files that the head needs with what was written. It copies the head's commit again, and deletes any
other damaged file after a checkpoint. Another writer's garbage collection looks like such damage, so a repair
first lists the log for a later commit.

A pipeline claims a location by writing a marker with the table's id, and looks for other markers before its
first commit. So of two pipelines that claim it at once, at least one sees the other, and withdraws. A
successor inherits the marker, so it is deleted only after a fenced write has given the record another id.
"""

import math
import re
import zlib
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from uuid import UUID, uuid4

import msgspec
import pyarrow as pa
from msgspec.structs import replace

from crossfeed.export.actions import (
    TableVersion,
    decode_checkpoint_tombstones,
    decode_commit_tombstones,
    encode_checkpoint,
    encode_commit,
    is_other_commit,
)
from crossfeed.export.change_data import ChangeFile
from crossfeed.export.data_files import DataFile
from crossfeed.export.location import (
    LAST_CHECKPOINT_NAME,
    LOG_DIRECTORY,
    PRIVATE_DIRECTORY,
    RESET_HINT,
    TableLocation,
    create_file_id,
    get_checkpoint_name,
    get_commit_name,
    is_uncommitted,
    parse_file_id,
    parse_file_version,
)
from crossfeed.model.concurrency import map_concurrently
from crossfeed.model.errors import ConfigError, TransientError, UnreadableObjectError
from crossfeed.storage.encoding import encode_header, read_header
from crossfeed.storage.export_record import ExportedVersion, ExportRecord
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.records import ViewRecord

_CHECKPOINT_INTERVAL = 10
_CHECKED_FILE_COUNT = 16
_UNCOMMITTED_GRACE_SECONDS = 600.0
# Only this many checkpoints per retention period are remembered, and each costs one listing when it expires.
_COLLECTION_COUNT = 8
_LOG_FILE_PATTERN = re.compile(rf"{LOG_DIRECTORY}/(\d{{20}})\.")


class _LogCheckpoint(msgspec.Struct, frozen=True, array_like=True):
    """`created_at` is an `ExportRecord.retention_time` by which readers could see the version `number`."""

    number: int
    created_at: float
    state_name: str


class _State(msgspec.Struct, frozen=True):
    """`checkpoints`, oldest first, and `log_checksums` are those from before `version` was committed."""

    version: TableVersion
    commit: bytes
    checkpoints: tuple[_LogCheckpoint, ...]
    log_checksums: dict[str, int] = {}


def _compute_checksums(files: dict[str, bytes]) -> dict[str, int]:
    return {name: zlib.crc32(data) for name, data in files.items()}


class TableLog:
    """Construction claims or recovers the table. `head` is its last version, or None before the first.

    `copy_record` is called before a claim, so that a restored record has the id in the location's marker.
    """

    def __init__(
        self,
        location: TableLocation,
        record: OwnedRecord[ExportRecord],
        retention_seconds: float,
        clock: Callable[[], float],
        get_retention_time: Callable[[], float],
        copy_record: Callable[[], None],
    ) -> None:
        self.store = location.store
        self.head: TableVersion | None = None
        self._location = location
        self._record = record
        self._retention_seconds = retention_seconds
        self._clock = clock
        self._get_retention_time = get_retention_time
        self._checkpoints: list[_LogCheckpoint] = []
        self._collected_number = 0
        self._unchecked_names: set[str] = set()
        self._last_published: _LogCheckpoint | None = None  # It need not have a checkpoint file.
        self._head_commit = b""
        self._is_head_published = True
        self._log_checksums: dict[str, int] = {}  # By name, from the last checkpoint on. Empty if unknown.
        self._own_file_ids: set[UUID] = set()  # Of the version after `head`.
        self._uncommitted_since: dict[str, float] = {}
        self._claim_location(copy_record)
        if head := record.value.head:
            try:
                state = self._read_state(head.state_name)
            except UnreadableObjectError as error:
                raise TransientError(error.message, RESET_HINT) from None
            self.head, now = state.version, get_retention_time()
            # An earlier release may have stored a time from a system clock that was ahead.
            self._checkpoints = [
                replace(item, created_at=min(item.created_at, now)) for item in state.checkpoints
            ]
            self._head_commit, self._is_head_published = state.commit, False
            if location.read_optional(get_checkpoint_name(head.table_version)):
                self._checkpoints.append(_LogCheckpoint(head.table_version, now, head.state_name))
                self._log_checksums = _compute_checksums(self._encode_checkpoint_files())
            else:
                self._log_checksums = state.log_checksums

    def is_intact(self) -> bool:
        """Return whether the location still holds this table."""
        return self._location.is_owned_by(self._record.value.table_id)

    def check_files(self) -> None:
        """Raise `ObjectNotFoundError` if a file of `head` is missing. Each call checks the next few."""
        assert self.head is not None
        live_names = {name for file in self.head.files for name in file.list_object_names()}
        names = sorted(self._unchecked_names & live_names or live_names)
        self._check_existence(names[:_CHECKED_FILE_COUNT])
        self._unchecked_names = set(names[_CHECKED_FILE_COUNT:])

    def has_damaged_commit(self) -> bool:
        """Return whether a commit that `head` needs differs from what was written."""
        checksums = {name: item for name, item in self._log_checksums.items() if name.endswith(".json")}
        if self.head:
            checksums[get_commit_name(self.head.number)] = zlib.crc32(self._head_commit)
        return bool(self._find_damaged_files(checksums))

    def create_file_id(self) -> UUID:
        """Return the id of one more file for the next version."""
        file_id = create_file_id(self._record.value.table_id, self._next_number)
        self._own_file_ids.add(file_id)
        return file_id

    def commit(
        self,
        view: ViewRecord,
        schema_string: str,
        files: Sequence[DataFile],
        is_data_change: bool,
        change_files: tuple[ChangeFile, ...] | None = None,
    ) -> None:
        """Make `files`, which hold the rows of `view`, the next version. Call `publish_head` afterwards."""
        assert view.version is not None and self._is_head_published
        if not self.is_intact():
            raise TransientError(f"{self._location.url} was deleted during an export", RESET_HINT)
        record, number = self._record.value, self._next_number
        timestamp = max(int(1000 * self._clock()), self.head.timestamp + 1 if self.head else 0)
        version = TableVersion(
            record.table_id,
            number,
            timestamp,
            schema_string,
            tuple(files),
            view.name,
            view.version,
            view.cursors,
            math.ceil(self._retention_seconds),
            self.head.continue_scopes(view) if self.head else view.position_scopes,
            change_files,
        )
        commit = encode_commit(self.head, version, is_data_change)
        state = _State(version, commit, tuple(self._checkpoints), self._log_checksums)
        state_name = f"{PRIVATE_DIRECTORY}/state-{self.create_file_id()}"
        self.store.put(state_name, encode_header(state))
        names = {name for file in files for name in file.list_object_names()}
        names |= {file.path for file in change_files or ()}
        try:
            self._check_existence([name for name in names if parse_file_id(name) in self._own_file_ids])
        except UnreadableObjectError as error:
            raise TransientError(f"a new file was deleted before its commit: {error.message}") from None
        head = ExportedVersion(number, state_name, view.build, view.version, view.manifest)
        pins = {view.build: view.manifest.sequence}
        self._record.write(replace(record, head=head, pins=pins, pinned_at=self._clock()))
        self.head, self._head_commit, self._is_head_published = version, state.commit, False
        self._own_file_ids.clear()

    def publish_head(self) -> None:
        """Show the last committed version to readers, unless its log file exists and is intact."""
        if self.head is None or (head := self._record.value.head) is None:
            return
        name = get_commit_name(self.head.number)
        if (published := self._location.read_optional(name)) != self._head_commit:
            if published or self._is_head_published:
                self._check_no_other_writer()
            self._location.publish(name, self._head_commit, self.create_file_id())
        if not self._is_head_published:
            self._is_head_published = True
            self._last_published = _LogCheckpoint(
                self.head.number, self._get_retention_time(), head.state_name
            )
            if self._log_checksums:
                self._log_checksums[name] = zlib.crc32(self._head_commit)

    def write_checkpoint_if_due(self) -> None:
        """Versions expire only up to a checkpoint, so a table that rarely changes also gets one by age."""
        head, last = self._record.value.head, self._checkpoints[-1] if self._checkpoints else None
        assert head and self.head and self._is_head_published
        commit_count = head.table_version - last.number if last else _CHECKPOINT_INTERVAL
        is_last_expired = last and self._has_expired(last)
        is_due = commit_count >= (1 if is_last_expired else _CHECKPOINT_INTERVAL) or not self._log_checksums
        if (damaged_names := self._find_damaged_files(self._log_checksums)) or is_due:
            self._check_no_other_writer()
            files = self._encode_checkpoint_files(damaged_names)
            for name, data in files.items():
                self._location.publish(name, data, self.create_file_id())
            self.store.delete([name for name in damaged_names if name not in files])
            self._log_checksums = _compute_checksums(files)
            if commit_count == 0:
                return
            kept = self._checkpoints
            min_interval = self._retention_seconds / _COLLECTION_COUNT
            if len(kept) > 1 and 0 <= kept[-1].created_at - kept[-2].created_at < min_interval:
                kept.pop()
            kept.append(_LogCheckpoint(head.table_version, self._get_retention_time(), head.state_name))

    def collect_garbage(self) -> None:
        """Delete the versions before the newest checkpoint that is older than `retention_seconds`."""
        expired = list(filter(self._has_expired, self._checkpoints))
        if not expired or (oldest := expired[-1]).number <= self._collected_number:
            return
        names = self._location.list_files()
        # The log goes first, so that no reader starts on a version whose files are disappearing.
        self.store.delete(
            [n for n in names if (match := _LOG_FILE_PATTERN.match(n)) and int(match[1]) < oldest.number]
        )
        self._delete_replaced_files(oldest, names)
        del self._checkpoints[: self._checkpoints.index(oldest)]
        self._collected_number = oldest.number

    def reclaim_space(self) -> None:
        """Delete the files of failed attempts and expired versions. Writes nothing to the location.

        Raises:
            ConfigError: If the table has another writer.
        """
        names, record = self._location.list_files(), self._record.value
        self._record.write(record)
        self._check_no_other_writer()
        now, seen = self._get_retention_time(), self._uncommitted_since
        self._uncommitted_since = {n: seen.get(n, now) for n in names if is_uncommitted(record, n)}
        self.store.delete(
            [
                name
                for name, since in self._uncommitted_since.items()
                if parse_file_id(name) in self._own_file_ids or now - since >= _UNCOMMITTED_GRACE_SECONDS
            ]
        )
        self.collect_garbage()
        if self._last_published and self._has_expired(self._last_published):
            self._delete_replaced_files(self._last_published, names)

    def _check_no_other_writer(self) -> None:
        """Raise `ConfigError` if the log has a commit that the record lacks, as after a backup's restore."""
        matches = filter(None, map(_LOG_FILE_PATTERN.match, self.store.list_names(LOG_DIRECTORY)))
        numbers = [int(match[1]) for match in matches if int(match[1]) >= self._next_number]
        if self._location.read_optional(get_commit_name(self._next_number)):  # A listing can be incomplete.
            numbers.append(self._next_number)
        published = self._location.read_optional(get_commit_name(self.head.number)) if self.head else None
        if published and is_other_commit(published, self._head_commit):
            numbers.append(self._next_number - 1)
        if numbers:
            raise ConfigError(
                f"another writer has committed version {min(numbers)} of {self._location.url}", RESET_HINT
            )

    def _find_damaged_files(self, checksums: Mapping[str, int]) -> list[str]:
        return [
            name
            for name, checksum in checksums.items()
            if zlib.crc32(self._location.read_optional(name) or b"") != checksum
        ]

    def _check_existence(self, names: Sequence[str]) -> None:
        map_concurrently(lambda name: self.store.get(name, 0, 1), names)

    def _delete_replaced_files(self, oldest: _LogCheckpoint, names: Sequence[str]) -> None:
        """Delete those of `names`, outside the log, that only the versions before `oldest` need."""
        # Without its state object, an earlier collection has already gone past this version.
        if oldest.state_name in names:
            version = self._read_state(oldest.state_name).version
            live_names = {oldest.state_name}.union(*(file.list_object_names() for file in version.files))
            live_names |= {file.path for file in version.change_files or ()}
            numbers = {name: parse_file_version(version.table_id, name) for name in set(names) - live_names}
            self.store.delete([name for name, n in numbers.items() if n is not None and n <= oldest.number])

    @property
    def _next_number(self) -> int:
        return self.head.number + 1 if self.head else 0

    def _has_expired(self, checkpoint: _LogCheckpoint) -> bool:
        return self._get_retention_time() - checkpoint.created_at >= self._retention_seconds

    def _claim_location(self, copy_record: Callable[[], None]) -> None:
        table_id = next(filter(self._location.is_owned_by, self._record.value.list_table_ids()), None)
        if table_id is None:
            leftover_names = self._location.check_unused(self._record.value)
            if self._record.value.head:  # The user has deleted the table, or its volume is not mounted.
                self._replace_table_id()
                self.store.delete(leftover_names)
            copy_record()
            self._location.claim(self._record.value.table_id)
        elif table_id != self._record.value.table_id:
            self._record.write(self._record.value.switch_table(table_id))
        record = self._record.value
        if record.head is None and self._location.has_other_claim(record.table_id):
            self._replace_table_id()
            self._location.withdraw_claim(record.table_id)
            raise ConfigError(f"another pipeline has claimed {self._location.url}", RESET_HINT)

    def _replace_table_id(self) -> None:
        self._record.write(self._record.value.switch_table(str(uuid4())))

    def _encode_checkpoint_files(self, damaged_names: Sequence[str] = ()) -> dict[str, bytes]:
        """Return the checkpoint of `head` and its pointer, by name. An intact one is reproduced exactly."""
        assert self.head is not None
        checkpoint, pointer = encode_checkpoint(self.head, self._read_tombstones(damaged_names))
        return {get_checkpoint_name(self.head.number): checkpoint, LAST_CHECKPOINT_NAME: pointer}

    def _read_tombstones(self, damaged_names: Sequence[str]) -> Iterator[pa.Table]:
        """Yield those of the last checkpoint and of all later commits.

        A file may have expired or be damaged. No query needs its tombstones, and nor does garbage collection.
        """
        last = self._checkpoints[-1] if self._checkpoints else None
        decoders: dict[str, Callable[[bytes], pa.Table]] = {}
        if last:
            decoders[get_checkpoint_name(last.number)] = decode_checkpoint_tombstones
        for number in range(last.number + 1 if last else 0, self._next_number):
            decoders[get_commit_name(number)] = decode_commit_tombstones
        for name, decode in decoders.items():
            if name not in damaged_names and (data := self._location.read_optional(name)):
                with suppress(OSError, ValueError, pa.ArrowException):
                    yield decode(data)

    def _read_state(self, name: str) -> _State:
        return read_header(self.store, name, _State)[0]
