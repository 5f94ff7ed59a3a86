"""A status as tables of plain text, which the terminal and the page both show."""

from collections.abc import Iterator
from dataclasses import dataclass

from crossfeed.monitoring.report import BackfillProgress, BuildStatus, PipelineStatus

_SECONDS_PER_30_DAYS = 30 * 86400
BYTES_NOTE = (
    "Written: compressed bytes that capture has sent to storage since its process started. They are the "
    "billed egress if capture runs in its source's network. Traffic from a source to capture is not "
    "measured. Costs use egress_cost_per_gb, and 30 days at the current rate."
)


@dataclass(frozen=True)
class TextTable:
    title: str
    headers: tuple[str, ...]
    rows: list[tuple[str, ...]]


def format_duration(seconds: float) -> str:
    if seconds < 120:
        return f"{seconds:.1f} s" if seconds < 10 else f"{seconds:.0f} s"
    minutes = round(seconds / 60)
    return f"{minutes} min" if minutes < 120 else f"{minutes // 60} h {minutes % 60} min"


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
    view_headers = ("View", "Version", "Source", "Status", "Lag", "Position")
    source_headers = ("Source", "Capture lag", "Changes/s", "Written/s", "Written", "Cost", "Cost/30 days")
    errors = [(f"view {view.name}", view.error) for view in status.views if view.error and status.is_running]
    errors += [(f"source {item.source}/{item.shard}", item.error) for item in status.sources if item.error]
    errors += [(f"export of {item.view_name}", item.error) for item in status.exports if item.error]
    export_headers = ("View", "Location", "Table version", "View version", "Lag")
    tables = [
        TextTable("Errors", ("Subject", "Cause"), list(errors)),
        TextTable("Views", view_headers, [row for view in status.views for row in _list_view_rows(view)]),
        TextTable("Sources", source_headers, list(_list_source_rows(status))),
        TextTable("Exports", export_headers, list(_list_export_rows(status))),
        TextTable(
            "Nodes", ("Role", "Address", "Detail"), [(n.role, n.address, n.detail) for n in status.nodes]
        ),
    ]
    return [table for table in tables if table.rows]


def _list_view_rows(view: BuildStatus) -> Iterator[tuple[str, ...]]:
    if view.version is None:
        yield (view.name, "", "", view.state, "", format_backfill(view.backfill) if view.backfill else "")
    for index, item in enumerate(sorted(view.positions, key=lambda item: (item.source, item.shard))):
        labels = ("", "") if index else (view.name, str(view.version))
        position = item.position + (f" (generation {item.generation})" if item.generation > 1 else "")
        yield (
            *labels,
            f"{item.source}/{item.shard}",
            item.status,
            format_duration(item.lag_seconds),
            position,
        )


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
        costs = ("", "")
        if item.cost:
            cost_per_second = item.cost / item.written_byte_count * item.written_bytes_per_second
            costs = (f"{item.cost:,.4f}", f"{cost_per_second * _SECONDS_PER_30_DAYS:,.2f}")
        yield (
            f"{item.source}/{item.shard}",
            "" if item.lag_seconds is None else format_duration(item.lag_seconds),
            f"{item.changes_per_second:,.0f}",
            format_bytes(item.written_bytes_per_second),
            format_bytes(item.written_byte_count),
            *costs,
        )
