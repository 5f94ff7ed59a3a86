"""Decoding of a query's binary result. COPY takes no parameters, so lookups cannot use it."""

import ctypes
from typing import Any

import numba
import numpy as np
from psycopg import pq

from crossfeed.sources.postgres.copy_stream import ADDRESS, COPY_MEMORY, LIBPQ
from crossfeed.sources.postgres.decoding import Fields
from crossfeed.sources.postgres.kernels import NULL, Bytes, Integers

_FUNCTIONS = [
    ctypes.CFUNCTYPE(result_type, ADDRESS, ctypes.c_int, ctypes.c_int)((name, LIBPQ))
    for name, result_type in (
        ("PQgetisnull", ctypes.c_int),
        ("PQgetlength", ctypes.c_int),
        ("PQgetvalue", ADDRESS),
    )
]


def read_column(result: pq.abc.PGresult, column_index: int) -> Fields:
    address = result.pgresult_ptr  # type: ignore[attr-defined]
    return Fields(*_copy_column(address, result.ntuples, column_index, *_FUNCTIONS, COPY_MEMORY))


def compile_result_kernel() -> None:
    _copy_column(0, 0, 0, *_FUNCTIONS, COPY_MEMORY)


@numba.njit(cache=True, nogil=True)
def _copy_column(
    result: int, row_count: int, column: int, is_null: Any, get_length: Any, get_value: Any, copy_memory: Any
) -> tuple[Bytes, Integers, Integers]:
    starts, lengths, size = np.empty(row_count, np.int64), np.empty(row_count, np.int64), 0
    for row in range(row_count):
        starts[row] = size
        lengths[row] = NULL if is_null(result, row, column) else get_length(result, row, column)
        size += max(lengths[row], 0)
    data = np.empty(size, np.uint8)
    for row in range(row_count):
        if lengths[row] > 0:
            copy_memory(
                np.int64(data.ctypes.data) + starts[row], get_value(result, row, column), lengths[row]
            )
    return data, starts, lengths
