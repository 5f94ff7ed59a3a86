"""Archives a format 3 pipeline with the faults of its planner. Run it with the package of commit 2362339f."""

import tempfile
from collections import Counter
from pathlib import Path

from crossfeed.testbed.servers import PostgresServer
from tests.stored_formats.archive_damaged import save_archive
from tests.system.rebuild.support import Shop

SCHEMA = """
CREATE TYPE priority AS ENUM ('low', 'high', 'blocker');
CREATE TABLE tickets (
    id int PRIMARY KEY, team int, amount numeric, priority priority, price numeric(5,2), quote text,
    city text COLLATE "C", currency char(3)
);
INSERT INTO tickets VALUES (1, 1, 1, 'low', 1.01, '1.005', 'ÉVORA', 'EUR'),
    (2, 1, 20, 'high', 2.50, '2.5', 'OSLO', 'NOK'), (3, 2, 300, 'blocker', 0, '1', 'ROME', 'EUR');
CREATE TABLE shipments (id int PRIMARY KEY, order_id int, day int, city text, cost int);
INSERT INTO shipments SELECT i, i / 2, 1, 'city ' || i % 2, 10 + 90 * (i % 2) FROM generate_series(0, 99) i
"""
DAMAGED_VIEWS = {
    "important": "SELECT id FROM shop.tickets WHERE priority >= 'high'",
    "flags": "SELECT team, any_value(1) FILTER (WHERE id = 3) AS flag FROM shop.tickets GROUP BY team",
    "quoted": "SELECT id FROM shop.tickets WHERE price = quote",
    "cities": "SELECT lower(city) AS city FROM shop.tickets",
}
# These have the right rows, but wrong column types, or other winners of ties than the view that they read.
MISTYPED_VIEWS = {
    "ticket_list": "SELECT id, amount, priority FROM shop.tickets",
    "currencies": "SELECT id, currency FROM shop.tickets",
    "total_cost": "SELECT sum(cost) AS total FROM latest_shipments",
}
INTACT_VIEWS = {
    "latest_shipments": "SELECT DISTINCT ON (order_id) order_id, city, cost FROM shop.shipments "
    "ORDER BY order_id, day",
    "prices": "SELECT id, price, quote FROM shop.tickets WHERE priority <> 'low'",
}
TOTAL_SQL = "SELECT sum(cost) = (SELECT total FROM total_cost) FROM latest_shipments"
LABEL_SQL = "SELECT sum(amount) FROM ticket_list WHERE priority >= 'high'"


def create_shop(url, directory):
    shop = Shop(url, directory)
    shop.views = DAMAGED_VIEWS | MISTYPED_VIEWS | INTACT_VIEWS
    shop.view_settings |= dict.fromkeys(("important", "currencies"), 'dialect = "postgres"')
    shop.write_config()
    return shop


def list_wrong_views(shop):
    """PostgreSQL compares a number with text only after a cast."""
    queries = {name: sql.replace("= quote", "= quote::numeric") for name, sql in DAMAGED_VIEWS.items()}
    return [
        name
        for name, sql in queries.items()
        if shop.read_rows(name) != Counter(shop.execute(sql.replace("shop.", "")))
    ]


def write_archive(directory):
    with PostgresServer(directory / "postgres") as server:
        shop = create_shop(server.url, directory)
        shop.execute(SCHEMA)
        shop.execute("ALTER DATABASE template1 IS_TEMPLATE false")
        shop.execute("DROP DATABASE template1")
        with shop.pipeline as pipeline:
            for name in shop.views:
                pipeline.wait_for_status(name, "fresh")
            shop.execute("ALTER TYPE priority ADD VALUE 'urgent' BEFORE 'blocker'")
            shop.execute("INSERT INTO tickets VALUES (4, 1, 4000, 'urgent', 0, '0', 'BERN', 'CHF')")
            shop.wait_until_exact("ticket_list", "prices")
            assert (names := list_wrong_views(shop)) == list(DAMAGED_VIEWS), names
            assert pipeline.query(LABEL_SQL) == [(320,)]
            assert pipeline.query(TOTAL_SQL) == [(False,)]
        server.stop()
    save_archive("format-3-damaged-types", directory, ["data", "postgres/data"])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_archive(Path(temporary_directory))
