"""The workers that are connected to the coordinator, their health, and the ranges that each should hold."""

import asyncio
import logging
import time
from dataclasses import dataclass, field

from crossfeed.cluster.coordinator.nodes.placement import (
    FailureDomain,
    fit_range_count,
    is_resize_useful,
    place_ranges,
)
from crossfeed.cluster.transport.connection import Connection
from crossfeed.cluster.transport.messages import (
    HandoverDone,
    NodeState,
    ReleaseReplica,
    ReplicaId,
    WorkerHello,
)
from crossfeed.model.addresses import Address

_WORKER_ARRIVAL_TIMEOUT = 3.0
_GROW_DELAY = 5.0
_SINGLE_RANGES = 0
"""Stands for the builds with one range, among the range counts whose placement is balanced."""
_SIGNAL_INTERVAL_PER_RANGE = 0.0005
_QUARANTINE_DURATION = 20.0
_FIRST_CONNECTION_TIMEOUT = 10.0
_logger = logging.getLogger(__name__)


@dataclass(eq=False)
class Worker:
    """One connection from a worker.

    Attributes:
        replica_ids: The replicas that it may hold.
        last_run_ids: Those that had last run steps when it connected.
    """

    connection: Connection
    address: Address
    replica_ids: set[ReplicaId] = field(default_factory=set)
    last_run_ids: set[ReplicaId] = field(default_factory=set)
    quarantined_until: float = 0.0

    @property
    def is_quarantined(self) -> bool:
        return time.monotonic() <= self.quarantined_until

    @property
    def is_connected(self) -> bool:
        return not self.connection.closed.is_set()

    def release_replica(self, replica_id: ReplicaId) -> None:
        self.replica_ids.discard(replica_id)
        self.connection.notify(ReleaseReplica(replica_id))


class WorkerPool:
    """The part of `Membership` that places ranges.

    Attributes:
        range_count: The number of ranges that views should have. It follows the number of workers.
        range_limit: The number that the data needs, if there is a view.
        next_change: Is set, and then replaced, when a node or a replica has news.
        replica_loads: The replicas, of all views, whose rows are being loaded.
    """

    def __init__(self, range_count: int, standby_count: int, shrink_delay: float) -> None:
        self._node_states: dict[Connection, NodeState] = {}
        self.range_count = range_count
        self.range_limit: int | None = None
        self.workers: list[Worker] = []
        self.replica_loads: set[tuple[Worker, ReplicaId]] = set()
        self._standby_count = standby_count
        self._shrink_delay = shrink_delay
        self._usable_workers: list[Worker] | None = None
        self._placements: dict[int, list[list[Worker]]] = {}
        self._single_range_placements: dict[int, list[Worker]] = {}
        self._balanced_counts: set[int] = set()
        self._started_at = time.monotonic()
        self._workers_changed_at: float | None = None
        self._max_worker_count = 0
        self.is_lease_overdue = False
        self._demoted_until: dict[Address, float] = {}
        self._is_signal_pending = False
        self.next_change = asyncio.Event()

    @property
    def placement(self) -> list[list[Worker]]:
        return self.get_placement(self.range_count)

    def get_placement(self, range_count: int) -> list[list[Worker]]:
        """Return the primary and then the standbys of each of `range_count` ranges.

        Until the workers have arrived, these are only the copies that exist.
        """
        placement = self._placements.get(range_count) or [[] for _ in range(range_count)]
        if self._usable_workers is not None and range_count not in self._balanced_counts:
            _logger.info("placing %d partition ranges on %d workers", range_count, len(self._usable_workers))
            placement = self._place_ranges(placement)
            self._balanced_counts.add(range_count)
        self._placements[range_count] = placement
        return list(map(self._sort_by_demotion, placement)) if self._demoted_until else placement

    def _sort_by_demotion(self, workers: list[Worker]) -> list[Worker]:
        """The worker that was demoted last is the least likely to have recovered."""
        return sorted(workers, key=lambda worker: self._demoted_until.get(worker.address, 0.0))

    def get_build_placement(self, build: int, range_count: int) -> list[list[Worker]]:
        """Like `get_placement`, but all builds with one range are placed like the ranges of one view."""
        if range_count > 1:
            return self.get_placement(range_count)
        placements = self._single_range_placements
        if build not in placements:
            placements[build] = []
            self._balanced_counts.discard(_SINGLE_RANGES)
        if self._usable_workers is not None and _SINGLE_RANGES not in self._balanced_counts:
            placements.update(zip(placements, self._place_ranges([*placements.values()]), strict=True))
            self._balanced_counts.add(_SINGLE_RANGES)
        return [self._sort_by_demotion(placements[build])]

    def forget_single_range(self, build: int) -> None:
        self._single_range_placements.pop(build, None)

    def _place_ranges(self, previous: list[list[Worker]]) -> list[list[Worker]]:
        workers = self._usable_workers or []
        return place_ranges(
            previous,
            workers,
            self._standby_count,
            lambda item: self.get_failure_domain(item.connection, item.address),
        )

    def get_failure_domain(self, connection: Connection, address: Address) -> FailureDomain:
        return FailureDomain(self._node_states.get(connection, NodeState()).zone, address.host)

    def is_stopping(self, connection: Connection) -> bool:
        return self._node_states.get(connection, NodeState()).is_stopping

    def signal_change(self) -> None:
        """Set `next_change`. A waiter's work grows with the ranges, so more ranges combine more signals."""

        def set_event() -> None:
            self.next_change.set()
            self.next_change, self._is_signal_pending = asyncio.Event(), False

        if not self._is_signal_pending:
            self._is_signal_pending = True
            asyncio.get_running_loop().call_later(_SIGNAL_INTERVAL_PER_RANGE * self.range_count, set_event)

    def may_have_successor(self) -> bool:
        """An outage of the metadata store also prevents renewals, but no worker leaves because of it."""
        return self.is_lease_overdue and len(self.workers) < self._max_worker_count

    def has_lost_most_workers(self) -> bool:
        """Return whether under half of the most that were connected are left, or none has come in time."""
        if not self._max_worker_count:
            return self._is_first_connection_overdue()
        return 2 * len(self.workers) < self._max_worker_count

    def demote_worker(self, address: Address) -> None:
        """Run a worker's ranges on their standbys for a while. It keeps its copies, so nothing is loaded."""
        self._demoted_until[address] = time.monotonic() + _QUARANTINE_DURATION

    def is_demoted(self, worker: Worker) -> bool:
        return worker.address in self._demoted_until

    def quarantine_worker(self, address: Address) -> None:
        """Move ranges away from a worker that another one cannot reach, although the coordinator can."""
        for worker in self.workers:
            if worker.address == address:
                worker.quarantined_until = time.monotonic() + _QUARANTINE_DURATION

    def end_other_quarantines(self, slow_worker: Worker) -> None:
        """Its link may have caused them. A peer that is really unreachable is reported again."""
        for worker in self.workers:
            if worker is not slow_worker:
                worker.quarantined_until = 0.0

    def _is_first_connection_overdue(self) -> bool:
        return time.monotonic() - self._started_at > _FIRST_CONNECTION_TIMEOUT

    def _refresh_workers(self) -> None:
        now = time.monotonic()
        self._node_states = {key: item for key, item in self._node_states.items() if not key.closed.is_set()}
        connected = [worker for worker in self.workers if worker.is_connected]
        if connected != self.workers:
            self.workers, self._workers_changed_at = connected, now
        self._max_worker_count = max(self._max_worker_count, len(connected))
        self._demoted_until = {key: end for key, end in self._demoted_until.items() if end > now}
        stopping = {key for key, state in self._node_states.items() if state.is_stopping}
        staying = (
            [worker for worker in connected if worker.connection not in stopping] if stopping else connected
        )
        # A replica is released once the new primary of its range is ready.
        for worker in connected if stopping else ():
            if worker.connection in stopping and not (worker.replica_ids and staying):
                worker.connection.notify(HandoverDone())
        if self._workers_changed_at is None:
            return
        worker_count, stable_seconds = len(self.workers), now - self._workers_changed_at
        is_arriving = worker_count < self.range_count and stable_seconds < _WORKER_ARRIVAL_TIMEOUT
        if self._usable_workers is None and is_arriving:
            return
        usable = [worker for worker in staying if not worker.is_quarantined] or list(staying or connected)
        if usable != self._usable_workers:
            self._usable_workers = usable
            self._balanced_counts.clear()
        delay = _GROW_DELAY if worker_count >= self.range_count else self._shrink_delay
        if stable_seconds < delay or stopping:
            return
        if self.range_limit is not None and self.range_limit < worker_count:
            self.range_count = fit_range_count(self.range_count, worker_count, self.range_limit)
        elif is_resize_useful(self.range_count, worker_count):
            self.range_count = worker_count

    def _add_worker(self, connection: Connection, hello: WorkerHello) -> None:
        for earlier in self.workers:
            if earlier.address == hello.address and earlier.is_connected:
                _logger.warning("a worker replaces another at %s; each needs its own address", hello.address)
                earlier.connection.close()
        worker = Worker(connection, hello.address, {replica_id for replica_id, _ in hello.replicas})
        self.workers.append(worker)
        self._workers_changed_at = time.monotonic()
        self._balanced_counts.clear()
        # Prefer the copies that exist, in the roles that they had.
        for replica_id, has_run in hello.replicas:
            count = replica_id.range_count
            holders = self._placements.setdefault(count, [[] for _ in range(count)])[replica_id.range_index]
            if count == 1:
                holders = self._single_range_placements.setdefault(replica_id.build, [])
            if worker not in holders:
                holders.insert(0 if has_run else len(holders), worker)
            if has_run:
                worker.last_run_ids.add(replica_id)
                if count > 1 and self._usable_workers is None:
                    self.range_count = count
