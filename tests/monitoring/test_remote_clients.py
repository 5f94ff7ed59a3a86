"""Clients on other machines get health and metrics, and no text that can quote a source."""

from types import SimpleNamespace

import pytest
import urllib3

from crossfeed.config.gateway import GatewayConfig
from crossfeed.config.monitoring import MonitoringConfig
from crossfeed.model.addresses import Address
from crossfeed.monitoring.report import BuildStatus, PipelineStatus
from crossfeed.monitoring.server import MonitoringServer

STATUS = PipelineStatus(
    "id", 0, True, (BuildStatus("ids", 1, 7, "stale", "id = 987654 does not fit", None, ()),)
)


@pytest.mark.parametrize(
    ("peer", "settings", "has_details"),
    [("127.0.0.1", {}, True), ("192.0.2.1", {}, False), ("192.0.2.1", {"allow_remote_details": True}, True)],
)
def test_causes_reach_other_machines_only_if_allowed(peer, settings, has_details):
    class RelabelingServer(MonitoringServer):
        """Takes each loopback client for `peer`."""

        def get_request(self):
            return super().get_request()[0], (peer, 1)

    config = SimpleNamespace(monitoring=MonitoringConfig(**settings), gateway=GatewayConfig())
    with RelabelingServer(Address("127.0.0.1", 0)) as server:
        url = server.start_serving(SimpleNamespace(status=STATUS, config=config, has_recent_sample=True))
        responses = [
            urllib3.request("GET", url + path, retries=False)
            for path in ("status.json", "health/fresh", "metrics")
        ]
        if not has_details:
            assert urllib3.request("GET", url, retries=False).status == 403
        server.shutdown()
    assert [item.status for item in responses] == [200 if has_details else 403, 503, 200]
    assert [b"987654" in item.data for item in responses] == [has_details, has_details, False]


def test_old_sample_is_not_served():
    config = SimpleNamespace(monitoring=MonitoringConfig(), gateway=GatewayConfig())
    with MonitoringServer(Address("127.0.0.1", 0)) as server:
        url = server.start_serving(SimpleNamespace(status=STATUS, config=config, has_recent_sample=False))
        codes = [
            urllib3.request("GET", url + path, retries=False).status for path in ("status.json", "metrics")
        ]
        server.shutdown()
    assert codes == [503, 503]
