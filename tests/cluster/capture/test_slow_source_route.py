"""How long a lost or slow capture delays its shard."""

import time
from unittest.mock import MagicMock
from urllib.parse import urlsplit

import pytest

from crossfeed.cluster.capture.active_capture import ActiveCapture
from crossfeed.cluster.runtime.lease import get_lease_duration
from crossfeed.config.pipeline import Config
from crossfeed.storage.owned_record import read_record
from crossfeed.storage.records import LeaseRecord
from crossfeed.testbed.proxy import Proxy
from tests.cli.support import execute_sql
from tests.waiting import wait_until

pytestmark = pytest.mark.integration

VIEWS = {"ids": "SELECT id FROM east.orders"}
LEASE_KEY = "leases/captures/east/0"


def test_lease_leaves_a_capture_with_a_slow_route_to_its_source(cluster):
    def has_moved():
        execute_sql(url, "UPDATE orders SET amount = amount + 1")
        return read_record(cluster.metadata, LEASE_KEY, LeaseRecord).holder_id != holder.holder_id

    url = cluster.sources["east"]
    with Proxy(urlsplit(url).port) as proxy:
        cluster.sources = {"east": proxy.rewrite_url(url)}
        cluster.start_all_roles(VIEWS)
        cluster.wait_for_rows("ids", [(1,), (2,)])
        holder = read_record(cluster.metadata, LEASE_KEY, LeaseRecord)
        cluster.sources = {"east": url}
        cluster.start_node("capture", VIEWS, "--source", "east")
        wait_until(lambda: cluster.metadata.get(f"{LEASE_KEY}-standby"))
        proxy.set_delay(2)
        wait_until(has_moved)
        execute_sql(url, "DELETE FROM orders WHERE id = 1")
        cluster.wait_for_rows("ids", [(2,)])


@pytest.mark.parametrize(("silent_seconds", "is_behind"), [(0, False), (4000, True)])
def test_session_that_returns_no_batch_makes_its_lease_probe_the_route(silent_seconds, is_behind):
    capture = MagicMock(_last_success_at=time.monotonic() - silent_seconds)
    capture._batch_duration = 3600
    capture._has_stopped.wait.side_effect = [False, True]
    ActiveCapture._report_waits(capture)
    calls = capture._lease.report_progress.call_args_list
    assert [call.kwargs for call in calls] == [{"is_behind": True}] * is_behind


def test_lease_of_one_of_many_shards_expires_within_10_seconds():
    source = {"type": "postgres", "urls": [f"postgresql://host/db{index}" for index in range(200)]}
    config = Config(storage={"url": "data"}, sources={"east": source}, views={"ids": {"sql": VIEWS["ids"]}})
    assert get_lease_duration(config.polling_scale) < 10
