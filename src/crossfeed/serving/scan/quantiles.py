"""Exact quantiles of each group.

In a large scan, the groups' states have a histogram, which tells the bin of each required rank. A second
pass then sorts only the words in those bins. The bins' bounds are from a sample, and affect only the speed.
"""

from collections.abc import Callable, Sequence

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, expand_ranges
from crossfeed.serving.scan.group_states import GroupStates
from crossfeed.serving.scan.kernel import Opcode
from crossfeed.serving.scan.operands import Operand, combine_operands, shift_operand
from crossfeed.serving.scan.programs import Filter
from crossfeed.serving.scan.ranks import compute_ranks, finish_quantile
from crossfeed.serving.scan.sorted_values import sort_words
from crossfeed.serving.scan.summaries import compute_window, summarize_windows
from crossfeed.serving.scan_requests import Aggregate
from crossfeed.serving.store.words import NULL_WORD, Words, encode_words

_MIN_HISTOGRAM_ROW_COUNT = 2**17
_MIN_BIN_COUNT, _PREFERRED_BIN_COUNT = 16, 64
_CACHED_CELL_COUNT, _MAX_CELL_COUNT = 2**13, 2**22
_MIN_ROWS_PER_CELL = 16
_SAMPLED_BLOCK_COUNT = 16
_OUTLIER_SHARE = 0.02


def estimate_quantile_bytes(group_count: int, row_count: int) -> int:
    """With a histogram, only the words of about two bins of each group are sorted."""
    bin_count = _choose_bin_count(group_count, row_count)
    return 8 * (group_count * bin_count + 2 * row_count // bin_count) if bin_count else 8 * row_count


def _choose_bin_count(group_count: int, row_count: int) -> int:
    """Return 0 if a histogram saves no work."""
    max_cell_count = min(row_count // _MIN_ROWS_PER_CELL, _MAX_CELL_COUNT)
    bin_count = min(
        max(_CACHED_CELL_COUNT // group_count, _PREFERRED_BIN_COUNT), max_cell_count // group_count
    )
    return bin_count if row_count >= _MIN_HISTOGRAM_ROW_COUNT and bin_count >= _MIN_BIN_COUNT else 0


class Quantiles:
    """Those of `operand`, which has no dictionary."""

    def __init__(self, states: GroupStates, operand: Operand) -> None:
        # The conversion keeps the order, and its input has fewer bits to sort.
        self._divisor = operand.parameters[0] if operand.opcode == Opcode.TO_DOUBLE else None
        self._operand = operand.inputs[0] if self._divisor else operand
        self._states = states
        self._aggregates: list[Aggregate] = []
        self._results: list[pa.Array] = []
        self._bin = self._choose_bins()
        self._bin_index = self._bin and combine_operands([self._bin])
        if self._bin_index:
            states.add_histogram(self._bin_index)
        states.add_count(self._operand)
        states.needs_order = True

    def add_quantile(self, aggregate: Aggregate) -> Callable[[], pa.Array]:
        index = len(self._aggregates)
        self._aggregates.append(aggregate)

        def read_result() -> pa.Array:
            self._results = self._results or self._compute_results()
            return self._results[index]

        return read_result

    def _decode_words(self, words: np.ndarray) -> pa.Array:
        if self._divisor:
            return pa.array(words / self._divisor, mask=words == NULL_WORD)
        return self._operand.decode_values(words)

    def _choose_bins(self) -> Operand | None:
        """Return a monotonic function of the operand that has few values, if it saves work."""
        plan, group_count = self._states.plan, self._states.group.maximum + 1
        if not (bin_count := _choose_bin_count(group_count, plan.max_row_count)):
            return None
        [sample] = plan.sample_blocks(_SAMPLED_BLOCK_COUNT)[0].collect_words([self._operand])
        sample, low, high = np.sort(sample[sample != NULL_WORD]), self._operand.minimum, self._operand.maximum
        if outlier_count := int(_OUTLIER_SHARE * len(sample)):
            low, high = int(sample[outlier_count]), int(sample[-outlier_count])
        clamped = Operand(Opcode.CLAMP, (self._operand,), (low, high), "BIGINT", low, high)
        return shift_operand(clamped, ((high - low) // bin_count).bit_length())

    def _compute_results(self) -> list[pa.Array]:
        counts = self._states.get_counts(self._operand)
        windows = compute_windows(self._aggregates, counts)
        return [
            finish_windows(aggregate, counts, window, words, self._decode_words)
            for aggregate, window, words in zip(
                self._aggregates, windows, self._read_windows(windows), strict=True
            )
        ]

    def _read_windows(self, windows: np.ndarray) -> list[Words]:
        """Return, for each aggregate, the words from each group's first rank to its last."""
        states, first_ranks, lengths = self._states, windows[:, 0], windows[:, 1] + 1 - windows[:, 0]
        counts, filters = states.get_counts(self._operand), []
        if self._bin and self._bin_index and counts.any():
            histograms = states.get_histograms(self._bin_index).copy()
            histograms[:, 0] = 0  # The bin of NULL.
            ranks = windows + (np.cumsum(counts) - counts)
            cells = np.searchsorted(np.cumsum(histograms), ranks, "right").clip(max=histograms.size - 1)
            cell_counts = np.where(counts, cells[:, 1] + 1 - cells[:, 0], 0)
            is_selected = np.zeros(histograms.shape, np.bool_)
            is_selected.flat[expand_ranges(cells[:, 0].ravel(), cell_counts.ravel())] = True
            counts = (histograms * is_selected).sum(axis=1)
            first_ranks = ranks[:, 0] - np.cumsum(histograms * ~is_selected)[cells[:, 0]]
            first_ranks -= np.cumsum(counts) - counts
            table = np.zeros((states.group.maximum + 1, histograms.shape[1]), np.uint8)
            table[states.numbers] = is_selected
            cell = combine_operands([self._bin], states.group)
            filters = [Filter(Operand(Opcode.GATHER, (cell,), table=(table.ravel(), 0)))]
        parts: list[list[Words]] = [[np.empty(0, np.int64)] for _ in windows]
        for item in sort_words(states, self._operand, counts, filters):
            for index, words in enumerate(parts):
                starts = item.starts + first_ranks[index, item.indexes]
                words.append(item.read_words(expand_ranges(starts, lengths[index, item.indexes])))
        return list(map(np.concatenate, parts))


def compute_windows(aggregates: Sequence[Aggregate], counts: Indexes) -> np.ndarray:
    """Return, by aggregate, a row of the first rank that each group needs, and one of the last."""
    windows = np.stack(
        [(compute_window if item.is_summarized else compute_ranks)(item, counts) for item in aggregates]
    )
    windows[..., counts == 0] = [[0], [-1]]
    return windows


def finish_windows(
    aggregate: Aggregate,
    counts: Indexes,
    window: np.ndarray,
    words: Words,
    decode_words: Callable[[Words], pa.Array],
) -> pa.Array:
    """Return the results of `aggregate`. `words` are those of all groups' windows."""
    if aggregate.is_summarized:
        values = decode_words(words)
        is_double = aggregate.function == "quantile_cont"
        result_words = encode_words(values.cast(pa.float64(), safe=False) if is_double else values)
        assert result_words is not None
        return summarize_windows(counts, window, result_words)
    last = np.cumsum(window[1] + 1 - window[0]) - 1
    indexes = np.where(counts, [last - (window[1] - window[0]), last], -1)
    lower, upper = map(decode_words, np.append(words, NULL_WORD)[indexes])
    return finish_quantile(aggregate, counts, lower, upper)
