"""Measures real worker and compactor processes, with no source and no gateway.

This script plays the coordinator. It writes all segments first. The workers read them, exchange rows over
sockets and write durable layers. The stored view is then compared with a from-scratch join in DuckDB.

    python benchmarks/workers.py --help
"""

import asyncio
import itertools
import json
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Annotated, Any

import duckdb
import msgspec
import numpy as np
import psutil
import typer
from worker_workloads import DEFINITIONS, CsvWorkload, Workload

from crossfeed.cluster.runtime.lease import COORDINATOR_LEASE_KEY
from crossfeed.cluster.stored_rows.stored_flat_view import StoredFlatView
from crossfeed.cluster.transport import messages
from crossfeed.cluster.transport.connection import Connection
from crossfeed.cluster.transport.network import Network
from crossfeed.config.loader import load_config
from crossfeed.engine.relations.layout import build_stored_view
from crossfeed.engine.step import Step
from crossfeed.model.addresses import Address
from crossfeed.model.changes import Changes
from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.deltas import get_data_name
from crossfeed.model.hot_keys import HotKeys, advance_hot_keys
from crossfeed.model.partitions import split_partitions
from crossfeed.model.plan import Plan
from crossfeed.planner.planner import plan_view
from crossfeed.storage.compaction import choose_layers_to_merge
from crossfeed.storage.encoding import Extent
from crossfeed.storage.manifest import ManifestRef, read_manifest
from crossfeed.storage.metadata_store import ABSENT
from crossfeed.storage.object_store import ObjectStore
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import LeaseRecord
from crossfeed.storage.segments import read_segment, write_segment
from crossfeed.testbed.servers.process import GuardedProcess

Segment = dict[str, Extent]
"""The part of each mirror in one segment."""

# Workers never connect to a source, but a configuration must have one.
_CONFIG = """
storage.url = "data"
sources.db = { type = "postgres", urls = ["postgresql://127.0.0.1/unused"] }
views.unused.sql = "FROM db.unused"
"""
_MAX_STEP_CHANGE_COUNT = 2_000_000


class Cluster:
    """Workers and one compactor, with storage in `directory`. `results` has the figures of each phase."""

    def __init__(self, directory: Path, plan: Plan, worker_count: int) -> None:
        self._config_path = directory / "crossfeed.toml"
        self._config_path.write_text(_CONFIG)
        self._config = load_config(self._config_path)
        self._storage = open_storage(self._config)
        self.store = self._storage.objects
        self.manifest = read_manifest(self.store, ManifestRef())
        self.results: dict[str, Any] = {}
        self._plan = plan
        self._replica_ids = [messages.ReplicaId(1, worker_count, index) for index in range(worker_count)]
        self._workers: dict[Address, Connection] = {}
        self._compactors: list[Connection] = []
        self._processes: dict[str, list[psutil.Process]] = {"worker": [], "compactor": []}
        self._attempts = (messages.Attempt(1, number) for number in itertools.count(1))
        self._next_row_id = 1
        self._hot_keys: dict[str, HotKeys] = {}

    async def start(self, stack: ExitStack, cgroup: Path | None) -> None:
        async def handle_hello(connection: Connection, message: messages.Message, payload: bytes) -> None:
            if isinstance(message, messages.WorkerHello):
                self._workers[message.address] = connection
            elif isinstance(message, messages.CompactorHello):
                self._compactors.append(connection)

        network = Network(self._config.cluster, self._storage.pipeline_id)
        lease = LeaseRecord(1, "benchmark", await network.listen(Address("127.0.0.1", 0), None, handle_hello))
        self._storage.metadata.compare_and_swap(COORDINATOR_LEASE_KEY, ABSENT, msgspec.msgpack.encode(lease))
        for role in ["compactor", *["worker"] * len(self._replica_ids)]:
            process = GuardedProcess([sys.executable, "-m", "crossfeed", "node", role, self._config_path])
            stack.callback(process.kill)
            self._processes[role].append(psutil.Process(process.child.pid))
            if cgroup and role == "worker":
                (cgroup / "cgroup.procs").write_text(str(process.child.pid))
        async with asyncio.timeout(120):
            while len(self._workers) < len(self._replica_ids) or not self._compactors:
                await asyncio.sleep(0.05)
        await self.load_replicas()

    async def wait_until_disconnected(self) -> None:
        for connection in [*self._workers.values(), *self._compactors]:
            await connection.closed.wait()
        await asyncio.sleep(0)

    async def load_replicas(self) -> None:
        """Make the workers drop their state and read it from the layers."""

        async def load_replica(worker: Connection, replica_id: messages.ReplicaId) -> None:
            await worker.request(messages.ReleaseReplica(replica_id), messages.Done)
            request = messages.SynchronizeReplica(replica_id, (self._plan,), self.manifest.head)
            await worker.request(request, messages.Done)

        await asyncio.gather(*map(load_replica, self._workers.values(), self._replica_ids))

    async def commit_version(self, groups: Sequence[Sequence[tuple[str, Extent]]]) -> None:
        """Run one step, in which one worker reads each of `groups`."""
        attempt, base, peers = next(self._attempts), self.manifest.head, dict(enumerate(self._workers))
        target = ManifestRef(base.sequence + 1, attempt.get_object_name(1, "manifest"))
        hot_key_rows, replies = self._config.cluster.hot_key_rows, []
        step = Step(self._next_row_id, False, True, hot_keys=self._hot_keys, hot_key_row_count=hot_key_rows)
        for worker, replica_id in zip(self._workers.values(), self._replica_ids, strict=True):
            own_groups = groups[(replica_id.range_index + attempt.number) % len(peers) :: len(peers)]
            reads = [((name, 0), extent) for group in own_groups for name, extent in group]
            request = messages.RunStep(replica_id, attempt, 0, base, target, peers, step, reads)
            replies.append(worker.request(request, messages.StepDone))
        results = await asyncio.gather(*replies)
        self._next_row_id = max(result.next_row_id for result in results)
        self._hot_keys = advance_hot_keys(self._hot_keys, [item.hot_key_reports for item in results])
        layer = tuple(piece for result in results for piece in result.pieces)
        self.manifest = self.manifest.append_layers(self.store, target.name, [layer])

    async def merge_layers(self, start: int, end: int) -> None:
        attempt, layers, pieces = next(self._attempts), self.manifest.layers[start:end], ()
        for partitions in split_partitions(len(self._replica_ids)):
            selected = tuple(tuple(p for p in layer if p.partitions.overlaps(partitions)) for layer in layers)
            name = attempt.get_object_name(1, f"merged-{partitions.start}")
            request = messages.MergeLayers(selected, partitions, name)
            pieces += (await self._compactors[0].request(request, messages.LayersMerged)).pieces
        old_names, name = self.manifest.get_object_names(), attempt.get_object_name(1, "manifest")
        self.manifest = self.manifest.replace_layers(self.store, name, start, end, pieces)
        await asyncio.to_thread(self.store.delete, list(old_names - self.manifest.get_object_names()))

    @contextmanager
    def measure(self, phase: str, role: str, row_count: int) -> Iterator[dict[str, Any]]:
        def read_cpu_seconds() -> np.ndarray:
            return np.array([process.cpu_times()[:2] for process in self._processes[role]])

        result = self.results[phase] = {}
        print(phase, *(process.pid for process in self._processes[role]), file=sys.stderr, flush=True)
        started_at, initial_cpu_seconds = time.monotonic(), read_cpu_seconds()
        yield result
        seconds, cpu_seconds = time.monotonic() - started_at, read_cpu_seconds() - initial_cpu_seconds
        memory = [process.memory_info() for process in self._processes[role]]
        result |= {
            "seconds": round(seconds, 2),
            "cpu_seconds": round(cpu_seconds.sum(), 2),
            "system_seconds": round(cpu_seconds[:, 1].sum(), 2),
            "max_process_cpu_seconds": round(cpu_seconds.sum(axis=1).max(), 2),
            "per_second": round(row_count / seconds),
            "per_cpu_second": round(row_count / cpu_seconds.sum()) if cpu_seconds.any() else None,
            "anonymous_mb": sum(item.rss - item.shared for item in memory) // 10**6,
            "cache_file_mb": sum(map(measure_cache_files, self._processes[role])) // 10**6,
            "max_process_cache_file_mb": max(map(measure_cache_files, self._processes[role])) // 10**6,
            "hot_key_count": sum(len(keys.before) for keys in self._hot_keys.values()),
            "stored_mb": sum(piece.extent.size for layer in self.manifest.layers for piece in layer) // 10**6,
        }


def measure_cache_files(process: psutil.Process) -> int:
    """Return the disk space of the files that `process` has open and that have no name."""
    sizes = {}
    for path in Path(f"/proc/{process.pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if (status := path.stat()).st_nlink == 0:
                sizes[status.st_ino] = 512 * status.st_blocks
    return sum(sizes.values())


def write_segments(
    store: ObjectStore, workload: Workload, plan: Plan, change_count: int, step_size: int, chunk_size: int
) -> tuple[list[Segment], list[Segment]]:
    """Return the backfill's chunks, and the log in segments of `step_size` changes."""

    def write_parts(parts: dict[str, Changes]) -> Segment:
        write_segment(store, name := f"segments/{next(numbers)}", parts)
        return {mirror_name: part.extent for mirror_name, part in read_segment(store, name).parts.items()}

    numbers, bounds = itertools.count(), np.arange(0, change_count + step_size, step_size)
    log: list[dict[str, Changes]] = [{} for _ in bounds[1:]]
    for mirror in plan.mirrors:
        changes, indexes = workload.read_changes(mirror.table.name, change_count)
        for parts, (start, end) in zip(log, itertools.pairwise(indexes.searchsorted(bounds)), strict=True):
            if end > start:
                parts[mirror.name] = Changes(changes.rows[start:end], changes.operations[start:end])
    chunks = ({m.name: rows} for m in plan.mirrors for rows in workload.read_chunks(m.table.name, chunk_size))
    return list(map_in_threads(write_parts, chunks, 6)), list(map_in_threads(write_parts, log, 6))


async def replay_log(cluster: Cluster, log: Sequence[Segment], interval: float, limit: int) -> list[float]:
    """Commit `log`, at most `limit` segments in a version. One is complete every `interval` seconds.

    Return the lag of each segment's first change, or without an interval the duration of each version.
    """
    lags: list[float] = []
    started_at = time.monotonic()
    while (start := len(lags)) < len(log):
        await asyncio.sleep(started_at + (start + 1) * interval - time.monotonic())
        due_count = int((time.monotonic() - started_at) / interval) - start if interval else 1
        segments = log[start : start + min(max(due_count, 1), limit)]
        started_at = started_at if interval else time.monotonic()
        names = sorted({name for segment in segments for name in segment})
        await cluster.commit_version([[(n, item[n]) for item in segments if n in item] for n in names])
        lags += [time.monotonic() - started_at - (start + index) * interval for index in range(len(segments))]
    return lags


def verify_view(cluster: Cluster, workload: Workload, plan: Plan) -> bool:
    def compute_checksum(relation: duckdb.DuckDBPyRelation) -> np.ndarray:
        query = "SELECT count(*), coalesce(sum(hash(hash(view_row))), 0) FROM rows AS view_row"
        return np.array(relation.query("rows", query).fetchall()[0], object)

    names = [get_data_name(index) for index in range(len(plan.columns))]
    view = StoredFlatView(cluster.store, build_stored_view(plan), ManifestRef())
    tables = view.read_all_rows(cluster.manifest.layers, keeps_rows=False)
    relations = (workload.connection.from_arrow(rows.select(names)) for rows in tables)
    return all(sum(map(compute_checksum, relations)) == compute_checksum(workload.compute_expected_view()))


def run_benchmark(
    name: Annotated[str, typer.Argument(help=f"One of: {', '.join(DEFINITIONS)}.")] = "freight",
    rows: Annotated[int, typer.Option(help="Initial rows of the largest table.")] = 6_000_000,
    changes: int = 2_000_000,
    step_size: Annotated[int, typer.Option(help="Changes in one version.")] = 100_000,
    chunk_size: Annotated[int, typer.Option(help="Bytes per worker and backfill step.")] = 16 << 20,
    rate: Annotated[float, typer.Option(help="Changes per second, on a schedule. 0 is saturation.")] = 0,
    workers: int = 4,
    uniform: Annotated[bool, typer.Option(help="Only updates, of uniformly random rows.")] = False,
    compact: Annotated[bool, typer.Option(help="Also measure a reload and the compactor.")] = False,
    cgroup: Annotated[Path | None, typer.Option(help="An existing control group for the workers.")] = None,
    csv_directory: Annotated[Path | None, typer.Option(help="Read rows from files; see CsvWorkload.")] = None,
) -> None:
    """Print the figures of each phase as JSON. The exit code is 1 if the view is wrong."""
    workload = CsvWorkload(name, rows, csv_directory) if csv_directory else Workload(name, rows, uniform)
    plan = plan_view("view", {"view": workload.view_sql}, lambda _, parts: workload.describe_table(parts[0]))
    row_count = sum(workload.describe_table(table).estimated_row_count for table in workload.tables)

    async def run_phases(cluster: Cluster, chunks: list[Segment], log: list[Segment]) -> None:
        with cluster.measure("backfill", "worker", row_count):
            for mirror in plan.mirrors:
                groups = [list(chunk.items()) for chunk in chunks if mirror.name in chunk]
                for start in range(0, len(groups), workers):
                    await cluster.commit_version(groups[start : start + workers])
        with cluster.measure("changes", "worker", changes) as result:
            interval = step_size / rate if rate else 0
            lags = await replay_log(cluster, log, interval, max(1, _MAX_STEP_CHANGE_COUNT // step_size))
            result["lag_p50_p99_max"] = np.quantile(lags, [0.5, 0.99, 1]).round(4).tolist()
        if compact:
            with cluster.measure("reload", "worker", row_count):
                await cluster.load_replicas()
            # These are the merges that would have run while the versions were committed.
            with cluster.measure("compaction", "compactor", changes):
                for later_count in reversed(range(len(log))):
                    if bounds := choose_layers_to_merge(cluster.manifest.layers[: -later_count or None]):
                        await cluster.merge_layers(*bounds)
            with cluster.measure("full_compaction", "compactor", row_count):
                await cluster.merge_layers(0, len(cluster.manifest.layers))

    async def run_cluster(cluster: Cluster) -> None:
        segments = write_segments(cluster.store, workload, plan, changes, step_size, chunk_size)
        with ExitStack() as stack:
            await cluster.start(stack, cgroup)
            await run_phases(cluster, *segments)
        await cluster.wait_until_disconnected()

    with tempfile.TemporaryDirectory(prefix="crossfeed-workers-") as directory:
        cluster = Cluster(Path(directory), plan, workers)
        asyncio.run(run_cluster(cluster))
        for phase, result in cluster.results.items():
            print(json.dumps({"phase": phase, **result}), flush=True)
        is_correct = verify_view(cluster, workload, plan)
    print(json.dumps({"is_correct": is_correct}))
    raise typer.Exit(0 if is_correct else 1)


if __name__ == "__main__":
    typer.run(run_benchmark)
