"""An immutable state of a `ChangeLog`, and the scans of it.

The log is scanned as a table without dimensions, which has the columns of all of the view's relations.
"""

import functools
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any

import msgspec
import numpy as np

from crossfeed.model.plan import InputColumn
from crossfeed.model.schema import Column
from crossfeed.model.stored_view import StoredRelation, StoredView
from crossfeed.model.types import get_arrow_type
from crossfeed.serving.scan.plan import ScanContext, ScanPlan
from crossfeed.serving.scan_requests import Value
from crossfeed.serving.store.delete_bitmaps import PAGE_SIZE, DeletedRows
from crossfeed.serving.store.fact_table import FactVersion, FilterCounts
from crossfeed.serving.store.segments import BLOCKS_PER_SEGMENT, ColumnSegment, Encoding
from crossfeed.serving.store.sharing import SharedObject
from crossfeed.serving.store.stored_table import TableVersion

SEQUENCE, IS_REMOVED = InputColumn(-1, "sequence"), InputColumn(-1, "is_removed")
"""The version that a row leads to, and 1 if its weight is -1."""
_MAX_SEGMENT_COUNT = 512
_NO_DELETED_ROWS = DeletedRows(
    np.zeros(_MAX_SEGMENT_COUNT * BLOCKS_PER_SEGMENT, np.int32), np.zeros((1, PAGE_SIZE), np.uint8)
)


@dataclass(frozen=True, eq=False)
class LogSegment(SharedObject):
    """Rows of the versions from `first_sequence` to `last_sequence`, after `level` merges."""

    first_sequence: int
    last_sequence: int
    level: int
    row_count: int
    byte_count: int
    chunks: Any  # By column index.


@dataclass(frozen=True, eq=False)
class LoggedRows(SharedObject):
    """The deltas up to the version `sequence`.

    Attributes:
        first_sequence: The earliest version from which all deltas are logged.
        first_sequences: For each column, a version from which the deltas have it.
        streams: The segments of each input of the view, in order.
    """

    view: StoredView
    is_inner: tuple[bool, ...]
    sequence: int
    first_sequence: int
    first_sequences: Mapping[InputColumn, int]
    streams: tuple[tuple[LogSegment, ...], ...]
    encodings: tuple[Encoding, ...]

    @staticmethod
    def build_empty(view: StoredView, sequence: int) -> "LoggedRows":
        types = [*(item.type for relation in view.relations for item in relation.columns), "BIGINT", "BIGINT"]
        columns = tuple(map(Column, map(_get_log_name, list_log_columns(view)), types))
        return LoggedRows(
            StoredView(StoredRelation("log", 0, columns), ()),
            (True, *(dimension.kind == "inner" for dimension in view.dimensions)),
            sequence,
            sequence,
            {},
            ((),) * len(view.relations),
            tuple(Encoding(get_arrow_type(sql_type)) for sql_type in types),
        )

    def covers_versions(self, columns: Collection[InputColumn], first: int, last: int) -> bool:
        """Return whether the log has `columns` for the delta between two sequences, in either order."""
        first, last = sorted((first, last))
        return self.first_sequence <= first <= last <= self.sequence and all(
            self.first_sequences.get(column, first + 1) <= first for column in columns
        )

    def list_segments(self, columns: Collection[InputColumn], first: int, last: int) -> list[LogSegment]:
        first, last = sorted((first, last))
        inputs = {column.input_index for column in columns}
        return [
            segment
            for index, stream in enumerate(self.streams)
            if self.is_inner[index] or index in inputs
            for segment in stream
            if segment.last_sequence > first and segment.first_sequence <= last
        ]

    def plan_scan(
        self,
        context: ScanContext,
        segments: Sequence[LogSegment],
        conditions: Sequence[Value],
        sequences: tuple[int, int],
        table_row_count: int,
        check_canceled: Callable[[], None],
    ) -> ScanPlan:
        """Return a plan for the rows between `sequences`. It takes the results of `bind_to_log`."""
        scanned = tuple(
            ColumnSegment(number, item.row_count, None, item.chunks) for number, item in enumerate(segments)
        )
        fact = FactVersion(scanned, _NO_DELETED_ROWS, self.encodings, 0, FilterCounts())
        version = TableVersion(self.view, fact, ())
        plan = ScanPlan(context, version, (), conditions, check_canceled, table_row_count)
        return plan.restrict_range(bind_to_log(SEQUENCE), min(sequences) + 1, max(sequences))

    def drop_old_segments(self, first_sequence: int, max_bytes: int) -> "LoggedRows":
        """Keep the deltas from `first_sequence` on, or as many of the latest as fit `max_bytes`."""
        segments = [segment for stream in self.streams for segment in stream]
        segments.sort(key=lambda segment: -segment.last_sequence)
        for count, segment in enumerate(segments, 1):
            max_bytes -= segment.byte_count
            if max_bytes < 0 or count > _MAX_SEGMENT_COUNT:
                first_sequence = max(first_sequence, segment.last_sequence)
                break
        first_sequence = min(max(first_sequence, self.first_sequence), self.sequence)
        streams = (
            tuple(item for item in items if item.last_sequence > first_sequence) for items in self.streams
        )
        return replace(self, first_sequence=first_sequence, streams=tuple(streams))


def list_log_columns(view: StoredView) -> list[InputColumn]:
    """The fact's columns have the same indexes as in its own segments."""
    relations = enumerate(view.relations)
    return [
        *(InputColumn(i, c.name) for i, relation in relations for c in relation.columns),
        SEQUENCE,
        IS_REMOVED,
    ]


@functools.lru_cache(8192)
def bind_to_log(value: Value) -> Value:
    if isinstance(value, InputColumn):
        return InputColumn(0, _get_log_name(value))
    return msgspec.structs.replace(value, arguments=tuple(map(bind_to_log, value.arguments)))


def _get_log_name(column: InputColumn) -> str:
    return f"{column.input_index}.{column.name}"
