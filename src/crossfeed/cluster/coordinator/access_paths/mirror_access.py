"""The statistics and the decisions of one mirror. See `access` for how it moves between paths."""

import logging
import time
from collections import Counter, deque
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from crossfeed.cluster.coordinator.access_paths.eviction import EvictionSchedule
from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.runtime.backoff import Backoff
from crossfeed.cluster.transport.messages import CaptureReport, MirrorActivity
from crossfeed.engine.relations.relation import Slice
from crossfeed.model.access import ACCESS_PATHS, AccessPath, AccessReport, LookupTotals
from crossfeed.planner.cost_model import CostModel, Observation
from crossfeed.storage.records import (
    MirrorSize,
    PartialMirror,
    ViewRecord,
    list_shards,
)

_WINDOW_SECONDS = 30.0
DECISION_INTERVAL = 1.0
RECURRING_DDL_CAUSE = "DDL kept invalidating the snapshots that lookups need"
EXPIRED_HISTORY_CAUSE = "a version took longer than the source keeps the history for its lookups"
SLICE_ROW_COUNT_PER_RANGE = 100_000
_PAGE_BACKOFF_DELAYS = (2.0, 600.0)
_MIN_LOOKUP_RETRY_DELAY, _MAX_LOOKUP_RETRY_DELAY = 1.0, 10.0
_logger = logging.getLogger(__name__)


class _Batch(NamedTuple):
    time: float
    kind: str
    lookups: LookupTotals
    lag_seconds: float


class _LookupOutage(NamedTuple):
    """Lookups have failed since `started_at`, and are next tried at `retry_at`. Times are monotonic.

    `writers` has each shard's `CaptureRecord.writer` at the last failure.
    """

    started_at: float
    retry_at: float
    cause: str
    writers: list[int]


class MirrorController:
    def __init__(self, model: CostModel, membership: Membership) -> None:
        self.model = model
        self._mirror = model.mirror
        self._shard_ids = list_shards(model.mirror)
        self._membership = membership
        self._batches: deque[_Batch] = deque()
        self._eviction = EvictionSchedule()
        self._filtered_table = replace(model.mirror.table, predicate=model.mirror.predicate)
        self._page_backoff = Backoff(*_PAGE_BACKOFF_DELAYS)
        self._page_requested_at: float | None = None
        self._held_at: float | None = None
        self._lookup_outage: _LookupOutage | None = None
        self._warnings: tuple[str, ...] = ()

    def request_history(self, record: ViewRecord) -> ViewRecord:
        """Set `needs_lookups` once a worker has needed one. DDL can make partial updates possible."""
        state = record.partial_mirrors.get(self._mirror.name)
        if state and not state.needs_lookups and self._filtered_table in self._membership.looked_up_tables:
            return self._store_state(record, replace(state, needs_lookups=True))
        return record

    def choose_page_tokens(self, record: ViewRecord) -> dict[int, bytes]:
        """Return the pages that the next version reads. After a failure, versions go without for a while."""
        if self._page_requested_at is not None:
            _logger.warning(
                "view %r pauses its scan of %s after a failed version", record.name, self._mirror.table.label
            )
            self._page_backoff.record_attempt(time.monotonic() - self._page_requested_at)
        is_ready = self._page_backoff.is_due() and self.has_history(record)
        self._page_requested_at = time.monotonic() if is_ready else None
        return record.partial_mirrors[self._mirror.name].page_tokens if is_ready else {}

    def has_history(self, record: ViewRecord) -> bool:
        starts = [self._membership.captures[shard_id].history_start for shard_id in self._shard_ids]
        pairs = zip(starts, record.get_lookup_positions(self._shard_ids), strict=True)
        return all(start is not None and start <= position.log_offset for start, position in pairs)

    def try_hold_source(self, failed: ViewRecord) -> bool:
        """Hold the source if the version `failed` may have failed for lack of its history."""
        if (
            self._held_at is None
            and self.model.estimate.profile.has_session_history
            and failed.get_access_path(self._mirror) != "mirror"
            and any(table.label == self._mirror.table.label for table in self._membership.looked_up_tables)
            and not self.has_history(failed)
        ):
            self._held_at = time.monotonic()
            return self.update_hold()
        return False

    def update_hold(self) -> bool:
        """Return whether the source is still held. After `max_log_delay` the view stops with the cause."""
        reports = (self._membership.captures[shard_id] for shard_id in self._shard_ids)
        if self._held_at is not None and all(map(_has_reached_history, reports)):
            self._held_at = None
        return (
            self._held_at is not None and time.monotonic() - self._held_at < self.model.config.max_log_delay
        )

    def try_postpone_lookups(self, failed: ViewRecord, attempted_at: float) -> bool:
        """Hold the source for a while if a lookup has failed since `attempted_at`, as on a locked table."""
        failed_at, cause = self._membership.lookup_failures.get(self._mirror.table.label, (0.0, ""))
        if not cause or failed_at < attempted_at or not self.has_history(failed):
            return False
        now = time.monotonic()
        # The other sources wait during each attempt, so they get a multiple of that time in between.
        delay = max(min(3 * (now - attempted_at), _MAX_LOOKUP_RETRY_DELAY), _MIN_LOOKUP_RETRY_DELAY)
        outage = self._lookup_outage
        started_at = outage.started_at if outage and attempted_at < outage.retry_at + _WINDOW_SECONDS else now
        self._lookup_outage = _LookupOutage(started_at, now + delay, cause, self._list_writers())
        return self.are_lookups_postponed()

    def are_lookups_postponed(self) -> bool:
        """A capture's takeover ends the delay. After `max_log_delay` the view stops with the cause."""
        if (outage := self._lookup_outage) is None or outage.writers != self._list_writers():
            return False
        return time.monotonic() < min(outage.retry_at, outage.started_at + self.model.config.max_log_delay)

    def has_expired_history(self, failed: ViewRecord) -> bool:
        """Return whether the history has passed the version `failed`, although the log is within it."""
        reports = (self._membership.captures[shard_id] for shard_id in self._shard_ids)
        return not self.has_history(failed) and all(map(_has_reached_history, reports))

    def widen_for_repair(self, record: ViewRecord, cause: str) -> ViewRecord:
        """Return `record` on the widest path that its log allows. A repair must fetch the missing rows."""
        path: AccessPath = "prefilter" if self._mirror.table.predicate else "mirror"
        peak_row_count = record.partial_mirrors[self._mirror.name].peak_row_count
        state = PartialMirror(path, self.model.estimate.needs_lookups(path), peak_row_count)
        reasons = record.path_reasons | {self._mirror.name: cause}
        return self._store_state(replace(record, path_reasons=reasons), state)

    def choose_evicted_slice(self, record: ViewRecord) -> Slice | None:
        budget = 0 if self.model.config.access == "prefilter" else self.model.config.max_mirror_bytes
        slice_row_count = SLICE_ROW_COUNT_PER_RANGE * self._membership.range_count
        return self._eviction.choose_slice(self._get_size(record), budget, slice_row_count)

    def add_activity(
        self, record: ViewRecord, activities: Sequence[MirrorActivity], is_scanning: bool
    ) -> ViewRecord:
        """Return `record` after one step."""
        name, size = self._mirror.name, self._get_size(record)
        kept_count = size.row_count - sum(item.deleted_count for item in activities)
        size = MirrorSize(
            kept_count + sum(item.inserted_count for item in activities),
            size.byte_count * kept_count // max(size.row_count, 1) + sum(a.inserted_size for a in activities),
        )
        record = replace(record, mirror_sizes=record.mirror_sizes | {name: size})
        if record.version is None:
            return record
        lookups = sum((item.lookups for item in activities if item.lookups), LookupTotals())
        if lookups.key_count:
            self._lookup_outage = None
        kind = "scan" if is_scanning else "lookup" if lookups.key_count else "local"
        self._batches.append(_Batch(time.monotonic(), kind, lookups, self._get_source_lag()))
        if not (state := record.partial_mirrors.get(name)):
            return record
        state = replace(state, spent_cost=state.spent_cost + self.model.compute_cost(lookups))
        if is_scanning:
            self._page_requested_at = None
            self._page_backoff.reset()
            self._membership.looked_up_tables.discard(self._filtered_table)
            tokens = {shard: token for item in activities for shard, token in item.next_page_tokens.items()}
            state = replace(state, page_tokens=tokens) if tokens else self._take_next_path(state)
        return self._store_state(record, state)

    def update_path(self, record: ViewRecord, backlog_seconds: float) -> ViewRecord:
        """Begin, abandon or complete a move of a published build's mirror."""
        name, size = self._mirror.name, self._get_size(record)
        state = record.partial_mirrors.get(name) or PartialMirror("mirror", False)
        batches = self._list_recent_batches()
        is_catching_up = not batches or self._get_source_lag() < batches[0].lag_seconds - DECISION_INTERVAL
        has_full_window = bool(batches) and time.monotonic() - batches[0].time > _WINDOW_SECONDS / 2
        choice = self.model.choose_next_path(
            Observation(
                state.path,
                *size,
                state.peak_row_count,
                state.spent_cost,
                sum((batch.lookups for batch in batches), LookupTotals()),
                _WINDOW_SECONDS,
                self._get_source_lag() if has_full_window and not is_catching_up else 0.0,
                backlog_seconds,
                bool(state.page_tokens),
            )
        )
        next_path = choice.path if choice else None
        if next_path != state.next_path:
            is_wider = next_path in ACCESS_PATHS[: ACCESS_PATHS.index(state.path)]
            state = replace(
                state,
                needs_lookups=is_wider or self.model.estimate.needs_lookups(next_path or state.path),
                next_path=next_path,
                page_tokens=dict.fromkeys(range(self._mirror.shard_count), b"") if is_wider else {},
                peak_row_count=max(state.peak_row_count, size.row_count),
            )
            if choice:
                _logger.info(
                    "view %r moves %s to the %s path: %s",
                    record.name,
                    self._mirror.table.label,
                    choice.path,
                    choice.reason,
                )
            reason = choice.reason if choice else "a move to another path was abandoned"
            record = replace(record, path_reasons=record.path_reasons | {name: reason})
        elif next_path and not state.page_tokens and (not state.needs_lookups or self.has_history(record)):
            state = self._take_next_path(state)
        return self._store_state(record, state)

    def create_report(self, record: ViewRecord) -> AccessReport:
        batches, state = self._list_recent_batches(), record.partial_mirrors.get(self._mirror.name)
        counts, lookups = Counter(b.kind for b in batches), sum((b.lookups for b in batches), LookupTotals())
        reason = record.path_reasons.get(self._mirror.name, self.model.estimate.reason)
        return AccessReport(
            self._mirror.table.label,
            record.get_access_path(self._mirror),
            f"moving to the {state.next_path} path: {reason}" if state and state.next_path else reason,
            *self._get_size(record),
            _WINDOW_SECONDS,
            dict(counts),
            lookups,
            self.model.estimate_lookup_size(lookups.key_count, counts["lookup"]),
            self._update_warnings(record),
        )

    def _update_warnings(self, record: ViewRecord) -> tuple[str, ...]:
        """Return the current warnings, and log the new ones."""
        warnings, state = [], record.partial_mirrors.get(self._mirror.name)
        budget, path = self.model.config.max_mirror_bytes, record.get_access_path(self._mirror)
        needed_size = self._eviction.needed_size if state else self._get_size(record).byte_count
        is_settled = record.version is not None and not (state and state.next_path)
        if is_settled and budget is not None and needed_size > budget:
            warnings.append(f"it exceeds max_mirror_bytes, because {self.model.explain_excess_size(path)}")
        if self.update_hold():
            warnings.append(
                "its source's changes need lookups, and wait until the log reaches a held snapshot"
            )
        if self._lookup_outage and time.monotonic() < self._lookup_outage.retry_at + _WINDOW_SECONDS:
            warnings.append(f"its source's changes wait for a lookup: {self._lookup_outage.cause}")
        for warning in set(warnings).difference(self._warnings):
            _logger.warning("view %r, mirror of %s: %s", record.name, self._mirror.table.label, warning)
        self._warnings = tuple(warnings)
        return self._warnings

    def _take_next_path(self, state: PartialMirror) -> PartialMirror:
        assert state.next_path is not None
        return PartialMirror(
            state.next_path, self.model.estimate.needs_lookups(state.next_path), state.peak_row_count
        )

    def _store_state(self, record: ViewRecord, state: PartialMirror) -> ViewRecord:
        states = record.partial_mirrors | {self._mirror.name: state}
        return replace(
            record, partial_mirrors={n: s for n, s in states.items() if s.path != "mirror" or s.next_path}
        )

    def _get_size(self, record: ViewRecord) -> MirrorSize:
        return record.mirror_sizes.get(self._mirror.name, MirrorSize())

    def _list_writers(self) -> list[int]:
        return [self._membership.captures[shard_id].record.writer for shard_id in self._shard_ids]

    def _get_source_lag(self) -> float:
        complete_at = min(self._membership.captures[key].record.complete_at for key in self._shard_ids)
        return self._membership.get_time() - complete_at

    def _list_recent_batches(self) -> Sequence[_Batch]:
        while self._batches and self._batches[0].time < time.monotonic() - _WINDOW_SECONDS:
            self._batches.popleft()
        return self._batches


def _has_reached_history(report: CaptureReport) -> bool:
    start, checkpoint = report.history_start, report.record.checkpoint
    return start is not None and checkpoint is not None and start <= checkpoint.position.log_offset
