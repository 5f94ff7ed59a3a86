"""Exact sums by group. The first `negated_count` rows are subtracted, and NULL counts as 0."""

import numba
import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, build_array, get_validity, view_buffer

WIDE_WORD_COUNT = 4
"""A wide total is a row of so many words, which is the layout of a decimal256."""
_INT64 = pa.int64()
_ALL_VALID = np.empty(0, np.bool_)
_SAFE_HIGH_WORD = 1 << 62  # 2**126 has 38 digits.


@numba.njit(cache=True, nogil=True)
def _count_rows(validity: np.ndarray, negated_count: int, group_ids: np.ndarray, totals: np.ndarray) -> None:
    for row in range(len(group_ids)):
        weight = 1 if len(validity) == 0 else np.int64(validity[row])
        totals[np.uint64(group_ids[row])] += -weight if row < negated_count else weight


@numba.njit(cache=True, nogil=True)
def _add_words(
    words: np.ndarray, validity: np.ndarray, negated_count: int, group_ids: np.ndarray, totals: np.ndarray
) -> None:
    """Add the signed integers in the rows of `words` to the rows of `totals`. The lowest word is first."""
    width = words.shape[1]
    for row in range(len(group_ids)):
        if len(validity) and not validity[row]:
            continue
        # A subtraction adds the inverted bits, and one.
        carry = np.uint64(row < negated_count)
        inversion, extension, group = -np.int64(carry), words[row, width - 1] >> 63, np.uint64(group_ids[row])
        for index in range(totals.shape[1]):
            word = np.uint64((words[row, index] if index < width else extension) ^ inversion)
            partial = np.uint64(totals[group, index]) + word
            totals[group, index] = partial + carry
            carry = np.uint64((partial < word) | (partial + carry < partial))


def _get_validity(values: pa.Array | None) -> np.ndarray:
    return get_validity(values) if values is not None and values.null_count else _ALL_VALID


def count_by_group(
    values: pa.Array | None, negated_count: int, group_ids: Indexes, group_count: int
) -> pa.Array:
    """Count the rows in which `values` is not NULL, or all rows."""
    totals = np.zeros(group_count, np.int64)
    _count_rows(_get_validity(values), negated_count, group_ids, totals)
    return pa.array(totals)


def add_by_group(totals: np.ndarray, values: pa.Array, negated_count: int, group_ids: Indexes) -> None:
    """Add integers, or the digits of decimals, to `totals`, which has a row of words for each group."""
    if values.null_count == len(values):
        return
    if not (values.type == _INT64 or pa.types.is_decimal(values.type)):
        values = values.cast(pa.decimal128(38, 0) if values.type == pa.uint64() else pa.int64())
    width = values.type.bit_width // 64
    words = view_buffer(values.buffers()[1], np.dtype(np.int64), values.offset * width, len(values) * width)
    _add_words(words.reshape(-1, width), _get_validity(values), negated_count, group_ids, totals)


def build_totals(totals: np.ndarray, result_type: pa.DataType) -> pa.Array:
    """Return `totals` as an int64 or as decimals. Raises `pa.ArrowInvalid` if one has too many digits."""
    if result_type.bit_width == 64 * totals.shape[1]:
        return build_array(result_type, [totals], None)
    high, signs = totals[:, 1], totals[:, 2:]
    if ((high < _SAFE_HIGH_WORD) & (high > -_SAFE_HIGH_WORD)).all() and (
        signs == (high >> 63)[:, None]
    ).all():
        return build_array(result_type, [np.ascontiguousarray(totals[:, :2])], None)
    return build_array(pa.decimal256(76, result_type.scale), [totals], None).cast(result_type)
