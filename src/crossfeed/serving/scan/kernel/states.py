"""The instructions that find the state of each row's group, and those that update it."""

from typing import Any

import numba
import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros

from crossfeed.columnar.intrinsics import as_pointer, get_address, prefetch_line
from crossfeed.serving.scan.kernel.scalars import to_double
from crossfeed.serving.scan.kernel.word_sets import get_home
from crossfeed.serving.store.words import MAX_WORD, NULL_WORD


@numba.njit
def index_groups(
    groups: Any, mask: Any, offsets: Any, set_size: int, set_mask: int, width: int, count: int
) -> bool:
    """Return whether all unmasked rows have one group. `offsets[0]` is then that group's."""
    least, greatest = MAX_WORD, 0
    for row in range(count):
        number = (groups[row] + 1) & -np.int64(mask[row])
        offsets[row] = (number + (row & set_mask) * set_size) * width
        least, greatest = min(least, (number - 1) & MAX_WORD), max(greatest, number)
    if least == greatest - 1:
        offsets[0] = greatest * width
    return least == greatest - 1


@numba.njit(cache=True, nogil=True)
def rehash_groups(states: np.ndarray, group_count: int, buckets: np.ndarray) -> None:
    """Fill the empty `buckets`, whose length is a power of two, with the numbers of the states."""
    for group in range(1, group_count + 1):
        bucket = get_home(states[group, -1], len(buckets))
        while buckets[bucket]:
            bucket = (bucket + 1) & (len(buckets) - 1)
        buckets[bucket] = group


@numba.njit
def hash_groups(
    keys: Any, offsets: Any, count: int, states: np.ndarray, buckets: np.ndarray, group_count: int
) -> int:
    for row in range(count):
        offsets[row] = get_home(keys[row], len(buckets))
        prefetch_line(get_address(buckets) + 4 * offsets[row])
    for row in range(count):
        prefetch_line(get_address(states) + states.strides[0] * buckets[offsets[row]])
    for row in range(count):
        bucket = offsets[row]
        while buckets[bucket] and states[buckets[bucket], -1] != keys[row]:
            bucket = (bucket + 1) & (len(buckets) - 1)
        if not buckets[bucket]:
            group_count += 1
            buckets[bucket], states[group_count, -1] = group_count, keys[row]
        offsets[row] = buckets[bucket] * states.shape[1]
    return group_count


@numba.njit(inline="always")
def _add_wrapping(left: int, right: int) -> Any:
    return np.int64(np.uint64(left) + np.uint64(right))


@numba.njit
def accumulate_terms(state: Any, offsets: Any, a: Any, b: Any, c: Any, term_count: int, count: int) -> None:
    if term_count == 1:
        for row in range(count):
            state[offsets[row]] = _add_wrapping(state[offsets[row]], a[row])
    elif term_count == 2:
        for row in range(count):
            offset = offsets[row]
            first, second = _add_wrapping(state[offset], a[row]), _add_wrapping(state[offset + 1], b[row])
            state[offset], state[offset + 1] = first, second
    else:
        for row in range(count):
            offset = offsets[row]
            first, second = _add_wrapping(state[offset], a[row]), _add_wrapping(state[offset + 1], b[row])
            third = _add_wrapping(state[offset + 2], c[row])
            state[offset], state[offset + 1], state[offset + 2] = first, second, third


@numba.njit
def sum_selected(total: int, a: Any, mask: Any, count: int) -> int:
    for row in range(count):
        total = _add_wrapping(total, a[row] & -np.int64(mask[row]))
    return total


@numba.njit(fastmath={"reassoc"})
def sum_doubles(
    state: Any, offsets: Any, has_one_group: bool, a: Any, mask: Any, terms: Any, count: int
) -> None:
    total = 0.0
    for row in range(count):
        term = to_double(a[row] & -np.int64((a[row] != NULL_WORD) & mask[row]))
        terms[row], total = term, total + term
    if has_one_group:
        state[offsets[0]] += total
    else:
        for row in range(count):
            state[offsets[row]] += terms[row]


@numba.njit
def update_maximum(
    state: Any, offsets: Any, has_one_group: bool, a: Any, sign: int, mask: Any, ranks: Any, count: int
) -> None:
    greatest = np.uint64(0)
    for row in range(count):
        rank = ((np.uint64(a[row]) * np.uint64(sign)) ^ np.uint64(2**63)) & np.uint64(-np.int64(mask[row]))
        ranks[row], greatest = rank, max(greatest, rank)
    if has_one_group:
        ranks[0], count = greatest, 1
    # Few rows raise their group's maximum. A loop without stores to the states finds them.
    for start in range(0, count, 64):
        raised_rows = np.uint64(0)
        for row in range(start, min(start + 64, count)):
            raised_rows |= np.uint64(ranks[row] > state[offsets[row]]) << np.uint64(row & 63)
        while raised_rows:
            row = start + trailing_zeros(np.int64(raised_rows))
            state[offsets[row]] = max(state[offsets[row]], ranks[row])
            raised_rows &= raised_rows - np.uint64(1)


@numba.njit(cache=True, nogil=True)
def merge_states(
    target: np.ndarray, source: np.ndarray, groups: np.ndarray, ends: tuple[int, int, int]
) -> None:
    """Add each state of `source` to the one in `target` that `groups` names.

    A state has integer sums, sums of doubles and maxima, up to each of `ends`.
    """
    for row, group in enumerate(groups):
        state = as_pointer(get_address(target) + group * target.strides[0], np.int64)
        terms = as_pointer(get_address(source) + row * source.strides[0], np.int64)
        for index in range(ends[0]):
            state[index] = _add_wrapping(state[index], terms[index])
        for index in range(ends[0], ends[1]):
            total = np.int64(state[index]).view(np.float64) + np.int64(terms[index]).view(np.float64)
            state[index] = np.float64(total).view(np.int64)
        for index in range(ends[1], ends[2]):
            state[index] = max(np.uint64(state[index]), np.uint64(terms[index]))
