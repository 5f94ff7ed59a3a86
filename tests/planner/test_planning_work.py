"""The work of planning, counted in bound queries."""

from unittest.mock import patch

import pytest

from crossfeed.planner.binder import Binder
from tests.planner.catalog import plan_sql


def count_bound_queries(layer_count):
    """Each layer reads the one below it twice."""
    views = {"layer_0": "SELECT order_id FROM erp.orders"}
    for index in range(layer_count):
        views[f"layer_{index + 1}"] = (
            f"SELECT order_id FROM layer_{index} JOIN layer_{index} b USING (order_id)"
        )
    with patch.object(Binder, "_bind_query", autospec=True, side_effect=Binder._bind_query) as bind_query:
        plan_sql(f"SELECT order_id FROM layer_{layer_count}", **views)
    return bind_query.call_count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each reference binds the lower view again")
def test_work_is_linear_in_the_number_of_views():
    assert count_bound_queries(3) <= 2 * count_bound_queries(1)
