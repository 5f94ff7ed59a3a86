"""While one PostgreSQL table is held back, the shard's other views go on, and its own recover afterwards."""

import psycopg
import pytest

from crossfeed.testbed.servers import PostgresServer
from tests.system.rebuild.support import Shop

pytestmark = [pytest.mark.system, pytest.mark.slow]


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    directory = tmp_path_factory.mktemp("shop")
    with PostgresServer(directory / "postgres") as server:
        shop = Shop(server.url, directory)
        for name in ("orders", "rates", "history", "imports"):
            shop.execute(f"CREATE TABLE {name} (id int PRIMARY KEY, amount int)")
            shop.execute(f"INSERT INTO {name} VALUES (1, 1)")
        shop.views = {name: f"SELECT id, amount FROM shop.{name}" for name in ("orders", "rates")}
        shop.write_config()
        with shop.pipeline:
            shop.wait_until_exact()
            yield shop


def assert_orders_go_on(shop):
    shop.execute("UPDATE orders SET amount = amount + 1")
    shop.wait_until_exact("orders")


def test_view_is_stale_during_a_long_migration_of_its_table(shop):
    with psycopg.connect(shop.url) as migration:
        migration.execute("ALTER TABLE rates ALTER amount TYPE int USING amount + 1")
        assert_orders_go_on(shop)
        shop.pipeline.wait_for_status("rates", "stale", "is altering table 'rates'")
    shop.wait_until_exact()


@pytest.mark.parametrize(
    ("name", "statement"),
    [
        ("history", "LOCK history IN SHARE UPDATE EXCLUSIVE MODE"),
        ("imports", "INSERT INTO imports VALUES (2)"),
    ],
)
def test_new_view_loads_after_the_transaction_that_holds_its_table(shop, name, statement):
    with psycopg.connect(shop.url) as holder:
        holder.execute(statement)
        shop.set_views(**shop.views, **{name: f"SELECT id, amount FROM shop.{name}"})
        shop.pipeline.wait_for(lambda: name in shop.pipeline.read_capture("shop").table_errors)
        assert_orders_go_on(shop)
    shop.wait_until_exact()


def test_view_is_repaired_after_its_table_was_unpublished_for_its_identity(shop):
    shop.execute("ALTER TABLE rates REPLICA IDENTITY NOTHING")
    shop.pipeline.wait_for_status("rates", "stale", "replica identity")
    shop.execute("UPDATE rates SET amount = 7")
    assert_orders_go_on(shop)
    shop.execute("ALTER TABLE rates REPLICA IDENTITY DEFAULT")
    shop.wait_until_exact()
