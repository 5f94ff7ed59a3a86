"""Several views over sharded sources, backfilled and maintained under load."""

import pytest

from crossfeed.testbed.environment import FreightEnvironment
from crossfeed.testbed.pipeline import Pipeline
from tests.system.pipeline.checks import SampleLog
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

VIEWS = {
    "order_tiers": "SELECT o.status, t.tier FROM crm.tiers t JOIN erp.orders o USING (customer_id)",
    "express": """SELECT f.order_id, f.amount * f.rate AS cost, upper(f.city) AS city, o.due_date
        FROM freight f JOIN erp.orders o ON o.order_id = f.order_id WHERE o.is_express""",
    "split_orders": """SELECT a.order_id, a._id AS first_id, b._id AS second_id
        FROM tms.shipments a LEFT JOIN tms.shipments b ON b.order_id = a.order_id AND b._id > a._id""",
}


@pytest.fixture(scope="module")
def environment():
    shard_counts = {"erp": 2, "tms": 2, "crm": 2, "warehouse": 2}
    with FreightEnvironment(shard_counts=shard_counts, extra_views=VIEWS) as environment:
        environment.write_config()
        yield environment


def read_statuses(pipeline):
    with pipeline.connect() as connection:
        sql = "SELECT view_name, string_agg(DISTINCT status, ', ') FROM crossfeed.positions GROUP BY 1"
        return dict(connection.execute(sql).fetchall())


def test_views_are_exact_while_one_source_is_cut_off(environment):
    with Pipeline(environment.config_path, worker_count=3) as pipeline:
        log = SampleLog(environment, pipeline)
        with environment.create_load():
            for view_name in environment.views:
                log.read_new_versions(view_name, 5)

            environment.proxies["tms"][1].cut("reset")
            expected = dict.fromkeys(environment.views, "stale") | {"order_tiers": "fresh"}
            wait_until(lambda: read_statuses(pipeline) == expected)
            stopped = log.read_view("freight")
            log.read_new_versions("order_tiers", 10)
            assert log.read_view("freight") == stopped

            environment.proxies["tms"][1].restore()
            log.read_new_versions("freight", 5)
        log.check_all()
        wait_until(lambda: set(read_statuses(pipeline).values()) == {"fresh"})
