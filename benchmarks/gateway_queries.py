"""Measures a query's fixed cost, and how much one user's endless queries slow another user's.

python benchmarks/gateway_queries.py overhead [--shard-count 2]
taskset --cpu-list 0-3 python benchmarks/gateway_queries.py isolation --row-count 2000000
"""

import argparse
import contextlib
import itertools
import tempfile
import time
from pathlib import Path

import deltalake
import duckdb
import numpy as np
import psycopg

from crossfeed.testbed.pipeline import Pipeline

CONFIG = """
storage.url = "./data"
sources.lake = {{ type = "delta", urls = ["./lake"], tables.orders.primary_key = ["order_id"] }}
views.freight.sql = "SELECT * FROM lake.orders"
[gateway]
shard_count = {shard_count}
users = {{ crossfeed.password = "benchmark", heavy.password = "benchmark" }}
"""
ROWS_SQL = """
    SELECT i AS order_id, (i % 99991 / 100)::DECIMAL(12,2) AS amount,
        DATE '2024-01-01' + (i % 365)::INT AS day, ['gold', 'silver', NULL][i % 3 + 1] AS tier,
        floor(pow(1e6, hash(i) % 99991 / 99991))::BIGINT AS customer_id
    FROM range({row_count}) t(i)
"""
GROUP_SQL = "SELECT tier, count(*), sum(amount) FROM freight WHERE order_id > {n} GROUP BY 1 ORDER BY 1"
# Each run has a new {n}, so that no cached result answers it. `%s` sends it as a parameter.
QUERIES = {
    "constant": "SELECT 1",
    "no view": "SELECT {n}",
    "lookup": "SELECT * FROM freight WHERE order_id = {n}",
    "lookup, parameter": "SELECT * FROM freight WHERE order_id = %s",
    "group": GROUP_SQL,
    "group, parameter": GROUP_SQL.format(n="%s"),
    "top groups": """
        SELECT customer_id, tier, sum(amount), count(DISTINCT day) FROM freight WHERE order_id > {n}
        GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 10
    """,
    "dashboard": """
        SELECT date_trunc('month', day::timestamp), tier, count(*), sum(amount), round(avg(amount), 2)
        FROM freight
        WHERE day >= '2024-03-01' AND day < '2024-09-01' AND tier IN ('gold', 'silver') AND order_id > {n}
        GROUP BY 1, 2 ORDER BY 4 DESC LIMIT 10
    """,
}
ENDLESS_SQL = "SELECT max(a.order_id + b.order_id + c.order_id + {n}) FROM freight a, freight b, freight c"
NUMBERS = itertools.count(1)


def time_query(connection, sql):
    number, started_at = next(NUMBERS), time.perf_counter()
    connection.execute(sql.format(n=number), [number] if "%s" in sql else None).fetchall()
    return (time.perf_counter() - started_at) * 1000


def read_cpu_seconds(pipeline):
    """Return the CPU time of the gateway, its PostgreSQL and the query nodes."""
    roles = pipeline.get_role_processes()
    processes = [*roles["gateway"], *roles["gateway"][0].children(recursive=True), *roles.get("query", ())]
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def measure_overhead(pipeline, connection, run_count=300):
    for name, sql in QUERIES.items():
        for _ in range(10):
            time_query(connection, sql)
        cpu_seconds = read_cpu_seconds(pipeline)
        times = [time_query(connection, sql) for _ in range(run_count)]
        cpu_milliseconds = (read_cpu_seconds(pipeline) - cpu_seconds) * 1000 / run_count
        print(f"{name:20} median {np.median(times):5.2f} ms, CPU {cpu_milliseconds:5.2f} ms")


def measure_isolation(pipeline, connection):
    def print_latencies(label):
        times = []
        for name in ["lookup", "group", "dashboard"] * 50:
            times.append(time_query(connection, QUERIES[name]))
            time.sleep(0.03)
        print(f"{label:20} p50 {np.median(times):6.1f} ms, p95 {np.percentile(times, 95):6.1f} ms")

    connection.execute("SET statement_timeout = '30s'")
    print_latencies("alone")
    with contextlib.ExitStack() as stack:
        for number in range(8):
            heavy = stack.enter_context(contextlib.closing(psycopg.connect(pipeline.url, user="heavy")))
            heavy.pgconn.send_query(ENDLESS_SQL.format(n=number).encode())
        print_latencies("8 endless, starting")
        print_latencies("8 endless")
        heavy.pgconn.consume_input()
        assert heavy.pgconn.is_busy(), heavy.pgconn.get_result().error_message
    time.sleep(2)
    print_latencies("alone")


def main():
    measurements = {"overhead": measure_overhead, "isolation": measure_isolation}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("--row-count", type=int, default=10_000)
    parser.add_argument("--shard-count", type=int, default=0)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        rows = duckdb.sql(ROWS_SQL.format(row_count=arguments.row_count)).to_arrow_table()
        deltalake.write_deltalake(
            f"{directory}/lake/orders", rows, configuration={"delta.enableChangeDataFeed": "true"}
        )
        config_path = Path(directory, "crossfeed.toml")
        config_path.write_text(CONFIG.format(shard_count=arguments.shard_count))
        pipeline = Pipeline(config_path, 1, query_node_count=arguments.shard_count)
        pipeline.url += "?password=benchmark"
        with pipeline:
            pipeline.wait_until_served("freight")
            with pipeline.connect() as connection:
                measurements[arguments.measurement](pipeline, connection)


if __name__ == "__main__":
    main()
