"""The steps of attempts at versions, and their commits.

Versions are *pipelined*: while one becomes durable, the same replicas may compute its successor from its
uncommitted state. This is safe because commits stay in order, a successor is committed only after its parent,
and it is dropped if that fails. A manifest's name has its attempt, so a replica never confuses the state of a
failed attempt with a committed one. Its next request has an older base, to which it rolls back.

A backfill also overlaps its reads (see `prefetching`) and its writes: such a step replies before its objects
are durable, and its commit waits for them.
"""

import asyncio
import functools
import logging
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field

from msgspec.structs import replace

from crossfeed.cluster.coordinator.builds import transitions
from crossfeed.cluster.coordinator.commits.group_store import GroupStore
from crossfeed.cluster.coordinator.nodes.replica_set import ReplicaSet, ReplicaState
from crossfeed.cluster.coordinator.nodes.stragglers import StragglerDetector
from crossfeed.cluster.coordinator.nodes.worker_pool import Worker
from crossfeed.cluster.coordinator.steps.prefetching import ChunkPrefetcher, PlanVersion, Prefetch
from crossfeed.cluster.coordinator.steps.retry_policy import (
    AttemptProgress,
    estimate_reload_seconds,
    get_straggler_timeout,
)
from crossfeed.cluster.coordinator.steps.scheduling import Read, StepInput
from crossfeed.cluster.coordinator.steps.step_runner import run_step
from crossfeed.cluster.coordinator.steps.version_planner import PlannedStep, PlannedVersion, VersionPlanner
from crossfeed.cluster.transport.messages import (
    MAX_REVERSIBLE_STEP_COUNT,
    Attempt,
    Done,
    FlushWrites,
    RunStep,
    StageInputs,
)
from crossfeed.columnar.indexed_table import NO_LIMIT
from crossfeed.config.pipeline import DEFAULT_STEP_MEMORY_BYTES, ClusterConfig
from crossfeed.engine.distribution.routing import is_relaying_cheaper, list_hops
from crossfeed.engine.joins.fill import Fill
from crossfeed.engine.mirrors.partial_mirror import get_lookup_range
from crossfeed.engine.step import Step
from crossfeed.model.addresses import Address
from crossfeed.model.schema import TableSchema
from crossfeed.model.spans import record_span
from crossfeed.storage.group_record import GroupRecord
from crossfeed.storage.layers import Layer, bundle_layers
from crossfeed.storage.manifest import ManifestRef

_logger = logging.getLogger(__name__)
_DEFERRED_SIZE, _MIN_DEFERRED_SIZE_PER_RANGE = 512 << 10, 24 << 10
"""The bytes of a layer that may pass through the coordinator, which writes them with fewer requests."""
_FILL_ROW_COUNT, _MIN_FILL_ROW_COUNT = 100_000, 5_000
"""The rows that one step admits in each range: to all fills together, and at least to each."""


def _list_peers(runners: Sequence[ReplicaState], range_index: int, is_relayed: bool) -> dict[int, Address]:
    hops = list_hops(len(runners), range_index, is_relayed)
    return {index: runners[index].worker.address for hop in hops for index in hop.receivers}


def _select_tables(tables: Mapping[str, TableSchema], reads: Sequence[Read]) -> dict[str, TableSchema]:
    return {name: tables[name] for (name, _), _ in reads if name in tables}


def _estimate_reload(record: GroupRecord, range_count: int) -> float:
    sizes = (size for item in record.mirror_sets.values() for size in item.mirror_sizes.values())
    return estimate_reload_seconds(sum(size.row_count for size in sizes) // range_count)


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

    def create_requests(
        self,
        step_index: int,
        planned: PlannedStep,
        record: GroupRecord,
        staged_attempt: Attempt | None = None,
    ) -> list[RunStep]:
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
            key_partitions=planned.limits.key_partitions,
            max_joined_row_count=planned.limits.max_joined_row_count,
        )
        range_count, requests = len(self.runners), []
        max_deferred_size = max(_DEFERRED_SIZE // range_count, _MIN_DEFERRED_SIZE_PER_RANGE)
        if step_index or range_count == 1 or staged_attempt:
            max_deferred_size = 0
        reads = (StepInput() if staged_attempt else step_input).distribute(range_count, self.attempt.number)
        for range_index, parts in enumerate(reads):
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
                    _list_peers(self.runners, range_index, step.is_relayed),
                    step,
                    [(channel, part.extent) for channel, part in parts],
                    lookup_targets,
                    self.committed_sequence,
                    max_deferred_size=max_deferred_size,
                    plan_revision=record.plan_revision,
                    narrowed_tables=_select_tables(self.narrowed_tables, parts),
                    staged_attempt=staged_attempt,
                    defers_writes=staged_attempt is not None,
                )
            )
        return requests


@dataclass(frozen=True)
class _ComputedVersion:
    """`objects` are those of `layers` that the workers have not written.

    Attributes:
        unflushed_attempt: Set if the workers may still be writing the other objects.
    """

    record: GroupRecord
    layers: Sequence[Layer]
    objects: dict[str, bytes]
    change_count: int
    started_at: float
    computed_at: float
    unflushed_attempt: Attempt | None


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
        plan_successor: PlanVersion,
        handle_commit: Callable[[], None],
        plan_chunks: PlanVersion | None = None,
    ) -> None:
        """Commit `first`, and the successors that become due while their parents are being committed.

        With `plan_chunks`, the successors are instead those that it plans ahead.
        """
        fallback_workers = {item.worker for item in self.runners if self.stragglers.is_demoted(item.worker)}
        with ExitStack() as attempts:
            compute_version = functools.partial(self._compute_version, attempts, fallback_workers)
            is_reversible, prefetcher = len(first.steps) <= MAX_REVERSIBLE_STEP_COUNT, None
            if plan_chunks and is_reversible:
                parent_record = replace(first.record, needs_step=False)  # `first` runs that step.
                prefetcher = ChunkPrefetcher(parent_record, plan_chunks, self._start_prefetch)
                attempts.callback(prefetcher.close)

            async def compute_successor(
                parent: _ComputedVersion, commit: asyncio.Task[None]
            ) -> _ComputedVersion | None:
                if prefetcher:
                    successor = await prefetcher.pop_successor(parent.record)
                    return await compute_version(parent.record, *successor) if successor else None
                delay = parent.started_at + self.config.version_interval_seconds - time.monotonic()
                await asyncio.wait([commit], timeout=delay if is_reversible else None)
                planned = None if commit.done() else await plan_successor(parent.record)
                return await compute_version(parent.record, planned) if planned else None

            version: _ComputedVersion | None = await compute_version(base, first)
            while version:
                commit = asyncio.create_task(self._commit_version(version, handle_commit))
                try:
                    version = await compute_successor(version, commit)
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

    def _start_prefetch(self, planned: PlannedVersion) -> Prefetch:
        with self.store.start_attempt() as staged_attempt:
            reads = planned.steps[0].step_input.distribute(len(self.runners), staged_attempt.number)
        replies = []
        for index, (runner, parts) in enumerate(zip(self.runners, reads, strict=True)):
            request = StageInputs(
                runner.replica_id,
                staged_attempt,
                _list_peers(self.runners, index, is_relayed=False),
                [(channel, part.extent) for channel, part in parts],
                _select_tables(self.planner.narrowed_tables, parts),
            )
            replies.append(asyncio.ensure_future(runner.worker.connection.request(request, Done)))
        return Prefetch(staged_attempt, replies)

    async def _compute_version(
        self,
        attempts: ExitStack,
        fallback_workers: set[Worker],
        base: GroupRecord,
        planned: PlannedVersion,
        prefetch: Prefetch | None = None,
    ) -> _ComputedVersion:
        if prefetch:
            attempts.callback(prefetch.cancel_requests)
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
        progress = AttemptProgress(self.state.move_count)
        for index, step in enumerate(planned.steps):
            step_input = step.step_input
            parts = [part for group in step_input.groups for _, part in group]
            timeout = get_straggler_timeout(step_input.decoded_size, self.state.move_count)
            requests = attempt.create_requests(index, step, record, prefetch.attempt if prefetch else None)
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
                prefetch.replies if prefetch else (),
                progress,
                _estimate_reload(base, len(workers)) if index >= MAX_REVERSIBLE_STEP_COUNT else 0.0,
            )
            record = self.planner.add_step_results(record, step, results)
            name_prefix = attempt_id.get_object_name(record.group, f"{index}-bundle")
            layer, bundles = bundle_layers(name_prefix, [(r.pieces, r.deferred_data) for r in results])
            layers += [layer] if layer else []
            objects |= bundles
            change_count += sum(part.row_count for part in parts)
        record = self.planner.finish_version(base, replace(record, manifest=target), planned)
        times = (started_at, time.monotonic())
        self.planner.budget.record_version(times[1] - started_at)
        return _ComputedVersion(
            record, layers, objects, change_count, *times, attempt_id if prefetch else None
        )

    async def _commit_version(self, version: _ComputedVersion, handle_commit: Callable[[], None]) -> None:
        record = version.record
        if attempt := version.unflushed_attempt:
            await asyncio.gather(
                *(r.worker.connection.request(FlushWrites(r.replica_id, attempt), Done) for r in self.runners)
            )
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
