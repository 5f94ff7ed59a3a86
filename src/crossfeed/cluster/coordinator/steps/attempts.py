"""The steps of attempts at versions, and their commits.

Versions are *pipelined*: while one becomes durable, the same replicas may compute its successor from its
uncommitted state. This is safe because commits stay in order, a successor is committed only after its parent,
and it is dropped if that fails. A manifest's name has its attempt, so a replica never confuses the state of a
failed attempt with a committed one. Its next request has an older base, to which it rolls back.
"""

import asyncio
import functools
import logging
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field

from msgspec.structs import replace

from crossfeed.cluster.coordinator.builds import transitions
from crossfeed.cluster.coordinator.commits.group_store import GroupStore
from crossfeed.cluster.coordinator.nodes.replica_set import ReplicaSet, ReplicaState
from crossfeed.cluster.coordinator.nodes.stragglers import StragglerDetector
from crossfeed.cluster.coordinator.nodes.worker_pool import Worker
from crossfeed.cluster.coordinator.steps.step_runner import get_straggler_timeout, run_step
from crossfeed.cluster.coordinator.steps.version_planner import PlannedStep, PlannedVersion, VersionPlanner
from crossfeed.cluster.transport.messages import Attempt, RunStep
from crossfeed.columnar.indexed_table import NO_LIMIT
from crossfeed.config.pipeline import DEFAULT_STEP_MEMORY_BYTES, ClusterConfig
from crossfeed.engine.distribution.routing import is_relaying_cheaper, list_hops
from crossfeed.engine.joins.fill import Fill
from crossfeed.engine.mirrors.partial_mirror import get_lookup_range
from crossfeed.engine.step import Step
from crossfeed.model.schema import TableSchema
from crossfeed.model.spans import record_span
from crossfeed.storage.group_record import GroupRecord
from crossfeed.storage.layers import Layer, bundle_layers
from crossfeed.storage.manifest import ManifestRef

_MAX_CHAIN_LENGTH = 4
"""Pipelined versions in a row. Merges are committed and standbys follow only between two chains."""
_TIMEOUT_FACTOR_PER_MOVE = 6
_logger = logging.getLogger(__name__)
_DEFERRED_SIZE, _MIN_DEFERRED_SIZE_PER_RANGE = 512 << 10, 24 << 10
"""The bytes of a layer that may pass through the coordinator, which writes them with fewer requests."""
_FILL_ROW_COUNT, _MIN_FILL_ROW_COUNT = 100_000, 5_000
"""The rows that one step admits in each range: to all fills together, and at least to each."""


@dataclass(frozen=True)
class VersionAttempt:
    """A try to get from the record `base` to the manifest `target`, with one of `runners` for each range."""

    attempt: Attempt
    base: GroupRecord
    target: ManifestRef
    runners: Sequence[ReplicaState]
    hot_key_row_count: int
    committed_sequence: int
    inexact_mirrors: frozenset[str] = frozenset()
    narrowed_tables: dict[str, TableSchema] = field(default_factory=dict)
    memory_limit: int = DEFAULT_STEP_MEMORY_BYTES

    def create_requests(self, step_index: int, planned: PlannedStep, record: GroupRecord) -> list[RunStep]:
        """Return each range's request. `record` has the results of the earlier steps."""
        step_input, accesses = planned.step_input, planned.accesses.values()
        fill_row_count = max(_FILL_ROW_COUNT // max(len(record.fills), 1), _MIN_FILL_ROW_COUNT)
        step = Step(
            record.next_row_id,
            step_input.has_partial_moves,
            True,
            {name: item for access in accesses for name, item in access.accesses.items()},
            record.hot_keys,
            self.hot_key_row_count,
            is_relaying_cheaper(len(self.runners), step_input.decoded_size),
            fills={name: Fill(*item, fill_row_count) for name, item in record.fills.items()},
            inexact_mirrors=self.inexact_mirrors,
            memory_limit=self.memory_limit,
        )
        range_count, requests = len(self.runners), []
        max_deferred_size = max(_DEFERRED_SIZE // range_count, _MIN_DEFERRED_SIZE_PER_RANGE)
        for range_index, parts in enumerate(step_input.distribute(range_count, self.attempt.number)):
            hops = list_hops(range_count, range_index, step.is_relayed)
            receivers = (index for hop in hops for index in hop.receivers)
            lookup_targets = {
                name: target
                for access in accesses
                for name, target in access.targets.items()
                if get_lookup_range(name, range_count) == range_index
            }
            requests.append(
                RunStep(
                    self.runners[range_index].replica_id,
                    self.attempt,
                    step_index,
                    self.base.manifest,
                    self.target,
                    {index: self.runners[index].worker.address for index in receivers},
                    step,
                    [(channel, part.extent) for channel, part in parts],
                    lookup_targets,
                    self.committed_sequence,
                    max_deferred_size=max_deferred_size if step_index == 0 and range_count > 1 else 0,
                    plan_revision=record.plan_revision,
                    narrowed_tables={
                        name: self.narrowed_tables[name]
                        for (name, _), _ in parts
                        if name in self.narrowed_tables
                    },
                )
            )
        return requests


@dataclass(frozen=True)
class _ComputedVersion:
    """`objects` are those of `layers` that the workers have not written."""

    record: GroupRecord
    layers: Sequence[Layer]
    objects: dict[str, bytes]
    change_count: int
    started_at: float
    computed_at: float


@dataclass(frozen=True)
class VersionChain:
    """Runs consecutive versions on `runners`. `state` is the group's before the first."""

    store: GroupStore
    replicas: ReplicaSet
    runners: Sequence[ReplicaState]
    planner: VersionPlanner
    stragglers: StragglerDetector
    config: ClusterConfig
    state: transitions.BuildState

    async def commit_versions(
        self,
        base: GroupRecord,
        first: PlannedVersion,
        plan_successor: Callable[[GroupRecord], Awaitable[PlannedVersion | None]],
        handle_commit: Callable[[], None],
    ) -> None:
        """Commit `first`, and the successors that become due while their parents are being committed."""
        fallback_workers = {item.worker for item in self.runners if self.stragglers.is_demoted(item.worker)}
        with ExitStack() as attempts:
            compute_version = functools.partial(self._compute_version, attempts, fallback_workers)
            version: _ComputedVersion | None = await compute_version(base, first)
            for remaining_count in reversed(range(_MAX_CHAIN_LENGTH if len(first.steps) == 1 else 1)):
                if version is None:
                    break
                parent, version = version, None
                commit = asyncio.create_task(self._commit_version(parent, handle_commit))
                try:
                    delay = parent.started_at + self.config.version_interval_seconds - time.monotonic()
                    await asyncio.wait([commit], timeout=delay if remaining_count else None)
                    if not commit.done() and (planned := await plan_successor(parent.record)):
                        version = await compute_version(parent.record, planned)
                except asyncio.CancelledError:
                    commit.cancel()  # It may wait for the metadata store for as long as that is cut off.
                    # An error of `commit` must not replace the cancellation, or the caller would retry.
                    await asyncio.gather(commit, return_exceptions=True)
                    raise
                except Exception:
                    await commit
                    raise
                await commit
        for runner in self.runners:
            runner.set_head(self.store.record.manifest)

    async def _compute_version(
        self, attempts: ExitStack, fallback_workers: set[Worker], base: GroupRecord, planned: PlannedVersion
    ) -> _ComputedVersion:
        started_at, attempt_id = time.monotonic(), attempts.enter_context(self.store.start_attempt())
        target = self.store.get_target(attempt_id, len(self.runners), base.manifest)
        committed_sequence = self.store.record.manifest.sequence
        attempt = VersionAttempt(
            attempt_id,
            base,
            target,
            self.runners,
            NO_LIMIT if planned.is_cooling_keys else self.config.hot_key_rows,
            committed_sequence,
            self.planner.list_inexact_mirrors(base),
            self.planner.narrowed_tables,
            self.state.get_step_memory(self.config.step_memory_bytes),
        )
        for runner in self.runners:
            runner.has_failed_step = True
        workers = [runner.worker for runner in self.runners]
        layers, objects, record, change_count = [], dict[str, bytes](), planned.record, 0
        for index, step in enumerate(planned.steps):
            step_input = step.step_input
            parts = [part for group in step_input.groups for _, part in group]
            # A step that is slow on the standby too is probably large. So each move waits longer.
            timeout = get_straggler_timeout(step_input.decoded_size)
            timeout *= _TIMEOUT_FACTOR_PER_MOVE**self.state.move_count
            requests = attempt.create_requests(index, step, record)
            # A retry is not forwarded, so that the peers of a worker that is cut off can report it.
            may_forward = self.state.delayed_since is None
            results = await run_step(
                workers,
                requests,
                timeout,
                self.replicas.has_standby,
                self.stragglers,
                may_forward,
                fallback_workers,
                self.replicas.has_healthy_standby,
            )
            record = self.planner.add_step_results(record, step, results)
            name_prefix = attempt_id.get_object_name(record.group, f"{index}-bundle")
            layer, bundles = bundle_layers(name_prefix, [(r.pieces, r.deferred_data) for r in results])
            layers += [layer] if layer else []
            objects |= bundles
            change_count += sum(part.row_count for part in parts)
        record = self.planner.finish_version(base, replace(record, manifest=target), planned)
        return _ComputedVersion(record, layers, objects, change_count, started_at, time.monotonic())

    async def _commit_version(self, version: _ComputedVersion, handle_commit: Callable[[], None]) -> None:
        record = version.record
        with record_span("commit", record.manifest.name):
            await self.store.commit_layers(record, record.manifest, version.layers, version.objects)
        for runner in self.runners:
            runner.set_head(record.manifest)
            runner.has_failed_step = True  # It may be computing the successor.
        handle_commit()
        _logger.debug(
            "view %r applied %d changes on %d ranges in %.3f s, of which %.3f s in steps, for version %s",
            self.store.name,
            version.change_count,
            len(self.runners),
            time.monotonic() - version.started_at,
            version.computed_at - version.started_at,
            record.version,
        )
