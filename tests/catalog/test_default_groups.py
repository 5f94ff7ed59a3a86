"""The groups of views that name none."""

from msgspec.structs import replace

from crossfeed.catalog.default_groups import choose_default_groups
from crossfeed.config.pipeline import Config
from crossfeed.model.access import AccessEstimate
from crossfeed.storage.records import ViewDefinition
from tests.planner.catalog import plan_sql

PLAN = plan_sql("SELECT order_id FROM erp.orders")


def choose_groups(read_views, existing_groups=None, large_names=(), **settings):
    config = Config.model_validate(
        {
            "storage": {"url": "data"},
            "sources": {"erp": {"type": "postgres", "urls": ["postgresql://localhost/erp"]}},
            "views": {name: {"sql": "", **settings.get(name, {})} for name in read_views},
        }
    )
    views = {
        name: ViewDefinition(
            name,
            build,
            "",
            (),
            PLAN,
            estimates={PLAN.mirrors[0].name: AccessEstimate(10**7 if name in large_names else 10)},
        )
        for build, name in enumerate(read_views)
    }
    existing = [
        replace(views[name], group_name=group, is_default_group=True)
        for name, group in (existing_groups or {}).items()
    ]
    return choose_default_groups(config, list(views.values()), existing, read_views)


def test_views_that_read_each_other_or_one_large_table_share_a_group():
    read_views = {"a": "a", "b": "ab", "c": "c", "d": "d", "e": "e", "f": "abf"}
    assert choose_groups(read_views, large_names="de") == {"a": "a", "b": "a", "f": "a", "d": "d", "e": "d"}


def test_view_that_links_two_groups_moves_no_other():
    groups = {"a": "a", "b": "a", "c": "c", "d": "c"}
    assert choose_groups({"a": "a", "b": "ab", "c": "c", "d": "cd", "e": "ace"}, groups) == groups | {
        "e": "a"
    }


def test_named_and_aligned_views_are_left_out_and_names_stay_distinct():
    read_views = {"a": "a", "b": "ab", "c": "ac", "d": "ad"}
    assert choose_groups(read_views, c={"group": "a"}, d={"align": True}) == {"a": "a_2", "b": "a_2"}
