"""Where a run's time goes: by host, by kind of work, and in the tail of work that many nodes share."""

import statistics
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence

import msgspec
import numpy as np

from crossfeed.model.spans import Span
from crossfeed.testbed.deployments.hosts.layout import Layout
from crossfeed.testbed.deployments.hosts.timeline import Timeline
from crossfeed.testbed.progress import format_table

Period = tuple[float, float]
"""The first and the last Unix time."""

_Rows = Iterator[Sequence[object]]
_NamedSpans = Sequence[tuple[str, Span]]
_QUANTILES = (0.5, 0.9, 1.0)


def format_time_report(
    layout: Layout, timelines: Mapping[str, Timeline], periods: Mapping[str, Period]
) -> str:
    """`timelines` is by host, and `periods` by title."""
    sections = []
    for title, (start, end) in periods.items():
        phases = defaultdict(list)
        for timeline in timelines.values():
            for name, spans in timeline.spans.items():
                for span in spans:
                    if start <= span.started_at < end:
                        phases[f"{name.partition('-')[0]}: {span.phase}"].append((name, span))
        tables = _list_hosts(layout, timelines, start, end), _list_phases(phases, start), _list_tails(phases)
        sections += [f"{title}: {end - start:.0f} s", *map(format_table, tables)]
    return "\n\n".join(sections)


def _list_hosts(layout: Layout, timelines: Mapping[str, Timeline], start: float, end: float) -> _Rows:
    """Shares are of the hosts' cores, in percent. Rates are means for one host."""
    shares = "Computing", "Test bed", "Network and system", "Disk", "Waiting"
    yield "Hosts of", "Hosts", *shares, "Busiest host", "Sent MB/s", "Disk MB/s"
    groups = defaultdict(list)
    for host, members in layout.group_by_host().items():
        samples = (
            [s for s in timelines[host].samples if start <= s.sampled_at <= end] if host in timelines else []
        )
        if len(samples) > 1:
            usage = np.subtract(msgspec.structs.astuple(samples[-1]), msgspec.structs.astuple(samples[0]))
            groups[", ".join(dict.fromkeys(member.role for member in members))].append(usage)
    for roles, usages in groups.items():
        seconds, computing, test_bed, busy, disk, idle, sent_bytes, disk_bytes = np.transpose(usages)
        total = busy + disk + idle
        parts = computing, test_bed, np.maximum(0, busy - computing - test_bed), disk, idle
        yield (
            roles,
            len(usages),
            *(f"{part.sum() / total.sum():.0%}" for part in parts),
            f"{max(busy / total):.0%}",
            *(f"{np.mean(byte_count / seconds) / 1e6:.1f}" for byte_count in (sent_bytes, disk_bytes)),
        )


def _list_phases(phases: Mapping[str, _NamedSpans], start: float) -> _Rows:
    """A node has finished a phase when its last span of the period has ended."""
    yield "Work", "Nodes", "Count", "Typical (s)", "Slowest 1% (s)", "Half, 90%, all finished (s)", "Mean (s)"
    for phase, spans in sorted(phases.items()):
        end_times = {name: span.ended_at - start for name, span in sorted(spans, key=lambda s: s[1].ended_at)}
        yield (
            phase,
            len(end_times),
            len(spans),
            *(f"{value:.3f}" for value in np.quantile([span.seconds for _, span in spans], (0.5, 0.99))),
            ", ".join(f"{value:.0f}" for value in np.quantile(list(end_times.values()), _QUANTILES)),
            _format_means([span for _, span in spans]),
        )


def _list_tails(phases: Mapping[str, _NamedSpans]) -> _Rows:
    """Times count from the first node's start of the shared work, and are medians over all such work."""
    yield (
        "Shared work",
        "Count",
        "Last start (s)",
        "Half, 90%, all finished (s)",
        "First 90%, mean (s)",
        "Last node, mean (s)",
        "Most often last",
    )
    for phase, spans in sorted(phases.items()):
        spans_by_key = defaultdict(list)
        for name, span in sorted(spans, key=lambda item: item[1].ended_at):
            spans_by_key[span.key].append((name, span))
        groups = [group for key, group in spans_by_key.items() if key and len(group) > 1]
        if not groups:
            continue
        last_start, *end_times = np.median(
            [_measure_group([s for _, s in group]) for group in groups], axis=0
        )
        [(last_name, last_count)] = Counter(group[-1][0] for group in groups).most_common(1)
        yield (
            phase,
            len(groups),
            f"{last_start:.3f}",
            ", ".join(f"{value:.3f}" for value in end_times),
            _format_means([span for group in groups for _, span in group[: len(group) * 9 // 10]]),
            _format_means([group[-1][1] for group in groups]),
            f"{last_name}, {last_count / len(groups):.0%}",
        )


def _measure_group(spans: Sequence[Span]) -> list[float]:
    """Return when the last of `spans` started, and the `_QUANTILES` of their ends, after the first start."""
    start_times = [span.started_at for span in spans]
    end_times = np.quantile([span.ended_at for span in spans], _QUANTILES)
    return [value - min(start_times) for value in (max(start_times), *end_times)]


def _format_means(spans: Sequence[Span]) -> str:
    """Return the mean duration, CPU time and waits. CPU time can overlap the waits."""
    causes = sorted({cause for span in spans for cause in span.wait_seconds})
    parts = {"CPU": [span.cpu_seconds for span in spans]}
    parts |= {cause: [span.wait_seconds.get(cause, 0.0) for span in spans] for cause in causes}
    text = ", ".join(f"{name} {statistics.fmean(values):.3f}" for name, values in parts.items())
    return f"{statistics.fmean(span.seconds for span in spans):.3f}: {text}"
