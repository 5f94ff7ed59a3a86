"""Mirrors of tables without a key are multisets."""

from random import Random

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from crossfeed.model.changes import Changes, Operation
from crossfeed.model.errors import DataError
from tests.engine.local_cluster import LocalCluster
from tests.engine.random_tables import HIDDEN_KEY, RandomTable
from tests.engine.random_view import RandomView
from tests.engine.restartable_cluster import RestartableCluster
from tests.planner.catalog import build_table, plan_sql

pytestmark = pytest.mark.slow


class KeylessTable(RandomTable):
    """`shards[i]` maps an arbitrary object to each row."""

    def __init__(self, name, random, extra_value_count):
        super().__init__(name, random, extra_value_count)
        columns = tuple(column for column in self.schema.columns if column.name != HIDDEN_KEY)
        self.schema = replace(self.schema, columns=columns, primary_key=())
        self.description = replace(self.description, schema=self.schema)

    def _apply_random_change(self, shard_index, logs):
        shard, action = self.shards[shard_index], self._random.choice(["insert", "insert", "copy", "delete"])
        handle = self._random.choice(list(shard)) if shard and action != "insert" else None
        if handle and action == "delete":
            operation, row = Operation.DELETE, shard.pop(handle)
        else:
            operation, row = Operation.UPSERT, shard[handle] if handle else self._create_row()
            shard[object()] = row
        logs[shard_index].append((operation, row, (), row))


def create_table(name, *arguments):
    return (RandomTable if name == "t2" else KeylessTable)(name, *arguments)


@pytest.mark.parametrize("seed", range(30))
def test_view_equals_query_from_scratch(seed):
    view = RandomView(Random(seed), table_class=create_table)
    cluster = view.create_cluster(view.plan)
    for step in range(5):
        cluster.apply(view.change_tables(is_first_step=step == 0))
        view.assert_exact(cluster)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*) AS row_count FROM db.t0",
        "SELECT k, sum(n) AS total, max(name) AS last_name FROM db.t0 GROUP BY k",
        "SELECT a.k, b.n FROM db.t0 a FULL JOIN db.t1 b ON a.id = b.id",
        "SELECT k FROM db.t0 a WHERE NOT EXISTS (SELECT 1 FROM db.t1 b WHERE a.id = b.id)",
        "SELECT k, n FROM db.t0 QUALIFY row_number() OVER (PARTITION BY k ORDER BY n) <= 2",
        "SELECT a.name, b.one FROM db.t0 a LEFT JOIN (SELECT k + 1 AS k, 1 AS one FROM db.t1) b USING (k)",
    ],
)
@pytest.mark.parametrize("seed", range(3))
def test_operators_read_a_keyless_table_across_restarts(sql, seed):
    view = RandomView(random := Random(seed), sql=sql, table_class=create_table)
    cluster = RestartableCluster(view.plan, 2, random)
    for step in range(4):
        cluster.apply(view.change_tables(is_first_step=step == 0))
        cluster.restart_workers(random.randint(1, 3))
        view.assert_exact(cluster)


def test_change_to_a_row_with_many_copies_is_one_row():
    table = build_table("db.events", "kind BIGINT", 10**6)
    plan = plan_sql(
        "SELECT kind FROM db.events", [replace(table, schema=replace(table.schema, primary_key=()))]
    )
    cluster = LocalCluster(plan, 2)

    def apply_changes(count, operation):
        results = cluster.apply(
            {("db_events", 0): Changes.from_rows(pa.table({"kind": np.ones(count, int)}), operation)}
        )
        deltas = [result.deltas["db_events"] for result in results if "db_events" in result.deltas]
        return sum(len(delta.inserted) + len(delta.deleted) for delta in deltas)

    assert apply_changes(5000, Operation.UPSERT) == 5000
    assert apply_changes(1, Operation.DELETE) == apply_changes(1, Operation.UPSERT) == 1
    assert len(cluster.read_view()) == 5000
    with pytest.raises(DataError, match="deletes a row that does not exist"):
        apply_changes(5001, Operation.DELETE)
