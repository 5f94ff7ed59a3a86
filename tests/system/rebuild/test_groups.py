"""Layered views in one group: common positions, edits in place, and faults that stop only their own views."""

import random
from collections import Counter, defaultdict
from contextlib import contextmanager

import pytest

from crossfeed.testbed.servers import PostgresServer
from tests.background import run_repeatedly
from tests.system.rebuild.support import Shop, drop_slot

pytestmark = [pytest.mark.system, pytest.mark.slow]

VIEWS = {
    "valid_orders": "SELECT id, customer_id, amount FROM shop.orders WHERE amount > 0",
    "facts": "SELECT o.id, o.amount, c.region FROM valid_orders o "
    "LEFT JOIN shop.customers c ON c.id = o.customer_id",
    "by_region": "SELECT region, sum(amount) AS total FROM facts GROUP BY region",
    "total": "SELECT sum(total) AS total FROM by_region",
    "codes": "SELECT id, code::int AS number FROM shop.orders",
    "regions": "SELECT region, count(*) AS customer_count FROM shop.customers GROUP BY region",
}
HIDDEN_NAME = "valid_orders"


class LayeredShop(Shop):
    def list_served_names(self):
        return [name for name in self.views if name != HIDDEN_NAME]

    def wait_until_exact(self, *view_names):
        for name in view_names or self.list_served_names():
            earlier = list(self.views.items())[: list(self.views).index(name) + 1]
            tables = ", ".join(f"{key} AS ({sql.replace('shop.', 'public.')})" for key, sql in earlier)
            expected = Counter(self.execute(f"WITH {tables} SELECT * FROM {name}"))
            self.pipeline.wait_for(lambda name=name, expected=expected: self.read_rows(name) == expected)
            self.pipeline.wait_for_status(name, "fresh")

    def list_mirrors(self):
        return [
            (item.plan.mirrors[0].table.name, item.build)
            for item in self.pipeline.read_views().catalog.shared_mirrors
        ]

    def update_orders(self):
        self.execute(
            f"UPDATE orders SET amount = amount + 1, customer_id = {random.randrange(60)} "
            f"WHERE id % 97 = {random.randrange(97)}"
        )

    def check_positions(self):
        """Return the number of views that are not stale, all of which must have one position."""
        sql = "SELECT count(DISTINCT position), count(*) FROM crossfeed.positions WHERE status <> 'stale'"
        [(position_count, view_count)] = self.pipeline.query(sql) or [(0, 0)]
        assert position_count <= 1
        return view_count

    @contextmanager
    def run_load(self):
        def update_and_check():
            self.update_orders()
            self.check_positions()

        with run_repeatedly(update_and_check, 0.03):
            yield


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    directory = tmp_path_factory.mktemp("shop")
    with PostgresServer(directory / "postgres") as server:
        shop = LayeredShop(server.url, directory)
        shop.execute(
            """CREATE TABLE orders (id int PRIMARY KEY, customer_id int, amount int, code text, note text);
            CREATE TABLE customers (id int PRIMARY KEY, region text);
            CREATE TABLE returns (id int PRIMARY KEY, order_id int);
            INSERT INTO orders SELECT i, i % 60, i % 9, i, 'note ' || i % 5 FROM generate_series(1, 3000) i;
            INSERT INTO customers SELECT i, 'region ' || i % 4 FROM generate_series(1, 50) i;
            INSERT INTO returns SELECT i, i * 7 FROM generate_series(1, 200) i"""
        )
        shop.views = dict(VIEWS)
        shop.view_settings = defaultdict(lambda: 'group = "sales"', {HIDDEN_NAME: "served = false"})
        shop.write_config()
        with shop.pipeline:
            shop.wait_until_exact()
            yield shop


def test_views_share_one_mirror_of_each_table(shop):
    assert sorted(name for name, _ in shop.list_mirrors()) == ["customers", "orders"]
    rows = shop.pipeline.query("SELECT view_name, group_name FROM crossfeed.views")
    assert dict(rows) == dict.fromkeys(shop.list_served_names(), "sales")
    shop.pipeline.run_command("verify")


def test_one_statement_reads_a_view_and_its_rollups_at_one_position(shop):
    sql = "SELECT (SELECT sum(amount) FROM facts), (SELECT sum(total) FROM by_region), total FROM total"
    totals = set()

    def read_totals():
        [row] = shop.pipeline.query(sql)
        assert len(set(row)) == 1
        totals.add(row)
        return len(totals) >= 15

    with shop.run_load():
        shop.pipeline.wait_for(read_totals)
    shop.wait_until_exact()


def test_error_freezes_only_its_own_view(shop):
    rows = shop.read_rows("codes")
    shop.execute("UPDATE orders SET code = 'none' WHERE id = 5; DELETE FROM orders WHERE id = 6")
    shop.pipeline.wait_for_status("codes", "stale", "waits for a correction")
    shop.update_orders()
    shop.wait_until_exact("facts", "total")
    shop.pipeline.get_role_processes()["gateway"][0].kill()
    shop.pipeline.wait_for(lambda: shop.read_rows("codes") == rows)
    shop.execute("UPDATE orders SET code = '5' WHERE id = 5")
    shop.wait_until_exact()


def test_repair_of_one_table_freezes_only_its_readers(shop):
    shop.execute("ALTER TABLE customers REPLICA IDENTITY NOTHING")
    shop.pipeline.wait_for_status("regions", "stale", "replica identity")
    shop.pipeline.wait_for_status("total", "stale", "replica identity")
    shop.execute("UPDATE customers SET region = 'moved' WHERE id < 9; DELETE FROM orders WHERE id = 7")
    shop.wait_until_exact("codes")
    with shop.run_load():
        shop.execute("ALTER TABLE customers REPLICA IDENTITY DEFAULT")
        shop.pipeline.wait_for_status("total", "fresh")
    shop.wait_until_exact()


def test_views_are_added_edited_and_dropped_without_rebuilding_the_others(shop):
    builds, mirrors = shop.pipeline.list_builds("total"), shop.list_mirrors()
    with shop.run_load():
        shop.set_views(**VIEWS, largest="SELECT region, max(amount) AS amount FROM facts GROUP BY region")
        shop.pipeline.wait_for_status("largest", "fresh")
        assert shop.list_mirrors() == mirrors
        shop.set_views(
            **VIEWS,
            largest="SELECT id, amount FROM facts WHERE amount > 7",
            notes="SELECT o.note, count(r.id) AS n FROM shop.orders o "
            "LEFT JOIN shop.returns r ON r.order_id = o.id GROUP BY 1",
        )
        shop.pipeline.wait_for_status("notes", "fresh")
    shop.wait_until_exact()
    shop.set_views(**VIEWS)
    shop.pipeline.wait_for(lambda: shop.list_mirrors() == mirrors)
    shop.update_orders()
    shop.wait_until_exact()
    assert shop.pipeline.list_builds("total") == builds


def test_view_moves_out_of_its_group_and_back(shop):
    sql = "SELECT group_name, version FROM crossfeed.views WHERE view_name = 'by_region'"
    for settings, group_name in (("", "by_region"), ('group = "sales"', "sales")):
        [(_, version)] = shop.pipeline.query(sql)
        with run_repeatedly(shop.update_orders, 0.03):
            shop.view_settings["by_region"] = settings
            shop.set_views(**VIEWS)
            shop.pipeline.wait_for(lambda name=group_name: (shop.pipeline.query(sql) or [[""]])[0][0] == name)
        shop.wait_until_exact()
        assert shop.pipeline.query(sql)[0][1] > version


def test_group_recovers_from_a_lost_log_and_lost_processes(shop):
    drop_slot(shop.url)
    shop.execute("DELETE FROM orders WHERE id % 11 = 0; UPDATE customers SET region = 'late' WHERE id = 20")
    shop.wait_until_exact()
    with shop.run_load():
        shop.set_views(**VIEWS, small="SELECT id FROM facts WHERE amount < 3")
        for role in ("worker", "coordinator"):
            shop.pipeline.get_role_processes()[role][0].kill()
        shop.pipeline.wait_for_status("small", "fresh")
    shop.wait_until_exact()


def test_dropped_column_stops_only_the_view_that_reads_it(shop):
    builds = shop.pipeline.list_builds("total")
    shop.execute("ALTER TABLE orders DROP COLUMN code")
    shop.execute("DELETE FROM orders WHERE id = 12")
    shop.pipeline.wait_for_status("codes", "stale", "cannot be rebuilt")
    shop.update_orders()
    expected = shop.execute("SELECT sum(amount) FROM orders WHERE amount > 0")
    shop.pipeline.wait_for(lambda: shop.pipeline.query("SELECT * FROM total") == expected)
    shop.execute("ALTER TABLE orders ADD COLUMN code bigint DEFAULT 1")
    shop.wait_until_exact()
    drop_slot(shop.url)  # One comparison then repairs two mirrors, in which `code` has different types.
    shop.update_orders()
    shop.wait_until_exact()
    shop.pipeline.run_command("verify", "--view", "total")
    assert shop.pipeline.list_builds("total") == builds


def test_forced_repair_rebuilds_the_group(shop):
    [group] = shop.pipeline.read_views().groups
    shop.pipeline.run_command("verify", "--repair", "--force", "--view", "total")
    shop.pipeline.wait_for(lambda: group not in shop.pipeline.read_views().groups)
    shop.update_orders()
    shop.wait_until_exact()
