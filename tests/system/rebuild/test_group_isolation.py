"""What one view of a group does to the others when it fails, joins or leaves. The tests run in order."""

from collections import defaultdict

import pytest

from crossfeed.testbed.servers import PostgresServer
from tests.system.rebuild.test_groups import LayeredShop

pytestmark = [pytest.mark.system, pytest.mark.slow]

VIEWS = {
    "amounts": "SELECT id, amount FROM shop.orders",
    "total": "SELECT sum(amount) AS total FROM shop.orders",
    "balance": "SELECT sum(balance) AS balance FROM shop.orders",
}


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    directory = tmp_path_factory.mktemp("shop")
    with PostgresServer(directory / "postgres") as server:
        shop = LayeredShop(server.url, directory)
        shop.execute(
            """CREATE TABLE orders (id int PRIMARY KEY, customer_id int, amount int, balance numeric(38, 0));
            INSERT INTO orders SELECT i, i % 60, i % 9, i FROM generate_series(1, 300) i"""
        )
        shop.views = dict(VIEWS)
        shop.view_settings = defaultdict(lambda: 'group = "sales"')
        shop.write_config()
        with shop.pipeline:
            shop.wait_until_exact()
            yield shop


def wait_until_grouped(shop):
    sql = "SELECT view_name, group_name FROM crossfeed.views"
    shop.pipeline.wait_for(lambda: dict(shop.pipeline.query(sql) or ()) == dict.fromkeys(shop.views, "sales"))
    shop.update_orders()
    shop.wait_until_exact()


def test_dropped_view_is_never_fresh_behind_its_group(shop):
    with shop.run_load():
        for _ in range(3):
            shop.set_views(**VIEWS, ids="SELECT id FROM shop.orders")
            shop.pipeline.wait_for_status("ids", "fresh")
            shop.set_views(**VIEWS)
            shop.pipeline.wait_for(lambda: shop.read_rows("ids") is None)
    shop.wait_until_exact()


def test_failed_operator_stops_only_its_own_view(shop):
    builds, rows = shop.pipeline.list_builds("total"), shop.read_rows("balance")
    shop.execute("UPDATE orders SET balance = 9e37, amount = 100 WHERE id < 4")
    shop.wait_until_exact("amounts", "total")
    shop.pipeline.wait_for_status("balance", "stale", "38 digits")
    for role in ("coordinator", "gateway"):
        shop.pipeline.get_role_processes()[role][0].kill()
    shop.update_orders()
    shop.wait_until_exact("amounts", "total")
    shop.pipeline.wait_for(lambda: shop.read_rows("balance") == rows)
    shop.execute("UPDATE orders SET balance = 5 WHERE id < 4")
    wait_until_grouped(shop)
    assert shop.pipeline.list_builds("total") == builds


def test_new_view_that_fails_during_its_fill_stops_no_other(shop):
    shop.execute("UPDATE orders SET balance = 4e37 WHERE id = 1")
    shop.wait_until_exact()
    triple = " UNION ALL ".join(["SELECT balance FROM shop.orders"] * 3)
    shop.set_views(**VIEWS, tripled=f"SELECT sum(balance) AS balance FROM ({triple}) t")
    sql = "SELECT 1 FROM crossfeed.views WHERE view_name = 'tripled' AND strpos(message, '38 digits') > 0"
    shop.pipeline.wait_for(lambda: shop.pipeline.query(sql))
    shop.update_orders()
    shop.wait_until_exact(*VIEWS)
    shop.execute("UPDATE orders SET balance = 5 WHERE id = 1")
    wait_until_grouped(shop)


def test_view_that_constant_rows_drive_is_computed_while_the_sources_are_idle(shop):
    sql = "SELECT s.id, o.amount FROM generate_series(1, {}) s(id) LEFT JOIN shop.orders o ON o.id = s.id"
    shop.set_views(**VIEWS, first_five=sql.format(5))
    shop.wait_until_exact()
    shop.set_views(**shop.views, first_nine=sql.format(9))
    shop.wait_until_exact()


def test_loading_mirror_loses_a_column_that_only_a_dropped_view_has_read(shop):
    shop.execute(
        """CREATE TABLE returns (id int PRIMARY KEY, quantity int, note text);
        INSERT INTO returns SELECT i, i % 4, 'note' FROM generate_series(1, 100) i"""
    )
    views = VIEWS | {"quantities": "SELECT id, quantity FROM shop.returns"}
    with shop.pipeline.pause_role("worker"):
        shop.set_views(**views, notes="SELECT id, note FROM shop.returns")
        shop.pipeline.wait_for(lambda: shop.pipeline.list_builds("notes"))
        shop.set_views(**views)
        shop.pipeline.wait_for(lambda: not shop.pipeline.list_builds("notes"))
        shop.execute("ALTER TABLE returns DROP COLUMN note; DELETE FROM returns WHERE id = 1")
        shop.pipeline.wait_for(lambda: "has no column 'note'" in shop.pipeline.log_path.read_text())
    shop.wait_until_exact()


def test_view_lists_only_the_error_cells_of_its_own_columns(shop):
    shop.set_views(**VIEWS)
    shop.execute("UPDATE orders SET balance = 'NaN' WHERE id = 9")
    sql = "SELECT DISTINCT view_name, column_name FROM crossfeed.errors"
    shop.pipeline.wait_for(lambda: shop.pipeline.query(sql))
    shop.update_orders()
    shop.wait_until_exact("amounts", "total")
    assert shop.pipeline.query(sql) == [("balance", "balance")]
    shop.execute("UPDATE orders SET balance = 9 WHERE id = 9")
    shop.wait_until_exact()


def test_change_that_a_mirror_cannot_apply_stops_only_its_readers(shop):
    shop.execute("CREATE TABLE events (id int); ALTER TABLE events REPLICA IDENTITY FULL")
    shop.set_views(**VIEWS, event_count="SELECT count(*) AS n FROM shop.events")
    shop.wait_until_exact()
    mirrors = [build for name, build in shop.list_mirrors() if name == "orders"]
    persistence_sql = "UPDATE pg_class SET relpersistence = '{}' WHERE oid = 'events'::regclass"
    shop.execute(
        f"{persistence_sql.format('u')}; INSERT INTO events VALUES (1), (2); {persistence_sql.format('p')}"
    )
    shop.execute("DELETE FROM events WHERE id = 1; UPDATE orders SET amount = 77 WHERE id = 1")
    shop.wait_until_exact()
    wait_until_grouped(shop)
    records = shop.pipeline.read_views().mirror_records
    assert mirrors and not any(records[build].repair_counts for build in mirrors)


def test_views_that_read_each_other_share_a_group_by_default(shop):
    def read_groups():
        return dict(shop.pipeline.query("SELECT view_name, group_name FROM crossfeed.views") or ())

    shop.view_settings |= dict.fromkeys(["balances", "balance_sum"], "")
    shop.set_views(**VIEWS, balances="SELECT id, balance FROM shop.orders")
    shop.wait_until_exact()
    shop.set_views(**shop.views, balance_sum="SELECT sum(balance) AS balance FROM balances")
    shop.wait_until_exact()
    shop.execute("UPDATE orders SET balance = 9e37 WHERE id < 4")
    shop.pipeline.wait_for_status("balance_sum", "stale", "38 digits")
    shop.wait_until_exact("balances")
    shop.execute("UPDATE orders SET balance = 5 WHERE id < 4")
    expected = dict.fromkeys(VIEWS, "sales") | dict.fromkeys(["balances", "balance_sum"], "balances")
    shop.pipeline.wait_for(lambda: read_groups() == expected)
    shop.wait_until_exact()
