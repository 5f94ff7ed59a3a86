"""A status in Prometheus's text format. No label holds a message or a position, which have no bound."""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from typing import get_args

from prometheus_client import CollectorRegistry, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from crossfeed.model.access import ACCESS_PATHS
from crossfeed.monitoring.queries import collect_query_metrics
from crossfeed.monitoring.report import PipelineStatus, ViewState, compute_cost

_ROLES = ("coordinator", "capture", "worker", "gateway", "compactor")
_Sample = tuple[Sequence[object], float | None]


def format_metrics(status: PipelineStatus) -> bytes:
    registry = CollectorRegistry()
    registry.register(_StatusCollector(status))
    ProcessCollector(registry=registry)
    return generate_latest(registry)


def _build_metric(name: str, help_text: str, labels: Sequence[str], samples: Iterable[_Sample]) -> Metric:
    family_type = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
    family = family_type(f"crossfeed_{name}", help_text, labels=labels)
    for label_values, value in samples:
        if value is not None:
            family.add_metric([str(item) for item in label_values], value)
    return family


class _StatusCollector(Collector):
    def __init__(self, status: PipelineStatus) -> None:
        self._status = status

    def collect(self) -> Iterator[Metric]:
        status = self._status
        yield _build_metric(
            "coordinator_active",
            "1 on the active coordinator, 0 on a standby.",
            [],
            [([], status.is_running)],
        )
        if status.is_running:
            yield from self._collect_views()
            yield from self._collect_sources()
            yield from self._collect_egress()
            yield from self._collect_mirrors()
            yield from self._collect_exports()
            yield from collect_query_metrics(status.queries)
            yield from self._collect_verification()
            counts = Counter(node.role for node in status.nodes)
            roles = (*_ROLES, "exporter") if status.exports else _ROLES
            yield _build_metric("nodes", "Connected nodes.", ["role"], [([r], counts[r]) for r in roles])

    def _collect_views(self) -> Iterator[Metric]:
        views = self._status.views
        published = {view.name: view for view in views if view.version is not None}
        serving = {view.name: view for view in views} | published
        backfills = {view.name: view.backfill for view in views if view.backfill}
        yield _build_metric(
            "view_state",
            "1 for the state of the build that readers see.",
            ["view", "state"],
            [
                ([n, state], view.state == state)
                for n, view in serving.items()
                for state in get_args(ViewState)
            ],
        )
        yield _build_metric(
            "view_error",
            "1 if an error has stopped the view or its backfill.",
            ["view"],
            [([name], any(view.error for view in views if view.name == name)) for name in serving],
        )
        yield _build_metric(
            "view_version",
            "The last committed version.",
            ["view"],
            [([name], view.version) for name, view in published.items()],
        )
        yield _build_metric(
            "view_served_version",
            "The oldest version that a gateway serves.",
            ["view"],
            [([name], view.served_version) for name, view in published.items()],
        )
        positions = [([n, p.source, p.shard], p) for n, view in published.items() for p in view.positions]
        for attribute, help_text in (
            ("lag_seconds", "How far the version that readers get is behind a source shard."),
            ("committed_lag_seconds", "How far the last committed version is behind a source shard."),
        ):
            lags = [(labels, getattr(position, attribute)) for labels, position in positions]
            yield _build_metric(f"view_{attribute}", help_text, ["view", "source", "shard"], lags)
        for name, help_text, attribute in (
            ("backfill_rows", "Rows that the backfill has read.", "row_count"),
            ("backfill_progress_ratio", "The backfill's progress, from 0 to 1.", "fraction"),
            (
                "backfill_remaining_seconds",
                "The estimated time until all rows are joined.",
                "remaining_seconds",
            ),
        ):
            samples = [([view], getattr(backfill, attribute)) for view, backfill in backfills.items()]
            yield _build_metric(name, help_text, ["view"], samples)

    def _collect_exports(self) -> Iterator[Metric]:
        yield _build_metric(
            "export_lag_seconds",
            "How far a view's Delta Lake table is behind the view.",
            ["view"],
            [([item.view_name], item.lag_seconds) for item in self._status.exports],
        )
        yield _build_metric(
            "export_error",
            "1 if an error has stopped the export.",
            ["view"],
            [([item.view_name], item.error is not None) for item in self._status.exports],
        )

    def _collect_verification(self) -> Iterator[Metric]:
        tables = [([item.view_name, item.table or ""], item) for item in self._status.verification]
        yield _build_metric(
            "verified_timestamp_seconds",
            "When a scheduled comparison last found no difference, or 0.",
            ["view", "table"],
            [(labels, item.verified_at or 0) for labels, item in tables],
        )
        yield _build_metric(
            "verification_differs",
            "1 if the last scheduled comparison found a difference.",
            ["view", "table"],
            [(labels, item.difference is not None) for labels, item in tables],
        )

    def _collect_mirrors(self) -> Iterator[Metric]:
        published = [view for view in self._status.views if view.version is not None]
        reports = {(view.name, report.table): report for view in published for report in view.access}
        yield _build_metric(
            "mirror_access_path",
            "1 for the access path of a view's mirror of a table.",
            ["view", "table", "path"],
            [([*key, path], report.path == path) for key, report in reports.items() for path in ACCESS_PATHS],
        )
        sizes = [(key, report.byte_count) for key, report in reports.items()]
        yield _build_metric(
            "mirror_bytes", "The size that max_mirror_bytes limits.", ["view", "table"], sizes
        )

    def _collect_egress(self) -> Iterator[Metric]:
        queries: list[_Sample] = []
        sizes: list[_Sample] = []
        costs: list[_Sample] = []
        for item in self._status.sources:
            for total in item.egress:
                key = [item.source, item.shard, total.cause]
                queries.append((key, total.query_count))
                for link, size in (
                    ("source", total.source_byte_count),
                    ("forwarded", total.forwarded_byte_count),
                ):
                    sizes.append(([*key, link], size))
                    costs.append(([*key, link], compute_cost(size, item.cost_per_gb)))
        labels = ["source", "shard", "cause"]
        yield _build_metric("egress_queries_total", "Requests to the source.", labels, queries)
        yield _build_metric("egress_bytes_total", "Bytes into and out of capture.", [*labels, "link"], sizes)
        yield _build_metric(
            "egress_cost_total", "Their price at egress_cost_per_gb.", [*labels, "link"], costs
        )

    def _collect_sources(self) -> Iterator[Metric]:
        sources, labels = self._status.sources, ["source", "shard"]
        yield _build_metric(
            "capture_up",
            "1 while the shard's log is being read.",
            labels,
            [([item.source, item.shard], item.error is None) for item in sources],
        )
        yield _build_metric(
            "capture_waiting",
            "1 while a wait of the shard's capture has lasted for 10 seconds.",
            labels,
            [([item.source, item.shard], item.wait is not None) for item in sources],
        )
        for name, help_text, attribute in (
            ("capture_lag_seconds", "How far the stored log is behind the source.", "lag_seconds"),
            ("capture_changes_total", "Row changes read from the log.", "change_count"),
        ):
            samples = [([item.source, item.shard], getattr(item, attribute)) for item in sources]
            yield _build_metric(name, help_text, labels, samples)
