"""The part of `crossfeed explain` that shows access paths, and estimated beside actual egress."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from rich.filesize import decimal

from crossfeed.config.pipeline import Config
from crossfeed.config.sources import PostgresConfig
from crossfeed.model.access import AccessReport
from crossfeed.monitoring.report import CaptureStatus
from crossfeed.planner.cost_model import CostModel
from crossfeed.sources.postgres.log.log_method import choose_log_method
from crossfeed.storage.records import ViewDefinition, ViewRecord

_SECONDS_PER_DAY = 86_400


class _Price(NamedTuple):
    per_gigabyte: float
    currency: str


def format_access_paths(
    config: Config, definition: ViewDefinition, record: ViewRecord | None, reports: Sequence[AccessReport]
) -> Iterator[str]:
    """`record` is None until the build has started, and `reports` is empty unless it is running."""
    for mirror in definition.plan.mirrors:
        source, estimate = config.sources[mirror.table.source], definition.get_estimate(mirror)
        model = CostModel(mirror, estimate, source)
        price = _Price(source.egress_cost_per_gb, config.monitoring.currency)
        report = next((item for item in reports if item.table == mirror.table.label), None)
        path, reason = (report or estimate).path, (report or estimate).reason
        if record and not report:
            path, reason = record.get_access_path(mirror), record.path_reasons.get(mirror.name, reason)
        yield f"access {mirror.table.label}: {path} ({reason})"
        load_size, full_size = (model.estimate_load(p).source_byte_count for p in (estimate.path, "mirror"))
        alternative = (
            "" if estimate.path == "mirror" else f", against {_format_size(full_size, price)} in full"
        )
        yield f"  estimated load {_format_size(load_size, price)}{alternative}"
        if isinstance(source, PostgresConfig):
            yield "  log: {} ({})".format(*choose_log_method(source))
        if report:
            yield from _format_report(report, price)


def format_egress(config: Config, captures: Sequence[CaptureStatus]) -> Iterator[str]:
    yield "actual egress since each capture started"
    for capture in captures:
        source = config.sources.get(capture.source)
        price = _Price(source.egress_cost_per_gb if source else 0, config.monitoring.currency)
        daily = _format_size(capture.forwarded_bytes_per_second * _SECONDS_PER_DAY, price)
        yield f"  {capture.source} shard {capture.shard}: capture now forwards {daily} a day"
        for total in capture.egress:
            yield (
                f"    {total.cause}: {_format_size(total.source_byte_count, price)} from the source in "
                f"{total.query_count:,} queries, {_format_size(total.forwarded_byte_count, price)} forwarded"
            )


def _format_report(report: AccessReport, price: _Price) -> Iterator[str]:
    yield f"  holds {report.row_count:,} rows in {decimal(report.byte_count)}"
    yield from (f"  warning: {warning}" for warning in report.warnings)
    counts = ", ".join(f"{count} {kind}" for kind, count in sorted(report.batch_counts.items()))
    yield f"  batches in the last {report.window_seconds:.0f} s: {counts or 'none'}"
    lookups, scale = report.lookups, _SECONDS_PER_DAY / report.window_seconds
    if lookups.probe_count:
        yield f"  hit rate {1 - lookups.miss_count / lookups.probe_count:.1%} of {lookups.probe_count:,} keys"
    if lookups.query_count:
        yield f"  {lookups.query_count:,} queries, {lookups.key_count:,} keys, {lookups.row_count:,} rows"
        yield (
            f"  a day of lookups: estimated {_format_size(report.estimated_byte_count * scale, price)}, "
            f"actual {_format_size(lookups.source_byte_count * scale, price)}"
        )


def _format_size(byte_count: float, price: _Price) -> str:
    cost = f" ({byte_count / 1e9 * price.per_gigabyte:,.4f} {price.currency})" if price.per_gigabyte else ""
    return decimal(round(byte_count)) + cost
