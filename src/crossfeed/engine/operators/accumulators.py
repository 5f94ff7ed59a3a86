"""The accumulators of an aggregate. A row, a step and a group's state are all *differences*, which add up.

Sums are exact, so deleting a row undoes its insertion, and no result depends on the order of the changes.
"""

import decimal
from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import Indexes, Mask, get_validity
from crossfeed.model.errors import DataError
from crossfeed.model.operations import Accumulator

_EXACT_CONTEXT = decimal.Context(prec=decimal.MAX_PREC, Emax=decimal.MAX_EMAX, Emin=decimal.MIN_EMIN)


def get_difference_type(state_type: pa.DataType) -> pa.DataType:
    """A sum's change, or one range's part of it, can have more digits than the sum."""
    return pa.decimal256(76, state_type.scale) if pa.types.is_decimal(state_type) else state_type


def convert_to_state(total: pa.Array, state_type: pa.DataType) -> pa.Array:
    try:
        return total.cast(state_type)
    except pa.ArrowInvalid:
        raise DataError("a sum has more than 38 digits") from None


def compute_differences(
    accumulator: Accumulator, arguments: Sequence[pa.Array], is_added: Mask, result_type: pa.DataType
) -> pa.Array:
    """Return what each added or deleted row contributes. NULL is no contribution."""
    if accumulator.function == "count":
        return pa.array(np.where(is_added, 1, -1) * (get_validity(arguments[0]) if arguments else 1))
    [values] = arguments
    if accumulator.function == "value":
        return pc.if_else(is_added, values, None)
    if accumulator.function == "sum":
        values = values.cast(result_type)
        return pc.if_else(is_added, values, pc.negate(values))
    numbers = (decimal.Decimal(value or 0) for value in values.to_pylist())
    signed = (
        item if sign else item.copy_negate() for item, sign in zip(numbers, is_added.tolist(), strict=True)
    )
    return pa.array(list(map(str, signed)), result_type)


def add_differences(differences: pa.Array, group_ids: Indexes, group_count: int) -> pa.Array:
    """Return each group's sum of the `differences` of a count or a sum."""
    if differences.null_count == len(differences):
        return pa.nulls(group_count, differences.type)
    if differences.type == pa.int64():
        return pa.array(np.bincount(group_ids, differences.fill_null(0).to_numpy()).astype(np.int64))
    if differences.type == pa.large_string():
        totals = [decimal.Decimal(0)] * group_count
        for group_id, text in zip(group_ids.tolist(), differences.to_pylist(), strict=True):
            totals[group_id] = _EXACT_CONTEXT.add(totals[group_id], decimal.Decimal(text or 0))
        return pa.array(list(map(_format_number, totals)), differences.type)
    rows = pa.table({"group": group_ids, "value": differences})
    sums = rows.group_by("group", use_threads=False).aggregate([("value", "sum")]).sort_by("group")
    return sums["value_sum"].combine_chunks()


def sum_exactly(values: Sequence[float | str | None]) -> str:
    """Return what an `exact_sum` of `values` holds."""
    with decimal.localcontext(_EXACT_CONTEXT):
        return _format_number(sum((decimal.Decimal(value or 0) for value in values), decimal.Decimal(0)))


def _format_number(number: decimal.Decimal) -> str:
    return f"{_EXACT_CONTEXT.normalize(number):f}"
