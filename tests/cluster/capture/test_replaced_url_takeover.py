"""A standby capture releases the slot at a replaced URL if the active capture could not."""

import os
import signal

import pytest

from crossfeed.storage.owned_record import read_record
from crossfeed.storage.records import CaptureRecord, ShardId
from crossfeed.testbed.servers import PostgresServer
from tests.cli.support import execute_sql, list_replication_objects
from tests.waiting import wait_until

pytestmark = pytest.mark.integration

VIEWS = {"ids": "SELECT id FROM east.orders"}


def test_successor_releases_the_slot_once_the_old_server_is_back(tmp_path, cluster):
    def has_stored_new_log():
        checkpoint = read_record(cluster.metadata, ShardId("east", 0).key, CaptureRecord).checkpoint
        return checkpoint and checkpoint.position.generation == 2

    new_url = cluster.sources["east"]
    with PostgresServer(tmp_path / "old") as old_server:
        execute_sql(old_server.url, "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (7)")
        cluster.sources["east"] = old_server.url
        cluster.start_all_roles(VIEWS)
        active = cluster.nodes[-1]
        cluster.wait_for_rows("ids", [(7,)])
        standby = cluster.start_node("capture", VIEWS, "--source", "east")
        wait_until(lambda: any(standby.data_directory.rglob("*.configured")))
        old_server.stop()
        cluster.sources["east"] = new_url
        for node in (active, standby, cluster.coordinator):
            cluster.write_file(node, VIEWS)
            os.kill(node.pid, signal.SIGHUP)
        wait_until(has_stored_new_log)
        max(active, standby, key=lambda node: node.read_lease_epoch()).kill()
        old_server.start()
        wait_until(lambda: not list_replication_objects(old_server.url), timeout=60)
        assert len(list_replication_objects(new_url)) == 2
