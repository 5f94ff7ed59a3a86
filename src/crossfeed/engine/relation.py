"""A worker's rows of one mirror or stage output, in up to three states at once."""

import copy
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, Mask, get_arrays
from crossfeed.columnar.indexed_table import NO_SLOTS, IndexedTable
from crossfeed.model.deltas import Delta, get_key_names
from crossfeed.model.errors import DataError
from crossfeed.model.partitions import PARTITION_COLUMN

# A slot's state says whether its row exists before the step, after it, and in the committed version.
# `_HIDDEN` keeps a slot occupied that has none of these.
_OLD, _NEW, _COMMITTED, _HIDDEN = 1, 2, 4, 8
_STATES = np.arange(16)
_STATES_AFTER_COMMIT, _STATES_AFTER_ROLLBACK = (
    np.where(_STATES & required, _OLD | _NEW | _COMMITTED, 0).astype(np.uint8)
    for required in (_NEW, _COMMITTED)
)
_SLICE_BLOCK_SIZE = 1024
_STATE_COLUMN = "state"

BEFORE_STEP = (_STATES & _OLD) != 0
AFTER_STEP = (_STATES & _NEW) != 0
UNCHANGED = BEFORE_STEP & AFTER_STEP
BEFORE_OR_AFTER_STEP = BEFORE_STEP | AFTER_STEP


class Slice(NamedTuple):
    """Every `total`-th block of a relation's slots. A slot stays in its slice when the relation grows."""

    number: int
    total: int


class Relation(IndexedTable):
    """A version is built in one or more steps, and then committed or rolled back.

    Rows are immutable: an update deletes one row and adds another. A deleted row keeps its slot until no
    state has it, so joins can read the relation both before and after the current step.

    Attributes:
        added: The slots that the current step has added.
        deleted: The slots that the current step has deleted.
        copied: The slots that hold another range's rows, within `include_copies`.
    """

    def __init__(self, schema: pa.Schema) -> None:
        super().__init__(schema)
        self.key_names = tuple(get_key_names(schema))
        self.added = self.deleted = self.copied = NO_SLOTS
        self._uncommitted: list[Indexes] = []
        # The slots and the rows of the step's last insert, which are read again without decoding.
        self._last_insert: tuple[Indexes, dict[str, pa.Array]] | None = None

    def load_rows(self, rows: pa.Table) -> None:
        """Add rows of the committed version."""
        self.insert(rows, _OLD | _NEW | _COMMITTED)

    def add_rows(self, rows: pa.Table) -> None:
        if rows.num_rows:
            arrays = self.select_arrays(rows)
            slots = self.insert_arrays(arrays, _NEW)
            self.added = np.concatenate([self.added, slots]) if len(self.added) else slots
            self._last_insert = slots, arrays

    def read_column(self, name: str, slots: Indexes) -> pa.Array:
        if self._last_insert and slots is self._last_insert[0]:
            return self._last_insert[1][name]
        return super().read_column(name, slots)

    def read_columns(self, names: Sequence[str], slots: Indexes) -> list[pa.Array]:
        if self._last_insert and slots is self._last_insert[0]:
            return [self._last_insert[1][name] for name in names]
        return super().read_columns(names, slots)

    def delete_slots(self, slots: Indexes) -> None:
        """Delete distinct rows that the current step has not changed yet."""
        self.states[slots] &= np.uint8(_OLD | _COMMITTED)
        self.deleted = np.concatenate([self.deleted, slots])

    def apply_delta(self, delta: Delta) -> None:
        if delta.deleted.num_rows:
            _, slots = self.probe(self.key_names, get_arrays(delta.deleted, self.key_names), UNCHANGED)
            if len(slots) != delta.deleted.num_rows:
                raise DataError(f"{delta.deleted.num_rows} deleted keys match {len(slots)} stored rows")
            self.delete_slots(slots)
        self.add_rows(delta.inserted)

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
        test_pairs: Callable[[Indexes, Indexes], Mask],
    ) -> Mask:
        """Return which `keys` have a row for which `test_pairs(row numbers in keys, slots)` is true.

        The search stops at a key's first match, so that a key with millions of rows costs one probe.
        """
        is_matched = np.zeros(len(keys[0]), np.bool_)
        undecided, limit = np.arange(len(is_matched)), 1
        while len(undecided):
            rows, slots = self.find_candidates(key_names, keys, states, limit)
            has_more = np.bincount(rows, minlength=len(undecided)) == limit
            is_key_equal = self.verify_candidates(key_names, keys, rows, slots)
            rows, slots = undecided[rows[is_key_equal]], slots[is_key_equal]
            is_matched[rows[test_pairs(rows, slots)]] = True
            if len(remaining := np.flatnonzero(has_more & ~is_matched[undecided])) == 0:
                break
            undecided, keys, limit = undecided[remaining], [key.take(remaining) for key in keys], limit * 8
        return is_matched

    def hide_updates(self, old_slots: Indexes, new_slots: Indexes) -> None:
        """Let joins see the added `new_slots` as unchanged rows, in place of the deleted `old_slots`."""
        self.states[old_slots] = self.states[old_slots] & _COMMITTED | _HIDDEN
        self.states[new_slots] = _OLD | _NEW

    def mask_rows(self, is_before_step: Mask, is_after_step: Mask) -> "Relation":
        """Return a read-only relation that shares this one's slots, and has only the selected ones."""
        masked = copy.copy(self)
        states = np.array([_HIDDEN, _OLD, _NEW, _OLD | _NEW], np.uint8)
        masked.states = states[is_before_step + 2 * is_after_step]
        masked.deleted, masked.added = (np.flatnonzero(masked.states == state) for state in (_OLD, _NEW))
        return masked

    def read_copies(self, slots: Indexes) -> pa.Table:
        """Return the rows in `slots`, and whether each exists before and after the step."""
        states = pa.array(self.states[slots] & np.uint8(_OLD | _NEW))
        return self.read_rows(self.schema.names, slots).append_column(_STATE_COLUMN, states)

    @contextmanager
    def include_copies(self, copies: pa.Table) -> Iterator[None]:
        """Within the block, joins also see `copies`, which come from another range's `read_copies`."""
        own_slots, states = (self.deleted, self.added, self.copied), copies.column(_STATE_COLUMN).to_numpy()
        slots = self.insert(copies, _HIDDEN)
        try:
            self.states[slots] = states
            self.deleted = np.concatenate([self.deleted, slots[states == _OLD]])
            self.added = np.concatenate([self.added, slots[states == _NEW]])
            self.copied = np.concatenate([self.copied, slots])
            yield
        finally:
            self.remove(slots)
            self.deleted, self.added, self.copied = own_slots

    def get_visible_changes(self) -> tuple[Indexes, Indexes]:
        """Return the deleted and the added slots, without hidden updates."""
        return self.deleted[BEFORE_STEP[self.states[self.deleted]]], self.added[
            self.states[self.added] == _NEW
        ]

    def read_delta(self) -> Delta:
        """Return the current step's changes."""
        deleted = self.read_rows([PARTITION_COLUMN, *self.key_names], self.deleted)
        return Delta(deleted, self.read_rows(self.schema.names, self.added))

    def end_step(self) -> None:
        self._last_insert = None
        if len(self.added) == 0 and len(self.deleted) == 0:
            return
        self.states[self.added] = _OLD | _NEW
        self.states[self.deleted] &= np.uint8(_COMMITTED)
        is_committed = self.states[self.deleted] != 0
        self.remove(self.deleted[~is_committed])
        self._uncommitted += [self.added, self.deleted[is_committed]]
        self.added = self.deleted = NO_SLOTS

    def commit(self) -> None:
        """Make the result of the ended steps the committed version."""
        self._retain_rows(self._uncommitted, _STATES_AFTER_COMMIT)

    def roll_back(self) -> None:
        """Return to the committed version, also from the middle of a step."""
        self._retain_rows([*self._uncommitted, self.added, self.deleted], _STATES_AFTER_ROLLBACK)
        self.added = self.deleted = NO_SLOTS

    def _retain_rows(self, slot_lists: Sequence[Indexes], new_states: np.ndarray) -> None:
        self._uncommitted = []
        for slots in slot_lists:
            # A slot can be in several lists, and may have been freed through an earlier one.
            self.map_states(slots, new_states)
