"""The commands of fault tests. They import the test bed lazily, so that the CLI starts quickly."""

from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer

from crossfeed.cli.testbed import (
    AnalystCount,
    Mix,
    OrderCount,
    OrderRate,
    OrderStoreOption,
    RateStoreOption,
    ShipmentCount,
    ShipmentRate,
)
from crossfeed.model.addresses import parse_address
from crossfeed.model.errors import ConfigError


class Phase(StrEnum):
    BACKFILL = "backfill"
    STEADY = "steady"
    COMPACTION = "compaction"


class Access(StrEnum):
    AUTO = "auto"
    PREFILTER = "prefilter"
    LOOKUP = "lookup"


def run_fault_test(
    faults: Annotated[
        list[str] | None,
        typer.Argument(
            metavar="[KIND:TARGET[:SECONDS]]...",
            help="Such as pause:coordinator or cut:tms:600. A+B injects B in the middle of A. "
            "The default is every kind on every role.",
        ),
    ] = None,
    phase: Annotated[Phase, typer.Option(help="What the pipeline is doing when a fault begins.")] = (
        Phase.STEADY
    ),
    duration: Annotated[int, typer.Option(min=0, help="Seconds until a fault is repaired.")] = 30,
    orders: OrderCount = 2_000_000,
    shipments: ShipmentCount = 600_000,
    order_rate: OrderRate = 32_000,
    shipment_rate: ShipmentRate = 8_000,
    workers: Annotated[int, typer.Option(min=2, help="Worker processes.")] = 6,
    query_shards: Annotated[
        int, typer.Option(min=0, help="Shards of a view, with two query nodes each.")
    ] = 0,
    export: Annotated[bool, typer.Option(help="Also export the view to Delta Lake, and check that.")] = False,
    subscribers: Annotated[
        bool, typer.Option(help="Add subscribers that change gateways, one of them with a row filter.")
    ] = False,
    define_views: Annotated[
        bool, typer.Option(help="Add a client that creates, edits and drops views in SQL.")
    ] = False,
    one_minio_node: Annotated[
        bool, typer.Option(help="Also in runs with partitions. Four nodes take about a core more.")
    ] = False,
    sources: Annotated[
        str | None,
        typer.Option(metavar="HOST:PORT", help="Use the sources and load of `fault-test-sources` there."),
    ] = None,
    access: Annotated[
        Access, typer.Option(help="Unless auto, test two filtered views on this path of erp and tms.")
    ] = Access.AUTO,
    extra_views: Annotated[bool, typer.Option(help="Add three views of two sources each.")] = False,
    group: Annotated[
        bool, typer.Option(help="Add two layers of rollups, and run all views in one group.")
    ] = False,
    analysts: AnalystCount = 0,
    mix: Mix = "fair",
    order_store: OrderStoreOption = "postgres",
    rate_store: RateStoreOption = "delta",
    seed: Annotated[int, typer.Option(min=0, help="Seed of the data, the load and the faults.")] = 1,
    sample_interval: Annotated[
        float, typer.Option(min=1, help="Seconds between a gateway's samples for the oracle.")
    ] = 30,
    log_directory: Annotated[
        Path | None, typer.Option(file_okay=False, help="Where to keep the history and every host's log.")
    ] = None,
) -> None:
    """Inject faults into a cluster on this machine under load, and check what SQL clients saw.

    Partitions and faults of one MinIO node need root and nftables. The exit code is 1 after a violation.
    """
    from crossfeed.testbed.deployments import local_cluster
    from crossfeed.testbed.faults.matrix import FaultSpec, build_matrix
    from crossfeed.testbed.freight.tables import FreightSize
    from crossfeed.testbed.interrupts import create_command_directory
    from crossfeed.testbed.load.generator import LoadRates
    from crossfeed.testbed.progress import ProgressPrinter
    from crossfeed.testbed.runner.report import format_report
    from crossfeed.testbed.runner.scenario import EXTRA_VIEWS

    is_backfill = phase is Phase.BACKFILL
    if analysts and (is_backfill or (access is not Access.AUTO and mix != "basic")):
        raise ConfigError(
            "--analysts cannot be used with --phase backfill, and needs --mix basic with --access."
        )
    matrix = build_matrix(duration, seed, ["query"] * bool(query_shards) + ["exporter"] * export)
    groups = [[FaultSpec.parse(part, duration) for part in text.split("+")] for text in faults or ()]
    groups = groups or [[spec] for spec in matrix]
    has_violations = False
    with create_command_directory() as directory:
        for index, run_groups in enumerate([[group] for group in groups] if is_backfill else [groups]):
            scenario = local_cluster.FaultScenario(
                faults=run_groups,
                order_store=order_store,
                rate_store=rate_store,
                size=FreightSize(orders, shipments),
                load=LoadRates(order_rate, shipment_rate, tiers=20, rates=0.5, fanout_interval_seconds=60),
                extra_views=EXTRA_VIEWS if extra_views else {},
                group_name="freight" if group else None,
                analyst_count=analysts,
                mix=mix if analysts else "basic",
                checks="clients" if analysts else "history",
                baseline_seconds=60 if analysts else 0,
                phase=phase.value,
                worker_count=workers,
                query_shard_count=query_shards,
                has_export=export,
                has_subscribers=subscribers,
                defines_views=define_views,
                has_one_minio_node=one_minio_node,
                source_host=parse_address(sources) if sources else None,
                access=access.value,
                seed=seed + index,
                sample_interval_seconds=sample_interval,
                settle_seconds=5,
                log_directory=log_directory and log_directory / f"run-{index}",
            )
            report, check = local_cluster.run_fault_test(
                scenario, directory, ProgressPrinter(1).print_message
            )
            print(format_report(report), check.format_text(), sep="\n", flush=True)
            has_violations |= bool(check.violations)
    if has_violations:
        raise typer.Exit(1)


def serve_fault_test_sources(
    listen: Annotated[str, typer.Option(metavar="HOST:PORT", help="The first of five ports.")],
) -> None:
    """Run the sources and the load for `fault-test --sources` on another machine, until interrupted.

    The stores have no passwords, so use a private network.
    """
    from crossfeed.testbed.deployments.source_host import serve_datasets
    from crossfeed.testbed.interrupts import create_command_directory
    from crossfeed.testbed.progress import ProgressPrinter

    with create_command_directory() as directory:
        serve_datasets(parse_address(listen), directory, ProgressPrinter(1).print_message)
