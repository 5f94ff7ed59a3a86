"""The writer's part: it passes statements to the coordinator, and the stored definitions to its readers."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field, fields
from functools import cached_property
from typing import Any, NamedTuple

from crossfeed.cluster.runtime.node import CoordinatorLink
from crossfeed.cluster.transport.messages import ChangeViews, Done, ViewsChanged, WithdrawChange
from crossfeed.config.pipeline import Config
from crossfeed.config.sql_views import SqlView
from crossfeed.model.errors import TransientError
from crossfeed.monitoring.report import STATUS_KEY, decode_status
from crossfeed.serving.definitions.filter_changes import FilterGrants, GrantStore
from crossfeed.storage.metadata_store import MetadataStore
from crossfeed.storage.records import read_catalog

UNKNOWN_OUTCOME_HINT = "It may or may not have taken effect. Repeat it with OR REPLACE or IF EXISTS."
_POLL_INTERVAL = 1.0


@dataclass(frozen=True, eq=False)
class StoredDefinitions:
    """`group_names` are those that the file gives. `grants` is None until the catalog has been read."""

    sql_views: dict[str, SqlView] = field(default_factory=dict)
    file_names: tuple[str, ...] = ()
    group_names: frozenset[str] = frozenset()
    grants: FilterGrants | None = None

    def list_values(self) -> list[object]:
        return [getattr(self, item.name) for item in fields(self)]

    @cached_property
    def saved_names(self) -> frozenset[str]:
        """The names of the saved queries, in lower case."""
        return frozenset(name.lower() for name, view in self.sql_views.items() if not view.is_materialized)


class RefreshDefinitions(NamedTuple):
    """A request, which returns once the reader has been sent the definitions that are stored now."""


class ReadBuildState(NamedTuple):
    """A request for the `BuildState` of a view."""

    view_name: str


class BuildState(NamedTuple):
    """The view's `newest_build`, if any, and the `error` that keeps it from being planned or published."""

    newest_build: int | None
    last_dropped_build: int
    error: str | None


class DefinitionService:
    """Runs in the writer's event loop."""

    def __init__(
        self,
        metadata: MetadataStore,
        link: CoordinatorLink,
        publish: Callable[[StoredDefinitions], None],
        get_file_config: Callable[[], Config],
    ) -> None:
        self._get_file_config = get_file_config
        self._grant_store = GrantStore(metadata)
        self._metadata = metadata
        self._link = link
        self._publish = publish
        self._definitions = StoredDefinitions()
        self._lock = asyncio.Lock()
        self._started_count = self._finished_count = 0

    async def run(self) -> None:
        while True:
            with suppress(TransientError):
                await self._refresh_definitions()
            await asyncio.sleep(_POLL_INTERVAL)

    def handle_message(self, message: Any) -> Awaitable[Any] | None:
        match message:
            case ChangeViews():
                return self._change_views(message)
            case RefreshDefinitions():
                return self._refresh_definitions()
            case WithdrawChange():
                return self._link.request(message, Done)
            case ReadBuildState(view_name):
                return asyncio.to_thread(self._read_build_state, view_name)
        return None

    async def _change_views(self, request: ChangeViews) -> ViewsChanged:
        try:
            outcome = await self._link.request(request, ViewsChanged)
            await self._refresh_definitions()
        except TransientError as error:
            raise TransientError(
                f"the statement has no outcome: {error.message}", UNKNOWN_OUTCOME_HINT
            ) from None
        return outcome

    async def _refresh_definitions(self) -> None:
        """Callers share any read that starts after their call."""
        earlier_count = self._started_count
        async with self._lock:
            if self._finished_count > earlier_count:
                return
            self._started_count += 1
            definitions = await asyncio.to_thread(self._read_definitions)
            self._finished_count = self._started_count
            if definitions and definitions.list_values() != self._definitions.list_values():
                self._definitions = definitions
                self._publish(definitions)

    def _read_definitions(self) -> StoredDefinitions | None:
        config = self._get_file_config()  # A catalog that is read later has any edit that has been applied.
        catalog = read_catalog(self._metadata)
        if not (applied := catalog.applied):
            return None
        views = applied.definitions.views
        group_names = frozenset(view["group"] for view in views.values() if view.get("group"))
        grants = self._grant_store.update_grants(config, catalog)
        return StoredDefinitions(applied.sql_views, tuple(views), group_names, grants)

    def _read_build_state(self, view_name: str) -> BuildState:
        catalog, entry = read_catalog(self._metadata), self._metadata.get(STATUS_KEY)
        build = max(
            (item.build for item in catalog.list_active_builds() if item.name == view_name), default=None
        )
        views = decode_status(entry.value).views if entry else ()
        error = next((view.error for view in views if view.build == build), None)
        last_dropped_build = catalog.last_dropped_builds.get(view_name, 0)
        return BuildState(build, last_dropped_build, catalog.planning_errors.get(view_name, error))
