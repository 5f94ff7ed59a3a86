"""Expresses a scan's aggregates by *measures*: aggregates that the rows of a delta can update exactly."""

from collections.abc import Callable, Sequence

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import build_array
from crossfeed.model.deltas import get_data_name
from crossfeed.model.types import get_arrow_type
from crossfeed.serving.maintained.groups import Groups
from crossfeed.serving.maintained.multisets import Multisets
from crossfeed.serving.scan.distinct_summaries import summarize_words
from crossfeed.serving.scan.kernel import HIGH_LIMB_EXPONENT, LOW_LIMB_EXPONENT
from crossfeed.serving.scan.operands import UnsupportedError
from crossfeed.serving.scan.operators import build_limb
from crossfeed.serving.scan.quantiles import compute_windows, finish_windows
from crossfeed.serving.scan_requests import Aggregate, Call, Value
from crossfeed.serving.store.words import decode_words

ROW_COUNT = Aggregate("count")
_FLOAT_TYPES = ("FLOAT", "DOUBLE")

_Reader = Callable[[Groups], pa.Array]


class MeasureList:
    """The `measures` of `aggregates`. `get_type` has the type of an argument. Raises UnsupportedError."""

    def __init__(self, aggregates: Sequence[Aggregate], get_type: Callable[[Value], str]) -> None:
        self._indexes = {ROW_COUNT: 0}
        self._get_type = get_type
        self._readers = list(map(self._add_aggregate, aggregates))
        self.measures = tuple(self._indexes)
        del self._get_type  # It refers to a version.

    def build_table(self, groups: Groups) -> pa.Table:
        """Return the keys, and then the aggregates. Raises UnsupportedError."""
        groups = groups.drop_empty_groups()
        arrays = [
            *map(groups.decode_key, range(len(groups.encodings))),
            *(read(groups) for read in self._readers),
        ]
        return pa.table(arrays, [get_data_name(index) for index in range(len(arrays))])

    def _add_measure(self, measure: Aggregate) -> int:
        return self._indexes.setdefault(measure, len(self._indexes))

    def _add_aggregate(self, aggregate: Aggregate) -> _Reader:
        function, argument = aggregate.function, aggregate.argument
        if function == "count" or argument is None:
            index = self._add_measure(aggregate)
            return lambda groups: pa.array(groups.get_array(index))
        sql_type = self._get_type(argument)
        if function == "sum":
            return self._add_double_sum(argument) if sql_type in _FLOAT_TYPES else self._add_sum(argument)
        if function in ("min", "max") and sql_type == "BOOLEAN":
            return self._add_boolean_extremum(argument, function == "max")
        if function in ("min", "max"):
            index, sign = self._add_measure(aggregate), 1 if function == "max" else -1
            return lambda groups: decode_words(sign * groups.get_array(index)[:, 0], groups.types[index])
        if function == "count_distinct" and sql_type in _FLOAT_TYPES:
            raise UnsupportedError
        return self._add_multiset(aggregate, argument, sql_type)

    def _add_sum(self, argument: Value) -> _Reader:
        count_index, index = (self._add_measure(Aggregate(name, argument)) for name in ("count", "sum"))
        return lambda groups: build_array(
            groups.types[index], [groups.get_array(index)], groups.get_array(count_index) > 0
        )

    def _add_double_sum(self, argument: Value) -> _Reader:
        """Subtracting doubles would leave rounding errors, so their fixed-point limbs are summed instead."""
        high, low = build_limb(argument, HIGH_LIMB_EXPONENT), build_limb(argument, LOW_LIMB_EXPONENT)
        count_index, exact_count_index = (
            self._add_measure(Aggregate("count", item)) for item in (argument, low)
        )
        indexes = [self._add_measure(Aggregate("sum", limb)) for limb in (high, low)]

        def read_sums(groups: Groups) -> pa.Array:
            counts = groups.get_array(count_index)
            if (counts != groups.get_array(exact_count_index)).any():
                raise UnsupportedError
            high_sums, low_sums = (_convert_sums(groups.get_array(index)) for index in indexes)
            sums = np.ldexp(high_sums, -HIGH_LIMB_EXPONENT) + np.ldexp(low_sums, -LOW_LIMB_EXPONENT)
            return build_array(pa.float64(), [sums.astype(np.float64)], counts > 0)

        return read_sums

    def _add_boolean_extremum(self, argument: Value, is_maximum: bool) -> _Reader:
        count_index = self._add_measure(Aggregate("count", argument))
        flag = Call("CAST({0} AS TINYINT)", (argument,), "CAST", sql_type="TINYINT")
        index = self._add_measure(Aggregate("sum", flag))

        def read_flags(groups: Groups) -> pa.Array:
            counts, true_counts = groups.get_array(count_index), groups.get_array(index)[:, 0]
            return pa.array(true_counts > 0 if is_maximum else true_counts == counts, mask=counts == 0)

        return read_flags

    def _add_multiset(self, aggregate: Aggregate, argument: Value, sql_type: str) -> _Reader:
        index = self._add_measure(Aggregate("value_counts", argument))
        is_quantile = aggregate.function != "count_distinct"
        count_index = self._add_measure(Aggregate("count", argument)) if is_quantile else 0

        def read_results(groups: Groups) -> pa.Array:
            multisets, counts = groups.columns[index], groups.get_array(count_index)
            assert isinstance(multisets, Multisets)
            if is_quantile:
                [window] = compute_windows([aggregate], counts)
                words = multisets.read_ranks(window[0], window[1] + 1 - window[0])
                arrow_type = get_arrow_type(sql_type)
                return finish_windows(
                    aggregate, counts, window, words, lambda item: decode_words(item, arrow_type)
                )
            if aggregate.is_summarized:
                cell_groups = np.repeat(np.arange(len(groups)), multisets.lengths)
                return summarize_words(len(groups), cell_groups, multisets.words)
            return pa.array(multisets.lengths)

        return read_results


def _convert_sums(sums: np.ndarray) -> np.ndarray:
    """Return integers of 128 bits as `longdouble`. On x86, those of 64 bits stay exact."""
    low, high = sums.T
    return np.ldexp((high - (low >> 63)).astype(np.longdouble), 64) + low.astype(np.longdouble)
