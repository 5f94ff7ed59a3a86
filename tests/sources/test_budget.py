"""Each connector behind a proxy that counts and limits its requests."""

import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import numpy as np
import pytest

from crossfeed.model.errors import TransientError
from crossfeed.sources.rate_limit import ThrottledError, retry_throttled
from crossfeed.sources.registry import create_source
from crossfeed.testbed.limits import QueryLimits
from crossfeed.testbed.proxy import Proxy
from tests.sources.conformance import CheckedReplica, Writer, get_state
from tests.sources.stores import start_store

pytestmark = [pytest.mark.integration, pytest.mark.slow]

PROTOCOLS = {
    "mongodb": "mongodb",
    "valkey": "other",
    "mariadb": "other",
    "delta-s3": "s3",
    "clickhouse": "clickhouse",
}


@pytest.fixture(scope="module", params=PROTOCOLS)
def store(request, tmp_path_factory):
    with start_store(request.param, tmp_path_factory.mktemp(request.param)) as store:
        config = store.source.context.config
        url = config.storage_options["endpoint"] if config.type == "delta" else config.urls[0]
        with Proxy(urlsplit(url).port, protocol=PROTOCOLS[request.param]) as store.proxy:
            update = {"urls": [store.proxy.rewrite_url(url)]}
            if config.type == "delta":
                update = {"storage_options": config.storage_options | {"endpoint": update["urls"][0]}}
            store.config, store.writer = config.model_copy(update=update), Writer(store)
            yield store


def open_replica(store, max_queries_per_second=None):
    store.proxy.set_limits(QueryLimits())
    config = store.config.model_copy(update={"max_queries_per_second": max_queries_per_second})
    store.source = create_source(store.table.source, 0, config, "0" * 12)
    return CheckedReplica(store, store.writer)


def test_meter_agrees_with_the_proxy(store):
    def count_traffic():
        totals = store.source.context.meter.get_totals()
        metered = [
            sum(total.source_byte_count for total in totals),
            sum(total.query_count for total in totals),
        ]
        return np.array(
            [
                metered,
                [store.proxy.get_byte_counts().from_server, store.proxy.get_request_counts().request_count],
            ]
        )

    with open_replica(store) as replica:
        replica.catch_up()
        traffic = count_traffic()
        with store.writer.run_concurrently():
            replica.backfill()
            for _ in range(10):
                replica.follow_transactions(1)
        replica.catch_up()
        metered, counted = count_traffic() - traffic
    assert metered == pytest.approx(counted, rel=0.05, abs=2)


def test_throttled_requests_are_repeated(store):
    if store.config.type in ("valkey", "mysql"):
        pytest.skip("the protocol has no throttling")
    with open_replica(store) as replica:
        replica.backfill()
        descriptors = replica.session.plan_backfill(replica.table, replica.checkpoint)
        store.proxy.set_limits(QueryLimits(50, max_concurrent_requests=1, latency_seconds=0.01))

        def read_chunk(descriptor):
            replica.session.fetch_head()  # The chunks of one row group share their requests.
            return replica.session.read_chunk(replica.table, descriptor)

        with ThreadPoolExecutor(3) as executor:
            chunks = list(executor.map(read_chunk, descriptors * 3))
        assert store.proxy.get_request_counts().refusal_counts
        rows = [row for chunk in chunks[-len(descriptors) :] for row in chunk.rows.to_pylist()]
        assert get_state(rows) == store.writer.states[-1]


def test_budget_keeps_every_request_within_the_limit(store):
    with open_replica(store, max_queries_per_second=16) as replica:
        replica.catch_up()
        store.proxy.set_limits(QueryLimits())
        started_at = time.monotonic()
        with store.writer.run_concurrently():
            replica.backfill()
            replica.repair(replica.get_stored_rows())
        assert 5 < store.proxy.get_request_counts().request_count <= 16 * (time.monotonic() - started_at) + 1


def test_lasting_throttling_names_the_setting():
    def refuse_request():
        raise ThrottledError("refused", retry_after_seconds=0.01)

    with pytest.raises(TransientError, match="max_queries_per_second"):
        retry_throttled(refuse_request, timeout=0.1)
