"""CPU time of the query mixes by family, on a generated view that changes between the queries.

    python -m benchmarks.query_mixes --mix rich --rows 20000000 [--shards 4] [--disable uses_rollups]
    python -m benchmarks.query_mixes --mix fair --rows 100000000 --peer-queries 300

One process holds the store, the gateway, any query nodes and the client, so no source or worker runs.
A query's time is that of all threads but the client's, without applying. With `--peer-queries`, that many of
the queries also run without maintained results, and in DuckDB and ClickHouse on a sorted copy of the rows.
"""

import random
import tempfile
import time
from collections import Counter, defaultdict
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path
from typing import Annotated, NamedTuple
from unittest import mock

import numpy as np
import psutil
import typer

from benchmarks.generated_view import FAIR_TYPES, RICH_TYPES, VERSIONS_PER_SECOND, GeneratedView, build_size
from benchmarks.query_peers import PEERS, export_rows
from crossfeed.serving.scan import programs
from crossfeed.serving.shortcuts import Shortcuts
from crossfeed.serving.sql.result_cache import ResultCache
from crossfeed.serving.warmup import compile_serving_kernels
from crossfeed.testbed.mixes import MIXES, Query
from tests.serving.gateway import Gateway
from tests.serving.shards import ShardedGateway


class Sample(NamedTuple):
    """CPU milliseconds. The kernel's are part of the total, and so are the query nodes'."""

    total: float
    kernel: float
    nodes: float
    query: Query


class QueryTimer:
    """Runs queries on `connection`, with `change_count` changes of `view` after each `version_interval`."""

    def __init__(self, connection, view, version_interval, change_count):
        self._connection = connection
        self._view = view
        self._version_interval = version_interval
        self._change_count = change_count
        self._seconds = Counter()

    def measure_queries(self, queries):
        samples = []
        with ExitStack() as stack:
            stack.enter_context(self._time_calls(programs, "run_program", "kernel"))
            for node in self._view.nodes:
                stack.enter_context(self._time_calls(node.server, "_execute_request", "nodes"))
            for index, query in enumerate(queries):
                for _ in range(
                    int((index + 1) / self._version_interval) - int(index / self._version_interval)
                ):
                    self._view.apply_changes(self._change_count)
                samples.append(self._measure_query(query))
        return samples

    def _measure_query(self, query):
        self._seconds.clear()
        started_at = time.process_time() - time.thread_time()
        self._connection.execute(query.sql.encode())
        seconds = time.process_time() - time.thread_time() - started_at
        return Sample(1e3 * seconds, 1e3 * self._seconds["kernel"], 1e3 * self._seconds["nodes"], query)

    def _time_calls(self, owner, name, part):
        def call_function(*arguments):
            started_at = time.thread_time()
            result = function(*arguments)
            seconds = time.thread_time() - started_at
            self._seconds[part] += seconds
            return result

        function = getattr(owner, name)
        return mock.patch.object(owner, name, call_function)


def read_child_cpu_seconds():
    return sum(sum(child.cpu_times()[:2]) for child in psutil.Process().children(recursive=True))


def group_by_family(queries):
    indexes = defaultdict(list, all=list(range(len(queries))))
    for index, query in enumerate(queries):
        indexes[query.family].append(index)
    return indexes


def print_table(header, rows):
    for cells in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(f"{cell:.1f}" if isinstance(cell, float) else str(cell) for cell in cells), "|")


def print_report(samples, slowest_count):
    times, rows = np.array([sample[:3] for sample in samples]), []
    for family, indexes in group_by_family([sample.query for sample in samples]).items():
        totals = times[indexes, 0]
        share = f"{totals.sum() / times[:, 0].sum():.0%}"
        rows.append(
            [family, len(indexes), *times[indexes].mean(axis=0), *np.percentile(totals, [50, 99]), share]
        )
    header = ["Family", "Queries", "Mean CPU, ms", "In the kernel", "In query nodes", "p50", "p99", "Share"]
    print_table(header, sorted(rows, key=lambda row: -row[1] * row[2]))
    for total, kernel, nodes, query in sorted(samples, reverse=True)[:slowest_count]:
        print(f"{total:5.0f} ms, kernel {kernel:.0f}, nodes {nodes:.0f}: {query.sql}")


def print_comparison(queries, times_by_system):
    """A time is NaN for a query that its system refuses. Means are over those that all have answered."""
    times, rows = np.array(list(times_by_system.values())).T, []
    for family, indexes in group_by_family(queries).items():
        answered = times[indexes][~np.isnan(times[indexes]).any(axis=1)]
        if len(answered):
            means = answered.mean(axis=0)
            rows.append([family, f"{len(answered)} of {len(indexes)}", *means, means[2:].min() / means[0]])
    print_table(["Family", "Queries", *times_by_system, "Better peer / Crossfeed"], rows)


def main(
    mix: Annotated[list[str], typer.Option(default_factory=lambda: ["fair"])],
    disable: Annotated[list[str], typer.Option(default_factory=list, help="a field of Shortcuts")],
    rows: int = 10_000_000,
    history_days: int = 2300,
    shards: Annotated[int, typer.Option(help="the number of query nodes")] = 0,
    queries: int = 2000,
    warm_up_queries: int = 2000,
    peer_queries: int = 0,
    query_rate: Annotated[float, typer.Option(help="simulated queries a second")] = 400,
    change_rate: Annotated[int, typer.Option(help="simulated changes a second")] = 50_000,
    slowest: Annotated[int, typer.Option(help="how many queries to print")] = 0,
    seed: int = 1,
):
    if shards and peer_queries:
        raise typer.BadParameter("--peer-queries needs --shards 0")
    size, shortcuts = build_size(rows, history_days), Shortcuts(**dict.fromkeys(disable, False))
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        gateway = ShardedGateway(directory, shards, threads=1) if shards else Gateway(directory, threads=1)
        compile_serving_kernels(stack.enter_context(gateway).database)
        types = FAIR_TYPES if mix == ["fair"] else RICH_TYPES
        view = GeneratedView(gateway.database, size, types, seed, gateway.nodes if shards else ())
        connection = stack.enter_context(gateway.connect())
        timer = QueryTimer(
            connection, view, query_rate / VERSIONS_PER_SECOND, change_rate // VERSIONS_PER_SECOND
        )
        comparisons = {}
        for name in mix:
            gateway.context.shortcuts = shortcuts
            generate_query, generator = MIXES[name](size, seed).generate_query, random.Random(seed)
            timer.measure_queries(generate_query(generator) for _ in range(warm_up_queries))
            started_at = read_child_cpu_seconds()
            samples = timer.measure_queries(generate_query(generator) for _ in range(queries))
            print(f"\nThe {name} mix:\n")
            print_report(samples, slowest)
            milliseconds = 1e3 * (read_child_cpu_seconds() - started_at) / queries
            print(f"\nPostgreSQL's analysis adds {milliseconds:.2f} ms to the mean.", flush=True)
            if compared := [sample.query for sample in samples[:peer_queries]]:
                gateway.context.shortcuts = replace(shortcuts, maintains_results=False)
                gateway.context.result_cache = ResultCache()
                unmaintained = [sample.total for sample in timer.measure_queries(compared)]
                times = {"Crossfeed": [sample.total for sample in samples[:peer_queries]]}
                comparisons[name] = (compared, times | {"Without maintained results": unmaintained})
        if comparisons:
            export_rows(gateway.database, path := directory / "freight.parquet")
            for peer_name, open_peer in PEERS.items():
                with open_peer(path) as measure_query:
                    for compared, times in comparisons.values():
                        times[peer_name] = [measure_query(query.sql) for query in compared]
        for name, comparison in comparisons.items():
            print(f"\nMean CPU milliseconds of the {name} mix:\n")
            print_comparison(*comparison)


if __name__ == "__main__":
    typer.run(main)
