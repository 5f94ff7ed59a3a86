"""`crossfeed.wait_for` with a position of a restored source that only the client reaches."""

from contextlib import suppress

import psycopg
import pytest

from crossfeed.testbed.servers import PostgresServer
from tests.system.rebuild.support import Shop

pytestmark = pytest.mark.system

TABLE_SQL = "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)"


def test_position_of_a_source_that_capture_cannot_reach_does_not_end_the_wait(tmp_path):
    with PostgresServer(tmp_path / "original") as original, PostgresServer(tmp_path / "restored") as restored:
        shop = Shop(original.url, tmp_path)
        shop.execute(TABLE_SQL)
        shop.execute("SELECT pg_switch_wal()")  # The original log is now longer than the restored one.
        shop.views = {"ids": "SELECT id FROM shop.orders"}
        shop.write_config()
        with shop.pipeline as pipeline:
            shop.wait_until_exact()
            original.kill()
            shop.url = restored.url
            shop.execute(f"{TABLE_SQL}, (2)")
            [(position,)] = shop.execute("SELECT pg_current_wal_lsn()::text")
            with pipeline.connect() as connection, suppress(psycopg.errors.QueryCanceled):
                connection.execute("SET statement_timeout = '5s'")
                connection.execute("SELECT crossfeed.wait_for('shop', %s)", [position])
                if connection.execute("SELECT id FROM ids WHERE id = 2").fetchone() is None:
                    pytest.fail(f"wait_for has returned for {position}, and the view lacks that commit")
