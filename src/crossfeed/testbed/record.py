"""The load generator's own record of what it committed, as Parquet files.

Each row is the whole image of one source row after a change, or a tombstone, plus these columns:

- `_shard`, and `_sequence`, which orders the changes to one key. Initial rows have sequence 0.
- `_is_deleted`, and `_is_fanout`, which marks a change to the large customer's tier.
- `_token`: see `StoreWriter.commit_transaction`. For PostgreSQL, other files map it to the position.
- `_committed_at`: the Unix time at which the store acknowledged the commit.
"""

import uuid
from collections.abc import Sequence
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import ArrayLike

from crossfeed.model.errors import DataError
from crossfeed.model.private_database import Optimizer, open_database
from crossfeed.testbed.freight.tables import ORDERS, TABLES, FreightTable

METADATA_COLUMNS = ("_shard", "_sequence", "_is_deleted", "_is_fanout", "_committed_at", "_position")


def parse_position(source: str, position_text: str) -> int:
    """Convert a `position` of `crossfeed.positions` to the integer form in which the record holds it."""
    match source:
        case "erp" if ":" in position_text:
            file_number, offset = position_text.rpartition(".")[2].split(":")
            return int(file_number) << 32 | int(offset)
        case "erp":
            high, low = position_text.split("/")
            return int(high, 16) << 32 | int(low, 16)
        case "tms":
            seconds, increment = position_text.split(".")
            return int(seconds) << 32 | int(increment)
        case "crm":
            return int(position_text.split(":")[1])
        case "clock":
            return round(datetime.fromisoformat(position_text).timestamp() * 1e6)
        case _:
            return int(position_text.removeprefix("rates="))


def annotate_rows(
    rows: pa.Table,
    shard: ArrayLike,
    sequence: ArrayLike = 0,
    is_deleted: ArrayLike = False,
    is_fanout: ArrayLike = False,
    token: ArrayLike = 0,
    committed_at: ArrayLike = 0.0,
) -> pa.Table:
    """Add the record's columns to `rows`. The defaults describe initial rows."""
    names = ("_shard", "_sequence", "_is_deleted", "_is_fanout", "_token", "_committed_at")
    for name, values in zip(
        names, (shard, sequence, is_deleted, is_fanout, token, committed_at), strict=True
    ):
        rows = rows.append_column(name, pa.array(np.full(len(rows), values)))
    return rows


class Commits(NamedTuple):
    """One source's commits as parallel arrays, in the order of their Unix `times`."""

    source: str
    shards: np.ndarray
    positions: np.ndarray
    times: np.ndarray
    is_fanout: np.ndarray
    row_counts: np.ndarray

    def select_since(self, start_time: float) -> "Commits":
        first_index = self.times.searchsorted(start_time)
        return Commits(self.source, *(array[first_index:] for array in self[1:]))


class CommitRecord:
    """The record in `directory`. It is complete whenever no load generator is running."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def list_tables(self) -> list[FreightTable]:
        """Return the tables that have rows. The record of one host's part of a data set has only some."""
        return [table for name, table in TABLES.items() if (self.directory / name).exists()]

    def append_rows(self, table_name: str, annotated_rows: pa.Table) -> None:
        self._write_file(table_name, annotated_rows)

    def append_commit_lsns(self, shard: int, commits: Sequence[tuple[int, int]]) -> None:
        """Record the xid and the end LSN of PostgreSQL commits."""
        xids, end_lsns = np.array(commits, np.int64).reshape(-1, 2).T
        columns = {"_shard": np.full(len(xids), shard), "_token": xids, "_position": end_lsns}
        self._write_file("commit_lsns", pa.table(columns))

    def connect(self) -> duckdb.DuckDBPyConnection:
        """Return a database with a view `history.TABLE` per table, which has `METADATA_COLUMNS`."""
        connection = open_database(
            Optimizer.JOINS, temp_directory=str(self.directory / "spill"), temp_file_encryption=False
        )
        connection.execute("SET enable_progress_bar = false; CREATE SCHEMA history")
        table_names = [table.name for table in self.list_tables()]
        for name in (*table_names, "commit_lsns"):
            paths = [str(path) for path in (self.directory / name).glob("*.parquet")]
            connection.read_parquet(paths).create_view(f"{name}_files")
        for name in table_names:
            rows_sql = f"SELECT * EXCLUDE (_token), _token AS _position FROM {name}_files"
            if name == ORDERS.name:
                rows_sql = (
                    "SELECT * EXCLUDE (_token, _position), if(_sequence = 0, 0, _position) AS _position "
                    "FROM orders_files LEFT JOIN commit_lsns_files USING (_shard, _token)"
                )
            connection.execute(f"CREATE VIEW history.{name} AS {rows_sql}")
        missing_lsn_sql = "SELECT _shard FROM history.orders WHERE _position IS NULL LIMIT 1"
        if ORDERS.name in table_names and connection.execute(missing_lsn_sql).fetchall():
            connection.close()
            raise DataError(
                "The record has orders with no commit LSN.", hint="Stop the load generator first."
            )
        return connection

    def _write_file(self, name: str, rows: pa.Table) -> None:
        directory = self.directory / name
        directory.mkdir(parents=True, exist_ok=True)
        path = directory / f"{uuid.uuid4().hex}.partial"
        pq.write_table(rows, path, use_dictionary=False)
        path.rename(path.with_suffix(".parquet"))
