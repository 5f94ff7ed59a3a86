"""Partitions leave and join a table of a running pipeline, on each access path, with no repair."""

import json

import pytest

from crossfeed.testbed.servers import PostgresServer
from tests.system.rebuild.support import Shop

pytestmark = [pytest.mark.system, pytest.mark.slow]

ACCESS_PATHS = ("mirror", "prefilter", "lookup")
VIEW_SQL = """SELECT c.id, o.id AS order_id, o.placed_at::date::text AS day, o.amount, o.note
FROM shop.customers c LEFT JOIN shop.orders o ON o.customer_id = c.id AND o.amount > 2 WHERE c.id < 5"""
ATTACH_SQL = "ALTER TABLE orders ATTACH PARTITION orders_{0} FOR VALUES FROM ('{0}-01-01Z') TO ('{0}-12-31Z')"
INSERT_SQL = """INSERT INTO orders_{0} SELECT n, '{0}-01-01Z', n % 10, n % 7, repeat(md5(n::text), 100)
FROM generate_series(1, {1}) n"""
EVENTS = [
    "DROP TABLE orders_2021",
    f"TRUNCATE orders_2022; {INSERT_SQL.format(2022, 20)}",
    "ALTER TABLE orders DETACH PARTITION orders_2023",
    f"DELETE FROM orders_2023 WHERE id < 50; {ATTACH_SQL.format(2023)}",
]


class PartitionedShop(Shop):
    """Has a source and a view for each access path."""

    def write_config(self):
        text = 'storage.url = "data"\n'
        for path in ACCESS_PATHS:
            text += f'[sources.by_{path}]\ntype = "postgres"\nurls = ["{self.url}"]\naccess = "{path}"\n'
            text += f"[views.{path}]\nsql = {json.dumps(VIEW_SQL.replace('shop.', f'by_{path}.'))}\n"
        self.views = dict.fromkeys(ACCESS_PATHS, VIEW_SQL)
        self.pipeline.config_path.write_text(text)


def test_partition_events_need_no_repair(tmp_path):
    with PostgresServer(tmp_path / "postgres") as server:
        shop = PartitionedShop(server.url, tmp_path)
        shop.execute("""
            CREATE TABLE customers (id int PRIMARY KEY);
            INSERT INTO customers SELECT generate_series(0, 9);
            CREATE TABLE orders (id int, placed_at timestamptz, customer_id int, amount int, note text,
                PRIMARY KEY (id, placed_at)) PARTITION BY RANGE (placed_at);
            ALTER TABLE orders ALTER note SET STORAGE EXTERNAL;
            CREATE INDEX ON orders (customer_id)""")
        for year in range(2021, 2025):
            shop.execute(f"CREATE TABLE orders_{year} (LIKE orders INCLUDING STORAGE)")
            shop.execute(f"{INSERT_SQL.format(year, 100)}; {ATTACH_SQL.format(year)}")
        shop.write_config()
        with shop.pipeline:
            shop.wait_until_exact()
            for statement in EVENTS:
                update = "UPDATE orders SET amount = (amount + 1) % 7, id = id + 1000 * (id % 2)"
                shop.execute(f"{update}; {statement}; {update}")
                shop.wait_until_exact()
            for record in shop.pipeline.read_views().records.values():
                assert not record.repair_counts
                assert record.name in ({item.path for item in record.partial_mirrors.values()} or {"mirror"})


def test_view_follows_inheritance_children(tmp_path):
    with PostgresServer(tmp_path / "postgres") as server:
        shop = Shop(server.url, tmp_path)
        shop.execute("CREATE TABLE orders (id int PRIMARY KEY, amount int); INSERT INTO orders VALUES (1, 1)")
        shop.views = {"sales": "SELECT * FROM shop.orders"}
        shop.write_config()
        with shop.pipeline:
            shop.wait_until_exact()
            shop.execute("CREATE TABLE a () INHERITS (orders); INSERT INTO a VALUES (1, 1), (2, 2)")
            shop.pipeline.wait_for_status("sales", "stale", "lacks its primary key")
            for statement in [
                "UPDATE a SET amount = 1; ALTER TABLE a ADD PRIMARY KEY (id)",
                "CREATE TABLE b (PRIMARY KEY (id)) INHERITS (orders); INSERT INTO b VALUES (1, 3)",
                "DROP TABLE a; UPDATE orders SET amount = amount + 1",
                "DROP TABLE b",
            ]:
                shop.execute(statement)
                shop.wait_until_exact()
