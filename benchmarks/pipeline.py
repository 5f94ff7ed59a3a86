"""Measures whole pipelines, from real sources to a SQL client, and prints each phase as a line of JSON.

The last version is compared with a from-scratch join. The exit code is 1 if it differs, or a node has died.

    python benchmarks/pipeline.py --help
"""

import dataclasses
import functools
import itertools
import tempfile
from collections.abc import Mapping
from contextlib import ExitStack
from pathlib import Path
from typing import Annotated, Any

import psycopg
import typer
from pipeline_phases import PhaseTimer
from pipeline_shapes import OPERATOR_SHAPE, POSTGRES_SETTINGS, SHAPES, ShapeDatabase
from worker_workloads import OPERATOR_VIEWS

from crossfeed.testbed.environment import FREIGHT_VIEW_SQL, FreightEnvironment, format_toml
from crossfeed.testbed.freight.tables import TABLES, FreightSize
from crossfeed.testbed.load.generator import LoadRates
from crossfeed.testbed.oracle import read_sample
from crossfeed.testbed.pipeline import Pipeline
from crossfeed.testbed.servers import PostgresServer

_FREIGHT_CASES = {
    "orders": (["orders"], "SELECT order_id, customer_id, amount FROM erp.orders"),
    "shipments": (["shipments"], "SELECT _id, order_id, carrier_id, city FROM tms.shipments"),
    "tiers": (["tiers"], "SELECT customer_id, tier FROM crm.tiers"),
    "freight": (list(TABLES), FREIGHT_VIEW_SQL),
    "uniform": (list(TABLES), FREIGHT_VIEW_SQL),
}
_OPERATOR_VIEWS = OPERATOR_VIEWS | {
    "clock": "SELECT id, amount FROM db.orders WHERE DATE '2000-01-01' + (id % 20000)::INT < current_date"
}
_PEAK_RATES = LoadRates(orders=40_000, shipments=10_000, tiers=20, rates=0.5, fanout_interval_seconds=None)

app = typer.Typer(help=__doc__, pretty_exceptions_enable=False)


def scale_peak_rates(factor: float) -> LoadRates:
    return dataclasses.replace(_PEAK_RATES, **{name: getattr(_PEAK_RATES, name) * factor for name in TABLES})


def write_config(directory: Path, sources: Mapping[str, Any], views: Mapping[str, str]) -> Path:
    config = {
        "storage": {"url": str(directory / "data")},
        "sources": sources,
        "views": {name: {"sql": sql} for name, sql in views.items()},
    }
    config_path = directory / "crossfeed.toml"
    config_path.write_text("".join(f"{name} = {format_toml(value)}\n" for name, value in config.items()))
    return config_path


def start_pipeline(stack: ExitStack, config_path: Path, worker_count: int, checkout: Path | None) -> Pipeline:
    pipeline = Pipeline(config_path, worker_count)
    if checkout:
        pipeline.environment["PYTHONPATH"] = str((checkout / "src").resolve(strict=True))
    return stack.enter_context(pipeline)


@app.command("freight")
def measure_freight(
    cases: Annotated[list[str], typer.Argument(help=f"Any of: {', '.join(_FREIGHT_CASES)}.")],
    orders: int = 10_000_000,
    shipments: int = 3_000_000,
    seconds: Annotated[float, typer.Option(help="The duration of each load.")] = 40,
    load_factor: Annotated[float, typer.Option(help="Multiplies the rate of 50,000 changes/s.")] = 1,
    workers: int = 4,
    seed: int = 1,
    cgroup: Annotated[Path | None, typer.Option(help="A control group for the workers of `uniform`.")] = None,
    checkouts: Annotated[
        list[Path] | None, typer.Option("--checkout", help="Run each case with these checkouts in turn.")
    ] = None,
) -> None:
    """Backfill one table of the freight data, or the freight view.

    `freight` then drains a backlog, and `uniform` follows uniformly random updates.
    """
    size = FreightSize(orders, shipments)
    rates = scale_peak_rates(load_factor)
    with FreightEnvironment(size, seed=seed) as environment:
        environment.proxies.clear()
        urls = {source: url for source, [url] in environment.dataset.urls.items()}

        def write_changes(has_uniform_updates: bool = False) -> dict[str, int]:
            case_rates = dataclasses.replace(rates, has_uniform_updates=has_uniform_updates)
            with environment.create_load(case_rates, seconds) as load:
                return {
                    TABLES[name].source: item.change_count
                    for name, item in load.wait_until_finished().items()
                }

        for case, checkout in itertools.product(cases, checkouts or [None]):
            table_names, sql = _FREIGHT_CASES[case]
            with ExitStack() as stack:
                stack.callback(release_postgres_log, urls["erp"])
                directory = stack.enter_context(tempfile.TemporaryDirectory(dir=environment.directory))
                environment.views, environment.storage_directory = {"result": sql}, Path(directory)
                environment.write_config()
                pipeline = start_pipeline(stack, environment.config_path, workers, checkout)
                timer = PhaseTimer(stack, f"{case} {checkout or ''}".strip(), pipeline, urls)
                if cgroup and case == "uniform":
                    timer.move_workers(cgroup)
                timer.measure_backfill(environment.views, sum(map(size.get_row_count, table_names)))
                if case == "freight":
                    timer.measure_backlog(write_changes)
                elif case == "uniform":
                    timer.measure_load("steady", functools.partial(write_changes, has_uniform_updates=True))
                with environment.open_oracle() as oracle, pipeline.connect() as connection:
                    pipeline.wait_until_served("result", oracle.get_last_positions())
                    mismatch = oracle.find_mismatch(read_sample(connection, "result", fetch_rows=False))
                if case == "freight":
                    timer.measure_idle(min(seconds, 5))
                timer.report_verdict(mismatch is None)


def release_postgres_log(url: str) -> None:
    """Drop the slot and the publications of a killed pipeline."""
    with psycopg.connect(url, autocommit=True) as connection:
        for call in ("pg_terminate_backend(active_pid, 60000)", "pg_drop_replication_slot(slot_name)"):
            connection.execute(f"SELECT {call} FROM pg_replication_slots WHERE slot_type = 'logical'")
        for (name,) in connection.execute("SELECT quote_ident(pubname) FROM pg_publication").fetchall():
            connection.execute(f"DROP PUBLICATION {name}")


@app.command("shape")
def measure_shape(
    case: Annotated[str, typer.Argument(help=f"One of: {', '.join(SHAPES)}.")],
    scale: Annotated[float, typer.Option(help="Multiplies the rows, the rate and the backlog.")] = 1,
    seconds: Annotated[float, typer.Option(help="The duration of the steady load.")] = 10,
    workers: int = 4,
    checkout: Annotated[
        Path | None, typer.Option(help="Run the pipeline of this checkout of another commit.")
    ] = None,
) -> None:
    """Backfill views of PostgreSQL tables, follow a steady load, drain a backlog, and stay idle."""
    sizes = ("row_count", "changes_per_second", "backlog_change_count")
    shape = dataclasses.replace(
        SHAPES[case], **{name: round(getattr(SHAPES[case], name) * scale) for name in sizes}
    )
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="crossfeed-")))
        server = stack.enter_context(PostgresServer(directory / "postgres", POSTGRES_SETTINGS))
        database = ShapeDatabase(shape, server.url, directory)
        config_path = write_config(
            directory, {"erp": {"type": "postgres", "urls": [server.url]}}, database.views
        )
        pipeline = start_pipeline(stack, config_path, workers, checkout)
        timer = PhaseTimer(stack, case, pipeline, {"erp": server.url})
        row_share = sum(table.row_share for table in shape.tables.values())
        timer.measure_backfill(database.views, round(shape.row_count * row_share))
        rate = shape.changes_per_second
        timer.measure_load("steady", lambda: database.write_changes(round(rate * seconds), rate))
        if shape.backlog_change_count:
            timer.measure_backlog(lambda: database.write_changes(shape.backlog_change_count))
        timer.measure_idle(min(seconds, 5))
        timer.report_verdict(database.check_views(pipeline))


@app.command("operators")
def measure_operators(
    cases: Annotated[list[str], typer.Argument(help=f"Any of: {', '.join(_OPERATOR_VIEWS)}.")],
    orders: int = 10_000_000,
    rate: Annotated[int, typer.Option(help="Attempted changes per second. A few find no row.")] = 42_000,
    seconds: Annotated[int, typer.Option(help="The duration of each load.")] = 30,
    workers: int = 4,
) -> None:
    """Follow 30% inserts, 65% updates and 5% deletes with each view. One customer has 30% of the orders."""
    with ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory(prefix="crossfeed-")))
        url = resources.enter_context(PostgresServer(directory / "postgres", POSTGRES_SETTINGS)).url
        database = ShapeDatabase(dataclasses.replace(OPERATOR_SHAPE, row_count=orders), url, directory)
        sources = {"erp": {"type": "postgres", "urls": [url]}}
        for case in cases:
            with ExitStack() as stack:
                stack.callback(release_postgres_log, url)
                database.views = {"result": _OPERATOR_VIEWS[case].replace("db.", "erp.")}
                case_directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=directory)))
                config_path = write_config(case_directory, sources, database.views)
                pipeline = start_pipeline(stack, config_path, workers, None)
                timer = PhaseTimer(stack, case, pipeline, {"erp": url})
                timer.measure_backfill(database.views, orders)
                timer.measure_load("steady", lambda: database.write_changes(rate * seconds, rate))
                timer.report_verdict(database.check_views(pipeline))


if __name__ == "__main__":
    app()
