"""The nodes that are connected to the coordinator, and what they last reported."""

import asyncio
import logging
import time
from collections.abc import Iterator
from dataclasses import dataclass, field

from crossfeed.cluster.connection import Connection
from crossfeed.cluster.coordinator.placement import place_ranges
from crossfeed.cluster.messages import (
    CaptureReport,
    CompactorHello,
    GatewayReport,
    LookUpRows,
    Message,
    ReleaseReplica,
    ReplicaId,
    RowsFound,
    ViewReport,
    WorkerHello,
)
from crossfeed.cluster.node import wait_for_event
from crossfeed.model.addresses import Address
from crossfeed.storage.records import ShardId

_WORKER_ARRIVAL_TIMEOUT = 3.0
_CAPTURE_ABSENCE_TIMEOUT = 10.0
_QUARANTINE_DURATION = 20.0
_FIRST_CONNECTION_TIMEOUT = 10.0
_logger = logging.getLogger(__name__)


@dataclass(eq=False)
class Worker:
    """One connection from a worker. `replica_ids` are the replicas that it may hold."""

    connection: Connection
    address: Address
    replica_ids: set[ReplicaId] = field(default_factory=set)
    quarantined_until: float = 0.0

    @property
    def is_connected(self) -> bool:
        return not self.connection.closed.is_set()

    def release_replica(self, replica_id: ReplicaId) -> None:
        self.replica_ids.discard(replica_id)
        self.connection.notify(ReleaseReplica(replica_id))


class Membership:
    """Holds no durable state: a new coordinator rebuilds it as the nodes reconnect.

    Attributes:
        placement: The primary and then the standbys of each of the `range_count` ranges.
        gateways: The objects that each gateway has pinned.
        looked_up_tables: The labels of the tables in which a worker has asked for a lookup.
    """

    def __init__(self, range_count: int, standby_count: int) -> None:
        self.range_count = range_count
        self.workers: list[Worker] = []
        self.placement: list[list[Worker]] = [[] for _ in range(range_count)]
        self.captures: dict[ShardId, CaptureReport] = {}
        self.gateways: dict[Connection, GatewayReport] = {}
        self.compactors: list[Connection] = []
        self.view_reports: dict[int, ViewReport] = {}
        self.looked_up_tables: set[str] = set()
        self._standby_count = standby_count
        self._placed_workers: list[Worker] = []
        self.capture_connections: dict[ShardId, Connection] = {}
        self._capture_seen_at: dict[ShardId, float] = {}
        self._started_at = time.monotonic()
        self._first_worker_at: float | None = None
        self._change = asyncio.Event()

    def signal_change(self) -> None:
        """Wake every task in `wait_for_change`."""
        self._change.set()
        self._change = asyncio.Event()

    async def wait_for_change(self, timeout: float = 0.25) -> None:
        await wait_for_event(self._change, timeout)

    def handle_message(self, connection: Connection, message: Message) -> None:
        match message:
            case WorkerHello():
                self._add_worker(connection, message)
            case CompactorHello():
                self.compactors.append(connection)
            case GatewayReport():
                self.gateways[connection] = message
            case CaptureReport():
                self._add_capture_report(connection, message)
        self.signal_change()

    def refresh(self) -> None:
        """Forget disconnected nodes, and place the ranges on the current workers."""
        now = time.monotonic()
        self.workers = [worker for worker in self.workers if worker.is_connected]
        self.compactors = [item for item in self.compactors if not item.closed.is_set()]
        self.gateways = {item: pins for item, pins in self.gateways.items() if not item.closed.is_set()}
        for shard_id, connection in self.capture_connections.items():
            if not connection.closed.is_set():
                self._capture_seen_at[shard_id] = now
        if self._first_worker_at is None:
            return
        if len(self.workers) < self.range_count and now - self._first_worker_at < _WORKER_ARRIVAL_TIMEOUT:
            return
        usable = [worker for worker in self.workers if worker.quarantined_until < now] or self.workers
        if usable != self._placed_workers:
            _logger.info("placing %d partition ranges on %d workers", self.range_count, len(usable))
            self.placement = place_ranges(self.placement, usable, self._standby_count)
            self._placed_workers = usable

    def is_isolated(self) -> bool:
        """Return whether no node is connected, although one has been or has had the time."""
        has_captures = any(not item.closed.is_set() for item in self.capture_connections.values())
        if self.workers or self.compactors or self.gateways or has_captures:
            return False
        has_timed_out = time.monotonic() - self._started_at > _FIRST_CONNECTION_TIMEOUT
        return self._first_worker_at is not None or has_timed_out

    def quarantine_worker(self, address: Address) -> None:
        """Move ranges away from a worker that another one cannot reach, although the coordinator can."""
        for worker in self.workers:
            if worker.address == address:
                worker.quarantined_until = time.monotonic() + _QUARANTINE_DURATION

    def get_capture_error(self, shard_id: ShardId) -> str | None:
        """Return why the shard's log is not being read, or None if it is or soon should be."""
        if (
            time.monotonic() - self._capture_seen_at.get(shard_id, self._started_at)
            > _CAPTURE_ABSENCE_TIMEOUT
        ):
            return f"no capture node is running for source {shard_id.source!r} shard {shard_id.shard}"
        return self.captures[shard_id].error if shard_id in self.captures else None

    async def relay_lookup(self, request: LookUpRows) -> RowsFound:
        """Capture accepts no connections, since it may run in the source's network."""
        self.looked_up_tables.add(request.table.label)
        return await self.capture_connections[request.shard_id].request(request, RowsFound)

    def get_gateway_pins(self, build: int) -> Iterator[int]:
        return (report.pins[build] for report in self.gateways.values() if build in report.pins)

    def publish(self, report: ViewReport) -> None:
        self.view_reports[report.record.build] = report
        for connection in self.gateways:
            connection.notify(report)

    def _add_worker(self, connection: Connection, hello: WorkerHello) -> None:
        for earlier in self.workers:
            if earlier.address == hello.address and earlier.is_connected:
                _logger.warning("a worker replaces another at %s; each needs its own address", hello.address)
                earlier.connection.close()
        worker = Worker(connection, hello.address, {replica_id for replica_id, _ in hello.replicas})
        self.workers.append(worker)
        self._first_worker_at = self._first_worker_at or time.monotonic()
        # Prefer the copies that exist, in the roles that they had.
        for replica_id, has_run in hello.replicas:
            if replica_id.range_count != self.range_count:
                worker.release_replica(replica_id)
            elif worker not in (holders := self.placement[replica_id.range_index]):
                holders.insert(0 if has_run else len(holders), worker)

    def _add_capture_report(self, connection: Connection, report: CaptureReport) -> None:
        known = self.captures.get(report.shard_id)
        if known is None or known.record.writer <= report.record.writer:
            self.captures[report.shard_id] = report
            self.capture_connections[report.shard_id] = connection
            self._capture_seen_at[report.shard_id] = time.monotonic()
