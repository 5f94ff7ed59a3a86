"""A URL that comes to lead to another database, or to another shard's."""

from contextlib import ExitStack

import pytest

from crossfeed.testbed.servers import PostgresServer
from tests.sources.postgres.database import Database
from tests.sources.valkey.support import build_server, connect
from tests.system.rebuild.support import ObservedPipeline
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]


def write_config(directory, source_type, urls, tables=""):
    path = directory / "crossfeed.toml"
    path.write_text(
        f'storage.url = "data"\nviews.items.sql = "SELECT id FROM shop.items"\n'
        f'[sources.shop]\ntype = "{source_type}"\nurls = {urls}\n{tables}'
    )
    return path


def test_other_database_behind_the_same_url_needs_an_edit_of_the_url(tmp_path):
    with ExitStack() as stack:
        servers = [stack.enter_context(PostgresServer(tmp_path / name)) for name in ("production", "staging")]
        for index, server in enumerate(servers):
            with Database(server.url) as database:
                database.execute(
                    f"CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES ({index})"
                )
        production, staging = servers
        path = write_config(tmp_path, "postgres", [production.url])
        pipeline = stack.enter_context(ObservedPipeline(path, worker_count=1))
        pipeline.wait_for(lambda: pipeline.query("SELECT id FROM items") == [(0,)])
        for server in servers:
            server.stop()
        staging.port = production.port
        staging.start()
        pipeline.wait_for_status("items", "stale", "but the views hold the rows of")
        assert pipeline.query("SELECT id FROM items") == [(0,)]
        write_config(tmp_path, "postgres", [f"{production.url}?connect_timeout=10"])
        assert pipeline.reload()
        pipeline.wait_for(lambda: pipeline.query("SELECT id FROM items") == [(1,)])


def test_url_that_is_edited_to_another_shards_database_captures_nothing(tmp_path):
    tables = 'tables.items = { key_pattern = "item:{id}", columns = { id = "BIGINT" } }'
    with build_server(tmp_path / "first") as first, build_server(tmp_path / "second") as second:
        for index, server in enumerate((first, second)):
            connect(server).hset(f"item:{index}", "name", "a")
        path = write_config(tmp_path, "valkey", [first.url, second.url], tables)
        with ObservedPipeline(path, worker_count=1) as pipeline:
            pipeline.wait_for(lambda: pipeline.query("SELECT id FROM items ORDER BY id") == [(0,), (1,)])
            write_config(tmp_path, "valkey", [first.url, first.url.replace("127.0.0.1", "localhost")], tables)
        with ObservedPipeline(path, worker_count=1) as pipeline:
            pipeline.wait_for_status("items", "stale", "lead to the same data")
            assert pipeline.query("SELECT id FROM items ORDER BY id") == [(0,), (1,)]


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_no_version_has_one_database_twice_after_urls_are_swapped(tmp_path, host):
    def has_new_generations():
        generations = pipeline.read_generations("items", "shop")
        assert pipeline.query(count_sql) == expected_counts
        return generations == [2, 2]

    tables = 'tables.items = { key_pattern = "item:{id}", columns = { id = "BIGINT" } }'
    count_sql, expected_counts = "SELECT count(*), count(DISTINCT id) FROM items", [(200_001, 200_001)]
    with build_server(tmp_path / "small") as small, build_server(tmp_path / "large") as large:
        connect(small).hset("item:0", "name", "a")
        connect(large).eval("for id = 1, 200000 do redis.call('HSET', 'item:' .. id, 'name', 'a') end", 0)
        path = write_config(tmp_path, "valkey", [small.url, large.url], tables)
        with ObservedPipeline(path, worker_count=1) as pipeline:
            pipeline.wait_for(lambda: pipeline.query(count_sql) == expected_counts)
            urls = [server.url.replace("127.0.0.1", host) for server in (large, small)]
            write_config(tmp_path, "valkey", urls, tables)
            assert pipeline.reload()
            wait_until(has_new_generations)
