"""Passes Arrow arrays to the kernels of this package and back."""

from functools import reduce

import numba
import numpy as np
import pyarrow as pa

# A kernel allocates nothing, so its calls need no reference counting.
compile_kernel = numba.njit(cache=True, nogil=True, error_model="numpy", _nrt=False)


def get_string_buffers(texts: pa.Array) -> tuple[np.ndarray, np.ndarray]:
    """Return the `len(texts) + 1` offsets and the bytes."""
    texts = texts.cast(pa.large_string())
    _, offsets, data = (memoryview(buffer or b"").toreadonly() for buffer in texts.buffers())
    return np.frombuffer(offsets, np.int64, len(texts) + 1, texts.offset * 8), np.frombuffer(data, np.uint8)


def get_integers(integers: pa.Array) -> np.ndarray:
    return (integers.fill_null(0) if integers.null_count else integers).to_numpy().astype(np.int64)


def get_validity(*arrays: pa.Array) -> np.ndarray:
    """Return a new mask of the rows in which no array is NULL."""
    masks = (array.is_valid().to_numpy(zero_copy_only=False) for array in arrays if array.null_count)
    return reduce(np.logical_and, masks, np.ones(len(arrays[0]), np.bool_))


def build_strings(offsets: np.ndarray, data: np.ndarray, validity: np.ndarray) -> pa.Array:
    buffers = [np.packbits(validity, bitorder="little"), offsets, data]
    return pa.Array.from_buffers(pa.large_string(), len(validity), list(map(pa.py_buffer, buffers)))
