"""A step holds a bounded number of rows at once, and its result does not depend on that bound."""

import tracemalloc
from random import Random

import numpy as np
import pyarrow as pa
import pytest

from crossfeed.engine.dataflow import Dataflow
from crossfeed.engine.expressions import ExpressionEvaluator
from crossfeed.engine.local_steps import run_local_step
from crossfeed.engine.operators.unnest import UnnestOperator
from crossfeed.engine.step import Step
from crossfeed.model.changes import Changes
from crossfeed.model.partitions import ALL_PARTITIONS
from crossfeed.planner.stability import ExpressionAnalyzer
from tests.engine import local_cluster
from tests.engine.joins.test_join_enumeration import build_sql, check_view
from tests.engine.literal_tables import LiteralTables, count_view_rows
from tests.engine.operators.test_operators import SEED_COUNT, check_through_faults, generate_views
from tests.engine.random_view import RandomView
from tests.planner.catalog import build_table, plan_sql

pytestmark = pytest.mark.slow


@pytest.fixture(params=["stable", "lineage"])
def stability(request, monkeypatch):
    if request.param == "lineage":
        monkeypatch.setattr(ExpressionAnalyzer, "is_stable", lambda *_: False)


@pytest.mark.parametrize("seed", range(6 * SEED_COUNT))
def test_random_view_is_exact_in_batches_of_a_few_rows(seed, stability, monkeypatch):
    random = Random(f"bounded {seed}")
    monkeypatch.setattr(local_cluster, "DEFAULT_STEP_MEMORY_BYTES", random.choice([1000, 3000]))
    view = RandomView(random, 0.4, generate_views(random) if seed % 2 else None, extra_value_count=2)
    check_through_faults(view, random, 6)


@pytest.mark.parametrize("seed", range(4 * SEED_COUNT))
def test_chain_of_joins_is_exact_in_batches(seed, stability, monkeypatch):
    random = Random(f"chain {seed}")
    monkeypatch.setattr(local_cluster, "DEFAULT_STEP_MEMORY_BYTES", 12_000)
    check_view(build_sql(random.choices(["JOIN", "LEFT JOIN"], k=3), random), [1000] * 5, random)


@pytest.mark.parametrize("join", ["JOIN", "LEFT JOIN"])
@pytest.mark.parametrize("items", ["a.id, a.v + b.v + c.v AS v", "b.v AS b, c.v AS c, sum(a.v) AS total"])
def test_updates_that_keep_their_join_keys_are_exact_in_batches(join, items, stability):
    columns, rows = "id BIGINT; k BIGINT; v BIGINT", "SELECT range, range % {}, range FROM range({})"
    tables = LiteralTables(
        a=(columns, 1000, rows.format(4, 200)),
        b=(columns, 9, rows.format(3, 5)),
        c=(columns, 9, rows.format(2, 3)),
    )
    sql = f"SELECT {items} FROM db.a {join} db.b ON b.k = a.k {join} db.c ON c.k = b.k"
    sql += " GROUP BY ALL" * ("sum" in items)
    cluster = tables.load_view(sql, worker_count=2)
    cluster.memory_limit = 4000
    for names in ("b", "c", "bc", "abc"):
        for name in names:
            tables.database.execute(f"UPDATE db.{name} SET v = v + 1 WHERE id % 3 < 2")
        tables.upsert_tables(cluster, *names)
        assert count_view_rows(cluster) == tables.compute_expected_rows(sql)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT a.id, b.id AS other, a.v + b.v AS v FROM db.a LEFT JOIN db.b ON a.k = b.k",
        "SELECT b.v, sum(a.v) AS total FROM db.a JOIN db.b ON a.k = b.k GROUP BY ALL",
    ],
    ids=["view", "aggregate"],
)
@pytest.mark.parametrize("row_counts", [(1000, 1000), (200_000, 5), (5, 200_000)], ids=str)
def test_memory_does_not_follow_the_joined_rows(sql, row_counts):
    def run_step(name, row_count, value):
        rows = {
            "id": np.arange(row_count),
            "k": np.zeros(row_count, np.int64),
            "v": np.full(row_count, value),
        }
        [mirror] = (item for item in plan.mirrors if item.table.name == name)
        changes = {
            (mirror.name, 0): Changes.from_rows(pa.table(rows).select(mirror.table.arrow_schema.names))
        }
        step = Step(10**6 * (value + 1), False, True, memory_limit=2 << 20)
        run_local_step([dataflow], step, changes, write_delta=lambda _, delta: sizes.append(len(delta)))

    tables = [build_table(f"db.{name}", "id BIGINT; k BIGINT; v BIGINT", 1000) for name in "ab"]
    plan, sizes = plan_sql(sql, tables), []
    dataflow = Dataflow([plan], [ALL_PARTITIONS], 0)
    (large_count, large), (small_count, small) = sorted(zip(row_counts, "ab", strict=True), reverse=True)
    run_step(large, large_count, 0)
    run_step(small, small_count, 1)
    tracemalloc.start()
    try:
        run_step(small, small_count, 2)
        peak_size = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert max(sizes) < 20_000 and peak_size < 4 << 20  # The slots alone of 2M changed tuples take 32 MB.


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT id, sum(v) OVER (ORDER BY id) AS total, lag(v) OVER (ORDER BY id) AS last FROM db.a",
        "SELECT id, rank() OVER (PARTITION BY k ORDER BY v) n, max(v) OVER (PARTITION BY k) m FROM db.a",
        "SELECT id, sum(k) OVER (ORDER BY v RANGE BETWEEN 3 PRECEDING AND 2 FOLLOWING) AS total FROM db.a",
        "SELECT id, v FROM db.a ORDER BY v, id LIMIT 5",
        "SELECT id, k FROM db.a QUALIFY row_number() OVER (PARTITION BY k ORDER BY v, id) <= 40",
        "SELECT k, median(v) AS middle, bit_xor(v) AS bits FROM db.a GROUP BY k",
        "SELECT a.id, b.v FROM db.a ASOF JOIN db.a AS b ON a.v >= b.id",
    ],
)
def test_ordered_operator_is_exact_in_batches(sql):
    rows = "SELECT range, range % 5 // 3 + range % 7 // 6, hash(range) % 300 FROM range(600)"
    tables = LiteralTables(a=("id BIGINT; k BIGINT; v BIGINT", 1000, rows))
    cluster = tables.load_view(sql)
    cluster.memory_limit = 20_000
    for change in (
        "v = v - 1 WHERE id = 0",
        "v = 300 - v WHERE id % 4 > 0",
        "k = id % 9",
        "v = v + 150 WHERE v < 60",
    ):
        tables.database.execute(f"UPDATE db.a SET {change}")
        tables.upsert_tables(cluster)
        assert count_view_rows(cluster) == tables.compute_expected_rows(sql)


def test_memory_does_not_follow_the_rows_of_a_running_sum():
    def run_step(values):
        changes = Changes.from_rows(pa.table({"id": np.arange(len(values)), "v": values}))
        step = Step(10**6 * len(sizes) + 1, False, True, memory_limit=2 << 20)
        run_local_step([dataflow], step, {(plan.mirrors[0].name, 0): changes}, write_delta=lambda *_: None)

    def record_size(evaluator, sql, rows):
        sizes.append(rows.num_rows)
        return evaluate_query(evaluator, sql, rows)

    table = build_table("db.a", "id BIGINT; v BIGINT", 1000)
    plan, sizes = plan_sql("SELECT id, sum(v) OVER (ORDER BY id) AS total FROM db.a", [table]), []
    dataflow, evaluate_query = Dataflow([plan], [ALL_PARTITIONS], 0), ExpressionEvaluator.evaluate_query
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(ExpressionEvaluator, "evaluate_query", record_size)
        run_step(np.ones(50_000, np.int64))
        run_step([2])
    assert sum(sizes) >= 100_000 and max(sizes) < 10_000


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="batches are sized by input rows or a mean size"
)
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT a.id, b.note || a.id AS note FROM db.a JOIN db.b ON a.k = b.k",
        "SELECT note, unnest(range(size)) AS number FROM db.b",
    ],
    ids=["skewed join", "unnest"],
)
def test_one_large_value_in_many_rows_is_processed_in_batches(sql, monkeypatch):
    def record_size(delta):
        sizes.append(delta.inserted.nbytes)
        return delta

    def run_step(number, name, **columns):
        schemas = {item.name: item.table.arrow_schema for item in plan.mirrors if item.table.name == name}
        rows = {(key, 0): pa.table(columns).select(item.names).cast(item) for key, item in schemas.items()}
        changes = {channel: Changes.from_rows(item) for channel, item in rows.items()}
        step = Step(10**6 * number, False, True, memory_limit=memory_limit)
        run_local_step([dataflow], step, changes, write_delta=lambda _, delta: record_size(delta))

    columns, compute_delta = "id BIGINT; k BIGINT; note VARCHAR; size BIGINT", UnnestOperator.compute_delta
    monkeypatch.setattr(UnnestOperator, "compute_delta", lambda *items: record_size(compute_delta(*items)))
    plan = plan_sql(sql, [build_table(f"db.{name}", columns, 1000) for name in "ab"])
    dataflow, sizes, memory_limit = Dataflow([plan], [ALL_PARTITIONS], 0), [], 2 << 20
    run_step(1, "b", id=range(5000), k=range(5000), note=[""] * 5000, size=[0] * 5000)
    run_step(2, "a", id=range(2000), k=[0] * 2000)
    run_step(3, "b", id=[0], k=[0], note=["x" * 20_000], size=[2000])
    assert max(sizes) <= 3 * memory_limit
