"""Expresses DuckDB's aggregates in terms of the kernel's."""

import re
from fractions import Fraction

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from crossfeed.model.deltas import get_data_name
from crossfeed.model.plan import InputColumn
from crossfeed.model.types import get_carried_type
from crossfeed.serving.planning.partial_aggregates import VARIANCE_FORMS
from crossfeed.serving.planning.plan import AggregateCall, format_value
from crossfeed.serving.planning.values import build_choice, escape_braces
from crossfeed.serving.scan.guards import split_guards
from crossfeed.serving.scan.operands import UnsupportedError, get_exact_limits
from crossfeed.serving.scan.scan import Scan
from crossfeed.serving.scan.values import ViewBinder
from crossfeed.serving.scan_requests import Aggregate, Call, Value, has_exact_rank

_FRACTION = re.compile(r"(?:CAST\(')?(0?\.\d+|[01](?:\.0*)?)(?:' AS DOUBLE\))?")
_MIN_SPREAD_SHARE = 1e-3
_MIN_SQUARE_SUM = 1e-200


class AggregateLowering:
    """Collects the kernel's `aggregates`, whose results are the scan's columns from `first_index` on."""

    def __init__(self, scan: Scan, binder: ViewBinder, first_index: int, returns_summaries: bool) -> None:
        self._returns_summaries = returns_summaries
        self.aggregates: dict[Aggregate, InputColumn] = {}
        self._guards: list[Aggregate] = []
        self._variances: list[tuple[str, list[InputColumn]]] = []
        self._scan = scan
        self._binder = binder
        self._first_index = first_index

    def add_aggregate(self, aggregate: Aggregate) -> InputColumn:
        if self._returns_summaries and aggregate.function in (
            "count_distinct",
            "quantile_cont",
            "quantile_disc",
        ):
            aggregate = replace(aggregate, is_summarized=True)
        return self.aggregates.setdefault(
            aggregate, build_result_column(self._first_index + len(self.aggregates))
        )

    def lower_call(self, call: AggregateCall) -> Value:
        """Return the result of `call`, in its type. Raises UnsupportedError."""
        if call.order or call.exports_state or (call.is_distinct and call.name != "count"):
            raise UnsupportedError
        call = replace(call, arguments=tuple(map(self.remove_guards, call.arguments)))
        if call.name in ("count", "count_star") and not call.is_distinct:
            return self._count_rows(call)
        match call.arguments:
            case [value] | [value, Call(arguments=())]:
                sql_type = self._scan.get_compiled_type(self._binder.bind_value(value))
                argument = self._binder.bind_value(_apply_filter(value, call.filter, sql_type))
            case _:
                raise UnsupportedError
        if call.is_distinct:
            return self.add_aggregate(Aggregate("count_distinct", argument))
        if get_carried_type(sql_type) != sql_type:
            raise UnsupportedError
        if len(call.arguments) == 2:
            is_integer = get_exact_limits(sql_type) and not sql_type.startswith("DECIMAL")
            if call.name == "quantile_cont" and not (sql_type == "DOUBLE" or is_integer):
                raise UnsupportedError
            return self.add_aggregate(replace(parse_quantile(call), argument=argument))
        match call.name:
            case "min" | "bool_and" | "any_value":
                return self.add_aggregate(Aggregate("min", argument))
            case "max" | "bool_or":
                return self.add_aggregate(Aggregate("max", argument))
            case "sum":
                total = self.add_aggregate(Aggregate("sum", argument))
                return (
                    total
                    if sql_type.startswith(("DECIMAL", "DOUBLE", "FLOAT"))
                    else build_cast(total, "HUGEINT")
                )
            case "avg":
                total = self.add_aggregate(Aggregate("sum", argument))
                count = self.add_aggregate(Aggregate("count", argument))
                return Call("({0} / {1})", (build_cast(total, "DOUBLE"), count), "/")
            case name if name in VARIANCE_FORMS and sql_type == "DOUBLE":
                square = Call("({0} * {1})", (argument, argument), "*", sql_type="DOUBLE")
                sums = (Aggregate("count", argument), Aggregate("sum", argument), Aggregate("sum", square))
                self._variances.append((name, list(map(self.add_aggregate, sums))))
                return InputColumn(0, f"variance{len(self._variances) - 1}")
            case "median":
                lower = self.add_aggregate(Aggregate("quantile_lower", argument))
                upper = self.add_aggregate(Aggregate("quantile_upper", argument))
                return Call("list_aggregate([{0}, {1}], 'median')", (lower, upper))
        raise UnsupportedError

    def release_scan(self) -> None:
        """Afterwards only `finish_groups` may be called, and this object keeps no version in memory."""
        del self._scan

    def finish_groups(self, groups: pa.Table) -> pa.Table:
        """Add the derived columns. Raises UnsupportedError if a row has an error, for DuckDB to report."""
        indexes = (self._first_index + list(self.aggregates).index(guard) for guard in self._guards)
        if any(pc.any(groups.column(index)).as_py() for index in indexes):
            raise UnsupportedError
        for index, (name, columns) in enumerate(self._variances):
            sums = (groups[column.name].fill_null(0).to_numpy() for column in columns)
            groups = groups.append_column(f"variance{index}", _compute_variances(name, *sums))
        return groups

    def remove_guards(self, value: Value) -> Value:
        """Return a value that equals `value` unless `finish_groups` raises."""
        unguarded, conditions = split_guards(value)
        if not conditions or self._scan.has_flat_operand(self._binder.bind_value(value)):
            return value
        for condition in conditions:
            self._guards.append(Aggregate("max", self._binder.bind_value(condition)))
            self.add_aggregate(self._guards[-1])
        return unguarded

    def _count_rows(self, call: AggregateCall) -> Value:
        counted = call.arguments[0] if call.arguments else None
        has_no_words = counted and not self._scan.plan.compiler.find_operand(self._binder.bind_value(counted))
        if condition := call.filter or (Call("true") if has_no_words else None):
            if counted:
                has_value = Call("(NOT {0})", (Call("({0} IS NULL)", (counted,), "IS NULL"),), "NOT")
                condition = Call("({0} AND {1})", (condition, has_value), "AND")
            counted = _apply_filter(Call("true"), condition, "BOOLEAN")
        return self.add_aggregate(Aggregate("count", counted and self._binder.bind_value(counted)))


def build_result_column(index: int) -> InputColumn:
    return InputColumn(0, get_data_name(index))


def build_cast(value: Value, sql_type: str) -> Call:
    """Only a type that Arrow has, or `HUGEINT`, is stated."""
    is_stated = sql_type in (get_carried_type(sql_type), "HUGEINT")
    return Call(
        f"CAST({{0}} AS {escape_braces(sql_type)})", (value,), "CAST", sql_type=sql_type if is_stated else ""
    )


def count_key(column_index: int) -> Call:
    """Return how many distinct values a group has of its own key."""
    zero, one = (Call(f"CAST({text} AS BIGINT)", sql_type="BIGINT", texts=(text,)) for text in "01")
    return build_choice(Call("({0} IS NULL)", (build_result_column(column_index),), "IS NULL"), zero, one)


def parse_quantile(call: AggregateCall) -> Aggregate:
    """Return the function and the fraction of a call with two arguments. Raises UnsupportedError."""
    if match := _FRACTION.fullmatch(format_value(call.arguments[1])):
        if call.name == "quantile_cont":
            return Aggregate("quantile_cont", None, float(match[1]))
        if call.name == "quantile_disc" and match[0] == match[1]:  # A DECIMAL is exact.
            return Aggregate("quantile_disc", None, Fraction(match[1]))
        if call.name == "quantile_disc" and has_exact_rank(float(match[1])):
            return Aggregate("quantile_disc", None, float(match[1]))
    raise UnsupportedError


def _apply_filter(value: Value, condition: Value | None, sql_type: str) -> Value:
    return build_choice(condition, value, Call(f"CAST(NULL AS {sql_type})")) if condition else value


def _compute_variances(name: str, counts: np.ndarray, sums: np.ndarray, squares: np.ndarray) -> pa.Array:
    """Raises UnsupportedError if the subtraction cancels over three digits. DuckDB's does not."""
    correction, is_root = VARIANCE_FORMS[name]
    with np.errstate(all="ignore"):
        spreads = np.where(counts > 1, squares - sums * (sums / counts), 0)
        is_precise = (
            (spreads >= _MIN_SPREAD_SHARE * squares) & (squares > _MIN_SQUARE_SUM) & np.isfinite(squares)
        )
        if not (is_precise | (counts <= 1)).all():
            raise UnsupportedError
        variances = spreads / (counts - correction)
        return pa.array(np.sqrt(variances) if is_root else variances, mask=counts <= correction)
