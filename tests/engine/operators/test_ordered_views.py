"""Windows, as-of joins, ordered aggregates, set operations and constant tables, against DuckDB."""

import bisect
import math
from pathlib import Path
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from crossfeed.engine.expressions import ExpressionEvaluator
from crossfeed.engine.joins.join_index import JoinIndex
from crossfeed.engine.operators import group_summary, window
from crossfeed.engine.ordering import ordered_index
from crossfeed.model.changes import Changes
from crossfeed.model.types import SourceType
from crossfeed.planner.rules import bucket_band_joins, index_range_joins
from tests.engine import test_groups
from tests.engine.literal_tables import LiteralTables, count_view_rows
from tests.engine.operators.test_operators import SEED_COUNT, check_through_faults, read_views
from tests.engine.operators.test_ties import verify_literal_view
from tests.engine.partial_view import PartialView
from tests.engine.random_view import RandomView
from tests.engine.random_windows import (
    ChangingTables,
    generate_as_of_view,
    generate_band_view,
    generate_range_view,
    generate_window_view,
)
from tests.engine.reference import assert_verification_passes
from tests.engine.restartable_cluster import RestartableCluster
from tests.engine.test_subquery_errors import create_tables
from tests.planner.catalog import plan_sql

pytestmark = pytest.mark.slow

VIEWS = read_views(Path(__file__).with_name("ordered_views.sql"))


@pytest.fixture(autouse=True)
def treat_all_partitions_as_large(monkeypatch):
    monkeypatch.setattr(window, "_MAX_UNTRIED_LENGTH", 2)
    monkeypatch.setattr(group_summary, "_MAX_RECOMPUTED_ROW_COUNT", 3)
    monkeypatch.setattr(window, "_TRIAL_GROWTH", 2)
    monkeypatch.setattr(ordered_index, "PAGE_CAPACITY", 4)


@pytest.mark.parametrize("title", VIEWS)
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_view_is_exact_through_rollbacks_and_resizes(seed, title, tmp_path):
    random = Random(f"{seed} {title}")
    view = RandomView(random, sql=VIEWS[title], extra_value_count=4)
    cluster = check_through_faults(view, random, 10)
    assert_verification_passes(cluster, view.view_sql, view.describe_table, view.read_rows, tmp_path)


@pytest.mark.parametrize(
    "generate_view", [generate_window_view, generate_as_of_view, generate_band_view, generate_range_view]
)
@pytest.mark.parametrize("seed", range(15 * SEED_COUNT))
def test_random_view_is_exact_at_every_version(seed, generate_view, tmp_path):
    """With ties, the reference is `verify`, which gives DuckDB the same tie breaker."""
    random, has_ties = Random(seed), seed % 3 == 0
    tables = ChangingTables(random)
    print(sql := generate_view(random, has_ties))
    cluster = RestartableCluster(plan_sql(sql, tables.descriptions), random.randint(1, 3), random)
    if seed % 2:  # A batch has 2 to 10 rows.
        cluster.memory_limit = 1500 * (1 + seed % 3)
    tables.upsert_tables(cluster)
    for _ in range(12):
        changes = tables.change_tables(cluster.plan)
        if random.random() < 0.1:
            cluster.run_step(dict(changes))
            cluster.roll_back()
        if random.random() < 0.1:
            cluster.restart_workers(random.randint(1, 4))
        cluster.apply(changes)
        if not has_ties:
            assert count_view_rows(cluster) == tables.compute_expected_rows(sql), sql
    verify_literal_view(tables, cluster, sql, tmp_path)


@pytest.mark.parametrize(
    ("value", "row_id"),
    [
        ("lag(v) OVER (ORDER BY id)", 9),
        ("sum(v) OVER (ORDER BY id)", 4990),
        ("v + rank() OVER (ORDER BY id)", 9),
        ("last_value(nullif(v // 6, 0) IGNORE NULLS) OVER (ORDER BY id ROWS UNBOUNDED PRECEDING)", 9),
        ("avg(v) OVER (ORDER BY id RANGE 3 PRECEDING)", 9),
        ("(SELECT sum(u.v) FROM db.t u WHERE u.id <= t.id)", 4990),
    ],
)
def test_change_in_a_large_partition_reads_only_nearby_rows(value, row_id, monkeypatch):
    tables = LiteralTables(t=("id BIGINT; v BIGINT", 10**9, "SELECT range, range % 7 FROM range(5000)"))
    sql = f"SELECT id, {value} AS x FROM db.t"
    cluster, row_counts, evaluate_query = tables.load_view(sql), [], ExpressionEvaluator.evaluate_query

    def count_rows(evaluator, query, rows):
        row_counts.append(rows.num_rows)
        return evaluate_query(evaluator, query, rows)

    monkeypatch.setattr(ExpressionEvaluator, "evaluate_query", count_rows)
    rows = tables.database.sql(f"UPDATE db.t SET v = 100 WHERE id = {row_id} RETURNING *").to_arrow_table()
    [mirror] = cluster.plan.mirrors
    cluster.apply({(mirror.name, 0): Changes.from_rows(rows.select(mirror.table.value_names))})
    assert count_view_rows(cluster) == tables.compute_expected_rows(sql)
    assert 0 < max(row_counts) <= 10


@pytest.mark.parametrize(
    "sql_type", ["DOUBLE", "FLOAT", "BIGINT", "DECIMAL(9,2)", "DECIMAL(30,3)", "TIMESTAMP"]
)
def test_quantiles_from_the_index_have_the_digits_of_duckdb(sql_type):
    number = "(hash(range) % 10000000)::BIGINT"
    value = f"make_timestamp({number})" if sql_type == "TIMESTAMP" else f"{number} / 7 - 500000"
    rows = f"SELECT range, sqrt(range)::INT, if(range % 9 > 0 AND range > 30, {value}, NULL) FROM range(900)"
    tables = LiteralTables(t=(f"id BIGINT; k INTEGER; v {sql_type}", 100, rows))
    sql = """SELECT k, median(v) AS a, quantile_cont(v, 0.95) AS b, quantile_disc(v, 0.7) AS c,
        quantile_cont(v, 0.3333) FILTER (id % 2 = 0) AS d FROM db.t GROUP BY k"""
    cluster = tables.load_view(sql)
    assert sum(len(getattr(stage, "quantiles", ())) for stage in cluster.plan.stages) == 4
    assert count_view_rows(cluster) == tables.compute_expected_rows(sql)


@pytest.mark.parametrize(
    ("sql_type", "value"), [("FLOAT", "inf"), ("DOUBLE", "5e-324"), ("DECIMAL(18,2)", "1234567890123456.77")]
)
def test_median_of_an_odd_count_is_not_interpolated(sql_type, value):
    """Interpolation between two copies of `value` gives another value."""
    rows = f"SELECT range, range < 3, '{value}' FROM range(24)"
    tables = LiteralTables(t=(f"id BIGINT; k BOOLEAN; v {sql_type}", 100, rows))
    sql = "SELECT k, median(v) AS m FROM db.t GROUP BY k"
    assert count_view_rows(tables.load_view(sql)) == tables.compute_expected_rows(sql)


def test_quantiles_in_descending_order():
    """DuckDB reverses only `quantile_disc` and `quantile_cont`, by a single sort key, and in no window."""
    tables = LiteralTables(t=("id BIGINT; v INTEGER", 100, "SELECT range, range % 37 FROM range(100)"))
    sql = """SELECT id < 4 AS k, quantile_disc(v, 0.3 ORDER BY v DESC) AS a, quantile_disc(v, 0.3) AS b,
        quantile_cont(DISTINCT v, [0, 0.3] ORDER BY v DESC) AS c, quantile(v, 0.3 ORDER BY v DESC) AS d,
        quantile_cont(v, 0.3 ORDER BY id DESC) FILTER (id > 1) AS e, median(v ORDER BY v DESC) AS f,
        quantile_disc(v, 0.3 ORDER BY v DESC, id) AS g, quantile_disc(count(*), 0.3 ORDER BY 1 DESC) OVER () h
        FROM db.t GROUP BY k"""
    assert count_view_rows(tables.load_view(sql)) == tables.compute_expected_rows(sql)


@pytest.mark.parametrize("condition", ["u.seen::DATE <= t.seen", "u.seen::TIME <= t.seen::TIME"])
@pytest.mark.parametrize("query", ["SELECT max(u.seen) {}", "SELECT u.seen {} ORDER BY u.seen DESC LIMIT 1"])
def test_latest_row_under_a_comparison_of_casts(query, condition):
    rows = "VALUES (1, '2024-01-01 12:00'), (2, '2024-01-02 09:00')"
    tables = LiteralTables(t=("id BIGINT; seen TIMESTAMP", 100, rows))
    subquery = query.format(f"FROM db.t u WHERE u.id // 9 = t.id // 9 AND {condition}")
    sql = f"SELECT id, ({subquery}) AS x FROM db.t"
    assert count_view_rows(tables.load_view(sql)) == tables.compute_expected_rows(sql)


@pytest.fixture
def pair_counts(monkeypatch):
    """The sizes of the batches of pairs that joins have found."""
    counts, iterate_matches = [], JoinIndex.iterate_matches

    def count_pairs(*arguments):
        for rows, slots in iterate_matches(*arguments):
            counts.append(len(rows))
            yield rows, slots

    monkeypatch.setattr(JoinIndex, "iterate_matches", count_pairs)
    return counts


@pytest.mark.parametrize("is_enabled", [True, False])
@pytest.mark.parametrize("kind", ["", "LEFT"])
def test_range_join_tests_only_nearby_pairs(kind, is_enabled, pair_counts, monkeypatch):
    monkeypatch.setattr(index_range_joins, "MIN_ROW_COUNT", 100 if is_enabled else 10**6)
    rows = (
        "SELECT range, (range - 500) * 1000 AS low, if(range = 7, 9e18::BIGINT, low + range) FROM range(1000)"
    )
    tables = LiteralTables(t=("id BIGINT; low BIGINT; high BIGINT", 1000, rows))
    sql = f"SELECT a.id, b.id AS x FROM db.t a {kind} JOIN db.t b ON a.high - 9 BETWEEN b.low AND b.high"
    assert count_view_rows(tables.load_view(sql)) == tables.compute_expected_rows(sql)
    assert 0 < sum(pair_counts) <= 40 * 1000 if is_enabled else sum(pair_counts) >= 1000**2


@pytest.mark.parametrize("condition", ["AND a.id < 6", "WHERE b.id IS NULL OR b.id > 250"])
def test_range_join_applies_the_filters_that_precede_its_padding(condition, pair_counts):
    tables = LiteralTables(t=("id BIGINT; high BIGINT", 1000, "SELECT range, range + 99 FROM range(300)"))
    sql = f"SELECT a.id, b.id AS x FROM db.t a LEFT JOIN db.t b ON a.id BETWEEN b.id AND b.high {condition}"
    assert count_view_rows(tables.load_view(sql)) == tables.compute_expected_rows(sql)
    assert condition.startswith("WHERE") or sum(pair_counts) < 300 * 99


@pytest.mark.parametrize("is_enabled", [True, False])
@pytest.mark.parametrize("keys", ["", "b.k = a.k AND"])
def test_band_join_tests_only_nearby_pairs(keys, is_enabled, pair_counts, monkeypatch):
    monkeypatch.setattr(bucket_band_joins, "IS_ENABLED", is_enabled)
    days = "CASE range WHEN 0 THEN 'infinity' WHEN 1 THEN '-infinity' ELSE DATE '1969-09-01' + range::INT END"
    tables = LiteralTables(
        t=("id BIGINT; day DATE; k INTEGER", 300, f"SELECT range, {days}, 0 FROM range(300)")
    )
    sql = f"SELECT a.id, b.id AS x FROM db.t a JOIN db.t b ON {keys} b.day BETWEEN a.day - 1 AND a.day + 1"
    assert count_view_rows(tables.load_view(sql)) == tables.compute_expected_rows(sql)
    assert 0 < sum(pair_counts) <= 10 * 300 if is_enabled else sum(pair_counts) >= 300**2


def test_source_types_keep_their_order_and_digits(tmp_path):
    rows = "VALUES (1, '10.50', 'b', 'low'), (2, '-0.125', 'A', 'high'), (3, '9', 'a', 'low')"
    tables = LiteralTables(t=("id BIGINT; v VARCHAR; c VARCHAR; e VARCHAR", 100, rows))
    types = [None, SourceType("numeric"), SourceType("citext"), SourceType("enum", labels=("low", "high"))]
    [table] = tables.descriptions
    columns = tuple(replace(c, source_type=item) for c, item in zip(table.schema.columns, types, strict=True))
    tables.descriptions = [replace(table, schema=replace(table.schema, columns=columns))]
    windows = """SELECT id, sum(v) OVER w AS s, max(v) OVER w AS m, rank() OVER (ORDER BY c) AS r,
        lag(e, 1, 'high') OVER w > 'low' AS h,
        avg(v) OVER w = 10.5 AS a FROM db.t WINDOW w AS (ORDER BY id)"""
    groups = """SELECT c, string_agg(e, '' ORDER BY e) AS s, median(v) AS m, first(v ORDER BY v DESC) + 1 AS f
        FROM db.t GROUP BY ROLLUP (c)"""
    expected_rows = {
        windows: [
            (1, "10.50", "10.50", 3, True, True),
            (2, "10.375", "10.50", 1, False, False),
            (3, "19.375", "10.50", 1, True, False),
        ],
        groups: [
            ("b", "low", 10.5, "11.50"),
            ("A", "lowhigh", 4.4375, "10"),
            (None, "lowlowhigh", 9, "11.50"),
        ],
    }
    for index, (sql, expected) in enumerate(expected_rows.items()):
        cluster = tables.load_view(sql)
        assert count_view_rows(cluster) == dict.fromkeys(expected, 1)
        (directory := tmp_path / str(index)).mkdir()
        verify_literal_view(tables, cluster, sql, directory)


@pytest.mark.parametrize("seed", range(3 * SEED_COUNT))
def test_views_over_partial_mirrors_are_exact(seed):
    partial = PartialView(
        seed, Random(seed).choice([sql for sql in VIEWS.values() if "db.t1" in sql or "VALUES" in sql])
    )
    for run_version in [partial.load, *[partial.run_one_step_version] * 3, partial.widen_mirrors]:
        run_version()
        partial.commit_exact_version()


@pytest.mark.parametrize("seed", range(4 * SEED_COUNT))
def test_views_share_a_group(seed, monkeypatch):
    monkeypatch.setattr(test_groups, "VIEWS", VIEWS)
    test_groups.test_views_are_exact_while_others_join_and_leave(
        seed, ["listed", "listed", "copy", "layer"], [2]
    )


def test_left_side_of_an_as_of_join_is_loaded_last():
    plan = plan_sql("SELECT city FROM erp.orders o ASOF JOIN tms.shipments s ON s.order_id <= o.order_id")
    assert [mirror.name for mirror in plan.mirrors] == ["tms_shipments", "erp_orders"]


@pytest.mark.parametrize("zero", ["0.0", "-0.0"])
def test_verify_keeps_a_filter_on_a_partition_key_above_its_window(zero, tmp_path):
    tables = LiteralTables(t=("id BIGINT; v DOUBLE", 100, f"VALUES (1, '0.0'), (2, '{zero}')"))
    sql = "SELECT id, n FROM (SELECT *, count(*) OVER (PARTITION BY v) n FROM db.t) WHERE v::VARCHAR = '0.0'"
    verify_literal_view(tables, tables.load_view(sql), sql, tmp_path)


def test_running_sum_of_doubles_is_rounded_once():
    values = [0.1, 0.2, 0.3, 1e17, -1e17, -0.6, 1e-30, 1e300, -1e300, math.inf, -math.inf]
    rows = ", ".join(f"({index}, '{value}'::DOUBLE)" for index, value in enumerate(values))
    tables = LiteralTables(t=("id BIGINT; v DOUBLE", 100, f"VALUES {rows}"))
    cluster = tables.load_view("SELECT id, sum(v) OVER (ORDER BY id) AS x FROM db.t")
    *sums, infinite, undefined = cluster.read_view().sort_by("id")["x"].to_pylist()
    assert sums == pytest.approx([math.fsum(values[: end + 1]) for end in range(9)], rel=1e-12, abs=0)
    assert sums[2] == sums[4] == 0.6 and infinite == math.inf and math.isnan(undefined)


def test_variance_keeps_its_digits_beside_a_large_mean():
    tables = LiteralTables(t=("id BIGINT; v DOUBLE", 100, "SELECT range, 1e15 + range FROM range(3)"))
    assert count_view_rows(tables.load_view("SELECT var_samp(v), stddev(v) AS s FROM db.t")) == {(1, 1): 1}


@pytest.mark.parametrize("unit", ["1e0", "1e152"])
def test_moments_of_large_values_do_not_overflow(unit):
    tables = LiteralTables(
        t=("id BIGINT; v DOUBLE", 100, f"SELECT range, range % 2 * {unit} FROM range(1000)")
    )
    sql = "SELECT stddev(v) AS s, var_pop(v) AS p, corr(v, id % 2) AS c FROM db.t"
    [actual], [expected] = count_view_rows(tables.load_view(sql)), tables.compute_expected_rows(sql)
    assert actual == pytest.approx(expected)


@pytest.mark.parametrize(
    ("sql", "is_blocked"),
    [
        ("SELECT sum(text::INT) OVER (ORDER BY id) AS x FROM db.e", True),
        ("SELECT rank() OVER (ORDER BY text::INT) AS x FROM db.e", True),
        ("SELECT sum(text::INT) FILTER (ref = 1) OVER (ORDER BY id) AS x FROM db.e", False),
        (
            "FROM (SELECT ref, text::INT AS v, lag(id) OVER (ORDER BY ref, id) AS x FROM db.e) WHERE ref = 1",
            False,
        ),
        ("SELECT lag(ref, 99, text) OVER (ORDER BY id) AS x FROM db.e", True),
        ("SELECT median(text::INT) AS x FROM db.e", True),
        ("SELECT (SELECT median(text::INT) FROM db.e WHERE e.ref = o.id) AS x FROM db.o", False),
        ("SELECT o.id FROM db.e ASOF JOIN db.o ON e.text::INT >= o.amount", True),
        ("SELECT o.id FROM db.e ASOF LEFT JOIN db.o ON e.text::INT >= o.amount WHERE e.ref = 1", False),
        ("SELECT o.id FROM db.o ASOF JOIN db.e ON o.amount >= e.text::INT", True),
        ("SELECT (SELECT sum(text::INT) FROM db.e WHERE e.ref = o.id AND e.id > o.id) AS x FROM db.o", False),
        (
            "SELECT (SELECT sum(text::INT) FROM db.e WHERE e.ref = o.id + 8 AND e.id > o.id) AS x FROM db.o",
            True,
        ),
        (
            "FROM db.o WHERE EXISTS (FROM db.e WHERE e.ref = o.id + 8 AND text::INT < o.id)",
            True,
        ),
        (
            "SELECT CASE ref WHEN 1 THEN (SELECT count(*) FROM db.o WHERE o.id <= text::INT) END FROM db.e",
            False,
        ),
    ],
)
def test_error_blocks_until_it_is_corrected_if_it_is_needed(sql, is_blocked):
    tables = create_tables()
    cluster = tables.load_view(sql, 3)
    for text in ("0", "x", "1"):
        assert bool(cluster.errors.blocking.count) == (is_blocked and text != "x")
        tables.database.execute(f"UPDATE db.e SET text = '{text}' WHERE id = 50")
        tables.upsert_tables(cluster, "e")
    assert count_view_rows(cluster) == tables.compute_expected_rows(sql)


@pytest.mark.parametrize("seed", range(3 * SEED_COUNT))
@pytest.mark.parametrize("page_capacity", [4, 32])
def test_index_equals_a_sorted_set(page_capacity, seed, monkeypatch):
    monkeypatch.setattr(ordered_index, "PAGE_CAPACITY", page_capacity)
    random, index, expected = np.random.default_rng(seed), ordered_index.OrderedIndex(2), set()
    for _ in range(200):
        changes = {*map(tuple, random.integers(20, size=(random.choice([1, 5, 300]), 2)).tolist())}
        changes = set(sorted(expected)[random.integers(3) :]) if random.random() < 0.05 else changes
        expected ^= changes
        keys = np.array(sorted(changes), np.uint64).reshape(-1, 2)
        ranks, expected_entries = index.toggle_entries(keys), sorted(expected)
        assert ranks.tolist() == [bisect.bisect_left(expected_entries, key) for key in sorted(changes)]
        for hints in (ranks, np.maximum(ranks + random.integers(-20, 20, len(ranks)), 0)):
            assert index.find_ranks(keys, hints).tolist() == ranks.tolist()
        entries = index.read_entries(np.arange(len(index)))
        assert [*map(tuple, entries.tolist())] == sorted(expected)
        assert index.find_ranks(entries).tolist() == [*range(len(expected))]
