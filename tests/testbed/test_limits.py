import socket
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pymongo
import pytest
import urllib3
from pymongo.errors import OperationFailure

from crossfeed.config.loader import load_config
from crossfeed.sources.registry import create_source
from crossfeed.testbed.environment import FreightEnvironment
from crossfeed.testbed.freight.tables import FreightSize
from crossfeed.testbed.limits import WAREHOUSE_LIMITS, QueryLimits

pytestmark = pytest.mark.integration


@pytest.fixture(scope="module")
def environment(tmp_path_factory):
    with FreightEnvironment(
        FreightSize(orders=100, shipments=100),
        parent_directory=tmp_path_factory.mktemp("limits"),
        limits={"warehouse": WAREHOUSE_LIMITS},
        source_settings={"tms": {"access": "lookup", "max_mirror_bytes": "1MB", "max_log_delay": 30}},
        mongo_history_seconds=77,
        has_order_id_index=True,
    ) as environment:
        yield environment


def limit_source(environment, source, limits):
    """Return the source's proxy, which now enforces `limits`, and its URL."""
    [proxy], [url] = environment.proxies[source], environment.dataset.urls[source]
    proxy.set_limits(limits)
    return proxy, proxy.rewrite_url(url)


def test_environment_options_reach_the_servers_and_the_configuration(environment):
    sources = load_config(environment.config_path).sources
    assert (sources["tms"].access, sources["tms"].max_mirror_bytes) == ("lookup", 10**6)
    tms, warehouse = (create_source(name, 0, sources[name], "0" * 12) for name in ("tms", "warehouse"))
    profile = tms.profile_table(tms.describe_table(["shipments"]).schema)
    assert (profile.history_seconds, profile.indexed_columns) == (77, {"_id", "order_id"})
    assert warehouse.describe_table(["rates"]).estimated_row_count == 50
    for name in ("tms", "warehouse"):
        [counts] = environment.get_request_counts(name)
        assert counts.request_count > 0
        assert not counts.refusal_counts


def test_document_store_refuses_requests_above_its_limits(environment):
    proxy, url = limit_source(
        environment, "tms", QueryLimits(2, max_keys_per_request=3, max_request_bytes=2000)
    )
    with pymongo.MongoClient(url, compressors="zstd") as client:
        find = client.db.shipments.find_one
        with pytest.raises(OperationFailure, match="max_keys_per_request = 3"):
            find({"$or": [{"a": {"$in": [1, 2]}}, {"b": {"$in": [1, 2]}}]})
        with pytest.raises(OperationFailure, match="max_request_bytes = 2000"):
            find({"a": "x" * 2000})
        with pytest.raises(OperationFailure, match=r"RetryAfterMs=\d+") as refusal:
            while find():
                pass
        assert refusal.value.code == 16500
        time.sleep(1)
        assert find()
    counts = proxy.get_request_counts()
    assert counts.refusal_counts == {
        "max_keys_per_request": 1,
        "max_request_bytes": 1,
        "queries_per_second": 1,
    }
    assert counts.request_count >= 6
    assert counts.peak_requests_per_second >= 3
    assert counts.peak_keys_per_request == 4


def test_warehouse_delays_requests_and_refuses_concurrent_ones(environment):
    proxy, _ = limit_source(
        environment, "warehouse", QueryLimits(max_concurrent_requests=2, latency_seconds=2)
    )

    def send_request(_):
        started_at = time.monotonic()
        reply = urllib3.request("GET", f"http://{proxy.host}:{proxy.port}/minio/health/live", retries=False)
        return reply.status, reply.status == 200 and time.monotonic() - started_at >= 2

    with ThreadPoolExecutor(3) as executor:
        assert sorted(executor.map(send_request, range(3))) == [(200, True), (200, True), (503, False)]
    assert proxy.get_request_counts().refusal_counts == {"max_concurrent_requests": 1}


def test_connection_above_the_limit_is_reset(environment):
    proxy, url = limit_source(environment, "erp", QueryLimits(max_connections=1))
    with psycopg.connect(url, autocommit=True) as connection:
        request_count = proxy.get_request_counts().request_count
        with (
            pytest.raises(ConnectionResetError),
            socket.create_connection((proxy.host, proxy.port)) as second,
        ):
            second.recv(1)
        connection.execute("SELECT 1")
        counts = proxy.get_request_counts()
    assert (counts.request_count, counts.refusal_counts) == (request_count + 1, {"max_connections": 1})
    with pytest.raises(ValueError, match="max_connections"):
        proxy.set_limits(QueryLimits(queries_per_second=1))
