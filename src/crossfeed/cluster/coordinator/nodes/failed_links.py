"""The connections between workers that have failed recently.

Both ends report a failed connection, and each names the other. So a worker that is partitioned from all of
its peers can be told from them only by its number of failed links.
"""

import time

from crossfeed.cluster.coordinator.nodes.worker_pool import Worker

_RETENTION_SECONDS = 10.0
"""Covers several attempts at a version, and ends before a quarantine does."""


class FailedLinks:
    def __init__(self) -> None:
        self._expiry_times: dict[tuple[Worker, Worker], float] = {}

    def add_link(self, worker: Worker, peer: Worker) -> None:
        now = time.monotonic()
        self._expiry_times = {link: end for link, end in self._expiry_times.items() if end > now}
        self._expiry_times |= dict.fromkeys([(worker, peer), (peer, worker)], now + _RETENTION_SECONDS)

    def list_peers(self, worker: Worker) -> list[Worker]:
        """Return the other ends of the failed links of `worker`, if they still reach the coordinator."""
        return [peer for item, peer in self._expiry_times if item is worker and peer.is_connected]

    def find_partitioned_end(self, worker: Worker, peer: Worker) -> Worker | None:
        """Return the one with more failed links, or None if they have equally many."""
        difference = len(self.list_peers(worker)) - len(self.list_peers(peer))
        return (worker if difference > 0 else peer) if difference else None
