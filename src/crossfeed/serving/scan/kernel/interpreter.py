"""The loop over blocks and their instructions.

Numba's cache does not notice that it inlines the other modules. Delete `__pycache__` after an edit of one.
"""

from typing import Any

import numba
import numpy as np

from crossfeed.columnar.intrinsics import as_pointer, get_address, prefetch_line
from crossfeed.serving.scan.kernel.opcodes import Counter, Opcode
from crossfeed.serving.scan.kernel.scalars import compute_words, fill_if_constant, look_up_words
from crossfeed.serving.scan.kernel.selection import BYTES_BY_BITS, compact_rows, list_live_rows
from crossfeed.serving.scan.kernel.states import (
    accumulate_terms,
    hash_groups,
    index_groups,
    sum_doubles,
    sum_selected,
    update_maximum,
)
from crossfeed.serving.scan.kernel.word_sets import look_up_bits, look_up_members, set_bits
from crossfeed.serving.store.delete_bitmaps import PAGE_SIZE
from crossfeed.serving.store.packed_words import unpack_block
from crossfeed.serving.store.segments import BLOCK_ROW_COUNT, BLOCKS_PER_SEGMENT
from crossfeed.serving.store.words import MAX_WORD, NULL_WORD

_MAX_COMPACTED_SHARE = 0.6
_MAX_CACHED_STATE_BYTES = 1 << 20


@numba.njit
def _write_zone(zone: Any, a: Any, mask: Any, count: int) -> None:
    least, greatest = MAX_WORD, NULL_WORD
    for row in range(count):
        word = a[row]
        least = min(least, word if mask[row] else MAX_WORD)
        greatest = max(greatest, word if mask[row] else NULL_WORD)
    zone[0], zone[1] = least, greatest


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
            live_count = list_live_rows(as_pointer(page_address, np.int64), positions, mask, count)
        if live_count >= 0:
            count, is_dense, has_masked_rows = live_count, False, False
        for index in range(PAGE_SIZE if is_dense else 0):
            mask_words[index] = BYTES_BY_BITS[page[index]]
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
                look_up_words(opcode, out, a, table, q, count)
            elif opcode == Opcode.MEMBER:
                look_up_members(as_pointer(tables[p, 0], np.int64), tables[p, 3], out, a, count)
            elif opcode == Opcode.TEST_BIT:
                look_up_bits(as_pointer(tables[p, 0], np.int64), 64 * tables[p, 3], out, a, q, count)
            elif opcode <= Opcode.IF:
                compute_words(opcode, out, a, b, c, p, q, count)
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
                if address and fill_if_constant(zone, table, gather[6], out, count):
                    next_index += 3
            elif opcode <= Opcode.MASK:
                kept_count = 0
                for row in range(count):
                    mask[row] &= np.uint8((p <= a[row]) & (a[row] <= q))
                    kept_count += mask[row]
                has_masked_rows = kept_count < count
                if opcode == Opcode.FILTER and kept_count < _MAX_COMPACTED_SHARE * count:
                    count = (
                        compact_rows(mask_address, positions_address, is_dense, out_address, count)
                        if kept_count
                        else 0
                    )
                    is_dense = has_masked_rows = False
            elif opcode == Opcode.COMPACT:
                if has_masked_rows:
                    count = compact_rows(mask_address, positions_address, is_dense, out_address, count)
                    is_dense = has_masked_rows = False
            elif opcode == Opcode.INDEX_GROUPS:
                has_one_group = index_groups(a, mask, offsets, p, q, states.shape[1], count)
                for row in range(count if states.nbytes > _MAX_CACHED_STATE_BYTES else 0):
                    prefetch_line(get_address(states) + 8 * offsets[row])
            elif opcode == Opcode.ONE_GROUP:
                has_one_group, offsets[0] = True, states.shape[1]
            elif opcode == Opcode.HASH_GROUPS:
                counters[Counter.GROUP_COUNT.value] = hash_groups(
                    a, offsets, count, states, buckets, group_count
                )
            elif opcode == Opcode.EMIT:
                out = as_pointer(get_address(output) + p * output.strides[0] + 8 * output_count, np.int64)
                for row in range(count):
                    out[row] = a[row]
            elif opcode == Opcode.ZONE:
                _write_zone(as_pointer(tables[p, 0] + 16 * block, np.int64), a, mask, count)
            elif opcode == Opcode.SET_BITS:
                set_bits(tables[p, 0], a, mask, out, q == 1, count)
            elif opcode == Opcode.INCREMENT:
                state = as_pointer(state_address, np.int64)
                for row in range(count):
                    state[offsets[row] + (a[row] & -np.int64(mask[row]))] += mask[row]
            elif opcode == Opcode.ACCUMULATE and has_one_group:
                state = as_pointer(state_address + 8 * offsets[0], np.int64)
                for index in range(q):
                    state[index] = sum_selected(state[index], (a, b, c)[index], mask, count)
            elif opcode == Opcode.ACCUMULATE:
                accumulate_terms(as_pointer(state_address, np.int64), offsets, a, b, c, q, count)
            elif opcode == Opcode.SUM_DOUBLES:
                sums, terms = as_pointer(state_address, np.float64), as_pointer(out_address, np.float64)
                sum_doubles(sums, offsets, has_one_group, a, mask, terms, count)
            else:
                maxima, ranks = as_pointer(state_address, np.uint64), as_pointer(out_address, np.uint64)
                update_maximum(maxima, offsets, has_one_group, a, q, mask, ranks, count)
        counters[Counter.OUTPUT_ROW_COUNT.value] += count
