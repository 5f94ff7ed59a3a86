"""A correlated subquery that needs only the first matches of an outer row stores only those."""

import os
from random import Random

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from crossfeed.engine.joins.tuple_evaluator import TupleEvaluator
from crossfeed.model.changes import Changes, Operation
from crossfeed.model.operations import AsOfMatch
from crossfeed.planner.clauses import as_of
from tests.engine.literal_tables import LiteralTables, count_view_rows
from tests.engine.local_cluster import LocalCluster
from tests.engine.operators.test_ties import verify_literal_view
from tests.engine.partial_view import PartialView
from tests.engine.restartable_cluster import RestartableCluster
from tests.engine.test_error_cells import set_errors
from tests.planner.catalog import build_table, plan_sql

pytestmark = pytest.mark.slow

SEEDS = range(int(os.environ.get("CROSSFEED_TEST_SEED_COUNT", "1")))
ROW_COUNT = 500
COLUMNS = "id BIGINT; lane BIGINT; day BIGINT; price BIGINT"
ROWS = f"SELECT range, 1, range // 2, range * 7 % 31 FROM range({ROW_COUNT})"
RATES = "FROM db.r WHERE r.lane = o.lane AND r.day <= o.day"
LATEST_PRICE = f"(SELECT r.price {RATES} ORDER BY r.day DESC LIMIT 1)"
SUBQUERIES = {
    "latest": LATEST_PRICE,
    "offset": f"(SELECT r.id {RATES} ORDER BY r.price NULLS FIRST, r.id LIMIT 1 OFFSET 1)",
    "nearest": """(SELECT r.id FROM db.r WHERE r.lane = o.lane AND o.day > 0
        ORDER BY abs(r.day - o.day) LIMIT 1)""",
    "pruned": f"(SELECT r.id {RATES} AND r.price // 4 + 1 = o.price // 4 + 1 ORDER BY r.day LIMIT 1)",
    "in": f"o.price IN (SELECT r.price {RATES} ORDER BY r.day DESC LIMIT 3)",
    "maximum": f"(SELECT max(r.price) {RATES})",
    "arg-max": f"(SELECT arg_max(r.price, r.day) {RATES})",
    "exists": f"EXISTS ({RATES} AND r.price > o.price)",
}
STORED_PRODUCT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the join has no MatchLimit")
REPEATED_JOIN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no index orders the matches")


@pytest.fixture
def without_as_of_matches(monkeypatch):
    monkeypatch.setattr(as_of, "MATCHES_SUBQUERIES", False)


@pytest.mark.parametrize("estimates", [(10**6, 100), (100, 10**9)], ids=str)
@pytest.mark.parametrize(
    "value",
    [
        *(pytest.param(value, id=name) for name, value in SUBQUERIES.items()),
        pytest.param(f"(SELECT sum(r.price) {RATES})", id="sum"),
        pytest.param(LATEST_PRICE.replace("db.r", "db.r JOIN db.o c ON c.id = r.price"), id="join"),
    ],
)
def test_stored_row_count_is_linear(value, estimates, tmp_path):
    tables = LiteralTables(o=(COLUMNS, estimates[0], ROWS), r=(COLUMNS, estimates[1], ROWS))
    sql = f"SELECT o.id, {value} AS x FROM db.o"
    cluster = tables.load_view(sql)
    for name in cluster.dataflows[0].relations:
        assert np.count_nonzero(cluster.dataflows[0].relations[name].states) <= 4 * ROW_COUNT
    verify_literal_view(tables, cluster, sql, tmp_path)


def test_fallible_filter_of_the_larger_table_protects_its_key():
    tables = LiteralTables(o=(COLUMNS, 100, ROWS), r=(COLUMNS, 10**9, ROWS))
    tables.descriptions[1] = replace(tables.descriptions[1], fallible_columns=frozenset(["lane"]))
    sql = f"SELECT o.id FROM db.o WHERE EXISTS ({RATES} AND r.price + 1 > 5)"
    cluster = LocalCluster(plan_sql(sql, tables.descriptions), 1)
    tables.upsert_tables(cluster, "o")
    [table] = [mirror.table for mirror in cluster.plan.mirrors if mirror.name == "db_r"]
    changes = Changes.from_rows(tables.database.sql("FROM db.r").to_arrow_table()).conform_to(table)
    cluster.apply({("db_r", 0): set_errors(changes, "lane", np.arange(ROW_COUNT) == 0)})
    assert count_view_rows(cluster) == tables.compute_expected_rows(sql)


def test_larger_table_with_a_fallible_key_and_filter_stores_no_pairs():
    tables = [build_table("db.o", COLUMNS, 100), build_table("db.r", COLUMNS, 10**9)]
    rows = RATES.replace("r.lane", "r.lane + 1")
    plan = plan_sql(f"SELECT o.id FROM db.o WHERE EXISTS ({rows} AND r.price + 1 > 5)", tables)
    assert any(isinstance(stage, AsOfMatch) for stage in plan.stages)


@pytest.mark.parametrize(
    "value",
    [
        f"(SELECT count(*) {RATES})",
        f"(SELECT max(r.price) - min(r.price) {RATES})",
        pytest.param(f"o.price IN (SELECT r.price {RATES})", marks=STORED_PRODUCT),
        f"EXISTS ({RATES} AND r.price IN (SELECT id FROM db.o))",
    ],
    ids=["count", "two-aggregates", "in", "subquery"],
)
def test_subquery_with_an_inequality_stores_no_pairs(value):
    tables = [build_table("db.o", COLUMNS, 10**6), build_table("db.r", COLUMNS, 100)]
    plan = plan_sql(f"SELECT o.id FROM db.o WHERE {value}", tables)
    assert any(isinstance(stage, AsOfMatch) for stage in plan.stages)


@pytest.mark.usefixtures("without_as_of_matches")
def test_key_with_many_matches_stays_in_one_range():
    tables = LiteralTables(o=(COLUMNS, 10**9, "VALUES (1, 1, 20, 0)"), r=(COLUMNS, 10**9, ROWS))
    sql = f"SELECT o.id, (SELECT max(r.id) {RATES}) AS x FROM db.o"
    cluster = LocalCluster(plan_sql(sql, tables.descriptions), 3, hot_key_row_count=10)
    for _ in range(6):
        tables.database.execute("UPDATE db.o SET day = day + 1")
        tables.upsert_tables(cluster)
        assert count_view_rows(cluster) == tables.compute_expected_rows(sql) and not cluster.hot_keys


@pytest.mark.usefixtures("without_as_of_matches")
@pytest.mark.parametrize("result_count", [0, 1, 2, 15, pytest.param(19, marks=REPEATED_JOIN)])
@pytest.mark.parametrize("name", ["maximum", "in"])
def test_outer_row_with_few_results_is_not_joined_again(name, result_count, monkeypatch):
    tables = LiteralTables(
        o=(COLUMNS, 10**6, f"VALUES (1, 1, {result_count}, 0)"),
        r=(COLUMNS, 100, "SELECT range, 1, range, range FROM range(1, 1000)"),
    )
    sql = f"SELECT o.id, {SUBQUERIES[name]} AS x FROM db.o"
    cluster, tuple_counts, evaluate_tuples = tables.load_view(sql), [], TupleEvaluator.evaluate_tuples

    def count_tuples(evaluator, tuples, *outputs):
        tuple_counts.append(len(tuples[0]))
        return evaluate_tuples(evaluator, tuples, *outputs)

    monkeypatch.setattr(TupleEvaluator, "evaluate_tuples", count_tuples)
    [table] = [mirror.table for mirror in cluster.plan.mirrors if mirror.name == "db_r"]
    for update in ["day = 0 WHERE id = 99", "price = 0 WHERE day < 20", "day = 99 WHERE day < 20"]:
        rows = tables.database.sql(f"UPDATE db.r SET {update} RETURNING *").to_arrow_table()
        cluster.apply({("db_r", 0): Changes.from_rows(rows).conform_to(table)})
        assert count_view_rows(cluster) == tables.compute_expected_rows(sql)
    assert 0 < max(tuple_counts) <= 20


def generate_changes(mirror, random, error_probability):
    """Return upserts and deletes. Some batches write every row, which corrects all earlier errors."""
    ids = random.sample(range(30), random.choice([1, 1, 2, 4, 10, 30]))
    values = {"lane": [0, 1] * 8, "day": range(8), "price": range(8)}
    columns = {name: random.choices([None, *items], k=len(ids)) for name, items in values.items()}
    rows = pa.table({name: pa.array(items, pa.int64()) for name, items in {"id": ids, **columns}.items()})
    changes = Changes.from_rows(rows.select(mirror.table.value_names)).conform_to(mirror.table)
    if random.random() < error_probability:
        changes = set_errors(
            changes,
            random.choice([*filter(mirror.table.has_error_column, mirror.table.value_names[1:])]),
            np.arange(len(ids)) < 2,
        )
    operations = random.choices([Operation.UPSERT, Operation.DELETE], [3, 1], k=len(ids))
    return Changes(changes.rows, np.array(operations, np.uint8))


@pytest.mark.usefixtures("without_as_of_matches")
@pytest.mark.parametrize("name", SUBQUERIES)
@pytest.mark.parametrize("seed", SEEDS)
def test_rows_and_blocking_equal_those_without_the_limit(seed, name, monkeypatch):
    random = Random(f"{name} {seed}")
    monkeypatch.setattr(
        "crossfeed.engine.relations.relation._MAX_BATCH_PAIR_COUNT", random.choice([200, 10**6])
    )
    monkeypatch.setattr("crossfeed.engine.joins.limited_join._MAX_EXCESS_RESULT_COUNT", random.choice([1, 3]))
    tables = [build_table(label, COLUMNS, random.choice([100, 10**9, 10**9])) for label in ("db.o", "db.r")]
    tables = [replace(table, fallible_columns=frozenset(["lane", "day", "price"])) for table in tables]
    plan = plan_sql(f"SELECT o.id, {SUBQUERIES[name]} AS x FROM db.o", tables)
    assert any(stage.match_limit for stage in plan.join_stages)
    stages = (replace(item, match_limit=None) if item in plan.join_stages else item for item in plan.stages)
    compare_under_errors(plan, replace(plan, stages=tuple(stages)), random)


@pytest.mark.parametrize(
    "value",
    [
        LATEST_PRICE.replace("DESC", "DESC, r.id"),
        f"(SELECT sum(r.price) {RATES})",
        f"(SELECT max(r.day) {RATES})",
        f"EXISTS ({RATES.replace('<=', '>')} AND r.price > 3)",
    ],
    ids=["latest", "sum", "max", "exists"],
)
@pytest.mark.parametrize("seed", SEEDS)
def test_as_of_match_has_the_rows_and_blocking_of_all_pairs(seed, value, monkeypatch):
    random, plans = Random(f"{value} {seed}"), []
    tables = [build_table(label, COLUMNS, random.choice([100, 10**9])) for label in ("db.o", "db.r")]
    tables = [replace(table, fallible_columns=frozenset(["day", "price"])) for table in tables]
    for is_enabled in (True, False):
        monkeypatch.setattr(as_of, "MATCHES_SUBQUERIES", is_enabled)
        plans.append(plan_sql(f"SELECT o.id, {value} AS x FROM db.o", tables))
        assert any(isinstance(stage, AsOfMatch) for stage in plans[-1].stages) == is_enabled
    compare_under_errors(*plans, random)


def compare_under_errors(plan, plain_plan, random):
    expected = LocalCluster(plain_plan, 1)
    cluster = RestartableCluster(plan, 2, random)
    for index in range(16):
        mirrors = random.sample(plan.mirrors, random.randint(1, 2))
        changes = {(item.name, 0): generate_changes(item, random, 0.2 * (index > 7)) for item in mirrors}
        if random.random() < 0.2:
            cluster.run_step({(item.name, 0): generate_changes(item, random, 0) for item in mirrors})
            cluster.roll_back()
        if random.random() < 0.1:
            cluster.restart_workers(random.randint(1, 3))
        cluster.memory_limit = (2000, 12_000, expected.memory_limit)[index % 3]
        cluster.apply(changes)
        expected.apply(changes)
        assert bool(cluster.errors.blocking.count) == bool(expected.errors.blocking.count)
        assert expected.errors.blocking.count or count_view_rows(cluster) == count_view_rows(expected)


@pytest.mark.parametrize("column", ["d", "f", "u", "span", "name"])
@pytest.mark.parametrize("seed", SEEDS)
def test_order_of_each_type_is_exact_over_partial_mirrors(seed, column, monkeypatch):
    monkeypatch.setattr("crossfeed.engine.joins.limited_join._MAX_EXCESS_RESULT_COUNT", 1)
    sql = f"""SELECT a.id, (
        SELECT b.id FROM db.t1 b WHERE b.n = a.n AND b.raw >= a.raw
        ORDER BY b.{column} DESC, b.k > 0, b.id LIMIT 1
    ) AS x FROM db.t0 a"""
    partial = PartialView(seed, sql)
    for run_version in [partial.load, *[partial.run_one_step_version] * 4, partial.run_large_transaction]:
        run_version()
        partial.commit_exact_version()
