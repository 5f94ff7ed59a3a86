"""A small cluster with etcd, in which every node has a configuration file of its own."""

import json
import signal
from contextlib import ExitStack, suppress

import psutil
import psycopg

from crossfeed.storage.definition_records import read_request_state
from crossfeed.storage.etcd import EtcdMetadataStore
from crossfeed.storage.records import read_catalog
from crossfeed.testbed.faults.cluster import ENTRY_POINT
from crossfeed.testbed.faults.hosts import CrossfeedNode
from tests.cli.support import execute_sql, run_command
from tests.waiting import wait_until


class NodeCluster(ExitStack):
    """`sources` maps names to PostgreSQL URLs. Leaving the context kills all nodes."""

    def __init__(self, directory, etcd, minio, sources):
        super().__init__()
        self.directory = directory
        self.sources = sources
        self.metadata = EtcdMetadataStore(etcd.urls, directory.name)
        self.nodes = []
        options = "".join(
            f'{name} = "{value}"\n' for name, value in minio.options.items() if isinstance(value, str)
        )
        self._settings = (
            f'[storage]\nurl = "{minio.url}/{directory.name}"\n[storage.options]\n{options}'
            f'[metadata]\nurls = {etcd.urls}\nprefix = "{directory.name}"\n'
        )

    def format_config(self, views):
        sources = (
            f'[sources.{name}]\ntype = "postgres"\nurls = ["{url}"]\n' for name, url in self.sources.items()
        )
        sections = (f"[views.{name}]\nsql = {json.dumps(sql)}\n" for name, sql in views.items())
        return "".join([self._settings, *sources, *sections])

    def start_node(self, role, views, *options, settings=""):
        directory = self.directory / f"{role}-{len(self.nodes)}"
        node = CrossfeedNode(directory, ENTRY_POINT, self.format_config(views) + settings, role, options)
        self.nodes.append(node)
        self.callback(node.kill)
        node.launch()
        return node

    def start_all_roles(self, views):
        self.coordinator = self.start_node("coordinator", views, "--workers", "1")
        self.gateway = self.start_node("gateway", views)
        self.start_node("worker", views)
        self.start_node("compactor", views)
        for name in self.sources:
            self.start_node("capture", views, "--source", name)

    def write_file(self, node, views):
        (node.data_directory / "crossfeed.toml").write_text(self.format_config(views))

    def reload_node(self, node):
        """Send SIGHUP, and wait for its outcome in the log."""

        def count_outcomes():
            return node.log_path.read_text().count(" reloaded")

        process, previous_count = psutil.Process(node.pid), count_outcomes()
        wait_until(lambda: any(item.laddr.port == node.port for item in process.net_connections()))
        process.send_signal(signal.SIGHUP)
        wait_until(lambda: count_outcomes() > previous_count)

    def run_command(self, command, views, *options):
        """Run `command` on a file that no node reads."""
        path = self.directory / "operator.toml"
        path.write_text(self.format_config(views))
        return run_command(command, path, *options)

    def read_catalog(self):
        return read_catalog(self.metadata)

    def read_problem(self):
        return read_request_state(self.metadata).problem

    def wait_for_rows(self, view_name, expected):
        def has_expected_rows():
            for node in self.nodes:
                assert node.get_exit_code() is None, node.log_path.read_text()
            with suppress(psycopg.Error):
                return sorted(execute_sql(self.gateway.url, f"SELECT * FROM {view_name}")) == expected

        wait_until(has_expected_rows)
