"""Compares the cost model with each fixed access mode, by the bytes that the sources' proxies count.

python benchmarks/access_paths.py --help
"""

from typing import Annotated, NamedTuple

import typer

from crossfeed.model.errors import CrossfeedError
from crossfeed.testbed.deployments.supervised import BenchmarkReport, BenchmarkScenario, run_benchmark
from crossfeed.testbed.environment import FREIGHT_VIEW_SQL
from crossfeed.testbed.freight.tables import FreightSize
from crossfeed.testbed.interrupts import create_command_directory
from crossfeed.testbed.load.generator import LoadRates

SIZE = FreightSize(1_000_000, 300_000)
MODES = ["auto", "mirror", "lookup", "prefilter", "per-row"]


class Scenario(NamedTuple):
    """`budget` and `shard_count` are those of the shipments."""

    condition: str
    burst_factor: float = 1
    budget: int | None = None
    shard_count: int = 1


SCENARIOS = {
    "full": Scenario("true"),
    "full-sharded": Scenario("true", shard_count=8),
    "selective": Scenario("o.item_count < 4"),
    "budget": Scenario("o.item_count < 60", budget=12_000_000),
    "hot-keys": Scenario(f"o.status = 'new' AND o.order_id >= {SIZE.orders}"),
    "burst": Scenario("o.item_count < 4", burst_factor=8),
    # Every new order is in the view from about the start of the burst.
    "shift": Scenario(f"o.item_count < 4 OR o.order_id >= {SIZE.orders + 8_000}", burst_factor=8),
    # The burst takes a full mirror past its budget.
    "outgrown": Scenario("o.item_count < 166", burst_factor=8, budget=23_200_000),
}


def measure_scenario(name: str, mode: str, duration: float, seed: int, timeout: float) -> BenchmarkReport:
    condition, burst_factor, budget, shard_count = SCENARIOS[name]
    shared = {"access": "lookup" if mode == "per-row" else mode, "egress_cost_per_gb": 0.09}
    limits = {"max_mirror_bytes": budget, "max_keys_per_query": 1 if mode == "per-row" else None}
    scenario = BenchmarkScenario(
        size=SIZE,
        load=LoadRates(2_000, 500, 2, 0.2, None, burst_factor=burst_factor),
        duration_seconds=duration,
        worker_count=2,
        sample_count=8,
        seed=seed,
        backfill_timeout_seconds=timeout,
        catch_up_timeout_seconds=timeout,
        shard_counts={"tms": shard_count},
        view_sql=f"{FREIGHT_VIEW_SQL} WHERE {condition}",
        config_settings={"erp": shared, "tms": shared | limits},
        mongo_history_seconds=1200,
        has_order_id_index=True,
    )
    with create_command_directory() as directory:
        return run_benchmark(scenario, directory, lambda message: None)


def format_row(report: BenchmarkReport) -> list[str]:
    phases = (report.backfill, report.steady_state)
    traffic = [sum(p.egress_bytes[name] + p.request_bytes[name] for p in phases) for name in ("erp", "tms")]
    access = {item.table: item for item in report.status.views[0].access}
    requests = report.request_counts["tms"]
    max_lag = max(lag.commits.max_seconds for lag in report.lag.values())
    return [
        f"{access['erp.orders'].path}, {access['tms.shipments'].path}",
        *(f"{size / 1e6:.2f}" for size in (*traffic, sum(traffic), access["tms.shipments"].byte_count)),
        f"{sum(shard.request_count for shard in requests):,}",
        f"{sum(sum(shard.refusal_counts.values()) for shard in requests)}",
        f"{report.backfill.seconds:.0f}",
        "timeout" if report.verdict.unseen_commit_count else f"{max_lag:.1f}",
        "WRONG" if report.verdict.mismatches or report.verdict.position_regressions else "exact",
    ]


def compare_modes(
    scenarios: Annotated[list[str] | None, typer.Argument(help=f"Any of: {', '.join(SCENARIOS)}.")] = None,
    modes: Annotated[list[str], typer.Option("--mode")] = MODES,
    duration: float = 45,
    seed: int = 5,
    timeout: Annotated[
        float, typer.Option(help="Seconds for the backfill, and again for catching up.")
    ] = 120,
) -> None:
    """Print a table row for each scenario and mode."""
    print(
        "| Scenario | Mode | Paths | erp MB | tms MB | Total MB | tms mirror MB | tms queries | Refused "
        "| Backfill s | Maximum lag s | Oracle |"
    )
    for name in scenarios or SCENARIOS:
        for mode in modes:
            try:
                cells = format_row(measure_scenario(name, mode, duration, seed, timeout))
            except CrossfeedError as error:  # Per-row lookups can exceed the backfill's timeout.
                cells = [error.message.splitlines()[0]]
            print(f"| {' | '.join([name, mode, *cells])} |", flush=True)


if __name__ == "__main__":
    typer.run(compare_modes)
