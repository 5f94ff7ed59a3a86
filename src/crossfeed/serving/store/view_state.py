"""What readers see of a node's views."""

from collections.abc import Mapping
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
