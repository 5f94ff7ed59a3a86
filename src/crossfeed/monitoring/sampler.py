"""Turns what nodes report to the coordinator into a `PipelineStatus`. It does no I/O, and has no clock."""

from collections import defaultdict, deque
from collections.abc import Iterable, Iterator, Mapping, Sequence

from msgspec.structs import replace

from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.transport.messages import CaptureCounters, CaptureReport
from crossfeed.config.pipeline import Config
from crossfeed.model.position_scopes import get_generation_offset
from crossfeed.model.status import compute_lag
from crossfeed.monitoring.report import (
    BackfillProgress,
    BuildStatus,
    CaptureStatus,
    ExportStatus,
    NodeStatus,
    ShardPosition,
    ViewState,
    classify_lag,
    compute_cost,
)
from crossfeed.monitoring.served_versions import ServedVersions
from crossfeed.storage.export_record import ExportRecord
from crossfeed.storage.records import Catalog, ShardId, ViewDefinition, ViewRecord, list_shards

_RATE_WINDOW_SECONDS = 10.0
_BACKFILL_WINDOW_SECONDS = 120.0
_EGRESS_FIELDS = ("query_count", "source_byte_count", "forwarded_byte_count")


class RateEstimator:
    """The mean rate at which a total has risen over the last `window_seconds`."""

    def __init__(self, window_seconds: float) -> None:
        self._window_seconds = window_seconds
        self._samples: deque[tuple[float, float]] = deque()

    def add_sample(self, now: float, total: float, is_current: bool = True) -> float:
        """Return the rate per second. A total that falls, as after a restart, begins a new window.

        A `total` that may be older than `now` is not kept, since a window that began there would overstate.
        """
        if self._samples and (total < self._samples[-1][1] or now <= self._samples[-1][0]):
            self._samples.clear()
        if is_current or not self._samples:
            self._samples.append((now, total))
        while is_current and len(self._samples) > 2 and now - self._samples[1][0] >= self._window_seconds:
            self._samples.popleft()
        start_time, start_total = self._samples[0]
        return (total - start_total) / (now - start_time) if now > start_time else 0.0


def describe_build(
    record: ViewRecord, error: str | None, now: float, backfill: BackfillProgress | None = None
) -> BuildStatus:
    if record.version is None:
        return BuildStatus(record.name, record.build, None, "backfilling", error, backfill, ())
    positions = []
    for cursor in record.cursors:
        lag = compute_lag(cursor.complete_at, now, not cursor.unknown_lag_cause)
        positions.append(
            ShardPosition(
                *cursor.shard_id,
                cursor.position.generation
                + get_generation_offset(record.position_scopes, cursor.shard_id.source),
                cursor.text,
                lag,
                classify_lag(lag, bool(error)),
                lag,
            )
        )
    is_lagging = any(item.status == "lagging" for item in positions)
    state: ViewState = "stale" if error else "lagging" if is_lagging else "fresh"
    return BuildStatus(record.name, record.build, record.version, state, error, None, tuple(positions))


def add_unreported_views(builds: Iterable[BuildStatus], catalog: Catalog) -> tuple[BuildStatus, ...]:
    """Return `builds`, and a status for each view or planning error of `catalog` that they omit."""
    builds, errors = tuple(builds), catalog.planning_errors
    names = catalog.list_defined_views() - {item.name for item in builds}
    names |= errors.keys() - {item.name for item in builds if item.error}
    return builds + tuple(
        BuildStatus(name, 0, None, "backfilling" if name in errors else "loading", errors.get(name), None, ())
        for name in sorted(names)
    )


class StatusSampler:
    """Keeps the earlier samples that rates need."""

    def __init__(self) -> None:
        self.served_versions = ServedVersions()
        self._rates: dict[tuple[ShardId, str], RateEstimator] = defaultdict(
            lambda: RateEstimator(_RATE_WINDOW_SECONDS)
        )
        self._backfill_rates: dict[int, RateEstimator] = defaultdict(
            lambda: RateEstimator(_BACKFILL_WINDOW_SECONDS)
        )

    def sample_views(
        self, membership: Membership, definitions: Sequence[ViewDefinition], now: float
    ) -> Iterator[BuildStatus]:
        committed = list(self._describe_committed(membership, definitions, now))
        gateways = [report.views for report in membership.served_reports.values()]
        return self.served_versions.describe_views(committed, gateways, now)

    def _describe_committed(
        self, membership: Membership, definitions: Sequence[ViewDefinition], now: float
    ) -> Iterator[BuildStatus]:
        for definition in definitions:
            if not definition.is_removed and (report := membership.view_reports.get(definition.build)):
                record, backfill = report.record, None
                if record.version is None:
                    backfill = self.estimate_backfill(definition, record, membership.captures, now)
                status = describe_build(record, report.message if report.is_stopped else None, now, backfill)
                yield replace(status, access=report.access)

    def estimate_backfill(
        self,
        definition: ViewDefinition,
        record: ViewRecord,
        captures: Mapping[ShardId, CaptureReport],
        now: float,
    ) -> BackfillProgress:
        """Count the reading and the joining of each chunk as equal units of work."""
        backfills = [
            captures[key].record.find_backfill(build, mirror.table.name) if key in captures else None
            for mirror in definition.plan.mirrors
            for build in [definition.imports.get(mirror.name, definition.build)]
            for key in list_shards(mirror)
        ]
        started = [item for item in backfills if item]
        row_count = sum(item.row_count for item in started)
        if record.cursors:
            return BackfillProgress(row_count, 1.0, None)
        if not all(item and item.chunk_count is not None for item in backfills):
            return BackfillProgress(row_count, None, None)
        done_count = sum(item.stored_chunk_count for item in started) + sum(
            record.loaded_chunk_counts.values()
        )
        fraction = done_count / max(2 * sum(item.chunk_count or 0 for item in started), 1)
        rate = self._backfill_rates[definition.build].add_sample(now, fraction)
        return BackfillProgress(
            row_count, round(fraction, 4), round((1 - fraction) / rate, 1) if rate else None
        )

    def sample_sources(
        self,
        config: Config,
        membership: Membership,
        definitions: Sequence[ViewDefinition],
        now: float,
        has_stalled: bool = False,
    ) -> Iterator[CaptureStatus]:
        for shard_id in sorted({key for item in definitions for key in item.get_tables_by_shard()}):
            report, source = membership.captures.get(shard_id), config.sources.get(shard_id.source)
            counters = report.counters if report else CaptureCounters()
            has_checkpoint = report is not None and report.record.checkpoint is not None
            totals = {name: sum(getattr(item, name) for item in counters.egress) for name in _EGRESS_FIELDS}
            # Before the first report the totals are unknown, and must not count as zero in a rate.
            rates = {
                name: round(self._rates[shard_id, name].add_sample(now, total, not has_stalled), 1)
                if report
                else 0.0
                for name, total in (totals | {"change_count": counters.change_count}).items()
            }
            cost_per_gb = source.egress_cost_per_gb if source else 0.0
            yield CaptureStatus(
                *shard_id,
                membership.get_capture_error(shard_id),
                round(max(now - report.record.complete_at, 0.0), 3) if report and has_checkpoint else None,
                counters.change_count,
                rates["change_count"],
                counters.egress,
                rates["query_count"],
                rates["source_byte_count"],
                rates["forwarded_byte_count"],
                cost_per_gb,
                compute_cost(totals["source_byte_count"], cost_per_gb),
                compute_cost(totals["forwarded_byte_count"], cost_per_gb),
                report.wait if report else None,
                report.record.last_repair if report else None,
                report.warnings if report else (),
            )


def describe_exports(
    config: Config, records: Mapping[str, ExportRecord], membership: Membership, now: float
) -> Iterator[ExportStatus]:
    has_exporter = any(report.is_exporter for report in membership.gateways.values())
    for name, export in config.exports.items():
        record = records.get(name, ExportRecord(0, ""))
        yield ExportStatus(
            name,
            export.url,
            record.head.table_version if record.head else None,
            record.head.view_version if record.head else None,
            None if record.complete_at is None else round(max(now - record.complete_at, 0.0), 3),
            record.error if has_exporter else "no exporter node is running",
        )


def list_nodes(membership: Membership) -> Iterator[NodeStatus]:
    """Yield the nodes that are connected to the coordinator. Standby coordinators and captures are not."""
    for shard_id, connection in sorted(membership.capture_connections.items()):
        if not connection.closed.is_set():
            yield NodeStatus("capture", connection.peer_name, f"{shard_id.source} shard {shard_id.shard}")
    primary_counts: dict[object, int] = defaultdict(int)
    standby_counts: dict[object, int] = defaultdict(int)
    for holders in membership.placement:
        for index, worker in enumerate(holders):
            (standby_counts if index else primary_counts)[worker] += 1
    for worker in membership.workers:
        detail = f"ranges: {primary_counts[worker]} primary, {standby_counts[worker]} standby"
        yield NodeStatus("worker", str(worker.address), detail, worker.connection.peer_name)
    for connection, report in membership.gateways.items():
        served = membership.served_reports.get(connection)
        role, address = "exporter" if report.is_exporter else "gateway", served.address if served else None
        yield NodeStatus(role, connection.peer_name, f"listens on {address}" if address else "")
    published = {
        r.record.name: build for build, r in sorted(membership.view_reports.items()) if r.record.version
    }
    for connection, node in membership.query_nodes.items():
        loading = set(published.values()) & node.pins.keys() - node.served_sequences.keys()
        state = "ready" if node.served_sequences and not loading else "loading"
        yield NodeStatus(
            "query", str(node.address), f"{node.shard or 'no shard'}, {state}", connection.peer_name
        )
    yield from (NodeStatus("compactor", connection.peer_name) for connection in membership.compactors)
