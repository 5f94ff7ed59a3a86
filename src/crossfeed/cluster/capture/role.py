"""The capture process of one source shard. It waits as a standby until it holds the shard's lease."""

import asyncio
import logging
import threading
import time
from collections.abc import Callable
from contextlib import closing

from msgspec.structs import replace

from crossfeed.cluster.capture.counters import CountingObjectStore, get_counters
from crossfeed.cluster.capture.retention import find_garbage, find_missing_backfills, find_readers
from crossfeed.cluster.capture.session import CaptureSession
from crossfeed.cluster.catalog import SourceCatalog, compute_table_digests, merge_tables
from crossfeed.cluster.lease import HANDOVER_DELAY, Lease
from crossfeed.cluster.messages import CaptureReport
from crossfeed.cluster.node import CoordinatorLink, Node, RepeatedErrorLog, ignore_message
from crossfeed.model.errors import ConfigError, CrossfeedError, FencedError, TransientError
from crossfeed.model.schema import TableSchema
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.records import CaptureRecord, ShardId, ViewSnapshot, read_view_snapshot
from crossfeed.storage.segments import Stream

_TRANSIENT_RETRY_DELAY = 0.5
_PERMANENT_RETRY_DELAY = 10.0
_HANDOVER_TIMEOUT = 10.0
_CATALOG_POLL_INTERVAL = 1.0
_GARBAGE_COLLECTION_INTERVAL = 5.0
_logger = logging.getLogger(__name__)


class _ActiveCapture:
    """Runs sessions, one after another, until `lease` is lost."""

    def __init__(
        self, node: Node, shard_id: ShardId, lease: Lease, report: Callable[[CaptureReport], None]
    ) -> None:
        self._node = node
        self._shard_id = shard_id
        self._lease = lease
        self._report = report
        self._source = SourceCatalog(node.config, node.storage.pipeline_id).create_source(shard_id)
        self._errors = RepeatedErrorLog("capture")
        self._complete_at = 0.0
        self._last_success_at = time.monotonic()
        self._has_stopped = threading.Event()
        empty = CaptureRecord(0, Stream(f"{shard_id.key}/log"), Stream(f"{shard_id.key}/state"))
        self._record = OwnedRecord.acquire(
            node.storage.metadata,
            shard_id.key,
            CaptureRecord,
            lambda stored: replace(stored, writer=stored.writer + 1) if stored else empty,
        )
        self._views = read_view_snapshot(node.storage.metadata)

    def run(self) -> None:
        threading.Thread(target=self._maintain_periodically, daemon=True).start()
        try:
            while True:
                self._lease.check()
                try:
                    self._run_session()
                except FencedError:
                    raise
                except CrossfeedError as error:
                    self._send_report(str(error))
                    has_lasted = time.monotonic() - self._last_success_at > _HANDOVER_TIMEOUT
                    if has_lasted and isinstance(error, TransientError) and self._node.config.metadata:
                        raise  # A standby may be able to reach what this process cannot.
                    time.sleep(
                        _TRANSIENT_RETRY_DELAY
                        if isinstance(error, TransientError)
                        else _PERMANENT_RETRY_DELAY
                    )
        finally:
            self._has_stopped.set()

    def _run_session(self) -> None:
        """Capture until the catalog needs other tables or another backfill."""
        views = self._views
        tables = self._get_tables(views)
        if not tables:
            self._release_source()
            time.sleep(_TRANSIENT_RETRY_DELAY)
            return
        missing = find_missing_backfills(self._record.value, views, self._shard_id)
        interval = self._node.config.cluster.version_interval_seconds
        store = CountingObjectStore(self._node.storage.objects)
        with closing(CaptureSession(self._source, store, self._record, tables, missing)) as session:
            while True:
                self._lease.check()
                session.capture_batch(interval, views)
                self._complete_at, self._last_success_at = session.complete_at, time.monotonic()
                self._send_report(None)
                if views is not self._views:
                    views = self._views
                    missing = find_missing_backfills(self._record.value, views, self._shard_id)
                    if self._get_tables(views) != tables or missing != session.missing_backfills:
                        return

    def _get_tables(self, views: ViewSnapshot) -> list[TableSchema]:
        readers = find_readers(views, self._shard_id)
        for definition in readers:
            if definition.table_digests != compute_table_digests(self._node.config, definition.plan):
                raise TransientError(
                    f"the tables of view {definition.name!r} are configured differently on the coordinator",
                    "Restart every node with the same configuration file.",
                )
        return merge_tables(readers).get(self._shard_id, [])

    def _release_source(self) -> None:
        """Stop holding the log of a source that no view reads any more."""
        record = self._record.value
        if record.checkpoint is None:
            return
        log, state = (replace(item, first_sequence=item.next_sequence) for item in (record.log, record.state))
        self._record.write(replace(record, writer=record.writer + 1))
        self._source.drop()
        self._record.write(CaptureRecord(record.writer + 1, log, state))
        _logger.info("no view reads %s, so its log has been released", self._source.context.label)

    def _send_report(self, error: str | None) -> None:
        self._errors.set_error(error)
        record = self._record.value
        complete_at = self._complete_at or record.complete_at
        record = replace(record, complete_at=complete_at)
        self._report(CaptureReport(self._shard_id, record, error, get_counters()))

    def _maintain_periodically(self) -> None:
        """Follow the catalog and delete garbage, without delaying the log."""
        storage = self._node.storage
        collected_at, collected_state = 0.0, None
        while not self._has_stopped.wait(_CATALOG_POLL_INTERVAL):
            try:
                self._views = read_view_snapshot(storage.metadata)
                record = self._record.value
                state = (
                    record.writer,
                    record.log.first_sequence,
                    record.state.first_sequence,
                    len(record.backfills),
                )
                if (
                    state != collected_state
                    and time.monotonic() - collected_at >= _GARBAGE_COLLECTION_INTERVAL
                ):
                    names = storage.objects.list_names(self._shard_id.key)
                    storage.objects.delete(find_garbage(self._record.value, names))
                    collected_at, collected_state = time.monotonic(), state
            except TransientError as error:
                _logger.warning("%s", error)


async def run_capture(node: Node, shard_id: ShardId) -> None:
    source = node.config.sources.get(shard_id.source)
    if source is None or not 0 <= shard_id.shard < len(source.urls):
        choices = [
            f"--source {name} --shard 0..{len(item.urls) - 1}" for name, item in node.config.sources.items()
        ]
        raise ConfigError(
            f"the configuration has no shard {shard_id.shard} of source {shard_id.source!r}",
            f"Use one of: {'; '.join(choices)}.",
        )
    loop = asyncio.get_running_loop()
    last_report: CaptureReport | None = None
    link = CoordinatorLink(node, ignore_message, lambda: last_report)

    def send_report(report: CaptureReport) -> None:
        nonlocal last_report
        last_report = report
        loop.call_soon_threadsafe(link.notify, report)

    def capture_while_elected() -> None:
        nonlocal last_report
        # A standby imports and compiles the connector now, which would otherwise delay its takeover.
        SourceCatalog(node.config, node.storage.pipeline_id).create_source(shard_id).compile_kernels()
        while True:
            lease = Lease(node.storage.metadata, f"leases/{shard_id.key}")
            try:
                _ActiveCapture(node, shard_id, lease, send_report).run()
            except (FencedError, TransientError) as error:
                _logger.warning("waiting as a standby: %s", error)
            finally:
                last_report = None
                lease.abandon()
            time.sleep(HANDOVER_DELAY)

    await asyncio.gather(link.run(), asyncio.to_thread(capture_while_elected))
