"""Transport of the rounds of exchange between the workers that run one step."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

import numpy as np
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
from crossfeed.engine.distribution.routing import Hop, Message, Round
from crossfeed.model.addresses import Address
from crossfeed.model.errors import TransientError

_Request = RunStep | StageInputs
_HopId = tuple[Attempt, int, int]
_CONNECTION_CHECK_INTERVAL = 0.25
_IDLE_TIMEOUT = 10.0


@dataclass
class StepPeers:
    """What one range has sent in one step. The `unconfirmed` peers have messages that may have been lost."""

    connections: dict[Address, Connection] = field(default_factory=dict)
    unconfirmed: set[Address] = field(default_factory=set)
    hop_count: int = 0


class _Inbox:
    """The messages of one hop by sender, which may arrive before the receiver starts that hop."""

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
        self._inboxes: dict[ReplicaId, dict[_HopId, _Inbox]] = defaultdict(lambda: defaultdict(_Inbox))

    async def run_round(self, request: _Request, outgoing: Round, peers: StepPeers) -> list[Message]:
        """`peers` is new at the step's first round."""
        if isinstance(request, RunStep) and peers.hop_count == 0:
            self._last_peers[request.replica_id] = peers
            inboxes, first_id = self._inboxes[request.replica_id], (request.attempt, request.step_index)
            for hop_id in [item for item in inboxes if item < first_id and item[1] != STAGING_STEP_INDEX]:
                del inboxes[hop_id]
        for hop in outgoing.hops:  # The list is reused, so that a large hop's messages are freed early.
            outgoing.messages[:] = await self._run_hop(request, hop, outgoing.messages, peers)
        return outgoing.messages

    async def confirm_delivery(self, peers: StepPeers) -> None:
        async def confirm_peer(address: Address) -> None:
            with _attribute_errors(address):
                await peers.connections[address].request(Done(), Done)

        await asyncio.gather(*map(confirm_peer, peers.unconfirmed))
        self._close_idle_connections()

    async def forward_step(self, address: Address, request: RunStep) -> StepDone:
        await self._connect(address)
        return await self._connections[address].request(request, StepDone)

    def receive_data(self, data: ExchangeData, payload: bytes) -> None:
        message = Message(np.frombuffer(payload, np.uint8), data.descriptions)
        self._deliver(
            data.replica_id, (data.attempt, data.step_index, data.hop_index), data.sender_index, message
        )

    def discard_messages(self, replica_id: ReplicaId) -> None:
        self._inboxes.pop(replica_id, None)
        self._last_peers.pop(replica_id, None)

    def discard_staged_messages(self, replica_id: ReplicaId, last_attempt: Attempt) -> None:
        inboxes = self._inboxes[replica_id]
        for hop_id in [item for item in inboxes if item[0] <= last_attempt and item[1] == STAGING_STEP_INDEX]:
            del inboxes[hop_id]

    @contextmanager
    def track_staging_peers(self) -> Iterator[StepPeers]:
        """Return an empty `StepPeers`, whose connections count as used within the block."""
        key, peers = object(), StepPeers()
        self._last_peers[key] = peers
        try:
            yield peers
        finally:
            del self._last_peers[key]

    async def _run_hop(
        self, request: _Request, hop: Hop, messages: list[Message], peers: StepPeers
    ) -> list[Message]:
        hop_id, peers.hop_count = (request.attempt, request.step_index, peers.hop_count), peers.hop_count + 1
        addresses = {item for index in hop.receivers if (item := request.peers[index]) != self.own_address}
        if added := addresses - peers.connections.keys():
            await self._add_peers(peers, added)
        if not hop.is_answered:
            peers.unconfirmed |= addresses
        for range_index, message in hop.split_messages(messages).items() if hop.receivers else ():
            self._send_message(request, hop_id, range_index, message, peers)
        messages.clear()
        if hop.sender_count == 0:
            return []
        inboxes = self._inboxes[request.replica_id]
        inbox = inboxes[hop_id]
        inbox.sender_count = hop.sender_count
        inbox.check_completion()
        while not await wait_for_event(inbox.is_complete, _CONNECTION_CHECK_INTERVAL):
            for address, connection in peers.connections.items():
                if connection.closed.is_set():
                    raise PeerUnreachableError(f"the connection to {address} was lost", address)
        inboxes.pop(hop_id, None)
        return [inbox.messages[index] for index in sorted(inbox.messages)]

    def _close_idle_connections(self) -> None:
        """Once steps are relayed, the heartbeats to the former peers would outnumber all other messages."""
        now = time.monotonic()
        self._used_at |= {
            address: now for peers in self._last_peers.values() for address in peers.connections
        }
        for address in [key for key, used_at in self._used_at.items() if now - used_at > _IDLE_TIMEOUT]:
            del self._used_at[address]
            self._connections[address].close()

    def _deliver(self, replica_id: ReplicaId, hop_id: _HopId, sender_index: int, message: Message) -> None:
        inbox = self._inboxes[replica_id][hop_id]
        inbox.messages[sender_index] = message
        inbox.check_completion()

    def _send_message(
        self, request: _Request, hop_id: _HopId, range_index: int, message: Message, peers: StepPeers
    ) -> None:
        receiver_id = request.replica_id._replace(range_index=range_index)
        sender_index, address = request.replica_id.range_index, request.peers[range_index]
        if address == self.own_address:
            self._deliver(receiver_id, hop_id, sender_index, message)
            return
        data = ExchangeData(receiver_id, *hop_id, sender_index, message.descriptions)
        peers.connections[address].notify(data, [pa.py_buffer(message.runs)])

    async def _add_peers(self, peers: StepPeers, addresses: set[Address]) -> None:
        for address in addresses:
            self._used_at.pop(address, None)
        if missing := [address for address in addresses if not self._is_connected(address)]:
            await asyncio.gather(*map(self._connect, missing))
        peers.connections |= {address: self._connections[address] for address in addresses}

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
