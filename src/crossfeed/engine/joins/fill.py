"""Fills a new stage from relations that already have rows, while they keep changing.

Every tuple of a stage has exactly one row of input 0. So the stage over the rows whose first key column is
below a *watermark* is a part of the whole stage, and an exact stage in its own right. A step that raises the
watermark changes that input as any other step does:

    added   = added(R) below the new watermark  +  unchanged(R) between the two watermarks
    deleted = deleted(R) below the old watermark

The other inputs are whole. The watermark is committed with each version and does not depend on slots, so a
rollback, a standby and a resize need no code here.
"""

from typing import NamedTuple

import numpy as np

from crossfeed.columnar.arrays import Indexes, Mask
from crossfeed.columnar.indexed_table import NO_SLOTS
from crossfeed.engine.relations.relation import UNCHANGED, Relation

NO_ROWS, ALL_ROWS = -(1 << 63), (1 << 63) - 1


class Fill(NamedTuple):
    """A stage's watermarks before and after one step, and the size of the slice to propose for the next."""

    before: int
    after: int
    next_row_count: int


class DriverDelta(NamedTuple):
    """How a step changes input 0 of a stage. Of its other rows, the stage has those below `watermark`."""

    relation: Relation
    added: Indexes
    deleted: Indexes
    watermark: int = ALL_ROWS

    @staticmethod
    def from_relation(relation: Relation) -> "DriverDelta":
        return DriverDelta(relation, relation.added, relation.deleted)

    def find_admitted(self, slots: Indexes) -> Mask | slice:
        """Select those of the unchanged `slots` that the stage had before the step."""
        return slice(None) if self.watermark == ALL_ROWS else _read_ids(self.relation, slots) < self.watermark


def _read_ids(relation: Relation, slots: Indexes) -> Indexes:
    return relation.read_column(relation.key_names[0], slots).to_numpy()


class _PendingRows:
    """A cache that finds the rows above the watermark by id. Its slots may have been freed or reused."""

    def __init__(self, relation: Relation) -> None:
        self._relation = relation
        slots = np.flatnonzero(relation.states)
        ids = _read_ids(relation, slots)
        order = np.argsort(ids, kind="stable")  # Nearly sorted, since ids rise with time.
        self._ids, self._slots = ids[order], slots[order]
        self._later_ids = self._later_slots = NO_SLOTS

    def compute_delta(self, fill: Fill) -> DriverDelta:
        """Call this in every step of the fill, while the relation has any copies of hot keys' rows."""
        relation = self._relation
        start, end = np.searchsorted(self._ids, [fill.before, fill.after])
        is_due = self._later_ids < fill.after
        slots = np.concatenate([self._slots[start:end], self._later_slots[is_due], relation.copy_slots])
        slots = np.sort(slots[UNCHANGED[relation.states[slots]]])
        slots = slots[np.diff(slots, prepend=-1) != 0]
        ids, added_ids = _read_ids(relation, slots), _read_ids(relation, relation.added)
        is_added = added_ids < fill.after
        self._later_ids = np.concatenate([self._later_ids[~is_due], added_ids[~is_added]])
        self._later_slots = np.concatenate([self._later_slots[~is_due], relation.added[~is_added]])
        return DriverDelta(
            relation,
            np.concatenate([slots[(ids >= fill.before) & (ids < fill.after)], relation.added[is_added]]),
            relation.deleted[_read_ids(relation, relation.deleted) < fill.before],
            fill.before,
        )

    def propose_watermark(self, fill: Fill) -> int:
        """Return the watermark that admits about `fill.next_row_count` more rows, and at least one id."""
        start, count = int(np.searchsorted(self._ids, fill.after)), fill.next_row_count
        ids = np.concatenate([self._ids[start : start + count + 1], self._later_ids])
        return int(np.partition(ids, count - 1)[count - 1]) + 1 if len(ids) > count else ALL_ROWS


class Driver:
    """Input 0 of one operator, which may have yet to see some of the rows of `relation`."""

    def __init__(self, relation: Relation) -> None:
        self._relation = relation
        self._pending: _PendingRows | None = None

    def compute_delta(self, fill: Fill | None) -> DriverDelta:
        if fill is None:
            self.clear_cache()
            return DriverDelta.from_relation(self._relation)
        self._pending = self._pending or _PendingRows(self._relation)
        return self._pending.compute_delta(fill)

    def propose_watermark(self, fill: Fill) -> int:
        assert self._pending is not None
        return self._pending.propose_watermark(fill)

    def clear_cache(self) -> None:
        self._pending = None
