"""The scan kernel: an interpreter of vector instructions over blocks of words (journal/scan-kernel.md).

A register holds one word for each *selected* row of the block. Rows that are deleted or have failed a filter
stay selected, with a cleared mask, so that loops have no branches. Once most are, the selection is compacted,
which invalidates all registers. No instruction can fail or read out of bounds on a masked row, and the
compiler emits arithmetic only where bounds prove that it does not overflow on the others.
"""

from enum import IntEnum
from typing import Any

import numba
import numpy as np

from crossfeed.columnar.intrinsics import as_pointer, get_address, prefetch_line
from crossfeed.serving.store.delete_bitmaps import PAGE_SIZE
from crossfeed.serving.store.packed_words import unpack_block
from crossfeed.serving.store.segments import BLOCK_ROW_COUNT, BLOCKS_PER_SEGMENT
from crossfeed.serving.store.words import MAX_WORD, NULL_WORD

BUCKET_MICROSECONDS = 15 * 60 * 10**6
_BYTES_BY_BITS = (1 - np.unpackbits(np.arange(256, dtype=np.uint8), bitorder="little")).view(np.int64)


class Opcode(IntEnum):
    """An instruction is `opcode, target, a, b, c, p, q`: four registers and two parameters.

    Results are NULL where an input is, unless SQL says otherwise.
    """

    LOAD = 0  # Column p.
    CONSTANT = 1  # p.
    ADDRESS = 2
    GATHER = 3  # Element a - q of table p, or element 0 if there is no such one.
    BUCKET = 4  # a // BUCKET_MICROSECONDS.
    ADD = 5  # a * p + b * q.
    MULTIPLY = 6
    TO_DOUBLE = 7  # a / p.
    ADD_DOUBLES = 8  # a + b * q.
    MULTIPLY_DOUBLES = 9
    LESS = 10
    EQUAL = 11
    IN_RANGE = 12  # p <= a <= q.
    IS_NULL = 13
    LOGICAL = 14  # a AND b if p is 0, and a OR b if it is 1.
    IF = 15
    SKIP_INSIDE = 16  # Skips a LOAD and a FILTER if the zone of the column numbered `target` is within p..q.
    FILTER = 17  # Keeps the rows with p <= a <= q.
    COMPACT = 18
    COMBINE = 19  # a * p + max(b, q) - q: appends a digit to a group's key.
    INDEX_GROUPS = 20  # Group a has state a + 1, and masked rows state 0, in one of q + 1 sets of p states.
    HASH_GROUPS = 21  # States are assigned in order, and each starts with its group's key a.
    COUNT = 22  # This and the next three update element p of the state, and ignore NULLs.
    SUM = 23  # The sum is state[p] + state[p + 1] * 2**64.
    SUM_DOUBLES = 24
    MAXIMUM = 25  # Of a * q, minus NULL_WORD and unsigned, so that a new state stands for NULL.
    EMIT = 26  # To row p of the output.
    MEMBER = 27  # Whether table p, from `build_word_set`, has a.
    SKIP_CONSTANT = 28  # Does the next LOAD, BUCKET and GATHER at once, if a block has one result.


class Counter(IntEnum):
    """The elements of `counters`."""

    NEXT_BLOCK = 0
    GROUP_COUNT = 1
    OUTPUT_ROW_COUNT = 2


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
    elif opcode == Opcode.LESS:
        for row in range(count):
            out[row] = NULL_WORD if min(a[row], b[row]) == NULL_WORD else np.int64(a[row] < b[row])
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
    else:
        for row in range(count):
            if_true, if_false = b[row], c[row]
            out[row] = if_true if a[row] == 1 else if_false


@numba.njit
def _aggregate(opcode: int, state: Any, offsets: Any, a: Any, sign: int, count: int) -> None:
    if opcode == Opcode.COUNT:
        for row in range(count):
            state[offsets[row]] += a[row] != NULL_WORD
    elif opcode == Opcode.SUM:
        for row in range(count):
            offset, term = offsets[row], 0 if a[row] == NULL_WORD else a[row]
            old = state[offset]
            state[offset] = new = np.int64(np.uint64(old) + np.uint64(term))
            if (old ^ new) & (term ^ new) < 0:
                state[offset + 1] += 1 if term > 0 else -1
    elif opcode == Opcode.SUM_DOUBLES:
        for row in range(count):
            total = np.int64(state[offsets[row]]).view(np.float64)
            total += 0.0 if a[row] == NULL_WORD else _to_double(a[row])
            state[offsets[row]] = np.float64(total).view(np.int64)
    else:
        for row in range(count):
            rank = (np.uint64(a[row]) * np.uint64(sign)) ^ np.uint64(2**63)
            if rank > np.uint64(state[offsets[row]]):
                state[offsets[row]] = rank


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
        bucket = _get_home(states[group, 0], len(buckets))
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
        while buckets[bucket] and states[buckets[bucket], 0] != keys[row]:
            bucket = (bucket + 1) & (len(buckets) - 1)
        if not buckets[bucket]:
            group_count += 1
            buckets[bucket], states[group_count, 0] = group_count, keys[row]
        offsets[row] = buckets[bucket] * states.shape[1]
    return group_count


@numba.njit
def _compact(mask: Any, positions: Any, is_dense: bool, count: int) -> int:
    kept_count = 0
    for row in range(count):
        positions[kept_count] = row if is_dense else positions[row]
        kept_count += mask[row]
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
        registers: Has three more than `program` uses.
    """
    scratch, register_size = get_address(registers), registers.strides[0]
    mask_address = scratch + (len(registers) - 1) * register_size
    mask, mask_words = as_pointer(mask_address, np.uint8), as_pointer(mask_address, np.int64)
    positions = as_pointer(mask_address - register_size, np.int64)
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
        page = as_pointer(get_address(pages) + page_table[block] * PAGE_SIZE, np.uint8)
        for index in range(PAGE_SIZE):
            mask_words[index] = _BYTES_BY_BITS[page[index]]
        has_masked_rows, next_index = page_table[block] != 0, 0
        while next_index < len(program) and count:
            instruction = as_pointer(get_address(program) + next_index * program.strides[0], np.int64)
            next_index += 1
            opcode, target, p, q = instruction[0], instruction[1], instruction[5], instruction[6]
            out = as_pointer(scratch + target * register_size, np.int64)
            a = as_pointer(scratch + instruction[2] * register_size, np.int64)
            b = as_pointer(scratch + instruction[3] * register_size, np.int64)
            if opcode == Opcode.LOAD:
                address = get_address(columns) + segment * columns.strides[0] + p * columns.strides[1]
                unpack_block(as_pointer(address, np.int64), start, positions, is_dense, out, count)
            elif opcode == Opcode.ADDRESS:
                for row in range(count):
                    out[row] = block * BLOCK_ROW_COUNT + (row if is_dense else positions[row])
            elif opcode == Opcode.GATHER:
                length = np.uint64(tables[p, 3])
                for row in range(count):
                    element = np.uint64(a[row]) - np.uint64(q)
                    out[row] = element if element < length else np.uint64(0)
                unpack_block(
                    as_pointer(get_address(tables) + p * tables.strides[0], np.int64),
                    0,
                    out,
                    False,
                    out,
                    count,
                )
            elif opcode == Opcode.MEMBER:
                members = as_pointer(tables[p, 0], np.int64)
                for row in range(count):
                    is_member = members[_find_bucket(members, tables[p, 3], a[row])] == a[row]
                    out[row] = NULL_WORD if a[row] == NULL_WORD else np.int64(is_member)
            elif opcode <= Opcode.IF:
                c = as_pointer(scratch + instruction[4] * register_size, np.int64)
                _compute(opcode, out, a, b, c, p, q, count)
            elif opcode == Opcode.SKIP_INSIDE:
                address = columns[segment, target, 3]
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
                if 3 * kept_count < count:
                    count = _compact(mask, positions, is_dense, count) if kept_count else 0
                    is_dense = has_masked_rows = False
            elif opcode == Opcode.COMPACT:
                if has_masked_rows:
                    count = _compact(mask, positions, is_dense, count)
                    is_dense = has_masked_rows = False
            elif opcode == Opcode.COMBINE:
                for row in range(count):
                    out[row] = a[row] * p + (max(b[row], q) - q)
            elif opcode == Opcode.INDEX_GROUPS:
                width = states.shape[1]
                for row in range(count):
                    offsets[row] = (((a[row] + 1) & -np.int64(mask[row])) + (row & q) * p) * width
            elif opcode == Opcode.HASH_GROUPS:
                counters[Counter.GROUP_COUNT.value] = _hash_groups(
                    a, offsets, count, states, buckets, group_count
                )
            elif opcode == Opcode.EMIT:
                out = as_pointer(get_address(output) + p * output.strides[0] + 8 * output_count, np.int64)
                for row in range(count):
                    out[row] = a[row]
            else:
                _aggregate(opcode, as_pointer(get_address(states) + 8 * p, np.int64), offsets, a, q, count)
        counters[Counter.OUTPUT_ROW_COUNT.value] += count


@numba.njit(cache=True, nogil=True)
def merge_states(
    target: np.ndarray, source: np.ndarray, groups: np.ndarray, opcodes: np.ndarray, offsets: np.ndarray
) -> None:
    """Add each state of `source` to the one in `target` that `groups` names."""
    for index in range(len(opcodes)):
        opcode, offset = opcodes[index], offsets[index]
        for row, group in enumerate(groups):
            old, term = target[group, offset], source[row, offset]
            new = np.int64(np.uint64(old) + np.uint64(term))
            if opcode == Opcode.SUM:
                carry = (1 if term > 0 else -1) if (old ^ new) & (term ^ new) < 0 else 0
                target[group, offset + 1] += source[row, offset + 1] + carry
            elif opcode == Opcode.SUM_DOUBLES:
                new = np.float64(np.int64(old).view(np.float64) + np.int64(term).view(np.float64)).view(
                    np.int64
                )
            elif opcode == Opcode.MAXIMUM:
                new = np.int64(max(np.uint64(old), np.uint64(term)))
            target[group, offset] = new


@numba.njit(cache=True, nogil=True)
def set_flags(flags: np.ndarray, indexes: np.ndarray) -> None:
    for index in indexes:
        if not flags[index]:  # Threads that only read a cache line can share it.
            flags[index] = True


@numba.njit
def _gallop(numbers: np.ndarray, index: int, target: int) -> int:
    """Return the first index from `index` on at which the ascending `numbers` reach `target`."""
    step = 1
    while step:
        if index + step <= len(numbers) and numbers[index + step - 1] < target:
            index, step = index + step, 2 * step
        else:
            step //= 2
    return index


@numba.njit(cache=True, nogil=True)
def find_runs(
    numbers: np.ndarray, groups: np.ndarray, span: int, starts: np.ndarray, lengths: np.ndarray
) -> None:
    """Locate the `numbers` from `group * span` up to the next multiple, for each group. Both ascend."""
    end = 0
    for index, group in enumerate(groups):
        starts[index] = _gallop(numbers, end, group * span)
        end = _gallop(numbers, starts[index], (group + 1) * span)
        lengths[index] = end - starts[index]


@numba.njit(cache=True, nogil=True)
def read_zones(blocks: np.ndarray, zone_addresses: np.ndarray, zones: np.ndarray) -> None:
    """`zone_addresses` is indexed by segment number."""
    for index, block in enumerate(blocks):
        address = zone_addresses[block // BLOCKS_PER_SEGMENT] + 16 * (block % BLOCKS_PER_SEGMENT)
        zone = as_pointer(address, np.int64)
        zones[0, index], zones[1, index] = zone[0], zone[1]


@numba.njit(cache=True, nogil=True)
def probe_block_indexes(indexes: np.ndarray, keys: np.ndarray, is_found: np.ndarray) -> None:
    """Set `is_found[block]` for `keys`. Each of `indexes` is a segment number, an address and a length."""
    for number, address, length in indexes:
        entries = numba.carray(as_pointer(address, np.uint32), length)
        for key in keys:
            index = np.searchsorted(entries, np.uint32(key))
            while index < length and entries[index] < key + BLOCKS_PER_SEGMENT:
                is_found[number * BLOCKS_PER_SEGMENT + entries[index] - key] = True
                index += 1
