"""Election of the one active process of a role.

A lease only avoids contention. Safety never depends on it: the new holder rewrites the role's record or
its fence, after which every write of the old holder fails.
"""

import logging
import secrets
import threading
import time
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from crossfeed.model.addresses import Address
from crossfeed.model.errors import FencedError, TransientError
from crossfeed.storage.metadata_store import ABSENT, MetadataStore
from crossfeed.storage.object_store import ObjectStore
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.records import LeaseRecord

COORDINATOR_LEASE_KEY = "leases/coordinator"
COORDINATOR_FENCE_KEY = "leases/coordinator-fence"
LEASE_DURATION = 3.0
HANDOVER_DELAY = 1.0
"""How long a process waits after `abandon` before it competes again, so that a standby wins."""
_RENEWAL_INTERVAL = 0.5
_MAX_STORE_WAIT = 1.0
_OFFER_DELAY = 1.5
"""Lets the holder withdraw its offer, if the fault has ended for it too."""
_PARTITION_KEY = "leases/coordinator-partition"
_logger = logging.getLogger(__name__)


def report_partition(metadata: MetadataStore, epoch: int) -> None:
    """Record that a worker cannot reach the coordinator of `epoch`, although that renews its lease."""
    entry = metadata.get(_PARTITION_KEY)
    if entry is None or int(entry.value) < epoch:
        metadata.compare_and_swap(_PARTITION_KEY, entry.revision if entry else ABSENT, b"%d" % epoch)


def is_partition_reported(metadata: MetadataStore, epoch: int) -> bool:
    with suppress(TransientError):
        entry = metadata.get(_PARTITION_KEY)
        return entry is not None and int(entry.value) == epoch
    return False


class Lease:
    """Construction blocks until the lease `key` is free, or has not been renewed for `LEASE_DURATION`.

    `time_scale` multiplies that duration, and the intervals between requests.

    A holder that cannot write to `store` *offers* the lease, and a standby takes it only if it can. So an
    outage of the store itself moves nothing.
    """

    def __init__(
        self,
        metadata: MetadataStore,
        key: str,
        address: Address | None = None,
        time_scale: float = 1.0,
        store: ObjectStore | None = None,
    ) -> None:
        self._is_offered = False
        self._store = store
        self._key = key
        self._time_scale = time_scale
        self._record = self._wait_for_lease(metadata, address)
        self._renewed_at = time.monotonic()
        self.epoch = self._record.value.epoch
        _logger.info("acquired %s with epoch %d", key, self.epoch)
        self._has_ended = threading.Event()
        threading.Thread(target=self._renew_periodically, daemon=True).start()
        if store:
            threading.Thread(target=self._monitor_store, args=(store,), daemon=True).start()

    def check(self) -> None:
        """Raise `FencedError` if another process is known to hold the lease."""
        if self._has_ended.is_set():
            raise FencedError(f"another process has taken over {self._key}")

    def is_overdue(self) -> bool:
        """Return whether another process may have taken over, unknown to this one."""
        return time.monotonic() - self._renewed_at >= LEASE_DURATION * self._time_scale

    def abandon(self) -> None:
        """Release the lease in the background, so that a standby need not wait for its expiry."""
        self._has_ended.set()

    def _wait_for_lease(self, metadata: MetadataStore, address: Address | None) -> OwnedRecord[LeaseRecord]:
        seen_revision, seen_at, accepts_offer = ABSENT, 0.0, False
        while True:
            try:
                entry = metadata.get(self._key)
                if entry and entry.revision != seen_revision:
                    seen_revision, seen_at = entry.revision, time.monotonic()
                held = msgspec.msgpack.decode(entry.value, type=LeaseRecord) if entry else None
                has_expired = time.monotonic() - seen_at >= LEASE_DURATION * self._time_scale
                if held is None or held.is_released or has_expired or (held.is_offered and accepts_offer):
                    value = LeaseRecord(held.epoch + 1 if held else 1, secrets.token_hex(8), address)
                    record = OwnedRecord(metadata, self._key, value, entry.revision if entry else ABSENT)
                    record.write(value)
                    return record
                if (
                    accepts_offer := held.is_offered
                    and self._store is not None
                    and self._store.probe_writes()
                ):
                    time.sleep(_OFFER_DELAY * self._time_scale)
            except FencedError:
                pass
            except TransientError as error:
                _logger.warning("%s", error)
                # The holder could not renew either, so its time starts again.
                seen_revision = ABSENT
            time.sleep(0.2 * self._time_scale)

    def _monitor_store(self, store: ObjectStore) -> None:
        while not self._has_ended.wait(_RENEWAL_INTERVAL / 2 * self._time_scale):
            is_suspect = (
                store.has_failed_recently() or store.get_wait_seconds() > _MAX_STORE_WAIT * self._time_scale
            )
            is_failing = is_suspect and not store.probe_writes()
            if is_failing and not self._is_offered:
                _logger.warning(
                    "offering %s, because this process cannot write to the object store", self._key
                )
            self._is_offered = is_failing

    def _renew_periodically(self) -> None:
        try:
            while not self._has_ended.wait(_RENEWAL_INTERVAL * self._time_scale):
                value, started_at = self._record.value, time.monotonic()
                self._record.write(
                    replace(value, renewal_count=value.renewal_count + 1, is_offered=self._is_offered)
                )
                self._renewed_at = started_at
            self._record.write(replace(self._record.value, is_released=True))
        except FencedError:
            self._has_ended.set()
