"""The latest state of each of a node's views."""

import threading
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from contextvars import ContextVar
from pathlib import Path

from crossfeed.model.errors import ConfigError
from crossfeed.model.names import fold_case
from crossfeed.model.status import ViewStatus
from crossfeed.serving.store.buffers import BufferPool
from crossfeed.serving.store.stored_table import TableVersion
from crossfeed.serving.store.view_state import ViewState, ViewStates

ViewChanges = Mapping[str, ViewState | None]
"""None removes a view. Open transactions keep it."""


class ViewStore:
    """Thread-safe. `handle_changes` is called with each change, in order, before it becomes visible."""

    def __init__(
        self,
        cache_directory: Path,
        max_resident_bytes: int,
        handle_changes: Callable[[ViewChanges], None],
        checkpoint_name: str = "checkpoints",
        copies_checkpoints: bool = False,
    ) -> None:
        self.copies_checkpoints = copies_checkpoints
        self.cache_directory = cache_directory
        self.checkpoint_directory = cache_directory / checkpoint_name
        self.buffer_pool = BufferPool(cache_directory / "segments", max_resident_bytes)
        self._handle_changes = handle_changes
        self._views: ViewStates = {}
        self._lock = threading.RLock()
        self._deferred_changes: ContextVar[dict[str, ViewState | None] | None] = ContextVar(
            "changes", default=None
        )

    def get_latest_views(self) -> ViewStates:
        if changes := self._deferred_changes.get():
            return {name: state for name, state in {**self._views, **changes}.items() if state}
        return self._views

    @contextmanager
    def publish_together(self) -> Iterator[None]:
        """Only this thread sees its changes in the block, until all become visible at its end."""
        changes: dict[str, ViewState | None] = {}
        token = self._deferred_changes.set(changes)
        try:
            yield
        finally:
            self._deferred_changes.reset(token)
            self.replace_views(changes)

    def set_status(self, status: ViewStatus) -> None:
        """Declare a view, or update the status of one whose rows have not changed."""
        with self._lock:
            state = (self._deferred_changes.get() or {}).get(status.name, self._views.get(status.name))
            self.replace_views({status.name: ViewState(status, state.table if state else None)})

    def publish_version(self, status: ViewStatus, table: TableVersion) -> None:
        self.replace_views({status.name: ViewState(status, table)})

    def remove_view(self, name: str) -> None:
        self.replace_views({name: None})

    def replace_views(self, changes: ViewChanges) -> None:
        """Readers see all of `changes` at once."""
        if (deferred := self._deferred_changes.get()) is not None:
            deferred.update(changes)
            return
        with self._lock:
            views = {name: state for name, state in {**self._views, **changes}.items() if state}
            for name in views.keys() - self._views.keys():
                for other in views.keys() - {name}:
                    if fold_case(other) == fold_case(name):
                        raise ConfigError(
                            f"the view names {other!r} and {name!r} differ only in case", "rename one of them"
                        )
            if changes := {name: state for name, state in changes.items() if state != self._views.get(name)}:
                self._handle_changes(changes)
                self._views = views


def select_served_builds(view_names: Mapping[int, str]) -> dict[int, str]:
    """Of names that differ only in case, which DuckDB cannot tell apart, keep that of the newest build.

    A renamed view's old build stays in the catalog while the new one copies from it.
    """
    spellings = {fold_case(name): name for _, name in sorted(view_names.items())}
    return {build: name for build, name in view_names.items() if spellings[fold_case(name)] == name}
