"""The coordinator's monitoring: it samples the status every second, publishes it, and keeps its history.

Sampling runs on the coordinator's event loop and does no I/O. It replaces immutable values, which the
HTTP server's threads and the publishing thread read, so neither can delay a version.
"""

import asyncio
import logging
import secrets
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.config.pipeline import Config
from crossfeed.model.addresses import Address
from crossfeed.model.errors import CrossfeedError
from crossfeed.monitoring.node_history import NodeHistory
from crossfeed.monitoring.report import STATUS_KEY, NodeStatus, PipelineStatus, decode_status, encode_status
from crossfeed.monitoring.sampler import StatusSampler, add_unreported_views, describe_exports, list_nodes
from crossfeed.storage.definition_records import read_request_state
from crossfeed.storage.export_record import ExportRecord, read_export_records
from crossfeed.storage.metadata_store import ABSENT, MetadataStore
from crossfeed.storage.owned_record import read_record
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import Catalog, ViewDefinition, read_catalog
from crossfeed.storage.verification_record import VERIFICATION_KEY, VerificationRecord

SAMPLE_INTERVAL = 1.0
_HISTORY_LENGTH = 900
_LIVENESS_TIMEOUT = 30.0
_MAX_SAMPLE_AGE = 10.0
_MIN_STALL_SECONDS, _RECONNECTION_SECONDS = 3.0, 10.0
_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class HistoryPoint:
    """Values by source name. Lag is the maximum over shards and published views, and rates are sums."""

    time: float
    lag_seconds: dict[str, float]
    changes_per_second: dict[str, float]
    forwarded_bytes_per_second: dict[str, float]

    @staticmethod
    def from_status(status: PipelineStatus) -> "HistoryPoint":
        point = HistoryPoint(status.time, {}, defaultdict(float), defaultdict(float))
        for item in (item for view in status.views for item in view.positions if item.has_known_lag):
            point.lag_seconds[item.source] = max(point.lag_seconds.get(item.source, 0.0), item.lag_seconds)
        for capture in status.sources:
            point.changes_per_second[capture.source] += capture.changes_per_second
            point.forwarded_bytes_per_second[capture.source] += capture.forwarded_bytes_per_second
        return point


def find_recent_page_url(metadata: MetadataStore) -> str | None:
    """Return the page of the coordinator that is active, or was a moment ago."""
    with suppress(CrossfeedError):
        if entry := metadata.get(STATUS_KEY):
            status = decode_status(entry.value)
            return status.page_url if time.time() - status.time < _LIVENESS_TIMEOUT else None
    return None


class Monitor:
    def __init__(self, get_config: Callable[[], Config], storage: PipelineStorage) -> None:
        self._get_config = get_config
        self.status = PipelineStatus(storage.pipeline_id, time.time(), False, ())
        self.history: tuple[HistoryPoint, ...] = ()
        self._catalog = Catalog()
        self._storage = storage
        self._get_fenced_metadata: Callable[[], MetadataStore | None] = lambda: None
        self._export_records: dict[str, ExportRecord] = {}
        self._verification = VerificationRecord()
        self._sampler = StatusSampler()
        self._node_history: NodeHistory | None = None
        self._definitions_revision: int | None = None
        self._definitions_problem: str | None = None
        self._active_page_url: str | None = None
        self._get_membership: Callable[[], Membership | None] = lambda: None
        self._coordinator_address = ""
        self._sampled_at = time.monotonic()
        self._reconnected_at = 0.0
        self._process_id = secrets.token_hex(4)

    @property
    def config(self) -> Config:
        return self._get_config()

    @property
    def definitions(self) -> tuple[ViewDefinition, ...]:
        return self._catalog.definitions

    @property
    def is_live(self) -> bool:
        """Whether the coordinator's event loop still runs."""
        return time.monotonic() - self._sampled_at < _LIVENESS_TIMEOUT

    @property
    def has_recent_sample(self) -> bool:
        return time.monotonic() - self._sampled_at < _MAX_SAMPLE_AGE

    @property
    def may_have_successor(self) -> bool:
        return (membership := self._get_membership()) is not None and membership.may_have_successor()

    def attach_coordinator(
        self,
        address: Address,
        get_membership: Callable[[], Membership | None],
        get_fenced_metadata: Callable[[], MetadataStore | None],
    ) -> None:
        """Both functions return None while the coordinator is a standby."""
        self._coordinator_address, self._get_membership = str(address), get_membership
        self._get_fenced_metadata = get_fenced_metadata

    async def run(self, page_url: str) -> None:
        publication: asyncio.Future[None] | None = None
        while True:
            self._sample_status(page_url)
            if publication is None or publication.done():
                action = self._publish_status if self.status.is_running else self._find_active_page
                publication = asyncio.ensure_future(asyncio.to_thread(action))
            await asyncio.sleep(SAMPLE_INTERVAL)

    def _sample_status(self, page_url: str) -> None:
        if time.monotonic() - self._sampled_at > _MIN_STALL_SECONDS:
            self._reconnected_at = time.monotonic() + _RECONNECTION_SECONDS
        has_stalled = time.monotonic() < self._reconnected_at
        now, pipeline_id, self._sampled_at = time.time(), self._storage.pipeline_id, time.monotonic()
        membership, catalog = self._get_membership(), self._catalog
        if membership is None:
            active_url = None if self._active_page_url == page_url else self._active_page_url
            self.status = PipelineStatus(pipeline_id, now, False, (), page_url=active_url)
            self._node_history, self._sampler, self._catalog = None, StatusSampler(), Catalog()
            return
        config, history = self.config, self._node_history or NodeHistory(None)
        lag_time, definitions = membership.get_time(), catalog.definitions
        sources = tuple(self._sampler.sample_sources(config, membership, definitions, lag_time, has_stalled))
        nodes = (
            NodeStatus("coordinator", self._coordinator_address, "", self._process_id),
            *list_nodes(membership),
        )
        minimum_counts = dict.fromkeys(("coordinator", "worker", "gateway", "compactor"), 1)
        minimum_counts |= {"capture": len(sources), "exporter": min(len(config.exports), 1)}
        maximum_counts = {"capture": sum(len(source.urls) for source in config.sources.values())}
        if not config.exports:
            maximum_counts["exporter"] = 0
        self.status = PipelineStatus(
            pipeline_id,
            now,
            True,
            add_unreported_views(self._sampler.sample_views(membership, definitions, lag_time), catalog),
            sources,
            nodes,
            page_url,
            tuple(describe_exports(config, self._export_records, membership, now)),
            roles=history.add_sample(nodes, minimum_counts, now, has_stalled, maximum_counts),
            events=tuple(history.events),
            currency=config.monitoring.currency,
            definitions_revision=self._definitions_revision,
            definitions_problem=self._definitions_problem,
            queries={str(item.address): item.queries for item in membership.served_reports.values()},
            verification=self._verification.tables,
        )
        self.history = (*self.history[1 - _HISTORY_LENGTH :], HistoryPoint.from_status(self.status))

    def _find_active_page(self) -> None:
        self._active_page_url = find_recent_page_url(self._storage.metadata)

    def _publish_status(self) -> None:
        """Store the status for `crossfeed status`, and learn the current catalog."""
        if (metadata := self._get_fenced_metadata()) is None:
            return
        try:
            catalog, problem = read_catalog(metadata), read_request_state(metadata).problem
            self._definitions_revision = catalog.applied.revision if catalog.applied else None
            self._definitions_problem = str(problem) if problem else None
            self._export_records = read_export_records(metadata, self.config)
            if self.config.verification and (
                verification := read_record(metadata, VERIFICATION_KEY, VerificationRecord)
            ):
                self._verification = verification
            entry = metadata.get(STATUS_KEY)
            if self._node_history is None:  # The next sample continues the predecessor's.
                if previous := decode_status(entry.value) if entry else None:
                    self._sampler.served_versions.continue_status(previous)
                self._node_history, self._catalog = NodeHistory(previous), catalog
                return
            self._catalog = catalog
            metadata.compare_and_swap(
                STATUS_KEY, entry.revision if entry else ABSENT, encode_status(self.status)
            )
        except CrossfeedError as error:
            _logger.debug("cannot publish the status: %s", error)
