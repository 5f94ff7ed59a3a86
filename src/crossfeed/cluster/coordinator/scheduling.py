"""The choice of what a view's next version reads.

A view first loads its backfill chunks, table by table in the plan's order, and then follows the logs.
Invariant: a version's cursor in each log is at a checkpoint, so it holds whole transactions. A version
is split into steps of bounded size, and only a transaction larger than one step needs more than one.
"""

import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from crossfeed.engine.dataflow import Channel
from crossfeed.model.positions import Position
from crossfeed.storage.records import Backfill, CaptureRecord, Cursor, ShardId, ViewDefinition, ViewRecord
from crossfeed.storage.segments import Segment, SegmentPart

SegmentReader = Callable[[str], Segment]

STEP_SIZE_PER_RANGE = 32 << 20
"""The decoded bytes that a step should give each range."""
_MAX_SEGMENTS_PER_VERSION = 500


@dataclass
class StepInput:
    """The segment parts of one step, in groups. One range reads a whole group, in order."""

    groups: list[list[tuple[Channel, SegmentPart]]] = field(default_factory=list)

    @property
    def has_partial_moves(self) -> bool:
        return any(part.has_partial_moves for group in self.groups for _, part in group)

    def distribute(self, range_count: int, first_index: int) -> list[list[tuple[Channel, SegmentPart]]]:
        """Return the parts that each range reads. Varying `first_index` spreads the work over time."""
        reads: list[list[tuple[Channel, SegmentPart]]] = [[] for _ in range(range_count)]
        for index, group in enumerate(self.groups, start=first_index):
            reads[index % range_count] += group
        return reads


@dataclass(frozen=True)
class Schedule:
    """Running `steps` turns the view's record into `record`, apart from its manifest and version."""

    steps: Sequence[StepInput]
    record: ViewRecord


class Scheduler:
    """Schedules one build, from the capture records of all its shards."""

    def __init__(self, definition: ViewDefinition, captures: Mapping[ShardId, CaptureRecord]) -> None:
        self._definition = definition
        self._captures = captures
        self._tables = definition.get_tables_by_shard()

    def create_schedule(self, record: ViewRecord, step_size: int, read_segment: SegmentReader) -> Schedule:
        """Return the next commit. Its record equals `record` if there is nothing to do."""
        if record.cursors:
            return self._schedule_logs(record, step_size, read_segment)
        return self._schedule_chunks(record, step_size, read_segment)

    def is_exact(self, record: ViewRecord) -> bool:
        """Return whether an unpublished `record` has replayed the logs over all of its chunks."""
        return bool(record.cursors) and all(
            backfill and backfill.exact_from is not None and backfill.exact_from <= cursor.position.log_offset
            for cursor in record.cursors
            for backfill in (
                self._find_backfill(cursor.shard_id, t.name) for t in self._tables[cursor.shard_id]
            )
        )

    def describe_progress(self, record: ViewRecord) -> str:
        """Describe how far the backfill of an unpublished `record` has come."""
        if record.cursors:
            return "applying the changes made during the backfill"
        backfills = [
            self._find_backfill(key, table.name) for key, tables in self._tables.items() for table in tables
        ]
        row_count = sum(item.row_count for item in backfills if item)
        if not all(item and item.chunk_count is not None for item in backfills):
            return f"planning the scans, {row_count:,} rows read"
        chunk_count = sum(item.chunk_count or 0 for item in backfills if item)
        read_count = sum(item.stored_chunk_count for item in backfills if item)
        loaded_count = sum(record.loaded_chunk_counts.values())
        percent = 100 * (read_count + loaded_count) // max(2 * chunk_count, 1)
        return f"{percent}%, {row_count:,} rows read, {loaded_count} of {chunk_count} chunks joined"

    def _find_backfill(self, shard_id: ShardId, table_name: str) -> Backfill | None:
        return self._captures[shard_id].find_backfill(self._definition.build, table_name)

    def _schedule_chunks(self, record: ViewRecord, step_size: int, read_segment: SegmentReader) -> Schedule:
        loaded_counts, step, size = dict(record.loaded_chunk_counts), StepInput(), 0
        starts: dict[ShardId, Backfill] = {}
        for mirror in self._definition.plan.mirrors:
            is_loaded = True
            for shard in range(mirror.shard_count):
                shard_id, key = ShardId(mirror.table.source, shard), f"{mirror.name}/{shard}"
                if (backfill := self._find_backfill(shard_id, mirror.table.name)) is None:
                    is_loaded = False
                    continue
                starts[shard_id] = backfill
                while loaded_counts.get(key, 0) < backfill.stored_chunk_count and size < step_size:
                    loaded_counts[key] = loaded_counts.get(key, 0) + 1
                    part = read_segment(backfill.stream.get_name(loaded_counts[key])).parts[mirror.table.name]
                    step.groups.append([((mirror.name, shard), part)])
                    size += part.decoded_size
                is_loaded &= loaded_counts.get(key, 0) == backfill.chunk_count
            if not is_loaded:
                return Schedule(
                    [step] if step.groups else [], replace(record, loaded_chunk_counts=loaded_counts)
                )
        cursors = tuple(
            self._create_cursor(key, b.start_sequence, b.start.position, 0.0) for key, b in starts.items()
        )
        return Schedule(
            [step] if step.groups else [], replace(record, loaded_chunk_counts={}, cursors=cursors)
        )

    def _schedule_logs(self, record: ViewRecord, step_size: int, read_segment: SegmentReader) -> Schedule:
        steps: list[StepInput] = []
        cursors = []
        # One range reads all of a shard's share, so that share is also bounded on its own.
        size_limit = min(step_size, max(step_size // len(record.cursors), 2 * STEP_SIZE_PER_RANGE))
        for cursor in record.cursors:
            groups, advanced = self._advance_cursor(cursor, size_limit, read_segment)
            cursors.append(advanced)
            for index, group in enumerate(groups):
                if index == len(steps):
                    steps.append(StepInput())
                steps[index].groups.append(group)
        return Schedule(steps, replace(record, cursors=tuple(cursors)))

    def _advance_cursor(
        self, cursor: Cursor, size_limit: int, read_segment: SegmentReader
    ) -> tuple[list[list[tuple[Channel, SegmentPart]]], Cursor]:
        """Return one group of parts per step, and the cursor after them."""
        shard_id, capture = cursor.shard_id, self._captures[cursor.shard_id]
        channels = {
            mirror.table.name: (mirror.name, shard_id.shard)
            for mirror in self._definition.plan.mirrors
            if mirror.table.source == shard_id.source
        }
        groups: list[list[tuple[Channel, SegmentPart]]] = []
        size = 0
        for sequence in range(cursor.sequence, capture.log.next_sequence):
            segment = read_segment(capture.log.get_name(sequence))
            if parts := [(channels[name], part) for name, part in segment.parts.items() if name in channels]:
                if not groups or size >= size_limit:
                    groups.append([])
                    size = 0
                groups[-1] += parts
                size += sum(part.decoded_size for _, part in parts)
            is_full = (
                size >= size_limit
                or len(groups) > 1
                or sequence - cursor.sequence >= _MAX_SEGMENTS_PER_VERSION
            )
            if is_full and segment.position:
                complete_at = _advance_time(cursor.complete_at, segment.complete_at)
                return groups, self._create_cursor(shard_id, sequence + 1, segment.position, complete_at)
        # A report may be older than the cursor, after a change of coordinator.
        if capture.checkpoint is None or capture.checkpoint.position.log_offset < cursor.position.log_offset:
            return groups, cursor
        sequence = max(capture.log.next_sequence, cursor.sequence)
        complete_at = _advance_time(cursor.complete_at, capture.complete_at)
        return groups, self._create_cursor(shard_id, sequence, capture.checkpoint.position, complete_at)

    def _create_cursor(
        self, shard_id: ShardId, sequence: int, position: Position, complete_at: float
    ) -> Cursor:
        text = position.format_for_tables([table.name for table in self._tables[shard_id]])
        return Cursor(shard_id, sequence, position, text, complete_at)


def _advance_time(previous: float, reported: float) -> float:
    """Return the later time, unless `previous` came from a clock that was ahead and would hide all lag."""
    return reported if previous > time.time() else max(previous, reported)
