"""Measures how fast a whole pipeline serves one stored backlog of PostgreSQL, over TLS with 2 ms of delay.

`prepare` keeps the server, the pipeline's storage and a copy of its slot from before the backlog. So each
`measure` reads the same WAL, and two checkouts can alternate. The view is compared with the table.

    python benchmarks/backlog.py prepare /dev/shm/backlog --changes 5000000
    python benchmarks/backlog.py measure /dev/shm/backlog
"""

import json
import shutil
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Annotated

import psutil
import psycopg
import typer
from events_freight import ROUND_TRIP_SECONDS, restart_with_tls
from pipeline_shapes import ORDER_COLUMNS, run_pgbench

from crossfeed.model.spans import parse_spans
from crossfeed.sources.postgres.client.transactions import parse_lsn
from crossfeed.testbed.environment import format_toml
from crossfeed.testbed.pipeline import Pipeline
from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.servers import PostgresServer

_SETTINGS = {"shared_buffers": "1GB", "max_wal_size": "8GB", "checkpoint_timeout": "1h"}
_VIEW_SQL = "SELECT id, customer_id, status, amount FROM erp.orders"
_TRANSACTION_ROW_COUNT = 100
_CHANGES_PER_RESTART_POINT = 15 * 40_000  # The server logs its running transactions every 15 seconds.
_SLOT_QUERY = "SELECT slot_name FROM pg_replication_slots WHERE slot_name LIKE %s"

app = typer.Typer(help=__doc__, pretty_exceptions_enable=False)


@contextmanager
def _run_server(directory: Path) -> Iterator[tuple[PostgresServer, psycopg.Connection, Proxy]]:
    with PostgresServer(directory / "postgres", _SETTINGS) as server:
        restart_with_tls(server)
        with psycopg.connect(server.url, autocommit=True) as database, Proxy(server.port) as proxy:
            proxy.set_delay(ROUND_TRIP_SECONDS)
            yield server, database, proxy


def _create_pipeline(directory: Path, url: str, worker_count: int, **settings: int) -> Pipeline:
    config = {
        "storage": {"url": str(directory / "data")},
        "monitoring": {"log_level": "debug"},
        "sources": {"erp": {"type": "postgres", "urls": [f"{url}?sslmode=require"], **settings}},
        "views": {"v": {"sql": _VIEW_SQL}},
    }
    path = directory / "crossfeed.toml"
    path.write_text("".join(f"{name} = {format_toml(value)}\n" for name, value in config.items()))
    pipeline = Pipeline(path, worker_count)
    pipeline.log_path.unlink(missing_ok=True)
    return pipeline


def _read_cpu_seconds(server: PostgresServer, proxy: Proxy, pipeline: Pipeline) -> Counter[str]:
    postmaster = psutil.Process(server.pid)
    roles = pipeline.get_role_processes() | {"proxy": [psutil.Process(proxy.pid)]}
    seconds: Counter[str] = Counter()
    for role, processes in (roles | {"server": [postmaster, *postmaster.children()]}).items():
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                seconds[role] += sum(process.cpu_times()[:4])  # type: ignore[assignment]
    return seconds


@contextmanager
def _time_catch_up(
    server: PostgresServer, database: psycopg.Connection, proxy: Proxy, pipeline: Pipeline
) -> Iterator[None]:
    """Print the seconds from the block's end until the view has all that is committed then."""
    cpu_seconds = _read_cpu_seconds(server, proxy, pipeline)
    yield
    started_at = time.time()
    [(head,)] = database.execute("SELECT pg_current_wal_flush_lsn()::text")
    pipeline.wait_until_served("v", {("erp", 0): parse_lsn(head)})
    seconds, cpu_seconds = time.time() - started_at, _read_cpu_seconds(server, proxy, pipeline) - cpu_seconds
    phases: dict[str, list[float]] = {}
    for span in parse_spans(pipeline.log_path.read_text()):
        if started_at <= span.started_at <= started_at + seconds:
            times = phases.setdefault(span.phase, [span.started_at - started_at, 0.0, 0.0])
            times[1:] = span.ended_at - started_at, times[2] + span.seconds
    figures = {"seconds": seconds, "cpu_seconds": cpu_seconds, "first_start_last_end_total": phases}
    print(json.dumps(json.loads(json.dumps(figures), parse_float=lambda text: round(float(text), 1))))


def _check_view(database: psycopg.Connection, pipeline: Pipeline) -> None:
    [(head,)] = database.execute("SELECT pg_current_wal_flush_lsn()::text")
    pipeline.wait_until_served("v", {("erp", 0): parse_lsn(head)})
    query = "SELECT count(*), sum(amount) FROM"
    with pipeline.connect() as connection:
        assert connection.execute(f"{query} v").fetchall() == database.execute(f"{query} orders").fetchall()


def _create_orders(directory: Path, database: psycopg.Connection, row_count: int) -> dict[Path, int]:
    """Return the script of the load, in which low keys are the busiest."""
    database.execute(
        f"CREATE TABLE orders AS SELECT n::int8 AS id, {ORDER_COLUMNS} "
        f"FROM generate_series(1, {row_count}) AS n; ALTER TABLE orders ADD PRIMARY KEY (id)".encode()
    )
    database.execute("VACUUM ANALYZE orders")
    key = f"1 + :client_id + 4 * floor(random() ^ 3 * {row_count // 4})::int8"
    (script_path := directory / "update.sql").write_text(
        "UPDATE orders SET amount = random() * 1e4 "
        f"WHERE id = ANY(ARRAY(SELECT {key} FROM generate_series(1, {_TRANSACTION_ROW_COUNT})))"
    )
    return {script_path: 1}


@app.command("prepare")
def prepare_backlog(directory: Path, rows: int = 2_000_000, changes: int = 4_200_000) -> None:
    with _run_server(directory) as (server, database, proxy):
        scripts = _create_orders(directory, database, rows)
        with _create_pipeline(directory, proxy.rewrite_url(server.url), 2) as pipeline:
            pipeline.wait_until_served("v")
            pipeline.stop()
        shutil.copytree(directory / "data", directory / "saved")
        [(name,)] = database.execute(_SLOT_QUERY, ["crossfeed%"])
        database.execute("SELECT pg_copy_logical_replication_slot(%s, %s)", [name, f"saved_{name}"])
        for _ in range(changes // _CHANGES_PER_RESTART_POINT):
            run_pgbench(server.url, scripts, _CHANGES_PER_RESTART_POINT // _TRANSACTION_ROW_COUNT, 0)
            database.execute("SELECT pg_log_standby_snapshot()")


@app.command("measure")
def measure_backlog(
    directory: Path,
    checkouts: Annotated[list[Path], typer.Option("--checkout", help="Default: this one.")] = [],  # noqa: B006
    parallelism: int = 4,
    workers: int = 2,
) -> None:
    with _run_server(directory) as (server, database, proxy):
        [(saved_name,)] = database.execute(_SLOT_QUERY, ["saved%"])
        name = saved_name.removeprefix("saved_")
        for checkout in checkouts or [None]:  # type: ignore[list-item]
            shutil.rmtree(directory / "data")
            shutil.copytree(directory / "saved", directory / "data")
            database.execute("SELECT pg_drop_replication_slot(%s)", [name])
            database.execute("SELECT pg_copy_logical_replication_slot(%s, %s)", [saved_name, name])
            url = proxy.rewrite_url(server.url)
            pipeline = _create_pipeline(directory, url, workers, catch_up_parallelism=parallelism)
            pipeline.python_path = str(checkout / ".venv/bin/python") if checkout else pipeline.python_path
            proxy.cut()
            with pipeline:
                pipeline.wait_until_served("v")
                time.sleep(3)
                with _time_catch_up(server, database, proxy, pipeline):
                    proxy.restore()
                _check_view(database, pipeline)
            time.sleep(2)  # The slot's server process exits.


@app.command("transaction")
def measure_transaction(
    directory: Path,
    rows: int = 2_000_000,
    rate: Annotated[int, typer.Option(help="The changes per second of other rows.")] = 40_000,
    checkout: Path | None = None,
    workers: int = 2,
) -> None:
    """Update all `rows` in one transaction, in a new server that is deleted afterwards."""
    with ExitStack() as stack:
        stack.callback(shutil.rmtree, directory)
        server, database, proxy = stack.enter_context(_run_server(directory))
        scripts = _create_orders(directory, database, 400_000)
        database.execute(
            f"INSERT INTO orders SELECT -n, {ORDER_COLUMNS} FROM generate_series(1, {rows}) AS n".encode()
        )
        pipeline = _create_pipeline(directory, proxy.rewrite_url(server.url), workers)
        pipeline.python_path = str(checkout / ".venv/bin/python") if checkout else pipeline.python_path
        stack.enter_context(pipeline).wait_until_served("v")
        transaction_rate, is_served = rate // _TRANSACTION_ROW_COUNT, False

        def write_load() -> None:
            while rate and not is_served:
                run_pgbench(server.url, scripts, 2 * transaction_rate, transaction_rate)

        load = stack.enter_context(ThreadPoolExecutor()).submit(write_load)
        try:
            with _time_catch_up(server, database, proxy, pipeline):
                started_at = time.monotonic()
                database.execute("UPDATE orders SET amount = amount + 1 WHERE id < 0")
                print(json.dumps({"update_seconds": round(time.monotonic() - started_at, 1)}))
        finally:
            is_served = True
        load.result()
        _check_view(database, pipeline)


if __name__ == "__main__":
    app()
