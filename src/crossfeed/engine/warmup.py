"""Compilation of the kernels at start, so that the first update or takeover does not wait for it."""

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arena import compile_paging_kernels
from crossfeed.columnar.arrays import get_arrays
from crossfeed.columnar.cancellation import DeletedKeys
from crossfeed.columnar.collapse import collapse_changes
from crossfeed.columnar.group_sums import add_by_group, count_by_group
from crossfeed.columnar.indexed_table import ANY_STATE, IndexedTable
from crossfeed.columnar.packed_rows import TableFormat, group_runs, split_runs
from crossfeed.columnar.record_store import RecordStore
from crossfeed.engine.ordering.ordered_index import OrderedIndex
from crossfeed.model.changes import Changes
from crossfeed.storage.encoding import compress_table, decompress_table


def compile_kernels() -> None:
    """Call every kernel once. Numba compiles each for seconds on a new machine, and later loads it."""
    rows = pa.table({"id0": range(32), "text": pa.array(["text"] * 32, pa.large_string())})
    table, key_names = IndexedTable(rows.schema), ("id0", "text")
    table.create_index(key_names)
    table.insert(rows, 1)
    _, slots = table.probe(key_names, get_arrays(rows, key_names), ANY_STATE)
    table.map_states(slots, np.zeros(2, np.uint8))
    collapse_changes(Changes(rows, np.zeros(32, np.uint8), old_keys=rows), ["text"])
    decompress_table(compress_table(rows))
    table_format = TableFormat(rows.schema, b"")
    for _, runs, offsets in group_runs(split_runs([table_format.pack_rows(rows, 0)], [0, 1])):
        table_format.unpack_rows(runs, offsets)
    compile_paging_kernels()
    count_by_group(None, 0, slots, 32)
    add_by_group(np.zeros((32, 1), np.int64), pa.array(slots), 0, slots)
    RecordStore().find_ranges(slots)
    index, entries = OrderedIndex(2), np.arange(4, dtype=np.uint64).reshape(2, 2)
    ranks = index.toggle_entries(entries)
    index.read_entries(index.find_ranks(entries, ranks))
    DeletedKeys().cancel_rows([(True, rows), (False, rows)])
