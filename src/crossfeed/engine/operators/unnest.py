"""The operator of an `Unnest`: d(unnest(A)) = unnest(dA)."""

from collections.abc import Sequence

import numpy as np
import pyarrow.compute as pc

from crossfeed.columnar.arrays import get_array, get_arrays
from crossfeed.engine.operators.base import LinearOperator, RangeState
from crossfeed.engine.relations.error_causes import sample_cell_errors
from crossfeed.engine.relations.relation import UNCHANGED
from crossfeed.model.deltas import Delta
from crossfeed.model.operations import Unnest
from crossfeed.model.plan import Expression, InputColumn
from crossfeed.model.row_errors import ErrorSample


class UnnestOperator(LinearOperator):
    """An element's key is that of its row, followed by its number."""

    def __init__(self, operation: Unnest, state: RangeState) -> None:
        super().__init__(operation, state)
        [input_name] = operation.inputs
        self._input, self._input_layout = state.relations[input_name], state.layouts[input_name]
        self._evaluator = state.evaluator
        self._list_column = state.plan.get_columns(input_name)[-1]
        *_, self._element_name, self._number_name = state.layouts[operation.name].stored_names.values()
        self.relation.create_index(self._input.key_names)

    def compute_delta(self, deltas: Sequence[Delta | None]) -> Delta:
        [delta], key_names = deltas, self._input.key_names
        assert delta is not None
        _, slots = self.relation.probe(key_names, get_arrays(delta.deleted, key_names), UNCHANGED)
        cast = Expression(f"CAST(a0 AS {self._list_column.type})", (InputColumn(0, self._element_name),))
        rows = delta.inserted
        [lists] = self._evaluator.evaluate([cast], lambda column: get_array(rows, column.name), rows.num_rows)
        origins = pc.list_parent_indices(lists).to_numpy()
        numbers = np.arange(len(origins)) - np.searchsorted(origins, origins) + 1
        elements = rows.drop_columns(self._element_name).take(origins)
        elements = elements.append_column(self._element_name, lists.flatten())
        for name in (self._number_name, self.relation.key_names[-1]):
            elements = elements.append_column(name, [numbers])
        schema = self.relation.schema
        return Delta(
            self.relation.read_rows(self.relation.key_names, slots),
            elements.select(schema.names).cast(schema),
        )

    def sample_errors(self) -> ErrorSample:
        return sample_cell_errors(self._input, self._input_layout, [self._list_column.name])
