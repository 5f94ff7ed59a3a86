"""The lag of a group of many layered views under a fixed schedule of changes, and while it is changed.

    python benchmarks/group_lag.py --views 200 --tables 30 --rows 300000 --change-rate 40000 --workers 8

The views form chains of eight, in which each joins one more table to the one before, and every second chain
ends in an aggregate. Lower-numbered tables and rows get more changes. After the steady load, a view is added
and edited, and a second source rewrites every row of one view. PostgreSQL checks some views at the end.
"""

import functools
import json
import random
import signal
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import psycopg
import typer
from fan_outs import run_in_background

from crossfeed.testbed.pipeline import Pipeline
from crossfeed.testbed.servers import PostgresServer

CHAIN_LENGTH, WRITER_COUNT, TRANSACTION_ROW_COUNT, RATE_COUNT = 8, 4, 200, 200
RATES_SQL = f"""
    CREATE TABLE rates (zone int PRIMARY KEY, rate int);
    INSERT INTO rates SELECT i, 1 + i % 7 FROM generate_series(0, {RATE_COUNT - 1}) i; ANALYZE"""
# The condition keeps the rates from being a dimension, so a rate card rewrites a row for every row of table0.
PRICED_SQL = """SELECT t.id, t.zone, t.amount * r.rate AS amount, r.rate
    FROM erp.table0 t LEFT JOIN crm.rates r ON r.zone = t.zone AND t.amount + r.rate > 0"""
ADDED_SQL = "SELECT id, zone, amount + {} AS amount FROM erp.table0 WHERE zone < 100"


def define_views(view_count, table_count):
    views = {}
    for index in range(view_count):
        chain, depth = divmod(index, CHAIN_LENGTH)
        table, parent = f"erp.table{(chain + 3 * depth) % table_count}", f"view{index - 1}"
        if depth == 0:
            sql = f"SELECT id, zone, amount FROM {table} WHERE zone % 10 = {chain % 10} AND amount <> {chain}"
        elif depth == CHAIN_LENGTH - 1 and chain % 2:
            sql = f"SELECT zone AS id, zone, sum(amount) AS amount FROM {parent} GROUP BY zone"
        else:
            sql = f"SELECT id, p.zone, p.amount + t.amount AS amount FROM {parent} p"
            sql += f" JOIN {table} t USING (id)"
        views[f"view{index}"] = sql
    return views


def write_config(path, urls, views):
    lines = ["storage.url = './data'"]
    lines += [f"sources.{name} = {{ type = 'postgres', urls = ['{url}'] }}" for name, url in urls.items()]
    lines += [f"views.{name} = {{ sql = {json.dumps(sql)}, group = 'all' }}" for name, sql in views.items()]
    path.write_text("\n".join(lines))


def write_changes(url, table_count, row_count, change_rate, index, is_stopped):
    """Each writer has its own blocks of rows."""
    block_count = row_count // TRANSACTION_ROW_COUNT // WRITER_COUNT
    with psycopg.connect(url, autocommit=True) as connection:
        due_at = time.time()
        while not is_stopped.wait(due_at - time.time()):
            table, block = (int(count * random.random() ** 2) for count in (table_count, block_count))
            first = (block * WRITER_COUNT + index) * TRANSACTION_ROW_COUNT
            condition = f"id >= {first} AND id < {first + TRANSACTION_ROW_COUNT}"
            connection.execute(f"UPDATE table{table} SET amount = amount + 1 WHERE {condition}")
            due_at += WRITER_COUNT * TRANSACTION_ROW_COUNT / change_rate


def measure_lags(pipeline, url, view_names, lags, is_stopped):
    """Append how long ago the source passed the lowest position that a query of `view_names` has."""
    sql = "SELECT DISTINCT position FROM crossfeed.positions WHERE source = 'erp' AND view_name = ANY(%s)"
    times, heads = [], []
    with psycopg.connect(url, autocommit=True) as source, pipeline.connect() as gateway:
        while not is_stopped.wait(0.05):
            times.append(time.monotonic())
            heads += source.execute("SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint").fetchone()
            positions = [text.split("/") for (text,) in gateway.execute(sql, [view_names])]
            lowest = min(int(high, 16) << 32 | int(low, 16) for high, low in positions)
            index = min(np.searchsorted(heads, lowest, "right"), len(times) - 1)
            lags.append(time.monotonic() - times[index])


def measure_cpu_seconds(pipeline):
    roles = pipeline.get_role_processes()
    return {role: sum(sum(item.cpu_times()[:2]) for item in items) for role, items in roles.items()}


def report_phase(name, pipeline, lags, run_phase):
    """The phase includes three more seconds, in which a stall would still show."""
    first_index, started_at, before = len(lags), time.monotonic(), measure_cpu_seconds(pipeline)
    run_phase()
    seconds = time.monotonic() - started_at
    time.sleep(3)
    p50, p99, maximum = np.percentile(lags[first_index:], [50, 99, 100])
    cores = {
        role: round((total - before[role]) / (time.monotonic() - started_at), 2)
        for role, total in measure_cpu_seconds(pipeline).items()
    }
    print(f"| {name} | {seconds:.1f} | {p50:.2f} | {p99:.2f} | {maximum:.2f} | {cores} |", flush=True)


def wait_for_value(pipeline, sql, expected):
    with pipeline.connect() as connection:
        while True:
            try:
                if connection.execute(sql).fetchone() == (expected,):
                    return
            except psycopg.DatabaseError:
                pipeline.check_running()
            time.sleep(0.1)


def check_views(pipeline, source, views, names):
    totals_sql = "SELECT count(*), sum(id), sum(amount), sum(amount * (id % 1000)) FROM {}"
    tables = ", ".join(f"{name} AS ({sql})" for name, sql in views.items())
    tables = tables.replace("erp.", "").replace("crm.", "")
    with pipeline.connect() as connection:
        for name in names:
            expected = source.execute(f"WITH {tables} {totals_sql.format(name)}").fetchall()
            assert connection.execute(totals_sql.format(name)).fetchall() == expected, name
    print(f"{len(names)} views equal PostgreSQL's results")


def main(
    views: int = 200,
    tables: int = 30,
    rows: int = 300_000,
    change_rate: int = 40_000,
    workers: int = 8,
    seconds: int = 30,
    fan_out: bool = True,
):
    """`rows` is the size of each table. The lag is that of the views which no event changes."""

    def apply_view(sql, marker):
        definitions["added"] = sql.format(marker)
        write_config(pipeline.config_path, urls, definitions)
        pipeline.get_role_processes()["supervisor"][0].send_signal(signal.SIGHUP)
        wait_for_value(pipeline, f"SELECT amount / {marker} FROM added WHERE id = 1", 1)

    def change_rates():
        for connection in (source, rates):
            connection.execute("UPDATE rates SET rate = rate + 1")
        wait_for_value(pipeline, "SELECT rate FROM priced WHERE id = 1", 3)

    with ExitStack() as resources:
        (directory := Path(resources.enter_context(tempfile.TemporaryDirectory()))).chmod(0o755)
        urls = {
            name: resources.enter_context(PostgresServer(directory / name)).url for name in ("erp", "crm")
        }
        source, rates = (resources.enter_context(psycopg.connect(u, autocommit=True)) for u in urls.values())
        for index in range(tables):
            source.execute(f"""
                CREATE TABLE table{index} WITH (fillfactor = 70) AS SELECT i::bigint AS id,
                    i % {RATE_COUNT} AS zone, i::bigint % 997 AS amount FROM generate_series(0, {rows - 1}) i;
                ALTER TABLE table{index} ADD PRIMARY KEY (id)""")
        for connection in (source, rates):
            connection.execute(RATES_SQL)
        names = list(definitions := define_views(views, tables))
        definitions |= {"priced": PRICED_SQL} if fan_out else {}
        write_config(directory / "crossfeed.toml", urls, definitions)
        started_at = time.monotonic()
        pipeline = resources.enter_context(Pipeline(directory / "crossfeed.toml", workers))
        for name in definitions:
            pipeline.wait_until_served(name, timeout_seconds=3600)
        print(f"Served after {time.monotonic() - started_at:.0f} s")
        print("| Phase | Seconds | Lag p50 | p99 | Maximum | Cores |\n" + "|---" * 6 + "|", flush=True)
        lags, writer = [], functools.partial(write_changes, urls["erp"], tables, rows, change_rate)
        writers = [functools.partial(writer, index) for index in range(WRITER_COUNT)]
        with run_in_background(functools.partial(measure_lags, pipeline, urls["erp"], names, lags), *writers):
            report_phase("Start", pipeline, lags, lambda: time.sleep(7))
            report_phase("Steady", pipeline, lags, lambda: time.sleep(seconds))
            report_phase("A view is added", pipeline, lags, lambda: apply_view(ADDED_SQL, 10**9))
            report_phase("It is edited", pipeline, lags, lambda: apply_view(ADDED_SQL, 10**12))
            if fan_out:
                report_phase("A rate card", pipeline, lags, change_rates)
        [(head,)] = source.execute("SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint")
        for name in (checked := [*names[CHAIN_LENGTH - 1 :: CHAIN_LENGTH][:6], *list(definitions)[views:]]):
            pipeline.wait_until_served(name, {("erp", 0): head})
        check_views(pipeline, source, definitions, checked)


if __name__ == "__main__":
    typer.run(main)
