"""Frames many rows as messages in one pass. Arrow would copy each value three times."""

from collections.abc import Sequence

import numba
import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import build_array, get_offsets_and_data, get_validity
from crossfeed.columnar.intrinsics import as_pointer, get_address

_HEADER_SIZE, _LENGTH_SIZE = 7, 4


def frame_many_rows(columns: Sequence[pa.Array], message_type: bytes) -> pa.Array:
    """Return a DataRow message, with `message_type`, for each row of the non-empty binary `columns`."""
    columns = [column.cast(pa.large_binary()) for column in columns]
    lengths = np.empty((len(columns), len(columns[0])), np.int64)
    addresses = np.empty((len(columns), 2), np.int64)
    for index, column in enumerate(columns):
        offsets, data = get_offsets_and_data(column)
        np.subtract(offsets[1:], offsets[:-1], out=lengths[index])
        if column.null_count:
            lengths[index, ~get_validity(column)] = -1
        addresses[index] = offsets.ctypes.data, data.ctypes.data
    sizes = np.maximum(lengths, 0).sum(axis=0) + (_HEADER_SIZE + _LENGTH_SIZE * len(columns))
    np.cumsum(sizes, out=(starts := np.zeros(len(sizes) + 1, np.int64))[1:])
    _write_rows(message_type[0], addresses, lengths, starts, messages := np.empty(starts[-1], np.uint8))
    return build_array(pa.large_binary(), [starts, messages], None)


@numba.njit(inline="always")
def _write_integer(address: int, value: int, size: int) -> None:
    target = as_pointer(address, np.uint8)
    for index in range(size):
        target[index] = (value >> 8 * (size - 1 - index)) & 255


@numba.njit(cache=True, nogil=True)
def _write_rows(
    message_type: int, addresses: np.ndarray, lengths: np.ndarray, starts: np.ndarray, messages: np.ndarray
) -> None:
    """`addresses` has those of each column's offsets and bytes. A length of -1 is NULL."""
    for row in range(len(starts) - 1):
        address = get_address(messages) + starts[row]
        _write_integer(address, message_type, 1)
        _write_integer(address + 1, starts[row + 1] - starts[row] - 1, _LENGTH_SIZE)
        _write_integer(address + 1 + _LENGTH_SIZE, len(addresses), 2)
        address += _HEADER_SIZE
        for column in range(len(addresses)):
            length = lengths[column, row]
            _write_integer(address, length, _LENGTH_SIZE)
            source = as_pointer(
                addresses[column, 1] + as_pointer(addresses[column, 0], np.int64)[row], np.uint8
            )
            target = as_pointer(address + _LENGTH_SIZE, np.uint8)
            for index in range(length):
                target[index] = source[index]
            address += _LENGTH_SIZE + max(length, 0)
