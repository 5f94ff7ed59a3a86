"""Nodes that hand over their work at SIGTERM."""

import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import msgspec
import pytest

from crossfeed.cluster.runtime.lease import COORDINATOR_LEASE_KEY
from crossfeed.cluster.runtime.shutdown import HANDOVER_TIMEOUT
from crossfeed.storage.owned_record import read_record
from crossfeed.storage.records import LeaseRecord
from crossfeed.storage.serving_records import DIRECTORY_KEY, ServingDirectory
from tests.cli.support import execute_sql
from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow]

VIEWS = {"ids": "SELECT id FROM east.orders"}
SHARDING = ("--shard-count", "1")


def test_rolling_restart_fails_no_query(cluster):
    """Each second node stops as soon as the first has connected, while that may still be loading."""

    def write_and_read():
        order_id, row_counts = 2, []
        while not has_ended.is_set():
            execute_sql(
                cluster.sources["east"], f"INSERT INTO orders VALUES ({(order_id := order_id + 1)}, 0)"
            )
            row_counts += execute_sql(cluster.gateway.url, "SELECT count(*), max(id) FROM ids")
            time.sleep(0.05)
        return order_id, row_counts

    def count_query_nodes():
        return len(read_record(cluster.metadata, DIRECTORY_KEY, ServingDirectory).nodes)

    def stop_node(node):
        started_at = time.monotonic()
        node.stop()
        assert time.monotonic() - started_at < HANDOVER_TIMEOUT, "the handover has not finished"

    options = {
        "coordinator": ("--workers", "2"),
        "capture": ("--source", "east"),
        "worker": (),
        "query": SHARDING,
    }
    nodes = {
        role: [cluster.start_node(role, VIEWS, *options[role], "--zone", zone) for zone in "ab"]
        for role in options
    }
    cluster.gateway, has_ended = cluster.start_node("gateway", VIEWS, *SHARDING), Event()
    cluster.wait_for_rows("ids", [(1,), (2,)])
    wait_until(lambda: count_query_nodes() == 2)
    with ThreadPoolExecutor(1) as executor:
        client = executor.submit(write_and_read)
        try:
            for node in nodes["query"]:
                stop_node(node)
                wait_until(lambda: count_query_nodes() == 1)
                node.launch()
                wait_until(lambda: count_query_nodes() == 2)
            for node in (*nodes["worker"], *nodes["capture"], *nodes["coordinator"]):
                stop_node(node)
                node.launch()
        finally:
            has_ended.set()
    order_id, row_counts = client.result()
    assert row_counts == sorted(row_counts) and all(count == last_id for count, last_id in row_counts)
    cluster.wait_for_rows("ids", [(index,) for index in range(1, order_id + 1)])


def test_last_holders_release_their_leases_and_wait_for_no_successor(cluster):
    cluster.start_all_roles(VIEWS)
    cluster.wait_for_rows("ids", [(1,), (2,)])
    started_at = time.monotonic()
    for node in reversed(cluster.nodes):
        node.stop()
    assert time.monotonic() - started_at < HANDOVER_TIMEOUT
    for key in (COORDINATOR_LEASE_KEY, "leases/captures/east/0"):
        assert msgspec.msgpack.decode(cluster.metadata.get(key).value, type=LeaseRecord).is_released
