"""A value that does not fit has the same effect on each access path. The tests share one pipeline."""

from types import SimpleNamespace

import pymongo
import pytest

from crossfeed.model.access import ACCESS_PATHS
from crossfeed.testbed.servers import MongoServer, PostgresServer
from tests.system.rebuild.support import Shop

pytestmark = [pytest.mark.system, pytest.mark.slow]

STORES = ("postgres", "mongodb")
BAD = object()
BAD_MONGODB_VALUES = {"customer_id": "no. 1", "amount": 1.5, "kg": "12 kg"}
VIEW_SQL = (
    "SELECT o.id, o.kg, o.note FROM {0}.customers c "
    "LEFT JOIN {0}.orders o ON o.amount > 2 AND c.id = o.customer_id{1}"
)
MONGODB_TABLES = """
tables.customers.columns = { id = "BIGINT" }
tables.orders.columns = { id = "INT", customer_id = "BIGINT", amount = "INT", kg = "INT", note = "TEXT" }
"""


class Stores(SimpleNamespace):
    """Only the customer 1 exists. Each store has a source and a view named STORE_PATH for each path."""

    def write_order(self, store, key, **values):
        values = {"customer_id": 1, "amount": 5, "kg": 0} | values
        if store == "mongodb":
            values = {name: BAD_MONGODB_VALUES[name] if v is BAD else v for name, v in values.items()}
            self.mongodb.orders.update_one({"_id": key}, {"$set": {"id": key} | values}, upsert=True)
        else:
            row = ", ".join("'NaN'" if value is BAD else str(value) for value in values.values())
            self.shop.execute(
                f"INSERT INTO orders VALUES ({key}, {row}) "
                f"ON CONFLICT (id) DO UPDATE SET (customer_id, amount, kg) = ({row})"
            )

    def wait_until_blocked(self, store, column):
        sql = "SELECT count(*) FROM crossfeed.views WHERE view_name LIKE %s AND message LIKE %s"
        self.pipeline.wait_for(
            lambda: (
                self.pipeline.query(sql, f"{store}%", f"%correction of {column}%") == [(len(ACCESS_PATHS),)]
            )
        )

    def wait_for_order(self, store, key):
        queries = [f"SELECT id FROM {store}_{path} WHERE id = {key}" for path in ACCESS_PATHS]
        self.pipeline.wait_for(lambda: all(self.pipeline.query(query) == [(key,)] for query in queries))

    def list_records(self, store):
        return [item for item in self.pipeline.read_views().records.values() if item.name.startswith(store)]


@pytest.fixture(scope="module")
def stores(tmp_path_factory):
    """The order 1 has a bad join key from the start."""
    directory = tmp_path_factory.mktemp("stores")
    with (
        PostgresServer(directory / "postgres") as postgres,
        MongoServer(directory / "mongodb") as mongodb,
        pymongo.MongoClient(mongodb.url) as client,
    ):
        shop = Shop(postgres.url, directory)
        shop.execute("""
            CREATE TABLE customers (id numeric(9) PRIMARY KEY);
            INSERT INTO customers VALUES (1);
            CREATE TABLE orders (
                id numeric(9) PRIMARY KEY, customer_id numeric(9),
                amount numeric(9), kg numeric(9), note text);
            ALTER TABLE orders ALTER note SET STORAGE EXTERNAL;
            CREATE INDEX ON orders (customer_id)""")
        client.db.customers.insert_one({"id": 1})
        client.db.orders.create_index("customer_id")
        stores, config = (
            Stores(shop=shop, mongodb=client.db, pipeline=shop.pipeline),
            'storage.url = "data"\n',
        )
        for store, server in zip(STORES, (postgres, mongodb), strict=True):
            stores.write_order(store, 1, customer_id=BAD)
            for key in range(1000, 1020):
                stores.write_order(store, key, customer_id=2)
            for path in ACCESS_PATHS:
                config += f'[sources.{store}_{path}]\ntype = "{store}"\nurls = ["{server.url}"]\n'
                config += f'access = "{path}"\n{MONGODB_TABLES * (store == "mongodb")}'
                # A computed key rules out the lookup path.
                sql = VIEW_SQL.format(f"{store}_{path}", " + 0" * (path == "prefilter"))
                config += f'[views.{store}_{path}]\nsql = "{sql}"\n'
        shop.pipeline.config_path.write_text(config)
        with shop.pipeline:
            yield stores


@pytest.mark.parametrize("store", STORES)
def test_bad_join_key_that_predates_capture_blocks_the_first_version(stores, store):
    stores.wait_until_blocked(store, "customer_id")
    assert not any(record.version for record in stores.list_records(store))
    stores.write_order(store, 1)
    stores.wait_for_order(store, 1)
    for record in stores.list_records(store):
        path, name = record.name.removeprefix(f"{store}_"), f"{record.name}_orders"
        assert path == (record.partial_mirrors[name].path if name in record.partial_mirrors else "mirror")
        assert record.mirror_sizes[name].row_count == (1 if path == "lookup" else 21)


@pytest.mark.parametrize("store", STORES)
@pytest.mark.parametrize(
    ("key", "column", "earlier_values"),
    [(2, "customer_id", {"customer_id": 2}), (3, "amount", {"amount": 0}), (4, "kg", {})],
)
def test_needed_bad_value_blocks_until_its_correction(stores, store, key, column, earlier_values):
    stores.write_order(store, key, **earlier_values)
    stores.write_order(store, key, **{column: BAD})
    stores.wait_until_blocked(store, column)
    stores.write_order(store, key + 10)
    stores.write_order(store, key)
    for written_key in (key + 10, key):
        stores.wait_for_order(store, written_key)
    assert not any(record.repair_counts for record in stores.list_records(store))


@pytest.mark.parametrize("store", STORES)
def test_bad_value_in_a_row_that_another_condition_excludes_does_not_block(stores, store):
    stores.write_order(store, 20, customer_id=BAD, amount=0)
    stores.write_order(store, 21, customer_id=2, amount=BAD)
    stores.write_order(store, 22, customer_id=2, kg=BAD)
    stores.write_order(store, 23)
    stores.wait_for_order(store, 23)


def test_bad_primary_key_blocks_only_while_its_row_is_needed(stores):
    """The log omits the unchanged `note`, so partial mirrors look the row up by its raw key."""
    stores.shop.execute("INSERT INTO orders VALUES (30, 2, 5, 0, repeat('x', 3000))")
    stores.shop.execute("UPDATE orders SET id = 'NaN' WHERE id = 30")
    stores.write_order("postgres", 31)
    stores.wait_for_order("postgres", 31)
    stores.shop.execute("UPDATE orders SET customer_id = 1 WHERE id = 'NaN'")
    stores.wait_until_blocked("postgres", "id in the row of % with id = 'NaN'")
    stores.shop.execute("UPDATE orders SET id = 30 WHERE id = 'NaN'; INSERT INTO orders VALUES ('NaN', 2, 5)")
    stores.wait_for_order("postgres", 30)
    assert not any(record.repair_counts for record in stores.list_records("postgres"))


def test_mirrors_with_errors_are_verified(stores):
    stores.pipeline.run_command("verify", "--view", "postgres_mirror", "--view", "mongodb_lookup")


@pytest.mark.parametrize("store", STORES)
def test_repair_finds_a_bad_join_key_that_the_log_omits(stores, store):
    if store == "mongodb":
        value = {"$cond": [{"$eq": ["$_id", 1000]}, 2.5, "$customer_id"]}
        stores.mongodb.orders.aggregate([{"$set": {"customer_id": value}}, {"$out": "orders"}])
    else:
        stores.shop.execute(
            "ALTER TABLE orders ALTER customer_id TYPE numeric(9) "
            "USING CASE id WHEN 1000 THEN 'NaN' ELSE customer_id END"
        )
    stores.wait_until_blocked(store, "customer_id")
    stores.write_order(store, 1000)
    stores.wait_for_order(store, 1000)
