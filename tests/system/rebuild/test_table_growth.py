"""A view that was planned over empty tables gets a plan for the sizes that they reach."""

import pytest

from crossfeed.testbed.servers import PostgresServer
from tests.system.rebuild.support import Shop

pytestmark = pytest.mark.system


def test_grown_table_is_no_longer_replicated(tmp_path):
    def read_plans():
        return {(item.name, item.build): item.plan for item in shop.pipeline.read_views().catalog.definitions}

    def has_replicas(plan):
        return any(plan.is_replicated(stage.name) for stage in plan.stages)

    with PostgresServer(tmp_path / "postgres") as server:
        shop = Shop(server.url, tmp_path)
        shop.execute("""
            CREATE TABLE orders (id int PRIMARY KEY, total int) WITH (autovacuum_enabled = false);
            CREATE TABLE invoices (id int PRIMARY KEY, order_id int) WITH (autovacuum_enabled = false)
        """)
        shop.views = {
            "billed": "SELECT i.id, total FROM shop.invoices i JOIN shop.orders o ON o.id = i.order_id",
            "order_count": "SELECT count(*) AS n FROM shop.orders",
        }
        shop.write_config()
        with shop.pipeline:
            shop.wait_until_exact()
            (_, first_build), unchanged = plans = read_plans()
            assert has_replicas(plans["billed", first_build])
            shop.execute("""
                INSERT INTO orders SELECT n, n % 97 FROM generate_series(1, 120000) n;
                INSERT INTO invoices SELECT n, n * 7 FROM generate_series(1, 10000) n
            """)
            shop.pipeline.wait_for(lambda: read_plans().keys() == {unchanged, ("billed", first_build + 2)})
            assert not has_replicas(read_plans()["billed", first_build + 2])
            shop.execute("UPDATE orders SET total = -1 WHERE id < 100")
            shop.wait_until_exact()
