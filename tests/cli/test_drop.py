import sqlite3
import subprocess
import sys
from contextlib import closing

import pytest

from crossfeed.config.loader import load_config
from crossfeed.storage.etcd import EtcdMetadataStore
from crossfeed.storage.metadata_store import ABSENT
from crossfeed.storage.pipeline_storage import open_existing_storage, open_storage
from crossfeed.storage.s3 import S3ObjectStore
from crossfeed.storage.verification_record import VERIFICATION_KEY
from crossfeed.testbed.pipeline import Pipeline
from crossfeed.testbed.servers import EtcdCluster, MinioServer
from crossfeed.testbed.servers.ports import PortReservation
from tests.cli.support import (
    execute_sql,
    fetch_view_rows,
    format_cluster_settings,
    list_replication_objects,
    run_command,
    write_config,
)
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

VIEWS = {"east_orders": "SELECT * FROM east.orders", "west_orders": "SELECT * FROM west.orders"}


def test_drop_of_view_then_of_pipeline_with_unreachable_source(tmp_path, create_database):
    east, west = create_database(), create_database()
    execute_sql(east, "CREATE PUBLICATION users_own")
    config_path = write_config(tmp_path, {"east": east, "west": west}, VIEWS)
    user_file = tmp_path / "data" / "cache" / "users_own.txt"
    user_file.parent.mkdir(parents=True)
    user_file.touch()
    with Pipeline(config_path, worker_count=1) as pipeline:
        for name in VIEWS:
            fetch_view_rows(pipeline, name)
        refusal = run_command("drop", config_path, "--yes")
        assert (refusal.returncode, "Stop it first" in refusal.stdout) == (2, True)
    assert "east_orders (stored plan)" in run_command("explain", config_path).stdout
    assert run_command("drop", config_path, input_text="n\n").returncode == 1
    assert "Stored views: east_orders" in run_command("drop", config_path, "--view", "north").stdout
    assert (len(list_replication_objects(east)), len(list_replication_objects(west))) == (3, 2)

    result = run_command("drop", config_path, "--view", "west_orders", input_text="y\n")
    assert "still in the configuration" in result.stdout
    assert (len(list_replication_objects(east)), len(list_replication_objects(west))) == (3, 0)
    execute_sql(west, "DELETE FROM orders WHERE id = 1")
    with Pipeline(config_path, worker_count=1) as pipeline:
        for name, expected_rows in [("east_orders", [(1, 10), (2, 20)]), ("west_orders", [(2, 20)])]:
            assert fetch_view_rows(pipeline, name) == expected_rows

    closed_port = PortReservation()
    write_config(tmp_path, {"east": f"postgresql://127.0.0.1:{closed_port.port}/db", "west": west}, VIEWS)
    result = run_command("drop", config_path, "--yes")
    assert (result.returncode, "source 'east': cannot connect" in result.stdout) == (1, True)
    assert (len(list_replication_objects(east)), len(list_replication_objects(west))) == (3, 0)
    write_config(tmp_path, {"west": west}, VIEWS)
    assert "no longer in the configuration" in run_command("drop", config_path, "--yes").stdout

    write_config(tmp_path, {"east": east, "west": west}, VIEWS)
    assert run_command("drop", config_path, "--yes").returncode == 0
    assert list_replication_objects(east) == ["users_own"]
    assert list((tmp_path / "data").rglob("*")) == [user_file.parent, user_file]
    assert "Nothing to drop" in run_command("drop", config_path).stdout


@pytest.mark.usefixtures("long_etcd_timeout")
def test_drop_of_cluster_keeps_other_pipelines_keys_and_objects(tmp_path, create_database, monkeypatch):
    monkeypatch.setenv("S3_SECRET", "testbed-secret")
    url = create_database()
    with MinioServer(tmp_path / "minio") as minio, EtcdCluster(tmp_path / "etcd", 1) as etcd:
        storage = format_cluster_settings(minio, etcd)
        config_path = write_config(tmp_path, {"east": url}, {"east_orders": VIEWS["east_orders"]}, storage)
        config = load_config(config_path)
        bucket, metadata = S3ObjectStore(minio.url, minio.options), EtcdMetadataStore(etcd.urls, "crossfeed")
        bucket.put("shared/other/object", b"1")
        metadata.compare_and_swap("nested/pipeline", ABSENT, b"1")
        with Pipeline(config_path, worker_count=1) as pipeline:
            fetch_view_rows(pipeline, "east_orders")

        leases = metadata.get_prefix("leases/")
        command = [sys.executable, "-m", "crossfeed", "node", "coordinator", config_path]
        with subprocess.Popen(command) as coordinator:
            try:
                wait_until(lambda: metadata.get_prefix("leases/") != leases)
                assert "renew their leases: coordinator" in run_command("drop", config_path, "--yes").stdout
            finally:
                coordinator.kill()

        metadata.commit_transaction({}, {VERIFICATION_KEY: b""})
        result = run_command("drop", config_path, "--yes", "--abandon-source", "east")
        assert result.returncode == 0, result.stdout
        [name, _] = list_replication_objects(url)
        assert f"{name.removesuffix('east_0')}*" in result.stdout
        assert open_existing_storage(config) is None
        assert list(metadata.get_prefix("")) == ["nested/pipeline"]
        assert bucket.list_names("shared") == ["shared/other/object"]


def test_drop_empties_every_bucket(tmp_path, create_database):
    """A bucket writes its own barriers, whose names may belong to another one."""
    with MinioServer(tmp_path / "minio") as minio:
        storage = (
            f'[storage]\nurl = "{minio.url}/first"\nextra_buckets = [{{ url = "{minio.url}/second" }}]\n'
            f'[storage.options]\nendpoint = "{minio.endpoint}"\nregion = "us-east-1"\n'
            'access_key_id = "testbed"\nsecret_access_key = "testbed-secret"'
        )
        views = {"east_orders": VIEWS["east_orders"]}
        config_path = write_config(tmp_path, {"east": create_database()}, views, storage)
        objects = open_storage(load_config(config_path)).objects
        assert all(objects.probe_writes() for _ in range(20))
        assert run_command("drop", config_path, "--yes").returncode == 0
        assert S3ObjectStore(minio.url, minio.options).list_names("") == []


@pytest.mark.parametrize("has_metadata", [True, False])
@pytest.mark.parametrize("previous_shard", [1, 0])
def test_abandoned_source_releases_its_reachable_shards(
    tmp_path, create_database, has_metadata, previous_shard
):
    urls, views = [create_database(), create_database()], {"east_orders": VIEWS["east_orders"]}
    config_path = write_config(tmp_path, {"east": '", "'.join(urls)}, views)
    with Pipeline(config_path, worker_count=1) as pipeline:
        fetch_view_rows(pipeline, "east_orders")
    for path in () if has_metadata else (tmp_path / "data").glob("metadata.sqlite3*"):
        path.unlink()
    closed_port, live_url = PortReservation(), urls[previous_shard]
    write_config(tmp_path, {"east": f'postgresql://127.0.0.1:{closed_port.port}/db", "{live_url}'}, views)
    result = run_command("drop", config_path, "--yes", "--abandon-source", "east")
    assert result.returncode == 0, result.stdout
    assert list_replication_objects(live_url) == []
    assert [f"Abandoned source 'east' shard {shard}" in result.stdout for shard in (0, 1)] == [True, False]


def test_drop_releases_shards_whose_urls_were_swapped_after_the_stop(tmp_path, create_database):
    urls, views = [create_database(), create_database()], {"east_orders": VIEWS["east_orders"]}
    with Pipeline(write_config(tmp_path, {"east": '", "'.join(urls)}, views), worker_count=1) as pipeline:
        fetch_view_rows(pipeline, "east_orders")
    result = run_command("drop", write_config(tmp_path, {"east": '", "'.join(urls[::-1])}, views), "--yes")
    assert result.returncode == 0, result.stdout
    assert list(map(list_replication_objects, urls)) == [[], []]


def test_caches_are_deleted_before_the_first_write_of_metadata(tmp_path):
    """The trigger stands for a full disk."""
    open_storage(load_config(path := write_config(tmp_path, {"east": "unused", "west": "unused"}, VIEWS)))
    (cache_directory := tmp_path / "data" / "cache" / "gateway").mkdir(parents=True)
    with closing(sqlite3.connect(tmp_path / "data" / "metadata.sqlite3")) as connection:
        connection.execute(
            "CREATE TRIGGER refuse BEFORE INSERT ON entries BEGIN SELECT RAISE(FAIL, 'is full'); END"
        )
    assert "is full" in run_command("drop", path, "--yes").stdout
    assert not cache_directory.exists()
