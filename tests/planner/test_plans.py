"""The physical plan: which inputs are used directly, repartitioned or replicated."""

from pathlib import Path

import msgspec
import pytest

from crossfeed.model.plan import Plan
from crossfeed.planner.explain import format_plan
from tests.planner.catalog import TABLES, plan_sql, replace_tables

FREIGHT_SQL = """
SELECT o.order_id, o.amount, s._id AS shipment_id, s.city, t.tier, r.rate
FROM erp.orders o
LEFT JOIN tms.shipments s ON s.order_id = o.order_id
LEFT JOIN crm.tiers t ON t.customer_id = o.customer_id
LEFT JOIN warehouse.rates r ON r.carrier_id = s.carrier_id
"""


def read_fixtures():
    """Each fixture is a `# title` line, the SQL, a blank line, and the output of `format_plan`."""
    for text in ("\n" + Path(__file__).with_name("plans.txt").read_text()).split("\n# ")[1:]:
        title, body = text.split("\n", 1)
        yield pytest.param(*body.strip().split("\n\n"), id=title)


@pytest.mark.parametrize(("sql", "expected_plan"), list(read_fixtures()))
def test_plan_equals_fixture(sql, expected_plan):
    assert format_plan(plan_sql(sql)) == expected_plan


@pytest.mark.parametrize("join", ["LEFT JOIN", "JOIN"])
@pytest.mark.parametrize("scale", [0, 0.001, 1, 30])
def test_orders_are_never_repartitioned_by_a_dimension_key(join, scale):
    tables = [
        msgspec.structs.replace(t, estimated_row_count=int(t.estimated_row_count * scale)) for t in TABLES
    ]
    plan = plan_sql(FREIGHT_SQL.replace("LEFT JOIN", join), tables)

    *exchanges, view = plan.stages
    assert [(stage.inputs, stage.partition_by) for stage in exchanges] == [
        (("tms_shipments",), ("order_id",)),
        (("crm_tiers",), ()),
        (("warehouse_rates",), ()),
    ]
    assert view.inputs == ("erp_orders", *(stage.name for stage in exchanges))
    assert view.key_inputs == (0, 1)
    assert plan.mirrors[-1].name == "erp_orders"


def test_primary_key_of_a_sharded_table_is_not_unique():
    plan = plan_sql(FREIGHT_SQL, replace_tables(tiers={"shard_count": 2}))
    assert plan.stages[-1].key_inputs == (0, 1, 2)


def test_dimension_too_large_to_replicate_is_joined_in_its_own_partitions():
    tables = replace_tables(orders={"estimated_row_count": 2 * 10**9}, tiers={"estimated_row_count": 10**8})
    plan = plan_sql("SELECT order_id, tier FROM erp.orders LEFT JOIN crm.tiers USING (customer_id)", tables)
    assert plan.stages[-1].inputs == ("erp_orders_by_customer_id", "crm_tiers")


@pytest.mark.parametrize("join", ["LEFT JOIN", "JOIN"])
@pytest.mark.parametrize("condition", ["", "WHERE t.tier = 'gold'"])
def test_dimension_is_joined_in_the_last_stage_unless_it_filters(join, condition):
    plan = plan_sql(
        f"""SELECT t.tier, p.status FROM erp.orders o {join} crm.tiers t USING (customer_id)
        LEFT JOIN erp.orders p ON p.order_id = o.parent_id {condition}"""
    )
    assert ("crm_tiers_replicated" in plan.stages[-1].inputs) == (not condition)


def test_view_plans_like_its_inlined_sql():
    sql = "SELECT f.*, r.rate FROM Shipped f LEFT JOIN warehouse.rates r USING (carrier_id)"
    shipped = "SELECT order_id, carrier_id FROM erp.orders JOIN tms.shipments USING (order_id)"
    assert plan_sql(sql, shipped=shipped) == plan_sql(sql.replace("Shipped", f"({shipped})"))


def test_two_spellings_of_a_table_share_one_mirror():
    plan = plan_sql("SELECT a.status, b.amount FROM erp.orders a JOIN erp.public.ORDERS b USING (order_id)")
    assert [[column.name for column in mirror.table.columns] for mirror in plan.mirrors] == [
        ["order_id", "amount", "status"]
    ]


def test_plan_survives_storage():
    plan = plan_sql(FREIGHT_SQL + "WHERE o.amount > 0")
    assert msgspec.json.decode(msgspec.json.encode(plan), type=Plan) == plan


def test_filtered_dimension_stays_one_beside_a_fallible_join_condition():
    plan = plan_sql(
        """SELECT o.order_id, t.tier FROM erp.orders o LEFT JOIN crm.tiers t USING (customer_id)
        LEFT JOIN erp.orders p ON p.order_id = o.order_id AND p.amount <= o.amount + 3
        WHERE t.tier IS DISTINCT FROM 'blocked'"""
    )
    assert plan.binding and plan.view.inputs[plan.binding.fact_input_count :] == ("crm_tiers_replicated",)
