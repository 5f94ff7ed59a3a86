"""The delta rule of a stage with a `MatchLimit`, whose stored rows do not grow with the number of matches.

Invariant: for each left row, the lineage has a *prefix* of its results in `MatchLimit.order`, which is
either all of them or at least `MatchLimit.count`. So each reader has the same result as with all of them.
Results whose existence or order is unknown sort first, so a reader receives one of them if there is any.

A left row with few results stores them all, and is never joined again, which would test all its key matches.
The lineage records which prefixes are *truncated* instead. Without the deleted tuples, and with the new
results that sort before its last remaining tuple, such a prefix is still a prefix. Its left row is joined
again only if that one is too short. It has one spare tuple, so that an update of the first match usually
needs no such join.

This requires all matches of a left row in that row's range, so the right input's hot keys are not spread.
"""

from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, compare_arrays, find_members, normalize_key, sort_unique
from crossfeed.columnar.hashing import hash_columns
from crossfeed.columnar.indexed_table import NO_SLOTS
from crossfeed.engine.expressions import ExpressionEvaluator
from crossfeed.engine.joins.fill import DriverDelta
from crossfeed.engine.joins.lineage import Lineage
from crossfeed.engine.joins.tuple_evaluator import TupleEvaluator
from crossfeed.engine.joins.tuples import (
    TupleReader,
    Tuples,
    concatenate_tuples,
    pad_tuples,
    split_tuples,
    take_tuples,
)
from crossfeed.engine.ordering.sorting import compute_ranks, sort_columns
from crossfeed.engine.relations.error_causes import EXISTENCE_BIT, get_column_bit
from crossfeed.engine.relations.relation import AFTER_STEP, UNCHANGED

_SPARE_TUPLE_COUNT = 1
# A prefix is truncated once its results exceed `MatchLimit.count` by more than this.
_MAX_EXCESS_RESULT_COUNT = 15


class LeftBatch(NamedTuple):
    """The changes to the prefixes of some left rows, which depend on no other left row.

    Attributes:
        deleted_entries: The lineage's slots with an unchanged left row and a deleted right row.
        deleted: Left slots, like the other fields.
        matched: The unchanged rows with the key of an added right row. None in a step's only batch.
    """

    deleted_entries: Indexes
    deleted: Indexes
    added: Indexes
    matched: Indexes | None


class LimitedJoin:
    """For one step of a stage that is one inner join."""

    def __init__(
        self, reader: TupleReader, evaluator: ExpressionEvaluator, lineage: Lineage, driver: DriverDelta
    ) -> None:
        assert reader.stage.match_limit
        self._reader = reader
        self._driver = driver
        self._evaluator = evaluator
        self._lineage = lineage
        self._limit = reader.stage.match_limit.count
        self._is_truncated = np.zeros(len(reader.relations[0].states), np.bool_)
        self._order = reader.stage.match_limit.order
        self._deciding_order = [item for item in self._order if item[0] != reader.tie_breaker_name]
        self._deciding_bits = EXISTENCE_BIT | sum({*map(get_column_bit, range(len(self._deciding_order)))})
        self._outputs = {output.column.name: output for output in reader.stage.outputs}

    def list_batches(self, max_tuple_count: int) -> list[LeftBatch]:
        """Return batches that cover the left rows whose prefixes may change. This changes no state."""
        left, right = self._reader.relations
        entries = self._lineage.find_entries(1, right.deleted)
        owners = np.concatenate(
            [
                NO_SLOTS,
                *(
                    self._lineage.read_unchanged_rows(*item)[0]
                    for item in split_tuples([entries], max_tuple_count)
                ),
            ]
        )
        length = max(1, max_tuple_count // (self._limit + _MAX_EXCESS_RESULT_COUNT))
        changed = [owners[owners >= 0], left.deleted, self._driver.added]
        entries, matched, count = entries[owners >= 0], [NO_SLOTS], sum(map(len, changed))
        keys = (
            self._reader.right_indexes[1].read_keys(right.added).deduplicate_rows()[1]
            if len(right.added)
            else None
        )
        for _, slots in self._reader.left_indexes[1].iterate_matches(keys, UNCHANGED) if keys else ():
            matched.append(slots[self._driver.find_admitted(slots)])
        if count + sum(map(len, matched)) <= length:
            return [LeftBatch(entries, left.deleted, self._driver.added, None)]
        slots = sort_unique(np.concatenate(matched))
        cuts = np.sort(np.concatenate([*changed, slots]))[length::length]

        def split_values(values: Indexes, left_slots: Indexes) -> list[Indexes]:
            order = np.argsort(left_slots)
            return np.split(values[order], np.searchsorted(left_slots[order], cuts))

        parts = [
            split_values(entries, changed[0]),
            *(split_values(item, item) for item in (*changed[1:], slots)),
        ]
        return [LeftBatch(*items) for items in zip(*parts, strict=True) if any(map(len, items))]

    def update_prefixes(self, batch: LeftBatch) -> Tuples:
        """Delete the tuples that leave the prefixes of `batch` from the lineage. Return those that enter."""
        self._lineage.relation.delete_slots(self._lineage.find_entries(0, batch.deleted))
        self._lineage.relation.delete_slots(deleted := batch.deleted_entries)
        deleted = deleted[self._lineage.read_truncation_flags(deleted)]
        truncated = sort_unique(self._lineage.read_unchanged_rows(deleted)[0])
        new = self._select_first_results(self._iterate_added_matches(truncated, batch.matched))
        left_slots = sort_unique(np.append(new[0], truncated))
        entries = self._lineage.find_entries(0, left_slots)
        stored = self._lineage.read_unchanged_rows(entries)
        was_truncated = self._lineage.read_truncation_flags(entries)
        truncated = sort_unique(np.append(truncated, stored[0][was_truncated]))
        self._is_truncated[truncated] = True

        prefixes = self._merge_prefixes(stored, new, truncated)
        too_short = truncated[
            ~find_members(truncated, prefixes[0][compute_ranks(prefixes[0]) == self._limit - 1])
        ]
        self._is_truncated[too_short] = False
        incomplete = np.append(too_short, batch.added)
        prefixes = concatenate_tuples(
            [
                take_tuples(prefixes, ~find_members(prefixes[0], too_short)),
                self._select_first_results(self._iterate_all_matches(incomplete)),
            ]
        )
        # A tuple whose truncation flag changes is replaced.
        stored_ids = 2 * self._compute_pair_ids(stored) + was_truncated
        prefix_ids = 2 * self._compute_pair_ids(prefixes) + self._is_truncated[prefixes[0]]
        self._lineage.relation.delete_slots(entries[~find_members(stored_ids, prefix_ids)])
        return take_tuples(prefixes, ~find_members(prefix_ids, stored_ids))

    def get_truncation_flags(self, tuples: Tuples) -> pa.Array:
        """Return the lineage's last column for `tuples`, which are among the result of `update_prefixes`."""
        return pa.array(self._is_truncated[tuples[0]])

    def _iterate_added_matches(self, shortened: Indexes, matched: Indexes | None) -> Iterator[Tuples]:
        """Yield batches of the key matches between unchanged left rows and added right rows.

        `shortened` has left slots of truncated prefixes. Empty ones are skipped, since they are joined again.
        """
        remaining = self._lineage.read_unchanged_rows(self._lineage.find_entries(0, shortened))[0]
        skipped = shortened[~find_members(shortened, remaining)]
        left, right = self._reader.left_indexes[1], self._reader.right_indexes[1]
        if matched is not None:
            matched = matched[~find_members(matched, skipped)]
            for rows, slots in right.iterate_matches(left.read_keys(matched), AFTER_STEP & ~UNCHANGED):
                yield [matched[rows], slots]
            return
        slots = self._reader.relations[1].added
        for rows, left_slots in left.iterate_matches(right.read_keys(slots), UNCHANGED):
            matches = take_tuples([left_slots, slots[rows]], ~find_members(left_slots, skipped))
            yield take_tuples(matches, self._driver.find_admitted(matches[0]))

    def _iterate_all_matches(self, left_slots: Indexes) -> Iterator[Tuples]:
        """Yield batches of the key matches of `left_slots`. A row whose key is an error is padded."""
        keys = self._reader.left_indexes[1].read_keys(left_slots)
        for rows, slots in self._reader.right_indexes[1].iterate_matches(keys, AFTER_STEP):
            yield [left_slots[rows], slots]
        if (is_unknown := self._reader.find_unknown_keys(1, [left_slots])) is not None:
            yield pad_tuples([left_slots[is_unknown]])

    def _merge_prefixes(self, stored: Tuples, new: Tuples, truncated: Indexes) -> Tuples:
        """Return the sorted prefixes. Those of the left slots `truncated` end at a tuple of `stored`."""
        tuples, _ = self._sort_results(concatenate_tuples([stored, new]), self._order)
        is_stored = find_members(self._compute_pair_ids(tuples), self._compute_pair_ids(stored))
        stored_counts = np.append(0, np.cumsum(is_stored))
        is_known = stored_counts[:-1] < stored_counts[np.searchsorted(tuples[0], tuples[0], "right")]
        is_known |= ~find_members(tuples[0], truncated)
        return take_tuples(tuples, is_known & (self._mark_excess_results(tuples[0]) == 0))

    def _select_first_results(self, batches: Iterable[Tuples]) -> Tuples:
        """Truncate the union of `batches`. Parts are merged whenever their total size has doubled."""
        parts = [[NO_SLOTS, NO_SLOTS]]
        for batch in batches:
            parts.append(self._drop_later_results(batch))
            if sum(len(part[0]) for part in parts) > 2 * len(parts[0][0]):
                parts = [self._truncate_results(concatenate_tuples(parts))]
        return self._truncate_results(concatenate_tuples(parts)) if len(parts) > 1 else parts[0]

    def _truncate_results(self, tuples: Tuples) -> Tuples:
        tuples, _ = self._sort_results(tuples, self._order)
        return take_tuples(tuples, self._mark_excess_results(tuples[0]) == 0)

    def _mark_excess_results(self, left_slots: Indexes) -> Indexes:
        """Mark as truncated the slots that repeat too often in the sorted `left_slots`.

        Return each result's distance beyond the end of its prefix, or 0 if it is in the prefix.
        """
        excess_counts = compute_ranks(left_slots) + 1 - self._limit
        self._is_truncated[left_slots[excess_counts > _MAX_EXCESS_RESULT_COUNT]] = True
        return np.where(self._is_truncated[left_slots], np.maximum(excess_counts - _SPARE_TUPLE_COUNT, 0), 0)

    def _drop_later_results(self, tuples: Tuples) -> Tuples:
        """Like `_truncate_results`, but keep ties instead of computing the tie breaker, which is slow."""
        tuples, keys = self._sort_results(tuples, self._deciding_order, breaks_ties=False)
        last_rows = np.arange(len(tuples[0])) - self._mark_excess_results(tuples[0])
        is_kept = np.ones(len(last_rows), np.bool_)
        for key in map(normalize_key, keys):
            is_kept &= compare_arrays(key, key, last_rows)
        return take_tuples(tuples, is_kept)

    def _sort_results(
        self, tuples: Tuples, order: Sequence[tuple[str, str]], breaks_ties: bool = True
    ) -> tuple[Tuples, list[pa.Array]]:
        """Return the `tuples` that may pass the filter, by left slot and `order`, and their keys of that."""
        if len(tuples[0]) == 0:
            return tuples, []
        outputs = [self._outputs[name] for name, _ in order]
        evaluator = TupleEvaluator(self._reader, self._evaluator)
        tuples, values, error_masks, _ = evaluator.evaluate_tuples(tuples, outputs)
        if len(tuples[0]) == 0:
            return tuples, []
        keys = list(map(self._evaluator.compute_sort_keys, values, (item.column.type for item in outputs)))
        # Among ties, left rows choose different matches, so that one delete shortens few prefixes.
        hashes = [pa.array(hash_columns(self._reader.read_keys(tuples)))] if breaks_ties else []
        is_unknown = error_masks.fill_null(0).to_numpy() & self._deciding_bits != 0
        indexes = sort_columns(
            [pa.array(2 * tuples[0] - is_unknown), *keys, *hashes],
            ["ASC", *(direction for _, direction in order), *["ASC"] * len(hashes)],
        )
        return take_tuples(tuples, indexes), [key.take(indexes) for key in keys]

    def _compute_pair_ids(self, tuples: Tuples) -> Indexes:
        return tuples[0] * (len(self._reader.relations[1].states) + 1) + tuples[1]
