"""Keeps a node's database at the newest version of every view that it has been told of.

Committed records arrive from the coordinator and from the metadata store, in any order. Each build keeps
its newest, and a build stops writing once a later one of the same view is known to be published, so what
is served never goes back. A restarted gateway reads the metadata store before it serves, and so starts at
or past everything that it served before. A query node is told only the coordinator's targets.
"""

import asyncio
import logging
import time
from collections import defaultdict, deque
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from typing import TypeVar

from crossfeed.cluster.runtime.compute_lock import ComputeLock
from crossfeed.cluster.runtime.node import wait_for_event
from crossfeed.cluster.transport.messages import ViewReport
from crossfeed.model.errors import TransientError
from crossfeed.model.names import fold_case
from crossfeed.model.partitions import ALL_PARTITIONS, PartitionRange
from crossfeed.model.status import LOADING_MESSAGE
from crossfeed.serving.store.build_follower import BuildFollower
from crossfeed.serving.store.build_reports import build_unserved_status, mark_stale
from crossfeed.serving.store.checkpoint_copies import delete_copies
from crossfeed.serving.store.checkpoints import get_checkpoint_name, remove_other_directories
from crossfeed.serving.store.commit_reads import CommitReads
from crossfeed.serving.store.group_follower import GroupFollower
from crossfeed.serving.store.version_bounds import NO_RANK, CommittedViews, get_committed_ranks
from crossfeed.serving.store.view_state import SnapshotScope, ViewStates
from crossfeed.serving.store.view_store import ViewStore, select_served_builds
from crossfeed.storage.metadata_store import MetadataStore
from crossfeed.storage.object_store import ObjectStore
from crossfeed.storage.pipeline_guard import PipelineGuard
from crossfeed.storage.records import ViewRecord, ViewSnapshot, read_view_snapshot
from crossfeed.storage.serving_records import VersionRanks

ResultT = TypeVar("ResultT")

_CATALOG_POLL_INTERVAL = 0.5
_BUILD_POLL_INTERVAL = 0.1
_STATUS_INTERVAL, _STATUS_INTERVAL_PER_BUILD = 0.5, 0.005
_RETRY_DELAY = 0.5
_CONFIRMATION_TIMEOUT = 30.0
_MAX_UNREAD_VIEW_POLL_COUNT, _MAX_STATUS_POLL_COUNT = 20, 50
"""How many polls a view may be behind while transactions that have not read it, and queries of the status,
wait for it. Unlike seconds, polls do not pass while the gateway is paused."""
_SWAP_TIMEOUT = 20.0
"""How long queries wait for a view's published successor to be loaded. Then those of that view fail."""
_logger = logging.getLogger(__name__)


class Follower:
    """Runs one task per build. A view's lock is held for each change that its readers can see.

    Attributes:
        is_stopping: Makes `run` remove all views and return.
        metadata_error: That of the latest poll of the metadata store.
    """

    def __init__(
        self,
        database: ViewStore,
        objects: ObjectStore,
        is_only_gateway: bool,
        partitions: PartitionRange = ALL_PARTITIONS,
        publish_version: Callable[[str], Awaitable[None]] | None = None,
        guard: PipelineGuard | None = None,
    ) -> None:
        """With `publish_version`, every reported version is served, and then that is called with its view."""
        self.is_stopping = False
        self.metadata_error: TransientError | None = None
        self._is_only_gateway = is_only_gateway
        self._database = database
        self._objects = objects
        self._partitions = partitions
        self._publish_version = publish_version
        self._guard = guard
        self._view_names: dict[int, str] = {}
        self._unbuilt_views: dict[str, str] = {}
        self._last_dropped_builds: dict[str, int] = {}
        self._builds: dict[int, BuildFollower] = {}
        self._builds_by_name: dict[str, set[int]] = defaultdict(set)
        self._compute_lock = ComputeLock()
        self._commit_reads = CommitReads(objects, partitions, self._list_served_records)
        self._removed_builds: set[int] = set()
        self._groups: dict[int, GroupFollower] = {}
        self._started_builds: set[int] = set()
        self._record_events: dict[int, asyncio.Event] = defaultdict(asyncio.Event)
        self._view_locks: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._served_ranks: dict[str, tuple[int, int]] = {}
        self._polled_ranks: deque[VersionRanks] = deque(maxlen=_MAX_STATUS_POLL_COUNT)
        self._shared_read: tuple[float, asyncio.Task[CommittedViews]] | None = None
        self._served_changed = asyncio.Condition()
        self._barrier_builds: dict[str, set[int]] = defaultdict(set)
        self._swap_deadlines: dict[int, float] = defaultdict(lambda: time.monotonic() + _SWAP_TIMEOUT)

    def get_pins(self) -> dict[int, int]:
        return {build: follower.pinned_sequence for build, follower in self._builds.items()}

    def get_checkpoint_pins(self) -> dict[int, int]:
        sequences = {build: follower.checkpoint.sequence for build, follower in self._builds.items()}
        return {build: sequence for build, sequence in sequences.items() if sequence is not None}

    def get_served_sequences(self) -> dict[int, int]:
        return {build: item.served.manifest.sequence for build, item in self._builds.items() if item.served}

    def list_unreadable_objects(self) -> tuple[str, ...]:
        names = (item.unreadable_object_name for item in self._builds.values() if item.errors.message)
        return tuple(filter(None, names))

    def get_errors(self) -> dict[int, str]:
        return {build: item.errors.message for build, item in self._builds.items() if item.errors.message}

    def receive_report(self, report: ViewReport) -> None:
        if follower := self._builds.get(report.record.build):
            if self._publish_version and follower.served:
                follower.backlog.append(report.record)
            follower.receive_report(report)
            self._signal_record(report.record)

    def _signal_record(self, record: ViewRecord) -> None:
        self._record_events[record.build].set()
        if group := self._groups.get(record.shared_group):
            group.has_new_records.set()

    def receive_catalog(
        self, view_names: Mapping[int, str], next_build: int, records: Mapping[int, ViewRecord]
    ) -> None:
        """Learn the builds in the catalog, and their records."""
        if not self._view_names:
            kept_names = [get_checkpoint_name(build, self._partitions) for build in view_names]
            remove_other_directories(self._database.checkpoint_directory, kept_names)
        # A build never returns to the catalog, so this holds even if a later catalog has been handled.
        self._removed_builds |= {build for build in range(next_build) if build not in view_names}
        later_names = {build: name for build, name in self._view_names.items() if build >= next_build}
        names = {**view_names, **later_names}
        self._view_names = select_served_builds(
            {key: names[key] for key in names.keys() - self._removed_builds}
        )
        spellings = {fold_case(name): name for name in self._database.get_latest_views()}
        for build in view_names.keys() & self._view_names.keys():
            name, record = view_names[build], records.get(build)
            if spellings.get(fold_case(name), name) != name:
                continue  # The view is declared with a later catalog, once `run` has removed its old name.
            if name not in self._database.get_latest_views():
                message = LOADING_MESSAGE if record and record.version is not None else "starting"
                self._database.set_status(build_unserved_status(name, message, records.values()))
            if record and build not in self._builds:
                self._builds_by_name[name].add(build)
                self._builds[build] = BuildFollower(
                    self._database,
                    self._objects,
                    record,
                    self._is_only_gateway,
                    self._partitions,
                    self._commit_reads,
                )
            elif record and self._builds[build].receive_record(record):
                self._signal_record(record)

    async def read_committed_records(self, metadata: MetadataStore) -> ViewSnapshot:
        """Learn the builds and their newest records from the metadata store."""

        served_records = self._list_served_records()

        def read_snapshot() -> ViewSnapshot:
            if not self._guard:
                return read_view_snapshot(metadata)
            snapshot = self._guard.read_current_records(lambda: read_view_snapshot(metadata))
            self._guard.check_versions(served_records, snapshot.records.values())
            return snapshot

        snapshot = await asyncio.to_thread(read_snapshot)
        view_names, known_builds = snapshot.catalog.collect_view_names(), set(self._builds)
        records = {build: record for build, record in snapshot.records.items() if build in view_names}
        self.receive_catalog(view_names, snapshot.catalog.next_build, records)
        self._unbuilt_views = snapshot.catalog.collect_unbuilt_views()
        self._last_dropped_builds = snapshot.catalog.last_dropped_builds
        for definition in snapshot.catalog.definitions:
            if definition.build in self._builds and definition.build not in known_builds:
                self._builds[definition.build].set_initial_cause(definition, snapshot)
        return snapshot

    async def poll_committed_records(self, metadata: MetadataStore) -> None:
        while True:
            await asyncio.sleep(_CATALOG_POLL_INTERVAL)
            try:
                committed = await self.read_committed_records(metadata)
            except TransientError as error:
                _logger.debug("cannot read the catalog: %s", error)
                self.metadata_error = error
            else:
                self.metadata_error = None
                self._polled_ranks.append(get_committed_ranks(committed))
                await self._notify_confirmations()

    async def wait_for_committed_versions(
        self, metadata: MetadataStore, scope: SnapshotScope | None = None
    ) -> Callable[[ViewStates], ViewStates]:
        """Return once the exposed views of `scope`, or all, have the version that was committed at the call.

        No gateway serves more than is committed, so a query that follows sees all that any has served.
        Other views may still be behind, and a removed build has no committed version, so the query's
        snapshot must pass through the result.
        """
        committed = await asyncio.shield(self._read_records_since(metadata, time.monotonic()))
        ranks = committed.ranks
        scope = scope or SnapshotScope(frozenset(ranks))

        def list_awaited_views() -> list[str]:
            behind = (name for name, rank in ranks.items() if not self._is_confirmed(name, rank))
            return [name for name in behind if self._should_wait(name, scope)]

        with suppress(TimeoutError):
            async with asyncio.timeout(_CONFIRMATION_TIMEOUT), self._served_changed:
                await self._served_changed.wait_for(lambda: not list_awaited_views())
        if not scope.view_names.isdisjoint(list_awaited_views()):
            raise TransientError("this gateway is behind the committed version", "Use another gateway.")
        return committed.withhold_outdated_views

    async def wait_until_loaded(self) -> None:
        """Return once each view that is now published is served, has an error, or has been replaced."""
        builds = {build for build, item in self._builds.items() if item.report.record.version is not None}
        while followers := [self._builds[build] for build in builds & self._builds.keys()]:
            if all(item.served or item.errors.message for item in followers):
                return
            await asyncio.sleep(_BUILD_POLL_INTERVAL)

    async def _read_records_since(self, metadata: MetadataStore, earliest_start: float) -> CommittedViews:
        """Concurrent confirmations share a read, so their number does not slow down the writer."""

        async def read_views() -> CommittedViews:
            return CommittedViews.from_snapshot(await self.read_committed_records(metadata))

        while not self._shared_read or self._shared_read[0] < earliest_start:
            if self._shared_read and not self._shared_read[1].done():
                await asyncio.wait([self._shared_read[1]])
            else:
                self._shared_read = (time.monotonic(), asyncio.create_task(read_views()))
        return await self._shared_read[1]

    def _should_wait(self, name: str, scope: SnapshotScope) -> bool:
        if name in scope.view_names or not scope.can_read(name):
            return name in scope.view_names
        poll_count = _MAX_STATUS_POLL_COUNT if scope.reads_status else _MAX_UNREAD_VIEW_POLL_COUNT
        earlier_ranks = self._polled_ranks[-poll_count] if len(self._polled_ranks) >= poll_count else {}
        return self._is_confirmed(name, earlier_ranks.get(name, NO_RANK))

    def _is_confirmed(self, name: str, committed_rank: tuple[int, int]) -> bool:
        served_rank = self._served_ranks.get(name)
        return served_rank >= committed_rank if served_rank else not self._barrier_builds[name]

    @asynccontextmanager
    async def _hold_barrier(self, name: str, build: int) -> AsyncIterator[None]:
        """Confirmations skip a view that cannot be queried, unless one of its builds holds a barrier.

        A build holds one from before the update that it exposes. That update covers the records of earlier
        confirmations, and later ones wait.
        """
        self._barrier_builds[name].add(build)
        try:
            yield
        finally:
            self._barrier_builds[name].remove(build)
        await self._notify_confirmations()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            if self._database.copies_checkpoints and self._partitions.start == 0:
                tasks.create_task(self._delete_orphaned_copies())
            while not self.is_stopping:
                for build in self._builds.keys() - self._started_builds:
                    self._started_builds.add(build)
                    tasks.create_task(self._follow_build(build, self._builds[build], tasks))
                await asyncio.sleep(_BUILD_POLL_INTERVAL)
                await self._remove_dropped_views()
                self._declare_unbuilt_views()
                await self._expire_swaps()
        for name in self._database.get_latest_views():
            await asyncio.to_thread(self._database.remove_view, name)

    async def _delete_orphaned_copies(self) -> None:
        """A node deletes its copy with the build, but it may have been down then."""
        removed_builds: set[int] = set()
        while not self.is_stopping:
            if removed_builds != (builds := self._removed_builds.copy()):
                with suppress(TransientError):
                    await asyncio.to_thread(delete_copies, self._objects, builds)
                    removed_builds = builds
            await asyncio.sleep(_CATALOG_POLL_INTERVAL)

    async def _remove_dropped_views(self) -> None:
        views = self._database.get_latest_views()
        declared_names = {name for name in self._unbuilt_views if name in views and not views[name].table}
        for name in views.keys() - self._view_names.values() - declared_names:
            async with self._view_locks[name]:
                if not self._builds_by_name[name]:
                    await asyncio.to_thread(self._database.remove_view, name)
                    self._served_ranks.pop(name, None)
            await self._notify_confirmations()

    def _declare_unbuilt_views(self) -> None:
        """Say why each has no build, once the rows and the other spellings of its name are removed."""
        for name, cause in self._unbuilt_views.items():
            views = self._database.get_latest_views()
            if name not in self._view_names.values() and all(
                other == name and not state.table
                for other, state in views.items()
                if fold_case(other) == fold_case(name)
            ):
                self._database.set_status(build_unserved_status(name, cause, ()))

    async def _notify_confirmations(self) -> None:
        async with self._served_changed:
            self._served_changed.notify_all()

    async def _expire_swaps(self) -> None:
        """The successor's own task cannot do this during a load."""
        for name, rank in list(self._served_ranks.items()):
            if rank[0] in self._removed_builds and self._is_swap_overdue(rank[0]):
                async with self._view_locks[name]:
                    if followers := self._list_followers(name):
                        self._declare_pending_view(followers[-1])
                await self._notify_confirmations()

    def _is_swap_overdue(self, ended_build: int) -> bool:
        return time.monotonic() > self._swap_deadlines[ended_build]

    def _list_served_records(self) -> list[ViewRecord]:
        """Thread-safe."""
        return [item.served for item in list(self._builds.values()) if item.served]

    def _list_followers(self, name: str) -> list[BuildFollower]:
        """Thread-safe."""
        builds = sorted(self._builds_by_name[name] - self._removed_builds)
        return [follower for build in builds if (follower := self._builds.get(build))]

    def _is_superseded(self, build: int, name: str) -> bool:
        records = (self._builds[item].report.record for item in self._builds_by_name[name])
        return (
            self.is_stopping
            or build in self._removed_builds
            or build not in self._view_names
            or any(r.build > build and r.version for r in records)
        )

    async def _follow_build(self, build: int, follower: BuildFollower, tasks: asyncio.TaskGroup) -> None:
        name, executor = follower.report.record.name, ThreadPoolExecutor(1)

        async def call(function: Callable[[], ResultT]) -> ResultT:
            async with self._compute_lock.acquire_time_slice():
                return await asyncio.wrap_future(executor.submit(function))

        async def change_view(function: Callable[[], ResultT]) -> ResultT | None:
            async with self._view_locks[name]:
                if self._is_superseded(build, name):
                    return None
                result = await call(function)
                self._update_served_rank(follower)
                if self._publish_version:
                    await self._publish_version(name)
            await self._notify_confirmations()
            return result

        while not self._is_superseded(build, name):
            self._record_events[build].clear()
            if follower.served:
                async with self._hold_barrier(name, build):
                    is_current = await change_view(follower.update_served_table) is not False
            else:
                is_current = False
                await change_view(lambda: self._declare_pending_view(follower))
            if not is_current and await call(follower.update_hidden_table):
                if group := follower.report.record.shared_group:
                    empty_group = GroupFollower(self._database, self._change_views)
                    await self._groups.setdefault(group, empty_group).follow_build(follower, tasks)
                else:
                    async with self._hold_barrier(name, build):
                        if await call(follower.update_hidden_table):
                            await change_view(follower.expose_hidden_table)
            await asyncio.sleep(_RETRY_DELAY if follower.errors.message else 0)
            interval = max(_STATUS_INTERVAL, _STATUS_INTERVAL_PER_BUILD * len(self._builds))
            await wait_for_event(self._record_events[build], 0 if follower.backlog else interval)
        if build in self._view_names:  # Otherwise another spelling may only hide it until a later catalog.
            self._removed_builds.add(build)
        await call(follower.drop_table)
        executor.submit(follower.checkpoint.remove_copy)
        del self._builds[build]
        self._started_builds.remove(build)
        self._record_events.pop(build, None)
        self._builds_by_name[name].remove(build)
        executor.shutdown(wait=False)

    def _update_served_rank(self, follower: BuildFollower) -> None:
        if follower.is_withdrawn:
            self._served_ranks.pop(follower.report.record.name, None)
        elif served := follower.served:
            self._served_ranks[served.name] = (served.build, served.version or 0)

    async def _change_views(
        self, followers: list[BuildFollower], function: Callable[[list[BuildFollower]], ResultT]
    ) -> ResultT:
        """Call `function` with those of one group's `followers` that are not superseded."""
        records = {follower: follower.report.record for follower in followers}
        async with AsyncExitStack() as stack:
            for record in records.values():
                await stack.enter_async_context(self._hold_barrier(record.name, record.build))
            for name in sorted({record.name for record in records.values()}):
                await stack.enter_async_context(self._view_locks[name])
            followers = [item for item, r in records.items() if not self._is_superseded(r.build, r.name)]
            async with self._compute_lock.acquire_time_slice():
                result = await asyncio.to_thread(function, followers)
            for follower in followers:
                self._update_served_rank(follower)
        return result

    def _declare_pending_view(self, follower: BuildFollower) -> None:
        """Say why the view cannot be queried yet, or why the rows of a build that has ended are stale."""
        followers = self._list_followers(follower.report.record.name)
        records = [item.report.record for item in followers]
        pending = follower.build_pending_status(follower.errors.message, records)
        rank = self._served_ranks.get(pending.name)
        if rank and rank[0] <= self._last_dropped_builds.get(pending.name, 0):
            rank = None  # These are the rows of a dropped view of the same name.
        has_ended = rank is not None and rank[0] in self._removed_builds
        has_successor = any(item.report.record.version and not item.errors.message for item in followers)
        if rank and has_ended and has_successor and not self._is_swap_overdue(rank[0]):
            return
        if rank is None or (has_ended and not self._is_only_gateway):
            self._database.set_status(pending)
            self._served_ranks.pop(pending.name, None)
        elif has_ended:
            status = self._database.get_latest_views()[pending.name].status
            cause = f"the view is being replaced: {pending.message}"
            self._database.set_status(mark_stale(status, cause))
