"""The exporter process. The holder of the lease runs a thread for each exported table.

Every exporter, also a standby, reports the pins in the tables' records to the coordinator. With no
exporter, the coordinator reads them itself, for `max_outage_seconds`. So the layers since a table's last
version outlast a takeover or a restart, and the successor need not rewrite the table.
"""

import asyncio
import logging
import threading
import time
from contextlib import suppress

from crossfeed.cluster.configuration.reload import ConfigWatcher
from crossfeed.cluster.runtime.backoff import Backoff
from crossfeed.cluster.runtime.lease import EXPORTER_LEASE_KEY, HANDOVER_DELAY, Lease
from crossfeed.cluster.runtime.node import (
    CoordinatorLink,
    Node,
    RepeatedErrorLog,
    ignore_message,
    retry_transient_errors,
)
from crossfeed.cluster.transport.messages import GatewayReport
from crossfeed.config.export import ExportConfig
from crossfeed.export.endpoints import EndpointProber
from crossfeed.export.exporter import TableExporter
from crossfeed.model.errors import (
    ConfigError,
    CrossfeedError,
    FencedError,
    TransientError,
    UnreadableObjectError,
)
from crossfeed.storage.export_record import read_export_records
from crossfeed.storage.marker import check_marker
from crossfeed.storage.object_store import ObjectStoreError
from crossfeed.storage.pipeline_guard import PipelineGuard
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import read_catalog

_POLL_INTERVAL = 0.2
_PIN_REPORT_INTERVAL = 1.0
_STORE_CHECK_INTERVAL = 5.0
_UNPUBLISHED_POLL_INTERVAL = 1.0
_COMMIT_CHECK_INTERVAL = 1.0
_MAX_RETRY_DELAY = 30.0
_logger = logging.getLogger(__name__)

_UnreadableObjects = dict[str, str]
"""By table URL, the view's object that the last attempt found missing or corrupt."""


async def run_exporter(node: Node, watcher: ConfigWatcher) -> None:
    """Return once no view asks for an export."""
    report = GatewayReport({}, is_exporter=True)
    unreadable_objects: _UnreadableObjects = {}
    link = CoordinatorLink(node, ignore_message, lambda: report)

    def adopt_definitions() -> None:
        watcher.adopt_definitions(read_catalog(node.storage.metadata).applied)

    async def report_pins() -> None:
        nonlocal report
        while True:
            with suppress(TransientError):
                await asyncio.to_thread(adopt_definitions)
                records = await asyncio.to_thread(read_export_records, node.storage.metadata, watcher.config)
                pins = sorted((pin for item in records.values() for pin in item.pins.items()), reverse=True)
                names = tuple(unreadable_objects.values())
                report = GatewayReport(dict(pins), is_exporter=True, unreadable_object_names=names)
                link.notify(report)
            await asyncio.sleep(_PIN_REPORT_INTERVAL)

    async def probe_endpoints() -> None:
        prober = EndpointProber(node.storage.metadata)
        while True:
            with suppress(CrossfeedError):  # The table's own thread reports these.
                await asyncio.to_thread(prober.unblock_endpoints, watcher.config)
            await asyncio.sleep(_STORE_CHECK_INTERVAL)

    await retry_transient_errors(lambda: asyncio.to_thread(adopt_definitions))
    tasks = [
        link.run(),
        report_pins(),
        probe_endpoints(),
        asyncio.to_thread(_export_tables, node.storage, watcher, unreadable_objects),
    ]
    await next(asyncio.as_completed(tasks))


def _export_tables(
    storage: PipelineStorage, watcher: ConfigWatcher, unreadable_objects: _UnreadableObjects
) -> None:
    check_pipeline = PipelineGuard(storage).check_pipeline
    while True:
        try:
            lease = Lease(
                storage.metadata, EXPORTER_LEASE_KEY, store=storage.objects, check_pipeline=check_pipeline
            )
            return _export_while_elected(storage, watcher, lease, unreadable_objects)
        except FencedError as error:
            _logger.warning("waiting as a standby: %s", error)
            time.sleep(HANDOVER_DELAY)


def _export_while_elected(
    storage: PipelineStorage, watcher: ConfigWatcher, lease: Lease, unreadable_objects: _UnreadableObjects
) -> None:
    threads: dict[str, threading.Thread] = {}
    store_checks = Backoff(_STORE_CHECK_INTERVAL, _STORE_CHECK_INTERVAL)
    # An export that is only in this node's file is about to be applied.
    while (exports := watcher.config.exports) or watcher.file_config.exports:
        lease.check()
        threads = {url: thread for url, thread in threads.items() if thread.is_alive()}
        for url in {export.url for export in exports.values()} - threads.keys():
            arguments = (storage, watcher, lease, url, unreadable_objects)
            threads[url] = threading.Thread(target=_export_periodically, args=arguments)
            threads[url].start()
        if store_checks.is_due():
            store_checks.record_attempt()
            # The lease is offered after a failed request, and an export that hangs on its table sends none.
            with suppress(CrossfeedError):
                check_marker(storage)
        time.sleep(_POLL_INTERVAL)
    _logger.info("exiting, because no view has an [export] section")


def _export_periodically(
    storage: PipelineStorage,
    watcher: ConfigWatcher,
    lease: Lease,
    url: str,
    unreadable_objects: _UnreadableObjects,
) -> None:
    """Export to `url` for as long as the configuration names it."""

    def find_export() -> tuple[str, ExportConfig] | None:
        return next((item for item in watcher.config.exports.items() if item[1].url == url), None)

    errors, retries = RepeatedErrorLog(f"the export to {url}"), Backoff(1.0, _MAX_RETRY_DELAY)
    exporter: TableExporter | None = None
    while export := find_export():
        started_at = due_at = time.monotonic()
        try:
            lease.check()
            if exporter is None or (exporter.view_name, exporter.config) != export:
                exporter = None
                if export[1].options is None:
                    raise ConfigError(f"this node's file lacks the options of [views.{export[0]}.export]")
                exporter = TableExporter(storage, *export, lease.epoch)
            is_published = exporter.export_latest_version()
            due_at += exporter.config.interval_seconds if is_published else _UNPUBLISHED_POLL_INTERVAL
            errors.set_error(None)
            unreadable_objects.pop(url, None)
            retries.reset()
        except FencedError:
            lease.abandon()
            break
        except CrossfeedError as error:
            errors.set_error(str(error))
            if isinstance(error, UnreadableObjectError):
                unreadable_objects[url] = error.object_name
            # The duration of an attempt that waited for a timeout says nothing about its cost.
            retries.record_attempt(
                0 if isinstance(error, ObjectStoreError) else time.monotonic() - started_at
            )
            if exporter:
                with suppress(FencedError):
                    exporter.record_failure(str(error))
        checked_at = time.monotonic()
        while (time.monotonic() < due_at or not retries.is_due()) and find_export() == export:
            time.sleep(_POLL_INTERVAL)
            if exporter and checked_at + _COMMIT_CHECK_INTERVAL <= time.monotonic() < due_at:
                with suppress(CrossfeedError):  # The next export reports it.
                    if exporter.has_damaged_commit():
                        break
                checked_at = time.monotonic()
    unreadable_objects.pop(url, None)
