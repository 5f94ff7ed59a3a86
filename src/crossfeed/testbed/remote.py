"""`python -m crossfeed.testbed.remote`: the commands of a fault test on separate machines, in their order.

The caller starts the nodes and injects the faults.
"""

import contextlib
import math
import signal
from pathlib import Path
from typing import Annotated

import msgspec
import typer
from msgspec.structs import replace

from crossfeed.model.addresses import parse_address
from crossfeed.testbed.checks.checker import check_history
from crossfeed.testbed.deployments import source_server
from crossfeed.testbed.deployments.external import ExternalDeployment, ExternalScenario
from crossfeed.testbed.freight.tables import FreightSize
from crossfeed.testbed.load.generator import LoadRates
from crossfeed.testbed.mixes import MixName
from crossfeed.testbed.progress import ProgressPrinter
from crossfeed.testbed.runner.history import Fault, History
from crossfeed.testbed.runner.report import build_report, format_report
from crossfeed.testbed.runner.run import Run
from crossfeed.testbed.runner.scenario import EXTRA_VIEWS

_SCENARIO_FILE_NAME = "scenario.json"
_HISTORY_FILE_NAME = "history.json"

SourceAddress = Annotated[str, typer.Option(metavar="HOST:PORT", help="The --listen of `serve`.")]
HasExtraViews = Annotated[
    bool,
    typer.Option("--extra-views", help="Add three views of two sources each. Give it to config and load."),
]
Mix = Annotated[
    MixName, typer.Option(help="The analysts' queries and their view. Give it to config and load.")
]

app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)


def _build_scenario(addresses: list[str], mix: MixName, has_extra_views: bool) -> ExternalScenario:
    names = (name.value for name in source_server.SourceName)
    return ExternalScenario(
        size=FreightSize(),
        load=LoadRates(),
        mix=mix,
        extra_views=EXTRA_VIEWS if has_extra_views else {},
        checks="clients",
        addresses=dict(zip(names, map(parse_address, addresses), strict=True)),
    )


def _read_scenario(directory: Path) -> ExternalScenario:
    return msgspec.json.decode((directory / _SCENARIO_FILE_NAME).read_bytes(), type=ExternalScenario)


@app.command("serve")
def serve_source(
    source: source_server.SourceName,
    directory: Path,
    listen: Annotated[str, typer.Option(metavar="HOST:PORT", help="The first of three ports.")],
    orders: int = FreightSize.orders,
    shipments: int = FreightSize.shipments,
    log_delay: Annotated[float, typer.Option(min=0, help="Seconds, from SIGUSR1 until SIGUSR2.")] = 600,
) -> None:
    """Serve one empty source, with caches for the given row counts, until SIGINT or SIGTERM."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    size, progress = FreightSize(orders, shipments), ProgressPrinter(interval_seconds=0)
    with contextlib.suppress(KeyboardInterrupt):
        source_server.serve_source(
            source, parse_address(listen), directory, size, log_delay, progress.print_message
        )


@app.command("config")
def print_config(
    erp: SourceAddress,
    tms: SourceAddress,
    crm: SourceAddress,
    warehouse: SourceAddress,
    has_extra_views: HasExtraViews = False,
    mix: Mix = "basic",
) -> None:
    """Print the sections of the pipeline's configuration file for the sources and the view."""
    scenario = _build_scenario([erp, tms, crm, warehouse], mix, has_extra_views)
    print(source_server.format_config(scenario.addresses, scenario.views))


@app.command("load")
def load_sources(
    directory: Path,
    erp: SourceAddress,
    tms: SourceAddress,
    crm: SourceAddress,
    warehouse: SourceAddress,
    orders: int = FreightSize.orders,
    shipments: int = FreightSize.shipments,
    seed: int = 1,
    has_extra_views: HasExtraViews = False,
    mix: Mix = "basic",
) -> None:
    """Load the initial rows. Start the pipeline afterwards."""
    scenario = _build_scenario([erp, tms, crm, warehouse], mix, has_extra_views)
    scenario = replace(scenario, size=FreightSize(orders, shipments), seed=seed)
    directory.mkdir(parents=True, exist_ok=True)
    ExternalDeployment(scenario, directory).load_sources(ProgressPrinter(interval_seconds=10).print_message)
    (directory / _SCENARIO_FILE_NAME).write_bytes(msgspec.json.encode(scenario))


@app.command("record")
def record_history(
    directory: Path,
    gateway: Annotated[list[str], typer.Option(metavar="URL", help="Once for each gateway.")],
    order_rate: float = 40_000,
    shipment_rate: float = 10_000,
    sample_interval: Annotated[float, typer.Option(help="Seconds between a gateway's checksums.")] = 60,
    writer_multiplier: Annotated[float, typer.Option(help="Raise it if the load is behind schedule.")] = 3,
    analysts: Annotated[int, typer.Option(help="Each sends a query every 15 s on average.")] = 300,
    export: Annotated[
        str | None, typer.Option(metavar="URL?OPTIONS", help="Also read the view's Delta Lake table.")
    ] = None,
) -> None:
    """Apply load and read from the gateways until SIGTERM. Leave some time before the first fault."""
    rates = LoadRates(
        order_rate,
        shipment_rate,
        tiers=20,
        rates=0.5,
        fanout_interval_seconds=60,
        writer_multiplier=writer_multiplier,
    )
    scenario = replace(
        _read_scenario(directory),
        load=rates,
        analyst_count=analysts,
        sample_interval_seconds=sample_interval,
        gateway_urls=gateway,
        export_url=export,
    )
    # The URLs may have passwords.
    saved_scenario = replace(scenario, gateway_urls=[], export_url=None)
    (directory / _SCENARIO_FILE_NAME).write_bytes(msgspec.json.encode(saved_scenario))
    scenario = replace(scenario, backfill_timeout_seconds=math.inf)
    run = Run(scenario, ExternalDeployment(scenario, directory), ProgressPrinter(2).print_message)
    signal.signal(signal.SIGTERM, lambda *arguments: run.stop_event.set())
    (directory / _HISTORY_FILE_NAME).write_bytes(msgspec.json.encode(run.record_history()))


@app.command("check")
def check_recording(
    directory: Path,
    faults: Annotated[Path, typer.Argument(help="A JSON list with name, started_at and ended_at of each.")],
    answers: Annotated[int, typer.Option(min=0, help="How many to check of each kind of query.")] = 5,
) -> None:
    """Check the recording against each promise. The exit code is 1 if one is violated."""
    scenario = replace(_read_scenario(directory), checked_answer_count=answers)
    history = msgspec.json.decode((directory / _HISTORY_FILE_NAME).read_bytes(), type=History)
    history.faults = msgspec.json.decode(faults.read_bytes(), type=list[Fault])
    with ExternalDeployment(scenario, directory).open_oracle() as oracle:
        print(format_report(build_report(scenario, history, oracle.commits)), flush=True)
        result = check_history(scenario, history, oracle)
    print(result.format_text())
    raise typer.Exit(int(bool(result.violations)))


if __name__ == "__main__":
    app()
