"""An outage of the exporter, and a standby, beside a running pipeline."""

import subprocess
import sys
import time
from collections import Counter

import pytest

from crossfeed.config.loader import load_config
from crossfeed.testbed.servers import PostgresServer
from crossfeed.testbed.servers.process import GuardedProcess
from tests.export.readers import count_text_rows, read_history, read_with_deltalake
from tests.system.rebuild.support import Shop, drop_slot

pytestmark = [pytest.mark.system, pytest.mark.slow]

# Without a pin, the view's dead objects would be collected within one interval.
EXPORT_SECTION = '[views.totals.export]\nurl = "totals"\ninterval_seconds = 12\n'
OUTAGE_SECONDS = 15


@pytest.fixture
def shop(tmp_path, monkeypatch):
    monkeypatch.setenv("CROSSFEED_CLUSTER_SECRET", "shared with the standby")
    with PostgresServer(tmp_path / "postgres") as server:
        shop = Shop(server.url, tmp_path)
        shop.execute("CREATE TABLE orders (id int PRIMARY KEY, amount int)")
        shop.execute("INSERT INTO orders SELECT id, id FROM generate_series(1, 20000) id")
        shop.views = {"totals": "SELECT id, amount FROM shop.orders"}
        shop.write_config()
        with shop.pipeline.config_path.open("a") as file:
            file.write(EXPORT_SECTION)
        with shop.pipeline:
            yield shop


def test_table_continues_after_an_outage_a_takeover_compaction_and_a_repair(shop, tmp_path, request):
    pipeline, export = shop.pipeline, load_config(shop.pipeline.config_path).exports["totals"]

    def change_rows():
        shop.execute("UPDATE orders SET amount = amount + 1; DELETE FROM orders WHERE amount % 100 = 0")
        expected = Counter(shop.execute("SELECT id::text, amount::text FROM orders"))
        pipeline.wait_for(lambda: count_text_rows(read_with_deltalake(export)) == expected)

    shop.wait_until_exact()
    pipeline.wait_for((tmp_path / "totals/_delta_log/_last_checkpoint").exists)
    with pipeline.pause_role("exporter"):
        for _ in range(2):
            shop.execute("UPDATE orders SET amount = amount + 1")
            shop.wait_until_exact()
        time.sleep(OUTAGE_SECONDS)
    change_rows()
    with pipeline.log_path.open("ab") as log_file:
        command = [sys.executable, "-m", "crossfeed", "node", "exporter", pipeline.config_path]
        request.addfinalizer(GuardedProcess(command, stdout=log_file, stderr=subprocess.STDOUT).kill)
    with pipeline.pause_role("exporter"):
        pipeline.wait_for(lambda: "leases/exporter with epoch 2" in pipeline.log_path.read_text())
        change_rows()
    change_rows()
    drop_slot(shop.url)
    change_rows()

    positions = [entry["positions"][0] for _, entry in sorted(read_history(export).items())]
    ranks = [
        (item["generation"], *(int(part, 16) for part in item["position"].split("/"))) for item in positions
    ]
    assert ranks == sorted(ranks) and (ranks[0][0], ranks[-1][0]) == (1, 2)
    log = pipeline.log_path.read_text()
    assert "another process has taken over leases/exporter" in log
    assert log.count("exported all") == 1, log
