"""A gateway's throughput, latency and lag at given rates of queries, under 50,000 changes a second.

python -m benchmarks.gateway_load --rows 20000000 --cores 16 --rate 400 --rate 2000 --rate 10000

The layers are generated, so only the gateway runs. It polls for versions every 0.5 s, which the lag includes.
Each of 300 connections has a fixed schedule. One that is more than 2 s behind it skips queries, as unsent.
Row counts are checked. The first rate runs twice, to start the readers and fill their caches.
"""

import math
import random
import sys
import tempfile
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import psycopg
import typer

from benchmarks.restart import GeneratedView, run_gateway
from benchmarks.store import CHANGES_PER_VERSION, CUSTOMER_COUNT, DAY_COUNT

CLIENT_PROCESS_COUNT, CONNECTIONS_PER_PROCESS = 4, 75
VERSION_INTERVAL, MAX_DELAY_SECONDS = 0.25, 2.0


def generate_query(generator, row_count):
    """Return a query with random literals, and its number of rows if that is known."""
    day = 18_000 + DAY_COUNT - math.ceil(7 * 100 ** generator.random())
    recent = f"created_at >= '{np.datetime64(day, 'D')}' AND amount > {generator.randrange(10_000)}"
    customer_id = int(CUSTOMER_COUNT ** generator.random()) * 7919 % CUSTOMER_COUNT
    return generator.choice(
        [
            (f"SELECT * FROM freight WHERE order_id = {generator.randrange(row_count)}", 1),
            (f"SELECT count(*), sum(amount) FROM freight WHERE customer_id = {customer_id}", 1),
            (f"SELECT tier, count(*), sum(amount) FROM freight WHERE {recent} GROUP BY 1", 4),
            (f"SELECT status, avg(amount * rate) FROM freight WHERE {recent} GROUP BY 1", 5),
            (f"SELECT city, sum(amount) FROM freight WHERE {recent} GROUP BY 1 ORDER BY 2 DESC LIMIT 9", 9),
            (f"SELECT date_trunc('week', created_at), count(*) FROM freight WHERE {recent} GROUP BY 1", None),
        ]
    )


def run_clients(url, row_count, rate, start_time, end_time):
    """Return the latency of each query from its due time, and whether it was answered."""

    def run_client(_):
        generator, results = random.Random(), []
        with psycopg.connect(url, autocommit=True) as connection:
            due_time = start_time
            while (due_time := due_time + generator.expovariate(rate / CONNECTIONS_PER_PROCESS)) < end_time:
                if time.time() - due_time > MAX_DELAY_SECONDS:
                    continue
                time.sleep(max(due_time - time.time(), 0))
                sql, expected_count = generate_query(generator, row_count)
                sent_at = time.time()
                try:
                    assert expected_count in (connection.execute(sql).rowcount, None), sql
                    results.append((time.time() - due_time, True, time.time()))
                except psycopg.errors.InsufficientResources:
                    results.append((time.time() - sent_at, False, time.time()))
        return results

    with ThreadPoolExecutor(CONNECTIONS_PER_PROCESS) as executor:
        return [item for items in executor.map(run_client, range(CONNECTIONS_PER_PROCESS)) for item in items]


def commit_versions(view, commit_times, is_stopped):
    generator, due_time = np.random.default_rng(), time.time()
    while not is_stopped.wait((due_time := due_time + VERSION_INTERVAL) - time.time()):
        offsets = (view.row_count * generator.random(CHANGES_PER_VERSION) ** 4).astype(np.int64)
        layer, _ = view.write_version(np.unique(view.row_count - 1 - offsets))
        commit_times[view.commit_layers([layer])] = time.time()


def measure_lags(connection, commit_times, end_time):
    """The lag is the age of the oldest version that a read lacks, when it returns."""
    lags = []
    while time.time() < end_time:
        [(version,)] = connection.execute("SELECT version FROM crossfeed.views")
        lags.append(time.time() - commit_times.get(version + 1, time.time()))
        time.sleep(0.1)
    return lags


def measure_cpu_seconds(process):
    return np.array(
        [sum(process.cpu_times()[:2]), sum(sum(item.cpu_times()[:2]) for item in process.children(True))]
    )


def main(
    rows: int = 20_000_000,
    cores: int = 8,
    rate: list[int] = [100, 400],  # noqa: B006
    duration: float = 20,
    setting: list[str] = [],  # noqa: B006
    python: str = sys.executable,
):
    commit_times, is_stopped = {}, threading.Event()
    with (
        tempfile.TemporaryDirectory() as directory,
        ProcessPoolExecutor(CLIENT_PROCESS_COUNT, get_context("spawn")) as executor,
    ):
        view = GeneratedView(Path(directory), rows, True, "\n".join(setting))
        with run_gateway(view.client, cores, python) as process:
            while view.client.find_wait_reason("freight", {}):
                time.sleep(0.2)
            (
                writer := threading.Thread(target=commit_versions, args=(view, commit_times, is_stopped))
            ).start()
            print(
                "| Offered | Answered | Refused | p50, s | p99 | Refusal p99 | Lag p99 | Writer | Readers |"
            )
            try:
                for offered in (rate[0], *rate):
                    end_time = (start_time := time.time() + 5) + duration
                    arguments = (view.client.url, rows, offered / CLIENT_PROCESS_COUNT, start_time, end_time)
                    futures = [executor.submit(run_clients, *arguments) for _ in range(CLIENT_PROCESS_COUNT)]
                    with view.client.connect() as connection:
                        time.sleep(max(start_time - time.time(), 0))
                        cpu_seconds = measure_cpu_seconds(process)
                        lags = measure_lags(connection, commit_times, end_time)
                        used_cores = (measure_cpu_seconds(process) - cpu_seconds) / (time.time() - start_time)
                        results = np.array([item for future in futures for item in future.result()])
                        assert connection.execute("SELECT count(*) FROM freight").fetchone() == (rows,)
                    answered, refused = (results[results[:, 1] == flag] for flag in (1, 0))
                    counts = (
                        f"{(item[:, 2] <= end_time).sum() / duration:.0f}" for item in (answered, refused)
                    )
                    seconds = (
                        *np.percentile(answered[:, 0], [50, 99]),
                        np.percentile(refused[:, 0], 99) if len(refused) else math.nan,
                        np.percentile(lags, 99),
                        *used_cores,
                    )
                    print(
                        "|",
                        " | ".join([str(offered), *counts, *(f"{item:.3f}" for item in seconds)]),
                        "|",
                        flush=True,
                    )
            finally:
                is_stopped.set()
                writer.join()


if __name__ == "__main__":
    typer.run(main)
