"""Control of the memory that the process's allocators keep for reuse."""

import ctypes
import threading
import time

import pyarrow as pa

_RELEASE_INTERVAL = 10.0
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
_MMAP_THRESHOLD_BYTES = 4 << 20  # From this size, NumPy asks for huge pages, which need few page faults.


def limit_free_memory(arena_count: int) -> None:
    """Bound the freed memory that this process and its forks keep. Call it before starting threads.

    By default, glibc has 8 arenas for each core, and raises its thresholds until each keeps up to 64 MiB at
    its top, which `malloc_trim` releases only in the main arena. Arrow's own pool has a heap for each thread.
    """
    pa.set_memory_pool(pa.system_memory_pool())
    mallopt = ctypes.CDLL(None).mallopt
    mallopt(_M_ARENA_MAX, arena_count)
    mallopt(_M_MMAP_THRESHOLD, _MMAP_THRESHOLD_BYTES)
    mallopt(_M_TRIM_THRESHOLD, 2 * _MMAP_THRESHOLD_BYTES)


def start_releasing_free_memory() -> None:
    """Return freed memory to the kernel periodically, so that the page cache can use it for arenas.

    Otherwise the allocators keep about 300 MB after one large step
    (journal/decisions/engine/worker-state.md).
    """

    def release_periodically() -> None:
        while True:
            time.sleep(_RELEASE_INTERVAL)
            pool.release_unused()

    # With glibc, the system pool's `release_unused` is `malloc_trim`, which covers NumPy's arrays too.
    pa.set_memory_pool(pool := pa.system_memory_pool())
    threading.Thread(target=release_periodically, name="release-memory", daemon=True).start()


def release_free_memory() -> None:
    """Return what malloc, and Arrow's heap of the calling thread, keep for reuse."""
    pa.default_memory_pool().release_unused()  # On any pool, this method releases the default one.
    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        malloc_trim(ctypes.c_size_t(0))
