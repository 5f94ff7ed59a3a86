"""A pipeline with users of every kind, and two reader processes."""

import contextlib

import psycopg

from crossfeed.testbed.servers import PostgresServer
from tests.system.rebuild.support import ObservedPipeline, Shop

ORDER_COUNT = 3000
ORDERS_SQL = (
    "SELECT o.id, o.amount, c.region FROM shop.orders o JOIN shop.customers c ON c.id = o.customer_id"
)
GATEWAY_SETTINGS = """
process_count = 2
threads = 1
[gateway.users]
crossfeed = { password = "x", is_admin = true }
engineer = { password = "x", can_define_views = true }
analyst = { password = "x" }
emea = { password = "x", row_filters = { sales = "region = 'EMEA'" } }
"""


class TeamShop(Shop):
    def write_config(self):
        super().write_config()
        with self.pipeline.config_path.open("a") as file:
            file.write(f"[gateway]\nshard_count = {self.shard_count}{GATEWAY_SETTINGS}")

    def connect(self, user_name, **options):
        return psycopg.connect(self.pipeline.url, user=user_name, autocommit=True, **options)


@contextlib.contextmanager
def run_team_shop(directory, order_count=ORDER_COUNT, shard_count=0):
    with PostgresServer(directory / "postgres") as server:
        shop = TeamShop(server.url, directory)
        shop.shard_count = shard_count
        shop.pipeline = ObservedPipeline(shop.pipeline.config_path, query_node_count=2 * shard_count)
        shop.pipeline.url += "?password=x"
        shop.execute(f"""
            CREATE TABLE customers (id int PRIMARY KEY, region text);
            CREATE TABLE orders (id int PRIMARY KEY, customer_id int, amount bigint);
            INSERT INTO customers SELECT i, (ARRAY['EMEA', 'APAC', 'AMER'])[i % 3 + 1]
            FROM generate_series(0, 29) i;
            INSERT INTO orders SELECT i, i % 30, i % 100 FROM generate_series(1, {order_count}) i
        """)
        shop.views = {"sales": ORDERS_SQL}
        shop.write_config()
        with shop.pipeline:
            shop.pipeline.wait_for_status("sales", "fresh")
            yield shop
