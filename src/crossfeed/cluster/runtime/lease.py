"""Election of the one active process of a role.

A lease only avoids contention. Safety never depends on it: the new holder rewrites the role's record or
its fence, after which every write of the old holder fails. So a standby may take a lease whenever it would
do better than the holder:

- The holder has released the lease, has not renewed it for `LEASE_DURATION`, or is known to have exited.
- The holder cannot write to the object store and *offers* the lease, and the standby can write.
- The holder's probes (see `health`) are much slower than the standby's, both before and after that one.

The last two compare the nodes, so nothing moves when all are slow or the store is down. The role's own load
can still make every holder slow. So each successive move for slowness keeps its holder four times as long.
"""

import logging
import secrets
import threading
import time
from collections.abc import Callable
from contextlib import closing, suppress

import msgspec
from msgspec.structs import replace

from crossfeed.cluster.runtime.backoff import Backoff
from crossfeed.cluster.runtime.health import MIN_SLOW_DELAY, is_much_slower
from crossfeed.model.addresses import Address
from crossfeed.model.errors import ConfigError, FencedError, TransientError
from crossfeed.storage.key_watch import KeyWatch
from crossfeed.storage.metadata_store import ABSENT, MetadataStore
from crossfeed.storage.object_store import ObjectStore
from crossfeed.storage.owned_record import OwnedRecord, read_record
from crossfeed.storage.records import LeaseRecord, ShardId, StandbyRecord

LEASE_PREFIX = "leases/"
COORDINATOR_LEASE_KEY = "leases/coordinator"
COORDINATOR_FENCE_KEY = "leases/coordinator-fence"
EXPORTER_LEASE_KEY = "leases/exporter"
LEASE_DURATION = 3.0
HANDOVER_DELAY = 1.0
"""How long a process waits after `abandon` before it competes again, so that a standby wins."""
_RENEWAL_INTERVAL = 0.5
_POLL_INTERVAL = 0.2
_MAX_LEASE_DURATION, _MAX_RENEWAL_INTERVAL, _MAX_POLL_INTERVAL = 7.0, 2.0, 1.0
"""With any `time_scale`, a takeover then takes under 10 s, and a lease outlasts a stall of 5 s."""
_MAX_STORE_WAIT = 1.0
_RENEWAL_ERROR_DELAY = 5.0
"""Longer than an election in etcd."""
_OFFER_DELAY = 1.5
"""Lets the holder withdraw its offer, if the fault has ended for it too."""
_SUSPECT_OVERSLEEP, _SUSPECT_REQUEST_SECONDS = 0.04, 0.2
_PROMPT_PROBE_COUNT = 4
"""After this many slow probes in a row, no standby is faster, and further probes are spaced out."""
_PROBE_INTERVAL, _MAX_BACKLOG_PROBE_INTERVAL = 2.0, 120.0
_FIRST_TENURE, _TENURE_FACTOR, _MAX_TENURE = 10.0, 4, 3600.0
_WARNING_INTERVALS = (1.0, 30.0)
_PARTITION_KEY = "leases/coordinator-partition"
_RELEASE_TIMEOUT = 2.0
_held_leases: "dict[Lease, threading.Thread]" = {}
"""With the thread that renews each."""
_logger = logging.getLogger(__name__)


def release_held_leases() -> None:
    """Abandon the leases of this process, and wait briefly until the metadata store has recorded that."""
    for lease, renewer in _held_leases.copy().items():
        lease.abandon()
        renewer.join(_RELEASE_TIMEOUT)


def check_leases_are_idle(metadata: MetadataStore) -> None:
    """Raise `ConfigError` if a lease is renewed within `LEASE_DURATION`."""
    if leases := metadata.get_prefix(LEASE_PREFIX):
        time.sleep(LEASE_DURATION)
        current = metadata.get_prefix(LEASE_PREFIX)
        if renewed := [key.removeprefix(LEASE_PREFIX) for key in current if current[key] != leases.get(key)]:
            raise ConfigError(
                f"the pipeline is running: these roles renew their leases: {', '.join(renewed)}",
                "Stop every node, and run the command again.",
            )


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


def read_standby(metadata: MetadataStore, lease_key: str, epoch: int) -> StandbyRecord | None:
    """Return the last process that began to wait for the holder of `epoch`."""
    standby = read_record(metadata, _get_standby_key(lease_key), StandbyRecord)
    return standby if standby and standby.holder_epoch == epoch else None


def _get_standby_key(lease_key: str) -> str:
    return f"{lease_key}-standby"


def get_capture_lease_key(shard_id: ShardId) -> str:
    return f"{LEASE_PREFIX}{shard_id.key}"


def get_lease_duration(time_scale: float) -> float:
    return min(LEASE_DURATION * time_scale, _MAX_LEASE_DURATION)


def get_min_tenure(move_count: int) -> float:
    """Return how long a holder is exempt from moves for slowness, after `move_count` of them in a row."""
    return min(_FIRST_TENURE * _TENURE_FACTOR ** min(move_count - 1, 9), _MAX_TENURE) if move_count else 0.0


class Lease:
    """Construction blocks until this process holds the lease `key`.

    `time_scale` multiplies `LEASE_DURATION` and the intervals between requests. `store` enables offers, and
    together with `measure_delay` moves for slowness. `has_exited` is asked about the current holder.
    The lease is not taken while `check_pipeline` raises `TransientError`. `relay_renewal` asks another
    process to replace a revision of the lease, and returns the new one if it is known.
    """

    def __init__(
        self,
        metadata: MetadataStore,
        key: str,
        address: Address | None = None,
        time_scale: float = 1.0,
        store: ObjectStore | None = None,
        measure_delay: Callable[[], float] | None = None,
        has_exited: Callable[[LeaseRecord], bool] = lambda holder: False,
        check_pipeline: Callable[[], None] = lambda: None,
        relay_renewal: Callable[[int, LeaseRecord], int | None] | None = None,
    ) -> None:
        self._metadata = metadata
        self._key = key
        self._time_scale = time_scale
        self._duration = get_lease_duration(time_scale)
        self._store = store
        self._measure_delay = measure_delay
        self._check_pipeline = check_pipeline
        self._relay_renewal = relay_renewal
        self._is_offered = False
        self._slow_delays: tuple[float, ...] = ()
        self._renewal_seconds = 0.0
        self._is_behind = False
        self._renewal_interval = min(_RENEWAL_INTERVAL * time_scale, _MAX_RENEWAL_INTERVAL)
        with closing(KeyWatch(metadata, key, 1.5 * self._renewal_interval)) as watch:
            self._record = self._wait_for_lease(watch, address, has_exited)
        self._acquired_at = self._renewed_at = time.monotonic()
        self._move_count = self._record.value.move_count
        self.epoch = self._record.value.epoch
        _logger.info("acquired %s with epoch %d", key, self.epoch)
        self._has_ended = threading.Event()
        (renewer := threading.Thread(target=self._renew_periodically, daemon=True)).start()
        _held_leases[self] = renewer
        if store:
            threading.Thread(target=self._monitor_store, args=(store,), daemon=True).start()
        if store and measure_delay:
            threading.Thread(target=self._monitor_delay, args=(store, measure_delay), daemon=True).start()

    def check(self) -> None:
        """Raise `FencedError` if another process is known to hold the lease."""
        if self._has_ended.is_set():
            raise FencedError(f"another process has taken over {self._key}")

    def is_overdue(self) -> bool:
        """Return whether another process may have taken over, unknown to this one."""
        is_being_compared = 1 < len(self._slow_delays) < _PROMPT_PROBE_COUNT
        return is_being_compared or time.monotonic() - self._renewed_at >= self._duration

    def get_renewal_error(self) -> str | None:
        """Return why the metadata store has accepted no renewal for `_RENEWAL_ERROR_DELAY` seconds."""
        return (
            self._record.write_error if time.monotonic() - self._renewed_at > _RENEWAL_ERROR_DELAY else None
        )

    def report_progress(self, is_behind: bool) -> None:
        """A role that falls behind its input may have a slow host."""
        self._is_behind = is_behind

    def abandon(self) -> None:
        """Release the lease in the background, so that a standby need not wait for its expiry."""
        self._has_ended.set()

    def _wait_for_lease(
        self, watch: KeyWatch, address: Address | None, has_exited: Callable[[LeaseRecord], bool]
    ) -> OwnedRecord[LeaseRecord]:
        seen_revision, seen_at, announced_epoch, accepts_offer = ABSENT, 0.0, 0, False
        comparison, warnings = _DelayComparison(self._measure_delay), Backoff(*_WARNING_INTERVALS)
        while True:
            try:
                entry = watch.get_entry()
                if entry and entry.revision != seen_revision:
                    seen_revision, seen_at = entry.revision, time.monotonic()
                held = msgspec.msgpack.decode(entry.value, type=LeaseRecord) if entry else _NO_HOLDER
                has_expired = time.monotonic() - seen_at >= self._duration
                is_free = held.is_released or has_expired or has_exited(held)
                is_free |= held.is_offered and accepts_offer
                if is_free or comparison.is_holder_slower(held):
                    self._check_pipeline()
                    move_count = 0 if is_free else held.move_count + 1
                    value = LeaseRecord(held.epoch + 1, secrets.token_hex(8), address, move_count=move_count)
                    record = OwnedRecord(
                        self._metadata, self._key, value, entry.revision if entry else ABSENT
                    )
                    record.write(value)
                    if not is_free:
                        _logger.warning("took %s from a holder that is much slower", self._key)
                    return record
                if self._measure_delay and announced_epoch != held.epoch:
                    standby = msgspec.msgpack.encode(StandbyRecord(held.epoch, address))
                    self._metadata.commit_transaction({}, {_get_standby_key(self._key): standby})
                    announced_epoch = held.epoch
                accepts_offer = held.is_offered and self._store is not None and self._store.probe_writes()
                if accepts_offer:
                    time.sleep(_OFFER_DELAY * self._time_scale)
            except FencedError:
                pass
            except TransientError as error:
                if warnings.is_due():
                    warnings.record_attempt()
                    _logger.warning("%s", error)
                # The holder could not renew either, so its time starts again.
                seen_revision = ABSENT
            time.sleep(min(_POLL_INTERVAL * self._time_scale, _MAX_POLL_INTERVAL))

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

    def _monitor_delay(self, store: ObjectStore, measure_delay: Callable[[], float]) -> None:
        """Probe while there is a sign of slowness and a standby. A healthy holder makes no request."""
        min_tenure = get_min_tenure(self._move_count)
        interval = min_tenure or _POLL_INTERVAL
        backlog_probes = Backoff(_PROBE_INTERVAL, _MAX_BACKLOG_PROBE_INTERVAL)  # The source may be the cause.
        while True:
            due_at = time.monotonic() + interval
            if self._has_ended.wait(interval):
                return
            interval, now = _POLL_INTERVAL, time.monotonic()
            if now - self._acquired_at > 2 * min_tenure:
                self._move_count = 0
            request_seconds = max(self._renewal_seconds, store.get_wait_seconds())
            is_stalled = now - due_at > _SUSPECT_OVERSLEEP or request_seconds > _SUSPECT_REQUEST_SECONDS
            if not self._is_behind:
                backlog_probes.reset()
            if self._slow_delays or is_stalled or (self._is_behind and backlog_probes.is_due()):
                backlog_probes.record_attempt()
                delay = measure_delay() if self._slow_delays or self._may_have_standby() else 0.0
                delays = (*self._slow_delays, delay)[-_PROMPT_PROBE_COUNT:]
                self._slow_delays = delays if delay >= MIN_SLOW_DELAY else ()
                is_prompt = 0 < len(self._slow_delays) < _PROMPT_PROBE_COUNT
                interval = 0.0 if is_prompt else _PROBE_INTERVAL * max(self._time_scale, delay)

    def _may_have_standby(self) -> bool:
        try:
            return read_standby(self._metadata, self._key, self.epoch) is not None
        except TransientError:
            return True  # The slow link may be the cause.

    def _renew_periodically(self) -> None:
        try:
            while not self._has_ended.wait(self._renewal_interval):
                value = replace(
                    self._record.value,
                    renewal_count=self._record.value.renewal_count + 1,
                    is_offered=self._is_offered,
                    slow_delays=self._slow_delays,
                    move_count=self._move_count,
                )
                revision = self._relay_renewal and self._relay_renewal(self._record.revision, value)
                started_at = time.monotonic()  # The relay's delay says nothing about this host.
                if self._relay_renewal:
                    self._record.finish_relayed_write(value, revision)
                else:
                    self._record.write(value)
                self._renewed_at, self._renewal_seconds = started_at, time.monotonic() - started_at
            self._record.write(replace(self._record.value, is_released=True))
        except FencedError:
            self._has_ended.set()
        _held_leases.pop(self, None)


_NO_HOLDER = LeaseRecord(0, "", None, is_released=True)


class _DelayComparison:
    """A standby's side of a move for slowness. It probes once for each probe that the holder reports."""

    def __init__(self, measure_delay: Callable[[], float] | None) -> None:
        self._measure_delay = measure_delay
        self._seen_delays: tuple[float, ...] = ()
        self._own_delay = 0.0

    def is_holder_slower(self, holder: LeaseRecord) -> bool:
        earlier, later = self._seen_delays, holder.slow_delays
        if self._measure_delay is None or later == earlier:
            return False
        if earlier and later and is_much_slower(min(earlier[-1], later[-1]), self._own_delay):
            return True
        self._seen_delays, self._own_delay = later, self._measure_delay() if later else 0.0
        return False
