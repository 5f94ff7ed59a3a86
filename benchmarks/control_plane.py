"""Measures the work of the coordinator, etcd and the object store against the number of shards and workers.

All roles run their real code, beside a real etcd. The sources are generated, with 50 changes/s in each shard,
and one process runs many captures (see `control_plane_nodes.py`). Objects are files, whose requests are
counted. Every sample of the view is compared with the rows that its positions imply.

    python benchmarks/control_plane.py --shards 244 --workers 4
"""

import json
import os
import re
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Collection
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Annotated, Any

import numpy as np
import psutil
import psycopg
import typer
from control_plane_nodes import (
    CHANGE_INTERVAL_MICROSECONDS,
    COUNTED_METHODS,
    COUNTER_DIRECTORY_VARIABLE,
    KEYS_PER_SHARD,
)

from crossfeed.testbed.faults.hosts import CrossfeedNode
from crossfeed.testbed.servers import EtcdCluster
from crossfeed.testbed.servers.process import GuardedProcess

_ENTRY_POINT = [sys.executable, str(Path(__file__).with_name("control_plane_nodes.py"))]
_REQUEST_PATTERN = re.compile(r'^grpc_server_started_total\{grpc_method="(Range|Txn|Watch)".*\} (\S+)', re.M)
_SHARDS_PER_PROCESS = 21
_SAMPLE_INTERVAL = 0.11
_CATCH_UP_TIMEOUT = 120
_KILL_INTERVAL = 5


class Cluster:
    """`processes` are by role."""

    def __init__(self, stack: ExitStack, directory: Path, object_directory: str, shard_count: int) -> None:
        self._stack = stack
        self._directory = directory
        self._shard_count = shard_count
        self._counter_directory = Path(object_directory) / "counters"
        self._counter_directory.mkdir()
        os.environ[COUNTER_DIRECTORY_VARIABLE] = str(self._counter_directory)
        etcd = stack.enter_context(EtcdCluster(directory / "etcd"))
        self._metrics_url = etcd.urls[0].replace("etcd", "http", 1) + "/metrics"
        self.processes = {"etcd": [psutil.Process(etcd.members[0].pid)]}
        urls = [f"mysql://unused@127.0.0.1/shard{shard}" for shard in range(shard_count)]
        self.config_text = (
            f'storage = {{ url = "{object_directory}/objects", local_directory = "local" }}\n'
            f"metadata.urls = {etcd.urls}\n"
            f'sources.erp = {{ type = "mysql", urls = {urls} }}\n'
            'views.orders.sql = "SELECT id, value FROM erp.orders"\n'
            "gateway.process_count = 1\n"
        )

    def start_node(self, role: str, *options: str) -> CrossfeedNode:
        directory = self._directory / f"{role}-{len(self.processes.setdefault(role, []))}"
        node = CrossfeedNode(directory, _ENTRY_POINT, self.config_text, role, options)
        self._stack.callback(node.kill)
        node.launch()
        self.processes[role].append(psutil.Process(node.pid))
        return node

    def start_captures(self, role: str) -> None:
        (path := self._directory / f"{role}.toml").write_text(self.config_text)
        log_file = self._stack.enter_context((self._directory / f"{role}.log").open("wb"))
        process_count = -(-self._shard_count // _SHARDS_PER_PROCESS)
        for index in range(process_count):
            shards = map(str, range(index, self._shard_count, process_count))
            process = GuardedProcess([*_ENTRY_POINT, "captures", path, *shards], stderr=log_file)
            self._stack.callback(process.kill)
            self.processes.setdefault(role, []).append(psutil.Process(process.child.pid))

    def read_totals(self) -> Counter[str]:
        totals: Any = Counter()
        for role, processes in self.processes.items():
            for process in processes:
                with suppress(psutil.NoSuchProcess):
                    totals[f"{role}_cores"] += sum(process.cpu_times()[:2])
        with urllib.request.urlopen(self._metrics_url) as response:
            for method, count in _REQUEST_PATTERN.findall(response.read().decode()):
                totals[f"etcd_{method.lower()}_per_second"] = float(count)
        for path in self._counter_directory.iterdir():
            for name, count in zip(COUNTED_METHODS, np.fromfile(path, np.int64), strict=False):
                totals[f"object_{name}_per_second"] += int(count)
        return totals


def sample_view(connection: psycopg.Connection[Any]) -> tuple[int, np.ndarray]:
    """Return the version, and the age of each shard's position in seconds."""
    with connection.transaction():
        rows = connection.execute("SELECT version, position FROM crossfeed.positions").fetchall()
        sampled_at = time.time()
        [(row_count, total)] = connection.execute("SELECT count(*), sum(value) FROM orders")
    offsets = np.array([int(position) for _, position in rows])
    last_numbers = offsets // CHANGE_INTERVAL_MICROSECONDS
    expected_total = int(last_numbers.sum()) * KEYS_PER_SHARD - len(rows) * sum(range(KEYS_PER_SHARD))
    if (row_count, total) != (len(rows) * KEYS_PER_SHARD, expected_total):
        raise AssertionError(f"version {rows[0][0]} has {row_count} rows and the total {total}")
    return rows[0][0], sampled_at - offsets / 1e6


def wait_until_current(url: str, nodes: Collection[psutil.Process] = ()) -> None:
    """Return once every shard's position has passed the time of the call. None of `nodes` may exit."""
    started_at = time.time()
    while (elapsed := time.time() - started_at) < _CATCH_UP_TIMEOUT:
        with suppress(psycopg.Error), psycopg.connect(url, autocommit=True) as connection:
            if sample_view(connection)[1].max() < elapsed:
                return
        if exited := [node for node in nodes if node.status() == psutil.STATUS_ZOMBIE]:
            raise RuntimeError(f"the process {exited[0].pid} has exited")
        time.sleep(0.5)
    raise TimeoutError(f"the view has not caught up within {_CATCH_UP_TIMEOUT} s")


def run_benchmark(
    shards: int = 244,
    workers: int = 4,
    query_nodes: int = 0,
    seconds: float = 20,
    warm_up_seconds: float = 10,
    standbys: Annotated[
        bool, typer.Option(help="Run a standby for each capture and the coordinator.")
    ] = False,
    kill: Annotated[
        list[str] | None,
        typer.Option(help="Kill a `capture` process or the `coordinator`, each after 5 s. Needs standbys."),
    ] = None,
    object_directory: Annotated[Path, typer.Option(help="Holds the objects.")] = Path("/dev/shm"),
) -> None:
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        objects = stack.enter_context(tempfile.TemporaryDirectory(dir=object_directory))
        cluster = Cluster(stack, directory, objects, shards)
        cluster.config_text += f"gateway.shard_count = {query_nodes}\n"
        cluster.start_node("coordinator", "--workers", str(workers))
        for role in ["compactor", *["worker"] * workers, *["query"] * query_nodes]:
            cluster.start_node(role)
        gateway = cluster.start_node("gateway")
        cluster.start_captures("capture")
        wait_until_current(gateway.url, [item for items in cluster.processes.values() for item in items])
        connection = stack.enter_context(psycopg.connect(gateway.url, autocommit=True))
        if standbys:
            cluster.start_node("coordinator", "--workers", str(workers))
            cluster.start_captures("standby")
        time.sleep(warm_up_seconds)
        kill_times = [(_KILL_INTERVAL * number, role) for number, role in enumerate(kill or [], start=1)]
        first_totals, started_at, samples = cluster.read_totals(), time.monotonic(), []
        while (elapsed := time.monotonic() - started_at) < seconds or kill_times:
            if kill_times and elapsed > kill_times[0][0]:
                cluster.processes[kill_times.pop(0)[1]][0].kill()
            samples.append(sample_view(connection))
            time.sleep(_SAMPLE_INTERVAL)
        result = {name: total / elapsed for name, total in (cluster.read_totals() - first_totals).items()}
        wait_until_current(gateway.url)
    ages = np.concatenate([item for _, item in samples])
    result["versions_per_second"] = (samples[-1][0] - samples[0][0]) / elapsed
    result |= {f"lag_p{rank}": float(np.percentile(ages, rank)) for rank in (50, 99, 100)}
    print(json.dumps({"shards": shards, "workers": workers} | {k: round(v, 2) for k, v in result.items()}))


if __name__ == "__main__":
    typer.run(run_benchmark)
