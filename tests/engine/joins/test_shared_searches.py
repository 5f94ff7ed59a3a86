"""Layered views filter their driving table before the joins, and find the tuples of a fan-out once."""

from collections import Counter
from random import Random

import pytest

from crossfeed.engine.joins.delta_join import DeltaJoin
from crossfeed.engine.operators import join
from crossfeed.model.changes import Changes
from crossfeed.planner.planner import plan_view
from tests.engine.group_cluster import GroupCluster
from tests.engine.literal_tables import LiteralTables, count_view_rows
from tests.engine.operators.test_operators import SEED_COUNT
from tests.engine.random_tables import RandomTable
from tests.planner.catalog import plan_sql

_FILTERS = ["n > 0", "raw::INTEGER = 1", "name <> 'a' AND raw::INTEGER = 0", "n = 1 OR k IS NULL"]
_UPPER_FILTERS = ["true", "true", "t.n < 2", "t.raw::INTEGER < 1 AND p.n > 0"]


def generate_chain(random):
    views = {"v0": f"SELECT id, k, n FROM db.t0 WHERE {random.choice(_FILTERS)}"}
    for depth in (1, 2):
        kind, key = random.choice(["JOIN", "LEFT JOIN"]), random.choice(["id", "k"])
        views[f"v{depth}"] = (
            f"SELECT p.id, {random.choice('pt')}.k, p.n + t.n AS n FROM v{depth - 1} p "
            f"{kind} db.t{depth} t ON t.{key} = p.{key} WHERE {random.choice(_UPPER_FILTERS)}"
        )
    return views | {"v3": "SELECT k, sum(n) AS total, count(*) AS n FROM v2 GROUP BY k"}


def read_result(cluster, name):
    view = cluster.select_view(name)
    return view.errors.blocking.count or Counter(map(str, view.read_view().to_pylist()))


@pytest.mark.parametrize("seed", range(5 * SEED_COUNT))
def test_rows_and_errors_do_not_depend_on_when_the_filter_is_evaluated(seed, monkeypatch):
    """The second cluster switches, so it also deletes the rows and the errors that the other way stored."""
    random = Random(f"driver filter {seed}")
    tables, views = {f"t{i}": RandomTable(f"t{i}", random, 2) for i in range(3)}, generate_chain(random)
    plans = {name: plan_view(name, views, lambda _, parts: tables[parts[0]].description) for name in views}
    monkeypatch.setattr(join, "USES_DRIVER_FILTERS", False)
    plain, switching = GroupCluster(plans, 1), GroupCluster(plans, 1, random.choice([2, 10**9]))
    for step in range(9):
        if step % 3 == 0:
            monkeypatch.setattr(join, "USES_DRIVER_FILTERS", step != 3)
            switching.restart_workers(random.randint(1, 2))
            switching.memory_limit = random.choice([3000, 1 << 28])
        logs = {name: table.apply_random_changes(random.choice([0, 3, 20])) for name, table in tables.items()}
        changes = {
            (mirror.name, shard): part.select_columns(mirror.table.arrow_schema.names)
            for mirror in plain.list_mirrors()
            for shard, part in logs[mirror.table.name].items()
        }
        plain.run_step(changes)
        switching.run_step(changes)
        for name in views:
            assert read_result(switching, name) == read_result(plain, name), views


def load_group(views):
    columns = "id BIGINT; k BIGINT; v BIGINT"
    tables = LiteralTables(
        a=(columns, 1000, "SELECT range, range % 2, range FROM range(200)"),
        b=(columns, 1000, "SELECT range, range, range FROM range(200)"),
        c=(columns, 9, "SELECT range, range, range FROM range(2)"),
    )
    cluster = GroupCluster({name: plan_sql(sql, tables.descriptions) for name, sql in views.items()}, 1)
    upsert_tables(tables, cluster, "abc")
    return tables, cluster


def upsert_tables(tables, cluster, names):
    mirrors = (mirror for mirror in cluster.list_mirrors() if mirror.table.name in names)
    cluster.run_step({(mirror.name, 0): Changes.from_rows(tables.read_rows(mirror)) for mirror in mirrors})


def count_joined_tuples(views, changed_name, monkeypatch, memory_limit=1 << 28):
    """Update a table, check `views`, and return how many tuples have probed a right input."""

    def record_tuples(self, tuples, *arguments):
        counts.append(len(tuples[0]))
        return join_next(self, tuples, *arguments)

    (tables, cluster), counts, join_next = load_group(views), [], DeltaJoin._join_next
    cluster.memory_limit = memory_limit
    tables.database.execute(f"UPDATE db.{changed_name} SET v = v + 10")
    monkeypatch.setattr(DeltaJoin, "_join_next", record_tuples)
    upsert_tables(tables, cluster, changed_name)
    for name, sql in views.items():
        assert count_view_rows(cluster.select_view(name)) == tables.compute_expected_rows(sql)
    return sum(counts)


@pytest.mark.parametrize(("second_remainder", "expected_count"), [(0, 2 * 20), (1, 2 * 200)])
def test_only_a_common_filter_precedes_a_shared_join(second_remainder, expected_count, monkeypatch):
    sql = "SELECT id, a.v {} b.v AS v FROM db.a JOIN db.b USING (id) WHERE a.v % 10 = {}"
    views = {"sums": sql.format("+", 0), "products": sql.format("*", second_remainder)}
    assert count_joined_tuples(views, "a", monkeypatch) == expected_count


def test_views_share_the_left_tuples_of_a_fan_out_of_several_batches(monkeypatch):
    sql = """SELECT c.v, sum(a.v {} b.v) AS total
        FROM db.a JOIN db.b USING (id) LEFT JOIN db.c ON c.id = a.k GROUP BY c.v"""
    views = {"sums": sql.format("+"), "products": sql.format("*")}
    assert count_joined_tuples(views, "c", monkeypatch, memory_limit=30_000) == 200
