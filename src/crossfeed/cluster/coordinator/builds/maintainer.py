"""The loop that produces the versions of one build. `transitions` has its decisions, and the invariant."""

import asyncio
import functools
import logging
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AsyncExitStack, suppress
from dataclasses import dataclass, field

from msgspec.structs import replace

from crossfeed.catalog.damaged_builds import report_damaged_build
from crossfeed.cluster.coordinator.access_paths.controller import AccessController
from crossfeed.cluster.coordinator.access_paths.mirror_access import (
    EXPIRED_HISTORY_CAUSE,
    RECURRING_DDL_CAUSE,
)
from crossfeed.cluster.coordinator.builds import transitions
from crossfeed.cluster.coordinator.builds.gaps import Gap
from crossfeed.cluster.coordinator.builds.initial_copies import OriginState, copy_next_mirror
from crossfeed.cluster.coordinator.builds.lost_objects import LostObjectDetector
from crossfeed.cluster.coordinator.builds.upgrades import describe_outdated_plan
from crossfeed.cluster.coordinator.commits.view_store import ViewStore
from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.coordinator.nodes.placement import get_single_range_limit
from crossfeed.cluster.coordinator.nodes.replica_set import ReplicaSet, ReplicaState
from crossfeed.cluster.coordinator.nodes.stragglers import StragglerDetector
from crossfeed.cluster.coordinator.steps.attempts import PlannedVersion, VersionChain
from crossfeed.cluster.coordinator.steps.pacing import VersionPacer, VersionQueue
from crossfeed.cluster.coordinator.steps.scheduling import (
    STEP_SIZE_PER_RANGE,
    Schedule,
    Scheduler,
)
from crossfeed.cluster.coordinator.steps.segment_cache import SegmentCache
from crossfeed.cluster.coordinator.steps.step_runner import (
    SlowWorkerError,
    StoreWaitError,
)
from crossfeed.cluster.coordinator.steps.step_splitting import split_backfill_step
from crossfeed.cluster.runtime.node import RepeatedErrorLog, wait_for_event
from crossfeed.cluster.transport.connection import PeerUnreachableError
from crossfeed.cluster.transport.messages import ViewReport
from crossfeed.config.pipeline import Config
from crossfeed.model.errors import (
    CrossfeedError,
    DataError,
    StepTooLargeError,
    TransientError,
    UnreadableObjectError,
)
from crossfeed.model.plan import Mirror
from crossfeed.model.positions import LogOffset
from crossfeed.storage.pipeline_storage import PipelineStorage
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
_logger = logging.getLogger(__name__)


@dataclass
class Builds:
    """What the maintainers of one coordinator share.

    Attributes:
        single_range_limit: The rows up to which a build runs on one worker.
        metadata_error: Why the metadata store accepts no writes. A commit only waits meanwhile.
        maintainers: By build.
        catalog_lock: Held while the catalog is reconciled, and while a build commits its first version.
    """

    membership: Membership
    segments: SegmentCache
    get_config: Callable[[], Config]
    storage: PipelineStorage
    stragglers: StragglerDetector
    queue: VersionQueue
    single_range_limit: float = -1
    metadata_error: str | None = None
    maintainers: dict[int, "ViewMaintainer"] = field(default_factory=dict)
    catalog_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    pacer: VersionPacer = field(default_factory=VersionPacer)
    _maintainers_by_name: dict[str, list["ViewMaintainer"]] = field(default_factory=dict)

    def list_by_name(self, name: str) -> list["ViewMaintainer"]:
        """Return the maintainers of a view's builds, oldest first."""
        return self._maintainers_by_name.get(name, [])

    def set_maintainers(self, maintainers: dict[int, "ViewMaintainer"]) -> None:
        self.maintainers, self._maintainers_by_name = maintainers, {}
        for _, maintainer in sorted(maintainers.items()):
            self._maintainers_by_name.setdefault(maintainer.definition.name, []).append(maintainer)
        self.update_single_range_limit()

    def update_single_range_limit(self) -> None:
        row_counts = [builds[-1].count_mirrored_rows() for builds in self._maintainers_by_name.values()]
        self.single_range_limit = get_single_range_limit(row_counts, self.membership.range_count)


class ViewMaintainer:
    """Commits versions of `definition`, which the coordinator replaces when the build is frozen."""

    def __init__(self, definition: ViewDefinition, store: ViewStore, builds: Builds) -> None:
        self.set_definition(definition)
        self.store = store
        self._builds = builds
        self._membership = builds.membership
        self._shard_ids = list(definition.get_tables_by_shard())
        self._replicas = ReplicaSet(definition, builds.membership)
        self._access = AccessController(definition, builds.membership, builds.get_config())
        self._errors = RepeatedErrorLog(f"view {definition.name!r}")
        self._latest = store.record  # The committed record, with newer `complete_at` times.
        self._progress = "starting"
        self._state = transitions.BuildState()
        self._commit_lock = asyncio.Lock()
        self._min_offsets: dict[ShardId, LogOffset] | None = None
        self._lost_objects = LostObjectDetector(builds.storage)

    def set_definition(self, definition: ViewDefinition) -> None:
        self.definition = definition
        self._plan_error = describe_outdated_plan(definition)

    async def run(self) -> None:
        await self._wait_for_manifests()
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self.store.compact_continuously())
                tasks.create_task(
                    self.store.collect_garbage_continuously(self._replicas.get_pins, self._builds.get_config)
                )
                tasks.create_task(
                    self._access.follow_config(self._builds.get_config, self._builds.storage.pipeline_id)
                )
                tasks.create_task(self._commit_continuously())
        finally:
            self._replicas.close()

    def count_mirrored_rows(self) -> int:
        if self._latest.version is None:
            return sum(estimate.row_count for estimate in self.definition.estimates.values())
        return sum(size.row_count for size in self._latest.mirror_sizes.values())

    def publish_report(self) -> None:
        successors = self._list_successors() if self.definition.is_frozen or self._plan_error else []
        blocking = [item._latest.errors.describe_blocking() for item in successors]
        blocking += [item._create_scheduler().find_table_error() for item in successors]
        repair = transitions.describe_repair(self._latest)
        plan_error = None if self._latest.version is None else self._plan_error
        causes = dict.fromkeys(
            [self._state.error, self._builds.metadata_error, repair, plan_error, *blocking]
        )
        error = "\n".join(filter(None, causes)) or None
        is_backfilling = self._latest.version is None
        captures = filter(None, map(self._membership.captures.get, self._shard_ids))
        waits = [report.wait for report in captures if report.wait]
        message = error or ("; ".join([self._progress, *waits[:1]]) if is_backfilling else "")
        if not self._is_superseded():
            record = self.store.get_published_record(self._latest)
            self._membership.publish(ViewReport(record, message, error is not None, self._access.reports))

    def _list_successors(self) -> list["ViewMaintainer"]:
        builds = self._builds.list_by_name(self.definition.name)
        return [item for item in builds if item.definition.build > self.definition.build]

    def _find_successor_error(self) -> str | None:
        """An outdated build may hold a wrong value where a successor with the same SQL has found an error."""
        errors = (
            item._latest.describe_settled_error()
            for item in self._list_successors()
            if self.definition.is_outdated and item.definition.sql_digest == self.definition.sql_digest
        )
        return next(filter(None, errors), None)

    def _is_superseded(self) -> bool:
        return any(item.store.record.version is not None for item in self._list_successors())

    def _is_paused(self) -> bool:
        return self._is_superseded() or any(item._state.is_taking_over for item in self._list_successors())

    def _set_state(self, state: transitions.BuildState) -> None:
        self._state = state
        self._errors.set_error(state.error)

    async def _wait_for_manifests(self) -> None:
        while error := self.store.load_error:
            self._set_state(self._state.record_stop(str(error)))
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
                    has_committed = not self._is_paused() and await self._commit_next_version(started_at)
            except DataError as error:
                state, delay = self._state.record_data_error(str(error), time.monotonic() - started_at)
                self._set_state(state)
                await asyncio.sleep(delay)
            except StepTooLargeError as error:
                _logger.info("view %r splits a backfill step, because %s", self.definition.name, error)
                self._set_state(self._state.record_split())
            except TransientError as error:
                self._handle_transient_error(error)
                await self._recover_lost_object(error)
                await asyncio.sleep(_TRANSIENT_RETRY_DELAY)
            else:
                if has_committed and self._latest.version is not None:
                    self._replicas.find_runners(self.store.record.manifest)
                    await self._pace_versions(started_at, self._latest.next_row_id > first_row_id)
                elif not has_committed:
                    await self._recover_lost_object(self._replicas.error)
                    await wait_for_event(next_change, _IDLE_CHECK_INTERVAL)
            for name in self._list_reported_objects():
                await self._recover_lost_object(UnreadableObjectError(f"a node cannot read {name}", name))
            await asyncio.sleep(self._builds.pacer.reserve_pass(time.monotonic()))

    def _handle_transient_error(self, error: TransientError) -> None:
        _logger.debug("view %r retries a version: %s", self.definition.name, error)
        if isinstance(error, PeerUnreachableError):
            self._membership.quarantine_worker(error.address)
        if isinstance(error, StoreWaitError):
            self._membership.demote_worker(error.address)
        has_left_worker = isinstance(error, SlowWorkerError | StoreWaitError)
        self._set_state(self._state.record_transient_error(str(error), has_left_worker, time.monotonic()))

    def _list_reported_objects(self) -> set[str]:
        """Workers hold their rows, so a lost object of the build may show only in another role."""
        names = self._membership.list_unreadable_objects(get_view_key(self.definition.build))
        return names | self.store.unreadable_object_names

    async def _recover_lost_object(self, error: CrossfeedError | None) -> None:
        """If `error` names a lost object, repair the shard whose log lacks it, or have the build replaced."""
        if not isinstance(error, UnreadableObjectError) or self.definition.is_frozen:
            return
        name, records = error.object_name, [self._latest, self.store.get_published_record(self._latest)]
        if not await self._lost_objects.is_lost(name, records, time.monotonic()):
            return
        _logger.error("view %r has lost an object: %s", self.definition.name, error)
        shard_ids = [item for item in self._shard_ids if name.startswith(f"{item.key}/")]
        if shard_ids and self._latest.cursors:
            async with self._commit_lock:
                await self._request_repairs(dict.fromkeys(shard_ids, Gap(error.message)))
        else:
            with suppress(TransientError):
                metadata = self._builds.storage.metadata
                await asyncio.to_thread(report_damaged_build, metadata, self.definition.build)

    async def _pace_versions(self, started_at: float, has_run_steps: bool) -> None:
        """Wait until the successor of the version that began at `started_at` may begin."""
        interval = self._builds.get_config().cluster.version_interval_seconds
        await asyncio.sleep(started_at + interval - time.monotonic())
        if has_run_steps:
            await asyncio.sleep(
                self._builds.pacer.reserve_version(interval, time.monotonic(), len(self._builds.maintainers))
            )

    def _list_capture_errors(self) -> Iterator[str | None]:
        yield from map(self._membership.get_capture_error, self._shard_ids)
        for report in filter(None, map(self._membership.captures.get, self._shard_ids)):
            yield report.backfill_errors.get(self.definition.build)

    async def _commit_next_version(self, now: float) -> bool:
        """Commit what is available. Return false if that is nothing."""
        if self._min_offsets is None and self._latest.version is None:
            self._min_offsets = await asyncio.to_thread(read_log_ends, self._builds.storage.metadata)
        await self.store.commit_finished_merge()
        self._latest = replace(self._latest, manifest=self.store.record.manifest)
        # The limit doubles for a build that is within it, so that one near the limit does not alternate.
        row_limit = self._builds.single_range_limit * (1 + self._replicas.needs_one_range)
        self._replicas.needs_one_range = self.count_mirrored_rows() <= row_limit
        if self.definition.is_frozen:
            self._replicas.close()
        runners = None if self.definition.is_frozen else self._replicas.find_runners(self._latest.manifest)
        scheduler = await self._prepare_scheduler()
        if self._latest.version is None and not self.definition.is_frozen:
            self._progress = scheduler.describe_progress(self._latest) if scheduler else self._progress
            # Other views' repairs of a table wait for its copy, so that must not wait for another source.
            if await copy_next_mirror(
                self.definition,
                self.store,
                self._create_scheduler(),
                self._membership,
                self._find_origin_build,
            ):
                self._latest = self.store.record
                return True
        if scheduler is None:
            return False
        if runners is None:
            # After a failed step the replicas roll back, which must not hide why it failed.
            cause = self._state.failure or "workers are loading the view"
            cause = cause if self._membership.workers else "no worker is running"
            self._set_state(self._state.record_delay(str(self._replicas.error or cause), now))
            return False
        schedule = await self._create_schedule(scheduler, len(runners))
        try:
            return await self._commit_schedule(schedule, scheduler, runners)
        except TransientError:
            await self._handle_lookup_failure(schedule.record, now)
            raise
        except DataError as error:
            unfinished = scheduler.find_unfinished_logs(schedule.record)
            if self._latest.cursors and unfinished and self._state.is_repair_due(now):
                self._set_state(self._state.postpone_next_repair(now))
                await self._request_repairs(dict.fromkeys(unfinished, Gap(str(error))))
            raise

    async def _handle_lookup_failure(self, failed: ViewRecord, attempted_at: float) -> None:
        """Get around any lookup for which the version `failed` may have failed."""
        starved_mirrors = self._access.list_starved_mirrors(failed, attempted_at)
        if starved_mirrors and self._latest.cursors and attempted_at >= self._state.repair_due_at:
            await self._widen_mirrors(starved_mirrors, RECURRING_DDL_CAUSE, attempted_at)
            return
        if self._access.has_history(failed):
            failure_times = [failed_at for failed_at, _ in self._membership.lookup_failures.values()]
            has_failed = failed.partial_mirrors and max(failure_times, default=0.0) >= attempted_at
            if self._access.try_postpone_lookups(failed, attempted_at) or not has_failed:
                return
            # A source refuses a position before capture reports that its history has passed it.
            await asyncio.sleep(_HISTORY_REPORT_DELAY)
            if self._access.has_history(failed):
                return
        if self._access.try_hold_sources(failed):
            return
        mirrors = self._access.list_expired_mirrors(failed, attempted_at) if self._latest.cursors else []
        self._set_state(self._state.record_missing_history(is_history_expired=bool(mirrors)))
        if self._state.is_widening_due(attempted_at):
            await self._widen_mirrors(mirrors, EXPIRED_HISTORY_CAUSE, attempted_at)
        else:
            await asyncio.sleep(max(_MISSING_HISTORY_RETRY_DELAY, time.monotonic() - attempted_at))

    async def _widen_mirrors(self, mirrors: Sequence[Mirror], cause: str, attempted_at: float) -> None:
        self._set_state(self._state.postpone_next_repair(attempted_at))
        shard_ids = [shard_id for mirror in mirrors for shard_id in list_shards(mirror)]
        widened = self._access.widen_for_repair(self._latest, mirrors, cause)
        await self._request_repairs(dict.fromkeys(shard_ids, Gap(cause)), widened)

    async def _prepare_scheduler(self) -> Scheduler | None:
        """Request the repairs that the logs need. Return None unless all of them can be read."""
        if cause := transitions.find_stop_cause(self.definition, self._list_capture_errors()):
            self._set_state(self._state.record_stop(cause))
            return None
        if cause := self._find_successor_error():
            self._set_state(self._state.record_stop(cause))
            return None
        if not all(shard_id in self._membership.captures for shard_id in self._shard_ids):
            return None
        scheduler = self._create_scheduler()
        if cause := scheduler.find_table_error():
            self._set_state(self._state.record_stop(cause))
            return None
        if gaps := scheduler.find_gaps(self._latest):
            await self._request_repairs(gaps)
        if not scheduler.is_repair_ready(self._latest):
            self._set_state(self._state.record_stop(transitions.describe_repair(self._latest)))
            return None
        return scheduler

    def _create_scheduler(self) -> Scheduler:
        reports = list(filter(None, map(self._membership.captures.get, self._shard_ids)))
        captures = {report.shard_id: report.record for report in reports}
        history_starts = {report.shard_id: report.history_start for report in reports}
        return Scheduler(
            self.definition, captures, self._builds.segments, history_starts, self._membership.get_time
        )

    async def _create_schedule(self, scheduler: Scheduler, range_count: int) -> Schedule:
        record = self._access.update_paths(self._latest, scheduler.captures)
        if record.partial_mirrors != self._latest.partial_mirrors:
            await self.store.commit_record(record)  # Only then does capture keep the history for lookups.
            self._latest = record
        create_schedule = functools.partial(
            scheduler.create_schedule,
            record,
            STEP_SIZE_PER_RANGE * range_count,
            self._state.is_consolidating,
            self._access.list_held_sources(),
        )
        is_idle = record.cursors and not record.repair_causes and not scheduler.find_unfinished_logs(record)
        schedule = create_schedule() if is_idle else await asyncio.to_thread(create_schedule)
        if record.cursors or self._state.is_consolidating:
            return schedule
        return split_backfill_step(self.definition.plan, schedule, self._state.split_count)

    def _find_origin_build(self, build: int) -> OriginState | None:
        if (origin := self._builds.maintainers.get(build)) is None:
            return None
        is_stopped = origin._state.error is not None or origin._is_superseded()
        return OriginState(origin.definition, origin.store, origin.store.record, is_stopped)

    async def _request_repairs(self, gaps: dict[ShardId, Gap], record: ViewRecord | None = None) -> None:
        await self.store.commit_record(transitions.request_repairs(record or self._latest, gaps))
        self._latest = self.store.record
        self._set_state(self._state.end_consolidation())

    async def _commit_schedule(
        self, schedule: Schedule, scheduler: Scheduler, runners: Sequence[ReplicaState]
    ) -> bool:
        async with AsyncExitStack() as locks:
            record = await self._assign_version(schedule.record, scheduler)
            is_first_version = self._latest.version is None and record.version is not None
            if is_first_version:
                await locks.enter_async_context(self._builds.catalog_lock)
            accesses = self._access.plan_steps(
                self._latest, schedule.record, len(schedule.steps), self._state.is_consolidating
            )
            has_changed = bool(accesses) or transitions.has_changed(record, self._latest)
            if accesses:
                await self._run_steps(PlannedVersion(Schedule(schedule.steps, record), accesses), runners)
            elif has_changed:
                await self.store.commit_record(record)
        if is_first_version and self.store.record.version is not None:
            _logger.info("view %r is published", self.definition.name)
        if not accesses:
            self._finish_version(self.store.record if has_changed else record, has_changed)
        return has_changed

    async def _assign_version(self, record: ViewRecord, scheduler: Scheduler) -> ViewRecord:
        """Number `record` if it may be published and has moved."""
        if record.version is not None:
            return replace(record, version=record.version + transitions.has_changed(record, self._latest))
        if not transitions.can_publish(record, scheduler.is_exact(record)):
            return record
        if not transitions.has_reached(record, self._min_offsets or {}):
            return record
        builds = self._builds.list_by_name(self.definition.name)
        if not (predecessors := [item for item in builds if item.store.record.version is not None]):
            return transitions.publish_build(record, None)
        # While the catalog is locked, this build could not be published, and would block the other.
        if self._builds.catalog_lock.locked() or (
            not self._state.is_taking_over and scheduler.find_unfinished_logs(record)
        ):
            return record
        self._set_state(self._state.begin_takeover())
        async with predecessors[-1]._commit_lock:
            return transitions.publish_build(record, predecessors[-1].store.record)

    async def _run_steps(self, planned: PlannedVersion, runners: Sequence[ReplicaState]) -> None:
        config, stragglers = self._builds.get_config().cluster, self._builds.stragglers
        chain = VersionChain(
            self.store, self._replicas, runners, self._access, stragglers, config, self._state
        )
        await chain.commit_versions(
            self._latest,
            planned,
            functools.partial(self._plan_successor, len(runners)),
            lambda: self._finish_version(self.store.record, has_changed=True),
        )

    async def _plan_successor(self, range_count: int, parent: ViewRecord) -> PlannedVersion | None:
        """Plan the version after the uncommitted `parent`, if it only follows the logs."""
        if (
            not transitions.can_pipeline(self._latest, parent, self._state)
            or self._builds.queue.is_full()
            or self._list_successors()
            or transitions.find_stop_cause(self.definition, self._list_capture_errors())
        ):
            return None
        scheduler = self._create_scheduler()
        if scheduler.find_table_error() or scheduler.find_gaps(parent):
            return None
        schedule = await asyncio.to_thread(
            scheduler.create_schedule, parent, STEP_SIZE_PER_RANGE * range_count, False
        )
        if len(schedule.steps) != 1:
            return None
        record = replace(schedule.record, version=(parent.version or 0) + 1)
        return PlannedVersion(Schedule(schedule.steps, record), self._access.plan_steps(parent, record, 1))

    def _finish_version(self, record: ViewRecord, has_changed: bool) -> None:
        self._latest = record
        self._lost_objects.forget_others(self._list_reported_objects())
        self._set_state(self._state.record_success(record))
        if has_changed:
            self.publish_report()
