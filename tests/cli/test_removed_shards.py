"""No slot or publication stays in a database that has left the configuration."""

import json
import subprocess

import pytest

from crossfeed.cluster.capture.identity import drop_logs, is_other_server
from crossfeed.config.sources import PostgresConfig
from crossfeed.sources.registry import create_source
from crossfeed.testbed.servers import PostgresServer
from tests.cli.support import execute_sql, list_replication_objects, run_command, write_config
from tests.sources.postgres.database import Database, create_standby
from tests.system.rebuild.support import ObservedPipeline

pytestmark = [pytest.mark.system, pytest.mark.slow]


def test_first_shard_is_released_by_a_reload_and_cannot_be_removed_while_stopped(tmp_path, create_database):
    def write_shards(shard_urls):
        return write_config(
            tmp_path, {"east": '", "'.join(shard_urls)}, {"ids": "SELECT id FROM east.orders"}
        )

    def read_capture_counts():
        roles = json.loads(run_command("status", pipeline.config_path, "--json").stdout)["roles"]
        counts = {item["role"]: (item["connected_count"], item["expected_count"]) for item in roles}
        return counts.get("capture", (0, 0))

    urls = [create_database(), create_database()]
    pipeline = ObservedPipeline(write_shards(urls), worker_count=1)
    with pipeline:
        pipeline.wait_for_status("ids", "fresh")
    result = run_command("run", write_shards(urls[1:]), "--listen", "127.0.0.1:0")
    assert (result.returncode, "shard 1 has left the file" in result.stdout) == (2, True)
    write_shards(urls)
    with pipeline:
        pipeline.wait_for_status("ids", "fresh")
        pipeline.wait_for(lambda: read_capture_counts() == (2, 2))
        write_shards(urls[1:])
        assert pipeline.reload()
        pipeline.wait_for(lambda: pipeline.query("SELECT count(*) FROM ids") == [(2,)])
        pipeline.wait_for(lambda: [len(list_replication_objects(url)) for url in urls] == [0, 2])
        pipeline.wait_for(lambda: read_capture_counts()[0] == 1)
        assert read_capture_counts() == (1, 1)


def test_slot_is_released_while_all_captured_tables_are_missing(tmp_path, create_database):
    url = create_database()
    path = write_config(tmp_path, {"east": url}, {"ids": "SELECT id FROM east.orders"})
    with ObservedPipeline(path, worker_count=1) as pipeline:
        pipeline.wait_for_status("ids", "fresh")
        execute_sql(url, "DROP TABLE orders")
        pipeline.wait_for(lambda: not list_replication_objects(url))
        assert len(pipeline.query("SELECT id FROM ids")) == 2
        execute_sql(url, "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (7)")
        pipeline.wait_for(lambda: pipeline.query("SELECT id FROM ids") == [(7,)])


def test_release_of_a_database_keeps_the_slot_of_its_successor_on_that_server(tmp_path, create_database):
    urls, views = [create_database(), create_database()], {"ids": "SELECT id FROM east.orders"}
    execute_sql(urls[1], "DELETE FROM orders WHERE id = 1")
    with ObservedPipeline(write_config(tmp_path, {"east": urls[0]}, views), worker_count=1) as pipeline:
        pipeline.wait_for_status("ids", "fresh")
        write_config(tmp_path, {"east": urls[1]}, views)
        assert pipeline.reload()
        pipeline.wait_for(lambda: not list_replication_objects(urls[0]))
        execute_sql(urls[1], "INSERT INTO orders VALUES (5, 50)")
        pipeline.wait_for(lambda: pipeline.query("SELECT sum(id) FROM ids") == [(7,)])
        assert pipeline.read_generations("ids", "east") == [2]
    assert "administrator command" not in pipeline.log_path.read_text()


def test_slot_is_released_after_a_url_is_replaced_while_stopped(tmp_path, create_database):
    first_url = create_database()
    with PostgresServer(tmp_path / "other") as other:
        execute_sql(other.url, "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (7)")
        for url, expected_sum in ((first_url, 3), (other.url, 7)):
            path = write_config(tmp_path, {"east": url}, {"ids": "SELECT id FROM east.orders"})
            with ObservedPipeline(path, worker_count=1) as pipeline:
                pipeline.wait_for(
                    lambda total=expected_sum: pipeline.query("SELECT sum(id) FROM ids") == [(total,)]
                )
                pipeline.wait_for(lambda url=url: url == first_url or not list_replication_objects(first_url))
    assert list_replication_objects(first_url) == []


def test_slots_are_released_after_urls_are_swapped_while_stopped(tmp_path, create_database):
    def list_shard_suffixes():
        return [[name[-2:] for name in list_replication_objects(url)] for url in urls]

    with PostgresServer(tmp_path / "other") as other:
        execute_sql(other.url, "CREATE TABLE orders (id int PRIMARY KEY, amount int)")
        urls = [create_database(), other.url]
        for generation in (1, 2):
            urls.reverse()
            path = write_config(tmp_path, {"east": '", "'.join(urls)}, {"ids": "SELECT id FROM east.orders"})
            with ObservedPipeline(path, worker_count=1) as pipeline:
                pipeline.wait_for(lambda n=generation: pipeline.read_generations("ids", "east") == [n, n])
                pipeline.wait_for(lambda: list_shard_suffixes() == [["_0", "_0"], ["_1", "_1"]])
        assert run_command("drop", path, "--yes").returncode == 0
        assert list_shard_suffixes() == [[], []]


@pytest.mark.parametrize("has_restart", [False, True])
def test_old_slot_is_released_if_its_server_is_down_while_urls_are_swapped(tmp_path, has_restart):
    def create_pipeline(urls):
        path = write_config(tmp_path, {"east": '", "'.join(urls)}, {"ids": "SELECT id FROM east.orders"})
        return ObservedPipeline(path, worker_count=1)

    with PostgresServer(tmp_path / "early") as early, PostgresServer(tmp_path / "late") as late:
        for server in (early, late):
            execute_sql(server.url, "CREATE TABLE orders (id int PRIMARY KEY)")
        with create_pipeline([late.url, early.url]) as pipeline:
            pipeline.wait_for_status("ids", "fresh")
        for server in (early, late):
            server.stop()
        early.start()
        with create_pipeline([early.url, late.url]) as pipeline:
            pipeline.wait_for(lambda: "may still hold" in pipeline.log_path.read_text())
            if has_restart:
                pipeline.wait_for(lambda: pipeline.read_capture("east").checkpoint)
                pipeline.kill()
                pipeline.start()
            late.start()
            pipeline.wait_for(
                lambda: [name[-2:] for name in list_replication_objects(late.url)] == ["_1"] * 2
            )


def test_urls_are_swapped_without_a_free_slot(tmp_path):
    def write_shards(urls):
        return write_config(tmp_path, {"east": '", "'.join(urls)}, {"ids": "SELECT id FROM east.orders"})

    settings = {"max_replication_slots": 1}
    with (
        PostgresServer(tmp_path / "a", settings) as first,
        PostgresServer(tmp_path / "b", settings) as second,
    ):
        for url in (urls := [first.url, second.url]):
            execute_sql(url, "CREATE TABLE orders (id int PRIMARY KEY)")
        with ObservedPipeline(write_shards(urls), worker_count=1) as pipeline:
            pipeline.wait_for_status("ids", "fresh")
            write_shards(urls[::-1])
            assert pipeline.reload()
            pipeline.wait_for(lambda: pipeline.read_generations("ids", "east") == [2, 2])


def test_slot_is_released_after_a_reload_with_a_physical_clone(tmp_path):
    def write_url(url):
        return write_config(tmp_path, {"east": url}, {"ids": "SELECT id FROM east.orders"})

    def create_connector(url):
        return create_source("east", 0, PostgresConfig(type="postgres", urls=[url]), "id")

    with PostgresServer(tmp_path / "original") as original:
        execute_sql(original.url, "CREATE TABLE orders (id int PRIMARY KEY)")
        original.stop()
        subprocess.run(["cp", "-a", tmp_path / "original", tmp_path / "clone"], check=True)
        original.start()
        assert not is_other_server(*map(create_connector, (original.url, f"{original.url}?sslmode=prefer")))
        with (
            PostgresServer(tmp_path / "clone") as clone,
            ObservedPipeline(write_url(original.url), worker_count=1) as pipeline,
        ):
            execute_sql(clone.url, "INSERT INTO orders VALUES (7)")
            pipeline.wait_for_status("ids", "fresh")
            write_url(clone.url)
            assert pipeline.reload()
            pipeline.wait_for(lambda: not list_replication_objects(original.url))
            pipeline.wait_for(lambda: pipeline.query("SELECT id FROM ids") == [(7,)])


@pytest.mark.parametrize("keeps_original", [False, True])
def test_writable_host_is_released_once_it_has_left_the_url(tmp_path, keeps_original):
    def write_url(url):
        return write_config(tmp_path, {"east": url}, {"ids": "SELECT id FROM east.orders"})

    with PostgresServer(tmp_path / "original") as original, Database(original.url) as database:
        database.execute("CREATE TABLE orders (id int PRIMARY KEY)")
        with create_standby(database, tmp_path / "standby") as standby:
            url = original.url.replace(f":{original.port}", f":{original.port},127.0.0.1:{standby.port}")
            kept, removed = (original, standby) if keeps_original else (standby, original)
            with ObservedPipeline(write_url(url), worker_count=1) as pipeline:
                pipeline.wait_for_status("ids", "fresh")
                pipeline.wait_for(lambda: list_replication_objects(standby.url))
                execute_sql(standby.url, "SELECT pg_promote()")
                write_url(kept.url)
                assert pipeline.reload()
                pipeline.wait_for(lambda: not list_replication_objects(removed.url))
                execute_sql(kept.url, "INSERT INTO orders VALUES (7)")
                pipeline.wait_for(lambda: pipeline.query("SELECT id FROM ids") == [(7,)])
                assert pipeline.read_generations("ids", "east") == [1 if keeps_original else 2]


def test_host_that_is_down_when_it_leaves_the_url_is_released_once_it_is_back(tmp_path):
    def write_url(url):
        return write_config(tmp_path, {"east": url}, {"ids": "SELECT id FROM east.orders"})

    with PostgresServer(tmp_path / "original") as original, Database(original.url) as database:
        database.execute("CREATE TABLE orders (id int PRIMARY KEY)")
        with create_standby(database, tmp_path / "standby") as standby:
            url = original.url.replace(f":{original.port}", f":{original.port},127.0.0.1:{standby.port}")
            with ObservedPipeline(write_url(url), worker_count=1) as pipeline:
                pipeline.wait_for_status("ids", "fresh")
                pipeline.wait_for(lambda: list_replication_objects(standby.url))
                original.stop()
                execute_sql(standby.url, "SELECT pg_promote()")
                write_url(standby.url)
                assert pipeline.reload()
                execute_sql(standby.url, "INSERT INTO orders VALUES (7)")
                pipeline.wait_for(lambda: pipeline.query("SELECT id FROM ids") == [(7,)])
                pipeline.wait_for(lambda: "may still hold" in pipeline.log_path.read_text())
                original.start()
                pipeline.wait_for(lambda: not list_replication_objects(original.url))
                assert len(list_replication_objects(standby.url)) == 2


def test_publication_of_a_moved_shard_is_dropped_after_an_interrupted_drop(create_database):
    url = create_database()
    kept_names = ["crossfeed_id_east_1_0", "crossfeed_id_east_2", "crossfeed_other_east_1"]
    for name in ("crossfeed_id_east_1", *kept_names):
        execute_sql(url, f"CREATE PUBLICATION {name}")
    source = create_source("east", 0, PostgresConfig(type="postgres", urls=[url]), "id")
    drop_logs(source, lambda shard_id: shard_id.shard != 2)
    assert list_replication_objects(url) == kept_names
