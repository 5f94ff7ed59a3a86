"""DuckDB's definitions of quantiles, in terms of the values at two ranks."""

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes
from crossfeed.serving.scan_requests import Aggregate


def compute_ranks(aggregate: Aggregate, counts: Indexes) -> np.ndarray:
    """Return the two indexes among each group's ascending values from which the quantile follows."""
    if aggregate.function == "quantile_disc":
        rank = np.maximum(counts - (counts - counts * np.asarray(aggregate.fraction)) // 1, 1) - 1
        return np.array([rank, rank], np.int64)
    position = (counts - 1) * float(aggregate.fraction)
    return np.array([np.floor(position), np.ceil(position)], np.int64)


def finish_quantile(aggregate: Aggregate, counts: Indexes, lower: pa.Array, upper: pa.Array) -> pa.Array:
    """`lower` and `upper` are the values at `compute_ranks`. The rounding is DuckDB's."""
    if aggregate.function != "quantile_cont":
        return upper if aggregate.function == "quantile_upper" else lower
    low, high = (item.cast(pa.float64(), safe=False).fill_null(0).to_numpy() for item in (lower, upper))
    weight = (counts - 1) * float(aggregate.fraction) % 1
    with np.errstate(all="ignore"):
        return pa.array(
            np.where((low == high) | (weight == 0), low, low * (1 - weight) + high * weight), mask=counts == 0
        )
