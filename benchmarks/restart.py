"""How long a gateway takes to load a large view from its layers, to restart, and to start with an empty disk.

python -m benchmarks.restart --rows 500000000

The layers are generated, so only the gateway runs. It is killed once it has saved its rows, their files are
dropped from the page cache, and 90 s of versions are committed. For the last start, only its copy in the
bucket is left. Totals are compared with the generated ones.
"""

import os
import secrets
import shutil
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import psutil
import pyarrow.compute as pc
import typer

from benchmarks.store import CUSTOMER_COUNT, build_orders, build_rates, build_tiers, build_view
from crossfeed.catalog.outdated_plans import PLANNER_VERSION
from crossfeed.config.loader import load_config
from crossfeed.config.pipeline import SECRET_VARIABLE
from crossfeed.model.concurrency import count_cores, map_concurrently, map_in_threads
from crossfeed.model.partitions import ALL_PARTITIONS, PARTITION_COLUMN, PARTITION_COUNT, split_partitions
from crossfeed.model.plan import Plan
from crossfeed.storage.layers import LayerWriter, PieceKind
from crossfeed.storage.manifest import Manifest, ManifestRef
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import CATALOG_KEY, Catalog, ViewDefinition, ViewRecord, get_view_key
from crossfeed.testbed.pipeline import Pipeline
from crossfeed.testbed.servers.etcd import EtcdCluster
from crossfeed.testbed.servers.process import GuardedProcess

RANGE_COUNT, BATCH_ROW_COUNT, VERSION_COUNT, CHANGES_PER_VERSION = 8, 125_000, 360, 3125
CONFIG = """
storage = { url = "data", local_directory = "local" }
sources.unused = { type = "delta", urls = ["unused"] }
views.freight.sql = "FROM unused.orders"
[gateway]
memory_limit = "28GB"
"""


def write_orders(store, partitions, name, id_batches, row_count, is_ordered, replaces_rows):
    """Return a layer, and the sum of its amounts in the rows that no version replaces."""
    writer, total = LayerWriter(store, name, partitions), 0
    for ids in id_batches:
        [rows] = build_orders(ids, row_count, is_ordered, False)["fact"].inserted
        row_partitions = (ids % RANGE_COUNT * (PARTITION_COUNT // RANGE_COUNT)).astype(np.uint16)
        rows = rows.add_column(0, PARTITION_COLUMN, [row_partitions])
        writer.add_tables("fact", PieceKind.DELETED, [rows.select(range(3))] * replaces_rows)
        writer.add_tables("fact", PieceKind.INSERTED, [rows])
        stride = row_count // (VERSION_COUNT * CHANGES_PER_VERSION)
        total += pc.sum(rows["c2"].filter((ids % stride > 0) | replaces_rows), min_count=0).as_py()
    return writer.finish(), total


def drop_cached_pages(path):
    with path.open("rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@contextmanager
def run_gateway(client, core_count, python=sys.executable):
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:core_count]))
    command = ["taskset", "-c", cores, python, "-m", "crossfeed", "node", "gateway"]
    command += [client.config_path, "--listen", f"127.0.0.1:{client.port}"]
    process = GuardedProcess(command, env=os.environ | {SECRET_VARIABLE: secrets.token_hex()})
    try:
        yield psutil.Process(process.child.pid)
    finally:
        process.kill()


def measure_start(title, client, process, expected_totals):
    started_at, peak_bytes = time.monotonic(), 0
    while client.find_wait_reason("freight", {}):
        assert process.status() != psutil.STATUS_ZOMBIE
        peak_bytes = max(peak_bytes, process.memory_info().rss)
        time.sleep(0.2)
    print(f"{title}: ready after {time.monotonic() - started_at:.1f} s", end=", ")
    print(f"{sum(process.cpu_times()[:2]):.0f} CPU-s, at most {peak_bytes / 1e9:.1f} GB", flush=True)
    with client.connect() as connection:
        assert connection.execute("SELECT count(*), sum(amount) FROM freight").fetchone() == expected_totals
    print(f"{title}: exact totals after {time.monotonic() - started_at:.1f} s", flush=True)


class GeneratedView:
    """A pipeline's storage in `directory`, with the layers of the view `freight`, and no process."""

    def __init__(self, directory, row_count, is_ordered, gateway_settings):
        def write_range(index):
            partitions, step = split_partitions(RANGE_COUNT)[index], RANGE_COUNT * BATCH_ROW_COUNT
            batches = (
                np.arange(i, min(i + step, row_count), RANGE_COUNT) for i in range(index, row_count, step)
            )
            return write_orders(store, partitions, f"range-{index}", batches, row_count, is_ordered, False)

        directory.chmod(0o755)
        self.row_count, self._is_ordered = row_count, is_ordered
        self.client = Pipeline(directory / "crossfeed.toml")
        self.client.config_path.write_text(CONFIG + gateway_settings)
        self._storage = open_storage(load_config(self.client.config_path))
        catalog = Catalog(
            (ViewDefinition("freight", 1, "", (), Plan((), ()), planner_version=PLANNER_VERSION),), 2
        )
        OwnedRecord.acquire(self._storage.metadata, CATALOG_KEY, Catalog, lambda _: catalog)
        writer = LayerWriter(store := self._storage.objects, "dimensions", ALL_PARTITIONS)
        for name, delta in (build_tiers(np.arange(CUSTOMER_COUNT), False) | build_rates(False)).items():
            writer.add_tables(name, PieceKind.INSERTED, delta.inserted)
        layers, totals = zip(*map_in_threads(write_range, range(RANGE_COUNT), count_cores()), strict=True)
        self.unchanged_total, self._manifest = sum(totals), Manifest(ManifestRef(), (), ())
        self.commit_layers([writer.finish(), *layers])

    def write_version(self, ids):
        name = f"version-{secrets.token_hex(8)}"
        store = self._storage.objects
        return write_orders(store, ALL_PARTITIONS, name, [ids], self.row_count, self._is_ordered, True)

    def commit_layers(self, layers):
        """Return the version."""
        for layer in layers:
            name = f"manifest-{self._manifest.head.sequence}"
            self._manifest = self._manifest.append_layers(self._storage.objects, name, [layer])
        head = self._manifest.head
        record = ViewRecord("freight", 1, 1, build_view(), head.sequence, head)
        OwnedRecord.acquire(self._storage.metadata, get_view_key(1), ViewRecord, lambda _: record)
        return head.sequence


def main(rows: int = 50_000_000, ordered: bool = True, cores: int = 8, resident: str = "20GB"):
    with tempfile.TemporaryDirectory() as directory_name, EtcdCluster(Path(directory_name) / "etcd") as etcd:
        settings = f'threads = {cores}\nmax_resident_bytes = "{resident}"\n[metadata]\nurls = {etcd.urls}\n'
        settings += f'[cluster]\nsecret = "{secrets.token_hex()}"'
        view = GeneratedView(directory := Path(directory_name), rows, ordered, settings)
        changed_ids = np.random.permutation(np.arange(0, rows, rows // (VERSION_COUNT * CHANGES_PER_VERSION)))
        id_batches = np.array_split(changed_ids, VERSION_COUNT)
        for title in ("Load", "Restart", "Empty disk"):
            layers, new_totals = zip(*map(view.write_version, id_batches), strict=True)
            view.commit_layers(layers)
            with run_gateway(view.client, cores) as process:
                measure_start(title, view.client, process, (rows, view.unchanged_total + sum(new_totals)))
                while not list(directory.glob("data/**/serving/*/*/description-*")):
                    time.sleep(1)
                print(f"{title}: {process.memory_info().rss / 1e9:.1f} GB afterwards")
            if title == "Restart":
                shutil.rmtree(directory / "local" / "cache")
            paths = [
                *directory.glob("local/cache/*/checkpoints-*/*/*"),
                *directory.glob("data/**/serving/*/*/*"),
            ]
            map_concurrently(drop_cached_pages, paths)


if __name__ == "__main__":
    typer.run(main)
