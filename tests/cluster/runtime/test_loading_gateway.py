import socket

import pytest

from tests.cli.support import execute_sql
from tests.cluster.nodes import NodeCluster
from tests.waiting import wait_until

pytestmark = pytest.mark.system

VIEWS = {"ids": "SELECT id FROM east.orders"}


def test_first_query_that_a_restarted_gateway_accepts_is_answered(tmp_path, etcd, minio, create_database):
    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", cluster.gateway.port)) == 0

    execute_sql(url := create_database(), "INSERT INTO orders SELECT generate_series(3, 300000), 0")
    with NodeCluster(tmp_path, etcd, minio, {"east": url}) as cluster:
        cluster.start_all_roles(VIEWS | {"total": "SELECT count(*) AS n FROM east.orders"})
        cluster.wait_for_rows("total", [(300_000,)])
        wait_until(
            lambda: execute_sql(cluster.gateway.url, "SELECT count(*) FROM crossfeed.positions") == [(2,)]
        )
        cluster.gateway.kill()
        cluster.gateway.launch()
        wait_until(is_listening)
        assert cluster.gateway.log_path.read_text().count("view 'ids' is loaded") == 2
        assert execute_sql(cluster.gateway.url, "SELECT count(*) FROM ids") == [(300_000,)]
