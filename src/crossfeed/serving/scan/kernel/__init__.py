"""The scan kernel: an interpreter of vector instructions over blocks of words.

See journal/decisions/serving/scan-kernel.md.

A register holds one word for each *selected* row of the block. Rows that are deleted or have failed a filter
stay selected, with a cleared mask, so that loops have no branches. Once many are, the selection is compacted,
which invalidates all registers. No instruction can fail or read out of bounds on a masked row, and the
compiler emits arithmetic only where bounds prove that it does not overflow on the others.
"""

from crossfeed.serving.scan.kernel.interpreter import run_program
from crossfeed.serving.scan.kernel.opcodes import (
    BUCKET_MICROSECONDS,
    HASH_BIT_COUNT,
    HIGH_LIMB_EXPONENT,
    LOW_LIMB_EXPONENT,
    ROUNDING_MODES,
    SCRATCH_REGISTER_COUNT,
    Counter,
    Opcode,
)
from crossfeed.serving.scan.kernel.scalars import hash_words
from crossfeed.serving.scan.kernel.selection import count_bits
from crossfeed.serving.scan.kernel.states import merge_states, rehash_groups
from crossfeed.serving.scan.kernel.word_sets import add_bits, build_word_set

__all__ = [
    "BUCKET_MICROSECONDS",
    "HASH_BIT_COUNT",
    "HIGH_LIMB_EXPONENT",
    "LOW_LIMB_EXPONENT",
    "ROUNDING_MODES",
    "SCRATCH_REGISTER_COUNT",
    "Counter",
    "Opcode",
    "add_bits",
    "build_word_set",
    "count_bits",
    "hash_words",
    "merge_states",
    "rehash_groups",
    "run_program",
]
