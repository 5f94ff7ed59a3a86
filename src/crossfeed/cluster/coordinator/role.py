"""The coordinator process. It waits as a standby until it holds the coordinator's lease."""

import asyncio
import logging
from collections.abc import Callable
from dataclasses import replace

from crossfeed.cluster.configuration.apply import apply_coordinator_file
from crossfeed.cluster.configuration.reload import ConfigWatcher
from crossfeed.cluster.configuration.settings_check import relay_settings_requests
from crossfeed.cluster.coordinator.builds.maintainer import GroupMaintainer
from crossfeed.cluster.coordinator.builds.registry import Builds
from crossfeed.cluster.coordinator.builds.upgrades import request_upgrade_repairs
from crossfeed.cluster.coordinator.catalog_owner import CatalogOwner
from crossfeed.cluster.coordinator.commits.group_store import GroupStore, open_group_record
from crossfeed.cluster.coordinator.commits.history_cleanup import (
    answer_probes,
    confirm_history_periodically,
    delete_earlier_eras,
    delete_old_copies,
)
from crossfeed.cluster.coordinator.nodes.capture_service import CaptureMessage, CaptureService
from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.coordinator.nodes.query_nodes import QueryNodeCoordinator
from crossfeed.cluster.coordinator.nodes.stragglers import StragglerDetector
from crossfeed.cluster.coordinator.standby import Standby
from crossfeed.cluster.coordinator.steps.pacing import VersionQueue
from crossfeed.cluster.coordinator.steps.segment_cache import SegmentCache
from crossfeed.cluster.runtime.lease import (
    COORDINATOR_FENCE_KEY,
    COORDINATOR_LEASE_KEY,
    HANDOVER_DELAY,
    Lease,
    is_partition_reported,
)
from crossfeed.cluster.runtime.node import Node
from crossfeed.cluster.runtime.recovery import is_view_object_of_earlier_era
from crossfeed.cluster.transport.connection import Connection
from crossfeed.cluster.transport.messages import (
    ChangeViews,
    ClockRead,
    LeaseOverdue,
    LookUpRows,
    Message,
    ReadClock,
    ReadHead,
    ViewReport,
    WithdrawChange,
)
from crossfeed.model.addresses import Address
from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.errors import ConfigError, FencedError, TransientError
from crossfeed.storage.manifest import Manifest
from crossfeed.storage.marker import check_marker
from crossfeed.storage.metadata_store import MetadataStore
from crossfeed.storage.object_store import ObjectStoreError
from crossfeed.storage.pipeline_guard import PipelineGuard
from crossfeed.storage.records import (
    VIEW_RECORD_PREFIX,
    Catalog,
    get_view_key,
    is_migration_pending,
    read_view_snapshot,
)
from crossfeed.storage.two_phase_store import TwoPhaseMetadataStore

_REPORT_INTERVAL, _REPORTS_PER_INTERVAL = 0.25, 75
_LEASE_CHECK_INTERVAL, _MAX_LEASE_READS_PER_SECOND = 0.5, 200
_OPEN_THREAD_COUNT = 8
_MIGRATION_MESSAGE = "the view is being migrated from format 1, which needs a running worker"
_DELETION_DELAY = 2.0
"""Lets gateways see that a build has left the catalog before its objects disappear."""
_MAX_DELETION_DELAY = 600.0
_logger = logging.getLogger(__name__)


class _ActiveCoordinator:
    """Maintains all views until it is fenced. `node` has the fenced metadata store. Construction blocks."""

    def __init__(
        self,
        node: Node,
        watcher: ConfigWatcher,
        lease: Lease,
        membership: Membership,
        segments: SegmentCache,
        known_manifests: dict[int, Manifest],
    ) -> None:
        self._known_manifests = known_manifests
        self._storage = node.storage
        self._clock = node.clock
        self._lease = lease
        self._membership = membership
        self._may_have_standby = node.config.metadata is not None
        self._catalog_owner = CatalogOwner(node.storage, watcher)
        self._builds = Builds(
            membership,
            segments,
            lambda: watcher.config,
            node.storage,
            StragglerDetector(membership),
            VersionQueue(membership.range_count),
        )
        self._running: dict[int, asyncio.Task[None]] = {}

    @property
    def _catalog(self) -> Catalog:
        return self._catalog_owner.catalog

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            serving = QueryNodeCoordinator(
                self._membership, self._storage.metadata, self._lease.epoch, lambda: self._catalog
            )
            tasks.create_task(serving.run())
            tasks.create_task(confirm_history_periodically(self._storage))
            tasks.create_task(answer_probes(self._storage))
            tasks.create_task(delete_old_copies(self._storage))
            tasks.create_task(delete_earlier_eras(self._storage))
            tasks.create_task(self._clock.store_periodically(self._storage.metadata))
            await self._report_until_migrated()
            await asyncio.to_thread(
                request_upgrade_repairs, self._builds.get_config(), self._storage.metadata
            )
            await self._update_maintainers(tasks)
            tasks.create_task(self._catalog_owner.run(self._builds, lambda: self._update_maintainers(tasks)))
            tasks.create_task(self._repeat_reports())
            if self._may_have_standby:
                tasks.create_task(self._fail_if_partitioned_from_workers())
            if self._builds.get_config().standby_count:
                tasks.create_task(self._builds.stragglers.run())
            while True:
                self._lease.check()
                self._membership.refresh()
                self._membership.is_lease_overdue = self._may_have_standby and self._lease.is_overdue()
                if self._may_have_standby and self._membership.is_isolated():
                    raise TransientError("no other node can reach this coordinator")
                self._release_unknown_replicas()
                await asyncio.sleep(_REPORT_INTERVAL)

    async def _report_until_migrated(self) -> None:
        """Have the stored versions served as stale, while a worker migrates the views."""
        metadata = self._storage.metadata
        while await asyncio.to_thread(is_migration_pending, metadata):
            self._lease.check()
            self._membership.refresh()
            for record in (await asyncio.to_thread(read_view_snapshot, metadata)).records.values():
                self._membership.publish(ViewReport(record, _MIGRATION_MESSAGE, True))
            await asyncio.sleep(_LEASE_CHECK_INTERVAL)

    async def _repeat_reports(self) -> None:
        """Keep the gateways' `complete_at` times current, also for views that have no new version."""
        metadata = self._storage.metadata
        assert isinstance(metadata, TwoPhaseMetadataStore)
        while True:
            self._builds.update_range_limits()
            self._builds.metadata_error = self._lease.get_renewal_error() or metadata.object_store_error
            groups = list(self._builds.maintainers)
            for start in range(0, len(groups) or 1, _REPORTS_PER_INTERVAL):
                for group in self._builds.maintainers.keys() & groups[start : start + _REPORTS_PER_INTERVAL]:
                    self._builds.maintainers[group].publish_reports(_REPORT_INTERVAL * 0.9)
                await asyncio.sleep(_REPORT_INTERVAL)

    async def _fail_if_partitioned_from_workers(self) -> None:
        """Only their own report tells workers that are cut off from ones that are not running."""
        while not (
            self._membership.has_lost_most_workers()
            and await asyncio.to_thread(is_partition_reported, self._storage.metadata, self._lease.epoch)
        ):
            await asyncio.sleep(_REPORT_INTERVAL)
        raise TransientError("most workers cannot reach this coordinator")

    async def _update_maintainers(self, tasks: asyncio.TaskGroup) -> None:
        """Stop, update and start maintainers to match the catalog.

        They start together, so that a build never misses its predecessor or its origin builds.
        """

        def open_stores() -> list[GroupStore]:
            views = read_view_snapshot(self._storage.metadata)

            def open_store(group: int) -> GroupStore:
                record = open_group_record(self._storage, views, group, self._lease.epoch)
                first, manifest = next(iter(groups[group].values())), self._known_manifests.pop(group, None)
                store = GroupStore(
                    self._storage, record, first.group_name or first.name, self._membership, manifest
                )
                if isinstance(store.load_error, ObjectStoreError):
                    raise store.load_error  # A standby may be able to reach the store.
                if store.load_error:
                    check_marker(self._storage)  # Otherwise only this group stops.
                return store

            return list(map_in_threads(open_store, added, _OPEN_THREAD_COUNT))

        groups, revision = self._catalog.collect_groups(), self._catalog_owner.revision
        added = list(groups.keys() - self._builds.maintainers.keys())
        for group in self._builds.maintainers.keys() - groups.keys():
            self._running.pop(group).cancel()
        maintainers = {group: item for group, item in self._builds.maintainers.items() if group in groups}
        for group, maintainer in maintainers.items():
            maintainer.set_definitions(groups[group])
        self._builds.set_maintainers(maintainers)
        self._membership.set_catalog_revision(revision)
        stores = await asyncio.to_thread(open_stores)
        started = {g: GroupMaintainer(groups[g], s, self._builds) for g, s in zip(added, stores, strict=True)}
        self._builds.set_maintainers(maintainers | started)
        self._running |= {group: tasks.create_task(item.run()) for group, item in started.items()}
        tasks.create_task(self._delete_removed_groups())

    def _release_unknown_replicas(self) -> None:
        groups = self._catalog.collect_groups()
        for worker in self._membership.workers:
            for replica_id in [item for item in worker.replica_ids if item.build not in groups]:
                worker.release_replica(replica_id)

    async def _delete_removed_groups(self) -> None:
        """Delete the records and objects of groups that have left the catalog. None ever returns to it."""
        catalog = self._catalog
        removed = set(range(1, catalog.next_build)) - catalog.collect_groups().keys()

        def delete_groups() -> None:
            for group in removed & read_view_snapshot(self._storage.metadata).groups.keys():
                self._storage.metadata.delete(get_view_key(group))
            names = self._storage.objects.list_names(VIEW_RECORD_PREFIX)
            names = [name for name in names if not is_view_object_of_earlier_era(name, self._storage.era)]
            prefixes = set(map(get_view_key, removed))
            self._storage.objects.delete([name for name in names if name.rpartition("/")[0] in prefixes])

        delay = _DELETION_DELAY
        while True:
            await asyncio.sleep(delay)
            try:
                return await asyncio.to_thread(delete_groups)
            except TransientError as error:
                delay = min(2 * delay, _MAX_DELETION_DELAY)
                _logger.warning("retrying the deletion of removed views' objects in %d s: %s", delay, error)


async def run_coordinator(
    node: Node,
    watcher: ConfigWatcher,
    range_count: int,
    attach_monitor: Callable[
        [Address, Callable[[], Membership | None], Callable[[], MetadataStore | None]], None
    ],
) -> None:
    """Coordinate with `range_count` partition ranges per view, until the number of workers differs."""
    membership: Membership | None = None
    metadata: MetadataStore | None = None
    connections: set[Connection] = set()
    segments = SegmentCache(node.storage.objects)
    captures = CaptureService(node.storage.metadata, segments, node.config.cluster.version_interval_seconds)

    async def handle_message(connection: Connection, message: Message, payload: bytes) -> Message | None:
        if membership is None:
            connection.close()
        elif isinstance(message, LookUpRows):
            return await membership.relay_lookup(message)
        elif isinstance(message, ChangeViews):
            return await membership.statements.submit_statement(message.statement_id, message.statement)
        elif isinstance(message, WithdrawChange):
            membership.statements.withdraw_statement(message.statement_id)
        elif isinstance(message, ReadHead):
            return await membership.relay_head_request(message)
        elif isinstance(message, ReadClock):
            connections.add(connection)  # A standby sends nothing else.
            return ClockRead(membership.get_time())
        elif isinstance(message, CaptureMessage):
            connections.add(connection)
            return await captures.handle_message(membership, connection, message)
        else:
            connections.add(connection)
            membership.handle_message(connection, message)
        return None

    async def report_overdue_lease(lease: Lease) -> None:
        """Connected nodes do not poll the lease, and rely on this to look for a successor."""
        while True:
            await asyncio.sleep(max(_LEASE_CHECK_INTERVAL, len(connections) / _MAX_LEASE_READS_PER_SECOND))
            connections.difference_update([item for item in connections if item.closed.is_set()])
            for connection in connections if lease.is_overdue() else ():
                connection.notify(LeaseOverdue())

    address = await node.network.listen(node.listen_address, node.advertised_host, handle_message)
    attach_monitor(address, lambda: membership, lambda: metadata)
    origin = f"the reload of the coordinator at {address}"
    watcher.follow_signals(lambda: apply_coordinator_file(watcher, node.storage, origin))
    guard = PipelineGuard(node.storage)
    _checks = asyncio.create_task(guard.check_continuously())  # noqa: RUF006
    while True:
        standby = Standby(node)
        standby_task = asyncio.create_task(standby.run())
        lease = await asyncio.to_thread(
            Lease,
            node.storage.metadata,
            COORDINATOR_LEASE_KEY,
            address,
            store=node.storage.objects,
            measure_delay=node.measure_delay,
            has_exited=standby.has_exited,
            check_pipeline=guard.check_before_takeover,
        )
        standby_task.cancel()
        lease_reporter = asyncio.create_task(report_overdue_lease(lease))
        silence_detector = asyncio.create_task(captures.detect_silences())
        settings_relay = asyncio.create_task(
            relay_settings_requests(node.storage.metadata, watcher, connections)
        )
        try:
            arguments = (node.storage, COORDINATOR_FENCE_KEY, lease.epoch)
            metadata = await asyncio.to_thread(TwoPhaseMetadataStore, *arguments)
            await asyncio.to_thread(node.clock.take_over, metadata)
            membership = Membership(
                range_count,
                node.config.standby_count,
                node.config.cluster.shrink_delay_seconds,
                node.clock.get_active_time,
            )
            fenced_node = replace(node, storage=replace(node.storage, metadata=metadata))
            coordinator = await asyncio.to_thread(
                _ActiveCoordinator, fenced_node, watcher, lease, membership, segments, standby.manifests
            )
            await coordinator.run()
        except* (FencedError, TransientError) as errors:
            _logger.warning("waiting as a standby: %s", _get_first_error(errors))
        except* ConfigError as errors:
            raise _get_first_error(errors) from None
        membership = metadata = None
        lease_reporter.cancel()
        silence_detector.cancel()
        settings_relay.cancel()
        lease.abandon()
        while connections:
            connections.pop().close()
        await asyncio.sleep(HANDOVER_DELAY)


def _get_first_error(error: BaseException) -> BaseException:
    return _get_first_error(error.exceptions[0]) if isinstance(error, BaseExceptionGroup) else error
