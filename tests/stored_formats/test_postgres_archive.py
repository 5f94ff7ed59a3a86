"""A pipeline of format 1 whose columns had lost their PostgreSQL meaning."""

import re
import tarfile

from crossfeed.testbed.servers import PostgresServer
from tests.rebuild.support import Shop
from tests.stored_formats.archive_postgres import ARCHIVE_PATH, VIEWS


def test_only_plain_numeric_columns_are_read_again(tmp_path):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(tmp_path, filter="data")
    with PostgresServer(tmp_path / "postgres", {"log_statement": "all"}) as server:
        shop = Shop(server.url, tmp_path)
        shop.views = VIEWS
        shop.write_config()
        shop.execute("UPDATE orders SET code = 'fall', stage = 'paid' WHERE id < 20")
        with shop.pipeline:
            shop.wait_until_exact()
            shop.execute("UPDATE items SET quantity = 10, price = price / 7; DELETE FROM orders WHERE id < 9")
            shop.wait_until_exact()
        scans = re.findall(r"COPY \(SELECT (.*?) FROM (\S+) WHERE", server.log_path.read_text())
    columns = {(table, name) for names, table in scans for name in re.findall(r'"(\w+)"', names)}
    assert columns == {('"public"."items"', name) for name in ("id", "order_id", "quantity", "price")}
