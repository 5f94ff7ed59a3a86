"""Subscriptions and dbt, through their real clients, on a pipeline over one PostgreSQL.

    python -m benchmarks.team throughput latency dbt [--orders 1000000] [--shard-count 2]

`throughput` times one subscriber's first rows, a fan-out over a third of them, and a resumption.
`latency` is from a commit until each of 100 subscribers of an aggregate has it.
`dbt` needs `make .venv/dbt/bin/dbt`.
"""

import argparse
import itertools
import os
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from tests.system.team.support import run_team_shop

ROOT = Path(__file__).parents[1]
CHANGE_COUNT, CHANGE_INTERVAL = 100, 0.1


def read_versions(shop, subscription):
    """Yield the number and the row count of each version that has changes. The rows are not parsed."""
    with shop.connect("analyst") as connection:
        libpq, row_count = connection.pgconn, 0
        libpq.exec_(f"COPY ({subscription}) TO STDOUT".encode())
        try:
            while (row := libpq.get_copy_data(0))[0] > 0:
                if row[1][-3:] != b"\\N\n":
                    row_count += 1
                elif row_count:
                    yield int(bytes(row[1]).split()[0]), row_count
                    row_count = 0
            raise RuntimeError(libpq.get_result().error_message)
        finally:
            libpq.finish()


def measure_throughput(shop):
    def time_version(label, versions, expected_count):
        started_at = time.monotonic()
        version, row_count = next(versions)
        seconds = time.monotonic() - started_at
        assert row_count == expected_count
        print(
            f"{label}: {row_count:,} rows in {seconds:.2f} s, {row_count / seconds:,.0f} a second", flush=True
        )
        return version

    sql = "SELECT count(*), 2 * count(*) FILTER (WHERE customer_id % 3 = 1) FROM orders"
    [(order_count, change_count)] = shop.execute(sql)
    for attempt in range(3):
        version = time_version("first rows", versions := read_versions(shop, "SUBSCRIBE sales"), order_count)
        shop.execute(f"UPDATE customers SET region = 'r{attempt}' WHERE id % 3 = 1")
        time_version("fan-out, from the commit", versions, change_count)
        versions = read_versions(shop, f"SUBSCRIBE sales AFTER {version}")
        time_version("resumption over the fan-out", versions, change_count)


def measure_latencies(shop):
    for subscriber_count in (1, 100, 1, 100):
        shop.execute("DELETE FROM orders WHERE id < 0")
        measure_latency(shop, subscriber_count)


def measure_latency(shop, subscriber_count):
    """The view's only row counts the changes, so each version tells which commits it has."""

    def receive_changes(_):
        arrival_times = []
        with shop.connect("analyst") as connection:
            connection.execute("BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE change_count")
            while len(arrival_times) < CHANGE_COUNT:
                for _, weight, count in connection.execute("FETCH ALL changes"):
                    arrival_times += [time.monotonic()] * (count - len(arrival_times) if weight > 0 else 0)
                ready_threads.add(id(connection))
        return arrival_times

    with shop.connect("engineer") as engineer:
        sql = "SELECT count(*) FILTER (WHERE id < 0) AS n FROM shop.orders"
        engineer.execute(
            f"CREATE OR REPLACE MATERIALIZED VIEW change_count AS {sql}; SELECT crossfeed.wait_for('shop')"
        )
    ready_threads, commit_times = set(), []
    with ThreadPoolExecutor(subscriber_count) as executor:
        arrivals = executor.map(receive_changes, range(subscriber_count))
        while len(ready_threads) < subscriber_count:
            time.sleep(0.1)
        started_at = time.monotonic()
        for number in range(1, CHANGE_COUNT + 1):
            commit_times.append(started_at + number * CHANGE_INTERVAL)
            time.sleep(max(commit_times[-1] - time.monotonic(), 0))
            shop.execute(f"INSERT INTO orders VALUES ({-number}, 1, 1)")
        latencies = np.array(list(arrivals)) - commit_times
    print(
        "{} subscribers: p50 {:.2f} s, p99 {:.2f} s, max {:.2f} s".format(
            subscriber_count, *np.percentile(latencies, [50, 99, 100])
        )
    )


def measure_dbt(shop):
    """The example project, with 9 aggregates of its fact table and 4 further models on each."""
    project = shutil.copytree(ROOT / "examples/dbt", shop.pipeline.config_path.with_name("project"))
    for index, level in itertools.product(range(9), range(5)):
        first_sql = f"select region, order_id % {index + 2} as bucket, sum(amount) as total"
        first_sql += " from {{ ref('fct_orders') }} group by 1, 2"
        later_sql = f"select region, bucket, total + {level} as total"
        later_sql += f" from {{{{ ref('mart_{index}_{level // 2}') }}}}"
        (project / f"models/marts/mart_{index}_{level}.sql").write_text(later_sql if level else first_sql)
    environment = os.environ | {
        "PYTHONPATH": str(ROOT / "src"),
        "DO_NOT_TRACK": "1",
        "ENGINEER_PASSWORD": "x",
    }
    environment["CROSSFEED_PORT"] = str(shop.pipeline.port)
    for label in ("first build", "unchanged build", "unchanged build"):
        started_at = time.monotonic()
        command = [ROOT / ".venv/dbt/bin/dbt", "build"]
        result = subprocess.run(command, cwd=project, env=environment, capture_output=True, text=True)
        assert result.returncode == 0, result.stdout + shop.pipeline.log_path.read_text()[-5000:]
        print(f"dbt, {label}: {time.monotonic() - started_at:.1f} s", flush=True)


def main():
    measurements = {"dbt": measure_dbt, "latency": measure_latencies, "throughput": measure_throughput}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="+", choices=measurements)
    parser.add_argument("--orders", type=int, default=1_000_000)
    parser.add_argument("--shard-count", type=int, default=0)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        Path(directory).chmod(0o755)
        with run_team_shop(Path(directory), arguments.orders, arguments.shard_count) as shop:
            for name in filter(arguments.names.__contains__, measurements):  # A fan-out fails dbt's tests.
                measurements[name](shop)


if __name__ == "__main__":
    main()
