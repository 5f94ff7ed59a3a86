"""Zero-copy access to the buffers of flat Arrow arrays, and comparisons of their bytes."""

from collections.abc import Iterable, Iterator, Sequence

import numba
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from crossfeed.columnar.intrinsics import get_address, load_word

Indexes = NDArray[np.int64]
Mask = NDArray[np.bool_]

_MICROSECONDS_PER_DAY = 86_400_000_000
_TAKE = pc.get_function("array_take")

# A step makes hundreds of type checks, and these ids are several times faster than `pyarrow.types`.
_BOOLEAN_ID = pa.bool_().id
_VARIABLE_WIDTH_IDS = {pa.large_string().id, pa.large_binary().id}
_NARROW_INTEGER_IDS = {pa.int8().id, pa.int16().id, pa.int32().id}
_FLOAT_IDS = {pa.float32().id, pa.float64().id}
_DTYPES_BY_BIT_WIDTH = {
    width: np.dtype(code)
    for width, code in {1: "?", 8: "u1", 16: "u2", 32: "u4", 64: "u8", 128: "V16"}.items()
}


def widen_decimals(values: pa.Array, target_type: pa.DataType) -> pa.Array:
    """Return `values` in a type whose cast to `target_type` raises on an overflow.

    Arrow's safe cast of a decimal to a larger scale can wrap around, unless its width holds the product.
    """
    is_decimal = pa.types.is_decimal(values.type) and pa.types.is_decimal(target_type)
    if is_decimal and target_type.scale > values.type.scale:
        return values.cast(pa.decimal256(76, target_type.scale))
    return values


def get_array(table: pa.Table, name: str) -> pa.Array:
    """Return the column `name` as one contiguous array."""
    column = table.column(name)
    return column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()


def get_arrays(table: pa.Table, names: Sequence[str]) -> list[pa.Array]:
    return [get_array(table, name) for name in names]


def take_arrays(arrays: Iterable[pa.Array], indexes: Indexes) -> list[pa.Array]:
    """Like `take` on each of `arrays`, at half of its fixed cost."""
    converted = pa.array(indexes)
    return [_TAKE.call([array, converted]) for array in arrays]


def is_variable_width(arrow_type: pa.DataType) -> bool:
    return arrow_type.id in _VARIABLE_WIDTH_IDS


def get_value_dtype(arrow_type: pa.DataType) -> np.dtype:
    """Return an uninterpreted NumPy type as wide as one value of the fixed-width `arrow_type`."""
    return _DTYPES_BY_BIT_WIDTH[arrow_type.bit_width]


def view_buffer(buffer: pa.Buffer | None, dtype: np.dtype, offset: int, length: int) -> np.ndarray:
    # Numba compiles a kernel once per writability of each argument, so all views are read-only.
    return np.frombuffer(memoryview(buffer or b"").toreadonly(), dtype, length, offset * dtype.itemsize)


def get_values(array: pa.Array) -> np.ndarray:
    """Return the bits of a fixed-width array's values. The value of a NULL is arbitrary."""
    if array.type.id == _BOOLEAN_ID:
        values = _unpack_bits(array.buffers()[1], array.offset, len(array))
        return values & get_validity(array) if array.null_count else values
    return view_buffer(array.buffers()[1], get_value_dtype(array.type), array.offset, len(array))


def get_offsets_and_data(array: pa.Array) -> tuple[NDArray[np.int64], NDArray[np.uint8]]:
    """Return the `len(array) + 1` offsets and the bytes of a non-empty variable-width array."""
    _, offsets, data = array.buffers()
    return (
        view_buffer(offsets, np.dtype(np.int64), array.offset, len(array) + 1),
        view_buffer(data, np.dtype(np.uint8), 0, data.size if data else 0),
    )


def get_validity(array: pa.Array) -> Mask:
    """Return true for each value that is not NULL."""
    if array.null_count == 0:
        return np.ones(len(array), np.bool_)
    return _unpack_bits(array.buffers()[0], array.offset, len(array))


def _unpack_bits(bitmap: pa.Buffer | None, offset: int, length: int) -> Mask:
    if bitmap is None:
        return np.zeros(length, np.bool_)
    start, skipped_count = divmod(offset, 8)
    bits = np.unpackbits(np.frombuffer(bitmap, np.uint8, -1, start), None, skipped_count + length, "little")
    return (bits[skipped_count:] if skipped_count else bits).view(np.bool_)


def build_array(arrow_type: pa.DataType, buffers: Sequence[np.ndarray], validity: Mask | None) -> pa.Array:
    """Wrap values, or offsets and data, as an Arrow array. A `validity` of None means no NULLs."""
    length = len(buffers[0]) - is_variable_width(arrow_type)
    if pa.types.is_boolean(arrow_type):
        buffers = [np.packbits(buffers[0], bitorder="little")]
    bitmap = None if validity is None else pa.py_buffer(np.packbits(validity, bitorder="little"))
    return pa.Array.from_buffers(arrow_type, length, [bitmap, *map(pa.py_buffer, buffers)])


def normalize_key(array: pa.Array) -> pa.Array:
    """Return `array` in a form whose bytes are equal exactly where the SQL values are equal."""
    if (type_id := array.type.id) in _NARROW_INTEGER_IDS:
        return array.cast(pa.int64())
    if type_id in _FLOAT_IDS:
        without_negative_zero = pc.add(array.cast(pa.float64()), 0.0)
        return pc.if_else(pc.is_nan(array), float("nan"), without_negative_zero)
    return array


@numba.njit(cache=True, nogil=True)
def _compare_strings(
    left_offsets: np.ndarray,
    left_data: np.ndarray,
    right_offsets: np.ndarray,
    right_data: np.ndarray,
    left_rows: np.ndarray,
    equal: np.ndarray,
) -> None:
    for row in range(len(equal)):
        left, right = left_offsets[left_rows[row]], right_offsets[row]
        size = left_offsets[left_rows[row] + 1] - left
        difference, index = size ^ (right_offsets[row + 1] - right), 0
        while difference == 0 and index + 8 <= size:
            left_word = load_word(get_address(left_data) + left + index)
            difference = left_word ^ load_word(get_address(right_data) + right + index)
            index += 8
        while difference == 0 and index < size:
            difference = np.int64(left_data[left + index] != right_data[right + index])
            index += 1
        equal[row] = difference == 0


def compare_arrays(left: pa.Array, right: pa.Array, left_rows: Indexes | None = None) -> Mask:
    """Return true where two arrays of one type hold the same bytes, or both hold NULL.

    With `left_rows`, compares `left.take(left_rows)` instead of `left`.
    """
    equal = np.empty(len(right), np.bool_)
    if len(right) == 0:
        return equal
    selection = slice(None) if left_rows is None else left_rows
    if is_variable_width(left.type):
        rows = np.arange(len(left)) if left_rows is None else left_rows
        _compare_strings(*get_offsets_and_data(left), *get_offsets_and_data(right), rows, equal)
    elif (values := get_values(left)[selection]).itemsize == 16:
        equal = (values.view(np.int64) == get_values(right).view(np.int64)).view(np.uint16) == 0x0101
    else:
        equal = values == get_values(right)
    if left.null_count or right.null_count:
        left_validity = get_validity(left)[selection]
        return (left_validity == get_validity(right)) & (equal | ~left_validity)
    return equal


def assign_group_ids(columns: Sequence[pa.Array]) -> tuple[Indexes, int]:
    """Number the distinct rows of `columns` from 0. Return each row's number, and how many there are."""
    group_ids, group_count = None, 0
    for column in columns:
        encoded = pc.dictionary_encode(normalize_key(column), null_encoding="encode")
        if group_ids is not None:
            pairs = group_ids * len(encoded.dictionary) + encoded.indices.to_numpy()
            encoded = pc.dictionary_encode(pa.array(pairs))
        group_ids, group_count = encoded.indices.to_numpy().astype(np.int64), len(encoded.dictionary)
    assert group_ids is not None
    return group_ids, group_count


def sort_unique(values: np.ndarray) -> np.ndarray:
    """Like `np.unique`, which hashes integers and takes up to a microsecond for each distinct one."""
    ordered = np.sort(values)
    return ordered[np.append(True, ordered[1:] != ordered[:-1])] if len(ordered) else ordered


def expand_ranges(starts: Indexes, lengths: Indexes) -> Indexes:
    """Return the concatenation of `range(start, start + length)` for all pairs."""
    return np.repeat(starts - (np.cumsum(lengths) - lengths), lengths) + np.arange(lengths.sum())


def split_by_value(values: np.ndarray, max_count: int) -> list[Indexes | slice]:
    """Return batches of about `max_count` indexes of `values`, with all that have one value in the same."""
    if len(values) <= max_count:
        return [slice(None)]
    order = np.argsort(values, kind="stable")
    ordered = values[order]
    starts = np.unique(np.searchsorted(ordered, ordered[max_count::max_count]))
    return [*np.split(order, starts[starts > 0])]


def iterate_equal_pairs(
    left: Indexes, right: Indexes, max_pair_count: int
) -> Iterator[tuple[Indexes, Indexes]]:
    """Yield one or more batches of all pairs of indexes at which `left` and `right` have the same value.

    The pairs of one index of `left` are in one batch, which may exceed `max_pair_count` by as many.
    """
    order = np.argsort(right, kind="stable")
    starts, ends = (np.searchsorted(right[order], left, side) for side in ("left", "right"))
    batch_numbers = np.cumsum(ends - starts) // max_pair_count
    for batch in np.split(np.arange(len(left)), np.flatnonzero(np.diff(batch_numbers)) + 1):
        counts = ends[batch] - starts[batch]
        yield np.repeat(batch, counts), order[expand_ranges(starts[batch], counts)]


def find_members(values: np.ndarray, members: np.ndarray) -> Mask:
    """Like `np.isin`, but by hashing, which is several times faster."""
    return pc.is_in(pa.array(values), pa.array(members)).to_numpy(zero_copy_only=False)


def find_distinct_rows(columns: Sequence[pa.Array]) -> Indexes:
    """Return the number of one occurrence of each distinct row of `columns`."""
    if len(columns) == 1 and columns[0].type == pa.int64() and columns[0].null_count == 0:
        order = (values := columns[0].to_numpy()).argsort()  # Ten times faster than Arrow for millions.
        return np.delete(order, np.flatnonzero(np.diff(values.take(order)) == 0))
    return find_representatives(*assign_group_ids(columns))


def find_representatives(group_ids: Indexes, group_count: int) -> Indexes:
    """Return one row of each group."""
    representatives = np.empty(group_count, np.int64)
    representatives[group_ids] = np.arange(len(group_ids))
    return representatives


def _validate_column(column: pa.ChunkedArray) -> None:
    """A TIME may be 24:00, which Arrow's own validation rejects."""
    if pa.types.is_time64(column.type):
        microseconds = column.cast(pa.int64())
        column = microseconds.filter(pc.not_equal(microseconds, _MICROSECONDS_PER_DAY)).cast(column.type)
    column.validate(full=True)


def drop_malformed_rows(rows: pa.Table) -> pa.Table:
    """Return `rows` without those that have a value which its type forbids, such as invalid UTF-8."""
    try:
        for column in rows.columns:
            _validate_column(column)
    except pa.ArrowInvalid:
        if middle := len(rows) // 2:
            return pa.concat_tables(map(drop_malformed_rows, (rows[:middle], rows[middle:])))
        return rows.schema.empty_table()
    return rows
