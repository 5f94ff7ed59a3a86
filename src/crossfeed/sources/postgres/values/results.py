"""Decoding of a query's binary result. COPY takes no parameters, so lookups cannot use it."""

import numba
import numpy as np
from psycopg import pq

from crossfeed.sources.postgres.client.libpq import copy_memory, get_length, get_value, is_null
from crossfeed.sources.postgres.values.decoding import Fields
from crossfeed.sources.postgres.values.kernels import NULL, Bytes, Integers


def read_column(result: pq.abc.PGresult, column_index: int) -> Fields:
    address = result.pgresult_ptr  # type: ignore[attr-defined]
    return Fields(*_copy_column(address, result.ntuples, column_index))


def compile_result_kernel() -> None:
    _copy_column(0, 0, 0)


@numba.njit(cache=True, nogil=True)
def _copy_column(result: int, row_count: int, column: int) -> tuple[Bytes, Integers, Integers]:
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
