"""A pipeline with users of every kind, and two reader processes."""

import contextlib
from collections import Counter

import psycopg

from crossfeed.testbed.servers import PostgresServer
from tests.system.rebuild.support import ObservedPipeline, Shop

ORDER_COUNT = 3000
ORDERS_SQL = (
    "SELECT o.id, o.amount, c.region FROM shop.orders o JOIN shop.customers c ON c.id = o.customer_id"
)
VERSION_SQL = "SELECT version FROM crossfeed.views WHERE view_name = %s"
GATEWAY_SETTINGS = """
process_count = 2
threads = 1
[gateway.users]
crossfeed = { password = "x", is_admin = true }
engineer = { password = "x", can_define_views = true }
analyst = { password = "x" }
emea = { password = "x", row_filters = { sales = "region = 'EMEA'" } }
partner = { password = "x", row_filters = { quotas = "region = 'EMEA'" } }
"""


class TeamShop(Shop):
    def __init__(self, url, directory, shard_count=0):
        super().__init__(url, directory)
        self.shard_count, self.settings, self.gateway_settings = shard_count, "", GATEWAY_SETTINGS
        self.pipeline = ObservedPipeline(self.pipeline.config_path, query_node_count=2 * shard_count)
        self.pipeline.url += "?password=x"

    def create_tables(self, order_count=ORDER_COUNT):
        self.execute(f"""
            CREATE TABLE customers (id int PRIMARY KEY, region text);
            CREATE TABLE orders (id int PRIMARY KEY, customer_id int, amount bigint);
            INSERT INTO customers SELECT i, (ARRAY['EMEA', 'APAC', 'AMER'])[i % 3 + 1]
            FROM generate_series(0, 29) i;
            INSERT INTO orders SELECT i, i % 30, i % 100 FROM generate_series(1, {order_count}) i
        """)

    def write_config(self):
        super().write_config()
        with self.pipeline.config_path.open("a") as file:
            file.write(f"{self.settings}[gateway]\nshard_count = {self.shard_count}{self.gateway_settings}")

    def connect(self, user_name, **options):
        return psycopg.connect(self.pipeline.url, user=user_name, autocommit=True, **options)


@contextlib.contextmanager
def run_team_shop(directory, order_count=ORDER_COUNT, shard_count=0):
    with PostgresServer(directory / "postgres") as server:
        shop = TeamShop(server.url, directory, shard_count)
        shop.create_tables(order_count)
        shop.views = {"sales": ORDERS_SQL}
        shop.write_config()
        with shop.pipeline:
            shop.pipeline.wait_for_status("sales", "fresh")
            yield shop


class Subscriber:
    """`rows` is the sum of the weights up to `version`."""

    def __init__(self, shop, user_name, view_name="sales", is_binary=False, port=None):
        self.port = port or shop.pipeline.port
        self.shop, self.user_name, self.view_name, self.is_binary = shop, user_name, view_name, is_binary
        self.rows, self.version = Counter(), None
        self.open_cursor()

    def open_cursor(self):
        self.connection = self.shop.connect(self.user_name, port=self.port)
        after = "" if self.version is None else f"AFTER {self.version}"
        self.connection.execute(f"BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE {self.view_name} {after}")

    def read_until(self, min_version):
        """Return the number of changed rows."""
        row_count = 0
        while self.version is None or self.version < min_version:
            rows = self.connection.execute("FETCH 700 changes", binary=self.is_binary).fetchall()
            for version, weight, *values in rows:
                assert version > (self.version or -1)
                self.rows[tuple(values)] += weight
                row_count += weight != 0
                if not weight:
                    assert set(values) == {None} and min(self.rows.values()) >= 0
                    self.rows, self.version = +self.rows, version
        return row_count


def wait_for_version(shop, view_name="sales"):
    """Return a version that has all of the source's commits."""
    with shop.connect("analyst") as connection:
        connection.execute("SELECT crossfeed.wait_for('shop')")
        return connection.execute(VERSION_SQL, [view_name]).fetchone()[0]


def compute_rows(shop, condition="true"):
    return Counter(shop.execute(f"{ORDERS_SQL.replace('shop.', '')} WHERE {condition}"))


def change_rows(shop, generator):
    first, region = generator.randrange(3000), generator.choice(["'EMEA'", "'APAC'", "NULL"])
    width = generator.choice([2, 900])
    shop.execute(f"""
        UPDATE orders SET amount = amount + 1 WHERE id BETWEEN {first} AND {first} + {width};
        DELETE FROM orders WHERE id = {generator.randrange(3000)};
        INSERT INTO orders SELECT max(id) + 1, {generator.randrange(32)}, 7 FROM orders;
        UPDATE customers SET region = {region} WHERE id = {generator.randrange(60)}
    """)
