"""Measures the capture process of one PostgreSQL table: its rate, its CPU time and its traffic.

`live` runs a whole pipeline, idle and then at a fixed rate, and checks the view against the table.
`saturated` runs capture alone, on a backfill and on a backlog, beside the source's limit for that backlog.
`lookups` times the connector's lookups, each at a new position, while the table changes.

    python benchmarks/capture.py --help
"""

import itertools
import json
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import psutil
import psycopg
import pyarrow as pa
import typer
from log_limits import copy_slot, time_postgres_log
from pipeline_shapes import ORDER_COLUMNS, POSTGRES_SETTINGS, WIDE_COLUMNS, run_pgbench

from crossfeed.catalog.reconciliation import store_catalog
from crossfeed.config.loader import load_config
from crossfeed.sources.postgres.client.transactions import parse_lsn
from crossfeed.sources.registry import create_source
from crossfeed.sources.session import SessionRequest
from crossfeed.storage.owned_record import read_record
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import CaptureRecord, ShardId
from crossfeed.testbed.environment import format_toml
from crossfeed.testbed.pipeline import Pipeline
from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.servers import EtcdCluster, MinioServer, PostgresServer
from crossfeed.testbed.servers.process import GuardedProcess


@dataclass(frozen=True)
class Workload:
    """`key` is an expression of the row's number. The view selects `outputs`."""

    key: str = "({})::int8"
    columns: str = ORDER_COLUMNS
    outputs: str = "id, customer_id, status, amount, created_at, due_date"
    transaction_row_count: int = 100


WORKLOADS = {
    "orders": Workload(),
    "one-row": Workload(transaction_row_count=1),
    "wide": Workload(columns=f"{ORDER_COLUMNS}, {WIDE_COLUMNS}", outputs="*"),
    "text-key": Workload(key="md5(({})::text)"),
    "uuid-key": Workload(key="md5(({})::text)::uuid"),
}


class Setup:
    """With `latency`, storage is MinIO and etcd, whose replies are that many seconds late."""

    def __init__(self, stack: ExitStack, workload: Workload, row_count: int, latency: float | None) -> None:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="crossfeed-")))
        self.server = stack.enter_context(PostgresServer(directory / "postgres", POSTGRES_SETTINGS))
        self.database = stack.enter_context(psycopg.connect(self.server.url, autocommit=True))
        self.database.execute(
            f"CREATE TABLE orders AS SELECT {workload.key.format('n')} AS id, {workload.columns} "
            f"FROM generate_series(1, {row_count}) AS n; ALTER TABLE orders ADD PRIMARY KEY (id)"
        )
        self.database.execute("VACUUM ANALYZE orders")
        self.peer_names = {self.server.port: "source"}
        config: dict = {
            "storage": {"url": str(directory / "data")},
            "sources": {"erp": {"type": "postgres", "urls": [self.server.url]}},
            "views": {"v": {"sql": f"SELECT {workload.outputs} FROM erp.orders"}},
        }
        if latency is not None:
            minio = stack.enter_context(MinioServer(directory / "minio"))
            [etcd] = stack.enter_context(EtcdCluster(directory / "etcd")).members
            objects, metadata = (stack.enter_context(Proxy(server.port)) for server in (minio, etcd))
            objects.set_delay(latency)
            metadata.set_delay(latency)
            self.peer_names |= {objects.port: "objects", metadata.port: "metadata"}
            options = minio.options | {"endpoint": objects.rewrite_url(minio.endpoint)}
            config["storage"] = {"url": minio.url, "options": options}
            config["metadata"] = {"urls": [metadata.rewrite_url(etcd.url)]}
        self.config_path = directory / "crossfeed.toml"
        self.config_path.write_text(
            "".join(f"{name} = {format_toml(value)}\n" for name, value in config.items())
        )
        self._size = workload.transaction_row_count
        self._script_path = directory / "update.sql"
        # Each of four clients has its own keys, so they do not deadlock.
        key = workload.key.format(f"1 + :client_id + 4 * floor(random() * {row_count // 4})")
        self._script_path.write_text(
            "UPDATE orders SET amount = random() * 1e4, "
            "status = ('{new,paid,packed}'::text[])[1 + random() * 2] "
            f"WHERE id = ANY(ARRAY(SELECT {key} FROM generate_series(1, {self._size})))"
        )

    def write_changes(self, change_count: int, rate: int = 0) -> None:
        run_pgbench(self.server.url, {self._script_path: 1}, change_count // self._size, rate / self._size)

    def count_bytes(self, pid: int) -> Counter[str]:
        """Return the TCP payload of the open connections of `pid`, by peer and direction."""
        counts: Counter[str] = Counter()
        for line in subprocess.check_output(["ss", "-tinpOH"], text=True).splitlines():
            if f"pid={pid}," in line:
                peer = self.peer_names.get(int(line.split()[4].rpartition(":")[2]), "coordinator")
                for direction, count in re.findall(r"bytes_(sent|received):(\d+)", line):
                    counts[f"{peer}_{direction}"] += int(count)
        return counts

    @contextmanager
    def run_capture(self) -> Iterator[psutil.Process]:
        arguments = ["-m", "crossfeed", "node", "capture", str(self.config_path), "--source", "erp"]
        process = GuardedProcess([sys.executable, *arguments], stderr=subprocess.DEVNULL)
        try:
            yield psutil.Process(process.child.pid)
        finally:
            process.kill()


def _get_cpu_seconds(process: psutil.Process) -> float:
    return sum(process.cpu_times()[:2])


def _print_result(phase: str, **figures: float) -> None:
    print(
        json.dumps({"phase": phase} | {name: round(value, 2) for name, value in figures.items()}), flush=True
    )


def _time_progress(phase: str, process: psutil.Process, count: int, get_share: Callable[[], float]) -> None:
    """Measure while `get_share` rises from 0 to 1. It is negative while the process starts."""
    while (first_share := get_share()) < 0:
        time.sleep(0.01)
    started_at, cpu_seconds = time.monotonic(), _get_cpu_seconds(process)
    while get_share() < 1:
        time.sleep(0.01)
    measured_count = max(count * (1 - first_share), 1)
    _print_result(
        phase,
        per_second=round(measured_count / (time.monotonic() - started_at)),
        cpu_microseconds=1e6 * (_get_cpu_seconds(process) - cpu_seconds) / measured_count,
        memory_mb=process.memory_info().rss >> 20,
    )


app = typer.Typer(help=__doc__)


@app.command("saturated")
def measure_saturated(
    workload: str = "orders",
    rows: int = 1_000_000,
    changes: int = 1_000_000,
    repeats: int = 1,
    latency: float | None = None,
) -> None:
    with ExitStack() as stack:
        setup = Setup(stack, WORKLOADS[workload], rows, latency)
        config = load_config(setup.config_path)
        storage = open_storage(config)
        store_catalog(config, storage)

        def read_capture() -> CaptureRecord | None:
            return read_record(storage.metadata, ShardId("erp", 0).key, CaptureRecord)

        def get_loaded_share() -> float:
            record = read_capture()
            return record.backfills[0].row_count / rows if record and record.backfills else -1

        def get_offset() -> int:
            record = read_capture()
            assert record and record.checkpoint
            return record.checkpoint.position.offset

        def measure_backlog() -> None:
            setup.write_changes(changes)
            end_text = copy_slot(setup.server.url)
            start, end = get_offset(), parse_lsn(end_text)
            with setup.run_capture() as process:
                _time_progress(
                    "backlog", process, changes, lambda: (get_offset() - start) / (end - start) or -1
                )
            seconds = time_postgres_log(setup.server.url, end_text)
            _print_result("limit", per_second=round(changes / seconds))

        with setup.run_capture() as process:
            _time_progress("backfill", process, rows, get_loaded_share)
        for _ in range(repeats):
            measure_backlog()


@app.command("live")
def measure_live(
    workload: str = "orders",
    rows: int = 1_000_000,
    rate: int = 40_000,
    seconds: int = 10,
    latency: float | None = None,
) -> None:
    with ExitStack() as stack:
        setup = Setup(stack, WORKLOADS[workload], rows, latency)
        pipeline = stack.enter_context(Pipeline(setup.config_path, 1))
        pipeline.wait_until_served("v")
        [process] = pipeline.get_role_processes()["capture"]
        setup.write_changes(rate, rate)

        @contextmanager
        def measure_cost(phase: str, count: int) -> Iterator[None]:
            byte_counts, cpu_seconds = setup.count_bytes(process.pid), _get_cpu_seconds(process)
            started_at = time.monotonic()
            yield
            elapsed, cpu_seconds = time.monotonic() - started_at, _get_cpu_seconds(process) - cpu_seconds
            traffic = sorted((setup.count_bytes(process.pid) - byte_counts).items())
            figures = {name: byte_count / count for name, byte_count in traffic}
            _print_result(phase, seconds=elapsed, cpu_microseconds=1e6 * cpu_seconds / count, **figures)

        with measure_cost("live, per change", rate * seconds):
            setup.write_changes(rate * seconds, rate)
        [(end_text,)] = setup.database.execute("SELECT pg_current_wal_flush_lsn()::text")
        pipeline.wait_until_served("v", {("erp", 0): parse_lsn(end_text)})
        query = "SELECT count(*), sum(amount) FROM"
        with pipeline.connect() as connection:
            actual = connection.execute(f"{query} v").fetchall()
        assert actual == setup.database.execute(f"{query} orders").fetchall()
        time.sleep(3)
        with measure_cost("idle, per second", seconds):
            time.sleep(seconds)


@app.command("lookups")
def measure_lookups(
    workload: str = "orders", rows: int = 1_000_000, rate: int = 40_000, seconds: int = 15
) -> None:
    with ExitStack() as stack:
        setup = Setup(stack, WORKLOADS[workload], rows, None)
        source = create_source("erp", 0, load_config(setup.config_path).sources["erp"], "0" * 12)
        table = source.describe_table(["orders"]).schema.select_columns(Workload.outputs.split(", "))
        session = stack.enter_context(closing(source.open_session(SessionRequest([table]))))
        keys = pa.table({"id": [key for (key,) in setup.database.execute("SELECT id FROM orders")]})
        writer = stack.enter_context(ThreadPoolExecutor()).submit(setup.write_changes, rate * seconds, rate)
        samples, key_counts = defaultdict(list), itertools.cycle([10, 1_000, 10_000])
        while not writer.done():
            checkpoint = session.read_log(0.2).checkpoint
            start = checkpoint and session.retain_history(checkpoint.position.log_offset)
            if checkpoint and start and start <= checkpoint.position.log_offset:
                indexes = np.random.default_rng().choice(rows, key_count := next(key_counts), replace=False)
                started_at, cpu_seconds = time.monotonic(), time.thread_time()
                with source.context.meter.attribute_to("lookup") as counts:
                    found = session.look_up_rows(table, keys.take(indexes), checkpoint.position)
                assert found.num_rows == key_count
                times = (time.monotonic() - started_at, time.thread_time() - cpu_seconds)
                samples[key_count].append((*times, counts["source_byte_count"]))
        for key_count, values in samples.items():
            elapsed, cpu_seconds, byte_count = np.median(values, axis=0)
            _print_result(f"{key_count} keys", ms=1e3 * elapsed, cpu_ms=1e3 * cpu_seconds, bytes=byte_count)


if __name__ == "__main__":
    app()
