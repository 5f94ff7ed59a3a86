"""An ordered index of the large groups that lose their first rows, as a queue or a retention period does.

Each live row of an indexed group is in exactly one *run*, so the group's first k rows are among the first k
live rows of its sorted runs. Added rows are sorted only when the group is next read, and runs of similar
length are merged, so a row is sorted a logarithmic number of times. A delete changes no run: an entry counts
only while its slot is live, and has not been reused since the run was made.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from crossfeed.columnar.arrays import Indexes, Mask, find_members
from crossfeed.columnar.hashing import Hashes
from crossfeed.columnar.indexed_table import NO_SLOTS
from crossfeed.engine.relations.relation import AFTER_STEP, Relation

SortRows = Callable[[Indexes], tuple[Indexes, Indexes]]
"""Returns the indexes of its slots by group and rank, and the group of each of those."""

_SIZE_RATIO = 4
_RUN_OVERHEAD_ROW_COUNT = 50  # The objects of a run take as much memory as this many entries.


class _Run(NamedTuple):
    step_number: int
    slots: np.ndarray


@dataclass
class _Group:
    """The group's index is dropped if it is not read before `unsorted_capacity` more rows are added."""

    unsorted_capacity: int
    unsorted_runs: list[_Run]
    sorted_runs: list[_Run] = field(default_factory=list)


class SortedRuns:
    """Indexes groups of `relation` by their hashes."""

    def __init__(self, relation: Relation) -> None:
        self._relation = relation
        self._groups: dict[int, _Group] = {}
        self._step_number = 0
        self._insert_step_numbers = np.zeros(0, np.uint32)

    def find_indexed(self, hashes: Hashes) -> Mask:
        return find_members(hashes, np.fromiter(self._groups, np.uint64))

    def add_group(self, group_hash: int, slots: Indexes) -> None:
        """`slots` are all rows of the group after the current step."""
        self._groups[group_hash] = _Group(len(slots), [self._create_run(slots)])

    def add_rows(self, slots: Indexes, hashes: Hashes) -> None:
        """Call it with all rows that a step adds to the relation, before the other methods."""
        if not self._groups:
            return
        self._step_number += 1
        self._cover_all_slots()
        self._insert_step_numbers[slots] = self._step_number
        rows = np.flatnonzero(self.find_indexed(hashes))
        rows = rows[np.argsort(hashes[rows])]
        distinct_hashes, starts = np.unique(hashes[rows], return_index=True)
        for group_hash, added in zip(
            distinct_hashes.tolist(), np.split(slots[rows], starts)[1:], strict=True
        ):
            group = self._groups[group_hash]
            group.unsorted_runs.append(self._create_run(added))
            group.unsorted_capacity -= max(len(added), _RUN_OVERHEAD_ROW_COUNT)
            if group.unsorted_capacity < 0:
                del self._groups[group_hash]

    def find_first_rows(self, group_hash: int, row_count: int, sort_rows: SortRows) -> Indexes | None:
        """Return slots that include a group's first `row_count` rows, or None if its index is dropped."""
        group = self._groups.pop(group_hash)
        runs = group.sorted_runs
        slots = np.concatenate([NO_SLOTS, *(run.slots[self._find_live(run)] for run in group.unsorted_runs)])
        while runs and len(runs[-1].slots) < _SIZE_RATIO * len(slots):
            slots = np.concatenate([slots, (run := runs.pop()).slots[self._find_live(run)]])
        if len(slots):
            order, group_ids = sort_rows(slots)
            if group_ids[-1] > 0:  # Two groups have this hash.
                return None
            runs.append(self._create_run(slots[order]))
        runs = [run for run in (self._compact_front(run, row_count) for run in runs) if len(run.slots)]
        if (length := sum(len(run.slots) for run in runs)) > row_count:
            self._groups[group_hash] = _Group(length, [], runs)
        return np.concatenate([NO_SLOTS, *(run.slots[:row_count] for run in runs)])

    def _compact_front(self, run: _Run, row_count: int) -> _Run:
        """Return `run` with no dead entry among its first `row_count`."""
        end = row_count
        while True:
            front = _Run(run.step_number, run.slots[:end])
            live_slots = front.slots[self._find_live(front)]
            if len(live_slots) >= row_count or end >= len(run.slots):
                start = len(front.slots) - len(live_slots)
                front.slots[start:] = live_slots
                return _Run(run.step_number, run.slots[start:])
            end *= 2

    def _find_live(self, run: _Run) -> Mask:
        is_reused = self._insert_step_numbers[run.slots] > run.step_number
        return AFTER_STEP[self._relation.states[run.slots]] & ~is_reused

    def _create_run(self, slots: Indexes) -> _Run:
        self._cover_all_slots()
        return _Run(self._step_number, slots.astype(np.int32))

    def _cover_all_slots(self) -> None:
        if missing_count := len(self._relation.states) - len(self._insert_step_numbers):
            self._insert_step_numbers = np.pad(self._insert_step_numbers, (0, missing_count))
