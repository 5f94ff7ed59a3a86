"""Columnar access to raw BSON: values are located in the reply's bytes, with no Python object per value.

The layout of each type is specified at https://bsonspec.org/spec.html.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import accumulate
from typing import Any

import bson
import numba
import numpy as np
import pyarrow as pa
from bson.codec_options import CodecOptions, DatetimeConversion
from numpy.typing import DTypeLike, NDArray

MISSING = 0x00
DOUBLE = 0x01
STRING = 0x02
DOCUMENT = 0x03
ARRAY = 0x04
BINARY = 0x05
UNDEFINED = 0x06
OBJECT_ID = 0x07
BOOLEAN = 0x08
DATE = 0x09
NULL = 0x0A
REGEX = 0x0B
DB_POINTER = 0x0C
CODE = 0x0D
SYMBOL = 0x0E
CODE_WITH_SCOPE = 0x0F
INT32 = 0x10
TIMESTAMP = 0x11
INT64 = 0x12
DECIMAL128 = 0x13
INSIDE_ARRAY = 0xFE
"""Not a BSON type: the path continues through an array with a name that is not an index."""

_CODEC_OPTIONS: CodecOptions[Any] = CodecOptions(datetime_conversion=DatetimeConversion.DATETIME_MS)


class _Fields(dict[str, Any]):
    """Of duplicate names, the last gives both the value and the index, as a post-image requires."""

    def __setitem__(self, name: str, value: Any) -> None:
        self.pop(name, None)
        dict.__setitem__(self, name, value)


_FIELDS_OPTIONS = _CODEC_OPTIONS.with_options(document_class=_Fields)


@dataclass(frozen=True)
class RawValues:
    """BSON values in `data`: the type code of each, and the offset of its first byte."""

    data: NDArray[np.uint8]
    types: NDArray[np.uint8]
    offsets: NDArray[np.int64]

    @staticmethod
    def from_document(document: bytes | memoryview) -> "RawValues":
        data = np.frombuffer(document, np.uint8)
        data.flags.writeable = False  # numba would compile each function again for a writable buffer
        return RawValues(data, np.array([DOCUMENT], np.uint8), np.zeros(1, np.int64))

    def __len__(self) -> int:
        return len(self.types)

    def take(self, indexes: NDArray[np.integer]) -> "RawValues":
        return RawValues(self.data, self.types[indexes], self.offsets[indexes])

    def overlay(self, other: "RawValues", mask: NDArray[np.bool_]) -> "RawValues":
        """Return `other` where `mask` is true, and these values elsewhere."""
        return RawValues(
            self.data, np.where(mask, other.types, self.types), np.where(mask, other.offsets, self.offsets)
        )

    def find_type(self, type_code: int) -> NDArray[np.intp]:
        """Return the indexes of the values that have `type_code`."""
        return np.flatnonzero(self.types == type_code)

    def find_fields(self, names: Sequence[str]) -> list["RawValues"]:
        """Return, for each of `names`, that field of every value. A scalar has no fields."""
        encoded = [name.encode() for name in names]
        name_bytes = np.frombuffer(b"".join(encoded), np.uint8)
        name_offsets = np.cumsum([0, *map(len, encoded)])
        types = np.zeros((len(names), len(self)), np.uint8)
        offsets = np.zeros((len(names), len(self)), np.int64)
        _find_fields(self.data, self.types, self.offsets, name_bytes, name_offsets, types, offsets)
        types[:, self.types == INSIDE_ARRAY] = INSIDE_ARRAY
        is_array = self.types == ARRAY
        for name, field_types in zip(names, types, strict=True):
            if not is_array_index(name):
                field_types[is_array] = INSIDE_ARRAY
        return [RawValues(self.data, *field) for field in zip(types, offsets, strict=True)]

    def list_documents(self) -> "RawValues":
        """Return the elements of the first value, which is an array of documents."""
        offsets = _list_elements(self.data, self.offsets[0])
        return RawValues(self.data, np.full(len(offsets), DOCUMENT, np.uint8), offsets)

    def read_fixed(self, dtype: DTypeLike, byte_offset: int = 0) -> NDArray[Any]:
        """Return the `dtype` that starts `byte_offset` bytes into each value."""
        start_count = max(len(self.data) - np.dtype(dtype).itemsize + 1, 0)
        unaligned: NDArray[Any] = np.ndarray(start_count, dtype, self.data, strides=(1,))
        return unaligned[self.offsets + byte_offset]

    def read_variable(self, byte_offset: int, lengths: NDArray[np.integer]) -> pa.LargeBinaryArray:
        """Return the `lengths` bytes that start `byte_offset` bytes into each value."""
        ends = np.zeros(len(self) + 1, np.int64)
        np.cumsum(lengths, out=ends[1:])
        output = np.empty(ends[-1], np.uint8)
        _copy_slices(self.data, self.offsets + byte_offset, ends, output)
        buffers = [None, pa.py_buffer(ends), pa.py_buffer(output)]
        return pa.Array.from_buffers(pa.large_binary(), len(self), buffers)

    def get_bytes(self, index: int) -> bytes:
        start = self.offsets[index]
        return self.data[start : _skip_value(self.data, self.types[index], start)].tobytes()

    def get_encoded(self, index: int) -> bytes:
        """Return one value as a BSON document for `decode_value`."""
        value = self.get_bytes(index)
        return (len(value) + 8).to_bytes(4, "little") + bytes([self.types[index]]) + b"v\0" + value + b"\0"

    def get_python(self, index: int) -> Any:
        """Unlike `decode_value`, return each document as `_Fields`, even one that looks like a DBRef."""
        encoded = self.get_encoded(index)
        value = bson.decode(encoded, _FIELDS_OPTIONS)["v"]
        if self.types[index] not in (DOCUMENT, ARRAY) or b"$ref\0" not in encoded:
            return value
        fields, element = _Fields(), self.offsets[index] + 4
        while type_code := self.data[element]:
            offset = _skip_name(self.data, element + 1)
            child = RawValues(self.data, np.array([type_code]), np.array([offset]))
            fields[self.data[element + 1 : offset - 1].tobytes().decode()] = child.get_python(0)
            element = _skip_value(self.data, type_code, offset)
        return fields if self.types[index] == DOCUMENT else list(fields.values())


def decode_value(encoded: bytes) -> Any:
    """Return the Python form of a value from `RawValues.get_encoded`. Dates are `DatetimeMS`."""
    return bson.decode(encoded, _CODEC_OPTIONS)["v"]


def compile_kernels() -> None:
    """Run each compiled loop on a small document."""
    [array] = RawValues.from_document(bson.encode({"array": [{}]})).find_fields(["array"])
    array.list_documents().read_variable(0, np.zeros(1, np.int64))


def list_prefixes(path: str) -> list[str]:
    """Return the dotted `path` after each of its ancestors."""
    return list(accumulate(path.split("."), "{}.{}".format))


def is_array_index(name: str) -> bool:
    return name.isascii() and name.isdigit() and (name == "0" or name[0] != "0")


@numba.njit(cache=True, nogil=True)
def _skip_name(data: NDArray[np.uint8], offset: int) -> int:
    while data[offset] != 0:
        offset += 1
    return offset + 1


@numba.njit(cache=True, nogil=True)
def _skip_value(data: NDArray[np.uint8], type_code: int, offset: int) -> int:
    if type_code in (DOUBLE, DATE, TIMESTAMP, INT64):
        return offset + 8
    if type_code == INT32:
        return offset + 4
    if type_code == OBJECT_ID:
        return offset + 12
    if type_code == BOOLEAN:
        return offset + 1
    if type_code == DECIMAL128:
        return offset + 16
    if type_code == REGEX:
        return _skip_name(data, _skip_name(data, offset))
    if type_code in (NULL, UNDEFINED) or type_code > DECIMAL128:  # The last are MinKey and MaxKey.
        return offset
    end = offset
    for index in range(4):
        end += int(data[offset + index]) << (8 * index)
    if type_code in (STRING, CODE, SYMBOL):
        return end + 4
    if type_code == BINARY:
        return end + 5
    if type_code == DB_POINTER:
        return end + 16
    return end


@numba.njit(cache=True, nogil=True)
def _find_fields(
    data: NDArray[np.uint8],
    parent_types: NDArray[np.uint8],
    parent_offsets: NDArray[np.int64],
    name_bytes: NDArray[np.uint8],
    name_offsets: NDArray[np.int64],
    types: NDArray[np.uint8],
    offsets: NDArray[np.int64],
) -> None:
    for row in range(len(parent_types)):
        if parent_types[row] != DOCUMENT and parent_types[row] != ARRAY:
            continue
        element = parent_offsets[row] + 4
        while data[element] != 0:
            value = _skip_name(data, element + 1)
            length = value - element - 2
            for field in range(len(name_offsets) - 1):
                start = name_offsets[field]
                # Of duplicate names the first wins, as in the server.
                if name_offsets[field + 1] - start != length or types[field, row] != MISSING:
                    continue
                index = 0
                while index < length and data[element + 1 + index] == name_bytes[start + index]:
                    index += 1
                if index == length:
                    types[field, row] = data[element]
                    offsets[field, row] = value
            element = _skip_value(data, data[element], value)


@numba.njit(cache=True, nogil=True)
def _list_elements(data: NDArray[np.uint8], array_offset: int) -> NDArray[np.int64]:
    offsets = []
    element = array_offset + 4
    while data[element] != 0:
        value = _skip_name(data, element + 1)
        offsets.append(value)
        element = _skip_value(data, data[element], value)
    return np.array(offsets, np.int64)


@numba.njit(cache=True, nogil=True)
def _copy_slices(
    data: NDArray[np.uint8], starts: NDArray[np.int64], ends: NDArray[np.int64], output: NDArray[np.uint8]
) -> None:
    for row in range(len(starts)):
        for index in range(ends[row + 1] - ends[row]):
            output[ends[row] + index] = data[starts[row] + index]
