"""Which rows of a table's segments are deleted, as copy-on-write pages of one bit per row.

A page covers a block. Pages are appended to a heap, and one that a version refers to is never changed, so a
version is a copy of the page table, at 4 bytes a block. When the heap is full, the current pages move to a
new one, and the old heap lives for as long as a version holds it.
"""

from typing import NamedTuple

import numba
import numpy as np
from numpy.typing import NDArray

from crossfeed.columnar.arrays import Indexes, Mask
from crossfeed.serving.shared_memory import allocate_shared, copy_to_shared
from crossfeed.serving.store.dictionary import grow_array
from crossfeed.serving.store.segments import BLOCK_ROW_COUNT, BLOCKS_PER_SEGMENT, ColumnSegment

PAGE_SIZE = BLOCK_ROW_COUNT // 8


class DeletedRows(NamedTuple):
    """`page_table[address // BLOCK_ROW_COUNT]` is an index into `pages`. Page 0 has no bit set."""

    page_table: NDArray[np.int32]
    pages: NDArray[np.uint8]

    def get_live_mask(self, segment: ColumnSegment) -> Mask:
        page_indexes = self.page_table[segment.number * BLOCKS_PER_SEGMENT :][: segment.block_count]
        bits = np.unpackbits(~self.pages[page_indexes], count=segment.row_count, bitorder="little")
        return bits.view(np.bool_)

    def find_live_positions(self, segment: ColumnSegment) -> Indexes:
        return np.flatnonzero(self.get_live_mask(segment))

    def count_live_rows(self, segment: ColumnSegment) -> int:
        return int(np.count_nonzero(self.get_live_mask(segment)))

    def copy_used_pages(self, spare_count: int = 0) -> "DeletedRows":
        blocks, page_table = np.flatnonzero(self.page_table), np.zeros_like(self.page_table)
        pages = allocate_shared((1 + len(blocks) + spare_count, PAGE_SIZE), np.uint8)
        page_table[blocks] = np.arange(1, 1 + len(blocks))
        pages[1 : 1 + len(blocks)] = self.pages[self.page_table[blocks]]
        return DeletedRows(page_table, pages)


@numba.njit(cache=True, nogil=True)
def _set_bits(
    page_table: np.ndarray, pages: np.ndarray, frozen_count: int, page_count: int, addresses: np.ndarray
) -> int:
    for address in addresses:
        block, row = divmod(address, BLOCK_ROW_COUNT)
        page = page_table[block]
        if page < frozen_count:
            for index in range(PAGE_SIZE):
                pages[page_count, index] = pages[page, index]
            page_table[block] = page_count
            page_count += 1
        pages[page_table[block], row >> 3] |= 1 << (row & 7)
    return page_count


class DeleteBitmaps:
    """The writer's side."""

    def __init__(self, initial: DeletedRows | None = None) -> None:
        self.current = initial or DeletedRows(np.zeros(0, np.int32), np.zeros((1, PAGE_SIZE), np.uint8))
        self._page_count = self._frozen_count = len(self.current.pages)

    def clear_segment(self, number: int) -> None:
        start, end = number * BLOCKS_PER_SEGMENT, (number + 1) * BLOCKS_PER_SEGMENT
        self.current = self.current._replace(page_table=grow_array(self.current.page_table, end, 0))
        self.current.page_table[start:end] = 0

    def delete_rows(self, addresses: Indexes) -> None:
        page_table, pages = self.current
        needed_count = min(len(addresses), len(page_table))
        if self._page_count + needed_count > len(pages):
            self._page_count, self._frozen_count = 1 + int(np.count_nonzero(page_table)), 1
            self.current = self.current.copy_used_pages(self._page_count + 4 * needed_count)
        self._page_count = _set_bits(*self.current, self._frozen_count, self._page_count, addresses)

    def freeze_version(self) -> DeletedRows:
        self._frozen_count = self._page_count
        page_table, pages = self.current  # The slice is a new object, so readers get its new pages.
        return DeletedRows(copy_to_shared(page_table), pages[: self._page_count])
