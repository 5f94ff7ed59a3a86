"""The order of ranked rows."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import Indexes, get_validity, get_values, normalize_key


def compute_ranks(sorted_group_ids: Indexes) -> Indexes:
    return np.arange(len(sorted_group_ids)) - np.searchsorted(sorted_group_ids, sorted_group_ids)


def sort_columns(arrays: Sequence[pa.Array], directions: Sequence[str]) -> Indexes:
    """Return the row numbers in DuckDB's order of `arrays`, each of which has one of the SQL `directions`."""
    columns, sort_keys = {}, []
    for index, (array, direction) in enumerate(zip(arrays, directions, strict=True)):
        if pa.types.is_floating(array.type):  # Arrow sorts NaN beside NULL, and DuckDB as the largest number.
            bits = get_values(normalize_key(array)).view(np.int64)
            array = pa.array(bits ^ (bits >> 63 & 2**63 - 1), mask=~get_validity(array))
        columns[str(index)] = array
        order = "descending" if direction.startswith("DESC") else "ascending"
        sort_keys.append((str(index), order, "at_start" if direction.endswith("FIRST") else "at_end"))
    return pc.sort_indices(pa.record_batch(columns), sort_keys).to_numpy().astype(np.int64)
