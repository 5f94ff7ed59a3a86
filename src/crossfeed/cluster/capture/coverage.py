"""Whether a restored log covers the restored builds. Pure functions of records.

A copy of a running pipeline's objects can pair the views' records with an earlier or a later `CaptureRecord`.
Capture omits the tables, and releases the segments and backfills, that its own catalog no longer needs. Such
a log would seem to have no changes. So a log continues only if all of this holds for each mirror set:

- The last change of its tables followed a catalog that is not later than the restored one.
- It has every segment from the set's cursor, initial copies and backfills on.
- It has each backfill that the set has begun to load, with all chunks.

Otherwise a new log starts, from which all of the shard's readers are repaired.
"""

import hashlib
from collections.abc import Collection, Iterator, Sequence

from msgspec.structs import replace

from crossfeed.cluster.capture.retention import (
    BackfillRequest,
    abandon_log,
    find_readers,
    has_passed_start,
    is_requested,
    list_backfill_requests,
    list_needed_cursors,
)
from crossfeed.model.positions import Checkpoint, Position
from crossfeed.model.schema import TableSchema
from crossfeed.storage.history import HistoryRecord
from crossfeed.storage.records import Backfill, CaptureRecord, LogCoverage, ShardId, ViewSnapshot
from crossfeed.storage.segments import Stream


def update_coverage(
    record: CaptureRecord, tables: Sequence[TableSchema], builds: Sequence[int], history: HistoryRecord
) -> CaptureRecord:
    """Return the record for a session that captures `tables` for `builds`, whose catalog precedes `history`.

    The builds count too, since a backfill omits the columns of one that has been removed.
    """
    digest = hashlib.sha256(repr((tables, builds)).encode()).hexdigest()[:16]
    if record.coverage and record.coverage.digest == digest:
        return record
    if record.coverage is None and record.checkpoint and history.first_epoch:
        record = abandon_log(record, "an earlier release has restored the log without checking its start")
    return replace(record, coverage=LogCoverage(digest, tuple(table.name for table in tables), history))


def list_loading_shards(views: ViewSnapshot) -> set[ShardId]:
    """Return the shards with a backfill that a mirror set of `views` has begun to load."""
    shard_ids = {key for item in views.catalog.definitions for key in item.get_tables_by_shard()}
    return {key for key in shard_ids if _list_started_requests(views, key)}


def fit_record_to_views(
    record: CaptureRecord,
    views: ViewSnapshot,
    shard_id: ShardId,
    history_copy: HistoryRecord,
    object_names: Collection[str],
) -> CaptureRecord:
    """Return `record`, with a new log unless it covers the mirror sets in `views`.

    `history_copy` is the copy that `views` are from, and `object_names` are the shard's stored objects.
    """
    requests = list_backfill_requests(views, shard_id)
    requested = [item for item in record.backfills if is_requested(item, requests)]
    complete = tuple(item for item in requested if all(n in object_names for n in item.list_object_names()))
    record = replace(record, backfills=complete)
    missing = [r for r in _list_started_requests(views, shard_id) if not any(map(r.is_served_by, complete))]
    if record.checkpoint:
        causes = _iterate_gap_causes(record, views, shard_id, history_copy, object_names)
        if cause := "lacks a backfill" if missing else next(causes, None):
            record = abandon_log(record, f"the restored log {cause}")
    if not missing:
        return record
    # A new backfill would be taken for the one that the set has begun. An empty one leads to a repair.
    generation = max(record.first_generation, 2)
    empty_backfills = [
        Backfill(
            request.table,
            (request.build,),
            Checkpoint(Position(generation - 1, 0)),
            record.log.next_sequence,
            Stream(f"{shard_id.key}/backfill-{record.writer}-{index}"),
            chunk_count=0,
            exact_from=(generation, 0),
        )
        for index, request in enumerate(missing)
    ]
    return replace(record, backfills=(*record.backfills, *empty_backfills), first_generation=generation)


def _list_started_requests(views: ViewSnapshot, shard_id: ShardId) -> list[BackfillRequest]:
    """Return the requests for first backfills on which stored rows already depend."""

    def has_started(request: BackfillRequest) -> bool:
        if request.repair_number or (view := views.records.get(request.build)) is None:
            return False
        mirror = definitions[request.build].find_mirror(request.table)
        assert mirror is not None
        return bool(
            view.cursors
            or f"{mirror.name}/{shard_id.shard}" in view.loaded_chunk_counts
            or mirror.name in view.initial_copies
            or shard_id.key in view.previewed_sequences
            or shard_id.key in view.lookup_positions
        )

    definitions = {item.build: item for item in views.catalog.definitions}
    return list(filter(has_started, list_backfill_requests(views, shard_id)))


def _iterate_gap_causes(
    record: CaptureRecord,
    views: ViewSnapshot,
    shard_id: ShardId,
    history_copy: HistoryRecord,
    object_names: Collection[str],
) -> Iterator[str]:
    for stream in (record.log, record.state):
        sequences = range(stream.first_sequence, stream.next_sequence)
        if not all(stream.get_name(sequence) in object_names for sequence in sequences):
            yield "lacks an object"
    readers = find_readers(views, shard_id)
    if readers and (record.coverage is None or record.coverage.history > history_copy.increment_sequence()):
        yield "may have been captured for later definitions"
    starts = []
    for definition in readers:
        if (view := views.records.get(definition.build)) is None:
            continue
        cursors = [c for c in list_needed_cursors(view, shard_id) if _is_in_log(c.position, record)]
        starts += [cursor.sequence for cursor in cursors]
        names = {mirror.table.name for mirror in definition.get_captured_mirrors(shard_id)}
        if cursors and view.cursors and record.coverage and not names.issubset(record.coverage.table_names):
            yield "lacks a table"
    for backfill in (item for item in record.backfills if _is_in_log(item.start.position, record)):
        for build in {item.build for item in readers}.intersection(backfill.builds):
            view = views.records.get(build)
            if not has_passed_start(view, shard_id, backfill):
                starts.append(backfill.start_sequence)
            if view and _is_ahead_of_backfill(views, build, shard_id, backfill):
                yield "lacks the end of a backfill"
    if min(starts, default=record.log.first_sequence) < record.log.first_sequence:
        yield "begins after the position of a view"


def _is_ahead_of_backfill(views: ViewSnapshot, build: int, shard_id: ShardId, backfill: Backfill) -> bool:
    """Return whether the set has loaded chunks that the scan would read again, with other rows."""
    if backfill.repair_number or backfill.is_stored:
        return False
    view = views.records[build]
    mirror = next(item for item in views.catalog.definitions if item.build == build).find_mirror(
        backfill.table
    )
    if mirror is None:
        return False
    loaded_count = view.loaded_chunk_counts.get(f"{mirror.name}/{shard_id.shard}", 0)
    has_loaded_all = bool(view.cursors) or mirror.name in view.initial_copies
    return has_loaded_all or loaded_count > backfill.stored_chunk_count


def _is_in_log(position: Position, record: CaptureRecord) -> bool:
    """A position of an earlier generation leads to a repair anyway."""
    return position.generation >= record.first_generation
