"""Merges the shards' summaries of distinct counts and quantiles, within a query's memory."""

import math

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import get_array, get_arrays
from crossfeed.columnar.hashing import assign_group_ids_by_hash, hash_columns
from crossfeed.model.types import get_arrow_type
from crossfeed.serving.planning.plan import ScanRequest
from crossfeed.serving.scan.distinct_summaries import count_distinct_members
from crossfeed.serving.scan.kernel_aggregates import parse_quantile
from crossfeed.serving.scan.operands import UnsupportedError
from crossfeed.serving.scan.summaries import merge_windows
from crossfeed.serving.sharding.spool import Spool

MERGE_MEMORY_FACTOR = 4
"""The memory that a merge needs, for each byte of its rows."""
_UNION_MEMORY_FACTOR = 1.5
_MAX_PART_COUNT = 16


def merge_summaries(request: ScanRequest, types: list[str], spool: Spool, max_bytes: int) -> pa.Table:
    """Return the rows of `spool`, with each group's result in place of its summaries.

    If they exceed `max_bytes`, each of several passes keeps the groups with some hashes.
    Raises UnsupportedError.
    """
    has_only_sets = all(call.is_distinct for call in request.aggregates if request.has_summary(call))
    factor = _UNION_MEMORY_FACTOR if has_only_sets else MERGE_MEMORY_FACTOR
    if factor * spool.byte_count <= max_bytes:
        return _merge_groups(request, types, spool.read_table()).combine_chunks()
    part_count, results = math.ceil(2 * factor * spool.byte_count / max_bytes), list[pa.Table]()
    if part_count > _MAX_PART_COUNT or not request.values:
        raise UnsupportedError
    for index in range(part_count):
        tables, free_bytes = [], max_bytes - MERGE_MEMORY_FACTOR * sum(item.nbytes for item in results)
        for table in filter(len, spool.read_tables()):
            part_indexes = hash_columns(_read_keys(request, types, table)) % np.uint64(part_count)
            tables.append(table.filter(part_indexes == index))
            if (free_bytes := free_bytes - factor * tables[-1].nbytes) < 0:
                raise UnsupportedError
        results.append(_merge_groups(request, types, pa.concat_tables(tables)))
    return pa.concat_tables(results).combine_chunks()


def _read_keys(request: ScanRequest, types: list[str], rows: pa.Table) -> list[pa.Array]:
    arrays = get_arrays(rows, rows.column_names[: len(request.values)])
    return [array.cast(get_arrow_type(name)) for array, name in zip(arrays, types, strict=False)]


def _merge_groups(request: ScanRequest, types: list[str], rows: pa.Table) -> pa.Table:
    groups, group_count = assign_group_ids_by_hash(
        _read_keys(request, types, rows) or [pa.repeat(0, len(rows))]
    )
    for index, call in enumerate(request.aggregates, len(request.values)):
        if request.has_summary(call):
            name = rows.column_names[index]
            if call.is_distinct:
                results = count_distinct_members(rows[name], groups, group_count)
            else:
                arguments = (groups, group_count, parse_quantile(call), get_arrow_type(types[index]))
                results = merge_windows(get_array(rows, name), *arguments)
            rows = rows.set_column(index, name, results.take(groups))
    return rows
