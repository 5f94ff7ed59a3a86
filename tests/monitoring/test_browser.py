"""The status page of real pipelines, in a real browser."""

import os
import re
import subprocess
import sys
from contextlib import ExitStack, suppress

import psutil
import pytest
from playwright.sync_api import expect

from crossfeed.testbed.faults.hosts import CrossfeedNode
from crossfeed.testbed.servers import EtcdCluster, PostgresServer
from crossfeed.testbed.servers.process import GuardedProcess
from tests.cli.support import execute_sql, write_config
from tests.pausing import pause_processes
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

HEALTHY_SUMMARY = "All views are within 60 s"


def find_process(parent, word):
    for process in parent.children(recursive=True):
        with suppress(psutil.NoSuchProcess):
            if word in (process.name(), *process.cmdline()):
                return process
    raise AssertionError(f"no process has {word!r} in its command")


def test_demo_page_shows_each_failure_for_what_it_is(page, tmp_path, request):
    output_path = tmp_path / "output"
    with output_path.open("w") as output:
        demo = GuardedProcess(
            [sys.executable, "-m", "crossfeed", "demo"], stdout=output, stderr=subprocess.STDOUT
        )
    request.addfinalizer(demo.kill)
    parent, summary = psutil.Process(demo.child.pid), page.locator("#summary")
    page.goto(wait_until(lambda: re.search(r"Status page: (\S+)\n", output_path.read_text()), 300)[1])
    expect(summary).to_contain_text(HEALTHY_SUMMARY)
    expect(page.locator("#sources")).to_contain_text(re.compile(r"[1-9]\d* USD"))
    expect(page.locator("#sources td:last-child").first).to_be_in_viewport(ratio=0.99)

    find_process(parent, "worker").kill()
    expect(page.locator("#events")).to_contain_text(re.compile("worker joined.*worker lost"))
    expect(page.locator("#roles")).to_contain_text(re.compile("worker2 of 2complete[1-9]"))
    with pause_processes(find_process(parent, "gateway")):
        expect(summary).to_contain_text("no gateway")
        expect(page.locator("#roles")).to_contain_text("gateway0 of 1missing")
    with pause_processes(find_process(parent, "valkey-server")):
        expect(page.locator("#errors")).to_contain_text("source 'crm'")
    with pause_processes(find_process(parent, "warehouse")):
        find_process(parent, "coordinator").kill()
        expect(summary).to_contain_text("no capture node is running for source 'warehouse'")
        expect(page.locator("#events")).to_contain_text("worker lost")
    expect(summary).to_contain_text(HEALTHY_SUMMARY)

    demo.child.terminate()
    expect(page.locator("#offline")).to_be_visible()
    expect(page.locator("main")).not_to_contain_text("fresh")
    demo.child.wait()
    assert "Traceback" not in output_path.read_text()


def test_standbys_page_links_to_the_active_one_until_it_takes_over(page, tmp_path, monkeypatch):
    monkeypatch.setenv("CROSSFEED_CLUSTER_SECRET", os.urandom(32).hex())
    with (
        PostgresServer(tmp_path / "erp") as server,
        EtcdCluster(tmp_path / "etcd") as etcd,
        ExitStack() as stack,
    ):
        execute_sql(server.url, "CREATE TABLE orders (id int PRIMARY KEY)")
        settings = f'[storage]\nurl = "{tmp_path}/data"\n[metadata]\nurls = {etcd.urls}\n'
        settings += '[monitoring]\nlisten = "127.0.0.1:0"'
        config = write_config(tmp_path, {"erp": server.url}, {"ids": "FROM erp.orders"}, settings).read_text()

        def start_node(role, name):
            node = CrossfeedNode(tmp_path / name, [sys.executable, "-m", "crossfeed"], config, role, [])
            stack.callback(node.kill)
            node.start()
            return node

        def find_page_url(node):
            return wait_until(lambda: re.search(r"status page: (\S+)\n", node.log_path.read_text()))[1]

        active = start_node("coordinator", "active")
        wait_until(active.read_lease_epoch)
        start_node("worker", "worker")
        page.goto(find_page_url(active))
        expect(page.locator("#events")).to_contain_text("worker joined")
        page.goto(find_page_url(start_node("coordinator", "standby")))
        expect(page.locator("header a")).to_have_attribute("href", find_page_url(active))
        active.kill()
        expect(page.locator("#events")).to_contain_text(re.compile("worker joined.*worker joined"))
        expect(page.locator("#views")).to_contain_text("ids")
        expect(page.locator("header a")).to_have_count(0)
