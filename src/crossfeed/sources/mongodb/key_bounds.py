"""Upper bounds of looked-up columns, so that no query seeks past the last index entry of its snapshot.

Such a seek steps over every entry that was inserted after the snapshot. New keys are usually the highest, so
with a late log nearly every lookup would take seconds of the server's time
(journal/decisions/mongodb/lookups.md).

A value at a position either existed at an earlier one, or the log has written it since. So the maximum is
read once, and then raised by the log. That needs every insert, so a table with a predicate has no bounds.
"""

from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
from bson import ObjectId

from crossfeed.model.errors import DataError
from crossfeed.sources.log_batch import LogBatch
from crossfeed.sources.mongodb.backfill import find_rows
from crossfeed.sources.mongodb.candidates import OBJECT_ID_PATTERN
from crossfeed.sources.mongodb.client import Client, build_snapshot_concern
from crossfeed.sources.mongodb.layout import CollectionLayout
from crossfeed.sources.mongodb.raw_bson import is_array_index

_MAX_CHECKPOINT_COUNT = 1_000
# A comparison matches only values of its operand's type, and all numbers count as one type.
_MIN_NUMBERS, _MIN_TEXTS = (float("-inf"), ""), ("", ObjectId(bytes(12)))


@dataclass
class _ColumnBound:
    """`logged_maxima` has `logged_maximum` by checkpoint. `read_maximum` is as of its cluster time."""

    logged_maximum: Any = None
    logged_maxima: deque[tuple[int, Any]] = field(default_factory=lambda: deque(maxlen=_MAX_CHECKPOINT_COUNT))
    read_maximum: tuple[int, Any] | None = None


class KeyBounds:
    """The log's thread calls `add_batch`, and any thread the other method. `layouts` are the log's."""

    def __init__(self, client: Client, layouts: Mapping[str, CollectionLayout]) -> None:
        self._client = client
        self._layouts = layouts
        self._bounds: dict[tuple[str, str], _ColumnBound] = {}

    def add_batch(self, batch: LogBatch) -> None:
        for (table_name, name), bound in self._bounds.copy().items():
            if table_name in batch.table_gaps:
                del self._bounds[table_name, name]
            if changes := batch.changes.get(table_name):
                bound.logged_maximum = _find_maximum(bound.logged_maximum, pc.max(changes.rows[name]).as_py())
            if batch.checkpoint:
                bound.logged_maxima.append((batch.checkpoint.position.offset, bound.logged_maximum))

    def remove_absent_keys(self, table_name: str, keys: pa.Table, cluster_time: int) -> pa.Table:
        """Return `keys` without the integers and ObjectIds above their column's bound at `cluster_time`."""
        layout = self._layouts[table_name]
        names = [name for name in keys.column_names if name in layout.query_fields]
        if len(names) != 1 or not _can_have_bound(layout, keys.schema.field(names[0])):
            return keys
        if (maximum := self._find_bound(layout, names[0], cluster_time)) is None:
            return keys
        values = keys[names[0]]
        is_absent = pc.greater(values, pa.scalar(maximum, values.type))
        if isinstance(maximum, str):  # Any other text may be that of a third BSON type.
            is_object_id = pc.and_not(
                pc.match_substring_regex(values, OBJECT_ID_PATTERN), pc.ascii_is_decimal(values)
            )
            is_absent = pc.and_(is_absent, is_object_id)
        return keys.filter(pc.invert(is_absent))

    def _find_bound(self, layout: CollectionLayout, name: str, cluster_time: int) -> Any:
        bound = self._bounds.setdefault((layout.table.name, name), _ColumnBound())
        logged_maxima = dict(bound.logged_maxima.copy())
        if cluster_time not in logged_maxima:
            return None
        if bound.read_maximum is None:
            bound.read_maximum = (cluster_time, self._fetch_maximum(layout, name, cluster_time))
        read_time, maximum = bound.read_maximum
        is_known = maximum is not None and read_time <= cluster_time
        return _find_maximum(maximum, logged_maxima[cluster_time]) if is_known else None

    def _fetch_maximum(self, layout: CollectionLayout, name: str, cluster_time: int) -> Any:
        """Return None if there is no value, or if the index ends in one that is invalid or in an array.

        Likewise if an integer column has a string, because strings do not sort by their numbers.
        """
        query_field = layout.query_fields[name]
        options = {
            "sort": {query_field.path: -1},
            "limit": 1,
            "readConcern": build_snapshot_concern(cluster_time),
        }
        if not layout.collation:  # The collection may have been replaced by one that has a collation.
            options["collation"] = {"locale": "simple"}
        values = []
        is_text = query_field.column.type == "VARCHAR"
        for minimum in _MIN_TEXTS if is_text else _MIN_NUMBERS:
            query = options | {"filter": {query_field.path: {"$gte": minimum}}}
            try:
                found = find_rows(self._client, layout, query)[name].to_pylist()
            except DataError:
                return None
            if found and minimum == "" and not is_text:
                return None
            values += found
        return None if None in values else _find_maximum(*values)


def _can_have_bound(layout: CollectionLayout, key: pa.Field) -> bool:
    query_field = layout.query_fields[key.name]
    is_ordered = pa.types.is_integer(key.type) or (
        query_field.column.type == "VARCHAR" and not layout.collation
    )
    return (
        is_ordered
        and not layout.table.predicate
        and not any(map(is_array_index, query_field.path.split(".")))
    )


def _find_maximum(*values: Any) -> Any:
    return max((value for value in values if value is not None), default=None)
