"""Sort keys in the `0900` collations of MySQL and the `uca1400` collations of MariaDB.

Both compare the primary weights of two texts, and if accents count, then the secondary weights. Neither
normalizes, and each has its own version of Unicode's table, so ICU's keys differ from theirs.

`tests.sources.mysql.collation_weights` writes the files in `collation_weights/` from the servers. A line is
`code points;count;primary weights;secondary weights`, in hexadecimal. It covers `count` consecutive code
points, each with a last primary weight that is one higher. Several code points form a contraction.
"""

import gzip
from functools import cache, partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from crossfeed.model.exact.buffers import build_strings, compile_kernel, get_string_buffers, get_validity

WEIGHTS_DIRECTORY = Path(__file__).with_name("collation_weights")
_CODE_POINT_BITS = 21
_MAX_CONTRACTION_LENGTH = 3
# A key has three digits of six bits for each weight. The separator of the levels sorts before them.
_ZERO_DIGIT, _LEVEL_SEPARATOR = b"0."


class _WeightTable(NamedTuple):
    """An *entry* is the index of a line. The contractions come first, in the order of `contractions`.

    Attributes:
        entries: By code point.
        first_code_points: By entry.
        starts_contraction: By entry.
        contractions: The code points of each, concatenated to one integer.
        weight_offsets: The start in `weights` of each entry's primary and secondary weights, and the end.
    """

    entries: np.ndarray
    first_code_points: np.ndarray
    starts_contraction: np.ndarray
    contractions: np.ndarray
    weight_offsets: np.ndarray
    weights: np.ndarray


def build_sort_keys(table_name: str, level_count: int, texts: pa.Array) -> pa.Array:
    """Return ASCII texts whose bytes compare as `texts` do at the first `level_count` levels."""
    arguments = _load_table(table_name), level_count, *get_string_buffers(texts)
    key_offsets = np.zeros(len(texts) + 1, np.int64)
    _write_keys(*arguments, key_offsets, np.empty(0, np.uint8))
    keys = np.empty(key_offsets[-1], np.uint8)
    _write_keys(*arguments, key_offsets, keys)
    return build_strings(key_offsets, keys, get_validity(texts))


build_0900_ai_keys = partial(build_sort_keys, "0900", 1)
build_0900_as_keys = partial(build_sort_keys, "0900", 2)
build_uca1400_ai_keys = partial(build_sort_keys, "uca1400_nopad", 1)
build_uca1400_as_keys = partial(build_sort_keys, "uca1400_nopad", 2)


@cache
def _load_table(name: str) -> _WeightTable:
    text = gzip.decompress((WEIGHTS_DIRECTORY / f"{name}.txt.gz").read_bytes()).decode()
    lines = [line.split(";") for line in text.splitlines()]
    sequences = [[int(item, 16) for item in line[0].split()] for line in lines]
    contractions = [
        sum(item << (_CODE_POINT_BITS * index) for index, item in enumerate(reversed(sequence)))
        for sequence in sequences
        if len(sequence) > 1
    ]
    counts = [int(line[1], 16) for line in lines[len(contractions) :]]
    entries = np.repeat(np.arange(len(contractions), len(lines), dtype=np.uint16), counts)
    first_code_points = np.array([sequence[0] for sequence in sequences])
    starts_contraction = np.zeros(len(lines), np.bool_)
    starts_contraction[entries[first_code_points[: len(contractions)]]] = True
    weight_texts = [field for line in lines for field in line[2:]]
    return _WeightTable(
        entries,
        first_code_points,
        starts_contraction,
        np.array(contractions, np.int64),
        np.cumsum([0, *(len(field) // 4 for field in weight_texts)]),
        np.frombuffer(bytes.fromhex("".join(weight_texts)), ">u2").astype(np.int32),
    )


@compile_kernel
def _write_keys(
    table: _WeightTable,
    level_count: int,
    offsets: np.ndarray,
    data: np.ndarray,
    key_offsets: np.ndarray,
    keys: np.ndarray,
) -> None:
    """Fill `key_offsets`, and also `keys` unless that is empty."""
    size = 0
    for row in range(len(offsets) - 1):
        for level in range(level_count):
            if level:
                if len(keys):
                    keys[size] = _LEVEL_SEPARATOR
                size += 1
            position, end = offsets[row], offsets[row + 1]
            while position < end:
                code_point, position = _decode_character(data, position)
                entry = np.int64(table.entries[code_point])
                increment = 0 if level else code_point - table.first_code_points[entry]
                if table.starts_contraction[entry]:
                    contraction, contraction_end = _find_contraction(table, code_point, data, position, end)
                    if contraction >= 0:
                        entry, position, increment = np.int64(contraction), contraction_end, 0
                stop = table.weight_offsets[2 * entry + level + 1]
                for index in range(table.weight_offsets[2 * entry + level], stop):
                    if len(keys):
                        weight = table.weights[index] + (increment if index == stop - 1 else 0)
                        for digit in range(3):
                            keys[size + digit] = _ZERO_DIGIT + ((weight >> (12 - 6 * digit)) & 63)
                    size += 3
        key_offsets[row + 1] = size


@compile_kernel
def _decode_character(data: np.ndarray, position: int) -> tuple[int, int]:
    """Return the code point of the valid UTF-8 at `position`, and its end."""
    first_byte = int(data[position])
    if first_byte < 0x80:
        return first_byte, position + 1
    length = 2 if first_byte < 0xE0 else 3 if first_byte < 0xF0 else 4
    code_point = first_byte & (0x7F >> length)
    for index in range(position + 1, position + length):
        code_point = (code_point << 6) | (data[index] & 0x3F)
    return code_point, position + length


@compile_kernel
def _find_contraction(
    table: _WeightTable, first_code_point: int, data: np.ndarray, position: int, end: int
) -> tuple[int, int]:
    """Return the entry and the end of the longest contraction that continues at `position`, or -1."""
    sequence, match = first_code_point, (-1, position)
    for _ in range(_MAX_CONTRACTION_LENGTH - 1):
        if position == end:
            break
        code_point, position = _decode_character(data, position)
        sequence = (sequence << _CODE_POINT_BITS) | code_point
        entry = int(np.searchsorted(table.contractions, sequence))
        if entry < len(table.contractions) and table.contractions[entry] == sequence:
            match = (entry, position)
    return match
