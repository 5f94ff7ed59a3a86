"""The operator of a `UnionAll`: d(A + B) = dA + dB."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.engine.operators.base import LocalOperator
from crossfeed.model.deltas import Delta


class UnionAllOperator(LocalOperator):
    """A row keeps its key, padded with zeros, and with its input's index folded into the first column."""

    def compute_delta(self, deltas: Sequence[Delta | None]) -> Delta:
        schema, key_names = self.relation.schema, self.relation.key_names

        def convert_rows(rows: pa.Table, input_index: int, names: Sequence[str]) -> pa.Table:
            columns = {name: pa.nulls(rows.num_rows, schema.field(name).type) for name in names}
            columns |= dict.fromkeys(key_names, np.zeros(rows.num_rows, np.int64))
            columns |= dict(zip(rows.column_names, rows.columns, strict=True))
            columns[key_names[0]] = pc.add(pc.multiply_checked(rows[key_names[0]], len(deltas)), input_index)
            return pa.table({name: columns[name] for name in names})

        changed = [(index, delta) for index, delta in enumerate(deltas) if delta]
        return Delta.from_tables(
            [convert_rows(delta.deleted, index, key_names) for index, delta in changed],
            [convert_rows(delta.inserted, index, schema.names) for index, delta in changed],
        )
