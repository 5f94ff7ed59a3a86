"""Each group's distinct words with their counts, from which distinct counts and quantiles follow."""

from dataclasses import dataclass
from typing import Any

import numba
import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, Mask, expand_ranges
from crossfeed.serving.scan_requests import Aggregate
from crossfeed.serving.store.words import NULL_WORD, Words


@dataclass(frozen=True, eq=False)
class Multisets:
    """The ascending `words` of group `i`, and their `counts`, start at `offsets[i]`. No count is 0."""

    offsets: Indexes
    words: Words
    counts: np.ndarray

    @staticmethod
    def build_empty() -> "Multisets":
        return Multisets(np.zeros(1, np.int64), np.empty(0, np.int64), np.empty(0, np.int32))

    @staticmethod
    def from_lists(array: pa.Array) -> "Multisets":
        """`array` is the result of the aggregate `value_counts`."""
        offsets, (words, counts) = array.offsets.to_numpy(), array.flatten().flatten()
        return Multisets(offsets - offsets[0], np.array(words), np.array(counts))

    @property
    def nbytes(self) -> int:
        return self.offsets.nbytes + self.words.nbytes + self.counts.nbytes

    @property
    def lengths(self) -> Indexes:
        return np.diff(self.offsets)

    def take(self, rows: Indexes, axis: int) -> "Multisets":
        """Like `ndarray.take`, for ascending `rows`."""
        lengths = self.lengths.take(rows, axis)
        offsets = np.append(0, np.cumsum(lengths))
        if offsets[-1] == len(self.words):
            return Multisets(offsets, self.words, self.counts)
        cells = expand_ranges(self.offsets[rows], lengths)
        return Multisets(offsets, self.words[cells], self.counts[cells])

    def read_ranks(self, first_ranks: Indexes, lengths: Indexes) -> Words:
        """Return `lengths` words of each group from the index `first_ranks` on, counting duplicates."""
        words = np.empty(lengths.sum(), np.int64)
        _read_ranks(self.offsets, self.words, self.counts, first_ranks, lengths, words)
        return words


def find_extrema(multisets: Multisets, measure: Aggregate, is_included: Mask) -> np.ndarray:
    """Return the `groups.Column` of `measure` for the cells that are included, with absolute counts."""
    cells, sign = np.flatnonzero(is_included), 1 if measure.function == "max" else -1
    bounds = np.searchsorted(cells, multisets.offsets)
    rows = np.flatnonzero(np.diff(bounds))
    cells = cells[bounds[rows + 1] - 1 if sign > 0 else bounds[rows]]
    column = np.full((len(bounds) - 1, 2), (NULL_WORD, 0))
    column[rows, 0], column[rows, 1] = sign * multisets.words[cells], np.abs(multisets.counts[cells])
    return column


def merge_multisets(base: Multisets, part: Any, rows: Indexes, sign: int, group_count: int) -> Multisets:
    """Add `sign` times the multisets `part` to the groups at the distinct `rows`."""
    sources = np.full(group_count, -1, np.int64)
    sources[rows[: len(part.offsets) - 1]] = np.arange(len(part.offsets) - 1)
    capacity = len(base.words) + len(part.words)
    offsets = np.zeros(group_count + 1, np.int64)
    words, counts = np.empty(capacity + 1, np.int64), np.empty(capacity + 1, np.int32)
    _merge_cells(
        (base.offsets, base.words, base.counts),
        (part.offsets, part.words, part.counts),
        sources,
        sign,
        (offsets, words, counts),
    )
    return Multisets(offsets, words[: offsets[-1]], counts[: offsets[-1]])


@numba.njit(cache=True, nogil=True)
def _merge_cells(base: Any, part: Any, sources: np.ndarray, sign: int, result: Any) -> None:
    (base_offsets, base_words, base_counts), (part_offsets, part_words, part_counts) = base, part
    (offsets, words, counts), length, cell = result, 0, 0
    for group, source in enumerate(sources):
        end = base_offsets[min(group + 1, len(base_offsets) - 1)]
        for part_cell in range(part_offsets[source], part_offsets[source + 1] if source >= 0 else 0):
            word, count = part_words[part_cell], sign * part_counts[part_cell]
            while cell < end and base_words[cell] < word:
                words[length], counts[length] = base_words[cell], base_counts[cell]
                length, cell = length + 1, cell + 1
            if cell < end and base_words[cell] == word:
                count, cell = count + base_counts[cell], cell + 1
            words[length], counts[length] = word, count
            length += count != 0
        while cell < end:
            words[length], counts[length] = base_words[cell], base_counts[cell]
            length, cell = length + 1, cell + 1
        offsets[group + 1] = length


@numba.njit(cache=True, nogil=True)
def _read_ranks(
    offsets: np.ndarray,
    words: np.ndarray,
    counts: np.ndarray,
    first_ranks: np.ndarray,
    lengths: np.ndarray,
    results: np.ndarray,
) -> None:
    length = 0
    for group, first_rank in enumerate(first_ranks):
        cell, end_rank = offsets[group] - 1, 0
        for rank in range(first_rank, first_rank + lengths[group]):
            while end_rank <= rank:
                cell += 1
                end_rank += counts[cell]
            results[length], length = words[cell], length + 1
