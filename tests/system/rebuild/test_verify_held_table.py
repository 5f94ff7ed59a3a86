"""`crossfeed verify` while an error of a whole table holds its view at an exact version."""

import pytest

from crossfeed.testbed.clickhouse import ClickHouseServer
from tests.sources.clickhouse.database import Database
from tests.system.pipeline.damage import run_verify
from tests.system.rebuild.support import ObservedPipeline
from tests.system.rebuild.test_database_identity import write_config

pytestmark = [pytest.mark.system, pytest.mark.slow]

CAUSE = "2 rows with the primary key"


def test_verification_and_repair_end_with_the_error_of_the_table(tmp_path):
    with ClickHouseServer(tmp_path / "server") as server:
        database = Database(server.url)
        database.create_rates(1, name="items")
        path = write_config(tmp_path, "clickhouse", [server.url], 'tables.items.primary_key = ["id"]')
        with ObservedPipeline(path, worker_count=1) as pipeline:
            pipeline.wait_for_status("items", "fresh")
            database.execute("INSERT INTO items (id) VALUES (0), (1)")
            pipeline.wait_for_status("items", "stale", CAUSE)
            for options in ([], ["--repair", "--force", "--stall-timeout", "1"]):
                exit_code, output = run_verify(path, *options)
                assert exit_code == 1 and CAUSE in output, output
            pipeline.wait_for_status("items", "stale", "has requested a rebuild")
            pipeline.wait_for_status("items", "stale", CAUSE)
            database.execute("TRUNCATE TABLE items")
            pipeline.wait_for(lambda: pipeline.query("SELECT count(*) FROM items") == [(0,)])
