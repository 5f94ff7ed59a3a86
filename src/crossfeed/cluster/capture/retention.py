"""What a shard's capture must start, keep and may delete. Pure functions of records."""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from crossfeed.model.schema import TableSchema
from crossfeed.storage.records import Backfill, CaptureRecord, ShardId, ViewDefinition, ViewSnapshot
from crossfeed.storage.segments import Stream, parse_stream_name


def find_readers(views: ViewSnapshot, shard_id: ShardId) -> list[ViewDefinition]:
    """Return the builds that follow the shard's log."""
    return [d for d in views.catalog.definitions if not d.is_frozen and shard_id in d.get_tables_by_shard()]


def find_missing_backfills(
    record: CaptureRecord, views: ViewSnapshot, shard_id: ShardId
) -> dict[str, list[int]]:
    """Return, by table name, the unpublished builds that have no backfill of that table yet."""
    missing: dict[str, list[int]] = {}
    for definition in find_readers(views, shard_id):
        for table in definition.get_tables_by_shard()[shard_id]:
            if not views.is_published(definition.build) and not record.find_backfill(
                definition.build, table.name
            ):
                missing.setdefault(table.name, []).append(definition.build)
    return missing


def add_backfills(
    record: CaptureRecord, shard_id: ShardId, tables: Sequence[TableSchema], missing: dict[str, list[int]]
) -> CaptureRecord:
    """Start the `missing` backfills at the record's checkpoint."""
    assert record.checkpoint is not None
    added = [
        Backfill(
            table,
            tuple(missing[table.name]),
            record.checkpoint,
            record.log.next_sequence,
            Stream(f"{shard_id.key}/backfill-{record.writer}-{index}").assign_writer(record.writer),
        )
        for index, table in enumerate(tables)
        if table.name in missing
    ]
    return replace(record, backfills=(*record.backfills, *added))


def assign_next_writer(record: CaptureRecord) -> CaptureRecord:
    """Return the record for a new session. Objects that earlier sessions did not register become garbage."""
    writer = record.writer + 1
    return replace(
        record,
        writer=writer,
        log=record.log.assign_writer(writer),
        state=record.state.assign_writer(writer),
        backfills=tuple(replace(item, stream=item.stream.assign_writer(writer)) for item in record.backfills),
    )


def release_consumed(record: CaptureRecord, views: ViewSnapshot, shard_id: ShardId) -> CaptureRecord:
    """Drop the backfills and segments that no build will read again.

    `views` may be old, since cursors only advance and an unpublished build is covered by its backfills.
    """
    builds = [definition.build for definition in find_readers(views, shard_id)]
    loading = {build for build in builds if not views.is_published(build)}
    backfills = tuple(item for item in record.backfills if loading.intersection(item.builds))
    needed_sequences = [item.start_sequence for item in backfills] + [
        cursor.sequence
        for build in builds
        if build not in loading
        for cursor in views.records[build].cursors
        if cursor.shard_id == shard_id
    ]
    first_sequence = max(record.log.first_sequence, min(needed_sequences, default=record.log.next_sequence))
    return replace(record, backfills=backfills, log=replace(record.log, first_sequence=first_sequence))


def find_garbage(record: CaptureRecord, listed_names: Iterable[str]) -> list[str]:
    """Return the names that can never be read again. `record` must be durable, and newer than the listing.

    A later writer's objects are kept, because the caller may have been fenced without knowing it.
    """
    streams = [record.log, record.state, *(item.stream for item in record.backfills)]
    return [
        name
        for name in listed_names
        if parse_stream_name(name)[2] <= record.writer and not any(stream.retains(name) for stream in streams)
    ]
