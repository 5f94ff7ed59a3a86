"""The history record through outages and stops, and the commits that it does not count yet."""

import itertools
import time
from contextlib import suppress

import psutil
import psycopg
import pytest

from crossfeed.config.loader import load_config
from crossfeed.storage.history import read_history, read_history_copy
from crossfeed.storage.pipeline_storage import open_existing_storage
from crossfeed.storage.records import VIEW_RECORD_PREFIX
from crossfeed.storage.serving_records import SERVED_RECORD_PREFIX
from crossfeed.testbed.pipeline import Pipeline
from crossfeed.testbed.servers import MinioServer
from tests.cli.support import execute_sql, fetch_view_rows, write_config
from tests.cluster.nodes import NodeCluster
from tests.pausing import pause_processes
from tests.waiting import wait_until

VIEWS = {"ids": "SELECT id FROM east.orders"}
GAP_SECONDS = 2.5


def try_query(node, sql="SELECT * FROM ids ORDER BY id"):
    with suppress(psycopg.Error):
        return execute_sql(node.url, sql)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_queries_takeovers_and_the_record_outlast_the_object_store(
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
        record = read_history(cluster.metadata).record
        execute_sql(url, "INSERT INTO notes VALUES ('This moves only the position.')")
        wait_until(lambda: read_history(cluster.metadata).record > record, timeout=60)
        cluster.coordinator.kill()
        wait_until(standby.read_lease_epoch, timeout=60)
        assert not read_history(cluster.metadata).needs_recovery


@pytest.mark.parametrize("is_sharded", [False, True])
def test_gateway_detects_a_backup_that_lacks_only_uncounted_commits(cluster, is_sharded):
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


def test_clean_stop_counts_and_copies_the_last_commits(tmp_path, create_database):
    """Each stop follows a commit that the record does not count yet."""

    def has_uncounted_commit():
        execute_sql(url, f"UPDATE orders SET amount = {next(amounts)}")
        return storage.metadata.get_changes(VIEW_RECORD_PREFIX, read_history(storage.metadata).revision)[0]

    url, amounts = create_database(), itertools.count()
    config_path = write_config(tmp_path, {"erp": url}, {"amounts": "FROM erp.orders"})
    for _ in range(2):
        with Pipeline(config_path, worker_count=1) as pipeline:
            fetch_view_rows(pipeline, "amounts")
            storage = open_existing_storage(load_config(config_path))
            wait_until(has_uncounted_commit)
            assert pipeline.stop() == 0
        state = read_history(storage.metadata)
        assert not storage.metadata.get_changes(VIEW_RECORD_PREFIX, state.revision)[0]
        assert read_history_copy(storage.objects) == state.record and state.record.era == 0
