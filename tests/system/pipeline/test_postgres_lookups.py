"""Views that look up their orders in PostgreSQL, under load and through restarts."""

import pytest

from crossfeed.config.loader import load_config
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import read_view_snapshot
from crossfeed.testbed.environment import FreightEnvironment
from crossfeed.testbed.freight.tables import FreightSize
from crossfeed.testbed.pipeline import Pipeline
from tests.system.pipeline.checks import SampleLog
from tests.waiting import wait_for_exit

pytestmark = [pytest.mark.system, pytest.mark.slow]

JOIN = "FROM tms.shipments s LEFT JOIN erp.orders o ON o.order_id = s.order_id"
VIEWS = {
    "held": f"SELECT s._id, o.amount {JOIN} WHERE s.status = 'held'",
    "paid": f"SELECT s._id, o.note {JOIN} AND o.status = 'paid'",
}


@pytest.mark.parametrize("view_names", [["held", "paid"], ["paid"]])
def test_views_are_exact(view_names):
    settings = {
        "erp": {"access": "lookup", "filter_publication": len(view_names) == 1},
        "tms": {"access": "mirror"},
    }
    with FreightEnvironment(
        FreightSize(orders=20_000, shipments=3_000), source_settings=settings
    ) as environment:
        environment.views = {name: VIEWS[name] for name in view_names}
        environment.write_config()
        with Pipeline(environment.config_path) as pipeline:
            log = SampleLog(environment, pipeline)
            with environment.create_load():
                for role in (None, "capture", "coordinator"):
                    if role:
                        processes = pipeline.get_role_processes()[role]
                        pipeline.kill_role(role)
                        wait_for_exit(processes)
                    for name in view_names:
                        log.read_new_versions(name, 15)
                    environment.proxies["erp"][0].set_delay(1, log_only=True)
            log.check_all()
            views = read_view_snapshot(open_storage(load_config(environment.config_path)).metadata)
            assert {record.partial_mirrors["erp_orders"].path for record in views.records.values()} == {
                "lookup"
            }
