"""Reading of a session's unfinished backfills, beside its log."""

import logging
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import chain

from msgspec.structs import replace

from crossfeed.cluster.capture.shared_mirrors import SharedMirrors
from crossfeed.model.changes import Changes
from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.errors import DataError, UnreadableObjectError
from crossfeed.model.positions import LogOffset
from crossfeed.model.spans import record_span, record_wait
from crossfeed.sources.base import Source
from crossfeed.sources.diff import diff_keyless_table, diff_table
from crossfeed.sources.session import SourceSession
from crossfeed.storage.encoding import encode_header, read_header
from crossfeed.storage.object_store import ObjectStore
from crossfeed.storage.records import Backfill, ViewSnapshot
from crossfeed.storage.segments import write_segment

_logger = logging.getLogger(__name__)


class BackfillError(DataError):
    """`backfill` has met an unreadable value or object. It began at the monotonic time `started_at`."""

    def __init__(
        self, error: DataError | UnreadableObjectError, backfill: Backfill, started_at: float
    ) -> None:
        super().__init__(error.message, error.hint)
        self.object_name = error.object_name if isinstance(error, UnreadableObjectError) else ""
        self.backfill = backfill
        self.started_at = started_at


@dataclass(frozen=True)
class StoredObject:
    """The next object of the backfill stream `prefix`. It is durable, but not registered yet.

    It may be registered once the log's durable checkpoint has reached `high_offset`. Otherwise a crash
    of the source could leave a stored chunk with writes that the log will never contain.
    """

    prefix: str
    chunk_count: int | None
    row_count: int = 0
    high_offset: LogOffset = (0, 0)

    def register_in(self, backfill: Backfill) -> Backfill:
        if backfill.stream.prefix != self.prefix:
            return backfill
        return replace(
            backfill,
            stream=replace(backfill.stream, next_sequence=backfill.stream.next_sequence + 1),
            chunk_count=self.chunk_count,
            row_count=backfill.row_count + self.row_count,
        )


def store_remaining_chunks(
    session: SourceSession, store: ObjectStore, backfill: Backfill, thread_count: int
) -> Iterator[StoredObject]:
    """Plan `backfill` if it is new, then read and store its unregistered chunks. Yields in stream order."""
    stream, table = backfill.stream, backfill.table
    if backfill.chunk_count is None:
        descriptors = session.plan_backfill(table, backfill.start)
        store.put(stream.get_name(0), encode_header(descriptors))
        yield StoredObject(stream.prefix, len(descriptors))
    else:
        descriptors, _ = read_header(store, stream.get_name(0), list[bytes])

    @record_span("scan chunk")
    def store_chunk(index: int) -> StoredObject:
        with record_wait("source"):
            chunk = session.read_chunk(table, descriptors[index])
        with record_wait("object writes"):
            write_segment(store, stream.get_name(index + 1), {table.name: Changes.from_rows(chunk.rows)})
        return StoredObject(stream.prefix, len(descriptors), chunk.rows.num_rows, chunk.high_offset)

    indexes = range(backfill.stored_chunk_count, len(descriptors))
    if backfill.chunk_count is not None:
        # The session retries a locked table if nothing was yielded, and no name may be written twice.
        yield from map(store_chunk, indexes[:1])
        indexes = indexes[1:]
    yield from map_in_threads(store_chunk, indexes, thread_count, lookahead=4 * thread_count)


def store_differences(
    source: Source, session: SourceSession, store: ObjectStore, backfill: Backfill, views: ViewSnapshot
) -> Iterator[StoredObject]:
    """Store a `backfill` that is not resumable. `views` must show the pending repairs of its builds."""
    stream, table = backfill.stream, backfill.table
    builds = backfill.builds if backfill.repair_number else ()
    mirrors = SharedMirrors(store, views, builds, table, source.context.shard)
    if builds:
        _logger.info(
            "comparing %s with its mirrors in %s", table.label, [views.records[b].name for b in builds]
        )
    parts: Iterator[tuple[Changes, LogOffset]]
    if table.primary_key:
        deletes = ((changes, backfill.start.position.log_offset) for changes in mirrors.delete_other_keys())
        differences = diff_table(source, session, table, backfill.start, mirrors.read_agreed_rows)
        # The source is read before any object is stored, so that this session can retry a locked table.
        parts = chain(deletes, [next(differences)], differences)
    else:
        parts = diff_keyless_table(
            session, table, backfill.start, mirrors.read_agreed_rows if builds else None
        )
    last = StoredObject(stream.prefix, None)  # Object 0 does not exist, since there are no descriptors.
    chunk_count = 0
    for chunk_count, (changes, high_offset) in enumerate(parts, start=1):
        yield last
        write_segment(store, stream.get_name(chunk_count), {table.name: changes})
        last = StoredObject(stream.prefix, None, len(changes), high_offset)
    yield StoredObject(stream.prefix, chunk_count, last.row_count, last.high_offset)
