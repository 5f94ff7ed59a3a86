"""Positions never go back for a view that is removed and loaded again."""

import pytest

from crossfeed.testbed.servers import PostgresServer
from tests.cli.support import execute_sql, write_config
from tests.system.rebuild.support import ObservedPipeline

pytestmark = [pytest.mark.system, pytest.mark.slow]

VIEWS = {
    "ids": "SELECT id, note FROM east.orders",
    "pairs": "SELECT e.id, e.note FROM east.orders e JOIN west.orders w ON w.id = e.id",
}
TABLE_SQL = "CREATE TABLE orders (id serial PRIMARY KEY, note text); INSERT INTO orders DEFAULT VALUES"


@pytest.fixture
def east(tmp_path):
    with PostgresServer(tmp_path / "east") as server:
        execute_sql(server.url, TABLE_SQL)
        yield server


def test_added_view_is_not_published_at_the_position_of_a_stale_origin_build(tmp_path, east):
    with PostgresServer(tmp_path / "west") as west:
        execute_sql(west.url, TABLE_SQL)
        sources = {"east": east.url, "west": west.url}
        with ObservedPipeline(write_config(tmp_path, sources, VIEWS), worker_count=1) as pipeline:
            pipeline.wait_for_status("pairs", "fresh")
            west.stop()
            pipeline.wait_for_status("pairs", "stale")
            for _ in range(10):  # More than one version reads.
                sql = "INSERT INTO orders (note) SELECT repeat('x', 1000) FROM generate_series(1, 15000)"
                execute_sql(east.url, sql)
            pipeline.wait_for(lambda: pipeline.query("SELECT count(*) FROM ids") == [(150_001,)])
            write_config(tmp_path, sources, {"pairs": VIEWS["pairs"]})
            assert pipeline.reload()
            pipeline.wait_for(lambda: pipeline.query("SELECT count(*) FROM ids") is None)
            write_config(tmp_path, sources, VIEWS)
            assert pipeline.reload()
            assert pipeline.wait_for(lambda: pipeline.query("SELECT count(*) FROM ids")) == [(150_001,)]


def test_dropped_view_is_loaded_from_its_source_in_a_later_generation(tmp_path, east):
    views = {"ids": VIEWS["ids"], "copy": VIEWS["ids"]}
    pipeline = ObservedPipeline(write_config(tmp_path, {"east": east.url}, views), worker_count=1)
    for dropped_names, expected_generation in [([], 1), (["ids"], 1), (["ids", "copy"], 2)]:
        for name in dropped_names:
            pipeline.run_command("drop", "--view", name, "--yes")
        if "copy" in dropped_names:
            assert not pipeline.read_capture("east").database_id, "the URL may now lead to any database"
        with pipeline:
            pipeline.wait_for_status("ids", "fresh")
            pipeline.wait_for_status("copy", "fresh")
            assert pipeline.read_generations("ids", "east") == [expected_generation]
        assert not any(item.origin_builds for item in pipeline.read_views().catalog.definitions)
