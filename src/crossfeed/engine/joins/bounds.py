"""Upper bounds on the magnitudes of a `Binding`'s terms, over the rows that one range holds."""

import functools
import math
from collections.abc import Mapping

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.engine.expressions import ExpressionEvaluator
from crossfeed.engine.joins.tuples import TupleReader, split_tuples
from crossfeed.model.errors import DataError
from crossfeed.model.plan import Binding, Expression, InputColumn


class TermBounds:
    """Every inserted row raises the bounds, and no delete lowers them, so they hold in every version."""

    def __init__(self, binding: Binding, reader: TupleReader, evaluator: ExpressionEvaluator) -> None:
        self._binding = binding
        self._reader = reader
        self._evaluator = evaluator
        self._is_safe: bool | None = None
        self._terms: dict[int, list[Expression]] = {}
        for term in binding.terms:
            self._terms.setdefault(term.arguments[0].input_index, []).append(term)
        self._listeners = {index: functools.partial(self._include_rows, index) for index in self._terms}
        for index, listener in self._listeners.items():
            reader.relations[index].insert_listeners.append(listener)
        self._recompute_bounds()

    def close(self) -> None:
        for index, listener in self._listeners.items():
            self._reader.relations[index].insert_listeners.remove(listener)

    def excludes_failures(self) -> bool:
        if self._has_failed or self._binding.safety_condition is None:
            return False
        if self._is_safe is None:
            arguments = {InputColumn(0, str(i)): value for i, value in enumerate(self._magnitudes.values())}
            condition = Expression(self._binding.safety_condition, tuple(arguments))
            self._is_safe = bool(
                self._evaluator.evaluate_condition(condition, lambda item: pa.array([arguments[item]]), 1)[0]
            )
        return self._is_safe

    def record_checked_rows(self, row_count: int) -> None:
        """An extreme row may have been deleted. So recompute the bounds once checks have cost as much."""
        self._checked_row_count += row_count
        if self._checked_row_count > sum(len(self._reader.relations[i].states) for i in self._terms):
            self._recompute_bounds()

    def _recompute_bounds(self) -> None:
        self._magnitudes = dict.fromkeys(self._binding.terms, 0.0)
        self._has_failed, self._checked_row_count = False, 0
        self._is_safe = None
        for index, terms in self._terms.items():
            relation, layout = self._reader.relations[index], self._reader.layouts[index]
            names = layout.get_stored_names({item.name for term in terms for item in term.arguments})
            # Slot -1 is the padding of a left join.
            for [slots] in split_tuples([np.append(np.flatnonzero(relation.states), -1)]):
                self._include_rows(index, dict(zip(names, relation.read_columns(names, slots), strict=True)))

    def _include_rows(self, input_index: int, arrays: Mapping[str, pa.Array]) -> None:
        if self._has_failed:
            return
        terms, stored_names = self._terms[input_index], self._reader.layouts[input_index].stored_names
        row_count = len(next(iter(arrays.values())))
        try:
            results = self._evaluator.evaluate(terms, lambda item: arrays[stored_names[item.name]], row_count)
        except DataError:
            self._has_failed = True
            return
        for term, magnitude in zip(terms, map(_compute_magnitude, results), strict=True):
            if magnitude > self._magnitudes[term]:
                self._magnitudes[term], self._is_safe = magnitude, None


def _compute_magnitude(values: pa.Array) -> float:
    if pa.types.is_floating(values.type) and pc.any(pc.is_nan(values)).as_py():
        return math.inf
    return max(abs(float(extreme or 0)) for extreme in pc.min_max(values).as_py().values())
