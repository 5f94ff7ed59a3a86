"""Prints the serving figures in journal/gateway-apply.md and journal/sharded-serving.md.

python -m tests.serving.measure --help

Gateways and query nodes are real processes. This one stands in for the rest of the pipeline: it writes the
view's layers and coordinates. So lag counts from the time that a version was due until a query sees it.
"""

import asyncio
import random
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import ExitStack, suppress
from pathlib import Path

import asyncpg
import numpy as np
import psutil
import pyarrow as pa
import pyarrow.compute as pc
import typer
from msgspec.structs import replace

from crossfeed.cluster.coordinator.membership import Membership
from crossfeed.cluster.coordinator.query_nodes import QueryNodeCoordinator
from crossfeed.cluster.lease import COORDINATOR_LEASE_KEY, Lease
from crossfeed.cluster.messages import ViewReport
from crossfeed.cluster.network import Network
from crossfeed.columnar.hashing import compute_partitions, hash_columns
from crossfeed.config.loader import load_config
from crossfeed.model.addresses import Address
from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.partitions import split_partitions
from crossfeed.model.plan import Plan
from crossfeed.model.schema import Column
from crossfeed.storage.layers import LayerWriter, PieceKind
from crossfeed.storage.manifest import Manifest, ManifestRef
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import CATALOG_KEY, Catalog, ViewDefinition, ViewRecord, get_view_key
from crossfeed.testbed.servers.ports import PortReservation
from crossfeed.testbed.servers.process import GuardedProcess

CONFIG = """
storage.url = "./data"
gateway = {{ shard_count = {shard_count}, threads = {threads}, dialect = "duckdb" }}
sources.erp = {{ type = "delta", urls = ["./unused"] }}
views.freight.sql = "FROM erp.unused"
"""
COLUMN_TYPES = {"order_id": "BIGINT", "customer_id": "BIGINT", "day": "DATE", "amount": "BIGINT"}
COLUMN_TYPES |= {"shipment_id": "VARCHAR", "carrier_id": "BIGINT", "tier": "VARCHAR", "rate": "BIGINT"}
TIERS = pa.array(["gold", "silver", "bronze", "platinum"], pa.large_string())
CUSTOMER_COUNT, CARRIER_COUNT, DAY_COUNT, LAYER_ROW_COUNT = 1_000_000, 200, 1000, 2_000_000
VERSION_INTERVAL, THINK_TIME = 0.2, 15.0
QUERIES = {
    "Q1 by tier": "SELECT tier, count(*), sum(amount) FROM freight WHERE amount > {amount} GROUP BY tier",
    "Q2 carrier by day": "SELECT carrier_id, day, sum(amount * rate) FROM freight "
    "WHERE day >= DATE '1970-01-01' + {day} GROUP BY ALL",
    "Q3 one customer": "SELECT * FROM freight WHERE customer_id = {customer_id}",
    "Q4 one order": "SELECT * FROM freight WHERE order_id = {order_id}",
}
HEAVY_SQL = "SELECT count(*) FROM freight WHERE md5(md5(repeat(order_id::VARCHAR, 99))) < '{}'"
TOTALS_SQL = "SELECT count(*), sum(amount), sum(rate), count_if(tier = 'gold') FROM freight"


class SyntheticView:
    """Customer 0 has 6% of the orders, and 30% of the orders have a shipment."""

    def __init__(self, storage, row_count, range_count):
        self._objects, self._ranges = storage.objects, split_partitions(range_count)
        self._random = np.random.default_rng(1)
        self._amounts = self._random.integers(0, 100_000, row_count, np.int32)
        self._tiers = self._random.integers(0, len(TIERS), CUSTOMER_COUNT)
        self._rates = np.arange(CARRIER_COUNT + 1)
        self._manifest = Manifest(ManifestRef(), (), ())
        catalog = Catalog((ViewDefinition("freight", 1, "", (), Plan((), ())),), 2, 1)
        self.catalog = OwnedRecord.acquire(storage.metadata, CATALOG_KEY, Catalog, lambda _: catalog).value
        columns = tuple(map(Column, COLUMN_TYPES, COLUMN_TYPES.values()))
        record = ViewRecord("freight", 1, 1, "view", columns, 2, ((6,), (7,)))
        self.record = OwnedRecord.acquire(storage.metadata, get_view_key(1), ViewRecord, lambda _: record)

        def write_initial_layer(start):
            rows = self._build_rows(np.arange(start, min(start + LAYER_ROW_COUNT, row_count)))
            customer_counts = np.bincount(rows["c1"], minlength=CUSTOMER_COUNT).astype(np.int32)
            layer = self._write_layer(f"initial-{start}", {PieceKind.INSERTED: [rows]})
            return layer, customer_counts, np.bincount(rows["ref1"], minlength=CARRIER_COUNT + 1)

        results = map_in_threads(write_initial_layer, range(0, row_count, LAYER_ROW_COUNT), 8)
        layers, customer_counts, carrier_counts = zip(*results, strict=True)
        self._customer_counts, self._carrier_counts = sum(customer_counts), sum(carrier_counts)
        self._commit_layers(layers)

    def commit_changes(self, change_count, changes_tier, changed_rate_count):
        """Replace rows: 90% recent ones, at a mean distance of 5% of the table, and 10% of any age."""
        row_count, sequence, patches = len(self._amounts), self._manifest.head.sequence, []
        ages = self._random.exponential(row_count / 20, change_count).astype(np.int64)
        ages[::10] = self._random.integers(0, row_count, len(ages[::10]))
        keys = self._random.permutation(np.unique((row_count - 1 - ages) % row_count))
        self._amounts[keys] = self._random.integers(0, 100_000, len(keys))
        if changes_tier:
            self._tiers[0] = (self._tiers[0] + 1) % len(TIERS)
            patches.append(pa.table({"ref0": [1], "sequence": [sequence], "c6": TIERS.take(self._tiers[:1])}))
        if len(carriers := np.arange(1, changed_rate_count + 1)):
            self._rates[carriers] += 1
            sequences = np.full(len(carriers), sequence)
            patches.append(pa.table({"ref1": carriers, "sequence": sequences, "c7": self._rates[carriers]}))
        rows = self._build_rows(keys)
        pieces = {PieceKind.DELETED: [rows.select(range(3))], PieceKind.PATCHES: patches}
        self._commit_layers([self._write_layer(f"step-{sequence}", pieces | {PieceKind.INSERTED: [rows]})])

    def compute_totals(self):
        gold_count = self._customer_counts[self._tiers == 0].sum()
        return [len(self._amounts), self._amounts.sum(), self._carrier_counts @ self._rates, gold_count]

    def _build_rows(self, keys):
        hashes = (hash_columns([pa.array(keys)]) >> np.uint64(1)).astype(np.int64)
        customers = np.where(hashes % 50 < 3, 0, hashes // 50 % CUSTOMER_COUNT)
        is_unshipped = hashes // 2**30 % 10 >= 3
        carriers = np.where(is_unshipped, 0, 1 + hashes // 2**36 % CARRIER_COUNT)
        values = [
            *(
                keys,
                customers,
                pa.array((keys * DAY_COUNT // len(self._amounts)).astype(np.int32), pa.date32()),
            ),
            self._amounts[keys].astype(np.int64),
            pc.ascii_lpad(pa.array(keys, mask=is_unshipped).cast(pa.large_string()), 24, "0"),
            *(pa.array(carriers, mask=is_unshipped), TIERS.take(self._tiers[customers])),
            pa.array(self._rates[carriers], mask=is_unshipped),
        ]
        return pa.table(
            {"partition": compute_partitions([pa.array(keys)]), "id0": keys, "id1": keys * ~is_unshipped}
            | {f"c{index}": column for index, column in enumerate(values)}
            | {"ref0": customers + 1, "ref1": carriers}
        )

    def _write_layer(self, name, tables_by_kind):
        layer = ()
        for partitions in self._ranges:
            writer = LayerWriter(self._objects, f"{name}-{partitions.start}", partitions)
            for kind, tables in tables_by_kind.items():
                for table in tables:
                    share = table if kind == PieceKind.PATCHES else partitions.filter_rows(table)
                    writer.add_tables("view", kind, [share])
            layer += writer.finish()
        return layer

    def _commit_layers(self, layers):
        version = self._manifest.head.sequence + 1
        self._manifest = self._manifest.append_layers(self._objects, f"manifest-{version}", layers)
        self.record.write(replace(self.record.value, version=version, manifest=self._manifest.head))


class Clients:
    """Latency counts from the time that a query was due."""

    def __init__(self, ports, row_count):
        self._ports, self._row_count = ports, row_count
        self.latencies, self.seen_at = defaultdict(list), [0.0]

    async def connect(self, index=0):
        port = self._ports[index % len(self._ports)]
        return await asyncpg.connect(f"postgresql://crossfeed@127.0.0.1:{port}/crossfeed", ssl=False)

    async def wait_until_served(self):
        for index in range(len(self._ports)):
            while True:
                await asyncio.sleep(0.2)
                with suppress(OSError, asyncpg.PostgresError), ExitStack() as stack:
                    connection = await self.connect(index)
                    stack.callback(connection.terminate)
                    await connection.execute("FROM freight LIMIT 1")
                    break

    async def poll_version(self):
        connection = await self.connect()
        while True:
            version = await connection.fetchval("SELECT version FROM crossfeed.views")
            self.seen_at += [time.monotonic()] * (version + 1 - len(self.seen_at))
            await asyncio.sleep(0.1)

    async def run_analyst(self, index):
        connection, generator, due_at = await self.connect(index), random.Random(index), time.monotonic()
        while due_at := due_at + generator.expovariate(1 / THINK_TIME):
            await asyncio.sleep(due_at - time.monotonic())
            name, draw = generator.choice(list(QUERIES)), generator.randrange
            parameters = {"amount": draw(1000), "day": draw(960, 980), "customer_id": draw(1, CUSTOMER_COUNT)}
            await connection.execute(QUERIES[name].format(**parameters, order_id=draw(self._row_count)))
            self.latencies[name].append(time.monotonic() - due_at)

    async def run_heavy_queries(self):
        connection = await self.connect()
        while True:
            await connection.execute(HEAVY_SQL.format(random.random()))


async def coordinate(config, storage, view, membership):
    async def handle_message(connection, message, payload):
        membership.handle_message(connection, message)

    async def repeat_reports():
        while await asyncio.sleep(0.25, True):
            membership.publish(ViewReport(view.record.value, "", False))

    network = Network(config.cluster, storage.pipeline_id)
    address = await network.listen(Address("127.0.0.1", 0), None, handle_message)
    Lease(storage.metadata, COORDINATOR_LEASE_KEY, address)
    coordinator = QueryNodeCoordinator(membership, storage.metadata, lambda: view.catalog)
    await asyncio.gather(coordinator.run(), repeat_reports())


def start_node(stack, *arguments):
    process = GuardedProcess(
        [sys.executable, "-m", "crossfeed", "node", *arguments], stderr=subprocess.STDOUT
    )
    stack.callback(process.kill)
    return psutil.Process(process.child.pid)


def get_cpu_seconds(processes):
    return np.array([sum(process.cpu_times()[:2]) for process in processes])


def describe_sizes(processes, directory):
    memory = sum(process.memory_info().rss for process in processes)
    disk = sum(path.stat().st_size for path in directory.rglob("views.duckdb"))
    return f"memory {memory / 1e9:.2f} GB, disk {disk / 1e9:.2f} GB"


def describe_latencies(seconds):
    p50, p95, p99, maximum = np.percentile(seconds, [50, 95, 99, 100])
    return f"p50 {p50:.3f}, p95 {p95:.3f}, p99 {p99:.3f}, max {maximum:.3f} s of {len(seconds)}"


def measure_serving(
    rows: int = 50_000_000,
    rate: int = 50_000,
    duration: int = 60,
    analysts: int = 0,
    heavy_clients: int = 0,
    shards: int = 0,
    gateways: int = 1,
    threads: int = 8,
    fanout_interval: int = typer.Option(0, help="Seconds between tier changes, and between new rate cards."),
):
    async def run_load(stack, config_path):
        config = load_config(config_path)
        storage = open_storage(config)
        view, membership = SyntheticView(storage, rows, min(shards or 4, 8)), Membership(1, 0, 0.0)
        tasks = [asyncio.create_task(coordinate(config, storage, view, membership))]
        reservations, started_at = [PortReservation() for _ in range(gateways)], time.monotonic()
        nodes = [
            start_node(stack, "gateway", config_path, f"--listen=127.0.0.1:{r.port}") for r in reservations
        ]
        nodes += [start_node(stack, "query", config_path) for _ in range(shards)]
        clients = Clients([reservation.port for reservation in reservations], rows)
        await clients.wait_until_served()
        cpu_seconds = get_cpu_seconds(nodes)
        print(f"start and load: {time.monotonic() - started_at:.1f} s, {cpu_seconds.sum():.1f} CPU-s")

        coroutines = [clients.poll_version(), *map(clients.run_analyst, range(analysts))]
        tasks += map(
            asyncio.create_task, coroutines + [clients.run_heavy_queries() for _ in range(heavy_clients)]
        )
        due_times = time.monotonic() + np.arange(0, duration, VERSION_INTERVAL)
        commit_delays = []
        period = round(fanout_interval / VERSION_INTERVAL)
        for index, due_at in enumerate(due_times):
            await asyncio.sleep(due_at - time.monotonic())
            phase = index % period if period else -1
            changes = (
                round(rate * VERSION_INTERVAL),
                phase == period // 4,
                CARRIER_COUNT * (phase == period // 2),
            )
            await asyncio.to_thread(view.commit_changes, *changes)
            membership.publish(ViewReport(view.record.value, "", False))
            commit_delays.append(time.monotonic() - due_at)
            if (index + 1) % (len(due_times) // 6) == 0:
                print(f"{(index + 1) * VERSION_INTERVAL:.0f} s: {describe_sizes(nodes, config_path.parent)}")
        while len(clients.seen_at) < len(due_times) + 2:
            for task in (await asyncio.wait(tasks, timeout=0.05))[0]:
                task.result()
        cores = (get_cpu_seconds(nodes) - cpu_seconds) / duration
        print(f"cores: gateways {cores[:gateways].sum():.2f}, query nodes {cores[gateways:].sum():.2f}")
        print(f"lag: {describe_latencies(clients.seen_at[2:] - due_times)}")
        print(f"generator's share of that: {describe_latencies(commit_delays)}")
        for name, latencies in sorted(clients.latencies.items()):
            print(f"{name}: {describe_latencies(latencies)}")
        totals = await (await clients.connect()).fetchrow(TOTALS_SQL)
        assert list(map(int, totals)) == view.compute_totals()
        assert not [task.result() for task in tasks if task.done()]
        for task in tasks:
            task.cancel()
        for connection in [*membership.gateways, *membership.query_nodes]:
            connection.close()
        await asyncio.sleep(0.05)

    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        config_path = Path(directory) / "crossfeed.toml"
        config_path.write_text(CONFIG.format(shard_count=shards, threads=threads))
        asyncio.run(run_load(stack, config_path))


if __name__ == "__main__":
    typer.run(measure_serving)
