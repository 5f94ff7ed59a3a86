"""The writer's part: it passes statements to the coordinator, and the stored definitions to its readers."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, NamedTuple

from crossfeed.cluster.runtime.node import CoordinatorLink
from crossfeed.cluster.transport.messages import ChangeViews, ViewsChanged
from crossfeed.config.sql_views import SqlView
from crossfeed.model.errors import TransientError
from crossfeed.monitoring.report import STATUS_KEY, decode_status
from crossfeed.storage.metadata_store import MetadataStore
from crossfeed.storage.records import read_catalog

_POLL_INTERVAL = 1.0


@dataclass(frozen=True, eq=False)
class StoredDefinitions:
    sql_views: dict[str, SqlView] = field(default_factory=dict)
    file_names: tuple[str, ...] = ()

    @cached_property
    def saved_names(self) -> frozenset[str]:
        """The names of the saved queries, in lower case."""
        return frozenset(name.lower() for name, view in self.sql_views.items() if not view.is_materialized)


class RefreshDefinitions(NamedTuple):
    """A request, which returns once the reader has been sent the definitions that are stored now."""


class ReadBuildError(NamedTuple):
    """A request for what keeps a build from being published, or None."""

    build: int


class DefinitionService:
    """Runs in the writer's event loop."""

    def __init__(
        self, metadata: MetadataStore, link: CoordinatorLink, publish: Callable[[StoredDefinitions], None]
    ) -> None:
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
            case ReadBuildError(build):
                return asyncio.to_thread(self._read_build_error, build)
        return None

    async def _change_views(self, request: ChangeViews) -> ViewsChanged:
        try:
            outcome = await self._link.request(request, ViewsChanged)
            await self._refresh_definitions()
        except TransientError as error:
            hint = "It may or may not have taken effect. Repeat it with OR REPLACE or IF EXISTS."
            raise TransientError(f"the statement has no outcome: {error.message}", hint) from None
        return outcome

    async def _refresh_definitions(self) -> None:
        """Callers share any read that starts after their call."""
        earlier_count = self._started_count
        async with self._lock:
            if self._finished_count > earlier_count:
                return
            self._started_count += 1
            applied = (await asyncio.to_thread(read_catalog, self._metadata)).applied
            self._finished_count = self._started_count
            if applied:
                definitions = StoredDefinitions(applied.sql_views, tuple(applied.definitions.views))
                if (definitions.sql_views, definitions.file_names) != (
                    self._definitions.sql_views,
                    self._definitions.file_names,
                ):
                    self._definitions = definitions
                    self._publish(definitions)

    def _read_build_error(self, build: int) -> str | None:
        entry = self._metadata.get(STATUS_KEY)
        views = decode_status(entry.value).views if entry else ()
        return next((view.error for view in views if view.build == build), None)
