"""Definitions and resumptions across two gateways with etcd, in a pipeline whose file has no view."""

import contextlib
import random
import subprocess
import sys

import psycopg
import pytest

from crossfeed.testbed.servers import EtcdCluster, PostgresServer
from crossfeed.testbed.servers.ports import PortReservation
from tests.system.team.support import (
    ORDERS_SQL,
    Subscriber,
    TeamShop,
    change_rows,
    compute_rows,
    wait_for_version,
)

pytestmark = [pytest.mark.system, pytest.mark.slow]


@contextlib.contextmanager
def run_gateway(shop, port):
    command = [sys.executable, "-m", "crossfeed", "node", "gateway", shop.pipeline.config_path]
    with subprocess.Popen([*command, "--listen", f"127.0.0.1:{port}"]) as process:
        try:
            shop.pipeline.wait_for(lambda: can_connect(shop, port))
            yield
        finally:
            process.kill()


def can_connect(shop, port):
    with contextlib.suppress(psycopg.OperationalError), shop.connect("analyst", port=port):
        return True


def test_other_gateway_has_the_definitions_and_resumes_a_subscription(tmp_path):
    with PostgresServer(tmp_path / "postgres") as server, EtcdCluster(tmp_path / "etcd", 1) as etcd:
        shop, reservation, generator = TeamShop(server.url, tmp_path), PortReservation(), random.Random(3)
        shop.create_tables()
        shop.settings = (
            f'[views]\n[metadata]\nurls = ["{etcd.urls[0]}"]\n[cluster]\nsecret = "0123456789abcdef"\n'
        )
        shop.write_config()
        with shop.pipeline:
            shop.pipeline.wait_for(lambda: shop.pipeline.query("SELECT 1"))
            with (
                run_gateway(shop, reservation.port),
                shop.connect("engineer") as engineer,
                shop.connect("analyst", port=reservation.port) as analyst,
            ):
                engineer.execute(f"CREATE MATERIALIZED VIEW sales AS {ORDERS_SQL}")
                for number in (1, 2):
                    engineer.execute(
                        f"CREATE OR REPLACE VIEW first AS SELECT id FROM sales WHERE id = {number}"
                    )
                    assert analyst.execute("TABLE first").fetchall() == [(number,)]
                subscriber = Subscriber(shop, "analyst", port=reservation.port)
                subscriber.read_until(0)
                change_rows(shop, generator)
                subscriber.read_until(wait_for_version(shop))
                subscriber.connection.close()
            change_rows(shop, generator)
            version, subscriber.port = wait_for_version(shop), shop.pipeline.port
            subscriber.open_cursor()
            assert 0 < subscriber.read_until(version) < subscriber.rows.total()
            assert subscriber.rows == compute_rows(shop)
            subscriber.connection.close()
