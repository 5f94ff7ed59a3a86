"""The replicas of one view on the workers, and the choice of which of them run the next version.

Takeover, rebalancing and the first load are one mechanism. Every placed replica follows the committed
manifests in the background. A range runs on its primary if that is warm, and otherwise on any replica
that is, so a worker that is still loading delays nothing.
"""

import asyncio
import time
from collections.abc import Iterator
from dataclasses import dataclass

from crossfeed.cluster.coordinator.membership import Membership, Worker
from crossfeed.cluster.messages import Done, ReplicaId, SynchronizeReplica
from crossfeed.model.errors import CrossfeedError
from crossfeed.storage.manifest import ManifestRef
from crossfeed.storage.records import ViewDefinition

_MAX_WARM_DISTANCE = 2
_MAX_WAIT_FOR_PRIMARY = 1.0
_RETRY_DELAY = 1.0


@dataclass(eq=False)
class ReplicaState:
    """What the coordinator knows of a replica.

    Attributes:
        head: The manifest that it holds. None if it has not loaded one.
        pinned_sequence: The oldest manifest whose objects it may still read.
        was_announced: The worker already held it when it connected, so it may be warm.
        has_failed_step: It may be in the middle of a step, and must be synchronized.
        sync_started_at: Set while a synchronization is running.
    """

    worker: Worker
    replica_id: ReplicaId
    pinned_sequence: int
    was_announced: bool
    head: ManifestRef | None = None
    has_failed_step: bool = False
    sync_started_at: float | None = None
    sync_task: asyncio.Task[None] | None = None

    def is_ready(self, head: ManifestRef) -> bool:
        return self.head == head and not self.has_failed_step and self.sync_started_at is None

    def is_warm(self, head: ManifestRef) -> bool:
        """Return whether the replica is ready, or is about to be."""
        is_slow = time.monotonic() - (self.sync_started_at or time.monotonic()) > _MAX_WAIT_FOR_PRIMARY
        return (
            self.head is not None and head.sequence - self.head.sequence <= _MAX_WARM_DISTANCE and not is_slow
        )


class ReplicaSet:
    """`error` is the reason why the last synchronization failed, if it did."""

    def __init__(self, definition: ViewDefinition, membership: Membership) -> None:
        self._definition = definition
        self._membership = membership
        self._states: list[dict[Worker, ReplicaState]] = [{} for _ in range(membership.range_count)]
        self.error: str | None = None

    def find_runners(self, head: ManifestRef) -> list[ReplicaState] | None:
        """Move all replicas toward `head`. Return a ready one for each range, or None if that takes time.

        Must not be called while a step is running.
        """
        self._membership.refresh()
        runners = [self._update_range(index, head) for index in range(len(self._states))]
        ready = [runner for runner in runners if runner]
        return ready if len(ready) == len(runners) else None

    def has_standbys(self) -> bool:
        """Return whether every range is loaded on more than one worker."""
        return all(sum(state.head is not None for state in states.values()) > 1 for states in self._states)

    def get_pins(self) -> Iterator[int]:
        return (state.pinned_sequence for states in self._states for state in states.values())

    def close(self) -> None:
        for states in self._states:
            for state in list(states.values()):
                self._release_replica(state)

    def _update_range(self, range_index: int, head: ManifestRef) -> ReplicaState | None:
        replica_id = ReplicaId(self._definition.build, len(self._states), range_index)
        states, placed = self._states[range_index], self._membership.placement[range_index]
        holders = [worker for worker in self._membership.workers if replica_id in worker.replica_ids]
        for worker in (*placed, *holders):
            if worker not in states:
                states[worker] = ReplicaState(worker, replica_id, head.sequence, worker in holders)
                worker.replica_ids.add(replica_id)

        primary = states[placed[0]] if placed else None
        for state in list(states.values()):
            is_superseded = primary is not None and primary.is_ready(head) and state.worker not in placed
            is_cold = state.head is None and not state.was_announced
            is_useless = is_cold and bool(placed) and state.worker not in placed
            if is_superseded or is_useless or not state.worker.is_connected:
                self._release_replica(state)
            elif not state.is_ready(head) and state.sync_started_at is None:
                state.sync_started_at = time.monotonic()
                state.sync_task = asyncio.create_task(self._synchronize_replica(state, head))

        if primary and primary.worker.is_connected and primary.is_warm(head):
            return primary if primary.is_ready(head) else None
        return next((state for state in states.values() if state.is_ready(head)), None)

    def _release_replica(self, state: ReplicaState) -> None:
        del self._states[state.replica_id.range_index][state.worker]
        state.worker.release_replica(state.replica_id)
        if state.sync_task:
            state.sync_task.cancel()

    async def _synchronize_replica(self, state: ReplicaState, head: ManifestRef) -> None:
        try:
            await state.worker.connection.request(
                SynchronizeReplica(state.replica_id, self._definition.plan, head), Done
            )
            state.head, state.has_failed_step, self.error = head, False, None
        except CrossfeedError as error:
            state.head, self.error = None, str(error)
            await asyncio.sleep(_RETRY_DELAY)
        state.pinned_sequence, state.sync_started_at = head.sequence, None
        self._membership.signal_change()
