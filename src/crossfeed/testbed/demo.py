"""The demo: the freight view on four real stores under load, with its live lag."""

import math
import shlex
import shutil
import time
from contextlib import ExitStack
from pathlib import Path

import psycopg
from rich import box
from rich.console import Console, RenderableType
from rich.live import Live
from rich.table import Table

from crossfeed.testbed.environment import FREIGHT_VIEW_NAME, FreightEnvironment
from crossfeed.testbed.freight.tables import FreightSize
from crossfeed.testbed.load.generator import LoadGenerator, LoadRates
from crossfeed.testbed.oracle import read_sample
from crossfeed.testbed.pipeline import Pipeline
from crossfeed.testbed.progress import ProgressPrinter
from crossfeed.testbed.servers import get_executable
from crossfeed.testbed.servers.ports import LOOPBACK_HOST, PortReservation

_STORE_NAMES = {"erp": "PostgreSQL", "tms": "MongoDB", "crm": "Valkey", "warehouse": "Delta Lake"}
_EGRESS_COST_PER_GB = 0.09
_EXAMPLE_SQL = "SELECT tier, count(*), sum(amount) FROM freight GROUP BY tier ORDER BY tier"


def show_demo(size: FreightSize, rates: LoadRates, duration_seconds: float | None, directory: Path) -> None:
    """Run until interrupted. With `duration_seconds`, stop after that time and check the last version."""
    console = Console(markup=False, highlight=False)
    report_progress = ProgressPrinter(interval_seconds=1).print_message
    page_reservation = PortReservation()
    page_address = f"{LOOPBACK_HOST}:{page_reservation.port}"
    prices = {name: {"egress_cost_per_gb": _EGRESS_COST_PER_GB} for name in _STORE_NAMES}
    with (
        FreightEnvironment(
            size, parent_directory=directory, report_progress=report_progress, source_settings=prices
        ) as environment,
        ExitStack() as stack,
    ):
        environment.write_config(f'[monitoring]\nlisten = "{page_address}"\n')
        pipeline = stack.enter_context(Pipeline(environment.config_path))
        report_progress(f"Starting: crossfeed run {environment.config_path}")
        report_progress("The first start compiles code, which can take a minute")
        with environment.create_load(rates) as load:
            pipeline.wait_until_served(
                FREIGHT_VIEW_NAME, timeout_seconds=math.inf, report_progress=report_progress
            )
            psql = "psql" if shutil.which("psql") else str(get_executable("psql"))
            console.print(
                f"\nThe view {FREIGHT_VIEW_NAME} is live, with {rates.orders + rates.shipments:,.0f} "
                "changes/s in its sources. Query it from another terminal:\n\n"
                f"  {shlex.join([psql, pipeline.url, '-c', _EXAMPLE_SQL])}\n\n"
                f"Status page: http://{page_address}/\n\n"
                "Press Ctrl-C to stop the demo and remove its data.",
                soft_wrap=True,
            )
            _show_live_lag(console, pipeline, load, time.monotonic() + (duration_seconds or math.inf))
        with pipeline.connect() as connection, environment.open_oracle() as oracle:
            sample = read_sample(connection, FREIGHT_VIEW_NAME, fetch_rows=False)
            oracle.check_sample(sample)
        console.print(f"Version {sample.version} ({sample.row_count:,} rows) equals a from-scratch join.")


def _show_live_lag(console: Console, pipeline: Pipeline, load: LoadGenerator, deadline: float) -> None:
    with Live(console=console, auto_refresh=False) as live:
        while load.is_running() and time.monotonic() < deadline:
            pipeline.check_running()
            if console.is_terminal:
                live.update(_build_lag_table(pipeline), refresh=True)
            else:
                console.print(_build_lag_table(pipeline))
            time.sleep(1)


def _build_lag_table(pipeline: Pipeline) -> RenderableType:
    try:
        with pipeline.connect() as connection:
            rows = connection.execute(
                "SELECT source, version, lag_seconds, status, position "
                "FROM crossfeed.positions ORDER BY source"
            ).fetchall()
    except psycopg.Error as error:
        return f"The gateway is unavailable: {error}"
    table = Table("source", "store", "version", "lag", "status", "position", box=box.SIMPLE_HEAD)
    for source, version, lag_seconds, status, position in rows:
        # A Valkey position starts with a replication ID of 40 characters.
        short_position = position.rpartition(":")[2]
        table.add_row(
            source, _STORE_NAMES[source], str(version), f"{lag_seconds:.1f} s", status, short_position
        )
    return table
