"""Smaller forms of strings that have no dictionary. The Arrow type of the packed array says which it is."""

import re
from collections.abc import Sequence

import numba
import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import (
    Indexes,
    Mask,
    build_array,
    get_offsets_and_data,
    get_validity,
    view_buffer,
)
from crossfeed.columnar.intrinsics import get_address, prefetch_line

_memmove = numba.types.ExternalFunction("memmove", numba.int64(numba.int64, numba.int64, numba.int64))
_DIGIT_PAIRS = np.frombuffer(bytes(range(256)).hex().encode(), np.uint16)
_BYTES_BY_DIGIT_PAIR = np.full(2**16, 256, np.uint16)
_BYTES_BY_DIGIT_PAIR[_DIGIT_PAIRS] = np.arange(256)


@numba.njit(cache=True, nogil=True)
def _translate_values(table: np.ndarray, values: np.ndarray, results: np.ndarray) -> bool:
    """Return false at the first result that does not fit. NumPy would widen `values` to 8 bytes."""
    for index in range(len(values)):
        results[index] = table[values[index]]
        if results[index] != table[values[index]]:
            return False
    return True


@numba.njit(cache=True, nogil=True)
def _copy_strings(addresses: np.ndarray, offsets: np.ndarray, data: np.ndarray) -> None:
    for row in range(len(addresses)):
        prefetch_line(addresses[min(row + 16, len(addresses) - 1)])
        _memmove(get_address(data) + offsets[row], addresses[row], offsets[row + 1] - offsets[row])


def gather_strings(arrays: Sequence[pa.Array], rows: Indexes) -> pa.Array:
    """Return `rows` of the concatenation of `arrays`. Arrow would copy the bytes two or three times."""
    buffers = list(map(get_offsets_and_data, arrays))
    addresses = np.concatenate([offsets[:-1] + data.ctypes.data for offsets, data in buffers])
    lengths = np.concatenate([offsets[1:] - offsets[:-1] for offsets, _ in buffers])
    np.cumsum(lengths.take(rows), out=(offsets := np.zeros(len(rows) + 1, np.int64))[1:])
    _copy_strings(addresses.take(rows), offsets, data := np.empty(offsets[-1], np.uint8))
    has_nulls = any(array.null_count for array in arrays)
    validity = np.concatenate(list(map(get_validity, arrays))).take(rows) if has_nulls else None
    return build_array(arrays[0].type, [offsets, data], validity)


def find_null_rows(packed: pa.Array) -> Mask:
    """Return which rows of a result of `pack_strings` are NULL."""
    if not pa.types.is_struct(packed.type):
        return ~get_validity(packed)
    positions = packed.field("position").to_numpy()
    is_null = np.ones(positions[-1], np.bool_)
    is_null[positions[:-1]] = False
    return is_null


def pack_strings(array: pa.Array) -> pa.Array:
    """Halve the offsets of text. Hexadecimal text of one length, such as ObjectIds, needs none at all.

    If most rows are NULL, keep only the others, with their positions, and then a NULL with the row count.
    """
    if array.type != pa.large_string():
        return array
    if 2 * array.null_count <= len(array) + 2:
        return _pack_dense_strings(array)
    positions = np.append(np.flatnonzero(get_validity(array)), len(array)).astype(np.uint32)
    values = array.take(pa.array(positions, mask=positions == len(array)))
    return pa.StructArray.from_arrays([positions, _pack_dense_strings(values)], ["position", "value"])


def _pack_dense_strings(array: pa.Array) -> pa.Array:
    sample = array[int(get_validity(array).argmax())].as_py() or ""
    if re.fullmatch("([0-9a-f]{2}){1,64}", sample):
        length = len(sample)
        offsets, data = get_offsets_and_data(array.fill_null("0" * length) if array.null_count else array)
        if (np.diff(offsets) == length).all():
            values = np.empty((len(array), length // 2), np.uint8)
            if _translate_values(
                _BYTES_BY_DIGIT_PAIR, data[offsets[0] : offsets[-1]].view(np.uint16), values.ravel()
            ):
                return build_array(pa.binary(length // 2), [values], get_validity(array))
    return array.cast(pa.string()) if array.get_total_buffer_size() < 2**31 else array


def _find_sparse_indexes(stored_positions: np.ndarray, positions: Indexes | None) -> Indexes:
    null_index = len(stored_positions) - 1
    if positions is not None:
        indexes = np.searchsorted(stored_positions, positions.astype(np.uint32))
        return np.where(stored_positions[indexes] == positions, indexes, null_index)
    indexes = np.full(stored_positions[null_index], null_index)
    indexes[stored_positions[:null_index]] = np.arange(null_index)
    return indexes


def unpack_strings(array: pa.Array, positions: Indexes | None = None) -> pa.Array:
    """The inverse of `pack_strings`, for the rows at `positions`, or by default all."""
    if pa.types.is_struct(array.type):
        array, positions = array.field(1), _find_sparse_indexes(array.field(0).to_numpy(), positions)
    array = array if positions is None else array.take(positions)
    if pa.types.is_fixed_size_binary(array.type):
        width, validity = array.type.byte_width, get_validity(array)
        values = view_buffer(array.buffers()[1], np.dtype(np.uint8), array.offset * width, len(array) * width)
        _translate_values(_DIGIT_PAIRS, values, pairs := np.empty(len(values), np.uint16))
        return build_array(pa.large_string(), [np.arange(len(array) + 1) * 2 * width, pairs], validity)
    return array.cast(pa.large_string()) if array.type == pa.string() else array
