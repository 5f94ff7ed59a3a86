"""Transport of the rounds of exchange between the workers that run one step."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager

import pyarrow as pa

from crossfeed.cluster.runtime.node import ignore_message, wait_for_event
from crossfeed.cluster.transport.connection import Connection, PeerUnreachableError
from crossfeed.cluster.transport.messages import (
    STAGING_STEP_INDEX,
    Attempt,
    Done,
    ExchangeData,
    ReplicaId,
    RunStep,
    StageInputs,
    StepDone,
)
from crossfeed.cluster.transport.network import Network
from crossfeed.engine.distribution.routing import Message, Round
from crossfeed.model.addresses import Address
from crossfeed.model.errors import TransientError
from crossfeed.storage.encoding import deserialize_table, serialize_table

_Request = RunStep | StageInputs
_RoundId = tuple[Attempt, int, int]
StepPeers = dict[Address, Connection]
"""The connections over which one range has sent the messages of one step."""

_CONNECTION_CHECK_INTERVAL = 0.25
_IDLE_TIMEOUT = 10.0


class _Inbox:
    """The messages of one round by sender, which may arrive before the receiver starts that round."""

    def __init__(self) -> None:
        self.messages: dict[int, Message] = {}
        self.sender_count: int | None = None
        self.is_complete = asyncio.Event()

    def check_completion(self) -> None:
        if len(self.messages) == self.sender_count:
            self.is_complete.set()


class Exchange:
    """A peer acknowledges the messages of a step once, in `confirm_delivery`.

    A connection delivers in order, so that covers all rounds. If a connection closes before then, its sender
    fails, and the coordinator retries. So no range waits for ever for a message that was lost.
    """

    def __init__(self, network: Network) -> None:
        self.own_address: Address | None = None
        self._network = network
        self._connections: dict[Address, Connection] = {}
        self._used_at: dict[Address, float] = {}
        self._last_peers: dict[object, StepPeers] = {}
        self._connect_locks: dict[Address, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._inboxes: dict[ReplicaId, dict[_RoundId, _Inbox]] = defaultdict(lambda: defaultdict(_Inbox))

    async def run_round(
        self, request: _Request, round_index: int, outgoing: Round, peers: StepPeers
    ) -> list[Message]:
        """`peers` is empty at the step's first round."""
        round_id = (request.attempt, request.step_index, round_index)
        inboxes = self._inboxes[request.replica_id]
        if isinstance(request, RunStep):
            self._last_peers[request.replica_id] = peers
            for abandoned_id in [
                item for item in inboxes if item < round_id and item[1] != STAGING_STEP_INDEX
            ]:
                del inboxes[abandoned_id]
        inbox = inboxes[round_id]
        inbox.sender_count = outgoing.sender_count
        inbox.check_completion()
        await self._add_peers(peers, {request.peers[index] for index in outgoing.messages})
        for range_index, message in outgoing.messages.items():
            self._send_message(request, round_id, range_index, message, peers)
        while not await wait_for_event(inbox.is_complete, _CONNECTION_CHECK_INTERVAL):
            for address, connection in peers.items():
                if connection.closed.is_set():
                    raise PeerUnreachableError(f"the connection to {address} was lost", address)
        inboxes.pop(round_id, None)
        return [inbox.messages[index] for index in sorted(inbox.messages)]

    async def confirm_delivery(self, peers: StepPeers) -> None:
        async def confirm_peer(address: Address) -> None:
            with _attribute_errors(address):
                await peers[address].request(Done(), Done)

        await asyncio.gather(*map(confirm_peer, peers))
        self._close_idle_connections()

    async def forward_step(self, address: Address, request: RunStep) -> StepDone:
        await self._connect(address)
        return await self._connections[address].request(request, StepDone)

    def receive_data(self, data: ExchangeData, payload: bytes) -> None:
        buffer, offset, message = pa.py_buffer(payload), 0, []
        for channel, size in data.tables:
            message.append((channel, deserialize_table(buffer.slice(offset, size))))
            offset += size
        self._deliver(
            data.replica_id, (data.attempt, data.step_index, data.round_index), data.sender_index, message
        )

    def discard_messages(self, replica_id: ReplicaId) -> None:
        self._inboxes.pop(replica_id, None)
        self._last_peers.pop(replica_id, None)

    def discard_staged_messages(self, replica_id: ReplicaId, last_attempt: Attempt) -> None:
        inboxes = self._inboxes[replica_id]
        for round_id in [
            item for item in inboxes if item[0] <= last_attempt and item[1] == STAGING_STEP_INDEX
        ]:
            del inboxes[round_id]

    @contextmanager
    def track_staging_peers(self) -> Iterator[StepPeers]:
        """Return an empty `StepPeers`, whose connections count as used within the block."""
        key, peers = object(), StepPeers()
        self._last_peers[key] = peers
        try:
            yield peers
        finally:
            del self._last_peers[key]

    def _close_idle_connections(self) -> None:
        """Once steps are relayed, the heartbeats to the former peers would outnumber all other messages."""
        now = time.monotonic()
        self._used_at |= {address: now for peers in self._last_peers.values() for address in peers}
        for address in [key for key, used_at in self._used_at.items() if now - used_at > _IDLE_TIMEOUT]:
            del self._used_at[address]
            self._connections[address].close()

    def _deliver(
        self, replica_id: ReplicaId, round_id: _RoundId, sender_index: int, message: Message
    ) -> None:
        inbox = self._inboxes[replica_id][round_id]
        inbox.messages[sender_index] = message
        inbox.check_completion()

    def _send_message(
        self, request: _Request, round_id: _RoundId, range_index: int, message: Message, peers: StepPeers
    ) -> None:
        receiver_id = request.replica_id._replace(range_index=range_index)
        sender_index, address = request.replica_id.range_index, request.peers[range_index]
        if address == self.own_address:
            self._deliver(receiver_id, round_id, sender_index, message)
            return
        payload = [serialize_table(table) for _, table in message]
        tables = [(channel, buffer.size) for (channel, _), buffer in zip(message, payload, strict=True)]
        peers[address].notify(ExchangeData(receiver_id, *round_id, sender_index, tables), payload)

    async def _add_peers(self, peers: StepPeers, addresses: set[Address]) -> None:
        added = [address for address in addresses - peers.keys() if address != self.own_address]
        for address in added:
            self._used_at.pop(address, None)
        await asyncio.gather(
            *(self._connect(address) for address in added if not self._is_connected(address))
        )
        peers |= {address: self._connections[address] for address in added}

    def _is_connected(self, address: Address) -> bool:
        return address in self._connections and not self._connections[address].closed.is_set()

    async def _connect(self, address: Address) -> None:
        async with self._connect_locks[address]:
            if not self._is_connected(address):
                with _attribute_errors(address):
                    self._connections[address] = await self._network.connect(address, ignore_message)


@contextmanager
def _attribute_errors(address: Address) -> Iterator[None]:
    try:
        yield
    except TransientError as error:
        raise PeerUnreachableError(str(error), address) from error
