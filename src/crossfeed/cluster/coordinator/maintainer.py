"""The loop that produces the versions of one build."""

import asyncio
import functools
import logging
import time
from collections.abc import Callable, Sequence
from contextlib import AsyncExitStack
from dataclasses import dataclass, field

from msgspec.structs import replace

from crossfeed.cluster.backoff import Backoff
from crossfeed.cluster.connection import PeerUnreachableError
from crossfeed.cluster.coordinator.access import AccessController, StepAccess, abandon_moves
from crossfeed.cluster.coordinator.membership import Membership
from crossfeed.cluster.coordinator.pacing import VersionPacer
from crossfeed.cluster.coordinator.replica_set import ReplicaSet, ReplicaState
from crossfeed.cluster.coordinator.scheduling import (
    STEP_SIZE_PER_RANGE,
    Schedule,
    Scheduler,
    StepInput,
)
from crossfeed.cluster.coordinator.seeding import DonorState, copy_next_mirror
from crossfeed.cluster.coordinator.segment_cache import SegmentCache
from crossfeed.cluster.coordinator.step_runner import (
    SlowWorkerError,
    StoreWaitError,
    get_straggler_timeout,
    run_step,
)
from crossfeed.cluster.coordinator.view_store import ViewStore
from crossfeed.cluster.messages import Attempt, RunStep, StepDone, ViewReport
from crossfeed.cluster.node import RepeatedErrorLog, wait_for_event
from crossfeed.config.pipeline import Config
from crossfeed.engine.partial_mirror import get_lookup_range
from crossfeed.engine.routing import list_hops
from crossfeed.engine.step import Step
from crossfeed.model.errors import DataError, TransientError
from crossfeed.model.hot_keys import advance_hot_keys
from crossfeed.model.row_errors import merge_errors
from crossfeed.storage.records import ShardId, ViewDefinition, ViewRecord

_IDLE_CHECK_INTERVAL = 0.25
_TRANSIENT_RETRY_DELAY = 0.1
_MISSING_HISTORY_RETRY_DELAY = 0.5
_DATA_ERROR_RETRY_DELAY = 3.0
_TRANSIENT_ERROR_REPORT_DELAY = 10.0
_TIMEOUT_FACTOR_PER_MOVE = 6
_REPAIR_BACKOFF_DELAYS = (60.0, 3600.0)
_logger = logging.getLogger(__name__)


@dataclass
class Builds:
    """What the maintainers of one coordinator share.

    Attributes:
        maintainers: By build.
        catalog_lock: Held while the catalog is reconciled, and while a build commits its first version.
    """

    membership: Membership
    segments: SegmentCache
    get_config: Callable[[], Config]
    pipeline_id: str
    maintainers: dict[int, "ViewMaintainer"] = field(default_factory=dict)
    catalog_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    pacer: VersionPacer = field(default_factory=VersionPacer)

    def list_by_name(self, name: str) -> list["ViewMaintainer"]:
        """Return the maintainers of a view's builds, oldest first."""
        return [item for _, item in sorted(self.maintainers.items()) if item.definition.name == name]


class ViewMaintainer:
    """Commits versions of `definition`, which the coordinator replaces when the build is frozen.

    A build that replaces a predecessor lets that one go on until it has caught up with the logs itself. The
    predecessor is then paused, and this one is published once it has reached the same positions. So readers
    never see one go back.
    """

    def __init__(self, definition: ViewDefinition, store: ViewStore, builds: Builds) -> None:
        self.definition = definition
        self.store = store
        self._builds = builds
        self._membership = builds.membership
        self._shard_ids = list(definition.get_tables_by_shard())
        self._replicas = ReplicaSet(definition, builds.membership)
        self._access = AccessController(definition, builds.membership, builds.get_config())
        self._errors = RepeatedErrorLog(f"view {definition.name!r}")
        self._latest = store.record  # The committed record, with newer `complete_at` times.
        self._progress = "starting"
        self._failing_since: float | None = None
        self._is_netting = False
        self._repair_backoff = Backoff(*_REPAIR_BACKOFF_DELAYS)
        self._commit_lock = asyncio.Lock()
        self._is_taking_over = False
        self._move_count = 0

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self.store.compact_continuously())
                tasks.create_task(
                    self.store.collect_garbage_continuously(self._replicas.get_pins, self._builds.get_config)
                )
                tasks.create_task(
                    self._access.follow_config(self._builds.get_config, self._builds.pipeline_id)
                )
                tasks.create_task(self._commit_continuously())
        finally:
            self._replicas.close()

    def publish_report(self) -> None:
        error = self._errors.message or _describe_repair(self._latest)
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

    def _is_superseded(self) -> bool:
        return any(item.store.record.version is not None for item in self._list_successors())

    def _is_paused(self) -> bool:
        return self._is_superseded() or any(item._is_taking_over for item in self._list_successors())

    async def _commit_continuously(self) -> None:
        while True:
            started_at, next_change = time.monotonic(), self._membership.next_change
            first_row_id = self._latest.next_row_id  # Only steps raise it.
            try:
                async with self._commit_lock:
                    has_committed = not self._is_paused() and await self._commit_next_version()
            except DataError as error:
                # A later change may correct the row, and a netted step has only the corrected one.
                self._is_taking_over = False
                if self._is_netting:
                    self._errors.set_error(str(error))
                    await asyncio.sleep(max(_DATA_ERROR_RETRY_DELAY, 3 * (time.monotonic() - started_at)))
                self._is_netting = True
            except TransientError as error:
                _logger.debug("view %r retries a version: %s", self.definition.name, error)
                if isinstance(error, PeerUnreachableError):
                    self._membership.quarantine_worker(error.address)
                    self._move_count += isinstance(error, SlowWorkerError)
                if isinstance(error, StoreWaitError):
                    self._membership.demote_worker(error.address)
                    self._move_count += 1
                self._is_taking_over = False
                self._report_delay(str(error))
                await asyncio.sleep(_TRANSIENT_RETRY_DELAY)
            else:
                if has_committed and self._latest.version is not None:
                    self._replicas.find_runners(self.store.record.manifest)
                    await self._pace_versions(started_at, self._latest.next_row_id > first_row_id)
                elif not has_committed:
                    await wait_for_event(next_change, _IDLE_CHECK_INTERVAL)

    async def _pace_versions(self, started_at: float, has_run_steps: bool) -> None:
        """Wait until the successor of the version that began at `started_at` may begin."""
        interval = self._builds.get_config().cluster.version_interval_seconds
        await asyncio.sleep(started_at + interval - time.monotonic())
        if has_run_steps:
            await asyncio.sleep(self._builds.pacer.reserve_version(interval, time.monotonic()))

    def _report_delay(self, cause: str) -> None:
        """Report a condition that normally passes by itself, if it has lasted."""
        self._failing_since = self._failing_since or time.monotonic()
        if time.monotonic() - self._failing_since >= _TRANSIENT_ERROR_REPORT_DELAY:
            self._stop(cause)

    def _find_stop_cause(self) -> str | None:
        if self.definition.is_frozen:
            outcome = self.definition.planning_error or "the view is being rebuilt"
            return f"{self.definition.freeze_cause}, and {outcome}"
        reports = [
            self._membership.captures[key] for key in self._shard_ids if key in self._membership.captures
        ]
        errors = [
            *map(self._membership.get_capture_error, self._shard_ids),
            *(report.backfill_errors.get(self.definition.build) for report in reports),
        ]
        return next(filter(None, errors), None)

    async def _commit_next_version(self) -> bool:
        """Commit what is available. Return false if that is nothing."""
        await self.store.commit_finished_merge()
        self._latest = replace(self._latest, manifest=self.store.record.manifest)
        if self.definition.is_frozen:
            self._replicas.close()
        runners = None if self.definition.is_frozen else self._replicas.find_runners(self._latest.manifest)
        if cause := self._find_stop_cause():
            return self._stop(cause)
        if not all(shard_id in self._membership.captures for shard_id in self._shard_ids):
            return False
        captures = {key: self._membership.captures[key].record for key in self._shard_ids}
        history_starts = {key: self._membership.captures[key].history_start for key in self._shard_ids}
        scheduler = Scheduler(self.definition, captures, self._builds.segments, history_starts)
        if gaps := scheduler.find_gaps(self._latest):
            await self._request_repairs(gaps)
        if not scheduler.is_repair_ready(self._latest):
            return self._stop(_describe_repair(self._latest))
        if self._latest.version is None:
            self._progress = scheduler.describe_progress(self._latest)
            if await copy_next_mirror(
                self.definition, self.store, scheduler, self._membership, self._find_donor
            ):
                self._latest = self.store.record
                return True
        if runners is None:
            idle_cause = (
                "workers are loading the view" if self._membership.workers else "no worker is running"
            )
            self._report_delay(self._replicas.error or idle_cause)
            return False

        step_size = STEP_SIZE_PER_RANGE * len(runners)
        record = self._access.update_paths(self._latest, captures)
        if record.partial_mirrors != self._latest.partial_mirrors:
            await self.store.commit_record(record)  # Only then does capture keep the history for lookups.
            self._latest = record
        held_sources = self._access.list_held_sources()
        create_schedule = functools.partial(
            scheduler.create_schedule, record, step_size, self._is_netting, held_sources
        )
        is_idle = record.cursors and not record.repair_causes and not scheduler.find_unfinished_logs(record)
        schedule = create_schedule() if is_idle else await asyncio.to_thread(create_schedule)
        started_at = time.monotonic()
        try:
            return await self._commit_schedule(schedule, scheduler, runners)
        except TransientError:
            if not (
                self._access.has_history(schedule.record) or self._access.try_hold_sources(schedule.record)
            ):
                await asyncio.sleep(max(_MISSING_HISTORY_RETRY_DELAY, time.monotonic() - started_at))
            raise
        except DataError as error:
            # The correction may be further on in the log than one step holds. A repair skips to the present.
            unfinished = scheduler.find_unfinished_logs(schedule.record)
            if self._is_netting and self._latest.cursors and unfinished and self._repair_backoff.is_due():
                self._repair_backoff.record_attempt()
                await self._request_repairs(dict.fromkeys(unfinished, str(error)))
            raise

    def _stop(self, cause: str | None) -> bool:
        self._is_taking_over = False
        self._errors.set_error(cause)
        return False

    def _find_donor(self, build: int) -> DonorState | None:
        if (donor := self._builds.maintainers.get(build)) is None:
            return None
        is_stopped = donor._errors.message is not None or donor._is_superseded()
        return DonorState(donor.definition, donor.store, donor.store.record, is_stopped)

    async def _request_repairs(self, causes: dict[ShardId, str]) -> None:
        """Ask each shard's capture for the differences between this build's mirrors and the source."""
        record = abandon_moves(self._latest)
        counts = {key.key: record.repair_counts.get(key.key, 0) + 1 for key in causes}
        pending = record.repair_causes | {key.key: cause for key, cause in causes.items()}
        await self.store.commit_record(
            replace(record, repair_counts=record.repair_counts | counts, repair_causes=pending)
        )
        self._latest, self._is_netting = self.store.record, False

    async def _commit_schedule(
        self, schedule: Schedule, scheduler: Scheduler, runners: Sequence[ReplicaState]
    ) -> bool:
        async with AsyncExitStack() as locks:
            record = await self._assign_version(schedule, scheduler)
            is_first_version = self._latest.version is None and record.version is not None
            if is_first_version:
                await locks.enter_async_context(self._builds.catalog_lock)
            accesses = self._access.plan_steps(
                self._latest, schedule.record, len(schedule.steps), self._is_netting
            )
            has_changed = bool(accesses) or _clear_times(record) != _clear_times(self._latest)
            if accesses:
                await self._run_steps(Schedule(schedule.steps, record), accesses, runners)
            elif has_changed:
                await self.store.commit_record(record)
        if is_first_version and self.store.record.version is not None:
            _logger.info("view %r is published", self.definition.name)
        self._latest = self.store.record if has_changed else record
        self._failing_since, self._is_netting, self._move_count = None, False, 0
        self._repair_backoff.reset()
        self._errors.set_error(self._latest.errors.describe_blocking())
        if has_changed:
            self.publish_report()
        return has_changed

    async def _assign_version(self, schedule: Schedule, scheduler: Scheduler) -> ViewRecord:
        """Number the record of `schedule` if it may be published and has moved."""
        record = schedule.record
        if record.version is not None:
            has_moved = _clear_times(record) != _clear_times(self._latest)
            return replace(record, version=record.version + has_moved)
        if not scheduler.is_exact(record) or record.errors.blocking.count:
            return record
        published = replace(record, version=1, seeds={}, previewed_sequences={})
        builds = self._builds.list_by_name(self.definition.name)
        if not (predecessors := [item for item in builds if item.store.record.version is not None]):
            return published
        # While the catalog is locked, this build could not be published, and would block the other.
        if self._builds.catalog_lock.locked() or (
            not self._is_taking_over and scheduler.find_unfinished_logs(record)
        ):
            return record
        self._is_taking_over = True
        async with predecessors[-1]._commit_lock:
            last = predecessors[-1].store.record
        offsets = {cursor.shard_id: cursor.position.log_offset for cursor in last.cursors}
        if any(
            cursor.position.log_offset < offsets.get(cursor.shard_id, (0, 0)) for cursor in record.cursors
        ):
            return record
        return replace(published, version=(last.version or 0) + 1)

    async def _run_steps(
        self, schedule: Schedule, accesses: Sequence[StepAccess], runners: Sequence[ReplicaState]
    ) -> None:
        started_at = time.monotonic()
        with self.store.start_attempt() as attempt:
            for runner in runners:
                runner.has_failed_step = True
            layers, record = [], schedule.record
            for index, access in enumerate(accesses):
                step_input = schedule.steps[index] if index < len(schedule.steps) else StepInput()
                results = await self._run_step(step_input, access, index, record, attempt, runners)
                reports = [result.hot_key_reports for result in results]
                record = replace(record, hot_keys=advance_hot_keys(record.hot_keys, reports))
                record = replace(record, errors=merge_errors(result.errors for result in results))
                layers.append(tuple(piece for result in results for piece in result.pieces))
                record = replace(record, next_row_id=max(result.next_row_id for result in results))
                record = self._access.add_results(record, access, results)
            if record.errors.blocking.count and (base := self.store.record).version is None:
                record = replace(record, version=None, seeds=base.seeds)
                self._is_taking_over = False
            target = self.store.get_target(attempt, len(runners))
            await self.store.commit_layers(record, target, list(filter(None, layers)))
        for runner in runners:
            runner.set_head(target)
        _logger.debug(
            "view %r applied %d changes on %d ranges in %.3f s",
            record.name,
            sum(part.row_count for step in schedule.steps for group in step.groups for _, part in group),
            len(runners),
            time.monotonic() - started_at,
        )

    async def _run_step(
        self,
        step_input: StepInput,
        access: StepAccess,
        step_index: int,
        record: ViewRecord,
        attempt: Attempt,
        runners: Sequence[ReplicaState],
    ) -> list[StepDone]:
        """Run one step on all ranges."""
        base = self.store.record
        is_exact = base.version is not None and not base.repair_causes
        step = Step(
            record.next_row_id,
            step_input.has_partial_moves,
            is_exact,
            access.accesses,
            record.hot_keys,
            self._builds.get_config().cluster.hot_key_rows,
        )
        addresses = [runner.worker.address for runner in runners]
        target = self.store.get_target(attempt, len(runners))
        requests = []
        for runner, parts in zip(runners, step_input.distribute(len(runners), attempt.number), strict=True):
            reads = [(channel, part.extent) for channel, part in parts]
            hops = list_hops(len(runners), runner.replica_id.range_index)
            peers = {index: addresses[index] for hop in hops for index in hop.receivers}
            lookups = {
                name: item
                for name, item in access.targets.items()
                if get_lookup_range(name, len(runners)) == runner.replica_id.range_index
            }
            requests.append(
                RunStep(
                    runner.replica_id, attempt, step_index, base.manifest, target, peers, step, reads, lookups
                )
            )
        workers = [runner.worker for runner in runners]
        input_size = sum(part.decoded_size for group in step_input.groups for _, part in group)
        # If the step is slow on the standby too, the cause is probably the work. So each move waits longer.
        timeout = get_straggler_timeout(input_size) * _TIMEOUT_FACTOR_PER_MOVE**self._move_count
        return await run_step(workers, requests, timeout, self._replicas.has_standby)


def _describe_repair(record: ViewRecord) -> str | None:
    cause = next(iter(record.repair_causes.values()), None)
    return cause and f"repairing the view by comparing it with the source, because: {cause}"


def _clear_times(record: ViewRecord) -> ViewRecord:
    """Return `record` without what changes while its sources are idle."""
    return replace(record, cursors=tuple(replace(cursor, complete_at=0.0) for cursor in record.cursors))
