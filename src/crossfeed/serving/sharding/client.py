"""A gateway's connections to the query nodes: scatter, retry on a replica, and leases on snapshots."""

import asyncio
import hashlib
import itertools
import math
import random
import time
from collections import Counter
from collections.abc import Collection, Hashable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field

from msgspec.structs import replace

from crossfeed.cluster.runtime.node import wait_for_event
from crossfeed.cluster.transport.connection import Connection
from crossfeed.cluster.transport.messages import (
    CancelFragment,
    Done,
    FragmentDone,
    FragmentRows,
    Message,
    RetainSnapshots,
    RunFragment,
)
from crossfeed.cluster.transport.network import Network
from crossfeed.model.errors import TransientError
from crossfeed.model.status import SnapshotId
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.sharding.spool import ChunkLocation, Spool
from crossfeed.serving.usage import add_layout, add_usage
from crossfeed.storage.serving_records import QueryNodeEntry, QueryShard

_RENEWAL_INTERVAL = 1.0
_RENEWAL_TIMEOUT = 1.0
_RECONNECT_DELAY = 0.2
_RETRY_DELAY = 0.05
_MAX_EXCESS_RUNNING_COUNT = 6
_MAX_DISCONNECTION_COUNT = 2
"""Of one shard's nodes while they run one fragment, which may be what ends them."""
_MAX_INTERRUPTION_COUNT = 4
"""The same, of their readers."""
_OVERLOAD_SECONDS = 0.25
"""For so long after a node has declined a fragment, it is expected to decline the next."""
UNAVAILABLE_TIMEOUT = 10.0
"""How long a query waits for a shard to have a node that can answer."""


class SnapshotLostError(SqlError):
    """All replicas of a shard have only later versions. A new transaction can succeed."""


@dataclass(eq=False)
class _Node:
    """`waiter_count` is the length of the queue that refused a fragment at `overloaded_at`."""

    entry: QueryNodeEntry
    connection: Connection | None = None
    running_count: int = 0
    waiter_count: int = 0
    overloaded_at: float = -math.inf
    renewed_at: float = field(default_factory=time.monotonic)

    @property
    def is_connected(self) -> bool:
        return self.connection is not None and not self.connection.closed.is_set()


def order_replicas(nodes: Sequence[_Node], affinity: int | None) -> list[_Node]:
    """Return the least busy first, or with `affinity` its own order of those that are not much busier.

    That order is by a hash of each address, so a replica that joins or leaves moves only its own share.
    """
    if affinity is None or len(nodes) < 2:
        return sorted(nodes, key=lambda node: (node.running_count, random.random()))
    max_count = min(node.running_count for node in nodes) + _MAX_EXCESS_RUNNING_COUNT
    return sorted(
        nodes,
        key=lambda node: (
            max(node.running_count, max_count),
            hashlib.blake2b(f"{affinity} {node.entry.address}".encode()).digest(),
        ),
    )


def _list_attempts(
    nodes: Sequence[_Node], replies: Mapping[_Node, FragmentDone], is_pinned: bool
) -> Iterator[tuple[_Node, bool]]:
    """Yield each node to try, and whether it may decline. The caller adds each reply to `replies`.

    First, any node that can start the fragment at once gets it. Then it queues on the node with the shortest
    queue. If that refuses it, the others get one more chance to start it. A fragment that `is_pinned` queues
    on the first node that is available.
    """

    def is_overloaded(node: _Node) -> bool:
        return node not in replies or replies[node].outcome == "overloaded"

    if len(nodes) > 1 and not is_pinned:
        yield from (
            (node, True) for node in nodes if time.monotonic() > node.overloaded_at + _OVERLOAD_SECONDS
        )
        nodes = sorted(filter(is_overloaded, nodes), key=lambda node: (node.waiter_count, node.running_count))
    has_queued = False
    for node in nodes:
        yield node, has_queued
        has_queued = has_queued or is_overloaded(node)


@dataclass
class _Gathering:
    """What the shards have replied to one fragment. `refusals` has the errors of the overloaded ones."""

    spool: Spool
    affinity: int | None
    results: dict[QueryShard, list[ChunkLocation]] = field(default_factory=dict)
    lost_shards: set[QueryShard] = field(default_factory=set)
    refusals: list[tuple[str, str, str | None]] = field(default_factory=list)
    disconnection_counts: Counter[QueryShard] = field(default_factory=Counter)
    interruption_counts: Counter[QueryShard] = field(default_factory=Counter)

    def count_failure(self, shard: QueryShard, has_disconnected: bool, reply: FragmentDone) -> None:
        """Raise if the fragment has been repeated too often."""
        self.disconnection_counts[shard] += has_disconnected
        self.interruption_counts[shard] += reply.outcome == "interrupted"
        for counts, max_count, subject in (
            (self.disconnection_counts, _MAX_DISCONNECTION_COUNT, "query nodes"),
            (self.interruption_counts, _MAX_INTERRUPTION_COUNT, "reader processes"),
        ):
            if counts[shard] >= max_count:
                raise SqlError(
                    SqlState.CANNOT_CONNECT_NOW,
                    f"{max_count} {subject} of {shard} were lost during this query",
                    "the query nodes' logs show whether it has ended them",
                )


@dataclass
class _Attempt:
    """The rows that one node has sent for one fragment."""

    spool: Spool
    locations: list[ChunkLocation] = field(default_factory=list)
    byte_count: int = 0
    error: SqlError | None = None

    def add_rows(self, rows: FragmentRows) -> None:
        self.byte_count += rows.byte_count
        try:
            self.spool.budget.add_bytes(rows.byte_count)
            self.locations.append(self.spool.write_chunk(rows.data))
        except SqlError as error:
            self.error = error
        except (OSError, ValueError) as error:
            self.error = SqlError(SqlState.DISK_FULL, f"the gateway cannot store the gathered rows: {error}")
        if self.error:
            raise self.error


class QueryNodeClient:
    """Runs in the event loop.

    Attributes:
        pins: The snapshots that each holder needs the query nodes to keep. Any thread may change it.
    """

    def __init__(self, network: Network) -> None:
        self.pins: dict[Hashable, Collection[SnapshotId]] = {}
        self._network = network
        self._entries: Collection[QueryNodeEntry] = ()
        self._entries_changed = asyncio.Event()
        self._replicas: dict[QueryShard, list[_Node]] = {}
        self._attempts: dict[int, _Attempt] = {}
        self._attempt_ids = itertools.count()

    def set_nodes(self, entries: Collection[QueryNodeEntry]) -> None:
        """Connect to `entries`. Others stay in use while connected: a new coordinator knows only some."""
        if entries != self._entries:
            self._entries = entries
            self._entries_changed.set()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while await self._entries_changed.wait():
                self._entries_changed.clear()
                for entry in self._entries:
                    replicas = self._replicas.setdefault(entry.shard, [])
                    if all(node.entry != entry for node in replicas):
                        replicas.append(_Node(entry))
                        tasks.create_task(self._maintain_connection(replicas[-1]))

    def has_one_shard(self) -> bool:
        """Return whether every known node has all rows. Any thread may call this."""
        return {entry.shard.shard_count for entry in self._entries} == {1}

    def get_shard_count(self) -> int:
        """Return the greatest that a known node has. Any thread may call this."""
        return max((entry.shard.shard_count for entry in self._entries), default=1)

    def find_unreachable_shard(self) -> QueryShard | None:
        """Return a shard that queries need, and whose nodes have not replied for `UNAVAILABLE_TIMEOUT`."""
        earliest = time.monotonic() - UNAVAILABLE_TIMEOUT
        reachable = {
            shard for shard, nodes in self._replicas.items() for node in nodes if node.renewed_at > earliest
        }
        counts = Counter(shard.shard_count for shard in reachable)
        if any(shard_count == reachable_count for shard_count, reachable_count in counts.items()):
            return None
        return min(self._replicas.keys() - reachable, default=None)

    async def gather_rows(
        self, request: RunFragment, spool: Spool, needs_one_shard: bool = False, affinity: int | None = None
    ) -> None:
        """Fill `spool` with the result of `request` on one replica of every shard.

        All gateways prefer the same replica for one `affinity`, so that only that maintains its results.

        While the shard count is being changed, all the shards of either count will do, unless
        `needs_one_shard`.

        The query is refused only if all shards refuse it. Once one has answered, the others must. Otherwise
        overloaded shards would each admit other queries, and nearly all of their work would be discarded.
        """
        gathering, deadline = _Gathering(spool, affinity), None
        results, lost_shards = gathering.results, gathering.lost_shards
        while True:
            missing_shards: list[QueryShard] = []
            lost_shards.clear()
            gathering.refusals.clear()
            repeat_count = gathering.interruption_counts.total()
            for shard_count in dict.fromkeys(shard.shard_count for shard in self._replicas):
                if needs_one_shard and shard_count > 1:
                    continue
                shards = [QueryShard(index, shard_count) for index in range(shard_count)]
                pending = [shard for shard in shards if shard not in results]
                if unreachable := [shard for shard in pending if not self._list_connected(shard)]:
                    missing_shards += unreachable
                    continue
                try:
                    async with asyncio.TaskGroup() as tasks:
                        for shard in pending:
                            tasks.create_task(self._run_on_shard(replace(request, shard=shard), gathering))
                except ExceptionGroup as errors:
                    raise errors.exceptions[0] from None
                if all(shard in results for shard in shards):
                    spool.locations = [location for shard in shards for location in results[shard]]
                    return
                missing_shards[:0] = [shard for shard in shards if shard not in results]
            if lost_shards:
                raise SnapshotLostError(
                    SqlState.SERIALIZATION_FAILURE,
                    f"no query node of {min(lost_shards)} has this transaction's version any more",
                    "start a new transaction",
                )
            if needs_one_shard and not self.has_one_shard():
                raise SnapshotLostError(
                    SqlState.SERIALIZATION_FAILURE, "the shard count has changed", "start a new transaction"
                )
            if gathering.refusals and not results:
                raise SqlError(*gathering.refusals[0])
            if results and not request.is_continuation:
                request, deadline = replace(request, is_continuation=True), None
            if deadline is None or gathering.interruption_counts.total() > repeat_count:
                deadline = time.monotonic() + UNAVAILABLE_TIMEOUT
            if time.monotonic() > deadline:
                subject = f"{missing_shards[0]} of " if missing_shards else ""
                raise SqlError(
                    SqlState.CANNOT_CONNECT_NOW,
                    f'no query node can serve {subject}view "{request.view_name}"',
                    "`crossfeed status` lists the query nodes",
                )
            await asyncio.sleep(_RETRY_DELAY)

    def _list_connected(self, shard: QueryShard) -> list[_Node]:
        return [node for node in self._replicas.get(shard, ()) if node.is_connected]

    async def _run_on_shard(self, request: RunFragment, gathering: _Gathering) -> None:
        """Try the replicas until one answers, and add the outcome to `gathering`."""
        shard, replies = request.shard, dict[_Node, FragmentDone]()
        nodes = order_replicas(self._list_connected(shard), gathering.affinity)
        if request.subtracted_id:  # Both sides of a delta must come from one replica.
            nodes = sorted(nodes, key=lambda node: hash((node.entry, request.view_name)))
        refusal = None
        for node, can_decline in _list_attempts(nodes, replies, is_pinned=bool(request.subtracted_id)):
            attempt, was_connected = _Attempt(gathering.spool), node.is_connected
            reply = await self._run_on_node(node, replace(request, can_decline=can_decline), attempt)
            if reply.outcome == "complete":
                gathering.results[shard] = attempt.locations
                return
            replies[node] = reply
            gathering.spool.budget.add_bytes(-attempt.byte_count)
            gathering.count_failure(shard, was_connected and not node.is_connected, reply)
            if reply.outcome == "overloaded":
                node.waiter_count, node.overloaded_at = reply.waiter_count, time.monotonic()
                refusal = refusal if can_decline else reply.error
        if refusal:
            gathering.refusals.append(refusal)
        elif {reply.outcome for reply in replies.values()} == {"lost"}:
            gathering.lost_shards.add(shard)

    async def _run_on_node(self, node: _Node, request: RunFragment, attempt: _Attempt) -> FragmentDone:
        """Raises the query's own error."""
        attempt_id, connection = next(self._attempt_ids), node.connection
        assert connection is not None
        self._attempts[attempt_id] = attempt
        node.running_count += 1
        try:
            reply = await connection.request(replace(request, attempt_id=attempt_id), FragmentDone)
        except TransientError:
            reply = FragmentDone("unavailable")
        except asyncio.CancelledError:
            connection.notify(CancelFragment(attempt_id))
            raise
        finally:
            node.running_count -= 1
            del self._attempts[attempt_id]
        add_usage(reply.methods, reply.cpu_seconds)
        add_layout(request.shard, reply.layout_id)
        if attempt.error:
            raise attempt.error
        if reply.error and reply.outcome == "failed":
            state, message, hint = reply.error
            raise SqlError(state, message, hint)
        if reply.last_rows:
            attempt.add_rows(reply.last_rows)
        return reply

    async def _receive_rows(self, connection: Connection, message: Message, payload: bytes) -> None:
        assert isinstance(message, FragmentRows)
        if attempt := self._attempts.get(message.attempt_id):
            attempt.add_rows(message)

    async def _maintain_connection(self, node: _Node) -> None:
        shard = node.entry.shard
        while node.entry in self._entries:
            with suppress(TransientError):
                node.connection = await self._network.connect(node.entry.address, self._receive_rows)
                try:
                    await self._renew_leases(node, node.connection)
                finally:
                    node.connection.close()
            await asyncio.sleep(_RECONNECT_DELAY)
        self._replicas[shard].remove(node)
        if not self._replicas[shard]:
            del self._replicas[shard]

    async def _renew_leases(self, node: _Node, connection: Connection) -> None:
        """Raises TransientError once the node is lost, is moved, or is silent and has a replica."""
        shard = node.entry.shard
        while True:
            snapshot_ids = {item for items in list(self.pins.values()) for item in items}
            renewal = asyncio.create_task(connection.request(RetainSnapshots(shard, snapshot_ids), Done))
            while not (await asyncio.wait([renewal], timeout=_RENEWAL_TIMEOUT))[0]:
                if len(self._list_connected(shard)) > 1:
                    connection.close()
            renewal.result()
            node.renewed_at = time.monotonic()
            await wait_for_event(connection.closed, _RENEWAL_INTERVAL)
