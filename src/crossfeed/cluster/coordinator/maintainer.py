"""The loop that produces the versions of one build."""

import asyncio
import logging
import time
from collections.abc import Sequence

from msgspec.structs import replace

from crossfeed.cluster.connection import PeerUnreachableError
from crossfeed.cluster.coordinator.membership import Membership
from crossfeed.cluster.coordinator.replica_set import ReplicaSet, ReplicaState
from crossfeed.cluster.coordinator.scheduling import STEP_SIZE_PER_RANGE, Schedule, Scheduler, SegmentReader
from crossfeed.cluster.coordinator.view_store import ViewStore
from crossfeed.cluster.messages import Attempt, RunStep, StepDone, ViewReport
from crossfeed.cluster.node import RepeatedErrorLog
from crossfeed.engine.dataflow import Step
from crossfeed.model.errors import DataError, TransientError
from crossfeed.storage.layers import Layer
from crossfeed.storage.records import ViewDefinition, ViewRecord

_TRANSIENT_RETRY_DELAY = 0.1
_DATA_ERROR_RETRY_DELAY = 3.0
_TRANSIENT_ERROR_REPORT_DELAY = 10.0
_MAX_STEP_SIZE_FACTOR = 16
_logger = logging.getLogger(__name__)


class ViewMaintainer:
    """Commits versions of `definition`, at most one per `version_interval` seconds.

    If the build replaces a `predecessor`, that one goes on until this one is exact. It is then paused, and
    this one is published once it has reached the same positions. So readers never see one go back.
    """

    def __init__(
        self,
        definition: ViewDefinition,
        store: ViewStore,
        membership: Membership,
        read_segment: SegmentReader,
        version_interval: float,
        predecessor: "ViewMaintainer | None",
    ) -> None:
        self.definition = definition
        self.store = store
        self.predecessor = predecessor
        self._membership = membership
        self._read_segment = read_segment
        self._version_interval = version_interval
        self._shard_ids = list(definition.get_tables_by_shard())
        self._replicas = ReplicaSet(definition, membership)
        self._errors = RepeatedErrorLog(f"view {definition.name!r}")
        self._latest = store.record  # The committed record, with newer `complete_at` times.
        self._progress = "starting"
        self._failing_since: float | None = None
        self._step_size_factor = 1
        self._commit_lock = asyncio.Lock()
        self._is_paused = False

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self.store.compact_continuously())
                tasks.create_task(self.store.collect_garbage_continuously(self._replicas.get_pins))
                tasks.create_task(self._commit_continuously())
        finally:
            self._replicas.close()

    async def pause(self) -> ViewRecord:
        """Stop committing versions, and return the last one."""
        async with self._commit_lock:
            self._is_paused = True
            return self.store.record

    def publish_report(self) -> None:
        error = self._errors.message
        is_backfilling = self._latest.version is None
        message = error or (self._progress if is_backfilling else "")
        self._membership.publish(ViewReport(self._latest, message, error is not None))

    async def _commit_continuously(self) -> None:
        while True:
            started_at = time.monotonic()
            try:
                async with self._commit_lock:
                    has_committed = not self._is_paused and await self._commit_next_version()
            except DataError as error:
                # A later change may repair the row, and a larger step nets the two out.
                self._step_size_factor = min(2 * self._step_size_factor, _MAX_STEP_SIZE_FACTOR)
                self._errors.set_error(str(error))
                await asyncio.sleep(_DATA_ERROR_RETRY_DELAY)
            except TransientError as error:
                if isinstance(error, PeerUnreachableError):
                    self._membership.quarantine_worker(error.address)
                self._report_delay(str(error))
                await asyncio.sleep(_TRANSIENT_RETRY_DELAY)
            else:
                if has_committed and self._latest.version is not None:
                    self._replicas.find_runners(self.store.record.manifest)
                    await asyncio.sleep(started_at + self._version_interval - time.monotonic())
                elif not has_committed:
                    await self._membership.wait_for_change()

    def _report_delay(self, cause: str) -> None:
        """Report a condition that normally passes by itself, if it has lasted."""
        self._failing_since = self._failing_since or time.monotonic()
        if time.monotonic() - self._failing_since >= _TRANSIENT_ERROR_REPORT_DELAY:
            self._errors.set_error(cause)

    def _find_stop_cause(self) -> str | None:
        if self.definition.is_frozen:
            return "the configuration of one of its tables has changed, and the view is being rebuilt"
        return next(filter(None, map(self._membership.get_capture_error, self._shard_ids)), None)

    async def _commit_next_version(self) -> bool:
        """Commit what is available. Return false if that is nothing."""
        await self.store.commit_finished_merge()
        self._latest = replace(self._latest, manifest=self.store.record.manifest)
        runners = None if self.definition.is_frozen else self._replicas.find_runners(self._latest.manifest)
        if cause := self._find_stop_cause():
            self._errors.set_error(cause)
            return False
        if not all(shard_id in self._membership.captures for shard_id in self._shard_ids):
            return False
        scheduler = Scheduler(
            self.definition, {key: self._membership.captures[key].record for key in self._shard_ids}
        )
        if self._latest.version is None:
            self._progress = scheduler.describe_progress(self._latest)
        if runners is None:
            idle_cause = (
                "workers are loading the view" if self._membership.workers else "no worker is running"
            )
            self._report_delay(self._replicas.error or idle_cause)
            return False

        step_size = STEP_SIZE_PER_RANGE * len(runners) * self._step_size_factor
        schedule = await asyncio.to_thread(
            scheduler.create_schedule, self._latest, step_size, self._read_segment
        )
        record = await self._assign_version(schedule.record, scheduler)
        has_changed = bool(schedule.steps) or _clear_times(record) != _clear_times(self._latest)
        if schedule.steps:
            await self._run_steps(Schedule(schedule.steps, record), runners)
        elif has_changed:
            await self.store.commit_record(record)
        if self._latest.version is None and record.version is not None:
            _logger.info("view %r is published", self.definition.name)
        self._latest = self.store.record if has_changed else record
        self._failing_since, self._step_size_factor = None, 1
        self._errors.set_error(None)
        if has_changed:
            self.publish_report()
        return has_changed

    async def _assign_version(self, record: ViewRecord, scheduler: Scheduler) -> ViewRecord:
        """Number `record` if it may be published and has moved."""
        if record.version is not None:
            has_moved = _clear_times(record) != _clear_times(self._latest)
            return replace(record, version=record.version + has_moved)
        if not scheduler.is_exact(record):
            return record
        if self.predecessor is None:
            return replace(record, version=1)
        last = await self.predecessor.pause()
        offsets = {cursor.shard_id: cursor.position.log_offset for cursor in last.cursors}
        if any(
            cursor.position.log_offset < offsets.get(cursor.shard_id, (0, 0)) for cursor in record.cursors
        ):
            return record
        return replace(record, version=(last.version or 0) + 1)

    async def _run_steps(self, schedule: Schedule, runners: Sequence[ReplicaState]) -> None:
        with self.store.start_attempt() as attempt:
            for runner in runners:
                runner.has_failed_step = True
            layers, next_row_id = [], schedule.record.next_row_id
            for step_index in range(len(schedule.steps)):
                layer, next_row_id = await self._run_step(schedule, step_index, next_row_id, attempt, runners)
                layers += [layer] if layer else []
            await self.store.commit_layers(replace(schedule.record, next_row_id=next_row_id), attempt, layers)
        head = self.store.record.manifest
        for runner in runners:
            runner.head, runner.pinned_sequence, runner.has_failed_step = head, head.sequence, False

    async def _run_step(
        self,
        schedule: Schedule,
        step_index: int,
        first_row_id: int,
        attempt: Attempt,
        runners: Sequence[ReplicaState],
    ) -> tuple[Layer, int]:
        """Run one step on all ranges. Return its layer and the next unused row id."""
        step_input, base = schedule.steps[step_index], self.store.record
        step = Step(first_row_id, step_input.has_partial_moves, is_exact=base.version is not None)
        peers, target = [runner.worker.address for runner in runners], self.store.get_target(attempt)
        requests = []
        for runner, parts in zip(runners, step_input.distribute(len(runners), attempt.number), strict=True):
            reads = [(channel, part.extent) for channel, part in parts]
            request = RunStep(
                runner.replica_id, attempt, step_index, base.manifest, target, peers, step, reads
            )
            requests.append(asyncio.ensure_future(runner.worker.connection.request(request, StepDone)))
        try:
            results = await asyncio.gather(*requests)
        finally:
            for future in requests:
                future.cancel()
        return tuple(piece for item in results for piece in item.pieces), max(r.next_row_id for r in results)


def _clear_times(record: ViewRecord) -> ViewRecord:
    """Return `record` without what changes while its sources are idle."""
    return replace(record, cursors=tuple(replace(cursor, complete_at=0.0) for cursor in record.cursors))
