"""Totals of what a capture process has read and forwarded since it started."""

from collections.abc import Sequence

from crossfeed.cluster.transport.messages import CaptureCounters
from crossfeed.sources.metering import EgressMeter
from crossfeed.storage.object_store import ObjectStore


class CaptureTotals:
    """Outlives sessions, reloads and leases. Only the log's thread adds to `change_count`."""

    def __init__(self) -> None:
        self.meter = EgressMeter()
        self.change_count = 0

    def get_counters(self) -> CaptureCounters:
        egress = self.meter.get_totals()
        written_byte_count = sum(total.forwarded_byte_count for total in egress if total.cause != "lookup")
        return CaptureCounters(self.change_count, written_byte_count, egress)


class MeteredObjectStore(ObjectStore):
    """Adds the bytes that are written to `store` to `meter`."""

    def __init__(self, store: ObjectStore, meter: EgressMeter) -> None:
        self._store = store
        self._meter = meter

    def put(self, name: str, data: bytes) -> None:
        self._store.put(name, data)
        self._meter.add("log", forwarded_byte_count=len(data))

    def get(self, name: str, offset: int = 0, size: int | None = None) -> bytes:
        return self._store.get(name, offset, size)

    def list_names(self, prefix: str) -> list[str]:
        return self._store.list_names(prefix)

    def delete(self, names: Sequence[str]) -> None:
        self._store.delete(names)
