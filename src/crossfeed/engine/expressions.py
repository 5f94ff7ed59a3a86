"""Evaluation of a plan's scalar expressions in DuckDB."""

from collections.abc import Callable, Sequence
from functools import cached_property

import duckdb
import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Mask, get_arrays
from crossfeed.model.errors import DataError
from crossfeed.model.plan import Expression, InputColumn, Output
from crossfeed.model.predicates import Predicate, format_predicate, list_predicate_columns
from crossfeed.model.private_database import open_private_database
from crossfeed.model.types import get_arrow_type

ColumnReader = Callable[[InputColumn], pa.Array]


class ExpressionEvaluator:
    """Evaluates expressions over columns, preserving row order. For use by one thread at a time."""

    def __init__(self) -> None:
        self._macro_names: dict[Expression, str] = {}

    @cached_property
    def _connection(self) -> duckdb.DuckDBPyConnection:
        return open_private_database(
            enable_external_access=False, autoinstall_known_extensions=False, arrow_large_buffer_size=True
        )

    def evaluate_outputs(
        self, outputs: Sequence[Output], read_column: ColumnReader, row_count: int
    ) -> list[pa.Array]:
        """Return each output in its carried type."""
        types = [get_arrow_type(output.column.type) for output in outputs]
        if row_count == 0:
            return [pa.nulls(0, arrow_type) for arrow_type in types]
        arrays = self._evaluate([output.expression for output in outputs], read_column, row_count)
        return [
            array if array.type == arrow_type else array.cast(arrow_type)
            for array, arrow_type in zip(arrays, types, strict=True)
        ]

    def _evaluate(
        self, expressions: Sequence[Expression], read_column: ColumnReader, row_count: int
    ) -> list[pa.Array]:
        """Return the value of each expression, in one DuckDB query at most."""
        arguments = dict.fromkeys(argument for item in expressions for argument in item.arguments)
        columns = {argument: read_column(argument) for argument in arguments}
        computed = [expression for expression in expressions if expression.sql != "a0"]
        results = iter(self._run_query(computed, columns, row_count) if computed else [])
        return [columns[item.arguments[0]] if item.sql == "a0" else next(results) for item in expressions]

    def evaluate_condition(self, condition: Expression, read_column: ColumnReader, row_count: int) -> Mask:
        """Return where `condition` is true. As in a WHERE clause, AND and OR skip decided rows."""
        expression = Expression(f"CASE WHEN ({condition.sql}) THEN true ELSE false END", condition.arguments)
        return self._evaluate([expression], read_column, row_count)[0].to_numpy(zero_copy_only=False)

    def _run_query(
        self, expressions: Sequence[Expression], columns: dict[InputColumn, pa.Array], row_count: int
    ) -> list[pa.Array]:
        names = {argument: f"argument{index}" for index, argument in enumerate(columns)}
        arrays = {names[argument]: array for argument, array in columns.items()}
        try:
            calls = ", ".join(
                f"{self._define_macro(item)}({', '.join(names[a] for a in item.arguments)}) AS result{index}"
                for index, item in enumerate(expressions)
            )
            relation = self._connection.from_arrow(pa.table(arrays or {"unused": pa.nulls(row_count)}))
            result = relation.project(calls).to_arrow_table()
        except duckdb.OutOfMemoryException:
            raise
        except duckdb.Error as error:
            raise DataError(f"an expression failed: {str(error).splitlines()[0]}") from None
        return get_arrays(result, result.column_names)

    def _define_macro(self, expression: Expression) -> str:
        """Return the name of a macro for `expression`, which gives its arguments a scope of their own."""
        if expression not in self._macro_names:
            name = f"expression{len(self._macro_names)}"
            parameters = ", ".join(f"a{index}" for index in range(len(expression.arguments)))
            self._connection.execute(f"CREATE MACRO {name}({parameters}) AS ({expression.sql})")
            self._macro_names[expression] = name
        return self._macro_names[expression]


class PredicateFilter:
    def __init__(self, predicate: Predicate, evaluator: ExpressionEvaluator) -> None:
        names = list_predicate_columns(predicate)
        sql = format_predicate(predicate, lambda name: f"a{names.index(name)}")
        self._condition = Expression(sql, tuple(InputColumn(0, name) for name in names))
        self._evaluator = evaluator

    def test_rows(self, read_column: Callable[[str], pa.Array], row_count: int) -> Mask:
        """Return which rows pass the predicate."""
        if row_count == 0 or not self._condition.arguments:
            return np.ones(row_count, np.bool_)
        return self._evaluator.evaluate_condition(self._condition, lambda c: read_column(c.name), row_count)
