"""One change stream for all tables, cut into batches at exact positions.

Events arrive in order of cluster time, and all events of a transaction share one time. The time of the
post-batch resume token is the same before, within and after the events at that time, so a time T is
complete only when the token's time is strictly greater. The position is therefore the token's time minus
one, events at the token's time are held back, and a session resumes at the position plus one. The position
follows the token, not the last event, so it does not age while the captured collections are quiet.

In a sharded cluster a cross-shard transaction's events arrive after its commit time, and `sharding` decides
which time is complete. Each document's events are in order of commit time too, so selecting events by commit
time keeps their order valid.
"""

import time
from collections import defaultdict
from collections.abc import Collection, Mapping
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from crossfeed.model.changes import Changes, concatenate_changes
from crossfeed.model.errors import LogGapError
from crossfeed.model.positions import Checkpoint, Position
from crossfeed.sources.log_batch import LogBatch
from crossfeed.sources.mongodb.client import Client, format_cluster_time
from crossfeed.sources.mongodb.decoder import DdlEvent, decode_events
from crossfeed.sources.mongodb.direct_writes import check_document_keys
from crossfeed.sources.mongodb.event_window import EventWindow
from crossfeed.sources.mongodb.history import History
from crossfeed.sources.mongodb.layout import CollectionLayout
from crossfeed.sources.mongodb.pending_reads import PendingReads
from crossfeed.sources.mongodb.pipeline import build_pipeline
from crossfeed.sources.mongodb.raw_bson import RawValues
from crossfeed.sources.mongodb.shard_continuity import (
    check_migrations,
    check_shard_oplogs,
    list_changed_shards,
)
from crossfeed.sources.mongodb.sharding import CommitBarrier
from crossfeed.sources.mongodb.stream import ChangeStream

MAX_BATCH_BYTES = 64 * 2**20
_POLL_INTERVAL_SECONDS = 0.1
_LOOKAHEAD_SECONDS = 1.0
_DEADLINE_TOLERANCE_SECONDS = 0.01


@dataclass(frozen=True)
class _BufferedChanges:
    """Changes of one table, with the `times` and `cluster_times` of `RowEvents`."""

    changes: Changes
    times: NDArray[np.uint64]
    cluster_times: NDArray[np.uint64]

    def select(self, mask: NDArray[np.bool_]) -> "_BufferedChanges":
        if mask.all():
            return self
        return _BufferedChanges(
            self.changes.take(np.flatnonzero(mask)), self.times[mask], self.cluster_times[mask]
        )


class LogReader:
    """Reads the changes that commit after `start_time`. Used by one thread."""

    def __init__(
        self,
        client: Client,
        layouts: Mapping[str, CollectionLayout],
        history: History,
        generation: int,
        start_time: int,
        use_post_images: bool,
        backfilling_tables: Collection[str],
    ) -> None:
        self.backfilling_tables = set(backfilling_tables)
        self._client = client
        self._layouts = layouts
        self._history = history
        self._generation = generation
        self._pending_reads = PendingReads(client, layouts)
        self._rows: dict[str, list[_BufferedChanges]] = defaultdict(list)
        self._ddl_events: list[DdlEvent] = []
        self._buffered_bytes = 0
        self._barrier = CommitBarrier(client) if client.is_sharded else None
        self._start_time = start_time
        self._stream_time = min(start_time, history.replay_time or start_time)
        self._complete_time = start_time
        self._returned_time = start_time + bool(history.table_gaps)  # A gap needs a later checkpoint.
        self._last_event_time = start_time
        self._is_idle = False
        options: dict[str, Any] = {"showExpandedEvents": True}
        if use_post_images:
            options["fullDocument"] = "whenAvailable"
        if self._barrier:
            options["showCommitTimestamp"] = True
        stages = build_pipeline(list(layouts.values()), client.database_name)
        self._stream = ChangeStream(client, options, stages, self._stream_time)
        self._window = EventWindow(client, stages, history.event_counts) if client.is_sharded else None
        if self._window and (interval := history.continuity_interval):
            self._check_shards(self._window, options, *interval)

    def close(self) -> None:
        self._stream.close()

    def read_batch(self, duration: float) -> LogBatch:
        deadline = time.monotonic() + duration
        self._client.check_snapshot_uuids()
        while True:
            # A waiting getMore returns at the first event, which under load would cost a round trip for each.
            has_backlog = self._fetch_events(deadline - time.monotonic() if self._is_idle else 0.0)
            remaining = deadline - time.monotonic()
            if remaining <= _DEADLINE_TOLERANCE_SECONDS or self._buffered_bytes >= MAX_BATCH_BYTES:
                batch = replace(self._build_batch(), table_gaps=dict(self._history.table_gaps))
                self._history.table_gaps.clear()
                return batch
            if not has_backlog and not self._is_idle:
                time.sleep(min(remaining, _POLL_INTERVAL_SECONDS))

    def _check_shards(
        self, window: EventWindow, options: dict[str, Any], start_time: int, end_time: int
    ) -> None:
        """Raise `LogGapError` unless `shard_continuity` rules out the restore of a shard."""
        stored_ids = self._history.shard_primary_ids
        if not (names := list_changed_shards(stored_ids, self._stream.shard_primary_ids)):
            return
        uuids = {name: state.uuid for name, state in self._history.collections.items() if state.uuid}
        migration_time = check_migrations(self._client, names, uuids, start_time, end_time)
        # An added shard has no entry in the interval, and no event that the checkpoint includes.
        if names := [name for name in names if name in stored_ids or not stored_ids]:
            check_shard_oplogs(self._client, names, max(start_time, migration_time), end_time)
            window.check_log(options, start_time)

    def _fetch_events(self, wait_seconds: float) -> bool:
        """Buffer one reply. Return whether the next one should be requested at once."""
        batch, has_backlog = self._stream.fetch_reply(wait_seconds)
        self._history.record_processes(self._stream.process_ids, self._stream.config_version)
        self._history.shard_primary_ids = self._stream.shard_primary_ids
        if len(batch.documents):
            self._buffer_events(batch.documents)
            self._buffered_bytes += batch.byte_count
            if self._window:
                self._window.record_events(batch.documents)
                self._history.event_counts = self._window.counts
        self._stream_time = max(self._stream_time, batch.token_time - 1)
        complete_time = self._barrier.advance(self._stream_time) if self._barrier else self._stream_time
        self._complete_time = max(self._complete_time, complete_time)
        self._is_idle = not self._barrier and not len(batch.documents)
        if self._is_idle and not has_backlog and self._last_event_time > self._complete_time:
            self._is_idle = False
            self._client.fetch_head()  # Its no-op completes the held-back events.
            return True
        return has_backlog

    def _buffer_events(self, documents: RawValues) -> None:
        row_events, ddl_events = decode_events(list(self._layouts.values()), documents)
        self._ddl_events = sorted([*self._ddl_events, *ddl_events], key=lambda event: event.time)
        if ddl_events:
            self._pending_reads.last_ddl_time = self._ddl_events[-1].time
        for name, events in row_events.items():
            is_new = events.times > self._history.collections[name].start_time
            # An earlier session has applied a transaction that committed before its checkpoint.
            is_new &= (events.times > self._start_time) | (events.cluster_times <= self._start_time)
            if not is_new.any():
                continue
            buffered = _BufferedChanges(events.changes, events.times, events.cluster_times).select(is_new)
            if (first_time := int(buffered.times.min())) <= self._complete_time:
                raise LogGapError(
                    f"{self._layouts[name].label}: a position lacks the change at "
                    f"{format_cluster_time(first_time)}, so this may be a different replica set"
                )
            check_document_keys(self._client, self._layouts[name], events, is_new)
            self._pending_reads.add_events(name, events, name in self.backfilling_tables)
            self._rows[name].append(buffered)
            self._last_event_time = max(self._last_event_time, int(buffered.times.max()))

    def _build_batch(self) -> LogBatch:
        end_time = self._complete_time
        if end_time <= self._returned_time and self._buffered_bytes >= MAX_BATCH_BYTES:
            # One transaction, or a sharded cluster's backlog, fills the buffer. It is returned in parts.
            self._returned_time = max(self._returned_time, self._last_event_time)
            return LogBatch(self._take_changes(self._returned_time), None)
        if end_time < self._returned_time or self._stream_time < self._start_time:
            return LogBatch({}, None)
        self._returned_time = end_time
        changes = self._take_changes(end_time)
        if not self._history.is_verified(end_time):
            return LogBatch(changes, None)
        resolution = self._pending_reads.resolve(end_time, self._fetch_events_until)
        for name, upsert in resolution.upserts.items():
            changes[name] = concatenate_changes([changes[name], upsert]) if name in changes else upsert
        if not resolution.allows_checkpoint:
            return LogBatch(changes, None)
        if self._barrier:
            self._history.advance_interval(end_time, self._stream_time)
        position = Position(self._generation, end_time, format_cluster_time(end_time))
        checkpoint = Checkpoint(position, self._history.encode_resume_token(resolution.table_errors))
        return LogBatch(changes, checkpoint, table_errors=resolution.table_errors)

    def _fetch_events_until(self, cluster_time: int) -> int:
        """Implements `current_reads.FetchEvents`."""
        deadline = time.monotonic() + _LOOKAHEAD_SECONDS
        while (
            self._complete_time < cluster_time
            and time.monotonic() < deadline
            and self._buffered_bytes < MAX_BATCH_BYTES
        ):
            self._fetch_events(_POLL_INTERVAL_SECONDS)
        return self._complete_time

    def _take_changes(self, end_time: int) -> dict[str, Changes]:
        """Remove the buffered events up to `end_time`, and return their changes by table."""
        truncation_times = {}
        while self._ddl_events and self._ddl_events[0].time <= end_time:
            event = self._ddl_events.pop(0)
            if truncated_name := self._history.apply_ddl(event):
                truncation_times[truncated_name] = event.time
        result = {}
        self._buffered_bytes = 0
        for name, layout in self._layouts.items():
            parts = []
            if name in truncation_times:
                empty_rows = layout.table.arrow_schema.empty_table()
                parts.append(Changes(empty_rows, np.empty(0, np.uint8), truncate=True))
            for buffered in self._rows.pop(name, []):
                is_held_back = buffered.times > end_time
                is_taken = ~is_held_back & (buffered.times > truncation_times.get(name, 0))
                if is_taken.any():
                    taken = buffered.select(is_taken)
                    parts.append(taken.changes)
                    self._history.record_event(int(taken.cluster_times[-1]))
                if is_held_back.any():
                    self._rows[name].append(buffered.select(is_held_back))
                    self._buffered_bytes += self._rows[name][-1].changes.rows.nbytes
            if parts:
                result[name] = concatenate_changes(parts)
        return result
