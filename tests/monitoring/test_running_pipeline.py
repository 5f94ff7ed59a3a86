import json
import re
import signal
import socket
import subprocess
import sys
from contextlib import ExitStack, suppress
from urllib.parse import urlsplit

import psycopg
import pytest
import urllib3
from prometheus_client.parser import text_string_to_metric_families

from crossfeed.testbed.pipeline import Pipeline
from crossfeed.testbed.servers import PostgresServer
from tests.cli.support import execute_sql, fetch_view_rows, run_command, write_config
from tests.system.rebuild.support import ObservedPipeline
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

DEFAULT_PORT = 9433

SETTINGS = '[storage]\nurl = "./data"\n[monitoring]\nlisten = "127.0.0.1:0"\nlog_format = "json"'


def fetch_metrics(page_url):
    text = urllib3.request("GET", f"{page_url}metrics").data.decode()
    samples = [sample for family in text_string_to_metric_families(text) for sample in family.samples]
    return {(sample.name, *sample.labels.values()): sample.value for sample in samples}


def fetch_health(page_url, name):
    response = urllib3.request("GET", f"{page_url}health/{name}", retries=False)
    return response.status, response.data.decode()


def watch_until_healthy(config_path):
    """Return the first status of `--watch` with a fresh view and all nodes, and end it as Ctrl-C does."""
    command = [sys.executable, "-m", "crossfeed", "status", config_path, "--json", "--watch"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            statuses = map(json.loads, process.stdout)
            return next(
                s for s in statuses if [v["state"] for v in s["views"]] == ["fresh"] and len(s["nodes"]) == 5
            )
        finally:
            process.send_signal(signal.SIGINT)


def test_status_follows_changes_an_outage_and_a_stop(tmp_path):
    with PostgresServer(tmp_path / "postgres") as server:
        execute_sql(server.url, "CREATE TABLE orders (id int PRIMARY KEY)")
        config_path = write_config(tmp_path, {"erp": server.url}, {"ids": "FROM erp.orders"}, SETTINGS)
        config_path.write_text(config_path.read_text().replace("urls =", "egress_cost_per_gb = 2\nurls ="))
        assert "has never run" in run_command("status", config_path).stdout
        with Pipeline(config_path, worker_count=1) as pipeline:
            fetch_view_rows(pipeline, "ids")
            status = watch_until_healthy(config_path)
            page_url = status["page_url"]
            roles = {"coordinator", "capture", "worker", "gateway", "compactor"}
            assert {node["role"] for node in status["nodes"]} == roles
            assert re.fullmatch(r"[0-9A-F]+/[0-9A-F]+", status["views"][0]["positions"][0]["position"])
            assert {fetch_health(page_url, name) for name in ("live", "active", "fresh")} == {(200, "ok\n")}

            execute_sql(server.url, "INSERT INTO orders SELECT generate_series(1, 1000)")
            wait_until(lambda: fetch_metrics(page_url)["crossfeed_capture_changes_total", "0", "erp"] == 1000)
            metrics = fetch_metrics(page_url)
            for link in ("source", "forwarded"):
                byte_count = metrics["crossfeed_egress_bytes_total", "log", link, "0", "erp"]
                assert byte_count > 1000
                assert metrics["crossfeed_egress_cost_total", "log", link, "0", "erp"] == pytest.approx(
                    2e-9 * byte_count
                )
            assert metrics["crossfeed_egress_queries_total", "backfill", "0", "erp"] > 0
            [source] = json.loads(run_command("status", config_path, "--json").stdout)["sources"]
            assert source["source_cost"] == pytest.approx(
                2e-9 * sum(item["source_byte_count"] for item in source["egress"])
            )
            wait_until(
                lambda: fetch_metrics(page_url).get(
                    ("crossfeed_mirror_access_path", "mirror", "erp.orders", "ids")
                )
            )
            page = urllib3.request("GET", page_url).data.decode()
            assert "<td>erp.orders</td><td>mirror</td>" in page
            assert "<td>erp</td><td>backfill</td>" in page

            [gateway, *_] = pipeline.get_role_processes()["gateway"]
            gateway.suspend()
            wait_until(lambda: "no gateway" in fetch_health(page_url, "fresh")[1])
            wait_until(lambda: fetch_metrics(page_url)["crossfeed_view_lag_seconds", "0", "erp", "ids"] > 5)
            gateway.resume()
            wait_until(lambda: fetch_health(page_url, "fresh")[0] == 200)

            private_server = next(item for item in gateway.children(True) if item.name() == "postgres")
            private_server.suspend()
            try:
                wait_until(lambda: "PostgreSQL server is paused" in fetch_health(page_url, "fresh")[1])
            finally:
                private_server.resume()
            wait_until(lambda: fetch_health(page_url, "fresh")[0] == 200)

            server.stop()
            wait_until(lambda: "has stopped: source 'erp'" in fetch_health(page_url, "fresh")[1])
            assert (fetch_health(page_url, "fresh")[0], fetch_health(page_url, "live")[0]) == (503, 200)
            metrics = fetch_metrics(page_url)
            assert metrics["crossfeed_capture_up", "0", "erp"] == 0
            assert metrics["crossfeed_view_state", "stale", "ids"] == 1
            result = run_command("status", config_path)
            assert result.returncode == 1
            assert re.search(r"ids +\d+ +erp/0 +stale", result.stdout)
            assert re.search(r"source erp/0.*: source 'erp'", result.stdout)

    entries = [json.loads(line) for line in pipeline.log_path.read_text().splitlines()]
    assert any((entry["role"], entry["level"]) == ("capture:erp:0", "error") for entry in entries)
    result = run_command("status", config_path)
    assert result.returncode == 1
    assert "has no active coordinator" in result.stdout
    assert re.search(r"ids +\d+ +erp/0 +stale", result.stdout)


def test_backfill_that_makes_no_progress_says_what_it_waits_for(tmp_path):
    with PostgresServer(tmp_path / "postgres") as server, psycopg.connect(server.url) as writer:
        execute_sql(server.url, "CREATE TABLE orders (id int PRIMARY KEY)")
        writer.execute("INSERT INTO orders VALUES (1)")  # A new slot waits for this transaction.
        config_path = write_config(tmp_path, {"erp": server.url}, {"ids": "FROM erp.orders"}, SETTINGS)
        with Pipeline(config_path, worker_count=1) as pipeline:
            expected = "the capture of source 'erp' is waiting for"
            wait_until(lambda: expected in pipeline.log_path.read_text())
            wait_until(lambda: expected in run_command("status", config_path).stdout)
            writer.commit()
            assert fetch_view_rows(pipeline, "ids") == [(1,)]


def test_reload_applies_a_price_and_a_new_column_and_shows_a_refusal(tmp_path):
    def fetch_status():
        return json.loads(run_command("status", config_path, "--json").stdout)

    with PostgresServer(tmp_path / "postgres") as server:
        execute_sql(server.url, "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
        config_path = write_config(tmp_path, {"erp": server.url}, {"ids": "SELECT * FROM erp.orders"})
        with ObservedPipeline(config_path, worker_count=1) as pipeline:
            assert fetch_view_rows(pipeline, "ids") == [(1,)]
            execute_sql(server.url, "ALTER TABLE orders ADD kg int DEFAULT 5")
            assert pipeline.reload()
            pipeline.wait_for(lambda: pipeline.query("SELECT * FROM ids") == [(1, 5)])

            config_path.write_text(
                config_path.read_text().replace("urls =", "egress_cost_per_gb = 2\nurls =")
            )
            assert pipeline.reload()
            wait_until(lambda: [source["cost_per_gb"] for source in fetch_status()["sources"]] == [2])
            config_path.write_text(config_path.read_text().replace("SELECT *", "SELECT absent"))
            assert not pipeline.reload()
            wait_until(lambda: re.search("refused.*absent", run_command("status", config_path).stdout))

            # The default port is shared with concurrent tests, so this page first leaves it.
            page_url = wait_until(lambda: fetch_status()["page_url"])
            while urlsplit(page_url).port == DEFAULT_PORT:
                page_url = restart_coordinator(pipeline)
            wait_until(lambda: fetch_status()["page_url"] == page_url)
            assert restart_coordinator(pipeline) == page_url


def restart_coordinator(pipeline):
    """Return the new page URL. `DEFAULT_PORT` is occupied during the restart."""

    def list_page_urls():
        return re.findall(r"status page: (\S+)", pipeline.log_path.read_text())

    start_count, processes = len(list_page_urls()), pipeline.get_role_processes()["coordinator"]
    pipeline.kill_role("coordinator")
    wait_until(lambda: not processes[0].is_running())
    with ExitStack() as sockets:
        with suppress(OSError):
            sockets.enter_context(socket.create_server(("127.0.0.1", DEFAULT_PORT)))
        return wait_until(lambda: list_page_urls()[start_count:])[0]
