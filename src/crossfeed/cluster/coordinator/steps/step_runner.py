"""Running one step on all ranges, and leaving a worker that delays it. `retry_policy` decides when."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Collection, Sequence
from typing import Any

from crossfeed.cluster.coordinator.nodes.stragglers import StragglerDetector, query_activity
from crossfeed.cluster.coordinator.nodes.worker_pool import Worker
from crossfeed.cluster.coordinator.steps.retry_policy import AttemptProgress, get_sample_interval
from crossfeed.cluster.transport.connection import PeerUnreachableError
from crossfeed.cluster.transport.messages import (
    GroupStepDone,
    ReplicaActivity,
    RunGroupStep,
    RunStep,
    StepDone,
)
from crossfeed.engine.distribution.routing import list_groups
from crossfeed.model.addresses import Address
from crossfeed.model.errors import TransientError

_FALLBACK_TIMEOUT = 30.0
"""A worker that was chosen in spite of its demotion is expected to be slow, and so are its standbys."""


class SlowWorkerError(TransientError):
    """A step was abandoned, because a retry without the worker at `address` is expected to end sooner."""

    def __init__(self, message: str, address: Address) -> None:
        super().__init__(message)
        self.address = address


class StoreWaitError(SlowWorkerError):
    """A step waits for one worker's request to the object store. The cause may be the store or the link."""


def _build_stall_error(address: Address, activity: ReplicaActivity) -> SlowWorkerError:
    if 2 * activity.store_wait_seconds > activity.busy_seconds - activity.cpu_seconds:
        message = f"has waited {activity.store_wait_seconds:.0f} s for the object store"
        return StoreWaitError(f"the worker at {address} {message}", address)
    message = (
        f"has spent {activity.busy_seconds:.0f} s on one step, with {activity.cpu_seconds:.0f} s of CPU time"
    )
    return SlowWorkerError(f"the worker at {address} {message}", address)


async def run_step(
    workers: Sequence[Worker],
    requests: Sequence[RunStep],
    straggler_timeout: float,
    has_standby: Callable[[int], bool],
    stragglers: StragglerDetector,
    may_forward: bool = False,
    fallback_workers: Collection[Worker] = (),
    has_healthy_standby: Callable[[int], bool] = lambda range_index: False,
    prefetch_replies: Sequence[Awaitable[object]] = (),
    progress: AttemptProgress | None = None,
    reload_seconds: float = 0.0,
) -> list[StepDone]:
    """Send each worker its request, and return the replies. The first failure ends the wait.

    While the step is late, the workers' activity is added to the attempt's `progress`. If that shows a retry
    to be faster, `SlowWorkerError` names a demoted worker, or after `straggler_timeout` seconds a stalled
    one, provided that `has_standby` is true for its range index. A retry also costs `reload_seconds`.
    `fallback_workers` were chosen in spite of theirs, so for them `has_healthy_standby` must be true.

    With `may_forward`, the first worker of each group forwards the others' requests. The coordinator's
    messages then grow only with the square root of the ranges. With `prefetch_replies`, each range's request
    follows its item of them, whose failure is the step's.
    """

    def must_be_replaced(index: int) -> bool:
        has_replacement = has_healthy_standby if workers[index] in fallback_workers else has_standby
        return stragglers.is_demoted(workers[index]) and has_replacement(index)

    def may_leave_straggler(index: int) -> bool:
        is_overdue = workers[index] not in fallback_workers or time.monotonic() > fallback_deadline
        return is_overdue and has_standby(index)

    async def run_range(worker: Worker, index: int) -> StepDone:
        try:
            if prefetch_replies:
                await prefetch_replies[index]
            return await worker.connection.request(requests[index], StepDone)
        except PeerUnreachableError as error:
            if error.address == worker.address:
                raise
            if not must_be_replaced(index):
                error.address = await stragglers.attribute_lost_connection(worker, error.address)
            if error.address != worker.address and must_be_replaced(index):
                # Its own link is the likelier cause, and the peer may hold its standby.
                raise TransientError(f"the worker at {worker.address} is slow: {error}") from error
            raise

    async def run_ranges(indexes: Sequence[int]) -> list[StepDone]:
        connection = workers[indexes[0]].connection
        if len(indexes) == 1:
            return [await run_range(workers[indexes[0]], indexes[0])]
        request = RunGroupStep([(workers[index].address, requests[index]) for index in indexes])
        return (await connection.request(request, GroupStepDone)).results

    async def find_slow_worker(progress: AttemptProgress) -> SlowWorkerError:
        replicas = {worker: item.replica_id for worker, item in zip(workers, requests, strict=True)}
        interval, sampled_at = min(get_sample_interval(len(workers)), straggler_timeout), started_at
        while True:
            await asyncio.sleep(sampled_at + interval - time.monotonic())
            sampled_at = time.monotonic()
            try:
                activities = await asyncio.gather(
                    *map(query_activity, workers, (item.replica_id for item in requests))
                )
            except asyncio.CancelledError:
                stragglers.report_late_step(replicas)  # A slow link can delay the sample beyond the step.
                raise
            progress.record_sample(sampled_at - started_at, activities)
            if progress.excess_seconds:
                stragglers.report_late_step(replicas)
            for index, worker in enumerate(workers):
                if progress.is_retry_faster(stragglers.get_probe_delay(worker)) and must_be_replaced(index):
                    return SlowWorkerError(f"the worker at {worker.address} is slow", worker.address)
            stalled = progress.find_stalled_range(straggler_timeout)
            if stalled is not None and may_leave_straggler(stalled):
                return _build_stall_error(workers[stalled].address, progress.get_activity(stalled))

    progress, started_at = progress or AttemptProgress(), time.monotonic()
    progress.start_step(len(workers), reload_seconds)
    groups, fallback_deadline = list_groups(len(workers)), started_at + _FALLBACK_TIMEOUT
    may_forward &= len(groups) > 1
    # A range sends its lookups over the connection on which its request came.
    if not may_forward or prefetch_replies or any(request.lookup_targets for request in requests):
        groups = [range(index, index + 1) for index in range(len(workers))]
    replies = [asyncio.ensure_future(run_ranges(group)) for group in groups]
    all_replies, monitor = asyncio.gather(*replies), asyncio.create_task(find_slow_worker(progress))
    try:
        outcomes: list[asyncio.Future[Any]] = [all_replies, monitor]
        await asyncio.wait(outcomes, return_when=asyncio.FIRST_COMPLETED)
        if not all_replies.done():
            raise monitor.result()
        progress.finish_step(time.monotonic() - started_at)
        return [result for results in all_replies.result() for result in results]
    finally:
        monitor.cancel()
        for reply in replies:
            reply.cancel()
        # Retrieve the outcome, so that asyncio does not log an abandoned step's error.
        all_replies.add_done_callback(lambda future: future.cancelled() or future.exception())
