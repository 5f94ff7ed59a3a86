"""SQL that removes the unused fields from a pgoutput message before it leaves the server.

It walks the fields by their own lengths, so it is right for any types and never cuts a value. It assumes only
the indexes of the used fields, which `covers_relation` checks against the Relation messages that come with
the result. An update that has an old tuple passes unchanged.

The walk's subqueries cost the server 1 µs a message. So one expression first tests for the usual message, in
which no field is NULL or has over 255 bytes, and each of a fixed-width type has that width.
"""

import itertools
import struct
from collections import defaultdict
from collections.abc import Iterable, Sequence, Set

from crossfeed.sources.postgres.log.pgoutput import Relation
from crossfeed.sources.postgres.values.kernels import SKIP_MARKER

_MAX_SKIP_COUNT = 256 - SKIP_MARKER
_MAX_VARIABLE_FIELD_COUNT = 3  # Each doubles the expression for the later offsets.
# By type OID: bool, int8, int2, int4, float4, float8, date, time, timestamp, timestamptz and uuid.
_FIXED_WIDTHS = {16: 1, 20: 8, 21: 2, 23: 4, 700: 4, 701: 8, 1082: 4, 1083: 8, 1114: 8, 1184: 8, 2950: 16}
# NULL and unchanged values are the single bytes `n` and `u`.
_FIELD_END = """{0} + CASE WHEN get_byte(data, {0}) IN (110, 117) THEN 1 ELSE 5 + get_byte(data, {0} + 4)
+ 256 * (get_byte(data, {0} + 3) + 256 * (get_byte(data, {0} + 2) + 256 * get_byte(data, {0} + 1))) END"""


class Projection:
    """Keeps `column_names` in those `relations` that have them among the first `max_field_count` fields."""

    def __init__(self, relations: Iterable[Relation], column_names: Set[str], max_field_count: int) -> None:
        self._column_names = column_names
        self._kept: dict[tuple[int, int], tuple[int, ...]] = {}
        self._widths: dict[int, tuple[int | None, ...]] = {}
        for relation in relations:
            indexes = self._list_used_fields(relation)
            if 0 < len(indexes) < len(relation.columns) and indexes[-1] < min(
                max_field_count, _MAX_SKIP_COUNT
            ):
                self._kept[relation.oid, len(relation.columns)] = indexes
                columns = relation.columns[: indexes[-1] + 1]
                self._widths[relation.oid] = tuple(_FIXED_WIDTHS.get(item.type_oid) for item in columns)

    def covers_relation(self, relation: Relation) -> bool:
        kept = self._kept.get((relation.oid, len(relation.columns)))
        return kept is None or set(self._list_used_fields(relation)) <= set(kept)

    def format_sql(self) -> str:
        """Return an expression of the message `data`."""
        headers = defaultdict(list)
        for (oid, field_count), indexes in self._kept.items():
            for kind, tuple_kind in (b"UN", b"IN", b"DK", b"DO"):
                headers[indexes, self._widths[oid]].append(
                    _format_bytes(struct.pack(">BIBH", kind, oid, tuple_kind, field_count))
                )
        branches = [
            f"WHEN substr(data, 1, 8) IN ({', '.join(values)}) THEN {_format_message(*layout)}"
            for layout, values in headers.items()
        ]
        return f"CASE {' '.join(branches)} ELSE data END" if branches else "data"

    def _list_used_fields(self, relation: Relation) -> tuple[int, ...]:
        return tuple(i for i, column in enumerate(relation.columns) if column.name in self._column_names)


def _format_bytes(value: bytes) -> str:
    return f"decode('{value.hex()}', 'hex')"


def _format_message(indexes: tuple[int, ...], widths: tuple[int | None, ...]) -> str:
    """`widths` has the expected length of each field up to the last of `indexes`, if that is fixed."""
    walk = f"({_format_walk(indexes)})"
    if widths.count(None) > _MAX_VARIABLE_FIELD_COUNT:
        return walk
    conditions, offsets, constant, lengths = [], ["8"], 8, ""
    for width in widths:
        header = b"b\0\0\0" + (b"" if width is None else bytes([width]))
        conditions.append(f"substr(data, {constant + 1}{lengths}, {len(header)}) = {_format_bytes(header)}")
        if width is None:
            lengths += f" + get_byte(data, {constant + 4}{lengths})"
        constant += 5 + (width or 0)
        offsets.append(f"({constant}{lengths})")
    return f"CASE WHEN {' AND '.join(conditions)} THEN {_format_pieces(indexes, offsets)} ELSE {walk} END"


def _list_runs(indexes: tuple[int, ...]) -> list[tuple[bool, int, int]]:
    """Return whether each run of fields is kept, its first field, and the field after it."""
    groups = itertools.groupby(range(indexes[-1] + 1), indexes.__contains__)
    return [(is_kept, run[0], run[-1] + 1) for is_kept, group in groups for run in [list(group)]]


def _format_pieces(indexes: tuple[int, ...], offsets: Sequence[str]) -> str:
    """Return the projected message, given an expression for the offset of each field."""
    runs = _list_runs(indexes)
    header_end = offsets[runs.pop(0)[2]] if 0 in indexes else "8"
    # Bytes 6 and 7 are the field count.
    pieces = [f"set_byte(set_byte(substr(data, 1, {header_end}), 6, 0), 7, {indexes[-1] + 1})"]
    for is_kept, start, end in runs:
        if is_kept:
            pieces.append(f"substr(data, {offsets[start]} + 1, {offsets[end]} - {offsets[start]})")
        else:
            pieces.append(_format_bytes(bytes([SKIP_MARKER + end - start - 1])))
    return " || ".join(pieces)


def _format_walk(indexes: tuple[int, ...]) -> str:
    """In the query, `p{i}` is the offset of field `i`. OFFSET 0 keeps it from being computed at each use."""
    query, names = "SELECT 8 AS p0", [f"p{index}" for index in range(indexes[-1] + 2)]
    for index in range(indexes[-1] + 1):
        bounds = [names[i] for i in range(index + 1) if (i in indexes) != (i - 1 in indexes)]
        select_list = ", ".join([*bounds, f"{_FIELD_END.format(names[index])} AS {names[index + 1]}"])
        query = f"SELECT {select_list} FROM ({query}) AS fields OFFSET 0"
    return f"SELECT {_format_pieces(indexes, names)} FROM ({query}) AS fields"
