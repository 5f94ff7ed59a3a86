"""A cluster whose etcd is replaced by a backup."""

import shutil
import time
from contextlib import suppress

import psutil
import psycopg
import pytest

from crossfeed.config.loader import load_config
from crossfeed.storage.etcd import EtcdMetadataStore
from crossfeed.storage.history import list_history_copies, read_history
from crossfeed.storage.pipeline_storage import open_existing_storage
from crossfeed.testbed.servers import EtcdCluster, MinioServer
from tests.cli.support import execute_sql, list_replication_objects
from tests.cluster.nodes import NodeCluster
from tests.pausing import pause_processes
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

VIEWS = {"ids": "SELECT id FROM east.orders"}
STATE_QUERY = "SELECT version, generation, (SELECT count(*) FROM ids) FROM crossfeed.positions"


@pytest.mark.parametrize(("keeps_nodes", "has_values"), [(False, True), (True, True), (False, False)])
def test_no_read_goes_back_across_a_restore(
    tmp_path, minio, create_database, long_etcd_timeout, keeps_nodes, has_values
):
    """A new gateway has an empty disk, and the restored store's revision passes the lost one.

    Without `has_values` the last copy is corrupt, so the view is loaded again.
    """

    def insert_order(order_id):
        execute_sql(url, f"INSERT INTO orders VALUES ({order_id}, 0)")
        cluster.wait_for_rows("ids", [(index,) for index in range(1, order_id + 1)])

    def has_new_row_everywhere():
        for node in cluster.nodes:
            if node.get_exit_code() is not None:
                node.kill()
                node.launch()
        states = []
        for gateway in gateways:
            with suppress(psycopg.Error):
                states += execute_sql(gateway.url, STATE_QUERY)
        assert all(value >= last for state in states for value, last in zip(state, last_state, strict=True))
        return [row_count for *_, row_count in states] == [6, 6]

    url = create_database()
    with EtcdCluster(tmp_path / "etcd") as etcd, NodeCluster(tmp_path, etcd, minio, {"east": url}) as cluster:
        cluster.start_all_roles(VIEWS)
        insert_order(3)
        data_directory = etcd.members[0].data_directory / "member"
        etcd.kill()
        shutil.copytree(data_directory, tmp_path / "backup")
        etcd.start()
        insert_order(4)
        insert_order(5)
        [last_state] = execute_sql(cluster.gateway.url, STATE_QUERY)
        replication_objects = list_replication_objects(url)
        objects = open_existing_storage(
            load_config(cluster.gateway.data_directory / "crossfeed.toml")
        ).objects
        lost_names = {*objects.list_names("views"), *objects.list_names("captures")}
        other_store = EtcdMetadataStore(etcd.urls, "other")
        lost_revision = other_store.commit_transaction({}, {"key": b""})["key"]

        for node in () if keeps_nodes else cluster.nodes:
            node.kill()
        etcd.kill()
        if not has_values:
            objects.put(list_history_copies(objects)[-1][1], b"corrupt")
        shutil.rmtree(data_directory)
        shutil.copytree(tmp_path / "backup", data_directory)
        etcd.start()
        other_store = EtcdMetadataStore(etcd.urls, "other")
        while other_store.commit_transaction({}, {"key": b""})["key"] < lost_revision + 10:
            pass
        for node in () if keeps_nodes else cluster.nodes:
            node.launch()
        gateways = [cluster.gateway, cluster.start_node("gateway", VIEWS)]
        execute_sql(url, "INSERT INTO orders VALUES (6, 0)")
        wait_until(has_new_row_everywhere)
        assert list_replication_objects(url) == replication_objects
        if has_values:
            assert execute_sql(cluster.gateway.url, STATE_QUERY)[0][1] == last_state[1]
            return
        assert "the definitions are the backup's" in str(cluster.read_problem())
        wait_until(
            lambda: lost_names.isdisjoint([*objects.list_names("views"), *objects.list_names("captures")])
        )
        wait_until(has_new_row_everywhere)


@pytest.mark.parametrize("has_object_store", [True, False])
def test_gateway_that_was_paused_since_the_backup_does_not_answer(
    tmp_path, create_database, long_etcd_timeout, has_object_store
):
    """Every node that has seen the lost commits is dead."""
    url = create_database()
    with (
        EtcdCluster(tmp_path / "etcd") as etcd,
        MinioServer(tmp_path / "minio") as minio,
        NodeCluster(tmp_path, etcd, minio, {"east": url}) as cluster,
    ):
        cluster.start_all_roles(VIEWS)
        cluster.wait_for_rows("ids", [(1,), (2,)])
        paused_gateway, cluster.gateway = cluster.gateway, cluster.start_node("gateway", VIEWS)
        with pause_processes(psutil.Process(paused_gateway.pid)):
            data_directory = etcd.members[0].data_directory / "member"
            etcd.kill()
            shutil.copytree(data_directory, tmp_path / "backup")
            etcd.start()
            execute_sql(url, "INSERT INTO orders VALUES (3, 0)")
            cluster.wait_for_rows("ids", [(1,), (2,), (3,)])
            for node in set(cluster.nodes) - {paused_gateway}:
                node.kill()
            etcd.kill()
            shutil.rmtree(data_directory)
            shutil.copytree(tmp_path / "backup", data_directory)
            etcd.start()
            if not has_object_store:
                minio.kill()
            time.sleep(2)  # A shorter gap is not compared with the object store.
        with pytest.raises(psycopg.Error):
            execute_sql(paused_gateway.url, "SELECT * FROM ids")
        assert read_history(cluster.metadata).needs_recovery or not has_object_store
