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

A tuple is identified by its rows in all key inputs, and by no fewer: with the same row of input 0, one tuple
may lose its match r while a sibling, for which the condition rejects r, has been padded all along. Any other
input has at most one row for the *key* of its join. A condition does not count towards that, because an
error makes it unknown, and every unknown match is kept.

An expression may not give the result that it gave when a tuple was added. So deleted tuples are found with no
expression, and the lineage says which candidates exist. For the same reason, u has lost the match r if the
condition holds, or if the lineage has a tuple that starts with (u, r).

A later join only extends a tuple. So a tuple of the first inputs can be dropped as soon as a conjunct of the
stage's filter rejects it, or, in the search for deleted tuples, if no tuple of the lineage starts with it.
Key matches are tested in batches, so memory follows the tuples that remain. Whether a left join pads is
decided before that, by its own condition alone.

A tuple whose left key is an error is padded, even by an inner join, and so carries the error on.
"""

from collections.abc import Iterable, Sequence

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, Mask, find_distinct_rows, find_members
from crossfeed.engine.expressions import ExpressionEvaluator
from crossfeed.engine.joins.fill import DriverDelta
from crossfeed.engine.joins.join_index import JoinKeys
from crossfeed.engine.joins.lineage import Lineage
from crossfeed.engine.joins.tuple_evaluator import TupleEvaluator
from crossfeed.engine.joins.tuples import (
    TupleReader,
    Tuples,
    concatenate_tuples,
    iterate_equal_pairs,
    pad_tuples,
    take_tuples,
)
from crossfeed.engine.relations.relation import AFTER_STEP, BEFORE_OR_AFTER_STEP, BEFORE_STEP, UNCHANGED
from crossfeed.model.errors import StepTooLargeError
from crossfeed.model.plan import Stage

# The caller tests the tuples of the last join anyway, so they are tested early only if they multiply by more.
_MAX_UNFILTERED_FAN_OUT = 4


def _concatenate_matches(batches: Sequence[tuple[Indexes, Tuples]]) -> tuple[Indexes, Tuples]:
    origins, *tuples = concatenate_tuples([[origins, *tuples] for origins, tuples in batches])
    return origins, tuples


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
    """How the current step changes the joined tuples of a stage. Some that fail its filter are left out.

    A stage with a condition or an early filter needs a `lineage`. `max_growth` is `Step.max_join_growth`.
    """

    def __init__(
        self,
        reader: TupleReader,
        evaluator: ExpressionEvaluator,
        lineage: Lineage | None = None,
        max_growth: int | None = None,
        driver: DriverDelta | None = None,
    ) -> None:
        self._driver = driver or DriverDelta.from_relation(reader.relations[0])
        self._max_growth = max_growth
        self.evaluator = TupleEvaluator(reader, evaluator)
        self._lineage = lineage
        self._reader = reader
        self._relations = reader.relations
        self._joins = reader.joins
        self._changed_matches: dict[tuple[int, bool, bool], Tuples] = {}

    def find_deleted_candidates(self) -> Tuples:
        """Return tuples that the step deletes if they exist. Without conditions, all do and none repeats.

        A tuple may have -1 for an input that just supplies values.
        """
        value_only_inputs = _find_value_only_inputs(self._reader.stage)
        tuples = [self._driver.deleted]
        for right, join in self._joins.items():
            if right in value_only_inputs:
                parts = [pad_tuples(tuples)]
            else:
                parts = [self._join_next_input(tuples, BEFORE_STEP, uses_conditions=False)[1]]
            if len(self._relations[right].deleted):
                parts.append(self._match_changed_rows(right, is_added=False, uses_conditions=False))
            if join.kind == "left" and len(self._relations[right].added):
                matched = self._match_changed_rows(
                    right, is_added=True, uses_conditions=bool(join.condition)
                )[:-1]
                if join.condition:
                    parts.append(pad_tuples(matched))
                else:
                    matched = self._drop_matched(matched, is_added=False, uses_conditions=False)
                    parts.append(self._pad_unmatched(matched, BEFORE_STEP))
            tuples = concatenate_tuples(parts)
        return tuples

    def find_added(self) -> Tuples:
        """Return the tuples that the step adds."""
        tuples = [self._driver.added]
        for right, join in self._joins.items():
            parts = [
                self._join_next_input(tuples, AFTER_STEP, uses_conditions=True, max_growth=self._max_growth)[
                    1
                ]
            ]
            if len(self._relations[right].added):
                parts.append(self._match_changed_rows(right, is_added=True, uses_conditions=True))
            if join.kind == "left" and len(self._relations[right].deleted):
                lost = self._match_changed_rows(right, is_added=False, uses_conditions=True)[:-1]
                if not join.condition:
                    lost = self._drop_matched(lost, is_added=True, uses_conditions=True)
                parts.append(self._pad_unmatched(lost, AFTER_STEP))
            if join.kind == "left":  # Whether a tuple's failure counts must not depend on how it was found.
                parts[1:] = [
                    self._drop_excluded(part[0], part, uses_conditions=True)[1] for part in parts[1:]
                ]
            tuples = concatenate_tuples(parts)
        return tuples

    def _match_changed_rows(self, right: int, *, is_added: bool, uses_conditions: bool) -> Tuples:
        """Return U ⋈ added(R) or U ⋈ deleted(R). Without `uses_conditions`, the lineage decides."""
        is_selective = any(map(self._reader.is_selective, range(1, right + 1)))
        if (key := (right, is_added, uses_conditions and is_selective)) in self._changed_matches:
            return self._changed_matches[key]
        slots = self._relations[right].added if is_added else self._relations[right].deleted
        join, parts = self._joins[right], []
        for origins, matches in self._match_unchanged_left(right, slots, uses_conditions):
            if join.kind == "inner" or not (is_added or uses_conditions):
                matches = self._select_matches(origins, matches, uses_conditions)[1]
            elif join.condition:  # These decide about padding, so the stage's filter must not drop any.
                is_match = self.evaluator.evaluate_join_condition(matches)
                if not (is_added or is_match.all()):
                    is_match = is_match | self._find_prefixes(matches)
                matches = take_tuples(matches, is_match)
            parts.append(matches)
        return self._changed_matches.setdefault(key, concatenate_tuples(parts))

    def _match_unchanged_left(
        self, right: int, right_slots: Indexes, uses_conditions: bool
    ) -> Iterable[tuple[Indexes, Tuples]]:
        """Yield batches of U joined by key alone to `right_slots`, and each result's index in those."""
        reader, left = self._reader, self._joins[right].left_input
        keys = reader.right_indexes[right].read_keys(right_slots)
        key_ids = None
        if len(right_slots) and any(map(reader.is_selective, range(1, right + 1))):
            # The validity periods of one key have the same left tuples, which are found only once.
            key_ids, keys = keys.deduplicate_rows()
        origins, left_slots = reader.left_indexes[right].probe(keys, UNCHANGED)
        indexes, tuples = self._find_unchanged_tuples(left, left_slots, right, uses_conditions)
        origins = origins[indexes]
        if key_ids is None:
            yield origins, [*tuples, right_slots[origins]]
            return
        for rows, indexes in iterate_equal_pairs(key_ids, origins):
            yield rows, [*take_tuples(tuples, indexes), right_slots[rows]]

    def _find_unchanged_tuples(
        self, input_index: int, slots: Indexes, input_count: int, uses_conditions: bool
    ) -> tuple[Indexes, Tuples]:
        """Return the tuples of U that have `slots` of one input, and each one's index in `slots`."""
        if input_index == 0:
            selection = self._driver.find_admitted(slots)
            origins, tuples = np.arange(len(slots))[selection], [slots[selection]]
        else:
            batches = self._match_unchanged_left(input_index, slots, uses_conditions)
            origins, tuples = _concatenate_matches(
                [self._select_matches(*batch, uses_conditions) for batch in batches]
            )
        while len(tuples) < input_count:
            # A padded tuple is unchanged only if it has no match in either state.
            indexes, tuples = self._join_next_input(tuples, BEFORE_OR_AFTER_STEP, uses_conditions)
            states = self._relations[len(tuples) - 1].states
            is_unchanged = (tuples[-1] < 0) | UNCHANGED[states[tuples[-1]]]
            origins, tuples = origins[indexes[is_unchanged]], take_tuples(tuples, is_unchanged)
        return origins, tuples

    def _join_next_input(
        self, tuples: Tuples, states: Mask, uses_conditions: bool, max_growth: int | None = None
    ) -> tuple[Indexes, Tuples]:
        """Join `tuples` to the next input's rows in `states`. Also return each result's index in `tuples`."""
        result_count = 0

        def count_results(origins: Indexes) -> None:
            nonlocal result_count
            result_count += len(origins)
            if max_growth is not None and result_count > tuple_count + max_growth:
                raise StepTooLargeError(
                    f"a join of {tuple_count:,} rows has at least {result_count:,} results"
                )

        right, tuple_count = len(tuples), len(tuples[0])
        if tuple_count == 0:
            return tuples[0], pad_tuples(tuples)
        join, keys = self._joins[right], self._read_left_keys(tuples)
        index = self._reader.right_indexes[right]
        is_unmatched = np.ones(tuple_count, np.bool_)
        if self._reader.is_selective(right):
            batches = []
            for origins, slots in index.iterate_matches(keys, states):
                matches = [*take_tuples(tuples, origins), slots]
                if uses_conditions:
                    origins, matches = self._apply_condition(origins, matches)
                if uses_conditions or not join.condition:
                    is_unmatched[origins] = False
                batches.append(self._drop_excluded(origins, matches, uses_conditions))
                count_results(batches[-1][0])
        else:
            if max_growth is not None and right in self._reader.stage.key_inputs:
                for origins, _ in index.iterate_matches(keys, states):
                    count_results(origins)
            origins, slots = index.probe(keys, states)
            keeps_all = join.kind == "left" or len(origins) == tuple_count
            if keeps_all and not (origins[1:] == origins[:-1]).any():
                # Each tuple gives one result, so the arrays of `tuples` need no copy.
                padded = pad_tuples(tuples)
                padded[-1][origins] = slots
                return np.arange(tuple_count), padded
            is_unmatched[origins] = False
            batches = [(origins, [*take_tuples(tuples, origins), slots])]
        is_padded = is_unmatched if join.kind == "left" else self._reader.find_unknown_keys(right, tuples)
        if is_padded is not None:
            padded = pad_tuples(take_tuples(tuples, is_padded))
            batches.append(self._drop_excluded(np.flatnonzero(is_padded), padded, uses_conditions))
        return _concatenate_matches(batches)

    def _select_matches(
        self, origins: Indexes, matches: Tuples, uses_conditions: bool
    ) -> tuple[Indexes, Tuples]:
        """Keep those key `matches` that may be the start of a result, and their `origins`."""
        if uses_conditions:
            origins, matches = self._apply_condition(origins, matches)
        return self._drop_excluded(origins, matches, uses_conditions)

    def _drop_excluded(
        self, origins: Indexes, tuples: Tuples, uses_conditions: bool
    ) -> tuple[Indexes, Tuples]:
        """Apply the early filter of the last input of `tuples`, or without `uses_conditions` the lineage."""
        right = len(tuples) - 1
        is_tested = (
            right in self._reader.early_filters if uses_conditions else self._reader.is_selective(right)
        )
        if is_tested and right == len(self._joins):
            is_tested = len(origins) > _MAX_UNFILTERED_FAN_OUT * (1 + int(np.count_nonzero(np.diff(origins))))
        if not is_tested or len(origins) == 0:
            return origins, tuples
        is_kept = (
            self.evaluator.evaluate_early_filter(tuples) if uses_conditions else self._find_prefixes(tuples)
        )
        return origins[is_kept], take_tuples(tuples, is_kept)

    def _find_prefixes(self, tuples: Tuples) -> Mask:
        assert self._lineage is not None
        return self._lineage.find_prefixes(tuples)

    def _read_left_keys(self, tuples: Tuples) -> JoinKeys:
        left = self._joins[len(tuples)].left_input
        return self._reader.left_indexes[len(tuples)].read_keys(tuples[left])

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
        is_matched = self._reader.right_indexes[right].has_match(
            self._read_left_keys(tuples),
            states,
            lambda rows, slots: self.evaluator.evaluate_join_condition([*take_tuples(tuples, rows), slots]),
        )
        return pad_tuples(take_tuples(tuples, ~is_matched))
