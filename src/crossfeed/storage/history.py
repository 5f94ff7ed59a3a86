"""Detection of *outdated* metadata: a store that has lost commits, as after the restore of a backup.

The coordinator commits every record that readers see in two phases (see `two_phase_store`):

1. It stores the writes as the `PreparedCommit`, and increments the `HistoryRecord`.
2. It writes a *copy* of that record to the object store.
3. It applies the writes, and increments the record again.

So a backup that lacks a commit which a reader has seen is one of two kinds. One from before step 1 has a
record below the copy, and is outdated. One from before step 3 has the prepared commit, which a node applies
before it reads. A copy that only followed the commit would leave a window, and one that only preceded it
would make every crash look like a restore. The store's revisions play no part, because other programs'
writes also raise them.

Whoever finds the metadata outdated stores `OUTDATED_KEY`, after which no node confirms a version or takes a
lease. A copy also holds the committed values, so recovery usually restores those. If it cannot, it starts the
next *era*, whose epochs, writer numbers, versions and generations exceed all that the lost commits can have
had. A process ends at either recovery.

`crossfeed restore` cannot tell current objects from a backup of them, which records nothing of the lost
commits. So it takes its epoch from the clock, and versions continue above that (see `get_version_base`).
"""

import re
import secrets
import time
import zlib
from collections.abc import Mapping
from contextlib import suppress
from typing import NamedTuple

import msgspec
from msgspec.structs import astuple

from crossfeed.model.concurrency import map_concurrently
from crossfeed.model.errors import TransientError, UnreadableObjectError
from crossfeed.storage.encoding import encode_header, read_header
from crossfeed.storage.metadata_store import ABSENT, MetadataStore
from crossfeed.storage.object_store import ObjectStore
from crossfeed.storage.records import FORMAT_VERSION, PIPELINE_KEY, PipelineRecord
from crossfeed.storage.records import HistoryRecord as HistoryRecord

HISTORY_KEY = f"{PIPELINE_KEY}-history"
OUTDATED_KEY = f"{PIPELINE_KEY}-outdated"
"""Its value is the highest `HistoryRecord` that is known to have existed."""
RESTORE_KEY = f"{PIPELINE_KEY}-restore"
"""Exists until the recovery that `crossfeed restore` has requested ends."""
PREPARED_KEY = "prepared-commit"
UNCOPIED_CATALOG_KEY = "uncopied-catalog"
"""Exists while a restore would find an earlier catalog. No capture may then begin to omit a table."""
CONFIRMATION_KEY = "leases/coordinator-confirmation"
"""Only a store that has every commit which readers can have seen accepts a write of this key."""
HISTORY_KEYS = (HISTORY_KEY, OUTDATED_KEY, RESTORE_KEY, PREPARED_KEY, UNCOPIED_CATALOG_KEY)
NUMBERS_PER_ERA = 10**12
"""Of epochs, writers and versions."""
GENERATIONS_PER_ERA = 10**6
EPOCH_MARGIN = 1000
"""Epochs and writers that have written no object may follow the last one that has."""
_SECONDS_PER_MARGIN = 5
"""A view has fewer than `EPOCH_MARGIN` versions in this time."""
COPY_DIRECTORY = "history"
_COPY_PATTERN = re.compile(rf"{COPY_DIRECTORY}/(\d+)-(\d+)-(\d+)-(\d+)-\w+")


class OutdatedMetadataError(TransientError):
    """The metadata store has lost commits."""

    def __init__(self) -> None:
        super().__init__(
            "the metadata store has lost commits, as after the restore of a backup",
            "The next node that starts recovers the pipeline from its objects.",
        )


class CopyContents(msgspec.Struct, frozen=True):
    """The pipeline's record and those of the catalog and the views, after a commit.

    Attributes:
        locations: By key, the earlier copy that has each value which the commit has not changed.
    """

    values: Mapping[str, bytes]
    locations: Mapping[str, str] = {}


class PreparedCommit(msgspec.Struct, frozen=True):
    """The arguments of a transaction, which may be applied once `record` has a copy."""

    record: HistoryRecord
    expected_revisions: Mapping[str, int]
    writes: Mapping[str, bytes | None]


class HistoryState(NamedTuple):
    """`revision` is that of `record`, and `lost_record` is the value of `OUTDATED_KEY`."""

    pipeline_id: str | None
    record: HistoryRecord
    revision: int
    lost_record: HistoryRecord | None
    is_restore_requested: bool = False

    @property
    def needs_recovery(self) -> bool:
        return self.lost_record is not None or self.record.is_recovering


def get_era(number: int) -> int:
    """Return the era of an epoch or a writer number."""
    return number // NUMBERS_PER_ERA


def compute_clock_number(era: int) -> int:
    """Return an epoch or a writer number above those of `era` that nothing has recorded."""
    return era * NUMBERS_PER_ERA + int(time.time() // _SECONDS_PER_MARGIN) * EPOCH_MARGIN


def get_version_base(epoch: int) -> int:
    """Return the number above which the coordinator of `epoch` starts the versions of a view."""
    return epoch - epoch % EPOCH_MARGIN


def read_history(metadata: MetadataStore, known: HistoryRecord = HistoryRecord()) -> HistoryState:  # noqa: B008
    """Read the state in one request. It is outdated if it is below `known`, which must be read first."""
    entries = metadata.get_prefix(PIPELINE_KEY)
    pipeline, history, outdated = map(entries.get, (PIPELINE_KEY, HISTORY_KEY, OUTDATED_KEY))
    record = msgspec.msgpack.decode(history.value, type=HistoryRecord) if history else HistoryRecord()
    lost_record = msgspec.msgpack.decode(outdated.value, type=HistoryRecord) if outdated else None
    return HistoryState(
        msgspec.msgpack.decode(pipeline.value, type=PipelineRecord).pipeline_id if pipeline else None,
        record,
        history.revision if history else ABSENT,
        max(known, lost_record or known) if record < known else lost_record,
        RESTORE_KEY in entries,
    )


def apply_commit(metadata: MetadataStore, commit: PreparedCommit, revision: int) -> dict[str, int] | None:
    """Apply `commit` if `PREPARED_KEY` still has `revision`. The result is `commit_transaction`'s."""
    record = msgspec.msgpack.encode(commit.record.increment_sequence())
    return metadata.commit_transaction(
        {**commit.expected_revisions, PREPARED_KEY: revision},
        {**commit.writes, HISTORY_KEY: record, PREPARED_KEY: None},
    )


def roll_forward(metadata: MetadataStore, state: HistoryState, copy: HistoryRecord) -> None:
    """Apply the prepared commit if it has the `copy`, because readers may have seen it before a restore."""
    if state.record == copy and not state.needs_recovery and (entry := metadata.get(PREPARED_KEY)):
        commit = msgspec.msgpack.decode(entry.value, type=PreparedCommit)
        if commit.record == copy:
            apply_commit(metadata, commit, entry.revision)


def list_history_copies(objects: ObjectStore) -> list[tuple[HistoryRecord, str]]:
    """Return each copy's record and name, in ascending order."""
    matches = filter(None, map(_COPY_PATTERN.fullmatch, objects.list_names(COPY_DIRECTORY)))
    return sorted((HistoryRecord(*map(int, match.groups())), match[0]) for match in matches)


def read_history_copy(objects: ObjectStore) -> HistoryRecord:
    """Return the highest copy."""
    return max((record for record, _ in list_history_copies(objects)), default=HistoryRecord())


def write_history_copy(
    objects: ObjectStore, record: HistoryRecord, contents: CopyContents | None = None
) -> str:
    """Return the copy's name. `record` must have been committed to the metadata store.

    Each copy has a new name, so it cannot be replaced by a late write, or blocked by a write that hangs.
    """
    name = f"{COPY_DIRECTORY}/{'-'.join(map(str, astuple(record)))}-{secrets.token_hex(4)}"
    objects.put(name, encode_header(zlib.compress(msgspec.msgpack.encode(contents), 1)))
    return name


def find_last_commit(objects: ObjectStore) -> tuple[HistoryRecord, str] | None:
    """Return the record and the name of the last copy that is not a recovery's, if its era has one."""
    copies = list_history_copies(objects)
    commits = (item for item in copies if item[0].era == copies[-1][0].era and not item[0].is_recovering)
    return max(commits, default=None)


def read_copied_values(objects: ObjectStore) -> dict[str, bytes] | None:
    """Return the values of the last commit, or None if its era has none, or they are in another format.

    Raises `UnreadableObjectError`.
    """
    if (commit := find_last_commit(objects)) is None or (last := _read_contents(objects, commit[1])) is None:
        return None
    names = list(set(last.locations.values()))
    earlier = dict(zip(names, map_concurrently(lambda n: _read_contents(objects, n), names), strict=True))
    values = dict(last.values)
    for key, name in last.locations.items():
        contents = earlier[name]
        assert contents is not None
        values[key] = contents.values[key]
    pipeline = msgspec.msgpack.decode(values[PIPELINE_KEY], type=PipelineRecord)
    return values if pipeline.format_version == FORMAT_VERSION else None


def find_copied_value(objects: ObjectStore, key: str) -> bytes | None:
    """Return the value of `key` in the newest copy that has it and is readable."""
    for _, name in reversed(list_history_copies(objects)):
        with suppress(UnreadableObjectError):
            if (contents := _read_contents(objects, name)) and key in contents.values:
                return contents.values[key]
    return None


def _read_contents(objects: ObjectStore, name: str) -> CopyContents | None:
    data = zlib.decompress(read_header(objects, name, bytes)[0])
    return msgspec.msgpack.decode(data, type=CopyContents | None)
