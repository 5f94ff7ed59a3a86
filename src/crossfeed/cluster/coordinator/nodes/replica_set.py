"""The replicas of one view on the workers, and the choice of which of them run the next version.

Takeover, rebalancing and the first load are one mechanism. Every placed replica follows the committed
manifests in the background. A range runs on its primary if that is warm, and otherwise on any replica
that is, so a worker that is still loading delays nothing.

So is a change of the number of ranges. The primaries of the new ranges load and follow while the old ranges
go on, and take over between two versions.

Loads share the object store with the running ranges, so only a few run at once. A range that has no loaded
replica is exempt from that limit, and missing copies of the running ranges precede the new ranges.
"""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.coordinator.nodes.worker_pool import Worker
from crossfeed.cluster.transport.connection import PeerUnreachableError
from crossfeed.cluster.transport.messages import Done, ReplicaId, SynchronizeReplica
from crossfeed.model.errors import CrossfeedError
from crossfeed.model.plan import Plan
from crossfeed.storage.manifest import ManifestRef
from crossfeed.storage.records import ViewDefinition

_MAX_WARM_DISTANCE = 2
_MAX_WAIT_FOR_PRIMARY = 1.0
_MAX_WAIT_FOR_RESIZE = 10.0
_MAX_WAIT_AFTER_DEMOTION = 5.0
_QUARANTINE_GRACE_PERIOD = 20.0
"""For this long after its quarantine, a worker may still be unreachable. No step is abandoned for it."""
_MIN_STANDBY_SYNC_INTERVAL, _STANDBY_SYNCS_PER_SECOND = 1.0, 100
"""A standby applies several versions at once, which costs about as much as one."""
_SYNC_PHASE_COUNT = 7
_RETRY_DELAY = 1.0
_MIN_LOAD_LIMIT = 2
_RANGES_PER_LOAD = 4
_MAX_GROWTH_FACTOR = 4
"""A new range reads all that the wider, running range writes. So a larger growth takes several resizes."""
_logger = logging.getLogger(__name__)


@dataclass(eq=False)
class ReplicaState:
    """What the coordinator knows of a replica.

    Attributes:
        head: The manifest that it holds. None if it has not loaded one.
        current_at: A monotonic time at which `head` was the newest manifest.
        pinned_sequence: The oldest manifest whose objects it may still read.
        was_announced: The worker already held it when it connected, so it may be warm.
        has_failed_step: It may be in the middle of a step, and must be synchronized.
        failure_count: How many of its synchronizations have failed.
        sync_started_at: Set while a synchronization is running.
        was_quarantined: Its worker was, when it was last chosen to run.
        excluded_until: The end of the quarantine in which it has failed a step.
        has_plans: It has received the group's current plans.
    """

    worker: Worker
    replica_id: ReplicaId
    pinned_sequence: int
    was_announced: bool
    head: ManifestRef | None = None
    current_at: float = 0.0
    has_failed_step: bool = False
    failure_count: int = 0
    sync_started_at: float | None = None
    sync_task: asyncio.Task[None] | None = None
    was_quarantined: bool = False
    excluded_until: float = 0.0
    has_plans: bool = False

    @property
    def standby_sync_interval(self) -> float:
        return max(_MIN_STANDBY_SYNC_INTERVAL, self.replica_id.range_count / _STANDBY_SYNCS_PER_SECOND)

    def set_head(self, head: ManifestRef) -> None:
        self.head, self.pinned_sequence, self.has_failed_step = head, head.sequence, False
        self.current_at = self.sync_started_at or time.monotonic()

    def is_sync_due(self) -> bool:
        """Return whether a standby should catch up. Those of a large view take turns over the interval."""
        now, interval = time.monotonic(), self.standby_sync_interval
        if interval == _MIN_STANDBY_SYNC_INTERVAL:
            return now - self.current_at >= interval
        phase = self.replica_id.range_index / _SYNC_PHASE_COUNT
        return int(now / interval + phase) > int(self.current_at / interval + phase)

    def is_excluded(self) -> bool:
        """An unreachable worker is ready first after each failure, so slower standbys would never run."""
        return self.worker.is_quarantined and time.monotonic() <= self.excluded_until

    def is_cold(self) -> bool:
        """Return whether a synchronization has to load all rows of the range."""
        return self.head is None and not self.was_announced

    def is_ready(self, head: ManifestRef) -> bool:
        return (
            self.head == head and self.has_plans and not self.has_failed_step and self.sync_started_at is None
        )

    def is_catching_up(self, max_wait: float) -> bool:
        """Return whether the replica is loaded, and has not synchronized for over `max_wait` seconds."""
        now = time.monotonic()
        return self.head is not None and now - (self.sync_started_at or now) <= max_wait

    def is_warm(self, head: ManifestRef, committed_at: float, max_wait: float) -> bool:
        """Return whether the replica is ready, or should be within `max_wait` seconds."""
        if self.head is None or not self.is_catching_up(max_wait):
            return False
        is_recent = committed_at - self.current_at <= self.standby_sync_interval + max_wait
        return is_recent or head.sequence - self.head.sequence <= _MAX_WARM_DISTANCE


_Ranges = list[dict[Worker, ReplicaState]]


def _list_states(ranges: _Ranges) -> list[ReplicaState]:
    return [state for states in ranges for state in states.values()]


class ReplicaSet:
    """The replicas of the group of `definition`.

    Attributes:
        error: Why the last synchronization failed, if it did.
        needs_one_range: The build should run on one worker, whatever their number.
    """

    def __init__(self, definition: ViewDefinition, membership: Membership) -> None:
        self._definition = definition
        self._plans: tuple[Plan, ...] = (definition.plan,)
        self._plan_revision = 0
        self._membership = membership
        self._ranges: _Ranges = []
        self._next_ranges: _Ranges = []
        self._known_workers: set[Worker] = set()
        self._has_had_runners = False
        self._head = ManifestRef()
        self._committed_at = 0.0
        self.error: CrossfeedError | None = None
        self.needs_one_range = False

    def set_plans(self, plans: tuple[Plan, ...], plan_revision: int) -> None:
        """No replica is ready until it has received a new `plan_revision`."""
        has_changed = plan_revision != self._plan_revision
        self._plans, self._plan_revision = plans, plan_revision
        for state in _list_states(self._ranges + self._next_ranges) if has_changed else ():
            state.has_plans = False

    def find_runners(self, head: ManifestRef) -> list[ReplicaState] | None:
        """Move all replicas toward `head`. Return a ready one for each range, or None if that takes time.

        Must not be called while a step is running.
        """
        self._set_head(head)
        if not self._has_had_runners:
            if (range_count := self._choose_first_range_count()) == len(self._next_ranges):
                self._switch_ranges()  # `_find_states` tells the two lists apart by their lengths.
            self._set_range_count(self._ranges, range_count)
        self._adopt_announced_replicas(head)
        is_switching = self._update_next_ranges(head)
        placement = self._membership.get_build_placement(self._definition.group, len(self._ranges))
        runners = [self._update_range(self._ranges, *item, head) for item in enumerate(placement)]
        self._start_waiting_loads()
        ready = [runner for runner in runners if runner]
        if is_switching or len(ready) < len(runners):
            return None
        self._has_had_runners = True
        for runner in ready:
            runner.was_quarantined = runner.worker.is_quarantined
        return ready

    def synchronize_standbys(self, head: ManifestRef, runners: Sequence[ReplicaState]) -> bool:
        """Move the loaded standbys toward `head`, while `runners` may be running a step.

        Return false if `find_runners` has more to do: a range must move, or a replica must be loaded.
        """
        self._set_head(head)
        is_stable = not self._next_ranges and len(self._ranges) == self._get_target_range_count()
        placement = self._membership.get_build_placement(self._definition.group, len(self._ranges))
        for states, placed, runner in zip(self._ranges, placement, runners, strict=True):
            is_stable &= placed[:1] == [runner.worker] and len(placed) == len(states)
            for state in map(states.get, placed):
                if state is None or state.head is None or not state.worker.is_connected:
                    is_stable = False
                elif state is not runner and state.sync_started_at is None and state.is_sync_due():
                    self._start_synchronization(state, head)
        return is_stable

    def has_standby(self, range_index: int) -> bool:
        """Return whether the range is loaded on more than one worker."""
        return sum(state.head is not None for state in self._ranges[range_index].values()) > 1

    def has_healthy_standby(self, range_index: int) -> bool:
        """Return whether a worker that is neither demoted nor quarantined has synchronized the range."""
        return any(
            state.head is not None and state.sync_started_at is None
            for state in self._select_healthy(self._ranges[range_index])
            if time.monotonic() > state.worker.quarantined_until + _QUARANTINE_GRACE_PERIOD
        )

    def get_pins(self) -> Iterator[int]:
        return (state.pinned_sequence for state in _list_states(self._ranges + self._next_ranges))

    def close(self) -> None:
        self._membership.forget_single_range(self._definition.group)
        for state in _list_states(self._ranges + self._next_ranges):
            self._release_replica(state)

    def _set_head(self, head: ManifestRef) -> None:
        self._membership.refresh()
        if head != self._head:
            self._head, self._committed_at = head, time.monotonic()

    def _get_target_range_count(self) -> int:
        return 1 if self.needs_one_range else self._membership.range_count

    def _choose_first_range_count(self) -> int:
        """Go on with the ranges that an earlier coordinator used, if the workers still hold them."""
        counts = Counter(
            replica_id.range_count
            for worker in self._membership.workers
            for replica_id in worker.last_run_ids
            if replica_id.build == self._definition.group
        )
        return max(counts, key=counts.__getitem__, default=self._get_target_range_count())

    def _set_range_count(self, ranges: _Ranges, range_count: int) -> None:
        """Replace `ranges` by empty ones if their number differs, and release their replicas."""
        if len(ranges) != range_count:
            if len(ranges) == 1:
                self._membership.forget_single_range(self._definition.group)
            for state in _list_states(ranges):
                self._release_replica(state)
            ranges[:] = [{} for _ in range(range_count)]
            self._known_workers.clear()

    def _switch_ranges(self) -> None:
        self._set_range_count(self._ranges, 0)
        self._ranges, self._next_ranges = self._next_ranges, []

    def _adopt_announced_replicas(self, head: ManifestRef) -> None:
        """Track what new workers hold. Other ranges are released only once it is certain which are in use."""
        for worker in set(self._membership.workers) - self._known_workers:
            for replica_id in [item for item in worker.replica_ids if item.build == self._definition.group]:
                if (states := self._find_states(replica_id)) is not None:
                    states.setdefault(worker, ReplicaState(worker, replica_id, head.sequence, True))
                elif self._has_had_runners:
                    worker.release_replica(replica_id)
        self._known_workers = set(self._membership.workers if self._has_had_runners else ())

    def _update_next_ranges(self, head: ManifestRef) -> bool:
        """Advance a change of the number of ranges. Return whether versions must wait for its last step."""
        range_count = min(self._get_target_range_count(), _MAX_GROWTH_FACTOR * len(self._ranges))
        self._set_range_count(self._next_ranges, 0 if range_count == len(self._ranges) else range_count)
        if not self._next_ranges:
            return False
        runners = [
            self._update_range(self._next_ranges, index, placed[:1], head)
            for index, placed in enumerate(
                self._membership.get_build_placement(self._definition.group, range_count)
            )
        ]
        if all(runners):
            _logger.info("view %r now has %d partition ranges", self._definition.name, range_count)
            self._switch_ranges()
            self._has_had_runners = True
            return False
        return all(
            any(state.is_warm(head, self._committed_at, _MAX_WAIT_FOR_RESIZE) for state in states.values())
            for states in self._next_ranges
        )

    def _update_range(
        self, ranges: _Ranges, range_index: int, placed: list[Worker], head: ManifestRef
    ) -> ReplicaState | None:
        states = ranges[range_index]
        for worker in placed:
            if worker not in states:
                replica_id = ReplicaId(self._definition.group, len(ranges), range_index)
                states[worker] = ReplicaState(worker, replica_id, head.sequence, False)
                worker.replica_ids.add(replica_id)

        primary = states[placed[0]] if placed and placed[0].is_connected else None
        is_primary_ready = primary is not None and primary.is_ready(head)
        for state in list(states.values()):
            if state.has_failed_step and state.was_quarantined:
                state.excluded_until = state.worker.quarantined_until
            is_cold = state.is_cold()
            is_redundant = state.worker not in placed and (is_primary_ready or (is_cold and bool(placed)))
            is_due = not is_primary_ready or state.is_sync_due()
            if is_redundant or not state.worker.is_connected:
                self._release_replica(state)
            elif (
                is_cold and head.sequence and not (state is primary and self._is_range_lost(state.replica_id))
            ):
                continue  # Left to `_start_waiting_loads`.
            elif is_due and not state.is_ready(head) and state.sync_started_at is None:
                self._start_synchronization(state, head)

        if primary and primary.is_warm(head, self._committed_at, _MAX_WAIT_FOR_PRIMARY):
            return primary if is_primary_ready else None
        loaded = [state for state in states.values() if state.head is not None]
        usable = [state for state in loaded if not state.is_excluded()] or loaded
        ready = [state for state in usable if state.is_ready(head)]
        healthy = self._select_healthy(states)
        if any(state.is_catching_up(_MAX_WAIT_AFTER_DEMOTION) for state in healthy):
            # A step that starts on a demoted worker would be abandoned once the healthy one is ready.
            ready = [state for state in ready if state in healthy]
        return next(iter(ready), None)

    def _select_healthy(self, states: dict[Worker, ReplicaState]) -> list[ReplicaState]:
        return [
            state
            for worker, state in states.items()
            if worker.is_connected and not worker.is_quarantined and not self._membership.is_demoted(worker)
        ]

    def _start_waiting_loads(self) -> None:
        load_limit = max(_MIN_LOAD_LIMIT, len(self._ranges) // _RANGES_PER_LOAD)
        states = _list_states(self._ranges + self._next_ranges)
        waiting = [state for state in states if state.is_cold() and state.sync_started_at is None]
        for state in sorted(waiting, key=lambda item: item.failure_count):
            state.pinned_sequence = self._head.sequence
            if len(self._membership.replica_loads) < load_limit:
                self._start_synchronization(state, self._head)

    def _start_synchronization(self, state: ReplicaState, head: ManifestRef) -> None:
        state.sync_started_at = time.monotonic()
        state.sync_task = asyncio.create_task(self._synchronize_replica(state, head))
        if state.is_cold():
            self._membership.replica_loads.add((state.worker, state.replica_id))

    def _find_states(self, replica_id: ReplicaId) -> dict[Worker, ReplicaState] | None:
        ranges = self._ranges if replica_id.range_count == len(self._ranges) else self._next_ranges
        return ranges[replica_id.range_index] if replica_id.range_count == len(ranges) else None

    def _is_range_lost(self, replica_id: ReplicaId) -> bool:
        """Return whether versions need the range of `replica_id`, and no connected worker has loaded it."""
        return replica_id.range_count == len(self._ranges) and all(
            state.head is None or not state.worker.is_connected
            for state in self._ranges[replica_id.range_index].values()
        )

    def _release_replica(self, state: ReplicaState) -> None:
        states = self._find_states(state.replica_id)
        assert states is not None
        del states[state.worker]
        state.worker.release_replica(state.replica_id)
        self._membership.replica_loads.discard((state.worker, state.replica_id))
        if state.sync_task:
            state.sync_task.cancel()

    async def _synchronize_replica(self, state: ReplicaState, head: ManifestRef) -> None:
        was_cold, revision = state.is_cold(), self._plan_revision
        plans = () if state.has_plans and state.head and not state.has_failed_step else self._plans
        try:
            await state.worker.connection.request(
                SynchronizeReplica(state.replica_id, plans, head, revision), Done
            )
            state.set_head(head)
            state.has_plans, self.error = revision == self._plan_revision, None
        except CrossfeedError as error:
            state.head, state.pinned_sequence, self.error = None, head.sequence, error
            state.failure_count += 1
            if isinstance(error, PeerUnreachableError) and self._is_range_lost(state.replica_id):
                self._membership.quarantine_worker(error.address)
        if was_cold:
            self._membership.replica_loads.discard((state.worker, state.replica_id))
            self._start_waiting_loads()
        if state.head is None:
            await asyncio.sleep(_RETRY_DELAY)
        state.sync_started_at = None
        self._membership.signal_change()
