"""The benchmark's settings and results, and their text form."""

from typing import Any

import msgspec
from rich import box
from rich.console import Console
from rich.table import Table

from crossfeed.monitoring.report import PipelineStatus
from crossfeed.testbed.benchmark.lag import Latencies, SourceLag
from crossfeed.testbed.benchmark.resources import SizeSample
from crossfeed.testbed.freight.environment import FREIGHT_VIEW_SQL
from crossfeed.testbed.freight.tables import TABLES, FreightSize
from crossfeed.testbed.limits import RequestCounts
from crossfeed.testbed.load.generator import LoadRates, TableLoad
from crossfeed.testbed.mixes import MixName


class BenchmarkSettings(msgspec.Struct, frozen=True):
    """See `crossfeed benchmark --help`."""

    size: FreightSize
    rates: LoadRates
    duration_seconds: float
    worker_count: int
    sample_count: int
    analyst_count: int
    seed: int
    shard_counts: dict[str, int] = {}
    pipeline_cpus: frozenset[int] | None = None
    load_during_backfill: bool = False
    backfill_timeout_seconds: float = 3600
    catch_up_timeout_seconds: float = 300
    view_sql: str = FREIGHT_VIEW_SQL
    view_count: int = 1
    mix: MixName = "fair"
    config_settings: dict[str, dict[str, Any]] = {}
    mongo_history_seconds: int | None = None
    has_order_id_index: bool = False
    mongo_cpus: frozenset[int] | None = None
    mongo_directory: str | None = None
    resyncs_valkey: bool = False


class Usage(msgspec.Struct, frozen=True):
    """What one phase used: CPU-seconds by role, and bytes sent by and to each networked source."""

    seconds: float
    cpu_seconds: dict[str, float]
    egress_bytes: dict[str, int]
    request_bytes: dict[str, int]


class Verdict(msgspec.Struct, frozen=True):
    """The checks of a run. The oracle checks the versions sampled under load, and the final version."""

    sampled_version_count: int
    mismatches: list[str]
    position_regressions: list[str]
    unseen_commit_count: int

    @property
    def is_passed(self) -> bool:
        return not (self.mismatches or self.position_regressions or self.unseen_commit_count)


class BenchmarkReport(msgspec.Struct, frozen=True):
    """The results of a run.

    Attributes:
        backfill: From the start of `crossfeed run` until the view is first served.
        steady_state: From the start of the load until its last commit is served.
        changes_per_cpu_second: By role, and under `pipeline` for `MAINTENANCE_ROLES` together.
        peak_memory_bytes: The largest sampled sum of a role's resident set sizes, mapped files included.
        request_counts: What the proxy of each shard has counted and refused, by source.
        status: The pipeline's own account at the end of the load.
    """

    settings: BenchmarkSettings
    core_count: int
    view_row_count: int
    version_count: int
    load: dict[str, TableLoad]
    lag: dict[str, SourceLag]
    backfill: Usage
    backfill_rows_per_second: float
    steady_state: Usage
    egress_bytes_per_change: dict[str, float]
    changes_per_cpu_second: dict[str, float]
    peak_memory_bytes: dict[str, int]
    storage_bytes: int
    size_samples: list[SizeSample]
    request_counts: dict[str, list[RequestCounts]]
    status: PipelineStatus
    analyst_queries: Latencies
    client_error_count: int
    first_client_error: str | None
    verdict: Verdict


def print_report(report: BenchmarkReport) -> None:
    console = Console(width=110, markup=False, highlight=False, emoji=False)
    for table in (_build_load_table(report), _build_egress_table(report), _build_role_table(report)):
        console.print(table)
    lines = [*report.verdict.mismatches, *report.verdict.position_regressions, *_format_details(report), ""]
    console.print("\n".join([*lines, *_format_headline(report)]), soft_wrap=True)


def _create_table(*headers: str) -> Table:
    table = Table(headers[0], box=box.SIMPLE_HEAD)
    for header in headers[1:]:
        table.add_column(header, justify="right")
    return table


def _build_load_table(report: BenchmarkReport) -> Table:
    table = _create_table(
        "table", "target changes/s", "achieved", "changes", "commits", "most behind schedule (s)"
    )
    for name, load in report.load.items():
        table.add_row(
            name,
            f"{load.target_changes_per_second:,.1f}",
            f"{load.achieved_changes_per_second:,.1f}",
            f"{load.change_count:,}",
            f"{load.transaction_count:,}",
            f"{load.max_delay_seconds:.2f}",
        )
    return table


def _build_egress_table(report: BenchmarkReport) -> Table:
    table = _create_table(
        "egress", "backfill (MB)", "steady state (MB)", "bytes per change", "refused requests"
    )
    for source, steady_bytes in report.steady_state.egress_bytes.items():
        table.add_row(
            source,
            f"{report.backfill.egress_bytes[source] / 1e6:,.2f}",
            f"{steady_bytes / 1e6:,.2f}",
            f"{report.egress_bytes_per_change[source]:,.1f}",
            f"{sum(sum(shard.refusal_counts.values()) for shard in report.request_counts[source]):,}",
        )
    return table


def _build_role_table(report: BenchmarkReport) -> Table:
    table = _create_table(
        "role", "backfill CPU-s", "steady state CPU-s", "changes per CPU-s", "peak memory (MB)"
    )
    for role, cpu_seconds in sorted(report.steady_state.cpu_seconds.items()):
        table.add_row(
            role,
            f"{report.backfill.cpu_seconds.get(role, 0):,.1f}",
            f"{cpu_seconds:,.1f}",
            f"{report.changes_per_cpu_second[role]:,.0f}",
            f"{report.peak_memory_bytes[role] / 1e6:,.0f}",
        )
    return table


def _format_latencies(latencies: Latencies) -> str:
    if not latencies.count:
        return "none"
    p50, p99, maximum = latencies.p50_seconds, latencies.p99_seconds, latencies.max_seconds
    return f"p50 {p50:.2f} s, p99 {p99:.2f} s, max {maximum:.2f} s"


def _format_details(report: BenchmarkReport) -> list[str]:
    lines = [
        f"View: {report.view_row_count:,} rows, {report.version_count:,} versions seen, "
        f"{report.storage_bytes / 1e6:,.1f} MB of storage",
        f"Analysts: {report.settings.analyst_count}, with {report.analyst_queries.count:,} queries: "
        + _format_latencies(report.analyst_queries),
    ]
    lines += [
        f"Access to {item.table}: {item.path} ({item.reason})" for item in report.status.views[0].access
    ]
    peak_rate = max(shard.peak_requests_per_second for shard in report.request_counts["tms"])
    lines.append(f"MongoDB: at most {peak_rate:,} queries/s")
    for source, lag in report.lag.items():
        maxima = ", ".join(f"{name} {seconds:.2f} s" for name, seconds in lag.max_seconds_by_fanout.items())
        lines.append(f"Maximum lag of {source}, by the source that fans out: {maxima}")
    if report.client_error_count:
        lines.append(f"SQL errors: {report.client_error_count:,}. The first: {report.first_client_error}")
    return lines


def _format_headline(report: BenchmarkReport) -> list[str]:
    settings, verdict = report.settings, report.verdict
    pinning = f", pipeline on {len(settings.pipeline_cpus)}" if settings.pipeline_cpus else ""
    rates = " + ".join(
        f"{report.load[name].achieved_changes_per_second:,.0f}" for name in ("orders", "shipments")
    )
    shards = ", ".join(f"{table.source} {settings.shard_counts[table.source]}" for table in TABLES.values())
    fanouts = ", ".join(f"{seconds:.2f} s" for lag in report.lag.values() for seconds in lag.fanout_seconds)
    egress = [sum(usage.egress_bytes.values()) / 1e6 for usage in (report.backfill, report.steady_state)]
    return [
        f"Data: {settings.size.orders:,} orders, {settings.size.shipments:,} shipments; shards: {shards}",
        f"Load: {rates} changes/s for {settings.duration_seconds:g} s",
        f"Cores: {report.core_count}{pinning}; {settings.worker_count} workers",
        f"Backfill: {report.backfill.seconds:.1f} s, {report.backfill_rows_per_second:,.0f} source rows/s",
        *(f"Lag of {source}: {_format_latencies(lag.commits)}" for source, lag in report.lag.items()),
        f"Fan-outs: {fanouts or 'none'}",
        f"Maximum lag: {max(lag.commits.max_seconds for lag in report.lag.values()):.2f} s",
        f"Egress: {egress[0]:,.1f} MB in backfill, {egress[1]:,.1f} MB in steady state",
        f"Without the gateway: {report.changes_per_cpu_second['pipeline']:,.0f} changes per CPU-second",
        f"Positions that went back: {len(verdict.position_regressions)}; "
        f"commits never seen: {verdict.unseen_commit_count:,}",
        f"Oracle: {len(verdict.mismatches)} mismatches in {verdict.sampled_version_count} versions sampled "
        "under load and the final version",
        f"Result: {'PASSED' if verdict.is_passed else 'FAILED'}",
    ]
