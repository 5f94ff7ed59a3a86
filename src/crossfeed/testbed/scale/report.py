"""The report of a run, as Markdown."""

import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from crossfeed.testbed.scale.analysts import QueryLog
from crossfeed.testbed.scale.nodes import Commit
from crossfeed.testbed.scale.scenario import SOURCE_TABLES, Layout
from crossfeed.testbed.scale.shard import LagCount, ShardLag, ShardLoad
from crossfeed.testbed.scale.usage import HostUsage

_BACKLOG_CHANGES_PER_RANGE = 100_000


class Measurements(msgspec.Struct, frozen=True):
    """`usage` is by host, and the other dictionaries are by member name."""

    loading_seconds: float
    backfill_seconds: float
    start_time: float
    loads: dict[str, ShardLoad]
    lags: dict[str, ShardLag]
    query_logs: dict[str, QueryLog]
    commits: dict[str, list[Commit]]
    usage: dict[str, HostUsage]
    probe_errors: list[str]


class CheckedSample(NamedTuple):
    """The row count and checksum that a client read, and those of the from-scratch join."""

    version: int
    actual: tuple[int, int]
    expected: tuple[int, int]


def format_measurements(layout: Layout, measurements: Measurements) -> str:
    size = layout.scenario.size
    errors = Counter(measurements.probe_errors)
    errors.update(error for log in measurements.query_logs.values() for error in log.errors)
    tables = (_list_sources, _list_periods, _list_queries, _list_versions)
    return "\n\n".join(
        [
            f"{len(layout.group_by_host())} hosts, {size.orders:,} orders, {size.shipments:,} shipments. "
            f"Loading took {measurements.loading_seconds:.0f} s, "
            f"and the backfill {measurements.backfill_seconds:.0f} s. Times are in seconds.",
            *(_format_table(list_rows(layout, measurements)) for list_rows in tables),
            f"Failed queries: {errors.total()}",
            *(f"{count} x {message}" for message, count in errors.most_common(5)),
        ]
    )


def format_usage(layout: Layout, measurements: Measurements) -> str:
    return f"\n{_format_table(_list_roles(layout, measurements))}\n"


def format_checks(
    measurements: Measurements, checks: Sequence[CheckedSample], sample_count: int, regressions: Sequence[str]
) -> tuple[str, bool]:
    """Return the text, and whether all is correct. `sample_count` is the planned length of `checks`."""
    unseen_count = sum(lag.unseen_commit_count for lag in measurements.lags.values())
    exact_count = sum(check.actual == check.expected for check in checks)
    lines = [
        f"Version {version}: {actual[0]:,} rows, "
        + ("exact" if actual == expected else f"MISMATCH: read {actual}, expected {expected}")
        for version, actual, expected in checks
    ]
    lines.append(
        f"{exact_count} of {sample_count} samples are exact; {unseen_count} commits were never served; "
        f"{len(regressions)} positions went back."
    )
    has_passed = exact_count == sample_count and not unseen_count and not regressions
    return "\n".join([*lines, *regressions[:5]]), has_passed


def _format_table(rows: Iterable[Sequence[object]]) -> str:
    heading, *body = rows
    return "\n".join(f"| {' | '.join(map(str, row))} |" for row in (heading, ["---"] * len(heading), *body))


def _format_lags(histogram: Sequence[LagCount]) -> list[str]:
    if not histogram:
        return [""] * 3
    _, lags, counts = np.array(histogram).T
    return [f"{x:.2f}" for x in np.percentile(lags, [50, 99, 100], weights=counts, method="inverted_cdf")]


def _format_latencies(seconds: Sequence[float]) -> list[str]:
    return (
        [f"{x:.2f}" for x in np.percentile(seconds, [50, 95, 100], method="higher")] if seconds else [""] * 3
    )


def _list_sources(layout: Layout, measurements: Measurements) -> Iterator[Sequence[object]]:
    yield (
        *("Source", "Shards", "Changes/s", "Most behind schedule", "Lag p50", "p99", "Maximum"),
        *("Fan-outs", "Backfill egress (MB)"),
    )
    groups = {source: layout.members[source] for source in SOURCE_TABLES} | {"all": layout.list_shards()}
    for name, shards in groups.items():
        loads = [measurements.loads[shard.name] for shard in shards]
        lags = [measurements.lags[shard.name] for shard in shards]
        yield (
            name,
            len(shards),
            f"{sum(item.load.achieved_changes_per_second for item in loads):,.0f}",
            f"{max(item.load.max_delay_seconds for item in loads):.1f}",
            *_format_lags([count for lag in lags for count in lag.histogram]),
            ", ".join(f"{seconds:.2f}" for lag in lags for seconds in lag.fanout_seconds if name != "all"),
            f"{sum(item.backfill_egress_bytes for item in loads) / 1e6:,.0f}",
        )


def _list_periods(layout: Layout, measurements: Measurements) -> Iterator[Sequence[object]]:
    yield "From second", "Lag p50", "p99", "Maximum", "Query time p50", "p95", "Maximum"
    length = layout.scenario.report_period_seconds
    lags, latencies = defaultdict(list), defaultdict(list)
    for count in (count for lag in measurements.lags.values() for count in lag.histogram):
        lags[count.second // length].append(count)
    for _, ended_at, seconds in (query for log in measurements.query_logs.values() for query in log.queries):
        latencies[int(ended_at - seconds - measurements.start_time) // length].append(seconds)
    for index in sorted(lags):
        yield index * length, *_format_lags(lags[index]), *_format_latencies(latencies[index])


def _list_queries(layout: Layout, measurements: Measurements) -> Iterator[Sequence[object]]:
    yield "Query", "Count", "Time p50", "p95", "Maximum"
    latencies = defaultdict(list)
    for kind, _, seconds in (query for log in measurements.query_logs.values() for query in log.queries):
        latencies[kind].append(seconds)
        latencies["all"].append(seconds)
    for kind, values in sorted(latencies.items()):
        yield kind, len(values), *_format_latencies(values)


def _list_versions(layout: Layout, measurements: Measurements) -> Iterator[Sequence[object]]:
    """The last two columns cover the large versions that work off a backlog, and so give the capacity."""
    yield "Ranges", "Versions", "Median changes", "Median time", "Backlog versions", "Their changes/s"
    groups = defaultdict(list)
    for commit in (commit for commits in measurements.commits.values() for commit in commits):
        if commit.committed_at >= measurements.start_time:
            groups[commit.range_count].append(commit)
    for range_count, commits in sorted(groups.items()):
        large = [item for item in commits if item.change_count >= _BACKLOG_CHANGES_PER_RANGE * range_count]
        large_seconds = sum(item.duration_seconds for item in large)
        yield (
            range_count,
            len(commits),
            f"{statistics.median(item.change_count for item in commits):,.0f}",
            f"{statistics.median(item.duration_seconds for item in commits):.3f}",
            len(large),
            f"{sum(item.change_count for item in large) / large_seconds:,.0f}" if large else "",
        )


def _list_roles(layout: Layout, measurements: Measurements) -> Iterator[Sequence[object]]:
    yield (
        *("Role", "Members", "Cores of their hosts", "Cores used", "By the busiest", "Busiest host (%)"),
        *("Most memory (MB)", "Most disk (GB)", "Most connections", "Totals"),
    )
    duration = layout.scenario.duration_seconds
    for role, members in layout.members.items():
        host_names = {member.address.host for member in members} & measurements.usage.keys()
        hosts, names = [measurements.usage[name] for name in host_names], {member.name for member in members}
        usages = [usage for host in hosts for name, usage in host.members.items() if name in names]
        totals = sum((Counter(usage.counts) for usage in usages), Counter[str]())
        if hosts:
            yield (
                role,
                len(members),
                sum(host.core_count for host in hosts),
                f"{sum(usage.cpu_seconds for usage in usages) / duration:.2f}",
                f"{max((usage.cpu_seconds for usage in usages), default=0) / duration:.2f}",
                f"{max(host.cpu_percent for host in hosts):.0f}",
                f"{max((usage.peak_memory_bytes for usage in usages), default=0) / 1e6:,.0f}",
                f"{max(host.disk_bytes for host in hosts) / 1e9:.1f}",
                max((usage.connection_count for usage in usages), default=0),
                ", ".join(f"{count:,.0f} {name}" for name, count in totals.most_common()),
            )
