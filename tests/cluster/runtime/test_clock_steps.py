"""A lag is never understated after the machine's clock is set back."""

import time

import pytest

from crossfeed.testbed.servers import PostgresServer
from tests.system.rebuild.support import Shop

pytestmark = pytest.mark.integration

SITE_MODULE = """
import pathlib, time
get_real_time = time.time
time.time = lambda: get_real_time() - 3600 * pathlib.Path(__file__).with_name("set-back").exists()
"""


def test_lag_of_a_backlog_keeps_rising_through_a_step_and_a_takeover(tmp_path):
    def check_lag(duration_seconds):
        """The duration covers a gateway's next sample of the coordinator's clock."""
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            min_lag = time.monotonic() - inserted_at
            [(lag,)] = shop.pipeline.query("SELECT lag_seconds FROM crossfeed.positions")
            assert min_lag - 1 < lag < 1800
            time.sleep(0.1)

    (tmp_path / "sitecustomize.py").write_text(SITE_MODULE)
    with PostgresServer(tmp_path / "postgres") as server:
        shop = Shop(server.url, tmp_path)
        shop.execute("CREATE TABLE orders (id int PRIMARY KEY)")
        shop.views = {"ids": "SELECT id FROM shop.orders"}
        shop.write_config()
        shop.pipeline.environment["PYTHONPATH"] = str(tmp_path)
        with shop.pipeline as pipeline:
            shop.wait_until_exact()
            with pipeline.pause_role("worker"):
                shop.execute("INSERT INTO orders VALUES (1)")
                inserted_at = time.monotonic()
                (tmp_path / "set-back").touch()
                check_lag(4)
                pipeline.kill_role("coordinator")
                pipeline.wait_for(lambda: "coordinator with epoch 2" in pipeline.log_path.read_text())
                check_lag(4)
            shop.wait_until_exact()
            skew_sql = "SELECT abs(extract(epoch FROM complete_at)::float8 - %s) < 600 FROM crossfeed.shards"
            assert pipeline.query(skew_sql, time.time() - 3600) == [(True,)]
