"""Steps of many batches, and an aggregate below a small table, in a running pipeline."""

import pytest

from crossfeed.testbed.servers import PostgresServer
from tests.system.rebuild.support import Shop

pytestmark = [pytest.mark.system, pytest.mark.slow]

TOTAL_SQL = "SELECT count(*) AS n, sum(id * rate) AS total FROM shop.{} JOIN shop.rates USING (zone)"


def test_views_are_exact_with_little_memory_for_a_step(tmp_path):
    with PostgresServer(tmp_path / "postgres") as server:
        shop = Shop(server.url, tmp_path)
        shop.execute("""
            CREATE TABLE orders (id int PRIMARY KEY, zone int);
            INSERT INTO orders SELECT i, i % 50 FROM generate_series(1, 1050003) i;
            CREATE TABLE keyless AS SELECT id / 100 AS id, zone FROM orders WHERE id <= 50003;
            ALTER TABLE keyless REPLICA IDENTITY FULL;
            CREATE TABLE rates (rate int PRIMARY KEY, zone int);
            INSERT INTO rates SELECT i, i % 49 FROM generate_series(1, 490) i;
            ANALYZE
        """)
        shop.views = {
            "keyed": TOTAL_SQL.format("orders"),
            "keyless": TOTAL_SQL.format("keyless LEFT"),
            "pairs": "SELECT id, rate FROM shop.keyless JOIN shop.rates USING (zone) WHERE rate < 60",
            "many_groups": """SELECT n, count(*) AS m FROM (SELECT id, rate, count(*) AS n
                FROM shop.keyless JOIN shop.rates USING (zone) GROUP BY id, rate) g GROUP BY n""",
        }
        shop.write_config()
        with shop.pipeline.config_path.open("a") as config:
            config.write("[cluster]\nstep_memory_bytes = 2_000_000\n")
        with shop.pipeline:
            for name in shop.views:
                shop.pipeline.wait_until_served(name, timeout_seconds=240)
            shop.wait_until_exact()
            shop.execute("DELETE FROM rates WHERE rate = 7; UPDATE rates SET zone = 49 - zone")
            shop.wait_until_exact()
