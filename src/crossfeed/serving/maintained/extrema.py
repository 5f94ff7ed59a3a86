"""Finds the extrema of the groups that may have lost theirs.

A value with few words, such as a rate, has its extremum in many rows, and nearly every delta removes one of
them. So those rows are counted once, and the group is stale again only when all have been removed. The next
extremum is usually near the lost one, so a scan of that range precedes one of the whole group.
"""

import itertools
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace

import numpy as np

from crossfeed.columnar.arrays import Mask, sort_unique
from crossfeed.serving.maintained.groups import Groups, locate_groups, replace_columns, scan_groups
from crossfeed.serving.maintained.multisets import Multisets
from crossfeed.serving.maintained.rollups import restrict_words
from crossfeed.serving.scan.membership import build_member_test
from crossfeed.serving.scan.operands import UnsupportedError, decode_operand
from crossfeed.serving.scan.plan import ScanPlan
from crossfeed.serving.scan.programs import Filter
from crossfeed.serving.scan_requests import Aggregate, Value
from crossfeed.serving.store.words import MAX_WORD, NULL_WORD

_MAX_COUNTED_DOMAIN_SIZE = 2**16
_NEARBY_DIVISOR = 256
_MAX_COUNTED_SHARE = 1 / 16
"""Of a value's words. Counting the rows of more would cost more than a scan for the extrema."""


def recompute_extrema(
    plan: ScanPlan, keys: Sequence[Value], measures: Sequence[Aggregate], groups: Groups
) -> Groups:
    """`groups` are those of `plan`, except for the extrema whose count is 0."""
    indexes = [index for index, item in enumerate(measures) if item.function in ("min", "max")]
    for index, find_extrema in itertools.product(indexes, (_count_extrema, _find_nearby_extrema)):
        if _find_lost_extrema(groups, index).any():
            with suppress(UnsupportedError):
                column = find_extrema(plan, keys, measures[index], groups, index)
                groups = replace(
                    groups, columns=(*groups.columns[:index], column, *groups.columns[index + 1 :])
                )
    if not (indexes := [index for index in indexes if _find_lost_extrema(groups, index).any()]):
        return groups
    rows, filters = np.flatnonzero(np.any([_find_lost_extrema(groups, i) for i in indexes], 0)), []
    # These filters keep the groups whose keys each occur in a stale group, with all of their rows.
    for index, key in enumerate(keys):
        words = sort_unique(groups.keys[rows, index])
        values = words[words != NULL_WORD]
        with suppress(UnsupportedError):
            dictionary = groups.encodings[index].dictionary
            members = values if dictionary is None else dictionary.take(values)
            operand = plan.compiler.compile_value(key)
            filters.append(Filter(build_member_test(operand, members, has_null=len(values) < len(words))))
    part = scan_groups(plan.add_filters(filters), keys, [measures[index] for index in indexes])
    return replace_columns(groups, part, indexes)


def _find_lost_extrema(groups: Groups, index: int) -> Mask:
    words, counts = groups.get_array(index).T
    return (counts == 0) & (words != NULL_WORD)


def _count_extrema(
    plan: ScanPlan, keys: Sequence[Value], measure: Aggregate, groups: Groups, index: int
) -> np.ndarray:
    """Count the rows that have their group's extremum, for the words that are the extremum of most groups."""
    assert measure.argument is not None
    operand, column = plan.compiler.compile_value(measure.argument), groups.get_array(index).copy()
    if operand.domain_size > _MAX_COUNTED_DOMAIN_SIZE:
        return column
    sign = 1 if measure.function == "max" else -1
    words, group_counts = np.unique(sign * column[column[:, 0] != NULL_WORD, 0], return_counts=True)
    words = words[np.argsort(-group_counts)[: int(_MAX_COUNTED_SHARE * operand.domain_size) + 1]]
    filters = [Filter(build_member_test(operand, words))]
    part = scan_groups(plan.add_filters(filters), keys, [Aggregate("value_counts", measure.argument)])
    [multisets], (_, [rows]) = part.columns, locate_groups(groups, [part])
    assert isinstance(multisets, Multisets)
    rows = np.repeat(rows, multisets.lengths)
    is_extremum = sign * multisets.words == column[rows, 0]
    column[rows[is_extremum], 1] = multisets.counts[is_extremum]
    return column


def _find_nearby_extrema(
    plan: ScanPlan, keys: Sequence[Value], measure: Aggregate, groups: Groups, index: int
) -> np.ndarray:
    """Return the column with the lost extrema that have a successor in a narrow range of words."""
    assert measure.argument is not None
    operand = decode_operand(plan.compiler.compile_value(measure.argument))
    column, is_lost = groups.get_array(index).copy(), _find_lost_extrema(groups, index)
    is_maximum, lost_words = measure.function == "max", column[is_lost, 0]
    # No row of a stale group is beyond its lost extremum.
    low, high = int(lost_words.min()) - operand.domain_size // _NEARBY_DIVISOR, int(lost_words.max())
    if high - low > _MAX_COUNTED_SHARE * operand.domain_size or low < -MAX_WORD:
        return column
    plan = restrict_words(plan, measure.argument, *((low, high) if is_maximum else (-high, -low)))
    part = scan_groups(plan, keys, [measure])
    _, [rows] = locate_groups(groups, [part])
    is_found = is_lost[rows] & (part.get_array(0)[:, 0] != NULL_WORD)
    column[rows[is_found], 0], column[rows[is_found], 1] = part.get_array(0)[is_found, 0], 1
    return column
