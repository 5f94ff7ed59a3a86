"""Applies the cost model to one build: what each step looks up, evicts and scans.

A mirror moves between paths without stopping the view, and each version on the way is exact:

- To a narrower path, once capture holds the history that lookups need. Eviction then shrinks it.
- To a wider path, by one page of its table per version, read as of that version's position. Lookups go on
  meanwhile, and nothing is evicted. The view does not need the pages, so it goes on if they fail.
"""

import asyncio
import logging
import time
from collections import Counter, deque
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from crossfeed.cluster.backoff import Backoff
from crossfeed.cluster.catalog import find_reconfigured_mirrors
from crossfeed.cluster.coordinator.membership import Membership
from crossfeed.cluster.messages import LookupTarget, MirrorActivity, StepDone
from crossfeed.cluster.source_catalog import SourceCatalog
from crossfeed.config.pipeline import Config
from crossfeed.engine.partial_mirror import PartialAccess
from crossfeed.engine.relation import Slice
from crossfeed.model.access import ACCESS_PATHS, AccessReport, LookupTotals
from crossfeed.model.errors import CrossfeedError
from crossfeed.model.plan import Mirror
from crossfeed.planner.cost_model import CostModel, Observation, can_shrink_mirrors
from crossfeed.storage.records import (
    CaptureRecord,
    MirrorSize,
    PartialMirror,
    ShardId,
    ViewDefinition,
    ViewRecord,
    list_shards,
)

_WINDOW_SECONDS = 30.0
_DECISION_INTERVAL = 1.0
_ESTIMATE_REFRESH_INTERVAL = 600.0
_SLICE_ROW_COUNT_PER_RANGE = 100_000
_DEFAULT_CACHE_SIZE = 64 << 20
_EVICTION_BUDGET_SHARE = 0.9
_PAGE_BACKOFF_DELAYS = (2.0, 600.0)
_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class StepAccess:
    """What one step does with each partial mirror, by its name."""

    accesses: dict[str, PartialAccess]
    targets: dict[str, LookupTarget]


class _Batch(NamedTuple):
    time: float
    kind: str
    lookups: LookupTotals
    lag_seconds: float


class _EvictionClock:
    """Visits a mirror's slices in turn while it is too large."""

    def __init__(self) -> None:
        self._hand = Slice(0, 1)
        self._visited_count = 0
        self._needed_size = 0

    def choose_slice(
        self, size: MirrorSize, limit: float, growth: float, slice_row_count: int
    ) -> Slice | None:
        """If a whole turn has not reached `limit`, wait until the needed rows have grown by `growth`."""
        if self._visited_count >= self._hand.total:
            self._needed_size = size.byte_count
        self._needed_size = min(self._needed_size, size.byte_count)
        if size.byte_count <= max(limit, growth * self._needed_size):
            self._visited_count = 0
            return None
        total = self._hand.total if self._visited_count else size.row_count // slice_row_count + 1
        self._hand = Slice((self._hand.number + 1) % total, total)
        self._visited_count += 1
        return self._hand


class _MirrorController:
    def __init__(self, model: CostModel, membership: Membership) -> None:
        self.model = model
        self._mirror = model.mirror
        self._shard_ids = list_shards(model.mirror)
        self._membership = membership
        self._batches: deque[_Batch] = deque()
        self._clock = _EvictionClock()
        self._filtered_table = replace(model.mirror.table, predicate=model.mirror.predicate)
        self._page_backoff = Backoff(*_PAGE_BACKOFF_DELAYS)
        self._page_requested_at: float | None = None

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

    def choose_evicted_slice(self, record: ViewRecord) -> Slice | None:
        budget = 0 if self.model.config.access == "prefilter" else self.model.config.max_mirror_bytes
        limit, growth = (
            (_DEFAULT_CACHE_SIZE, 2.0) if budget is None else (_EVICTION_BUDGET_SHARE * budget, 1.05)
        )
        slice_row_count = _SLICE_ROW_COUNT_PER_RANGE * self._membership.range_count
        return self._clock.choose_slice(self._get_size(record), limit, growth, slice_row_count)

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
        is_catching_up = not batches or self._get_source_lag() < batches[0].lag_seconds - _DECISION_INTERVAL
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
        )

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

    def _get_source_lag(self) -> float:
        return time.time() - min(self._membership.captures[key].record.complete_at for key in self._shard_ids)

    def _list_recent_batches(self) -> Sequence[_Batch]:
        while self._batches and self._batches[0].time < time.monotonic() - _WINDOW_SECONDS:
            self._batches.popleft()
        return self._batches


class AccessController:
    """Decisions are stored in the view's record. Statistics start again with each coordinator."""

    def __init__(self, definition: ViewDefinition, membership: Membership, config: Config) -> None:
        self._definition = definition
        self._membership = membership
        self._controllers = {
            mirror.name: _MirrorController(
                CostModel(mirror, definition.get_estimate(mirror), source), membership
            )
            for mirror in definition.plan.mirrors
            if (source := config.sources.get(mirror.table.source))
        }
        self._decided_at = 0.0
        self.reports: tuple[AccessReport, ...] = ()

    async def follow_config(self, get_config: Callable[[], Config], pipeline_id: str) -> None:
        """Adopt new settings. Where they may move a mirror, also keep its table's estimate current."""
        while True:
            config, deadline = get_config(), time.monotonic() + _ESTIMATE_REFRESH_INTERVAL
            reconfigured = find_reconfigured_mirrors(config, self._definition)
            for name, controller in self._controllers.items():
                mirror, estimate = controller.model.mirror, controller.model.estimate
                if not (source := config.sources.get(mirror.table.source)):
                    continue
                if mirror not in reconfigured and (can_shrink_mirrors(source) or estimate.path == "lookup"):
                    with suppress(CrossfeedError):
                        sources, references = (
                            SourceCatalog(config, pipeline_id),
                            self._definition.table_references,
                        )
                        current = await asyncio.to_thread(sources.estimate_table, mirror, references[name])
                        estimate = replace(estimate, row_count=current.row_count, profile=current.profile)
                controller.model = CostModel(mirror, estimate, source)
            while config is get_config() and time.monotonic() < deadline:
                await asyncio.sleep(_DECISION_INTERVAL)

    def update_paths(self, record: ViewRecord, captures: Mapping[ShardId, CaptureRecord]) -> ViewRecord:
        """Return the record from which the next version starts."""
        if time.monotonic() - self._decided_at >= _DECISION_INTERVAL:
            self._decided_at = time.monotonic()
            for controller in self._controllers.values():
                record = controller.request_history(record)
            if record.version is not None and not record.repair_causes:
                backlog = max(captures[c.shard_id].complete_at - c.complete_at for c in record.cursors)
                for controller in self._controllers.values():
                    record = controller.update_path(record, backlog)
            self.reports = tuple(
                controller.create_report(record) for controller in self._controllers.values()
            )
        if record.version is not None:
            return replace(record, lookup_positions={})
        positions = dict(record.lookup_positions)
        for mirror in filter(record.needs_lookups, self._definition.plan.mirrors):
            for shard_id in list_shards(mirror):
                # A report may be older than the last lookups, after a change of coordinator.
                if checkpoint := captures[shard_id].checkpoint:
                    candidates = (checkpoint.position, positions.get(shard_id.key, checkpoint.position))
                    positions[shard_id.key] = max(candidates, key=lambda position: position.log_offset)
        return replace(record, lookup_positions=positions)

    def has_history(self, record: ViewRecord) -> bool:
        mirrors = filter(record.needs_lookups, self._definition.plan.mirrors)
        return all(self._controllers[mirror.name].has_history(record) for mirror in mirrors)

    def plan_steps(
        self, base: ViewRecord, record: ViewRecord, step_count: int, is_netted: bool = False
    ) -> list[StepAccess]:
        """Plan the `step_count` steps from `base` to `record`, and any that the partial mirrors add."""
        mirrors = [m for m in self._definition.plan.mirrors if record.get_access_path(m) != "mirror"]
        gaps = {
            mirror.name: tuple(key.shard for key in list_shards(mirror) if key.key in base.repair_causes)
            for mirror in mirrors
            if record.get_access_path(mirror) == "lookup"
        }
        # Only a version of one step is exact wherever a row may be evicted or a page is read.
        is_steady = base.version is not None and not base.repair_causes and step_count <= 1
        tokens, evicted = {}, {}
        for name in (mirror.name for mirror in mirrors if is_steady):
            if record.partial_mirrors[name].page_tokens:
                tokens[name] = self._controllers[name].choose_page_tokens(record)
            else:
                evicted[name] = self._controllers[name].choose_evicted_slice(record)
        targets = {mirror.name: self._create_target(mirror, record, tokens) for mirror in mirrors}

        def plan_step(is_first: bool, refetched: Slice | None) -> StepAccess:
            accesses = {
                mirror.name: PartialAccess(
                    is_keyed=mirror.name in gaps,
                    is_filtered=record.partial_mirrors[mirror.name].next_path != "mirror",
                    is_cached=self._controllers[mirror.name].model.config.access != "prefilter",
                    evicted=evicted.get(mirror.name),
                    cleared_shards=gaps.get(mirror.name, ()) if is_first else (),
                    refetched=refetched if gaps.get(mirror.name) else None,
                    refetched_shards=gaps.get(mirror.name, ()),
                )
                for mirror in mirrors
            }
            return StepAccess(accesses, targets)

        step_count = step_count or any([*gaps.values(), *tokens.values(), *evicted.values()])
        steps = [plan_step(index == 0, None) for index in range(step_count)]
        if any(gaps.values()):
            row_count = max((size.row_count for size in record.mirror_sizes.values()), default=0)
            total = row_count // (_SLICE_ROW_COUNT_PER_RANGE * self._membership.range_count) + 1
            if total == 1 or is_netted:  # Between two steps rows are padded, which can fail an expression.
                steps[0] = plan_step(True, Slice(0, 1))
            else:
                steps += [plan_step(False, Slice(number, total)) for number in range(total)]
        return steps

    def add_results(self, record: ViewRecord, step: StepAccess, results: Sequence[StepDone]) -> ViewRecord:
        """Return `record` with the effect of one step on the mirrors' sizes, costs and scans."""
        for name, controller in self._controllers.items():
            activities = [result.mirrors[name] for result in results if name in result.mirrors]
            record = controller.add_activity(
                record, activities, name in step.targets and bool(step.targets[name].page_tokens)
            )
        return record

    def _create_target(
        self, mirror: Mirror, record: ViewRecord, tokens: Mapping[str, dict[int, bytes]]
    ) -> LookupTarget:
        predicate = () if record.partial_mirrors[mirror.name].next_path == "mirror" else mirror.predicate
        positions = record.get_lookup_positions(list_shards(mirror))
        return LookupTarget(
            replace(mirror.table, predicate=predicate), positions, tokens.get(mirror.name, {})
        )


def abandon_moves(record: ViewRecord) -> ViewRecord:
    """Return `record` for a repair, which removes the rows that a scan has added so far."""
    states = {
        n: replace(s, next_path=None, page_tokens={})
        for n, s in record.partial_mirrors.items()
        if s.path != "mirror"
    }
    return replace(record, partial_mirrors=states)
