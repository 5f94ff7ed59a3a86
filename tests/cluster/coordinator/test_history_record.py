"""The history record through outages of the object store, and the backups that lack only the last commits."""

import itertools
import shutil
import time
from contextlib import suppress

import psutil
import psycopg
import pytest

from crossfeed.config.loader import load_config
from crossfeed.storage.history import list_history_copies, read_history, read_history_copy
from crossfeed.storage.pipeline_storage import open_existing_storage
from crossfeed.storage.records import VIEW_RECORD_PREFIX
from crossfeed.storage.serving_records import SERVED_RECORD_PREFIX
from crossfeed.testbed.pipeline import Pipeline
from crossfeed.testbed.servers import EtcdCluster, MinioServer
from tests.cli.support import execute_sql, fetch_view_rows, write_config
from tests.cluster.nodes import NodeCluster
from tests.pausing import pause_processes
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

VIEWS = {"ids": "SELECT id FROM east.orders"}
GAP_SECONDS = 2.5


def try_query(node, sql="SELECT * FROM ids ORDER BY id"):
    with suppress(psycopg.Error):
        return execute_sql(node.url, sql)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_queries_and_takeovers_outlast_the_object_store(
    tmp_path, etcd, create_database, long_etcd_timeout, fault
):
    url = create_database()
    with (
        MinioServer(tmp_path / "minio") as minio,
        NodeCluster(tmp_path, etcd, minio, {"east": url}) as cluster,
    ):
        cluster.start_all_roles(VIEWS)
        cluster.wait_for_rows("ids", [(1,), (2,)])
        standby = cluster.start_node("coordinator", VIEWS, "--workers", "1")
        wait_until(lambda: cluster.metadata.get("leases/coordinator-standby"))
        if fault == "kill":
            minio.kill()
        else:
            cluster.enter_context(pause_processes(psutil.Process(minio.pid)))
        with pause_processes(psutil.Process(cluster.gateway.pid)):
            time.sleep(GAP_SECONDS)
        assert wait_until(lambda: try_query(cluster.gateway), timeout=60) == [(1,), (2,)]
        execute_sql(url, "INSERT INTO notes VALUES ('This moves only the position.')")
        status_query = "SELECT status FROM crossfeed.positions"
        wait_until(lambda: try_query(cluster.gateway, status_query) == [("stale",)], timeout=60)
        assert try_query(cluster.gateway) == [(1,), (2,)]
        cluster.coordinator.kill()
        wait_until(standby.read_lease_epoch, timeout=60)
        assert wait_until(lambda: try_query(cluster.gateway), timeout=60) == [(1,), (2,)]
        assert not read_history(cluster.metadata).needs_recovery


@pytest.mark.parametrize("is_sharded", [False, True])
def test_gateway_detects_a_backup_that_lacks_only_a_served_version(cluster, is_sharded):
    options = ("--shard-count", "1") if is_sharded else ()
    coordinator = cluster.start_node("coordinator", VIEWS, "--workers", "1")
    cluster.gateway = cluster.start_node("gateway", VIEWS, *options)
    cluster.start_node("worker", VIEWS)
    cluster.start_node("capture", VIEWS, "--source", "east")
    if is_sharded:
        cluster.start_node("query", VIEWS, *options)
    cluster.wait_for_rows("ids", [(1,), (2,)])
    backup = cluster.metadata.get_prefix(VIEW_RECORD_PREFIX) | cluster.metadata.get_prefix(
        SERVED_RECORD_PREFIX
    )
    execute_sql(cluster.sources["east"], "INSERT INTO orders VALUES (3, 0)")
    cluster.wait_for_rows("ids", [(1,), (2,), (3,)])
    coordinator.kill()
    assert try_query(cluster.gateway) == [(1,), (2,), (3,)]
    cluster.metadata.commit_transaction({}, {key: entry.value for key, entry in backup.items()})
    assert try_query(cluster.gateway) is None
    wait_until(lambda: read_history(cluster.metadata).needs_recovery)


def test_backup_from_an_outage_of_the_object_store_takes_no_position_back(tmp_path, create_database):
    """Every node crashes during the outage. Only the gateway restarts, so nothing can catch up."""

    def read_position():
        rows = try_query(cluster.gateway, "SELECT version, generation, position FROM crossfeed.positions")
        return rows and rows[0][0] and (*rows[0][:2], int(rows[0][2].replace("/", ""), 16))

    def has_moved_or_stopped():
        execute_sql(url, "INSERT INTO notes VALUES ('This moves only the position.')")
        is_stale = try_query(cluster.gateway, "SELECT status FROM crossfeed.positions") == [("stale",)]
        return is_stale or wait_until(read_position)[0] > first_version + 2

    url = create_database()
    with (
        EtcdCluster(tmp_path / "etcd") as etcd,
        MinioServer(tmp_path / "minio") as minio,
        NodeCluster(tmp_path, etcd, minio, {"east": url}) as cluster,
    ):
        cluster.start_all_roles(VIEWS)
        cluster.wait_for_rows("ids", [(1,), (2,)])
        minio.kill()
        data_directory = etcd.members[0].data_directory / "member"
        with pause_processes(psutil.Process(etcd.members[0].pid)):
            shutil.copytree(data_directory, tmp_path / "backup")
        first_version = wait_until(read_position)[0]
        wait_until(has_moved_or_stopped)
        served = wait_until(read_position)
        for process in (*cluster.nodes, etcd):
            process.kill()
        shutil.rmtree(data_directory)
        shutil.copytree(tmp_path / "backup", data_directory)
        etcd.start()
        minio.start()
        cluster.gateway.launch()
        assert all(new >= old for new, old in zip(wait_until(read_position), served, strict=True))


def test_old_copies_are_deleted(tmp_path, create_database):
    def has_deleted_copy():
        execute_sql(url, f"UPDATE orders SET amount = {next(amounts)}")
        return not first_copies.issubset(list_history_copies(storage.objects))

    url, amounts = create_database(), itertools.count()
    config_path = write_config(tmp_path, {"erp": url}, {"amounts": "FROM erp.orders"})
    with Pipeline(config_path, worker_count=1) as pipeline:
        fetch_view_rows(pipeline, "amounts")
        storage = open_existing_storage(load_config(config_path))
        first_copies = set(list_history_copies(storage.objects))
        wait_until(has_deleted_copy)
        assert pipeline.stop() == 0
    copy = read_history_copy(storage.objects)
    assert copy > max(first_copies)[0] and not read_history(storage.metadata, copy).needs_recovery
