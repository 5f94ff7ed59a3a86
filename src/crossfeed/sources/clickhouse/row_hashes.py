"""The local equivalent of the hashes in `queries`: SipHash-2-4 of the RowBinary encoding of stored rows."""

from collections.abc import Mapping, Sequence

import numba
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from clickhouse_connect.datatypes.registry import parse_name

from crossfeed.columnar.arrays import get_array, get_offsets_and_data, get_validity, get_values
from crossfeed.columnar.hashing import Hashes
from crossfeed.model.types import get_carried_type
from crossfeed.sources.clickhouse.types import map_type
from crossfeed.sources.hash_inputs import get_lengths, join_bytes, join_elements, pack_values, parse_texts

_MAX_NANOSECOND_TIMESTAMP = 2**63 // 1000


def hash_rows(rows: pa.Table, column_names: Sequence[str], type_names: Mapping[str, str]) -> Hashes:
    """Return the hash of the columns `column_names`, whose ClickHouse types are in `type_names`.

    A row with a value that its type cannot hold is hashed as no bytes, which no row in the server is.
    """
    inputs = join_bytes([_encode_column(get_array(rows, name), type_names[name]) for name in column_names])
    return _compute_sip_hashes(*get_offsets_and_data(inputs.fill_null(b"")))


def _encode_column(values: pa.Array, type_name: str) -> pa.Array:
    mapping = map_type(type_name)
    assert mapping
    if not pa.types.is_nested(mapping.arrow_type):
        return _encode_values(values, type_name)
    return _encode_values(
        parse_texts(values, mapping.sql_type, f"value::{_get_flat_type(type_name)}"), type_name
    )


def _get_flat_type(type_name: str) -> str:
    """Return the DuckDB type of a nested value whose scalars have their carried types."""
    base_name, _, definition = parse_name(type_name)
    match base_name, definition.values:
        case "SimpleAggregateFunction", (_, value_type):
            return _get_flat_type(value_type)
        case "Array", (element_type,):
            return f"{_get_flat_type(element_type)}[]"
        case "Map", (key_type, value_type):
            return f"MAP({_get_flat_type(key_type)}, {_get_flat_type(value_type)})"
    mapping = map_type(type_name)
    assert mapping
    return get_carried_type(mapping.sql_type)


def _encode_values(values: pa.Array, type_name: str) -> pa.Array:
    """Return the RowBinary form of each value after its `TypeMapping.template`, or NULL if it has none."""
    base_name, _, definition = parse_name(type_name)
    match base_name, definition.values:
        case "SimpleAggregateFunction", (_, value_type):
            return _encode_values(values, value_type)
        case "Array", (element_type,):
            encoded = _encode_lists(values, _encode_values(values.flatten(), element_type))
        case "Map", (key_type, value_type):
            entries = values.cast(pa.list_(pa.struct([values.type.key_field, values.type.item_field])))
            parts = map(_encode_values, entries.flatten().flatten(), (key_type, value_type))
            encoded = _encode_lists(entries, join_bytes(list(parts)))
        case "Decimal", (precision, _):
            width = 4 if precision <= 9 else 8 if precision <= 18 else 16
            encoded = pc.binary_slice(pack_values(get_values(values), get_validity(values)), 0, width)
        case "DateTime64", (7 | 8, *_):
            decimals = values.view(pa.int64()).cast(pa.decimal128(38, 3))
            encoded = pack_values(get_values(decimals), get_validity(decimals))
        case "DateTime64", (9, *_):
            microseconds = get_values(values).view(np.int64)
            fits = get_validity(values) & (np.abs(microseconds) <= _MAX_NANOSECOND_TIMESTAMP)
            encoded = pack_values(microseconds * 1000, fits)
        case _ if pa.types.is_primitive(values.type):
            encoded = pack_values(get_values(values), get_validity(values))
        case _:
            encoded = join_bytes([_encode_varints(get_lengths(values)), values])
    if "Nullable" not in definition.wrappers:
        return encoded
    return pc.if_else(values.is_null(), pa.scalar(b"\1", pa.large_binary()), join_bytes([b"\0", encoded]))


def _encode_lists(lists: pa.Array, elements: pa.Array) -> pa.Array:
    lengths = pc.list_value_length(lists).fill_null(0).to_numpy()
    return join_bytes([_encode_varints(lengths), join_elements(lists, elements)])


def _encode_varints(numbers: np.ndarray) -> pa.Array:
    """Return each number in unsigned LEB128."""
    parts = []
    for shift in range(0, max(int(numbers.max(initial=1)).bit_length(), 1), 7):
        rest = numbers >> shift
        digits = (rest & 0x7F | (rest > 0x7F) << 7).astype(np.uint8)
        parts.append(pack_values(digits, (rest > 0) | (shift == 0)).fill_null(b""))
    return join_bytes(parts)


@numba.njit(cache=True, nogil=True)
def _rotate_left(word: np.uint64, bit_count: int) -> np.uint64:
    return (word << np.uint64(bit_count)) | (word >> np.uint64(64 - bit_count))


@numba.njit(cache=True, nogil=True)
def _run_sip_rounds(state: np.ndarray, round_count: int) -> None:
    v0, v1, v2, v3 = state[0], state[1], state[2], state[3]
    for _ in range(round_count):
        v0, v2 = v0 + v1, v2 + v3
        v1, v3 = _rotate_left(v1, 13) ^ v0, _rotate_left(v3, 16) ^ v2
        v0, v2 = _rotate_left(v0, 32) + v3, v2 + v1
        v1, v3 = _rotate_left(v1, 17) ^ v2, _rotate_left(v3, 21) ^ v0
        v2 = _rotate_left(v2, 32)
    state[0], state[1], state[2], state[3] = v0, v1, v2, v3


@numba.njit(cache=True, nogil=True)
def _compute_sip_hashes(offsets: np.ndarray, data: np.ndarray) -> np.ndarray:
    """Return the SipHash-2-4 of each string, with a key of zeros."""
    hashes = np.empty(len(offsets) - 1, np.uint64)
    state = np.empty(4, np.uint64)
    for row in range(len(hashes)):
        state[0], state[1] = 0x736F6D6570736575, 0x646F72616E646F6D
        state[2], state[3] = 0x6C7967656E657261, 0x7465646279746573
        end = offsets[row + 1]
        for start in range(offsets[row], end + 1, 8):
            word = np.uint64(0) if start + 8 <= end else np.uint64(end - offsets[row]) << np.uint64(56)
            for index in range(start, min(start + 8, end)):
                word |= np.uint64(data[index]) << np.uint64(8 * (index - start))
            state[3] ^= word
            _run_sip_rounds(state, 2)
            state[0] ^= word
        state[2] ^= np.uint64(0xFF)
        _run_sip_rounds(state, 4)
        hashes[row] = state[0] ^ state[1] ^ state[2] ^ state[3]
    return hashes
