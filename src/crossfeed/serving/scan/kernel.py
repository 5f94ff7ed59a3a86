"""The scan kernel: an interpreter of vector instructions over blocks of words.

See journal/decisions/serving/scan-kernel.md.

A register holds one word for each *selected* row of the block. Rows that are deleted or have failed a filter
stay selected, with a cleared mask, so that loops have no branches. Once many are, the selection is compacted,
which invalidates all registers. No instruction can fail or read out of bounds on a masked row, and the
compiler emits arithmetic only where bounds prove that it does not overflow on the others.
"""

from enum import IntEnum, auto
from typing import Any

import numba
import numpy as np
from numba import types
from numba.cpython.unsafe.numbers import trailing_zeros
from numba.extending import intrinsic

from crossfeed.columnar.intrinsics import as_pointer, get_address, prefetch_line, store_word
from crossfeed.model.exact.quotients import compute_quotient_part
from crossfeed.serving.store.delete_bitmaps import PAGE_SIZE
from crossfeed.serving.store.packed_words import unpack_block
from crossfeed.serving.store.segments import BLOCK_ROW_COUNT, BLOCKS_PER_SEGMENT
from crossfeed.serving.store.words import MAX_WORD, NULL_WORD

BUCKET_MICROSECONDS = 15 * 60 * 10**6
SCRATCH_REGISTER_COUNT = 3
HIGH_LIMB_EXPONENT, LOW_LIMB_EXPONENT = 10, 72
ROUNDING_MODES = ("trunc", "floor", "ceil", "round")
_BYTES_BY_BITS = (1 - np.unpackbits(np.arange(256, dtype=np.uint8), bitorder="little")).view(np.int64)
_SET_BIT_INDEXES = np.argsort(_BYTES_BY_BITS.view(np.uint8).reshape(256, 8), kind="stable")
_POSITION_WORDS_BY_BITS = _SET_BIT_INDEXES.astype(np.uint16).view(np.int64)
_POSITION_WORD_STEP = 0x0008000800080008
_COUNTS_BY_BITS = np.bitwise_count(np.arange(256))
_BYTES_TO_BITS_FACTOR = 0x0102040810204080  # Moves the low bit of each byte to the highest byte.
_MAX_COMPACTED_SHARE = 0.6
_MAX_SPARSE_ROW_COUNT = BLOCK_ROW_COUNT // 4
_MAX_CACHED_STATE_BYTES = 1 << 20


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
    IF = auto()
    SKIP_INSIDE = auto()  # Skips the next LOAD and FILTER if the column's zone is within p..q.
    SKIP_CONSTANT = auto()  # Does the next LOAD, BUCKET and GATHER at once, if a block has one result.
    FILTER = auto()  # Keeps the rows with p <= a <= q.
    COMPACT = auto()
    EMIT = auto()  # To row p of the output.
    ZONE = auto()  # Writes the least and the greatest a of the unmasked rows to the block's row of table p.
    SET_BITS = auto()  # Sets bit a of table p, which threads may share.
    INDEX_GROUPS = auto()  # Group a has state a + 1, and masked rows state 0, in one of q + 1 sets of p.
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


@intrinsic
def _or_atomically(typing_context: Any, pointer: Any, word: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        builder.atomic_rmw("or", *arguments, "monotonic")

    return types.void(pointer, types.int64), generate


@intrinsic
def count_bits(typing_context: Any, word: Any) -> Any:
    return types.int64(types.int64), lambda context, builder, signature, arguments: builder.ctpop(*arguments)


@numba.njit(inline="always")
def _to_double(word: int) -> float:
    return np.int64(word ^ ((word >> 63) & MAX_WORD)).view(np.float64)


@numba.njit(inline="always")
def _to_word(value: float) -> Any:
    bits = np.float64(value).view(np.int64)
    return bits ^ ((bits >> 63) & MAX_WORD)


@numba.njit
def _fill_if_constant(zone: Any, table: Any, null_bucket: int, out: Any, count: int) -> bool:
    first = zone[0] // BUCKET_MICROSECONDS - null_bucket
    length = zone[1] // BUCKET_MICROSECONDS - null_bucket + 1 - first
    if first < 1 or first + length > table[3] or length > count:
        return False
    unpack_block(table, first, out, True, out, length)
    word, differences = out[0], 0
    for index in range(length):
        differences |= out[index] ^ word
    for row in range(count):
        out[row] = word
    return differences == 0


@numba.njit(error_model="numpy")
def _divide(opcode: int, out: Any, a: Any, b: Any, p: int, count: int) -> None:
    if opcode == Opcode.DIVIDE:
        for row in range(count):
            # Integer division has no vector instruction. The estimate is off by one at most.
            dividend, divisor = abs(a[row]) & MAX_WORD, max(b[row], 1)
            quotient = np.int64(min(dividend / divisor, 2.0**60))
            remainder = dividend - quotient * divisor
            error = np.int64(remainder >= divisor) - np.int64(remainder < 0)
            quotient, remainder = quotient + error, remainder - error * divisor
            is_negative = a[row] < 0
            is_directed = (p == 1) & is_negative | (p == 2) & ~is_negative
            quotient += is_directed & (remainder > 0) | (p == 3) & (remainder >= divisor - remainder)
            out[row] = (
                NULL_WORD if min(a[row], b[row]) == NULL_WORD else -quotient if is_negative else quotient
            )
    elif opcode == Opcode.DIVIDE_DOUBLES:
        for row in range(count):
            word = _to_word(_to_double(a[row]) / _to_double(b[row]))
            out[row] = NULL_WORD if min(a[row], b[row]) == NULL_WORD else word
    elif opcode == Opcode.FLOOR:
        for row in range(count):
            value = _to_double(a[row])
            out[row] = np.int64(value) - p if abs(value) < 2.0**62 else NULL_WORD
    else:
        for row in range(count):
            value = _to_double(a[row]) * 2.0**HIGH_LIMB_EXPONENT
            low = (value - np.trunc(value)) * 2.0 ** (LOW_LIMB_EXPONENT - HIGH_LIMB_EXPONENT)
            is_exact = (abs(value) < 2.0**62) & (low == np.trunc(low))
            out[row] = np.int64(value if p == HIGH_LIMB_EXPONENT else low) if is_exact else NULL_WORD


@numba.njit
def _list_live_rows(page: Any, positions: Any, mask: Any, count: int) -> int:
    """If few of `count` rows are live in `page`, select those and return their number. Else return -1."""
    live_count = 0
    for index in range(PAGE_SIZE // 8):
        live_count += count_bits(~page[index])
    if live_count > _MAX_SPARSE_ROW_COUNT:
        return -1
    live_count = 0
    for index in range(PAGE_SIZE // 8):
        bits = ~page[index]
        while bits:
            row = 64 * index + trailing_zeros(bits)
            positions[live_count], mask[live_count] = row, 1
            live_count += row < count
            bits &= bits - 1
    return live_count


@numba.njit
def _compute(opcode: int, out: Any, a: Any, b: Any, c: Any, p: int, q: int, count: int) -> None:
    if opcode == Opcode.CONSTANT:
        for row in range(count):
            out[row] = p
    elif opcode == Opcode.BUCKET:
        for row in range(count):
            # Integer division has no vector instruction. The estimate is off by one at most.
            bucket = np.int64(a[row] * (1 / BUCKET_MICROSECONDS))
            remainder = a[row] - bucket * BUCKET_MICROSECONDS
            bucket += np.int64(remainder >= BUCKET_MICROSECONDS) - np.int64(remainder < 0)
            bucket -= np.int64(remainder < -BUCKET_MICROSECONDS)
            out[row] = NULL_WORD if a[row] == NULL_WORD else bucket
    elif opcode == Opcode.ADD:
        for row in range(count):
            out[row] = NULL_WORD if min(a[row], b[row]) == NULL_WORD else a[row] * p + b[row] * q
    elif opcode == Opcode.MULTIPLY:
        for row in range(count):
            out[row] = NULL_WORD if min(a[row], b[row]) == NULL_WORD else a[row] * b[row]
    elif opcode == Opcode.SHIFT:
        for row in range(count):
            out[row] = NULL_WORD if a[row] == NULL_WORD else a[row] >> p
    elif opcode == Opcode.CLAMP:
        for row in range(count):
            out[row] = NULL_WORD if a[row] == NULL_WORD else min(max(a[row], p), q)
    elif opcode == Opcode.TO_DOUBLE:
        for row in range(count):
            out[row] = NULL_WORD if a[row] == NULL_WORD else _to_word(np.divide(a[row], p))
    elif opcode == Opcode.ADD_DOUBLES:
        for row in range(count):
            word = _to_word(_to_double(a[row]) + _to_double(b[row]) * q)
            out[row] = NULL_WORD if min(a[row], b[row]) == NULL_WORD else word
    elif opcode == Opcode.MULTIPLY_DOUBLES:
        for row in range(count):
            word = _to_word(_to_double(a[row]) * _to_double(b[row]))
            out[row] = NULL_WORD if min(a[row], b[row]) == NULL_WORD else word
    elif opcode in (Opcode.DIVIDE, Opcode.DIVIDE_DOUBLES, Opcode.FLOOR, Opcode.LIMB):
        _divide(opcode, out, a, b, p, count)
    elif opcode == Opcode.LESS:
        for row in range(count):
            out[row] = NULL_WORD if min(a[row], b[row]) == NULL_WORD else np.int64(a[row] < b[row])
    elif opcode == Opcode.QUOTIENT:
        for row in range(count):
            is_null = min(a[row], b[row]) == NULL_WORD or b[row] == 0
            out[row] = NULL_WORD if is_null else compute_quotient_part(a[row], p >> 8, b[row], p & 255, q)
    elif opcode == Opcode.EQUAL:
        for row in range(count):
            out[row] = NULL_WORD if min(a[row], b[row]) == NULL_WORD else np.int64(a[row] == b[row])
    elif opcode == Opcode.IN_RANGE:
        for row in range(count):
            out[row] = NULL_WORD if a[row] == NULL_WORD else np.int64((p <= a[row]) & (a[row] <= q))
    elif opcode == Opcode.IS_NULL:
        for row in range(count):
            out[row] = a[row] == NULL_WORD
    elif opcode == Opcode.LOGICAL:
        for row in range(count):
            out[row] = p if (a[row] == p) | (b[row] == p) else min(a[row], b[row])
    elif opcode == Opcode.COMBINE:
        for row in range(count):
            out[row] = a[row] * p + (max(b[row], q) - q)
    else:
        for row in range(count):
            if_true, if_false = b[row], c[row]
            out[row] = if_true if a[row] == 1 else if_false


@numba.njit
def _look_up(opcode: int, out: Any, a: Any, table: Any, null_word: int, count: int) -> None:
    """The descriptor of `EXTRACT` has the fields in place of an address, and a width in bits."""
    fields, width, base, length = table[0], table[1], table[2], np.uint64(table[3])
    for row in range(count):
        element = np.uint64(a[row]) - np.uint64(null_word)
        out[row] = element if element < length else np.uint64(0)
    if opcode == Opcode.GATHER:
        unpack_block(table, 0, out, False, out, count)
    else:
        for row in range(count):
            code = (fields >> out[row] * width) & ((1 << width) - 1)
            out[row] = NULL_WORD if code == 0 else code + base


@numba.njit
def _test_bits(words: Any, bit_count: int, out: Any, a: Any, first_word: int, count: int) -> None:
    for row in range(count):
        index = np.uint64(a[row]) - np.uint64(first_word)
        out[row] = index if index < np.uint64(bit_count) else np.uint64(0)
    for row in range(count):
        out[row] = (words[out[row] >> 6] >> (out[row] & 63)) & 1


@numba.njit(cache=True, nogil=True)
def add_bits(bitmap: np.ndarray, indexes: np.ndarray) -> None:
    for index in indexes:
        bitmap[index >> 6] |= 1 << (index & 63)


@numba.njit
def _write_zone(zone: Any, a: Any, mask: Any, count: int) -> None:
    least, greatest = MAX_WORD, NULL_WORD
    for row in range(count):
        word = a[row]
        least = min(least, word if mask[row] else MAX_WORD)
        greatest = max(greatest, word if mask[row] else NULL_WORD)
    zone[0], zone[1] = least, greatest


@numba.njit
def _set_bits(address: int, a: Any, mask: Any, missing: Any, count: int) -> None:
    """Most bits are set already. Threads that only read a cache line can share it."""
    words, missing_count = as_pointer(address, np.int64), 0
    for row in range(count):
        missing[row] = (a[row] & -np.int64(mask[row])) >> 6
    for row in range(count):
        missing[row] = words[missing[row]]
    for row in range(count):
        missing[row] = ~(missing[row] >> (a[row] & 63)) & mask[row]
    for row in range(count):
        is_missing, missing[missing_count] = missing[row], a[row]
        missing_count += is_missing
    for row in range(missing_count):
        _or_atomically(as_pointer(address + 8 * (missing[row] >> 6), np.int64), 1 << (missing[row] & 63))


@numba.njit(inline="always")
def _add_wrapping(left: int, right: int) -> Any:
    return np.int64(np.uint64(left) + np.uint64(right))


@numba.njit
def _accumulate(state: Any, offsets: Any, a: Any, b: Any, c: Any, term_count: int, count: int) -> None:
    if term_count == 1:
        for row in range(count):
            state[offsets[row]] = _add_wrapping(state[offsets[row]], a[row])
    elif term_count == 2:
        for row in range(count):
            offset = offsets[row]
            first, second = _add_wrapping(state[offset], a[row]), _add_wrapping(state[offset + 1], b[row])
            state[offset], state[offset + 1] = first, second
    else:
        for row in range(count):
            offset = offsets[row]
            first, second = _add_wrapping(state[offset], a[row]), _add_wrapping(state[offset + 1], b[row])
            third = _add_wrapping(state[offset + 2], c[row])
            state[offset], state[offset + 1], state[offset + 2] = first, second, third


@numba.njit
def _sum_selected(total: int, a: Any, mask: Any, count: int) -> int:
    for row in range(count):
        total = _add_wrapping(total, a[row] & -np.int64(mask[row]))
    return total


@numba.njit(fastmath={"reassoc"})
def _sum_doubles(
    state: Any, offsets: Any, has_one_group: bool, a: Any, mask: Any, terms: Any, count: int
) -> None:
    total = 0.0
    for row in range(count):
        term = _to_double(a[row] & -np.int64((a[row] != NULL_WORD) & mask[row]))
        terms[row], total = term, total + term
    if has_one_group:
        state[offsets[0]] += total
    else:
        for row in range(count):
            state[offsets[row]] += terms[row]


@numba.njit
def _update_maximum(
    state: Any, offsets: Any, has_one_group: bool, a: Any, sign: int, mask: Any, ranks: Any, count: int
) -> None:
    greatest = np.uint64(0)
    for row in range(count):
        rank = ((np.uint64(a[row]) * np.uint64(sign)) ^ np.uint64(2**63)) & np.uint64(-np.int64(mask[row]))
        ranks[row], greatest = rank, max(greatest, rank)
    if has_one_group:
        ranks[0], count = greatest, 1
    # Few rows raise their group's maximum. A loop without stores to the states finds them.
    for start in range(0, count, 64):
        raised_rows = np.uint64(0)
        for row in range(start, min(start + 64, count)):
            raised_rows |= np.uint64(ranks[row] > state[offsets[row]]) << np.uint64(row & 63)
        while raised_rows:
            row = start + trailing_zeros(np.int64(raised_rows))
            state[offsets[row]] = max(state[offsets[row]], ranks[row])
            raised_rows &= raised_rows - np.uint64(1)


@numba.njit
def _index_groups(
    groups: Any, mask: Any, offsets: Any, set_size: int, set_mask: int, width: int, count: int
) -> bool:
    """Return whether all unmasked rows have one group. `offsets[0]` is then that group's."""
    least, greatest = MAX_WORD, 0
    for row in range(count):
        number = (groups[row] + 1) & -np.int64(mask[row])
        offsets[row] = (number + (row & set_mask) * set_size) * width
        least, greatest = min(least, (number - 1) & MAX_WORD), max(greatest, number)
    if least == greatest - 1:
        offsets[0] = greatest * width
    return least == greatest - 1


@numba.njit(inline="always")
def _get_home(key: int, bucket_count: int) -> Any:
    return np.int64((np.uint64(key) * np.uint64(0x9E3779B97F4A7C15)) >> np.uint64(32)) & (bucket_count - 1)


@numba.njit
def _find_bucket(members: Any, bucket_count: int, word: int) -> int:
    bucket = _get_home(word, bucket_count)
    while members[bucket] != NULL_WORD and members[bucket] != word:
        bucket = (bucket + 1) & (bucket_count - 1)
    return bucket


@numba.njit(cache=True, nogil=True)
def _add_members(members: np.ndarray, words: np.ndarray) -> None:
    for word in words:
        members[_find_bucket(members, len(members), word)] = word


def build_word_set(words: np.ndarray) -> np.ndarray:
    """Return a hash table so sparse that a miss is a predictable branch."""
    _add_members(members := np.full(max(16 << len(words).bit_length(), 2048), NULL_WORD), words)
    return members


@numba.njit(cache=True, nogil=True)
def rehash_groups(states: np.ndarray, group_count: int, buckets: np.ndarray) -> None:
    """Fill the empty `buckets`, whose length is a power of two, with the numbers of the states."""
    for group in range(1, group_count + 1):
        bucket = _get_home(states[group, -1], len(buckets))
        while buckets[bucket]:
            bucket = (bucket + 1) & (len(buckets) - 1)
        buckets[bucket] = group


@numba.njit
def _hash_groups(
    keys: Any, offsets: Any, count: int, states: np.ndarray, buckets: np.ndarray, group_count: int
) -> int:
    for row in range(count):
        offsets[row] = _get_home(keys[row], len(buckets))
        prefetch_line(get_address(buckets) + 4 * offsets[row])
    for row in range(count):
        prefetch_line(get_address(states) + states.strides[0] * buckets[offsets[row]])
    for row in range(count):
        bucket = offsets[row]
        while buckets[bucket] and states[buckets[bucket], -1] != keys[row]:
            bucket = (bucket + 1) & (len(buckets) - 1)
        if not buckets[bucket]:
            group_count += 1
            buckets[bucket], states[group_count, -1] = group_count, keys[row]
        offsets[row] = buckets[bucket] * states.shape[1]
    return group_count


@numba.njit
def _compact(
    mask_address: int, positions_address: int, is_dense: bool, scratch_address: int, count: int
) -> int:
    mask, mask_words = as_pointer(mask_address, np.uint8), as_pointer(mask_address, np.uint64)
    address, kept_count = positions_address if is_dense else scratch_address, 0
    positions, rows = as_pointer(positions_address, np.uint16), as_pointer(address, np.uint16)
    for row in range(count, count + 8):
        mask[row] = 0
    for index in range((count + 7) >> 3):
        bits = (mask_words[index] * np.uint64(_BYTES_TO_BITS_FACTOR)) >> np.uint64(56)
        for half in range(2):
            word = _POSITION_WORDS_BY_BITS[bits, half] + index * _POSITION_WORD_STEP
            store_word(address + 2 * kept_count + 8 * half, word)
        kept_count += _COUNTS_BY_BITS[bits]
    for row in range(0 if is_dense else kept_count):
        positions[row] = positions[rows[row]]
    for row in range(kept_count):
        mask[row] = 1
    return kept_count


@numba.njit(cache=True, nogil=True)
def run_program(
    program: np.ndarray,
    blocks: np.ndarray,
    segments: np.ndarray,
    columns: np.ndarray,
    tables: np.ndarray,
    page_table: np.ndarray,
    pages: np.ndarray,
    registers: np.ndarray,
    states: np.ndarray,
    buckets: np.ndarray,
    output: np.ndarray,
    counters: np.ndarray,
) -> None:
    """Run `program` on the next of `blocks`, until they end or `states` or `output` may fill up.

    Args:
        blocks: Addresses divided by `BLOCK_ROW_COUNT`, in the order of `segments`.
        segments: The number and the row count of each.
        columns: By segment and column: a descriptor, then the address of the zones, or 0 if it has NULLs.
        tables: A descriptor, then the length.
        registers: Has `SCRATCH_REGISTER_COUNT` more than `program` uses.
    """
    scratch, register_size = get_address(registers), registers.strides[0]
    mask_address = scratch + (len(registers) - 1) * register_size
    mask, mask_words = as_pointer(mask_address, np.uint8), as_pointer(mask_address, np.int64)
    positions_address = mask_address - register_size
    positions = as_pointer(positions_address, np.uint16)
    offsets = as_pointer(mask_address - 2 * register_size, np.int64)
    segment = 0
    for block in blocks[counters[Counter.NEXT_BLOCK.value] :]:
        group_count, output_count = (
            counters[Counter.GROUP_COUNT.value],
            counters[Counter.OUTPUT_ROW_COUNT.value],
        )
        if (len(buckets) and group_count + BLOCK_ROW_COUNT >= len(states)) or (
            len(output) and output_count + BLOCK_ROW_COUNT > output.shape[1]
        ):
            return
        counters[Counter.NEXT_BLOCK.value] += 1
        while segments[segment, 0] != block // BLOCKS_PER_SEGMENT:
            segment += 1
        start = block % BLOCKS_PER_SEGMENT * BLOCK_ROW_COUNT
        count, is_dense = min(segments[segment, 1] - start, BLOCK_ROW_COUNT), True
        page_address = get_address(pages) + page_table[block] * PAGE_SIZE
        has_masked_rows, has_one_group, next_index = page_table[block] != 0, False, 0
        page, live_count = as_pointer(page_address, np.uint8), -1
        if has_masked_rows:
            live_count = _list_live_rows(as_pointer(page_address, np.int64), positions, mask, count)
        if live_count >= 0:
            count, is_dense, has_masked_rows = live_count, False, False
        for index in range(PAGE_SIZE if is_dense else 0):
            mask_words[index] = _BYTES_BY_BITS[page[index]]
        is_sequential = blocks[min(counters[Counter.NEXT_BLOCK.value], len(blocks) - 1)] == block + 1
        while next_index < len(program) and count:
            instruction = as_pointer(get_address(program) + next_index * program.strides[0], np.int64)
            next_index += 1
            opcode, target, p, q = instruction[0], instruction[1], instruction[5], instruction[6]
            out_address = scratch + target * register_size
            out = as_pointer(out_address, np.int64)
            a = as_pointer(scratch + instruction[2] * register_size, np.int64)
            b = as_pointer(scratch + instruction[3] * register_size, np.int64)
            c = as_pointer(scratch + instruction[4] * register_size, np.int64)
            state_address = get_address(states) + 8 * p
            if opcode == Opcode.LOAD:
                address = get_address(columns) + segment * columns.strides[0] + p * columns.strides[1]
                column = as_pointer(address, np.int64)
                unpack_block(column, start, positions, is_dense, out, count)
                # The hardware does not prefetch past the end of a block while other instructions run.
                size = abs(column[1]) * BLOCK_ROW_COUNT
                for offset in range(size, 2 * size if is_sequential and 64 * count >= size else 0, 64):
                    prefetch_line(column[0] + abs(column[1]) * start + offset)
            elif opcode == Opcode.ADDRESS:
                for row in range(count):
                    out[row] = block * BLOCK_ROW_COUNT + (row if is_dense else positions[row])
            elif opcode <= Opcode.EXTRACT:
                table = as_pointer(get_address(tables) + p * tables.strides[0], np.int64)
                _look_up(opcode, out, a, table, q, count)
            elif opcode == Opcode.MEMBER:
                members = as_pointer(tables[p, 0], np.int64)
                for row in range(count):
                    is_member = members[_find_bucket(members, tables[p, 3], a[row])] == a[row]
                    out[row] = NULL_WORD if a[row] == NULL_WORD else np.int64(is_member)
            elif opcode == Opcode.TEST_BIT:
                _test_bits(as_pointer(tables[p, 0], np.int64), 64 * tables[p, 3], out, a, q, count)
            elif opcode <= Opcode.IF:
                _compute(opcode, out, a, b, c, p, q, count)
            elif opcode == Opcode.SKIP_INSIDE:
                address = columns[segment, program[next_index, 5], 3]
                if address:
                    zone = as_pointer(address + 16 * (block % BLOCKS_PER_SEGMENT), np.int64)
                    next_index += 2 if p <= zone[0] and zone[1] <= q else 0
            elif opcode == Opcode.SKIP_CONSTANT:
                address = columns[segment, program[next_index, 5], 3]
                zone = as_pointer(address + 16 * (block % BLOCKS_PER_SEGMENT), np.int64)
                gather = as_pointer(get_address(program) + (next_index + 2) * program.strides[0], np.int64)
                table = as_pointer(get_address(tables) + gather[5] * tables.strides[0], np.int64)
                out = as_pointer(scratch + gather[1] * register_size, np.int64)
                if address and _fill_if_constant(zone, table, gather[6], out, count):
                    next_index += 3
            elif opcode == Opcode.FILTER:
                kept_count = 0
                for row in range(count):
                    mask[row] &= np.uint8((p <= a[row]) & (a[row] <= q))
                    kept_count += mask[row]
                has_masked_rows = kept_count < count
                if kept_count < _MAX_COMPACTED_SHARE * count:
                    count = (
                        _compact(mask_address, positions_address, is_dense, out_address, count)
                        if kept_count
                        else 0
                    )
                    is_dense = has_masked_rows = False
            elif opcode == Opcode.COMPACT:
                if has_masked_rows:
                    count = _compact(mask_address, positions_address, is_dense, out_address, count)
                    is_dense = has_masked_rows = False
            elif opcode == Opcode.INDEX_GROUPS:
                has_one_group = _index_groups(a, mask, offsets, p, q, states.shape[1], count)
                for row in range(count if states.nbytes > _MAX_CACHED_STATE_BYTES else 0):
                    prefetch_line(get_address(states) + 8 * offsets[row])
            elif opcode == Opcode.HASH_GROUPS:
                counters[Counter.GROUP_COUNT.value] = _hash_groups(
                    a, offsets, count, states, buckets, group_count
                )
            elif opcode == Opcode.EMIT:
                out = as_pointer(get_address(output) + p * output.strides[0] + 8 * output_count, np.int64)
                for row in range(count):
                    out[row] = a[row]
            elif opcode == Opcode.ZONE:
                _write_zone(as_pointer(tables[p, 0] + 16 * block, np.int64), a, mask, count)
            elif opcode == Opcode.SET_BITS:
                _set_bits(tables[p, 0], a, mask, out, count)
            elif opcode == Opcode.INCREMENT:
                state = as_pointer(state_address, np.int64)
                for row in range(count):
                    state[offsets[row] + (a[row] & -np.int64(mask[row]))] += mask[row]
            elif opcode == Opcode.ACCUMULATE and has_one_group:
                state = as_pointer(state_address + 8 * offsets[0], np.int64)
                for index in range(q):
                    state[index] = _sum_selected(state[index], (a, b, c)[index], mask, count)
            elif opcode == Opcode.ACCUMULATE:
                _accumulate(as_pointer(state_address, np.int64), offsets, a, b, c, q, count)
            elif opcode == Opcode.SUM_DOUBLES:
                sums, terms = as_pointer(state_address, np.float64), as_pointer(out_address, np.float64)
                _sum_doubles(sums, offsets, has_one_group, a, mask, terms, count)
            else:
                maxima, ranks = as_pointer(state_address, np.uint64), as_pointer(out_address, np.uint64)
                _update_maximum(maxima, offsets, has_one_group, a, q, mask, ranks, count)
        counters[Counter.OUTPUT_ROW_COUNT.value] += count


@numba.njit(cache=True, nogil=True)
def merge_states(
    target: np.ndarray, source: np.ndarray, groups: np.ndarray, ends: tuple[int, int, int]
) -> None:
    """Add each state of `source` to the one in `target` that `groups` names.

    A state has integer sums, sums of doubles and maxima, up to each of `ends`.
    """
    for row, group in enumerate(groups):
        state = as_pointer(get_address(target) + group * target.strides[0], np.int64)
        terms = as_pointer(get_address(source) + row * source.strides[0], np.int64)
        for index in range(ends[0]):
            state[index] = _add_wrapping(state[index], terms[index])
        for index in range(ends[0], ends[1]):
            total = np.int64(state[index]).view(np.float64) + np.int64(terms[index]).view(np.float64)
            state[index] = np.float64(total).view(np.int64)
        for index in range(ends[1], ends[2]):
            state[index] = max(np.uint64(state[index]), np.uint64(terms[index]))
