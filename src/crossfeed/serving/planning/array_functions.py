"""Functions of Arrow arrays that give exactly DuckDB's result, or raise one of `EVALUATION_ERRORS`."""

from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import widen_decimals
from crossfeed.serving.encoding.values import format_decimals
from crossfeed.serving.planning.plan import MergedColumn
from crossfeed.serving.store.words import NULL_WORD, encode_words

MAX_ROW_COUNT = 20_000
# A sum of `MAX_ROW_COUNT` such values has at most 38 digits. Arrow does not report an overflow.
_MAX_SUMMAND_PRECISION = 33
_MAX_OPERAND_PRECISION = 37
_ARITHMETIC_FUNCTIONS = {"+": "add_checked", "-": "subtract_checked", "*": "multiply_checked"}


class InexactError(Exception):
    """Arrow's result could differ from DuckDB's."""


EVALUATION_ERRORS = (InexactError, KeyError, ValueError, pa.ArrowNotImplementedError)

Operand = Callable[[Mapping[str, pa.Array]], pa.Array]
"""Computes a column from others, which are given by name."""


class SortKey(NamedTuple):
    operand: Operand
    is_descending: bool
    has_nulls_first: bool


def cast_values(values: pa.Array, arrow_type: pa.DataType) -> pa.Array:
    if values.type == arrow_type:
        return values
    if pa.types.is_large_string(values.type) and pa.types.is_decimal(arrow_type):
        require((pc.max(pc.binary_length(values)).as_py() or 0) + arrow_type.scale <= 38)  # No overflow.
        return values.cast(arrow_type)
    require(is_exact_number(values.type))
    if pa.types.is_integer(values.type):  # Arrow requires room for every value of the type.
        values = values.cast(pa.decimal128(20, 0))
    if pa.types.is_large_string(arrow_type):
        texts = format_decimals(values)
        require(texts is not None and values.type.scale < values.type.precision)  # DuckDB omits the zero.
        return texts
    require(is_exact_number(arrow_type))
    return widen_decimals(values, arrow_type).cast(arrow_type)


def compute_arithmetic(operator: str, arrow_type: pa.DataType, left: pa.Array, right: pa.Array) -> pa.Array:
    """Compute on exact numbers in 256 bits. The result must fit `arrow_type` without rounding."""
    require(all(map(is_exact_number, (arrow_type, left.type, right.type))))
    scales = [getattr(item.type, "scale", 0) for item in (left, right)]
    require(getattr(arrow_type, "scale", 0) == (sum(scales) if operator == "*" else max(scales)))
    operands = [
        item.cast(pa.decimal256(_MAX_OPERAND_PRECISION, scale))
        for item, scale in zip((left, right), scales, strict=True)
    ]
    return pc.call_function(_ARITHMETIC_FUNCTIONS[operator], operands).cast(arrow_type)


def merge_groups(columns: Mapping[str, pa.Array], merge: Sequence[MergedColumn]) -> dict[str, pa.Array]:
    """Return the columns of `merge`. `columns` have at most `MAX_ROW_COUNT` partial groups."""
    inputs, keys, aggregates, result_types = {}, [], [], {}
    for name, function, input_name in map(msgspec.structs.astuple, merge):
        inputs[name] = values = columns[input_name]
        require(not pa.types.is_floating(values.type))
        if function == "key":
            keys.append(name)
            continue
        aggregates.append((name, "sum" if function == "count" else function))
        if function == "sum":
            scale = getattr(values.type, "scale", 0)
            inputs[name] = cast_values(values, pa.decimal128(_MAX_SUMMAND_PRECISION, scale))
            result_types[name] = pa.decimal128(38, scale)
    groups = pa.table(inputs).group_by(keys, use_threads=False).aggregate(aggregates)
    results = {name: groups[name].combine_chunks() for name in keys}
    results |= {name: groups[f"{name}_{function}"].combine_chunks() for name, function in aggregates}
    results |= {name: results[name].cast(arrow_type) for name, arrow_type in result_types.items()}
    return results | {
        item.name: results[item.name].fill_null(0) for item in merge if item.function == "count"
    }


def sort_rows(columns: Mapping[str, pa.Array], order: Sequence[SortKey]) -> pa.Array:
    keys = []
    for operand, is_descending, has_nulls_first in order:
        values = operand(columns)
        if pa.types.is_floating(values.type):  # Arrow sorts NaN with the NULLs.
            require_finite_doubles(values)
        if has_nulls_first and values.null_count:
            keys.append((values.is_valid(), "ascending"))
        keys.append((values, "descending" if is_descending else "ascending"))
    batch = pa.record_batch({str(index): values for index, (values, _) in enumerate(keys)})
    return pc.sort_indices(batch, [(str(index), direction) for index, (_, direction) in enumerate(keys)])


def convert_to_floats(values: pa.Array) -> np.ndarray:
    """Return approximations of numbers, and 0 for NULL."""
    if (words := encode_words(values) if pa.types.is_decimal(values.type) else None) is None:
        return values.cast(pa.float64(), safe=False).fill_null(0).to_numpy()
    return np.where(words == NULL_WORD, 0, words) / 10.0**values.type.scale  # Arrow's cast is slower.


def normalize_type(values: pa.Array) -> pa.Array:
    if pa.types.is_string(values.type):
        return values.cast(pa.large_string())
    if pa.types.is_decimal64(values.type):
        return values.cast(pa.decimal128(values.type.precision, values.type.scale))
    return values.dictionary_decode() if pa.types.is_dictionary(values.type) else values


def is_exact_number(arrow_type: pa.DataType) -> bool:
    return bool(pa.types.is_integer(arrow_type) or pa.types.is_decimal(arrow_type))


def require(condition: bool) -> None:
    if not condition:
        raise InexactError


def require_finite_doubles(values: pa.Array) -> pa.Array:
    require(pa.types.is_float64(values.type) and not pc.is_finite(values).false_count)
    return values


def divide_doubles(dividends: pa.Array, counts: pa.Array) -> pa.Array:
    require(pa.types.is_integer(counts.type))
    return require_finite_doubles(pc.divide(require_finite_doubles(dividends), counts.cast(pa.float64())))
