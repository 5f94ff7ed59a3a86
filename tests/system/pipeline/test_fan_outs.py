"""Fan-outs under load and through SIGKILL, as every reader of the stored view sees them."""

import pytest

from crossfeed.config.loader import load_config
from crossfeed.storage.export_record import read_export_records
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.testbed.environment import FreightEnvironment
from crossfeed.testbed.freight.tables import FreightSize
from crossfeed.testbed.load.generator import LoadRates
from crossfeed.testbed.pipeline import Pipeline
from crossfeed.verification.verifier import verify_view
from tests.export.readers import READERS, count_text_rows
from tests.export.test_pipeline import read_sample as read_exported_sample
from tests.system.pipeline.checks import SampleLog
from tests.waiting import wait_for_exit, wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

# The tier is in a filter, and the rate is combined with the amount.
VIEW_SQL = """SELECT o.order_id, s.city, t.tier, t.credit_limit, o.amount * r.rate AS cost, r.contract
    FROM erp.orders o
    LEFT JOIN tms.shipments s ON s.order_id = o.order_id
    LEFT JOIN crm.tiers t ON t.customer_id = o.customer_id
    LEFT JOIN warehouse.rates r ON r.carrier_id = s.carrier_id
    WHERE t.tier IS DISTINCT FROM 'gold'"""
CONFIG_SECTIONS = """
[views.freight.export]
url = "lake"
interval_seconds = 0.5
"""
RATES = LoadRates(fanout_interval_seconds=2, rate_card_interval_seconds=5)


@pytest.mark.parametrize("query_node_count", [0, 2])
def test_readers_see_exact_versions_when_roles_are_killed(query_node_count):
    def read_export_head():
        record = read_export_records(storage.metadata, config).get("freight")
        return record and record.complete_at and record.head

    size, exported = FreightSize(orders=6_000, shipments=2_000), []
    with FreightEnvironment(size, extra_views={"freight": VIEW_SQL}) as environment:
        environment.write_config(CONFIG_SECTIONS)
        config = load_config(environment.config_path)
        with Pipeline(environment.config_path, query_node_count=query_node_count) as pipeline:
            log = SampleLog(environment, pipeline)
            log.read_view("freight")
            storage = open_storage(config)
            with environment.create_load(RATES):
                for role in ("worker", "coordinator", "query" if query_node_count else "gateway", "all"):
                    head = read_export_head()
                    if role == "all":
                        pipeline.kill()
                        pipeline.worker_count += 1
                        pipeline.start()
                    else:
                        processes = pipeline.get_role_processes()[role]
                        pipeline.kill_role(role)
                        wait_for_exit(processes)
                    log.read_new_versions("freight", 10)
                    wait_until(lambda: read_export_head() not in (head, None, 0))  # noqa: B023
                    exported.append(read_exported_sample(config.exports["freight"], READERS[0]))
                results = list(verify_view(config, storage, "freight", 60))
                assert results and not any(result.differences for result in results)
            log.check_all()
        assert "Traceback" not in pipeline.log_path.read_text()
        with environment.open_oracle() as oracle:
            for positions, rows in exported:
                assert count_text_rows(rows) == oracle.compute_rows("freight", positions)
