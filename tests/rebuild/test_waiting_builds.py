"""A new build that waits for one source."""

from crossfeed.testbed.servers import PostgresServer
from tests.cli.support import execute_sql, write_config
from tests.rebuild.support import ObservedPipeline

TABLE_SQL = (
    "CREATE TABLE orders (id int PRIMARY KEY, amount int, note text); INSERT INTO orders VALUES (1, 10)"
)
VIEWS = {"amounts": "SELECT amount FROM east.orders"}
JOIN_SQL = "SELECT e.amount, e.note FROM east.orders e JOIN west.orders w ON w.id = e.id"


def test_build_that_waits_for_another_source_blocks_no_repair(tmp_path):
    with PostgresServer(tmp_path / "east") as east, PostgresServer(tmp_path / "west") as west:
        sources = {"east": east.url, "west": west.url}
        for url in sources.values():
            execute_sql(url, TABLE_SQL)
        with ObservedPipeline(write_config(tmp_path, sources, VIEWS), worker_count=1) as pipeline:
            pipeline.wait_for_status("amounts", "fresh")
            with pipeline.pause_role("compactor"):
                write_config(tmp_path, sources, VIEWS | {"pairs": JOIN_SQL})
                assert pipeline.reload()
                pipeline.wait_for(lambda: pipeline.list_builds("pairs"))
                west.stop()
                pipeline.wait_for(lambda: "view 'pairs': source 'west'" in pipeline.log_path.read_text())
            execute_sql(east.url, "ALTER TABLE orders ALTER amount TYPE int USING amount + 1")
            pipeline.wait_for(lambda: pipeline.query("SELECT amount FROM amounts") == [(11,)])
            west.start()
            pipeline.wait_for(lambda: pipeline.query("SELECT amount FROM pairs") == [(11,)])
