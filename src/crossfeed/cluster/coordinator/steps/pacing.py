"""How the views of one coordinator take turns.

A version has a fixed cost in every worker and reader. If all busy views ran at once, each would finish only
with the last, and its data would be that old (journal/decisions/cluster/versions.md). So few run at a time,
in FIFO order, and each chooses its positions when its turn begins.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

_UNDELAYED_VIEW_COUNT = 5
_MAX_INTERVAL = 0.2
_MAX_CYCLE_SECONDS, _MIN_VERSION_SPACING = 1.0, 0.007
_PASS_INTERVAL, _PASS_BURST_COUNT = 0.002, 50
_TURNS_PER_RANGE = 3
_MAX_TURN_SECONDS = 1.0


class VersionPacer:
    """Token buckets that never delay up to `_UNDELAYED_VIEW_COUNT` views, and space more evenly."""

    def __init__(self) -> None:
        self._reserved_until = self._passes_reserved_until = float("-inf")

    def reserve_pass(self, now: float) -> float:
        """Return the seconds until a view may look for work again.

        Every report wakes all idle views, and a thousand at once would stall the coordinator's heartbeats.
        """
        earliest = now - _PASS_BURST_COUNT * _PASS_INTERVAL
        self._passes_reserved_until = max(self._passes_reserved_until, earliest) + _PASS_INTERVAL
        return max(0.0, self._passes_reserved_until - now)

    def reserve_version(self, version_interval: float, now: float, view_count: int = 1) -> float:
        """Return the seconds from `now` after which one of `view_count` views may start its next version."""
        interval = min(version_interval, _MAX_INTERVAL)
        cycle_share = max(_MAX_CYCLE_SECONDS / view_count, _MIN_VERSION_SPACING)
        spacing = min(interval / _UNDELAYED_VIEW_COUNT, cycle_share)
        self._reserved_until = max(self._reserved_until, now - interval) + spacing
        return max(0.0, self._reserved_until - now)


class VersionQueue:
    """Admits enough versions to keep `range_count` workers busy. A long one stops counting."""

    def __init__(self, range_count: int) -> None:
        self._semaphore = asyncio.Semaphore(max(_UNDELAYED_VIEW_COUNT, _TURNS_PER_RANGE * range_count))

    def is_full(self) -> bool:
        return self._semaphore.locked()

    @asynccontextmanager
    async def admit_version(self) -> AsyncIterator[None]:
        def release_turn() -> None:
            if not timer.cancelled():
                timer.cancel()
                self._semaphore.release()

        await self._semaphore.acquire()
        timer = asyncio.get_running_loop().call_later(_MAX_TURN_SECONDS, release_turn)
        try:
            yield
        finally:
            release_turn()
