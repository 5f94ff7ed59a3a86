"""The form in which rows travel between workers. It is not stored.

Packed rows are a sequence of *runs*, each with rows of one table for one owner. Any concatenation of runs is
valid, so a worker that only forwards them copies bytes, however many tables there are.

A run has a header of two words: the table's key, and then its size, row count and owner. Each column follows
as *lanes* of integers: its validity, and then its values' words, or its strings' sizes and their bytes. A
lane is a byte with the width that its integers need, and those integers in that width.
"""

import hashlib
import itertools
from collections.abc import Iterator, Sequence

import numba
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from crossfeed.columnar.intrinsics import as_pointer, get_address, load_byte, load_word, store_word

Runs = NDArray[np.uint8]

ALL_OWNERS = 0xFFFF
NO_RUNS: Runs = np.empty(0, np.uint8)

_HEADER_SIZE, _ROW_COUNT_SHIFT, _SIZE_SHIFT = 16, 16, 30
_BLOCK_ROW_COUNT = 8192  # The rows that are ordered by owner together, within the CPU's cache.
_ALL_SET = 9  # The width of a lane in which every integer is -1, such as the validity without NULLs.
_PADDING = np.zeros(8, np.uint8)  # Kernels access whole words.
# A column's width is that of its values in bytes, or 0 for bits, or the negated width of its offsets.
_OFFSET_WIDTHS = {pa.string().id: 4, pa.binary().id: 4, pa.large_string().id: 8, pa.large_binary().id: 8}
_VALIDITY, _VALUES, _DATA, _DATA_SIZE, _OFFSET = range(5)
_NULL_COUNT, _END = _OFFSET, 5


@numba.njit(cache=True, nogil=True)
def _write_lane(values: np.ndarray, target: int) -> int:
    magnitudes, any_bits, common_bits = 0, 0, -1
    for value in values:
        magnitudes, any_bits, common_bits = (
            magnitudes | value ^ value >> 63,
            any_bits | value,
            common_bits & value,
        )
    if any_bits == 0 or common_bits == -1:
        store_word(target, _ALL_SET if any_bits else 0)
        return target + 1
    width = 1
    while magnitudes >> 8 * width - 1:
        width += 1
    store_word(target, width)
    for row in range(len(values)):
        store_word(target + 1 + row * width, values[row])
    return target + 1 + len(values) * width


@numba.njit(cache=True, nogil=True)
def _read_lane(source: int, values: np.ndarray) -> int:
    width = load_byte(source)
    if width in (0, _ALL_SET):
        values[:] = -1 if width else 0
        return source + 1
    shift = 64 - 8 * width
    for row in range(len(values)):
        values[row] = load_word(source + 1 + row * width) << shift >> shift
    return source + 1 + len(values) * width


@numba.njit(cache=True, nogil=True)
def _gather_values(address: int, width: int, offset: int, rows: np.ndarray, values: np.ndarray) -> None:
    """A set bit becomes -1. Of a value of more than 8 bytes, the word at `address` is read."""
    if width == 0:
        for row in range(len(rows)):
            bit = offset + rows[row]
            values[row] = -(load_byte(address + (bit >> 3)) >> (bit & 7) & 1)
    elif width >= 8:
        for row in range(len(rows)):
            values[row] = load_word(address + (offset + rows[row]) * width)
    elif width == 4:
        for row in range(len(rows)):
            values[row] = as_pointer(address, np.int32)[offset + rows[row]]
    elif width == 2:
        for row in range(len(rows)):
            values[row] = as_pointer(address, np.int16)[offset + rows[row]]
    else:
        for row in range(len(rows)):
            values[row] = as_pointer(address, np.int8)[offset + rows[row]]


@numba.njit(cache=True, nogil=True)
def _store_values(address: int, width: int, offset: int, values: np.ndarray) -> None:
    """The inverse of `_gather_values` for consecutive rows. It may clear the 7 bytes after the last value."""
    if width == 0:
        for row in range(len(values)):
            bit, bits = offset + row, as_pointer(address, np.uint8)
            bits[bit >> 3] = bits[bit >> 3] & (1 << (bit & 7)) - 1 | (values[row] & 1) << (bit & 7)
    else:
        for row in range(len(values)):
            store_word(address + (offset + row) * width, values[row])


@numba.njit(cache=True, nogil=True)
def _write_column(width: int, column: np.ndarray, rows: np.ndarray, scratch: np.ndarray, target: int) -> int:
    values, starts = scratch[0, : len(rows)], scratch[1, : len(rows)]
    if column[_VALIDITY]:
        _gather_values(column[_VALIDITY], 0, column[_OFFSET], rows, values)
        target = _write_lane(values, target)
    else:
        store_word(target, _ALL_SET)
        target += 1
    if width >= 0:
        for word_offset in range(0, max(width, 1), 8):
            _gather_values(column[_VALUES] + word_offset, width, column[_OFFSET], rows, values)
            target = _write_lane(values, target)
        return target
    _gather_values(column[_VALUES], -width, column[_OFFSET], rows, starts)
    _gather_values(column[_VALUES], -width, column[_OFFSET] + 1, rows, values)
    for row in range(len(rows)):
        values[row] -= starts[row]
    target = _write_lane(values, target)
    for row in range(len(rows)):
        source, size = column[_DATA] + starts[row], values[row]
        if starts[row] + size + 8 <= column[_DATA_SIZE]:
            for index in range(0, size, 8):
                store_word(target + index, load_word(source + index))
        else:
            for index in range(size):
                store_word(target + index, load_byte(source + index))
        target += size
    return target


@numba.njit(cache=True, nogil=True)
def _pack_rows(
    key: int, widths: np.ndarray, columns: np.ndarray, owners: np.ndarray, runs: np.ndarray
) -> int:
    """Return the size of what was written to `runs`."""
    scratch = np.empty((3, min(len(owners), _BLOCK_ROW_COUNT)), np.int64)
    first_owner, order, target = np.int64(owners.min()), scratch[2], get_address(runs)
    ends = np.empty(np.int64(owners.max()) - first_owner + 2, np.int64)
    for block_start in range(0, len(owners), _BLOCK_ROW_COUNT):
        block = owners[block_start : block_start + _BLOCK_ROW_COUNT]
        ends[:] = 0
        for owner in block:
            ends[owner - first_owner + 1] += 1
        for index in range(1, len(ends)):
            ends[index] += ends[index - 1]
        for row in range(len(block)):
            order[ends[block[row] - first_owner]] = block_start + row
            ends[block[row] - first_owner] += 1
        start = 0
        for index in range(len(ends) - 1):
            rows, start = order[start : ends[index]], ends[index]
            if len(rows):
                header, target = target, target + _HEADER_SIZE
                for column in range(len(widths)):
                    target = _write_column(widths[column], columns[column], rows, scratch, target)
                store_word(header, key)
                sizes = target - header << _SIZE_SHIFT | len(rows) << _ROW_COUNT_SHIFT
                store_word(header + 8, sizes | first_owner + index)
    return target - get_address(runs)


@numba.njit(cache=True, nogil=True)
def _read_header(address: int) -> tuple[int, int, int]:
    """Return the size, the row count and the owner of the run at `address`."""
    word = load_word(address + 8)
    size = word >> _SIZE_SHIFT & (1 << 64 - _SIZE_SHIFT) - 1
    return size, (word & (1 << _SIZE_SHIFT) - 1) >> _ROW_COUNT_SHIFT, word & ALL_OWNERS


@numba.njit(cache=True, nogil=True)
def _list_runs(runs: np.ndarray, size: int) -> np.ndarray:
    """Return two rows, with the offset and the key of each run in the first `size` bytes of `runs`."""
    count = offset = 0
    while offset + _HEADER_SIZE <= size:
        count, offset = count + 1, offset + max(_read_header(get_address(runs) + offset)[0], _HEADER_SIZE)
    if offset != size:
        raise ValueError("the sizes of the runs do not add up")
    listing, offset = np.empty((2, count), np.int64), 0
    for index in range(count):
        listing[0, index], listing[1, index] = offset, load_word(get_address(runs) + offset)
        offset += _read_header(get_address(runs) + offset)[0]
    return listing


@numba.njit(cache=True, nogil=True)
def _split_runs(runs: np.ndarray, first_owners: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return the runs by receiver, and the offset at which those of each receiver end."""
    offsets, ends = _list_runs(runs, len(runs))[0], np.zeros(len(first_owners) + 1, np.int64)
    output = runs[:0]
    for is_copying in (False, True):
        for offset in offsets:
            size, _, owner = _read_header(get_address(runs) + offset)
            last = len(first_owners) - 1
            while last and first_owners[last] > owner:
                last -= 1
            for receiver in range(0 if owner == ALL_OWNERS else last, last + 1):
                if is_copying:
                    source, target = runs[offset : offset + size], output[ends[receiver] :]
                    for index in range(size):
                        target[index] = source[index]
                ends[receiver + 1 - is_copying] += size
        if not is_copying:
            for index in range(1, len(ends)):
                ends[index] += ends[index - 1]
            output = np.empty(ends[-1], np.uint8)
    return output, ends[:-1]


@numba.njit(cache=True, nogil=True)
def _measure_columns(
    runs: np.ndarray, offsets: np.ndarray, widths: np.ndarray, columns: np.ndarray, scratch: np.ndarray
) -> None:
    """Add each column's NULLs and string bytes to `columns`."""
    for offset in offsets:
        values = scratch[: _read_header(get_address(runs) + offset)[1]]
        source = get_address(runs) + offset + _HEADER_SIZE
        for column in range(len(widths)):
            if load_byte(source) == _ALL_SET:
                source += 1
            else:
                source = _read_lane(source, values)
                columns[column, _NULL_COUNT] += len(values) + values.sum()
            if widths[column] < 0:
                source = _read_lane(source, values)
                size = values.sum()
                columns[column, _DATA_SIZE] += size
                source += size
            for _ in range(0, widths[column] or 1, 8):
                source += 1 + len(values) * (load_byte(source) % _ALL_SET)


@numba.njit(cache=True, nogil=True)
def _read_column(
    width: int, column: np.ndarray, base: int, start: int, values: np.ndarray, source: int
) -> int:
    source = _read_lane(source, values)
    if column[_NULL_COUNT]:
        _store_values(base + column[_VALIDITY], 0, start, values)
    for word_offset in range(0, width or 1, 8):
        source = _read_lane(source, values)
        _store_values(base + column[_VALUES] + word_offset, width, start, values)
    if width >= 0:
        return source
    source = _read_lane(source, values)
    first = end = column[_DATA_SIZE]
    for row in range(len(values)):
        end = values[row] = end + values[row]
    _store_values(base + column[_VALUES], -width, start + 1, values)
    for index in range(0, end - first, 8):
        store_word(base + column[_DATA] + first + index, load_word(source + index))
    column[_DATA_SIZE] = end
    return source + end - first


@numba.njit(cache=True, nogil=True)
def _unpack_rows(
    runs: np.ndarray, offsets: np.ndarray, widths: np.ndarray, columns: np.ndarray
) -> tuple[np.ndarray, int]:
    """Return the buffers of the runs at `offsets`, and their row count. Set the zeroed `columns`."""
    row_count = size = 0
    for offset in offsets:
        row_count += _read_header(get_address(runs) + offset)[1]
    scratch = np.empty(min(row_count, 1 << _SIZE_SHIFT - _ROW_COUNT_SHIFT), np.int64)
    _measure_columns(runs, offsets, widths, columns, scratch)
    for index in range(len(widths)):
        column, width = columns[index], abs(widths[index])
        column[_VALIDITY] = size
        column[_VALUES] = column[_VALIDITY] + (row_count // 8 + 16 & -16 if column[_NULL_COUNT] else 0)
        column[_DATA] = column[_VALUES] + (((row_count + 1) * width if width else row_count // 8) + 24 & -16)
        size = column[_END] = column[_DATA] + (column[_DATA_SIZE] + 24 & -16 if widths[index] < 0 else 0)
        column[_DATA_SIZE] = 0
    output, start = np.empty(size, np.uint8), 0
    for index in range(len(widths)):
        store_word(get_address(output) + columns[index, _VALUES], 0)
    for offset in offsets:
        values = scratch[: _read_header(get_address(runs) + offset)[1]]
        source = get_address(runs) + offset + _HEADER_SIZE
        for index in range(len(widths)):
            source = _read_column(widths[index], columns[index], get_address(output), start, values, source)
        start += len(values)
    return output, row_count


def _get_width(arrow_type: pa.DataType) -> int:
    if arrow_type.id in _OFFSET_WIDTHS:
        return -_OFFSET_WIDTHS[arrow_type.id]
    if not (pa.types.is_primitive(arrow_type) or pa.types.is_decimal(arrow_type)):
        raise TypeError(f"a column of type {arrow_type} cannot be packed")
    return int(arrow_type.bit_width // 8)


class TableFormat:
    """Packs and unpacks the tables of one `schema`. The `key` of their runs is a hash of `description`."""

    def __init__(self, schema: pa.Schema, description: bytes) -> None:
        self.schema, self.description = schema, description
        self.key = int.from_bytes(hashlib.blake2b(description, digest_size=8).digest(), signed=True)
        self._types = schema.types
        self._widths = np.array(list(map(_get_width, self._types)), np.int64)
        self._lane_count = sum(1 + max(1, width // 8) for width in self._widths.tolist())

    def pack_rows(self, table: pa.Table, owners: np.ndarray | int) -> Runs:
        """`table` has at least one row. `owners` has the owner of each row, or of all."""
        [batch] = table.combine_chunks().to_batches()
        columns, data_size = [], 0
        for array in batch.columns:
            validity, values, *data = array.buffers()
            address, size = (data[0].address, data[0].size) if data and data[0] else (0, 0)
            columns.append(
                (validity.address if array.null_count else 0, values.address, address, size, array.offset)
            )
            data_size += size
        row_count = batch.num_rows
        run_overhead = _HEADER_SIZE + self._lane_count
        runs = np.empty(
            row_count * (run_overhead + 8 * self._lane_count) + data_size + len(_PADDING), np.uint8
        )
        size = _pack_rows(
            self.key, self._widths, np.array(columns), np.full(row_count, owners, np.uint16), runs
        )
        return runs[:size]

    def unpack_rows(self, runs: Runs, offsets: np.ndarray) -> pa.Table:
        """The arguments come from `group_runs`."""
        columns = np.zeros((len(self._types), _END + 1), np.int64)
        output, row_count = _unpack_rows(runs, offsets, self._widths, columns)
        buffer, arrays = pa.py_buffer(output), []
        for arrow_type, (validity, values, data, data_size, null_count, end) in zip(
            self._types, columns.tolist(), strict=True
        ):
            buffers = [
                buffer.slice(validity, values - validity) if null_count else None,
                buffer.slice(values, data - values),
            ]
            buffers += [buffer.slice(data, data_size)] if end > data else []
            arrays.append(pa.Array.from_buffers(arrow_type, row_count, buffers, null_count))
        return pa.Table.from_arrays(arrays, schema=self.schema)


def split_runs(parts: Sequence[Runs], first_owners: Sequence[int]) -> list[Runs]:
    """Return, for each of `first_owners`, the runs of the owners up to the next one, and of `ALL_OWNERS`."""
    runs = np.concatenate([NO_RUNS, *parts])
    if len(first_owners) <= 1 or len(runs) == 0:
        return [runs] * len(first_owners)
    output, ends = _split_runs(runs, np.array(first_owners, np.int64))
    return [output[start:end] for start, end in itertools.pairwise([0, *ends.tolist()])]


def group_runs(parts: Sequence[Runs]) -> Iterator[tuple[int, Runs, np.ndarray]]:
    """Yield each key in `parts`, with the arguments for the `unpack_rows` of its format."""
    runs = np.concatenate([*parts, _PADDING])
    offsets, keys = _list_runs(runs, len(runs) - len(_PADDING))
    order = keys.argsort(kind="stable")
    offsets, keys = offsets[order], keys[order]
    starts = [0, *((keys[1:] != keys[:-1]).nonzero()[0] + 1).tolist(), len(keys)] if len(keys) else []
    for start, end in itertools.pairwise(starts):
        yield int(keys[start]), runs, offsets[start:end]
