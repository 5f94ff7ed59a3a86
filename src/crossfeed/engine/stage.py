"""Materialization of a stage's changed tuples as output rows."""

from collections.abc import Mapping, Sequence

import pyarrow as pa

from crossfeed.columnar.hashing import compute_partitions
from crossfeed.engine.delta_join import DeltaJoin, Tuples
from crossfeed.engine.expressions import ExpressionEvaluator
from crossfeed.engine.layout import RelationLayout
from crossfeed.engine.overlays import OverlayOperator
from crossfeed.engine.relation import Relation
from crossfeed.model.deltas import Delta
from crossfeed.model.partitions import PARTITION_COLUMN
from crossfeed.model.plan import Output, Stage

_NO_ROW_ID = pa.scalar(0, pa.int64())


class StageOperator:
    """Computes the delta of a stage's output from the current step of its inputs.

    An output row's partition is the hash of `partition_by`. If there is none, the row keeps the partition
    of its row in input 0, and so belongs to the worker that computed it.
    """

    def __init__(
        self,
        stage: Stage,
        partition_by: Sequence[str],
        relations: Mapping[str, Relation],
        layouts: Mapping[str, RelationLayout],
        evaluator: ExpressionEvaluator,
    ) -> None:
        self.name = stage.name
        self._stage = stage
        self._layout = layouts[stage.name]
        self._inputs = [relations[name] for name in stage.inputs]
        self._join = DeltaJoin(stage, self._inputs, [layouts[name] for name in stage.inputs], evaluator)
        self._evaluator = evaluator
        self._partition_by = partition_by
        self._overlays = [
            OverlayOperator(stage, index, overlay, relations[name], layouts[name], self._join, evaluator)
            for index, overlay in enumerate(self._layout.overlays)
            for name in [stage.inputs[overlay.input_index]]
        ]

    def extract_patches(self, sequence: int, min_row_count: int) -> list[pa.Table]:
        """Return patches for the updates with a large fan-out, which `compute_delta` then leaves out."""
        patches = (overlay.extract_patches(sequence, min_row_count) for overlay in self._overlays)
        return [table for table in patches if table is not None]

    def compute_delta(self, patches: Sequence[pa.Table] = ()) -> Delta | None:
        """Return the output's delta, or None if no input has changed."""
        if not any(len(relation.added) or len(relation.deleted) for relation in self._inputs):
            return None
        deleted, added = self._join.compute_delta()
        # A deleted row needs only the outputs that say where it is stored.
        partition_outputs = [item for item in self._stage.outputs if item.column.name in self._partition_by]
        deleted_columns = self._read_keys(deleted, self._compute_outputs(partition_outputs, deleted))
        outputs = self._compute_outputs(self._stage.outputs, added)
        references = self._read_row_ids([overlay.input_index for overlay in self._overlays], added)
        added_columns = [*self._read_keys(added, outputs), *outputs.values(), *references]
        names = self._layout.schema.names
        return Delta(
            pa.table(deleted_columns, names=names[: len(deleted_columns)]),
            pa.table(added_columns, names=names),
            patches,
        )

    def _compute_outputs(self, outputs: Sequence[Output], tuples: Tuples) -> dict[str, pa.Array]:
        arguments = (argument for output in outputs for argument in output.expression.arguments)
        columns = self._join.read_columns(arguments, tuples)
        arrays = self._evaluator.evaluate_outputs(outputs, columns.__getitem__, len(tuples[0]))
        return {output.column.name: array for output, array in zip(outputs, arrays, strict=True)}

    def _read_keys(self, tuples: Tuples, outputs: Mapping[str, pa.Array]) -> list[pa.Array]:
        """Return the partition column and the key columns."""
        if self._partition_by:
            partitions = pa.array(compute_partitions([outputs[name] for name in self._partition_by]))
        else:
            partitions = self._inputs[0].read_column(PARTITION_COLUMN, tuples[0])
        return [partitions, *self._read_row_ids(self._stage.key_inputs, tuples)]

    def _read_row_ids(self, input_indexes: Sequence[int], tuples: Tuples) -> list[pa.Array]:
        return [
            array.fill_null(_NO_ROW_ID) if array.null_count else array
            for index in input_indexes
            for array in self._inputs[index].read_columns(self._inputs[index].key_names, tuples[index])
        ]
