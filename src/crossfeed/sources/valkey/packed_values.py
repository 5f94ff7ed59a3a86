"""The packed value of a hash: a MessagePack array with the bytes of each captured field, or nil."""

import msgspec
import numba
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from crossfeed.columnar.arrays import Indexes, Mask, build_array, get_offsets_and_data

pack_fields = msgspec.msgpack.encode
unpack_fields = msgspec.msgpack.decode

_NIL = 0xC0
_BINARY_8 = 0xC4  # The next two type codes have lengths of 2 and 4 bytes.


def unpack_columns(packed_values: pa.Array, field_count: int) -> list[pa.Array]:
    """Return each field of the binary array `packed_values`. A NULL has NULL in every field."""
    offsets, data = get_offsets_and_data(packed_values)
    header_size = len(pack_fields([None] * field_count)) - field_count
    cursors, ends = offsets[:-1] + header_size, offsets[1:]
    columns = (_read_next_field(data, cursors, ends) for _ in range(field_count))
    return [build_array(pa.large_binary(), buffers, validity) for *buffers, validity in columns]


@numba.njit(cache=True, nogil=True)
def _read_next_field(
    data: NDArray[np.uint8], cursors: Indexes, ends: Indexes
) -> tuple[Indexes, NDArray[np.uint8], Mask]:
    offsets = np.zeros(len(cursors) + 1, np.int64)
    validity = np.zeros(len(cursors), np.bool_)
    for row in range(len(cursors)):
        cursor, length = cursors[row], 0
        if cursor < ends[row] and data[cursor] != _NIL:
            validity[row] = True
            for _ in range(1 << (data[cursor] - _BINARY_8)):
                cursor += 1
                length = length << 8 | data[cursor]
        offsets[row + 1] = offsets[row] + length
        cursors[row] = cursor + 1 + length
    output = np.empty(offsets[-1], np.uint8)
    for row in range(len(cursors)):
        for index in range(offsets[row], offsets[row + 1]):
            output[index] = data[cursors[row] - offsets[row + 1] + index]
    return offsets, output, validity
