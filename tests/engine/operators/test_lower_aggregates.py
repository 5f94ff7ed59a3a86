"""Aggregates below the join of a small table, against DuckDB and against the plan without that rule."""

from random import Random

import msgspec
import numpy as np
import pytest

from crossfeed.model.changes import Changes
from crossfeed.model.operations import Aggregate
from crossfeed.model.row_errors import NO_ERRORS
from crossfeed.planner.planner import plan_view
from crossfeed.planner.rules import aggregate_below_dimensions as rule
from tests.engine.literal_tables import LiteralTables, count_view_rows
from tests.engine.operators.test_operators import SEED_COUNT, check_through_faults
from tests.engine.operators.test_ties import verify_literal_view
from tests.engine.random_tables import RandomTable
from tests.engine.random_view import RandomView
from tests.engine.restartable_cluster import RestartableCluster
from tests.engine.test_error_cells import set_errors
from tests.planner.catalog import build_table, plan_sql

pytestmark = pytest.mark.slow

KEYS = ["a.n", "b.name", "a.name", "a.n + 1", "a.n * 2 < b.d", "c.n", "c.d"]
CALLS = [
    *("count(*)", "count(b.n)", "count(a.d)", "sum(a.d)", "sum(b.d)", "avg(b.n)", "sum(a.f)"),
    *("sum(a.d * b.d)", "avg(a.n * b.d)", "sum(a.d * (1 + b.d) * a.n)", "sum(c.d * a.d * b.n * 1.5)"),
    "sum(coalesce(b.d, 1) * (a.d - a.n))",
]
CONDITIONS = ["", "", "", "AND a.n + a.k BETWEEN b.d AND 3", "AND a.n > 0"]
FILTERS = ["true", "true", "a.n < 2", "a.name IS DISTINCT FROM b.name", "a.n > 0 AND b.n <= a.n"]


class SizedTable(RandomTable):
    def __init__(self, name, random, extra_value_count):
        super().__init__(name, random, extra_value_count)
        row_count = {"t0": 10**8, "t1": 50, "t2": random.choice([50, 10**5, 10**8])}[name]
        self.description = msgspec.structs.replace(self.description, estimated_row_count=row_count)


def has_lower_aggregate(plan):
    return any(isinstance(stage, Aggregate) and stage.keeps_errors for stage in plan.stages)


def create_view(random):
    """Draw views until the rule applies to one."""
    while True:
        first, second = random.choices(["JOIN", "LEFT JOIN"], k=2)
        items = [*random.sample(KEYS, random.randint(0, 2)), *random.sample(CALLS, random.randint(1, 3))]
        sql = (
            f"SELECT {', '.join(f'{item} AS c{index}' for index, item in enumerate(items))} FROM db.t0 a "
            f"{first} db.t1 b ON b.k = a.k {random.choice(CONDITIONS)} "
            f"{second} db.t2 c ON c.n = {random.choice('aab')}.n WHERE {random.choice(FILTERS)} GROUP BY ALL"
        )
        view = RandomView(random, sql=sql, extra_value_count=2, table_class=SizedTable)
        if has_lower_aggregate(view.plan):
            return view


@pytest.mark.parametrize("seed", range(20 * SEED_COUNT))
def test_view_is_exact_through_rollbacks_and_resizes(seed):
    random = Random(seed)
    check_through_faults(create_view(random), random, 8)


@pytest.mark.parametrize("seed", range(10 * SEED_COUNT))
def test_error_cells_block_the_view_as_they_do_without_the_rule(seed, monkeypatch):
    def create_cluster(plan):
        mirrors = tuple(
            msgspec.structs.replace(item, table=item.table.add_error_columns(item.table.arrow_schema.names))
            for item in plan.mirrors
        )
        return RestartableCluster(msgspec.structs.replace(plan, mirrors=mirrors), 2, random)

    def apply_changes(changes):
        for cluster in clusters:
            cluster.apply(
                {channel: part.conform_to(mirrors[channel[0]].table) for channel, part in changes.items()}
            )
        assert len({bool(cluster.errors.blocking.count) for cluster in clusters}) == 1
        if not clusters[0].errors.blocking.count:
            view.assert_exact(clusters[0])

    random = Random(f"errors {seed}")
    view = create_view(random)
    monkeypatch.setattr(rule, "MAX_COMBINATION_COUNT", 0)
    clusters = [
        create_cluster(view.plan),
        create_cluster(plan_view("result", view.view_sql, view.describe_table)),
    ]
    mirrors = {mirror.name: mirror for mirror in clusters[0].plan.mirrors}
    cells = [
        (m, c.name)
        for m in mirrors.values()
        for c in m.table.value_columns
        if c.name not in m.table.primary_key
    ]
    for step in range(6):
        apply_changes(view.change_tables(is_first_step=step < 2))
        mirror, name = random.choice(cells)
        rows = Changes.from_rows(view.read_rows(mirror, 0))
        is_error = np.arange(len(rows)) == random.randrange(len(rows) + 1)
        apply_changes({(mirror.name, 0): set_errors(rows, name, is_error)})
        apply_changes({(mirror.name, 0): rows})
        assert clusters[0].errors == NO_ERRORS


def test_failure_in_a_fact_blocks_the_view_only_while_the_join_keeps_it():
    tables = LiteralTables(
        orders=("id BIGINT; ref BIGINT; n INTEGER", 10**8, "VALUES (1, 1, 5), (2, 2, 2147483647)"),
        rates=("id BIGINT; rate INTEGER", 10, "VALUES (1, 3)"),
    )
    sql = """SELECT n + 1 AS m, sum((n + 1) * rate) AS total
        FROM db.orders JOIN db.rates r ON r.id = ref GROUP BY 1"""
    cluster = tables.load_view(sql, worker_count=2)
    assert has_lower_aggregate(cluster.plan) and count_view_rows(cluster) == {(6, "18"): 1}
    tables.database.execute("INSERT INTO db.rates VALUES (2, 0)")
    tables.upsert_tables(cluster, "rates")
    assert "id = 2" in cluster.errors.describe_blocking()
    tables.database.execute("UPDATE db.orders SET n = 5")
    tables.upsert_tables(cluster, "orders")
    assert count_view_rows(cluster) == {(6, "18"): 1}


def test_new_rates_read_no_fact_and_no_joined_row_is_stored(monkeypatch):
    tables = LiteralTables(
        orders=(
            "id BIGINT; ref BIGINT; amount DECIMAL(12,2)",
            10**8,
            "SELECT range, range % 3, range FROM range(999)",
        ),
        rates=("id BIGINT; rate DECIMAL(5,3)", 3, "SELECT range, 1.5 FROM range(3)"),
    )
    sql = "SELECT sum(amount * rate) AS total FROM db.orders LEFT JOIN db.rates r ON r.id = ref"
    cluster = tables.load_view(sql)
    relations = cluster.dataflows[0].relations
    assert sum(np.count_nonzero(item.states) for item in relations.values()) < 999 + 20
    monkeypatch.setattr(relations["db_orders"], "iterate_matches", None)
    tables.database.execute("UPDATE db.rates SET rate = id / 8")
    tables.upsert_tables(cluster, "rates")
    assert count_view_rows(cluster) == tables.compute_expected_rows(sql)


@pytest.mark.parametrize("join", ["JOIN", "LEFT JOIN"])
def test_facts_are_grouped_by_the_day_that_a_validity_period_tests(join):
    orders = "SELECT range, 1, TIMESTAMP '2026-01-01' + INTERVAL (range) HOUR, range FROM range(240)"
    tables = LiteralTables(
        orders=("id BIGINT; code BIGINT; time TIMESTAMP; amount INTEGER", 10**8, orders),
        rates=(
            "id BIGINT; code BIGINT; first_day DATE; last_day DATE; rate INTEGER",
            2,
            "VALUES (1, 1, '2026-01-02', '2026-01-04', 2), (2, 1, '2026-01-04', '2026-01-08', 3)",
        ),
    )
    sql = f"""SELECT sum(amount * rate) AS total FROM db.orders o {join} db.rates r
        ON r.code = o.code AND time::DATE BETWEEN first_day AND last_day"""
    cluster = tables.load_view(sql)
    [groups] = (item for item in cluster.plan.stages if isinstance(item, Aggregate) and item.keeps_errors)
    assert sum(map(len, cluster.read_relation_rows(groups.name))) == 10
    tables.database.execute("UPDATE db.rates SET last_day = last_day + 1")
    tables.upsert_tables(cluster, "rates")
    assert count_view_rows(cluster) == tables.compute_expected_rows(sql)


@pytest.mark.parametrize(
    ("items", "clauses"),
    [
        ("sum(amount * share)", ""),
        ("sum(amount + rate)", ""),
        ("sum(DISTINCT amount * rate)", ""),
        ("sum(amount * rate)", "WHERE rate > 1"),
        ("sum(amount * rate)", "GROUP BY o.id"),
        ("sum(amount * rate)", "WHERE amount > rate"),
    ],
    ids=[
        "rounded product",
        "no product",
        "distinct",
        "selective join",
        "one fact in each group",
        "measure as a key",
    ],
)
def test_rule_does_not_apply(items, clauses):
    tables = [
        build_table("db.orders", "id BIGINT; ref BIGINT; amount DECIMAL(12,2)", 10**8),
        build_table("db.rates", "id BIGINT; rate DECIMAL(5,3); share DOUBLE", 10),
    ]
    sql = "SELECT {} AS total FROM db.orders o JOIN db.rates r ON r.id = ref {}"
    assert has_lower_aggregate(plan_sql(sql.format("sum(amount * rate)", ""), tables))
    assert not has_lower_aggregate(plan_sql(sql.format(items, clauses), tables))


@pytest.mark.parametrize("fact_count", [10, 10**8], ids=["one level", "two levels"])
@pytest.mark.parametrize(
    ("call", "join", "rate"),
    [
        ("sum(amount)", "JOIN", "(3, 1)"),
        ("sum(amount * rate)", "JOIN", "(3, 1)"),
        ("sum(amount * rate)", "LEFT JOIN", "(3, 1)"),
        ("avg(amount * rate)", "JOIN", "(2, 0)"),
        ("sum(rate * amount * o.id)", "JOIN", "(2, 0)"),
        ("count(rate * amount * o.id)", "LEFT JOIN", "(3, 1)"),
        ("sum(amount * (rate + 1) * rate)", "JOIN", "(2, -1)"),
    ],
)
def test_overflow_that_only_the_lower_level_would_have_does_not_stop_the_view(call, join, rate, fact_count):
    orders = "VALUES (1, 1, 5.25), (2, 2, '9e19'), (3, 2, '9e19'), (4, 1, NULL), (5, 1, -0.125)"
    tables = LiteralTables(
        orders=("id BIGINT; ref BIGINT; amount DECIMAL(38,18)", fact_count, orders),
        rates=("id BIGINT; rate INTEGER", 2, f"VALUES (1, 3), {rate}"),
    )
    sql = f"SELECT {call} AS total FROM db.orders o {join} db.rates r ON r.id = ref"
    cluster = tables.load_view(sql, worker_count=2)
    assert count_view_rows(cluster) == tables.compute_expected_rows(sql)
    tables.database.execute(
        "UPDATE db.orders SET amount = amount / 2; UPDATE db.rates SET rate = rate * rate"
    )
    tables.database.execute("UPDATE db.orders SET amount = 7 WHERE ref = 2")
    tables.upsert_tables(cluster)
    assert count_view_rows(cluster) == tables.compute_expected_rows(sql)


def test_lower_sum_of_over_38_digits_blocks_the_view_only_while_the_join_keeps_it():
    tables = LiteralTables(
        orders=(
            "id BIGINT; ref BIGINT; amount DECIMAL(38,18)",
            10**8,
            "VALUES (1, 2, '9e19'), (2, 2, '9e19')",
        ),
        rates=("id BIGINT; rate INTEGER", 2, "VALUES (2, 1)"),
    )
    sql = "SELECT sum(amount * rate) AS total FROM db.orders JOIN db.rates r ON r.id = ref"
    cluster = tables.load_view(sql)
    assert has_lower_aggregate(cluster.plan) and "DECIMAL(38,18)" in cluster.errors.describe_blocking()
    tables.database.execute("UPDATE db.orders SET ref = 1 WHERE id = 1")
    tables.upsert_tables(cluster, "orders")
    assert count_view_rows(cluster) == tables.compute_expected_rows(sql)


@pytest.mark.parametrize(
    ("sql_type", "amount"), [("INTEGER", 2), ("INTEGER", 2 * 10**9), ("DECIMAL(18,2)", 9 * 10**15)]
)
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum(amount * rate) AS total FROM db.orders JOIN db.rates r ON r.id = ref",
        "SELECT avg(x) FROM (SELECT 2 * (rate * amount) x FROM db.orders JOIN db.rates r ON r.id = ref)",
    ],
)
def test_verification_accepts_a_product_of_38_digits(sql_type, amount, sql, tmp_path):
    tables = LiteralTables(
        orders=(f"id BIGINT; ref BIGINT; amount {sql_type}", 10**8, f"VALUES (1, 1, {amount})"),
        rates=("id BIGINT; rate INTEGER", 1, "VALUES (1, 3)"),
    )
    cluster = tables.load_view(sql)
    verify_literal_view(tables, cluster, sql, tmp_path)
    tables.database.execute("UPDATE db.orders SET amount = amount + 1")
    with pytest.raises(AssertionError, match="in the view but not in the join"):
        verify_literal_view(tables, cluster, sql, tmp_path)
