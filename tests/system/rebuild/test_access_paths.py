"""Partial mirrors on the real stores, under load. The tests share one pipeline, and run in order."""

import pymongo
import pytest

from crossfeed.testbed.environment import LOOKUP_VIEWS, FreightEnvironment
from crossfeed.testbed.freight.tables import FreightSize
from tests.system.pipeline.checks import SampleLog
from tests.system.rebuild.support import drop_slot

pytestmark = [pytest.mark.system, pytest.mark.slow]

SIZE = FreightSize(20_000, 6_000)


@pytest.fixture(scope="module")
def environment():
    with FreightEnvironment(
        SIZE,
        shard_counts={"erp": 2},
        extra_views=LOOKUP_VIEWS,
        source_settings={"erp": {"access": "prefilter"}, "tms": {"access": "prefilter"}},
        has_order_id_index=True,
    ) as environment:
        yield environment


def read_record(pipeline, view_name="freight"):
    return next(record for record in pipeline.read_views().records.values() if record.name == view_name)


def read_paths(pipeline, view_name="freight"):
    return {name: state.path for name, state in read_record(pipeline, view_name).partial_mirrors.items()}


def read_new_versions(log, count=5):
    for view_name in LOOKUP_VIEWS:
        log.read_new_versions(view_name, count)


def change_settings(environment, pipeline, **settings):
    environment.source_settings["tms"] = settings
    environment.write_config()
    assert pipeline.reload()


def test_views_are_exact_with_a_share_of_the_rows(environment, pipeline):
    assert read_paths(pipeline) == {"erp_orders": "prefilter", "tms_shipments": "lookup"}
    assert read_paths(pipeline, "held") == {"erp_orders": "lookup", "tms_shipments": "prefilter"}
    sizes = read_record(pipeline).mirror_sizes
    assert 0 < sizes["erp_orders"].row_count < SIZE.orders / 5
    assert 0 < sizes["tms_shipments"].row_count < SIZE.shipments / 5
    log = SampleLog(environment, pipeline)
    with environment.create_load():
        read_new_versions(log, 15)
        pipeline.run_command("verify")
        explanation = pipeline.run_command("explain")
    log.check_all()
    for text in ("access tms.shipments: lookup", "hit rate", "a day of lookups: estimated", "    lookup: "):
        assert text in explanation


def test_each_role_is_killed(environment, pipeline):
    log = SampleLog(environment, pipeline)
    with environment.create_load():
        for role in ("capture", "worker", "coordinator"):
            pipeline.kill_role(role)
            read_new_versions(log)
    log.check_all()


@pytest.mark.parametrize(
    ("source", "view_name", "other"), [("tms", "freight", "erp"), ("erp", "held", "tms")]
)
def test_late_log_does_not_hold_back_the_other_source(environment, pipeline, source, view_name, other):
    log, proxy = SampleLog(environment, pipeline), environment.proxies[source][0]
    sql = "SELECT source, status FROM crossfeed.positions WHERE view_name = %s AND shard = 0"
    with environment.create_load():
        proxy.set_delay(600, log_only=True)
        pipeline.wait_for(lambda: (source, "lagging") in pipeline.query(sql, view_name))
        log.read_new_versions(view_name, 10)
        assert (other, "fresh") in pipeline.query(sql, view_name)
        proxy.set_delay(0)
        read_new_versions(log)
    log.check_all()


def test_gaps_are_repaired(environment, pipeline):
    log = SampleLog(environment, pipeline)
    with pipeline.pause_role("capture"), pymongo.MongoClient(environment.dataset.urls["tms"][0]) as client:
        client.get_default_database().shipments.aggregate([{"$out": "shipments"}])
        drop_slot(environment.dataset.urls["erp"][1])
        with environment.create_load(duration_seconds=2) as load:
            load.wait_until_finished()
    with environment.create_load():
        for view_name in LOOKUP_VIEWS:
            pipeline.wait_for(lambda name=view_name: pipeline.read_generations(name, "erp") == [1, 2])
            pipeline.wait_for(lambda name=view_name: pipeline.has_served_repair(name, "tms"))
        read_new_versions(log)
    log.check_all()


def test_mirror_becomes_full_and_then_partial_while_running(environment, pipeline):
    log, builds = SampleLog(environment, pipeline), pipeline.list_builds("freight")

    def sample_until(predicate):
        pipeline.wait_for(lambda: log.read_view("freight") and predicate())

    def read_size():
        return read_record(pipeline).mirror_sizes["tms_shipments"]

    with environment.create_load():
        change_settings(environment, pipeline, access="mirror")
        sample_until(lambda: "tms_shipments" not in read_paths(pipeline))
        sample_until(lambda: len(pipeline.list_builds("held")) == 1)
        pipeline.run_command("verify")
        full_size = read_size()
        assert full_size.row_count > SIZE.shipments

        change_settings(environment, pipeline, max_mirror_bytes=full_size.byte_count // 2, max_log_delay=60)
        sample_until(lambda: read_size().byte_count < full_size.byte_count // 2)
        read_new_versions(log)
    log.check_all()
    assert read_paths(pipeline)["tms_shipments"] == "lookup"
    assert pipeline.list_builds("freight") == builds


def test_budget_below_the_needed_rows_is_reported(environment, pipeline):
    change_settings(environment, pipeline, max_mirror_bytes=1000, max_log_delay=60)
    warning = "it exceeds max_mirror_bytes, because the view may need all of its rows"
    pipeline.wait_for(
        lambda: f"view 'freight', mirror of tms.shipments: {warning}" in pipeline.log_path.read_text()
    )
    for command in ("explain", "status"):
        pipeline.wait_for(lambda command=command: warning in pipeline.run_command(command))


def test_view_waits_and_says_why_when_the_history_runs_out(environment, pipeline):
    log, [proxy] = SampleLog(environment, pipeline), environment.proxies["tms"]
    with environment.create_load(), pymongo.MongoClient(environment.dataset.urls["tms"][0]) as client:
        client.admin.command("setParameter", minSnapshotHistoryWindowInSeconds=1)
        proxy.set_delay(600, log_only=True)
        pipeline.wait_for_status("freight", "stale", "minSnapshotHistoryWindowInSeconds")
        log.read_view("freight")
        client.admin.command("setParameter", minSnapshotHistoryWindowInSeconds=300)
        proxy.set_delay(0)
        pipeline.wait_for_status("freight", "fresh")
        read_new_versions(log)
    log.check_all()
