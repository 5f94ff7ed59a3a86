"""Computes a scan's aggregates from the states of its groups."""

import functools
import math
from collections.abc import Callable, Sequence
from contextlib import suppress

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import build_array, normalize_key
from crossfeed.model.deltas import get_data_name
from crossfeed.model.types import get_carried_type
from crossfeed.serving.scan.distinct_summaries import summarize_bitmaps
from crossfeed.serving.scan.group_states import GroupStates
from crossfeed.serving.scan.kernel import Opcode
from crossfeed.serving.scan.key_ranges import compute_in_ranges
from crossfeed.serving.scan.operands import (
    MemoryLimitError,
    Operand,
    UnsupportedError,
    combine_operands,
    decode_operand,
    get_exact_limits,
    shift_operand,
    split_combined,
)
from crossfeed.serving.scan.plan import ScanPlan
from crossfeed.serving.scan.quantiles import Quantiles, estimate_quantile_bytes
from crossfeed.serving.scan.rows import estimate_row_count
from crossfeed.serving.scan.sorted_values import (
    count_distinct_words,
    list_distinct_words,
    summarize_distinct_words,
)
from crossfeed.serving.scan_requests import Aggregate, Value
from crossfeed.serving.store.words import MAX_WORD, NULL_WORD, encode_words
from crossfeed.serving.work_classes import MAX_UNRESERVED_BYTES, admit_work

_LIMB_BITS = 31
_MAX_BITMAP_BITS_PER_ROW = 64  # With more, sorting is faster.
_SMALL_BIT_COUNT = 2**25
_MAX_RENUMBERED_GROUP_COUNT = 2**24

ResultReader = Callable[[], pa.Array]
"""Returns an aggregate's value for each group, once the states are computed."""


def compute_groups(
    plan: ScanPlan,
    keys: Sequence[Value],
    aggregates: Sequence[Aggregate],
    filter_groups: Callable[[pa.Table], pa.Table],
) -> pa.Table:
    """Return the values of `keys`, then of `aggregates`. Raises UnsupportedError.

    `filter_groups` gets all groups, in any number of parts and threads.
    """
    if plan.residual_indexes or plan.residual_view_filters:
        raise UnsupportedError
    key_operands = [_check_equality(plan.compiler.compile_key(key)) for key in keys]
    for argument in filter(None, (aggregate.argument for aggregate in aggregates)):
        plan.compiler.compile_value(argument)  # Threads then only read the compiler's cache.

    def compute_part(part: ScanPlan, operands: list[Operand]) -> pa.Table:
        states = GroupStates(part, combine_operands(operands))
        readers = _add_aggregates(states, aggregates)
        states.compute_states(has_keys=bool(keys))
        arrays = [*split_combined(states.numbers, operands), *(read_result() for read_result in readers)]
        return filter_groups(pa.table(arrays, [get_data_name(index) for index in range(len(arrays))]))

    value_keepers = [item for item in aggregates if item.function not in ("count", "sum", "min", "max")]
    state_bytes = 8 * (2 + len(aggregates))
    byte_count = _estimate_memory(plan, combine_operands(key_operands), state_bytes, value_keepers)
    arguments = (key_operands, state_bytes, bool(value_keepers), compute_part)
    if (max_bytes := admit_work(plan.max_row_count, byte_count, can_split=True)) < math.inf:
        with suppress(MemoryLimitError):  # The result, or one group, needs more.
            return compute_in_ranges(plan.limit_state_bytes(int(max_bytes)), *arguments)
        admit_work(plan.max_row_count, byte_count)
    return compute_in_ranges(plan, *arguments)


def _estimate_memory(
    plan: ScanPlan, group: Operand, state_bytes: int, value_keepers: Sequence[Aggregate]
) -> int:
    """Return the bytes of the groups' states, and of the values that `value_keepers` keep."""

    def estimate_value_bytes(aggregate: Aggregate, row_count: int) -> int:
        sorted_bytes = 8 * row_count
        if aggregate.function == "count_distinct" and aggregate.argument:
            bit_count = (group.maximum + 1) * plan.compiler.compile_value(aggregate.argument).domain_size
            return min(bit_count // 8, sorted_bytes)
        is_quantile = aggregate.function.startswith("quantile")
        return estimate_quantile_bytes(group.maximum + 1, row_count) if is_quantile else sorted_bytes

    def estimate_bytes(row_count: int) -> int:
        value_bytes = sum(estimate_value_bytes(item, row_count) for item in value_keepers)
        return min(group.maximum, plan.max_group_count, row_count) * state_bytes + value_bytes

    byte_count = estimate_bytes(plan.max_row_count)
    return estimate_bytes(estimate_row_count(plan)) if byte_count > MAX_UNRESERVED_BYTES else byte_count


def _add_aggregates(states: GroupStates, aggregates: Sequence[Aggregate]) -> list[ResultReader]:
    plan, decode_once = states.plan, functools.cache(decode_operand)
    quantiles: dict[Operand, Quantiles] = {}

    def add_aggregate(aggregate: Aggregate) -> ResultReader:
        function, argument = aggregate.function, aggregate.argument
        coded = states.group if argument is None else plan.compiler.compile_value(argument)
        if function in ("min", "max"):
            return _add_extremum(states, decode_once(coded), 1 if function == "max" else -1)
        if function == "count_distinct" and aggregate.is_summarized:  # Codes differ between shards.
            return _add_distinct_summary(states, _check_equality(decode_once(coded)))
        if function == "count_distinct":
            return _add_distinct_count(states, _check_equality(coded))
        if function == "count":
            # A sum of the same values counts them too.
            counted = decode_once(coded) if Aggregate("sum", argument) in aggregates else coded
            states.add_count(counted)
            return lambda: pa.array(states.get_counts(counted))
        if function == "sum":
            return _add_sum(states, decode_once(coded))
        if function == "value_counts":
            return _add_value_counts(states, decode_once(coded))
        if coded not in quantiles:
            quantiles[coded] = Quantiles(states, decode_once(coded))
        return quantiles[coded].add_quantile(aggregate)

    return list(map(add_aggregate, aggregates))


def _add_extremum(states: GroupStates, operand: Operand, sign: int) -> ResultReader:
    if operand.minimum == operand.maximum:
        states.add_count(operand)
        return lambda: operand.decode_values(np.where(states.get_counts(operand), operand.minimum, NULL_WORD))
    states.add_maximum(operand, sign)
    return lambda: operand.decode_values((states.get_maxima(operand, sign) ^ NULL_WORD) * sign)


def _check_equality(operand: Operand) -> Operand:
    """Return `operand`, if distinct words of it are distinct values."""
    if operand.sql_type in ("FLOAT", "DOUBLE"):
        values = operand.dictionary
        if values is None or pc.count_distinct(normalize_key(values)).as_py() < len(values):
            raise UnsupportedError
    elif operand.sql_type not in (get_carried_type(operand.sql_type), "UUID", "HUGEINT"):
        raise UnsupportedError
    return operand


def _add_bitmaps(states: GroupStates, operand: Operand, null_word: int) -> Callable[[], np.ndarray | None]:
    """Return a function for a row of bits per group, or None if sorting is better. Bit 0 is for `null_word`.

    If few of the possible groups occur, a second pass sets the bits of only those.
    """
    plan, stride = states.plan, (operand.maximum - null_word) // 64 * 64 + 64
    count_rows = functools.cache(lambda: estimate_row_count(plan))

    def is_affordable(group_count: int) -> bool:
        bit_count = group_count * stride
        if bit_count > min(_MAX_BITMAP_BITS_PER_ROW * plan.max_row_count, 8 * plan.context.max_state_bytes):
            return False
        return bit_count <= _SMALL_BIT_COUNT or bit_count <= _MAX_BITMAP_BITS_PER_ROW * count_rows()

    def add_bitmap(target: GroupStates) -> np.ndarray:
        inputs, bit_count = (target.group, operand), (target.group.maximum + 1) * stride
        bit_index = Operand(Opcode.COMBINE, inputs, (stride, null_word), maximum=bit_count - 1)
        return target.add_bitmap(bit_index).reshape(-1, stride // 64)

    states.needs_order, domain_size = True, states.group.maximum + 1
    is_sparse = domain_size * stride > _SMALL_BIT_COUNT and 4 * plan.max_group_count < domain_size
    if (
        first_bitmaps := add_bitmap(states) if not is_sparse and is_affordable(domain_size) else None
    ) is None:
        states.add_count(operand)

    def read_bitmaps() -> np.ndarray | None:
        numbers = states.numbers
        if first_bitmaps is not None:
            bitmaps = first_bitmaps if len(first_bitmaps) == len(numbers) else first_bitmaps[numbers]
        elif len(numbers) and domain_size <= _MAX_RENUMBERED_GROUP_COUNT and is_affordable(len(numbers)):
            (table := np.zeros(domain_size, np.uint32))[numbers] = np.arange(1, len(numbers) + 1)
            bounds = (0, len(numbers) - 1, False)
            index = Operand(Opcode.GATHER, (states.group,), (0, 0), "BIGINT", *bounds, table=(table, -1))
            bitmaps = add_bitmap(renumbered := GroupStates(plan, index))
            renumbered.compute_states(has_keys=True)
        else:
            return None
        bitmaps[:, 0] &= ~np.uint64(1)
        return bitmaps

    return read_bitmaps


def _add_distinct_count(states: GroupStates, operand: Operand) -> ResultReader:
    read_bitmaps = _add_bitmaps(states, operand, operand.minimum - 1)

    def read_counts() -> pa.Array:
        if (bitmaps := read_bitmaps()) is None:
            return pa.array(count_distinct_words(states, operand))
        return pa.array(np.bitwise_count(bitmaps).sum(axis=1, dtype=np.int64))

    return read_counts


def _add_distinct_summary(states: GroupStates, operand: Operand) -> ResultReader:
    first_number = (operand.minimum - 1) >> 6
    read_bitmaps = _add_bitmaps(states, operand, first_number << 6)

    def read_summaries() -> pa.Array:
        if (bitmaps := read_bitmaps()) is not None:
            return summarize_bitmaps(bitmaps, first_number)
        return summarize_distinct_words(states, operand)

    return read_summaries


def _add_value_counts(states: GroupStates, operand: Operand) -> ResultReader:
    # The conversion keeps the order, and its input has fewer bits to sort.
    source = operand.inputs[0] if operand.opcode == Opcode.TO_DOUBLE else operand
    states.add_count(source)
    states.needs_order = True

    def read_lists() -> pa.Array:
        groups, words, counts = list_distinct_words(states, source)
        if source is not operand:
            converted = encode_words(pa.array(words / operand.parameters[0]))
            if converted is None or ((converted[1:] == converted[:-1]) != (words[1:] == words[:-1])).any():
                raise UnsupportedError
            words = converted
        if counts.max(initial=0) >= 2**31:
            raise UnsupportedError
        cells = pa.StructArray.from_arrays([words, counts.astype(np.int32)], ["word", "count"])
        return pa.LargeListArray.from_arrays(
            np.searchsorted(groups, np.arange(len(states.numbers) + 1)), cells
        )

    return read_lists


def _add_sum(states: GroupStates, operand: Operand) -> ResultReader:
    """A sum is exact if it fits 63 bits. Otherwise, the sum of its words' high bits determines the rest."""
    states.add_count(operand)
    if operand.sql_type in ("FLOAT", "DOUBLE"):
        states.add_double_sum(operand)
        return lambda: build_array(
            pa.float64(), [states.get_double_sums(operand)], states.get_counts(operand) > 0
        )
    if (limits := get_exact_limits(operand.sql_type)) is None:
        raise UnsupportedError
    limbs = [operand]
    while max(-limbs[-1].minimum, limbs[-1].maximum) * states.plan.max_row_count >= 2**62:
        limbs.append(shift_operand(limbs[-1], _LIMB_BITS))
    for limb in limbs:
        states.add_sum(limb)

    def read_sums() -> pa.Array:
        low = states.get_sums(limbs[-1]) << 1 >> 1
        high = low >> 63
        for limb in reversed(limbs[:-1]):
            high = high << _LIMB_BITS | (low.view(np.uint64) >> 64 - _LIMB_BITS).view(np.int64)
            shifted = low << _LIMB_BITS
            # Fewer than 2**32 remainders add up to less than 2**63.
            low = shifted + ((states.get_sums(limb) - shifted) & MAX_WORD)
            high += low.view(np.uint64) < shifted.view(np.uint64)
        validity = states.get_counts(operand) > 0
        return build_array(pa.decimal128(38, limits[0]), [np.stack([low, high], axis=1)], validity)

    return read_sums
