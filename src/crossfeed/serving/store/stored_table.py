"""One build of a view in a node's memory: its fact rows and its dimensions.

See journal/decisions/serving/serving-store.md.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import get_arrays
from crossfeed.model.deltas import get_data_name, get_key_names
from crossfeed.model.stored_view import StoredView
from crossfeed.model.types import get_arrow_type
from crossfeed.serving.store.buffers import BufferGroup, BufferPool
from crossfeed.serving.store.dimension_table import DimensionTable, DimensionVersion
from crossfeed.serving.store.fact_table import FactChanges, FactTable, FactVersion
from crossfeed.serving.store.merge_policy import MAX_SEGMENT_BYTES
from crossfeed.serving.store.result_registry import ResultRegistry
from crossfeed.serving.store.segments import MAX_SEGMENT_ROW_COUNT
from crossfeed.serving.store.sharing import SharedObject
from crossfeed.serving.store.words import NULL_WORD, decode_words

_MIN_UNUSED_SLOT_COUNT = 100_000
_MIN_RENUMBERING_ROW_COUNT = 4_000_000
_ROWS_PER_DENSE_SLOT = 12  # A slot takes about 45 bytes, and saves up to 4 in each row.


@dataclass(frozen=True)
class RelationDelta:
    """Delete the rows with `deleted_keys`, then add `inserted`. Columns are as in `model.deltas`."""

    deleted_keys: pa.Table | None = None
    inserted: Sequence[pa.Table] = ()


TableDelta = Mapping[str, RelationDelta]
"""By the name of each changed relation."""


@dataclass(frozen=True, eq=False)
class TableVersion(SharedObject):
    """An immutable state of a table. `fact` has the columns of `view.fact`, then a slot per dimension.

    Attributes:
        sequence: Ascends among the versions of one `StoredTable`.
        change_count: The number of fact rows that the table has deleted or inserted up to this version.
    """

    view: StoredView
    fact: FactVersion
    dimensions: tuple[DimensionVersion, ...]
    sequence: int = 0
    change_count: int = 0
    results: ResultRegistry | None = None

    def get_slot_index(self, dimension_index: int) -> int:
        return len(self.view.fact.columns) + dimension_index


class StoredTable:
    """The writer's side, for one thread at a time. Readers see only the results of `freeze_version`."""

    def __init__(self, pool: BufferPool, view: StoredView) -> None:
        self._view = view
        self.buffers = BufferGroup(pool)
        self.dimensions = [
            DimensionTable(item, _list_unread_names(view, index))
            for index, item in enumerate(view.dimensions, 1)
        ]
        arrow_types = [get_arrow_type(column.type) for column in view.fact.columns]
        arrow_types += [pa.int64()] * len(view.dimensions)
        self.fact = FactTable(self.buffers, arrow_types, view.fact.key_count)
        self._results = ResultRegistry(self.buffers)
        self._next_renumbering_row_count = _MIN_RENUMBERING_ROW_COUNT
        self._sequence = self._change_count = 0

    @property
    def is_damaged(self) -> bool:
        """Whether the table must be discarded."""
        return self.buffers.is_damaged

    def apply_delta(self, delta: TableDelta) -> None:
        """After an error, the table is either unchanged or `is_damaged`."""
        self.buffers.pool.evict_buffers()
        try:
            for dimension, table in zip(self._view.dimensions, self.dimensions, strict=True):
                if changes := delta.get(dimension.relation.name):
                    if changes.deleted_keys:
                        table.delete_keys(_get_keys(changes.deleted_keys))
                    for rows in coalesce_tables(changes.inserted):
                        table.insert_rows(rows)
            if changes := delta.get(self._view.fact.name):
                self._change_fact_rows(changes)
            self._free_unused_slots()
        except BaseException:
            self.buffers.is_damaged = True
            raise

    def load_fact_rows(self, tables: Iterable[pa.Table], row_count: int) -> None:
        """Add about `row_count` rows, with a number of threads that suits it."""

        def get_columns(rows: pa.Table) -> list[pa.Array]:
            arrays = get_arrays(rows, [get_data_name(index) for index in range(len(names))])
            for dimension, table in zip(self._view.dimensions, self.dimensions, strict=True):
                slots = table.assign_slots([arrays[names.index(name)] for name in dimension.fact_columns])
                arrays.append(decode_words(slots, pa.int64()))
            return [*arrays, *_get_keys(rows)]

        names = [column.name for column in self._view.fact.columns]
        if (total_count := self.fact.row_count + row_count) >= self._next_renumbering_row_count:
            self._next_renumbering_row_count = 2 * total_count
            self._make_slots_dense(total_count // _ROWS_PER_DENSE_SLOT)
        self.fact.insert_rows(coalesce_tables(tables), get_columns, row_count)
        self.fact.merge_segments()
        self._change_count += row_count

    def freeze_version(self, view: StoredView | None = None) -> TableVersion:
        """`view` is the table's own by default. It may differ in the labels of enums."""
        if view and view != self._view:
            indexes = range(1, len(view.relations))
            assert all(_list_unread_names(view, i) >= _list_unread_names(self._view, i) for i in indexes)
        dimensions = tuple(dimension.freeze_version() for dimension in self.dimensions)
        self._sequence += 1
        version = TableVersion(
            view or self._view,
            self.fact.freeze_version(),
            dimensions,
            self._sequence,
            self._change_count,
            self._results,
        )
        self._results.add_version(version, self.fact.changes)
        self.fact.changes = FactChanges() if self._results.change_log else None
        return version

    def _change_fact_rows(self, changes: RelationDelta) -> None:
        if changes.deleted_keys:
            self.fact.delete_keys(_get_keys(changes.deleted_keys))
            self._change_count += len(changes.deleted_keys)
        self.load_fact_rows(changes.inserted, sum(map(len, changes.inserted)))

    def _make_slots_dense(self, max_slot_count: int) -> None:
        """A slot that equals its key takes no memory in a segment, which pays for unused slots."""
        names = [column.name for column in self._view.fact.columns]
        for index, (dimension, table) in enumerate(zip(self._view.dimensions, self.dimensions, strict=True)):
            if (new_slots := table.make_slots_dense(max_slot_count)) is not None:
                key_index = names.index(dimension.fact_columns[0])
                self.fact.map_words(len(names) + index, np.append(NULL_WORD, new_slots), key_index)

    def _free_unused_slots(self) -> None:
        """Once most slots must be unused, which takes as many changes as the scan has rows."""
        for index, table in enumerate(self.dimensions, len(self._view.fact.columns)):
            if len(table.slots) > 2 * (self.fact.row_count + table.row_count) + _MIN_UNUSED_SLOT_COUNT:
                is_referenced = np.zeros(len(table.slots), np.bool_)
                for slots in self.fact.read_live_words(index):
                    is_referenced[slots[slots != NULL_WORD]] = True
                self.fact.map_words(index, np.append(NULL_WORD, table.retain_slots(is_referenced)))


def _list_unread_names(view: StoredView, input_index: int) -> set[str]:
    """Return the columns of an input that no expression reads. Without outputs, scans name the columns."""
    expressions = (*(output.expression for output in view.outputs), *view.filters)
    names = {item.name for item in view.relations[input_index].columns if view.outputs}
    return names - {item.name for e in expressions for item in e.arguments if item.input_index == input_index}


def _get_keys(rows: pa.Table) -> list[pa.Array]:
    return get_arrays(rows, get_key_names(rows.schema))


def coalesce_tables(tables: Iterable[pa.Table]) -> Iterator[pa.Table]:
    """Regroup `tables` into non-empty ones of about one segment each."""
    pending: list[pa.Table] = []
    row_count = byte_count = 0
    for table in filter(len, tables):
        row_size = table.get_total_buffer_size() // len(table)
        while table:
            fitting_count = (2 * MAX_SEGMENT_BYTES - byte_count) // max(row_size, 1) + 1
            pending.append(table.slice(0, min(MAX_SEGMENT_ROW_COUNT - row_count, fitting_count)))
            table = table.slice(len(pending[-1]))
            row_count, byte_count = row_count + len(pending[-1]), byte_count + len(pending[-1]) * row_size
            if row_count == MAX_SEGMENT_ROW_COUNT or byte_count >= 2 * MAX_SEGMENT_BYTES:
                yield pa.concat_tables(pending)
                pending, row_count, byte_count = [], 0, 0
    if pending:
        yield pa.concat_tables(pending)
