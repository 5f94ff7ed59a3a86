"""One step of a version: what all ranges agree on, what their operators share, and its result."""

import itertools
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable
from dataclasses import dataclass, field

import numpy as np

from crossfeed.columnar.arrays import Indexes
from crossfeed.columnar.indexed_table import NO_LIMIT, IndexedTable
from crossfeed.config.pipeline import DEFAULT_STEP_MEMORY_BYTES
from crossfeed.engine.distribution.routing import Channel, Received, Router
from crossfeed.engine.joins.fill import Fill
from crossfeed.engine.joins.tuples import Tuples
from crossfeed.engine.mirrors.partial_mirror import PartialAccess
from crossfeed.model.access import LookupTotals
from crossfeed.model.changes import Changes
from crossfeed.model.deltas import Delta
from crossfeed.model.hot_keys import HotKeyReport, HotKeys
from crossfeed.model.partitions import PartitionRange
from crossfeed.model.row_errors import ViewErrors

# A row of a batch has slots, hashes and group ids. Its columns are read, evaluated and sent.
_FIXED_SIZE_PER_ROW, _COPIES_PER_ROW = 160, 3
# Cached columns take several times the memory of the shared slots that they belong to.
_SHARED_SIZE_FACTOR = 8
_ROUNDS_PER_MEMORY_LIMIT = 4

WriteDelta = Callable[[str, Delta], None]
"""Stores a part of the delta of the named relation. The deletes of all parts precede all inserts."""


@dataclass(frozen=True)
class Step:
    """What all ranges must agree on in one step.

    Attributes:
        first_row_id: Greater than every row id that the view has used, and than that of any earlier step.
        has_partial_moves: Whether any range's input has a `MOVE` with unchanged columns.
        is_exact: False until the log has been replayed over the backfill.
        partial_accesses: By the name of each partial mirror.
        hot_keys: By the name of each relation that has any.
        hot_key_row_count: The rows from which a key is reported as hot.
        is_relayed: Whether rows travel through one range of each group (see `routing`).
        memory_limit: The bytes for the intermediate rows of one range. More rows are processed in batches.
        fills: By the name of each new stage whose input 0 had rows before it.
        inexact_mirrors: The names of the mirrors for which `is_exact` does not hold, although it is true.
        key_partitions: By the name of a keyed mirror, the partitions of the only keys whose changes apply.
        max_joined_row_count: A join that changes more rows in one range raises `TransientError`.
    """

    first_row_id: int
    has_partial_moves: bool
    is_exact: bool
    partial_accesses: dict[str, PartialAccess] = field(default_factory=dict)
    hot_keys: dict[str, HotKeys] = field(default_factory=dict)
    hot_key_row_count: int = NO_LIMIT
    is_relayed: bool = False
    fills: dict[str, Fill] = field(default_factory=dict)
    memory_limit: int = DEFAULT_STEP_MEMORY_BYTES
    inexact_mirrors: frozenset[str] = frozenset()
    key_partitions: dict[str, PartitionRange] = field(default_factory=dict)
    max_joined_row_count: int = NO_LIMIT

    def is_mirror_exact(self, name: str) -> bool:
        return self.is_exact and name not in self.inexact_mirrors


@dataclass(frozen=True)
class StepResult:
    """The deltas that this range stores, by relation name, and a bound above the row ids it used.

    Attributes:
        hot_key_reports: By the name of each spreadable relation.
        errors: By the name of each view's stage, all that this range has after the step, not only new ones.
        watermarks: By the name of each stage in `Step.fills`, this range's proposal for the next step.
    """

    deltas: dict[str, Delta]
    next_row_id: int
    lookups: dict[str, LookupTotals]
    hot_key_reports: dict[str, HotKeyReport]
    errors: dict[str, ViewErrors]
    watermarks: dict[str, int]


def _measure_searches(searches: Iterable[Tuples]) -> int:
    return _SHARED_SIZE_FACTOR * sum({id(a): a.nbytes for item in searches for a in item}.values())


class StepContext:
    """Operators remove their `inputs`, and add to `lookups`, `hot_key_reports` and `watermarks`."""

    def __init__(
        self,
        step: Step,
        inputs: dict[Channel, Changes],
        router: Router,
        write_delta: WriteDelta,
        staged: Received | None = None,
    ) -> None:
        self._staged = staged
        self.write_delta = write_delta
        self.step = step
        self.inputs = inputs
        self.next_row_id = step.first_row_id
        self.lookups: dict[str, LookupTotals] = {}
        self.hot_key_reports: dict[str, list[HotKeyReport]] = defaultdict(list)
        self.watermarks: dict[str, int] = {}
        self._router = router
        self._shared_searches: dict[Hashable, Tuples] = {}
        self._reserved_size = self._search_size_bound = self._measured_search_count = 0

    def take_staged_rows(self, mirror_name: str) -> Received | None:
        """Remove and return what this range has received for a mirror, if the step's inputs were staged."""
        if (staged := self._staged) is None:
            return None
        return {channel: staged.pop(channel) for channel in list(staged) if channel[0] == mirror_name}

    def get_batch_row_count(self, relations: Iterable[IndexedTable] = (), row_size: int = 0) -> int:
        """Return how many rows to process at once, if each has a row of `relations` and `row_size` bytes."""
        row_size += sum(relation.estimate_row_size() for relation in relations)
        return max(1, self.step.memory_limit // (_FIXED_SIZE_PER_ROW + _COPIES_PER_ROW * row_size))

    def get_shared_searches(self) -> dict[Hashable, Tuples]:
        """Return the results that stages share, without the oldest if they exceed the memory limit."""
        searches = self._shared_searches
        added = itertools.islice(reversed(searches.values()), len(searches) - self._measured_search_count)
        self._search_size_bound += _measure_searches(added)
        while self._search_size_bound > 2 * self.step.memory_limit:
            self._search_size_bound = _measure_searches(searches.values())
            if self._search_size_bound > 2 * self.step.memory_limit:
                del searches[next(iter(searches))]
        self._measured_search_count = len(searches)
        return searches

    @property
    def max_search_size(self) -> int:
        """The bytes of the slots that one of the shared searches may have."""
        return 2 * self.step.memory_limit // _SHARED_SIZE_FACTOR

    @property
    def has_free_memory(self) -> bool:
        """Whether an operator may hold one more batch until the next round that all operators share."""
        return self._reserved_size * _ROUNDS_PER_MEMORY_LIMIT < self.step.memory_limit

    def reserve_memory(self, size: int) -> None:
        self._reserved_size += size

    def release_memory(self) -> None:
        self._reserved_size = 0

    def allocate_row_ids(self, count: int) -> Indexes:
        """Ranges interleave their ids, so they need no coordination within a step."""
        start, self.next_row_id = self.next_row_id, self.next_row_id + count * self._router.range_count
        return np.arange(start, self.next_row_id, self._router.range_count) + self._router.range_index
