"""What a shard returns for a quantile, and how the gateway merges it. See also `distinct_summaries`.

A *summary* is a group's sequence of words, as one binary value.

It is the number of values, the rank of the first one returned, and a *window* of the ascending
values around the shard's own quantile. A value of the merged windows has a known rank among all values if no
window that omits smaller ones starts after it, and none that omits greater ones ends before it. The merge
checks that. It holds but for one time in a billion if the rows are spread over the shards at random.
"""

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, build_array, get_offsets_and_data
from crossfeed.serving.scan.operands import UnsupportedError
from crossfeed.serving.scan.ranks import compute_ranks, finish_quantile
from crossfeed.serving.scan_requests import Aggregate
from crossfeed.serving.store.words import NULL_WORD, Words, decode_words

_WINDOW_HEADER_LENGTH = 2


def compute_window(aggregate: Aggregate, counts: Indexes) -> np.ndarray:
    """Return the first and the last rank. The margin is six standard deviations of a median's rank."""
    lower, upper = compute_ranks(aggregate, counts)
    margin = (3 * np.sqrt(counts)).astype(np.int64) + 8
    return np.array([np.maximum(lower - margin, 0), np.minimum(upper + margin, counts - 1)])


def summarize_windows(counts: Indexes, window: np.ndarray, words: Words) -> pa.Array:
    """`words` has those of all windows."""
    lengths = window[1] + 1 - window[0]
    starts = np.repeat(np.cumsum(lengths) - lengths, _WINDOW_HEADER_LENGTH)
    headers = np.stack([counts, window[0]], axis=1).ravel()
    return _pack_words(np.insert(words, starts, headers), lengths + _WINDOW_HEADER_LENGTH)


def merge_windows(
    summaries: pa.Array, groups: Indexes, group_count: int, aggregate: Aggregate, arrow_type: pa.DataType
) -> pa.Array:
    """Return each group's result. `groups` has the group of each of `summaries`.

    Raises UnsupportedError if the windows do not determine a quantile.
    """

    def add_by_group(terms: Indexes) -> Indexes:
        return np.bincount(groups, terms, group_count).astype(np.int64)

    words, offsets = _unpack_words(summaries)
    starts, ends = offsets[:-1] + _WINDOW_HEADER_LENGTH, offsets[1:]
    counts, first_ranks, lengths = words[offsets[:-1]], words[offsets[:-1] + 1], ends - starts
    merged = np.delete(words, np.concatenate([offsets[:-1], offsets[:-1] + 1]))
    order = np.argsort(merged)
    ordinals = np.sort(np.repeat(groups, lengths)[order] * len(order) + np.arange(len(order)))
    total_counts, merged_lengths = add_by_group(counts), add_by_group(lengths)
    has_values = total_counts > 0
    indexes = compute_ranks(aggregate, total_counts) - add_by_group(first_ranks)
    if (has_values & ((indexes < 0) | (indexes >= merged_lengths))).any():
        raise UnsupportedError
    indexes += np.cumsum(merged_lengths) - merged_lengths
    lower, upper = results = np.full(indexes.shape, NULL_WORD)
    results[:, has_values] = merged[order[ordinals[indexes[:, has_values]] % len(order)]]
    omits_smaller, omits_greater = first_ranks > 0, first_ranks + lengths < counts
    if (words[starts[omits_smaller]] > lower[groups[omits_smaller]]).any() or (
        words[ends[omits_greater] - 1] < upper[groups[omits_greater]]
    ).any():
        raise UnsupportedError
    return finish_quantile(
        aggregate, total_counts, decode_words(lower, arrow_type), decode_words(upper, arrow_type)
    )


def _pack_words(words: Words, lengths: Indexes) -> pa.Array:
    return build_array(pa.large_binary(), [8 * np.append(0, np.cumsum(lengths)), words], None)


def _unpack_words(summaries: pa.Array) -> tuple[Words, Indexes]:
    offsets, data = get_offsets_and_data(summaries.cast(pa.large_binary()))
    return data[offsets[0] : offsets[-1]].view(np.int64), (offsets - offsets[0]) // 8
