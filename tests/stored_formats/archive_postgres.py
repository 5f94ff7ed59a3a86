"""Archives a pipeline whose PostgreSQL columns format 1 stored or compared inexactly, with its server.

Run `python -m tests.stored_formats.archive_postgres` with the package of the release that wrote format 1.
"""

import tarfile
import tempfile
from pathlib import Path

from crossfeed.testbed.servers import PostgresServer
from tests.system.rebuild.support import Shop

ARCHIVE_PATH = Path(__file__).parent / "format-1-postgres.tar.xz"
SCHEMA = """
CREATE EXTENSION citext;
CREATE TYPE stage AS ENUM ('new', 'paid', 'shipped', 'delivered');
CREATE TABLE coupons (code citext PRIMARY KEY, percent int);
CREATE TABLE orders (id int PRIMARY KEY, code citext, stage stage, body jsonb, country char(3), note text);
CREATE TABLE items (id int PRIMARY KEY, order_id numeric, quantity numeric, price numeric, label text);
INSERT INTO coupons VALUES ('SPRING', 10), ('Fall', 20);
INSERT INTO orders
SELECT n, (ARRAY['spring', 'SPRING', 'FALL', 'none'])[1 + n % 4], (enum_range(NULL::stage))[1 + n / 4 % 4],
    format('{"n": %s.90}', n)::jsonb, 'DE', 'note ' || n
FROM generate_series(1, 200) n;
INSERT INTO items SELECT n, n % 250 + 0.0, 2, 1.50, 'item ' || n FROM generate_series(1, 500) n
"""
VIEWS = {
    "discounts": "SELECT id, code, percent FROM shop.orders JOIN shop.coupons USING (code)",
    "open_orders": "SELECT id, stage FROM shop.orders WHERE stage <= 'paid' AND country = 'DE '",
    "numbers": "SELECT id, body->>'n' AS n FROM shop.orders",
    "totals": """SELECT i.id, label, price, quantity * price AS total, price::text AS digits, note
        FROM shop.items i LEFT JOIN shop.orders o ON o.id = i.order_id""",
    "labels": "SELECT id, label FROM shop.items",
}


def write_archive(directory):
    with PostgresServer(directory / "postgres") as server:
        shop = Shop(server.url, directory)
        shop.execute(SCHEMA)
        shop.execute("ALTER DATABASE template1 IS_TEMPLATE false")
        shop.execute("DROP DATABASE template1")
        shop.views = VIEWS
        shop.write_config()
        with shop.pipeline:
            for name in VIEWS:
                shop.pipeline.wait_for_status(name, "fresh")
            shop.execute("DELETE FROM items WHERE id = 1")
            shop.wait_until_exact("labels")
        server.stop()
    with tarfile.open(ARCHIVE_PATH, "x:xz", preset=9) as archive:
        for name in ("data", "postgres/data"):
            archive.add(directory / name, name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_archive(Path(temporary_directory))
