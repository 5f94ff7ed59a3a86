"""When a partial mirror evicts, and from which slice.

Only a pass over all slices shows how many rows the view needs. If they exceed the limit, the next pass waits
until the mirror has grown. Rows also stop joining without any change of size, so a mirror above its
`max_mirror_bytes` repeats the pass after a delay.
"""

import time
from collections.abc import Callable

from crossfeed.engine.relations.relation import Slice
from crossfeed.storage.records import MirrorSize

_DEFAULT_LIMIT, _DEFAULT_GROWTH = 64 << 20, 2.0
_BUDGET_SHARE, _BUDGET_GROWTH = 0.9, 1.05
_MIN_RETRY_DELAY = 30.0
_RETRY_DELAY_PER_PASS_SECOND = 10


class EvictionSchedule:
    """`needed_size` is the mirror's least size since the last complete pass, or 0 if it has met its limit."""

    def __init__(self, clock: Callable[[], float] = time.monotonic) -> None:
        self.needed_size = 0
        self._clock = clock
        self._slice = Slice(0, 1)
        self._visited_count = 0
        self._started_at = self._retry_at = 0.0

    def choose_slice(self, size: MirrorSize, budget: int | None, slice_row_count: int) -> Slice | None:
        """Return the slice from which the next version evicts, if any."""
        now = self._clock()
        limit, growth = (
            (_DEFAULT_LIMIT, _DEFAULT_GROWTH) if budget is None else (_BUDGET_SHARE * budget, _BUDGET_GROWTH)
        )
        if self._visited_count >= self._slice.total:
            self.needed_size, self._visited_count = size.byte_count, 0
            self._retry_at = now + max(
                _MIN_RETRY_DELAY, _RETRY_DELAY_PER_PASS_SECOND * (now - self._started_at)
            )
        if size.byte_count <= limit:
            self.needed_size = self._visited_count = 0
            return None
        self.needed_size, total = min(self.needed_size, size.byte_count), self._slice.total
        if not self._visited_count:
            is_retry_due = budget is not None and size.byte_count > budget and now >= self._retry_at
            if size.byte_count <= growth * self.needed_size and not is_retry_due:
                return None
            self._started_at, total = now, size.row_count // slice_row_count + 1
        self._slice = Slice((self._slice.number + 1) % total, total)
        self._visited_count += 1
        return self._slice
