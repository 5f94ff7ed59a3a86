"""The signed delta between two versions of a table, computed from their immutable segments and arrays.

    flat rows of new = flat rows of old - flat rows of `removed` in old + flat rows of `added` in new

A fact row is in neither subset only if both versions have it live in the same segment, and its matches in
the dimensions are equal in both. Its flat rows are then equal too. So the equation holds for any two versions
of one `StoredTable`, in either order. A row that a merge has moved is in both subsets, and cancels out.
"""

from collections.abc import Collection, Iterator
from typing import NamedTuple

import numba
import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, compare_arrays, sort_unique
from crossfeed.model.concurrency import count_cores, map_in_threads
from crossfeed.model.plan import InputColumn
from crossfeed.serving.scan.kernel import Opcode, count_bits
from crossfeed.serving.scan.membership import build_member_test
from crossfeed.serving.scan.operands import Operand, UnsupportedError
from crossfeed.serving.scan.programs import ADDRESS, Filter, Program, emit_words, split_tasks
from crossfeed.serving.scan.pruning import BlockSelection, RowSubset
from crossfeed.serving.store.delete_bitmaps import PAGE_SIZE, DeletedRows
from crossfeed.serving.store.dimension_table import DimensionVersion
from crossfeed.serving.store.segments import BLOCK_ROW_COUNT, BLOCKS_PER_SEGMENT
from crossfeed.serving.store.stored_table import TableVersion
from crossfeed.serving.store.words import encode_words

_PAGE_WORD_COUNT = PAGE_SIZE // 8
_MAX_CHANGED_SLOT_SHARE = 0.25
_BATCH_ROW_COUNT = 2**16
_BLOCKS_PER_THREAD, _MAX_THREAD_COUNT = 2**14, 8


class SignedDelta(NamedTuple):
    """Fact rows of the old version, with weight -1, and of the new one, with weight 1."""

    removed: RowSubset
    added: RowSubset


class MarkedRows:
    """A bitmap of rows in up to `block_count` blocks of `version`. A block without any has page 0."""

    def __init__(self, version: TableVersion, block_count: int) -> None:
        self.page_table = np.zeros(len(version.fact.deleted_rows.page_table), np.int32)
        self.pages = np.empty((block_count + 1, _PAGE_WORD_COUNT), np.int64)
        self.pages[0], self._page_count = 0, 1

    def mark_rows(self, addresses: Indexes) -> None:
        self._page_count = _set_bits(addresses, self.page_table, self.pages, self._page_count)


def compute_delta(
    old: TableVersion,
    new: TableVersion,
    columns: Collection[InputColumn] | None = None,
    selections: tuple[BlockSelection, BlockSelection] | None = None,
    max_slot_share: float = _MAX_CHANGED_SLOT_SHARE,
) -> SignedDelta:
    """Return the delta from `old` to `new`.

    Args:
        columns: Changes to other columns of the dimensions are ignored. By default, none is.
        selections: Limits the delta to these blocks of `old` and of `new`. Each must have all of its
            version's fact rows that pass one condition on the fact's columns.
        max_slot_share: If more of a dimension's slots have changed, both subsets get all rows.
    """
    old_selection, new_selection = selections or [
        BlockSelection.from_segments(version.fact.segments) for version in (old, new)
    ]
    shared_segments = set(old.fact.segments).intersection(new.fact.segments)
    rebound = MarkedRows(new, len(new_selection.blocks))
    for index, dimension in enumerate(new.view.dimensions):
        column_indexes = [
            column_index
            for column_index, column in enumerate(dimension.relation.columns)
            if columns is None or InputColumn(index + 1, column.name) in columns
        ]
        slots = find_changed_slots(
            old.dimensions[index], new.dimensions[index], column_indexes, dimension.kind == "inner"
        )
        if len(slots) > max_slot_share * len(new.dimensions[index].slot_keys[0]):
            shared_segments.clear()
        elif len(slots) and shared_segments:
            is_shared = _mark_segments(shared_segments, new)[new_selection.blocks // BLOCKS_PER_SEGMENT]
            try:
                for addresses in find_slot_rows(new, new_selection.filter_blocks(is_shared), index, slots):
                    rebound.mark_rows(addresses)
            except UnsupportedError:
                shared_segments.clear()
    return SignedDelta(
        _subtract_rows(old, new, old_selection, _mark_segments(shared_segments, old), rebound),
        _subtract_rows(new, old, new_selection, _mark_segments(shared_segments, new), rebound),
    )


def _mark_segments(segments: Collection[object], version: TableVersion) -> np.ndarray:
    """Return whether each segment of `version` is one of `segments`, by number."""
    is_member = np.zeros(len(version.fact.deleted_rows.page_table) // BLOCKS_PER_SEGMENT + 1, np.bool_)
    is_member[[segment.number for segment in version.fact.segments if segment in segments]] = True
    return is_member


def find_changed_slots(
    old: DimensionVersion, new: DimensionVersion, column_indexes: list[int], is_inner: bool
) -> Indexes:
    """Return the slots whose matches may differ. A segment that both versions have refers to no newer one."""
    slot_count = min(len(old.slot_keys[0]), len(new.slot_keys[0]))
    pairs = [(old.has_row, new.has_row)] * is_inner
    for index in column_indexes:
        old_values, new_values = old.encodings[index].dictionary, new.encodings[index].dictionary
        assert old_values is not None and new_values is not None
        length = min(len(old_values), len(new_values))
        if (
            old_values is not new_values
            and not compare_arrays(old_values[:length], new_values[:length]).all()
        ):
            return np.arange(slot_count)
        pairs.append((old.codes[index], new.codes[index]))
    entries = slice(1, 1 + slot_count)
    parts = [np.flatnonzero(left[entries] != right[entries]) for left, right in pairs if left is not right]
    parts += [matches.slots for item in (old, new) for matches in item.further_matches[:1]]
    slots = sort_unique(np.concatenate([np.empty(0, np.int64), *parts]))
    return slots[slots < slot_count]


def find_slot_rows(
    version: TableVersion, selection: BlockSelection, dimension_index: int, slots: Indexes
) -> Iterator[Indexes]:
    """Return the ascending addresses of the live rows of `selection` that have one of `slots`."""
    slot_index = version.get_slot_index(dimension_index)
    if selection.is_large:
        index, words = slot_index, slots
        [name, *other_names] = version.view.dimensions[dimension_index].fact_columns
        key_index = [column.name for column in version.view.fact.columns].index(name)
        keys = version.dimensions[dimension_index].slot_keys[0].take(slots)
        is_plain = not other_names and keys.type == version.fact.encodings[key_index].arrow_type == pa.int64()
        if is_plain and (key_words := encode_words(keys)) is not None:
            index, words = key_index, key_words  # Lookups by this key use the same index.
        selection = selection.select_values(version.fact, index, words)
    slot = Operand(Opcode.LOAD, (), (slot_index, 0), "BIGINT")
    program = Program([Filter(build_member_test(slot, slots))], {})
    program.add_outputs([ADDRESS])
    tasks = split_tasks(program, selection, version.fact.deleted_rows, 1)
    thread_count = min(len(selection.blocks) // _BLOCKS_PER_THREAD, count_cores(), _MAX_THREAD_COUNT)
    parts = map_in_threads(lambda task: list(emit_words([task], (1, _BATCH_ROW_COUNT))), tasks, thread_count)
    return (addresses for part in parts for [addresses] in part)


def _subtract_rows(
    version: TableVersion,
    other: TableVersion,
    selection: BlockSelection,
    is_shared: np.ndarray,
    rebound: MarkedRows,
) -> RowSubset:
    """Return the live rows of `selection` that `other` lacks, or that are in `rebound`."""
    own_rows, other_rows = version.fact.deleted_rows, other.fact.deleted_rows
    page_table = np.zeros(len(own_rows.page_table), np.int32)
    pages = np.empty((len(selection.blocks) + 2, _PAGE_WORD_COUNT), np.int64)
    row_counts = np.zeros(len(selection.blocks), np.int64)
    _subtract_pages(
        selection.blocks,
        is_shared,
        (rebound.page_table, rebound.pages),
        (own_rows.page_table, own_rows.pages.view(np.int64)),
        (other_rows.page_table, other_rows.pages.view(np.int64)),
        (page_table, pages),
        row_counts,
    )
    deleted_rows = DeletedRows(page_table, pages.view(np.uint8))
    return RowSubset(selection.filter_blocks(row_counts > 0), deleted_rows, int(row_counts.sum()))


@numba.njit(cache=True, nogil=True)
def _set_bits(addresses: np.ndarray, page_table: np.ndarray, pages: np.ndarray, page_count: int) -> int:
    """Return the new `page_count`."""
    for address in addresses:
        block, row = divmod(address, BLOCK_ROW_COUNT)
        if page_table[block] == 0:
            pages[page_count], page_table[block] = 0, page_count
            page_count += 1
        pages[page_table[block], row >> 6] |= 1 << (row & 63)
    return page_count


@numba.njit(cache=True, nogil=True)
def _subtract_pages(
    blocks: np.ndarray,
    is_shared: np.ndarray,
    rebound: tuple[np.ndarray, np.ndarray],
    own: tuple[np.ndarray, np.ndarray],
    other: tuple[np.ndarray, np.ndarray],
    result: tuple[np.ndarray, np.ndarray],
    row_counts: np.ndarray,
) -> None:
    """Each pair is a page table and its pages. `row_counts` gets a bound on the rows of each of `blocks`."""
    page_table, pages = result
    pages[0], page_count = 0, 1
    has_one_heap = own[1].ctypes.data == other[1].ctypes.data
    for index, block in enumerate(blocks):
        own_page, row_count = own[0][block], 0
        if is_shared[block // BLOCKS_PER_SEGMENT]:
            other_page, rebound_page = other[0][block], rebound[0][block]
            if own_page == other_page and (has_one_heap or own_page == 0) and rebound_page == 0:
                continue
            for word in range(_PAGE_WORD_COUNT):
                pages[page_count, word] = ~(other[1][other_page, word] | rebound[1][rebound_page, word])
        elif own_page == 0:
            row_counts[index] = BLOCK_ROW_COUNT
            continue
        else:
            pages[page_count] = 0
        for word in range(_PAGE_WORD_COUNT):
            pages[page_count, word] |= own[1][own_page, word]
            row_count += count_bits(~pages[page_count, word])
        if row_count:
            page_table[block], row_counts[index] = page_count, row_count
            page_count += 1
