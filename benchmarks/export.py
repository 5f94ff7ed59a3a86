"""Prints the figures in docs/guides/delta-export.md.

python -m benchmarks.export cost|restart|pipeline ROW_COUNT
"""

import functools
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import polars
import psutil
import pyarrow as pa

from crossfeed.columnar.arena import set_arena_directory
from crossfeed.config.export import ExportConfig
from crossfeed.export.exporter import TableExporter
from crossfeed.model.schema import Column
from crossfeed.testbed.environment import FreightEnvironment
from crossfeed.testbed.freight.tables import FreightSize
from crossfeed.testbed.load.generator import LoadRates
from crossfeed.testbed.runner.clients import run_in_threads
from crossfeed.testbed.runner.history import History
from crossfeed.testbed.runner.lag import collect_observations, find_seen_times, summarize_latencies
from crossfeed.testbed.runner.recorder import HistoryRecorder
from crossfeed.testbed.runner.scenario import Scenario
from tests.export.views import CommittedView, create_storage
from tests.system.rebuild.support import ObservedPipeline

BATCH_ROW_COUNT = 500_000
TYPES = {
    "order_id": "BIGINT",
    "amount": "BIGINT",
    "shipment_id": "VARCHAR",
    "rate": "DOUBLE",
    "tier": "VARCHAR",
}
WINDOW_SECONDS = 45


def measure_cost(row_count, update_counts=(10_000,) * 3 + (1_000_000,) * 6):
    """Updates are uniformly random, which is the worst case. One customer has a tenth of the rows."""
    random, amounts = np.random.default_rng(1), np.zeros(row_count, np.int64)

    def commit_rows(deleted_ids, ids):
        amounts[ids] = random.integers(10**6, size=len(ids))
        texts = pa.array(ids * 7919 + 10**15).cast(pa.large_string())
        columns = {"c0": ids, "c1": amounts[ids], "c2": texts, "c3": ids % 50 / 8, "c4": ids % 10}
        view.commit_delta(deleted_ids, ids, columns)

    def update_rows(count):
        for ids in np.split(random.choice(row_count, count, replace=False), 100):
            commit_rows(ids, ids)

    def get_table_size():
        return sum(path.stat().st_size for path in Path(export.url).rglob("*"))

    def measure_export(label):
        size, start_time, start_cpu = get_table_size(), time.monotonic(), time.process_time()
        exporter.export_latest_version()
        print(
            f"{label}: {time.monotonic() - start_time:.2f} s, {time.process_time() - start_cpu:.2f} CPU-s, "
            f"{(get_table_size() - size) / 1e6:.1f} MB, RSS {psutil.Process().memory_info().rss / 1e6:.0f} MB"
        )

    with tempfile.TemporaryDirectory() as directory:
        storage, export = create_storage(Path(directory)), ExportConfig(url=f"{directory}/table")
        set_arena_directory(Path(directory))
        view = CommittedView(storage, map(Column, TYPES, TYPES.values()), has_dimension=True)
        view.commit_dimension({key: str(key) for key in range(10)})
        for start in range(0, row_count, BATCH_ROW_COUNT):
            commit_rows([], np.arange(start, min(start + BATCH_ROW_COUNT, row_count)))
        exporter = TableExporter(storage, "view", export, 1)
        measure_export("all rows")
        update_rows(100)
        measure_export("loading the keys")
        for count in update_counts:
            update_rows(count)
            measure_export(f"{count:,} updates")
        for epoch in range(2, 5):
            exporter = TableExporter(storage, "view", export, epoch)
            update_rows(100_000)
            view.commit_dimension({99: "unused"})
            measure_export("restart, 100,000 updates")
        view.commit_dimension({0: "gold"})
        measure_export("fan-out")
        totals = polars.scan_delta(export.url).sql(
            "SELECT count(*), sum(amount), sum(tier = 'gold') FROM self"
        )
        assert totals.collect().row(0) == (row_count, amounts.sum(), row_count // 10)


def measure_pipeline(order_count):
    """Alternate windows with no export and windows with a new one: all rows, and then 30 s of changes."""
    size, rates = FreightSize(order_count, order_count * 3 // 10), LoadRates(20_000, 5000, 50, 1, None)
    with FreightEnvironment(size) as environment, ObservedPipeline(environment.config_path) as pipeline:
        pipeline.wait_until_served("freight")
        history, windows = History(), []
        readers = HistoryRecorder(Scenario(size=size, load=rates), [pipeline.url], history).list_readers()
        with run_in_threads(readers), environment.create_load(rates):
            for index in range(6):
                environment.write_config(f'[views.freight.export]\nurl = "table-{index}"' * (index % 2))
                assert pipeline.reload()
                start_time = time.time()
                time.sleep(WINDOW_SECONDS)
                processes = pipeline.get_role_processes().get("exporter", [])
                commit_count = len(list(environment.directory.glob(f"table-{index}/_delta_log/*.json")))
                cpu_seconds = sum(sum(process.cpu_times()[:2]) for process in processes)
                windows.append((f"{commit_count} commits in {cpu_seconds:.1f} CPU-s", start_time))
            time.sleep(5)
        with environment.open_oracle() as oracle:
            commits = oracle.commits["erp"]
        lags = find_seen_times(commits, collect_observations(history.reads)["freight"]) - commits.times
        for label, start_time in windows:
            is_in_window = (commits.times >= start_time) & (commits.times < start_time + WINDOW_SECONDS)
            print(f"{label}: {summarize_latencies(lags[is_in_window])}")


if __name__ == "__main__":
    restart = functools.partial(measure_cost, update_counts=())
    {"cost": measure_cost, "restart": restart, "pipeline": measure_pipeline}[sys.argv[1]](int(sys.argv[2]))
