"""Holds checkpoints back until the replicas that a failover can promote have acknowledged them.

Replication is asynchronous, and capture may be ahead of every replica. A failover would then remove rows that
were served. A replica that delays a checkpoint for `replica_timeout_seconds` is *bypassed* until it has
caught up, so that it cannot stop the views. One that Sentinel is about to promote is never bypassed.
"""

import functools
import math
import time
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Executor, Future
from dataclasses import dataclass, field
from typing import NamedTuple

from crossfeed.model.addresses import Address
from crossfeed.sources.log_batch import LogBatch
from crossfeed.sources.valkey.follower import Follower
from crossfeed.sources.valkey.replica_probe import ReplicaProbe
from crossfeed.sources.valkey.replication_info import LogProgress, Upstream, parse_replica_offsets
from crossfeed.sources.valkey.topology import ReplicaStates

_INFO_INTERVAL_SECONDS = 0.1
_LISTING_LIFETIME_SECONDS = 5.0
# A replica acknowledges its offset once a second, so a current one is up to that far behind.
_CAUGHT_UP_SECONDS = 2.0
_MIN_CHECKPOINT_INTERVAL_SECONDS = 0.2
_MAX_HELD_BYTES = 128 << 20
_UNKNOWN_OFFSET = -1


@dataclass
class ReplicaHistory:
    """What the sessions of one source share, so that a reconnection does not restart a wait.

    Attributes:
        delay_seconds: By replica, how long it has been delaying a checkpoint.
        seen_offsets: By replication ID, the highest offset of each replica that the primary has reported.
        first_head_offsets: By replication ID, the first offset that was read from a replica's primary.
        log_progress: By replication ID, how a replica has advanced while its primary did not answer.
    """

    delay_seconds: dict[Address, float] = field(default_factory=dict)
    seen_offsets: dict[str, dict[Address, int]] = field(default_factory=dict)
    first_head_offsets: dict[str, int] = field(default_factory=dict)
    log_progress: dict[str, LogProgress] = field(default_factory=dict)


class ReplicaGate:
    """Tracks the replicas of the primary that `follower` reads, or that is `upstream` of the server it reads.

    `list_replicas` runs in `executor`.
    """

    def __init__(
        self,
        follower: Follower,
        list_replicas: Callable[[], ReplicaStates | None],
        create_probe: Callable[[Address], ReplicaProbe],
        executor: Executor,
        history: ReplicaHistory,
        timeout_seconds: float,
        upstream: Upstream | None,
    ) -> None:
        self._upstream = upstream
        self.follower = follower
        self.awaited_replicas: set[Address] = set()
        self.bypassed_replicas: set[Address] = set()
        self._list_replicas = list_replicas
        self._get_probe = functools.cache(create_probe)
        self._executor = executor
        self._timeout_seconds = timeout_seconds
        self._delay_seconds = history.delay_seconds
        self._earlier_delay_seconds = dict(history.delay_seconds)
        self._listing: ReplicaStates | None = None
        self._pending_listing: Future[ReplicaStates | None] | None = executor.submit(list_replicas)
        self._listed_at: float | None = None
        self._seen_offsets = history.seen_offsets.setdefault(follower.stream.replication_id, {})
        self._head_samples: deque[tuple[float, int]] = deque()

    def is_acknowledged(self, offset: int, held_seconds: float) -> bool:
        """Return whether a checkpoint at `offset`, which has been held for `held_seconds`, may be stored."""
        upstream_info = self._upstream.primary_info if self._upstream else None
        is_info_old = time.monotonic() - self.follower.info_time >= _INFO_INTERVAL_SECONDS
        if self.awaited_replicas and is_info_old and not upstream_info:
            self.follower.fetch_head_offset()
        self._refresh_listing()
        if self._listed_at is None:
            return False
        caught_up_offset = self._sample_head()
        self.awaited_replicas, self.bypassed_replicas = set(), set()
        connected_offsets = parse_replica_offsets(upstream_info or self.follower.info)
        for address, connected_offset in connected_offsets.items():
            self._record_offset(address, connected_offset)
        if upstream_info and len(self._seen_offsets) == 1:  # The log comes through that replica.
            return True
        expected_replicas = self._list_expected_replicas(connected_offsets)
        for address in (self._listing or {}).keys() - expected_replicas:  # Back under another address.
            self._delay_seconds.pop(address, None)
            self._earlier_delay_seconds.pop(address, None)
        for address in expected_replicas:
            state = (self._listing or {}).get(address)
            acknowledged_offset = self._seen_offsets.get(address, _UNKNOWN_OFFSET)
            if acknowledged_offset < offset and state == "promotable" and address in connected_offsets:
                acknowledged_offset = self._record_offset(address, self._get_probe(address).poll_offset())
            timeout_seconds = math.inf if state == "successor" else self._timeout_seconds
            is_bypassed = self._delay_seconds.get(address, 0.0) >= timeout_seconds
            if acknowledged_offset >= (caught_up_offset if is_bypassed else offset):
                self._delay_seconds.pop(address, None)
                self._earlier_delay_seconds.pop(address, None)
                is_bypassed = False
            if acknowledged_offset < offset and not is_bypassed:
                self._delay_seconds[address] = self._earlier_delay_seconds.get(address, 0.0) + held_seconds
                if state == "down" and address not in connected_offsets:
                    self._delay_seconds[address] = timeout_seconds
                is_bypassed = self._delay_seconds[address] >= timeout_seconds
                if not is_bypassed:
                    self.awaited_replicas.add(address)
            if is_bypassed and state is None and address not in connected_offsets:
                del self._seen_offsets[address]  # Nothing would tell that it has been retired.
            elif is_bypassed:
                self.bypassed_replicas.add(address)
        return not self.awaited_replicas

    def _refresh_listing(self) -> None:
        """A listing that is None or slow leaves the previous one in effect."""
        if (pending := self._pending_listing) is None:
            if time.monotonic() - (self._listed_at or 0.0) >= _LISTING_LIFETIME_SECONDS:
                self._pending_listing = self._executor.submit(self._list_replicas)
        elif pending.done():
            if (listing := pending.result()) is not None:
                self._listing = listing
            self._pending_listing, self._listed_at = None, time.monotonic()

    def _sample_head(self) -> int:
        """Return the primary's offset of about `_CAUGHT_UP_SECONDS` ago."""
        now, samples = time.monotonic(), self._head_samples
        samples.append((now, int(self.follower.info["master_repl_offset"])))
        while now - samples[0][0] > _CAUGHT_UP_SECONDS:
            samples.popleft()
        return samples[0][1]

    def _record_offset(self, address: Address, offset: int) -> int:
        """Return the replica's highest offset. Once disconnected, it delays only the later checkpoints."""
        self._seen_offsets[address] = max(offset, self._seen_offsets.get(address, _UNKNOWN_OFFSET))
        return self._seen_offsets[address]

    def _list_expected_replicas(self, connected_offsets: Mapping[Address, int]) -> set[Address]:
        """Return the replicas that are listed or were connected, except those that are never promoted."""
        if self._listing is None:
            return set(self._seen_offsets)
        # The primary may know a replica under another address than the one that a cluster announces.
        has_too_few = len(connected_offsets) < len(self._listing)
        listed = {address for address in self._listing if has_too_few or address in self._seen_offsets}
        return {item for item in listed | self._seen_offsets.keys() if self._listing.get(item) != "excluded"}


class _HeldCheckpoint(NamedTuple):
    batches: list[LogBatch]
    offsets: list[int]
    created_at: float
    byte_count: int


class CheckpointQueue:
    """The checkpoints that have yet to pass all `gates`, oldest first."""

    def __init__(self, gates: Sequence[ReplicaGate]) -> None:
        self._gates = gates
        self._held: deque[_HeldCheckpoint] = deque()

    def is_checkpoint_due(self) -> bool:
        """Checkpoints get rarer during a long wait. The changes in between collapse in the table copies."""
        if not self._held:
            return True
        now = time.monotonic()
        interval = max(_MIN_CHECKPOINT_INTERVAL_SECONDS, (now - self._held[0].created_at) / 4)
        is_full = sum(item.byte_count for item in self._held) >= _MAX_HELD_BYTES
        return now - self._held[-1].created_at >= interval and not is_full

    def add_checkpoint(self, batches: list[LogBatch]) -> None:
        """`batches` end at the streams' current offsets."""
        byte_count = sum(changes.rows.nbytes for batch in batches for changes in batch.changes.values())
        offsets = [gate.follower.stream.offset for gate in self._gates]
        self._held.append(_HeldCheckpoint(batches, offsets, time.monotonic(), byte_count))

    def release_batches(self) -> list[LogBatch]:
        """Remove the checkpoints that may be stored, and return their batches."""
        batches = []
        while self._held:
            oldest = self._held[0]
            pairs = zip(self._gates, oldest.offsets, strict=True)
            held_seconds = time.monotonic() - oldest.created_at
            results = [gate.is_acknowledged(offset, held_seconds) for gate, offset in pairs]
            if not all(results):
                break
            batches += self._held.popleft().batches
        return batches

    def describe_awaited_replicas(self) -> str | None:
        names = ", ".join(sorted(str(item) for gate in self._gates for item in gate.awaited_replicas))
        return f"replica {names} to acknowledge the log" if names else None

    def describe_bypassed_replicas(self) -> str | None:
        names = ", ".join(sorted(str(item) for gate in self._gates for item in gate.bypassed_replicas))
        return f"replica {names} to catch up, and meanwhile publishes changes without it" if names else None
