"""Frames many rows as messages in one pass. Arrow would copy each value three times."""

from collections.abc import Sequence

import numba
import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import build_array, get_offsets_and_data, get_validity
from crossfeed.columnar.intrinsics import (
    as_pointer,
    get_address,
    load_byte,
    load_word,
    store_word,
    swap_bytes,
)

_HEADER_SIZE, _LENGTH_SIZE = 7, 4


def frame_many_rows(columns: Sequence[pa.Array], message_type: bytes) -> pa.Array:
    """Return a DataRow message, with `message_type`, for each row of the non-empty binary `columns`."""
    columns = [column.cast(pa.large_binary()) for column in columns]
    arrays = list(map(get_offsets_and_data, columns))
    masks = [get_validity(column) if column.null_count else None for column in columns]
    addresses = [
        (offsets.ctypes.data, data.ctypes.data, 0 if mask is None else mask.ctypes.data)
        for (offsets, data), mask in zip(arrays, masks, strict=True)
    ]
    max_size = len(columns[0]) * (_HEADER_SIZE + _LENGTH_SIZE * len(columns))
    max_size += sum(offsets[-1] - offsets[0] for offsets, _ in arrays)
    starts, messages = np.empty(len(columns[0]) + 1, np.int64), np.empty(max_size, np.uint8)
    _write_rows(message_type[0], np.array(addresses, np.int64), starts, messages)
    return build_array(pa.large_binary(), [starts, messages], None)


@numba.njit(inline="always")
def _write_length(address: int, length: int) -> None:
    as_pointer(address, np.uint32)[0] = swap_bytes(np.uint64(length)) >> np.uint64(32)


@numba.njit(inline="always")
def _copy_bytes(target: int, source: int, length: int) -> None:
    """Most values are short, and two overlapping copies of a fixed size need no loop."""
    if length >= 8:
        for index in range(0, length - 8, 8):
            store_word(target + index, load_word(source + index))
        store_word(target + length - 8, load_word(source + length - 8))
    elif length >= 4:
        as_pointer(target, np.uint32)[0] = as_pointer(source, np.uint32)[0]
        as_pointer(target + length - 4, np.uint32)[0] = as_pointer(source + length - 4, np.uint32)[0]
    elif length:
        for index in (0, length >> 1, length - 1):
            as_pointer(target, np.uint8)[index] = load_byte(source + index)


@numba.njit(cache=True, nogil=True)
def _write_rows(message_type: int, addresses: np.ndarray, starts: np.ndarray, messages: np.ndarray) -> None:
    """`addresses` has those of each column's offsets, its bytes, and its validity if it has a NULL."""
    address, starts[0] = get_address(messages), 0
    for row in range(len(starts) - 1):
        header, address = as_pointer(address, np.uint8), address + _HEADER_SIZE
        header[0], header[5], header[6] = message_type, len(addresses) >> 8, len(addresses) & 255
        for column in range(len(addresses)):
            offsets, validity = as_pointer(addresses[column, 0], np.int64), addresses[column, 2]
            length = offsets[row + 1] - offsets[row] if not validity or load_byte(validity + row) else -1
            _write_length(address, length)
            _copy_bytes(address + _LENGTH_SIZE, addresses[column, 1] + offsets[row], max(length, 0))
            address += _LENGTH_SIZE + max(length, 0)
        starts[row + 1] = address - get_address(messages)
        _write_length(get_address(messages) + starts[row] + 1, starts[row + 1] - starts[row] - 1)
