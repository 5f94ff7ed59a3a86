"""The operator of a `UnionAll`: d(A + B) = dA + dB."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.engine.operators.base import LinearOperator, RangeState
from crossfeed.model.deltas import Delta
from crossfeed.model.operations import UnionAll


class UnionAllOperator(LinearOperator):
    """A row keeps its key, padded with zeros, and with its branch folded into the first column."""

    def __init__(self, operation: UnionAll, state: RangeState) -> None:
        super().__init__(operation, state)
        self._branch_counts = operation.branch_counts or (1,) * len(operation.inputs)

    def compute_delta(self, deltas: Sequence[Delta | None]) -> Delta:
        schema, key_names = self.relation.schema, self.relation.key_names

        def convert_rows(rows: pa.Table, input_index: int, names: Sequence[str]) -> pa.Table:
            columns = {name: pa.nulls(rows.num_rows, schema.field(name).type) for name in names}
            columns |= dict.fromkeys(key_names, np.zeros(rows.num_rows, np.int64))
            columns |= dict(zip(rows.column_names, rows.columns, strict=True))
            ids, branches = np.divmod(rows[key_names[0]].to_numpy(), self._branch_counts[input_index])
            branches += sum(self._branch_counts[:input_index])
            columns[key_names[0]] = pc.add(pc.multiply_checked(ids, sum(self._branch_counts)), branches)
            return pa.table({name: columns[name] for name in names})

        changed = [(index, delta) for index, delta in enumerate(deltas) if delta]
        return Delta.from_tables(
            [convert_rows(delta.deleted, index, key_names) for index, delta in changed],
            [convert_rows(delta.inserted, index, schema.names) for index, delta in changed],
        )
