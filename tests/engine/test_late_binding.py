"""Late-bound dimensions: their changes touch no fact row, and no failure in a flat row goes unnoticed."""

from collections import Counter
from decimal import Decimal
from random import Random

import pyarrow as pa
import pytest
from msgspec.structs import replace

from crossfeed.engine.operators.binding_check import BindingCheckOperator
from crossfeed.model.changes import Changes, Operation
from crossfeed.model.errors import DataError
from tests.engine.local_cluster import LocalCluster
from tests.engine.random_view import RandomView
from tests.engine.reference import ReferenceDatabase
from tests.engine.restartable_cluster import RestartableCluster
from tests.planner.catalog import build_table, plan_sql

pytestmark = pytest.mark.slow

TABLES = (
    build_table("db.orders", "id BIGINT; carrier_id BIGINT; amount DECIMAL(12,2)", 10**8),
    replace(
        build_table("db.rates", "carrier_id BIGINT; rate DECIMAL(12,2); tier VARCHAR; zone_id BIGINT", 1000),
        shard_count=2,
    ),
    build_table("db.zones", "zone_id BIGINT; name VARCHAR", 10),
)
RATED = "FROM db.orders LEFT JOIN db.rates USING (carrier_id)"
VIEWS = {
    "column": f"SELECT id, tier {RATED}",
    "product": f"SELECT round(amount * rate, 2) {RATED}",
    "case": f"SELECT CASE tier WHEN 'gold' THEN amount * 0.9 WHEN 'basic' THEN amount END {RATED}",
    "filter": f"SELECT id {RATED} WHERE amount > rate AND id % 2 = 0 AND upper(tier) <> 'GOLD'",
    "written first": "SELECT id, amount / rate FROM db.rates JOIN db.orders USING (carrier_id)",
    "fact condition": "SELECT id, tier FROM db.orders o LEFT JOIN db.rates r "
    "ON o.carrier_id = r.carrier_id AND id > 3",
    "snowflake": f"SELECT id, tier || name {RATED} JOIN db.zones USING (zone_id)",
}
RANDOM_VIEWS = [
    "SELECT a.id, b.u, a.d * b.d + c.n AS x FROM db.t0 a LEFT JOIN db.t1 b ON b.id = a.n "
    "JOIN db.t2 c ON c.id = a.k AND c.d <= a.d WHERE b.name IS DISTINCT FROM a.name",
    "SELECT a.id, b.u, c.name FROM db.t0 a LEFT JOIN db.t1 b ON b.id = a.n AND a.d > 0 "
    "LEFT JOIN db.t2 c ON c.id = b.k AND c.d <> b.d",
    "SELECT a.span, a.d + b.d AS x, c.u FROM db.t0 a LEFT JOIN db.t1 b ON b.n = a.id "
    "LEFT JOIN db.t2 c ON c.k = b.k WHERE a.raw <> 'x'",
]


class RatedOrders:
    def __init__(self, sql):
        self.cluster = RestartableCluster(plan_sql(sql, TABLES), 3, Random(0))
        self.cluster.hot_key_row_count = 10**9
        self._sql, self._rows = sql, {table.schema.name: {} for table in TABLES}

    def apply_rows(self, name, rows, operation=Operation.UPSERT, shard=0):
        """Return the number of fact rows that the change has deleted or inserted."""
        for row in rows:
            self._rows[name][shard, row[0]] = row if operation == Operation.UPSERT else None
        inputs = {
            (mirror.name, shard): changes.select_columns(mirror.table.arrow_schema.names)
            for mirror in self.cluster.plan.mirrors
            for changes in [Changes.from_rows(build_rows(name, rows), operation)]
            if mirror.table.name == name
        }
        return sum(len(result.deltas.get("view", ())) for result in self.cluster.apply(inputs))

    def assert_exact(self):
        reference = ReferenceDatabase()
        for schema in (table.schema for table in TABLES):
            reference.store_table(
                schema, build_rows(schema.name, filter(None, self._rows[schema.name].values()))
            )
        reference.create_view("rated", self._sql)
        reference.assert_view_equals("rated", self.cluster)


def build_rows(name, rows):
    [schema] = [table.schema.arrow_schema for table in TABLES if table.schema.name == name]
    return pa.Table.from_pylist([dict(zip(schema.names, row, strict=True)) for row in rows], schema)


@pytest.fixture
def checks(monkeypatch):
    """Has an item for each step in which a range has joined its changes to the dimensions."""
    calls, check = [], BindingCheckOperator._check_changed_tuples
    monkeypatch.setattr(
        BindingCheckOperator, "_check_changed_tuples", lambda *arguments: calls.append(check(*arguments))
    )
    return calls


@pytest.mark.parametrize("sql", VIEWS.values(), ids=VIEWS)
def test_change_of_a_dimension_visits_no_fact_row(sql, checks):
    view = RatedOrders(sql)
    view.apply_rows("orders", [(key, key % 3, key) for key in range(30)])
    for change in (
        ("zones", [(1, "north"), (2, "south")]),
        ("rates", [(0, 2, "gold", 1), (1, 3, "basic", 2)]),
        ("rates", [(0, 5, "basic", 2)]),
        ("rates", [(1, 4, "gold", 1)], Operation.UPSERT, 1),
        ("zones", [(2, "east")]),
        ("rates", [(1, None, None, None)], Operation.DELETE),
    ):
        assert view.apply_rows(*change) == 0
        view.assert_exact()
    assert checks == []


def test_update_of_the_left_side_of_a_left_join_rewrites_no_fact_row():
    view = RatedOrders("SELECT carrier_id, tier, id FROM db.rates LEFT JOIN db.orders USING (carrier_id)")
    view.apply_rows("orders", [(key, key % 3, key) for key in range(30)])
    for shard in range(2):
        assert view.apply_rows("rates", [(0, 1, "basic", 0), (7, 1, "basic", 0)], shard=shard) == 11
    assert view.apply_rows("rates", [(0, 1, "gold", 0)]) == 0
    view.assert_exact()


def test_overflow_blocks_only_while_a_visible_row_has_it(checks):
    view = RatedOrders(f"SELECT amount * rate AS cost {RATED} WHERE tier <> 'hidden'")
    view.apply_rows("orders", [(0, 0, 10**9), *((key, 1, 1) for key in range(1, 30))])
    view.apply_rows("rates", [(0, 10**9, "hidden", 0), (1, 10**9, "shown", 0)])
    view.assert_exact()
    view.cluster.restart_workers(2)
    view.apply_rows("rates", [(0, 10**9, "shown", 0)])
    [error] = view.cluster.errors.blocking.examples
    assert (error.table, error.key, error.column) == ("db.orders", "id = 0", "cost")
    view.cluster.restart_workers(1)
    view.apply_rows("orders", [(1, 1, 2)])
    assert view.cluster.errors.blocking.count == 1
    for rate in range(1, 6):
        checks.clear()
        view.apply_rows("rates", [(0, rate, "shown", 0), (1, rate, "shown", 0)])
        view.assert_exact()
    assert checks == [], "the bounds no longer include the replaced rates"


def test_dimension_reveals_a_failing_fact_row():
    view = RatedOrders("SELECT amount::TINYINT, tier FROM db.orders JOIN db.rates USING (carrier_id)")
    view.apply_rows("orders", [(0, 0, 1000), (1, 1, 1)])
    view.apply_rows("rates", [(1, 1, "", 0)])
    assert (
        Counter(view.cluster.read_view()[0].to_pylist()) == {1: 1} and not view.cluster.errors.blocking.count
    )
    for operation, expected_count in ((Operation.UPSERT, 1), (Operation.DELETE, 0)):
        view.apply_rows("rates", [(0, 1, "", 0)], operation)
        assert view.cluster.errors.blocking.count == expected_count


@pytest.mark.parametrize(
    "expression",
    [
        "amount * rate",
        "(amount + rate)::DECIMAL(11,1)",
        "(amount - rate)::UINTEGER",
        "(amount / rate)::BIGINT",
        "amount % rate",
        "id * zone_id - 1",
        "-abs(id - zone_id)",
        "round(amount * rate)::INTEGER",
        "id + coalesce(zone_id, 9223372036854775807)",
        "CASE WHEN amount > 5 THEN tier::INTEGER END",
        "CASE WHEN amount < rate THEN id * id ELSE zone_id END",
        "tier = id",
        "(tier || id)::SMALLINT",
        "greatest(amount, rate)::REAL::INTEGER",
    ],
)
def test_view_blocks_exactly_when_reading_it_would_fail(expression):
    random, plan = (
        Random(0),
        plan_sql(f"SELECT {expression} AS x, amount, rate, tier, zone_id {RATED}", TABLES),
    )
    decimals, integers = [0, 1, -7, 10**5, Decimal("9999999999.99")], [0, 3, 2**32, -(2**63), 2**63 - 1]
    outcomes = set()
    for _ in range(16):
        orders = [(random.choice(integers), random.choice([0, 0, 0, 1]), random.choice(decimals))]
        rates = [(0, random.choice(decimals), random.choice(["1", "x"]), random.choice(integers))]
        cluster = LocalCluster(plan, 1)
        rows = {"orders": orders, "rates": rates}
        cluster.apply({(f"db_{name}", 0): Changes.from_rows(build_rows(name, rows[name])) for name in rows})
        try:
            has_failed = cluster.read_view() is None
        except DataError:
            has_failed = True
        assert bool(cluster.errors.blocking.count) == has_failed, rows
        outcomes.add(has_failed)
    assert outcomes == {False, True}


@pytest.mark.parametrize("sql", RANDOM_VIEWS, ids=["star", "snowflake", "left-side"])
@pytest.mark.parametrize("seed", range(5))
def test_view_with_dimensions_equals_query_from_scratch(seed, sql):
    random = Random(seed)
    while not (view := RandomView(random, sql=sql)).plan.binding:
        pass
    cluster = RestartableCluster(view.plan, 3, random)
    for step in range(10):
        cluster.apply(view.change_tables(is_first_step=step < 2))
        view.assert_exact(cluster)
        if random.random() < 0.2:
            cluster.restart_workers(random.randint(1, 4))
