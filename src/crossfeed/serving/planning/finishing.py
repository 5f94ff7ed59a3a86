"""Computes what remains of a typed plan in Arrow, if that only merges, filters, sorts and limits one scan.

DuckDB needs 3 to 7 ms for such a query, however few its rows. Only operators that both evaluate alike are
accepted. Nothing here reports an error: after any failure, DuckDB runs the query on the same rows.
"""

from collections.abc import Callable, Mapping, Sequence
from functools import lru_cache, partial
from operator import itemgetter
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.model.exact import EXACT_FUNCTIONS, load_function
from crossfeed.model.plan import InputColumn
from crossfeed.model.types import get_arrow_type, get_carried_type
from crossfeed.serving.planning.array_functions import (
    EVALUATION_ERRORS,
    InexactError,
    Operand,
    SortKey,
    cast_values,
    compute_arithmetic,
    divide_doubles,
    is_exact_number,
    merge_groups,
    normalize_type,
    require,
    require_finite_doubles,
    sort_rows,
)
from crossfeed.serving.planning.plan import Finish, MergedColumn
from crossfeed.serving.scan_requests import Call, Value

_COMPARISONS = {
    "=": "equal",
    "<>": "not_equal",
    "<": "less",
    "<=": "less_equal",
    ">": "greater",
    ">=": "greater_equal",
}
_LOGICAL_FUNCTIONS = {"AND": "and_kleene", "OR": "or_kleene", "NOT": "invert", "IS NULL": "is_null"}
_MAX_PRECISION = 38


class Finisher(NamedTuple):
    """A compiled `Finish`."""

    merge: Sequence[MergedColumn]
    condition: Operand | None
    order: Sequence[SortKey]
    rows: slice
    outputs: Sequence[Operand]

    @property
    def max_row_count(self) -> int | None:
        """The number of leading rows that suffice, if any does."""
        return None if self.order or self.condition or self.merge else self.rows.stop

    def evaluate_rows(self, columns: Mapping[str, pa.Array]) -> list[pa.Array] | None:
        """Return the result's columns, or None if DuckDB must compute them."""
        try:
            if self.merge:
                columns = merge_groups(columns, self.merge)
            if self.condition:
                mask = self.condition(columns)
                columns = {name: values.filter(mask) for name, values in columns.items()}
            if self.order:
                indexes = sort_rows(columns, self.order)[self.rows]
                columns = {name: values.take(indexes) for name, values in columns.items()}
            elif self.rows != slice(0, None):
                columns = {name: values[self.rows] for name, values in columns.items()}
            return [compute_output(columns) for compute_output in self.outputs]
        except EVALUATION_ERRORS:
            return None


@lru_cache(2048)
def compile_finish(finish: Finish) -> Finisher | None:
    try:
        return Finisher(
            finish.merge,
            _compile_value(finish.condition) if finish.condition else None,
            [
                SortKey(_compile_value(item.value), item.is_descending, item.has_nulls_first)
                for item in finish.order
            ],
            finish.window,
            list(map(_compile_value, finish.outputs)),
        )
    except EVALUATION_ERRORS:
        return None


def evaluate_values(values: Sequence[Value], rows: pa.RecordBatch) -> list[pa.Array] | None:
    """Return `values` of the columns of `rows`, or None if DuckDB must compute them."""
    columns = dict(zip(rows.schema.names, map(normalize_type, rows.columns), strict=True))
    try:
        return [_compile_value(value)(columns) for value in values]
    except EVALUATION_ERRORS:
        return None


def _compile_value(value: Value) -> Operand:
    if isinstance(value, InputColumn):
        return itemgetter(value.name)
    if not value.arguments:
        constant = _build_scalar(value)
        return lambda columns: pa.repeat(constant, len(next(iter(columns.values()))))
    operands = list(map(_compile_value, value.arguments[: 2 if value.operator == "CHECK" else None]))
    function = _find_function(value)
    return lambda columns: function(*[operand(columns) for operand in operands])


def _build_scalar(constant: Call) -> pa.Scalar:
    if constant.template == "0":
        return pa.scalar(0, pa.int32())
    if constant.sql_type and constant.template == f"CAST(NULL AS {constant.sql_type})":
        return pa.scalar(None, _get_flat_type(constant.sql_type))
    require(bool(constant.texts and constant.sql_type))
    arrow_type = _get_flat_type(constant.sql_type)
    require(is_exact_number(arrow_type) or constant.sql_type == "VARCHAR")
    return pa.scalar(constant.texts[0], pa.large_string()).cast(arrow_type)


def _find_function(call: Call) -> Callable[..., pa.Array]:
    match call.operator:
        case "CAST":
            arrow_type = _get_flat_type("DECIMAL(38,0)" if call.sql_type == "HUGEINT" else call.sql_type)
            return lambda values: cast_values(values, arrow_type)
        case "EXACT":
            [name] = call.texts
            function, types = load_function(name), list(map(get_arrow_type, EXACT_FUNCTIONS[name][2]))
            return lambda *arrays: function(*map(cast_values, arrays, types))
        case "AND" | "OR" | "NOT" | "IS NULL":
            return lambda *arrays: pc.call_function(_LOGICAL_FUNCTIONS[call.operator], arrays)
        case "=" | "<>" | "<" | "<=" | ">" | ">=":
            return lambda *arrays: pc.call_function(_COMPARISONS[call.operator], _align_types(*arrays))
        case "+" | "-" | "*":
            return partial(compute_arithmetic, call.operator, _get_flat_type(call.sql_type))
        case "IF":
            return _choose_values
        case "COALESCE":
            return lambda *arrays: pc.coalesce(*_require_one_type(arrays))
        case "CHECK":
            return _check_values
        case "isfinite":
            return lambda values: pc.is_finite(require_finite_doubles(values))
        case "/":
            return divide_doubles
    raise InexactError


def _get_flat_type(sql_type: str) -> pa.DataType:
    require(bool(sql_type) and get_carried_type(sql_type) == sql_type)
    return get_arrow_type(sql_type)


def _align_types(left: pa.Array, right: pa.Array) -> list[pa.Array]:
    if is_exact_number(left.type) and is_exact_number(right.type):
        scale = max(getattr(item.type, "scale", 0) for item in (left, right))
        return [cast_values(item, pa.decimal128(_MAX_PRECISION, scale)) for item in (left, right)]
    if pa.types.is_float64(left.type) and pa.types.is_int32(right.type):
        return [require_finite_doubles(left), right.cast(pa.float64())]
    require(left.type == right.type and not pa.types.is_floating(left.type))
    return [left, right]


def _require_one_type(arrays: Sequence[pa.Array]) -> Sequence[pa.Array]:
    require(all(item.type == arrays[0].type for item in arrays))
    return arrays


def _choose_values(*arrays: pa.Array) -> pa.Array:
    """Every branch has been evaluated. If one has failed on a row that does not take it, DuckDB runs."""
    *results, result = _require_one_type([*arrays[1::2], arrays[-1]])
    for condition, branch in reversed(list(zip(arrays[:-1:2], results, strict=True))):
        result = pc.if_else(condition.fill_null(False), branch, result)
    return result


def _check_values(values: pa.Array, is_error: pa.Array) -> pa.Array:
    require(not is_error.true_count)
    return values
