"""The operator of a `Threshold`. When the threshold moves, only the rows that it passes are visited."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, Mask
from crossfeed.engine.operators.as_of_match import AsOfMatchOperator
from crossfeed.engine.ordering.ordered_index import Entries
from crossfeed.engine.ordering.sorted_rows import GROUP_SIZE, Ranges, get_slots, has_first_value
from crossfeed.engine.relations.relation import BEFORE_STEP


class ThresholdOperator(AsOfMatchOperator):
    def _find_affected_rows(self, changes: Entries) -> Ranges:
        was_present = BEFORE_STEP[self._right.states[get_slots(changes)]]
        if sorted(was_present) != [False, True] or not has_first_value(changes).all():
            return self._left_rows.find_range(changes, GROUP_SIZE).merge_overlaps()
        ranks = self._find_first_matches(changes)
        return Ranges(ranks[:1], ranks[1:])

    def _build_results(self, entries: Entries, matches: Indexes, is_known: Mask) -> Sequence[pa.Array]:
        right, group = self._right_rows, entries[:1]
        has_threshold = np.any(right.find_starts(group, GROUP_SIZE) < right.find_value_ends(group))
        return [pa.array(matches >= 0, mask=~(is_known & has_threshold))]
