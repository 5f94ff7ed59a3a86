"""Materialization of a stage's changed tuples as output rows."""

from collections.abc import Collection, Mapping, Sequence

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes
from crossfeed.engine.delta_join import DeltaJoin, Tuples
from crossfeed.engine.expressions import ExpressionEvaluator
from crossfeed.engine.hot_keys import HotKeyOperator
from crossfeed.engine.layout import RelationLayout
from crossfeed.engine.overlays import OverlayOperator
from crossfeed.engine.partitioning import assign_partitions
from crossfeed.engine.relation import Relation
from crossfeed.model.deltas import Delta
from crossfeed.model.hot_keys import NO_HOT_KEYS, HotKeys, KeyDigests
from crossfeed.model.plan import Output, Stage

_NO_ROW_ID = pa.scalar(0, pa.int64())


class StageOperator:
    """Computes the delta of a stage's output from the current step of its inputs.

    An output row's partition follows from `partition_by`. If there is none, the row keeps the partition
    of its tuple, and so belongs to the worker that computed it.
    """

    def __init__(
        self,
        stage: Stage,
        partition_by: Sequence[str],
        relations: Mapping[str, Relation],
        layouts: Mapping[str, RelationLayout],
        evaluator: ExpressionEvaluator,
        hot_key_operator: HotKeyOperator,
    ) -> None:
        self.name = stage.name
        self._stage = stage
        self._layout = layouts[stage.name]
        self.inputs = [relations[name] for name in stage.inputs]
        self._input_layouts = [layouts[name] for name in stage.inputs]
        self._evaluator = evaluator
        self.hot_key_operator = hot_key_operator
        self._join = self.create_join({})
        self._partition_by = partition_by
        self.overlays = {
            name: OverlayOperator(
                stage, index, overlay, relations[name], layouts[name], self._join, evaluator
            )
            for index, overlay in enumerate(self._layout.overlays)
            for name in [stage.inputs[overlay.input_index]]
        }

    def create_join(self, replacements: Mapping[str, Relation]) -> DeltaJoin:
        """Return the stage's join, with `replacements` for the inputs of those names."""
        inputs = [replacements.get(*item) for item in zip(self._stage.inputs, self.inputs, strict=True)]
        select_tuples = self.hot_key_operator.select_own_tuples
        return DeltaJoin(self._stage, inputs, self._input_layouts, self._evaluator, select_tuples)

    def find_affected_slots(self, changed_slots: Mapping[str, Indexes]) -> Indexes:
        """Return the slots of input 0 that may join to `changed_slots` by relation name."""
        inputs = enumerate(self._stage.inputs)
        return self._join.find_affected_slots({i: changed_slots[n] for i, n in inputs if n in changed_slots})

    def find_large_fan_out(self, names: Collection[str], min_row_count: int) -> str | None:
        """Return one of the inputs `names` whose changes, apart from patches, touch `min_row_count` rows."""
        for index, name in enumerate(self._stage.inputs):
            changes = self.inputs[index].get_visible_changes() if name in names else ()
            if any(self._join.has_left_matches(index, slots, min_row_count) for slots in changes):
                return name
        return None

    def extract_patches(
        self, sequence: int, min_row_count: int, excluded_names: Collection[str]
    ) -> list[pa.Table]:
        """Return patches for the updates with a large fan-out, which `compute_delta` then leaves out."""
        overlays = [overlay for name, overlay in self.overlays.items() if name not in excluded_names]
        patches = (overlay.extract_patches(sequence, min_row_count) for overlay in overlays)
        return [table for table in patches if table is not None]

    def compute_delta(
        self, patches: Sequence[pa.Table] = (), hot_keys: HotKeys = NO_HOT_KEYS
    ) -> Delta | None:
        """Return the output's delta, or None if no input has changed. `hot_keys` are the output's."""
        if not any(len(relation.added) or len(relation.deleted) for relation in self.inputs):
            return None
        return self.build_delta(*self._join.compute_delta(), patches, hot_keys)

    def build_delta(
        self,
        deleted: Tuples,
        added: Tuples,
        patches: Sequence[pa.Table] = (),
        hot_keys: HotKeys = NO_HOT_KEYS,
    ) -> Delta:
        # A deleted row needs only the outputs that say where it is stored.
        partition_outputs = [item for item in self._stage.outputs if item.column.name in self._partition_by]
        deleted_outputs = self._compute_outputs(partition_outputs, deleted)
        deleted_columns = self._read_keys(deleted, deleted_outputs, hot_keys.before)
        outputs = self._compute_outputs(self._stage.outputs, added)
        references = self._read_row_ids([overlay.input_index for overlay in self.overlays.values()], added)
        added_columns = [*self._read_keys(added, outputs, hot_keys.after), *outputs.values(), *references]
        if self._layout.has_tags:
            added_columns.append(pa.array(np.zeros(len(added[0]), np.int64)))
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

    def _read_keys(
        self, tuples: Tuples, outputs: Mapping[str, pa.Array], hot_keys: KeyDigests
    ) -> list[pa.Array]:
        """Return the partition column and the key columns."""
        row_ids = self._read_row_ids(self._stage.key_inputs, tuples)
        if self._partition_by:
            partitions = assign_partitions([outputs[n] for n in self._partition_by], row_ids, hot_keys)
        else:
            partitions = self.hot_key_operator.read_partitions(tuples)
        return [partitions, *row_ids]

    def _read_row_ids(self, input_indexes: Sequence[int], tuples: Tuples) -> list[pa.Array]:
        return [
            array.fill_null(_NO_ROW_ID) if array.null_count else array
            for index in input_indexes
            for array in self.inputs[index].read_columns(self.inputs[index].key_names, tuples[index])
        ]
