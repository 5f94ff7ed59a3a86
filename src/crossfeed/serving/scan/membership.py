"""Tests of whether an operand is in a set of values."""

import numpy as np
import pyarrow.compute as pc

from crossfeed.serving.scan.kernel import Opcode, add_bits, build_word_set
from crossfeed.serving.scan.operands import Operand, UnsupportedError, decode_operand
from crossfeed.serving.store.segments import ColumnValues

_MAX_HASHED_KEY_COUNT = 2**17
_SMALL_BITMAP_BYTES, _MAX_BITMAP_BYTES = 256 << 10, 64 << 20


def build_member_test(operand: Operand, values: ColumnValues, has_null: bool = False) -> Operand:
    """Return an operand that is true where `operand` is one of `values`. Raises UnsupportedError."""
    if has_null:
        tests = (build_member_test(operand, values), Operand(Opcode.IS_NULL, (operand,)))
        return Operand(Opcode.LOGICAL, tests, (1, 0))
    if isinstance(values, np.ndarray):
        operand = decode_operand(operand)
    elif operand.dictionary is None:
        raise UnsupportedError
    else:
        values = np.flatnonzero(pc.is_in(operand.dictionary, values).to_numpy(zero_copy_only=False))
    low, high = (int(values.min()), int(values.max())) if len(values) else (0, 0)
    if (high - low) // 8 < min(max(512 * len(values), _SMALL_BITMAP_BYTES), _MAX_BITMAP_BYTES):
        add_bits(bitmap := np.zeros((high - low + 1) // 64 + 1, np.int64), values - (low - 1))
        return Operand(Opcode.TEST_BIT, (operand,), (0, low - 1), table=(bitmap, 0))
    if len(values) > _MAX_HASHED_KEY_COUNT:
        raise UnsupportedError
    return Operand(Opcode.MEMBER, (operand,), table=(build_word_set(values), 0))
