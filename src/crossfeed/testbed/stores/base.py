"""The interface through which the test bed writes to a store."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import Any, NamedTuple, Protocol

import pyarrow as pa

Row = dict[str, Any]


class Statement(NamedTuple):
    """Deletes `deleted_rows`, then writes `written_rows`. No key appears twice.

    With `columns`, it updates those columns of existing rows. Otherwise it inserts. If both lists have
    rows, each pair of rows differs only in its primary key.
    """

    deleted_rows: Sequence[Row]
    written_rows: Sequence[Row]
    columns: tuple[str, ...]


class CommitReader(Protocol):
    """Finds the positions of the commits of orders, whose token is an xid or a GTID's number."""

    def read_commits(self) -> list[tuple[int, int]]:
        """Return the token and the position of each commit since the last call."""

    def close(self) -> None: ...


class StoreWriter(ABC):
    """Writes one freight table to the shard at `url`."""

    def __init__(self, url: str) -> None:
        self.url = url

    def create_table(self) -> None:  # noqa: B027
        """Prepare for `load_rows`."""

    @abstractmethod
    def load_rows(self, rows: pa.Table) -> None:
        """Insert `rows` in bulk. Several writers may load one shard concurrently."""

    def finish_loading(self) -> None:  # noqa: B027
        """Build indexes and statistics after the last `load_rows`."""

    def convert_rows(self, rows: pa.Table) -> list[Row]:
        """Return `rows` for use in a `Statement`."""
        return rows.to_pylist()

    @abstractmethod
    def commit_transaction(self, statements: Sequence[Statement]) -> int:
        """Apply `statements` atomically, and return the commit's token.

        The token is the commit's exact position as an integer, except for orders: see `CommitReader`.
        """

    def close(self) -> None:  # noqa: B027
        """Close the connection."""
