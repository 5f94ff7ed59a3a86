"""A durable record of which tuples a stage has emitted.

An expression may give another result than when a row was added, for example after an upgrade of DuckDB. A
delete that evaluated it again would leave the row behind, remove one that does not exist, or go to the wrong
partition. So the join proposes candidates without evaluating anything, and the lineage says which exist.
"""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, Mask, compare_arrays, sort_unique
from crossfeed.engine.joins.tuples import TupleReader, Tuples, take_tuples
from crossfeed.engine.relations.layout import list_conditional_inputs
from crossfeed.engine.relations.relation import BEFORE_STEP, UNCHANGED, Relation


class Lineage:
    """A row has the tuple's partition, its key, the ids of its conditional inputs, and further values."""

    def __init__(self, relation: Relation, reader: TupleReader) -> None:
        self.relation = relation
        self._reader = reader
        self._conditional_inputs = list_conditional_inputs(reader.stage)
        self._has_join_condition = any(join.condition for join in reader.stage.joins)
        names, key_end = relation.schema.names, 1 + len(relation.key_names)
        id_end = key_end + sum(reader.layouts[index].key_count for index in self._conditional_inputs)
        self._key_names, self._id_names = names[:key_end], names[key_end:id_end]
        self._value_names = names[id_end : -1 if reader.stage.match_limit else None]
        relation.create_index(relation.key_names)
        for right in filter(reader.is_selective, reader.joins):
            relation.create_index(self._get_prefix_key(right + 1)[1])
        for index in reader.stage.key_inputs if reader.stage.match_limit else ():
            relation.create_index(self._get_row_id_names(index))

    def find_entries(self, input_index: int, slots: Indexes) -> Indexes:
        """Return the slots in `relation` of the unchanged tuples that have `slots` of one key input."""
        rows = self._reader.relations[input_index]
        row_ids = rows.read_columns(rows.key_names, slots)
        return self.relation.probe(self._get_row_id_names(input_index), row_ids, UNCHANGED)[1]

    def read_unchanged_rows(self, entries: Indexes) -> Tuples:
        """Return each key input's slots for the slots `entries` of `relation`, with -1 for a changed row."""
        tuples = []
        for index in self._reader.stage.key_inputs:
            rows = self._reader.relations[index]
            row_ids = self.relation.read_columns(self._get_row_id_names(index), entries)
            indexes, slots = rows.probe(rows.key_names, row_ids, UNCHANGED)
            tuples.append(np.full(len(entries), -1))
            tuples[-1][indexes] = slots
        return tuples

    def read_truncation_flags(self, entries: Indexes) -> Mask:
        """Return which `entries` are in a truncated prefix. Only a `MatchLimit` adds this last column."""
        return np.asarray(self.relation.read_column(self.relation.schema.names[-1], entries), np.bool_)

    def find_prefixes(self, tuples: Tuples) -> Mask:
        """Return which `tuples` of the first inputs are the start of a tuple that existed before the step."""
        key_inputs, key_names = self._get_prefix_key(len(tuples))
        row_ids = self._reader.read_row_ids([i for i in self._conditional_inputs if i < len(tuples)], tuples)

        def compare_row_ids(rows: Indexes, slots: Indexes) -> Mask:
            is_equal = np.ones(len(rows), np.bool_)
            for name, array in zip(self._id_names, row_ids, strict=False):
                is_equal &= compare_arrays(array, self.relation.read_column(name, slots), rows)
            return is_equal

        keys = self._reader.read_row_ids(key_inputs, tuples)
        return self.relation.has_match(key_names, keys, BEFORE_STEP, compare_row_ids)

    def delete_tuples(self, candidates: Tuples) -> None:
        """Delete those of `candidates` that exist. A candidate may repeat."""
        _, slots = self._find_tuples(candidates)
        self.relation.delete_slots(sort_unique(slots) if self._has_join_condition else slots)

    def select_new_tuples(self, tuples: Tuples) -> Tuples:
        """If a join's condition has changed its result, a tuple that it now pads may be padded already."""
        if not self._has_join_condition:
            return tuples
        return take_tuples(tuples, np.bincount(self._find_tuples(tuples)[0], minlength=len(tuples[0])) == 0)

    def delete_keys(self, tuples: Tuples) -> None:
        """If a join's condition has changed its result, another tuple may still have the key of a new one."""
        if self._has_join_condition:
            keys = self._reader.read_keys(tuples)
            self.relation.delete_slots(self.relation.probe(self.relation.key_names, keys, UNCHANGED)[1])

    def add_tuples(self, tuples: Tuples, keys: Sequence[pa.Array], values: Sequence[pa.Array]) -> None:
        """`keys` are the partition column and the key columns of `tuples`."""
        row_ids = self._reader.read_row_ids(self._conditional_inputs, tuples)
        self.relation.add_rows(pa.table([*keys, *row_ids, *values], self.relation.schema.names))

    def read_deleted(self, start: int) -> tuple[list[pa.Array], list[pa.Array]]:
        """Return the `keys` and the `values` of the step's deleted tuples, without the first `start`."""
        names = [*self._key_names, *self._value_names]
        arrays = self.relation.read_columns(names, self.relation.deleted[start:])
        return arrays[: len(self._key_names)], arrays[len(self._key_names) :]

    def _get_prefix_key(self, input_count: int) -> tuple[list[int], tuple[str, ...]]:
        """Return the key inputs among the first `input_count`, and the stored names of their row ids."""
        inputs = [index for index in self._reader.stage.key_inputs if index < input_count]
        return inputs, self.relation.key_names[
            : sum(self._reader.layouts[index].key_count for index in inputs)
        ]

    def _get_row_id_names(self, input_index: int) -> tuple[str, ...]:
        return self._get_prefix_key(input_index + 1)[1][len(self._get_prefix_key(input_index)[1]) :]

    def _find_tuples(self, tuples: Tuples) -> tuple[Indexes, Indexes]:
        rows, slots = self.relation.probe(self.relation.key_names, self._reader.read_keys(tuples), UNCHANGED)
        row_ids = self._reader.read_row_ids(self._conditional_inputs, tuples)
        for name, array in zip(self._id_names, row_ids, strict=True):
            is_equal = compare_arrays(array, self.relation.read_column(name, slots), rows)
            rows, slots = rows[is_equal], slots[is_equal]
        return rows, slots
