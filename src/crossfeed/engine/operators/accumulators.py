"""The accumulators of an aggregate. A batch, a step and a group's state are all *differences*, which add up.

Sums are exact, so deleting a row undoes its insertion, and no result depends on the order of the changes.
"""

import decimal
from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, build_array, find_representatives
from crossfeed.columnar.group_sums import WIDE_WORD_COUNT, add_by_group, build_totals, count_by_group
from crossfeed.columnar.hashing import assign_group_ids_by_hash
from crossfeed.model.errors import DataError
from crossfeed.model.operations import Accumulator

_EXACT_CONTEXT = decimal.Context(prec=decimal.MAX_PREC, Emax=decimal.MAX_EMAX, Emin=decimal.MIN_EMIN)
_MANTISSA_BIT_COUNT, _EXPONENTS_PER_BIN = 53, 64


def get_difference_type(state_type: pa.DataType) -> pa.DataType:
    """A sum's change, or one range's part of it, can have more digits than the sum."""
    return pa.decimal256(76, state_type.scale) if pa.types.is_decimal(state_type) else state_type


def compute_differences(
    accumulator: Accumulator,
    values: pa.Array | None,
    deleted_count: int,
    group_ids: Indexes,
    group_count: int,
    result_type: pa.DataType,
) -> pa.Array:
    """Return each group's difference of a count or a sum. The first `deleted_count` rows are deleted."""
    if accumulator.function == "count":
        return count_by_group(values, deleted_count, group_ids, group_count)
    assert values is not None
    if values.type == pa.float64():
        return _add_doubles(values, deleted_count, group_ids, group_count)
    if pa.types.is_decimal(values.type) and result_type == pa.large_string():
        wide_type = get_difference_type(values.type)
        totals = add_differences([(values, group_ids)], group_count, wide_type, deleted_count)
        return totals.cast(result_type)
    return add_differences([(values, group_ids)], group_count, result_type, deleted_count)


def add_differences(
    parts: Sequence[tuple[pa.Array, Indexes]],
    group_count: int,
    result_type: pa.DataType,
    negated_count: int = 0,
) -> pa.Array:
    """Return each group's sum of `parts`, which have numbers and their groups.

    The first `negated_count` numbers of each part are subtracted.
    """
    if result_type == pa.large_string():
        numbers = [decimal.Decimal(0)] * group_count
        for values, group_ids in parts:
            for row, (group_id, text) in enumerate(zip(group_ids.tolist(), values.to_pylist(), strict=True)):
                combine = _EXACT_CONTEXT.subtract if row < negated_count else _EXACT_CONTEXT.add
                numbers[group_id] = combine(numbers[group_id], decimal.Decimal(text or 0))
        return pa.array(list(map(_format_number, numbers)), result_type)
    totals = np.zeros((group_count, WIDE_WORD_COUNT if pa.types.is_decimal(result_type) else 1), np.int64)
    for values, group_ids in parts:
        add_by_group(totals, values, negated_count, group_ids)
    try:
        return build_totals(totals, result_type)
    except pa.ArrowInvalid:
        raise DataError("a sum has more than 38 digits") from None


def sum_exactly(values: Sequence[float | str | None]) -> str:
    """Return what an `exact_sum` of `values` holds."""
    with decimal.localcontext(_EXACT_CONTEXT):
        return _format_number(sum((decimal.Decimal(value or 0) for value in values), decimal.Decimal(0)))


def _add_doubles(values: pa.Array, negated_count: int, group_ids: Indexes, group_count: int) -> pa.Array:
    """A finite double is an integer of 117 bits times 2 ** (64 * bin), so each bin has an integer sum."""
    fractions, exponents = np.frexp(values.fill_null(0).to_numpy())
    mantissas = np.ldexp(fractions, _MANTISSA_BIT_COUNT).astype(np.int64)
    bins, shifts = np.divmod(exponents.astype(np.int64) - _MANTISSA_BIT_COUNT, _EXPONENTS_PER_BIN)
    words = np.column_stack([mantissas << shifts, mantissas >> np.minimum(64 - shifts, 63)])
    sum_ids, sum_count = assign_group_ids_by_hash([pa.array(group_ids * _EXPONENTS_PER_BIN + bins)])
    totals, rows = np.zeros((sum_count, WIDE_WORD_COUNT), np.int64), find_representatives(sum_ids, sum_count)
    add_by_group(totals, build_array(pa.decimal128(38, 0), [words], None), negated_count, sum_ids)
    numbers = [decimal.Decimal(0)] * group_count
    units = {item: _get_power_of_two(item * _EXPONENTS_PER_BIN) for item in set(bins[rows].tolist())}
    integers = (int.from_bytes(item, "little", signed=True) for item in totals.view("V32").ravel().tolist())
    for group_id, item, total in zip(group_ids[rows].tolist(), bins[rows].tolist(), integers, strict=True):
        numbers[group_id] = _EXACT_CONTEXT.fma(total, units[item], numbers[group_id])
    return pa.array(list(map(_format_number, numbers)), pa.large_string())


def _get_power_of_two(exponent: int) -> decimal.Decimal:
    return decimal.Decimal(2**exponent) if exponent >= 0 else _EXACT_CONTEXT.scaleb(5**-exponent, exponent)


def _format_number(number: decimal.Decimal) -> str:
    return f"{_EXACT_CONTEXT.normalize(number):f}"
