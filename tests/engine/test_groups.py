"""Views that share one dataflow, and join or leave it while it runs, against DuckDB after every version."""

from random import Random

import pyarrow as pa
import pytest

from crossfeed.engine.joins.delta_join import DeltaJoin
from crossfeed.model.changes import Changes
from crossfeed.planner.groups import create_group
from crossfeed.planner.planner import plan_view
from tests.engine.group_cluster import GroupCluster
from tests.engine.operators.test_operators import SEED_COUNT, VIEWS, generate_views
from tests.engine.random_sql import FALLIBLE_CAST, ViewGenerator
from tests.engine.random_tables import RandomTable
from tests.engine.reference import ReferenceDatabase
from tests.planner.catalog import plan_sql

pytestmark = pytest.mark.slow


class RandomGroup:
    def __init__(self, random, kinds, hot_key_row_counts):
        self.random, self._kinds = random, kinds
        self.tables = {name: RandomTable(name, random, 2) for name in ("t0", "t1", "t2")}
        self.references, self._used_sql = {}, []
        plans = dict(self.generate_view() for _ in range(random.randint(1, 3)))
        self.cluster = GroupCluster(
            plans, random.randint(1, 3), random.choice(hot_key_row_counts), random.randint(1, 9)
        )

    def generate_view(self):
        """Some views repeat or wrap an earlier one, so that they share its stages."""
        random, kind = self.random, self.random.choice(self._kinds)
        if kind in ("copy", "layer") and self._used_sql:
            view_sql = dict(random.choice(self._used_sql))
            if kind == "layer":
                view_sql[f"layer{len(view_sql)}"] = (
                    f"SELECT * FROM {list(view_sql)[-1]} UNION ALL FROM {list(view_sql)[-1]}"
                )
        elif kind == "pair":  # Each table has one exchange by `k`, which all of these views share.
            (left, right), join = random.sample(list(self.tables), 2), random.choice(["", "LEFT"])
            sql = f"SELECT a.id, b.id AS other FROM db.{left} a {join} JOIN db.{right} b ON a.k = b.k"
            view_sql = {"result": sql}
        elif kind == "columns":  # These need the same stages with different columns.
            first, second = random.sample(["a.n", "a.name", "b.d", "b.name", "b.n", "c.d", "c.raw"], 2)
            items = f"{first} AS x, " + random.choice([f"{second} AS y", f"count({second}) AS y"])
            joins = "db.t0 a LEFT JOIN db.t1 b ON b.k = a.k JOIN db.t2 c ON c.n = b.n"
            view_sql = {"result": f"SELECT {items} FROM {joins}" + " GROUP BY ALL" * ("count" in items)}
        elif kind == "listed":
            view_sql = {"result": random.choice(list(VIEWS.values()))}
        elif kind == "nested":
            view_sql = generate_views(random)
        else:
            generator = ViewGenerator(list(self.tables), random, 0.2)
            generator.generate_view(random.choice([1, 2, 2, 3, 3, 4]))
            view_sql = generator.view_sql
        self._used_sql.append(view_sql)
        print(name := f"view {len(self._used_sql)}", view_sql)
        reference = ReferenceDatabase()
        self._store_tables(reference)
        for view_name, sql in view_sql.items():
            reference.create_view(view_name, sql.replace(FALLIBLE_CAST, "TRY_CAST"))
        self.references[name] = reference, view_name
        return name, plan_view(view_name, view_sql, lambda _, parts: self.tables[parts[0]].description)

    def add_view(self):
        chunks = {
            (mirror.name, shard): Changes.from_rows(
                pa.Table.from_pylist([*rows.values()], mirror.table.arrow_schema)
            )
            for mirror in self.cluster.add_view(*self.generate_view())
            for shard, rows in enumerate(self.tables[mirror.table.name].shards)
        }
        self.cluster.run_step(chunks)

    def change_tables(self, change_counts):
        logs = {
            name: table.apply_random_changes(self.random.choice(change_counts))
            for name, table in self.tables.items()
        }
        changes = {
            (mirror.name, shard): part.select_columns(mirror.table.arrow_schema.names)
            for mirror in self.cluster.list_mirrors()
            for shard, part in logs[mirror.table.name].items()
        }
        if self.random.random() < 0.2:
            self.cluster.run_step(changes, is_committed=False)
        self.cluster.run_step(changes)

    def assert_filled_views_are_exact(self):
        for name in filter(self.cluster.is_filled, self.cluster.plans):
            reference, view_name = self.references[name]
            self._store_tables(reference)
            reference.assert_view_equals(view_name, self.cluster.select_view(name))

    def _store_tables(self, reference):
        for table in self.tables.values():
            reference.store_table(table.schema, table.read_rows())


@pytest.mark.parametrize(
    ("kinds", "hot_key_row_counts"),
    [
        (["join", "listed", "nested", "copy", "copy", "layer"], [1, 2, 10**9]),
        (["pair"], [1, 2]),
        (["columns"], [2, 10**9]),
    ],
    ids=["any", "hot_keys", "columns"],
)
@pytest.mark.parametrize("seed", range(10 * SEED_COUNT))
def test_views_are_exact_while_others_join_and_leave(seed, kinds, hot_key_row_counts):
    random = Random(seed)
    group = RandomGroup(random, kinds, hot_key_row_counts)
    cluster = group.cluster
    for step in range(100):
        group.change_tables([15, 30] if step < 2 else [0, 2, 6, 15])
        group.assert_filled_views_are_exact()
        if step >= 10 and not cluster.watermarks:
            return
        if step < 10 and random.random() < 0.4:
            group.add_view()
        elif random.random() < 0.1 and len(cluster.plans) > 1:
            cluster.drop_view(random.choice(list(cluster.plans)))
        elif random.random() < 0.2:
            cluster.restart_workers(random.randint(1, 4))
        cluster.slice_row_count += step >= 10
    pytest.fail(f"the fills did not end: {cluster.watermarks}")


def test_group_has_one_mirror_of_a_table_and_one_copy_of_an_equal_stage():
    sql = "SELECT o.{}, s.city FROM erp.orders o LEFT JOIN tms.shipments s USING (order_id)"
    first, second = create_group([plan_sql(sql.format(name)) for name in ("amount", "customer_id")])
    assert first.mirrors == second.mirrors
    assert first.stages[:-1] == second.stages[:-1] != () and first.view.name != second.view.name


def test_views_with_other_columns_share_a_stage_and_one_search_for_tuples(monkeypatch):
    def record_search(join, right, search):
        searches.append(search.is_added)
        return compute_changed(join, right, search)

    sql = "SELECT o.{}, s.{} FROM erp.orders o LEFT JOIN tms.shipments s USING (order_id)"
    plans = {column: plan_sql(sql.format("amount", column)) for column in ("city", "carrier_id")}
    cluster, searches, compute_changed = GroupCluster(plans, 1), [], DeltaJoin._compute_changed
    cluster.add_view("status", plan_sql(sql.format("amount", "city")))
    assert len({plan.stages[:-1] for plan in cluster.plans.values()}) == 1
    cluster.drop_view("status")
    monkeypatch.setattr(DeltaJoin, "_compute_changed", record_search)
    cluster.run_step(build_changes(cluster, "orders", order_id=1, amount=5))
    assert sorted(searches) == [False, True]


def test_view_whose_columns_did_not_change_writes_nothing():
    def list_written_names(**values):
        before = dict(cluster.stored)
        cluster.run_step(build_changes(cluster, "orders", order_id=1, **values))
        return [
            name
            for name, plan in cluster.plans.items()
            if cluster.stored[plan.view.name] is not before[plan.view.name]
        ]

    views = {
        "amounts": "SELECT order_id, amount FROM erp.orders WHERE amount > 0",
        "statuses": "SELECT order_id, upper(status) AS status FROM erp.orders WHERE lower(status) <> ''",
        "total": "SELECT sum(amount) AS total FROM erp.orders",
    }
    cluster = GroupCluster({name: plan_sql(sql) for name, sql in views.items()}, 2)
    assert list_written_names(amount=5, status="new") == ["amounts", "statuses", "total"]
    assert list_written_names(amount=5, status="paid") == ["statuses"]
    assert list_written_names(amount=6, status="paid") == ["amounts", "total"]


def build_changes(cluster, table_name, **values):
    [mirror] = (item for item in cluster.list_mirrors() if item.table.name == table_name)
    return {(mirror.name, 0): Changes.from_rows(pa.Table.from_pylist([values], mirror.table.arrow_schema))}
