"""The capture of one source shard, for as long as its process holds the shard's lease."""

import logging
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from msgspec.structs import replace

from crossfeed.catalog.digests import find_reconfigured_mirrors
from crossfeed.catalog.source_catalog import merge_tables
from crossfeed.cluster.capture.backfill import BackfillError
from crossfeed.cluster.capture.coordinator_client import CoordinatorClient
from crossfeed.cluster.capture.counters import CaptureTotals
from crossfeed.cluster.capture.coverage import update_coverage
from crossfeed.cluster.capture.heads import HeadService
from crossfeed.cluster.capture.identity import (
    drop_logs_of_moved_shards,
    find_previous_url,
    is_url_edited,
    matches_last_url,
    store_database_id,
    verify_identity,
)
from crossfeed.cluster.capture.location_requests import find_requested_locations, read_other_records
from crossfeed.cluster.capture.lookups import LookupService
from crossfeed.cluster.capture.previous_logs import PreviousLogs
from crossfeed.cluster.capture.repair_groups import RepairGroups
from crossfeed.cluster.capture.retention import (
    BackfillRequest,
    abandon_log,
    find_garbage,
    find_readers,
    has_finished_scans,
    list_backfill_requests,
)
from crossfeed.cluster.capture.session import CaptureSession, UnreadableStateError
from crossfeed.cluster.capture.suspensions import Suspensions
from crossfeed.cluster.capture.url_files import UrlFiles
from crossfeed.cluster.configuration.reload import ConfigWatcher
from crossfeed.cluster.runtime.backoff import Backoff
from crossfeed.cluster.runtime.lease import Lease
from crossfeed.cluster.runtime.node import Node, RepeatedErrorLog
from crossfeed.cluster.runtime.restoration import catch_up_capture_record
from crossfeed.cluster.transport.messages import CaptureReport, HeadRead
from crossfeed.cluster.transport.record_relay import get_batch_duration
from crossfeed.cluster.transport.view_relay import ViewFollower
from crossfeed.config.definitions import UNKNOWN_URL
from crossfeed.config.pipeline import Config
from crossfeed.model.errors import (
    CrossfeedError,
    DataError,
    FencedError,
    LogGapError,
    TableRedefinedError,
    TransientError,
)
from crossfeed.model.schema import TableSchema
from crossfeed.sources.base import Source
from crossfeed.sources.registry import create_source
from crossfeed.storage.history import UNCOPIED_CATALOG_KEY, compute_clock_number, get_era, read_history
from crossfeed.storage.marker import check_marker
from crossfeed.storage.object_store import LARGE_PROBE_SIZE, ObjectStoreError
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.record_copies import RecordCopier
from crossfeed.storage.records import CaptureRecord, ShardId, ViewDefinition, ViewSnapshot
from crossfeed.storage.segments import Segment, Stream
from crossfeed.storage.temporary_files import translate_full_disk

_TRANSIENT_RETRY_DELAY = 0.5
_PERMANENT_RETRY_DELAY = 10.0
HANDOVER_TIMEOUT = 10.0
_UNREADABLE_STATE_TIMEOUT = 15.0
_MAX_HEALTHY_LAG = 1.5
_CATALOG_COPY_TIMEOUT, _CATALOG_COPY_POLL_INTERVAL = 5.0, 0.1
_CATALOG_POLL_INTERVAL = 1.0
_WAIT_POLL_INTERVAL = 1.0
_GARBAGE_COLLECTION_INTERVAL = 5.0
_LOCATION_REQUEST_POLL_INTERVAL = 5.0
_GAP_BACKOFF_DELAYS = (2.0, 600.0)
"""Between new logs whose repairs do not finish. One that finishes ends the delay."""
_logger = logging.getLogger(__name__)


def has_shard(config: Config, shard_id: ShardId) -> bool:
    urls = config.sources[shard_id.source].urls if shard_id.source in config.sources else []
    return 0 <= shard_id.shard < len(urls) and urls[shard_id.shard] != UNKNOWN_URL


def get_url(config: Config, shard_id: ShardId) -> str:
    return config.sources[shard_id.source].urls[shard_id.shard]


class ActiveCapture:
    """Runs sessions, one after another. Returns once the shard is neither configured nor read by a view."""

    def __init__(
        self,
        node: Node,
        watcher: ConfigWatcher,
        shard_id: ShardId,
        lease: Lease,
        coordinator: CoordinatorClient,
        totals: CaptureTotals,
        lookups: LookupService,
        heads: HeadService,
        earlier_configs: Sequence[Config],
    ) -> None:
        self._node = node
        self._watcher = watcher
        self._shard_id = shard_id
        self._lease = lease
        self._coordinator = coordinator
        self._totals = totals
        self._lookups = lookups
        self._heads = heads
        self._suspensions = Suspensions()
        self._repair_groups = RepairGroups(shard_id)
        self._gap_backoff = Backoff(*_GAP_BACKOFF_DELAYS)
        self._errors = RepeatedErrorLog("capture")
        self._is_blocked = False
        self._wait_message: str | None = None
        self._report_lock = threading.RLock()  # Keeps the reported records in order.
        self._is_reported = False  # The last report has also registered its record.
        self._complete_at = 0.0
        self._last_success_at = time.monotonic()
        self._state_unreadable_since: float | None = None
        self._has_stopped = threading.Event()
        self._is_record_current = False
        empty = CaptureRecord(0, Stream(f"{shard_id.key}/log"), Stream(f"{shard_id.key}/state"))
        self._record = OwnedRecord.acquire(
            node.storage.metadata,
            shard_id.key,
            CaptureRecord,
            lambda stored: replace(stored, writer=stored.writer + 1) if stored else empty,
        )
        # The log may have to be released, with the newest credentials for its URL.
        matching = [
            item for item in earlier_configs if matches_last_url(get_url(item, shard_id), self._record.value)
        ]
        self._config = self._seen_config = matching[-1] if matching else node.config
        self._source = self._create_source()
        url_files = UrlFiles(node.config.local_directory, node.storage.pipeline_id, shard_id)
        self._previous_logs = PreviousLogs(
            url_files, self._source, [get_url(item, shard_id) for item in earlier_configs]
        )
        self._requested_locations: frozenset[str] = frozenset()
        self._view_follower = ViewFollower(node.storage.metadata, shard_id, coordinator.request_views)
        self._views = self._view_follower.views

    def run(self) -> None:
        threading.Thread(target=self._maintain_periodically, daemon=True).start()
        threading.Thread(target=self._report_waits, daemon=True).start()
        if self._record.value.writer == 0:  # The first batch may have to wait for the compiler.
            self._send_report(None)
        self._heads.is_active = True
        try:
            while has_shard(self._watcher.file_config, self._shard_id) or self._record.value.checkpoint:
                self._lease.check()
                views = self._views
                self._follow_config(views)
                started_at = time.monotonic()
                try:
                    with translate_full_disk():
                        self._run_session(views)
                except FencedError:
                    raise
                except TableRedefinedError as error:
                    _logger.warning("%s", error)
                except BackfillError as error:
                    self._suspensions.add(error, list_backfill_requests(self._views, self._shard_id))
                except UnreadableStateError as error:
                    self._handle_unreadable_state(error, views)
                except ObjectStoreError as error:
                    self._handle_error(error, views)
                    self._wait_for_store()
                except CrossfeedError as error:
                    if isinstance(error, TransientError):
                        self._heads.add_observation(started_at, HeadRead(self._get_generation(), None))
                    self._handle_error(error, views)
                    has_lasted = time.monotonic() - self._last_success_at > HANDOVER_TIMEOUT
                    if has_lasted and isinstance(error, TransientError) and self._node.config.metadata:
                        raise  # A standby may be able to reach what this process cannot.
        finally:
            self._heads.is_active = False
            self._has_stopped.set()

    def _handle_unreadable_state(self, error: UnreadableStateError, views: ViewSnapshot) -> None:
        """The log cannot continue without the state. A store may deny an object for a while, though."""
        self._state_unreadable_since = self._state_unreadable_since or time.monotonic()
        is_lost = time.monotonic() - self._state_unreadable_since > _UNREADABLE_STATE_TIMEOUT
        self._handle_error(LogGapError(error.message) if is_lost else error, views)

    @property
    def _batch_duration(self) -> float:
        return get_batch_duration(self._config, self._coordinator.range_count)

    def _get_generation(self) -> int:
        record = self._record.value
        return record.checkpoint.position.generation if record.checkpoint else record.first_generation

    def _wait_for_store(self) -> None:
        """Delay the next session, whose first write would otherwise hang in the same stall."""
        deadline = time.monotonic() + HANDOVER_TIMEOUT  # A slow link can fail probes and still take writes.
        while time.monotonic() < deadline and not self._node.storage.objects.probe_writes(LARGE_PROBE_SIZE):
            self._lease.check()
            time.sleep(_TRANSIENT_RETRY_DELAY * self._config.polling_scale)
        self._last_success_at = time.monotonic()

    def _follow_config(self, views: ViewSnapshot) -> bool:
        """Adopt the catalog's definitions or a reloaded file. Return whether the source's section changed.

        A shard that has been removed keeps its last settings, with which its log is released.
        """
        config, name = self._watcher.adopt_definitions(views.catalog.applied), self._shard_id.source
        if config is not self._seen_config:
            self._seen_config = config
            self._suspensions.clear()
            self._gap_backoff.reset()
        if not has_shard(config, self._shard_id) or config.sources[name] == self._config.sources[name]:
            return False
        if self._is_renumbered(get_url(config, self._shard_id)):
            return False
        self._config = config
        self._source = self._create_source()
        return True

    def _is_renumbered(self, url: str) -> bool:
        """Return whether `url` may be another shard's, as the file has other shards than the catalog."""
        sources = (
            config.sources.get(self._shard_id.source)
            for config in (self._watcher.file_config, self._watcher.config)
        )
        shard_counts = {len(source.urls) for source in sources if source}
        return len(shard_counts) > 1 and is_url_edited(url, self._record.value)

    def _create_source(self) -> Source:
        config = self._config.sources[self._shard_id.source]
        return create_source(*self._shard_id, config, self._node.storage.pipeline_id, self._totals.meter)

    def _find_conflict(self, config: Config, views: ViewSnapshot) -> ViewDefinition | None:
        """Return a build that was planned for other settings of this shard's tables than `config` has."""
        for definition in find_readers(views, self._shard_id):
            reconfigured = find_reconfigured_mirrors(config, definition)
            if any(mirror in reconfigured for mirror in definition.get_captured_mirrors(self._shard_id)):
                return definition
        return None

    def _run_session(self, views: ViewSnapshot) -> None:
        """Capture until the catalog needs other tables or another backfill."""
        if not self._is_record_current:
            self._catch_up_record()
        tables = self._get_tables(views)
        if not tables:
            self._release_source()
            self._send_report(None)
            time.sleep(_TRANSIENT_RETRY_DELAY * self._config.polling_scale)
            return
        requests = self._list_runnable_requests(views)
        with self._open_session(tables, requests, views) as session:
            while True:
                self._lease.check()
                session.previous_url_digests = frozenset(self._previous_logs.list_previous_urls(self._source))
                session.capture_batch(self._batch_duration, views)
                if probe := session.last_probe:  # The batch shows that the probed server has this log.
                    self._heads.add_observation(probe[0], HeadRead(*probe[1]))
                self._reset_backoff_if_repaired()
                self._suspensions.observe_changes(session.changed_at)
                if not self._requested_locations <= self._record.value.compared_locations:
                    self._requested_locations = frozenset()
                    return  # `verify_identity` answers the request.
                if views is not self._views:
                    catalog, views = views.catalog, self._views
                    if self._follow_config(views):
                        return
                    runnable = self._list_runnable_requests(views)
                    has_other_tables = views.catalog != catalog and self._get_tables(views) != tables
                    if has_other_tables or not set(runnable) <= set(session.requests):
                        return

    def _catch_up_record(self) -> None:
        """The metadata may be a backup that lacks only this shard's last writes."""
        storage, stored = self._node.storage, self._record.value
        check_marker(storage)
        try:
            record = catch_up_capture_record(storage.objects, self._shard_id, stored)
        except ObjectStoreError as error:
            if not self._config.storage.extra_buckets:
                raise
            # A listing needs both of the shard's buckets, and the log needs only one.
            _logger.warning("continuing from the record in the metadata store: %s", error)
            record = replace(stored, writer=max(stored.writer, compute_clock_number(get_era(stored.writer))))
        if record != stored:
            self._record.write(record)
        self._is_record_current = True

    def _store_coverage(self, tables: list[TableSchema], views: ViewSnapshot) -> None:
        """The catalog of `views` must have its copy. See `coverage`."""
        builds = [item.build for item in find_readers(views, self._shard_id)]
        history = read_history(self._node.storage.metadata).record
        if (record := update_coverage(self._record.value, tables, builds, history)) != self._record.value:
            self._record.write(record)

    def _reset_backoff_if_repaired(self) -> None:
        if has_finished_scans(self._record.value):
            self._gap_backoff.reset()

    def _list_runnable_requests(self, views: ViewSnapshot) -> list[BackfillRequest]:
        requests = self._suspensions.select_runnable(list_backfill_requests(views, self._shard_id))
        requests = self._repair_groups.select_complete(requests, views, self._record.value, time.monotonic())
        return [item for item in requests if item.table.name not in self._record.value.table_errors]

    def _wait_for_catalog_copy(self) -> None:
        """After a start with an edited file, the coordinator's first commit writes the copy."""
        deadline = time.monotonic() + _CATALOG_COPY_TIMEOUT
        while self._node.storage.metadata.get(UNCOPIED_CATALOG_KEY):
            if time.monotonic() > deadline:
                raise TransientError("the coordinator has yet to copy the last catalog to the object store")
            self._lease.check()
            time.sleep(_CATALOG_COPY_POLL_INTERVAL)

    @contextmanager
    def _open_session(
        self, tables: list[TableSchema], requests: list[BackfillRequest], views: ViewSnapshot
    ) -> Iterator[CaptureSession]:
        if self._is_renumbered(self._source.context.url):
            raise TransientError(
                f"{self._source.context.label} has another URL, in a file whose shards are not applied",
                "Apply that file, or restore the previous one.",
            )
        check_marker(self._node.storage)
        self._wait_for_catalog_copy()
        self._store_coverage(tables, views)
        store = self._node.storage.objects
        names = [table.name for table in tables]
        database_id = verify_identity(self._source, names, self._record, self._node.storage.metadata)
        drop_logs_of_moved_shards(self._source, database_id, self._node.storage.metadata)
        self._previous_logs.register_url(self._source, self._record.value)
        session = CaptureSession(
            self._source,
            store,
            self._record,
            tables,
            requests,
            views,
            self._totals,
            self._report_progress,
            self._node.clock.get_time,
            database_id,
            self._register_record if self._node.config.metadata or self._config.polling_scale > 1 else None,
        )
        self._lookups.session, self._state_unreadable_since = session, None
        try:
            with self._previous_logs.release_during_session(self._source, database_id, self._record.value):
                store_database_id(self._source, database_id, self._record)
                yield session
        finally:
            session.close()
            self._lookups.session = None
            self._source.context.waits.clear()

    def _get_tables(self, views: ViewSnapshot) -> list[TableSchema]:
        if definition := self._find_conflict(self._config, views):
            raise TransientError(
                f"the tables of view {definition.name!r} are configured differently in this capture's file",
                "Update that file, and run `crossfeed apply`.",
            )
        return merge_tables(views.catalog.definitions).get(self._shard_id, [])

    def _handle_error(self, error: CrossfeedError, views: ViewSnapshot) -> None:
        """Report `error`. Start a new log if the old one can never get past it, and otherwise wait."""
        self._reset_backoff_if_repaired()  # The session's last write may have finished the repair.
        is_log_unusable = self._record.value.checkpoint is not None and (
            isinstance(error, LogGapError) or (isinstance(error, DataError) and self._source.logs_every_write)
        )
        self._send_report(str(error), is_blocked=not isinstance(error, TransientError))
        if is_log_unusable and self._gap_backoff.is_due():
            try:
                # Another database lacks the tables, and the checkpoint must be kept for the right one.
                # But a shard that now has the previous URL may need the capacity of this log's slot.
                if not find_previous_url(self._source, self._record.value):
                    self._source.check_new_log(self._get_tables(views))
            except CrossfeedError as cause:
                self._send_report(f"{error.message}; repair cannot start: {cause}", is_blocked=True)
            else:
                _logger.warning("starting a new log, and repairing the views from it")
                self._suspensions.clear()  # The change that corrects a table may be in the gap.
                self._gap_backoff.record_attempt()
                self._record.write(abandon_log(self._record.value, str(error)))
                self._send_report(str(error))
                return
        is_postponed = is_log_unusable and not self._gap_backoff.is_due()
        delay = _TRANSIENT_RETRY_DELAY if isinstance(error, TransientError) else _PERMANENT_RETRY_DELAY
        deadline = time.monotonic() + delay
        while (
            time.monotonic() < deadline
            and not (is_postponed and self._gap_backoff.is_due())
            and self._views.catalog == views.catalog
            and self._watcher.config is self._seen_config
        ):
            time.sleep(0.1)

    def _release_source(self) -> None:
        """Stop holding the log of a source that no view reads any more."""
        record = self._record.value
        if record.checkpoint is None:
            return
        record = replace(
            record,
            writer=record.writer + 1,
            backfills=(),
            locations=frozenset(),
            database_id="",
            last_offsets=record.collect_last_offsets(),
        )
        self._record.write(record)
        self._source.drop()
        self._previous_logs.release_all(self._source, record)
        self._record.write(abandon_log(record, "no view read the source for a time"))
        _logger.info("no view reads %s, so its log has been released", self._source.context.label)

    def _report_progress(self, complete_at: float) -> None:
        self._complete_at, self._last_success_at = complete_at, time.monotonic()
        max_lag = _MAX_HEALTHY_LAG + self._batch_duration
        self._lease.report_progress(is_behind=self._node.clock.get_time() - complete_at > max_lag)
        with self._report_lock:
            if self._is_reported:
                self._errors.set_error(None)
                self._is_blocked = self._is_reported = False
            else:
                self._send_report(None)

    def _register_record(self, record: CaptureRecord) -> None:
        """Write the `record` of a batch through the coordinator, or else directly."""
        session = self._lookups.session
        assert session is not None
        with self._report_lock:
            report = self._build_report(self._record.revision, record, dict(session.unreported_segments))
            self._is_reported = True
        if revision := self._coordinator.register_batch(report):
            session.unreported_segments = {}
        else:
            self._is_reported = False
        self._record.finish_relayed_write(record, revision)

    def _send_report(self, error: str | None, is_blocked: bool = False) -> None:
        with self._report_lock:
            self._errors.set_error(error)
            self._is_blocked, self._is_reported = is_blocked, False
            revision, record = self._record.revision, self._record.value
            record = replace(record, complete_at=self._complete_at or record.complete_at)
            segments = {}
            if session := self._lookups.session:
                segments, session.unreported_segments = session.unreported_segments, {}
            report = self._build_report(revision, record, segments)
            self._coordinator.send_report(replace(report, error=error, is_blocked=is_blocked))

    def _build_report(
        self, revision: int, record: CaptureRecord, segments: dict[str, Segment]
    ) -> CaptureReport:
        session = self._lookups.session
        return CaptureReport(
            self._shard_id,
            record,
            None,
            self._totals.get_counters(),
            backfill_errors=self._suspensions.list_errors(record),
            history_start=session.history_start if session else None,
            segments=segments,
            wait=self._wait_message,
            unreadable_object_names=self._suspensions.list_unreadable_objects(),
            catalog_revision=self._views.catalog_revision,
            warnings=self._previous_logs.list_failures(),
            revision=revision,
        )

    def _report_waits(self) -> None:
        """Log and report each change of the overdue waits. The threads that wait cannot do that."""
        while not self._has_stopped.wait(_WAIT_POLL_INTERVAL):
            session = self._lookups.session
            silent_seconds = time.monotonic() - self._last_success_at
            if session and silent_seconds > _MAX_HEALTHY_LAG + self._batch_duration:
                self._lease.report_progress(is_behind=True)  # A standby may have a route to the source.
            error = session.background_error if session else None
            if isinstance(error, TransientError) and not self._errors.message:
                self._send_report(str(error))  # The log's thread may take another timeout to notice.
            context = self._source.context
            subject = context.waits.describe_overdue()
            message = subject and f"the capture of {context.label} is waiting for {subject}"
            if message != self._wait_message:
                _logger.log(logging.WARNING if message else logging.INFO, message or "the wait has ended")
                with self._report_lock:
                    self._wait_message = message
                    self._send_report(self._errors.message, self._is_blocked)

    def _maintain_periodically(self) -> None:
        """Follow the catalog and delete garbage, without delaying the log."""
        storage, scale = self._node.storage, self._node.config.polling_scale
        collected_at, collected_state, polled_at = 0.0, None, 0.0
        while not self._has_stopped.wait(_CATALOG_POLL_INTERVAL * scale):
            try:
                self._views = self._view_follower.refresh_views()
                is_poll_due = time.monotonic() - polled_at >= _LOCATION_REQUEST_POLL_INTERVAL * scale
                if is_poll_due and self._view_follower.may_be_awaited:
                    other_records = read_other_records(self._source, storage.metadata)
                    self._requested_locations = find_requested_locations(self._source, other_records)
                    polled_at = time.monotonic()
                record = self._record.value
                state = (
                    record.writer,
                    record.log.first_sequence,
                    record.state.first_sequence,
                    len(record.backfills),
                )
                if (
                    self._is_record_current
                    and state != collected_state
                    and time.monotonic() - collected_at >= _GARBAGE_COLLECTION_INTERVAL * scale
                ):
                    names = storage.objects.list_names(self._shard_id.key)
                    if (record := self._record.value).checkpoint is None and record.gap_cause:
                        # The last segment, which has the previous record, is garbage too.
                        RecordCopier(storage.objects, self._shard_id.key).write_copy(record.writer, record)
                    storage.objects.delete(find_garbage(record, names))
                    collected_at, collected_state = time.monotonic(), state
            except TransientError as error:
                _logger.warning("%s", error)
