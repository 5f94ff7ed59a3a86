"""One query for the diffs of several tables, which also shows whether their states coexisted.

The server takes a table's snapshot while it analyzes a reference to it, in the order of the query's text and
before any scan. The query first has each table's digest, on snapshots of their own, and then the diffs.
A table whose diff ends at that digest had those rows at the moment in between. So only writes within some
milliseconds matter, however long the scans take.

A diff's text can take long to analyze. So a short subquery first takes the snapshot of each MergeTree table,
which its diff then shares. The first of those is at the moment in between, so its table needs no digest.
"""

from collections.abc import Iterator, Sequence

import pyarrow as pa

from crossfeed.sources.clickhouse.client import list_batches
from crossfeed.sources.clickhouse.diff import TableDiff


def build_combined_query(diffs: Sequence[TableDiff]) -> str:
    """Return a query with an array column for each of `diffs`, and then one for each table's digest."""

    def build_branch(column_index: int | None, source: str) -> str:
        values = ("[tuple(*)]" if index == column_index else "[]" for index in range(2 * len(diffs)))
        columns = ", ".join(f"{value} AS _crossfeed_result_{index}" for index, value in enumerate(values))
        return f"SELECT {columns} FROM ({source})"

    own_snapshot = "SETTINGS enable_shared_storage_snapshot_in_query = 0"
    branches = [
        build_branch(len(diffs) + index, f"{diff.digest_query} {own_snapshot}")
        for index, diff in enumerate(diffs)
        if _needs_digest(diffs, index)
    ]
    branches += [
        build_branch(None, f"SELECT 1 FROM {diff.catalog_table.row_source} AND false") for diff in diffs
    ]
    branches += [build_branch(index, diff.build_query()) for index, diff in enumerate(diffs)]
    return " UNION ALL ".join(branches)


def select_batches(
    result: pa.ipc.RecordBatchFileReader, column_index: int, names: Sequence[str]
) -> Iterator[pa.Table]:
    """Yield the rows in one column of a combined `result`. Their fields get `names`."""
    for batch in list_batches(result):
        yield pa.table(batch[column_index].combine_chunks().flatten().flatten(), names=list(names))


def is_at_common_moment(result: pa.ipc.RecordBatchFileReader, diffs: Sequence[TableDiff], index: int) -> bool:
    """Return whether `diffs[index]`, which has applied `result`, ends at the moment before the diffs."""
    if not _needs_digest(diffs, index):
        return True
    digests = pa.concat_tables(select_batches(result, len(diffs) + index, ["digest"]))
    return digests["digest"].to_pylist() == [diffs[index].index.digest]


def _needs_digest(diffs: Sequence[TableDiff], index: int) -> bool:
    return index > 0 or not diffs[0].catalog_table.is_merge_tree
