"""The pipeline's clock. Every `complete_at` is a time on it, and every lag a difference of two such times.

Invariant: it never runs slower than real time, or a backlog would show a small lag. So it follows the active
coordinator's Unix time when that is set forward, and stays ahead of it when that is set back. A successor
continues it from its own samples, or else from the `ClockRecord`. Other nodes estimate it from samples.
"""

import asyncio
import time
from contextlib import suppress
from pathlib import Path
from typing import Self

import msgspec

from crossfeed.model.errors import TransientError
from crossfeed.model.status import LAGGING_THRESHOLD
from crossfeed.storage.metadata_store import MetadataStore
from crossfeed.storage.owned_record import read_record

CLOCK_KEY = "clock"
_STORE_INTERVAL = 5.0


def _read_boot_id() -> str:
    """Processes with the same boot id share their monotonic clock."""
    return Path("/proc/sys/kernel/random/boot_id").read_text()


class ClockRecord(msgspec.Struct, frozen=True):
    """Simultaneous readings of the pipeline's clock and of the active coordinator's own clocks."""

    pipeline_time: float
    unix_time: float
    monotonic_time: float
    boot_id: str

    def compute_min_time(self) -> float:
        """Return a time that the pipeline's clock has certainly reached."""
        is_same_boot = self.boot_id == _read_boot_id()
        return self.pipeline_time + (max(time.monotonic() - self.monotonic_time, 0) if is_same_boot else 0)

    def estimate_time(self) -> float:
        """Where the elapsed time cannot be measured, no earlier `complete_at` counts as fresh."""
        if self.boot_id == _read_boot_id():
            return max(self.compute_min_time(), time.time())
        return self.pipeline_time + max(time.time() - self.unix_time, _STORE_INTERVAL + LAGGING_THRESHOLD)


class CoordinatorClock:
    """In other nodes, its error is at most the shortest round trip to the coordinator since the last step.

    It runs on the local monotonic clock, so setting this node's time has no effect.
    """

    def __init__(self, start_time: float | None = None) -> None:
        self._offset = (start_time or time.time()) - time.monotonic()
        self.has_sample = False

    @classmethod
    def from_record(cls, metadata: MetadataStore, is_lower_bound: bool = False) -> Self:
        """Start from the stored time. A node that sets `complete_at` needs a lower bound of the clock."""
        if (record := read_record(metadata, CLOCK_KEY, ClockRecord)) is None:
            return cls()
        return cls(record.compute_min_time() if is_lower_bound else record.estimate_time())

    def get_time(self) -> float:
        return time.monotonic() + self._offset

    def add_sample(self, sent_at: float, coordinator_time: float, received_at: float) -> None:
        """Make the smallest correction that puts `coordinator_time` between the two monotonic times."""
        self._offset = min(max(self._offset, coordinator_time - received_at), coordinator_time - sent_at)
        self.has_sample = True

    def take_over(self, metadata: MetadataStore) -> None:
        """Continue the previous coordinator's clock. `metadata` must be fenced."""
        record = read_record(metadata, CLOCK_KEY, ClockRecord)
        if record and self.has_sample:
            self._advance_to(record.compute_min_time())
        elif record:
            self._offset = record.estimate_time() - time.monotonic()
        self.has_sample = True
        self._store_time(metadata)

    def get_active_time(self) -> float:
        """Return the time in the active coordinator."""
        self._advance_to(time.time())
        return self.get_time()

    async def store_periodically(self, metadata: MetadataStore) -> None:
        while True:
            await asyncio.sleep(_STORE_INTERVAL)
            with suppress(TransientError):
                await asyncio.to_thread(self._store_time, metadata)

    def _advance_to(self, min_time: float) -> None:
        self._offset = max(self._offset, min_time - time.monotonic())

    def _store_time(self, metadata: MetadataStore) -> None:
        record = ClockRecord(self.get_active_time(), time.time(), time.monotonic(), _read_boot_id())
        metadata.commit_transaction({}, {CLOCK_KEY: msgspec.msgpack.encode(record)})
