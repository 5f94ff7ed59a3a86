"""Two shards with two replicas each, of which some have no free slot."""

import contextlib
import math
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from crossfeed.serving.admission import Cancellation
from crossfeed.storage.serving_records import QueryShard
from tests.serving.gateway import FREIGHT_SQL, build_status, compute_view_rows, replace_view
from tests.serving.shards import ShardedGateway
from tests.waiting import wait_until

pytestmark = pytest.mark.integration

ROWS_SQL = "SELECT order_id, random() FROM freight WHERE order_id % 500 = 0"


@pytest.fixture
def start_gateway(tmp_path, monkeypatch):
    def start_gateway(queue_timeout_seconds):
        gateway = ShardedGateway(
            tmp_path, 4, max_concurrent_queries=1, queue_timeout_seconds=queue_timeout_seconds
        )
        for index, node in enumerate(gateway.nodes):
            node.shard = QueryShard(index // 2, 2)
        stack.enter_context(gateway)
        columns, rows = compute_view_rows(FREIGHT_SQL)
        for node in gateway.nodes:
            replace_view(node.database, status, columns, 2, [rows.slice(500 * node.shard.shard_index, 500)])
            node.snapshots.hold_latest_version("freight")
        replace_view(gateway.database, status, columns, 2, [])
        connection = stack.enter_context(gateway.connect())
        wait_until(
            lambda: connection.execute(ROWS_SQL).fetchall() and all(n.fragments for n in gateway.nodes)
        )
        return gateway.nodes, connection

    monkeypatch.setattr("crossfeed.serving.admission.LONG_QUERY_SECONDS", math.inf)
    status = build_status()
    with contextlib.ExitStack() as stack:
        yield start_gateway


@contextlib.contextmanager
def occupy_nodes(nodes):
    with contextlib.ExitStack() as stack:
        for node in nodes:
            stack.enter_context(node.database.query_queue.hold_slot(Cancellation("crossfeed")))
        yield


def count_orders(connection, first_id):
    return connection.execute(f"SELECT count(*) FROM freight WHERE order_id >= {first_id}").fetchone()[0]


def test_query_runs_on_the_idle_replica_without_waiting_for_the_preferred_one(start_gateway):
    nodes, connection = start_gateway(queue_timeout_seconds=0)
    connection.execute("SET statement_timeout = '60s'")
    for index in range(2):
        with occupy_nodes(nodes[index::2]):
            assert count_orders(connection, index) == 1000 - index


def test_shard_does_not_refuse_a_query_that_another_has_answered(start_gateway):
    nodes, connection = start_gateway(queue_timeout_seconds=0.1)
    with ThreadPoolExecutor(1) as executor:
        with occupy_nodes(nodes[:2]):
            future = executor.submit(count_orders, connection, 1)
            queues = [node.database.query_queue for node in nodes[:2]]
            wait_until(
                lambda: future.done() or any(item.priority < 0 for q in queues for item in list(q._waiting))
            )
        assert future.result() == 999


def test_query_that_all_shards_refuse_fails(start_gateway):
    nodes, connection = start_gateway(queue_timeout_seconds=0.1)
    with occupy_nodes(nodes), pytest.raises(psycopg.errors.InsufficientResources, match="overloaded"):
        count_orders(connection, 1)
    assert count_orders(connection, 1) == 999
