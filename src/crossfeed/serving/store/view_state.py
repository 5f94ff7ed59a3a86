"""What readers see of a node's views."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass

from crossfeed.model.status import ViewStatus
from crossfeed.serving.store.stored_table import TableVersion


@dataclass(frozen=True)
class ViewState:
    """A view's status, and the rows of that version once they are loaded."""

    status: ViewStatus
    table: TableVersion | None = None

    @property
    def is_published(self) -> bool:
        return self.table is not None and self.status.version is not None


ViewStates = Mapping[str, ViewState]
SnapshotConfirmation = Callable[[ViewStates], ViewStates]
"""Returns what a client may see of a new snapshot. It may block, and raise TransientError."""


@dataclass(frozen=True)
class SnapshotScope:
    """What the transaction of a new snapshot reads.

    Attributes:
        view_names: The views of its first query.
        reads_status: That query reads a table of the `crossfeed` schema, which describes every view.
        has_later_queries: More queries may follow, which can read any view.
    """

    view_names: frozenset[str]
    reads_status: bool = False
    has_later_queries: bool = False

    def can_read(self, view_name: str) -> bool:
        return view_name in self.view_names or self.reads_status or self.has_later_queries
