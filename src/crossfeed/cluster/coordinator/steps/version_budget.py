"""How much of each log a version reads, so that a backlog does not delay the other sources.

Nothing here reads a clock or a store. A byte's cost depends on the views, so it is measured:

- A source may always read 1.5 times its usual traffic, so a slow store or a slow view creates no backlog.
- Beyond that it has a *share*, which starts small and is scaled until a version takes `_TARGET_SECONDS`.
  Its shards get equal parts of that over time.
- After a long version, the other logs get one without the shares. A change then waits for one long version
  instead of two.
- If a backlog's versions have a high fixed cost, smaller ones would only drain it more slowly. The target is
  then the multiple of that cost with which the backlog ends by its deadline. After that the target keeps
  rising, so every backlog drains that unlimited versions would drain.
- If even a version of one or two spans is far over the target, no share can meet it. The share then only
  grows, and has the whole rest of a backlog that would otherwise miss its deadline.
"""

import heapq
import statistics
from collections import Counter, defaultdict, deque
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from crossfeed.storage.records import ShardId

_TARGET_SECONDS = 2.5
_FIRST_SHARE_PER_RANGE, _MAX_FIRST_SHARE = 256 << 10, 4 << 20
_MIN_SHARE_FACTOR, _MAX_SHARE_GROWTH = 1 / 16, 4
_GROWTH_VERSION_COUNT = 3
_FEW_SPAN_COUNT, _UNREACHABLE_SECONDS = 2, 3.5
_SAMPLE_COUNT, _MIN_SAMPLE_RATIO = 4, 2
_RATE_MARGIN = 1.5
_HALF_LIFE_SECONDS = 20.0
"""Of the measurements of a source's traffic, and of a share that is no longer used."""
_MIN_COST_FACTOR, _MAX_COST_FACTOR = 1.5, 5
_DEADLINE_SECONDS = 45.0
"""From the start of a backlog. The rest of the promised 60 s is for capture, the last version and readers."""
_SPLIT_DEADLINE_SECONDS = 25.0
"""Capture has already needed time to read a whole large transaction."""
_TARGET_PER_OVERDUE_SECOND = 0.03
_MIN_LONG_SECONDS, _LONG_FACTOR = 1.0, 3


class LogCursor(NamedTuple):
    """Where one or more of a group's mirror sets are in the log of a shard."""

    shard_id: ShardId
    sequence: int


class LogSpan(NamedTuple):
    """The segments up to the next checkpoint, which is before `end_sequence`. They have `size` bytes."""

    end_sequence: int
    size: int


class PendingLog(NamedTuple):
    """The `spans` after a cursor. Unless `is_complete`, the log has further ones.

    If it `is_split`, the first spans are the segments of one large transaction.
    """

    spans: Sequence[LogSpan]
    is_complete: bool = True
    is_split: bool = False


@dataclass
class _SourceBudget:
    """What has been measured of one source.

    Attributes:
        rate: The usual bytes per second, from the versions that have read all of the source's logs.
        share_factor: The share at `measured_at`, as a multiple of the first one.
        deadline: Set while the source has a backlog.
        samples: The size and the seconds of the latest versions with a share, the last at `sampled_at`.
        slope: The seconds per byte, from the latest samples whose sizes differed enough. 0 if unknown.
        has_few_spans: The latest of `samples` could hardly have been smaller.
        is_target_unreachable: Every version since one with few spans has been far over the target.
    """

    rate: float = 0.0
    share_factor: float = 1.0
    measured_at: float = 0.0
    deadline: float | None = None
    sampled_at: float = 0.0
    samples: deque[tuple[int, float]] = field(default_factory=lambda: deque(maxlen=_SAMPLE_COUNT))
    slope: float = 0.0
    has_few_spans: bool = False
    is_target_unreachable: bool = False

    def get_share_factor(self, now: float) -> float:
        """The next backlog may have other tables and operations, so the share returns to the first one."""
        return float(self.share_factor ** (0.5 ** (max(now - self.measured_at, 0.0) / _HALF_LIFE_SECONDS)))

    def add_sample(self, size: int, seconds: float, now: float) -> None:
        self.samples.append((size, seconds))
        self.measured_at = self.sampled_at = now
        (min_size, min_seconds), (max_size, max_seconds) = min(self.samples), max(self.samples)
        if max_size >= _MIN_SAMPLE_RATIO * min_size:
            self.slope = max(max_seconds - min_seconds, 0.0) / (max_size - min_size)

    def estimate_fixed_seconds(self) -> float:
        """It can rise within a backlog, as when every version computes whole window partitions again."""
        return max(0.0, statistics.median_low(seconds - self.slope * size for size, seconds in self.samples))

    def get_target_seconds(self, unread_size: int, usual_seconds: float, now: float) -> float:
        """`usual_seconds` is the duration of a version without the backlog."""
        fixed_seconds = self.estimate_fixed_seconds()
        # The share may need some versions to grow.
        remaining_seconds = (self.deadline or now) - now - _GROWTH_VERSION_COUNT * fixed_seconds
        spare_seconds = remaining_seconds - self.slope * unread_size
        factor = remaining_seconds / spare_seconds if spare_seconds > 0 else _MAX_COST_FACTOR
        return max(
            _TARGET_SECONDS,
            min(max(factor, _MIN_COST_FACTOR), _MAX_COST_FACTOR) * fixed_seconds,
            _MAX_COST_FACTOR * usual_seconds,
            -remaining_seconds * _TARGET_PER_OVERDUE_SECOND,
        )

    def adjust_share(self, read_factor: float, seconds: float, target_seconds: float) -> None:
        """A version has read `read_factor` times the first share of the backlog, in `seconds`."""
        if (fixed_seconds := self.estimate_fixed_seconds()) < seconds / 2:  # Noise could explain that much.
            target_seconds = min(target_seconds, max(_TARGET_SECONDS, _MIN_COST_FACTOR * seconds))
        if seconds < target_seconds:
            variable_seconds = max(seconds - fixed_seconds, seconds / _MAX_SHARE_GROWTH)
            scale = min(1 + (target_seconds - seconds) / variable_seconds, _MAX_SHARE_GROWTH)
            if not self.slope:  # The next sample must have at least twice the size.
                scale = max(min(target_seconds / seconds, _MAX_SHARE_GROWTH), _MIN_SAMPLE_RATIO + 0.5)
            self.share_factor = max(self.share_factor, read_factor * scale)
        else:
            factor = min(self.share_factor, read_factor * target_seconds / seconds)
            self.share_factor = max(factor, _MIN_SHARE_FACTOR)


def _get_first_share(range_count: int) -> int:
    return min(_FIRST_SHARE_PER_RANGE * range_count, _MAX_FIRST_SHARE)


@dataclass(frozen=True)
class _Choice:
    """A version reads `sizes` of the `pending_sizes` bytes. It has no share of the `deferred_sources`."""

    chosen_at: float
    first_share: int
    sizes: Counter[ShardId]
    pending_sizes: Counter[str]
    span_counts: Counter[str]
    unfinished_shards: frozenset[ShardId]
    deferred_sources: frozenset[str]


def _update_share(
    source: _SourceBudget, choice: _Choice, name: str, size: int, seconds: float, usual_seconds: float
) -> None:
    """The version of `choice` has read `size` bytes of the backlog of the source `name`, in `seconds`."""
    unread_size, now = choice.pending_sizes[name] - size, choice.chosen_at + seconds
    previous_seconds = source.samples[-1][1] if source.samples else 0.0
    source.add_sample(size, seconds, now)
    had_few_spans, source.has_few_spans = source.has_few_spans, choice.span_counts[name] <= _FEW_SPAN_COUNT
    # One slow version may be due to noise, so the previous one must confirm it.
    source.is_target_unreachable |= source.has_few_spans and previous_seconds > _TARGET_SECONDS / 2
    source.is_target_unreachable |= had_few_spans and previous_seconds > _UNREACHABLE_SECONDS
    source.is_target_unreachable &= seconds > _UNREACHABLE_SECONDS
    read_factor, previous_factor = size / choice.first_share, source.share_factor
    source.adjust_share(read_factor, seconds, source.get_target_seconds(unread_size, usual_seconds, now))
    if source.is_target_unreachable:
        is_late = now + seconds * (1 + unread_size / size) > (source.deadline or now)
        min_factor = 2 * unread_size / choice.first_share if is_late else previous_factor
        source.share_factor = max(source.share_factor, min_factor)


class VersionBudget:
    """Decides for one group. Times are on the caller's monotonic clock."""

    def __init__(self) -> None:
        self._sources: dict[str, _SourceBudget] = defaultdict(_SourceBudget)
        self._backlog_sizes: dict[ShardId, int] = {}  # What has been read since the shard was last current.
        self._unfinished_cursors: set[LogCursor] = set()
        self._choice: _Choice | None = None
        self._ends: dict[LogCursor, int] = {}
        self._last_chosen_at: float | None = None
        self._usual_durations: deque[float] = deque(maxlen=_SAMPLE_COUNT)  # Of versions without a share.
        self._was_long = False

    def choose_ends(
        self, logs: Mapping[LogCursor, PendingLog], range_count: int, now: float, failure_count: int = 0
    ) -> dict[LogCursor, int]:
        """Return the sequence at which the next version ends, for each log that it does not finish.

        Each of the version's `failure_count` failed attempts halves the shares.
        """
        has_waiting_log = any(log.spans for key, log in logs.items() if key not in self._unfinished_cursors)
        deferred_sources = frozenset(
            key.source for key in self._backlog_sizes if self._was_long and has_waiting_log
        )
        logs_by_source: dict[str, dict[LogCursor, PendingLog]] = defaultdict(dict)
        for cursor, log in logs.items():
            logs_by_source[cursor.shard_id.source][cursor] = log
        ends, sizes, pending_sizes = dict[LogCursor, int](), Counter[ShardId](), Counter[str]()
        first_share, span_counts = _get_first_share(range_count), Counter[str]()
        for name, source_logs in logs_by_source.items():
            source, is_deferred = self._sources[name], name in deferred_sources
            source.share_factor, source.measured_at = source.get_share_factor(now), now
            share = source.share_factor * first_share * 0.5**failure_count
            if source.deadline is None and any(log.is_split for log in source_logs.values()):
                source.deadline = now + _SPLIT_DEADLINE_SECONDS
            usual_size = _RATE_MARGIN * source.rate * self._get_interval(now)
            size_limit = max(usual_size, _MIN_SHARE_FACTOR * first_share, 0 if is_deferred else share)
            for cursor, count in self._count_spans(source_logs, size_limit, is_deferred).items():
                spans, is_complete, _ = source_logs[cursor]
                sizes[cursor.shard_id] += sum(span.size for span in spans[:count])
                span_counts[name] += count
                pending_sizes[name] += sum(span.size for span in spans)
                if count < len(spans) or not is_complete:
                    ends[cursor] = spans[count - 1].end_sequence if count else cursor.sequence
        unfinished_shards = frozenset(cursor.shard_id for cursor in ends)
        self._choice = _Choice(
            now, first_share, sizes, pending_sizes, span_counts, unfinished_shards, deferred_sources
        )
        self._ends = ends
        return ends

    def record_version(self, seconds: float) -> None:
        """The steps of the version that was chosen last have taken `seconds`, or 0 if it has had none."""
        if (choice := self._choice) is None:
            return
        interval, sizes = self._get_interval(choice.chosen_at), Counter[str]()
        for shard_id, size in choice.sizes.items():
            sizes[shard_id.source] += size
        usual_seconds = min(self._usual_durations, default=0.0)
        unfinished_sources = {shard_id.source for shard_id in choice.unfinished_shards}
        for name, source in self._sources.items():
            size = sizes[name]
            if name in unfinished_sources:
                source.deadline = source.deadline or choice.chosen_at + _DEADLINE_SECONDS
                if size and seconds and name not in choice.deferred_sources:
                    _update_share(source, choice, name, size, seconds, usual_seconds)
                continue
            if source.deadline is None and interval:
                # One large transaction is no usual traffic.
                size = min(size, round(2 * source.rate * interval) + choice.first_share)
                source.rate += (size / interval - source.rate) * (1 - 0.5 ** (interval / _HALF_LIFE_SECONDS))
            source.deadline = None
            if choice.chosen_at - source.sampled_at > _HALF_LIFE_SECONDS:
                source.samples.clear()
                source.slope, source.is_target_unreachable = 0.0, False
        has_share = bool(unfinished_sources - choice.deferred_sources)
        self._was_long = has_share and seconds > max(_MIN_LONG_SECONDS, _LONG_FACTOR * usual_seconds)
        if seconds and not has_share:
            self._usual_durations.append(seconds)
        self._backlog_sizes = {
            key: self._backlog_sizes.get(key, 0) + choice.sizes[key] for key in choice.unfinished_shards
        }
        self._unfinished_cursors = {LogCursor(cursor.shard_id, end) for cursor, end in self._ends.items()}
        self._choice, self._last_chosen_at = None, choice.chosen_at

    def _get_interval(self, now: float) -> float:
        return 0.0 if self._last_chosen_at is None else now - self._last_chosen_at

    def _count_spans(
        self, logs: Mapping[LogCursor, PendingLog], size_limit: float, is_deferred: bool
    ) -> dict[LogCursor, int]:
        """Take spans from the log that has had the fewest bytes, for as long as they fit in `size_limit`.

        Unless `is_deferred`, that log gets its first span even if it is larger.
        """
        counts, total_size = dict.fromkeys(logs, 0), 0
        queue = sorted(
            (self._backlog_sizes.get(key.shard_id, 0), key) for key, log in logs.items() if log.spans
        )
        may_exceed = not is_deferred
        while queue:
            read_size, cursor = heapq.heappop(queue)
            spans, count = logs[cursor].spans, counts[cursor]
            if total_size + spans[count].size > size_limit:
                if may_exceed and not count:
                    counts[cursor], may_exceed = 1, False
                continue
            counts[cursor], total_size = count + 1, total_size + spans[count].size
            if count + 1 < len(spans):
                heapq.heappush(queue, (read_size + spans[count].size, cursor))
        return counts
