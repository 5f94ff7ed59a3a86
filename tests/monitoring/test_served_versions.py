import pytest

from crossfeed.model.addresses import Address
from crossfeed.model.errors import TransientError
from crossfeed.model.status import ShardStatus, ViewStatus
from crossfeed.monitoring.metrics import format_metrics
from crossfeed.monitoring.monitor import HistoryPoint
from crossfeed.monitoring.report import BuildStatus, PipelineStatus, ShardPosition
from crossfeed.monitoring.served_versions import ServedVersions
from crossfeed.monitoring.tables import build_tables
from crossfeed.serving.store.build_reports import build_served_report
from crossfeed.serving.store.view_state import ViewState

pytestmark = pytest.mark.integration

COMMITTED = BuildStatus("ids", 1, 7, "fresh", None, None, (ShardPosition("erp", 0, 1, "0/7", 1, "fresh", 1),))


def build_gateway(version, complete_at=99, message=""):
    shard = ShardStatus("erp", 0, 1, f"0/{version}", complete_at, "stale" if message else "fresh", message)
    return {"ids": ViewStatus("ids", version, (shard,) if version else (), message)}


def test_gateway_that_is_furthest_behind_sets_the_lag():
    [view] = ServedVersions().describe_views([COMMITTED], [build_gateway(7), build_gateway(3, 10)], 100)
    assert (view.state, view.served_version, view.positions[0].position) == ("lagging", 3, "0/3")
    status = PipelineStatus("id", 100, True, (view,))
    assert status.list_problems() == ["view 'ids' is 90 s behind source 'erp'"]
    metrics = format_metrics(status).decode()
    assert 'crossfeed_view_lag_seconds{shard="0",source="erp",view="ids"} 90.0' in metrics
    assert 'crossfeed_view_committed_lag_seconds{shard="0",source="erp",view="ids"} 1.0' in metrics


@pytest.mark.parametrize(
    ("gateways", "state", "problem"),
    [
        ([], "stale", "no gateway"),
        ([{}], "loading", "no gateway serves"),
        ([build_gateway(None, message="the disk is full")], "loading", "the disk is full"),
        ([build_gateway(7, message="no query node holds shard 1")], "stale", "holds shard 1"),
    ],
)
def test_view_that_readers_cannot_follow_is_not_healthy(gateways, state, problem):
    versions = ServedVersions()
    [view] = versions.describe_views([COMMITTED], [build_gateway(7)], 100)
    assert view.state == "fresh"
    [view] = versions.describe_views([COMMITTED], gateways, 105)
    assert (view.state, view.positions[0].lag_seconds) == (state, 6)
    assert problem in PipelineStatus("id", 105, True, (view,)).list_problems()[0]


def test_one_gateway_that_fails_queries_is_a_problem():
    address, views = Address("host", 5433), {"ids": ViewState(build_gateway(7)["ids"])}
    cut_off = build_served_report(address, views, TransientError("etcd is unreachable")).views
    for failing, problem in (
        (cut_off, "etcd is unreachable"),
        (build_gateway(None, message="no S3"), "no S3"),
    ):
        [view] = ServedVersions().describe_views([COMMITTED], [build_gateway(7), failing], 100)
        assert problem in PipelineStatus("id", 100, True, (view,)).list_problems()[0]


def test_new_coordinator_continues_the_last_served_version():
    views = tuple(ServedVersions().describe_views([COMMITTED], [build_gateway(3, 90)], 100))
    for now in (110, 120):
        versions = ServedVersions()
        versions.continue_status(PipelineStatus("id", now - 10, True, views))
        assert not list(versions.describe_views([], [], now))
        [view] = views = tuple(versions.describe_views([COMMITTED], [], now))
        assert (view.last_served_version, view.positions[0].lag_seconds) == (3, now - 90)


def test_version_without_a_time_has_an_unknown_lag():
    views = tuple(ServedVersions().describe_views([COMMITTED], [build_gateway(3, 0.0)], 100))
    (successor := ServedVersions()).continue_status(PipelineStatus("id", 100, True, views))
    for items in (views, tuple(successor.describe_views([COMMITTED], [build_gateway(None)], 110))):
        status = PipelineStatus("id", 110, True, items)
        assert "the lag of view 'ids' behind source 'erp' is unknown" in status.list_problems()
        assert b'crossfeed_view_lag_seconds{shard="0",source="erp",view="ids"} +Inf' in format_metrics(status)
        assert any("unknown" in row for table in build_tables(status) for row in table.rows)
        assert HistoryPoint.from_status(status).lag_seconds == {}
