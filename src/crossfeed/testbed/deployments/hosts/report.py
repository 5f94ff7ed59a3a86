"""The tables that a run on many machines adds to the report."""

import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence

import psycopg

from crossfeed.testbed.deployments.hosts.layout import Layout
from crossfeed.testbed.deployments.hosts.nodes import Commit
from crossfeed.testbed.deployments.hosts.usage import HostUsage

_BACKLOG_CHANGES_PER_RANGE = 100_000


def list_versions(all_commits: Iterable[Commit]) -> Iterator[Sequence[object]]:
    """The last two columns cover the large versions that work off a backlog, and so give the capacity."""
    yield "Ranges", "Versions", "Median changes", "Median time", "Backlog versions", "Their changes/s"
    groups = defaultdict(list)
    for commit in all_commits:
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


def list_hosts(layout: Layout, usage_by_host: Mapping[str, HostUsage]) -> Iterator[Sequence[object]]:
    yield (
        "Role",
        "Members",
        "Hosts' cores",
        "Busiest host (%)",
        "Most disk (GB)",
        "Most connections",
        "Totals",
    )
    for role, members in layout.members.items():
        usages = {m.name: usage_by_host[m.address.host] for m in members if m.address.host in usage_by_host}
        hosts = [usage_by_host[name] for name in {m.address.host for m in members} & usage_by_host.keys()]
        totals = sum((Counter(usage.counts.get(name, {})) for name, usage in usages.items()), Counter[str]())
        if hosts:
            yield (
                role,
                len(members),
                sum(host.core_count for host in hosts),
                f"{max(host.cpu_percent for host in hosts):.0f}",
                f"{max(host.disk_bytes for host in hosts) / 1e9:.1f}",
                max(usage.connection_counts.get(name, 0) for name, usage in usages.items()),
                ", ".join(f"{count:,.0f} {name}" for name, count in totals.most_common()),
            )


def read_egress(gateway_url: str) -> list[Sequence[object]]:
    """Return a table of the pipeline's own count of its egress, by source and cause."""
    try:
        with psycopg.connect(gateway_url, connect_timeout=30) as connection:
            rows = connection.execute(
                "SELECT source, cause, sum(queries), sum(source_bytes), sum(forwarded_bytes) "
                "FROM crossfeed.egress GROUP BY 1, 2 ORDER BY 1, 2"
            ).fetchall()
    except psycopg.Error as error:  # The other figures of a failed run are still needed.
        return [("Egress is unknown",), (error,)]
    return [
        ("Source", "Cause", "Queries", "Read (MB)", "Forwarded (MB)"),
        *((*row[:2], f"{row[2]:,}", f"{row[3] / 10**6:,.1f}", f"{row[4] / 10**6:,.1f}") for row in rows),
    ]
