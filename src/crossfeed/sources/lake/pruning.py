"""Exclusion of data files and row groups by their statistics.

Statistics are used only as bounds. Writers cut strings to a prefix and timestamps to milliseconds, so those
bounds are widened. They round decimals and ignore NaN, so the statistics of those types are not used.
"""

from collections.abc import Callable, Sequence
from datetime import date
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import Mask, get_array
from crossfeed.model.cell_errors import get_error_column_name
from crossfeed.model.predicates import Operator
from crossfeed.model.schema import Column, TableSchema
from crossfeed.sources.checksums import count_preceding_bounds
from crossfeed.sources.hash_inputs import evaluate_expression, join_bytes
from crossfeed.sources.predicates import parse_constants

_TIE_BREAKERS = "\x7f\ufffd\U0010ffff"  # What writers append to the prefix of a maximum.
_TIMESTAMP_MARGIN_MICROSECONDS = 4000  # Covers the writer's truncation, and the rounding to a double.
_COMPARISONS = {"<": pc.less, "<=": pc.less_equal, ">": pc.greater, ">=": pc.greater_equal}


class Condition(NamedTuple):
    """A `Comparison` with parsed `values`."""

    column: Column
    operator: Operator
    values: pa.Array


class ColumnStatistics(NamedTuple):
    """One column in one file or row group. `minimum` and `maximum` are texts, or None if unknown."""

    minimum: str | None = None
    maximum: str | None = None
    may_have_null: bool = True
    may_have_value: bool = True

    @staticmethod
    def from_values(
        minimum: object, maximum: object, null_count: object, row_count: int | None
    ) -> "ColumnStatistics":
        low, high = (
            str(bound) if isinstance(bound, int | str | date) else None for bound in (minimum, maximum)
        )
        return ColumnStatistics(low, high, null_count != 0, null_count is None or null_count != row_count)


Conditions = Sequence[Sequence[Condition]]
"""A conjunction of disjunctions."""


def build_conditions(table: TableSchema, keys: pa.Table | None = None) -> Conditions:
    """Return what a row satisfies if it passes `table.predicate` and has one of `keys`."""
    columns = {column.name: column for column in table.columns}
    conditions = [
        [
            Condition(columns[c.column], operator, parse_constants(c, columns[c.column].type))
            for c in clause
            for operator in _list_operators(c.operator, get_error_column_name(c.column) in columns)
        ]
        for clause in table.predicate
        if all(c.column in columns and not c.modulus for c in clause)
    ]
    if keys is not None:
        conditions += [[Condition(columns[name], "IN", get_array(keys, name))] for name in keys.column_names]
    return conditions


def _list_operators(operator: Operator, may_have_error: bool) -> list[Operator]:
    """A row with an error cell counts as passing."""
    return [operator, "IS ERROR"] if may_have_error else [operator]


def find_possible_matches(
    conditions: Conditions, part_count: int, list_statistics: Callable[[str], Sequence[ColumnStatistics]]
) -> Mask:
    """Return which parts may have a row that satisfies `conditions`, given statistics by column name."""
    may_match = np.ones(part_count, np.bool_)
    for clause in conditions if part_count else ():
        may_match &= np.any([_check_condition(item, list_statistics(item.column.name)) for item in clause], 0)
    return may_match


def _check_condition(condition: Condition, statistics: Sequence[ColumnStatistics]) -> Mask:
    column, operator, values = condition
    minimums, maximums, may_have_null, may_have_value = zip(*statistics, strict=True)
    if operator == "IS NULL":
        return np.array(may_have_null)
    has_bounds = (
        pa.types.is_integer(values.type) or pa.types.is_temporal(values.type) or column.type == "VARCHAR"
    )
    if operator in ("IS NOT NULL", "NOT IN") or not has_bounds:
        return np.array(may_have_value)
    lower, upper = (
        evaluate_expression(f"TRY_CAST(value AS {column.type})", pa.array(texts, pa.string())).cast(
            values.type
        )
        for texts in (minimums, maximums)
    )
    is_unknown = np.asarray(pc.or_(lower.is_null(), upper.is_null()))
    if operator == "IS ERROR":
        if column.type == "VARCHAR":  # Invalid UTF-8 can lie between any two different strings.
            is_unknown = np.asarray(pc.not_equal(lower, upper).fill_null(True))
        return is_unknown & may_have_value
    if column.type == "VARCHAR":
        lower, values = lower.cast(pa.large_binary()), values.cast(pa.large_binary())
        upper = join_bytes([pc.utf8_rtrim(upper, _TIE_BREAKERS), b"\xff"])
    elif pa.types.is_timestamp(values.type):
        lower, upper, values = (
            pc.cast(a.view(pa.int64()), pa.float64(), safe=False) for a in (lower, upper, values)
        )
        lower, upper = (
            pc.subtract(lower, _TIMESTAMP_MARGIN_MICROSECONDS),
            pc.add(upper, _TIMESTAMP_MARGIN_MICROSECONDS),
        )
    if operator == "IN":
        is_inside = count_preceding_bounds(upper, values) > count_preceding_bounds(lower, values)
        is_inside |= np.asarray(pc.is_in(lower, values))
    else:
        is_inside = np.asarray(
            _COMPARISONS[operator](lower if "<" in operator else upper, values[0]).fill_null(True)
        )
    return (is_inside | is_unknown) & may_have_value
