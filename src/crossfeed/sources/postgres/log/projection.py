"""SQL that removes the unused fields from a pgoutput message before it leaves the server.

It walks the fields by their own lengths, so it is right for any types and never cuts a value. It assumes only
the indexes of the used fields, which `covers_relation` checks against the Relation messages that come with
the result. An update that has an old tuple passes unchanged.
"""

import itertools
import struct
from collections import defaultdict
from collections.abc import Iterable, Set

from crossfeed.sources.postgres.log.pgoutput import Relation
from crossfeed.sources.postgres.values.kernels import SKIP_MARKER

_MAX_SKIP_COUNT = 256 - SKIP_MARKER
# NULL and unchanged values are the single bytes `n` and `u`.
_FIELD_END = """{0} + CASE WHEN get_byte(data, {0}) IN (110, 117) THEN 1 ELSE 5 + get_byte(data, {0} + 4)
+ 256 * (get_byte(data, {0} + 3) + 256 * (get_byte(data, {0} + 2) + 256 * get_byte(data, {0} + 1))) END"""


class Projection:
    """Keeps `column_names` in those `relations` that have them among the first `max_field_count` fields."""

    def __init__(self, relations: Iterable[Relation], column_names: Set[str], max_field_count: int) -> None:
        self._column_names = column_names
        self._kept: dict[tuple[int, int], tuple[int, ...]] = {}
        for relation in relations:
            indexes = self._list_used_fields(relation)
            if 0 < len(indexes) < len(relation.columns) and indexes[-1] < min(
                max_field_count, _MAX_SKIP_COUNT
            ):
                self._kept[relation.oid, len(relation.columns)] = indexes

    def covers_relation(self, relation: Relation) -> bool:
        kept = self._kept.get((relation.oid, len(relation.columns)))
        return kept is None or set(self._list_used_fields(relation)) <= set(kept)

    def format_sql(self) -> str:
        """Return an expression of the message `data`."""
        headers = defaultdict(list)
        for (oid, field_count), indexes in self._kept.items():
            for kind, tuple_kind in (b"UN", b"IN", b"DK", b"DO"):
                headers[indexes].append(
                    _format_bytes(struct.pack(">BIBH", kind, oid, tuple_kind, field_count))
                )
        branches = [
            f"WHEN substr(data, 1, 8) IN ({', '.join(values)}) THEN ({_format_query(indexes)})"
            for indexes, values in headers.items()
        ]
        return f"CASE {' '.join(branches)} ELSE data END" if branches else "data"

    def _list_used_fields(self, relation: Relation) -> tuple[int, ...]:
        return tuple(i for i, column in enumerate(relation.columns) if column.name in self._column_names)


def _format_bytes(value: bytes) -> str:
    return f"decode('{value.hex()}', 'hex')"


def _format_query(indexes: tuple[int, ...]) -> str:
    """In the query, `p{i}` is the offset of field `i`. OFFSET 0 keeps it from being computed at each use."""
    field_count = indexes[-1] + 1
    query, offsets = "SELECT 8 AS p0", []
    pieces = ["substr(data, 1, 6)", _format_bytes(struct.pack(">H", field_count))]
    for is_kept, group in itertools.groupby(range(field_count), indexes.__contains__):
        run = list(group)
        if is_kept:
            offsets.append(f"p{run[0]}")
        for index in run:
            select_list = ", ".join([*offsets, f"{_FIELD_END.format(f'p{index}')} AS p{index + 1}"])
            query = f"SELECT {select_list} FROM ({query}) AS fields OFFSET 0"
        if is_kept:
            offsets.append(f"p{run[-1] + 1}")
            pieces.append(f"substr(data, {offsets[-2]} + 1, {offsets[-1]} - {offsets[-2]})")
        else:
            pieces.append(_format_bytes(bytes([SKIP_MARKER + len(run) - 1])))
    return f"SELECT {' || '.join(pieces)} FROM ({query}) AS fields"
