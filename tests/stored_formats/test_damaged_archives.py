"""Pipelines that the faults of format 2's release have damaged become exact after the upgrade."""

from decimal import Decimal

import pytest

from crossfeed.testbed.clickhouse import ClickHouseServer
from crossfeed.testbed.servers import PostgresServer
from tests.sources.clickhouse.database import Database
from tests.stored_formats.archive import extract_archive
from tests.stored_formats.archive_damaged import VIEWS, create_revenue_pipeline
from tests.system.rebuild.support import Shop

pytestmark = [pytest.mark.integration, pytest.mark.slow]


def test_wrong_joins_heal_and_lost_rows_are_repaired(tmp_path):
    extract_archive("format-2-damaged-postgres", tmp_path)
    with PostgresServer(tmp_path / "postgres") as server:
        shop = Shop(server.url, tmp_path)
        shop.views = VIEWS
        shop.write_config()
        with shop.pipeline:
            shop.wait_until_exact()
            shop.execute("UPDATE shipments SET status = 'lost'; INSERT INTO scans VALUES (103)")
            shop.wait_until_exact()


def test_column_gains_the_cell_errors_of_the_new_release(tmp_path):
    def read_amounts():
        return pipeline.query("SELECT amount FROM doubled ORDER BY id")

    extract_archive("format-2-clickhouse", tmp_path)
    with ClickHouseServer(tmp_path / "clickhouse") as server:
        database = Database(server.url)
        pipeline = create_revenue_pipeline(tmp_path, database)
        database.execute("INSERT INTO revenue VALUES (1, 90), (1, 90), (1, 90)")
        with pipeline:
            pipeline.wait_for(lambda: "waits for a correction of amount" in pipeline.log_path.read_text())
            database.execute("INSERT INTO revenue VALUES (1, -95), (1, -95), (1, -95)")
            pipeline.wait_for(lambda: read_amounts() == [(Decimal(150),), (Decimal(120),)])
            pipeline.wait_for_status("doubled", "fresh")
