"""Views are added, edited and removed while the pipeline runs under load. The tests share one pipeline."""

import re
from contextlib import contextmanager

import psycopg
import pymongo
import pytest

from crossfeed.testbed.environment import FREIGHT_VIEW_SQL, FreightEnvironment
from crossfeed.testbed.freight.tables import FreightSize
from crossfeed.testbed.load.generator import LoadRates
from tests.system.pipeline.checks import SampleLog

pytestmark = [pytest.mark.system, pytest.mark.slow]

NOTES_SQL = "SELECT order_id, note FROM erp.orders"
RATES = LoadRates(orders=100, shipments=30)


@pytest.fixture(scope="module")
def environment():
    size, shard_counts = FreightSize(), {"erp": 2}
    with FreightEnvironment(size, shard_counts=shard_counts, extra_views={"notes": NOTES_SQL}) as environment:
        yield environment


def change_views(environment, pipeline, **views):
    """Reload with `views`, of which None removes one, and wait until each has its new build only."""
    old_builds = {name: pipeline.list_builds(name) for name in views}
    environment.views = {name: sql for name, sql in (environment.views | views).items() if sql}
    environment.write_config()
    assert pipeline.reload()
    for name, sql in views.items():
        pipeline.wait_for(lambda name=name: not set(old_builds[name]) & set(pipeline.list_builds(name)))
        if sql:
            pipeline.wait_until_served(name, timeout_seconds=60)


@contextmanager
def record_scans(environment):
    """Yield a list that then gets the column list of each COPY, and each collection that returns rows."""
    scans, server = [], environment.servers["erp"][0]
    with (
        psycopg.connect(server.url, autocommit=True) as connection,
        pymongo.MongoClient(environment.dataset.urls["tms"][0]) as client,
    ):
        connection.execute("ALTER SYSTEM SET log_statement = 'all'")
        connection.execute("SELECT pg_reload_conf()")
        log_size, database = server.log_path.stat().st_size, client.get_default_database()
        database.command("profile", 2)
        yield scans
        database.command("profile", 0)
        connection.execute("ALTER SYSTEM RESET log_statement")
        connection.execute("SELECT pg_reload_conf()")
        scans += re.findall(r"COPY \(SELECT (.*?) FROM", server.log_path.read_bytes()[log_size:].decode())
        scans += database.system.profile.distinct("command.find", {"nreturned": {"$gt": 0}})
        database.system.profile.drop()


def test_view_over_mirrored_columns_reads_no_rows(environment, pipeline):
    with record_scans(environment) as scans:
        change_views(
            environment,
            pipeline,
            cities="SELECT s.city, o.amount FROM tms.shipments s JOIN erp.orders o USING (order_id)",
            from_two_views="SELECT amount, note FROM erp.orders",
        )
    assert scans == []
    SampleLog(environment, pipeline).check_all()


def test_new_column_is_fetched_alone(environment, pipeline):
    with record_scans(environment) as scans:
        change_views(
            environment,
            pipeline,
            notes="SELECT order_id, note, item_count FROM erp.orders",
            cities=environment.views["cities"].replace("s.city", "s.city, s.status"),
        )
    assert set(scans) == {'"item_count", "order_id"', "shipments"}
    pipeline.wait_for(lambda: pipeline.query("SELECT item_count, status FROM notes, cities LIMIT 1"))
    SampleLog(environment, pipeline).check_all()


def test_views_are_added_renamed_and_edited_under_load(environment, pipeline):
    log, worker_processes = SampleLog(environment, pipeline), pipeline.get_role_processes()["worker"]
    edited_sql = FREIGHT_VIEW_SQL.replace(
        "r.rate", "r.rate, o.status, s.scan_count, t.credit_limit, r.contract"
    )
    with environment.create_load(RATES):
        before = log.read_view("freight")
        log.samples.clear()
        change_views(
            environment,
            pipeline,
            freight=edited_sql,
            notes=None,
            renamed_notes=environment.views["notes"],
            mixed="SELECT amount, note, reference FROM erp.orders WHERE order_id % 3 = 0",
        )
        pipeline.wait_for(lambda: pipeline.query("SELECT contract FROM freight LIMIT 1"))
        for view_name in ("freight", "renamed_notes", "mixed"):
            log.read_new_versions(view_name, 2)
    log.check_all()
    after = log.samples[0]
    assert after.version > before.version
    assert all(after.positions[key] >= position for key, position in before.positions.items())
    assert pipeline.get_role_processes()["worker"] == worker_processes
    assert not any(record.repair_counts for record in pipeline.read_views().records.values())


def test_declared_columns_change_without_disturbing_other_views(environment, pipeline):
    """Only the view that reads the retyped column is rebuilt. The load has ended, so rows do not change."""
    cities_builds, freight_builds = pipeline.list_builds("cities"), pipeline.list_builds("freight")
    total_sql = "SELECT sum(scan_count)::BIGINT FROM freight"
    type_sql = "SELECT pg_typeof((NULL::freight).scan_count)"
    [total] = pipeline.query(total_sql)
    text = environment.config_path.read_text().replace(
        'scan_count", type = "BIGINT" }', 'scan_count", type = "INTEGER" }\nunused = "VARCHAR"'
    )
    environment.config_path.write_text(text)
    assert pipeline.reload()
    pipeline.wait_for(
        lambda: pipeline.query(type_sql) == [("integer",)] and pipeline.query(total_sql) == [total]
    )
    assert pipeline.list_builds("cities") == cities_builds
    assert pipeline.list_builds("freight") != freight_builds

    environment.write_config()
    assert pipeline.reload()
    pipeline.wait_for(
        lambda: pipeline.query(type_sql) == [("bigint",)] and pipeline.query(total_sql) == [total]
    )
    pipeline.wait_for(lambda: len(pipeline.list_builds("freight")) == 1)
    SampleLog(environment, pipeline).check_all()


@pytest.mark.parametrize(
    "addition",
    ["[views", '[views.bad]\nsql = "SELECT missing FROM erp.orders"', "[cluster]\nstandby_count = 1"],
)
def test_bad_configuration_changes_nothing(environment, pipeline, addition):
    catalog = pipeline.read_views().catalog
    environment.write_config(addition)
    assert not pipeline.reload()
    environment.write_config()
    assert pipeline.read_views().catalog == catalog


def test_restarted_node_ignores_a_file_that_was_not_accepted(environment, pipeline):
    log = SampleLog(environment, pipeline)
    environment.write_config("[views")
    with environment.create_load(RATES):
        pipeline.kill_role("worker")
        log.read_new_versions("freight", 5)
    environment.write_config()
    log.check_all()


def test_source_is_released_when_it_is_removed_and_loaded_when_it_returns(environment, pipeline):
    views = {"freight": None, "cities": None, "from_two_views": None, "renamed_notes": None, "mixed": None}
    environment.views = {"tiers": "SELECT customer_id, tier FROM crm.tiers"}
    environment.write_config()
    text = environment.config_path.read_text()
    environment.config_path.write_text(
        text[: text.index("[sources.erp]")] + text[text.index("[sources.tms]") :]
    )
    assert pipeline.reload()
    pipeline.wait_for(lambda: len(pipeline.get_role_processes()["capture"]) == 3)
    assert not any(map(pipeline.list_builds, views))
    assert pipeline.read_capture("erp").checkpoint is None

    change_views(environment, pipeline, notes=NOTES_SQL)
    assert pipeline.read_generations("notes", "erp") == [2, 2]
    SampleLog(environment, pipeline).check_all()
