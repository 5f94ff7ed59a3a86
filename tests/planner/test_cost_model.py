from dataclasses import replace

import pytest
from msgspec import structs

from crossfeed.config.sources import MongoConfig
from crossfeed.model.access import AccessEstimate, LookupTotals
from crossfeed.model.plan import Mirror, Semijoin
from crossfeed.model.schema import Column, TableProfile, TableSchema
from crossfeed.planner.cost_model import CostModel, Observation

TABLE = TableSchema("tms", "shipments", (Column("_id", "VARCHAR"), Column("order_id", "BIGINT")), ("_id",))
MIRROR = Mirror("shipments", TABLE, 1, (), Semijoin(("order_id",), "orders", ("order_id",), (), (0,)))
QUIET = Observation("lookup", 20_000, 1_000_000, 0, 0.0, LookupTotals(), 30.0, 1.0, 0.0, False)
FULL = replace(QUIET, path="mirror", row_count=1_000_000, byte_count=50_000_000)


def create_model(share=0.02, history_seconds=900, indexed_columns=("order_id",), **settings):
    profile = TableProfile(20, 1.0, True, history_seconds, frozenset(indexed_columns))
    config = MongoConfig(type="mongodb", urls=["mongodb://host/db"], egress_cost_per_gb=0.09, **settings)
    return CostModel(MIRROR, AccessEstimate(1_000_000, profile, 3_000_000 * share, share), config)


@pytest.mark.parametrize(
    ("options", "path", "reason"),
    [
        ({}, "lookup", "of a full scan"),
        ({"share": 1}, "mirror", "no other path"),
        ({"share": 0.4, "max_mirror_bytes": "10MB"}, "lookup", "max_mirror_bytes"),
        ({"history_seconds": 300}, "mirror", "history of 300 s is shorter"),
        ({"history_seconds": 300, "max_mirror_bytes": 1}, "mirror", "would save about 19,598,500 bytes"),
        ({"history_seconds": 300, "max_log_delay": 120}, "lookup", "of a full scan"),
        ({"history_seconds": 300, "share": 1, "access": "lookup"}, "lookup", "access ="),
        ({"history_seconds": 0, "access": "lookup"}, "mirror", "cannot look up"),
        ({"indexed_columns": (), "access": "lookup"}, "mirror", "no index on order_id"),
        ({"access": "mirror"}, "mirror", "access ="),
    ],
)
def test_first_path(options, path, reason):
    choice = create_model(**options).choose_first_path(is_scan_free=False)
    assert choice.path == path
    assert reason in choice.reason


@pytest.mark.parametrize(("key_count", "path"), [(3, "mirror"), (20_000_000, "lookup")])
def test_few_keys_with_very_many_rows_are_not_looked_up(key_count, path):
    model = create_model()
    model = replace(model, estimate=AccessEstimate(10**9, model.estimate.profile, key_count, 0.02))
    assert model.choose_first_path(is_scan_free=False).path == path


@pytest.mark.parametrize(
    ("has_external_keys", "settings", "path"),
    [
        (True, {}, "mirror"),
        (False, {}, "lookup"),
        (True, {"max_log_delay": 60}, "lookup"),
        (True, {"access": "lookup"}, "lookup"),
    ],
)
def test_other_sources_do_not_depend_on_a_history_that_ends_with_its_session(
    has_external_keys, settings, path
):
    model = create_model(**settings)
    profile = structs.replace(model.estimate.profile, has_session_history=True)
    estimate = structs.replace(model.estimate, profile=profile, has_external_keys=has_external_keys)
    choice = replace(model, estimate=estimate).choose_first_path(is_scan_free=False)
    assert choice.path == path
    assert ("max_log_delay is above 60 s" in choice.reason) == (path == "mirror")


def test_shared_scan_is_cheaper_than_lookups():
    assert create_model().choose_first_path(is_scan_free=True).path == "mirror"


@pytest.mark.parametrize(
    "statistics",
    [
        {"spent_cost": 0.002},
        {"lag_seconds": 800},
        {"recent": LookupTotals(seconds=20), "backlog_seconds": 15},
        {"recent": LookupTotals(query_count=200)},
    ],
)
def test_lookups_end_only_if_the_budget_allows(statistics):
    observed = replace(QUIET, **statistics)
    assert create_model(max_queries_per_second=10).choose_next_path(observed).path == "mirror"
    assert not create_model(max_queries_per_second=10, max_mirror_bytes="55MB").choose_next_path(observed)


@pytest.mark.parametrize(
    "statistics", [{"spent_cost": 0.001}, {"lag_seconds": 600}, {"recent": LookupTotals(seconds=20)}]
)
def test_lookups_outlast_a_burst_or_a_delay(statistics):
    assert not create_model().choose_next_path(replace(QUIET, **statistics))


@pytest.mark.parametrize("budget", range(30_000_000, 80_000_000, 5_000_000))
def test_no_budget_moves_a_mirror_in_both_directions(budget):
    model = create_model(max_mirror_bytes=budget)
    shrinks = model.choose_next_path(FULL) is not None
    grows = model.choose_next_path(replace(QUIET, spent_cost=1.0)) is not None
    assert shrinks == (budget < FULL.byte_count)
    assert not (shrinks and grows)


@pytest.mark.parametrize(
    ("options", "path", "cause"),
    [
        ({}, "lookup", "may need all of its rows"),
        ({"history_seconds": 300}, "mirror", "history of 300 s"),
        ({"access": "mirror"}, "mirror", 'access = "mirror"'),
    ],
)
def test_excess_size_has_a_cause(options, path, cause):
    assert cause in create_model(max_mirror_bytes=1, **options).explain_excess_size(path)
