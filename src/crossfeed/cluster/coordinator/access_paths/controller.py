"""Applies the cost model to one build: what each step looks up, evicts and scans.

A mirror moves between paths without stopping the view, and each version on the way is exact:

- To a narrower path, once capture holds the history that lookups need. Eviction then shrinks it.
- To a wider path, by one page of its table per version, read as of that version's position. Lookups go on
  meanwhile, and nothing is evicted. The view does not need the pages, so it goes on if they fail.

A history that capture holds starts anew with each session, and a late log reaches that start only after its
delay. Until then a source whose changes need lookups is *held*: the view advances in its other sources.
So is a source whose lookups fail, between two attempts. A mirror whose versions keep taking longer than the
history lasts is widened by a repair, which needs no history.
"""

import asyncio
import functools
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass

from msgspec.structs import replace

from crossfeed.catalog.digests import find_reconfigured_mirrors
from crossfeed.catalog.source_catalog import SourceCatalog
from crossfeed.cluster.coordinator.access_paths.mirror_access import (
    DECISION_INTERVAL,
    EXPIRED_HISTORY_CAUSE,
    SLICE_ROW_COUNT_PER_RANGE,
    MirrorController,
)
from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.transport.messages import LookupTarget, StepDone
from crossfeed.config.pipeline import Config
from crossfeed.engine.mirrors.partial_mirror import PartialAccess
from crossfeed.engine.relations.relation import Slice
from crossfeed.model.access import AccessReport
from crossfeed.model.errors import CrossfeedError
from crossfeed.model.plan import Mirror
from crossfeed.planner.cost_model import CostModel, can_shrink_mirrors
from crossfeed.storage.records import (
    CaptureRecord,
    ShardId,
    ViewDefinition,
    ViewRecord,
    list_shards,
)

_ESTIMATE_REFRESH_INTERVAL = 600.0
_ESTIMATE_BUDGET_SHARE = 0.2


@functools.cache
def _get_estimate_executor(source_name: str) -> ThreadPoolExecutor:
    """Estimates that wait for a source's budget must not occupy the threads that commit versions."""
    return ThreadPoolExecutor(1, f"estimates of {source_name}")


@dataclass(frozen=True)
class StepAccess:
    """What one step does with each partial mirror, by its name."""

    accesses: dict[str, PartialAccess]
    targets: dict[str, LookupTarget]


class AccessController:
    """Decisions are stored in the view's record. Statistics start again with each coordinator."""

    def __init__(self, definition: ViewDefinition, membership: Membership, config: Config) -> None:
        self._definition = definition
        self._membership = membership
        self._controllers = {
            mirror.name: MirrorController(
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
                        sources = SourceCatalog(config, pipeline_id, budget_share=_ESTIMATE_BUDGET_SHARE)
                        arguments = (sources.estimate_table, mirror, self._definition.table_references[name])
                        executor = _get_estimate_executor(mirror.table.source)
                        current = await asyncio.wrap_future(executor.submit(*arguments))
                        estimate = replace(estimate, row_count=current.row_count, profile=current.profile)
                controller.model = CostModel(mirror, estimate, source)
            while self._has_same_sources(config, get_config()) and time.monotonic() < deadline:
                await asyncio.sleep(DECISION_INTERVAL)

    def _has_same_sources(self, config: Config, other: Config) -> bool:
        names = (mirror.table.source for mirror in self._definition.plan.mirrors)
        return config is other or all(config.sources.get(name) == other.sources.get(name) for name in names)

    def update_paths(self, record: ViewRecord, captures: Mapping[ShardId, CaptureRecord]) -> ViewRecord:
        """Return the record from which the next version starts."""
        if time.monotonic() - self._decided_at >= DECISION_INTERVAL:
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

    def try_hold_sources(self, failed: ViewRecord) -> bool:
        """Handle a failure of the version `failed`. Return whether the next one will read fewer sources."""
        mirrors = filter(failed.needs_lookups, self._definition.plan.mirrors)
        return failed.version is not None and any(
            self._controllers[mirror.name].try_hold_source(failed) for mirror in mirrors
        )

    def list_held_sources(self) -> set[str]:
        held = (
            item for item in self._controllers.values() if item.update_hold() or item.are_lookups_postponed()
        )
        return {item.model.mirror.table.source for item in held}

    def try_postpone_lookups(self, failed: ViewRecord, attempted_at: float) -> bool:
        """Like `try_hold_sources`, for a lookup that has failed although its history exists."""
        mirrors, held = self._definition.plan.mirrors, self.list_held_sources()
        if failed.version is None or len({mirror.table.source for mirror in mirrors} - held) < 2:
            return False
        return any(
            self._controllers[mirror.name].try_postpone_lookups(failed, attempted_at)
            for mirror in filter(failed.needs_lookups, mirrors)
            if mirror.table.source not in held
        )

    def list_expired_mirrors(self, failed: ViewRecord, attempted_at: float = 0.0) -> list[Mirror]:
        """Return the mirrors whose history has passed `failed`, unless by DDL since `attempted_at`."""
        mirrors = filter(failed.needs_lookups, self._definition.plan.mirrors)
        return [
            mirror
            for mirror in mirrors
            if self._controllers[mirror.name].has_expired_history(failed)
            and self._membership.alteration_times.get(mirror.table.label, 0.0) <= attempted_at
        ]

    def list_starved_mirrors(self, failed: ViewRecord, attempted_at: float) -> list[Mirror]:
        """Return the mirrors for which recurring DDL has left no snapshot, also since `attempted_at`."""
        mirrors = filter(failed.needs_lookups, self._definition.plan.mirrors)
        times = self._membership.starvation_times
        return [mirror for mirror in mirrors if times.get(mirror.table.label, -1.0) >= attempted_at]

    def widen_for_repair(
        self, record: ViewRecord, mirrors: Sequence[Mirror], cause: str = EXPIRED_HISTORY_CAUSE
    ) -> ViewRecord:
        for mirror in mirrors:
            record = self._controllers[mirror.name].widen_for_repair(record, cause)
        return record

    def plan_steps(
        self, base: ViewRecord, record: ViewRecord, step_count: int, is_consolidated: bool = False
    ) -> list[StepAccess]:
        """Plan the `step_count` steps from `base` to `record`, and any that the partial mirrors add."""
        mirrors = [m for m in self._definition.plan.mirrors if record.get_access_path(m) != "mirror"]
        gaps = {
            mirror.name: tuple(
                key.shard for key in list_shards(mirror) if base.is_in_repair(key, mirror.table.name)
            )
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
                    evicted=evicted.get(mirror.name),
                    cleared_shards=gaps.get(mirror.name, ()) if is_first else (),
                    refetched=refetched if gaps.get(mirror.name) else None,
                    refetched_shards=gaps.get(mirror.name, ()),
                )
                for mirror in mirrors
            }
            return StepAccess(accesses, targets)

        # An aggregate without GROUP BY has a row even if all tables are empty.
        lacks_first_step = base.version is None and record.version is not None
        step_count = step_count or any(
            [lacks_first_step, *gaps.values(), *tokens.values(), *evicted.values()]
        )
        steps = [plan_step(index == 0, None) for index in range(step_count)]
        if any(gaps.values()):
            row_count = max((size.row_count for size in record.mirror_sizes.values()), default=0)
            total = row_count // (SLICE_ROW_COUNT_PER_RANGE * self._membership.range_count) + 1
            if (
                total == 1 or is_consolidated
            ):  # Between two steps rows are padded, which can fail an expression.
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
