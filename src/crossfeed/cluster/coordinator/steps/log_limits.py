"""Where the next version ends in each log. `version_budget` decides, from what `pending_logs` has found.

A large transaction is *split* over several versions if a live view that it does not change can go on
meanwhile. Every cursor in its log then stays before it. The shared mirrors apply its segments in order, and
record how far in `previewed_sequences`, so their readers are frozen as for a fan-out (see `fan_outs`). The
version that reaches the transaction's end moves the cursors, and omits the segments that have been applied.

Only this process knows that the applied segments have no gap. Its successor reads all of them again, which
is exact because they have only blind writes. A mirror for which that does not hold applies nothing early.
"""

import time
from collections import defaultdict
from collections.abc import Collection, Mapping

from crossfeed.cluster.coordinator.builds.phases import Definitions
from crossfeed.cluster.coordinator.builds.transitions import is_steady
from crossfeed.cluster.coordinator.steps.pending_logs import measure_segment, read_pending_logs
from crossfeed.cluster.coordinator.steps.scheduling import STEP_SIZE_PER_RANGE, Schedule, Scheduler
from crossfeed.cluster.coordinator.steps.segment_cache import SegmentCache
from crossfeed.cluster.coordinator.steps.version_budget import LogCursor, LogSpan, PendingLog, VersionBudget
from crossfeed.storage.group_record import Building, GroupRecord, Live
from crossfeed.storage.records import ViewRecord
from crossfeed.storage.segments import Segment

_MIN_SPLIT_SIZE_PER_RANGE = 4 << 20
"""A smaller transaction takes a few seconds at most, which is not worth making its readers stale."""


def _list_cursors(record: ViewRecord) -> list[LogCursor]:
    """Omit the shards that a repair reads from elsewhere."""
    causes = record.repair_causes
    return [
        LogCursor(c.shard_id, c.sequence) for c in record.cursors if not (causes and c.shard_id.key in causes)
    ]


def _find_previews(record: ViewRecord) -> dict[LogCursor, int]:
    """Return `previewed_sequences` by the cursor that each follows, or nothing during the first load."""
    previewed = record.previewed_sequences if record.version is not None else {}
    keys = _list_cursors(record) if previewed else ()
    return {key: previewed[key.shard_id.key] for key in keys if key.shard_id.key in previewed}


def _find_window_ends(logs: Mapping[LogCursor, PendingLog]) -> dict[LogCursor, int]:
    return {key: log.spans[-1].end_sequence for key, log in logs.items() if log.spans and not log.is_complete}


class LogLimiter:
    """Decides for one group. Call `limit_schedulers`, and then `record_schedules` with their schedules."""

    def __init__(self) -> None:
        self.budget = VersionBudget()
        self._definitions: Definitions = {}
        self._table_names: Mapping[str, Collection[str]] = {}
        self._split_cursors: set[tuple[int, LogCursor]] = set()  # With the build that has previewed the log.
        self._unsplittable_cursors: set[LogCursor] = set()
        self._previewed_cursors: set[LogCursor] = set()  # The current plan should apply more after each.

    def set_definitions(self, definitions: Definitions, table_names: Mapping[str, Collection[str]]) -> None:
        """`table_names` are those of all mirror sets, by source."""
        self._definitions, self._table_names = definitions, table_names

    def limit_schedulers(
        self,
        group: GroupRecord,
        schedulers: Mapping[int, Scheduler],
        held_sources: Mapping[int, Collection[str]],
        segments: SegmentCache,
        range_count: int,
        failure_count: int = 0,
    ) -> None:
        """`schedulers` and `held_sources` are by build."""
        previews = {build: _find_previews(item) for build, item in group.mirror_sets.items()}
        self._split_cursors &= {(build, key) for build, keys in previews.items() for key in keys}
        # The log after a fan-out's slices gets no limit, since a part of it would undo their later changes.
        builds = [b for b in schedulers if all((b, key) in self._split_cursors for key in previews[b])]
        readers: dict[LogCursor, list[int]] = defaultdict(list)
        for build in builds:
            for key in _list_cursors(group.mirror_sets[build]):
                if key.shard_id.source not in held_sources[build]:
                    readers[key].append(build)
        self._unsplittable_cursors &= readers.keys()
        starts = {
            key: LogCursor(key.shard_id, max(previews[build].get(key, key.sequence) for build in items))
            for key, items in readers.items()
        }
        logs = {
            starts[key]: schedulers[items[0]].captures[key.shard_id].log for key, items in readers.items()
        }
        pending = read_pending_logs(logs, self._table_names, segments)
        split_headers: dict[LogCursor, dict[int, Segment]] = {}
        if len(pending) > 1 and not all(isinstance(phase, Building) for phase in group.outputs.values()):
            min_size = min(_MIN_SPLIT_SIZE_PER_RANGE * range_count, 2 * STEP_SIZE_PER_RANGE)
            for key, start in starts.items():
                spans, has_begun = pending[start].spans, start != key
                if (
                    spans
                    and (has_begun or spans[0].size >= min_size)
                    and key not in self._unsplittable_cursors
                ):
                    sequences = range(start.sequence, spans[0].end_sequence)
                    headers = dict(segments.iterate_headers(logs[start], sequences))
                    if has_begun or self._is_split_useful(group, key, readers[key], headers.values()):
                        split_headers[key] = headers
                        pending[start] = self._split_span(key, pending[start], headers)
            ends = self.budget.choose_ends(pending, range_count, time.monotonic(), failure_count)
        else:
            ends = _find_window_ends(pending)
        end_sequences, preview_ends = {key: ends[start] for key, start in starts.items() if start in ends}, {}
        for key, headers in split_headers.items():
            end = end_sequences.get(key, -1)
            if end == starts[key].sequence or (end - 1 in headers and not headers[end - 1].position):
                end_sequences[key], preview_ends[key] = key.sequence, end
        self._previewed_cursors = {key for key, end in preview_ends.items() if end > starts[key].sequence}
        for build in builds:
            scheduler = schedulers[build]
            scheduler.end_sequences, scheduler.applied_sequences = end_sequences, previews[build]
            if preview_ends and self._can_preview(group.mirror_sets[build]):
                scheduler.preview_ends = preview_ends

    def record_schedules(self, group: GroupRecord, schedules: Mapping[int, Schedule]) -> None:
        """No schedule may have been sliced. A transaction ends in one version if no mirror could go on."""
        for build, schedule in schedules.items():
            previous = group.mirror_sets[build].previewed_sequences
            for key, sequence in _find_previews(schedule.record).items():
                if sequence != previous.get(key.shard_id.key):
                    self._split_cursors.add((build, key))
                    self._previewed_cursors.discard(key)
        self._unsplittable_cursors |= self._previewed_cursors
        self._previewed_cursors = set()

    def _can_preview(self, record: ViewRecord) -> bool:
        definition = self._definitions[record.build]
        has_key = all(mirror.table.primary_key for mirror in definition.plan.mirrors)
        return definition.is_shared_mirror and has_key and is_steady(record)

    def _is_split_useful(
        self, group: GroupRecord, cursor: LogCursor, builds: Collection[int], headers: Collection[Segment]
    ) -> bool:
        """Return whether a live view reads another log, and none of the tables that `headers` change.

        `builds` are those of the mirror sets at `cursor`.
        """
        source, names = cursor.shard_id.source, {name for header in headers for name in header.parts}
        changed_builds = {
            build
            for build in builds
            for mirror in self._definitions[build].plan.mirrors
            if mirror.table.source == source and mirror.table.name in names
        }
        return any(self._can_preview(group.mirror_sets[build]) for build in changed_builds) and any(
            changed_builds.isdisjoint(view.mirror_sets)
            and any(item.shard_id != cursor.shard_id for item in group.list_cursors(view))
            for build, phase in group.outputs.items()
            if isinstance(phase, Live) and (view := self._definitions[build])
        )

    def _split_span(self, cursor: LogCursor, log: PendingLog, headers: Mapping[int, Segment]) -> PendingLog:
        """Replace the first span by one for each of its `headers`, which are by sequence."""
        names = self._table_names[cursor.shard_id.source]
        spans = [
            LogSpan(sequence + 1, measure_segment(header, names)) for sequence, header in headers.items()
        ]
        return PendingLog([*spans, *log.spans[1:]], log.is_complete, is_split=True)
