"""The loop that produces the versions of one group. `phases` has its transitions, and the invariants."""

import asyncio
import logging
import math
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress

from msgspec.structs import replace

from crossfeed.catalog.damaged_builds import report_damaged_build
from crossfeed.cluster.coordinator.access_paths.mirror_access import (
    EXPIRED_HISTORY_CAUSE,
    RECURRING_DDL_CAUSE,
)
from crossfeed.cluster.coordinator.builds import phases, transitions
from crossfeed.cluster.coordinator.builds.gaps import Gap
from crossfeed.cluster.coordinator.builds.initial_copies import OriginState, copy_next_mirror
from crossfeed.cluster.coordinator.builds.lost_objects import LostObjectDetector
from crossfeed.cluster.coordinator.builds.mirror_set import MirrorSet
from crossfeed.cluster.coordinator.builds.registry import Builds
from crossfeed.cluster.coordinator.builds.reports import LOADING_WORKERS_CAUSE, NO_WORKER_CAUSE, GroupReporter
from crossfeed.cluster.coordinator.commits.group_store import GroupStore
from crossfeed.cluster.coordinator.nodes.replica_set import ReplicaSet, ReplicaState
from crossfeed.cluster.coordinator.steps.attempts import VersionChain
from crossfeed.cluster.coordinator.steps.retry_policy import get_retry_delay
from crossfeed.cluster.coordinator.steps.step_runner import SlowWorkerError
from crossfeed.cluster.coordinator.steps.successors import SuccessorPlanner
from crossfeed.cluster.coordinator.steps.version_planner import (
    GroupInputs,
    PlannedStep,
    PlannedVersion,
    VersionPlanner,
)
from crossfeed.cluster.runtime.node import wait_for_event
from crossfeed.cluster.transport.connection import PeerUnreachableError
from crossfeed.engine.distribution.shared_hot_keys import HotKeyRules
from crossfeed.engine.relations.layout import build_layouts
from crossfeed.model.errors import (
    CrossfeedError,
    DataError,
    FencedError,
    TransientError,
    UnreadableObjectError,
)
from crossfeed.model.hot_keys import cool_hot_keys
from crossfeed.model.plan import Mirror
from crossfeed.model.positions import LogOffset
from crossfeed.storage.group_record import Building, Frozen, GroupRecord
from crossfeed.storage.metadata_store import HistoryCopyError
from crossfeed.storage.records import (
    ShardId,
    ViewDefinition,
    ViewRecord,
    get_view_key,
    list_shards,
    read_log_ends,
)

_IDLE_CHECK_INTERVAL = 0.25
_TRANSIENT_RETRY_DELAY = 0.1
_HISTORY_REPORT_DELAY = 2.0
_MISSING_HISTORY_RETRY_DELAY = 0.5
_MANIFEST_RETRY_DELAY = 1.0
_MERGE_COMMIT_DELAY = 1.0
_logger = logging.getLogger(__name__)


class GroupMaintainer:
    """Commits the versions of a group. `definitions` are its builds in the catalog, which join it in turn."""

    def __init__(self, definitions: phases.Definitions, store: GroupStore, builds: Builds) -> None:
        self.store = store
        self.planner = VersionPlanner(builds)
        self._builds = builds
        self._membership = builds.membership
        self._replicas = ReplicaSet(next(iter(definitions.values())), builds.membership)
        self._reporter = GroupReporter(builds, self.planner)
        self._reported_at = -math.inf
        self._latest = store.record  # The committed record, with newer `complete_at` times.
        self._state = transitions.BuildState()
        self._stop_causes: dict[int, str] = {}
        self._pair_errors: dict[int, str] = {}
        self._paused_builds: frozenset[int] = frozenset()
        self._successors: set[int] = set()
        self._commit_lock = asyncio.Lock()
        self._min_offsets: dict[int, dict[ShardId, LogOffset]] = {}
        self._lost_objects = LostObjectDetector(builds.storage)
        self._set_tasks: dict[int, asyncio.Task[None]] = {}
        self._tasks = asyncio.TaskGroup()
        self._adopted_definitions: phases.Definitions = {}
        self.definitions: phases.Definitions = {}
        self.set_definitions(definitions)

    def set_definitions(self, definitions: phases.Definitions) -> None:
        if definitions == self.definitions:
            return
        self.definitions = definitions
        self._reporter.set_definitions(definitions)
        relations = {mirror.name: False for item in definitions.values() for mirror in item.plan.mirrors}
        for view in (item for item in definitions.values() if not item.is_shared_mirror):
            relations |= {name: layout.is_replicated for name, layout in build_layouts(view.plan).items()}
        self.store.relations = relations

    async def run(self) -> None:
        await self._wait_for_manifests()
        try:
            async with self._tasks as tasks:
                tasks.create_task(self.store.compact_continuously())
                tasks.create_task(
                    self.store.collect_garbage_continuously(self._replicas.get_pins, self._builds.get_config)
                )
                tasks.create_task(self._commit_continuously())
        finally:
            self._replicas.close()

    def count_mirrored_rows(self) -> int:
        def count_set_rows(definition: ViewDefinition) -> int:
            record = self._latest.mirror_sets.get(definition.build)
            stored_count = sum(size.row_count for size in record.mirror_sizes.values()) if record else 0
            if record and record.version:
                return stored_count
            return max(stored_count, sum(estimate.row_count for estimate in definition.estimates.values()))

        return sum(count_set_rows(item) for item in self.definitions.values() if not item.imports)

    def publish_reports(self, min_interval: float = 0.0) -> None:
        """Do nothing if the last reports are under `min_interval` seconds old."""
        if (now := time.monotonic()) - self._reported_at >= min_interval:
            self._reported_at = now
            self._reporter.publish_reports(self._latest, self._state.error, self._stop_causes)

    def is_taking_over(self, build: int) -> bool:
        return self._state.is_taking_over and build in self._successors

    def has_paused(self, build: int) -> bool:
        """Return whether no commit that is under way can give the paused `build` a version."""
        return not self._commit_lock.locked() or build in self._paused_builds

    def find_error(self, view: ViewDefinition) -> str | None:
        """Return what blocks the unpublished build `view`, apart from the views that it reads."""
        record = self._builds.describe_build(view)
        cause = self._stop_causes.get(view.build) or self._pair_errors.get(view.build) or self._state.error
        return cause or (record.describe_settled_error() if record else None)

    def describe_origin(self, build: int) -> OriginState | None:
        if build not in self.store.record.mirror_sets:
            return None
        definition = self.definitions[build]
        is_stopped = bool(self._state.error or self._stop_causes.get(build))
        record = self.store.record.describe_mirror_set(build)
        return OriginState(
            definition, self.store, record, is_stopped or self._builds.is_superseded(definition)
        )

    async def _wait_for_manifests(self) -> None:
        while error := self.store.load_error:
            self._state = self._state.record_stop(str(error))
            await self._recover_lost_object(error)
            await asyncio.sleep(_MANIFEST_RETRY_DELAY)
            await asyncio.to_thread(self.store.try_load_manifests)

    async def _commit_continuously(self) -> None:
        while True:
            started_at, next_change = time.monotonic(), self._membership.next_change
            first_row_id = self._latest.next_row_id  # Only steps raise it.
            try:
                async with self._builds.queue.admit_version(), self._commit_lock:
                    started_at = time.monotonic()
                    has_committed = await self._commit_next_version(started_at)
            except DataError as error:
                self._state, delay = self._state.record_data_error(str(error), time.monotonic() - started_at)
                await asyncio.sleep(delay)
            except TransientError as error:
                self._handle_transient_error(error)
                await self._recover_lost_object(error)
                await asyncio.sleep(get_retry_delay(self._state.failure_count))
            else:
                if has_committed and not self._is_loading():
                    self._replicas.find_runners(self.store.record.manifest)
                    await self._pace_versions(started_at, self._latest.next_row_id > first_row_id)
                elif not has_committed:
                    await self._recover_lost_object(self._replicas.error)
                    await wait_for_event(next_change, _IDLE_CHECK_INTERVAL)
            for name in self._list_reported_objects():
                await self._recover_lost_object(UnreadableObjectError(f"a node cannot read {name}", name))
            await asyncio.sleep(self._builds.pacer.reserve_pass(time.monotonic()))

    def _is_loading(self) -> bool:
        """Return whether the next version has work that does not come from the logs."""
        record = self._latest
        loading = {build for build, item in record.mirror_sets.items() if item.version is None}
        is_pending = self._adopted_definitions is not self.definitions or self._state.is_taking_over
        return bool(record.fills or loading - self._stop_causes.keys() or is_pending)

    def _handle_transient_error(self, error: TransientError) -> None:
        _logger.debug("view %r retries a version: %s", self.store.name, error)
        if isinstance(error, PeerUnreachableError):
            self._membership.quarantine_worker(error.address)
        if isinstance(error, SlowWorkerError):
            self._membership.demote_worker(error.address)
        has_left_worker = isinstance(error, SlowWorkerError)
        self._state = self._state.record_transient_error(str(error), has_left_worker, time.monotonic())

    def _list_reported_objects(self) -> set[str]:
        """Workers hold their rows, so a lost object of the group may show only in another role."""
        names = self._membership.list_unreadable_objects(get_view_key(self._latest.group))
        return names | self.store.unreadable_object_names

    def _is_frozen(self) -> bool:
        return all(item.is_frozen for item in self.definitions.values() if not item.is_shared_mirror)

    async def _recover_lost_object(self, error: CrossfeedError | None) -> None:
        """If `error` names a lost object, repair the shard whose log lacks it, or have the group replaced."""
        if not isinstance(error, UnreadableObjectError) or self._is_frozen():
            return
        if not await self._lost_objects.is_lost(error.object_name, self._latest, time.monotonic()):
            return
        _logger.error("view %r has lost an object: %s", self.store.name, error)
        async with self._commit_lock:
            gaps = {
                build: {shard_id: Gap(error.message)}
                for build, mirror_set in self.planner.mirror_sets.items()
                for shard_id in mirror_set.shard_ids
                if error.object_name.startswith(f"{shard_id.key}/")
            }
            if gaps and all(self._latest.mirror_sets[build].cursors for build in gaps):
                await self._request_repairs(gaps)
                return
        with suppress(TransientError):
            await asyncio.to_thread(report_damaged_build, self._builds.storage.metadata, *self.definitions)

    async def _pace_versions(self, started_at: float, has_run_steps: bool) -> None:
        """Wait until the successor of the version that began at `started_at` may begin."""
        interval = self._builds.get_config().cluster.version_interval_seconds
        await asyncio.sleep(started_at + interval - time.monotonic())
        if has_run_steps:
            await asyncio.sleep(
                self._builds.pacer.reserve_version(interval, time.monotonic(), len(self._builds.maintainers))
            )

    async def _commit_next_version(self, now: float) -> bool:
        """Commit what is available. Return false if that is nothing."""
        await self.store.commit_finished_merge(_MERGE_COMMIT_DELAY)
        self._latest = replace(self._latest, manifest=self.store.record.manifest)
        hot_key_conflicts = await self._adopt_definitions()
        # The limit doubles for a group that is within it, so that one near the limit does not alternate.
        row_limit = self._builds.single_range_limit * (1 + self._replicas.needs_one_range)
        self._replicas.needs_one_range = self.count_mirrored_rows() <= row_limit
        inputs = self.planner.read_inputs()  # Nothing may be awaited since `_adopt_definitions`.
        self._paused_builds = inputs.paused_builds
        if self._is_frozen() or not self.planner.plans:
            self._replicas.close()
            self._stop_causes = inputs.stop_causes
            return False
        runners = self._replicas.find_runners(self._latest.manifest)
        await self._prepare_repairs(inputs)
        self._stop_causes |= inputs.stop_causes  # A cause ends only with a version that has caught up.
        if not inputs.schedulers:
            self._state = self._state.record_stop(self._state.error)
            return False
        if runners is None:
            # After a failed step the replicas roll back, which must not hide why it failed.
            cause = self._state.failure or LOADING_WORKERS_CAUSE
            cause = cause if self._membership.workers else NO_WORKER_CAUSE
            self._state = self._state.record_delay(str(self._replicas.error or cause), now)
            return False
        planned = await self._plan_version(inputs, len(runners), hot_key_conflicts)
        try:
            has_changed = await self._commit_version(planned, runners, inputs)
            return await self._publish_builds(planned, inputs) or has_changed
        except TransientError as error:
            is_lost = isinstance(error, PeerUnreachableError)
            if is_lost or any(runner.worker.connection.closed.is_set() for runner in runners):
                self._state = self._state.record_lost_worker()
            for build in inputs.schedulers:
                if (failed := planned.record.mirror_sets[build]).partial_mirrors:
                    await self._handle_lookup_failure(self.planner.mirror_sets[build], failed, now)
            raise
        except DataError as error:
            if self._state.is_consolidating and (failed_builds := self.planner.list_failed_builds(error)):
                self._builds.failed_builds |= dict.fromkeys(failed_builds, error.message)
                raise
            gaps = {
                build: dict.fromkeys(unfinished, Gap(str(error)))
                for build, scheduler in inputs.schedulers.items()
                if self._latest.mirror_sets[build].cursors
                and (unfinished := scheduler.find_unfinished_logs(planned.record.mirror_sets[build]))
            }
            if gaps and self._state.is_repair_due(now):
                self._state = self._state.postpone_next_repair(now)
                await self._request_repairs(gaps)
            raise

    async def _adopt_definitions(self) -> dict[str, set[int]]:
        """Commit the builds that join and leave. Return the hot keys for which the new ones must wait."""
        conflicts: dict[str, set[int]] = {}
        while (definitions := self.definitions) is not self._adopted_definitions:
            record, members = self._latest, definitions
            if record.hot_keys and not all(map(record.has_build, definitions)):
                plans = [d.plan for d in definitions.values() if not (d.is_shared_mirror or d.is_excluded)]
                if conflicts := HotKeyRules(plans).find_conflicts(record.hot_keys):
                    members = {build: item for build, item in definitions.items() if record.has_build(build)}
                if conflicts and phases.lacks_reused_relation(record, definitions):
                    # After `crossfeed drop`, no plan may have a relation that a waiting view shares.
                    await asyncio.to_thread(report_damaged_build, self._builds.storage.metadata, *definitions)
            if not phases.has_builds(record, members):
                names = {stage.name for d in members.values() if not d.is_excluded for stage in d.plan.stages}
                await self._commit_record(phases.set_builds(record, members, names))
            self.planner.set_definitions(members)
            self._replicas.set_plans(self.planner.plans, self._latest.plan_revision)
            self._update_set_tasks()
            building = [build for build, item in self._latest.outputs.items() if isinstance(item, Building)]
            if not self._min_offsets.keys() >= set(building):
                # No version of a removed build, whose record is gone, was beyond these offsets.
                offsets = await asyncio.to_thread(read_log_ends, self._builds.storage.metadata)
                self._min_offsets = {build: self._min_offsets.get(build, offsets) for build in building}
            if not conflicts:
                self._adopted_definitions = definitions
            elif definitions is self.definitions:
                break
        return conflicts

    def _update_set_tasks(self) -> None:
        for build in self._set_tasks.keys() - self.planner.mirror_sets.keys():
            self._set_tasks.pop(build).cancel()
        for build in self.planner.mirror_sets.keys() - self._set_tasks.keys():
            self._set_tasks[build] = self._tasks.create_task(self._run_set(self.planner.mirror_sets[build]))

    async def _run_set(self, mirror_set: MirrorSet) -> None:
        await asyncio.gather(
            mirror_set.access.follow_config(self._builds.get_config, self._builds.storage.pipeline_id),
            self._copy_mirrors(mirror_set),
        )

    async def _copy_mirrors(self, mirror_set: MirrorSet) -> None:
        """Write the set's initial copies, while the group goes on. Repairs of their tables wait for them."""
        build, state = mirror_set.definition.build, transitions.BuildState()

        def find_origin(origin_build: int) -> OriginState | None:
            origin = self._builds.definitions.get(origin_build)
            return self._builds.maintainers[origin.group].describe_origin(origin_build) if origin else None

        async def commit_copies(record: ViewRecord) -> None:
            async with self._commit_lock:
                copied = replace(self._latest.mirror_sets[build], initial_copies=record.initial_copies)
                await self._commit_record(phases.set_mirror_sets(self._latest, copied))
            self._membership.signal_change()

        while (record := self._latest.mirror_sets.get(build)) and not record.cursors:
            definition, next_change, started_at = (
                mirror_set.definition,
                self._membership.next_change,
                time.monotonic(),
            )
            if definition.is_frozen or record.initial_copies.keys() >= definition.origin_builds.keys():
                break
            try:
                arguments = (self.store, record, mirror_set.create_scheduler(), self._membership)
                if await copy_next_mirror(definition, *arguments, find_origin, commit_copies):
                    state = state.record_success()
                else:
                    await wait_for_event(next_change, _IDLE_CHECK_INTERVAL)
            except FencedError:
                raise
            except DataError as error:
                state, delay = state.record_data_error(str(error), time.monotonic() - started_at)
                mirror_set.copy_error = state.error
                await asyncio.sleep(delay)
            except TransientError as error:
                state = state.record_delay(str(error), time.monotonic())
                await self._recover_lost_object(error)
                await asyncio.sleep(_TRANSIENT_RETRY_DELAY)
            mirror_set.copy_error = state.error
        mirror_set.copy_error = None

    async def _prepare_repairs(self, inputs: GroupInputs) -> None:
        """Request the repairs that the logs need, and remove the sets that wait for one from `inputs`."""
        gaps = {
            build: found
            for build, scheduler in inputs.schedulers.items()
            if (found := scheduler.find_gaps(self._latest.mirror_sets[build]))
        }
        if gaps:
            await self._request_repairs(gaps)
        for build, scheduler in list(inputs.schedulers.items()):
            if not scheduler.is_repair_ready(record := self._latest.mirror_sets[build]):
                del inputs.schedulers[build]
                inputs.stop_causes[build] = transitions.describe_repair(record) or ""

    async def _request_repairs(self, gaps: Mapping[int, Mapping[ShardId, Gap]], *widened: ViewRecord) -> None:
        """`gaps` are by the build of a mirror set. Only a version that reads the logs makes a view live."""
        record = phases.set_mirror_sets(self._latest, *widened)
        for build, set_gaps in gaps.items():
            record = phases.request_repairs(record, build, set_gaps)
        causes = {
            build: phase.cause or phases.CATCHING_UP_CAUSE
            for build, phase in record.outputs.items()
            if isinstance(phase, Frozen)
        }
        definitions = self.planner.definitions
        causes |= {b: phases.REPLACED_CAUSE for b in record.outputs if self._builds.is_paused(definitions[b])}
        await self._commit_record(phases.advance_outputs(self._latest, record, definitions, causes))
        self._state = self._state.end_consolidation()

    async def _commit_record(self, record: GroupRecord, waits_for_copy: bool = True) -> None:
        await self.store.commit_record(record, waits_for_copy)
        self._latest = self.store.record

    async def _plan_version(
        self, inputs: GroupInputs, range_count: int, hot_key_conflicts: Mapping[str, set[int]]
    ) -> PlannedVersion:
        record = self.planner.update_paths(self._latest, inputs)
        sets = self._latest.mirror_sets
        if any(
            item.partial_mirrors != sets[build].partial_mirrors for build, item in record.mirror_sets.items()
        ):
            await self._commit_record(record)  # Only then does capture keep the history for lookups.
        planned = await self.planner.plan_version(self._latest, record, inputs, range_count, self._state)
        if not hot_key_conflicts:
            return planned
        record = replace(planned.record, hot_keys=cool_hot_keys(record.hot_keys, hot_key_conflicts))
        return PlannedVersion(planned.steps or [PlannedStep()], record, planned.stop_causes, True)

    async def _commit_version(
        self, planned: PlannedVersion, runners: Sequence[ReplicaState], inputs: GroupInputs
    ) -> bool:
        def finish_version(record: GroupRecord | None = None) -> None:
            """Without `record`, which only has later times, a commit has ended."""
            self._latest, self._stop_causes = record or self.store.record, dict(inputs.stop_causes)
            self._lost_objects.forget_others(self._list_reported_objects())
            self._state = self._state.record_success()
            if record is None:
                self.publish_reports()

        def handle_commit() -> None:
            finish_version()
            successors.record_commit(self._replicas.synchronize_standbys(self._latest.manifest, runners))

        def may_continue() -> bool:
            is_pending = self._adopted_definitions is not self.definitions or self._state.is_taking_over
            return not (is_pending or self._state.is_consolidating or self._builds.queue.is_full())

        if planned.steps:
            config, stragglers = self._builds.get_config().cluster, self._builds.stragglers
            chain = VersionChain(
                self.store, self._replicas, runners, self.planner, stragglers, config, self._state
            )
            successors = SuccessorPlanner(
                self.planner, self._latest, inputs, len(runners), self._state, may_continue
            )
            plan_chunks = successors.plan_chunks if successors.can_plan_chunks(planned.record) else None
            await chain.commit_versions(
                self._latest, planned, successors.plan_logs, handle_commit, plan_chunks
            )
            return True
        record = self.planner.finish_version(self._latest, planned.record, planned)
        if has_changed := record.version != self._latest.version:
            await self.store.commit_record(record)
        finish_version(None if has_changed else record)
        return has_changed

    def _list_ready_builds(self, planned: PlannedVersion, inputs: GroupInputs) -> list[ViewDefinition]:
        """Return the views that could each get a first version, or begin a takeover."""
        record, definitions = self._latest, self.planner.definitions

        def is_ready(view: ViewDefinition) -> bool:
            offsets = self._min_offsets[view.build]
            if view.is_removed or not transitions.has_reached(record.list_cursors(view), offsets):
                return False
            if phases.is_withheld(record, view) or self._builds.is_superseded(view):
                return False
            old_view = self._builds.find_predecessor(view)
            if old_view is None or old_view.group == view.group or self.is_taking_over(view.build):
                return True
            return all(
                (scheduler := inputs.schedulers.get(item))
                and not scheduler.find_unfinished_logs(record.mirror_sets[item])
                for item in view.mirror_sets
            )

        # While the catalog is locked, no build could be published, and a takeover would block the other.
        if self._builds.catalog_lock.locked() or self._adopted_definitions is not self.definitions:
            return []
        # A pipelined successor may have reached a position at which other causes apply.
        if any(record.mirror_sets[b].cursors != s.cursors for b, s in planned.record.mirror_sets.items()):
            return []
        builds = phases.list_publishable_builds(record, definitions, planned.stop_causes)
        return [definitions[build] for build in builds if is_ready(definitions[build])]

    async def _publish_builds(self, planned: PlannedVersion, inputs: GroupInputs) -> bool:
        """Give the views that are ready their first versions, in a commit of their own."""
        record, definitions = self._latest, self.planner.definitions
        self._pair_errors = {
            build: cause
            for build, cause in planned.stop_causes.items()
            if build not in inputs.input_causes and cause != phases.CATCHING_UP_CAUSE
        }
        if not (ready := self._list_ready_builds(planned, inputs)):
            self._successors, self._state = set(), self._state.set_takeover(False)
            return False
        swaps, ready_names = self._builds.create_swap_planner(), {view.name for view in ready}
        self._reporter.awaited_views = {
            view.build: min(names)
            for view in ready
            if (names := swaps.list_awaited_views(view) - ready_names)
        }
        predecessors: dict[int, ViewRecord | None] = {}
        taking_over = set()
        for view in swaps.select_builds(ready):
            if (old_view := self._builds.find_predecessor(view)) is None:
                predecessors[view.build] = None
                continue
            if old_view.group != view.group:
                taking_over.add(view.build)
                if not self._builds.maintainers[old_view.group].has_paused(old_view.build):
                    continue
            predecessor = self._builds.describe_build(old_view)
            if predecessor and phases.can_succeed(record, view, predecessor):
                predecessors[view.build] = predecessor
        self._successors, self._state = taking_over, self._state.set_takeover(bool(taking_over))
        if not (swapped := swaps.select_builds(definitions[build] for build in predecessors)):
            return False
        predecessors = {view.build: predecessors[view.build] for view in swapped}
        published = phases.freeze_views(
            phases.publish_builds(record, definitions, predecessors),
            definitions,
            swaps.apply_swap(swapped).find_input_causes(record.group),
        )
        try:
            async with self._builds.catalog_lock:
                await self._commit_record(published, waits_for_copy=False)
        except HistoryCopyError:
            return False  # Removing a view frees a full object store, and needs the lock.
        self._state = self._state.set_takeover(bool(taking_over - predecessors.keys()))
        for build in predecessors:
            _logger.info("view %r is published", definitions[build].name)
        self.publish_reports()
        return True

    async def _handle_lookup_failure(
        self, mirror_set: MirrorSet, failed: ViewRecord, attempted_at: float
    ) -> None:
        """Get around any lookup for which the version with the set's record `failed` may have failed."""
        access, has_cursors = mirror_set.access, bool(self._latest.mirror_sets[failed.build].cursors)
        starved_mirrors = access.list_starved_mirrors(failed, attempted_at)
        if starved_mirrors and has_cursors and attempted_at >= self._state.repair_due_at:
            await self._widen_mirrors(mirror_set, starved_mirrors, RECURRING_DDL_CAUSE, attempted_at)
            return
        if access.has_history(failed):
            failure_times = [failed_at for failed_at, _ in self._membership.lookup_failures.values()]
            if (
                access.try_postpone_lookups(failed, attempted_at)
                or max(failure_times, default=0.0) < attempted_at
            ):
                return
            # A source refuses a position before capture reports that its history has passed it.
            await asyncio.sleep(_HISTORY_REPORT_DELAY)
            if access.has_history(failed):
                return
        if access.try_hold_sources(failed):
            return
        mirrors = access.list_expired_mirrors(failed, attempted_at) if has_cursors else []
        self._state = self._state.record_missing_history(is_history_expired=bool(mirrors))
        if self._state.is_widening_due(attempted_at):
            await self._widen_mirrors(mirror_set, mirrors, EXPIRED_HISTORY_CAUSE, attempted_at)
        else:
            await asyncio.sleep(max(_MISSING_HISTORY_RETRY_DELAY, time.monotonic() - attempted_at))

    async def _widen_mirrors(
        self, mirror_set: MirrorSet, mirrors: Sequence[Mirror], cause: str, attempted_at: float
    ) -> None:
        self._state, build = self._state.postpone_next_repair(attempted_at), mirror_set.definition.build
        shard_ids = [shard_id for mirror in mirrors for shard_id in list_shards(mirror)]
        widened = mirror_set.access.widen_for_repair(self._latest.mirror_sets[build], mirrors, cause)
        await self._request_repairs({build: dict.fromkeys(shard_ids, Gap(cause))}, widened)
