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
lease. Recovery then starts the next *era*, whose epochs, writer numbers, versions and generations exceed all
that the lost commits can have had. A process belongs to one era.
"""

import re
import secrets
from collections.abc import Mapping
from typing import NamedTuple

import msgspec

from crossfeed.model.errors import TransientError
from crossfeed.storage.metadata_store import ABSENT, MetadataStore
from crossfeed.storage.object_store import ObjectStore
from crossfeed.storage.owned_record import read_record
from crossfeed.storage.records import PIPELINE_KEY, PipelineRecord

HISTORY_KEY = f"{PIPELINE_KEY}-history"
OUTDATED_KEY = f"{PIPELINE_KEY}-outdated"
"""Its value is the highest era that is known to have existed, in decimal digits."""
PREPARED_KEY = "prepared-commit"
HISTORY_KEYS = (HISTORY_KEY, OUTDATED_KEY, PREPARED_KEY)
NUMBERS_PER_ERA = 10**12
"""Of epochs, writers and versions."""
GENERATIONS_PER_ERA = 10**6
_COPY_DIRECTORY = "history"
_COPY_PATTERN = re.compile(rf"{_COPY_DIRECTORY}/(\d+)-(\d+)-(\d+)-\w+")


class OutdatedMetadataError(TransientError):
    """The metadata store has lost commits."""

    def __init__(self) -> None:
        super().__init__(
            "the metadata store has lost commits, as after the restore of a backup",
            "The next node that starts recovers the pipeline, and the views are loaded again.",
        )


class HistoryRecord(msgspec.Struct, frozen=True, order=True):
    """`epoch` is that of the coordinator. `sequence` is 0 in an era whose recovery has not finished."""

    era: int = 0
    epoch: int = 0
    sequence: int = 0

    @property
    def is_recovering(self) -> bool:
        return self.era > 0 and self.sequence == 0

    def increment_sequence(self) -> "HistoryRecord":
        return HistoryRecord(self.era, self.epoch, self.sequence + 1)


class PreparedCommit(msgspec.Struct, frozen=True):
    """The arguments of a transaction, which may be applied once `record` has a copy."""

    record: HistoryRecord
    expected_revisions: Mapping[str, int]
    writes: Mapping[str, bytes | None]


class HistoryState(NamedTuple):
    """`revision` is that of `record`, and `outdated_era` is the value of `OUTDATED_KEY`."""

    pipeline_id: str | None
    record: HistoryRecord
    revision: int
    outdated_era: int | None

    @property
    def needs_recovery(self) -> bool:
        return self.outdated_era is not None or self.record.is_recovering


def get_era(number: int) -> int:
    """Return the era of an epoch or a writer number."""
    return number // NUMBERS_PER_ERA


def read_history(metadata: MetadataStore, known: HistoryRecord = HistoryRecord()) -> HistoryState:  # noqa: B008
    """Read the state in one request. It is outdated if it is below `known`, which must be read first."""
    entries = metadata.get_prefix(PIPELINE_KEY)
    pipeline, history, outdated = map(entries.get, (PIPELINE_KEY, HISTORY_KEY, OUTDATED_KEY))
    record = msgspec.msgpack.decode(history.value, type=HistoryRecord) if history else HistoryRecord()
    outdated_era = int(outdated.value) if outdated else None
    return HistoryState(
        msgspec.msgpack.decode(pipeline.value, type=PipelineRecord).pipeline_id if pipeline else None,
        record,
        history.revision if history else ABSENT,
        max(known.era, outdated_era or 0) if record < known else outdated_era,
    )


def apply_commit(metadata: MetadataStore, commit: PreparedCommit, revision: int) -> dict[str, int] | None:
    """Apply `commit` if the history record still has `revision`. The result is `commit_transaction`'s."""
    record = msgspec.msgpack.encode(commit.record.increment_sequence())
    return metadata.commit_transaction(
        {**commit.expected_revisions, HISTORY_KEY: revision},
        {**commit.writes, HISTORY_KEY: record, PREPARED_KEY: None},
    )


def roll_forward(metadata: MetadataStore, state: HistoryState, copy: HistoryRecord) -> None:
    """Apply the prepared commit if it has the `copy`, because readers may have seen it before a restore."""
    if state.record == copy and not state.needs_recovery:
        commit = read_record(metadata, PREPARED_KEY, PreparedCommit)
        if commit and commit.record == copy:
            apply_commit(metadata, commit, state.revision)


def list_history_copies(objects: ObjectStore) -> list[tuple[HistoryRecord, str]]:
    """Return each copy's record and name, in ascending order."""
    matches = filter(None, map(_COPY_PATTERN.fullmatch, objects.list_names(_COPY_DIRECTORY)))
    return sorted((HistoryRecord(*map(int, match.groups())), match[0]) for match in matches)


def read_history_copy(objects: ObjectStore) -> HistoryRecord:
    """Return the highest copy."""
    return max((record for record, _ in list_history_copies(objects)), default=HistoryRecord())


def write_history_copy(objects: ObjectStore, record: HistoryRecord) -> None:
    """`record` must have been committed to the metadata store.

    A copy is an empty object with a new name, so it cannot be torn, replaced by a late write, or blocked by
    the lock of a write that hangs.
    """
    objects.put(
        f"{_COPY_DIRECTORY}/{record.era}-{record.epoch}-{record.sequence}-{secrets.token_hex(4)}", b""
    )
