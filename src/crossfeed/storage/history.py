"""Detection of *outdated* metadata: a store that has lost commits, as after the restore of a backup.

After it commits versions, the coordinator increments the `HistoryRecord`, and then copies it to the object
store. So metadata is outdated if its record is below a copy, or below one that a process has read before.
A gateway also compares the versions that it has served, since the record trails the commits.
The store's revisions play no part, because other programs' writes also raise them.

Whoever finds that out stores `OUTDATED_KEY`, after which no node confirms a version or takes a lease.
Recovery then starts the next *era*, whose epochs, writer numbers, versions and generations exceed all that
the lost commits can have had. A process belongs to one era.
"""

from contextlib import suppress
from typing import NamedTuple

import msgspec

from crossfeed.model.concurrency import map_concurrently
from crossfeed.model.errors import TransientError, UnreadableObjectError
from crossfeed.storage.encoding import encode_header, read_header
from crossfeed.storage.metadata_store import ABSENT, MetadataStore
from crossfeed.storage.object_store import ObjectStore
from crossfeed.storage.records import PIPELINE_KEY, PipelineRecord

HISTORY_KEY = f"{PIPELINE_KEY}-history"
OUTDATED_KEY = f"{PIPELINE_KEY}-outdated"
"""Its value is the highest era that is known to have existed, in decimal digits."""
NUMBERS_PER_ERA = 10**12
"""Of epochs, writers and versions."""
GENERATIONS_PER_ERA = 10**6
FLUSH_TIMEOUT = 2.0
"""The seconds that a coordinator has, after SIGINT or SIGTERM, to count its last commits."""
# The only objects that are overwritten. They alternate, so that a torn write leaves the previous copy.
_COPY_NAMES = ("history/0", "history/1")


class OutdatedMetadataError(TransientError):
    """The metadata store has lost commits."""

    def __init__(self) -> None:
        super().__init__(
            "the metadata store has lost commits, as after the restore of a backup",
            "The next node that starts recovers the pipeline, and the views are loaded again.",
        )


class HistoryRecord(msgspec.Struct, frozen=True, order=True):
    """`sequence` is 0 in an era whose recovery has not finished."""

    era: int = 0
    sequence: int = 0

    @property
    def is_recovering(self) -> bool:
        return self.era > 0 and self.sequence == 0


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


def read_history_copy(objects: ObjectStore) -> HistoryRecord:
    """Return the highest readable copy."""

    def read_copy(name: str) -> HistoryRecord:
        with suppress(UnreadableObjectError):
            return read_header(objects, name, HistoryRecord)[0]
        return HistoryRecord()

    return max(map_concurrently(read_copy, _COPY_NAMES))


def write_history_copy(objects: ObjectStore, record: HistoryRecord) -> None:
    """`record` must have been committed to the metadata store."""
    objects.put(_COPY_NAMES[record.sequence % len(_COPY_NAMES)], encode_header(record))
