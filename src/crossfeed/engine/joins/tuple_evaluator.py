"""Evaluates a stage's conditions and outputs over tuples, with errors as values.

An expression's value is *unknown* if it fails, or if it evaluates an argument that is an error cell or
belongs to an input whose match is unknown. A tuple is dropped only by a conjunct that is known not to be
true. Otherwise it is kept, and carries the first cause. So the kept tuples cover every result that correct
values could give, and if none of them has a cause, they are that result.

A left join's match is unknown if its key, its condition or the matched row's existence is, because the tuple
might then be padded instead. As in SQL, no conjunct is evaluated after one that has failed.

Without errors, a condition or a select list is one DuckDB query. Only otherwise are they taken apart.
"""

from collections.abc import Iterable, Sequence
from contextlib import suppress
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import Indexes, Mask, get_validity
from crossfeed.engine.expressions import ExpressionEvaluator, convert_condition, scatter_values
from crossfeed.engine.joins.tuples import DriverFilter, TupleReader, Tuples, take_tuples
from crossfeed.engine.relations.error_causes import (
    CAUSE_TYPE,
    EXISTENCE_BIT,
    append_column_indexes,
    coalesce_causes,
    format_causes,
    get_column_bit,
    read_cell_causes,
    read_existence_causes,
)
from crossfeed.model.errors import DataError
from crossfeed.model.operations import TIE_BREAKER_ERROR_BIT
from crossfeed.model.plan import Expression, InputColumn, Output
from crossfeed.model.types import get_arrow_type


class EvaluatedTuples(NamedTuple):
    """The tuples that pass the filter, their outputs, and their errors, which are NULL for most."""

    tuples: Tuples
    values: list[pa.Array]
    error_masks: pa.Array
    causes: pa.Array


def _build_null_causes(tuples: Tuples) -> pa.Array:
    return pa.nulls(len(tuples[0]), CAUSE_TYPE)


class TupleEvaluator:
    """For one step. Arguments named `input_causes` say, by input, why each tuple's match is unknown.

    Attributes:
        proven_filter: True for every tuple, since the search has applied `evaluate_driver_filter`. It becomes
            None once that may have kept a row for which it is unknown.
    """

    def __init__(
        self, reader: TupleReader, evaluator: ExpressionEvaluator, driver_filter: DriverFilter | None = None
    ) -> None:
        self.proven_filter = driver_filter
        self._reader = reader
        self._stage = reader.stage
        self._evaluator = evaluator
        self._has_failed_match = False

    def evaluate_join_condition(self, tuples: Tuples) -> Mask:
        """Return for which `tuples` the condition of their last join is true or unknown."""
        condition = self._reader.joins[len(tuples) - 1].condition
        is_active = np.ones(len(tuples[0]), np.bool_)
        if condition is None or len(is_active) == 0:
            return is_active
        if not self.may_have_errors(tuples):
            with suppress(DataError):
                return self._evaluate_condition(condition, tuples)
            self._has_failed_match = True
        input_causes = [*self._trace_joins(tuples[:-1])[0], _build_null_causes(tuples)]
        is_kept, causes = self._evaluate_conjuncts(condition, "ON", tuples, input_causes, is_active)
        self._has_failed_match |= causes.null_count < len(causes)
        return is_kept

    def evaluate_early_filter(self, tuples: Tuples) -> Mask:
        """Return for which `tuples` the early filter of their last input is true or unknown."""
        return self._evaluate_filter(self._reader.early_filters[len(tuples) - 1], tuples)[0]

    def evaluate_driver_filter(self, driver_filter: DriverFilter, slots: Indexes) -> Mask:
        """Return for which `slots` of input 0 `driver_filter` is true or unknown."""
        is_kept, is_known = self._evaluate_filter(driver_filter.condition, [slots])
        if not is_known:
            self.proven_filter = None
        return is_kept

    def evaluate_tuples(self, tuples: Tuples, outputs: Sequence[Output] | None = None) -> EvaluatedTuples:
        """`outputs` are evaluated instead of those of the stage."""
        outputs = self._stage.outputs if outputs is None else outputs
        if not self.may_have_errors(tuples):
            with suppress(DataError):
                return self.evaluate_without_errors(tuples, outputs)
        return self._evaluate_with_errors(tuples, outputs)

    def find_errors(self, tuples: Tuples) -> tuple[Tuples, pa.Array]:
        """Like `evaluate_tuples`, but return only the tuples and their causes."""
        result = None
        if not self.may_have_errors(tuples):
            with suppress(DataError):
                computed = [output for output in self._stage.outputs if not output.expression.is_column]
                result = self.evaluate_without_errors(tuples, computed)
        result = result or self._evaluate_with_errors(tuples, self._stage.outputs)
        return result.tuples, result.causes

    def evaluate_without_errors(self, tuples: Tuples, outputs: Sequence[Output]) -> EvaluatedTuples:
        """Treat error cells as NULL, and raise `DataError` if an expression fails."""
        tuples, values, _ = self._filter_and_evaluate(tuples, outputs, 0)
        return EvaluatedTuples(
            tuples, values, pa.nulls(len(tuples[0]), pa.int64()), _build_null_causes(tuples)
        )

    def try_evaluate_changes(self, tuples: Tuples, deleted_count: int) -> tuple[list[pa.Array], int] | None:
        """Return the outputs, and how many of the first `deleted_count` tuples pass. None means an error."""
        if not self.may_have_errors(tuples):
            with suppress(DataError):
                return self._filter_and_evaluate(tuples, self._stage.outputs, deleted_count)[1:]
        return None

    def read_copied_output(self, output: Output, tuples: Tuples) -> pa.Array:
        """Return what `evaluate_tuples` gave for `output`, a plain column of a stage without conditions.

        That is NULL where the match of the column's input is unknown, which the stored rows alone decide.
        """
        [column] = output.expression.arguments
        values = self._reader.read_column(column, tuples)
        if column.input_index == 0 or not self.may_have_errors(tuples):
            return values
        is_known = ~get_validity(self._trace_joins(tuples)[0][column.input_index])
        return scatter_values(values.filter(is_known), is_known)

    def may_have_errors(self, tuples: Tuples) -> bool:
        return self._has_failed_match or any(
            len(relation.error_slots) and relation.has_errors(slots)
            for relation, slots in zip(self._reader.relations, tuples, strict=False)
        )

    def _filter_and_evaluate(
        self, tuples: Tuples, outputs: Sequence[Output], prefix_length: int
    ) -> tuple[Tuples, list[pa.Array], int]:
        condition = self.proven_filter.remainder if self.proven_filter else self._stage.filter
        if condition and len(tuples[0]):
            is_kept = self._evaluate_condition(condition, tuples)
            tuples = self._reader.select_tuples(tuples, is_kept)
            prefix_length = int(np.count_nonzero(is_kept[:prefix_length]))
        if not outputs:
            return tuples, [], prefix_length
        arguments = (argument for output in outputs for argument in output.expression.arguments)
        columns = self._reader.read_columns(arguments, tuples)
        values = self._evaluator.evaluate_outputs(outputs, columns.__getitem__, len(tuples[0]))
        return tuples, values, prefix_length

    def _evaluate_filter(self, condition: Expression, tuples: Tuples) -> tuple[Mask, bool]:
        """Return where `condition` is true or unknown, and whether it is known for all `tuples`."""
        if not self.may_have_errors(tuples):
            with suppress(DataError):
                return self._evaluate_condition(condition, tuples), True
        input_causes, is_active = self._trace_joins(tuples)[0], np.ones(len(tuples[0]), np.bool_)
        return self._evaluate_conjuncts(condition, "WHERE", tuples, input_causes, is_active)[0], False

    def _evaluate_condition(self, condition: Expression, tuples: Tuples) -> Mask:
        columns = self._reader.read_columns(condition.arguments, tuples)
        return self._evaluator.evaluate_condition(condition, columns.__getitem__, len(tuples[0]))

    def _evaluate_with_errors(self, tuples: Tuples, outputs: Sequence[Output]) -> EvaluatedTuples:
        input_causes, causes = self._trace_joins(tuples)
        is_kept = np.ones(len(tuples[0]), np.bool_)
        if condition := self._stage.filter:
            is_kept, filter_causes = self._evaluate_conjuncts(
                condition, "WHERE", tuples, input_causes, is_kept
            )
            causes = coalesce_causes(causes, filter_causes)
        masks, arrays, cell_errors = get_validity(causes) * EXISTENCE_BIT, [], []
        for index, output in enumerate(outputs):
            unknown = self._find_argument_causes(output.expression, tuples, input_causes)
            values, cell_causes = self._evaluate_output(output, tuples, is_kept, unknown)
            cell_errors.append(get_validity(cell_causes))
            masks |= cell_errors[-1] * get_column_bit(index)
            causes = coalesce_causes(causes, cell_causes)
            arrays.append(values.filter(is_kept).cast(get_arrow_type(output.column.type)))
        causes = append_column_indexes(causes, cell_errors)
        error_masks = pa.array(masks, mask=masks == 0).filter(is_kept)
        return EvaluatedTuples(take_tuples(tuples, is_kept), arrays, error_masks, causes.filter(is_kept))

    def _evaluate_output(
        self, output: Output, tuples: Tuples, is_kept: Mask, argument_causes: pa.Array
    ) -> tuple[pa.Array, pa.Array]:
        """Return the values of `output`, and the causes of those that are unknown."""
        name, is_unknown = output.column.name, get_validity(argument_causes)
        if name == self._reader.tie_breaker_name:
            values, failures = self._evaluate_rows(output.expression, name, tuples, is_kept)
            return pc.bit_wise_or(values, is_unknown * np.uint64(TIE_BREAKER_ERROR_BIT)), failures
        values, failures = self._evaluate_rows(output.expression, name, tuples, is_kept & ~is_unknown)
        return values, coalesce_causes(argument_causes, failures)

    def _trace_joins(self, tuples: Tuples) -> tuple[list[pa.Array], pa.Array]:
        """Return the `input_causes` of `tuples`, and why each tuple may not exist."""
        reader = self._reader
        input_causes = [_build_null_causes(tuples)]
        causes = read_existence_causes(reader.relations[0], reader.layouts[0], tuples[0])
        for right in range(1, len(tuples)):
            join = reader.joins[right]
            key = [InputColumn(join.left_input, name) for name in join.left_columns]
            key_causes = self._find_causes(key, tuples, input_causes)
            row_causes = read_existence_causes(reader.relations[right], reader.layouts[right], tuples[right])
            input_causes.append(key_causes)
            if join.condition:
                _, condition_causes = self._evaluate_conjuncts(
                    join.condition, "ON", tuples[: right + 1], input_causes, tuples[right] >= 0
                )
                row_causes = coalesce_causes(row_causes, condition_causes)
            if join.kind == "left":
                input_causes[right] = coalesce_causes(key_causes, row_causes)
            causes = coalesce_causes(causes, key_causes, row_causes)
        return input_causes, causes

    def _evaluate_conjuncts(
        self,
        condition: Expression,
        clause: str,
        tuples: Tuples,
        input_causes: Sequence[pa.Array],
        is_active: Mask,
    ) -> tuple[Mask, pa.Array]:
        """Return which active tuples no conjunct excludes, and why `condition` is unknown for them."""
        is_kept, causes = is_active, _build_null_causes(tuples)
        for conjunct in condition.list_conjuncts():
            values, failures = self._evaluate_rows(convert_condition(conjunct), clause, tuples, is_active)
            failures = self._substitute_pruning_causes(conjunct, tuples, failures)
            unknown = coalesce_causes(self._find_argument_causes(conjunct, tuples, input_causes), failures)
            is_true = values.fill_null(False).to_numpy(zero_copy_only=False)
            is_kept = is_kept & (is_true | get_validity(unknown) | ~is_active)
            is_active = is_active & is_kept & ~get_validity(failures)
            causes = coalesce_causes(causes, unknown)
        return is_kept, pc.if_else(is_kept, causes, None)

    def _substitute_pruning_causes(
        self, conjunct: Expression, tuples: Tuples, failures: pa.Array
    ) -> pa.Array:
        """The failure of an equality cannot name the side that failed, but a pruning column does."""
        if failures.null_count == len(failures):
            return failures
        indexes = {argument.input_index for argument in conjunct.arguments}
        for right, join in self._reader.joins.items():
            if join.pruning_columns and indexes == {right, join.left_input}:
                columns = [
                    *(InputColumn(join.left_input, name) for name, _ in join.pruning_columns),
                    *(InputColumn(right, name) for _, name in join.pruning_columns),
                ]
                causes = self._find_causes(columns, tuples, [_build_null_causes(tuples)] * len(tuples))
                is_replaced = get_validity(failures) & get_validity(causes) & (tuples[right] >= 0)
                failures = pc.if_else(is_replaced, causes, failures)
        return failures

    def _find_argument_causes(
        self, expression: Expression, tuples: Tuples, input_causes: Sequence[pa.Array]
    ) -> pa.Array:
        """Return, for each tuple, why an argument that `expression` evaluates is unknown."""
        by_argument = {item: self._find_causes([item], tuples, input_causes) for item in expression.arguments}
        causes = coalesce_causes(_build_null_causes(tuples), *by_argument.values())
        if not (has_cause := get_validity(causes)).any():
            return causes
        columns = self._reader.read_columns(by_argument, take_tuples(tuples, has_cause))
        is_unknown = {item: get_validity(array)[has_cause] for item, array in by_argument.items()}
        is_independent = np.zeros(len(causes), np.bool_)
        is_independent[has_cause] = self._evaluator.find_independent_rows(expression, columns, is_unknown)
        return pc.if_else(is_independent, None, causes)

    def _find_causes(
        self, columns: Iterable[InputColumn], tuples: Tuples, input_causes: Sequence[pa.Array]
    ) -> pa.Array:
        """Return, for each tuple, why one of `columns` is unknown."""
        causes = [_build_null_causes(tuples)]
        for column in columns:
            index = column.input_index
            relation, layout = self._reader.relations[index], self._reader.layouts[index]
            if len(relation.error_slots) and layout.select_blocking_columns([column.name]):
                causes.append(read_cell_causes(relation, layout, column.name, tuples[index]))
            causes.append(input_causes[index])
        return coalesce_causes(*causes)

    def _evaluate_rows(
        self, expression: Expression, label: str, tuples: Tuples, is_active: Mask
    ) -> tuple[pa.Array, pa.Array]:
        """Return the values and the causes of failures, both NULL for the tuples that are not active."""
        reader, tuples = self._reader, take_tuples(tuples, is_active)
        columns = reader.read_columns(expression.arguments, tuples)
        values, messages = self._evaluator.evaluate_with_failures(expression, columns, len(tuples[0]))
        if messages.null_count < len(messages):
            indexes = [argument.input_index for argument in expression.arguments]
            mirrors = [index for index in indexes if reader.layouts[index].table]
            index = [*mirrors, *(index for index in indexes if reader.layouts[index].origin), 0][0]
            relation, layout = reader.relations[index], reader.layouts[index]
            messages = format_causes(relation, layout, tuples[index], label, messages)
        return scatter_values(values, is_active), scatter_values(messages, is_active)
