"""The records of a pipeline, as its objects have them.

| Records | Where | Written |
|---|---|---|
| The catalog and the views | The history's last copy | Before the commit is applied |
| A capture | The header of its last segment, or a later record copy | Before the record is |
| An export | Its last record copy | Before its location is claimed, and before a version is published |

So each is at least as new as what any reader, view or source has seen of it. It may never have been
committed, but then it continues the last committed value, and its objects were written before it.

Only the coordinator's commits make a backup of the metadata outdated. One that has the last of those can
still lack a capture's or an export's writes, so their owners compare them with the objects at a takeover.
"""

import logging
from collections import defaultdict
from collections.abc import Collection, Mapping
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from crossfeed.cluster.capture.coverage import fit_record_to_views, list_loading_shards
from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.errors import UnreadableObjectError
from crossfeed.storage.encoding import read_header
from crossfeed.storage.export_record import EXPORT_RECORD_PREFIX, ExportRecord
from crossfeed.storage.group_record import Building, GroupRecord
from crossfeed.storage.history import EPOCH_MARGIN, HistoryRecord, compute_clock_number
from crossfeed.storage.object_store import ObjectStore
from crossfeed.storage.record_copies import RecordCopy, list_record_copies
from crossfeed.storage.records import CAPTURE_RECORD_PREFIX, CaptureRecord, ShardId, ViewSnapshot
from crossfeed.storage.segments import is_stream_name, parse_stream_name, read_segment_record

RecordT = TypeVar("RecordT")

_THREAD_COUNT = 16
_logger = logging.getLogger(__name__)


def list_capture_objects(objects: ObjectStore) -> dict[ShardId, set[str]]:
    names = defaultdict(set)
    for name in filter(is_stream_name, objects.list_names(CAPTURE_RECORD_PREFIX)):
        if (path := name.split("/"))[2].isdecimal():
            names[ShardId(path[1], int(path[2]))].add(name)
    return names


def list_copied_shards(objects: ObjectStore) -> set[ShardId]:
    """Return the shards whose records have a copy. An idle one may have no other object."""
    paths = (key.split("/") for key in list_record_copies(objects, CAPTURE_RECORD_PREFIX))
    return {ShardId(source, int(shard)) for _, source, shard in paths}


def restore_capture_records(
    objects: ObjectStore, views: ViewSnapshot, history_copy: HistoryRecord
) -> dict[ShardId, CaptureRecord]:
    """Return records whose logs cover `views`, which are from `history_copy`, or lead to their repair.

    Raises `UnreadableObjectError` if a log ends before a view's position.
    """

    def restore_record(shard_id: ShardId) -> CaptureRecord | None:
        shard_names = names.get(shard_id, set())
        copied = _read_last_copy(objects, copies[shard_id.key], CaptureRecord)
        if (record := _read_last_record(objects, shard_id, shard_names, copied)) is None:
            return None
        writers = [parse_stream_name(name)[2] for name in shard_names]
        return replace(record, writer=max([record.writer, *writers]) + EPOCH_MARGIN)

    names, copies = list_capture_objects(objects), list_record_copies(objects, CAPTURE_RECORD_PREFIX)
    shard_ids = list(names.keys() | list_copied_shards(objects))
    records = zip(shard_ids, map_in_threads(restore_record, shard_ids, _THREAD_COUNT), strict=True)
    captures = {shard_id: record for shard_id, record in records if record}
    if shard_id := _find_missing_log(views, captures):
        raise UnreadableObjectError(f"{shard_id.key} lacks the end of its log", "")
    return {
        shard_id: fit_record_to_views(record, views, shard_id, history_copy, names.get(shard_id, ()))
        for shard_id, record in captures.items()
    }


def catch_up_capture_record(objects: ObjectStore, shard_id: ShardId, stored: CaptureRecord) -> CaptureRecord:
    """Return the later of `stored` and the objects' record, with a writer number that no object has.

    The caller must own `stored`, and must not have started a session from it.
    """
    names = list(filter(is_stream_name, objects.list_names(shard_id.key)))
    copies = list_record_copies(objects, shard_id.key)[shard_id.key]
    copied = _read_last_copy(objects, copies, CaptureRecord)
    known = max(stored, copied or stored, key=_get_progress)
    record = _read_last_record(objects, shard_id, names, known) or known
    last_writer = max([-1, *(item.writer for item in copies), *(parse_stream_name(n)[2] for n in names)])
    return replace(
        record, writer=stored.writer if last_writer < stored.writer else last_writer + EPOCH_MARGIN
    )


def _get_log_writer(record: CaptureRecord) -> int:
    """Return the writer of the last session. `record.writer` also rises with each takeover."""
    return record.log.writers[-1][1] if record.log.writers else 0


def _get_progress(record: CaptureRecord) -> tuple[int, ...]:
    """Order the records of one shard."""
    offset = record.checkpoint.position.log_offset if record.checkpoint else (0, 0)
    sequences = (record.log.next_sequence, record.state.next_sequence)
    return (record.first_generation, _get_log_writer(record), *sequences, *offset)


def catch_up_export_record(
    objects: ObjectStore, copies: list[RecordCopy], stored: ExportRecord | None
) -> ExportRecord | None:
    """Return the last of `copies` if it has a version of its table that `stored` lacks, or else `stored`."""
    copied = _read_last_copy(objects, copies, ExportRecord)
    if copied is None or copied.head is None:
        return stored
    heads = {**stored.missing_heads, stored.table_id: stored.head} if stored else {}
    head = heads.get(copied.table_id)
    return stored if head and head.table_version >= copied.head.table_version else copied


def skip_poll_numbers(record: CaptureRecord) -> CaptureRecord:
    """Return `record` with an offset above those that a backup lacks, if that offset only counts polls."""
    if record.source_type != "clickhouse" or (checkpoint := record.checkpoint) is None:
        return record
    position = replace(checkpoint.position, offset=max(checkpoint.position.offset, compute_clock_number(0)))
    return replace(record, checkpoint=replace(checkpoint, position=position))


def withhold_views(views: ViewSnapshot, captures: Collection[CaptureRecord], now: float) -> list[GroupRecord]:
    """Return the groups with every view unpublished, until its sources have been probed again.

    Its next version is then in a new range, and at or after all positions that a lost commit can have had.
    """
    mirror_sets = [item for group in views.groups.values() for item in group.mirror_sets.values()]
    times = [cursor.complete_at for item in mirror_sets for cursor in item.cursors]
    withheld_until = min(now, max([0.0, *times, *(item.complete_at for item in captures)]))
    return [
        replace(group, outputs=dict.fromkeys(group.outputs, Building()), withheld_until=withheld_until)
        for group in views.groups.values()
    ]


def restore_export_records(objects: ObjectStore) -> dict[str, ExportRecord]:
    """An export whose published version has no readable copy reports another writer."""
    copies_by_key = list_record_copies(objects, EXPORT_RECORD_PREFIX)
    records = {key: _read_last_copy(objects, copies, ExportRecord) for key, copies in copies_by_key.items()}
    return {key: record for key, record in records.items() if record}


def _read_last_copy(
    objects: ObjectStore, copies: list[RecordCopy], record_type: type[RecordT]
) -> RecordT | None:
    """A power cut can leave a part of a copy, on which nothing depends yet."""
    for copy in reversed(copies):
        try:
            return read_header(objects, copy.name, record_type)[0]
        except UnreadableObjectError as error:
            _logger.warning("%s", error)
    return None


def _find_missing_log(views: ViewSnapshot, captures: Mapping[ShardId, CaptureRecord]) -> ShardId | None:
    """Return a shard whose log ends before a view's cursor, as in a copy of the bucket that is not atomic."""
    ends = {shard_id.key: capture.log.next_sequence for shard_id, capture in captures.items()}
    shard_ids = {shard_id.key: shard_id for shard_id in captures}
    for record in views.records.values():
        for cursor in record.cursors or [c for item in record.initial_copies.values() for c in item.cursors]:
            if (capture := captures.get(cursor.shard_id)) is None:
                return cursor.shard_id
            checkpoint = capture.checkpoint
            end = checkpoint.position.log_offset if checkpoint else (capture.first_generation, 0)
            if cursor.sequence > capture.log.next_sequence or cursor.position.log_offset > end:
                return cursor.shard_id
        for key, sequence in record.previewed_sequences.items():
            if sequence > ends.get(key, sequence):
                return shard_ids[key]
    return min(list_loading_shards(views) - captures.keys(), default=None)


def _read_last_record(
    objects: ObjectStore, shard_id: ShardId, names: Collection[str], copied: CaptureRecord | None
) -> CaptureRecord | None:
    """Of one writer's records with the same log, `copied` follows the one in the segment."""
    segments = [
        (writer, sequence, name)
        for name in names
        for prefix, sequence, writer in [parse_stream_name(name)]
        if prefix == f"{shard_id.key}/log"
    ]
    for writer, sequence, name in sorted(segments, reverse=True):
        if copied and (writer, sequence) < (_get_log_writer(copied), copied.log.next_sequence):
            break
        try:
            encoded = read_segment_record(objects, name)
        except UnreadableObjectError as error:  # A crash can leave a part of the last segment.
            _logger.warning("%s", error)
            continue
        if encoded:
            record = msgspec.msgpack.decode(encoded, type=CaptureRecord)
            return max(copied or record, record, key=_get_progress)
    return copied
