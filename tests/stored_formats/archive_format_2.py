"""Archives pipelines of format 2 or 3. Run it with the package of commit 6cd452d or 2362339f."""

import tempfile
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pymongo
import valkey
from deltalake import DeltaTable

from crossfeed.storage.records import FORMAT_VERSION
from crossfeed.testbed.servers import MongoServer, PostgresServer, ValkeyServer
from tests.stored_formats.archive import ARCHIVE_DIRECTORY, append_rows, read_tables, wait_until_exact
from tests.stored_formats.archive_damaged import save_archive
from tests.stored_formats.archive_states import PRICED_SQL, read_records, write_config
from tests.system.rebuild.support import Shop

LAYERED_VIEWS = {
    "priced": "SELECT o.*, r.rate FROM lake.orders o LEFT JOIN cards.rates r USING (carrier_id)",
    "daily": """SELECT day, is_paid, count(*) AS n, sum(amount) AS total, max(rate) AS top
        FROM priced GROUP BY ALL""",
    "totals": "SELECT is_paid, sum(total) AS total, count(DISTINCT n) AS sizes FROM daily GROUP BY is_paid",
    "carried": "SELECT r.*, o.order_id FROM cards.rates r LEFT JOIN lake.orders o USING (carrier_id)",
    "latest": """SELECT order_id, carrier_id FROM lake.orders
        QUALIFY row_number() OVER (PARTITION BY carrier_id ORDER BY order_id DESC) <= 3""",
    "previous": """SELECT o.order_id, (SELECT p.order_id FROM lake.orders p
        WHERE p.carrier_id = o.carrier_id AND p.day < o.day ORDER BY p.day DESC LIMIT 1) AS previous_id
        FROM lake.orders o WHERE EXISTS (FROM cards.rates r WHERE r.carrier_id = o.carrier_id)""",
    "listed": """SELECT order_id, unnest([order_id, carrier_id]) AS item FROM lake.orders WHERE is_paid
        UNION ALL SELECT carrier_id, 0 FROM cards.rates""",
}
EXPORT_SECTION = '[views.priced.export]\nurl = "export"\ninterval_seconds = 1\n'


def stop_with_layered_views(directory):
    section = f"{EXPORT_SECTION}[cluster]\nhot_key_rows = 10\n"
    with write_config(directory, LAYERED_VIEWS, cluster_section=section) as pipeline:
        for index in range(3):
            wait_until_exact(pipeline, read_tables(directory))
            DeltaTable(directory / "lake/orders").delete(f"order_id % 50 = {index}")
            DeltaTable(directory / "lake/rates").update(
                {"rate": "rate + 1"}, predicate=f"carrier_id = {index}"
            )
        wait_until_exact(pipeline, read_tables(directory))
        pipeline.wait_for(lambda: list(directory.glob("export/deletion_vector*")))
    assert any(keys.before for keys in read_records(pipeline)["carried"].hot_keys.values())


def stop_with_partial_mirrors(directory):
    with write_config(directory, {"priced": f"{PRICED_SQL} WHERE order_id % 4 = 1"}, "prefilter") as pipeline:
        wait_until_exact(pipeline, read_tables(directory))
    paths = {mirror.path for mirror in read_records(pipeline)["priced"].partial_mirrors.values()}
    assert paths == {"lookup", "prefilter"}, paths


def stop_with_blocking_error(directory):
    """The source corrects the row after the stop."""
    views = {"priced": PRICED_SQL, "small": "SELECT carrier_id, rate::TINYINT AS rate FROM cards.rates"}
    with write_config(directory, views) as pipeline:
        wait_until_exact(pipeline, read_tables(directory))
        DeltaTable(directory / "lake/rates").update({"rate": "1000.0"}, predicate="carrier_id = 3")
        pipeline.wait_for(lambda: read_records(pipeline)["small"].unpublished)
    DeltaTable(directory / "lake/rates").update({"rate": "100.0"}, predicate="carrier_id = 3")


def stop_during_edit(directory):
    with write_config(directory, {"priced": PRICED_SQL}) as pipeline:
        wait_until_exact(pipeline, read_tables(directory))
        write_config(directory, {"priced": f"{PRICED_SQL} WHERE r.rate > 1"})
        with pipeline.pause_role("worker"):
            assert pipeline.reload()
            pipeline.wait_for(lambda: len(pipeline.list_builds("priced")) == 2)
            pipeline.kill()


STATES = {
    "layered-views": stop_with_layered_views,
    "partial-mirrors": stop_with_partial_mirrors,
    "blocking-error": stop_with_blocking_error,
    "unfinished-edit": stop_during_edit,
}

POSTGRES_SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, customer_id bigint, amount numeric) PARTITION BY RANGE (id);
CREATE TABLE early_orders PARTITION OF orders FOR VALUES FROM (0) TO (50);
CREATE TABLE late_orders PARTITION OF orders FOR VALUES FROM (50) TO (1000);
CREATE TABLE scans (order_id int, site text);
ALTER TABLE scans REPLICA IDENTITY FULL;
INSERT INTO orders SELECT n, n % 5, n * 1.25 FROM generate_series(1, 100) n;
INSERT INTO scans SELECT n % 3, 'depot' FROM generate_series(1, 10) n
"""
STORES_CONFIG = """
[sources.tms]
type = "mongodb"
urls = ["{mongo_url}"]
tables.shipments.columns = {{ order_id = "BIGINT", city = {{ path = "dest.city", type = "VARCHAR" }} }}
[sources.crm]
type = "valkey"
urls = ["{valkey_url}"]
tables.tiers.key_pattern = "tier:{{customer_id}}"
tables.tiers.columns = {{ customer_id = "BIGINT", tier = "VARCHAR" }}
[views.freight]
sql = '''SELECT o.id, o.amount, s.city, t.tier FROM shop.orders o
    LEFT JOIN tms.shipments s ON s.order_id = o.id LEFT JOIN crm.tiers t USING (customer_id)'''
"""


class Stores:
    """A pipeline over PostgreSQL, MongoDB and Valkey. Its view `freight` joins all three."""

    def __init__(self, shop, shipments, tiers):
        self.shop, self.shipments, self.tiers = shop, shipments, tiers

    def wait_until_exact(self):
        cities = {item["order_id"]: item["dest"]["city"] for item in self.shipments.find()}
        expected = [
            (order_id, amount, cities.get(order_id), self.tiers.hget(f"tier:{customer_id}", "tier"))
            for order_id, customer_id, amount in self.shop.execute("SELECT * FROM orders ORDER BY id")
        ]
        pipeline = self.shop.pipeline
        pipeline.wait_for(lambda: pipeline.query("SELECT * FROM freight ORDER BY id") == expected)
        pipeline.wait_for_status("freight", "fresh")
        self.shop.wait_until_exact()

    def change_sources(self, number):
        self.shop.execute(f"UPDATE orders SET amount = amount + 1 WHERE id % 10 = {number}")
        self.shop.execute(f"DELETE FROM scans WHERE order_id = {number}")
        self.shipments.update_one({"order_id": number}, {"$set": {"dest.city": "Riga"}})
        self.tiers.hset(f"tier:{number}", "tier", "gold")


@contextmanager
def start_stores(directory):
    with ExitStack() as stack:
        postgres = stack.enter_context(PostgresServer(directory / "postgres", {"log_statement": "all"}))
        mongo = stack.enter_context(MongoServer(directory / "mongo"))
        tiers = stack.enter_context(ValkeyServer(directory / "valkey"))
        shop = Shop(postgres.url, directory)
        shop.views = {"sites": "SELECT order_id, site FROM shop.scans"}
        shop.write_config()
        with shop.pipeline.config_path.open("a") as file:
            file.write(STORES_CONFIG.format(mongo_url=mongo.url, valkey_url=tiers.url))
        yield Stores(
            shop,
            stack.enter_context(pymongo.MongoClient(mongo.url)).db.shipments,
            stack.enter_context(valkey.Valkey.from_url(tiers.url, decode_responses=True)),
        )


def write_stores_archive(directory):
    with start_stores(directory) as stores:
        stores.shop.execute(POSTGRES_SCHEMA)
        stores.shop.execute("ALTER DATABASE template1 IS_TEMPLATE false")
        stores.shop.execute("DROP DATABASE template1")
        stores.shipments.insert_many({"order_id": n, "dest": {"city": f"city {n}"}} for n in range(0, 60))
        for number in range(4):
            stores.tiers.hset(f"tier:{number}", "tier", "silver")
        with stores.shop.pipeline:
            stores.wait_until_exact()
            stores.change_sources(0)
            # Unlike shipment 0, this one is in the view, so the stored position has a captured change.
            stores.shipments.update_one({"order_id": 9}, {"$set": {"dest.city": "Riga"}})
            stores.wait_until_exact()
    for path in [
        *directory.glob("mongo/data/diagnostic.data/*"),
        *directory.glob("mongo/data/journal/*Prep*"),
    ]:
        path.unlink()
    members = ["data", "postgres/data", "mongo/data", "valkey/data"]
    save_archive(f"format-{FORMAT_VERSION}-stores", directory, members)


def write_lake_archive(directory, state):
    append_rows(directory, "orders", 0, 500)
    # Only a partition column can be looked up.
    append_rows(directory, "rates", 0, 8, ["carrier_id"] if state == "partial-mirrors" else None)
    STATES[state](directory)
    members = [name for name in ("crossfeed.toml", "data", "lake", "export") if (directory / name).exists()]
    save_archive(f"format-{FORMAT_VERSION}-{state}", directory, members)


if __name__ == "__main__":
    for state in [*STATES, "stores"]:
        if not (ARCHIVE_DIRECTORY / f"format-{FORMAT_VERSION}-{state}.tar.xz").exists():
            with tempfile.TemporaryDirectory() as name:
                write_stores_archive(Path(name)) if state == "stores" else write_lake_archive(
                    Path(name), state
                )
