"""Makes a reader's large allocations fail, before they take the node far past its memory limit.

DuckDB computes a call for a whole vector, and neither counts that memory nor can be interrupted meanwhile.
It does turn a failed allocation into an error of the query. The kernel's `RLIMIT_DATA` makes one fail.

That limit counts mapped pages, such as thread stacks and what allocators have returned, so no fixed value
fits. It is set relative to the current size instead.
"""

import ctypes
import mmap
import resource
from contextlib import suppress
from pathlib import Path

from crossfeed.serving.memory_budget import MemoryBudget

_TOLERANCE_BYTES = 2**30
_SMALL_ALLOCATION_BYTES = 8 << 20  # DuckDB allocates a vector's long values in blocks of 16 MiB.
_BLOCKING_MICROSECONDS = 50_000
_sleep_with_gil = ctypes.PyDLL(None).usleep


class AllocationLimit:
    """Affects the whole process. Runs in the event loop."""

    def __init__(self, budget: MemoryBudget) -> None:
        self._budget = budget
        self._initial_limit, self._hard_limit = resource.getrlimit(resource.RLIMIT_DATA)

    def renew_limit(self) -> None:
        """Stop only an allocation that cannot fit. Call this periodically, and before starting a thread."""
        with suppress(OSError):  # Clients may hold every file descriptor.
            self._set_limit(
                _measure_mapped_bytes() + int(max(self._budget.unused_bytes, 0)) + _TOLERANCE_BYTES
            )

    def block_large_allocations(self) -> None:
        """For a moment, fail those of native code, which hits the query that is growing.

        This thread keeps the GIL meanwhile, so that no session gets a `MemoryError` at an arbitrary line.
        """
        with suppress(OSError):
            limits = resource.getrlimit(resource.RLIMIT_DATA)
            self._set_limit(_measure_mapped_bytes() + _SMALL_ALLOCATION_BYTES)
            _sleep_with_gil(_BLOCKING_MICROSECONDS)
            resource.setrlimit(resource.RLIMIT_DATA, limits)

    def _set_limit(self, byte_count: int) -> None:
        if self._initial_limit != resource.RLIM_INFINITY:
            byte_count = min(byte_count, self._initial_limit)
        resource.setrlimit(resource.RLIMIT_DATA, (byte_count, self._hard_limit))


def _measure_mapped_bytes() -> int:
    return int(Path("/proc/self/statm").read_bytes().split()[5]) * mmap.PAGESIZE
