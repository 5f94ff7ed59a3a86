"""Default settings, a PostgreSQL log that is 10 minutes late, and a new capture session."""

import psycopg
import pytest

from crossfeed.cli.explain import format_view_plans
from crossfeed.config.loader import load_config
from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.servers import PostgresServer
from tests.system.rebuild.support import Shop
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

_CREATE_TABLES_SQL = """
CREATE TABLE items (id int PRIMARY KEY, price int);
INSERT INTO items SELECT i, i FROM generate_series(1, 60000) i;
CREATE TABLE parts (LIKE items INCLUDING ALL);
INSERT INTO parts TABLE items;
CREATE TABLE picks (id int PRIMARY KEY, code int);
INSERT INTO picks VALUES (1, 1);
CREATE TABLE notes (id int PRIMARY KEY);
ANALYZE
"""
_HOLDERS_SQL = "SELECT pid FROM pg_stat_activity WHERE state = 'idle in transaction'"
_VIEW_SQL = """SELECT i.price AS item_price, r.price AS part_price FROM shop.picks p
    LEFT JOIN shop.items i ON i.id = p.code
    LEFT JOIN depot.picks d ON d.id = p.id
    LEFT JOIN shop.parts r ON r.id = d.code"""


class ShopWithDepot(Shop):
    """The source `shop` is behind `proxy`, and the source `depot` is another database."""

    def __init__(self, url, directory, proxy):
        super().__init__(url, directory)
        self.proxy, self.source_url = proxy, proxy.rewrite_url(url)
        self.execute("CREATE DATABASE depot")
        self.depot = Shop(f"{url.rpartition('/')[0]}/depot", directory)

    def write_config(self):
        super().write_config()
        with self.pipeline.config_path.open("a") as file:
            file.write(f'[sources.depot]\ntype = "postgres"\nurls = ["{self.depot.url}"]\n')

    def wait_for_prices(self, *prices):
        self.pipeline.wait_for(lambda: self.pipeline.query("SELECT * FROM prices") == [prices])


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    directory = tmp_path_factory.mktemp("shop")
    with PostgresServer(directory / "postgres") as server, Proxy(server.port) as proxy:
        shop = ShopWithDepot(server.url, directory, proxy)
        for database in (shop, shop.depot):
            database.execute(_CREATE_TABLES_SQL)
        shop.views = {"prices": _VIEW_SQL}
        shop.write_config()
        with shop.pipeline:
            wait_until(lambda: shop.read_rows("prices"), timeout=180)
            yield shop


def test_only_keys_from_the_same_source_are_looked_up(shop):
    record = shop.pipeline.read_views().records[shop.pipeline.list_builds("prices")[-1]]
    assert {name: state.path for name, state in record.partial_mirrors.items()} == {"shop_items": "lookup"}
    explanation = format_view_plans(load_config(shop.pipeline.config_path), "prices")
    assert "max_log_delay is above 60 s; otherwise the lookup path would save" in explanation
    assert "another view" not in explanation


@pytest.mark.parametrize("event", ["capture restart", "new view"])
def test_other_source_advances_while_the_history_is_missing(shop, event):
    pipeline = shop.pipeline
    [(price, _)] = pipeline.query("SELECT * FROM prices")
    with pipeline.pause_role("worker"):  # The change is captured, and needs its lookup in the next session.
        shop.execute("UPDATE picks SET code = code + 1")
        [(lsn,)] = shop.execute("SELECT pg_current_wal_flush_lsn() - '0/0'")
        pipeline.wait_for(lambda: pipeline.read_capture("shop").checkpoint.position.offset >= lsn)
        shop.proxy.set_delay(600, log_only=True)
        shop.execute("UPDATE picks SET code = code + 1")
        writer = pipeline.read_capture("shop").writer
        if event == "new view":
            shop.set_views(**shop.views, notes="SELECT id FROM shop.notes")
        else:
            pipeline.kill_role("capture")
        pipeline.wait_for(lambda: pipeline.read_capture("shop").writer > writer)
    for code in (price + 100, price + 200):
        shop.depot.execute(f"UPDATE picks SET code = {code}")
        shop.wait_for_prices(price, code)
    pipeline.wait_for(lambda: "wait until the log reaches a held snapshot" in pipeline.log_path.read_text())
    pipeline.wait_for(lambda: shop.execute(_HOLDERS_SQL))
    shop.proxy.set_delay(0)
    shop.wait_for_prices(price + 2, price + 200)


def test_other_source_advances_while_a_looked_up_table_is_locked(shop):
    [(price, _)] = shop.pipeline.query("SELECT * FROM prices")
    with psycopg.connect(shop.url) as migration:
        migration.execute("LOCK TABLE items")
        shop.execute("UPDATE picks SET code = code + 1000")
        [(lsn,)] = shop.execute("SELECT pg_current_wal_flush_lsn() - '0/0'")
        shop.pipeline.wait_for(lambda: shop.pipeline.read_capture("shop").checkpoint.position.offset >= lsn)
        shop.depot.execute("UPDATE picks SET code = 5000")
        shop.wait_for_prices(price, 5000)
    shop.wait_for_prices(price + 1000, 5000)
