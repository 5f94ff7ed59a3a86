"""The commands `demo` and `benchmark`. They import the test bed lazily, so that the CLI starts quickly."""

import contextlib
import re
import tomllib
from typing import Annotated, Any, Literal

import typer

_CPU_RANGE_PATTERN = re.compile(r"\s*(\d{1,4})\s*(?:-\s*(\d{1,4})\s*)?")

OrderCount = Annotated[int, typer.Option(min=1, help="Initial orders, in PostgreSQL.")]
ShipmentCount = Annotated[int, typer.Option(min=1, help="Initial shipments, in MongoDB.")]
OrderRate = Annotated[float, typer.Option(min=0, help="Changes per second to orders.")]
ShipmentRate = Annotated[float, typer.Option(min=0, help="Changes per second to shipments.")]
OrderStoreOption = Annotated[Literal["postgres", "mysql"], typer.Option(help="The store of the orders.")]
RateStoreOption = Annotated[Literal["delta", "iceberg"], typer.Option(help="The store of the rates.")]
ShardCount = Annotated[int, typer.Option(min=1, help="Number of shards.")]
AnalystCount = Annotated[int, typer.Option(min=0, help="SQL clients, each with a query per 15 s on average.")]
Mix = Annotated[
    Literal["basic", "fair", "rich", "reports", "dashboards"],
    typer.Option(help="The analysts' queries. With analysts, it also sets the view."),
]


def run_demo(
    orders: OrderCount = 200_000,
    shipments: ShipmentCount = 60_000,
    order_rate: OrderRate = 800,
    shipment_rate: ShipmentRate = 200,
    duration: Annotated[
        float | None, typer.Option(min=1, help="Stop after this many seconds, and check the last version.")
    ] = None,
) -> None:
    """Start four stores, load and a pipeline on this machine, and show the joined view's live lag."""
    from crossfeed.testbed.demo import show_demo
    from crossfeed.testbed.freight.tables import FreightSize
    from crossfeed.testbed.interrupts import create_command_directory
    from crossfeed.testbed.load.generator import LoadRates

    size = FreightSize(orders, shipments)
    rates = LoadRates(order_rate, shipment_rate, tiers=2, rates=0.2, fanout_interval_seconds=30)
    with contextlib.suppress(KeyboardInterrupt), create_command_directory() as directory:
        show_demo(size, rates, duration, directory)


def run_sandbox(
    command: Annotated[list[str] | None, typer.Argument(help="A command to run in place of a shell.")] = None,
) -> None:
    """Open a shell with an empty PostgreSQL, MongoDB and Valkey, which are deleted when it exits."""
    from crossfeed.testbed.interrupts import create_command_directory
    from crossfeed.testbed.sandbox import run_in_sandbox

    with create_command_directory() as directory:
        raise typer.Exit(run_in_sandbox(command or [], directory))


def run_benchmark(
    orders: OrderCount = 10_000_000,
    shipments: ShipmentCount = 3_000_000,
    order_rate: OrderRate = 40_000,
    shipment_rate: ShipmentRate = 10_000,
    tier_change_rate: Annotated[
        float, typer.Option(min=0, help="Changes per second to customer tiers.")
    ] = 20,
    rate_change_rate: Annotated[
        float, typer.Option(min=0, help="Changes per second to carrier rates.")
    ] = 0.5,
    fanout_interval: Annotated[
        float, typer.Option(min=0, help="Seconds between tier changes of the largest customer. 0 means none.")
    ] = 60,
    fanout_share: Annotated[
        float, typer.Option(min=0, max=1, help="The largest customer's share of the orders.")
    ] = 0.3,
    rate_card_interval: Annotated[
        float, typer.Option(min=0, help="Seconds between changes of all rates. 0 means none.")
    ] = 0,
    burst: Annotated[
        float, typer.Option(min=1, help="Multiplies the rates in the middle third of the load.")
    ] = 1,
    duration: Annotated[float, typer.Option(min=1, help="Seconds of load.")] = 300,
    sql: Annotated[str | None, typer.Option(help="The view's SQL, in place of the four-table join.")] = None,
    views: Annotated[int, typer.Option(min=1, help="Copies of the view. The first is measured.")] = 1,
    assignments: Annotated[
        list[str] | None,
        typer.Option(
            "--set",
            metavar="SECTION.KEY=VALUE",
            help="A setting of a source or section, such as tms.access=lookup.",
        ),
    ] = None,
    mongodb_history: Annotated[
        int | None, typer.Option(min=0, help="Seconds of history that MongoDB keeps.")
    ] = None,
    mongodb_directory: Annotated[
        str | None, typer.Option(help="A directory on another disk, or in memory, for MongoDB's files.")
    ] = None,
    index_shipments: Annotated[
        bool, typer.Option(help="Index shipments.order_id, which lookups need.")
    ] = False,
    load_during_backfill: Annotated[bool, typer.Option(help="Also apply load during the backfill.")] = False,
    resync_valkey: Annotated[
        bool, typer.Option(help="Force a full resynchronization of Valkey halfway through the load.")
    ] = False,
    workers: Annotated[int, typer.Option(min=1, help="Worker processes.")] = 4,
    order_store: OrderStoreOption = "postgres",
    rate_store: RateStoreOption = "delta",
    postgres_shards: ShardCount = 1,
    mongodb_shards: ShardCount = 1,
    valkey_shards: ShardCount = 1,
    delta_shards: ShardCount = 1,
    samples: Annotated[int, typer.Option(min=0, help="Versions to sample under load for the oracle.")] = 24,
    analysts: AnalystCount = 0,
    mix: Mix = "fair",
    seed: Annotated[int, typer.Option(min=0, help="Seed of the data and the load.")] = 1,
    pipeline_cpus: Annotated[
        str | None,
        typer.Option(help="CPUs reserved for capture, workers, compactor and coordinator, such as 0-7,12."),
    ] = None,
    mongodb_cpus: Annotated[str | None, typer.Option(help="CPUs reserved for MongoDB.")] = None,
    backfill_timeout: Annotated[float, typer.Option(min=1, help="Seconds to wait for the backfill.")] = 3600,
    catch_up_timeout: Annotated[
        float, typer.Option(min=1, help="Seconds to wait after the load until its last commit is served.")
    ] = 300,
    print_json: Annotated[bool, typer.Option("--json", help="Print the results as JSON.")] = False,
) -> None:
    """Measure lag, egress and CPU use under load, and check sampled versions against a from-scratch join.

    The exit code is 1 if a version is wrong, a position goes back, or a commit is never served.
    """
    import msgspec

    from crossfeed.testbed.deployments import supervised
    from crossfeed.testbed.freight.tables import FreightSize
    from crossfeed.testbed.interrupts import create_command_directory
    from crossfeed.testbed.load.generator import LoadRates
    from crossfeed.testbed.progress import ProgressPrinter

    scenario = supervised.BenchmarkScenario(
        size=FreightSize(orders, shipments, large_customer_share=fanout_share),
        load=LoadRates(
            order_rate,
            shipment_rate,
            tier_change_rate,
            rate_change_rate,
            fanout_interval,
            rate_card_interval_seconds=rate_card_interval,
            burst_factor=burst,
        ),
        duration_seconds=duration,
        worker_count=workers,
        shard_counts={
            "erp": postgres_shards,
            "tms": mongodb_shards,
            "crm": valkey_shards,
            "warehouse": delta_shards,
        },
        sample_count=samples,
        order_store=order_store,
        rate_store=rate_store,
        analyst_count=analysts,
        seed=seed,
        pipeline_cpus=None if pipeline_cpus is None else parse_cpu_list(pipeline_cpus),
        load_during_backfill=load_during_backfill,
        backfill_timeout_seconds=backfill_timeout,
        catch_up_timeout_seconds=catch_up_timeout,
        view_sql=sql or "",
        mix=mix if analysts else "basic",
        view_count=views,
        config_settings=parse_assignments(assignments or []),
        mongo_history_seconds=mongodb_history,
        has_order_id_index=index_shipments,
        mongo_cpus=None if mongodb_cpus is None else parse_cpu_list(mongodb_cpus),
        mongo_directory=mongodb_directory,
        resyncs_valkey=resync_valkey,
    )
    with create_command_directory() as directory:
        report = supervised.run_benchmark(scenario, directory, ProgressPrinter(10).print_message)
    print(msgspec.json.encode(report).decode() if print_json else report.format_text())
    if report.check.violations:
        raise typer.Exit(1)


def parse_assignments(assignments: list[str]) -> dict[str, dict[str, Any]]:
    """Return the values by section and key. A value that is not TOML is a string."""
    sections: dict[str, dict[str, Any]] = {}
    for text in assignments:
        if not (match := re.fullmatch(r"(\w+)\.(\w+)=(.*)", text)):
            raise typer.BadParameter(f"{text!r} is not SECTION.KEY=VALUE.", param_hint="--set")
        section, key, value = match.groups()
        with contextlib.suppress(tomllib.TOMLDecodeError):
            value = tomllib.loads(f"value = {value}")["value"]
        sections.setdefault(section, {})[key] = value
    return sections


def parse_cpu_list(text: str) -> frozenset[int]:
    """Parse the list format of taskset, such as `0-7,12`."""
    cpus: set[int] = set()
    for part in text.split(","):
        match = _CPU_RANGE_PATTERN.fullmatch(part)
        cpu_range = range(int(match[1]), int(match[2] or match[1]) + 1) if match else None
        if not cpu_range:
            raise typer.BadParameter(f"{text!r} is not a list such as 0-7,12.", param_hint="--pipeline-cpus")
        cpus.update(cpu_range)
    return frozenset(cpus)
