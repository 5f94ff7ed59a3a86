"""Transport of the rounds of exchange between the workers that run one step."""

import asyncio
from collections import defaultdict

import pyarrow as pa

from crossfeed.cluster.connection import Connection, PeerUnreachableError
from crossfeed.cluster.messages import Attempt, Done, ExchangeData, ReplicaId, RunStep
from crossfeed.cluster.network import Network
from crossfeed.cluster.node import ignore_message
from crossfeed.engine.routing import Message, Round
from crossfeed.model.addresses import Address
from crossfeed.model.errors import TransientError
from crossfeed.storage.encoding import deserialize_table, serialize_table

_RoundId = tuple[Attempt, int, int]


class _Inbox:
    """The messages of one round by sender, which may arrive before the receiver starts that round."""

    def __init__(self) -> None:
        self.messages: dict[int, Message] = {}
        self.sender_count: int | None = None
        self.is_complete = asyncio.Event()


class Exchange:
    """Every message is acknowledged. So if one is lost, its sender fails and the coordinator retries."""

    def __init__(self, network: Network) -> None:
        self.own_address: Address | None = None
        self._network = network
        self._connections: dict[Address, Connection] = {}
        self._connect_locks: dict[Address, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._inboxes: dict[ReplicaId, dict[_RoundId, _Inbox]] = defaultdict(lambda: defaultdict(_Inbox))

    async def run_round(self, request: RunStep, round_index: int, outgoing: Round) -> list[Message]:
        round_id = (request.attempt, request.step_index, round_index)
        inboxes = self._inboxes[request.replica_id]
        for abandoned_id in [item for item in inboxes if item < round_id]:
            del inboxes[abandoned_id]
        inbox = inboxes[round_id]
        inbox.sender_count = outgoing.sender_count  # The range itself is a sender, so one is still missing.
        await asyncio.gather(
            *(self._send_message(request, round_id, *item) for item in outgoing.messages.items())
        )
        await inbox.is_complete.wait()
        inboxes.pop(round_id, None)
        return [inbox.messages[index] for index in sorted(inbox.messages)]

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

    def _deliver(
        self, replica_id: ReplicaId, round_id: _RoundId, sender_index: int, message: Message
    ) -> None:
        inbox = self._inboxes[replica_id][round_id]
        inbox.messages[sender_index] = message
        if len(inbox.messages) == inbox.sender_count:
            inbox.is_complete.set()

    async def _send_message(
        self, request: RunStep, round_id: _RoundId, range_index: int, message: Message
    ) -> None:
        receiver_id = request.replica_id._replace(range_index=range_index)
        sender_index, address = request.replica_id.range_index, request.peers[range_index]
        if address == self.own_address:
            self._deliver(receiver_id, round_id, sender_index, message)
            return
        payload = [serialize_table(table) for _, table in message]
        tables = [(channel, buffer.size) for (channel, _), buffer in zip(message, payload, strict=True)]
        try:
            connection = await self._get_connection(address)
            await connection.request(
                ExchangeData(receiver_id, *round_id, sender_index, tables), Done, payload
            )
        except TransientError as error:
            raise PeerUnreachableError(str(error), address) from error

    async def _get_connection(self, address: Address) -> Connection:
        async with self._connect_locks[address]:
            if address not in self._connections or self._connections[address].closed.is_set():
                self._connections[address] = await self._network.connect(address, ignore_message)
            return self._connections[address]
