"""Reading ahead in a backfill: workers read and exchange the next versions' chunks while they join this one.

Which chunks a version loads depends on no result of its parent, so it can be planned before the parent has
run. A plan is made ahead only if it changes nothing in the record but `loaded_chunk_counts`, and only those
are carried over to the parent's result.
"""

import asyncio
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass

from msgspec.structs import replace

from crossfeed.cluster.coordinator.builds.phases import set_mirror_sets
from crossfeed.cluster.coordinator.steps.version_planner import PlannedVersion
from crossfeed.cluster.transport.messages import Attempt, Done
from crossfeed.model.errors import TransientError
from crossfeed.storage.group_record import GroupRecord

_MAX_PREFETCH_COUNT = 2
"""Besides that of the running step. Two hops of exchange take longer than one join."""

PlanVersion = Callable[[GroupRecord], Awaitable[PlannedVersion | None]]


@dataclass(frozen=True)
class Prefetch:
    """`replies` has, for each range, that to its `StageInputs`."""

    attempt: Attempt
    replies: Sequence[asyncio.Future[Done]]

    def cancel_requests(self) -> None:
        for reply in self.replies:
            if not (reply.cancel() or reply.cancelled()):
                reply.exception()  # Otherwise asyncio logs the error of an abandoned request.


def _copy_chunk_counts(source: GroupRecord, target: GroupRecord) -> GroupRecord:
    counts: Mapping[int, dict[str, int]] = {b: s.loaded_chunk_counts for b, s in source.mirror_sets.items()}
    return set_mirror_sets(
        target, *(replace(s, loaded_chunk_counts=counts[b]) for b, s in target.mirror_sets.items())
    )


class ChunkPrefetcher:
    """Plans the successors of `record` in a task, and calls `start_prefetch` for each, until `close`."""

    def __init__(
        self,
        record: GroupRecord,
        plan_chunks: PlanVersion,
        start_prefetch: Callable[[PlannedVersion], Prefetch],
    ) -> None:
        self._plan_chunks = plan_chunks
        self._start_prefetch = start_prefetch
        self._slots = asyncio.Semaphore(_MAX_PREFETCH_COUNT)
        self._queue: asyncio.Queue[PlannedVersion | None] = asyncio.Queue()
        self._prefetches: list[Prefetch] = []
        self._task = asyncio.create_task(self._plan_versions(record))
        self._task.add_done_callback(lambda task: self._queue.put_nowait(None))

    async def pop_successor(self, parent: GroupRecord) -> tuple[PlannedVersion, Prefetch] | None:
        """`parent` is the result of the previous version. None ends the sequence."""
        if (planned := await self._queue.get()) is None:
            self._task.result()
            return None
        self._slots.release()
        record = _copy_chunk_counts(planned.record, parent)
        return PlannedVersion(planned.steps, record, planned.stop_causes), self._prefetches.pop(0)

    def close(self) -> None:
        self._task.cancel()
        for prefetch in self._prefetches:
            prefetch.cancel_requests()

    async def _plan_versions(self, record: GroupRecord) -> None:
        with suppress(TransientError):  # The next version that is not planned ahead reports it.
            while await self._slots.acquire() and (planned := await self._plan_chunks(record)):
                if len(planned.steps) != 1 or planned.steps[0].step_input.has_partial_moves:
                    return
                if planned.record != _copy_chunk_counts(planned.record, record):
                    return
                self._prefetches.append(self._start_prefetch(planned))
                self._queue.put_nowait(planned)
                record = planned.record
