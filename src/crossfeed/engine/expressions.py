"""Evaluation of a plan's scalar expressions, with DuckDB's results."""

import re
import weakref
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import suppress
from functools import cached_property
from typing import Any

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import Indexes, Mask, get_array, get_arrays, get_validity, get_values
from crossfeed.columnar.hashing import assign_group_ids_by_hash
from crossfeed.engine.array_expressions import ArrayExpression, UnsupportedError
from crossfeed.model.errors import DataError
from crossfeed.model.plan import Expression, InputColumn, Output
from crossfeed.model.predicates import (
    Predicate,
    accept_error_cells,
    format_predicate,
    list_predicate_columns,
)
from crossfeed.model.private_database import open_private_database
from crossfeed.model.row_errors import MAX_EXAMPLE_COUNT
from crossfeed.model.sql_functions import has_lazy_call
from crossfeed.model.types import get_arrow_type, get_carried_type

ColumnReader = Callable[[InputColumn], pa.Array]


_FAILURE_MESSAGE = "an expression failed"
# Each failure that `TRY` does not catch costs about two queries to locate.
_MAX_UNCAUGHT_FAILURE_COUNT = 1000
_TRY_PATTERN = re.compile(r"\bTRY\(", re.IGNORECASE)


def convert_condition(condition: Expression) -> Expression:
    """Return an expression that is false where `condition` is NULL."""
    return Expression(f"CASE WHEN ({condition.sql}) THEN true ELSE false END", condition.arguments)


def scatter_values(values: pa.Array, is_selected: Mask) -> pa.Array:
    """Return `values` at the selected positions, and NULL at the others."""
    return values.take(pa.array(np.cumsum(is_selected) - 1, mask=~is_selected))


class ExpressionEvaluator:
    """Evaluates expressions over columns, preserving row order. For use by one thread at a time."""

    def __init__(self) -> None:
        self._macro_names: dict[tuple[Expression, tuple[str, ...]], str] = {}
        self._array_expressions: dict[tuple[str, tuple[pa.DataType, ...]], ArrayExpression | None] = {}
        self._constants: dict[Expression, pa.Scalar] = {}
        self._results: dict[tuple[object, ...], tuple[pa.Array, list[weakref.ref[pa.Array]]]] = {}
        self._result_size = self._max_result_size = 0

    def reset_results(self, max_size: int) -> None:
        """Forget all results. From now on keep up to `max_size` bytes, for calls with identical arrays."""
        self._results.clear()
        self._result_size, self._max_result_size = 0, max_size

    @cached_property
    def _connection(self) -> duckdb.DuckDBPyConnection:
        return open_private_database(enable_external_access=False, arrow_large_buffer_size=True)

    def evaluate_outputs(
        self, outputs: Sequence[Output], read_column: ColumnReader, row_count: int
    ) -> list[pa.Array]:
        """Return each output in its carried type."""
        types = [get_arrow_type(output.column.type) for output in outputs]
        if row_count == 0:
            return [pa.nulls(0, arrow_type) for arrow_type in types]
        arrays = self.evaluate([output.expression for output in outputs], read_column, row_count)
        return [
            array if array.type == arrow_type else array.cast(arrow_type)
            for array, arrow_type in zip(arrays, types, strict=True)
        ]

    def evaluate(
        self, expressions: Sequence[Expression], read_column: ColumnReader, row_count: int
    ) -> list[pa.Array]:
        """Return the value of each expression, in one DuckDB query at most. Raises `DataError`."""
        columns: dict[InputColumn, pa.Array] = {}
        results: list[Any] = []
        missing: dict[int, list[pa.Array]] = {}
        for index, item in enumerate(expressions):
            columns.update({name: read_column(name) for name in item.arguments if name not in columns})
            arguments = [columns[name] for name in item.arguments]
            if item.is_column:
                results.append(arguments[0])
            elif row_count and not arguments:
                results.append(pa.repeat(self._evaluate_constant(item), row_count))
            else:
                results.append(self._find_result(item, arguments))
                missing |= {index: arguments} if results[-1] is None else {}
        if missing:
            arrays = self._run_query([expressions[index] for index in missing], columns, row_count)
            for (index, arguments), array in zip(missing.items(), arrays, strict=True):
                results[index] = array
                self._keep_result(expressions[index], arguments, array)
        return results

    def evaluate_condition(self, condition: Expression, read_column: ColumnReader, row_count: int) -> Mask:
        """Return where `condition` is true. As in a WHERE clause, AND and OR skip decided rows."""
        [values] = self.evaluate([convert_condition(condition)], read_column, row_count)
        return get_values(values)

    def evaluate_with_failures(
        self, expression: Expression, columns: Mapping[InputColumn, pa.Array], row_count: int
    ) -> tuple[pa.Array, pa.Array]:
        """Return the values, which are NULL where `expression` fails, and a message for each failure."""

        def evaluate_rows(rows: Indexes) -> pa.Array:
            return self.evaluate([expression], lambda argument: columns[argument].take(rows), len(rows))[0]

        with suppress(DataError):
            [values] = self.evaluate([expression], columns.__getitem__, row_count)
            return values, pa.nulls(row_count, pa.large_string())
        results = self._evaluate_distinct_rows(expression, columns, row_count)
        is_failed = ~get_validity(results)
        messages = [_FAILURE_MESSAGE] * results.null_count
        # Each of DuckDB's messages costs a query.
        for index, row in enumerate(np.flatnonzero(is_failed)[:MAX_EXAMPLE_COUNT]):
            try:
                evaluate_rows(np.array([row]))
            except DataError as error:
                messages[index] = error.message
        return results.flatten()[0], scatter_values(pa.array(messages, pa.large_string()), is_failed)

    def find_independent_rows(
        self,
        expression: Expression,
        columns: Mapping[InputColumn, pa.Array],
        is_unknown: Mapping[InputColumn, Mask],
    ) -> Mask:
        """Return for which rows `expression` succeeds without evaluating an argument that `is_unknown`.

        Such an argument is replaced by a cast that fails. A `TRY` would hide that, so no row is found then.
        """
        row_count = len(next(iter(is_unknown.values())))
        if _TRY_PATTERN.search(expression.sql) or not has_lazy_call(expression.sql):
            return np.zeros(row_count, np.bool_)
        flags = {
            InputColumn(-1, str(index)): pc.if_else(is_unknown[argument], "unknown", "true")
            for index, argument in enumerate(expression.arguments)
        }

        def format_argument(argument: InputColumn) -> str:
            index = expression.arguments.index(argument)
            return f"(CASE WHEN CAST(a{len(flags) + index} AS BOOLEAN) THEN a{index} END)"

        checked = Expression(expression.format_sql(format_argument), (*expression.arguments, *flags))
        return get_validity(self._evaluate_guarded(checked, {**columns, **flags}, row_count))

    def evaluate_query(self, sql: str, rows: pa.Table | None = None) -> pa.Table:
        """Return the result of `sql`, which can read the table `rows`. Raises `DataError`."""
        try:
            self._connection.register("rows", pa.table({"unused": [0]}) if rows is None else rows)
            return self._connection.sql(sql).to_arrow_table()
        except duckdb.OutOfMemoryException:
            raise
        except duckdb.Error as error:
            raise DataError(f"{_FAILURE_MESSAGE}: {str(error).splitlines()[0]}") from None
        finally:
            self._connection.unregister("rows")

    def compute_sort_keys(self, values: pa.Array, sql_type: str) -> pa.Array:
        """Return `values`, or their ranks if they are the text form of `sql_type`."""
        if get_carried_type(sql_type) == sql_type:
            return values
        rows = self._connection.from_arrow(pa.table({"text": values, "number": np.arange(len(values))}))
        ranks = rows.project(f"number, dense_rank() OVER (ORDER BY CAST(text AS {sql_type})) AS rank")
        return pc.if_else(values.is_valid(), get_array(ranks.order("number").to_arrow_table(), "rank"), None)

    def _evaluate_distinct_rows(
        self, expression: Expression, columns: Mapping[InputColumn, pa.Array], row_count: int
    ) -> pa.Array:
        """Like `_evaluate_guarded`, but once for repeated arguments: each failure costs a C++ exception."""
        # Floats are grouped by their bits, because an expression can distinguish -0.0 from 0.0.
        keys = [
            array.view(f"int{array.type.bit_width}") if pa.types.is_floating(array.type) else array
            for array in map(columns.__getitem__, expression.arguments)
        ]
        if keys and row_count:
            group_ids, group_count = assign_group_ids_by_hash(keys)
            if 2 * group_count <= row_count:
                rows = np.unique(group_ids, return_index=True)[1]
                distinct = {argument: columns[argument].take(rows) for argument in expression.arguments}
                return self._evaluate_guarded(expression, distinct, group_count).take(group_ids)
        return self._evaluate_guarded(expression, columns, row_count)

    def _evaluate_guarded(
        self, expression: Expression, columns: Mapping[InputColumn, pa.Array], row_count: int
    ) -> pa.Array:
        """Return a struct with the value for each row, or NULL where `expression` fails.

        `TRY` lets some failures through, such as an unknown time zone. Their rows are found by bisection.
        """
        guarded = Expression(f"TRY(struct_pack(value := ({expression.sql})))", expression.arguments)
        failure_count = 0

        def evaluate_slice(start: int, length: int) -> pa.Array:
            nonlocal failure_count
            try:
                return self.evaluate([guarded], lambda item: columns[item].slice(start, length), length)[0]
            except DataError:
                failure_count += length == 1
                if length == 0 or failure_count > _MAX_UNCAUGHT_FAILURE_COUNT:
                    raise
            if length == 1:
                return pa.nulls(1, evaluate_slice(0, 0).type)
            half = length // 2
            return pa.concat_arrays(
                [evaluate_slice(start, half), evaluate_slice(start + half, length - half)]
            )

        return evaluate_slice(0, row_count)

    def _find_result(self, expression: Expression, arguments: Sequence[pa.Array]) -> pa.Array | None:
        result, references = self._results.get((expression.sql, *map(id, arguments)), (None, []))
        return result if all(reference() is not None for reference in references) else None

    def _keep_result(self, expression: Expression, arguments: Sequence[pa.Array], result: pa.Array) -> None:
        if arguments and (size := result.get_total_buffer_size()) < self._max_result_size:
            if self._result_size + size > self._max_result_size:
                self.reset_results(self._max_result_size)
            self._results[expression.sql, *map(id, arguments)] = result, list(map(weakref.ref, arguments))
            self._result_size += size

    def _evaluate_constant(self, expression: Expression) -> pa.Scalar:
        if expression not in self._constants:
            self._constants[expression] = self._run_query([expression], {}, 1)[0][0]
        return self._constants[expression]

    def _run_query(
        self, expressions: Sequence[Expression], columns: dict[InputColumn, pa.Array], row_count: int
    ) -> list[pa.Array]:
        arrays = [
            self._evaluate_arrays(item, [columns[a] for a in item.arguments], row_count)
            for item in expressions
        ]
        remaining = [item for item, array in zip(expressions, arrays, strict=True) if array is None]
        queried = iter(self._query_database(remaining, columns, row_count) if remaining else ())
        return [next(queried) if array is None else array for array in arrays]

    def _evaluate_arrays(
        self, expression: Expression, arguments: Sequence[pa.Array], row_count: int
    ) -> pa.Array | None:
        """Return None if `expression` needs DuckDB for these `arguments`."""
        key = expression.sql, tuple(array.type for array in arguments)
        with suppress(UnsupportedError):
            if arguments and key not in self._array_expressions:
                self._array_expressions[key] = None
                table = pa.table(arguments, [f"a{index}" for index in range(len(arguments))])
                types = list(map(str, self._connection.from_arrow(table).types))
                self._array_expressions[key] = ArrayExpression(expression.sql, types, self._connection)
            if compiled := self._array_expressions.get(key):
                return compiled.evaluate(arguments, row_count)
        return None

    def _query_database(
        self, expressions: Sequence[Expression], columns: dict[InputColumn, pa.Array], row_count: int
    ) -> list[pa.Array]:
        names = {argument: f"argument{index}" for index, argument in enumerate(columns)}
        arrays = {names[argument]: array for argument, array in columns.items()}
        try:
            relation = self._connection.from_arrow(pa.table(arrays or {"unused": pa.nulls(row_count)}))
            types = dict(zip(columns, map(str, relation.types), strict=False))
            calls = ", ".join(
                f"{macro}({', '.join(names[a] for a in item.arguments)}) AS result{index}"
                for index, item in enumerate(expressions)
                for macro in [self._define_macro(item, tuple(types[a] for a in item.arguments))]
            )
            result = relation.project(calls).to_arrow_table()
        except duckdb.OutOfMemoryException:
            raise
        except duckdb.Error as error:
            column_names = {name: argument.name for argument, name in names.items()}
            message = re.sub(
                r"\bargument\d+\b", lambda match: column_names.get(match[0], match[0]), str(error)
            )
            raise DataError(f"{_FAILURE_MESSAGE}: {message.splitlines()[0]}") from None
        return get_arrays(result, result.column_names)

    def _define_macro(self, expression: Expression, types: tuple[str, ...]) -> str:
        """Return the name of a macro for `expression`, which gives its arguments a scope of their own.

        DuckDB binds a macro when it is created. Without `types`, a string literal beside a parameter is text.
        """
        if (key := (expression, types)) not in self._macro_names:
            name = f"expression{len(self._macro_names)}"
            parameters = ", ".join(f"a{index} {sql_type}" for index, sql_type in enumerate(types))
            self._connection.execute(f"CREATE MACRO {name}({parameters}) AS ({expression.sql})")
            self._macro_names[key] = name
        return self._macro_names[key]


class PredicateFilter:
    """A clause also passes if one of its columns has an error in a companion that is in `column_names`."""

    def __init__(
        self, predicate: Predicate, evaluator: ExpressionEvaluator, column_names: Collection[str] = ()
    ) -> None:
        predicate = accept_error_cells(predicate, column_names)
        names = list_predicate_columns(predicate)
        sql = format_predicate(predicate, lambda name: f"a{names.index(name)}")
        self._condition = Expression(sql, tuple(InputColumn(0, name) for name in names))
        self._evaluator = evaluator

    def evaluate_predicate(self, read_column: Callable[[str], pa.Array], row_count: int) -> Mask:
        """Return which rows pass the predicate."""
        if row_count == 0 or not self._condition.arguments:
            return np.ones(row_count, np.bool_)
        return self._evaluator.evaluate_condition(self._condition, lambda c: read_column(c.name), row_count)
