"""Columnar construction and hashing of the byte strings that a source hashes for its rows."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import Mask, build_array, get_validity
from crossfeed.columnar.hashing import Hashes
from crossfeed.sources.warehouse import open_cursor

SUM_BITS = 56
"""The bits of an MD5 hash that are summed. 127 of them add up without overflowing a signed 64-bit sum."""


def pack_values(values: np.ndarray, validity: Mask | None = None) -> pa.Array:
    """Return the bytes of each element of `values`, in its byte order, as a binary array."""
    offsets = np.arange(len(values) + 1, dtype=np.int64) * values.itemsize
    return build_array(pa.large_binary(), [offsets, np.ascontiguousarray(values).view(np.uint8)], validity)


def get_lengths(values: pa.Array, null_length: int = 0) -> np.ndarray:
    """Return the byte count of each of the text or binary `values`."""
    return pc.binary_length(values).fill_null(null_length).to_numpy()


def join_bytes(parts: Sequence[pa.Array | bytes]) -> pa.Array:
    """Concatenate `parts` row by row. The result is NULL where a part is."""
    arguments = [
        pa.scalar(part, pa.large_binary()) if isinstance(part, bytes) else part.cast(pa.large_binary())
        for part in [*parts, b""]
    ]
    return pc.binary_join_element_wise(*arguments)


def join_elements(lists: pa.Array, elements: pa.Array) -> pa.Array:
    """Concatenate the binary `elements` of each of `lists`. They correspond to `lists.flatten()`."""
    offsets = np.concatenate([[0], np.cumsum(pc.list_value_length(lists).fill_null(0).to_numpy())])
    grouped = pa.LargeListArray.from_arrays(offsets, elements, mask=pa.array(~get_validity(lists)))
    return pc.binary_join(grouped, pa.scalar(b"", pa.large_binary()))


def evaluate_expression(expression: str, values: pa.Array) -> pa.Array:
    """Return the DuckDB `expression` of each `value` in `values`."""
    with open_cursor() as cursor:
        cursor.register("inputs", pa.table({"value": values}))
        return cursor.sql(f"SELECT {expression} FROM inputs").to_arrow_table()[0].combine_chunks()


def parse_texts(texts: pa.Array, sql_type: str, expression: str) -> pa.Array:
    """Return `expression` of each `value` that `texts` carry, or NULL where a text is not canonical."""
    value = f"TRY_CAST(value AS {sql_type})"
    texts = evaluate_expression(f"CASE WHEN {value}::VARCHAR = value THEN value END", texts)
    return evaluate_expression(expression.replace("value", value), texts)


def compute_md5(inputs: pa.Array) -> Hashes:
    """Return the first 8 bytes of each MD5 digest as a little-endian integer."""
    return evaluate_expression("md5_number_upper(value)", inputs).to_numpy()
