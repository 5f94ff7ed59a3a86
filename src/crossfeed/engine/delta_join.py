"""The delta rule for a chain of inner and left joins, with no stored intermediate results.

Rows are immutable, so a joined row is a tuple of slots, with -1 for padding, and no tuple occurs twice.
Let L be the join of the first k inputs, R the next input, and U the tuples that are in L both before and
after the step. Then

    added(L ⋈ R)   = added(L) ⋈ R_after    +  U ⋈ added(R)
    deleted(L ⋈ R) = deleted(L) ⋈ R_before +  U ⋈ deleted(R)

For a left join the first terms pad, and each u in U whose only matches are in deleted(R) adds its padded
tuple, while each u whose only matches are in added(R) deletes it.

This is the bilinear rule dL ⋈ R_after + L_before ⋈ dR with the cancelling terms removed. The usual form
pairs a deleted left row with an added right row once with each sign. Here nothing needs consolidation,
and a condition never sees a pair of rows that did not exist together.

U is not stored. Its tuples are found from the index on the left key's input, extended backward to input 0
and forward to input k - 1, so the cost of a step follows the rows that it changes.

A join's condition may not give the result that it gave when a tuple was added. So the deleted tuples are
found as if every condition could be either true or false, and the caller's lineage says which of them exist.
So u has lost the match r if the condition holds, or if a deleted tuple starts with (u, r). Only all its key
inputs together identify u: another tuple with the same row of input 0 may have been padded all along.

A tuple whose left key is an error is padded, even by an inner join, and so carries the error on.
"""

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, Mask, find_distinct_rows, find_members
from crossfeed.engine.expressions import ExpressionEvaluator
from crossfeed.engine.relation import AFTER_STEP, BEFORE_OR_AFTER_STEP, BEFORE_STEP, UNCHANGED
from crossfeed.engine.tuple_evaluator import TupleEvaluator
from crossfeed.engine.tuples import TupleReader, Tuples, concatenate_tuples, pad_tuples, take_tuples
from crossfeed.model.plan import Stage


def _find_value_only_inputs(stage: Stage) -> set[int]:
    """Return the inputs that are needed neither to identify a deleted tuple, nor to find its partition."""
    required = {*stage.key_inputs}
    for output in stage.outputs:
        if output.column.name in stage.partition_by:
            required.update(argument.input_index for argument in output.expression.arguments)
    for right, join in reversed(list(enumerate(stage.joins, start=1))):
        if right in required or join.kind == "inner" or join.condition:
            required |= {right, join.left_input}
    return set(range(len(stage.inputs))) - required


class DeltaJoin:
    """How the current step changes the joined tuples of a stage, before its filter."""

    def __init__(self, reader: TupleReader, evaluator: ExpressionEvaluator) -> None:
        self.evaluator = TupleEvaluator(reader, evaluator)
        self._reader = reader
        self._relations = reader.relations
        self._joins = reader.joins
        self._key_matches: dict[tuple[int, bool, bool], Tuples] = {}
        self._added_matches: dict[int, Tuples] = {}

    def find_deleted_candidates(self) -> Tuples:
        """Return tuples that the step deletes if they exist. Without conditions, all do and none repeats.

        A tuple may have -1 for an input that just supplies values.
        """
        value_only_inputs = _find_value_only_inputs(self._reader.stage)
        tuples = [self._relations[0].deleted]
        for right, join in self._joins.items():
            if right in value_only_inputs:
                parts = [pad_tuples(tuples)]
            else:
                parts = [self._join_next_input(tuples, BEFORE_STEP, uses_conditions=False)[1]]
            if len(self._relations[right].deleted):
                parts.append(self._match_changed_rows(right, is_added=False, uses_conditions=False))
            if join.kind == "left" and len(self._relations[right].added):
                matched = self._match_added_rows(right)[:-1]
                if join.condition:
                    parts.append(pad_tuples(matched))
                else:
                    matched = self._drop_matched(matched, is_added=False, uses_conditions=False)
                    parts.append(self._pad_unmatched(matched, BEFORE_STEP))
            tuples = concatenate_tuples(parts)
        return tuples

    def find_added(self, deleted: Tuples | None) -> Tuples:
        """Return the tuples that the step adds. `deleted` are the candidates that existed."""
        tuples = [self._relations[0].added]
        for right, join in self._joins.items():
            parts = [self._join_next_input(tuples, AFTER_STEP, uses_conditions=True)[1]]
            if len(self._relations[right].added):
                parts.append(self._match_added_rows(right))
            if join.kind == "left" and len(self._relations[right].deleted):
                lost = self._match_changed_rows(right, is_added=False, uses_conditions=True)
                if join.condition:
                    was_match = self.evaluator.evaluate_join_condition(lost)
                    if deleted and not was_match.all():
                        was_match = was_match | self._find_prefixes(lost, deleted)
                    lost = take_tuples(lost[:-1], was_match)
                else:
                    lost = self._drop_matched(lost[:-1], is_added=True, uses_conditions=True)
                parts.append(self._pad_unmatched(lost, AFTER_STEP))
            tuples = concatenate_tuples(parts)
        return tuples

    def _find_prefixes(self, matches: Tuples, deleted: Tuples) -> Mask:
        """Return which `matches` are a prefix of one of the `deleted` tuples."""
        right, match_count = len(matches) - 1, len(matches[0])
        inputs = [*(index for index in self._reader.stage.key_inputs if index < right), right]
        slots = np.column_stack([np.concatenate([matches[index], deleted[index]]) for index in inputs])
        tuple_ids = np.unique(slots, axis=0, return_inverse=True)[1].ravel()
        return find_members(tuple_ids[:match_count], tuple_ids[match_count:])

    def _match_added_rows(self, right: int) -> Tuples:
        """Return U ⋈ added(R)."""
        if right not in self._added_matches:
            matches = self._match_changed_rows(right, is_added=True, uses_conditions=True)
            self._added_matches[right] = self._apply_condition(matches[0], matches)[1]
        return self._added_matches[right]

    def _match_changed_rows(self, right: int, *, is_added: bool, uses_conditions: bool) -> Tuples:
        """Return U joined by key alone to added(R) or deleted(R). `uses_conditions` applies to finding U."""
        uses_conditions &= any(self._joins[index].condition for index in range(1, right))
        if (key := (right, is_added, uses_conditions)) not in self._key_matches:
            slots = self._relations[right].added if is_added else self._relations[right].deleted
            self._key_matches[key] = self._match_unchanged_left(right, slots, uses_conditions)[1]
        return self._key_matches[key]

    def _match_unchanged_left(
        self, right: int, right_slots: Indexes, uses_conditions: bool
    ) -> tuple[Indexes, Tuples]:
        """Return U joined by key alone to `right_slots`, and each result's index in `right_slots`."""
        reader, left = self._reader, self._joins[right].left_input
        keys = self._relations[right].read_columns(reader.right_names[right], right_slots)
        origins, left_slots = self._relations[left].probe(reader.left_names[right], keys, UNCHANGED)
        tuples = [left_slots]
        if left > 0:
            indexes, tuples = self._match_unchanged_left(left, left_slots, uses_conditions)
            origins = origins[indexes]
            if uses_conditions:
                origins, tuples = self._apply_condition(origins, tuples)
        while len(tuples) < right:
            # A padded tuple is unchanged only if it has no match in either state.
            indexes, tuples = self._join_next_input(tuples, BEFORE_OR_AFTER_STEP, uses_conditions)
            states = self._relations[len(tuples) - 1].states
            is_unchanged = (tuples[-1] < 0) | UNCHANGED[states[tuples[-1]]]
            origins, tuples = origins[indexes[is_unchanged]], take_tuples(tuples, is_unchanged)
        return origins, [*tuples, right_slots[origins]]

    def _join_next_input(self, tuples: Tuples, states: Mask, uses_conditions: bool) -> tuple[Indexes, Tuples]:
        """Join `tuples` to the next input's rows in `states`. Also return each result's index in `tuples`."""
        right, tuple_count = len(tuples), len(tuples[0])
        if tuple_count == 0:
            return tuples[0], pad_tuples(tuples)
        join, keys = self._joins[right], self._read_left_keys(tuples)
        origins, slots = self._relations[right].probe(self._reader.right_names[right], keys, states)
        if join.condition and uses_conditions:
            origins, (*_, slots) = self._apply_condition(origins, [*take_tuples(tuples, origins), slots])
        pads_all = join.kind == "left" and join.condition is not None and not uses_conditions
        keeps_all = join.kind == "left" or len(origins) == tuple_count
        if keeps_all and not pads_all and not (origins[1:] == origins[:-1]).any():
            # Each tuple gives one result, so the arrays of `tuples` need no copy.
            padded = pad_tuples(tuples)
            padded[-1][origins] = slots
            return np.arange(tuple_count), padded
        matches = [*take_tuples(tuples, origins), slots]
        is_padded: Mask | None
        if join.kind == "left":
            is_padded = np.ones(tuple_count, np.bool_)
            is_padded[origins] = pads_all
        elif (is_padded := self._reader.find_unknown_keys(right, tuples)) is None:
            return origins, matches
        padded = pad_tuples(take_tuples(tuples, is_padded))
        return np.concatenate([origins, np.flatnonzero(is_padded)]), concatenate_tuples([matches, padded])

    def _read_left_keys(self, tuples: Tuples) -> list[pa.Array]:
        left = self._joins[len(tuples)].left_input
        return self._relations[left].read_columns(self._reader.left_names[len(tuples)], tuples[left])

    def _apply_condition(self, origins: Indexes, matches: Tuples) -> tuple[Indexes, Tuples]:
        """Keep the `matches` that may satisfy the condition of their last join, and their `origins`."""
        if self._joins[len(matches) - 1].condition is None:
            return origins, matches
        is_kept = self.evaluator.evaluate_join_condition(matches)
        return origins[is_kept], take_tuples(matches, is_kept)

    def _drop_matched(self, tuples: Tuples, *, is_added: bool, uses_conditions: bool) -> Tuples:
        """Drop the `tuples` of U whose key is in added(R) or deleted(R). So an update in R costs no probe."""
        right, left = len(tuples), self._joins[len(tuples)].left_input
        if len(self._relations[right].added) == 0 or len(self._relations[right].deleted) == 0:
            return tuples
        matches = self._match_changed_rows(right, is_added=is_added, uses_conditions=uses_conditions)
        return take_tuples(tuples, ~find_members(tuples[left], matches[left]))

    def _pad_unmatched(self, tuples: Tuples, states: Mask) -> Tuples:
        """Pad the distinct `tuples` that match none of the next input's rows in `states`."""
        right, key_inputs = len(tuples), self._reader.stage.key_inputs
        if len(tuples[0]) == 0:
            return pad_tuples(tuples)
        if right in key_inputs or self._joins[right].condition:
            key_columns = [pa.array(tuples[index]) for index in key_inputs if index < right]
            tuples = take_tuples(tuples, find_distinct_rows(key_columns))
        is_matched = self._relations[right].has_match(
            self._reader.right_names[right],
            self._read_left_keys(tuples),
            states,
            lambda rows, slots: self.evaluator.evaluate_join_condition([*take_tuples(tuples, rows), slots]),
        )
        return pad_tuples(take_tuples(tuples, ~is_matched))
