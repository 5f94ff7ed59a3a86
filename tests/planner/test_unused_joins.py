"""A left join is removed only if it can change no row, and no lookup depends on it."""

import pytest

from crossfeed.planner.reductions import ReductionFinder
from crossfeed.planner.sandbox import get_empty_sandbox
from tests.planner.catalog import TABLES, plan_sql, replace_tables
from tests.planner.test_plans import FREIGHT_SQL


def list_joined_tables(sql, tables=TABLES):
    plan = plan_sql(sql, tables, freight=FREIGHT_SQL)
    inputs = {name for stage in plan.stages for name in stage.inputs}
    return {mirror.table.name for mirror in plan.mirrors if mirror.name in inputs} - {"orders"}


@pytest.mark.parametrize(
    ("sql", "expected_names"),
    [
        ("SELECT city, sum(amount) FROM freight GROUP BY city", {"shipments"}),
        ("SELECT order_id, tier FROM freight", {"shipments", "tiers"}),
        ("SELECT order_id FROM freight WHERE rate > 1", {"shipments", "tiers", "rates"}),
        ("SELECT order_id FROM freight WHERE amount > 1", {"shipments", "tiers"}),
        ("SELECT order_id FROM erp.orders JOIN warehouse.rates ON carrier_id = parent_id", {"rates"}),
        ("SELECT order_id FROM erp.orders LEFT JOIN warehouse.zones ON carrier_id = parent_id", {"zones"}),
    ],
)
def test_unused_left_joins_on_a_key_are_removed(sql, expected_names):
    assert list_joined_tables(sql) == expected_names


def test_key_that_may_repeat_in_another_shard_keeps_its_join():
    tables = replace_tables(rates={"shard_count": 2})
    assert list_joined_tables("SELECT order_id FROM freight", tables) == {"shipments", "rates"}


def test_mirror_of_a_removed_join_stays_and_is_full():
    plan = plan_sql("SELECT order_id FROM freight", freight=FREIGHT_SQL)
    [rates] = (mirror for mirror in plan.mirrors if mirror.table.name == "rates")
    finder = ReductionFinder(plan, get_empty_sandbox())
    assert (finder.find_predicate(rates), finder.find_semijoins(rates)) == ((), [])
