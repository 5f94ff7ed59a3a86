"""Running one step on all ranges, and giving up on a worker that holds it back."""

import asyncio
import statistics
import time
from collections.abc import Awaitable, Callable, Collection, Sequence

from crossfeed.cluster.coordinator.nodes.stragglers import StragglerDetector
from crossfeed.cluster.coordinator.nodes.worker_pool import Worker
from crossfeed.cluster.transport.connection import PeerUnreachableError
from crossfeed.cluster.transport.messages import (
    GroupStepDone,
    QueryReplica,
    ReplicaActivity,
    RunGroupStep,
    RunStep,
    StepDone,
)
from crossfeed.engine.distribution.routing import list_groups
from crossfeed.model.addresses import Address
from crossfeed.model.errors import TransientError

_LATE_SECONDS, _LATE_SECONDS_PER_RANGE = 0.7, 0.003
_MIN_STRAGGLER_TIMEOUT = 5.0
_FALLBACK_TIMEOUT = 30.0
"""A worker that was chosen in spite of its demotion is expected to be slow, and so are its standbys."""
_MIN_BYTES_PER_SECOND = 8 << 20
_STRAGGLER_FACTOR = 4


class SlowWorkerError(PeerUnreachableError):
    """A worker answers, but has computed for much longer than the others."""


class StoreWaitError(TransientError):
    """A step waits for one worker's request to the object store. The cause may be the store or the link."""

    def __init__(self, message: str, address: Address) -> None:
        super().__init__(message)
        self.address = address


def get_straggler_timeout(input_size: int) -> float:
    """Allow for the step's input, since one worker may have to read all of it while the others wait."""
    return _MIN_STRAGGLER_TIMEOUT + input_size / _MIN_BYTES_PER_SECOND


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
) -> list[StepDone]:
    """Send each worker its request, and return the replies. The first failure ends the wait.

    Every `straggler_timeout` seconds, the workers are asked whether one of them is the cause of the wait.
    That ends the wait too, once `has_standby` is true for its range index. So does a worker's demotion.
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

    groups, fallback_deadline = list_groups(len(workers)), time.monotonic() + _FALLBACK_TIMEOUT
    may_forward &= len(groups) > 1
    # A range sends its lookups over the connection on which its request came.
    if not may_forward or prefetch_replies or any(request.lookup_targets for request in requests):
        groups = [range(index, index + 1) for index in range(len(workers))]
    replies = [asyncio.ensure_future(run_ranges(group)) for group in groups]
    late_seconds = _LATE_SECONDS + _LATE_SECONDS_PER_RANGE * len(workers)
    all_replies = asyncio.gather(*replies)
    try:
        check_at = time.monotonic() + straggler_timeout
        while not (await asyncio.wait([all_replies], timeout=min(late_seconds, straggler_timeout)))[0]:
            stragglers.report_late_step({w: r.replica_id for w, r in zip(workers, requests, strict=True)})
            for index, worker in enumerate(workers):
                if must_be_replaced(index):
                    raise TransientError(f"the worker at {worker.address} is slow")
            if time.monotonic() >= check_at:
                await _check_progress(workers, requests, straggler_timeout, may_leave_straggler)
                check_at = time.monotonic() + straggler_timeout
        return [result for results in all_replies.result() for result in results]
    finally:
        for reply in replies:
            reply.cancel()
        # Retrieve the outcome, so that asyncio does not log an abandoned step's error.
        all_replies.add_done_callback(lambda future: future.cancelled() or future.exception())


async def _check_progress(
    workers: Sequence[Worker], requests: Sequence[RunStep], timeout: float, has_standby: Callable[[int], bool]
) -> None:
    activities = await asyncio.gather(
        *(
            worker.connection.request(QueryReplica(request.replica_id), ReplicaActivity)
            for worker, request in zip(workers, requests, strict=True)
        )
    )
    times = [activity.busy_seconds for activity in activities]
    index = times.index(max(times))
    if max(times) > max(timeout / 2, _STRAGGLER_FACTOR * statistics.median_low(times)) and has_standby(index):
        address, wait_seconds = workers[index].address, activities[index].store_wait_seconds
        if 2 * wait_seconds > max(times):
            message = f"the worker at {address} has waited {wait_seconds:.0f} s for the object store"
            raise StoreWaitError(message, address)
        raise SlowWorkerError(f"the worker at {address} has spent {max(times):.0f} s on one step", address)
