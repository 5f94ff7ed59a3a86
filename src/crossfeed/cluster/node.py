"""What every role starts from, and its connection to the current coordinator."""

import asyncio
import logging
import random
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import TypeVar

from crossfeed.cluster.backoff import Backoff
from crossfeed.cluster.connection import Connection, Handler
from crossfeed.cluster.lease import COORDINATOR_LEASE_KEY
from crossfeed.cluster.messages import LeaseOverdue, Message
from crossfeed.cluster.network import MAX_HANDSHAKE_TIMEOUT, Network
from crossfeed.config.pipeline import Config
from crossfeed.model.addresses import Address
from crossfeed.model.errors import TransientError
from crossfeed.storage.owned_record import read_record
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import LeaseRecord

ResultT = TypeVar("ResultT")
_RENEWAL_POLL_COUNT = 8
_CONNECTED_POLL_INTERVAL = 30.0
_MAX_POLL_INTERVAL = 3.0
_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Node:
    """One process. `listen_address` and `advertised_host` apply to the roles that accept connections."""

    config: Config
    storage: PipelineStorage
    network: Network
    listen_address: Address
    advertised_host: str | None = None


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

    def set_error(self, message: str | None) -> None:
        if message != self.message:
            _logger.log(
                logging.ERROR if message else logging.INFO, "%s: %s", self._prefix, message or "recovered"
            )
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
    it backs off from a coordinator that does not take its connection.

    Attributes:
        is_partitioned: The coordinator renewed its lease while this node's last attempt to connect failed.
    """

    def __init__(self, node: Node, handler: Handler, create_hello: Callable[[], Message | None]) -> None:
        self._node = node
        self._handler = handler
        self._create_hello = create_hello
        self._connection: Connection | None = None
        self.is_partitioned = False
        self._next_poll_at = 0.0

    def notify(self, message: Message) -> None:
        """Send `message` if there is a connection."""
        if self._connection:
            self._connection.notify(message)

    async def request(self, message: Message, reply_type: type[ResultT]) -> ResultT:
        if self._connection is None:
            raise TransientError("there is no connection to the coordinator")
        return await self._connection.request(message, reply_type)

    async def run(self) -> None:
        connected_epoch, delay, backoff = 0, 0.2, Backoff(random.uniform(0.1, 0.3), random.uniform(1.0, 2.0))
        while True:
            self._next_poll_at = time.monotonic() + _CONNECTED_POLL_INTERVAL
            try:
                started_at = time.monotonic()
                lease = await self._read_lease()
                delay = min(max(0.2, 20 * (time.monotonic() - started_at)), _MAX_POLL_INTERVAL)
                if is_new := lease is not None and lease.epoch != connected_epoch:
                    backoff.reset()
                if lease and lease.address and (self._connection is None or is_new) and backoff.is_due():
                    connected_epoch = lease.epoch
                    await self._connect(lease.address)
                    self.is_partitioned = self._connection is None and await self._is_renewed(lease)
                    backoff.record_attempt()
            except TransientError as error:
                _logger.debug("no connection to the coordinator: %s", error)
            if self._connection is None:
                await asyncio.sleep(delay)
            while self._connection and time.monotonic() < self._next_poll_at:
                if await wait_for_event(self._connection.closed, 0.5):
                    self._connection = None
                    await asyncio.sleep(0.1)
                else:
                    backoff.reset()

    async def _handle_message(
        self, connection: Connection, message: Message, payload: bytes
    ) -> Message | None:
        if isinstance(message, LeaseOverdue):
            self._next_poll_at = 0.0
            return None
        return await self._handler(connection, message, payload)

    async def _read_lease(self) -> LeaseRecord | None:
        metadata = self._node.storage.metadata
        return await asyncio.to_thread(read_record, metadata, COORDINATOR_LEASE_KEY, LeaseRecord)

    async def _is_renewed(self, lease: LeaseRecord) -> bool:
        """Return whether the holder of `lease` still has it, and renews it."""
        for _ in range(_RENEWAL_POLL_COUNT):
            latest = await self._read_lease()
            if latest is None or latest.epoch != lease.epoch or latest.is_released:
                return False
            if latest.renewal_count > lease.renewal_count + 1:  # One may have been in flight at a crash.
                return True
            await asyncio.sleep(0.2)
        return False

    async def _connect(self, address: Address) -> None:
        if self._connection:
            self._connection.close()
            self._connection = None
        # A paused coordinator accepts connections and never answers. Look for its successor soon. One that
        # renews its lease may be busy with other nodes, and giving up would only add to its work.
        timeout = (
            MAX_HANDSHAKE_TIMEOUT
            if self.is_partitioned
            else self._node.config.cluster.silence_timeout_seconds / 2
        )
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                self._connection = await self._node.network.connect(
                    address, self._handle_message, MAX_HANDSHAKE_TIMEOUT
                )
        if hello := self._create_hello():
            self.notify(hello)
