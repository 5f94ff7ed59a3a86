"""What a shard's capture must start, keep and may delete. Pure functions of records."""

from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from crossfeed.catalog.source_catalog import merge_columns
from crossfeed.model.plan import Mirror
from crossfeed.model.positions import Checkpoint
from crossfeed.model.schema import TableSchema
from crossfeed.storage.history import NUMBERS_PER_ERA, get_era
from crossfeed.storage.records import (
    Backfill,
    CaptureRecord,
    Cursor,
    ShardId,
    TableGap,
    ViewDefinition,
    ViewRecord,
    ViewSnapshot,
)
from crossfeed.storage.segments import Stream, is_stream_name, parse_stream_name


@dataclass(frozen=True)
class BackfillRequest:
    """A backfill that `build` needs.

    Attributes:
        is_scanned: False if origin builds or lookups supply the rows, so that only a start in the log is
            needed.
        is_shared: Whether one backfill may also serve other builds.
    """

    build: int
    table: TableSchema
    repair_number: int = 0
    is_scanned: bool = True
    is_shared: bool = True

    def get_sharing_key(self) -> object:
        """Return a value that is equal for the requests which one read of the source can serve."""
        # The differences of a keyless table are not blind writes, so they fit only one mirror.
        if not (self.is_scanned and self.is_shared) or (self.repair_number and not self.table.primary_key):
            return self
        return self.table.name, self.table.predicate if self.repair_number else None

    def is_served_by(self, backfill: Backfill) -> bool:
        return backfill.matches(self.build, self.table.name, self.repair_number)


def find_readers(views: ViewSnapshot, shard_id: ShardId) -> list[ViewDefinition]:
    """Return the builds that follow the shard's log. A frozen one does, so that it can be an origin build."""
    return [item for item in views.catalog.definitions if item.get_captured_mirrors(shard_id)]


def list_backfill_requests(views: ViewSnapshot, shard_id: ShardId) -> list[BackfillRequest]:
    requests = []
    for definition in views.catalog.definitions:
        build, record = definition.build, views.records.get(definition.build)
        is_loading = record is None or record.is_in_first_load(shard_id)
        for mirror in () if definition.is_frozen else definition.get_captured_mirrors(shard_id):
            if record and record.is_in_repair(shard_id, mirror.table.name):
                path, repair_number = record.get_access_path(mirror), record.repair_counts[shard_id.key]
                scanned: TableSchema | None = replace(
                    mirror.table, predicate=() if path == "mirror" else mirror.predicate
                )
            elif is_loading and not definition.has_single_origin(mirror):
                repair_number = 0
                path, scanned = definition.get_estimate(mirror).path, definition.get_scanned_table(mirror)
            else:
                continue
            if path == "lookup":
                scanned = _select_key_errors(mirror)
            requests.append(
                BackfillRequest(
                    build, scanned or mirror.table, repair_number, scanned is not None, path != "lookup"
                )
            )
    return requests


def _select_key_errors(mirror: Mirror) -> TableSchema | None:
    """Workers load and repair the lookup path by lookups, which cannot find a row whose key is an error."""
    key_errors = mirror.build_key_error_predicate()
    return replace(mirror.table, predicate=key_errors + mirror.predicate) if key_errors else None


def add_backfills(
    record: CaptureRecord, shard_id: ShardId, requests: Iterable[BackfillRequest]
) -> CaptureRecord:
    """Start a backfill at the record's checkpoint for each request that has none. Reads are shared."""
    assert record.checkpoint is not None
    groups: dict[object, list[BackfillRequest]] = {}
    for request in requests:
        if not any(map(request.is_served_by, record.backfills)):
            groups.setdefault(request.get_sharing_key(), []).append(request)
    added = [
        Backfill(
            merge_columns(request.table for request in group)[0],
            tuple(request.build for request in members),
            record.checkpoint,
            record.log.next_sequence,
            Stream(f"{shard_id.key}/backfill-{record.writer}-{index}").assign_writer(record.writer),
            chunk_count=None if group[0].is_scanned else 0,
            repair_number=members[0].repair_number,
        )
        for index, group in enumerate(groups.values())
        for members in ([[request] for request in group] if group[0].repair_number else [group])
    ]
    return replace(record, backfills=(*record.backfills, *added))


def list_unfinished_reads(
    backfills: Iterable[Backfill], requests: Collection[BackfillRequest]
) -> list[Backfill]:
    """Return one backfill for each unfinished stream, with the builds and the columns that still need it."""
    groups: dict[str, tuple[Backfill, list[BackfillRequest]]] = {}
    for backfill in backfills:
        if not backfill.is_stored and (served := [item for item in requests if item.is_served_by(backfill)]):
            groups.setdefault(backfill.stream.prefix, (backfill, []))[1].extend(served)
    reads = [
        replace(
            backfill,
            table=backfill.table.select_columns([n for item in served for n in item.table.value_names]),
            builds=tuple(item.build for item in served),
        )
        for backfill, served in groups.values()
    ]
    # Views are stale during a repair, and a keyless table's changes are spooled until it has been read.
    return sorted(reads, key=lambda item: (not item.repair_number, item.is_resumable))


def list_tables_being_scanned(record: CaptureRecord) -> set[str]:
    """Return the tables for which the connector must go on serving a backfill."""
    return {
        item.table.name for item in record.backfills if not (item.is_stored or _precedes_gap(item, record))
    }


def _precedes_gap(backfill: Backfill, record: CaptureRecord) -> bool:
    """The builds of such a scan repair its table, and never replay the log from the scan's start."""
    gap = record.table_gaps.get(backfill.table.name)
    return backfill.is_resumable and gap is not None and backfill.start.position.log_offset < gap.offset


def list_uncopied_backfills(record: CaptureRecord, views: ViewSnapshot, shard_id: ShardId) -> list[Backfill]:
    """Return the backfills that cannot end, since an origin build's rows will come from a later position."""
    return [
        backfill
        for definition in views.catalog.definitions
        for mirror in definition.get_captured_mirrors(shard_id)
        if mirror.name in views.list_uncopied_mirrors(definition)
        and (backfill := record.find_backfill(definition.build, mirror.table.name))
        and backfill.exact_from is None
        and not _precedes_gap(backfill, record)
    ]


def assign_next_writer(record: CaptureRecord) -> CaptureRecord:
    """Return the record for a new session. Objects that earlier sessions did not register become garbage.

    So does an unfinished backfill that cannot be resumed.
    """
    writer = record.writer + 1
    backfills = [item for item in record.backfills if item.is_stored or item.is_resumable]
    return replace(
        record,
        writer=writer,
        log=record.log.assign_writer(writer),
        state=record.state.assign_writer(writer),
        backfills=tuple(replace(item, stream=item.stream.assign_writer(writer)) for item in backfills),
    )


def register_table_events(
    record: CaptureRecord, checkpoint: Checkpoint, gaps: Mapping[str, str], errors: dict[str, str]
) -> CaptureRecord:
    """Add the `LogBatch.table_gaps` before the new `checkpoint`, and the `LogBatch.table_errors` at it."""
    offset = checkpoint.position.log_offset
    return replace(
        record,
        table_gaps=record.table_gaps | {name: TableGap(offset, cause) for name, cause in gaps.items()},
        table_errors=errors,
        corrected_offsets=record.corrected_offsets
        | dict.fromkeys(record.table_errors.keys() - errors, offset),
    )


def abandon_log(record: CaptureRecord, cause: str) -> CaptureRecord:
    """Return the record from which the next session starts a new log, in a higher generation.

    A scan ends with the chunks that it has stored. Its builds load those, and repair fetches the rest.
    """
    assert record.checkpoint is not None
    scans = [item for item in record.backfills if not item.repair_number]
    return replace(
        record,
        log=replace(record.log, first_sequence=record.log.next_sequence),
        state=replace(record.state, first_sequence=record.state.next_sequence),
        checkpoint=None,
        backfills=tuple(
            replace(
                item,
                chunk_count=item.stored_chunk_count,
                exact_from=(record.checkpoint.position.generation + 1, 0),
            )
            for item in scans
        ),
        first_generation=record.checkpoint.position.generation + 1,
        gap_cause=cause,
        last_offsets=record.collect_last_offsets(),
        table_gaps={},
        table_errors={},
        corrected_offsets={},
    )


def release_consumed(record: CaptureRecord, views: ViewSnapshot, shard_id: ShardId) -> CaptureRecord:
    """Drop the backfills and segments that no build will read again.

    `views` may be old. Cursors only advance, a build that is loading is covered by its backfills and initial
    copies, and a build that is missing from `views` starts at or after the cursor of its origin build.
    """
    requests = list_backfill_requests(views, shard_id)
    backfills = tuple(item for item in record.backfills if is_requested(item, requests))
    needed_sequences = [
        item.start_sequence
        for item in backfills
        for request in requests
        if request.is_served_by(item)
        and not has_passed_start(views.records.get(request.build), shard_id, item)
    ]
    for definition in find_readers(views, shard_id):
        if views.list_uncopied_mirrors(definition):
            needed_sequences.append(0)
        elif view := views.records.get(definition.build):
            needed_sequences += [cursor.sequence for cursor in list_needed_cursors(view, shard_id)]
    first_sequence = max(record.log.first_sequence, min(needed_sequences, default=record.log.next_sequence))
    return replace(record, backfills=backfills, log=replace(record.log, first_sequence=first_sequence))


def list_needed_cursors(view: ViewRecord, shard_id: ShardId) -> list[Cursor]:
    """Return where the mirror set goes on in the shard's log, apart from its backfills."""
    if shard_id.key in view.repair_causes and shard_id.key not in view.repair_tables:
        return []
    cursors = view.cursors or [cursor for item in view.initial_copies.values() for cursor in item.cursors]
    return [cursor for cursor in cursors if cursor.shard_id == shard_id]


def has_passed_start(view: ViewRecord | None, shard_id: ShardId, backfill: Backfill) -> bool:
    """A build keeps its first backfills until it is published, which an error can delay without bound."""
    if view is None or not view.cursors or backfill.repair_number:
        return False
    return view.get_cursor(shard_id).position.log_offset > backfill.start.position.log_offset


def has_finished_scans(record: CaptureRecord) -> bool:
    """Return whether the current log has backfills or repairs, and all of them are exact."""
    scans = [item for item in record.backfills if item.start.position.generation >= record.first_generation]
    return bool(scans) and all(item.exact_from is not None for item in scans)


def is_requested(backfill: Backfill, requests: Collection[BackfillRequest]) -> bool:
    return any(request.is_served_by(backfill) for request in requests)


def find_garbage(record: CaptureRecord, listed_names: Iterable[str]) -> list[str]:
    """Return the names that can never be read again. `record` must be durable, and newer than the listing.

    A later writer's objects are kept, because the caller may have been fenced without knowing it. So are
    other programs' files, and the objects from before a recovery of the metadata.
    """
    first_writer = get_era(record.writer) * NUMBERS_PER_ERA
    streams = [record.log, record.state, *(item.stream for item in record.backfills)]
    return [
        name
        for name in filter(is_stream_name, listed_names)
        if first_writer <= parse_stream_name(name)[2] <= record.writer
        and not any(stream.retains(name) for stream in streams)
    ]
