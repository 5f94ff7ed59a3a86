"""`crossfeed check` warns of the plans that store pairs of rows."""

import pytest

from crossfeed.planner.state_growth import list_growth_warnings
from tests.planner.catalog import plan_sql

EARLIER = "FROM erp.orders p WHERE p.customer_id = o.customer_id AND p.order_id < o.order_id"


@pytest.mark.parametrize(
    ("value", "has_warning"),
    [
        (f"(SELECT median(p.amount) {EARLIER})", True),
        (f"(SELECT sum(p.amount) {EARLIER})", False),
        (f"(SELECT p.status {EARLIER} ORDER BY p.amount LIMIT 2 OFFSET 1)", False),
        ("(SELECT max(city) FROM tms.shipments s WHERE s.order_id = o.order_id)", False),
        ("median(amount) OVER (PARTITION BY customer_id ORDER BY order_id)", False),
    ],
)
def test_stored_pairs_cause_a_warning(value, has_warning):
    assert bool(list_growth_warnings(plan_sql(f"SELECT {value} AS x FROM erp.orders o"))) == has_warning
