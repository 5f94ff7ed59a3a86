"""Returning freed memory to the kernel."""

import psutil

from crossfeed.columnar.allocators import release_free_memory


def test_blocks_that_malloc_keeps_between_live_ones_are_released():
    block_size, process = 50_000, psutil.Process()
    live_blocks = [b"x" * block_size for _ in range(4000)][::10]
    resident_bytes = process.memory_info().rss
    release_free_memory()
    assert resident_bytes - process.memory_info().rss > len(live_blocks) * block_size
