"""A scan's rows as an Arrow stream, for DuckDB."""

import copy
import itertools
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import replace

import duckdb
import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, get_offsets_and_data, is_variable_width
from crossfeed.model.deltas import get_data_name
from crossfeed.model.types import get_arrow_type
from crossfeed.serving.scan.compiler import get_fact_index
from crossfeed.serving.scan.evaluation import list_columns
from crossfeed.serving.scan.kernel import Counter, Opcode
from crossfeed.serving.scan.operands import UnsupportedError, decode_operand
from crossfeed.serving.scan.plan import ScanPlan
from crossfeed.serving.scan.programs import ADDRESS, Filter, Task, Workspace
from crossfeed.serving.scan_requests import Call, TopRows, Value
from crossfeed.serving.store.fact_table import FactVersion
from crossfeed.serving.store.segments import BLOCK_ROW_COUNT, MAX_SEGMENT_ROW_COUNT
from crossfeed.serving.store.words import MAX_WORD, Words, decode_words, encode_words

_MAX_BATCH_ROW_COUNT = 2**17
_MAX_BATCH_BYTES = 8 << 20
# DuckDB's cost for a batch of dictionary codes includes the dictionary's length.
_MAX_SHARED_DICTIONARY_LENGTH = 4096
_MIN_PARALLEL_ROW_COUNT = 2**20
_MAX_READ_AHEAD = 4
_PART_BATCH_COUNT = 3
SAMPLE_BLOCK_COUNT = 128


class RowStream:
    """The `values` of the rows of `plan` that pass `conditions`. DuckDB may read it any number of times.

    Attributes:
        error: What ended a read. DuckDB reports it only as text.
        estimated_row_count: An upper bound, unless the caller sets a better one.
    """

    def __init__(self, plan: ScanPlan, values: Sequence[Value], conditions: Sequence[Value] = ()) -> None:
        self.error: Exception | None = None
        self.estimated_row_count = plan.max_row_count
        self._plan = plan
        self._conditions = [*plan.residual_view_filters, *conditions]
        self._values = list(values) or [Call("true")]
        evaluated = [value for value in self._values if not plan.compiler.find_operand(value)]
        inputs = [value for value in self._values if value not in evaluated]
        inputs += list_columns([*evaluated, *self._conditions])
        self._operands = {value: item for value in inputs if (item := plan.compiler.find_operand(value))}
        self._array_indexes = {
            value: index
            for value in inputs
            if value not in self._operands and (index := get_fact_index(plan.version, value)) is not None
        }
        self._tasks = plan.list_emitting_tasks(
            [*self._operands.values(), *[ADDRESS] * bool(self._array_indexes)]
        )
        self.schema = pa.schema(
            (get_data_name(index), self._get_stream_type(value)) for index, value in enumerate(self._values)
        )

    def __arrow_c_schema__(self) -> object:
        return self.schema.__arrow_c_schema__()

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        return pa.RecordBatchReader.from_batches(self.schema, self.read_batches()).__arrow_c_stream__()

    def read_batches(self) -> Iterator[pa.RecordBatch]:
        try:
            shape = (len(self._operands) + bool(self._array_indexes), self._choose_batch_row_count())
            if self._plan.max_row_count < _MIN_PARALLEL_ROW_COUNT:
                yield from self._read_tasks(self._tasks, shape)
            else:
                yield from self._read_in_parallel(shape)
        except Exception as error:
            self.error = error
            raise

    def _read_tasks(self, tasks: Sequence[Task], shape: tuple[int, int]) -> Iterator[pa.RecordBatch]:
        for words in self._plan.emit_words(tasks, shape):
            yield from map(self._build_batch, self._split_words(words))

    def _split_words(self, words: np.ndarray) -> list[np.ndarray]:
        """Return parts of about `_MAX_BATCH_BYTES`. Many rows may refer to a dictionary's longest value."""
        sizes = None
        for operand, codes in zip(self._operands.values(), words, strict=False):
            if (dictionary := operand.dictionary) and is_variable_width(dictionary.type):
                offsets, _ = get_offsets_and_data(dictionary)
                if (offsets[-1] - offsets[0]) * len(codes) > _MAX_BATCH_BYTES:
                    # A NULL is clipped to the first offset twice, and so has no bytes.
                    lengths = offsets.take(codes + 1, mode="clip") - offsets.take(codes, mode="clip")
                    sizes = lengths if sizes is None else sizes + lengths
        if sizes is None or sizes.sum() <= 2 * _MAX_BATCH_BYTES:
            return [words]
        starts = np.flatnonzero(np.diff(np.cumsum(sizes) // _MAX_BATCH_BYTES)) + 1
        return np.split(words, starts, axis=1)

    def _read_in_parallel(self, shape: tuple[int, int]) -> Iterator[pa.RecordBatch]:
        """Let the pool's idle threads read ahead, once the reader has asked for more than the first part."""
        context, parts = self._plan.context, self._split_tasks(shape)
        yield from next(parts)
        pending: deque[tuple[Iterator[pa.RecordBatch], Future[list[pa.RecordBatch]]]] = deque()
        try:
            while True:
                for part in itertools.islice(
                    parts, min(context.thread_count, _MAX_READ_AHEAD) - len(pending)
                ):
                    pending.append((part, context.executor.submit(_read_ahead, part)))
                if not pending:
                    return
                part, future = pending.popleft()
                yield from itertools.chain(() if future.cancel() else future.result(), part)
        finally:
            for _, future in pending:
                future.cancel()

    def _split_tasks(self, shape: tuple[int, int]) -> Iterator[Iterator[pa.RecordBatch]]:
        """Yield parts of the stream. The first has at most one batch, and the others a few."""
        block_count = batch_block_count = shape[1] // BLOCK_ROW_COUNT
        for task in self._tasks:
            blocks = task.selection.blocks
            while len(blocks):
                selection = replace(task.selection, blocks=blocks[:block_count])
                yield self._read_tasks([task._replace(selection=selection)], shape)
                blocks, block_count = blocks[block_count:], _PART_BATCH_COUNT * batch_block_count

    def _get_stream_type(self, value: Value) -> pa.DataType:
        """Return the carried type, or an equivalent that DuckDB reads faster."""
        if (operand := self._operands.get(value)) is None:
            return get_arrow_type(self._plan.evaluator.get_type(value))
        arrow_type = get_arrow_type(operand.sql_type)
        if operand.dictionary is None:
            is_narrow = pa.types.is_decimal(arrow_type) and arrow_type.precision <= 18
            return pa.decimal64(arrow_type.precision, arrow_type.scale) if is_narrow else arrow_type
        is_shared = (
            is_variable_width(arrow_type) and 0 < len(operand.dictionary) <= _MAX_SHARED_DICTIONARY_LENGTH
        )
        return pa.dictionary(pa.int32(), arrow_type) if is_shared else arrow_type

    def _choose_batch_row_count(self) -> int:
        dictionaries = [item.dictionary for item in self._operands.values() if item.dictionary]
        row_size = 8 * len(self._operands) + sum(
            item.get_total_buffer_size() // len(item) for item in dictionaries
        )
        for index in self._array_indexes.values():
            row_size += max(
                item.chunks[index].buffer.size // item.row_count for item in self._plan.version.fact.segments
            )
        row_count = min(_MAX_BATCH_BYTES // max(row_size, 1), _MAX_BATCH_ROW_COUNT, self._plan.max_row_count)
        return max(row_count, BLOCK_ROW_COUNT)

    def _build_batch(self, words: np.ndarray) -> pa.RecordBatch:
        evaluator, row_count = self._plan.evaluator, words.shape[1]
        inputs = {
            value: self._decode_words(value, words[index]) for index, value in enumerate(self._operands)
        }
        inputs |= {
            value: read_fact_values(self._plan.version.fact, index, words[-1])
            for value, index in self._array_indexes.items()
        }
        for condition in self._conditions:
            is_true = Call("CASE WHEN {0} THEN true ELSE false END", (condition,))
            [mask] = evaluator.evaluate_values([is_true], inputs, row_count)
            inputs, row_count = (
                {value: array.filter(mask) for value, array in inputs.items()},
                mask.true_count,
            )
        return pa.record_batch(evaluator.evaluate_values(self._values, inputs, row_count), self.schema)

    def _decode_words(self, value: Value, words: Words) -> pa.Array:
        operand, arrow_type = self._operands[value], self._get_stream_type(value)
        if pa.types.is_dictionary(arrow_type):
            return pa.DictionaryArray.from_arrays(
                decode_words(words, pa.int32()), operand.dictionary, safe=False
            )
        return (
            decode_words(words, arrow_type)
            if pa.types.is_decimal64(arrow_type)
            else operand.decode_values(words)
        )


def _read_ahead(part: Iterator[pa.RecordBatch]) -> list[pa.RecordBatch]:
    """A part has more batches if they had to be split. The reader computes those."""
    return list(itertools.islice(part, _PART_BATCH_COUNT + 1))


def read_fact_values(fact: FactVersion, column_index: int, addresses: Indexes) -> pa.Array:
    """Return a stored column's values in at least one row."""
    arrays = []
    numbers, positions = addresses // MAX_SEGMENT_ROW_COUNT, addresses & (MAX_SEGMENT_ROW_COUNT - 1)
    bounds = [0, *(np.flatnonzero(numbers[1:] != numbers[:-1]) + 1).tolist(), len(numbers)]
    for start, end in itertools.pairwise(bounds):
        chunk = fact.segments_by_number[int(numbers[start])].chunks[column_index]
        arrays.append(fact.encodings[column_index].decode_values(chunk.read_values(positions[start:end])))
    return arrays[0] if len(arrays) == 1 else pa.concat_arrays(arrays)


def estimate_row_count(plan: ScanPlan) -> int:
    """Count the rows that pass the kernel's filters in evenly spaced blocks."""
    (sample, stride), workspace = plan.sample_blocks(SAMPLE_BLOCK_COUNT), Workspace()
    for task in sample.list_emitting_tasks([]):
        next(task.run_blocks(workspace), None)
    return int(workspace.counters[Counter.OUTPUT_ROW_COUNT]) * stride + stride // 2


def restrict_to_top_rows(plan: ScanPlan, top: TopRows, residuals: Sequence[Value]) -> None:
    """Add a filter that only the first rows and their ties pass, found from the best blocks' rows."""
    try:
        operand = decode_operand(plan.compiler.compile_value(top.value))
    except UnsupportedError:
        return
    if operand.is_nullable and top.has_nulls_first:
        return
    passes, selection, sign = plan.passes, plan.passes[0].selection, 1 if top.is_descending else -1
    if not 0 < top.row_count <= _MAX_BATCH_ROW_COUNT or len(selection.blocks) < 4:
        return
    if operand.opcode == Opcode.LOAD and not operand.search:
        best_words = sign * selection.read_zones(operand.parameters[0])[int(top.is_descending)]
    else:
        best_words = np.full(len(selection.blocks), MAX_WORD)
    leading, threshold, part = np.empty(0, np.int64), -MAX_WORD, copy.copy(plan)
    is_pending, block_count = np.ones(len(best_words), np.bool_), 64 + 2 * top.row_count // BLOCK_ROW_COUNT
    is_evaluated = bool(residuals or plan.residual_view_filters)
    while (is_pending := is_pending & (best_words >= threshold)).any():
        pending_words = best_words[is_pending]
        index = max(len(pending_words) - block_count, 0)
        is_read = is_pending & (best_words >= np.partition(pending_words, index)[index])
        # The query evaluates these rows' conditions again. The threshold of any rows is a valid one.
        if is_evaluated and (len(leading) >= top.row_count or 8 * np.count_nonzero(is_read) > len(is_read)):
            break
        part.passes = [replace(passes[0], selection=selection.filter_blocks(is_read))]
        for words in _read_words(part, top.value, residuals):
            words = sign * words
            leading = np.concatenate([leading, words[words >= threshold]])
            if len(leading) >= top.row_count:
                leading = np.partition(leading, -top.row_count)[-top.row_count :]
                threshold = int(leading[0])
        is_pending, block_count = is_pending & ~is_read, (4 if is_evaluated else 16) * block_count
    if len(leading) >= top.row_count:
        if pa.types.is_floating(get_arrow_type(operand.sql_type)):
            threshold = max(threshold - 1, -MAX_WORD)  # -0.0 and 0.0 tie, and have adjacent words.
        passes[0].selection = selection.filter_blocks(best_words >= threshold)
        low, high = sorted((sign * threshold, sign * MAX_WORD))
        plan.filters.insert(0, Filter(operand, low, high))


def _read_words(plan: ScanPlan, value: Value, residuals: Sequence[Value]) -> Iterator[Words]:
    """Yield the words of rows that pass all conditions: of all such rows, unless a condition fails."""
    if not (residuals or plan.residual_view_filters):
        tasks = plan.list_emitting_tasks([decode_operand(plan.compiler.compile_value(value))])
        yield from (words for [words] in plan.emit_words(tasks, (1, _MAX_BATCH_ROW_COUNT // 4)))
        return
    arrow_type = get_arrow_type(plan.evaluator.get_type(value))
    with suppress(duckdb.Error):
        for batch in RowStream(plan, [value], residuals).read_batches():
            if (words := encode_words(batch.column(0).cast(arrow_type))) is not None:
                yield words
