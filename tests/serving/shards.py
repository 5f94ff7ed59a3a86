"""A gateway that holds no rows, with query nodes in the same process."""

import asyncio
from contextlib import suppress

import numpy as np

from crossfeed.cluster.transport.messages import CancelFragment, RunFragment
from crossfeed.cluster.transport.network import Network
from crossfeed.config.pipeline import ClusterConfig
from crossfeed.model.addresses import Address
from crossfeed.serving.admission import Cancellation
from crossfeed.serving.execution.database import QueryDatabase
from crossfeed.serving.execution.runner import StepDeclinedError
from crossfeed.serving.sharding.client import QueryNodeClient
from crossfeed.serving.sharding.fragment_requests import FragmentRequests
from crossfeed.serving.sharding.fragment_server import FragmentServer
from crossfeed.serving.sharding.fragments import decode_plan
from crossfeed.serving.sharding.snapshots import SnapshotPool
from crossfeed.storage.serving_records import QueryNodeEntry, QueryShard
from tests.serving.gateway import Gateway, build_status, compute_view_rows, replace_view


class ShardServer:
    """A query node's database and fragment server. `fragments` has the encoded plans that it has received."""

    def __init__(self, config, directory, shard):
        self.shard = shard
        self.database = QueryDatabase(config, directory)
        self.snapshots = SnapshotPool(self.database)
        self.fragments = []
        self.running_count = 0
        self.is_paused = False

    async def listen(self, network):
        self.server = FragmentServer(self.database)
        self.requests = FragmentRequests(self.server.run_fragment)
        self.address = await network.listen(Address("127.0.0.1", 0), None, self._handle_message)
        return QueryNodeEntry(self.address, self.shard)

    async def _handle_message(self, connection, message, payload):
        if isinstance(message, CancelFragment):
            return self.requests.cancel_fragment(connection, message.attempt_id)
        if not isinstance(message, RunFragment):
            return self.snapshots.renew_leases(message.snapshot_ids)
        self.fragments.append(message.plan)
        while self.is_paused:
            await asyncio.sleep(0.01)
        self.running_count += 1
        try:
            return await self.requests.run_fragment(connection, message, self.snapshots)
        finally:
            self.running_count -= 1


class ShardedGateway(Gateway):
    def __init__(self, directory, shard_count, **settings):
        super().__init__(directory / "gateway", **settings)
        self.network = Network(ClusterConfig(secret="0123456789abcdef"), "pipeline")
        self.shard_indexes = {}
        self.nodes = [
            ShardServer(self.config, directory / f"query-{index}", QueryShard(index, shard_count))
            for index in range(shard_count)
        ]

    def load_view(self, name, sql, version=1, shard_indexes=None):
        """By default, spread the rows at random over all shards but the last of several."""
        columns, rows = compute_view_rows(sql)
        status = build_status(name, version)
        if shard_indexes is None:
            shard_indexes = np.random.default_rng(1).integers(0, max(len(self.nodes) - 1, 1), rows.num_rows)
        self.shard_indexes[name] = shard_indexes
        for index, node in enumerate(self.nodes):
            replace_view(node.database, status, columns, 2, [rows.filter(shard_indexes == index)])
            node.snapshots.hold_latest_version(name)
        replace_view(self.database, status, columns, 2, [])

    def count_gathered_rows(self):
        """Return the number of rows in the results of the fragments since the last call."""
        row_count = 0
        for node in self.nodes:
            database = node.database
            versions = {name: state.table for name, state in database.get_latest_views().items()}
            for plan in map(decode_plan, node.fragments):
                with (
                    database.open_cursor() as cursor,
                    database.create_local_query(cursor, versions, "UTC", Cancellation()) as query,
                    suppress(StepDeclinedError),  # The node has then returned no rows.
                ):
                    sql = query.run_steps(plan)
                    query.register_tables()
                    row_count += len(cursor.sql(sql))
            node.fragments.clear()
        return row_count

    async def serve_clients(self):
        client = QueryNodeClient(self.network)
        client.set_nodes([await node.listen(self.network) for node in self.nodes])
        try:
            async with asyncio.TaskGroup() as tasks:
                for service in (client, *(node.server for node in self.nodes)):
                    tasks.create_task(service.run())
                await super().serve_clients(client)
        finally:
            connection_tasks = asyncio.all_tasks() - {asyncio.current_task()}
            for task in connection_tasks:
                task.cancel()
            await asyncio.gather(*connection_tasks, return_exceptions=True)

    def __exit__(self, *_):
        super().__exit__()
        for node in self.nodes:
            node.database.close()
