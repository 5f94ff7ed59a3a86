"""A limit on the rate of versions of all views together.

A version has a fixed cost in every worker and in the gateway's one writer. Many busy views would saturate
both with small versions, and then lag by the length of the queues (journal/end-to-end-throughput.md).
"""

_VERSIONS_PER_INTERVAL = 5
_MAX_INTERVAL = 0.2
_PASS_INTERVAL, _PASS_BURST_COUNT = 0.002, 50


class VersionPacer:
    """A token bucket that never delays up to `_VERSIONS_PER_INTERVAL` views, and spaces more evenly."""

    def __init__(self) -> None:
        self._reserved_until = self._passes_reserved_until = float("-inf")

    def reserve_pass(self, now: float) -> float:
        """Return the seconds until a view may look for work again.

        Every report wakes all idle views, and a thousand at once would stall the coordinator's heartbeats.
        """
        earliest = now - _PASS_BURST_COUNT * _PASS_INTERVAL
        self._passes_reserved_until = max(self._passes_reserved_until, earliest) + _PASS_INTERVAL
        return max(0.0, self._passes_reserved_until - now)

    def reserve_version(self, version_interval: float, now: float) -> float:
        """Return the seconds from `now` after which the caller may start its next version."""
        interval = min(version_interval, _MAX_INTERVAL)
        self._reserved_until = max(self._reserved_until, now - interval) + interval / _VERSIONS_PER_INTERVAL
        return max(0.0, self._reserved_until - now)
