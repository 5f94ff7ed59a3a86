"""One group over the four stores, with hot keys, a lookup mirror and an export. The tests run in order."""

import pytest

from crossfeed.config.loader import load_config
from crossfeed.testbed.environment import LOOKUP_VIEWS, FreightEnvironment
from crossfeed.testbed.freight.tables import FreightSize
from crossfeed.testbed.load.generator import LoadRates
from tests.export.readers import read_with_deltalake
from tests.system.pipeline.checks import SampleLog

pytestmark = [pytest.mark.system, pytest.mark.slow]

RATES = LoadRates(100, 30, fanout_interval_seconds=2, rate_card_interval_seconds=5)
VIEWS = {
    "freight": LOOKUP_VIEWS["freight"],
    "customer_orders": """SELECT t.customer_id, t.tier, o.order_id, o.amount, o.item_count
        FROM crm.tiers t LEFT JOIN erp.orders o USING (customer_id)""",
    "costs": """SELECT c.tier, sum(c.amount * r.rate) AS cost
        FROM customer_orders c JOIN warehouse.rates r ON r.carrier_id = c.item_count GROUP BY c.tier""",
    "rate_list": "SELECT carrier_id, rate FROM warehouse.rates",
}


def write_config(environment, view_settings=""):
    export = '[views.rate_list.export]\nurl = "export"\ninterval_seconds = 1\n'
    environment.write_config(f"[cluster]\nhot_key_rows = 20\n{export}")
    text = environment.config_path.read_text()
    environment.config_path.write_text(text.replace('group = "all"\n', f'group = "all"\n{view_settings}\n'))


@pytest.fixture(scope="module")
def environment():
    with FreightEnvironment(
        FreightSize(3_000, 1_000),
        shard_counts={"erp": 2},
        extra_views=VIEWS,
        source_settings={"tms": {"access": "lookup"}},
        has_order_id_index=True,
    ) as environment:
        environment.group_name = "all"
        write_config(environment)
        yield environment


def read_new_versions(environment, log):
    for view_name in environment.views:
        log.read_new_versions(view_name, 3)


def read_group(pipeline):
    [group] = pipeline.read_views().groups.values()
    return group


def test_views_join_a_group_that_has_hot_keys_and_a_lookup_mirror(environment, pipeline):
    log = SampleLog(environment, pipeline)
    assert [len(item.partial_mirrors) for item in read_group(pipeline).mirror_sets.values()].count(1) == 1
    with environment.create_load(RATES):
        pipeline.wait_for(lambda: read_group(pipeline).hot_keys)
        read_new_versions(environment, log)
        environment.views |= {
            "large_orders": "SELECT * FROM customer_orders WHERE amount > 5000",
            "customer_shares": """SELECT c.order_id, c.amount, t.total FROM customer_orders c JOIN
                (SELECT customer_id, sum(amount) AS total FROM customer_orders GROUP BY 1) t
                USING (customer_id)""",
        }
        write_config(environment)
        assert pipeline.reload()
        read_new_versions(environment, log)
        pipeline.kill_role("worker")
        read_new_versions(environment, log)
    log.check_all()
    assert len(pipeline.read_views().catalog.shared_mirrors) == 3
    pipeline.run_command("verify", "--view", "costs")
    expected = sorted(pipeline.query("SELECT carrier_id, rate FROM rate_list"))
    export = load_config(environment.config_path).exports["rate_list"]
    pipeline.wait_for(
        lambda: sorted(tuple(row.values()) for row in read_with_deltalake(export).to_pylist()) == expected
    )


def test_unreachable_source_freezes_only_its_readers(environment, pipeline):
    log, proxy = SampleLog(environment, pipeline), environment.proxies["crm"][0]
    with environment.create_load(RATES):
        proxy.cut()
        pipeline.wait_for_status("costs", "stale")
        version = log.read_view("costs").version
        log.read_new_versions("rate_list", 3)
        pipeline.wait_for_status("rate_list", "fresh")
        assert log.read_view("costs").version == version
        proxy.restore()
        read_new_versions(environment, log)
    log.check_all()


def test_aligned_views_wait_for_their_slowest_source(environment, pipeline):
    log, proxy = SampleLog(environment, pipeline), environment.proxies["tms"][0]
    sql = "SELECT min(lag_seconds), max(lag_seconds) FROM crossfeed.positions WHERE view_name = 'freight'"
    write_config(environment, "align = true")
    assert pipeline.reload()
    with environment.create_load(RATES):
        read_new_versions(environment, log)
        proxy.set_delay(600, log_only=True)
        pipeline.wait_for(lambda: pipeline.query(sql)[0][0] > 8)
        log.read_view("freight")
        proxy.set_delay(0)
        pipeline.wait_for(lambda: pipeline.query(sql)[0][1] < 8)
    log.check_all()
