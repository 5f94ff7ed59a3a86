"""The coordinator's clock, as another node estimates it. Every `complete_at` is a time on that clock."""

import time


class CoordinatorClock:
    """Its error is at most the shortest round trip to the coordinator since that clock was last set.

    It runs on the local monotonic clock, so setting this node's time has no effect.
    """

    def __init__(self) -> None:
        self._offset = time.time() - time.monotonic()
        self.has_sample = False

    def get_time(self) -> float:
        return time.monotonic() + self._offset

    def add_sample(self, sent_at: float, coordinator_time: float, received_at: float) -> None:
        """Make the smallest correction that puts `coordinator_time` between the two monotonic times."""
        self._offset = min(max(self._offset, coordinator_time - received_at), coordinator_time - sent_at)
        self.has_sample = True
