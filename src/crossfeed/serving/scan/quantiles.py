"""Exact quantiles of each group.

In a large scan, the groups' states have a histogram, which tells the bin of each required rank. A second
pass then sorts only the words in those bins. The bins' bounds are from a sample, and affect only the speed.
"""

from collections.abc import Callable

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes
from crossfeed.serving.scan.group_states import GroupStates
from crossfeed.serving.scan.kernel import Opcode
from crossfeed.serving.scan.operands import Operand, combine_operands, shift_operand
from crossfeed.serving.scan.programs import Filter
from crossfeed.serving.scan.requests import Aggregate
from crossfeed.serving.scan.sorted_values import sort_words
from crossfeed.serving.store.words import NULL_WORD

_MIN_HISTOGRAM_ROW_COUNT = 2**17
_MIN_BIN_COUNT, _PREFERRED_BIN_COUNT = 16, 64
_CACHED_CELL_COUNT, _MAX_CELL_COUNT = 2**13, 2**22
_MIN_ROWS_PER_CELL = 16
_SAMPLED_BLOCK_COUNT = 16
_OUTLIER_SHARE = 0.02


def compute_ranks(aggregate: Aggregate, counts: Indexes) -> np.ndarray:
    """Return the two indexes among each group's ascending values from which the quantile follows."""
    if aggregate.function == "quantile_disc":
        rank = np.maximum(counts - (counts - counts * np.asarray(aggregate.fraction)) // 1, 1) - 1
        return np.array([rank, rank], np.int64)
    position = (counts - 1) * float(aggregate.fraction)
    return np.array([np.floor(position), np.ceil(position)], np.int64)


def finish_quantile(aggregate: Aggregate, counts: Indexes, lower: pa.Array, upper: pa.Array) -> pa.Array:
    """`lower` and `upper` are the values at `compute_ranks`. The rounding is DuckDB's."""
    if aggregate.function != "quantile_cont":
        return upper if aggregate.function == "quantile_upper" else lower
    low, high = (item.cast(pa.float64(), safe=False).fill_null(0).to_numpy() for item in (lower, upper))
    weight = (counts - 1) * float(aggregate.fraction) % 1
    with np.errstate(all="ignore"):
        return pa.array(
            np.where((low == high) | (weight == 0), low, low * (1 - weight) + high * weight), mask=counts == 0
        )


class Quantiles:
    """Those of `operand`, which has no dictionary."""

    def __init__(self, states: GroupStates, operand: Operand) -> None:
        # The conversion keeps the order, and its input has fewer bits to sort.
        self._divisor = operand.parameters[0] if operand.opcode == Opcode.TO_DOUBLE else None
        self._operand = operand.inputs[0] if self._divisor else operand
        self._states = states
        self._aggregates: list[Aggregate] = []
        self._words: np.ndarray | None = None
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
            if self._words is None:
                self._words = self._select_words()
            counts = self._states.get_counts(self._operand)
            return finish_quantile(aggregate, counts, *map(self._decode_words, self._words[index]))

        return read_result

    def _decode_words(self, words: np.ndarray) -> pa.Array:
        if self._divisor:
            return pa.array(words / self._divisor, mask=words == NULL_WORD)
        return self._operand.decode_values(words)

    def _choose_bins(self) -> Operand | None:
        """Return a monotonic function of the operand that has few values, if it saves work."""
        plan, group_count = self._states.plan, self._states.group.maximum + 1
        max_cell_count = min(plan.max_row_count // _MIN_ROWS_PER_CELL, _MAX_CELL_COUNT)
        bin_count = min(
            max(_CACHED_CELL_COUNT // group_count, _PREFERRED_BIN_COUNT), max_cell_count // group_count
        )
        if plan.max_row_count < _MIN_HISTOGRAM_ROW_COUNT or bin_count < _MIN_BIN_COUNT:
            return None
        [sample] = plan.sample_blocks(_SAMPLED_BLOCK_COUNT)[0].collect_words([self._operand])
        sample, low, high = np.sort(sample[sample != NULL_WORD]), self._operand.minimum, self._operand.maximum
        if outlier_count := int(_OUTLIER_SHARE * len(sample)):
            low, high = int(sample[outlier_count]), int(sample[-outlier_count])
        clamped = Operand(Opcode.CLAMP, (self._operand,), (low, high), "BIGINT", low, high)
        return shift_operand(clamped, ((high - low) // bin_count).bit_length())

    def _select_words(self) -> np.ndarray:
        """Return the words by aggregate, by rank and by group."""
        states = self._states
        counts = states.get_counts(self._operand)
        ranks = np.stack([compute_ranks(aggregate, counts) for aggregate in self._aggregates])
        filters = []
        if self._bin and self._bin_index and counts.any():
            histograms = states.get_histograms(self._bin_index).copy()
            histograms[:, 0] = 0  # The bin of NULL.
            ranks += np.cumsum(counts) - counts
            cells = np.searchsorted(np.cumsum(histograms), ranks, "right").clip(max=histograms.size - 1)
            is_selected = np.zeros(histograms.shape, np.bool_)
            is_selected.flat[cells[..., counts > 0].ravel()] = True
            counts = (histograms * is_selected).sum(axis=1)
            ranks -= np.cumsum(histograms * ~is_selected)[cells] + (np.cumsum(counts) - counts)
            table = np.zeros((states.group.maximum + 1, histograms.shape[1]), np.uint8)
            table[states.numbers] = is_selected
            cell = combine_operands([self._bin], states.group)
            filters = [Filter(Operand(Opcode.GATHER, (cell,), table=(table.ravel(), 0)))]
        words = np.full(ranks.shape, NULL_WORD)
        for item in sort_words(states, self._operand, counts, filters):
            indexes = (item.starts + ranks[..., item.indexes]).clip(0, len(item.numbers) - 1)
            words[..., item.indexes] = np.where(counts[item.indexes], item.read_words(indexes), NULL_WORD)
        return words
