"""Compilation of the serving kernels at start, so that no version or query waits for it.

At a first start, workers, the writer and the readers' fork server compile at once, and share Numba's cache.
Each begins with other kernels, and later loads the rest. See journal/decisions/serving/first-start.md.
"""

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from crossfeed.columnar.checksum import compute_checksum
from crossfeed.engine.warmup import compile_kernels
from crossfeed.model.exact.numerics import build_sort_keys, divide_numerics, round_numerics
from crossfeed.model.plan import InputColumn
from crossfeed.model.schema import Column
from crossfeed.model.stored_view import Dimension, StoredView
from crossfeed.serving.encoding.data_rows import frame_many_rows
from crossfeed.serving.encoding.word_texts import WordFormat, format_words
from crossfeed.serving.execution.database import QueryDatabase
from crossfeed.serving.maintained.change_log import gather_words
from crossfeed.serving.maintained.groups import Groups, combine_groups
from crossfeed.serving.maintained.multisets import Multisets
from crossfeed.serving.scan import kernel, pruning, text_search
from crossfeed.serving.scan.deltas import MarkedRows, compute_delta, find_slot_rows
from crossfeed.serving.scan.distinct_summaries import (
    count_distinct_members,
    summarize_bitmaps,
    summarize_numbers,
    summarize_words,
)
from crossfeed.serving.scan.programs import Workspace
from crossfeed.serving.scan.pruning import BlockSelection
from crossfeed.serving.scan.scan import Scan
from crossfeed.serving.scan_requests import Aggregate, Call
from crossfeed.serving.store.buffers import BufferPool
from crossfeed.serving.store.delete_bitmaps import PAGE_SIZE, DeletedRows
from crossfeed.serving.store.index_builds import scan_for_keys
from crossfeed.serving.store.packed_strings import gather_strings, pack_strings, unpack_strings
from crossfeed.serving.store.stored_table import RelationDelta, StoredTable


def compile_table_kernels(pool: BufferPool) -> StoredTable:
    """Compile those that change a table, and return the table that they were run on."""
    view = StoredView.from_flat_relation("rows", 1, [Column("number", "BIGINT"), Column("text", "VARCHAR")])
    view = replace(view, dimensions=(Dimension(view.fact, "left", ("number",), ("number",)),))
    table, numbers = StoredTable(pool, view), np.arange(128)
    rows = pa.table({"id0": numbers, "c0": numbers << 32, "c1": pa.array(["text"] * 128, pa.large_string())})
    for start in range(0, len(rows), 16):  # Eight segments are merged.
        table.apply_delta({"rows": RelationDelta(None, [rows.slice(start, 16)])})
    table.apply_delta({"rows": RelationDelta(rows, [rows])})
    unpack_strings(pack_strings(gather_strings([pa.array(["00"], pa.large_string())], numbers[:1])))
    compute_checksum(np.frombuffer(b"", np.uint8), 0)  # A read-only array is another type.
    fact = table.freeze_version().fact
    scan_for_keys(fact.segments, fact.deleted_rows, [numbers], 0)
    return table


def compile_store_kernels(pool: BufferPool) -> StoredTable:
    """Compile all that the writer runs, and return the table that they were run on."""
    compile_scan_kernel()
    table, numbers = compile_table_kernels(pool), np.arange(128)
    compile_kernels()
    version = table.freeze_version()  # The change log runs these in the writer.
    list(find_slot_rows(version, BlockSelection.from_segments(version.fact.segments), 0, numbers[:1]))
    gather_words(np.empty((0, 3), np.int64), numbers, numbers)
    pruning.probe_block_indexes(np.empty((0, 3), np.int64), numbers, np.empty(0, np.bool_))
    kernel.build_word_set(numbers)
    return table


def compile_scan_kernel() -> None:
    """Run `run_program` on no blocks, with the types that `Task.run_blocks` passes."""
    workspace, matrix = Workspace(), np.empty((0, 0), np.int64)
    inputs = (matrix, np.empty(0, np.int64), matrix, np.empty((0, 0, 4), np.int64), matrix)
    deleted_rows = DeletedRows(np.empty(0, np.int32), np.empty((0, PAGE_SIZE), np.uint8))
    targets = (matrix, workspace.states, workspace.buckets, workspace.output, workspace.counters)
    kernel.run_program(*inputs, *deleted_rows, *targets)


def compile_result_kernels() -> None:
    """Compile those of a query that need no table."""
    numerics = pa.array(["1"], pa.large_string())
    build_sort_keys(round_numerics(divide_numerics(numerics, numerics), pa.array([0], pa.int32())))
    matrix, vector = np.empty((0, 3), np.int64), np.empty(0, np.int64)
    kernel.merge_states(matrix, matrix, vector, (0, 0, 0))
    text_search.search_ranges(
        (0, 4), 0, vector, vector, np.empty(0, np.uint8), (True, True, True), np.empty(0, np.uint8)
    )
    frame_many_rows([numerics], b"D")
    format_words(vector, WordFormat.NUMBER)
    kernel.add_bits(vector, vector)
    kernel.hash_words(vector, vector)
    summaries = [summarize_bitmaps(matrix, 0), summarize_words(0, vector, vector)]
    summarize_numbers(vector.astype(np.uint32), vector, vector)
    count_distinct_members(pa.chunked_array(summaries), vector, 0)


def compile_serving_kernels(database: QueryDatabase) -> None:
    compile_result_kernels()
    table, number = compile_store_kernels(database.buffer_pool), InputColumn(0, "number")
    version, measures = table.freeze_version(), [Aggregate("count"), Aggregate("value_counts", number)]
    scan = Scan(database.scan_context, version, [Call("{0} > {1}", (number, Call("0")), ">")])
    groups = Groups.from_table(scan.aggregate_rows([number], measures), measures)
    multisets = combine_groups(measures, groups, groups).groups.columns[1]
    assert isinstance(multisets, Multisets)
    multisets.read_ranks(np.empty(0, np.int64), np.empty(0, np.int64))
    compute_delta(version, version)
    MarkedRows(version, 0).mark_rows(np.empty(0, np.int64))
