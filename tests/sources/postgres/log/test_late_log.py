"""A replication stream that is late, while the server answers queries at once."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from crossfeed.sources.postgres.client.connection import RESPONSE_TIMEOUT_SECONDS
from crossfeed.testbed.proxy import Proxy
from tests.sources.postgres.database import create_postgres_source

pytestmark = pytest.mark.integration


@pytest.fixture
def proxy(server):
    with Proxy(server.port, protocol="postgres") as proxy:
        yield proxy


def test_check_for_a_restore_outlasts_a_silent_stream(orders, proxy):
    source = create_postgres_source(proxy.rewrite_url(orders.url))
    with orders.replicate("orders", source=source) as replica:
        replica.acknowledges = False
        orders.execute("DELETE FROM orders WHERE id > 50")
        replica.catch_up()
        proxy.set_delay(RESPONSE_TIMEOUT_SECONDS + 3, log_only=True)
        executor = ThreadPoolExecutor(1)
        executor.submit(replica.reopen).result(timeout=90)
        executor.shutdown()
        proxy.set_delay(0)
        orders.assert_replicated(replica)


def test_silent_stream_is_no_pause_in_the_observation_of_partitions(orders, proxy):
    orders.execute("CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY RANGE (id)")
    source = create_postgres_source(proxy.rewrite_url(orders.url))
    with orders.replicate("orders", "parts", source=source) as replica:
        proxy.set_delay(3600, log_only=True)
        orders.execute("DELETE FROM orders WHERE id = 1")
        deadline = time.monotonic() + 6
        replica.read_until(lambda: time.monotonic() > deadline)
        orders.execute("DELETE FROM orders WHERE id = 2")
        proxy.set_delay(5, log_only=True)  # Delivers the first commit at once, and the second later.
        replica.read_until(lambda: (1,) not in replica.rows["orders"])
        assert (2,) in replica.rows["orders"]
