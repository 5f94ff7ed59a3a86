"""Brings a scan's groups to another version with the rows of the change log."""

from collections.abc import Callable, Sequence
from dataclasses import replace

import msgspec
import numpy as np

from crossfeed.serving.maintained.change_log import ChangeLog
from crossfeed.serving.maintained.groups import Column, Combination, Groups, combine_groups, scan_groups
from crossfeed.serving.maintained.logged_rows import IS_REMOVED, bind_to_log
from crossfeed.serving.maintained.multisets import Multisets, find_extrema
from crossfeed.serving.maintained.rollups import restrict_words
from crossfeed.serving.scan.evaluation import list_columns
from crossfeed.serving.scan.plan import ScanPlan
from crossfeed.serving.scan_requests import Aggregate, Value
from crossfeed.serving.store.sharing import wait_for_owner
from crossfeed.serving.store.stored_table import TableVersion

ROWS_PER_LOGGED_ROW = 2
"""With fewer scanned rows for each row of the log, a scan of the table is faster."""


class LogScan:
    """The `measures` by `keys` of the rows that `plan` selects. It keeps no version in memory.

    `word_range` is a further condition: a value, its least word and its greatest.
    """

    def __init__(
        self,
        plan: ScanPlan,
        keys: Sequence[Value],
        measures: Sequence[Aggregate],
        word_range: tuple[Value, int, int] | None = None,
    ) -> None:
        conditions = [*plan.conditions, *plan.view_filters]
        arguments = filter(None, (item.argument for item in measures))
        self.columns = frozenset(list_columns([*conditions, *keys, *arguments]))
        self._context, self._view, self._row_count = plan.context, plan.version.view, plan.max_row_count
        self._conditions = tuple(map(bind_to_log, conditions))
        self._keys = tuple(map(bind_to_log, (*keys, IS_REMOVED)))
        self._measures = measures
        self._word_range = word_range and (bind_to_log(word_range[0]), *word_range[1:])
        # A row may be added and then removed, so only its count tells whether its value is an extremum.
        self._logged_measures = [
            msgspec.structs.replace(
                item,
                function="value_counts" if _is_extremum(item) else item.function,
                argument=item.argument and bind_to_log(item.argument),
            )
            for item in measures
        ]

    def update_groups(
        self, base: Groups, sequence: int, version: TableVersion, check_canceled: Callable[[], None]
    ) -> tuple[Combination, int] | None:
        """Return `base`, which is of the version `sequence`, at `version`, and how many rows that has read.

        Return None if the log lacks those rows, or if they are too many. Raises UnsupportedError.
        """
        log = version.results and version.results.change_log
        if not isinstance(log, ChangeLog) or version.view != self._view:
            return None
        if (rows := log.rows).sequence < (last_sequence := max(sequence, version.sequence)):
            rows = wait_for_owner(log, ChangeLog.request_rows, last_sequence)
        sequences = sequence, version.sequence
        if not rows.covers_versions(self.columns, *sequences):
            return None
        if not (segments := rows.list_segments(self.columns, *sequences)):
            return Combination(base, np.zeros(0, np.bool_)), 0
        plan = rows.plan_scan(
            self._context, segments, self._conditions, sequences, self._row_count, check_canceled
        )
        plan = restrict_words(plan, *self._word_range) if self._word_range else plan
        if plan.max_row_count * ROWS_PER_LOGGED_ROW > self._row_count:
            return None
        groups = scan_groups(plan, self._keys, self._logged_measures)
        is_removed = groups.keys[:, -1] == (sequence < version.sequence)
        indexes = range(len(self._keys) - 1), range(len(self._measures))
        added, removed = (
            groups.select_groups(np.flatnonzero(m), *indexes) for m in (~is_removed, is_removed)
        )
        if any(map(_is_extremum, self._measures)):
            added, removed = self._find_net_extrema(added, removed)
        return combine_groups(self._measures, base, added, removed), plan.max_row_count

    def _find_net_extrema(self, added: Groups, removed: Groups) -> tuple[Groups, Groups]:
        """Return the same difference, with the extrema of only the values whose counts have changed."""
        net = combine_groups(self._logged_measures, added.add_index(), None, removed).groups
        added_columns = list(net.columns)
        removed_columns: list[Column] = []
        for index, (measure, column) in enumerate(zip(self._measures, net.columns, strict=True)):
            if not isinstance(column, Multisets):
                removed_columns.append(np.zeros_like(column))
            elif not _is_extremum(measure):
                removed_columns.append(Multisets.build_empty())
            else:
                added_columns[index] = find_extrema(column, measure, column.counts > 0)
                removed_columns.append(find_extrema(column, measure, column.counts < 0))
        return replace(net, columns=tuple(added_columns)), replace(net, columns=tuple(removed_columns))


def _is_extremum(measure: Aggregate) -> bool:
    return measure.function in ("min", "max")
