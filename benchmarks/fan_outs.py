"""How long changes to dimensions take to reach a query, while orders change on a fixed schedule.

python benchmarks/fan_outs.py 2:orders-first 16:tiers-first 2:rewritten --orders 10000000

Each argument is a number of workers and a form of the view, and runs a new pipeline on the same sources. The
tiers are in two shards, and one key is in both. An analyst repeats a query of totals that no cache answers.
After each event its result is compared with a from-scratch join in DuckDB.
"""

import functools
import os
import random
import shutil
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path

import duckdb
import numpy as np
import psutil
import psycopg
import typer

from crossfeed.testbed.pipeline import Pipeline
from crossfeed.testbed.servers import PostgresServer

CUSTOMER_COUNT, LARGE_ORDER_COUNT, WRITER_COUNT, TRANSACTION_ROW_COUNT = 1_000_000, 3_000_000, 4, 500
LOADER_COUNT, ENDLESS_QUERY_COUNT, PASSWORD = 8, 8, "benchmark"
ORDERS_SQL = f"""
    SELECT i::bigint AS order_id, (i % 200)::bigint AS carrier_id, (i % 5000)::numeric(12,2) AS amount,
        CASE WHEN i * 7919 % {{total}} < {LARGE_ORDER_COUNT} THEN 0 ELSE i * 7919 % {CUSTOMER_COUNT} END
        AS customer_id, 0::float8 AS written_at
    FROM generate_series({{start}}::bigint, {{end}} - 1) t(i)"""
RATES_SQL = "INSERT INTO rates SELECT i, 1 + i * 0.001 FROM generate_series(0, 199) t(i)"
DIMENSIONS_SQL = """
    DROP TABLE IF EXISTS tiers; DROP TABLE IF EXISTS rates;
    CREATE TABLE tiers (customer_id bigint PRIMARY KEY, tier text, terms text, min_amount bigint);
    CREATE TABLE rates (carrier_id bigint PRIMARY KEY, rate numeric(8,4));
    INSERT INTO tiers SELECT i, 'tier' || i % 4, NULL, 0 FROM generate_series({}) t(i); ANALYZE"""
CUSTOMERS_BY_SHARD = [f"0, {CUSTOMER_COUNT - 1}", "7919, 7919"]
VIEW_SQL = """
    SELECT o.order_id, o.customer_id, o.carrier_id, o.written_at, t.tier, t.terms, r.rate,
        o.amount * r.rate AS cost, CASE t.tier WHEN 'gold' THEN 0.9 ELSE 1 END * o.amount AS net
    FROM {} t.customer_id = o.customer_id LEFT JOIN crm.rates r ON r.carrier_id = o.carrier_id"""
VIEW_FORMS = {
    "orders-first": "erp.orders o JOIN crm.tiers t ON",
    "tiers-first": "crm.tiers t JOIN erp.orders o ON",
    # This condition keeps the tiers from being bound late.
    "rewritten": "erp.orders o LEFT JOIN crm.tiers t ON o.amount >= t.min_amount AND",
}
TOTALS_SQL = (
    "SELECT tier, count(*), sum(cost), sum(net) FROM freight WHERE order_id > {} GROUP BY 1 ORDER BY 1"
)
ENDLESS_SQL = "SELECT count(*) FROM freight a, freight b WHERE (a.order_id + b.carrier_id) % 1000 = {}"
LONG_TEXT_SQL = "(SELECT string_agg(md5(i::text), '') FROM generate_series(1, 32768) t(i))"
# By name: the statement, and what it makes true of order 0.
EVENTS = {
    "None": ("SELECT 1", "true"),
    "3M-row tier change": ("UPDATE tiers SET tier = 'gold' WHERE customer_id = 0", "tier = 'gold'"),
    "Rate card deleted": ("DELETE FROM rates", "rate IS NULL"),
    "Rate card inserted": (RATES_SQL, "rate = 1"),
    "Rate card updated": ("UPDATE rates SET rate = rate + 1", "rate = 2"),
    "A value of 1 MiB": (f"UPDATE tiers SET terms = {LONG_TEXT_SQL} WHERE customer_id = 0", "terms > ''"),
    "All customers re-tiered": ("UPDATE tiers SET tier = 'new' || customer_id % 3", "tier = 'new0'"),
}
commit_delays = []  # The part of the orders' lag that passes before their commit.


def list_events(form):
    return list(EVENTS.items())[: 2 if form == "rewritten" else None]


@functools.cache
def compute_expected_totals(order_count, form):
    """Return the totals after each event."""
    with duckdb.connect() as oracle:
        for schema, customers in zip(["shard0", "shard1"], CUSTOMERS_BY_SHARD, strict=True):
            oracle.execute(f"CREATE SCHEMA IF NOT EXISTS {schema}; USE {schema}")
            oracle.execute(DIMENSIONS_SQL.format(customers))
        oracle.execute(f"""
            USE shard0; SET enable_progress_bar = false; {RATES_SQL}; CREATE SCHEMA erp; CREATE SCHEMA crm;
            CREATE TABLE erp.orders AS {ORDERS_SQL.format(total=order_count, start=0, end=order_count)};
            CREATE VIEW crm.tiers AS FROM shard0.tiers UNION ALL FROM shard1.tiers;
            CREATE VIEW crm.rates AS FROM shard0.rates;
            CREATE VIEW freight AS {VIEW_SQL.format(VIEW_FORMS[form])}""")
        return [
            oracle.execute(f"{sql}; {TOTALS_SQL.format(-1)}").fetchall() for _, (sql, _) in list_events(form)
        ]


def load_orders(url, order_count):
    def insert_part(index):
        start, end = (order_count * part // LOADER_COUNT for part in (index, index + 1))
        with psycopg.connect(url) as loader:
            loader.execute(f"INSERT INTO orders {ORDERS_SQL.format(total=order_count, start=start, end=end)}")

    with psycopg.connect(url, autocommit=True) as connection, ThreadPoolExecutor(LOADER_COUNT) as executor:
        connection.execute(f"CREATE TABLE orders AS {ORDERS_SQL.format(total=1, start=0, end=0)}")
        list(executor.map(insert_part, range(LOADER_COUNT)))
        connection.execute("ALTER TABLE orders ADD PRIMARY KEY (order_id); ANALYZE")


@contextmanager
def run_in_background(*functions):
    """Each of `functions` gets an event that is set when it must return."""
    with ThreadPoolExecutor(len(functions)) as executor:
        is_stopped = threading.Event()
        futures = [executor.submit(function, is_stopped) for function in functions]
        try:
            yield
        finally:
            is_stopped.set()
        for future in futures:
            future.result()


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
            commit_delays.append(time.time() - due_at)
            due_at += WRITER_COUNT * TRANSACTION_ROW_COUNT / change_rate


def fetch_totals(connection):
    return connection.execute(TOTALS_SQL.format(-random.randrange(1, 10**9))).fetchall()


def measure_memory(processes):
    """Return their private resident gigabytes."""
    byte_count = 0
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            byte_count += (memory := process.memory_info()).rss - memory.shared
    return byte_count / 1e9


@contextmanager
def record_samples(pipeline, role=None):
    """Yield the analyst's latencies and the memory of `role` or of all roles, as lists that grow."""

    def repeat_query(is_stopped):
        with pipeline.connect() as connection:
            while not is_stopped.wait(0.1):
                started_at = time.perf_counter()
                fetch_totals(connection)
                latencies.append(time.perf_counter() - started_at)

    def sample_memory(is_stopped):
        while not is_stopped.wait(0.5):
            sizes.append(measure_memory(processes))

    roles = pipeline.get_role_processes()
    processes = roles[role] if role else [process for group in roles.values() for process in group]
    latencies, sizes = [], [measure_memory(processes)]
    with run_in_background(repeat_query, sample_memory):
        yield latencies, sizes


def watch_order(connection, condition, min_seconds):
    """Return the time until `condition` holds, and the greatest age of order 0 until `min_seconds` later."""
    started_at, shown_after, max_age = time.time(), None, 0
    while shown_after is None or time.time() - started_at < shown_after + min_seconds:
        sql = f"SELECT written_at, {condition} FROM freight WHERE order_id = 0"
        written_at, is_shown = connection.execute(sql).fetchone()
        max_age = max(max_age, time.time() - written_at)
        if is_shown and shown_after is None:
            shown_after = time.time() - started_at
        time.sleep(0.05)
    return shown_after, max_age


def measure_events(pipeline, connection, source, events, expected_totals):
    print("| Event | Shown after, s | Orders' lag, s | In the source | Query p50, ms | Mean | Added GB |")
    print("|---" * 7 + "|")
    for (name, (statement, condition)), expected in zip(events, expected_totals, strict=True):
        with record_samples(pipeline) as (latencies, sizes):
            source.execute(statement)
            del latencies[:], commit_delays[:]
            shown_after, max_age = watch_order(connection, condition, 12 if name == "None" else 4)
        print(
            f"| {name} | {shown_after:.2f} | {max_age:.2f} | {max(commit_delays, default=max_age):.2f} "
            f"| {1e3 * np.median(latencies):.0f} | {1e3 * np.mean(latencies):.0f} "
            f"| {max(sizes) - sizes[0]:.2f} |",
            flush=True,
        )
        assert fetch_totals(connection) == expected
        watch_order(connection, f"written_at > {time.time()}", 0)


def measure_open_transaction(pipeline, connection, duration_seconds):
    sql = "SELECT count(*), max(written_at), sum(cost) FROM freight WHERE order_id > {}"
    with connection.transaction(), record_samples(pipeline, "gateway") as (_, sizes):
        expected = connection.execute(sql.format(-1)).fetchall()
        for index in range(10):
            time.sleep(duration_seconds / 10)
            assert connection.execute(sql.format(-2 - index)).fetchall() == expected
    _, max_age = watch_order(connection, "true", 1)
    print(f"The gateway had {sizes[0]:.2f} GB, then at most {max(sizes):.2f}; final lag {max_age:.1f} s")


def measure_endless_queries(pipeline, connection):
    def run_endless_query(index, is_stopped):
        with closing(psycopg.connect(pipeline.url, user="other")) as other:
            other.pgconn.send_query(ENDLESS_SQL.format(index).encode())
            is_stopped.wait()
            other.pgconn.consume_input()
            assert other.pgconn.is_busy(), other.pgconn.get_result().error_message
            other.cancel()

    for query_count in [0, ENDLESS_QUERY_COUNT] * 3:
        clients = [functools.partial(run_endless_query, index) for index in range(query_count)]
        with run_in_background(threading.Event.wait, *clients), record_samples(pipeline) as (latencies, _):
            _, max_age = watch_order(connection, "true", 20)
        p95 = 1e3 * np.percentile(latencies, 95)
        print(f"{query_count} endless queries: p95 {p95:.0f} ms, orders' lag {max_age:.2f} s", flush=True)
        watch_order(connection, "true", 2)


def measure_migration(pipeline, source, expected_totals):
    """Restart a pipeline of the previous release with this one, while an overlay is pending."""
    statement, condition = EVENTS["3M-row tier change"]
    source.execute(statement)
    with pipeline.connect() as connection:
        watch_order(connection, condition, 0)
    pipeline.kill()
    pipeline.python_path, started_at = sys.executable, time.time()
    pipeline.start()
    pipeline.wait_until_served("freight")
    print(f"Queryable after {time.time() - started_at:.1f} s", flush=True)
    with pipeline.connect() as connection, record_samples(pipeline) as (latencies, _):
        assert fetch_totals(connection) == expected_totals
        watch_order(connection, f"written_at > {started_at}", 0)
        print(f"Advancing after {time.time() - started_at:.1f} s")
        assert fetch_totals(connection) == expected_totals
    print(f"{len(latencies)} queries meanwhile, of which the slowest took {max(latencies):.1f} s")


def create_pipeline(directory, urls, form, worker_count):
    """Reset the dimensions, and remove what an earlier pipeline has left."""
    for url, customers in zip(urls, [None, *CUSTOMERS_BY_SHARD], strict=True):
        with psycopg.connect(url, autocommit=True) as connection:
            for call in ("pg_terminate_backend(active_pid, 10000)", "pg_drop_replication_slot(slot_name)"):
                connection.execute(f"SELECT {call} FROM pg_replication_slots")
            if customers:
                connection.execute(f"{DIMENSIONS_SQL.format(customers)}; {RATES_SQL * (url == urls[1])}")
    shutil.rmtree(directory / "data", ignore_errors=True)
    (directory / "crossfeed.pipeline").unlink(missing_ok=True)
    (config_path := directory / "crossfeed.toml").write_text(f"""
        storage.url = './data'
        sources.erp = {{ type = 'postgres', urls = {urls[:1]} }}
        sources.crm = {{ type = 'postgres', urls = {urls[1:]} }}
        gateway.users = {{ crossfeed.password = '{PASSWORD}', other.password = '{PASSWORD}' }}
        views.freight.sql = '''{VIEW_SQL.format(VIEW_FORMS[form])}'''""")
    return Pipeline(config_path, worker_count)


def main(
    runs: list[str],
    orders: int = 10_000_000,
    change_rate: int = 50_000,
    events: bool = True,
    transaction_seconds: int = 0,
    endless_queries: bool = False,
    python: str = "",
    migrate: bool = False,
):
    """`python` runs another installation. With `migrate`, this one then takes over its storage."""
    os.environ["PGPASSWORD"] = PASSWORD
    with ExitStack() as resources:
        (directory := Path(resources.enter_context(tempfile.TemporaryDirectory()))).chmod(0o755)
        urls = [resources.enter_context(PostgresServer(directory / f"server-{i}")).url for i in range(3)]
        source = resources.enter_context(psycopg.connect(urls[1], autocommit=True))
        with run_in_background(lambda _: load_orders(urls[0], orders)):
            for run in runs if events else ():
                compute_expected_totals(orders, run.split(":")[1])
        writers = [
            functools.partial(write_orders, urls[0], orders, change_rate, i) for i in range(WRITER_COUNT)
        ]
        for worker_count, form in (run.split(":") for run in runs):
            print(f"\n{orders:,} orders, {worker_count} workers, {form}", flush=True)
            pipeline = create_pipeline(directory, urls, form, int(worker_count))
            pipeline.python_path = python or pipeline.python_path
            with pipeline:
                pipeline.wait_until_served("freight", timeout_seconds=3600)
                with pipeline.connect() as connection, run_in_background(*writers):
                    with record_samples(pipeline):
                        watch_order(connection, f"written_at > {time.time()}", 10)
                    if events and not migrate:
                        expected_totals = compute_expected_totals(orders, form)
                        measure_events(pipeline, connection, source, list_events(form), expected_totals)
                    if endless_queries:
                        measure_endless_queries(pipeline, connection)
                    if transaction_seconds:
                        measure_open_transaction(pipeline, connection, transaction_seconds)
                    if migrate:
                        measure_migration(pipeline, source, compute_expected_totals(orders, form)[1])


if __name__ == "__main__":
    typer.run(main)
