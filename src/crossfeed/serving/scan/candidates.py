"""A shard's part of `planning.group_search`: the groups that may be among a query's first.

A group's sort keys are bounded without computing the group.

- A count or a sum is at most the sum of its rows' positive *weights*. If that reaches a threshold, then on
  some shard it reaches that shard's share. So does the group's bucket in a *sketch*, which adds up the
  weights by a prefix of the hash. Only the rows of such buckets are grouped.
- An extremum, an average or a quantile is no better than the group's best row. So the keys are at most that
  row's *score*: its argument and its group keys, as the digits of one number. Most blocks have no such row.
"""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from crossfeed.serving.planning.array_functions import convert_to_floats
from crossfeed.serving.planning.plan import (
    AggregateCall,
    CandidateRequest,
    GroupOrder,
    ScanRequest,
    Threshold,
)
from crossfeed.serving.scan.aggregation import compute_groups
from crossfeed.serving.scan.group_hashes import build_hash, build_hash_test, build_positive_part
from crossfeed.serving.scan.group_states import GroupStates
from crossfeed.serving.scan.kernel import HASH_BIT_COUNT, Opcode
from crossfeed.serving.scan.kernel_aggregates import AggregateLowering
from crossfeed.serving.scan.membership import build_member_test
from crossfeed.serving.scan.operands import (
    Operand,
    UnsupportedError,
    build_constant,
    build_gather,
    combine_operands,
    decode_operand,
    get_exact_limits,
    shift_operand,
)
from crossfeed.serving.scan.plan import ScanPlan
from crossfeed.serving.scan.programs import Filter
from crossfeed.serving.scan.view_scan import ViewScan
from crossfeed.serving.scan_requests import Aggregate, Call, Value
from crossfeed.serving.store.words import MAX_WORD, NULL_WORD, Words, encode_words

SKETCH_BIT_COUNTS = (14, 17, 20)
MAX_ROWS_PER_GROUP = 32
"""With more, an average or a quantile is so far below the best row that most groups are candidates."""
_MAX_LOAD_SHARE = 0.25  # Of the threshold, in an average bucket.
_NEAR_SHARE = 0.5  # Groups with this share of the threshold may reach it in a later version.
_SAMPLED_ROW_COUNT = 50_000
_FIRST_BLOCK_COUNT, _BLOCK_COUNT_FACTOR = 32, 16
_DROPPED_DOUBLE_BIT_COUNT = 8
_MAX_FINITE_WORD = int(np.float64(1e200).view(np.int64))

GroupReader = Callable[[ScanRequest], Sequence[pa.Array] | None]
"""Returns the columns of a request's result, which may be a maintained one."""


def list_candidates(
    request: CandidateRequest,
    shard_count: int,
    open_scan: Callable[[str, tuple[Value, ...]], ViewScan],
    read_groups: GroupReader,
) -> pa.Array:
    """Raises UnsupportedError."""
    if (groups := request.scan).candidates:
        is_other_group = build_hash_test(groups.values, groups.candidates, is_negated=True)
        groups = replace(groups, conditions=(*groups.conditions, is_other_group))
    assert groups.top
    scan = open_scan(groups.view_name, groups.conditions)
    _check_infallible(groups, scan)
    keys = list(map(scan.binder.bind_value, groups.values))
    call = groups.get_aggregate((first := groups.top.order[0]).index)
    is_additive = call and call.name in ("count", "count_star", "sum") and first.count_index is None
    if call and is_additive and not groups.counts_key(call):
        sketch = _Sketch(groups, scan, _build_weight(scan, call, first), read_groups)
        if request.threshold is None:
            hashes, is_complete = sketch.guess_heavy_groups(request.max_count), False
        elif isinstance(total := request.threshold[0], float) and total > 0:
            hashes, is_complete = sketch.list_heavy_groups(total / shard_count, request.max_count), True
        else:
            raise UnsupportedError
    else:
        is_tight = not call or call.is_distinct or call.name == ("max" if first.is_descending else "min")
        score, group_hash = _Score(scan, groups), scan.plan.compiler.compile_value(build_hash(keys))
        if not request.max_count:
            return pa.nulls(1, pa.int64())
        may_fail = not is_tight and request.threshold is None
        if may_fail and shard_count * scan.row_count > MAX_ROWS_PER_GROUP * scan.bound_group_count(keys):
            raise UnsupportedError
        hashes, is_complete = score.list_best_groups(group_hash, request.threshold or (), request.max_count)
    return pa.concat_arrays([pa.array(hashes), pa.nulls(int(not is_complete), pa.int64())])


def _check_infallible(request: ScanRequest, scan: ViewScan) -> None:
    """An error in the rows of any group is the query's. What the kernel computes has none."""
    if not scan.is_complete:
        raise UnsupportedError
    for call in request.aggregates:
        for value in (*call.arguments, call.filter, *(item.value for item in call.order)):
            if isinstance(value, Call):
                scan.get_compiled_type(scan.binder.bind_value(value))


def _lower_aggregate(scan: ViewScan, call: AggregateCall) -> Aggregate:
    (lowering := AggregateLowering(scan, scan.binder, 0, False)).lower_call(call)
    [aggregate] = lowering.aggregates
    return aggregate


def _compile_finite(scan: ViewScan, value: Value) -> Operand:
    """With an infinite value, a sum or a quantile can be NaN, which sorts after all values."""
    operand = scan.plan.compiler.compile_value(value)
    if operand.sql_type in ("FLOAT", "DOUBLE"):
        operand = decode_operand(operand)
        if max(~operand.minimum, operand.maximum) > _MAX_FINITE_WORD:
            raise UnsupportedError
    return operand


def _build_weight(scan: ViewScan, call: AggregateCall, order: GroupOrder) -> AggregateCall:
    if not order.is_descending:
        raise UnsupportedError
    if call.name != "sum":
        return replace(call, is_distinct=False)
    operand = decode_operand(_compile_finite(scan, scan.binder.bind_value(call.arguments[0])))
    if order.has_nulls_first and (operand.is_nullable or call.filter):
        raise UnsupportedError
    return replace(call, arguments=(build_positive_part(call.arguments[0], operand.sql_type),))


class _Sketch(NamedTuple):
    request: ScanRequest
    scan: ViewScan
    weight: AggregateCall
    read_groups: GroupReader

    def guess_heavy_groups(self, max_count: int) -> Words:
        block_count = len(self.scan.plan.passes[0].selection.blocks)
        share = min(_SAMPLED_ROW_COUNT / (self.scan.row_count + 1), 1 / 8)
        sample, _ = self.scan.plan.sample_blocks(max(int(share * block_count), _FIRST_BLOCK_COUNT))
        hashes, weights = self._weigh_groups(sample)
        return hashes[_find_greatest(weights, max_count)]

    def list_heavy_groups(self, threshold: float, max_count: int) -> Words:
        """Return those that reach `threshold`, and if there is one, also some that are near it."""
        buckets, weights = self._weigh_buckets(bit_count := SKETCH_BIT_COUNTS[0])
        if (weights < threshold).all():
            return buckets[:0]
        if (bucket_count := weights.sum() / (_MAX_LOAD_SHARE * threshold)) > 2**bit_count:
            if not (bit_count := next((item for item in SKETCH_BIT_COUNTS if 2**item >= bucket_count), 0)):
                raise UnsupportedError
            buckets, weights = self._weigh_buckets(bit_count)
            if (weights < threshold).all():
                return buckets[:0]
        bucket = self.scan.plan.compiler.compile_value(self._bind_hash(bit_count))
        is_near = Filter(build_member_test(bucket, buckets[weights >= _NEAR_SHARE * threshold]))
        hashes, weights = self._weigh_groups(self.scan.plan.add_filters([is_near]))
        if (count := int((weights >= threshold).sum())) > max_count:
            raise UnsupportedError
        near_count = int((weights >= _NEAR_SHARE * threshold).sum())
        return hashes[_find_greatest(weights, min(near_count, 8 * count, max_count))]

    def _bind_hash(self, bit_count: int) -> Value:
        return self.scan.binder.bind_value(build_hash(self.request.values, bit_count))

    def _weigh_buckets(self, bit_count: int) -> tuple[Words, np.ndarray]:
        request, bucket = self.request, build_hash(self.request.values, bit_count)
        sketch = ScanRequest(request.view_name, request.conditions, (bucket,), "groups", (self.weight,))
        if not (columns := self.read_groups(sketch)):
            raise UnsupportedError
        return columns[0].to_numpy(), convert_to_floats(columns[1])

    def _weigh_groups(self, plan: ScanPlan) -> tuple[Words, np.ndarray]:
        keys, weight = [self._bind_hash(HASH_BIT_COUNT)], _lower_aggregate(self.scan, self.weight)
        table = compute_groups(plan, keys, [weight], lambda groups: groups)
        return table.column(0).to_numpy(), convert_to_floats(table.column(1).combine_chunks())


def _find_greatest(values: np.ndarray, count: int) -> np.ndarray:
    return np.argpartition(-values, count)[:count] if count < len(values) else np.arange(len(values))


class _Digit:
    """Orders rows by `operand`. A greater word of `ranked` is better, and NULL is the worst."""

    def __init__(self, operand: Operand, order: GroupOrder) -> None:
        self._is_double = operand.sql_type in ("FLOAT", "DOUBLE")
        self._factor = 10 ** (get_exact_limits(operand.sql_type) or (0,))[0]
        self._strings, self._shift = None, 0
        self._sign = 1 if order.is_descending else -1
        if operand.dictionary is not None and operand.sql_type in ("VARCHAR", "BLOB"):
            self._strings = operand.dictionary.cast(pa.large_binary())
            ranks = pc.rank(self._strings, tiebreaker="min").to_numpy().astype(np.int64) - 1
            operand = build_gather(operand, 0, np.append(NULL_WORD, ranks), "BIGINT")
        elif (operand := decode_operand(operand)).opcode == Opcode.TO_DOUBLE:  # Its input may have zones.
            self._factor, operand = operand.parameters[0], operand.inputs[0]
        elif self._is_double:  # The words of both signs would not fit one digit.
            self._shift = _DROPPED_DOUBLE_BIT_COUNT
        is_stored = operand.opcode == Opcode.LOAD and not operand.search and operand.parameters[0] >= 0
        self._column_index = operand.parameters[0] if is_stored else None
        operand = shift_operand(operand, self._shift) if self._shift else operand
        if not order.is_descending:
            bounds = -operand.maximum, -operand.minimum
            operand = Operand(Opcode.ADD, (operand, operand), (-1, 0), "BIGINT", *bounds, operand.is_nullable)
        self._bounds = operand.minimum, operand.maximum
        self._has_nulls_first = order.has_nulls_first
        if operand.is_nullable and order.has_nulls_first:
            if operand.maximum == MAX_WORD:
                raise UnsupportedError
            inputs = (Operand(Opcode.IS_NULL, (operand,)), build_constant(operand.maximum + 1), operand)
            operand = Operand(
                Opcode.IF, inputs, (0, 0), "BIGINT", operand.minimum, operand.maximum + 1, False
            )
            self._column_index = None
        self.ranked = operand

    def convert_threshold(self, value: int | float | bytes | None) -> tuple[int, bool]:
        """Return a digit that every row as good as `value` reaches, and whether it stands for `value`.

        If no row can be that good, it may be 1 above the greatest digit.
        """
        (low, high), is_exact = self._bounds, not self._is_double
        if value is None:
            return high + 2 - low if self._has_nulls_first else 0, True
        if isinstance(value, bytes):
            string = pa.scalar(value, pa.large_binary())
            is_exact = pc.equal(self._strings, string).true_count > 0
            word = self._sign * pc.less(self._strings, string).true_count
        elif isinstance(value, float) and not self._shift:
            word, is_exact = math.floor(self._sign * value * self._factor), False
        elif isinstance(value, float):
            words = encode_words(pa.array([value]))
            assert words is not None
            word = self._sign * (int(words[0]) >> self._shift) - 1  # -0.0 and 0.0 tie, and are adjacent.
        else:
            word = self._sign * value
        return min(max(word, low), high + 1) + 1 - low, is_exact and low <= word <= high

    def bound_blocks(self, plan: ScanPlan) -> np.ndarray:
        """Return the greatest digit that each block of the first pass can have."""
        selection, ranked = plan.passes[0].selection, self.ranked
        if self._column_index is None:
            return np.full(len(selection.blocks), ranked.domain_size - 1)
        best_words = self._sign * (
            selection.read_zones(self._column_index)[int(self._sign > 0)] >> self._shift
        )
        return best_words.clip(ranked.minimum - 1, ranked.maximum) - (ranked.minimum - 1)


class _Score:
    """It has as many digits as fit a word."""

    def __init__(self, scan: ViewScan, request: ScanRequest) -> None:
        assert request.top
        self._plan = scan.plan
        self._digits: list[_Digit] = []
        for item in request.top.order:
            operand = self._compile_row_bound(scan, request, item)
            digit, sizes = _Digit(operand, item), (other.ranked.domain_size for other in self._digits)
            if self._digits and math.prod(sizes) * digit.ranked.domain_size >= MAX_WORD:
                break
            self._digits.append(digit)
        self._operand = combine_operands([digit.ranked for digit in self._digits])
        self._unit = (self._operand.maximum + 1) // self._digits[0].ranked.domain_size

    def list_best_groups(
        self, group_hash: Operand, threshold: Threshold, max_count: int
    ) -> tuple[Words, bool]:
        """Return the best groups with a row that reaches `threshold`, and whether those are all.

        Each round reads the most promising blocks, and raises the least score that the later rounds need.
        """
        least_score, is_complete = self._convert_threshold(threshold), True
        best_digits = self._digits[0].bound_blocks(self._plan)
        pending, block_count = np.arange(len(best_digits)), _FIRST_BLOCK_COUNT
        hashes = scores = np.empty(0, np.int64)
        while len(pending := pending[best_digits[pending] >= least_score // self._unit]):
            is_read = np.zeros(len(best_digits), np.bool_)
            if (pending_digits := best_digits[pending]).min() == pending_digits.max():
                is_read[pending[:: len(pending) // block_count + 1]] = True
            else:
                is_read[pending[_find_greatest(pending_digits, block_count)]] = True
            found = self._score_groups(self._plan.select_blocks(is_read), group_hash, least_score)
            hashes, scores = np.append(hashes, found[0]), np.append(scores, found[1])
            order = np.argsort(-scores)
            rows = order[np.sort(np.unique(hashes[order], return_index=True)[1])]
            if len(rows) > max_count:
                least_score, is_complete = int(scores[rows[max_count]]) + 1, False
            hashes, scores = hashes[rows[:max_count]], scores[rows[:max_count]]
            pending, block_count = pending[~is_read[pending]], _BLOCK_COUNT_FACTOR * block_count
        return hashes, is_complete

    @staticmethod
    def _compile_row_bound(scan: ViewScan, request: ScanRequest, order: GroupOrder) -> Operand:
        if (call := request.get_aggregate(order.index)) is None:
            return _compile_finite(scan, scan.binder.bind_value(request.values[order.index]))
        if call.is_distinct:
            key = scan.plan.compiler.compile_value(scan.binder.bind_value(call.arguments[0]))
            is_null = Operand(Opcode.IS_NULL, (key,))
            return Operand(Opcode.IN_RANGE, (is_null,), (0, 0), "BIGINT", is_nullable=False)
        argument = _lower_aggregate(scan, AggregateCall("max", call.arguments[:1], call.filter)).argument
        assert argument
        return _compile_finite(scan, argument)

    def _convert_threshold(self, threshold: Threshold) -> int:
        score, unit = 0, self._operand.maximum + 1
        for digit, value in zip(self._digits, threshold, strict=False):
            number, is_exact = digit.convert_threshold(value)
            unit //= digit.ranked.domain_size
            score += number * unit
            if not is_exact or number == digit.ranked.domain_size:
                break
        return score

    def _score_groups(self, plan: ScanPlan, group_hash: Operand, least_score: int) -> tuple[Words, Words]:
        first, filters = self._digits[0].ranked, [Filter(self._operand, least_score, MAX_WORD)]
        if least_digit := least_score // self._unit:  # This filter reads one column.
            filters.insert(0, Filter(first, first.minimum - 1 + least_digit, MAX_WORD))
        states = GroupStates(plan.add_filters(filters), group_hash)
        states.add_maximum(self._operand, 1)
        states.compute_states(has_keys=True)
        return states.numbers, states.get_maxima(self._operand, 1) ^ NULL_WORD
