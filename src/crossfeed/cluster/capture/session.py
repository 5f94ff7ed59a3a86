"""One session of capture, from opening the source's log until an error or a change of the catalog.

Order of durability: a segment is written, then registered by a compare-and-swap, and only then
acknowledged to the source. A crash at any point resumes at a checkpoint that the source still has, and
segments written after that checkpoint are never registered. So each change is in the log exactly once.

A second thread makes each batch durable while the next one is read. A write begins only after the one before
it has succeeded, so the order above holds.

The record is in an object before it is in the metadata store, so that it can be restored: in the header of
the segment that it registers, or else in a copy of its own.
"""

import math
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor

import msgspec
from msgspec.structs import replace

from crossfeed.cluster.capture.backfill import (
    BackfillError,
    StoredObject,
    store_differences,
    store_remaining_chunks,
)
from crossfeed.cluster.capture.counters import CaptureTotals, MeteredObjectStore
from crossfeed.cluster.capture.identity import compute_url_digests
from crossfeed.cluster.capture.repair_counter import RepairCounter
from crossfeed.cluster.capture.retention import (
    BackfillRequest,
    abandon_log,
    add_backfills,
    assign_next_writer,
    list_tables_being_scanned,
    list_uncopied_backfills,
    list_unfinished_reads,
    register_table_events,
    release_consumed,
)
from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.errors import (
    DataError,
    LogGapError,
    TableLockedError,
    TransientError,
    UnreadableObjectError,
)
from crossfeed.model.positions import LogOffset, Position
from crossfeed.model.schema import TableSchema
from crossfeed.model.spans import record_span
from crossfeed.sources.base import Source
from crossfeed.sources.log_batch import LogBatch, StateUpdate
from crossfeed.sources.session import SessionRequest
from crossfeed.storage.encoding import encode_header, read_header
from crossfeed.storage.object_store import ObjectStore
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.record_copies import RecordCopier
from crossfeed.storage.records import Backfill, CaptureRecord, ShardId, ViewSnapshot
from crossfeed.storage.segments import Segment, Stream, write_segment

_HEAD_PROBE_INTERVAL = 0.5
_IDLE_REPORT_INTERVAL = 1.0
_LOCK_RETRY_INTERVAL = 1.0
_MAX_READ_DURATION = 1.0
_READ_THREAD_COUNT = 32


class UnreadableStateError(TransientError):
    """An object with the connector's state is missing or corrupt."""


def _read_state(store: ObjectStore, stream: Stream) -> list[bytes]:
    names = map(stream.get_name, range(stream.first_sequence, stream.next_sequence))
    try:
        return list(
            map_in_threads(lambda name: read_header(store, name, bytes)[0], names, _READ_THREAD_COUNT)
        )
    except UnreadableObjectError as error:
        raise UnreadableStateError(error.message) from error


class CaptureSession:
    """Captures `tables`, and runs the backfills of `requests`. New ones start at the first checkpoint.

    `report_progress` is called by one thread at a time, with a Unix time such that the durable checkpoint
    includes every commit made before it. That comes from probes of the log's head, not the source's clock.
    `register_record` replaces `record.write` for the record of a batch.

    Attributes:
        changed_at: By table name, the monotonic time at which the log last had a change to it.
        background_error: What has ended another thread. The next `capture_batch` raises it.
        last_probe: The monotonic time at which the latest probe of the log's head began, and its result.
            The offset is None unless `SourceSession.is_head_sufficient`.
        history_start: The last result of `SourceSession.retain_history`.
    """

    def __init__(
        self,
        source: Source,
        store: ObjectStore,
        record: OwnedRecord[CaptureRecord],
        tables: Sequence[TableSchema],
        requests: Sequence[BackfillRequest],
        views: ViewSnapshot,
        totals: CaptureTotals,
        report_progress: Callable[[float], None],
        get_time: Callable[[], float] = time.time,
        database_id: str = "",
        register_record: Callable[[CaptureRecord], None] | None = None,
    ) -> None:
        self.tables = tables
        self.requests = requests
        self.changed_at: dict[str, float] = {}
        self.history_start: LogOffset | None = None
        self.unreported_segments: dict[str, Segment] = {}
        self._totals = totals
        self._report_progress = report_progress
        self._get_time = get_time
        self.last_probe: tuple[float, tuple[int, int | None]] | None = None
        self._reported_at = 0.0
        self._write_durations = (0.0, 0.0)
        self._writer = ThreadPoolExecutor(1, "segment-writer")
        self._pending_write: Future[None] | None = None
        self._first_views = views
        self._source = source
        self._waits = source.context.waits
        self._shard_id = ShardId(source.context.source_name, source.context.shard)
        self._store = MeteredObjectStore(store, totals.meter)
        self._record = record
        self._register_record = register_record or record.write
        self._copier = RecordCopier(self._store, self._shard_id.key)
        self.previous_url_digests = record.value.previous_url_digests
        self._repair_counter = RepairCounter(self._shard_id, get_time)
        self._has_checkpoint = False
        self._pending_gaps: dict[str, str] = {}
        self._is_closed = threading.Event()
        self.background_error: Exception | None = None
        # Probes have monotonic times, because the coordinator's clock may be set while the log is late.
        self._reached_probe_at = math.inf
        self._head_probes: deque[tuple[float, LogOffset, str]] = deque(maxlen=10_000)
        self._stored_objects: deque[StoredObject] = deque()
        self._written_prefixes: set[str] = set()

        source_type, value = source.context.config.type, record.value
        if value.checkpoint and value.source_type != source_type:
            value = abandon_log(value, f"the type of {source.context.label} has changed")
        # This write fails in a fenced process, before it can take the source's log from its successor.
        record.write(assign_next_writer(replace(value, source_type=source_type)))
        value = record.value
        self._complete_at = value.complete_at if value.checkpoint else get_time()
        self._next_sequence = value.log.next_sequence
        with self._waits.track("the object store to return the connector's state"):
            state = _read_state(store, value.state)
        backfilling = {item.table.name for item in value.backfills if item.exact_from is None}
        backfilling |= {r.table.name for r in requests if not any(map(r.is_served_by, value.backfills))}
        stored = [item for item in value.backfills if item.is_stored]
        repairing = {
            r.table.name for r in requests if r.repair_number and not any(map(r.is_served_by, stored))
        }
        repairing |= {
            r.table.name for r in requests if r.is_scanned and not any(map(r.is_served_by, value.backfills))
        }
        request = SessionRequest(
            tables,
            value.checkpoint,
            state,
            frozenset(backfilling),
            first_generation=value.first_generation,
            repairing_tables=frozenset(repairing),
            database_id=database_id,
        )
        with self._waits.track("the source to open its log"):
            self.source_session = source.open_session(request)

    def capture_batch(self, duration: float, views: ViewSnapshot) -> None:
        """Read the log for about `duration` seconds, and begin to make that batch durable."""
        # With a slow store, longer batches keep the log flowing. One slow write is no sign of that.
        duration = max(duration, min(*self._write_durations, _MAX_READ_DURATION))
        with self._waits.track("the source to return the next batch of its log"):
            batch = self.source_session.read_log(duration)
        is_stalled = batch.checkpoint is None and not batch.changes
        self._waits.set_wait("checkpoint", "the log's next exact position" if is_stalled else None)
        if self._pending_write:
            with self._waits.track("the storage to accept a segment of the log"):
                self._pending_write.result()
        if self.background_error:
            raise self.background_error
        self.changed_at |= dict.fromkeys(batch.changes, time.monotonic())
        self._totals.change_count += sum(map(len, batch.changes.values()))
        record, reported = self._record.value, (self._complete_at, self.history_start)
        self.history_start = self.source_session.retain_history(
            views.find_oldest_lookup_offset(self._shard_id)
        )
        segment_name = None
        ends_transaction = batch.checkpoint is not None and self._next_sequence > record.log.next_sequence
        if batch.changes or ends_transaction:
            segment_name = record.log.get_name(self._next_sequence)
            self._next_sequence += 1
        self._pending_gaps |= batch.table_gaps
        record = self._repair_counter.count_batch(batch, record)
        if batch.checkpoint:
            record = register_table_events(record, batch.checkpoint, self._pending_gaps, batch.table_errors)
            self._pending_gaps = {}
            log = replace(record.log, next_sequence=self._next_sequence)
            record = self._advance_record(replace(record, log=log, checkpoint=batch.checkpoint), views)
        is_first_checkpoint = batch.checkpoint is not None and not self._has_checkpoint
        if segment_name or batch.state_update or is_first_checkpoint or record != self._record.value:
            self._pending_write = self._writer.submit(self._store_batch, batch, segment_name, record)
            return
        self._write_durations = (0.0, 0.0)
        if (
            reported != (self._complete_at, self.history_start)
            or time.monotonic() - self._reported_at > _IDLE_REPORT_INTERVAL
        ):
            self._send_report()

    def has_reached(self, position: Position) -> bool:
        """Return whether this session has stored a checkpoint at or after `position`, in the same log."""
        checkpoint = self._record.value.checkpoint
        return (
            self._has_checkpoint
            and not self._is_closed.is_set()
            and checkpoint is not None
            and position.generation == checkpoint.position.generation
            and position.offset <= checkpoint.position.offset
        )

    def close(self) -> None:
        """Wait for the last write, which must not overlap the next session's."""
        self._is_closed.set()
        self._writer.shutdown()
        self.source_session.close()

    def _advance_record(self, record: CaptureRecord, views: ViewSnapshot) -> CaptureRecord:
        """Apply all that follows from the new checkpoint in `record`."""
        assert record.checkpoint is not None
        offset = record.checkpoint.position.log_offset
        cause = record.unknown_lag_cause
        while self._head_probes and self._head_probes[0][1] <= offset:
            self._reached_probe_at, _, cause = self._head_probes.popleft()
            self._complete_at = self._convert_to_coordinator_time(self._reached_probe_at)
        cause = self.source_session.describe_unknown_lag() or cause
        record = replace(record, unknown_lag_cause=cause, previous_url_digests=self.previous_url_digests)
        if not self._has_checkpoint:
            self.requests = [item for item in self.requests if item.table.name not in record.table_errors]
            record = add_backfills(record, self._shard_id, self.requests)
            record = replace(record, url_digests=compute_url_digests(self._source))
        return self._advance_backfills(release_consumed(record, views, self._shard_id), offset, views)

    @record_span("store batch")
    def _store_batch(self, batch: LogBatch, segment_name: str | None, record: CaptureRecord) -> None:
        """Write the batch's objects and, at a checkpoint, the `record` that registers them."""
        started_at = time.monotonic()
        if batch.state_update:
            record = replace(record, state=self._store_state(record.state, batch.state_update))
        self._limit_complete_time()
        has_changed, record = record != self._record.value, replace(record, complete_at=self._complete_at)
        if segment_name:
            position = batch.checkpoint.position if batch.checkpoint else None
            encoded = msgspec.msgpack.encode(record) if batch.checkpoint else b""
            self.unreported_segments[segment_name] = write_segment(
                self._store, segment_name, batch.changes, position, record.complete_at, encoded
            )
        elif batch.checkpoint and (has_changed or not self._has_checkpoint):
            self._copier.write_copy(record.writer, record)
        if batch.checkpoint:
            if has_changed:
                self._register_record(record)
            self.source_session.acknowledge(batch.checkpoint)
            if not self._has_checkpoint:
                self._has_checkpoint = True
                self._start_thread(self._probe_head)
                self._start_thread(lambda: self._run_backfills(record.backfills))
        self._write_durations = (self._write_durations[1], time.monotonic() - started_at)
        self._send_report()

    def _convert_to_coordinator_time(self, monotonic_time: float) -> float:
        """A pause between the two reads of a clock can only make the result earlier."""
        return self._get_time() - (time.monotonic() - monotonic_time)

    def _limit_complete_time(self) -> None:
        """The coordinator's clock may have been set back since the probe."""
        self._complete_at = min(self._complete_at, self._convert_to_coordinator_time(self._reached_probe_at))

    def _send_report(self) -> None:
        self._reported_at = time.monotonic()
        self._limit_complete_time()
        self._report_progress(self._complete_at)

    def _store_state(self, stream: Stream, update: StateUpdate) -> Stream:
        self._store.put(stream.get_name(stream.next_sequence), encode_header(update.data))
        first_sequence = stream.next_sequence if update.is_snapshot else stream.first_sequence
        return replace(stream, first_sequence=first_sequence, next_sequence=stream.next_sequence + 1)

    def _advance_backfills(
        self, record: CaptureRecord, offset: LogOffset, views: ViewSnapshot
    ) -> CaptureRecord:
        backfills = list(record.backfills)
        is_blocked = bool(self._stored_objects) and self._stored_objects[0].high_offset > offset
        while self._stored_objects and self._stored_objects[0].high_offset <= offset:
            stored = self._stored_objects.popleft()
            backfills = [stored.register_in(item) for item in backfills]
        self._waits.set_wait(
            "chunk", "the log to reach the position of a scanned chunk" if is_blocked else None
        )
        record = replace(record, backfills=tuple(backfills))
        uncopied = list_uncopied_backfills(record, views, self._shard_id)
        scanning = list_tables_being_scanned(record) | {item.table.name for item in uncopied}
        for table in self.tables:
            ending = [item for item in backfills if item.table.name == table.name and item.exact_from is None]
            if table.name in scanning:
                ending = [item for item in ending if item.is_stored and item not in uncopied]
                has_ended = bool(ending) and self.source_session.is_table_exact(table)
            else:
                has_ended = bool(ending) and self.source_session.try_end_backfill(table)
            subject = "the log to cover the rows that changed during a scan"
            self._waits.set_wait(f"backfill of {table.name}", subject if ending and not has_ended else None)
            if has_ended:
                backfills = [
                    replace(item, exact_from=offset) if item in ending else item for item in backfills
                ]
        advanced = replace(record, backfills=tuple(backfills))
        return self._repair_counter.count_comparisons(record, advanced, views)

    def _start_thread(self, function: Callable[[], None]) -> None:
        def run_and_keep_error() -> None:
            try:
                function()
            except Exception as error:
                self.background_error = error

        threading.Thread(target=run_and_keep_error, daemon=True).start()

    def _probe_head(self) -> None:
        while not self._is_closed.is_set():
            started_at, head = time.monotonic(), self.source_session.fetch_head()
            self._head_probes.append((started_at, head, self.source_session.describe_unknown_lag()))
            is_sufficient = self.source_session.is_head_sufficient()
            self.last_probe = (started_at, head if is_sufficient else (head[0], None))
            self._is_closed.wait(_HEAD_PROBE_INTERVAL)

    def _run_backfills(self, backfills: Sequence[Backfill]) -> None:
        """Published views go first. A locked table waits until the others have been read."""
        reads = list_unfinished_reads(backfills, self.requests)
        reads.sort(key=lambda item: not any(map(self._first_views.is_published, item.builds)))
        locked = self._run_unlocked_backfills(reads)
        names = ", ".join(backfill.table.label for backfill, _ in locked)
        with self._waits.track(f"another transaction to release its lock on {names}"):
            while locked and not self._is_closed.wait(_LOCK_RETRY_INTERVAL):
                if self._stored_objects:  # They are lost if the session ends before the log reaches them.
                    continue
                for backfill, error in locked:
                    if backfill.stream.prefix in self._written_prefixes:  # Only a new session can resume it.
                        raise error
                locked = self._run_unlocked_backfills([backfill for backfill, _ in locked])

    def _run_unlocked_backfills(self, reads: Sequence[Backfill]) -> list[tuple[Backfill, TableLockedError]]:
        """Return those of `reads` that a lock has interrupted."""
        locked = []
        for backfill in reads:
            if self._is_closed.is_set():
                break
            started_at = time.monotonic()
            try:
                with self._totals.meter.attribute_to("repair" if backfill.repair_number else "backfill"):
                    self._run_backfill(backfill)
            except TableLockedError as error:
                locked.append((backfill, error))
            except LogGapError:
                raise
            except (DataError, UnreadableObjectError) as error:
                raise BackfillError(error, backfill, started_at) from error
        return locked

    def _run_backfill(self, backfill: Backfill) -> None:
        if not backfill.is_resumable:
            objects = store_differences(
                self._source, self.source_session, self._store, backfill, self._first_views
            )
        else:
            thread_count = self._source.context.config.backfill_parallelism
            objects = store_remaining_chunks(self.source_session, self._store, backfill, thread_count)
        action = (
            "compare a table with its mirror" if backfill.repair_number else "plan or read a scan's chunk"
        )
        while True:
            with self._waits.track(f"the source to {action}"):
                if (stored := next(objects, None)) is None:
                    return
            self._stored_objects.append(stored)
            self._written_prefixes.add(stored.prefix)
            is_needed = any(item.stream.prefix == stored.prefix for item in self._record.value.backfills)
            if self._is_closed.is_set() or not is_needed:
                return
