"""The nodes that are connected to the coordinator, and what they last reported."""

import asyncio
import math
import time
from collections.abc import Callable, Iterator

from crossfeed.cluster.configuration.statements import StatementQueue
from crossfeed.cluster.coordinator.nodes.worker_pool import WorkerPool
from crossfeed.cluster.transport.connection import Connection
from crossfeed.cluster.transport.messages import (
    CaptureReport,
    CompactorHello,
    GatewayReport,
    GroupReport,
    HeadRead,
    LookUpRows,
    Message,
    NodeState,
    QueryNodeReport,
    ReadHead,
    RowsFound,
    ServedReport,
    ViewReport,
    WorkerHello,
)
from crossfeed.model.errors import TableAlteredError, TransientError
from crossfeed.model.positions import LogOffset
from crossfeed.model.schema import TableSchema
from crossfeed.storage.records import ShardId

_CAPTURE_ABSENCE_TIMEOUT = 10.0
_COMPACTOR_DEMOTION_DURATION = 300.0
_LOOKUP_STARVATION_TIMEOUT = 30.0
_MIN_REJECTION_COUNT = 3
_RESTART_TIMEOUT = 300.0


class Membership(WorkerPool):
    """Holds no durable state: a new coordinator rebuilds it as the nodes reconnect.

    Attributes:
        get_time: The pipeline's clock, on which every `complete_at` is.
        deferred_reports: Those of captures that follow a later catalog than the maintainers.
        gateways: The objects that each gateway has pinned.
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
        super().__init__(range_count, standby_count, shrink_delay)
        self.get_time = get_time
        self.captures: dict[ShardId, CaptureReport] = {}
        self.gateways: dict[Connection, GatewayReport] = {}
        self.served_reports: dict[Connection, ServedReport] = {}
        self._checkpoint_pins: dict[Connection, tuple[dict[int, int], float]] = {}
        self.query_nodes: dict[Connection, QueryNodeReport] = {}
        self.statements = StatementQueue()
        self.serving_changed = asyncio.Event()
        self.compactors: list[Connection] = []
        self.view_reports: dict[int, ViewReport] = {}
        self.looked_up_tables: set[TableSchema] = set()
        self.lookup_failures: dict[str, tuple[float, str]] = {}
        self.alteration_times: dict[str, float] = {}
        self.starvation_times: dict[str, float] = {}
        self._rejection_times: dict[tuple[ShardId, str], dict[LogOffset, float]] = {}
        self._unreadable_objects: dict[Connection, tuple[str, ...]] = {}
        self.capture_connections: dict[ShardId, Connection] = {}
        self._capture_seen_at: dict[ShardId, float] = {}
        self._catalog_revision = 0
        self.deferred_reports: dict[Connection, CaptureReport] = {}
        self._compactor_demoted_until: dict[Connection, float] = {}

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
            case NodeState():
                self._node_states[connection] = message
                self.serving_changed.set()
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
        self._refresh_workers()
        now = time.monotonic()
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

    def is_isolated(self) -> bool:
        """Return whether no node is connected, although one has been or has had the time."""
        has_captures = any(not item.closed.is_set() for item in self.capture_connections.values())
        if self.workers or self.compactors or self.gateways or has_captures:
            return False
        return self._workers_changed_at is not None or self._is_first_connection_overdue()

    def demote_compactor(self, compactor: Connection) -> None:
        self._compactor_demoted_until[compactor] = time.monotonic() + _COMPACTOR_DEMOTION_DURATION

    def list_undemoted_compactors(self) -> list[Connection]:
        return [item for item in self.compactors if item not in self._compactor_demoted_until]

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

    def publish_group(self, reports: list[ViewReport]) -> None:
        self.view_reports |= {report.record.build: report for report in reports}
        self.serving_changed.set()
        message = GroupReport.pack(reports)
        for connection in self.gateways:
            connection.notify(message)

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
        elif known is None or (known.record.writer, known.revision) <= (
            report.record.writer,
            report.revision,
        ):
            self.captures[report.shard_id] = report
            self.capture_connections[report.shard_id] = connection
            self._capture_seen_at[report.shard_id] = time.monotonic()
