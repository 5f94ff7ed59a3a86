"""Compilation of the connector's kernels before their first use."""

import numpy as np

from crossfeed.sources.mysql.log import event_kernels
from crossfeed.sources.mysql.values import kernels


def compile_kernels() -> None:
    data, integers, matrix = np.empty(0, np.uint8), np.empty(0, np.int64), np.empty((0, 4), np.int64)
    states = np.zeros(1, event_kernels.STATE_TYPE).view(np.recarray)
    event_kernels.scan_events(data, 0, 0, 0, states, data, matrix, matrix, matrix, matrix)
    event_kernels.end_group(states, matrix)
    kernels.split_row_events(data, matrix, integers, integers, 0, matrix, matrix, data)
    kernels.split_result_rows(data, 0, 0, False, matrix, matrix)
    kernels.read_integers(data, integers, integers, False)
    kernels.format_decimals(data, integers, integers, 1, 0)
    kernels.read_packed_times(data, integers, integers, 5)
    kernels.parse_packed_times(data, integers, integers, True)
    kernels.unpack_times(integers, True)
