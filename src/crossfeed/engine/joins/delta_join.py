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

The two equations are the same with time reversed, so one search serves both if the stage `is_stable`.
Otherwise an expression may not give the result that it gave when a tuple was added. Deleted tuples are then
found with no expression, and the lineage says which candidates exist. For the same reason, u has lost the
match r if the condition holds, or if the lineage has a tuple that starts with (u, r).

A later join only extends a tuple. So a tuple of the first inputs can be dropped as soon as a conjunct of the
stage's filter rejects it, or, in the search for deleted tuples, if no tuple of the lineage starts with it.
Whether a left join pads is decided before that, by its own condition alone.

Each join maps batches of tuples to batches of tuples, so memory does not follow the size of the result.

A tuple whose left key is an error is padded, even by an inner join, and so carries the error on.
"""

import math
from collections.abc import Hashable, Iterator, MutableMapping
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, Mask, find_distinct_rows, iterate_equal_pairs
from crossfeed.columnar.indexed_table import NO_SLOTS
from crossfeed.engine.expressions import ExpressionEvaluator
from crossfeed.engine.joins.fill import DriverDelta
from crossfeed.engine.joins.join_index import JoinKeys
from crossfeed.engine.joins.lineage import Lineage
from crossfeed.engine.joins.period_changes import InputDelta
from crossfeed.engine.joins.tuple_evaluator import TupleEvaluator
from crossfeed.engine.joins.tuples import (
    BATCH_ROW_COUNT,
    DriverFilter,
    TupleReader,
    Tuples,
    concatenate_tuples,
    duplicate_batches,
    merge_batches,
    pad_tuples,
    peek_single,
    split_tuples,
    take_tuples,
)
from crossfeed.engine.relations.relation import AFTER_STEP, BEFORE_OR_AFTER_STEP, BEFORE_STEP, UNCHANGED
from crossfeed.model.plan import Stage

# The caller tests the tuples of the last join anyway, so they are tested early only if they multiply by more.
_MAX_UNFILTERED_FAN_OUT = 4


_Matches = tuple[Indexes, Tuples]
"""Tuples, and for each the index of the row or the tuple from which it was found."""


class _Search(NamedTuple):
    """Without `uses_conditions`, the lineage decides. The `skipped_inputs` are padded instead of joined."""

    is_added: bool
    uses_conditions: bool
    skipped_inputs: frozenset[int] = frozenset()

    @property
    def states(self) -> Mask:
        return AFTER_STEP if self.is_added else BEFORE_STEP


def _find_value_only_inputs(stage: Stage) -> frozenset[int]:
    """Return the inputs that are needed neither to identify a deleted tuple, nor to find its partition."""
    required = {*stage.key_inputs}
    for output in stage.outputs:
        if output.column.name in stage.partition_by:
            required.update(argument.input_index for argument in output.expression.arguments)
    for right, join in reversed(list(enumerate(stage.joins, start=1))):
        if right in required or join.kind == "inner" or join.condition:
            required |= {right, join.left_input}
    return frozenset(range(len(stage.inputs))) - required


class DeltaJoin:
    """How the current step changes the joined tuples of a stage. Some that fail its filter are left out.

    Stages that start with the same joins find those tuples once, in `shared_searches`. They must all see the
    relations' own deltas, without a fill, copies or an `input_delta`.
    Only a result that is one batch is shared, and up to `max_shared_size` bytes of a fan-out's left tuples.

    If the caller `alternates` between deleted and added batches, both use one search for the left tuples of
    an input whose rows were only updated.

    A `driver_filter` drops rows of input 0 before any join. Only stages with the same one share a search.
    """

    def __init__(
        self,
        reader: TupleReader,
        evaluator: ExpressionEvaluator,
        lineage: Lineage | None = None,
        driver: DriverDelta | None = None,
        batch_row_count: int = BATCH_ROW_COUNT,
        shared_searches: MutableMapping[Hashable, Tuples] | None = None,
        alternates: bool = False,
        input_delta: InputDelta | None = None,
        driver_filter: DriverFilter | None = None,
        max_shared_size: int = 0,
    ) -> None:
        self._max_shared_size = max_shared_size
        self._driver_filter = driver_filter
        self._input_delta = input_delta
        self._alternates = alternates
        self._left_batches: dict[int, tuple[Iterator[_Matches], ...]] = {}
        self._driver = driver or DriverDelta.from_relation(reader.relations[0])
        self._batch_row_count = batch_row_count
        self._shared_searches = {} if shared_searches is None else shared_searches
        self.evaluator = TupleEvaluator(reader, evaluator, driver_filter)
        self._lineage = lineage
        self._reader = reader
        self._relations = reader.relations
        self._joins = reader.joins
        self._has_excluded_tuples = False

    def iterate_deleted(self, needs_values: bool = False) -> Iterator[Tuples]:
        """Yield batches of the tuples that the step deletes.

        With a lineage and a condition or an early filter, they are candidates, which may also repeat. Unless
        it `needs_values`, a tuple may have -1 for an input that just supplies values.
        """
        skipped_inputs = frozenset() if needs_values else _find_value_only_inputs(self._reader.stage)
        return self._iterate_changed(len(self._joins), _Search(False, self._lineage is None, skipped_inputs))

    def iterate_added(self) -> Iterator[Tuples]:
        """Yield batches of the tuples that the step adds."""
        return self._iterate_changed(len(self._joins), _Search(is_added=True, uses_conditions=True))

    def _iterate_changed(self, right: int, search: _Search) -> Iterator[Tuples]:
        """Return batches of the changed tuples of the inputs up to `right`."""
        if right == 0 and not self._driver_filter:
            return self._split_driver_delta(search)
        skipped_inputs = tuple(sorted(index for index in search.skipped_inputs if index <= right))
        filter_key = self._driver_filter and self._driver_filter.key
        prefix = self._reader.unconditional_prefixes.get(right) if right else filter_key
        key = prefix, filter_key, search.is_added, skipped_inputs
        if prefix and (shared := self._shared_searches.get(key)):
            return split_tuples(shared, self._batch_row_count)
        batches = merge_batches(self._compute_changed(right, search), self._batch_row_count)
        tuples, batches = peek_single(batches, [NO_SLOTS] * (right + 1))
        if tuples and len(tuples[0]):
            self._reader.cache_columns(tuples)
        if tuples and prefix and self._is_shareable():
            self._shared_searches[key] = tuples
        return batches

    def _split_driver_delta(self, search: _Search) -> Iterator[Tuples]:
        slots = self._driver.added if search.is_added else self._driver.deleted
        return split_tuples([slots], self._batch_row_count)

    def _filter_driver(self, slots: Indexes) -> tuple[Indexes, Tuples]:
        """Return the indexes of the `slots` of input 0 that the driver's filter keeps, and their tuples."""
        if not (self._driver_filter and len(slots)):
            return np.arange(len(slots)), [slots]
        is_kept = self.evaluator.evaluate_driver_filter(self._driver_filter, slots)
        return is_kept.nonzero()[0], self._reader.select_tuples([slots], is_kept)

    def _compute_changed(self, right: int, search: _Search) -> Iterator[Tuples]:
        if right == 0:
            yield from (self._filter_driver(slots)[1] for [slots] in self._split_driver_delta(search))
            return
        for tuples in self._iterate_changed(right - 1, search):
            if right in search.skipped_inputs:
                yield pad_tuples(tuples)
            else:
                yield from (
                    part for _, part in self._join_next(tuples, search.states, search.uses_conditions)
                )
        delta, join = self._get_delta(right), self._joins[right]
        own, opposite = (delta.added, delta.deleted)[:: 1 if search.is_added else -1]
        if left_batches := self._share_left_batches(right):
            yield from ([*tuples, own[origins]] for origins, tuples in left_batches[search.is_added])
            return
        for [slots] in split_tuples([own], self._batch_row_count):
            yield from (part for _, part in self._match_unchanged_left(right, slots, search.uses_conditions))
        for slots in self._split_by_key(right, opposite) if join.kind == "left" else ():
            find_unmatched = (
                self._find_unmatched_by_condition if join.condition else self._find_unmatched_by_key
            )
            for tuples in find_unmatched(right, slots, search):
                # Whether a tuple's failure counts must not depend on how it was found.
                origins = np.arange(len(tuples[0]))
                yield self._drop_excluded(origins, pad_tuples(tuples), search.uses_conditions)[1]

    def _get_delta(self, right: int) -> InputDelta:
        if self._input_delta and self._input_delta.right == right:
            return self._input_delta
        return InputDelta(right, self._relations[right].deleted, self._relations[right].added)

    def _share_left_batches(self, right: int) -> tuple[Iterator[_Matches], ...]:
        """Return the left tuples of deleted(R) and of added(R), if those have equal keys and pad nothing."""
        if right not in self._left_batches:
            delta, index = self._get_delta(right), self._reader.right_indexes[right]
            self._left_batches[right] = ()
            is_selective = any(map(self._reader.is_selective, range(1, right + 1)))
            is_small = 0 < len(delta.deleted) == len(delta.added) <= self._batch_row_count
            if self._alternates and is_small and not (is_selective or self._joins[right].pruning_columns):
                old, new = index.read_keys(delta.deleted), index.read_keys(delta.added)
                if all(map(pa.Array.equals, old.arrays, new.arrays)):
                    self._left_batches[right] = duplicate_batches(self._probe_left_once(right, new))
        return self._left_batches[right]

    def _probe_left_once(self, right: int, keys: JoinKeys) -> Iterator[_Matches]:
        """Like `_probe_left` for the keys of added(R), but stages also share a result of several batches."""
        prefix = self._reader.unconditional_prefixes.get(right)
        key = "left", prefix, self._driver_filter and self._driver_filter.key
        if prefix and (shared := self._shared_searches.get(key)):
            width = right + 1
            yield from ((shared[i], shared[i + 1 : i + width]) for i in range(0, len(shared), width))
            return
        arrays, free_size = list[Indexes](), self._max_shared_size if prefix else 0
        for origins, tuples in self._probe_left(right, keys, uses_conditions=True):
            if (free_size := free_size - origins.nbytes * (right + 1)) > 0:
                arrays += [origins, *tuples]
            else:
                arrays.clear()
            yield origins, tuples
        if arrays and self._is_shareable():
            self._shared_searches[key] = arrays

    def _is_shareable(self) -> bool:
        """Return whether every stage with the same joins and driver filter has the results so far."""
        return self.evaluator.proven_filter is self._driver_filter and not self._has_excluded_tuples

    def _split_by_key(self, right: int, slots: Indexes) -> Iterator[Indexes]:
        """Yield batches of `slots` of the input `right`, with all rows of a key in one."""
        if (part_count := math.ceil(len(slots) / self._batch_row_count)) <= 1:
            yield from [slots] * part_count
            return
        hashes = (
            self._reader.right_indexes[right].hash_keys(batch)
            for [batch] in split_tuples([slots], self._batch_row_count)
        )
        parts = np.concatenate([(item % np.uint64(part_count)).astype(np.uint16) for item in hashes])
        yield from filter(len, (slots[parts == part] for part in range(part_count)))

    def _find_unmatched_by_key(self, right: int, slots: Indexes, search: _Search) -> Iterator[Tuples]:
        """Yield the tuples of U that match `slots`, and no row in `search.states`."""
        index = self._reader.right_indexes[right]
        keys = index.read_keys(slots)
        keys = keys.deduplicate_rows()[1] if right in self._reader.stage.key_inputs else keys
        is_matched = index.has_match(keys, search.states, lambda rows, _: np.ones(len(rows), np.bool_))
        if not is_matched.all():
            keys = keys.take_rows(np.flatnonzero(~is_matched))
            yield from (tuples for _, tuples in self._probe_left(right, keys, search.uses_conditions))

    def _find_unmatched_by_condition(self, right: int, slots: Indexes, search: _Search) -> Iterator[Tuples]:
        """Like `_find_unmatched_by_key`, but without `search.uses_conditions`, those that match `slots`."""
        index, join = self._reader.right_indexes[right], self._joins[right]
        key_ids, keys = index.read_keys(slots).deduplicate_rows()

        def select_unmatched(origins: Indexes, tuples: Tuples) -> Tuples:
            is_affected = np.zeros(len(origins), np.bool_)
            for rows, indexes in iterate_equal_pairs(key_ids, origins, self._batch_row_count):
                matches = [*take_tuples(tuples, indexes), slots[rows]]
                is_match = self.evaluator.evaluate_join_condition(matches)
                if search.is_added and self._lineage and not is_match.all():
                    is_match = is_match | self._lineage.find_prefixes(matches)
                is_affected[indexes[is_match]] = True
            tuples = take_tuples(tuples, is_affected)
            if not search.uses_conditions or len(tuples[0]) == 0:
                return tuples
            is_matched = index.has_match(
                self._read_left_keys(tuples),
                search.states,
                lambda rows, slots: self.evaluator.evaluate_join_condition(
                    [*take_tuples(tuples, rows), slots]
                ),
            )
            return take_tuples(tuples, ~is_matched)

        batches = (select_unmatched(*item) for item in self._probe_left(right, keys, uses_conditions=True))
        if not (
            join.pruning_columns
            and any(len(self._relations[i].error_slots) for i in (right, join.left_input))
        ):
            yield from batches
        elif parts := list(batches):  # With an error in a pruning column, a tuple matches several keys.
            tuples, key_inputs = concatenate_tuples(parts), self._reader.stage.key_inputs
            yield take_tuples(
                tuples, find_distinct_rows([pa.array(tuples[i]) for i in key_inputs if i < right])
            )

    def _match_unchanged_left(self, right: int, slots: Indexes, uses_conditions: bool) -> Iterator[_Matches]:
        """Yield batches of U joined to `slots` of the input `right`."""
        keys = self._reader.right_indexes[right].read_keys(slots)
        if not any(map(self._reader.is_selective, range(1, right + 1))):
            for origins, tuples in self._probe_left(right, keys, uses_conditions):
                yield origins, [*tuples, slots[origins]]
            return
        # The validity periods of one key have the same left tuples, which are found only once.
        key_ids, keys = keys.deduplicate_rows()
        for origins, tuples in self._probe_left(right, keys, uses_conditions):
            for rows, indexes in iterate_equal_pairs(key_ids, origins, self._batch_row_count):
                yield self._select_matches(
                    rows, [*take_tuples(tuples, indexes), slots[rows]], uses_conditions
                )

    def _probe_left(self, right: int, keys: JoinKeys, uses_conditions: bool) -> Iterator[_Matches]:
        """Yield batches of the tuples of U that have `keys` as their left key of the input `right`."""
        left, index = self._joins[right].left_input, self._reader.left_indexes[right]
        for origins, slots in index.iterate_matches(keys, UNCHANGED, self._batch_row_count):
            if left:
                batches = self._match_unchanged_left(left, slots, uses_conditions)
            else:
                selection = self._driver.find_admitted(slots)
                origins, batches = origins[selection], iter([self._filter_driver(slots[selection])])
            for indexes, tuples in batches:
                yield from self._extend_unchanged(origins[indexes], tuples, right, uses_conditions)

    def _extend_unchanged(
        self, origins: Indexes, tuples: Tuples, input_count: int, uses_conditions: bool
    ) -> Iterator[_Matches]:
        """Yield batches of the unchanged tuples of `input_count` inputs that start with `tuples`."""
        if len(tuples) == input_count:
            yield from [(origins, tuples)] if len(origins) else []
            return
        states = self._relations[len(tuples)].states
        # A padded tuple is unchanged only if it has no match in either state.
        for indexes, extended in self._join_next(tuples, BEFORE_OR_AFTER_STEP, uses_conditions):
            is_unchanged = (extended[-1] < 0) | UNCHANGED.take(states.take(extended[-1]))
            if np.count_nonzero(is_unchanged) < len(is_unchanged):
                indexes, extended = indexes[is_unchanged], take_tuples(extended, is_unchanged)
            yield from self._extend_unchanged(origins[indexes], extended, input_count, uses_conditions)

    def _join_next(self, tuples: Tuples, states: Mask, uses_conditions: bool) -> Iterator[_Matches]:
        """Yield batches of `tuples` joined to the next input's rows in `states`."""
        right, tuple_count = len(tuples), len(tuples[0])
        if tuple_count == 0:
            return
        join, index = self._joins[right], self._reader.right_indexes[right]
        batches = index.iterate_matches(self._read_left_keys(tuples), states, self._batch_row_count)
        single, batches = peek_single(batches, (NO_SLOTS, NO_SLOTS))
        if single and not join.condition:
            origins, slots = single
            keeps_all = join.kind == "left" or len(origins) == tuple_count
            if keeps_all and not np.count_nonzero(origins[1:] == origins[:-1]):
                # Each tuple gives one result, so the arrays of `tuples` need no copy.
                padded = pad_tuples(tuples)
                padded[-1][origins] = slots
                yield self._drop_excluded(np.arange(tuple_count), padded, uses_conditions)
                return
        is_unmatched = np.ones(tuple_count, np.bool_)
        for origins, slots in batches:
            matches = [*take_tuples(tuples, origins), slots]
            if uses_conditions:
                origins, matches = self._apply_condition(origins, matches)
            if uses_conditions or not join.condition:
                is_unmatched[origins] = False
            yield self._drop_excluded(origins, matches, uses_conditions)
        is_padded = is_unmatched if join.kind == "left" else self._reader.find_unknown_keys(right, tuples)
        if is_padded is not None:
            padded = pad_tuples(take_tuples(tuples, is_padded))
            yield self._drop_excluded(np.flatnonzero(is_padded), padded, uses_conditions)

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
        if uses_conditions:
            is_kept = self.evaluator.evaluate_early_filter(tuples)
        else:
            assert self._lineage is not None
            is_kept = self._lineage.find_prefixes(tuples)
        self._has_excluded_tuples = True
        return origins[is_kept], take_tuples(tuples, is_kept)

    def _read_left_keys(self, tuples: Tuples) -> JoinKeys:
        left = self._joins[len(tuples)].left_input
        return self._reader.left_indexes[len(tuples)].read_keys(tuples[left])

    def _apply_condition(self, origins: Indexes, matches: Tuples) -> tuple[Indexes, Tuples]:
        """Keep the `matches` that may satisfy the condition of their last join, and their `origins`."""
        if self._joins[len(matches) - 1].condition is None:
            return origins, matches
        is_kept = self.evaluator.evaluate_join_condition(matches)
        return origins[is_kept], take_tuples(matches, is_kept)
