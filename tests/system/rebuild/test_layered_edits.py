"""In one transaction, the views of a group that are not `stale` agree with the views that they read."""

from random import Random

import psycopg
import pytest
from msgspec.structs import replace

from crossfeed.testbed.servers import PostgresServer
from tests.background import run_repeatedly
from tests.system.rebuild.support import Shop, rewrite_builds

pytestmark = [pytest.mark.system, pytest.mark.slow]

# A view's guard fails for the revision that the table names, so an error can block only its new build.
GUARD_SQL = "CAST(CASE WHEN {}_error = revision THEN 'bad' ELSE text END AS int) AS guard"
ERROR_NAMES = ("base", "middle", "regions", "remote")
ERROR_COLUMNS = ", ".join(f"{name}_error" for name in ERROR_NAMES)
SCHEMA_SQL = f"""
CREATE TABLE orders (id int PRIMARY KEY, amount bigint, text text, {ERROR_COLUMNS.replace(",", " int,")} int);
INSERT INTO orders SELECT i, i, '1' FROM generate_series(1, 100) i;
CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers SELECT generate_series(1, 250000)
"""
SUM_SQL = {
    "base": "SELECT sum(amount), 1 FROM base",
    "middle": "SELECT sum(amount), max(factor) FROM middle",
    "total": "SELECT amount, 1 FROM total",
    "regions": "SELECT sum(amount), 1 FROM regions",
}
INPUT_NAMES = {"middle": "base", "total": "middle", "regions": "base"}


def build_views(revision, factor):
    """`regions` is the slowest to build, and `remote` has a group of its own."""
    guards = {name: GUARD_SQL.format(name) for name in ERROR_NAMES}
    revised_orders = f"(SELECT *, {revision} AS revision FROM shop.orders)"
    return {
        "base": f"SELECT id, amount * revision AS amount, revision, text, {ERROR_COLUMNS}, {guards['base']} "
        f"FROM {revised_orders}",
        "middle": f"SELECT id, amount * {factor} AS amount, {factor} AS factor, {guards['middle']} FROM base",
        "total": "SELECT sum(amount) AS amount FROM middle",
        "regions": "SELECT c.id % 5 AS region, sum(amount) AS amount, max(guard) AS guard "
        f"FROM shop.customers c LEFT JOIN (SELECT id, amount, {guards['regions']} FROM base) b USING (id) "
        "GROUP BY 1",
        "remote": f"SELECT id, revision, {guards['remote']} FROM base",
    }


class LayeredShop(Shop):
    revision = factor = 1

    def edit_views(self, blocked_names=(), factor=None):
        """Give `base` a new definition, whose builds fail for the views in `blocked_names`."""
        self.revision, self.factor = self.revision + 1, factor or self.factor
        self.set_errors(blocked_names)
        self.set_views(**build_views(self.revision, self.factor))

    def set_errors(self, names):
        values = (f"{name}_error = {self.revision if name in names else 'NULL'}" for name in ERROR_NAMES)
        self.execute(f"UPDATE orders SET {', '.join(values)} WHERE id = 1")

    def wait_for_revision(self):
        def is_current():
            sql = "SELECT b.revision, r.revision, factor FROM base b, remote r, middle LIMIT 1"
            catalog = self.pipeline.read_views().catalog
            is_served = self.pipeline.query(sql) == [(self.revision, self.revision, self.factor)]
            return is_served and len(catalog.definitions) == len(self.views)

        self.pipeline.wait_for(is_current)
        for name in self.views:
            self.pipeline.wait_for_status(name, "fresh")

    def check_agreement(self):
        """Return the messages of the stale views, by name, or None if some view cannot be read."""
        try:
            with self.pipeline.connect() as connection, connection.transaction():
                sql = "SELECT view_name, status = 'stale', message, group_name FROM crossfeed.views"
                views = {name: values for name, *values in connection.execute(sql)}
                sums = {name: connection.execute(sql).fetchone() for name, sql in SUM_SQL.items()}
        except psycopg.OperationalError:
            return None
        for name, input_name in INPUT_NAMES.items():
            (is_stale, _, group), (is_input_stale, _, input_group) = views[name], views[input_name]
            if group == input_group and not (is_stale or is_input_stale):
                assert sums[name][0] == sums[input_name][0] * sums[name][1], (name, sums, views)
        return {name: message for name, (is_stale, message, _) in views.items() if is_stale}


@pytest.fixture(scope="module")
def running_shop(tmp_path_factory):
    directory = tmp_path_factory.mktemp("shop")
    with PostgresServer(directory / "postgres") as server:
        shop = LayeredShop(server.url, directory)
        shop.execute(SCHEMA_SQL)
        shop.views, shop.view_settings["remote"] = build_views(1, 1), 'group = "other"'
        shop.write_config()
        with shop.pipeline:
            yield shop


@pytest.fixture
def shop(running_shop):
    running_shop.set_errors(())
    running_shop.wait_for_revision()
    return running_shop


def test_edited_view_and_its_readers_are_swapped_in_one_commit(shop):
    def has_new_build():
        assert "another definition" not in str(shop.check_agreement())
        views = shop.pipeline.read_views()
        builds = [item for item in views.catalog.definitions if item.build >= first and item.name != "remote"]
        is_published = {views.is_published(item.build) for item in builds}
        assert len(is_published) <= 1
        return True in is_published

    first = shop.pipeline.read_views().catalog.next_build
    shop.edit_views()
    shop.pipeline.wait_for(has_new_build)


def test_reader_whose_new_build_fails_is_stale_with_the_cause_until_the_correction(shop):
    shop.edit_views(["middle", "remote"])
    for name in ("middle", "total", "remote"):
        shop.pipeline.wait_for_status(name, "stale", "another definition of view 'base'")
        shop.pipeline.wait_for_status(name, "stale", "bad")
    shop.pipeline.wait_for(lambda: (shop.check_agreement() or {}).keys() == {"middle", "total", "remote"})
    shop.set_errors(())
    shop.wait_for_revision()


def test_old_builds_go_on_together_while_the_edit_itself_fails(shop):
    def has_blocked_edit():
        views = shop.pipeline.read_views()
        return any(item.name == "base" and item.describe_settled_error() for item in views.records.values())

    shop.edit_views(["base"])
    shop.pipeline.wait_for(has_blocked_edit)
    shop.pipeline.wait_for(
        lambda: shop.pipeline.query("SELECT max(revision) FROM remote") == [(shop.revision,)]
    )
    shop.execute("UPDATE orders SET amount = amount + 1")
    shop.pipeline.query("SELECT crossfeed.wait_for('shop')")
    [(amount,)] = shop.execute("SELECT sum(amount) FROM orders")
    assert shop.pipeline.query("TABLE total") == [(amount * (shop.revision - 1) * shop.factor,)]
    assert shop.check_agreement() == {}


@pytest.mark.parametrize("seed", range(2))
def test_views_agree_under_random_edits_and_errors(shop, seed):
    def change_and_check():
        shop.execute("UPDATE orders SET amount = amount + 1 WHERE id = 2")
        try:
            results.append(shop.check_agreement())
        except AssertionError as error:  # The edits are paced by `results`, so this thread must go on.
            results.append(error)

    random, results = Random(seed), []
    with run_repeatedly(change_and_check, 0.05):
        for _ in range(8):
            names = random.sample(ERROR_NAMES, random.choice([0, 1, 1, 2]))
            if (kind := random.random()) < 0.2:
                shop.set_errors(names)
            else:
                shop.revision -= 2 * (kind < 0.35 and shop.revision > 1)  # Restores the previous definition.
                shop.edit_views(names, random.randint(1, 2))
            result_count = len(results) + random.choice([1, 10, 30])
            shop.pipeline.wait_for(lambda count=result_count: len(results) >= count)
        shop.set_errors(())
        shop.wait_for_revision()
    assert [result for result in results if isinstance(result, AssertionError)] == []
    assert sum(result is not None for result in results) > len(results) / 2


def test_reader_that_release_0_4_left_behind_is_stale_from_the_first_start(shop):
    def forget_inputs(value):
        shop.pipeline.stop()
        rewrite_builds(shop.pipeline, lambda build: replace(build, input_digests=value))
        shop.pipeline.start()

    forget_inputs({})
    shop.wait_for_revision()
    shop.edit_views(["regions"])
    shop.pipeline.wait_for(lambda: len(shop.pipeline.read_views().catalog.definitions) == len(shop.views) + 1)
    shop.pipeline.wait_for(
        lambda: shop.pipeline.query("SELECT max(revision) FROM base") == [(shop.revision,)]
    )
    forget_inputs(None)
    assert "regions" in shop.pipeline.wait_for(shop.check_agreement)
    shop.pipeline.wait_for_status("regions", "stale", "bad")
    shop.set_errors(())
    shop.wait_for_revision()


def test_input_of_a_new_rollup_shows_their_group_only_while_it_is_a_member(shop):
    def list_groups():
        views = shop.pipeline.read_views()
        served = {item.name: item for item in views.catalog.definitions if views.is_published(item.build)}
        return "rollup" in served and [served[name].group for name in ("lone", "rollup")]

    shop.execute("CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1)")
    shop.set_views(**shop.views, lone="SELECT id FROM shop.items")
    shop.wait_until_exact("lone")
    shop.set_views(**shop.views, rollup="SELECT count(*) AS total FROM lone")
    assert len(set(shop.pipeline.wait_for(list_groups))) == 1

    sql = "SELECT group_name FROM crossfeed.views WHERE view_name IN ('lone', 'rollup') ORDER BY view_name"
    shop.view_settings["lone"] = "align = true"
    shop.set_views(**shop.views)
    shop.pipeline.wait_for(lambda: shop.pipeline.query(sql) == [("lone (alone)",), ("lone",)])
