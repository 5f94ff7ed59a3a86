"""What must go on while a two-phase commit waits for a store that answers reads, but rejects writes."""

import json
import threading
import time
from contextlib import suppress

import psutil
import psycopg
import pytest
import urllib3
from msgspec import msgpack

from crossfeed.storage.group_record import GroupRecord, Live
from crossfeed.storage.history import PREPARED_KEY, PreparedCommit
from crossfeed.storage.records import VIEW_RECORD_PREFIX, read_view_snapshot
from crossfeed.storage.serving_records import DIRECTORY_KEY, SERVING_PREFIX
from crossfeed.testbed.servers import EtcdCluster
from tests.background import run_repeatedly
from tests.cli.support import execute_sql
from tests.cluster.full_bucket import BucketProxy
from tests.cluster.nodes import NodeCluster
from tests.pausing import pause_processes
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

VIEWS = {"ids": "SELECT id FROM east.orders"}
SHARD_OPTIONS = ("--shard-count", "1")


@pytest.fixture
def bucket(minio):
    with BucketProxy(minio) as proxy:
        yield proxy


@pytest.fixture
def etcd(tmp_path):
    with EtcdCluster(tmp_path / "etcd") as servers:
        yield servers


@pytest.fixture
def cluster(tmp_path, etcd, bucket, create_database, long_etcd_timeout):
    with NodeCluster(tmp_path, etcd, bucket, {"east": create_database()}) as cluster:
        yield cluster


def can_query(cluster):
    """The constant keeps the result out of the gateway's cache."""
    with suppress(psycopg.Error):
        return execute_sql(cluster.gateway.url, f"SELECT id FROM ids WHERE id < {time.time_ns()}")


def start_sharded_roles(cluster):
    """Return the query node."""
    cluster.coordinator = cluster.start_node("coordinator", VIEWS, "--workers", "1")
    cluster.start_node("worker", VIEWS)
    cluster.start_node("capture", VIEWS, "--source", "east")
    query_node = cluster.start_node("query", VIEWS, *SHARD_OPTIONS)
    cluster.gateway = cluster.start_node("gateway", VIEWS, *SHARD_OPTIONS)
    cluster.wait_for_rows("ids", [(1,), (2,)])
    return query_node


def test_paused_gateway_answers_while_etcd_is_full(cluster, etcd, bucket):
    def raise_alarm_before_copy(path):
        if "/history/" in path:
            body = json.dumps({"action": "ACTIVATE", "alarm": "NOSPACE"})
            urllib3.request(
                "POST", f"{etcd.urls[0].replace('etcd:', 'http:')}/v3/maintenance/alarm", body=body
            )
            has_prepared.set()

    cluster.start_all_roles(VIEWS)
    cluster.wait_for_rows("ids", [(1,), (2,)])
    has_prepared, bucket.rejects_write = threading.Event(), raise_alarm_before_copy
    execute_sql(cluster.sources["east"], "INSERT INTO orders VALUES (3, 0)")
    wait_until(has_prepared.is_set)
    with pause_processes(psutil.Process(cluster.gateway.pid)):
        time.sleep(2.5)
    wait_until(lambda: can_query(cluster), timeout=20)


def test_view_is_removed_from_a_full_bucket(cluster, bucket):
    cluster.start_all_roles(VIEWS | {"large": "FROM east.orders"})
    cluster.wait_for_rows("large", [(1, 10), (2, 20)])
    bucket.rejects_write = lambda path: True
    cluster.write_file(cluster.coordinator, VIEWS)
    cluster.reload_node(cluster.coordinator)
    wait_until(lambda: len(cluster.read_catalog().definitions) == 1, timeout=20)


def test_view_is_removed_from_a_full_bucket_after_another_was_added(cluster, bucket):
    def set_views(views):
        cluster.write_file(cluster.coordinator, views)
        cluster.reload_node(cluster.coordinator)
        wait_until(lambda: {item.name for item in cluster.read_catalog().definitions} == {*views}, timeout=20)

    cluster.start_all_roles(views := {"large": "FROM east.orders"})
    cluster.wait_for_rows("large", [(1, 10), (2, 20)])
    bucket.rejects_write = lambda path: True
    set_views(views | VIEWS)
    set_views(views)
    bucket.rejects_write = lambda path: False
    set_views(views | VIEWS)
    cluster.wait_for_rows("ids", [(1,), (2,)])


def test_view_is_removed_from_a_bucket_that_fills_during_a_publication(cluster, bucket):
    """The commit of a first version holds the catalog's lock."""

    def rejects_write(path):
        if "/history/" in path and (prepared := cluster.metadata.get(PREPARED_KEY)):
            writes = msgpack.decode(prepared.value, type=PreparedCommit).writes
            values = [value for key, value in writes.items() if key.startswith(VIEW_RECORD_PREFIX) and value]
            records = [msgpack.decode(value, type=GroupRecord) for value in values]
            if any(isinstance(phase, Live) for record in records for phase in record.outputs.values()):
                is_full.set()
        return is_full.is_set()

    is_full, bucket.rejects_write = threading.Event(), rejects_write
    cluster.start_all_roles(VIEWS | {"large": "FROM east.orders"})
    wait_until(is_full.is_set)
    cluster.write_file(cluster.coordinator, VIEWS)
    cluster.reload_node(cluster.coordinator)
    wait_until(lambda: len(cluster.read_catalog().definitions) == 1, timeout=20)
    bucket.rejects_write = lambda path: False
    cluster.wait_for_rows("ids", [(1,), (2,)])


def test_query_node_is_replaced_while_the_bucket_is_full(cluster, bucket):
    query_node, revision = start_sharded_roles(cluster), cluster.metadata.get(DIRECTORY_KEY).revision
    bucket.rejects_write = lambda path: True
    cluster.coordinator.kill()
    cluster.coordinator.launch()
    wait_until(lambda: cluster.metadata.get(DIRECTORY_KEY).revision > revision)
    time.sleep(2)  # The new coordinator takes over the served record.
    query_node.kill()
    cluster.start_node("query", VIEWS, *SHARD_OPTIONS)
    wait_until(lambda: can_query(cluster), timeout=60)


def block_served_record(cluster, bucket):
    """Commit new rows, and reject every write from its served record's copy onwards."""

    def read_manifests():
        return [record.manifest for record in read_view_snapshot(cluster.metadata).records.values()]

    def rejects_write(path):
        if read_manifests() != first_manifests:
            prepared = cluster.metadata.get(PREPARED_KEY)
            if prepared and SERVING_PREFIX.encode() in prepared.value:
                is_blocked.set()
        return is_blocked.is_set()

    first_manifests = read_manifests()
    is_blocked, bucket.rejects_write = threading.Event(), rejects_write
    execute_sql(cluster.sources["east"], "INSERT INTO orders VALUES (3, 0)")
    wait_until(is_blocked.is_set)


def test_paused_gateway_answers_while_a_served_record_waits(cluster, bucket):
    start_sharded_roles(cluster)
    block_served_record(cluster, bucket)
    with pause_processes(psutil.Process(cluster.gateway.pid)):
        time.sleep(13)  # Longer than a query node's lease on a version.
    wait_until(lambda: can_query(cluster), timeout=30)


@pytest.mark.parametrize("role", ["gateway", "query"])
def test_node_restarts_while_a_served_record_waits(cluster, bucket, role):
    node = {"query": start_sharded_roles(cluster), "gateway": cluster.gateway}[role]
    block_served_record(cluster, bucket)
    node.kill()
    node.launch()
    wait_until(lambda: can_query(cluster), timeout=30)


def test_new_view_is_published_while_every_commit_outlasts_the_version_interval(cluster, bucket):
    """Each version then has a pipelined successor. The new view's copied rows trail the log at first."""

    def delay_history_copy(path):
        time.sleep(0.5 if "/history/" in path else 0)

    def update_row():
        connection.execute("UPDATE orders SET amount = amount + 1")

    views = {"amounts": "FROM east.orders"}
    cluster.coordinator = cluster.start_node("coordinator", views, "--workers", "1")
    cluster.gateway = cluster.start_node("gateway", views)
    cluster.start_node("worker", views)
    cluster.start_node("compactor", views)
    # Short batches give every successor a new segment.
    settings = "[cluster]\nversion_interval_seconds = 0.02\n"
    cluster.start_node("capture", views, "--source", "east", settings=settings)
    cluster.wait_for_rows("amounts", [(1, 10), (2, 20)])
    bucket.rejects_write = delay_history_copy
    with (
        psycopg.connect(cluster.sources["east"], autocommit=True) as connection,
        run_repeatedly(update_row, 0.01),
    ):
        cluster.write_file(
            cluster.coordinator, views | {"ids": "SELECT id, amount + 1 AS n FROM east.orders"}
        )
        cluster.reload_node(cluster.coordinator)
        wait_until(lambda: can_query(cluster), timeout=60)
