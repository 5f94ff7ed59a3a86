"""Smaller forms of strings that have no dictionary. The Arrow type of the packed array says which it is."""

import re

import numba
import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import build_array, get_offsets_and_data, get_validity, view_buffer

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


def pack_strings(array: pa.Array) -> pa.Array:
    """Halve the offsets of text. Hexadecimal text of one length, such as ObjectIds, needs none at all."""
    if array.type != pa.large_string():
        return array
    sample = array[int(get_validity(array).argmax())].as_py() or ""
    if re.fullmatch("([0-9a-f]{2}){1,64}", sample) and 2 * array.null_count < len(array):
        length = len(sample)
        offsets, data = get_offsets_and_data(array.fill_null("0" * length) if array.null_count else array)
        if (np.diff(offsets) == length).all():
            values = np.empty((len(array), length // 2), np.uint8)
            if _translate_values(
                _BYTES_BY_DIGIT_PAIR, data[offsets[0] : offsets[-1]].view(np.uint16), values.ravel()
            ):
                return build_array(pa.binary(length // 2), [values], get_validity(array))
    return array.cast(pa.string()) if array.get_total_buffer_size() < 2**31 else array


def unpack_strings(array: pa.Array) -> pa.Array:
    if pa.types.is_fixed_size_binary(array.type):
        width, validity = array.type.byte_width, get_validity(array)
        values = view_buffer(array.buffers()[1], np.dtype(np.uint8), array.offset * width, len(array) * width)
        _translate_values(_DIGIT_PAIRS, values, pairs := np.empty(len(values), np.uint16))
        return build_array(pa.large_string(), [np.arange(len(array) + 1) * 2 * width, pairs], validity)
    return array.cast(pa.large_string()) if array.type == pa.string() else array
