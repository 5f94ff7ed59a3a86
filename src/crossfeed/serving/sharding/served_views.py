"""Keeps a gateway that holds no rows at the served version of every view.

Its database has each view as an empty table, which gives queries their names and types, and as a status
with the snapshot that the query nodes are asked for. Served records only advance, and each transaction first
reads them, so no gateway answers at an earlier version than another has.
"""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Mapping
from functools import partial
from typing import NamedTuple

import msgspec

from crossfeed.cluster.transport.messages import ViewReport
from crossfeed.model.errors import TransientError
from crossfeed.model.status import ViewStatus
from crossfeed.serving.execution.database import list_snapshot_ids
from crossfeed.serving.sharding.client import UNAVAILABLE_TIMEOUT, QueryNodeClient
from crossfeed.serving.store.build_reports import BEHIND_GROUP_CAUSE, BuildReports, build_unserved_status
from crossfeed.serving.store.stored_table import StoredTable
from crossfeed.serving.store.version_bounds import NO_RANK, get_committed_ranks, get_published_ranks
from crossfeed.serving.store.view_state import SnapshotConfirmation, SnapshotScope, ViewState, ViewStates
from crossfeed.serving.store.view_store import ViewStore, select_served_builds
from crossfeed.storage.metadata_store import Entry, MetadataStore
from crossfeed.storage.pipeline_guard import PipelineGuard
from crossfeed.storage.records import ViewRecord, ViewSnapshot, read_view_snapshot
from crossfeed.storage.serving_records import (
    DIRECTORY_KEY,
    SERVING_PREFIX,
    UPPER_BOUNDS_KEY,
    ServingDirectory,
    VersionRanks,
    decode_served_records,
)

_POLL_INTERVAL = 0.2
_CATCH_UP_POLL_INTERVAL = 0.02
_logger = logging.getLogger(__name__)


class _Update(NamedTuple):
    inputs: object
    directory: ServingDirectory
    expires_at: float


class ServedViews:
    """`committed` was read at the gateway's start.

    Earlier versions are not served, because a gateway that held the rows itself may have shown those in it.
    """

    def __init__(
        self,
        database: ViewStore,
        metadata: MetadataStore,
        client: QueryNodeClient,
        committed: ViewSnapshot,
        guard: PipelineGuard | None = None,
    ) -> None:
        self._guard = guard
        self._database = database
        self._metadata = metadata
        self._client = client
        self._builds = {build: BuildReports(record) for build, record in committed.records.items()}
        for definition in committed.catalog.definitions:
            if reports := self._builds.get(definition.build):
                reports.set_initial_cause(definition, committed)
        self._minimum_ranks = get_committed_ranks(committed)
        self._upper_bounds: VersionRanks = {}
        self._served: dict[str, ViewRecord] = {}
        self._refresh_lock = asyncio.Lock()
        self._refreshed_at = 0.0
        self._last_update: _Update | None = None
        self.refresh_error: TransientError | None = None
        self._initial_names = committed.catalog.collect_view_names()

    def receive_report(self, report: ViewReport) -> None:
        if report.record.build not in self._builds:
            self._builds[report.record.build] = BuildReports(report.record)
        self._builds[report.record.build].receive_report(report)

    async def refresh_views(self) -> None:
        """Adopt a read of the served records that began after this call. Concurrent callers share one."""
        called_at = time.monotonic()
        await asyncio.shield(self._refresh_since(called_at))
        if self.refresh_error:
            raise TransientError(self.refresh_error.message)

    async def confirm_version(self, scope: SnapshotScope | None = None) -> SnapshotConfirmation | None:
        """Also wait for the versions that a gateway with all rows may have shown (see `version_bounds`)."""
        await self.refresh_views()
        views = self._database.get_latest_views()
        served = get_published_ranks(views)
        upper_bounds = {
            name: rank
            for name, rank in self._upper_bounds.items()
            if name in views and served.get(name, NO_RANK) < rank
        }
        if not upper_bounds:
            return None
        committed = get_committed_ranks(await asyncio.to_thread(read_view_snapshot, self._metadata))
        required = {name: min(rank, committed.get(name, rank)) for name, rank in upper_bounds.items()}

        deadline = time.monotonic() + UNAVAILABLE_TIMEOUT
        # A stale view, which has a message, would only delay the queries of the others.
        while time.monotonic() < deadline and not all(
            views[name].status.message
            for name in _list_behind(required, views)
            if not scope or scope.can_read(name)
        ):
            await asyncio.sleep(_CATCH_UP_POLL_INTERVAL)
            await self.refresh_views()
            views = self._database.get_latest_views()
        cause = "the query nodes are behind a gateway that holds all rows"
        statuses = {
            name: build_unserved_status(name, cause, filter(None, [self._served.get(name)]))
            for name in required
        }
        return partial(_withhold_views, required, statuses)

    async def run(self) -> None:
        while True:
            await self._refresh_since(time.monotonic() - _POLL_INTERVAL)
            await asyncio.sleep(_POLL_INTERVAL)

    async def _refresh_since(self, earliest_start: float) -> None:
        async with self._refresh_lock:
            if self._refreshed_at <= earliest_start:
                self._refreshed_at = time.monotonic()
                shard = self._client.find_unreachable_shard()
                link_problem = f"no query node of {shard} replies to the gateway" if shard else None
                try:
                    directory = await asyncio.to_thread(self._swap_views, dict(self._builds), link_problem)
                except TransientError as error:
                    _logger.debug("cannot read the served versions: %s", error)
                    self.refresh_error = error
                else:
                    self.refresh_error = None
                    self._client.set_nodes(directory.nodes)
                    self._client.pins[self] = list_snapshot_ids(self._database.get_latest_views())

    def _swap_views(self, builds: Mapping[int, BuildReports], link_problem: str | None) -> ServingDirectory:
        """Most reads for transactions find the previous records. Statuses also depend on the time."""
        read_entries = partial(self._metadata.get_prefix, SERVING_PREFIX)
        entries = self._guard.read_current_records(read_entries) if self._guard else read_entries()
        inputs = entries, link_problem, [item.report for item in builds.values()]
        if (
            not (update := self._last_update)
            or update.inputs != inputs
            or time.monotonic() > update.expires_at
        ):
            self._last_update = None
            with self._database.publish_together():
                directory = self._update_views(entries, builds, link_problem)
            self._last_update = update = _Update(inputs, directory, time.monotonic() + _POLL_INTERVAL / 2)
        return update.directory

    def _update_views(
        self, entries: Mapping[str, Entry], builds: Mapping[int, BuildReports], link_problem: str | None
    ) -> ServingDirectory:
        stored = decode_served_records(entries)
        if self._guard:
            self._guard.check_versions(self._served.values(), stored.values())
        if entry := entries.get(UPPER_BOUNDS_KEY):
            self._upper_bounds = msgspec.msgpack.decode(entry.value, type=VersionRanks)
        if entry := entries.get(DIRECTORY_KEY):
            directory = msgspec.msgpack.decode(entry.value, type=ServingDirectory)
        else:
            names = self._initial_names | {build: item.report.record.name for build, item in builds.items()}
            directory = ServingDirectory(0, names, (), dict.fromkeys(names.values(), "no query node has run"))
        newest_builds = {
            name: build for build, name in sorted(select_served_builds(directory.view_names).items())
        }
        for name in self._database.get_latest_views().keys() - {*newest_builds, *directory.unbuilt_views}:
            self._database.remove_view(name)
        for name, cause in directory.unbuilt_views.items():
            self._database.replace_views({name: ViewState(build_unserved_status(name, cause, ()))})
        records: dict[str, list[ViewRecord]] = defaultdict(list)
        for item in builds.values():
            records[item.report.record.name].append(item.report.record)
        group_versions = {
            r.group: r.group_version for r in sorted(stored.values(), key=lambda r: r.group_version)
        }
        for name, build in newest_builds.items():
            served, problem = stored.get(name), directory.problems.get(name)
            if served and served.build <= directory.last_dropped_builds.get(name, 0):
                served = None
            if served and served.group_version < group_versions[served.group]:
                problem = problem or BEHIND_GROUP_CAUSE
            newest = builds.get(build)
            pending = (
                newest.build_pending_status(problem, records[name])
                if newest
                else build_unserved_status(name, "starting", records[name])
            )
            if served is None or (served.build, served.version or 0) < self._minimum_ranks.get(name, NO_RANK):
                self._database.set_status(pending)
                continue
            if served.build not in directory.view_names and not (newest and newest.report.record.version):
                problem = f"the view is being replaced: {pending.message}"
            self._serve_record(
                served, builds.get(served.build) or BuildReports(served), problem or link_problem
            )
        return directory

    def _serve_record(self, record: ViewRecord, reports: BuildReports, problem: str | None) -> None:
        # Reports of the same version have later `complete_at` times than its stored record.
        for known in (self._served.get(record.name), reports.report.record):
            if known and (known.build, known.version) == (record.build, record.version):
                record = msgspec.structs.replace(record, cursors=known.cursors)
        self._served[record.name] = record
        status = reports.build_status(record, problem)
        state = self._database.get_latest_views().get(record.name)
        if state and state.table and state.table.view == record.stored_view:
            self._database.set_status(status)
        else:
            table = StoredTable(self._database.buffer_pool, record.stored_view)
            self._database.publish_version(status, table.freeze_version())


def _list_behind(required: VersionRanks, views: ViewStates) -> list[str]:
    return [name for name, rank in get_published_ranks(views).items() if rank < required.get(name, NO_RANK)]


def _withhold_views(
    required: VersionRanks, statuses: Mapping[str, ViewStatus], views: ViewStates
) -> ViewStates:
    return {**views, **{name: ViewState(statuses[name]) for name in _list_behind(required, views)}}
