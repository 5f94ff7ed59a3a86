"""Extracts the unchanged text of a value in a JSON document, as PostgreSQL's `->` does.

DuckDB's operator converts numbers to doubles, removes white space, and takes the first of duplicate keys.
"""

import json

import numpy as np
import pyarrow as pa

from crossfeed.model.exact.buffers import (
    build_strings,
    compile_kernel,
    get_integers,
    get_string_buffers,
    get_validity,
)

_SPACE, _QUOTE, _BACKSLASH, _OBJECT_START, _ARRAY_START = b' "\\{['
_IS_SEPARATOR = np.array([byte <= _SPACE or byte in b",:" for byte in range(256)])
_DEPTH_CHANGES = np.array([(byte in b"{[") - (byte in b"}]") for byte in range(256)])


def extract_members(documents: pa.Array, keys: pa.Array) -> pa.Array:
    """Return the last value of each key, or NULL if the document is no object or lacks the key."""
    offsets, data = get_string_buffers(documents)
    spans, has_escapes = np.zeros((len(keys), 2), np.int64), np.zeros(len(keys), np.bool_)
    _find_members(offsets, data, *get_string_buffers(keys), spans, has_escapes)
    validity = get_validity(documents, keys)
    for row in np.flatnonzero(has_escapes & validity):
        spans[row] = _find_escaped_member(data, offsets[row], offsets[row + 1], keys[row].as_py())
    return _build_values(data, spans, validity)


def extract_elements(documents: pa.Array, indexes: pa.Array) -> pa.Array:
    """Return each array's element, or NULL if there is none. A negative index counts from the end."""
    offsets, data = get_string_buffers(documents)
    spans = np.zeros((len(indexes), 2), np.int64)
    _find_elements(offsets, data, get_integers(indexes), spans)
    return _build_values(data, spans, get_validity(documents, indexes))


def _build_values(data: np.ndarray, spans: np.ndarray, validity: np.ndarray) -> pa.Array:
    lengths = spans[:, 1] - spans[:, 0]
    offsets = np.concatenate(([0], np.cumsum(lengths)))
    values = np.empty(offsets[-1], np.uint8)
    _copy_spans(data, spans, values)
    return build_strings(offsets, values, validity & (lengths > 0))


def _find_escaped_member(data: np.ndarray, start: int, end: int, key: str) -> tuple[int, int]:
    found = (0, 0)
    start, stop = _find_item(data, _enter_container(data, start, end, _OBJECT_START), end)
    while start < stop:
        span = _find_item(data, stop, end)
        found = span if json.loads(data[start:stop].tobytes()) == key else found
        start, stop = _find_item(data, span[1], end)
    return found


@compile_kernel
def _find_members(
    offsets: np.ndarray,
    data: np.ndarray,
    key_offsets: np.ndarray,
    key_data: np.ndarray,
    spans: np.ndarray,
    has_escapes: np.ndarray,
) -> None:
    for row in range(len(spans)):
        end, key_start, key_length = (
            offsets[row + 1],
            key_offsets[row],
            key_offsets[row + 1] - key_offsets[row],
        )
        start, stop = _find_item(data, _enter_container(data, offsets[row], end, _OBJECT_START), end)
        while start < stop:
            is_match = stop - start - 2 == key_length
            for index in range(stop - start - 2):
                has_escapes[row] |= data[start + 1 + index] == _BACKSLASH
                is_match = is_match and data[start + 1 + index] == key_data[key_start + index]
            start, stop = _find_item(data, stop, end)
            if is_match:
                spans[row, 0], spans[row, 1] = start, stop
            start, stop = _find_item(data, stop, end)


@compile_kernel
def _find_elements(offsets: np.ndarray, data: np.ndarray, indexes: np.ndarray, spans: np.ndarray) -> None:
    for row in range(len(spans)):
        end, index = offsets[row + 1], indexes[row]
        first_span = _find_item(data, _enter_container(data, offsets[row], end, _ARRAY_START), end)
        start, stop = first_span
        while indexes[row] < 0 and start < stop:
            index += 1
            start, stop = _find_item(data, stop, end)
        start, stop = first_span
        while index != 0 and start < stop:
            index -= 1
            start, stop = _find_item(data, stop, end)
        spans[row, 0], spans[row, 1] = start, stop


@compile_kernel
def _enter_container(data: np.ndarray, start: int, end: int, bracket: int) -> int:
    """Return the index after the document's opening `bracket`, or `end` if it starts otherwise."""
    while start < end and data[start] <= _SPACE:
        start += 1
    return start + 1 if start < end and data[start] == bracket else end


@compile_kernel
def _find_item(data: np.ndarray, start: int, end: int) -> tuple[int, int]:
    """Return the span of the next key or value, which is empty at the container's end."""
    while start < end and _IS_SEPARATOR[data[start]]:
        start += 1
    index, depth, is_in_string = start, 0, False
    while index < end:
        byte = data[index]
        if byte == _QUOTE:
            is_in_string = not is_in_string
        elif is_in_string:
            index += byte == _BACKSLASH
        elif depth == 0 and (_IS_SEPARATOR[byte] or _DEPTH_CHANGES[byte] < 0):
            break
        else:
            depth += _DEPTH_CHANGES[byte]
        index += 1
    return start, min(index, end)


@compile_kernel
def _copy_spans(data: np.ndarray, spans: np.ndarray, output: np.ndarray) -> None:
    size = 0
    for row in range(len(spans)):
        for index in range(spans[row, 0], spans[row, 1]):
            output[size] = data[index]
            size += 1
