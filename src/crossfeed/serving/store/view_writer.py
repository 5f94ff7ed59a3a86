"""Commits changes to the views' tables together with their statuses.

A reader must see rows and positions of the same version. The rows are in two DuckDB databases (see `tables`),
and the statuses in Python. So a commit to both replaces the statuses under `commit_lock`, and every
transaction that reads rows begins under it. With `immediate_transaction_mode`, BEGIN takes its snapshot of
all databases at once.
"""

import threading
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager, suppress
from dataclasses import dataclass

import duckdb

from crossfeed.model.status import ViewStatus
from crossfeed.serving.store.cache_errors import exit_if_unusable, translate_write_errors
from crossfeed.serving.store.tables import StoredTable, Writer


@dataclass(frozen=True)
class ViewState:
    """A view's status, and its rows once they are loaded."""

    status: ViewStatus
    table: StoredTable | None = None

    @property
    def is_published(self) -> bool:
        return self.table is not None and self.status.version is not None


ViewStates = Mapping[str, ViewState]


@contextmanager
def roll_back_on_error(*connections: duckdb.DuckDBPyConnection) -> Iterator[None]:
    try:
        yield
    except BaseException:
        for connection in connections:
            with suppress(duckdb.TransactionException):
                connection.rollback()
        raise


class ViewWriter:
    """What the threads that apply versions share with the maintenance thread. Take locks in this order.

    Attributes:
        checkpoint_lock: Keeps checkpoints apart from the loading of new tables.
        base_lock: Held to change or checkpoint base tables, which can take seconds.
        write_lock: Guards `connections` and the tables' states. A delta that is left pending needs no earlier
            lock, so it waits for maintenance only while that commits (journal/tail-latency.md).
        commit_lock: Guards `views`.
    """

    def __init__(self, connections: Writer) -> None:
        self.connections = connections
        self.views: ViewStates = {}
        self.checkpoint_lock = threading.Lock()
        self.base_lock = threading.Lock()
        self.write_lock = threading.Lock()
        self.commit_lock = threading.Lock()

    def get_table(self, name: str) -> StoredTable | None:
        state = self.views.get(name)
        return state.table if state else None

    @contextmanager
    def run_transaction(
        self,
        update_views: Callable[[], None] = lambda: None,
        open_transactions: Sequence[duckdb.DuckDBPyConnection] = (),
    ) -> Iterator[None]:
        """Run the body in a transaction on each database. The caller holds `write_lock`.

        `open_transactions` may have one that wrote to the file in place of the body. It commits with them.
        """
        with translate_write_errors(), roll_back_on_error(*self.connections):
            for connection in self.connections:
                connection.begin()
            yield
            with self.commit_lock:
                for connection in (self.connections.file, *open_transactions):
                    connection.commit()
                try:
                    self.connections.memory.commit()
                except duckdb.Error as error:
                    exit_if_unusable(error, is_corruption=True)
                update_views()

    def write_view(
        self,
        name: str,
        table: StoredTable | None,
        status: ViewStatus | None = None,
        open_transactions: Sequence[duckdb.DuckDBPyConnection] = (),
    ) -> AbstractContextManager[None]:
        """Like `run_transaction`, which then gives the view `name` the `table`, or removes it.

        `status` defaults to the view's status at the commit.
        """

        def update_views() -> None:
            views = dict(self.views)
            if table:
                views[name] = ViewState(status or views[name].status, table)
            else:
                views.pop(name, None)
            self.views = views

        return self.run_transaction(update_views, open_transactions)
