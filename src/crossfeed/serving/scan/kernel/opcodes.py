"""The instruction set."""

from enum import IntEnum, auto

BUCKET_MICROSECONDS = 15 * 60 * 10**6
SCRATCH_REGISTER_COUNT = 3
HASH_BIT_COUNT = 61
HIGH_LIMB_EXPONENT, LOW_LIMB_EXPONENT = 10, 72
ROUNDING_MODES = ("trunc", "floor", "ceil", "round")


class Opcode(IntEnum):
    """An instruction is `opcode, target, a, b, c, p, q`: four registers and two parameters.

    Results are NULL where an input is, unless SQL says otherwise. `target` differs from the inputs, and
    instructions without a result may overwrite it too.
    """

    LOAD = auto()  # Column p.
    ADDRESS = auto()
    GATHER = auto()  # Element a - q of table p, or element 0 if there is no such one.
    EXTRACT = auto()  # The same, of a table whose elements are the bit fields of one word.
    MEMBER = auto()  # Whether table p, from `build_word_set`, has a.
    TEST_BIT = auto()  # Bit a - q of table p, or bit 0 if there is no such one.
    CONSTANT = auto()  # p.
    BUCKET = auto()  # a // BUCKET_MICROSECONDS.
    ADD = auto()  # a * p + b * q.
    MULTIPLY = auto()
    QUOTIENT = auto()  # The part at place q of a / b, whose scales are the bytes of p. NULL if b is 0.
    DIVIDE = auto()  # a / b for b > 0, rounded by the function ROUNDING_MODES[p]. The result is below 2**50.
    SHIFT = auto()  # a >> p.
    CLAMP = auto()  # The word in p..q that is nearest to a.
    TO_DOUBLE = auto()  # a / p.
    ADD_DOUBLES = auto()  # a + b * q.
    MULTIPLY_DOUBLES = auto()
    DIVIDE_DOUBLES = auto()
    FLOOR = auto()  # Of a double that is not negative, as an integer, minus p.
    LIMB = auto()  # The double a in units of 2**-p, less any higher limb. NULL if two limbs cannot hold a.
    LESS = auto()
    EQUAL = auto()
    IN_RANGE = auto()  # p <= a <= q.
    IS_NULL = auto()
    LOGICAL = auto()  # a AND b if p is 0, and a OR b if it is 1.
    COMBINE = auto()  # a * p + max(b, q) - q: appends a digit to a group's key.
    HASH = auto()  # Of the words a and b. The result has HASH_BIT_COUNT bits, even for NULL.
    IF = auto()
    SKIP_INSIDE = auto()  # Skips the next LOAD and FILTER if the column's zone is within p..q.
    SKIP_CONSTANT = auto()  # Does the next LOAD, BUCKET and GATHER at once, if a block has one result.
    FILTER = auto()  # Keeps the rows with p <= a <= q.
    MASK = auto()  # The same, but it never compacts the selection, so the registers stay valid.
    COMPACT = auto()
    EMIT = auto()  # To row p of the output.
    ZONE = auto()  # Writes the least and the greatest a of the unmasked rows to the block's row of table p.
    SET_BITS = auto()  # Sets bit a of table p, which threads share unless q is 1.
    INDEX_GROUPS = auto()  # Group a has state a + 1, and masked rows state 0, in one of q + 1 sets of p.
    ONE_GROUP = auto()  # All rows have state 1. `INCREMENT` cannot follow it.
    HASH_GROUPS = auto()  # States are assigned in order, and each ends with its group's key a.
    INCREMENT = auto()  # Element p + a of the group's state.
    ACCUMULATE = auto()  # Adds the first q of a, b and c to the elements from p on, modulo 2**64.
    SUM_DOUBLES = auto()  # This and the next update element p, and ignore NULLs.
    MAXIMUM = auto()  # Of a * q, minus NULL_WORD and unsigned, so that a new state stands for NULL.


class Counter(IntEnum):
    """The elements of `counters`."""

    NEXT_BLOCK = 0
    GROUP_COUNT = 1
    OUTPUT_ROW_COUNT = 2
