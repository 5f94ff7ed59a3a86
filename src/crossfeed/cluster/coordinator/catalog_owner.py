"""The coordinator's changes to the catalog.

Invariant: the definitions of sources and views change only by a stored request. A coordinator's own file
supplies secrets, and the definitions of a pipeline that has none yet. So a takeover changes no view.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Collection
from contextlib import suppress

from msgspec.structs import replace

from crossfeed.catalog.corrected_tables import complete_min_scan_builds
from crossfeed.catalog.damaged_builds import read_damaged_builds, replace_damaged_builds
from crossfeed.catalog.input_digests import assign_input_digests
from crossfeed.catalog.isolated_builds import exclude_failed_builds
from crossfeed.catalog.outdated_plans import PLANNER_VERSION, has_outdated_plan
from crossfeed.catalog.position_scopes import assign_position_scopes
from crossfeed.catalog.reconciliation import (
    add_stored_views,
    is_planned_from,
    prune_catalog,
    reconcile_catalog,
)
from crossfeed.catalog.saved_inputs import complete_saved_inputs
from crossfeed.catalog.table_growth import find_outgrown_builds
from crossfeed.cluster.configuration.reload import ConfigWatcher
from crossfeed.cluster.configuration.statements import StatementQueue, decide_statements
from crossfeed.cluster.coordinator.builds.registry import Builds
from crossfeed.cluster.coordinator.builds.upgrades import request_reload_repairs
from crossfeed.cluster.runtime.node import RepeatedErrorLog, wait_for_event
from crossfeed.config.definitions import check_url_is_known, extract_definitions, merge_definitions
from crossfeed.model.errors import ConfigError, CrossfeedError, DataError, FencedError, TransientError
from crossfeed.storage.definition_records import (
    DefinitionProblem,
    DefinitionRequest,
    accept_request,
    finish_request,
    read_request_state,
    store_problem,
)
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import CATALOG_KEY, Catalog, ShardId, ViewSnapshot, read_view_snapshot

_POLL_INTERVAL = 0.2
_RETRY_DELAY = 3.0
_MAX_CHECK_SHARE = 0.01
"""The share of time that checks of all builds may take while no view changes its phase."""
_logger = logging.getLogger(__name__)


class CatalogOwner:
    """`storage` must be fenced. Construction blocks."""

    def __init__(self, storage: PipelineStorage, watcher: ConfigWatcher) -> None:
        self._storage = storage
        self._watcher = watcher
        self._errors = RepeatedErrorLog("the views stay as they are")
        self._planning_errors = RepeatedErrorLog("views without a build")
        self._request_errors = RepeatedErrorLog("new definitions are waiting")
        views = read_view_snapshot(storage.metadata)
        self._record = OwnedRecord(storage.metadata, CATALOG_KEY, views.catalog, views.catalog_revision)
        config = watcher.adopt_definitions(views.catalog.applied)
        request_reload_repairs(config, storage.metadata, views)
        catalog = complete_min_scan_builds(assign_position_scopes(views.catalog, config))
        catalog = catalog.replace_builds(assign_input_digests(catalog.list_builds(), config))
        if (catalog := complete_saved_inputs(add_stored_views(catalog))) != views.catalog:
            self._record.write(catalog)  # After an upgrade. A pending build must not open without its scopes.
        self._checked_phases: object = None
        self._first_request = self._create_first_request()

    @property
    def catalog(self) -> Catalog:
        return self._record.value

    @property
    def revision(self) -> int:
        return self._record.revision

    async def run(self, builds: Builds, handle_change: Callable[[], Awaitable[None]]) -> None:
        """Keep the catalog in line with the requests, the sources' schemas and the builds' progress."""

        def get_views() -> ViewSnapshot:
            return ViewSnapshot.from_groups(
                self.catalog, {group: item.store.record for group, item in builds.maintainers.items()}
            )

        tried_inputs, retry_at, check_at = None, 0.0, 0.0
        while True:
            if any(
                item.catalog_revision > self.revision for item in builds.membership.deferred_reports.values()
            ):
                raise FencedError(f"another process has written {CATALOG_KEY}")
            request, request_revision, damaged_builds = None, 0, set()
            with suppress(TransientError):
                request, request_revision, _ = await asyncio.to_thread(
                    read_request_state, self._storage.metadata
                )
                damaged_builds = await asyncio.to_thread(read_damaged_builds, self._storage.metadata)
            if damaged_builds and replace_damaged_builds(get_views(), damaged_builds) != self.catalog:
                async with builds.catalog_lock:  # Its previous holder may have published a build.
                    catalog = replace_damaged_builds(get_views(), damaged_builds)
                    await asyncio.to_thread(self._record.write, catalog)
                    await handle_change()
            if builds.failed_builds:
                async with builds.catalog_lock:
                    causes, builds.failed_builds = builds.failed_builds, {}
                    if (catalog := exclude_failed_builds(get_views(), causes)) != self.catalog:
                        await asyncio.to_thread(self._record.write, catalog)
                        await handle_change()
            if builds.membership.statements.is_filled.is_set():
                async with builds.catalog_lock:
                    await self._apply_statements(builds.membership.statements, get_views(), handle_change)
            blocked_shards = [
                key
                for key, item in builds.membership.captures.items()
                if item.is_blocked or item.record.table_errors
            ]
            inputs = (request_revision, self._watcher.file_config)
            is_due = inputs != tried_inputs or time.monotonic() >= retry_at
            pruned, needs_plans = self.catalog, False
            if (started_at := time.monotonic()) >= check_at or self._has_new_phases(builds):
                needs_plans = self._lacks_builds(views := get_views()) or bool(find_outgrown_builds(views))
                pruned, check_at = prune_catalog(views), started_at
                check_at += 0.0 if needs_plans else (time.monotonic() - started_at) / _MAX_CHECK_SHARE
            if is_due and (request or self._first_request or blocked_shards or needs_plans):
                async with builds.catalog_lock:
                    previous = self.catalog
                    await asyncio.to_thread(
                        self._reconcile, request, request_revision, get_views(), blocked_shards
                    )
                    if self.catalog is not previous:
                        await handle_change()
                tried_inputs, retry_at = inputs, time.monotonic() + _RETRY_DELAY
            elif pruned != self.catalog:
                await asyncio.to_thread(self._record.write, pruned)
                await handle_change()
            await wait_for_event(builds.membership.statements.is_filled, _POLL_INTERVAL)

    async def _apply_statements(
        self, queue: StatementQueue, views: ViewSnapshot, handle_change: Callable[[], Awaitable[None]]
    ) -> None:
        statements = queue.list_statements()
        arguments = (self._watcher.config, self._storage.pipeline_id, views, list(statements.values()))
        catalog, outcomes = await asyncio.to_thread(decide_statements, *arguments)
        if (send_outcomes := queue.claim_statements(statements)) is None:
            return
        if catalog != self.catalog:
            await asyncio.to_thread(self._record.write, catalog)
            self._watcher.adopt_definitions(catalog.applied)
            await handle_change()
        send_outcomes(outcomes)

    def _has_new_phases(self, builds: Builds) -> bool:
        """Return whether the catalog or the phase of a view has changed since the last call."""
        records = [item.store.record for item in builds.maintainers.values()]
        phases = [(item.plan_revision, list(map(type, item.outputs.values()))) for item in records]
        previous, self._checked_phases = self._checked_phases, (self.revision, phases)
        return previous != self._checked_phases

    def _create_first_request(self) -> DefinitionRequest | None:
        """Return this node's definitions if the pipeline has none, unless its builds came from others."""
        if self.catalog.applied:
            return None
        config, origin = self._watcher.file_config, "the coordinator's file"
        if not self.catalog.definitions or is_planned_from(self.catalog, config):
            return DefinitionRequest(extract_definitions(config), origin)
        message = "the previous release stored other views. Run `crossfeed apply` with the current file"
        self._errors.set_error(str(problem := DefinitionProblem(origin, message)))
        store_problem(self._storage.metadata, problem)
        return None

    def _lacks_builds(self, views: ViewSnapshot) -> bool:
        newest = {item.name: item for item in self.catalog.list_active_builds()}
        return bool(self.catalog.planning_errors) or any(
            not (item := newest.get(name))
            or item.is_frozen
            or item.planner_version < PLANNER_VERSION
            or has_outdated_plan(item)
            or (item.is_isolated and views.is_published(item.build))
            for name in self._watcher.config.served_views
        )

    def _reconcile(
        self,
        request: DefinitionRequest | None,
        request_revision: int,
        views: ViewSnapshot,
        blocked_shards: Collection[ShardId],
    ) -> None:
        try:
            if request and self._decide_request(request, request_revision, views, blocked_shards):
                return
            if self.catalog.applied:
                config, pipeline_id = self._watcher.config, self._storage.pipeline_id
                catalog = reconcile_catalog(config, pipeline_id, views, blocked_shards, upgrades_plans=True)
                if catalog != self.catalog:
                    self._record.write(catalog)
            elif self._first_request and not request:
                self._accept_request(self._first_request, views, blocked_shards)
        except FencedError:
            raise
        except CrossfeedError as error:
            if isinstance(error, ConfigError) and self._first_request and not request:
                raise  # Nothing can run.
            self._errors.set_error(str(error))
        else:
            self._errors.set_error(None)
            unbuilt_views = self.catalog.collect_unbuilt_views().items()
            self._planning_errors.set_error(
                "; ".join(f"{n!r}: {cause}" for n, cause in unbuilt_views) or None
            )

    def _decide_request(
        self,
        request: DefinitionRequest,
        request_revision: int,
        views: ViewSnapshot,
        blocked_shards: Collection[ShardId],
    ) -> bool:
        """Accept or refuse `request`. Return false if it stays pending."""
        metadata, file_config, refusal = self._storage.metadata, self._watcher.file_config, None
        try:
            self._accept_request(request, views, blocked_shards)
        except TransientError as error:
            store_problem(metadata, DefinitionProblem(request.origin, str(error), request.request_id, True))
            self._request_errors.set_error(str(error))
            return False
        except (ConfigError, DataError) as error:
            if file_config is not self._watcher.file_config:
                return False  # The secrets for this request have only just arrived.
            refusal = DefinitionProblem(request.origin, str(error), request.request_id)
            _logger.error("the views stay as they are: %s", refusal)
        finish_request(metadata, request_revision, refusal)
        self._request_errors.message = None
        return True

    def _accept_request(
        self, request: DefinitionRequest, views: ViewSnapshot, blocked_shards: Collection[ShardId]
    ) -> None:
        config = merge_definitions(self._watcher.load_secrets(request.definitions), request.definitions)
        for name, source in config.sources.items():
            check_url_is_known(name, source, len(source.urls) - 1)
        catalog = reconcile_catalog(
            config, self._storage.pipeline_id, views, blocked_shards, expands_stars=True
        )
        applied = accept_request(catalog.applied, request)
        self._record.write(replace(catalog, applied=applied))
        self._first_request = None
        self._watcher.adopt_definitions(applied)
        _logger.info("the definitions have revision %d, after %s", applied.revision, request.origin)
