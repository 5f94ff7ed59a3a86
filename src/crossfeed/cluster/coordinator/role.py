"""The coordinator process. It waits as a standby until it holds the coordinator's lease."""

import asyncio
import functools
import logging
from collections.abc import Callable

from msgspec.structs import replace

from crossfeed.cluster.catalog import reconcile_catalog
from crossfeed.cluster.connection import Connection
from crossfeed.cluster.coordinator.maintainer import ViewMaintainer
from crossfeed.cluster.coordinator.membership import Membership
from crossfeed.cluster.coordinator.view_store import ViewStore, claim_view_record
from crossfeed.cluster.lease import COORDINATOR_LEASE_KEY, HANDOVER_DELAY, Lease
from crossfeed.cluster.messages import Message
from crossfeed.cluster.node import Node
from crossfeed.model.addresses import Address
from crossfeed.model.errors import FencedError, TransientError
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.records import (
    CATALOG_KEY,
    VIEW_RECORD_PREFIX,
    Catalog,
    ViewDefinition,
    get_view_key,
    read_view_snapshot,
)
from crossfeed.storage.segments import read_segment

_REPORT_INTERVAL = 0.25
_SEGMENT_CACHE_SIZE = 8192
_logger = logging.getLogger(__name__)


class _ActiveCoordinator:
    """Maintains all views until it is fenced. Construction fences its predecessors, and blocks."""

    def __init__(self, node: Node, lease: Lease, membership: Membership) -> None:
        self._storage = node.storage
        self._lease = lease
        self._membership = membership
        self._may_have_standby = node.config.metadata is not None

        def claim_catalog(stored: Catalog | None) -> Catalog:
            if stored and stored.epoch > lease.epoch:
                raise FencedError("a later coordinator owns the catalog")
            return replace(stored or Catalog(), epoch=lease.epoch)

        self._catalog = OwnedRecord.acquire(node.storage.metadata, CATALOG_KEY, Catalog, claim_catalog)
        # Fence first: reconciliation depends on which builds are published.
        for definition in self._catalog.value.definitions:
            claim_view_record(node.storage, definition, lease.epoch)
        views = read_view_snapshot(node.storage.metadata)
        self._catalog.write(reconcile_catalog(node.config, node.storage.pipeline_id, views))

        read_cached_segment = functools.lru_cache(_SEGMENT_CACHE_SIZE)(
            functools.partial(read_segment, node.storage.objects)
        )
        self._maintainers: list[ViewMaintainer] = []
        for definition in self._catalog.value.definitions:
            store = ViewStore(
                node.storage, claim_view_record(node.storage, definition, lease.epoch), membership
            )
            predecessor = next((m for m in self._maintainers if m.definition.name == definition.name), None)
            interval = node.config.cluster.version_interval_seconds
            self._maintainers.append(
                ViewMaintainer(definition, store, membership, read_cached_segment, interval, predecessor)
            )

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            running = {maintainer: tasks.create_task(maintainer.run()) for maintainer in self._maintainers}
            tasks.create_task(self._delete_removed_builds())
            while True:
                self._lease.check()
                self._membership.refresh()
                if self._may_have_standby and self._membership.is_isolated():
                    raise TransientError("no other node can reach this coordinator")
                self._release_unknown_replicas()
                for maintainer in list(running):
                    maintainer.publish_report()
                    if maintainer.predecessor and maintainer.store.record.version is not None:
                        running.pop(maintainer.predecessor).cancel()
                        await self._remove_definition(maintainer.predecessor.definition)
                        maintainer.predecessor = None
                        tasks.create_task(self._delete_removed_builds())
                await asyncio.sleep(_REPORT_INTERVAL)

    def _release_unknown_replicas(self) -> None:
        builds = {definition.build for definition in self._catalog.value.definitions}
        for worker in self._membership.workers:
            for replica_id in [item for item in worker.replica_ids if item.build not in builds]:
                worker.release_replica(replica_id)

    async def _remove_definition(self, definition: ViewDefinition) -> None:
        catalog = self._catalog.value
        remaining = tuple(item for item in catalog.definitions if item.build != definition.build)
        await asyncio.to_thread(self._catalog.write, replace(catalog, definitions=remaining))

    async def _delete_removed_builds(self) -> None:
        """Delete the records and objects of builds that have left the catalog. None ever returns to it."""
        catalog = self._catalog.value
        removed = set(range(1, catalog.next_build)) - {definition.build for definition in catalog.definitions}

        def delete_builds() -> None:
            for build in removed & read_view_snapshot(self._storage.metadata).records.keys():
                self._storage.metadata.delete(get_view_key(build))
            names = self._storage.objects.list_names(VIEW_RECORD_PREFIX)
            self._storage.objects.delete([name for name in names if int(name.split("/")[-2]) in removed])

        try:
            await asyncio.to_thread(delete_builds)
        except TransientError as error:
            _logger.warning("the objects of removed views stay until the next start: %s", error)


async def run_coordinator(
    node: Node, range_count: int, attach_monitor: Callable[[Address, Callable[[], Membership | None]], None]
) -> None:
    """Coordinate with `range_count` partition ranges per view."""
    membership: Membership | None = None
    connections: set[Connection] = set()

    async def handle_message(connection: Connection, message: Message, payload: bytes) -> None:
        if membership is None:
            connection.close()
        else:
            connections.add(connection)
            membership.handle_message(connection, message)

    address = await node.network.listen(node.listen_address, node.advertised_host, handle_message)
    attach_monitor(address, lambda: membership)
    while True:
        lease = await asyncio.to_thread(Lease, node.storage.metadata, COORDINATOR_LEASE_KEY, address)
        membership = Membership(range_count, node.config.standby_count)
        try:
            coordinator = await asyncio.to_thread(_ActiveCoordinator, node, lease, membership)
            await coordinator.run()
        except* (FencedError, TransientError) as errors:
            _logger.warning("waiting as a standby: %s", _get_first_error(errors))
        membership = None
        lease.abandon()
        while connections:
            connections.pop().close()
        await asyncio.sleep(HANDOVER_DELAY)


def _get_first_error(error: BaseException) -> BaseException:
    return _get_first_error(error.exceptions[0]) if isinstance(error, BaseExceptionGroup) else error
