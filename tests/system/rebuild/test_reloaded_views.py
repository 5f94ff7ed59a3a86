"""No edit brings back a wrong row that a reload or a repair of the view has corrected."""

import pytest
from msgspec.structs import replace

from crossfeed.testbed.servers import PostgresServer
from tests.system.rebuild.support import Shop, rewrite_builds

pytestmark = [pytest.mark.system, pytest.mark.slow]

# PostgreSQL writes no log for a table that is marked as unlogged.
UNLOGGED_SQL = """
UPDATE pg_class SET relpersistence = 'u' WHERE oid = '{0}'::regclass;
UPDATE {0} SET amount = 21 WHERE id = 2;
UPDATE pg_class SET relpersistence = 'p' WHERE oid = '{0}'::regclass
"""
TABLE_NAMES = ("grouped", "lone", "repaired", "upgraded")


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    """Each table has a wrong row in `wide_NAME`, which a reload or a repair corrects in `narrow_NAME`."""
    directory = tmp_path_factory.mktemp("shop")
    with PostgresServer(directory / "postgres") as server:
        shop = Shop(server.url, directory)
        for name in TABLE_NAMES:
            shop.execute(f"CREATE TABLE {name} (id int PRIMARY KEY, amount int, note text)")
            shop.execute(f"INSERT INTO {name} VALUES (1, 10, 'a'), (2, 20, 'b')")
            shop.views[f"wide_{name}"] = f"SELECT id, amount, note FROM shop.{name}"
            shop.views[f"narrow_{name}"] = f"SELECT id, amount FROM shop.{name}"
        for name in ("grouped", "upgraded"):
            shop.view_settings[f"wide_{name}"] = shop.view_settings[f"narrow_{name}"] = f'group = "{name}"'
        shop.write_config()
        with shop.pipeline:
            shop.wait_until_exact()
            for name in TABLE_NAMES:
                shop.execute(UNLOGGED_SQL.format(name))
            shop.pipeline.run_command("verify", "--view", "narrow_repaired", "--repair")
            shop.pipeline.stop()
            for name in ("grouped", "lone", "upgraded"):
                shop.pipeline.run_command("drop", "--view", f"narrow_{name}", "--yes")
            shop.pipeline.start()
            shop.wait_until_exact(*(f"narrow_{name}" for name in TABLE_NAMES))
            yield shop


def edit_view(shop, name, columns):
    shop.set_views(**shop.views | {f"narrow_{name}": f"SELECT {columns} FROM shop.{name}"})


@pytest.mark.parametrize("name", ["grouped", "lone", "repaired"])
def test_edits_keep_the_corrected_row(shop, name):
    for columns in ("amount, id", "id, amount, note"):
        edit_view(shop, name, columns)
        shop.wait_until_exact(f"narrow_{name}")
    assert shop.pipeline.query(f"SELECT max(amount) FROM wide_{name}") == [(20,)]


def test_new_reader_agrees_with_the_corrected_view(shop):
    shop.view_settings["reader"] = 'group = "grouped"'
    shop.set_views(**shop.views, reader="SELECT max(amount) AS amount FROM narrow_grouped")
    assert shop.pipeline.wait_for(lambda: shop.pipeline.query("TABLE reader")) == [(21,)]


def test_reload_that_release_0_4_has_undone_is_corrected_at_the_first_start(shop):
    def forget_minimums(value):
        shop.pipeline.stop()
        rewrite_builds(shop.pipeline, lambda build: replace(build, min_scan_builds=value, scan_builds={}))
        shop.pipeline.start()

    def read_fresh_amount():
        sql = "SELECT max(amount) FROM narrow_upgraded, crossfeed.views WHERE view_name = 'narrow_upgraded'"
        return shop.pipeline.query(f"{sql} AND status = 'fresh' HAVING count(*) > 0")

    forget_minimums({})
    shop.wait_until_exact("narrow_upgraded")
    edit_view(shop, "upgraded", "amount, id")
    shop.pipeline.wait_for(lambda: read_fresh_amount() == [(20,)])
    forget_minimums(None)
    assert shop.pipeline.wait_for(read_fresh_amount) == [(21,)]


def test_rollup_is_published_together_with_its_reloaded_input(shop):
    sql = "SELECT (SELECT sum(amount) FROM sales), (TABLE total)"
    shop.execute(
        "CREATE TABLE sold (id int PRIMARY KEY, amount int); INSERT INTO sold VALUES (1, 10), (2, 20)"
    )
    views = {"total": "SELECT sum(amount) AS amount FROM sales", "sales": "SELECT id, amount FROM shop.sold"}
    shop.set_views(**shop.views, **views)
    assert shop.pipeline.wait_for(lambda: shop.pipeline.query(sql)) == [(30, 30)]
    shop.execute(UNLOGGED_SQL.format("sold"))
    shop.pipeline.stop()
    shop.pipeline.run_command("drop", "--view", "sales", "--yes")
    shop.pipeline.start()
    fresh_sql = f"{sql} FROM crossfeed.views WHERE view_name = 'total' AND status = 'fresh'"
    assert shop.pipeline.wait_for(lambda: shop.pipeline.query(fresh_sql)) == [(31, 31)]
