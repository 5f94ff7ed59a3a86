"""The choice of what a mirror set reads in its group's next version.

A set first loads its initial copies and backfill chunks, table by table in the plan's order, and then
follows the logs. Each table's replay has its own start.

Invariant: a version's cursor in each log is at a checkpoint, so it holds whole transactions. A version
is split into steps of bounded size. Only a transaction larger than one step needs more, and a repair: its
differences, and the new log up to where they are exact, are one version, so no reader sees a part of them.

An expression fails on a row, even if a later change corrects that row, unless both are in one step. So a
*consolidated* schedule puts as much of the log into one step as fits in memory. While chunks are being loaded
it applies the log early. That is harmless, because the replay writes the same values again, provided that no
change reads another row or is to a keyless table, and that the view is not published before the replay has
passed that point.
"""

import math
import time
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from crossfeed.cluster.coordinator.builds.gaps import Gap, ReplayStart, find_gap, find_replay_start
from crossfeed.cluster.coordinator.steps.pending_logs import MAX_SEGMENTS_PER_VERSION
from crossfeed.cluster.coordinator.steps.segment_cache import SegmentCache
from crossfeed.cluster.coordinator.steps.version_budget import LogCursor
from crossfeed.engine.distribution.routing import Channel
from crossfeed.model.plan import Mirror
from crossfeed.model.positions import LogOffset, Position
from crossfeed.model.status import MAX_CLOCK_ERROR
from crossfeed.planner.access import sort_mirrors_for_load
from crossfeed.sources.log_batch import list_pair_keys
from crossfeed.storage.records import (
    Backfill,
    CaptureRecord,
    Cursor,
    ShardId,
    ViewDefinition,
    ViewRecord,
    list_shards,
)
from crossfeed.storage.segments import SegmentPart

Read = tuple[Channel, SegmentPart]

STEP_SIZE_PER_RANGE = 32 << 20
"""The decoded bytes that a step should give each range, with the default `step_memory_bytes`."""
_EXPECTED_CHUNK_SIZE = 4 << 20


class _Limits(NamedTuple):
    """How much of one shard's log a version reads."""

    size: int
    segment_count: int


_CONSOLIDATED_LIMITS = _Limits(256 << 20, 4000)


@dataclass
class StepInput:
    """The segment parts of one step, in groups. One range reads a whole group, in order."""

    groups: list[list[Read]] = field(default_factory=list)

    @property
    def has_partial_moves(self) -> bool:
        return any(part.has_partial_moves for group in self.groups for _, part in group)

    @property
    def decoded_size(self) -> int:
        return sum(part.decoded_size for group in self.groups for _, part in group)

    def distribute(self, range_count: int, first_index: int) -> list[list[Read]]:
        """Return the parts that each range reads. Varying `first_index` spreads the work over time."""
        reads: list[list[Read]] = [[] for _ in range(range_count)]
        for index, group in enumerate(self.groups, start=first_index):
            reads[index % range_count] += group
        return reads


@dataclass(frozen=True)
class Schedule:
    """Running `steps` turns the view's record into `record`, apart from its manifest and version."""

    steps: Sequence[StepInput]
    record: ViewRecord


@dataclass(frozen=True)
class GroupLimits:
    """What bounds the reads of all mirror sets of a group alike, so that equal cursors stay equal.

    Attributes:
        table_names: By source, the tables of all sets.
        unfinished_log_count: The shards in which any set has segments to read.
        aligned_at: If set, a read ends at the first position that includes every commit before that time.
    """

    table_names: Mapping[str, Collection[str]]
    unfinished_log_count: int = 0
    aligned_at: float | None = None


def list_error_keys(table_names: Collection[str]) -> list[str]:
    """Return the keys in `CaptureRecord.table_errors` that concern a reader of `table_names`."""
    return [*table_names, *list_pair_keys(list(table_names))]


def find_corrected_offset(capture: CaptureRecord, table_names: Collection[str]) -> LogOffset:
    """Return where the last error of the tables ended. No version of their reader may stop before it."""
    keys = list_error_keys(table_names) if capture.corrected_offsets else ()
    return max(filter(None, map(capture.corrected_offsets.get, keys)), default=(0, 0))


def _split_reads(reads: Sequence[Read], size_limit: int) -> list[list[Read]]:
    groups: list[list[Read]] = []
    size = 0
    for read in reads:
        if not groups or size >= size_limit:
            groups.append([])
            size = 0
        groups[-1].append(read)
        size += read[1].decoded_size
    return groups


class Scheduler:
    """Schedules one mirror set, from the capture records of all its shards.

    Attributes:
        group_limits: None if the group has no other set, and is not aligned.
        end_sequences: By cursor, the sequence from which the first checkpoint ends a read of the log.
        preview_ends: By a cursor that stays, up to where its next transaction is applied (see `log_limits`).
        applied_sequences: By cursor, up to where earlier versions have applied that transaction.
    """

    def __init__(
        self,
        definition: ViewDefinition,
        captures: Mapping[ShardId, CaptureRecord],
        segments: SegmentCache,
        history_starts: Mapping[ShardId, LogOffset | None] | None = None,
        get_time: Callable[[], float] = time.time,
    ) -> None:
        self._get_time = get_time
        self._history_starts = history_starts or {}
        self._definition = definition
        self.captures = captures
        self._segments = segments
        self._mirrors: dict[str, list[Mirror]] = {}
        self.group_limits: GroupLimits | None = None
        self.end_sequences: Mapping[LogCursor, int] = {}
        self.preview_ends: Mapping[LogCursor, int] = {}
        self.applied_sequences: Mapping[LogCursor, int] = {}

    def create_schedule(
        self, record: ViewRecord, step_size: int, is_consolidated: bool, held_sources: Collection[str] = ()
    ) -> Schedule:
        """Return the next commit. Its record equals `record` if there is nothing to do.

        No shard may be in `find_gaps`, and every pending repair must be ready. `held_sources` do not advance.
        """
        if record.cursors:
            return self._schedule_logs(record, step_size, is_consolidated, held_sources)
        # Every range gets all chunks of a replicated table, so these steps set the workers' peak memory.
        schedule = self._schedule_chunks(record, step_size // 2)
        return self._preview_logs(schedule) if is_consolidated and schedule.steps else schedule

    def find_gaps(self, record: ViewRecord) -> dict[ShardId, Gap]:
        """Return the gap of each shard whose log does not continue its cursor and has no repair yet."""
        return {
            cursor.shard_id: gap
            for cursor in record.cursors
            if (gap := find_gap(self._definition, record, cursor, self.captures[cursor.shard_id]))
        }

    def find_table_error(self) -> str | None:
        """Return why one of the build's tables has no valid contents at the end of its log."""
        errors = (
            capture.table_errors.get(key)
            for shard_id, capture in self.captures.items()
            if capture.table_errors
            for key in list_error_keys(self._list_table_names(shard_id))
        )
        return next(filter(None, errors), None)

    def _get_mirrors(self, shard_id: ShardId) -> list[Mirror]:
        """Return `ViewDefinition.get_captured_mirrors`, which a version needs for each shard."""
        if (mirrors := self._mirrors.get(source := shard_id.source)) is None:
            mirrors = self._mirrors[source] = self._definition.get_captured_mirrors(ShardId(source, 0))
        return [mirror for mirror in mirrors if shard_id.shard < mirror.shard_count]

    def _list_table_names(self, shard_id: ShardId) -> list[str]:
        return [mirror.table.name for mirror in self._get_mirrors(shard_id)]

    def find_unfinished_logs(self, record: ViewRecord) -> list[ShardId]:
        """Return the shards that have segments after the cursors of `record`."""
        return [
            c.shard_id for c in record.cursors if c.sequence < self.captures[c.shard_id].log.next_sequence
        ]

    def is_repair_ready(self, record: ViewRecord) -> bool:
        return all(
            self._find_exact_offset(record, shard_id) is not None
            for shard_id in self.captures
            if shard_id.key in record.repair_causes
        )

    def is_exact(self, record: ViewRecord) -> bool:
        """Return whether an unpublished `record` has replayed the logs over all of its chunks."""

        def has_replayed(cursor: Cursor) -> bool:
            shard_id = cursor.shard_id
            # An origin build of one table also stops at positions at which a pair of tables has an error.
            names = self._list_table_names(shard_id)
            if cursor.position.log_offset < find_corrected_offset(self.captures[shard_id], names):
                return False
            if (
                cursor.position.log_offset
                < record.lookup_positions.get(shard_id.key, cursor.position).log_offset
            ):
                return False
            if shard_id.key in record.repair_counts:
                return True
            exact_from = self._find_exact_offset(record, shard_id)
            sequences = [start.sequence for start in self._find_starts(record, shard_id).values()]
            return (
                exact_from is not None
                and cursor.position.log_offset >= exact_from
                and cursor.sequence >= max(record.previewed_sequences.get(shard_id.key, 0), *sequences)
            )

        is_continuous = not record.repair_causes and not self.find_gaps(record)
        return bool(record.cursors) and is_continuous and all(map(has_replayed, record.cursors))

    def describe_progress(self, record: ViewRecord) -> str:
        """Describe how far the backfill of an unpublished `record` has come."""
        if record.cursors:
            return "applying the changes made during the backfill"
        definition = self._definition
        scans = [
            (mirror, self.find_backfill(record, mirror, shard_id))
            for mirror in definition.plan.mirrors
            if not definition.has_single_origin(mirror)
            for shard_id in list_shards(mirror)
        ]
        row_count = sum(scan.row_count for _, scan in scans if scan)
        if not all(scan and scan.chunk_count is not None for _, scan in scans):
            return f"planning the scans, {row_count:,} rows read"
        if record.initial_copies.keys() != definition.origin_builds.keys():
            return f"copying the rows of other views, {row_count:,} rows read"
        direct_scans = [
            scan for mirror, scan in scans if scan and mirror.name not in definition.origin_builds
        ]
        copied_count = sum(
            sum(initial_copy.segment_counts) for initial_copy in record.initial_copies.values()
        )
        chunk_count = copied_count + sum(scan.chunk_count or 0 for scan in direct_scans)
        read_count = copied_count + sum(scan.stored_chunk_count for scan in direct_scans)
        loaded_count = sum(record.loaded_chunk_counts.values())
        percent = 100 * (read_count + loaded_count) // max(2 * chunk_count, 1)
        return f"{percent}%, {row_count:,} rows read, {loaded_count} of {chunk_count} chunks joined"

    def find_backfill(self, record: ViewRecord, mirror: Mirror, shard_id: ShardId) -> Backfill | None:
        """Return the mirror's first backfill, or its latest repair."""
        repair_number = record.repair_counts.get(shard_id.key, 0)
        return self.captures[shard_id].find_backfill(record.build, mirror.table.name, repair_number)

    def _find_starts(self, record: ViewRecord, shard_id: ShardId) -> dict[str, ReplayStart]:
        """Return, by mirror name, the starts that are known of the shard's backfills or pending repair."""
        if not (record.is_in_first_load(shard_id) or shard_id.key in record.repair_causes):
            return {}
        return {
            mirror.name: start
            for mirror in self._get_mirrors(shard_id)
            if (start := find_replay_start(record, mirror, shard_id, self.captures[shard_id]))
        }

    def _find_exact_offset(self, record: ViewRecord, shard_id: ShardId) -> LogOffset | None:
        offsets = [
            start.exact_from for start in self._find_starts(record, shard_id).values() if start.exact_from
        ]
        return max(offsets) if len(offsets) == len(self._get_mirrors(shard_id)) else None

    def _create_first_cursor(self, shard_id: ShardId, starts: Mapping[str, ReplayStart]) -> Cursor:
        first = min(starts.values(), key=lambda start: (start.position.log_offset, start.sequence))
        complete_at = self.captures[shard_id].get_complete_at(first.sequence, first.position)
        return self._create_cursor(shard_id, first.sequence, first.position, complete_at)

    def _list_chunks(self, record: ViewRecord, mirror: Mirror) -> tuple[dict[str, list[str]], bool]:
        """Return the stored segments by their key in `loaded_chunk_counts`, and whether those are all."""
        if mirror.name in self._definition.origin_builds:
            initial_copy = record.initial_copies.get(mirror.name)
            return ({mirror.name: initial_copy.list_segment_names()}, True) if initial_copy else ({}, False)
        backfills = [self.find_backfill(record, mirror, shard_id) for shard_id in list_shards(mirror)]
        names = {
            f"{mirror.name}/{shard}": backfill.list_chunk_names()
            for shard, backfill in enumerate(backfills)
            if backfill
        }
        return names, all(backfill and backfill.is_stored for backfill in backfills)

    def _schedule_chunks(self, record: ViewRecord, step_size: int) -> Schedule:
        plan = self._definition.plan
        looked_up = [mirror for mirror in plan.mirrors if record.get_access_path(mirror) == "lookup"]
        # A lookup counts as a chunk, so it must not read before the start of its table's replay.
        if not all(self.find_backfill(record, item, key) for item in looked_up for key in list_shards(item)):
            return Schedule([], record)
        loaded_counts, step, size = dict(record.loaded_chunk_counts), StepInput(), 0
        for mirror in sort_mirrors_for_load(plan, looked_up):
            chunk_names, is_loaded = self._list_chunks(record, mirror)
            # The shards alternate, because all chunks of one shard are in the same bucket.
            pending = sorted(
                (index, key, names[index])
                for key, names in chunk_names.items()
                for index in range(loaded_counts.get(key, 0), len(names))
            )
            expected_count = max(0, step_size - size) // _EXPECTED_CHUNK_SIZE
            self._segments.prefetch_headers([name for _, _, name in pending[:expected_count]])
            for index, key, name in pending:
                if size >= step_size:
                    is_loaded = False
                    break
                loaded_counts[key] = index + 1
                for part_name, part in self._segments.read_header(name).parts.items():
                    shard = int(part_name if key == mirror.name else key.rpartition("/")[2])
                    step.groups.append([((mirror.name, shard), part)])
                    size += part.decoded_size
            if not is_loaded:
                return Schedule(
                    [step] if step.groups else [], replace(record, loaded_chunk_counts=loaded_counts)
                )
        cursors = tuple(
            self._create_first_cursor(key, self._find_starts(record, key)) for key in self.captures
        )
        return Schedule(
            [step] if step.groups else [], replace(record, loaded_chunk_counts={}, cursors=cursors)
        )

    def _preview_logs(self, schedule: Schedule) -> Schedule:
        """Append to the chunks of each shard its log so far. One range must then read them all."""
        record, step = schedule.record, StepInput()
        chunks = [read for group in schedule.steps[0].groups for read in group]
        previewed_sequences = dict(record.previewed_sequences)
        for shard_id, capture in self.captures.items():
            mirrors = self._get_mirrors(shard_id)
            keyless_names = {mirror.name for mirror in mirrors if not mirror.table.primary_key}
            channels = {(mirror.name, shard_id.shard) for mirror in mirrors}
            group = [read for read in chunks if read[0] in channels]
            starts = {
                name: start
                for name, start in self._find_starts(record, shard_id).items()
                if start.position.generation >= capture.first_generation and name not in keyless_names
            }
            if starts:
                first = self._create_first_cursor(shard_id, starts)
                reads, end = self._read_log(first, starts, _CONSOLIDATED_LIMITS)
                reads = [read for read in reads if read[0][0] in starts]
                if not any(part.has_partial_moves for _, part in reads):
                    group += reads
                    previewed_sequences[shard_id.key] = max(
                        end.sequence, previewed_sequences.get(shard_id.key, 0)
                    )
            step.groups += [group] if group else []
        return Schedule([step], replace(record, previewed_sequences=previewed_sequences))

    def _schedule_logs(
        self, record: ViewRecord, step_size: int, is_consolidated: bool, held_sources: Collection[str]
    ) -> Schedule:
        steps: list[StepInput] = []
        cursors, previewed = [], record.previewed_sequences
        # One range reads all of a shard's share, so that share is also bounded on its own.
        group_size = _CONSOLIDATED_LIMITS.size if is_consolidated else min(step_size, 2 * STEP_SIZE_PER_RANGE)
        # Few shards use all of their share, so the shares may add up to more than a step.
        log_count = (
            self.group_limits.unfinished_log_count
            if self.group_limits
            else len(self.find_unfinished_logs(record))
        )
        share = min(group_size, 2 * step_size // max(1, log_count))
        limits = _CONSOLIDATED_LIMITS if is_consolidated else _Limits(share, MAX_SEGMENTS_PER_VERSION)
        is_replaying = record.version is None or bool(record.repair_causes)
        for cursor in record.cursors:
            if is_replaying and cursor.shard_id.key in record.repair_causes:
                reads, advanced = self._read_repair(record, cursor, limits)
            elif cursor.shard_id.source in held_sources:
                reads, advanced = [], cursor
            else:
                starts = self._find_starts(record, cursor.shard_id) if is_replaying else {}
                lookup_offset = self._find_lookup_offset(record, cursor) if record.partial_mirrors else None
                key = LogCursor(cursor.shard_id, cursor.sequence)
                end = self.end_sequences.get(key, math.inf)
                reads, advanced = self._read_log(cursor, starts, limits, lookup_offset, end)
                if key in self.preview_ends and advanced is cursor and (reads := self._read_preview(key)):
                    previewed = previewed | {key.shard_id.key: self.preview_ends[key]}
            cursors.append(advanced)
            for index, group in enumerate(_split_reads(reads, group_size)):
                if index == len(steps):
                    steps.append(StepInput())
                steps[index].groups.append(group)
        return Schedule(
            steps, replace(record, cursors=tuple(cursors), repair_causes={}, previewed_sequences=previewed)
        )

    def _read_preview(self, cursor: LogCursor) -> list[Read]:
        """Return nothing if a change reads another row, since it could not be applied a second time."""
        shard_id, start = cursor.shard_id, self.applied_sequences.get(cursor, cursor.sequence)
        headers = self._segments.iterate_headers(
            self.captures[shard_id].log, range(start, self.preview_ends[cursor])
        )
        reads = [
            ((mirror.name, shard_id.shard), part)
            for _, header in headers
            for mirror in self._get_mirrors(shard_id)
            if (part := header.parts.get(mirror.table.name))
        ]
        return [] if any(part.has_partial_moves for _, part in reads) else reads

    def _find_lookup_offset(self, record: ViewRecord, cursor: Cursor) -> LogOffset | None:
        """Return the end of the log if the source's history, which lookups need, begins after `cursor`."""
        shard_id = cursor.shard_id
        history_start, checkpoint = self._history_starts.get(shard_id), self.captures[shard_id].checkpoint
        if record.version is None or not history_start or history_start <= cursor.position.log_offset:
            return None
        needs_lookups = any(map(record.needs_lookups, self._get_mirrors(shard_id)))
        return checkpoint.position.log_offset if checkpoint and needs_lookups else None

    def _read_repair(self, record: ViewRecord, cursor: Cursor, limits: _Limits) -> tuple[list[Read], Cursor]:
        shard_id, differences = cursor.shard_id, []
        for mirror in self._get_mirrors(shard_id):
            if not record.is_in_repair(shard_id, mirror.table.name):
                continue
            backfill = self.find_backfill(record, mirror, shard_id)
            assert backfill is not None
            self._segments.prefetch_headers(backfill.list_chunk_names())
            parts = (
                self._segments.read_header(name).parts[mirror.table.name]
                for name in backfill.list_chunk_names()
            )
            differences += [((mirror.name, shard_id.shard), part) for part in parts if part.row_count]
        starts = self._find_starts(record, shard_id)
        first = replace(self._create_first_cursor(shard_id, starts), complete_at=cursor.complete_at)
        minimum_offset = self._find_lookup_offset(record, cursor) or self._find_exact_offset(record, shard_id)
        reads, advanced = self._read_log(first, starts, limits, minimum_offset)
        return differences + reads, advanced

    def _read_log(
        self,
        cursor: Cursor,
        starts: Mapping[str, ReplayStart],
        limits: _Limits,
        minimum_offset: LogOffset | None = None,
        end_sequence: float = math.inf,
    ) -> tuple[list[Read], Cursor]:
        """Return the parts after `cursor`, and the cursor after them. `minimum_offset` overrides limits."""
        shard_id, capture = cursor.shard_id, self.captures[cursor.shard_id]
        mirrors, group = self._get_mirrors(shard_id), self.group_limits
        names = group.table_names[shard_id.source] if group else [mirror.table.name for mirror in mirrors]
        minimum_offset = minimum_offset or (0, 0)
        if capture.corrected_offsets:
            minimum_offset = max(minimum_offset, find_corrected_offset(capture, names))
        aligned_at = math.inf if group is None or group.aligned_at is None else group.aligned_at
        is_full = cursor.complete_at >= aligned_at or cursor.sequence >= end_sequence
        if is_full and cursor.position.log_offset > minimum_offset:
            return [], cursor
        reads: list[Read] = []
        size = 0
        sequences = range(cursor.sequence, capture.log.next_sequence)
        applied_sequence = self.applied_sequences.get(LogCursor(shard_id, cursor.sequence), 0)
        for sequence, segment in self._segments.iterate_headers(capture.log, sequences):
            for mirror in mirrors if sequence >= applied_sequence else ():
                part, start = segment.parts.get(mirror.table.name), starts.get(mirror.name)
                if part and (start is None or sequence >= start.sequence):
                    reads.append(((mirror.name, shard_id.shard), part))
            for name, part in segment.parts.items():
                size += part.decoded_size if name in names else 0
            is_full = size >= limits.size or sequence - cursor.sequence >= limits.segment_count
            is_full |= segment.complete_at >= aligned_at or sequence + 1 >= end_sequence
            # Several segments can end at one position, so only a later one proves that all have been read.
            if is_full and segment.position and segment.position.log_offset > minimum_offset:
                complete_at = _advance_time(cursor.complete_at, segment.complete_at, self._get_time())
                return reads, self._create_cursor(shard_id, sequence + 1, segment.position, complete_at)
        # A report may be older than the cursor, after a change of coordinator.
        if capture.checkpoint is None or capture.checkpoint.position.log_offset < cursor.position.log_offset:
            return reads, cursor
        sequence = max(capture.log.next_sequence, cursor.sequence)
        complete_at = _advance_time(cursor.complete_at, capture.complete_at, self._get_time())
        return reads, self._create_cursor(shard_id, sequence, capture.checkpoint.position, complete_at)

    def _create_cursor(
        self, shard_id: ShardId, sequence: int, position: Position, complete_at: float
    ) -> Cursor:
        text = position.text
        if position.table_texts:
            # An origin build's position can be older than the capture of the build's other tables.
            text = position.format_for_tables(position.table_texts.keys() & self._list_table_names(shard_id))
        cause = self.captures[shard_id].unknown_lag_cause
        return Cursor(shard_id, sequence, position, text, complete_at, cause)


def _advance_time(previous: float, reported: float, now: float) -> float:
    """Return the later time, or 0. One after `now` came from another clock, and would hide all lag."""
    limit = now + MAX_CLOCK_ERROR
    return max(previous if previous <= limit else 0.0, reported if reported <= limit else 0.0)
