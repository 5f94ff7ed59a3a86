"""A backfill step whose join multiplies its rows is refused, and runs again in parts."""

import pytest

from crossfeed.cluster.coordinator.steps.scheduling import Schedule, StepInput
from crossfeed.cluster.coordinator.steps.step_splitting import split_backfill_step
from crossfeed.testbed.servers import PostgresServer
from tests.cluster.test_work_bounds import NON_DIMENSION_SQL, RECORD, expect_failure
from tests.engine.test_late_binding import TABLES
from tests.planner.catalog import plan_sql
from tests.system.rebuild.support import Shop

SCHEDULE = Schedule(
    [StepInput([[((name, 0), None)] for name in ("db_rates", "db_orders", "db_orders")])], RECORD
)


def test_tables_keep_their_order_and_the_last_split_has_no_limit():
    plan = plan_sql(NON_DIMENSION_SQL, TABLES)
    attempts = [split_backfill_step([plan], SCHEDULE, count).steps for count in range(3)]
    assert [len(steps) for steps in attempts] == [1, 32, 512]
    groups = SCHEDULE.steps[0].groups
    assert [step.groups for step in attempts[1]] == [groups[:1]] * 16 + [groups[1:]] * 16
    assert [steps[0].max_join_growth is None for steps in attempts] == [False, False, True]


def test_join_of_groups_is_not_split():
    groups = "SELECT carrier_id, count(*) AS n FROM db.orders GROUP BY ALL"
    plan = plan_sql(f"SELECT n, tier FROM ({groups}) o JOIN db.rates r ON r.zone_id = o.carrier_id", TABLES)
    assert split_backfill_step([plan], SCHEDULE, 0) == SCHEDULE


@expect_failure("more steps would repeat the join of each group or ranked row")
@pytest.mark.parametrize("clause", ["GROUP BY ALL", "ORDER BY id LIMIT 100"])
def test_join_of_groups_or_ranked_rows_has_a_growth_limit(clause):
    rows = f"SELECT carrier_id FROM db.orders {clause}"
    plan = plan_sql(f"SELECT tier FROM ({rows}) o JOIN db.rates r ON r.zone_id = o.carrier_id", TABLES)
    assert split_backfill_step([plan], SCHEDULE, 0).steps[0].max_join_growth


def test_views_are_exact_after_their_steps_were_split(tmp_path):
    with PostgresServer(tmp_path / "postgres") as server:
        shop = Shop(server.url, tmp_path)
        shop.execute("""
            CREATE TABLE orders (id int PRIMARY KEY, zone int);
            INSERT INTO orders SELECT i, i % 50 FROM generate_series(1, 50003) i;
            CREATE TABLE keyless AS SELECT id / 100 AS id, zone FROM orders;
            ALTER TABLE keyless REPLICA IDENTITY FULL;
            CREATE TABLE rates (rate int PRIMARY KEY, zone int);
            INSERT INTO rates SELECT i, i % 49 FROM generate_series(1, 4900) i;
            ANALYZE
        """)
        template = "SELECT count(*) AS n, sum(id * rate) AS total FROM shop.{} JOIN shop.rates USING (zone)"
        shop.views = {"keyed": template.format("orders"), "keyless": template.format("keyless LEFT")}
        shop.write_config()
        with shop.pipeline:
            for name in shop.views:
                shop.pipeline.wait_until_served(name, timeout_seconds=240)
            shop.wait_until_exact()
            shop.execute("DELETE FROM rates WHERE rate = 7")
            shop.wait_until_exact()
    log = shop.pipeline.log_path.read_text()
    assert all(f"view {name!r} splits a backfill step" in log for name in shop.views)
