"""A pipeline of format 1 whose columns had lost their PostgreSQL meaning."""

import re

import pytest

from crossfeed.testbed.servers import PostgresServer
from tests.stored_formats.archive import extract_archive
from tests.stored_formats.archive_postgres import VIEWS
from tests.system.rebuild.support import Shop

pytestmark = pytest.mark.integration

BITMAP_PATTERN = re.compile(r"get_bit\(decode\('(\w+)'")


def test_only_plain_numeric_columns_are_read_again(tmp_path):
    extract_archive("format-1-postgres", tmp_path)
    with PostgresServer(tmp_path / "postgres", {"log_statement": "all"}) as server:
        shop = Shop(server.url, tmp_path)
        shop.views = VIEWS
        shop.write_config()
        shop.execute("UPDATE orders SET code = 'fall', stage = 'paid' WHERE id < 20")
        with shop.pipeline:
            shop.wait_until_exact()
            shop.execute("UPDATE items SET quantity = 10, price = price / 7; DELETE FROM orders WHERE id < 9")
            shop.wait_until_exact()
        scans = re.findall(r"COPY \(SELECT (.*?) FROM (\S+) WHERE (.*)", server.log_path.read_text())
    # The upgrade's repair fetches the buckets of the updated orders, which a bitmap selects.
    bitmaps = {
        (table, match[1]) for _, table, condition in scans if (match := BITMAP_PATTERN.search(condition))
    }
    assert all(table == '"public"."orders"' and int(bits, 16).bit_count() <= 19 for table, bits in bitmaps)
    scans = [(names, table) for names, table, condition in scans if not BITMAP_PATTERN.search(condition)]
    columns = {(table, name) for names, table in scans for name in re.findall(r'"(\w+)"', names)}
    assert columns == {('"public"."items"', name) for name in ("id", "order_id", "quantity", "price")}
