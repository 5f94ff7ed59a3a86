"""The operator of a `GroupSummary`. Its input has all rows of a group in one partition.

DuckDB aggregates all changed groups again in one query, and the results are compared with the stored ones.
"""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import get_arrays
from crossfeed.columnar.hashing import assign_group_ids_by_hash
from crossfeed.engine.operators.base import LocalOperator, RangeState
from crossfeed.engine.relations.layout import GROUP_HASH_COLUMN
from crossfeed.engine.relations.relation import AFTER_STEP, UNCHANGED
from crossfeed.model.deltas import Delta
from crossfeed.model.operations import GroupSummary
from crossfeed.model.partitions import PARTITION_COLUMN
from crossfeed.model.types import get_carried_type

_HASH_INDEX = (GROUP_HASH_COLUMN,)


class GroupSummaryOperator(LocalOperator):
    """A group's row has the key of one of its input rows."""

    def __init__(self, operation: GroupSummary, state: RangeState) -> None:
        super().__init__(operation, state)
        [input_name] = operation.inputs
        self._evaluator = state.evaluator
        self._input, layout = state.relations[input_name], state.layouts[input_name]
        self._group_names = layout.get_stored_names(operation.partition_by)
        self._output_names = list(state.layouts[operation.name].stored_names.values())
        arguments = [name for call in operation.calls for name in call.arguments]
        self._argument_names = list(dict.fromkeys(layout.get_stored_names(arguments)))
        values = {
            column.name: f"CAST({layout.stored_names[column.name]} AS {column.type})"
            for column in state.plan.get_columns(input_name)
        }
        items = (
            f"CAST(CAST({sql} AS {column.type}) AS {get_carried_type(column.type)}) AS result{index}"
            for index, column in enumerate(operation.columns[len(operation.partition_by) :])
            for call in [operation.calls[index]]
            for sql in [call.format_sql([values[name] for name in call.arguments])]
        )
        self._sql = f"SELECT min(position) AS first_row, {', '.join(items)} FROM rows GROUP BY group_id"
        self._input.create_index(_HASH_INDEX)
        self.relation.create_index(_HASH_INDEX)

    def compute_delta(self, deltas: Sequence[Delta | None]) -> Delta:
        rows, schema = self._input, self.relation.schema
        hashes = rows.read_column(GROUP_HASH_COLUMN, np.concatenate([rows.deleted, rows.added])).unique()
        _, old_slots = self.relation.probe(_HASH_INDEX, [hashes], UNCHANGED)
        deleted = self.relation.read_rows(self.relation.key_names, old_slots)
        _, slots = rows.probe(_HASH_INDEX, [hashes], AFTER_STEP)
        if len(slots) == 0:
            return Delta(deleted, schema.empty_table())
        group_ids, _ = assign_group_ids_by_hash(rows.read_columns(self._group_names, slots))
        columns = dict(zip(self._argument_names, rows.read_columns(self._argument_names, slots), strict=True))
        table = pa.table(columns | {"group_id": group_ids, "position": np.arange(len(slots))})
        result = self._evaluator.evaluate_query(self._sql, table)
        first_rows, *results = get_arrays(result, result.column_names)
        names = [PARTITION_COLUMN, GROUP_HASH_COLUMN, *rows.key_names]
        arrays = rows.read_columns([*names, *self._group_names], slots[first_rows.to_numpy()])
        inserted = pa.table(dict(zip([*names, *self._output_names], [*arrays, *results], strict=True)))
        return self.relation.cancel_updates(Delta(deleted, inserted.select(schema.names).cast(schema)))
