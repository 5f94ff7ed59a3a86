"""The commands of `python -m crossfeed.testbed.remote`, in the order of their use."""

import contextlib
import signal
import threading
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from crossfeed.model.addresses import Address, parse_address
from crossfeed.testbed.faults.history import Fault
from crossfeed.testbed.freight.tables import FreightSize
from crossfeed.testbed.load.generator import LoadRates
from crossfeed.testbed.progress import ProgressPrinter
from crossfeed.testbed.remote import clients, report, sources

SourceAddress = Annotated[str, typer.Option(metavar="HOST:PORT", help="The --listen of `serve`.")]
HasExtraViews = Annotated[
    bool,
    typer.Option("--extra-views", help="Add three views of two sources each. Give it to config and load."),
]

app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)


def _select_views(has_extra_views: bool) -> dict[str, str]:
    return clients.VIEWS | (clients.EXTRA_VIEWS if has_extra_views else {})


def _parse_addresses(*texts: str) -> dict[str, Address]:
    return {name.value: parse_address(text) for name, text in zip(sources.SourceName, texts, strict=True)}


@app.command("serve")
def serve_source(
    source: sources.SourceName,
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
        sources.serve_source(
            source, parse_address(listen), directory, size, log_delay, progress.print_message
        )


@app.command("config")
def print_config(
    erp: SourceAddress,
    tms: SourceAddress,
    crm: SourceAddress,
    warehouse: SourceAddress,
    has_extra_views: HasExtraViews = False,
) -> None:
    """Print the sections of the pipeline's configuration file for the sources and the view."""
    print(sources.format_config(_parse_addresses(erp, tms, crm, warehouse), _select_views(has_extra_views)))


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
) -> None:
    """Load the initial rows. Start the pipeline afterwards."""
    addresses = _parse_addresses(erp, tms, crm, warehouse)
    progress = ProgressPrinter(interval_seconds=10)
    clients.load_sources(
        directory,
        addresses,
        FreightSize(orders, shipments),
        seed,
        _select_views(has_extra_views),
        progress.print_message,
    )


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
    stop_event = threading.Event()
    signal.signal(signal.SIGTERM, lambda *arguments: stop_event.set())
    rates = LoadRates(
        order_rate,
        shipment_rate,
        tiers=20,
        rates=0.5,
        fanout_interval_seconds=60,
        writer_multiplier=writer_multiplier,
    )
    progress = ProgressPrinter(interval_seconds=2)
    settings = clients.ClientSettings(gateway, sample_interval, analysts, export)
    clients.record_history(directory, settings, rates, stop_event, progress.print_message)


@app.command("check")
def check_recording(
    directory: Path,
    faults: Annotated[Path, typer.Argument(help="A JSON list with name, started_at and ended_at of each.")],
    answers: Annotated[int, typer.Option(min=0, help="How many to check of each kind of query.")] = 5,
) -> None:
    """Check the recording against each promise. The exit code is 1 if one is violated."""
    fault_list = msgspec.json.decode(faults.read_bytes(), type=list[Fault])
    result, figures = report.check_recording(directory, fault_list, answers)
    print(result.format_text(), figures, sep="\n\n")
    raise typer.Exit(int(bool(result.violations)))


if __name__ == "__main__":
    app()
