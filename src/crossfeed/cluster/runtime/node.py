"""What every role starts from, and its connection to the current coordinator."""

import asyncio
import logging
import random
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import TypeVar

from crossfeed.cluster.runtime.backoff import Backoff
from crossfeed.cluster.runtime.clock import CoordinatorClock
from crossfeed.cluster.runtime.health import measure_delay
from crossfeed.cluster.runtime.lease import COORDINATOR_LEASE_KEY, report_partition
from crossfeed.cluster.runtime.shutdown import Shutdown
from crossfeed.cluster.transport.connection import Connection, Handler
from crossfeed.cluster.transport.messages import (
    ClockRead,
    HandoverDone,
    LeaseOverdue,
    Message,
    NodeState,
    QueryNodeReport,
    ReadClock,
    ReportSettings,
    SettingsReport,
    WorkerHello,
)
from crossfeed.cluster.transport.network import MAX_HANDSHAKE_TIMEOUT, IncompatibleReleaseError, Network
from crossfeed.config.pipeline import Config
from crossfeed.model.addresses import Address
from crossfeed.model.errors import TransientError
from crossfeed.storage.owned_record import read_record
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import LeaseRecord

ResultT = TypeVar("ResultT")
_CONNECTED_POLL_INTERVAL = 30.0
_MIN_POLL_INTERVAL, _MAX_POLL_INTERVAL = 0.2, 3.0
_POLL_INTERVAL_PER_READ_DURATION = 20
_FIRST_POLL_INTERVAL_PER_READ_DURATION = 3
CLOCK_SAMPLE_INTERVAL = 2.0
_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Node:
    """One process. `listen_address` and `advertised_host` apply to the roles that accept connections."""

    config: Config
    storage: PipelineStorage
    network: Network
    listen_address: Address
    advertised_host: str | None = None
    clock: CoordinatorClock = field(default_factory=CoordinatorClock)
    report_settings: Callable[[ReportSettings], SettingsReport] | None = None
    zone: str = ""
    shutdown: Shutdown = field(default_factory=Shutdown)

    async def answer_settings_request(
        self, connection: Connection, message: Message, payload: bytes
    ) -> Message | None:
        """A message handler that ignores all other messages."""
        if isinstance(message, ReportSettings) and self.report_settings:
            return await asyncio.to_thread(self.report_settings, message)
        return None

    def measure_delay(self) -> float:
        """Probe the host of a role that keeps nothing on its disk."""
        return measure_delay(self.storage)


async def wait_for_event(event: asyncio.Event, timeout: float) -> bool:
    """Wait until `event` is set or `timeout` seconds have passed, and return whether it is set."""
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout):
            await event.wait()
    return event.is_set()


async def ignore_message(connection: Connection, message: Message, payload: bytes) -> None:
    """The handler of a connection on which this node only sends."""


class RepeatedErrorLog:
    """Logs an error when it first occurs or changes, instead of on every retry."""

    def __init__(self, prefix: str) -> None:
        self._prefix = prefix
        self.message: str | None = None

    def set_error(self, message: str | None, is_expected: bool = False) -> None:
        if message != self.message:
            level = logging.ERROR if message and not is_expected else logging.INFO
            _logger.log(level, "%s: %s", self._prefix, message or "recovered")
        self.message = message


async def retry_transient_errors(operation: Callable[[], Awaitable[ResultT]]) -> ResultT:
    """Repeat a step of a node's start until it succeeds. After a power loss, nodes may start before etcd."""
    errors = RepeatedErrorLog("waiting to start")
    while True:
        try:
            return await operation()
        except TransientError as error:
            errors.set_error(errors.message or str(error))
            await asyncio.sleep(0.5)


class CoordinatorLink:
    """Stays connected to whichever process holds the coordinator's lease.

    While connected, it rarely reads the lease, unless the coordinator reports that it is overdue. Otherwise
    it polls, less often as the metadata store gets slower, so that many nodes cannot overload that. Likewise,
    it backs off from a coordinator that does not take its connection. Polling goes on during those attempts,
    so a silent coordinator does not delay the connection to its successor.

    With `reports_partition`, a coordinator that this node cannot reach is told so through the metadata store.
    """

    def __init__(
        self,
        node: Node,
        handler: Handler,
        create_hello: Callable[[], Message | None],
        reports_partition: bool = False,
    ) -> None:
        self._node = node
        self._handler = handler
        self._create_hello = create_hello
        self._connection: Connection | None = None
        self._reports_partition = reports_partition
        self._reported_epoch = 0
        self._backoff = Backoff(random.uniform(0.1, 0.3), random.uniform(1.0, 2.0))
        self._lease: LeaseRecord | None = None
        self._failed_lease: LeaseRecord | None = None  # As it was before the first failed attempt.
        self._read_durations = (0.0, 0.0)
        self._next_poll_at = 0.0
        self._disconnected_poll_count = 0
        self._release_errors = RepeatedErrorLog("waiting for another coordinator")
        self._holds_rows = False
        self._is_handed_over = asyncio.Event()
        node.shutdown.add_handover(self._hand_over)

    @property
    def is_partitioned(self) -> bool:
        """Whether the coordinator has renewed its lease while this node's attempts to connect failed."""
        latest, failed = self._lease, self._failed_lease
        if latest is None or failed is None or latest.is_released:
            return False
        return latest.renewal_count > failed.renewal_count + 1  # One may have been in flight at a crash.

    def notify(self, message: Message) -> None:
        """Send `message` if there is a connection."""
        if self._connection:
            self._connection.notify(message)

    async def request(self, message: Message, reply_type: type[ResultT]) -> ResultT:
        if self._connection is None:
            raise TransientError("there is no connection to the coordinator")
        return await self._connection.request(message, reply_type)

    async def run(self) -> None:
        epoch = 0
        attempts: asyncio.Task[None] | None = None
        try:
            while True:
                self._next_poll_at = time.monotonic() + _CONNECTED_POLL_INTERVAL
                await self._read_lease()
                if attempts and attempts.done():
                    attempts.result()
                is_lost = self._connection is None and (attempts is None or attempts.done())
                if (lease := self._lease) and lease.address and (is_lost or lease.epoch != epoch):
                    if attempts:
                        attempts.cancel()
                    if self._connection:
                        self._connection.close()
                    if lease.epoch != epoch:
                        self._backoff.reset()
                    epoch, self._connection, self._failed_lease = lease.epoch, None, None
                    attempts = asyncio.create_task(self._connect_repeatedly(lease.address))
                if self._reports_partition and self.is_partitioned and self._reported_epoch < epoch:
                    with suppress(TransientError):
                        await asyncio.to_thread(report_partition, self._node.storage.metadata, epoch)
                        self._reported_epoch = epoch
                await self._wait_for_next_poll()
        finally:
            if attempts:
                attempts.cancel()

    async def synchronize_clock(self) -> None:
        """Keep `Node.clock` at the time of whichever coordinator `run` is connected to."""
        while True:
            sent_at = time.monotonic()
            try:
                reply = await self.request(ReadClock(), ClockRead)
            except TransientError:
                await asyncio.sleep(_MIN_POLL_INTERVAL)
            else:
                self._node.clock.add_sample(sent_at, reply.unix_time, time.monotonic())
                await asyncio.sleep(CLOCK_SAMPLE_INTERVAL * self._node.config.polling_scale)

    async def _hand_over(self) -> None:
        """Return once the coordinator has moved this node's work, or is gone."""
        if self._holds_rows and (connection := self._connection):
            connection.notify(NodeState(self._node.zone, is_stopping=True))
            while not (connection.closed.is_set() or await wait_for_event(self._is_handed_over, 0.1)):
                pass

    async def _wait_for_next_poll(self) -> None:
        if self._connection is None:
            # One slow read is no sign of overload, and would delay a takeover by seconds.
            factor = _FIRST_POLL_INTERVAL_PER_READ_DURATION + self._disconnected_poll_count
            delay = min(factor, _POLL_INTERVAL_PER_READ_DURATION) * min(self._read_durations)
            self._disconnected_poll_count += 1
            await asyncio.sleep(min(max(_MIN_POLL_INTERVAL, delay), _MAX_POLL_INTERVAL))
        while self._connection and time.monotonic() < self._next_poll_at:
            if await wait_for_event(self._connection.closed, 0.5):
                self._connection = None
                await asyncio.sleep(_MIN_POLL_INTERVAL / 2)
            else:
                self._backoff.reset()

    async def _handle_message(
        self, connection: Connection, message: Message, payload: bytes
    ) -> Message | None:
        if isinstance(message, LeaseOverdue):
            self._next_poll_at = 0.0
            return None
        if isinstance(message, HandoverDone):
            self._is_handed_over.set()
            return None
        if isinstance(message, ReportSettings):
            return await self._node.answer_settings_request(connection, message, payload)
        return await self._handler(connection, message, payload)

    async def _read_lease(self) -> None:
        metadata, started_at = self._node.storage.metadata, time.monotonic()
        try:
            self._lease = await asyncio.to_thread(read_record, metadata, COORDINATOR_LEASE_KEY, LeaseRecord)
        except TransientError as error:
            _logger.debug("cannot read the coordinator's lease: %s", error)
            self._lease = self._failed_lease = None  # This node may be cut off from all others.
        else:
            self._read_durations = (self._read_durations[1], time.monotonic() - started_at)

    async def _connect_repeatedly(self, address: Address) -> None:
        """Return once there is a connection to `address`."""
        while self._connection is None:
            while not self._backoff.is_due():
                await asyncio.sleep(_MIN_POLL_INTERVAL / 2)
            lease = self._lease
            # A coordinator that renews its lease may be busy with other nodes, and giving up would only add
            # to its work.
            first_timeout = self._node.config.cluster.silence_timeout_seconds / 2
            try:
                async with asyncio.timeout(MAX_HANDSHAKE_TIMEOUT if self.is_partitioned else first_timeout):
                    self._connection = await self._node.network.connect(
                        address, self._handle_message, MAX_HANDSHAKE_TIMEOUT
                    )
            except IncompatibleReleaseError as error:
                self._release_errors.set_error(str(error))
            except (TimeoutError, TransientError) as error:
                _logger.debug("no connection to the coordinator: %r", error)
                self._failed_lease = self._failed_lease or lease
            self._backoff.record_attempt()
        self._failed_lease, self._disconnected_poll_count = None, 0
        if self._node.zone:
            self.notify(NodeState(self._node.zone))
        if hello := self._create_hello():
            self._holds_rows = isinstance(hello, WorkerHello | QueryNodeReport)
            self.notify(hello)
