"""Patches that queries apply on top of a table's rows, until compaction has folded them in.

Invariant: an entry holds the current values of its dimension row, so it is right for every row with its
reference. Patches keep that true. A change that the workers rewrote instead arrives as inserted rows,
which carry the current values too, so those refresh the entries that they refer to.
"""

import json
from collections.abc import Sequence
from dataclasses import dataclass, field

import duckdb
import pyarrow as pa

from crossfeed.columnar.arrays import compare_arrays, get_array, get_validity
from crossfeed.model.schema import Column, build_arrow_schema
from crossfeed.model.types import get_carried_type, quote_literal
from crossfeed.serving.store.patches import find_patches, get_patched_names, keep_last_patches

ROW_GROUP_ROW_COUNT = 122_880
# Within these limits an expression is faster than a hash join (journal/gateway-apply.md).
_MAX_CASE_ENTRY_COUNT = 8
_MAX_LIST_LENGTH = 4096
_MIN_LIST_ENTRY_COUNT = 3


@dataclass
class _InputRows:
    """DuckDB keeps a registered object until its transaction ends, so the rows are detached from it."""

    table: pa.Table

    def __arrow_c_schema__(self) -> object:
        return self.table.schema.__arrow_c_schema__()

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        # DuckDB's threads each scan one batch at a time. Short batches would become short row groups.
        return self.table.combine_chunks().to_reader(ROW_GROUP_ROW_COUNT).__arrow_c_stream__()


def execute_with_input(connection: duckdb.DuckDBPyConnection, sql: str, rows: pa.Table) -> None:
    """Run `sql`, which reads `rows` as `input_rows`, unless there are none."""
    if rows.num_rows:
        connection.register("input_rows", holder := _InputRows(rows))
        connection.execute(sql)
        connection.unregister("input_rows")
        holder.table = rows.schema.empty_table()


def find_differing_entries(entries: pa.Table, others: pa.Table) -> pa.Table:
    """Return the `entries` that `others` lacks, or has with other values."""
    indexes = find_patches(entries, others)
    is_equal = get_validity(indexes)
    for name in get_patched_names(entries):
        is_equal = is_equal & compare_arrays(get_array(entries, name), get_array(others, name).take(indexes))
    return entries.filter(~is_equal)


@dataclass(frozen=True)
class OverlayState:
    """An overlay's entries, and the SQL that applies them to the rows `t`.

    Attributes:
        values: The expression of each patched column, which may use `join`.
    """

    entries: pa.Table
    values: dict[str, str] = field(default_factory=dict)
    join: str = ""

    def compute_entries(self, patches: Sequence[pa.Table], inserted: Sequence[pa.Table]) -> pa.Table:
        """Return the entries after a delta. Any `patches` of other overlays are ignored."""
        names = self.entries.column_names
        parts = [self.entries, *(item.select(names) for item in patches if item.column_names[0] == names[0])]
        entries = pa.concat_tables(parts)
        if entries.num_rows == 0:
            return self.entries
        refreshed = [rows.select(names).filter(find_patches(rows, entries).is_valid()) for rows in inserted]
        if len(parts) == 1 and not any(find_differing_entries(rows, entries) for rows in refreshed if rows):
            return self.entries  # Saves a sort and two comparisons of all entries.
        return keep_last_patches(pa.concat_tables([entries, *refreshed]))


class Overlay:
    """The DuckDB table `name`, with the reference and then the data `columns` of one overlay."""

    def __init__(self, name: str, columns: list[Column]) -> None:
        self.name = name
        self.columns = columns
        self.empty_state = OverlayState(build_arrow_schema(columns).empty_table())
        self._key, self._data_columns = columns[0].name, columns[1:]

    def write_entries(
        self, connection: duckdb.DuckDBPyConnection, state: OverlayState, entries: pa.Table
    ) -> OverlayState:
        """Make the DuckDB table, which is in `state`, hold `entries`."""
        if entries is state.entries:
            return state
        outdated = find_differing_entries(state.entries, entries)
        added = find_differing_entries(entries, state.entries)
        if not (outdated.num_rows or added.num_rows):
            return state
        sql = f"DELETE FROM {self.name} WHERE {self._key} IN (SELECT {self._key} FROM input_rows)"
        execute_with_input(connection, sql, outdated)
        execute_with_input(connection, f"INSERT INTO {self.name} FROM input_rows", added)
        if not entries.num_rows:
            return self.empty_state
        return self._build_constant_state(connection, entries) or self._build_join_state(entries)

    def _build_join_state(self, entries: pa.Table) -> OverlayState:
        """Grouping lets DuckDB drop the join from queries that use none of its columns."""
        key, names, alias = self._key, [column.name for column in self._data_columns], f"o_{self._key}"
        grouped = f"SELECT {key}, {', '.join(f'first({name}) AS {name}' for name in names)} FROM {self.name}"
        values = {name: f"if({alias}.{key} IS NULL, t.{name}, {alias}.{name})" for name in names}
        return OverlayState(
            entries, values, f"LEFT JOIN ({grouped} GROUP BY 1) {alias} ON {alias}.{key} = t.{key}"
        )

    def _build_constant_state(
        self, connection: duckdb.DuckDBPyConnection, entries: pa.Table
    ) -> OverlayState | None:
        """Return a state that needs no join, if the references are dense or few."""
        references = entries.column(0).to_numpy()
        first, last = int(references.min()), int(references.max())
        is_dense = entries.num_rows >= _MIN_LIST_ENTRY_COUNT and last - first < _MAX_LIST_LENGTH
        uses_list = is_dense and not any(column.null_count for column in entries.columns)
        is_flat = all(get_carried_type(column.type) == column.type for column in self._data_columns)
        if not is_flat or not (uses_list or entries.num_rows <= _MAX_CASE_ENTRY_COUNT):
            return None
        values = {}
        for column in self._data_columns:
            texts = dict(
                connection.execute(f"SELECT {self._key}, {column.name}::VARCHAR FROM {self.name}").fetchall()
            )
            if uses_list:
                constants = _build_list([texts.get(key) for key in range(first, last + 1)], column.type)
                # A negative index would count from the end. Index 0 gives NULL.
                index = f"greatest(t.{self._key} - {first - 1}, 0)"
                values[column.name] = f"coalesce({constants}[{index}], t.{column.name})"
            else:
                cases = (
                    f"WHEN {key} THEN {_build_list([text], column.type)}[1]" for key, text in texts.items()
                )
                values[column.name] = f"CASE t.{self._key} {' '.join(cases)} ELSE t.{column.name} END"
        return OverlayState(entries, values)


def _build_list(texts: Sequence[str | None], sql_type: str) -> str:
    """Return a constant. Unlike an SQL literal, JSON can hold any character."""
    return f"""(from_json({quote_literal(json.dumps(texts))}, '["VARCHAR"]')::{sql_type}[])"""
