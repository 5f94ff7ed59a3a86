"""The figures of a run, and their text form."""

import functools
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence

import msgspec
import numpy as np

from crossfeed.testbed.environment import FREIGHT_VIEW_NAME
from crossfeed.testbed.freight.tables import TABLES
from crossfeed.testbed.limits import RequestCounts
from crossfeed.testbed.load.generator import TableLoad
from crossfeed.testbed.oracle import SourceShard
from crossfeed.testbed.progress import format_table
from crossfeed.testbed.record import Commits
from crossfeed.testbed.runner.history import History, Usage
from crossfeed.testbed.runner.lag import (
    Latencies,
    Observation,
    SourceLag,
    collect_observations,
    compute_lag_seconds,
    compute_lags,
    find_seen_times,
    summarize_latencies,
)
from crossfeed.testbed.runner.resources import MAINTENANCE_ROLES
from crossfeed.testbed.runner.scenario import Scenario

_MIN_CPU_SECONDS = 0.01  # The resolution of the kernel's CPU accounting.
_MAX_SHOWN_ERROR_COUNT = 5
_PERCENTILE_HEADERS = ("p95", "p99", "Maximum")

_Rows = Iterator[Sequence[object]]


class Report(msgspec.Struct, frozen=True):
    """The figures of a run. Lags are those of the view `freight`, and start after the backfill.

    Attributes:
        periods: By their first second, the lag of the commits and the latency of the queries. They omit
            the commits of a source while its log is late.
        phases: The same for each phase of the analysts, if there are several.
        changes_per_cpu_second: By role, and under `pipeline` for `MAINTENANCE_ROLES` together.
        client_errors: How often each error occurred.
    """

    settings: Scenario
    view_row_count: int
    version_count: int
    load: dict[str, TableLoad]
    lag: dict[str, SourceLag]
    periods: dict[int, tuple[Latencies, Latencies]]
    phases: dict[int, tuple[Latencies, Latencies]]
    backfill: Usage
    backfill_rows_per_second: float
    steady_state: Usage
    egress_bytes_per_change: dict[str, float]
    changes_per_cpu_second: dict[str, float]
    request_counts: dict[str, list[RequestCounts]]
    analyst_queries: Latencies
    queries_by_family: dict[str, Latencies]
    client_errors: dict[str, int]


def build_report(scenario: Scenario, history: History, all_commits: Mapping[str, Commits]) -> Report:
    reads = [read for read in history.reads if read.completed_at >= history.backfilled_at]
    commits = [items.select_since(history.backfilled_at) for items in all_commits.values()]
    observations = collect_observations(history.reads)[FREIGHT_VIEW_NAME]
    start_time, end_time = history.usage[0].seconds, history.usage[-1].seconds
    answers = [answer for answer in history.answers if not answer.read.error]
    summarize_periods = functools.partial(_summarize_periods, history, commits, observations)
    length = scenario.report_period_seconds
    phase_starts = sorted({0, *(int(phase.start_seconds) for phase in scenario.list_query_phases())})
    change_counts = {TABLES[name].source: load.change_count for name, load in history.loads.items()}
    cpu_seconds = {role: sum(x) for role, x in _group_by_role(history.steady_state.cpu_seconds).items()}
    cpu_seconds["pipeline"] = sum(cpu_seconds.get(role, 0) for role in MAINTENANCE_ROLES)
    samples = (read.contents for read in reversed(reads) if read.contents)
    return Report(
        settings=scenario,
        view_row_count=next((item.row_count for item in samples if item.view_name == FREIGHT_VIEW_NAME), 0),
        version_count=len(
            {r.version for read in reads for r in read.rows if r.view_name == FREIGHT_VIEW_NAME}
        ),
        load=history.loads,
        lag=compute_lags(commits, observations, end_time),
        periods=summarize_periods(range(0, int(end_time - start_time), length)) if length else {},
        phases=summarize_periods(phase_starts) if scenario.later_phases else {},
        backfill=history.backfill,
        backfill_rows_per_second=sum(map(scenario.size.get_row_count, TABLES)) / history.backfill.seconds,
        steady_state=history.steady_state,
        egress_bytes_per_change={
            source: byte_count / max(1, change_counts[source])
            for source, byte_count in history.steady_state.egress_bytes.items()
        },
        changes_per_cpu_second={
            role: sum(change_counts.values()) / max(_MIN_CPU_SECONDS, seconds)
            for role, seconds in cpu_seconds.items()
        },
        request_counts=history.usage[-1].request_counts,
        analyst_queries=summarize_latencies([answer.latency_seconds for answer in answers]),
        queries_by_family={
            family: summarize_latencies([a.latency_seconds for a in answers if a.family == family])
            for family in sorted({answer.family for answer in answers})
        },
        client_errors=dict(Counter([*history.client_errors, *(read.error for read in reads if read.error)])),
    )


def _summarize_periods(
    history: History,
    commits: Sequence[Commits],
    observations: Mapping[SourceShard, Sequence[Observation]],
    start_seconds: Sequence[int],
) -> dict[int, tuple[Latencies, Latencies]]:
    start_time, end_time = history.usage[0].seconds, history.usage[-1].seconds
    lags, times = [], []
    for items in commits:
        is_late = np.zeros(len(items.times), np.bool_)
        for fault in (fault for fault in history.faults if fault.delayed_source == items.source):
            is_late |= (items.times >= fault.started_at - 1) & (items.times <= fault.ended_at)
        lags.append(compute_lag_seconds(items, find_seen_times(items, observations), end_time)[~is_late])
        times.append(items.times[~is_late])
    answers = [answer for answer in history.answers if not answer.read.error]
    all_lags, latencies = np.concatenate(lags), np.array([answer.latency_seconds for answer in answers])
    bounds = start_time + np.array(start_seconds[1:])
    commit_indexes = bounds.searchsorted(np.concatenate(times), "right")
    answer_indexes = bounds.searchsorted([answer.due_at for answer in answers], "right")
    return {
        second: (summarize_latencies(period_lags), summarize_latencies(latencies[answer_indexes == index]))
        for index, second in enumerate(start_seconds)
        if len(period_lags := all_lags[commit_indexes == index])
    }


def format_report(report: Report) -> str:
    """Return the tables that have rows, the most frequent errors, and a summary. Times are in seconds."""
    listers = (_list_sources, _list_egress, _list_roles, _list_periods, _list_phases, _list_queries)
    tables = [list(list_rows(report)) for list_rows in listers]
    return "\n\n".join([*(format_table(rows) for rows in tables if rows[1:]), "\n".join(_summarize(report))])


def _group_by_role(values: Mapping[str, float]) -> dict[str, list[float]]:
    """The keys of `values` are roles, or the names of their members, such as `worker-2`."""
    groups = defaultdict(list)
    for name, value in sorted(values.items()):
        groups[name.partition("-")[0]].append(value)
    return groups


def _format_cells(latencies: Latencies) -> list[str]:
    count, *percentiles = msgspec.structs.astuple(latencies)
    return [f"{seconds:.2f}" if count else "" for seconds in percentiles]


def _list_sources(report: Report) -> _Rows:
    yield "Table", "Target changes/s", "Achieved", "Changes", "Commits", "Most behind schedule (s)"
    for name, load in report.load.items():
        yield (
            name,
            f"{load.target_changes_per_second:,.1f}",
            f"{load.achieved_changes_per_second:,.1f}",
            f"{load.change_count:,}",
            f"{load.transaction_count:,}",
            f"{load.max_delay_seconds:.2f}",
        )


def _list_egress(report: Report) -> _Rows:
    yield "Egress", "Backfill (MB)", "Under load (MB)", "Bytes per change", "Most queries/s", "Refused"
    for source, byte_count in report.steady_state.egress_bytes.items():
        shards = report.request_counts[source]
        yield (
            source,
            f"{report.backfill.egress_bytes.get(source, 0) / 1e6:,.2f}",
            f"{byte_count / 1e6:,.2f}",
            f"{report.egress_bytes_per_change[source]:,.1f}",
            max(shard.peak_requests_per_second for shard in shards) or "",
            sum(sum(shard.refusal_counts.values()) for shard in shards),
        )


def _list_roles(report: Report) -> _Rows:
    yield (
        "Role",
        "Backfill CPU-s",
        "CPU-s under load",
        "Cores",
        "Busiest",
        "Changes/CPU-s",
        "Peak memory (MB)",
    )
    usage = report.steady_state
    backfill_seconds = _group_by_role(report.backfill.cpu_seconds)
    memory_bytes = _group_by_role(usage.peak_memory_bytes)
    for role, cpu_seconds in _group_by_role(usage.cpu_seconds).items():
        yield (
            role,
            f"{sum(backfill_seconds[role]):,.1f}",
            f"{sum(cpu_seconds):,.1f}",
            f"{sum(cpu_seconds) / usage.seconds:.2f}",
            f"{max(cpu_seconds) / usage.seconds:.2f}" if cpu_seconds[1:] else "",
            f"{report.changes_per_cpu_second[role]:,.0f}",
            f"{max(memory_bytes[role]) / 1e6:,.0f}",
        )


def _list_periods(report: Report) -> _Rows:
    return _format_periods("From second", report.periods)


def _list_phases(report: Report) -> _Rows:
    return _format_periods("Phase from second", report.phases)


def _format_periods(title: str, periods: Mapping[int, tuple[Latencies, Latencies]]) -> _Rows:
    yield title, "Lag p50", *_PERCENTILE_HEADERS, "Query time p50", *_PERCENTILE_HEADERS, "Answers"
    for second, (lags, latencies) in periods.items():
        yield second, *_format_cells(lags), *_format_cells(latencies), latencies.count


def _list_queries(report: Report) -> _Rows:
    yield "Queries", "Count", "Time p50", *_PERCENTILE_HEADERS
    for family, latencies in (report.queries_by_family | {"all": report.analyst_queries}).items():
        if latencies.count:
            yield family, latencies.count, *_format_cells(latencies)


def _summarize(report: Report) -> Iterator[str]:
    errors, size = Counter(report.client_errors), report.settings.size
    yield f"Failed queries: {errors.total():,}"
    yield from (f"  {count} x {text[:200]!r}" for text, count in errors.most_common(_MAX_SHOWN_ERROR_COUNT))
    for source, lag in report.lag.items():
        maxima = ", ".join(f"{name} {seconds:.2f} s" for name, seconds in lag.max_seconds_by_fanout.items())
        yield f"Maximum lag of {source}, by the source that fans out: {maxima}"
    yield f"\nData: {size.orders:,} orders, {size.shipments:,} shipments"
    rows = f", {report.view_row_count:,} rows in the last sample" if report.view_row_count else ""
    yield f"View: {report.version_count:,} versions seen{rows}"
    rate = sum(load.achieved_changes_per_second for load in report.load.values())
    yield f"Load: {rate:,.0f} changes/s, {report.settings.analyst_count} analysts"
    yield f"Backfill: {report.backfill.seconds:.1f} s, {report.backfill_rows_per_second:,.0f} source rows/s"
    for source, lag in report.lag.items():
        if lag.commits.count:
            yield "Lag of {}: p50 {} s, p95 {} s, p99 {} s, max {} s".format(
                source, *_format_cells(lag.commits)
            )
    fanouts = ", ".join(f"{seconds:.2f} s" for lag in report.lag.values() for seconds in lag.fanout_seconds)
    yield f"Fan-outs: {fanouts or 'none'}"
    yield f"Maximum lag: {max(lag.commits.max_seconds for lag in report.lag.values()):.2f} s"
    if report.steady_state.cpu_seconds:
        yield f"Without serving: {report.changes_per_cpu_second['pipeline']:,.0f} changes per CPU-second"
