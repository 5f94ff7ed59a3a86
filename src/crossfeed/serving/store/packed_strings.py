"""Smaller forms of strings that have no dictionary. The Arrow type of the packed array says which it is."""

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import build_array, get_offsets_and_data, view_buffer

_DIGIT_PAIRS = np.frombuffer(bytes(range(256)).hex().encode(), np.uint16)
_BYTES_BY_DIGIT_PAIR = np.full(2**16, 256, np.uint16)
_BYTES_BY_DIGIT_PAIR[_DIGIT_PAIRS] = np.arange(256)


def pack_strings(array: pa.Array) -> pa.Array:
    """Halve the offsets of text. Hexadecimal text of one length, such as ObjectIds, needs none at all."""
    if array.type != pa.large_string():
        return array
    offsets, data = get_offsets_and_data(array)
    length = int(offsets[1] - offsets[0])
    if length in range(2, 130, 2) and not array.null_count and (np.diff(offsets) == length).all():
        pairs = data[offsets[0] : offsets[-1]].view(np.uint16)
        if (
            _BYTES_BY_DIGIT_PAIR[pairs[: length // 2]].max() < 256
            and (values := _BYTES_BY_DIGIT_PAIR[pairs]).max() < 256
        ):
            return build_array(
                pa.binary(length // 2), [values.astype(np.uint8).reshape(len(array), -1)], None
            )
    return array.cast(pa.string()) if offsets[-1] < 2**31 else array


def unpack_strings(array: pa.Array) -> pa.Array:
    if pa.types.is_fixed_size_binary(array.type) and not pa.types.is_decimal(array.type):
        width = array.type.byte_width
        values = view_buffer(array.buffers()[1], np.dtype(np.uint8), array.offset * width, len(array) * width)
        return build_array(
            pa.large_string(), [np.arange(len(array) + 1) * 2 * width, _DIGIT_PAIRS[values]], None
        )
    return array.cast(pa.large_string()) if array.type == pa.string() else array
