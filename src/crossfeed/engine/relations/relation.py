"""A worker's rows of one mirror or stage output, before and after a step, and in uncommitted versions."""

import math
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, Mask, compare_arrays, find_members, get_arrays, get_validity
from crossfeed.columnar.indexed_table import NO_LIMIT, NO_SLOTS, IndexedTable
from crossfeed.engine.relations.column_cache import ColumnCache
from crossfeed.model.deltas import Delta, get_key_names
from crossfeed.model.errors import DataError
from crossfeed.model.partitions import PARTITION_COLUMN

# A slot's state says whether its row exists before the step, after it, and in a version that has ended.
_OLD, _NEW, _VERSIONED = 1, 2, 4
_LIVE = _OLD | _NEW | _VERSIONED
_STATES = np.arange(8)
_STATES_AFTER_VERSION = np.where(_STATES & _NEW, _LIVE, _STATES).astype(np.uint8)
_FREE_STATES = np.zeros(8, np.uint8)
_SLICE_BLOCK_SIZE = 1024
_STATE_COLUMN = "state"
_MAX_BATCH_PAIR_COUNT = 1_000_000

BEFORE_STEP = (_STATES & _OLD) != 0
AFTER_STEP = (_STATES & _NEW) != 0
UNCHANGED = BEFORE_STEP & AFTER_STEP
BEFORE_OR_AFTER_STEP = BEFORE_STEP | AFTER_STEP


class Slice(NamedTuple):
    """Every `total`-th block of a relation's slots. A slot stays in its slice when the relation grows."""

    number: int
    total: int


class SignedRows(NamedTuple):
    """Columns by stored name. The first `deleted_count` rows are deleted, and the others are added."""

    columns: dict[str, pa.Array]
    deleted_count: int


@dataclass
class _Version:
    """The slots that a version has added, and those of earlier versions that it has deleted.

    An added slot may have been freed in the same version, and been used again in it or in a later one.
    """

    number: float = math.inf
    added: list[Indexes] = field(default_factory=list)
    deleted: list[Indexes] = field(default_factory=list)


def _drop_rows(table: pa.Table, rows: Indexes) -> pa.Table:
    return table.filter(np.bincount(rows, minlength=table.num_rows) == 0)


class Relation(IndexedTable):
    """A version is built in one or more steps and then numbered. It can be rolled back until its commit.

    Rows are immutable: an update deletes one row and adds another. A deleted row keeps its slot until no
    version has it, so joins can read the relation both before and after the current step.

    Attributes:
        added: The slots that the current step has added.
        deleted: The slots that the current step has deleted.
        copy_slots: The slots of `include_copies`.
        error_slots: Includes each occupied slot in which one of the columns `error_names` is not NULL.
        insert_listeners: Called with the columns of all rows that are stored, for whatever reason.
        stream_listeners: For a streamed stage, called with each batch of its rows that have no error, and
            the step's context.
        column_cache: Keeps the columns that the operators of one step read.
    """

    def __init__(self, schema: pa.Schema, error_names: Sequence[str] = ()) -> None:
        super().__init__(schema)
        self.key_names = tuple(get_key_names(schema))
        self.added = self.deleted = self.error_slots = self.copy_slots = NO_SLOTS
        self.insert_listeners: list[Callable[[dict[str, pa.Array]], None]] = []
        self.stream_listeners: list[Callable[[SignedRows, Any], None]] = []
        self._error_names = error_names
        self._versions = [_Version()]
        self.column_cache = ColumnCache()

    def load_rows(self, rows: pa.Table) -> None:
        """Add rows of the committed version."""
        self.insert(rows, _LIVE)

    def insert_arrays(self, arrays: dict[str, pa.Array], state: int) -> Indexes:
        for listener in self.insert_listeners:
            listener(arrays)
        if len(self.error_slots):  # A freed slot is about to be used again.
            self.error_slots = self.error_slots[self.states[self.error_slots] != 0]
        slots = super().insert_arrays(arrays, state)
        if masks := [get_validity(arrays[n]) for n in self._error_names if arrays[n].null_count < len(slots)]:
            self.error_slots = np.concatenate([self.error_slots, slots[np.logical_or.reduce(masks)]])
        return slots

    def list_error_slots(self) -> Indexes:
        """Return the rows that have an error and exist after the step."""
        slots = self.error_slots
        return slots[AFTER_STEP[self.states[slots]]] if len(slots) else slots

    def has_errors(self, slots: Indexes) -> bool:
        arrays = self.read_columns(self._error_names, slots) if len(self.error_slots) else ()
        return any(array.null_count < len(slots) for array in arrays)

    def add_rows(self, rows: pa.Table) -> None:
        if rows.num_rows:
            arrays = self.select_arrays(rows)
            slots = self.insert_arrays(arrays, _NEW)
            self.added = np.concatenate([self.added, slots]) if len(self.added) else slots
            self.column_cache.add_slots(slots, arrays)

    def read_column(self, name: str, slots: Indexes) -> pa.Array:
        return self.read_columns([name], slots)[0]

    def read_columns(self, names: Sequence[str], slots: Indexes) -> list[pa.Array]:
        return self.column_cache.read_columns(names, slots, self)

    def delete_slots(self, slots: Indexes) -> None:
        """Delete distinct rows that the current step has not changed yet."""
        self.states[slots] &= np.uint8(_OLD | _VERSIONED)
        self.deleted = np.concatenate([self.deleted, slots])
        self.column_cache.add_slots(self.deleted)

    def apply_delta(self, delta: Delta) -> None:
        if delta.deleted.num_rows:
            _, slots = self.probe(self.key_names, get_arrays(delta.deleted, self.key_names), UNCHANGED)
            if len(slots) != delta.deleted.num_rows:
                raise DataError(f"{delta.deleted.num_rows} deleted keys match {len(slots)} stored rows")
            self.delete_slots(slots)
        self.add_rows(delta.inserted)

    def cancel_updates(self, delta: Delta) -> Delta:
        """Return `delta` without the rows that it replaces by equal ones."""
        if delta.deleted.num_rows == 0 or delta.inserted.num_rows == 0:
            return delta
        rows, slots = self.probe(self.key_names, get_arrays(delta.inserted, self.key_names), UNCHANGED)
        names = self.schema.names
        pairs = zip(get_arrays(delta.inserted, names), self.read_columns(names, slots), strict=True)
        is_equal = np.logical_and.reduce([compare_arrays(new, stored, rows) for new, stored in pairs])
        rows, slots = rows[is_equal], slots[is_equal]
        keys = get_arrays(delta.deleted, self.key_names)
        deleted_rows, deleted_slots = self.probe(self.key_names, keys, UNCHANGED)
        return Delta(
            _drop_rows(delta.deleted, deleted_rows[find_members(deleted_slots, slots)]),
            _drop_rows(delta.inserted, rows),
        )

    def list_slots(self, part: Slice, states: Mask) -> Indexes:
        starts = np.arange(0, len(self.states), _SLICE_BLOCK_SIZE)[part.number :: part.total]
        slots = (starts[:, None] + np.arange(_SLICE_BLOCK_SIZE)).ravel()
        slots = slots[slots < len(self.states)]
        return slots[states[self.states[slots]]]

    def has_match(
        self,
        key_names: tuple[str, ...],
        keys: Sequence[pa.Array],
        states: Mask,
        match_pairs: Callable[[Indexes, Indexes], Mask],
    ) -> Mask:
        """Return which `keys` have a row for which `match_pairs(row numbers in keys, slots)` is true.

        The search stops at a key's first match, so that a key with millions of rows costs one probe.
        """
        is_matched = np.zeros(len(keys[0]), np.bool_)
        undecided, limit = np.arange(len(is_matched)), 1
        while len(undecided):
            batch_size, is_complete = (
                max(1, _MAX_BATCH_PAIR_COUNT // limit),
                np.empty(len(undecided), np.bool_),
            )
            for start in range(0, len(undecided), batch_size):
                batch_keys = [key.slice(start, batch_size) for key in keys]
                rows, slots = self.find_candidates(key_names, batch_keys, states, limit)
                is_complete[start : start + batch_size] = (
                    np.bincount(rows, minlength=len(batch_keys[0])) < limit
                )
                is_key_equal = self.verify_candidates(key_names, batch_keys, rows, slots)
                rows, slots = undecided[start + rows[is_key_equal]], slots[is_key_equal]
                is_matched[rows[match_pairs(rows, slots)]] = True
            remaining = np.flatnonzero(~is_complete & ~is_matched[undecided])
            undecided, keys, limit = undecided[remaining], [key.take(remaining) for key in keys], limit * 8
        return is_matched

    def iterate_matches(
        self,
        key_names: tuple[str, ...],
        keys: Sequence[pa.Array],
        states: Mask,
        max_pair_count: int = NO_LIMIT,
    ) -> Iterator[tuple[Indexes, Indexes]]:
        return super().iterate_matches(key_names, keys, states, min(max_pair_count, _MAX_BATCH_PAIR_COUNT))

    def read_copies(self, slots: Indexes) -> pa.Table:
        """Return the rows in `slots`, and whether each exists before and after the step."""
        states = pa.array(self.states[slots] & np.uint8(_OLD | _NEW))
        return self.read_rows(self.schema.names, slots).append_column(_STATE_COLUMN, states)

    @contextmanager
    def include_copies(self, copies: pa.Table) -> Iterator[None]:
        """Within the block, joins also see `copies`, which come from another range's `read_copies`."""
        own_slots, states = (self.deleted, self.added), copies.column(_STATE_COLUMN).to_numpy()
        slots = self.insert(copies, _VERSIONED)
        try:
            self.states[slots], self.copy_slots = states, slots
            self.deleted = np.concatenate([self.deleted, slots[states == _OLD]])
            self.added = np.concatenate([self.added, slots[states == _NEW]])
            yield
        finally:
            self.remove(slots)
            (self.deleted, self.added), self.copy_slots = own_slots, NO_SLOTS

    def read_delta(self) -> "StepDelta | None":
        """Return the current step's changes, or None if it has none."""
        return StepDelta(self, self.deleted, self.added) if len(self.added) or len(self.deleted) else None

    def end_step(self) -> None:
        self.column_cache.clear()
        if len(self.added) == 0 and len(self.deleted) == 0:
            return
        self.states[self.added] = _OLD | _NEW
        self.states[self.deleted] &= np.uint8(_VERSIONED)
        is_versioned = self.states[self.deleted] != 0
        self.remove(self.deleted[~is_versioned])
        self._versions[-1].added.append(self.added)
        self._versions[-1].deleted.append(self.deleted[is_versioned])
        self.added = self.deleted = NO_SLOTS

    def end_version(self, number: int) -> None:
        """Give `number` to the result of the ended steps."""
        if (version := self._versions[-1]).added:
            for slots in version.added:
                self.map_states(slots, _STATES_AFTER_VERSION)
            version.number = number
            self._versions.append(_Version())

    def commit(self, number: int) -> None:
        """Free the rows that only versions before `number` have."""
        while self._versions[0].number <= number:
            for slots in self._versions.pop(0).deleted:
                self.remove(slots)

    def roll_back(self, number: int) -> None:
        """Undo all versions after `number`, and the open one, also from the middle of a step."""
        self.end_step()
        while self._versions and self._versions[-1].number > number:
            version = self._versions.pop()
            for slots in version.added:
                self.map_states(slots, _FREE_STATES)
            for slots in version.deleted:
                self.states[slots] = _LIVE
        self._versions.append(_Version())


class StepDelta(Delta):
    """The changes of `relation` in the current step. Rows are read at their first use in it."""

    def __init__(self, relation: Relation, deleted_slots: Indexes, added_slots: Indexes) -> None:
        self.relation = relation
        self.deleted_slots = deleted_slots
        self.added_slots = added_slots

    def __len__(self) -> int:
        return len(self.deleted_slots) + len(self.added_slots)

    @cached_property
    def deleted(self) -> pa.Table:
        return self.relation.read_rows([PARTITION_COLUMN, *self.relation.key_names], self.deleted_slots)

    @cached_property
    def inserted(self) -> pa.Table:
        return self.relation.read_rows(self.relation.schema.names, self.added_slots)

    def split(self, max_row_count: int) -> Iterator["StepDelta"]:
        """Yield parts of up to `max_row_count` deleted rows and as many added ones."""
        if (row_count := max(len(self.deleted_slots), len(self.added_slots))) <= max_row_count:
            yield self
            return
        for start in range(0, row_count, max_row_count):
            part = slice(start, start + max_row_count)
            yield StepDelta(self.relation, self.deleted_slots[part], self.added_slots[part])
