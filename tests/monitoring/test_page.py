import html
import itertools
import re
from types import SimpleNamespace

import pytest
import urllib3
from msgspec.structs import replace
from playwright.sync_api import expect

from crossfeed.config.gateway import GatewayConfig
from crossfeed.config.monitoring import MonitoringConfig
from crossfeed.model.query_statistics import QueryReport, ShapeReport
from crossfeed.monitoring.monitor import HistoryPoint
from crossfeed.monitoring.report import BuildStatus, PipelineStatus, ShardPosition
from crossfeed.monitoring.server import bind_server

MARKUP = "<b>bold</b> & </td>"


class CountingMonitor:
    """Its view's version rises with each request."""

    config = SimpleNamespace(sources=["erp"], gateway=GatewayConfig())
    history = tuple(HistoryPoint(time, {"erp": time / 10}, {"erp": 5}, {"erp": 0}) for time in (1, 2, 60))
    definitions = ()
    is_live = True
    has_recent_sample = True
    is_running = True
    may_have_successor = False

    def __init__(self):
        self._versions = itertools.count(1)

    @property
    def status(self):
        positions = (ShardPosition("erp", 0, 1, "0/5", 3.0, "stale"),)
        view = BuildStatus(MARKUP, 1, next(self._versions), "stale", f"value {MARKUP}", None, positions)
        others = (replace(view, name=f"{'long_name_' * 6}{index}") for index in range(35))
        return PipelineStatus("id", 60, self.is_running, (view, *others))


@pytest.fixture
def server():
    with bind_server(MonitoringConfig(listen="127.0.0.1:0")) as server:
        server.url = server.start_serving(CountingMonitor())
        yield server
        server.shutdown()


def test_refresh_keeps_the_selection_the_focus_and_the_scroll_offset(server, page):
    page.goto(server.url)
    name, version = page.locator("#views td").nth(0), page.locator("#views td").nth(1)
    positions = page.locator("#positions .scroll")
    positions.focus()
    positions.evaluate("element => element.scrollTo(0, 100)")
    name.evaluate("element => getSelection().selectAllChildren(element)")
    expect(version).not_to_have_text(version.text_content())
    assert page.evaluate("() => getSelection().toString()") == MARKUP
    assert positions.evaluate("element => element.scrollTop") == 100
    expect(positions).to_be_focused()


def test_every_views_status_is_visible_on_a_phone(server, page):
    page.set_viewport_size({"width": 360, "height": 700})
    page.goto(server.url)
    overflow = (
        "element => [element.scrollWidth - element.clientWidth, element.scrollHeight - element.clientHeight]"
    )
    assert page.locator("#views .scroll").evaluate(overflow) == [0, 0]
    assert page.locator("html").evaluate(overflow)[0] == 0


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


def test_long_query_does_not_hide_its_figures(server, page, monkeypatch):
    shape = ShapeReport(1, "SELECT " + "customer_id, " * 40 + "1", 5, 1.0, 1.0, 0)
    status = replace(CountingMonitor().status, queries={"gateway": QueryReport(shapes=(shape,))})
    monkeypatch.setattr(CountingMonitor, "status", status)
    page.goto(server.url)
    table = page.locator("section", has_text="Costliest queries").locator(".scroll")
    assert table.evaluate("element => element.scrollWidth - element.clientWidth") == 0
