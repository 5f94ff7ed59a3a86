"""A status as tables of plain text, which the terminal and the page both show."""

import math
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from crossfeed.model.status import EgressTotal
from crossfeed.monitoring.queries import GATEWAY_HEADERS, SHAPE_HEADERS, list_gateway_rows, list_shape_rows
from crossfeed.monitoring.report import (
    NO_COORDINATOR_MESSAGE,
    BackfillProgress,
    BuildStatus,
    PipelineStatus,
    compute_cost,
)

_SECONDS_PER_30_DAYS = 30 * 86400
_MAX_SUBJECT_COUNT = 3
MESSAGE_HEADERS = ("Subject", "Cause")
BYTES_NOTE = (
    "Read: bytes from the source to capture. Forwarded: bytes from capture to storage and workers. The "
    "forwarded bytes are billed if capture runs in its source's network, and the read bytes otherwise. Costs "
    "use egress_cost_per_gb, and 30 days at the current rates."
)


@dataclass(frozen=True)
class TextTable:
    """The terminal omits a table that `is_detail`, unless it is asked for all."""

    title: str
    headers: tuple[str, ...]
    rows: list[tuple[str, ...]]
    is_detail: bool = False


def format_duration(seconds: float) -> str:
    if math.isinf(seconds):
        return "unknown"
    if seconds < 120:
        return f"{seconds:.1f} s" if seconds < 10 else f"{seconds:.0f} s"
    minutes = round(seconds / 60)
    return f"{minutes} min" if minutes < 120 else f"{minutes // 60} h {minutes % 60} min"


def format_time(timestamp: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(timestamp))


def format_bytes(count: float) -> str:
    for unit in ("B", "kB", "MB", "GB"):
        if count < 999.5:
            return f"{count:.3g} {unit}"
        count /= 1000
    return f"{count:,.2f} TB"


def format_backfill(progress: BackfillProgress) -> str:
    rows = f"{progress.row_count:,} rows read"
    if progress.fraction is None:
        return f"{rows}, not all scans are planned yet"
    if progress.fraction == 1:
        return f"{rows}, applying the changes made during the backfill"
    remaining = progress.remaining_seconds
    estimate = "estimating the time left" if remaining is None else f"about {format_duration(remaining)} left"
    return f"{int(100 * progress.fraction)}%, {rows}, {estimate}"


def build_tables(status: PipelineStatus) -> list[TextTable]:
    """Return the tables that have rows."""
    views = status.views
    source_headers = (
        "Source",
        "Capture lag",
        "Changes/s",
        "Queries/s",
        "Read/s",
        "Forwarded/s",
        "Cost/30 days",
    )
    egress_headers = ("Source", "Cause", "Queries", "Read", "Forwarded", "Cost, read / forwarded")
    access_headers = ("View", "Table", "Path", "Rows", "Size", "Recent batches", "Hit rate", "Reason")
    repair_headers = ("Source", "Time (UTC)", "Changed rows", "Cause")
    export_headers = ("View", "Location", "Table version", "View version", "Lag")
    position_headers = ("View", "Source", "Status", "Lag", "Committed lag", "Position")
    nodes = [(node.role, node.address, node.detail) for node in status.nodes]
    tables = [
        _group_messages("Errors", _list_errors(status)),
        _group_messages("Warnings", _list_warnings(status)),
        TextTable(
            "Views", ("View", "Version", "Slowest", "Status", "Lag"), list(map(_build_view_row, views))
        ),
        TextTable("Sources", source_headers, list(_list_source_rows(status))),
        TextTable("Last repairs", repair_headers, list(_list_repair_rows(status))),
        TextTable("Verification", ("View", "Table", "Verified (UTC)"), list(_list_verification_rows(status))),
        TextTable("Roles", ("Role", "Connected", "Status", "Nodes lost"), list(_list_role_rows(status))),
        TextTable(
            "Events", ("Time (UTC)", "Event"), [(format_time(e.time), e.message) for e in status.events]
        ),
        TextTable("Exports", export_headers, list(_list_export_rows(status))),
        TextTable(
            "Positions", position_headers, [row for v in views for row in _list_position_rows(v)], True
        ),
        TextTable("Queries", GATEWAY_HEADERS, list_gateway_rows(status.queries), True),
        TextTable("Costliest queries", SHAPE_HEADERS, list_shape_rows(status.queries), True),
        TextTable("Egress", egress_headers, list(_list_egress_rows(status)), True),
        TextTable("Mirrors", access_headers, [row for v in views for row in _list_access_rows(v)], True),
        TextTable("Nodes", ("Role", "Address", "Detail"), list(nodes), True),
    ]
    return [table for table in tables if table.rows]


def _list_errors(status: PipelineStatus) -> Iterator[tuple[str, str | None]]:
    yield from ((f"source {item.source}/{item.shard}", item.error) for item in status.sources)
    yield from (
        (f"view {view.name}", view.error) for view in status.views if view.error != NO_COORDINATOR_MESSAGE
    )
    yield from ((f"export of {item.view_name}", item.error) for item in status.exports)
    yield from ((f"view {item.view_name}", item.difference) for item in status.verification)


def _list_warnings(status: PipelineStatus) -> Iterator[tuple[str, str | None]]:
    yield "definitions", status.definitions_problem
    for table in status.verification:
        yield f"verification of {table.table or table.view_name}", table.error
    for item in status.sources:
        yield from ((f"source {item.source}/{item.shard}", text) for text in (item.wait, *item.warnings))
    for view in status.views:
        yield f"view {view.name}", view.load_message
        for report in view.access:
            yield from (
                (f"view {view.name}", f"mirror of {report.table}: {text}") for text in report.warnings
            )


def _group_messages(title: str, messages: Iterable[tuple[str, str | None]]) -> TextTable:
    """Return a row for each cause, with all of its subjects."""
    subjects = defaultdict(list)
    for subject, cause in messages:
        if cause:
            subjects[cause].append(subject)

    def format_subjects(names: list[str]) -> str:
        other_count = len(names) - _MAX_SUBJECT_COUNT
        return ", ".join(names[:_MAX_SUBJECT_COUNT]) + (f" and {other_count} more" if other_count > 0 else "")

    return TextTable(
        title, MESSAGE_HEADERS, [(format_subjects(subjects[cause]), cause) for cause in subjects]
    )


def _build_view_row(view: BuildStatus) -> tuple[str, ...]:
    if not view.positions:
        return (view.name, "", "", view.state, format_backfill(view.backfill) if view.backfill else "")
    slowest = max(view.positions, key=lambda item: item.lag_seconds)
    version, lag = (
        str(view.served_version or view.last_served_version or view.version),
        format_duration(slowest.lag_seconds),
    )
    return (view.name, version, f"{slowest.source}/{slowest.shard}", view.state, lag)


def _list_position_rows(view: BuildStatus) -> Iterator[tuple[str, ...]]:
    for index, item in enumerate(sorted(view.positions, key=lambda item: (item.source, item.shard))):
        position = item.position + (f" (generation {item.generation})" if item.generation > 1 else "")
        lags = map(format_duration, (item.lag_seconds, item.committed_lag_seconds))
        yield ("" if index else view.name, f"{item.source}/{item.shard}", item.status, *lags, position)


def _list_role_rows(status: PipelineStatus) -> Iterator[tuple[str, ...]]:
    for item in status.roles:
        state = "complete" if item.connected_count >= item.expected_count else "missing"
        yield (item.role, f"{item.connected_count} of {item.expected_count}", state, str(item.lost_count))


def _list_export_rows(status: PipelineStatus) -> Iterator[tuple[str, ...]]:
    for item in status.exports:
        versions = (
            "" if number is None else str(number) for number in (item.table_version, item.view_version)
        )
        yield (
            item.view_name,
            item.url,
            *versions,
            "" if item.lag_seconds is None else format_duration(item.lag_seconds),
        )


def _list_source_rows(status: PipelineStatus) -> Iterator[tuple[str, ...]]:
    for item in status.sources:
        rates = (item.source_bytes_per_second, item.forwarded_bytes_per_second)
        costs = (f"{compute_cost(rate * _SECONDS_PER_30_DAYS, item.cost_per_gb):,.2f}" for rate in rates)
        yield (
            f"{item.source}/{item.shard}",
            "" if item.lag_seconds is None else format_duration(item.lag_seconds),
            f"{item.changes_per_second:,.0f}",
            f"{item.queries_per_second:,.0f}",
            *map(format_bytes, rates),
            f"{' / '.join(costs)} {status.currency}" if item.cost_per_gb else "no price set",
        )


def _list_repair_rows(status: PipelineStatus) -> Iterator[tuple[str, ...]]:
    for item in status.sources:
        if repair := item.last_repair:
            row_count = f"{repair.changed_row_count:,}"
            yield (f"{item.source}/{item.shard}", format_time(repair.ended_at), row_count, repair.cause)


def _list_verification_rows(status: PipelineStatus) -> Iterator[tuple[str, ...]]:
    for item in status.verification:
        verified_at = format_time(item.verified_at) if item.verified_at else "never"
        yield (item.view_name, item.table or "the view's rows", verified_at)


def _list_egress_rows(status: PipelineStatus) -> Iterator[tuple[str, ...]]:
    """Yield a row for each source and cause, summed over the shards."""
    groups: dict[tuple[str, str, float], list[EgressTotal]] = defaultdict(list)
    for item in status.sources:
        for total in item.egress:
            groups[item.source, total.cause, item.cost_per_gb].append(total)
    for (source, cause, cost_per_gb), totals in groups.items():
        sizes = (sum(t.source_byte_count for t in totals), sum(t.forwarded_byte_count for t in totals))
        costs = " / ".join(f"{compute_cost(size, cost_per_gb):,.4f}" for size in sizes)
        costs = f"{costs} {status.currency}" if cost_per_gb else ""
        yield (source, cause, f"{sum(t.query_count for t in totals):,}", *map(format_bytes, sizes), costs)


def _list_access_rows(view: BuildStatus) -> Iterator[tuple[str, ...]]:
    for index, report in enumerate(view.access):
        lookups = report.lookups
        yield (
            "" if index else view.name,
            report.table,
            report.path,
            f"{report.row_count:,}",
            format_bytes(report.byte_count),
            ", ".join(f"{count:,} {kind}" for kind, count in sorted(report.batch_counts.items())),
            f"{1 - lookups.miss_count / lookups.probe_count:.1%}" if lookups.probe_count else "",
            ". Warning: ".join([report.reason, *report.warnings]),
        )
