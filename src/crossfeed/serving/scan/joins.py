"""Semijoin reduction: a scan keeps only the rows whose key occurs among the rows of another scan.

The planner promises that a row without such a match has no effect on the query, whatever rows the tables
have. So each reduction preserves the result, in any order and any number of times, and any can be omitted.
Estimates only choose among them. A scan that has been reduced can then reduce its other neighbors, so a
condition on a small table reaches every table of a join before DuckDB sees a row
(journal/decisions/serving/scan-planning.md).
"""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field

import duckdb
import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import sort_unique
from crossfeed.serving.planning.plan import JoinedRows, JoinRequest, KeyMatch
from crossfeed.serving.scan.compiler import get_fact_index
from crossfeed.serving.scan.membership import build_member_test
from crossfeed.serving.scan.operands import UnsupportedError, get_exact_limits
from crossfeed.serving.scan.plan import ScanPlan
from crossfeed.serving.scan.programs import Filter
from crossfeed.serving.scan.rows import RowStream, estimate_row_count
from crossfeed.serving.scan.view_scan import ViewScan
from crossfeed.serving.scan_requests import Value
from crossfeed.serving.store.segments import ColumnValues
from crossfeed.serving.store.words import encode_words

_MIN_REDUCED_ROW_COUNT = 30_000
_MAX_KEPT_SHARE = 0.7
_MAX_KEY_BYTES = 64 << 20
_MAX_INDEXED_KEY_COUNT = 2**14
# Costs, in units of a row that the kernel filters out.
_PASS_COST = 200_000
_EMITTED_ROW_COST = 4
_EVALUATED_ROW_COST = 40
_JOINED_ROW_COST = 20
_WORD_TYPES = ("BOOLEAN", "DATE", "TIMESTAMP", "TIMESTAMP WITH TIME ZONE")


@dataclass
class _Table:
    """The scan of a joined table.

    Attributes:
        reductions: The keys that `scan` is restricted to, and their source's row count at that time.
        keys: Its own keys that have been read since it was last reduced.
    """

    rows: JoinedRows
    scan: ViewScan
    reductions: dict[KeyMatch, tuple[ColumnValues, int]] = field(default_factory=dict)
    keys: dict[Value, ColumnValues] = field(default_factory=dict)
    is_reduced: bool = False


class JoinReducer:
    """Holds the scans of one query's joined tables, by the tables' numbers."""

    def __init__(self, open_scan: Callable[[str, tuple[Value, ...]], ViewScan]) -> None:
        self._open_scan = open_scan
        self._tables: dict[int, _Table] = {}

    def get_scan(self, rows: JoinedRows) -> ViewScan:
        return self._get_table(rows).scan

    def reduce_tables(self, request: JoinRequest) -> None:
        tables = [self._get_table(rows) for rows in request.tables]
        pending = {match.source_number for match in request.matches}
        while pending:
            number = min(pending, key=lambda number: (self._tables[number].scan.row_count, number))
            pending.remove(number)
            largest_cost = max(_estimate_join_cost(table.scan) for table in tables)
            if largest_cost < _JOINED_ROW_COST * _MIN_REDUCED_ROW_COUNT:
                return
            source = self._tables[number]
            matches = [
                match
                for match in request.matches
                if match.source_number == number and self._is_worthwhile(match, largest_cost)
            ]
            unread_keys = [match.source_key for match in matches if match.source_key not in source.keys]
            source.keys |= _read_keys(source.scan, list(dict.fromkeys(unread_keys)))
            for match in matches:
                if (values := source.keys.get(match.source_key)) is None:
                    continue
                target = self._tables[match.target_number]
                target.reductions[match] = (values, source.scan.row_count)
                if _restrict_scan(target.scan, match.target_key, values):
                    target.is_reduced, target.keys = True, {}
                    pending.add(match.target_number)

    def _get_table(self, rows: JoinedRows) -> _Table:
        """A table gains conditions once its subqueries have been evaluated. Its reductions still apply."""
        table = self._tables.get(rows.number)
        if table and table.rows == rows:
            return table
        reductions = table.reductions if table else {}
        table = _Table(rows, self._open_scan(rows.view_name, rows.conditions), reductions)
        for match, (keys, _) in reductions.items():
            table.is_reduced |= _restrict_scan(table.scan, match.target_key, keys)
        self._tables[rows.number] = table
        return table

    def _is_worthwhile(self, match: KeyMatch, largest_cost: int) -> bool:
        source, target = self._tables[match.source_number], self._tables[match.target_number]
        row_count = source.scan.row_count
        if match in target.reductions and row_count > target.reductions[match][1] // 2 - 1:
            return False
        cost = _PASS_COST + source.scan.plan.max_row_count
        cost += row_count * (_EVALUATED_ROW_COST if source.scan.residuals else _EMITTED_ROW_COST)
        own_conditions = set(source.rows.conditions)
        if (source.rows.view_name, match.source_key) == (target.rows.view_name, match.target_key):
            own_conditions -= set(target.rows.conditions)
        if own_conditions or source.is_reduced:
            # A small table in between can pass the reduction on.
            is_cheap = 2 * cost < _estimate_join_cost(target.scan) or 16 * cost < largest_cost
        else:  # All keys of a table rarely exclude a row.
            is_cheap = 32 * cost < _estimate_join_cost(target.scan)
        try:
            return is_cheap and _have_same_encoding(
                source.scan.get_type(match.source_key), target.scan.get_type(match.target_key)
            )
        except duckdb.Error:  # A key calls a function that only the query's own instance has.
            return False


def _estimate_join_cost(scan: ViewScan) -> int:
    return scan.plan.max_row_count + _JOINED_ROW_COST * scan.row_count


def _have_same_encoding(first_type: str, second_type: str) -> bool:
    """Return whether values of these types are equal exactly if their words or strings are."""
    if (first := get_exact_limits(first_type)) and (second := get_exact_limits(second_type)):
        return first[0] == second[0] and "HUGEINT" not in (first_type, second_type)
    return first_type == second_type and first_type in (*_WORD_TYPES, "VARCHAR")


def _read_keys(scan: ViewScan, keys: list[Value]) -> dict[Value, ColumnValues]:
    """Return the values of `keys` other than NULL, or nothing if they are too large or fail to evaluate."""
    if not keys or 8 * len(keys) * scan.row_count > _MAX_KEY_BYTES:
        return {}
    bind_value = scan.binder.bind_value
    values, conditions = list(map(bind_value, keys)), list(map(bind_value, scan.residuals))
    stream = RowStream(scan.plan, values, conditions)
    batches, byte_count = [pa.RecordBatch.from_pylist([], stream.schema)], 0
    try:
        for batch in stream.read_batches():
            batches.append(batch)
            if (byte_count := byte_count + batch.nbytes) > _MAX_KEY_BYTES:
                return {}
    except duckdb.Error:  # Perhaps on a row that the join removes.
        return {}
    scan.row_count = sum(batch.num_rows for batch in batches)
    results: dict[Value, ColumnValues] = {}
    for key, column in zip(keys, pa.Table.from_batches(batches).columns, strict=True):
        if scan.get_type(key) == "VARCHAR":
            results[key] = column.cast(pa.large_string()).unique().drop_null()
            continue
        if pa.types.is_decimal(column.type):
            column = column.cast(pa.decimal128(38, column.type.scale))
        if (words := encode_words(column.combine_chunks().drop_null())) is None:
            return {}
        results[key] = words
    return results


def _restrict_scan(scan: ViewScan, key: Value, values: ColumnValues) -> bool:
    """Drop the rows whose `key` is not one of `values`, if those are many. Return whether they are."""
    plan, key = scan.plan, scan.binder.bind_value(key)
    if isinstance(values, np.ndarray) and len(values) <= _MAX_INDEXED_KEY_COUNT:
        values = sort_unique(values)
    plan.is_reduced = True
    _select_blocks(plan, key, values)
    filters = plan.filters
    with suppress(UnsupportedError):
        plan.filters = [*filters, Filter(build_member_test(plan.compiler.compile_value(key), values))]
    row_count = estimate_row_count(plan)
    if row_count >= _MAX_KEPT_SHARE * scan.row_count:
        plan.filters = filters
        return False
    if row_count * plan.max_row_count < scan.row_count**2:  # The most selective filter runs first.
        plan.filters = plan.filters[len(filters) :] + filters
    scan.row_count = row_count
    return True


def _select_blocks(plan: ScanPlan, key: Value, values: ColumnValues) -> None:
    index, operand = get_fact_index(plan.version, key), plan.compiler.find_operand(key)
    for item in plan.passes:
        if not len(values):
            item.selection = item.selection.filter_blocks(np.zeros(len(item.selection.blocks), np.bool_))
        elif index is not None and item.selection.is_large:
            if operand and operand.dictionary is None and isinstance(values, np.ndarray):
                item.selection = item.selection.select_range(index, values.min(), values.max())
            item.selection = item.selection.select_values(plan.version.fact, index, values)
