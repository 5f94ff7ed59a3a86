"""A gateway that cannot answer does not call its views fresh."""

import asyncio
import os
import signal
from contextlib import suppress

import pytest

from crossfeed.cluster.transport.network import Network
from crossfeed.config.pipeline import ClusterConfig
from crossfeed.model.addresses import Address
from crossfeed.serving.sharding import client as client_module
from crossfeed.serving.sharding.served_views import ServedViews
from crossfeed.serving.sql.postgres.server import PostgresServer
from crossfeed.storage.records import read_view_snapshot
from crossfeed.storage.serving_records import DIRECTORY_KEY, QueryNodeEntry, QueryShard, ServingDirectory
from tests.serving.gateway import store_record
from tests.serving.sharding.test_mixed_gateways import CountingStore
from tests.waiting import wait_until

pytestmark = pytest.mark.integration


def test_view_is_stale_while_no_listed_node_of_a_shard_replies(gateway, tmp_path, monkeypatch):
    monkeypatch.setattr(client_module, "UNAVAILABLE_TIMEOUT", 1.5)
    metadata = CountingStore(tmp_path / "metadata")
    metadata.set_versions(committed=1, served=1)

    async def check_statuses():
        async def handle_message(*_):
            await is_reachable.wait()

        def get_message():
            return gateway.database.get_latest_views()["freight"].status.message

        is_reachable = asyncio.Event()
        network = Network(ClusterConfig(secret="0123456789abcdef"), "pipeline")
        address = await network.listen(Address("127.0.0.1", 0), None, handle_message)
        entries = (QueryNodeEntry(address, QueryShard(0, 1)),)
        store_record(metadata, DIRECTORY_KEY, ServingDirectory(1, {1: "freight"}, entries, {}))
        client = client_module.QueryNodeClient(network)
        views = ServedViews(gateway.database, metadata, client, read_view_snapshot(metadata))
        services = asyncio.gather(client.run(), views.run())
        await asyncio.to_thread(wait_until, lambda: "no query node of shard" in get_message())
        is_reachable.set()
        await asyncio.to_thread(wait_until, lambda: "query node" not in get_message())
        services.cancel()
        with suppress(asyncio.CancelledError):
            await services

    asyncio.run(check_statuses())


def test_server_that_cannot_restart_has_a_problem_until_it_can(tmp_path):
    def restart_and_find_problem():
        server.restart_if_ended()
        return server.find_problem()

    server = PostgresServer(tmp_path / "postgres")
    try:
        server.ensure_running()
        assert restart_and_find_problem() is None
        server.program_directory = tmp_path / "removed"
        os.kill(int((server.directory / "postmaster.pid").read_text().split()[0]), signal.SIGQUIT)
        wait_until(restart_and_find_problem)
        assert "cannot start" in server.find_problem()
        server.program_directory = None
        assert restart_and_find_problem() is None
    finally:
        server.stop()
