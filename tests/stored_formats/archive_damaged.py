"""Archives format 2 pipelines with the faults of their release. Run it with the package of commit afdb2f6."""

import tarfile
import tempfile
from pathlib import Path

from crossfeed.testbed.clickhouse import ClickHouseServer
from crossfeed.testbed.servers import PostgresServer
from tests.sources.clickhouse.database import Database
from tests.system.rebuild.support import ObservedPipeline, Shop

SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, short_code char(3), long_code char(5));
CREATE TABLE items (id int PRIMARY KEY, order_id int, sku text);
CREATE TABLE discounts (id int PRIMARY KEY, order_id int, sku text, rebate int);
CREATE TABLE shipments (id int PRIMARY KEY, order_id int, status text);
CREATE TABLE scans (id int PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE early_scans PARTITION OF scans FOR VALUES FROM (0) TO (100);
CREATE TABLE late_scans (id int PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE late_scans_1 PARTITION OF late_scans FOR VALUES FROM (100) TO (200);
INSERT INTO orders VALUES (1, 'abc', 'abcde');
INSERT INTO items VALUES (1, 1, 'a'), (2, 1, 'b');
INSERT INTO discounts VALUES (1, 1, 'a', 10);
INSERT INTO shipments VALUES (1, 1, 'packed');
INSERT INTO scans VALUES (1), (2);
INSERT INTO late_scans VALUES (101), (102)
"""
VIEWS = {
    "order_lines": """SELECT o.id, i.sku, d.rebate, s.status FROM shop.orders o
        LEFT JOIN shop.items i ON i.order_id = o.id
        LEFT JOIN shop.discounts d ON d.order_id = o.id AND d.sku = i.sku
        LEFT JOIN shop.shipments s ON s.order_id = o.id""",
    "codes": """SELECT id FROM (SELECT id, short_code AS code FROM shop.orders
        UNION ALL SELECT id, long_code FROM shop.orders) codes WHERE code LIKE 'abc'""",
    "scans": "SELECT id FROM shop.scans",
}
# The first repeats a row, the second then deletes its key twice, and the third loses a partition.
DAMAGING_TRANSACTIONS = [
    "UPDATE discounts SET rebate = 15; UPDATE shipments SET status = 'sent'",
    "UPDATE shipments SET status = 'delivered'; INSERT INTO orders VALUES (2)",
    "ALTER TABLE scans ATTACH PARTITION late_scans FOR VALUES FROM (100) TO (200)",
]


def create_revenue_pipeline(directory, database):
    database.execute(
        "CREATE TABLE revenue (id Int32, amount Decimal(4, 2)) ENGINE SummingMergeTree ORDER BY id"
    )
    database.execute("INSERT INTO revenue VALUES (1, 90), (2, 60)")
    (directory / "crossfeed.toml").write_text(f"""
        [storage]
        url = "data"
        [sources.warehouse]
        type = "clickhouse"
        urls = ["{database.url}"]
        poll_interval_seconds = 1
        tables.revenue.primary_key = ["id"]
        [views.doubled]
        sql = "SELECT id, amount * 2 AS amount FROM warehouse.revenue"
    """)
    return ObservedPipeline(directory / "crossfeed.toml")


def save_archive(name, directory, members):
    with tarfile.open(Path(__file__).parent / f"{name}.tar.xz", "x:xz", preset=9) as archive:
        for member in members:
            archive.add(
                directory / member, member, filter=lambda item: None if "data/cache" in item.name else item
            )


def write_postgres_archive(directory):
    with PostgresServer(directory / "postgres") as server:
        shop = Shop(server.url, directory)
        shop.execute(SCHEMA)
        shop.execute("ALTER DATABASE template1 IS_TEMPLATE false")
        shop.execute("DROP DATABASE template1")
        shop.views = VIEWS
        shop.write_config()
        with shop.pipeline:
            shop.wait_until_exact("order_lines", "scans")
            for sql in DAMAGING_TRANSACTIONS:
                shop.execute(sql)
                [(position,)] = shop.execute("SELECT pg_current_wal_lsn()::text")
                shop.pipeline.wait_for(lambda position=position: is_stored(shop, position))
            assert len(shop.read_rows("scans")) == 2
            assert not shop.read_rows("codes")
        server.stop()
    save_archive("format-2-damaged-postgres", directory, ["data", "postgres/data"])


def is_stored(shop, position):
    texts = [record.cursors[0].text for record in shop.pipeline.read_views().records.values()]
    return all(shop.execute(f"SELECT '{text}'::pg_lsn >= '{position}'") == [(True,)] for text in texts)


def write_clickhouse_archive(directory):
    with (
        ClickHouseServer(directory / "clickhouse") as server,
        create_revenue_pipeline(directory, Database(server.url)) as pipeline,
    ):
        pipeline.wait_for_status("doubled", "fresh")
    save_archive("format-2-clickhouse", directory, ["data"])


if __name__ == "__main__":
    for write_archive in (write_postgres_archive, write_clickhouse_archive):
        with tempfile.TemporaryDirectory() as temporary_directory:
            write_archive(Path(temporary_directory))
