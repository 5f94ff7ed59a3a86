"""A running pipeline whose query nodes are killed, paused, added and replaced under load."""

import contextlib
import subprocess
import sys

import psycopg
import pytest

from crossfeed.config.loader import load_config
from crossfeed.monitoring.report import STATUS_KEY, decode_status
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.testbed.environment import FreightEnvironment
from crossfeed.testbed.oracle import read_sample
from crossfeed.testbed.pipeline import Pipeline
from crossfeed.testbed.servers.ports import PortReservation
from crossfeed.testbed.servers.process import GuardedProcess
from tests.system.pipeline.checks import SampleLog
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

TOTALS_SQL = "SELECT count(*), sum(hash(f)), (SELECT max(version) FROM crossfeed.positions) FROM freight f"
SETTINGS = """
[cluster]
secret = "0123456789abcdef"
[gateway]
dialect = "duckdb"
shard_count = 2
threads = 2
"""


class ShardedPipeline(contextlib.ExitStack):
    """`crossfeed run` with two shards of two replicas, and a second gateway."""

    def __init__(self, environment):
        super().__init__()
        self.load_stack = contextlib.ExitStack()
        self._environment = environment
        self.pipeline = self.enter_context(Pipeline(environment.config_path, 3, query_node_count=4))
        self.log = SampleLog(environment, self.pipeline)
        self.pipeline.wait_until_served("freight")
        self._metadata = open_storage(load_config(environment.config_path)).metadata
        self._reservation = PortReservation()
        self.start_node("gateway", "--listen", f"127.0.0.1:{self._reservation.port}")
        self.urls = [
            self.pipeline.url,
            f"postgresql://crossfeed@127.0.0.1:{self._reservation.port}/crossfeed",
        ]
        wait_until(self._is_second_gateway_ready)

    def start_load(self):
        self.load_stack.enter_context(self._environment.create_load())

    def start_node(self, role, *options):
        command = [sys.executable, "-m", "crossfeed", "node", role, self.pipeline.config_path, *options]
        with self.pipeline.log_path.open("ab") as log_file:
            self.callback(GuardedProcess(command, stdout=log_file, stderr=subprocess.STDOUT).kill)

    def get_ready_shards(self):
        """Return the shard of each query node that `crossfeed status` shows as ready, by its port."""
        nodes = decode_status(self._metadata.get(STATUS_KEY).value).nodes
        return {
            int(node.address.rpartition(":")[2]): node.detail.removesuffix(", ready")
            for node in nodes
            if node.role == "query" and node.detail.endswith("ready")
        }

    def wait_for_replicas(self):
        """Return the supervised query nodes, in the order of their shards, once each shard has two ready."""

        def find_replicas():
            shards, replicas = self.get_ready_shards(), []
            for process in self.pipeline.get_role_processes().get("query", ()):
                ports = [item.laddr.port for item in process.net_connections() if item.status == "LISTEN"]
                replicas += [(shards[port], process.pid, process) for port in ports if port in shards]
            replicas.sort()
            is_balanced = [shard for shard, *_ in replicas] == ["shard 0 of 2"] * 2 + ["shard 1 of 2"] * 2
            return is_balanced and [process for *_, process in replicas]

        return wait_until(find_replicas)

    def read_new_versions(self):
        """Sample the gateways in turn, with no retry, until the view has advanced five times."""
        versions = set()
        while len(versions) < 5:
            for url in self.urls:
                with psycopg.connect(url, autocommit=True) as connection:
                    self.log.samples.append(read_sample(connection, "freight"))
                versions.add(self.log.samples[-1].version)

    def _is_second_gateway_ready(self):
        with contextlib.suppress(psycopg.Error), psycopg.connect(self.urls[1]) as connection:
            return connection.execute(TOTALS_SQL).fetchone()


@pytest.fixture
def cluster():
    with FreightEnvironment() as environment:
        environment.write_config(SETTINGS)
        with ShardedPipeline(environment) as cluster:
            with cluster.load_stack:
                yield cluster
            cluster.log.check_all()


def kill_process(process):
    process.kill()
    wait_until(lambda: not process.is_running())


def test_queries_stay_exact_and_monotonic_while_nodes_fail_and_change(cluster):
    replicas = cluster.wait_for_replicas()
    with psycopg.connect(cluster.urls[0]) as transaction:
        # Every replica has this version. Under load, a slow one may skip versions.
        pinned_totals = transaction.execute(TOTALS_SQL).fetchone()
        cluster.start_load()
        cluster.read_new_versions()
        replicas[0].suspend()
        kill_process(replicas[2])
        cluster.read_new_versions()
        assert transaction.execute(f"{TOTALS_SQL} WHERE true").fetchone() == pinned_totals
        replicas[0].resume()
        sql = "SELECT queries, source_bytes, forwarded_bytes FROM crossfeed.egress WHERE cause = 'backfill'"
        assert all(transaction.execute(f"{sql} AND source = 'erp' AND shard = 0 AND cost >= 0").fetchone())

    for process in (replicas[1], replicas[3]):
        cluster.wait_for_replicas()
        kill_process(process)
        cluster.read_new_versions()
    cluster.pipeline.kill_role("coordinator")
    cluster.read_new_versions()

    # A shard with no node stays stale until the other shard has a second node, which is then moved to it.
    replicas = cluster.wait_for_replicas()
    replicas[2].suspend()
    wait_until(lambda: list(cluster.get_ready_shards().values()).count("shard 1 of 2") == 1)
    for process in replicas[:2]:
        process.suspend()
    with cluster.pipeline.connect() as connection:
        sql = "SELECT status, message FROM crossfeed.views"
        wait_until(
            lambda: connection.execute(sql).fetchone() == ("stale", "no query node holds shard 0 of 2")
        )
        replicas[2].resume()
        wait_until(lambda: sorted(cluster.get_ready_shards().values()) == ["shard 0 of 2", "shard 1 of 2"])
        wait_until(lambda: connection.execute(sql).fetchone()[0] != "stale")
    cluster.read_new_versions()

    cluster.start_node("query", "--shard-count", "1")
    wait_until(lambda: "shard 0 of 1" in cluster.get_ready_shards().values())
    for process in replicas[2:]:
        process.suspend()
    wait_until(lambda: len(cluster.get_ready_shards()) == 1)
    cluster.read_new_versions()

    # With a metadata file, a gateway that holds all rows would not confirm its version.
    config_path = cluster.pipeline.config_path.with_name("unsharded.toml")
    config_path.write_text(cluster.pipeline.config_path.read_text().replace("shard_count = 2", ""))
    command = [sys.executable, "-m", "crossfeed", "node", "gateway", config_path, "--listen", "127.0.0.1:0"]
    assert "another gateway" in subprocess.run(command, capture_output=True, text=True, timeout=120).stderr
