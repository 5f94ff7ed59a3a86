"""Runs `crossfeed benchmark` once for each fan-out design, on sources that are loaded only once.

python benchmarks/fan_outs.py plain staged overlay staged:10000
"""

import os
from contextlib import suppress
from pathlib import Path

import msgspec
import typer

from crossfeed.testbed.benchmark.report import BenchmarkReport, BenchmarkSettings
from crossfeed.testbed.benchmark.runner import BenchmarkRun
from crossfeed.testbed.freight.environment import FREIGHT_VIEW_NAME, FREIGHT_VIEW_SQL, FreightEnvironment
from crossfeed.testbed.freight.tables import FreightSize
from crossfeed.testbed.load.generator import LoadRates

_NO_OVERLAYS, _NO_STAGING = f"overlay_threshold_rows = {10**12}\n", "fan_out_slice_rows = 0\n"
_DESIGNS = {
    "plain": _NO_OVERLAYS + _NO_STAGING,
    "overlay": _NO_STAGING,
    "staged": _NO_OVERLAYS,
    "default": "",
}


def _read_object_sizes(directory: Path) -> dict[str, int]:
    sizes = {}
    for path in directory.glob("*/views/builds/*/[0-9]*[0-9]"):
        with suppress(FileNotFoundError):
            sizes[path.name] = path.stat().st_size
    return sizes


def _measure_design(
    settings: BenchmarkSettings, environment: FreightEnvironment
) -> tuple[BenchmarkReport, int]:
    """Also return the bytes that workers wrote under load. An object outlives the polling interval."""
    old_sizes: dict[str, int] = {}
    new_sizes: dict[str, int] = {}

    def record_objects(progress: str) -> None:
        if progress.startswith("Applying load"):
            (new_sizes if old_sizes else old_sizes).update(_read_object_sizes(environment.storage_directory))

    report = BenchmarkRun(settings, environment, record_objects).measure_phases(len(os.sched_getaffinity(0)))
    return report, sum(new_sizes[name] for name in new_sizes.keys() - old_sizes if "merged" not in name)


def compare_designs(
    designs: list[str],
    orders: int = 10_000_000,
    order_rate: int = 40_000,
    analysts: int = 8,
    interval: int = 30,
    duration: int = 52,
    sql: str = FREIGHT_VIEW_SQL,
) -> None:
    """Print a line of JSON for each design: plain, overlay, default, staged or staged:SLICE_ROWS."""
    size = FreightSize(orders, orders * 3 // 10)
    # The tier changes after 0.5 and 1.5 times `interval`, and the rate card half way between.
    rates = LoadRates(
        order_rate,
        order_rate / 4,
        20,
        0.5,
        fanout_interval_seconds=interval,
        rate_card_interval_seconds=2 * interval,
    )
    settings = BenchmarkSettings(
        size, rates, duration, worker_count=4, sample_count=3, analyst_count=analysts, seed=1
    )
    with FreightEnvironment(size, extra_views={FREIGHT_VIEW_NAME: sql}) as environment:
        for design in designs:
            name, _, slice_rows = design.partition(":")
            slice_setting = f"fan_out_slice_rows = {slice_rows}\n" if slice_rows else ""
            environment.write_config(f"[cluster]\n{_DESIGNS[name]}{slice_setting}")
            report, byte_count = _measure_design(settings, environment)
            result = {
                "design": design,
                "is_passed": report.verdict.is_passed,
                "changes_per_second": sum(load.achieved_changes_per_second for load in report.load.values()),
                "lag": report.lag,
                "cpu_seconds": report.steady_state.cpu_seconds,
                "written_megabytes": byte_count / 1e6,
                "analyst_queries": report.analyst_queries,
            }
            print(msgspec.json.encode(result).decode(), flush=True)


if __name__ == "__main__":
    typer.run(compare_designs)
