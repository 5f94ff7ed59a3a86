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
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, Mask, find_distinct_rows
from crossfeed.columnar.indexed_table import NO_LIMIT
from crossfeed.engine.expressions import ColumnReader, ExpressionEvaluator
from crossfeed.engine.layout import RelationLayout
from crossfeed.engine.relation import AFTER_STEP, BEFORE_OR_AFTER_STEP, BEFORE_STEP, UNCHANGED, Relation
from crossfeed.model.plan import Expression, InputColumn, Stage

Tuples = list[Indexes]
"""One array of slots per input joined so far, all of the same length."""

_FIRST_PROBE_SIZE = 64


def take_tuples(tuples: Tuples, selection: Indexes | Mask) -> Tuples:
    return [slots[selection] for slots in tuples]


def concatenate_tuples(parts: Sequence[Tuples]) -> Tuples:
    return parts[0] if len(parts) == 1 else [np.concatenate(slots) for slots in zip(*parts, strict=True)]


def _pad_tuples(tuples: Tuples) -> Tuples:
    return [*tuples, np.full(len(tuples[0]), -1)]


def _find_decorating_inputs(stage: Stage) -> set[int]:
    """Return the inputs that affect neither which tuples exist, nor their keys, nor their partitions."""
    uses = [
        stage.filter,
        *(item.expression for item in stage.outputs if item.column.name in stage.partition_by),
    ]
    required = {
        *stage.key_inputs,
        *(argument.input_index for use in uses if use for argument in use.arguments),
    }
    for right, join in reversed(list(enumerate(stage.joins, start=1))):
        if right in required or join.kind == "inner":
            arguments = join.condition.arguments if join.condition else ()
            required |= {right, join.left_input, *(argument.input_index for argument in arguments)}
    return set(range(len(stage.inputs))) - required


class DeltaJoin:
    """Computes how one step changes the joined and filtered tuples of a stage that `select_tuples` keeps."""

    def __init__(
        self,
        stage: Stage,
        relations: Sequence[Relation],
        layouts: Sequence[RelationLayout],
        evaluator: ExpressionEvaluator,
        select_tuples: Callable[[Tuples], Tuples],
    ) -> None:
        self._stage = stage
        self._relations = relations
        self._layouts = layouts
        self._evaluator = evaluator
        self._select_tuples = select_tuples
        self._decorating_inputs = _find_decorating_inputs(stage)
        # All three are keyed by the index of the join's right input.
        self._joins = dict(enumerate(stage.joins, start=1))
        self._left_names = {
            k: layouts[j.left_input].get_stored_names(j.left_columns) for k, j in self._joins.items()
        }
        self._right_names = {k: layouts[k].get_stored_names(j.right_columns) for k, j in self._joins.items()}
        for right, join in self._joins.items():
            relations[join.left_input].create_index(self._left_names[right])
            relations[right].create_index(self._right_names[right])

    def compute_delta(self, needs_all_slots: bool = False) -> tuple[Tuples, Tuples]:
        """Return the deleted tuples and the added tuples.

        Unless `needs_all_slots`, a deleted tuple may have -1 for an input that just supplies values.
        """
        deleted, added = [self._relations[0].deleted], [self._relations[0].added]
        for right, join in self._joins.items():
            deleted_slots, added_slots = self._relations[right].get_visible_changes()
            if right in self._decorating_inputs and not needs_all_slots:
                deleted_parts = [_pad_tuples(deleted)]
            else:
                deleted_parts = [self._join_next_input(deleted, BEFORE_STEP)[1]]
            added_parts = [self._join_next_input(added, AFTER_STEP)[1]]
            for slots, parts, opposite_parts, opposite_states in (
                (deleted_slots, deleted_parts, added_parts, AFTER_STEP),
                (added_slots, added_parts, deleted_parts, BEFORE_STEP),
            ):
                if len(slots):
                    _, matches = self._match_unchanged_left(right, slots)
                    parts.append(matches)
                    if join.kind == "left" and len(matches[0]):
                        opposite_parts.append(self._pad_unmatched(matches[:-1], opposite_states))
            deleted, added = concatenate_tuples(deleted_parts), concatenate_tuples(added_parts)
        deleted, added = self._select_tuples(deleted), self._select_tuples(added)
        return self._filter_tuples(deleted, added) if self._stage.filter else (deleted, added)

    def list_unchanged_tuples(self, slots: Indexes) -> Tuples:
        """Return the tuples that the step leaves as they are, for the unchanged `slots` of input 0."""
        tuples = self._select_tuples(self._extend_unchanged(slots, [slots], len(self._relations))[1])
        return take_tuples(tuples, self._test(self._stage.filter, tuples))

    def find_affected_slots(self, changed_slots: Mapping[int, Indexes]) -> Indexes:
        """Return the slots of input 0 that may join, after the step, to `changed_slots` by input index."""
        is_affected = [np.zeros(len(relation.states), np.bool_) for relation in self._relations]
        for index, slots in changed_slots.items():
            is_affected[index][slots] = True
        for right, join in reversed(self._joins.items()):
            if len(slots := np.flatnonzero(is_affected[right])):
                keys = self._relations[right].read_columns(self._right_names[right], slots)
                distinct_rows = find_distinct_rows(keys)
                _, left_slots = self._relations[join.left_input].find_candidates(
                    self._left_names[right], [key.take(distinct_rows) for key in keys], AFTER_STEP, NO_LIMIT
                )
                is_affected[join.left_input][left_slots] = True
        return np.flatnonzero(is_affected[0])

    def has_left_matches(self, right: int, slots: Indexes, count: int) -> bool:
        """Estimate whether `slots` of the input `right` match `count` rows, without visiting many more."""
        left, start, matches = self._joins[right].left_input, 0, []
        while start < len(slots):
            end = 2 * start + _FIRST_PROBE_SIZE
            keys = self._relations[right].read_columns(self._right_names[right], slots[start:end])
            matches.append(
                self._relations[left].find_candidates(self._left_names[right], keys, UNCHANGED, count)[1]
            )
            if sum(map(len, matches)) >= count:
                return True
            start = end
        return left > 0 and bool(matches) and self.has_left_matches(left, np.concatenate(matches), count)

    def count_left_matches(self, right: int, slots: Indexes, limit: int) -> Indexes:
        """Estimate the rows of input 0 that join to each of `slots` of the input `right`, up to `limit`."""
        left = self._joins[right].left_input
        keys = self._relations[right].read_columns(self._right_names[right], slots)
        rows, matches = self._relations[left].find_candidates(self._left_names[right], keys, UNCHANGED, limit)
        weights = self.count_left_matches(left, matches, limit) if left else None
        return np.minimum(np.bincount(rows, weights, len(slots)), limit).astype(np.int64)

    def create_reader(self, tuples: Tuples) -> ColumnReader:
        """Return a function that reads an input's column for each of `tuples`."""
        return lambda column: self._relations[column.input_index].read_column(
            self._layouts[column.input_index].stored_names[column.name], tuples[column.input_index]
        )

    def read_columns(self, columns: Iterable[InputColumn], tuples: Tuples) -> dict[InputColumn, pa.Array]:
        """Return `columns` for each of `tuples`, visiting each input's rows once."""
        columns_by_input = defaultdict(list)
        for column in dict.fromkeys(columns):
            columns_by_input[column.input_index].append(column)
        arrays: dict[InputColumn, pa.Array] = {}
        for index, group in columns_by_input.items():
            names = self._layouts[index].get_stored_names(column.name for column in group)
            arrays.update(zip(group, self._relations[index].read_columns(names, tuples[index]), strict=True))
        return arrays

    def _filter_tuples(self, deleted: Tuples, added: Tuples) -> tuple[Tuples, Tuples]:
        # One evaluation for both, because a DuckDB query costs about 2 ms whatever its size.
        is_kept = self._test(self._stage.filter, concatenate_tuples([deleted, added]))
        deleted_count = len(deleted[0])
        return take_tuples(deleted, is_kept[:deleted_count]), take_tuples(added, is_kept[deleted_count:])

    def _test(self, condition: Expression | None, tuples: Tuples) -> Mask:
        if condition is None or len(tuples[0]) == 0:
            return np.ones(len(tuples[0]), np.bool_)
        return self._evaluator.evaluate_condition(condition, self.create_reader(tuples), len(tuples[0]))

    def _read_left_keys(self, tuples: Tuples) -> list[pa.Array]:
        right = len(tuples)
        left = self._joins[right].left_input
        return self._relations[left].read_columns(self._left_names[right], tuples[left])

    def _apply_condition(self, origins: Indexes, matches: Tuples) -> tuple[Indexes, Tuples]:
        """Keep the `matches` that satisfy the condition of their last join, and their `origins`."""
        condition = self._joins[len(matches) - 1].condition
        if condition is None:
            return origins, matches
        is_kept = self._test(condition, matches)
        return origins[is_kept], take_tuples(matches, is_kept)

    def _join_next_input(self, tuples: Tuples, states: Mask) -> tuple[Indexes, Tuples]:
        """Join `tuples` to the next input's rows in `states`. Also return each result's index in `tuples`."""
        right = len(tuples)
        if len(tuples[0]) == 0:
            return tuples[0], _pad_tuples(tuples)
        keys = self._read_left_keys(tuples)
        origins, slots = self._relations[right].probe(self._right_names[right], keys, states)
        if self._joins[right].condition:
            origins, (*_, slots) = self._apply_condition(origins, [*take_tuples(tuples, origins), slots])
        is_inner = self._joins[right].kind == "inner"
        if not (is_inner and len(origins) < len(tuples[0])) and not (origins[1:] == origins[:-1]).any():
            # Each tuple gives one result, so the arrays of `tuples` need no copy.
            padded = _pad_tuples(tuples)
            padded[-1][origins] = slots
            return np.arange(len(tuples[0])), padded
        matches = [*take_tuples(tuples, origins), slots]
        if is_inner:
            return origins, matches
        is_unmatched = np.ones(len(tuples[0]), np.bool_)
        is_unmatched[origins] = False
        unmatched = np.flatnonzero(is_unmatched)
        padded = _pad_tuples(take_tuples(tuples, unmatched))
        return np.concatenate([origins, unmatched]), concatenate_tuples([matches, padded])

    def _match_unchanged_left(self, right: int, right_slots: Indexes) -> tuple[Indexes, Tuples]:
        """Return U ⋈ `right_slots` for the input `right`, and each result's index in `right_slots`."""
        left = self._joins[right].left_input
        keys = self._relations[right].read_columns(self._right_names[right], right_slots)
        origins, left_slots = self._relations[left].probe(self._left_names[right], keys, UNCHANGED)
        tuples = [left_slots]
        if left > 0:
            indexes, tuples = self._match_unchanged_left(left, left_slots)
            origins = origins[indexes]
        origins, tuples = self._extend_unchanged(origins, tuples, right)
        return self._apply_condition(origins, [*tuples, right_slots[origins]])

    def _extend_unchanged(self, origins: Indexes, tuples: Tuples, input_count: int) -> tuple[Indexes, Tuples]:
        """Extend `tuples` to the unchanged tuples of `input_count` inputs. Also return their `origins`."""
        while len(tuples) < input_count:
            # A padded tuple is unchanged only if it has no match in either state.
            indexes, tuples = self._join_next_input(tuples, BEFORE_OR_AFTER_STEP)
            states = self._relations[len(tuples) - 1].states
            is_unchanged = (tuples[-1] < 0) | UNCHANGED[states[tuples[-1]]]
            origins, tuples = origins[indexes[is_unchanged]], take_tuples(tuples, is_unchanged)
        return origins, tuples

    def _pad_unmatched(self, tuples: Tuples, states: Mask) -> Tuples:
        """Pad the distinct `tuples` that match none of the next input's rows in `states`."""
        right = len(tuples)
        if right in self._stage.key_inputs:
            key_columns = [pa.array(tuples[index]) for index in self._stage.key_inputs if index < right]
            tuples = take_tuples(tuples, find_distinct_rows(key_columns))
        is_matched = self._relations[right].has_match(
            self._right_names[right],
            self._read_left_keys(tuples),
            states,
            lambda rows, slots: self._test(self._joins[right].condition, [*take_tuples(tuples, rows), slots]),
        )
        return _pad_tuples(take_tuples(tuples, ~is_matched))
