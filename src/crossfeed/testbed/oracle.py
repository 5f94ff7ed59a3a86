"""Checks a view's versions against a from-scratch join of the load generator's own commit record.

A source row at position P is its last recorded image among the commits whose position is at most P. The
positions come from the stores, not from Crossfeed (see `crossfeed.testbed.stores`), so there is no tolerance:
one commit too many or too few is a mismatch. DuckDB then runs the view's SQL as the user wrote it.
"""

import functools
from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

import duckdb
import numpy as np
import psycopg
import pyarrow as pa

from crossfeed.model.errors import DataError
from crossfeed.model.types import quote_identifier
from crossfeed.testbed.freight.tables import TABLES, FreightTable
from crossfeed.testbed.record import METADATA_COLUMNS, CommitRecord, Commits, parse_position

SourceShard = tuple[str, int]
TextRow = tuple[str | None, ...]
Rows = list[tuple[Any, ...]]

# DuckDB combines the hashes of a row's columns with XOR. The second hash makes the sum depend on whole rows.
DIALECT_SQL = "SET LOCAL crossfeed.dialect = 'duckdb'"
CHECKSUM_SQL = "SELECT count(*), coalesce(sum(hash(hash(view_row))), 0)::VARCHAR FROM {view} AS view_row"
_ROWS_SQL = "SELECT CAST(COLUMNS(*) AS VARCHAR) FROM {view}"
_POSITIONS_SQL = "SELECT version, source, shard, position FROM crossfeed.positions WHERE view_name = %s"
_MAX_SHOWN_ROW_COUNT = 10


@dataclass(frozen=True)
class ViewSample:
    """What a SQL client read in one transaction. `rows` is None if it read only the checksum."""

    view_name: str
    version: int
    positions: dict[SourceShard, int]
    row_count: int
    checksum: str
    rows: Counter[TextRow] | None = None


def read_sample(connection: psycopg.Connection, view_name: str, fetch_rows: bool = True) -> ViewSample:
    """Read a view and its positions from the gateway."""
    view = quote_identifier(view_name)
    with connection.transaction():
        connection.execute(DIALECT_SQL)
        [(row_count, checksum)] = connection.execute(CHECKSUM_SQL.format(view=view)).fetchall()
        shards = connection.execute(_POSITIONS_SQL, [view_name]).fetchall()
        rows = Counter(connection.execute(_ROWS_SQL.format(view=view)).fetchall()) if fetch_rows else None
    versions = {version for version, *_ in shards}
    if len(versions) != 1:
        raise DataError(
            f"crossfeed.positions must show one version of {view_name}, but has the rows {shards}."
        )
    positions = {(source, shard): parse_position(source, text) for _, source, shard, text in shards}
    return ViewSample(view_name, versions.pop(), positions, row_count, checksum, rows)


def run_queries(database: duckdb.DuckDBPyConnection, queries: Sequence[str]) -> list[Rows]:
    """Return the rows of analysts' `queries`, in which NULLs sort as in PostgreSQL."""
    database.execute("SET default_null_order = 'nulls_last_on_asc_first_on_desc'")
    try:
        return [database.execute(sql).fetchall() for sql in queries]
    finally:
        database.execute("RESET default_null_order")


class BaseOracle(ABC):
    """A context manager that knows every commit, and the views' rows at any positions."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:  # noqa: B027
        pass

    @functools.cached_property
    @abstractmethod
    def commits(self) -> dict[str, Commits]:
        """By source, the commits that followed the initial rows."""

    @abstractmethod
    def get_last_positions(self) -> dict[SourceShard, int]:
        """Return the position of each shard's last recorded commit, or 0 if it has only initial rows."""

    @abstractmethod
    def compute_checksum(self, view_name: str, positions: Mapping[SourceShard, int]) -> tuple[int, str]:
        """Return the view's row count and checksum at `positions`. Both are sums over its rows."""

    @abstractmethod
    def compute_answers(
        self, queries: Sequence[str], view_name: str, positions: Mapping[SourceShard, int]
    ) -> list[Rows]:
        """Return the rows of each of `queries`, which read the view `view_name` at `positions`."""

    def compute_rows(self, view_name: str, positions: Mapping[SourceShard, int]) -> Counter[TextRow]:
        """Return the view's rows at `positions`, with each value as text."""
        sql = _ROWS_SQL.format(view=quote_identifier(view_name))
        return Counter(self.compute_answers([sql], view_name, positions)[0])

    def find_mismatch(self, sample: ViewSample) -> str | None:
        """Describe how `sample` differs from the join at its positions, or return None if it is equal."""
        row_count, checksum = self.compute_checksum(sample.view_name, sample.positions)
        differences = []
        if (sample.row_count, sample.checksum) != (row_count, checksum):
            differences.append(
                f"read {sample.row_count} rows with checksum {sample.checksum}, "
                f"expected {row_count} rows with checksum {checksum}"
            )
        if sample.rows is not None:
            expected_rows = self.compute_rows(sample.view_name, sample.positions)
            for label, rows in (
                ("missing", expected_rows - sample.rows),
                ("unexpected", sample.rows - expected_rows),
            ):
                if rows:
                    differences.append(f"{rows.total()} {label} rows:")
                    differences += [
                        f"  {count} x {row}" for row, count in rows.most_common(_MAX_SHOWN_ROW_COUNT)
                    ]
        if not differences:
            return None
        heading = (
            f"Version {sample.version} of {sample.view_name} differs from the join at {sample.positions}:"
        )
        return "\n".join([heading, *differences])

    def check_sample(self, sample: ViewSample) -> None:
        """Raise `DataError` unless `sample` equals the join at its positions."""
        if mismatch := self.find_mismatch(sample):
            raise DataError(mismatch)


class Oracle(BaseOracle):
    """Evaluates `views`, SQL by name, at any positions within `record`.

    `other_tables` has, by name, the rows of each table that `record` lacks.
    """

    def __init__(
        self, record: CommitRecord, views: Mapping[str, str], other_tables: Mapping[str, pa.Table] = {}
    ) -> None:
        self._tables = record.list_tables()
        self._connection = record.connect()
        self._connection.execute(
            "CREATE TABLE sampled_positions (source VARCHAR, shard BIGINT, position BIGINT)"
        )
        for table in self._tables:
            self._create_source_view(table)
        if other_tables:
            # DuckDB would otherwise build a hash table of all orders, at seven times the memory.
            self._connection.execute("SET disabled_optimizers = 'build_side_probe_side'")
        for name, rows in other_tables.items():
            source = TABLES[name].source
            self._connection.register(f"{name}_rows", rows)
            self._connection.execute(
                f"CREATE SCHEMA {source}; CREATE VIEW {source}.{name} AS FROM {name}_rows"
            )
        for name, sql in views.items():
            self._connection.execute(f"CREATE VIEW {quote_identifier(name)} AS {sql}")

    def __exit__(self, *exception_info: object) -> None:
        self._connection.close()

    @functools.cached_property
    def commits(self) -> dict[str, Commits]:
        commits = {}
        for table in self._tables:
            columns = self._connection.execute(
                f"SELECT _shard, _position, _committed_at, _is_fanout, count(*) FROM history.{table.name} "
                "WHERE _sequence > 0 GROUP BY ALL ORDER BY _committed_at"
            ).fetchnumpy()
            commits[table.source] = Commits(table.source, *map(np.asarray, columns.values()))
        return commits

    def get_last_positions(self) -> dict[SourceShard, int]:
        return {
            (table.source, shard): position
            for table in self._tables
            for shard, position in self._connection.execute(
                f"SELECT _shard, max(_position) FROM history.{table.name} GROUP BY _shard"
            ).fetchall()
        }

    def compute_checksum(self, view_name: str, positions: Mapping[SourceShard, int]) -> tuple[int, str]:
        [(row_count, checksum)] = self._query_view(CHECKSUM_SQL, view_name, positions).fetchall()
        return row_count, checksum

    def compute_answers(
        self, queries: Sequence[str], view_name: str, positions: Mapping[SourceShard, int]
    ) -> list[Rows]:
        self._set_positions(positions)
        return run_queries(self._connection, queries)

    def compute_table(self, view_name: str, positions: Mapping[SourceShard, int]) -> pa.Table:
        return self._query_view("FROM {view}", view_name, positions).to_arrow_table()

    def write_parquet(self, view_name: str, positions: Mapping[SourceShard, int], path: Path) -> None:
        self._query_view("FROM {view}", view_name, positions).write_parquet(str(path))

    def _create_source_view(self, table: FreightTable) -> None:
        """Define the table, under its name in view SQL, as of `sampled_positions`."""
        self._connection.execute(
            f"""
            CREATE SCHEMA {table.source};
            CREATE VIEW {table.source}.{table.name} AS
            WITH images AS NOT MATERIALIZED (
                FROM history.{table.name}
                SEMI JOIN sampled_positions
                ON source = '{table.source}' AND shard = _shard AND _position <= position
            )
            SELECT images.* EXCLUDE ({", ".join(METADATA_COLUMNS)})
            FROM images
            LEFT JOIN (
                SELECT _shard, {table.key_column}, max(_sequence) AS last_sequence
                FROM images WHERE _sequence > 0 GROUP BY ALL
            ) USING (_shard, {table.key_column})
            WHERE _sequence = coalesce(last_sequence, 0) AND NOT _is_deleted
            """
        )

    def _query_view(
        self, sql: str, view_name: str, positions: Mapping[SourceShard, int]
    ) -> duckdb.DuckDBPyRelation:
        self._set_positions(positions)
        return self._connection.sql(sql.format(view=quote_identifier(view_name)))

    def _set_positions(self, positions: Mapping[SourceShard, int]) -> None:
        self._connection.execute("DELETE FROM sampled_positions")
        rows = [(*source_shard, position) for source_shard, position in positions.items()]
        self._connection.executemany("INSERT INTO sampled_positions VALUES (?, ?, ?)", rows)
