"""Which join keys a partial mirror must cover, as one range of its semijoin's relation sees it.

A key is *covered* if the mirror has all rows with that key. A key that a row of the relation references is
covered after every step, so it needs no record. A key that has lost its last reference is looked up again
at its next one. `crossfeed verify` relies on that, and does not report the missing rows of such a key.
"""

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, Mask, get_arrays
from crossfeed.columnar.hashing import assign_group_ids_by_hash
from crossfeed.engine.expressions import ExpressionEvaluator, PredicateFilter
from crossfeed.engine.relations.error_causes import find_error_cells
from crossfeed.engine.relations.layout import RelationLayout
from crossfeed.engine.relations.relation import AFTER_STEP, BEFORE_STEP, UNCHANGED, Relation, Slice
from crossfeed.model.plan import Semijoin
from crossfeed.model.predicates import list_predicate_columns


class KeyCoverage:
    """Tables of keys have the stored names and the types of the relation's columns."""

    def __init__(
        self,
        semijoin: Semijoin,
        relation: Relation,
        layout: RelationLayout,
        evaluator: ExpressionEvaluator,
    ) -> None:
        self._relation = relation
        self._layout = layout
        self._fallible_names = layout.select_blocking_columns(list_predicate_columns(semijoin.predicate))
        self._filter = PredicateFilter(semijoin.predicate, evaluator)
        self._names = layout.get_stored_names(semijoin.relation_columns)
        self.key_schema = pa.schema(map(layout.schema.field, self._names))

    def find_referenced_keys(self, keys: pa.Table) -> Mask:
        """Return which of `keys` are referenced after the current step."""
        return self._has_reference(keys, AFTER_STEP)

    def find_missing_keys(self) -> tuple[pa.Table, int]:
        """Return the uncovered keys that the step's added rows reference, and the number of references."""
        keys = self._read_references(self._relation.added)
        return keys.filter(~self._has_reference(keys, BEFORE_STEP)), keys.num_rows

    def list_keys(self, part: Slice) -> pa.Table:
        """Return the keys of one slice of the relation, and those of added rows, which can be in any slot."""
        slots = self._relation.list_slots(part, UNCHANGED)
        return self._read_references(np.concatenate([slots, self._relation.added]))

    def _read_references(self, slots: Indexes) -> pa.Table:
        return self._relation.read_rows(self._names, slots[self._evaluate_predicate(slots)]).drop_null()

    def _evaluate_predicate(self, slots: Indexes) -> Mask:
        is_passing = self._filter.evaluate_predicate(
            lambda name: self._relation.read_column(self._layout.stored_names[name], slots), len(slots)
        )
        for name in self._fallible_names if len(self._relation.error_slots) else ():
            is_passing = is_passing | find_error_cells(self._relation, self._layout, name, slots)
        return is_passing

    def _has_reference(self, keys: pa.Table, states: Mask) -> Mask:
        """Each distinct key is searched once, since a search may evaluate the predicate on all its rows."""
        arrays = get_arrays(keys, self._names)
        key_ids, key_count = assign_group_ids_by_hash(arrays)
        rows = np.empty(key_count, np.int64)
        rows[key_ids] = np.arange(len(key_ids))
        is_referenced = self._relation.has_match(
            self._names,
            [array.take(rows) for array in arrays],
            states,
            lambda _, slots: self._evaluate_predicate(slots),
        )
        return is_referenced[key_ids]
