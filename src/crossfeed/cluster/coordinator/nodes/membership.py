"""The nodes that are connected to the coordinator, and what they last reported."""

import asyncio
import logging
import math
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from crossfeed.cluster.coordinator.nodes.placement import is_resize_useful, place_ranges
from crossfeed.cluster.transport.connection import Connection
from crossfeed.cluster.transport.messages import (
    CaptureReport,
    CompactorHello,
    GatewayReport,
    HeadRead,
    LookUpRows,
    Message,
    QueryNodeReport,
    ReadHead,
    ReleaseReplica,
    ReplicaId,
    RowsFound,
    ServedReport,
    ViewReport,
    WorkerHello,
)
from crossfeed.model.addresses import Address
from crossfeed.model.errors import TableAlteredError, TransientError
from crossfeed.model.positions import LogOffset
from crossfeed.model.schema import TableSchema
from crossfeed.storage.records import ShardId

_WORKER_ARRIVAL_TIMEOUT = 3.0
_GROW_DELAY = 5.0
_SINGLE_RANGES = 0
"""Stands for the builds with one range, among the range counts whose placement is balanced."""
_SIGNAL_INTERVAL_PER_RANGE = 0.0005
_CAPTURE_ABSENCE_TIMEOUT = 10.0
_QUARANTINE_DURATION = 20.0
_COMPACTOR_DEMOTION_DURATION = 300.0
_FIRST_CONNECTION_TIMEOUT = 10.0
_LOOKUP_STARVATION_TIMEOUT = 30.0
_MIN_REJECTION_COUNT = 3
_RESTART_TIMEOUT = 300.0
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


class Membership:
    """Holds no durable state: a new coordinator rebuilds it as the nodes reconnect.

    Attributes:
        get_time: The pipeline's clock, on which every `complete_at` is.
        range_count: The number of ranges that views should have. It follows the number of workers.
        next_change: Is set, and then replaced, when a node or a replica has news.
        deferred_reports: Those of captures that follow a later catalog than the maintainers.
        gateways: The objects that each gateway has pinned.
        replica_loads: The replicas, of all views, whose rows are being loaded.
        looked_up_tables: The tables in which a worker has asked for a lookup.
        lookup_failures: By table label, the monotonic time and the cause of its last failed lookup of keys.
        alteration_times: By table label, the monotonic time at which DDL last failed a lookup.
        starvation_times: The same, but only once DDL has invalidated every new snapshot for a long time.
        serving_changed: Set when `query_nodes` or `view_reports` has a new entry.
    """

    def __init__(
        self,
        range_count: int,
        standby_count: int,
        shrink_delay: float,
        get_time: Callable[[], float] = time.time,
    ) -> None:
        self.get_time = get_time
        self.range_count = range_count
        self.workers: list[Worker] = []
        self.captures: dict[ShardId, CaptureReport] = {}
        self.gateways: dict[Connection, GatewayReport] = {}
        self.served_reports: dict[Connection, ServedReport] = {}
        self._checkpoint_pins: dict[Connection, tuple[dict[int, int], float]] = {}
        self.query_nodes: dict[Connection, QueryNodeReport] = {}
        self.serving_changed = asyncio.Event()
        self.compactors: list[Connection] = []
        self.view_reports: dict[int, ViewReport] = {}
        self.looked_up_tables: set[TableSchema] = set()
        self.lookup_failures: dict[str, tuple[float, str]] = {}
        self.alteration_times: dict[str, float] = {}
        self.starvation_times: dict[str, float] = {}
        self._rejection_times: dict[tuple[ShardId, str], dict[LogOffset, float]] = {}
        self.replica_loads: set[tuple[Worker, ReplicaId]] = set()
        self._unreadable_objects: dict[Connection, tuple[str, ...]] = {}
        self._standby_count = standby_count
        self._shrink_delay = shrink_delay
        self._usable_workers: list[Worker] | None = None
        self._placements: dict[int, list[list[Worker]]] = {}
        self._single_range_placements: dict[int, list[Worker]] = {}
        self._balanced_counts: set[int] = set()
        self.capture_connections: dict[ShardId, Connection] = {}
        self._capture_seen_at: dict[ShardId, float] = {}
        self._catalog_revision = 0
        self.deferred_reports: dict[Connection, CaptureReport] = {}
        self._started_at = time.monotonic()
        self._workers_changed_at: float | None = None
        self._max_worker_count = 0
        self.is_lease_overdue = False
        self._demoted_until: dict[Address, float] = {}
        self._compactor_demoted_until: dict[Connection, float] = {}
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
        return place_ranges(previous, workers, self._standby_count, lambda worker: worker.address.host)

    def signal_change(self) -> None:
        """Set `next_change`. A waiter's work grows with the ranges, so more ranges combine more signals."""

        def set_event() -> None:
            self.next_change.set()
            self.next_change, self._is_signal_pending = asyncio.Event(), False

        if not self._is_signal_pending:
            self._is_signal_pending = True
            asyncio.get_running_loop().call_later(_SIGNAL_INTERVAL_PER_RANGE * self.range_count, set_event)

    def list_unreadable_objects(self, prefix: str) -> set[str]:
        """Return the objects in the directory `prefix` that a node reports as missing or corrupt."""
        names = (name for names in self._unreadable_objects.values() for name in names)
        return {name for name in names if name.startswith(f"{prefix}/")}

    def handle_message(self, connection: Connection, message: Message) -> None:
        if isinstance(message, GatewayReport | QueryNodeReport | CaptureReport):
            self._unreadable_objects[connection] = message.unreadable_object_names
        match message:
            case WorkerHello():
                self._add_worker(connection, message)
            case CompactorHello():
                self.compactors.append(connection)
            case GatewayReport():
                self.gateways[connection] = message
                self._checkpoint_pins[connection] = (message.checkpoint_pins, math.inf)
            case ServedReport():
                self.served_reports[connection] = message
                return
            case QueryNodeReport():
                self.query_nodes[connection] = message
                self._checkpoint_pins[connection] = (message.checkpoint_pins, math.inf)
                self.serving_changed.set()
                return
            case CaptureReport():
                self._add_capture_report(connection, message)
        self.signal_change()

    def refresh(self) -> None:
        """Forget disconnected nodes, and choose the number of ranges and the workers for them."""
        now = time.monotonic()
        connected = [worker for worker in self.workers if worker.is_connected]
        if connected != self.workers:
            self.workers, self._workers_changed_at = connected, now
        self._max_worker_count = max(self._max_worker_count, len(connected))
        self._demoted_until = {key: end for key, end in self._demoted_until.items() if end > now}
        self.compactors = [item for item in self.compactors if not item.closed.is_set()]
        self._compactor_demoted_until = {
            key: end for key, end in self._compactor_demoted_until.items() if end > now
        }
        self._unreadable_objects = {
            key: names for key, names in self._unreadable_objects.items() if names and not key.closed.is_set()
        }
        self._checkpoint_pins = {
            key: (
                pins,
                min(expires_at, time.monotonic() + _RESTART_TIMEOUT) if key.closed.is_set() else math.inf,
            )
            for key, (pins, expires_at) in self._checkpoint_pins.items()
            if pins and expires_at > time.monotonic()
        }
        self.gateways = {item: pins for item, pins in self.gateways.items() if not item.closed.is_set()}
        self.served_reports = {key: item for key, item in self.served_reports.items() if key in self.gateways}
        self.query_nodes = {key: item for key, item in self.query_nodes.items() if not key.closed.is_set()}
        for shard_id, connection in self.capture_connections.items():
            if not connection.closed.is_set():
                self._capture_seen_at[shard_id] = now
        if self._workers_changed_at is None:
            return
        worker_count, stable_seconds = len(self.workers), now - self._workers_changed_at
        is_arriving = worker_count < self.range_count and stable_seconds < _WORKER_ARRIVAL_TIMEOUT
        if self._usable_workers is None and is_arriving:
            return
        usable = [worker for worker in self.workers if not worker.is_quarantined] or list(self.workers)
        if usable != self._usable_workers:
            self._usable_workers = usable
            self._balanced_counts.clear()
        delay = _GROW_DELAY if worker_count > self.range_count else self._shrink_delay
        if stable_seconds >= delay and is_resize_useful(self.range_count, worker_count):
            self.range_count = worker_count

    def is_isolated(self) -> bool:
        """Return whether no node is connected, although one has been or has had the time."""
        has_captures = any(not item.closed.is_set() for item in self.capture_connections.values())
        if self.workers or self.compactors or self.gateways or has_captures:
            return False
        has_timed_out = time.monotonic() - self._started_at > _FIRST_CONNECTION_TIMEOUT
        return self._workers_changed_at is not None or has_timed_out

    def may_have_successor(self) -> bool:
        """An outage of the metadata store also prevents renewals, but no worker leaves because of it."""
        return self.is_lease_overdue and len(self.workers) < self._max_worker_count

    def has_lost_most_workers(self) -> bool:
        """Return whether under half of the most that were connected are left, or none has come in time."""
        if not self._max_worker_count:
            return time.monotonic() - self._started_at > _FIRST_CONNECTION_TIMEOUT
        return 2 * len(self.workers) < self._max_worker_count

    def demote_worker(self, address: Address) -> None:
        """Run a worker's ranges on their standbys for a while. It keeps its copies, so nothing is loaded."""
        self._demoted_until[address] = time.monotonic() + _QUARANTINE_DURATION

    def is_demoted(self, worker: Worker) -> bool:
        return worker.address in self._demoted_until

    def demote_compactor(self, compactor: Connection) -> None:
        self._compactor_demoted_until[compactor] = time.monotonic() + _COMPACTOR_DEMOTION_DURATION

    def list_undemoted_compactors(self) -> list[Connection]:
        return [item for item in self.compactors if item not in self._compactor_demoted_until]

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
        self.looked_up_tables.add(request.table)
        try:
            reply = await self.capture_connections[request.shard_id].request(request, RowsFound)
        except TransientError as error:
            if isinstance(error, TableAlteredError):
                self._record_alteration(request)
            if request.page_token is None:
                self.lookup_failures[request.table.label] = (time.monotonic(), error.message)
            raise
        self._rejection_times.pop((request.shard_id, request.table.label), None)
        return reply

    def _record_alteration(self, request: LookUpRows) -> None:
        label, history_start = request.table.label, self.captures[request.shard_id].history_start
        self.alteration_times[label] = now = time.monotonic()
        # A position before `history_start` only retries a snapshot that earlier DDL has invalidated.
        if history_start and history_start <= request.position.log_offset:
            times = self._rejection_times.setdefault((request.shard_id, label), {})
            times.setdefault(history_start, now)
            if len(times) >= _MIN_REJECTION_COUNT and now - min(times.values()) > _LOOKUP_STARVATION_TIMEOUT:
                self.starvation_times[label] = now

    async def relay_head_request(self, request: ReadHead) -> HeadRead:
        if request.shard_id not in self.capture_connections:
            raise TransientError(f"the capture of source {request.shard_id.source!r} is not connected")
        return await self.capture_connections[request.shard_id].request(request, HeadRead)

    def get_gateway_pins(self, build: int) -> Iterator[int]:
        pins = [item.pins for item in self.gateways.values()] + [
            item.pins for item in self.query_nodes.values()
        ]
        pins += [sequences for sequences, _ in self._checkpoint_pins.values()]
        return (sequences[build] for sequences in pins if build in sequences)

    def publish(self, report: ViewReport) -> None:
        self.view_reports[report.record.build] = report
        self.serving_changed.set()
        for connection in self.gateways:
            connection.notify(report)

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

    def set_catalog_revision(self, revision: int) -> None:
        """Call once every maintainer has its definition from that catalog.

        Capture omits the tables of frozen and removed builds. To a maintainer with an earlier definition,
        such a log would seem to have no changes to them.
        """
        self._catalog_revision, reports, self.deferred_reports = revision, self.deferred_reports, {}
        for connection, report in reports.items():
            self._add_capture_report(connection, report)
        self.signal_change()

    def _add_capture_report(self, connection: Connection, report: CaptureReport) -> None:
        known = self.captures.get(report.shard_id)
        if report.catalog_revision > self._catalog_revision:
            self.deferred_reports[connection] = report
        elif known is None or known.record.writer <= report.record.writer:
            self.captures[report.shard_id] = report
            self.capture_connections[report.shard_id] = connection
            self._capture_seen_at[report.shard_id] = time.monotonic()
