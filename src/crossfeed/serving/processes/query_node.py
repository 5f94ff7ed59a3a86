"""A query node's writer: one shard of every view, at the versions that the coordinator chooses."""

import asyncio
import logging
import math
import time
from dataclasses import dataclass

from crossfeed.cluster.runtime.node import CoordinatorLink, Node
from crossfeed.cluster.transport.connection import Connection
from crossfeed.cluster.transport.messages import (
    CancelFragment,
    FragmentDone,
    Message,
    QueryNodeReport,
    RetainSnapshots,
    RunFragment,
    ShardAssignment,
    ViewReport,
)
from crossfeed.model.errors import TransientError
from crossfeed.model.partitions import split_partitions
from crossfeed.serving.node_state import NodeField
from crossfeed.serving.processes.fragment_router import FragmentRouter
from crossfeed.serving.processes.pool import ReaderPool
from crossfeed.serving.sharding.fragment_requests import FragmentRequests
from crossfeed.serving.sharding.snapshots import SnapshotPool
from crossfeed.serving.store.follower import Follower
from crossfeed.serving.store.view_store import ViewStore
from crossfeed.serving.warmup import compile_store_kernels
from crossfeed.storage.serving_records import QueryShard

_REPORT_INTERVAL = 1.0
_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class _HeldShard:
    shard: QueryShard
    follower: Follower
    snapshots: SnapshotPool


class QueryNode:
    """Reads neither the sources nor the metadata store's view records. Must be created in the event loop."""

    def __init__(self, node: Node, pool: ReaderPool, database: ViewStore, shard_count: int) -> None:
        self._node = node
        self._database = database
        self._shard_count = shard_count
        self._pool = pool
        self._server = FragmentRequests(FragmentRouter(pool).run_fragment)
        self._held: _HeldShard | None = None
        self._is_assigned = asyncio.Event()
        self._address = node.listen_address
        self._link = CoordinatorLink(node, self._handle_coordinator_message, self._build_report)
        self._last_report: QueryNodeReport | None = None

    async def run(self) -> None:
        node = self._node
        self._address = await node.network.listen(
            node.listen_address, node.advertised_host, self._handle_gateway_message
        )
        await asyncio.gather(
            self._link.run(),
            self._pool.run(),
            self._follow_shards(),
            self._run_periodic_tasks(),
        )

    async def _follow_shards(self) -> None:
        await asyncio.to_thread(compile_store_kernels, self._database.buffer_pool)
        await self._pool.wait_until_ready()
        while await self._is_assigned.wait():
            assert self._held is not None
            await self._held.follower.run()
            await asyncio.to_thread(self._held.snapshots.release_expired, math.inf)
            self._held = None
            self._is_assigned.clear()

    async def _run_periodic_tasks(self) -> None:
        while True:
            # After a pause of this process, renewals get one interval to arrive before their leases count.
            started_at = time.monotonic()
            await asyncio.sleep(_REPORT_INTERVAL)
            self._send_report()
            if self._held:
                min_time = self._pool.state.values[NodeField.MIN_SNAPSHOT_TIME]
                await asyncio.to_thread(self._held.snapshots.release_expired, started_at, min_time)

    def _build_report(self) -> QueryNodeReport:
        held = self._held
        if held is None or held.follower.is_stopping:
            self._last_report = QueryNodeReport(self._address, self._shard_count)
        else:
            follower = held.follower
            self._last_report = QueryNodeReport(
                self._address,
                self._shard_count,
                held.shard.shard_index,
                follower.get_served_sequences(),
                follower.get_pins(),
                follower.get_errors(),
                follower.get_checkpoint_pins(),
                follower.list_unreadable_objects(),
            )
        return self._last_report

    def _send_report(self) -> None:
        if self._last_report != (report := self._build_report()):
            self._link.notify(report)

    def _hold_shard(self, shard: QueryShard) -> _HeldShard:
        _logger.info("holding %s", shard)
        # As roots, earlier versions are not sent again with each fragment.
        snapshots = SnapshotPool(self._database, self._pool.publisher.set_roots)

        async def publish_version(view_name: str) -> None:
            snapshots.hold_latest_version(view_name)
            self._send_report()

        partitions = split_partitions(shard.shard_count)[shard.shard_index]
        follower = Follower(self._database, self._node.storage.objects, True, partitions, publish_version)
        self._is_assigned.set()
        return _HeldShard(shard, follower, snapshots)

    async def _handle_coordinator_message(
        self, connection: Connection, message: Message, payload: bytes
    ) -> None:
        match message:
            case ShardAssignment():
                self._held = self._held or self._hold_shard(message.shard)
                follower = self._held.follower
                follower.is_stopping |= message.shard != self._held.shard
                follower.receive_catalog(message.view_names, message.next_build, message.targets)
                self._held.snapshots.renew_served(message.served_ids)
            case ViewReport() if self._held:
                self._held.follower.receive_report(message)

    async def _handle_gateway_message(
        self, connection: Connection, message: Message, payload: bytes
    ) -> Message | None:
        match message:
            case RunFragment():
                snapshots = self._get_snapshots(message.shard)
                reply = await self._server.run_fragment(connection, message, snapshots)
                # A fragment that waited in the queue while the node was moved has read another shard.
                return (
                    reply if self._get_snapshots(message.shard) is snapshots else FragmentDone("unavailable")
                )
            case CancelFragment():
                self._server.cancel_fragment(connection, message.attempt_id)
            case RetainSnapshots():
                self._get_snapshots(message.shard).renew_leases(message.snapshot_ids)
        return None

    def _get_snapshots(self, shard: QueryShard) -> SnapshotPool:
        if self._held is None or self._held.follower.is_stopping or self._held.shard != shard:
            raise TransientError(f"this query node does not hold {shard}")
        return self._held.snapshots
