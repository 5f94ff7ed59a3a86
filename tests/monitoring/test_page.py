import html
import itertools
import os
import re
import shutil
import subprocess
from types import SimpleNamespace

import pytest
import urllib3

from crossfeed.config.monitoring import MonitoringConfig
from crossfeed.monitoring.monitor import HistoryPoint
from crossfeed.monitoring.report import BuildStatus, PipelineStatus, ShardPosition
from crossfeed.monitoring.server import bind_server

MARKUP = "<b>bold</b> & </td>"
BROWSER = shutil.which("chromium") or shutil.which("chromium-browser")


class CountingMonitor:
    """Its view's version rises with each request."""

    config = SimpleNamespace(sources=["erp"])
    history = tuple(HistoryPoint(time, {"erp": time / 10}, {"erp": 5}, {"erp": 0}) for time in (1, 2, 60))
    definitions = ()
    is_live = True
    is_running = True

    def __init__(self):
        self._versions = itertools.count(1)

    @property
    def status(self):
        positions = (ShardPosition("erp", 0, 1, "0/5", 3.0, "stale"),)
        view = BuildStatus(MARKUP, 1, next(self._versions), "stale", f"value {MARKUP}", None, positions)
        return PipelineStatus("id", 60, self.is_running, (view,))


@pytest.fixture
def server():
    with bind_server(MonitoringConfig(listen="127.0.0.1:0")) as server:
        server.url = server.start_serving(CountingMonitor())
        yield server
        server.shutdown()


@pytest.mark.skipif(BROWSER is None, reason="chromium is not installed")
def test_browser_refreshes_the_page_and_shows_markup_as_text(server, tmp_path):
    options = [
        "--headless",
        "--disable-gpu",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        f"--user-data-dir={tmp_path}",
        "--virtual-time-budget=3000",
        "--dump-dom",
        *(["--no-sandbox"] if os.geteuid() == 0 else []),
    ]
    document = subprocess.run(
        [BROWSER, *options, server.url], capture_output=True, text=True, check=True, timeout=120
    ).stdout
    assert "<b>" not in document
    [version] = re.findall(rf">{re.escape(html.escape(MARKUP))}</td><td>(\d+)</td>", document)
    assert int(version) > 3, "requests 1 to 3 are the page and its two assets"
    assert '<p id="offline" hidden="">' in document


def test_page_escapes_text_and_names_no_other_origin(server):
    page = urllib3.request("GET", server.url).data.decode()
    assert html.escape(f"value {MARKUP}") in page
    assert "<b>" not in page
    assert "//" not in page


def test_chart_does_not_bridge_a_gap_in_the_samples(server):
    lag_path = re.search(r' d="([^"]+)"', urllib3.request("GET", server.url).data.decode())[1]
    assert re.findall("[ML]", lag_path) == ["M", "L", "M"]


def test_standby_is_live_but_reports_no_views(server):
    server.monitor.is_running = False
    paths = ["health/live", "health/active", "health/fresh", "missing"]
    assert [urllib3.request("GET", server.url + path).status for path in paths] == [200, 503, 503, 404]
    metrics = urllib3.request("GET", f"{server.url}metrics").data.decode()
    assert re.findall("(?m)^crossfeed.*", metrics) == ["crossfeed_coordinator_active 0.0"]


@pytest.mark.parametrize(("host", "expected"), [("localhost:1", 200), ("[::1]:1", 200), ("other.test", 403)])
def test_loopback_endpoint_needs_a_loopback_host_header(server, host, expected):
    assert urllib3.request("GET", server.url, headers={"Host": host}).status == expected
