"""Control of this process's unnamed cache files."""

import gc
import mmap
import os
import resource
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np

from crossfeed.columnar.arena import Arena, set_arena_directory


@contextmanager
def use_cache_files(directory):
    """Keep even the smallest table in files."""
    set_arena_directory(directory, min_file_size=0)
    try:
        yield
    finally:
        set_arena_directory(None)


@contextmanager
def limit_file_size(size):
    """Make writes beyond `size` fail, as they do on a full disk."""
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (size, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


def _list_descriptors(directory):
    for path in Path("/proc/self/fd").iterdir():
        with suppress(FileNotFoundError):
            if path.readlink().parent == directory:
                yield int(path.name)


def measure_cache_files(directory):
    files = {status.st_ino: status for status in map(os.fstat, _list_descriptors(directory))}
    return sum(512 * status.st_blocks for status in files.values())


def evict_cache_files(directory):
    for item in gc.get_objects():
        if type(item) is Arena and item._mapping:
            item._mapping.madvise(mmap.MADV_DONTNEED)
    for descriptor in _list_descriptors(directory):
        os.fsync(descriptor)
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)


def list_cache_files(directory, process_id="self"):
    """Return a path to each unnamed file that a process has open in `directory`, in the order of opening."""
    paths = {}
    for path in sorted(Path(f"/proc/{process_id}/fd").iterdir(), key=lambda path: int(path.name)):
        with suppress(FileNotFoundError):
            if path.readlink().parent == directory and path.stat().st_nlink == 0:
                paths.setdefault(path.stat().st_ino, path)
    return list(paths.values())


def flip_bits(path, random, bit_count=1):
    """Flip random bits of the file's non-zero bytes, since the others may be unused."""
    data = np.memmap(path, mode="r+")
    offsets = random.choice(np.flatnonzero(data), bit_count)
    data[offsets] ^= (1 << random.integers(8, size=bit_count)).astype(np.uint8)
