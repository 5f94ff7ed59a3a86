"""The gateways' queries, as metrics and as rows of the status tables."""

import heapq
import itertools
from collections.abc import Iterator, Mapping

from prometheus_client.core import CounterMetricFamily, HistogramMetricFamily, Metric
from prometheus_client.utils import floatToGoString

from crossfeed.model.query_statistics import LATENCY_BOUNDS, QueryReport, ShapeReport

GATEWAY_HEADERS = ("Gateway", "Queries/s", "p50", "p99", "Queries", "Errors", "CPU time")
SHAPE_HEADERS = ("Query", "Calls", "CPU time", "Mean latency", "From kept results")
_MAX_SHAPE_COUNT = 10

QueryReports = Mapping[str, QueryReport]
"""By the gateway's address."""


def collect_query_metrics(reports: QueryReports) -> Iterator[Metric]:
    labels, shape_labels = ["gateway"], ["gateway", "query_id"]
    latencies = HistogramMetricFamily("crossfeed_query_seconds", "The latency of queries.", labels=labels)
    errors = CounterMetricFamily("crossfeed_query_errors_total", "Statements that failed.", labels=labels)
    cpu = CounterMetricFamily("crossfeed_query_cpu_seconds_total", "The CPU time of queries.", labels=labels)
    shape_calls = CounterMetricFamily(
        "crossfeed_query_shape_calls_total", "The calls of the costliest shapes.", labels=shape_labels
    )
    shape_cpu = CounterMetricFamily(
        "crossfeed_query_shape_cpu_seconds_total",
        "The CPU time of the costliest shapes.",
        labels=shape_labels,
    )
    for address, report in reports.items():
        totals = itertools.accumulate(report.latency_counts)
        buckets = list(zip(map(floatToGoString, LATENCY_BOUNDS), totals, strict=True))
        latencies.add_metric([address], buckets, report.seconds)
        errors.add_metric([address], report.error_count)
        cpu.add_metric([address], report.cpu_seconds)
        for shape in report.shapes:
            shape_calls.add_metric([address, str(shape.query_id)], shape.call_count)
            shape_cpu.add_metric([address, str(shape.query_id)], shape.cpu_seconds)
    yield from (latencies, errors, cpu, shape_calls, shape_cpu)


def list_gateway_rows(reports: QueryReports) -> list[tuple[str, ...]]:
    return [
        (
            address,
            f"{report.queries_per_second:,.1f}",
            *(
                f"≤ {1000 * bound:,.0f} ms" if bound else ""
                for bound in (report.p50_seconds, report.p99_seconds)
            ),
            f"{sum(report.latency_counts):,}",
            f"{report.error_count:,}",
            f"{report.cpu_seconds:,.1f} s",
        )
        for address, report in reports.items()
        if any(report.latency_counts)
    ]


def list_shape_rows(reports: QueryReports) -> list[tuple[str, ...]]:
    """Return the costliest shapes of all gateways together."""
    groups: dict[int, list[ShapeReport]] = {}
    for shape in (shape for report in reports.values() for shape in report.shapes):
        groups.setdefault(shape.query_id, []).append(shape)
    rows: list[tuple[str, ...]] = []
    for shapes in heapq.nlargest(_MAX_SHAPE_COUNT, groups.values(), _sum_cpu_seconds):
        call_count = sum(shape.call_count for shape in shapes)
        mean_seconds = sum(shape.seconds for shape in shapes) / max(call_count, 1)
        texts = (f"{call_count:,}", f"{_sum_cpu_seconds(shapes):,.2f} s", f"{1000 * mean_seconds:,.1f} ms")
        rows.append((shapes[0].text, *texts, f"{sum(shape.reuse_count for shape in shapes):,}"))
    return rows


def _sum_cpu_seconds(shapes: list[ShapeReport]) -> float:
    return sum(shape.cpu_seconds for shape in shapes)
