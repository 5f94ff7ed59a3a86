"""Words: the one form in which segments store values and the kernel computes on them.

A word is an int64 that sorts like its value. It is an integer itself, a decimal's unscaled value, a count of
days or microseconds, or a double's bits with those of a negative one inverted. `NULL_WORD` is NULL.
"""

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from crossfeed.columnar.arrays import build_array, get_validity, get_values, is_variable_width

Words = NDArray[np.int64]

NULL_WORD = -(2**63)
MAX_WORD = 2**63 - 1


def _invert_negative(bits: Words) -> Words:
    return bits ^ ((bits >> 63) & MAX_WORD)


NAN_WORD = int(np.float64("nan").view(np.int64))


def encode_words(array: pa.Array) -> Words | None:
    """Return the words of `array`, or None if one of its values has none."""
    arrow_type = array.type
    if is_variable_width(arrow_type):
        return None
    values = get_values(array)
    if pa.types.is_decimal(arrow_type):
        words, high_words = values.view(np.int64).reshape(-1, 2).T
        is_unfit = (high_words != words >> 63) | (words == NULL_WORD)
    elif pa.types.is_floating(arrow_type):
        floats = values.view(f"f{values.itemsize}").astype(np.float64, copy=False)
        words = _invert_negative(floats.view(np.int64))
        is_unfit = np.isnan(floats) & (words != NAN_WORD)
    elif pa.types.is_unsigned_integer(arrow_type) or pa.types.is_boolean(arrow_type):
        words = values.astype(np.int64)
        is_unfit = words < 0
    else:
        words = values.view(f"i{values.itemsize}").astype(np.int64, copy=False)
        is_unfit = words == NULL_WORD
    if array.null_count:
        validity = get_validity(array)
        words, is_unfit = np.where(validity, words, NULL_WORD), is_unfit & validity
    return None if is_unfit.any() else np.require(words, requirements=["C", "W"])


def decode_words(words: Words, arrow_type: pa.DataType) -> pa.Array:
    """The inverse of `encode_words`. `arrow_type` may also be a 64-bit decimal."""
    validity = words != NULL_WORD
    values: np.ndarray
    if pa.types.is_decimal128(arrow_type):
        values = np.stack([words, words >> 63], axis=1)
    elif pa.types.is_floating(arrow_type):
        values = _invert_negative(words).view(np.float64).astype(f"f{arrow_type.byte_width}", copy=False)
    elif pa.types.is_boolean(arrow_type):
        values = words == 1
    else:
        values = np.ascontiguousarray(words, f"i{arrow_type.byte_width}")
    return build_array(arrow_type, [values], None if validity.all() else validity)
