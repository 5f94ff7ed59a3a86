"""Turning a dimension's large fan-outs into patches, instead of rewriting every joined row.

An update keeps its row's id. If it also keeps every column that decides which rows join, or that is
combined with another input's columns, then the view keeps the same rows under the same keys. Only the
outputs computed from that dimension row alone change, and a patch says exactly that.

A patch is true of all partitions, so each worker decides alone whether to patch or to rewrite.
"""

from collections.abc import Iterable

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, Mask, compare_arrays
from crossfeed.engine.delta_join import DeltaJoin
from crossfeed.engine.expressions import ExpressionEvaluator
from crossfeed.engine.layout import OverlayLayout, RelationLayout
from crossfeed.engine.relation import Relation
from crossfeed.model.deltas import PATCH_SEQUENCE_COLUMN, get_data_name, get_reference_name
from crossfeed.model.errors import DataError
from crossfeed.model.plan import Stage

_MIN_ROWS_PER_PATCH = 4
# Readers hold all patches in memory, and a partitioned dimension can have any size (journal/fan-out.md).
_MIN_ROWS_PER_PARTITIONED_PATCH = 100


class OverlayOperator:
    """The overlay `overlay_index` of the view `stage`, whose dimension is `relation`."""

    def __init__(
        self,
        stage: Stage,
        overlay_index: int,
        overlay: OverlayLayout,
        relation: Relation,
        layout: RelationLayout,
        join: DeltaJoin,
        evaluator: ExpressionEvaluator,
    ) -> None:
        self.input_index = overlay.input_index
        self._reference_name = get_reference_name(overlay_index)
        self._outputs = {get_data_name(index): stage.outputs[index] for index in overlay.output_indexes}
        self._fixed_names = layout.get_stored_names(overlay.fixed_columns)
        self._relation = relation
        self._stored_names = layout.stored_names
        self._is_replicated = layout.is_replicated
        self._join = join
        self._evaluator = evaluator

    def extract_patches(self, sequence: int, min_row_count: int) -> pa.Table | None:
        """If the step's updates touch `min_row_count` rows, hide them from the join and return patches."""
        relation = self._relation
        if not self._join.has_left_matches(self.input_index, relation.deleted, min_row_count):
            return None
        old_slots, new_slots, is_equal = self._compare_updates(
            relation.deleted, relation.added, self._fixed_names
        )
        old_slots, new_slots = old_slots[is_equal], new_slots[is_equal]
        if not self._is_replicated:
            limit = min(min_row_count, _MIN_ROWS_PER_PARTITIONED_PATCH)
            is_patched = self._join.count_left_matches(self.input_index, old_slots, limit) == limit
            old_slots, new_slots = old_slots[is_patched], new_slots[is_patched]
        min_row_count = max(min_row_count, _MIN_ROWS_PER_PATCH * len(new_slots))
        if not self._join.has_left_matches(self.input_index, old_slots, min_row_count):
            return None
        try:
            patches = self.build_patches(new_slots, sequence)
        except DataError:
            return None  # The join decides whether the failing row is in the view at all.
        relation.hide_updates(old_slots, new_slots)
        return patches

    def build_patches(self, slots: Indexes, sequence: int) -> pa.Table:
        values = self._evaluator.evaluate_outputs(
            list(self._outputs.values()),
            lambda column: self._relation.read_column(self._stored_names[column.name], slots),
            len(slots),
        )
        return pa.table(
            [self._read_references(slots), np.full(len(slots), sequence), *values],
            names=[self._reference_name, PATCH_SEQUENCE_COLUMN, *self._outputs],
        )

    def find_changed_values(self, deleted: Indexes, added: Indexes) -> tuple[Indexes, Indexes]:
        """Return the old and the new slots of the updates that change an argument of the outputs."""
        names = {
            self._stored_names[a.name] for item in self._outputs.values() for a in item.expression.arguments
        }
        old_slots, new_slots, is_equal = self._compare_updates(deleted, added, names)
        return old_slots[~is_equal], new_slots[~is_equal]

    def _compare_updates(
        self, deleted: Indexes, added: Indexes, names: Iterable[str]
    ) -> tuple[Indexes, Indexes, Mask]:
        """Return the old and the new slot of each update, and whether it keeps all the columns `names`."""
        old_ids, new_ids = self._read_references(deleted), self._read_references(added)
        _, old_rows, new_rows = np.intersect1d(old_ids, new_ids, assume_unique=True, return_indices=True)
        old_slots, new_slots = deleted[old_rows], added[new_rows]
        is_equal = np.ones(len(old_slots), np.bool_)
        for name in names:
            is_equal &= compare_arrays(
                self._relation.read_column(name, old_slots), self._relation.read_column(name, new_slots)
            )
        return old_slots, new_slots, is_equal

    def _read_references(self, slots: Indexes) -> Indexes:
        """A staged fan-out negates the ids of its old rows."""
        return np.abs(self._relation.read_column(self._relation.key_names[0], slots).to_numpy())
