"""Compares the CPU time of serving a query mix under load with that of plain DuckDB on a static copy.

    python benchmarks/serving.py --mix rich --orders 10000000 [--shuffled-keys] [--python OTHER/bin/python]

Crossfeed's time is that of its gateways and query nodes with their child processes, so it includes applying
50,000 changes a second. A family's time is measured in a burst of its own, less the time that applying takes
without queries. DuckDB reads a from-scratch join, sorted by time, which also checks a sample of the answers.
"""

import argparse
import itertools
import math
import random
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import duckdb
import numpy as np
import psutil

from crossfeed.testbed.checks.answers import are_rows_equal
from crossfeed.testbed.environment import FREIGHT_VIEW_NAME, FreightEnvironment
from crossfeed.testbed.freight.tables import FreightSize
from crossfeed.testbed.interrupts import create_command_directory
from crossfeed.testbed.load.generator import LoadRates
from crossfeed.testbed.mixes import MIXES
from crossfeed.testbed.oracle import SourceShard
from crossfeed.testbed.pipeline import Pipeline
from crossfeed.testbed.progress import ProgressPrinter
from crossfeed.testbed.record import parse_position
from crossfeed.testbed.runner.clients import create_analysts, run_in_threads
from crossfeed.testbed.runner.history import History
from crossfeed.testbed.runner.scenario import Scenario

ANALYST_COUNT = 300
BACKFILL_TIMEOUT_SECONDS = 3600
HISTORY_DAYS = 2300
CONCURRENCY = 4
CHECKED_QUERIES_PER_FAMILY = 8


class Usage(NamedTuple):
    seconds: float
    cpu_seconds: float

    @property
    def cores(self) -> float:
        return self.cpu_seconds / self.seconds


class ServingRun:
    """The phases that run under load, and what they have measured."""

    def __init__(self, pipeline: Pipeline, size: FreightSize, arguments: argparse.Namespace) -> None:
        self._pipeline, self._arguments = pipeline, arguments
        self._scenario = Scenario(
            size=size, load=LoadRates(), seed=arguments.seed, analyst_count=ANALYST_COUNT, mix=arguments.mix
        )
        self.history = History()
        mix = MIXES[arguments.mix](size, arguments.seed)
        generator = random.Random(f"families/{arguments.seed}")
        queries = dict.fromkeys(mix.generate_query(generator) for _ in range(200 * arguments.family_queries))
        self.families = {
            family: [query.sql for query in queries if query.family == family][: arguments.family_queries]
            for family in sorted({query.family for query in queries})
        }

    def run_phases(self) -> None:
        duration_seconds = self._arguments.duration
        self._read_answers()
        self.idle_usage = self._measure_period(duration_seconds / 3)
        with run_in_threads(create_analysts(self._scenario, [self._pipeline.url], self.history)):
            time.sleep(duration_seconds / 2)  # The analysts connect, and caches fill.
            self.start_time = time.time()
            start = self._read_usage()
            time.sleep(duration_seconds)
        self.mix_usage = self._read_usage(start)
        self.family_cpu_seconds = {name: self._measure_burst(items) for name, items in self.families.items()}

    def _read_usage(self, start: Usage | None = None) -> Usage:
        roles = self._pipeline.get_role_processes()
        cpu_seconds = 0.0
        # Children come first, because the times of one that has ended are among its parent's first four.
        for process in reversed(roles["gateway"] + roles.get("query", [])):
            with suppress(psutil.NoSuchProcess, FileNotFoundError):
                cpu_seconds += sum(process.cpu_times()[:4])
        start = start or Usage(0, 0)
        return Usage(time.monotonic() - start.seconds, cpu_seconds - start.cpu_seconds)

    def _measure_period(self, duration_seconds: float) -> Usage:
        start = self._read_usage()
        time.sleep(duration_seconds)
        return self._read_usage(start)

    def _read_answers(self) -> None:
        queries = [sql for items in self.families.values() for sql in items[:CHECKED_QUERIES_PER_FAMILY]]
        with self._pipeline.connect() as connection, connection.transaction():
            rows = connection.execute("SELECT source, shard, position FROM crossfeed.positions")
            self.positions = {(source, shard): parse_position(source, text) for source, shard, text in rows}
            self.answers = {sql: connection.execute(sql.encode()).fetchall() for sql in queries}

    def _measure_burst(self, queries: list[str]) -> float:
        def run_queries(first_index: int) -> None:
            with self._pipeline.connect() as connection:
                for sql in queries[first_index::CONCURRENCY]:
                    connection.execute(sql.encode())

        start = self._read_usage()
        with ThreadPoolExecutor(CONCURRENCY) as executor:
            list(executor.map(run_queries, range(CONCURRENCY)))
        usage = self._read_usage(start)
        return usage.cpu_seconds - usage.seconds * self.idle_usage.cores


def open_static_copy(
    environment: FreightEnvironment, positions: dict[SourceShard, int]
) -> duckdb.DuckDBPyConnection:
    """Return a DuckDB with its default optimizer and compression."""
    parquet_path = environment.directory / "flat.parquet"
    with environment.open_oracle() as oracle:
        oracle.write_parquet(FREIGHT_VIEW_NAME, positions, parquet_path)
    database = duckdb.connect(environment.directory / "flat.duckdb", config={"threads": CONCURRENCY})
    database.execute("SET TimeZone = 'UTC'; SET enable_progress_bar = false")
    database.execute("CREATE TABLE freight AS FROM read_parquet($1) ORDER BY created_at", [str(parquet_path)])
    database.execute("CHECKPOINT; SELECT max(hash(COLUMNS(*))) FROM freight").fetchall()
    return database


def measure_duckdb(database: duckdb.DuckDBPyConnection, queries: list[str]) -> float:
    start = time.process_time()
    for sql in queries:
        database.sql(sql).to_arrow_table()
    return time.process_time() - start


def print_report(run: ServingRun, database: duckdb.DuckDBPyConnection) -> bool:
    """Return whether every query succeeded and every checked answer is right."""
    answers, errors = run.history.answers, run.history.client_errors
    answered = [item for item in answers if not item.read.error and item.read.completed_at >= run.start_time]
    print(f"Serving used {run.mix_usage.cores:.2f} cores, and {run.idle_usage.cores:.2f} without queries.\n")
    print("| Queries | Count | Crossfeed, CPU ms | DuckDB, CPU ms | Ratio | Latency p50, s | p95 | Maximum |")
    print("|---" * 8 + "|")
    rows = [("whole mix", [item.sql for item in answered], run.mix_usage.cpu_seconds)]
    rows += [(name, queries, run.family_cpu_seconds[name]) for name, queries in run.families.items()]
    for name, queries, cpu_seconds in rows:
        times = [
            1000 * seconds / len(queries) for seconds in (cpu_seconds, measure_duckdb(database, queries))
        ]
        latencies = [item.latency_seconds for item in answered if name in ("whole mix", item.family)]
        numbers = [times[0] / times[1], *np.percentile(latencies or [math.nan], [50, 95, 100])]
        cells = itertools.chain((f"{value:.1f}" for value in times), (f"{value:.2f}" for value in numbers))
        print(f"| {name} | {len(queries)} | {' | '.join(cells)} |", flush=True)
    wrong_queries = [
        sql for sql, rows in run.answers.items() if not are_rows_equal(database.execute(sql).fetchall(), rows)
    ]
    print(
        f"\n{len(errors)} queries failed. {len(wrong_queries)} of {len(run.answers)} checked answers are "
        f"wrong."
    )
    print(*errors[:3], *wrong_queries, sep="\n")
    return not (errors or wrong_queries)


def run_benchmark(arguments: argparse.Namespace, directory: Path) -> bool:
    size = FreightSize(
        arguments.orders,
        arguments.orders * 3 // 10,
        max_tiers=1_000_000,
        large_customer_share=0.03,
        history_days=HISTORY_DAYS,
        has_shuffled_keys=arguments.shuffled_keys,
    )
    mix, report_progress = MIXES[arguments.mix], ProgressPrinter(30).print_message
    rates = LoadRates(
        0.8 * arguments.change_rate,
        0.2 * arguments.change_rate,
        tiers=20,
        rates=0.1,
        fanout_interval_seconds=arguments.duration,
        rate_card_interval_seconds=arguments.duration,
    )
    with FreightEnvironment(
        size,
        extra_views={FREIGHT_VIEW_NAME: mix.view_sql},
        seed=arguments.seed,
        parent_directory=directory,
        report_progress=report_progress,
    ) as environment:
        storage = tempfile.TemporaryDirectory(dir=arguments.storage_directory or directory)
        environment.storage_directory = Path(storage.name)
        environment.write_config(
            f"[gateway]\nshard_count = {arguments.shards}\nthreads = {arguments.threads}\n"
        )
        pipeline = Pipeline(environment.config_path, arguments.workers, arguments.shards)
        pipeline.python_path = arguments.python or pipeline.python_path
        run = ServingRun(pipeline, size, arguments)
        with storage, pipeline:
            pipeline.wait_until_served(FREIGHT_VIEW_NAME, None, BACKFILL_TIMEOUT_SECONDS, report_progress)
            with environment.create_load(rates) as load:
                run.run_phases()
            change_rate = sum(table.achieved_changes_per_second for table in load.stop().values())
        print(f"\n{vars(arguments)}\nThe sources committed {change_rate:,.0f} changes/s.")
        environment.remove_servers()
        with open_static_copy(environment, run.positions) as database:
            return print_report(run, database)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--mix", choices=sorted(MIXES.keys() - {"basic"}), default="fair")
    parser.add_argument("--orders", type=int, default=10_000_000)
    parser.add_argument("--shuffled-keys", action="store_true", help="order ids are not in the order of time")
    parser.add_argument("--change-rate", type=float, default=50_000, help="changes a second")
    parser.add_argument("--duration", type=float, default=60, help="seconds of the measured mix")
    parser.add_argument("--family-queries", type=int, default=60, help="queries in each family's burst")
    parser.add_argument("--shards", type=int, default=0, help="query nodes")
    parser.add_argument("--threads", type=int, default=8, help="of each gateway and query node")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--storage-directory", help="for the pipeline, if not on the sources' disk")
    parser.add_argument("--python", help="the interpreter of another installation of Crossfeed")
    arguments = parser.parse_args()
    with create_command_directory() as directory:
        is_passed = run_benchmark(arguments, directory)
    raise SystemExit(0 if is_passed else 1)


if __name__ == "__main__":
    main()
