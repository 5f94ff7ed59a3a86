"""The first access paths of views that read one table."""

import pytest
from msgspec.structs import replace

from crossfeed.catalog.origins import choose_origins
from crossfeed.config.pipeline import Config
from crossfeed.model.access import AccessEstimate
from crossfeed.model.schema import TableProfile
from crossfeed.planner.access import add_reductions
from crossfeed.storage.records import Catalog, ViewDefinition, ViewSnapshot
from tests.planner.catalog import plan_sql

SOURCES = {"erp": {"type": "postgres", "urls": ["postgresql://localhost/erp"]}}
CONFIG = Config.model_validate(
    {"storage": {"url": "data"}, "sources": SOURCES, "views": {"view": {"sql": ""}}}
)
ESTIMATE = AccessEstimate(10**7, TableProfile(row_size=50, selectivity=0.3))


def define_view(build, customer_id):
    plan = plan_sql(f"SELECT order_id FROM erp.orders WHERE customer_id = {customer_id}")
    plan, estimates = add_reductions(plan, lambda mirror: ESTIMATE)
    return replace(ViewDefinition(f"view{build}", build, "", ({},), plan), estimates=estimates)


def choose_views(views, existing=()):
    return choose_origins(CONFIG, views, existing, ViewSnapshot(Catalog(), {}))


def collect_paths(views):
    return {estimate.path for view in views for estimate in view.estimates.values()}


@pytest.mark.parametrize(
    ("customer_ids", "expected_path"),
    [([1, 2, 3], "prefilter"), ([1, 2, 3, 4], "mirror"), ([1, 1, 1, 1, 1], "prefilter")],
)
def test_table_is_mirrored_in_full_once_its_partial_mirrors_cost_a_scan(customer_ids, expected_path):
    views = [define_view(*item) for item in enumerate(customer_ids, 1)]
    assert collect_paths(choose_views(views)) == {expected_path}
    assert collect_paths(choose_views(views[-1:], choose_views(views[:-1]))) == {expected_path}
