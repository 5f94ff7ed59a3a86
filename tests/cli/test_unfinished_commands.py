"""An apply, a repair or a drop that meets a fault."""

import pytest

from crossfeed.config.loader import load_config
from crossfeed.storage.etcd import EtcdMetadataStore
from crossfeed.storage.marker import check_marker
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import PIPELINE_KEY
from crossfeed.testbed.servers import EtcdCluster, MinioServer, PostgresServer
from tests.cli.support import (
    execute_sql,
    format_cluster_settings,
    list_replication_objects,
    run_command,
    write_config,
)
from tests.system.rebuild.support import ObservedPipeline

pytestmark = [pytest.mark.system, pytest.mark.slow]


def test_waiting_request_does_not_renumber_the_shards(tmp_path, create_database):
    def write_shards(shard_urls):
        return write_config(tmp_path, {"east": '", "'.join(shard_urls), "west": west.url}, views)

    urls = [create_database() for _ in range(3)]
    views = {
        "ids": "SELECT id FROM east.orders",
        "pairs": "SELECT e.id FROM east.orders e JOIN west.orders w ON w.id = e.id",
    }
    with PostgresServer(tmp_path / "west") as west:
        execute_sql(west.url, "CREATE TABLE orders (id int PRIMARY KEY)")
        with ObservedPipeline(write_shards(urls), worker_count=1) as pipeline:
            pipeline.wait_for_status("pairs", "fresh")
            west.stop()
            assert run_command("apply", write_shards(urls[::2]), "--timeout", "5").returncode == 1
            execute_sql(urls[1], "INSERT INTO orders VALUES (100, 0)")
            pipeline.wait_for(lambda: pipeline.query("SELECT sum(id) FROM ids") == [(109,)])
            west.start()
            pipeline.wait_for(lambda: pipeline.query("SELECT sum(id) FROM ids") == [(6,)])


def test_repair_that_an_error_blocks_is_reported_and_later_views_are_compared(tmp_path, create_database):
    url = create_database()
    views = {
        "inverses": "SELECT (100 // amount)::UTINYINT AS n FROM east.orders",
        "later": "FROM east.orders",
    }
    with ObservedPipeline(write_config(tmp_path, {"east": url}, views), worker_count=1) as pipeline:
        for name in views:
            pipeline.wait_for_status(name, "fresh")
        execute_sql(url, "UPDATE orders SET amount = -1 WHERE id = 1")
        result = run_command("verify", pipeline.config_path, "--repair", "--force")
        first, _, second = result.stdout.partition("\nlater\n")
        assert (result.returncode, "waits for a correction" in first, "Repaired." in second) == (
            1,
            True,
            True,
        )
        pipeline.wait_for_status("inverses", "stale", "waits for a correction")


@pytest.mark.parametrize("is_cluster", [False, True])
@pytest.mark.usefixtures("long_etcd_timeout")
def test_drop_releases_a_pipeline_whose_metadata_is_lost(tmp_path, create_database, monkeypatch, is_cluster):
    monkeypatch.setenv("S3_SECRET", "testbed-secret")
    url, views = create_database(), {"ids": "SELECT id FROM east.orders"}
    with MinioServer(tmp_path / "minio") as minio, EtcdCluster(tmp_path / "etcd", 1) as etcd:
        settings = [format_cluster_settings(minio, etcd)] if is_cluster else []
        with ObservedPipeline(
            write_config(tmp_path, {"east": url}, views, *settings), worker_count=1
        ) as pipeline:
            pipeline.wait_for_status("ids", "fresh")
        if is_cluster:
            EtcdMetadataStore(etcd.urls, "crossfeed").delete(PIPELINE_KEY)
        for path in tmp_path.glob("data/metadata.sqlite3*"):
            path.unlink()
        assert "Dropped pipeline" in pipeline.run_command("drop", "--yes")
        assert list_replication_objects(url) == []
        assert "Nothing to drop" in pipeline.run_command("drop", "--yes")


@pytest.mark.parametrize("options", [[], ["--abandon-source", "down"]])
def test_drop_of_a_lost_pipeline_releases_the_reachable_sources_first(tmp_path, create_database, options):
    with PostgresServer(tmp_path / "down") as server:
        urls = {"down": server.url, "east": create_database()}
        path = write_config(tmp_path, urls, {"ids": "SELECT id FROM east.orders"})
        check_marker(storage := open_storage(load_config(path)))
        for name, url in urls.items():
            slot_name = f"crossfeed_{storage.pipeline_id}_{name}_0"
            execute_sql(url, f"SELECT pg_create_logical_replication_slot('{slot_name}', 'pgoutput')")
        storage.metadata.delete(PIPELINE_KEY)
        server.stop()
        result = run_command("drop", path, "--yes")
        assert result.returncode == 1 and "--abandon-source" in result.stdout
        assert list_replication_objects(urls["east"]) == []
        server.start()
        assert "Dropped pipeline" in run_command("drop", path, "--yes", *options).stdout
        assert bool(list_replication_objects(server.url)) == bool(options)
