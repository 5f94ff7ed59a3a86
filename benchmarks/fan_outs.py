"""How long changes to dimensions take to reach a query, while orders change on a fixed schedule.

python benchmarks/fan_outs.py --orders 10000000 --workers 2 [--tiers-first] [--python OTHER/bin/python]

The tiers are in two shards, and one key is in both. After each event the view's totals are compared with a
from-scratch join in DuckDB.
"""

import random
import statistics
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import duckdb
import psycopg
import pyarrow as pa
import typer

from crossfeed.testbed.pipeline import Pipeline
from crossfeed.testbed.servers import PostgresServer

CUSTOMER_COUNT, LARGE_ORDER_COUNT, WRITER_COUNT, TRANSACTION_ROW_COUNT = 1_000_000, 3_000_000, 2, 1000
ORDERS_SQL = """
    SELECT i::bigint AS order_id, (i % 200)::bigint AS carrier_id, (i % 5000)::numeric(12,2) AS amount,
        CASE WHEN i * 7919 % {orders} < {large} THEN 0 ELSE i * 7919 % {customers} END::bigint AS customer_id,
        0::float8 AS written_at
    FROM generate_series(0::bigint, {orders} - 1) t(i)"""
VIEW_SQL = """
    SELECT o.order_id, o.customer_id, o.carrier_id, o.written_at, t.tier, t.terms, r.rate,
        o.amount * r.rate AS cost, CASE t.tier WHEN 'gold' THEN 0.9 ELSE 1 END * o.amount AS net
    FROM {tables} ON t.customer_id = o.customer_id LEFT JOIN crm.rates r ON r.carrier_id = o.carrier_id"""
TOTALS_SQL = "SELECT tier, count(*), sum(cost), sum(net) FROM {} GROUP BY tier ORDER BY tier"
RATES_SQL = "INSERT INTO rates SELECT i, 1 + i / 1000.0 FROM generate_series(0, 199) i"
LONG_TEXT_SQL = "(SELECT string_agg(md5(i::text), '') FROM generate_series(1, 32768) i)"
# By name: the statement, and what it makes true of order 0.
EVENTS = {
    "3M-row tier change": ("UPDATE tiers SET tier = 'gold' WHERE customer_id = 0", "tier = 'gold'"),
    "Rate card deleted": ("DELETE FROM rates", "rate IS NULL"),
    "Rate card inserted": (RATES_SQL, "rate = 1"),
    "Rate card updated": ("UPDATE rates SET rate = rate + 1", "rate = 2"),
    "All customers re-tiered": ("UPDATE tiers SET tier = 'new' || customer_id % 3", "tier = 'new0'"),
    "A value of 1 MiB": (
        f"UPDATE tiers SET terms = {LONG_TEXT_SQL} WHERE customer_id = 0",
        "terms IS NOT NULL",
    ),
}


def write_orders(url, order_count, change_rate, index, is_stopped):
    """Each writer has its own orders, and stamps them with the time at which their transaction was due."""
    with psycopg.connect(url, autocommit=True) as connection:
        due_at, block_count = time.time(), order_count // TRANSACTION_ROW_COUNT
        while not is_stopped.wait(due_at - time.time()):
            first = random.randrange(WRITER_COUNT + index, block_count, WRITER_COUNT) * TRANSACTION_ROW_COUNT
            condition = (
                f"order_id = {index} OR order_id BETWEEN {first} AND {first + TRANSACTION_ROW_COUNT - 1}"
            )
            connection.execute(f"UPDATE orders SET written_at = {due_at} WHERE {condition}")
            due_at += WRITER_COUNT * TRANSACTION_ROW_COUNT / change_rate


def watch_order(connection, condition, min_seconds):
    """Return the time until `condition` holds, and the greatest age of order 0 until `min_seconds` later."""
    started_at, shown_after, max_age = time.time(), None, 0
    while shown_after is None or time.time() - started_at < shown_after + min_seconds:
        sql = f"SELECT written_at, {condition} FROM freight WHERE order_id = 0"
        written_at, is_shown = connection.execute(sql).fetchone()
        max_age = max(max_age, time.time() - written_at)
        if is_shown and shown_after is None:
            shown_after = time.time() - started_at
        time.sleep(0.02)
    return shown_after, max_age


def fetch_totals(connection):
    """Return the totals, and the median time of five queries that no cached result answers."""
    times = []
    for _ in range(5):
        started_at = time.perf_counter()
        totals = connection.execute(
            TOTALS_SQL.format(f"freight WHERE order_id > -{random.randrange(1, 10**9)}")
        )
        times.append(time.perf_counter() - started_at)
    return totals.fetchall(), statistics.median(times)


def compute_totals(oracle, shards):
    for table, columns in (("tiers", ["customer_id", "tier"]), ("rates", ["carrier_id", "rate"])):
        rows = [row for shard in shards for row in shard.execute(f"SELECT {', '.join(columns)} FROM {table}")]
        oracle.execute(f"DELETE FROM crm.{table}")
        if rows:
            oracle.register("copied", pa.table(list(map(list, zip(*rows, strict=True))), columns))
            oracle.execute(f"INSERT INTO crm.{table} BY NAME FROM copied")
    return oracle.execute(TOTALS_SQL.format("freight")).fetchall()


def measure_memory(pipeline):
    processes = (process for role in pipeline.get_role_processes().values() for process in role)
    return sum(process.memory_info().rss - process.memory_info().shared for process in processes) / 1e9


def main(
    orders: int = 10_000_000,
    workers: int = 2,
    change_rate: int = 50_000,
    tiers_first: bool = False,
    transaction_seconds: int = 0,
    python: str = "",
):
    orders_sql = ORDERS_SQL.format(orders=orders, large=LARGE_ORDER_COUNT, customers=CUSTOMER_COUNT)
    view_sql = VIEW_SQL.format(
        tables=" JOIN ".join(["erp.orders o", "crm.tiers t"][:: -1 if tiers_first else 1])
    )
    schema_sql = """
        CREATE TABLE {0}.tiers (customer_id bigint {1}, tier text, terms text);
        CREATE TABLE {0}.rates (carrier_id bigint {1}, rate numeric(8,4))"""
    oracle = duckdb.connect().execute(f"CREATE SCHEMA erp; CREATE SCHEMA crm; {schema_sql.format('crm', '')}")
    oracle.execute(f"CREATE TABLE erp.orders AS {orders_sql}; CREATE VIEW freight AS {view_sql}")
    with ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        directory.chmod(0o755)
        urls = [resources.enter_context(PostgresServer(directory / f"server-{i}")).url for i in range(3)]
        erp, *shards = (resources.enter_context(psycopg.connect(url, autocommit=True)) for url in urls)
        erp.execute(
            f"CREATE TABLE orders AS {orders_sql}; ALTER TABLE orders ADD PRIMARY KEY (order_id); ANALYZE"
        )
        for shard, customers in zip(shards, [f"0, {CUSTOMER_COUNT - 1}", "7919, 7919"], strict=True):
            shard.execute(schema_sql.format("public", "PRIMARY KEY"))
            shard.execute(
                f"INSERT INTO tiers SELECT i, 'tier' || i % 4 FROM generate_series({customers}) i; ANALYZE"
            )
        shards[0].execute(RATES_SQL)
        (config_path := directory / "crossfeed.toml").write_text(
            f"[storage]\nurl = './data'\n[sources.erp]\ntype = 'postgres'\nurls = {urls[:1]}\n"
            f"[sources.crm]\ntype = 'postgres'\nurls = {urls[1:]}\n[views.freight]\nsql = '''{view_sql}'''\n"
        )
        pipeline = Pipeline(config_path, workers)
        pipeline.python_path = python or pipeline.python_path
        resources.enter_context(pipeline).wait_until_served("freight", timeout_seconds=3600)
        connection, is_stopped = resources.enter_context(pipeline.connect()), threading.Event()
        executor = resources.enter_context(ThreadPoolExecutor())
        resources.callback(is_stopped.set)
        for index in range(WRITER_COUNT):
            executor.submit(write_orders, urls[0], orders, change_rate, index, is_stopped)
        watch_order(connection, "written_at > 0", 15)
        print("| Event | Shown after, s | Orders' lag, s | Query, s | Memory, GB |\n|---|---|---|---|---|")
        for name, (statement, condition) in {"None": ("SELECT", "true"), **EVENTS}.items():
            shards[0].execute(statement)
            shown_after, max_age = watch_order(connection, condition, 4)
            totals, query_seconds = fetch_totals(connection)
            figures = (shown_after, max_age, query_seconds, measure_memory(pipeline))
            print("|", name, *(f"| {figure:.2f}" for figure in figures), "|", flush=True)
            assert totals == compute_totals(oracle, shards)
            watch_order(connection, f"written_at > {time.time()}", 1)
        if transaction_seconds:
            with connection.transaction():
                totals, memory = fetch_totals(connection)[0], measure_memory(pipeline)
                time.sleep(transaction_seconds)
                print(f"An open transaction: {memory:.2f} GB, then {measure_memory(pipeline):.2f}")
                assert totals == fetch_totals(connection)[0]


if __name__ == "__main__":
    typer.run(main)
