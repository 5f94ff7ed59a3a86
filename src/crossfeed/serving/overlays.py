"""Patches that queries apply on top of a table's rows, until compaction has folded them in.

Invariant: an entry holds the current values of its dimension row, so it is right for every row with its
reference. Patches keep that true. A change that the workers rewrote instead arrives as inserted rows,
which carry the current values too, so those refresh the entries that they refer to.
"""

from collections.abc import Sequence

import duckdb
import pyarrow as pa

from crossfeed.columnar.arrays import compare_arrays, get_array, get_validity
from crossfeed.columnar.patches import find_patches, get_patched_names, keep_last_patches
from crossfeed.model.schema import Column, build_arrow_schema


def execute_with_input(connection: duckdb.DuckDBPyConnection, sql: str, rows: pa.Table) -> None:
    """Run `sql`, which reads `rows` as `input_rows`, unless there are none."""
    if rows.num_rows:
        connection.register("input_rows", rows)
        connection.execute(sql)
        connection.unregister("input_rows")


def find_differing_entries(entries: pa.Table, others: pa.Table) -> pa.Table:
    """Return the `entries` that `others` lacks, or has with other values."""
    indexes = find_patches(entries, others)
    is_equal = get_validity(indexes)
    for name in get_patched_names(entries):
        is_equal = is_equal & compare_arrays(get_array(entries, name), get_array(others, name).take(indexes))
    return entries.filter(~is_equal)


class Overlay:
    """The DuckDB table `name`, with the reference and then the data `columns` of one overlay.

    `entries` is a copy of its committed rows, which the writer updates after each commit.
    """

    def __init__(self, name: str, columns: Sequence[Column]) -> None:
        self.name = name
        self.columns = columns
        self.reference_name, *self.data_names = (column.name for column in columns)
        self.entries = build_arrow_schema(columns).empty_table()

    def build_join(self, alias: str) -> str:
        """Return the join to the rows `t`. Grouping lets DuckDB drop it from queries that don't use it."""
        values = ", ".join(f"first({name}) AS {name}" for name in self.data_names)
        key = self.reference_name
        entries_sql = f"SELECT {key}, {values} FROM {self.name} GROUP BY {key}"
        return f"LEFT JOIN ({entries_sql}) {alias} ON {alias}.{key} = t.{key}"

    def compute_entries(
        self, old_entries: pa.Table, patches: Sequence[pa.Table], inserted: Sequence[pa.Table]
    ) -> pa.Table:
        """Return `old_entries` after a delta. Any `patches` of other overlays are ignored."""
        names = old_entries.column_names
        parts = [old_entries, *(item.select(names) for item in patches if item.column_names[0] == names[0])]
        entries = pa.concat_tables(parts)
        if entries.num_rows == 0:
            return old_entries
        refreshed = [rows.select(names).filter(find_patches(rows, entries).is_valid()) for rows in inserted]
        return keep_last_patches(pa.concat_tables([entries, *refreshed]))

    def write_entries(self, connection: duckdb.DuckDBPyConnection, entries: pa.Table) -> None:
        """Make the DuckDB table hold `entries`."""
        if entries is not self.entries:
            key, outdated = self.reference_name, find_differing_entries(self.entries, entries)
            sql = f"DELETE FROM {self.name} WHERE {key} IN (SELECT {key} FROM input_rows)"
            execute_with_input(connection, sql, outdated)
            added = find_differing_entries(entries, self.entries)
            execute_with_input(connection, f"INSERT INTO {self.name} FROM input_rows", added)
