"""Finds workers whose host is slow, and runs their ranges on the standbys until they recover.

Every range waits for the slowest at each exchange, so a late step does not show its cause. The suspects are
the workers that answer a message last, or have been busy longest without computing. Each runs a probe (see
`health`) at the same time as a worker with median times. That one is a suspect too, since a slow link need
not show in either time. Only one that is much slower than a typical one, twice in a row, is demoted, so
nothing moves when all are slow or when the step is merely large.

When a worker loses its connection to a peer, one of the two must leave the steps. That is the one with more
failed links, or else the reporting worker if it is slow, and slower than the peer. A healthy peer that is
quarantined instead loses the copies that the retry needs.
"""

import asyncio
import heapq
import logging
import time
from collections.abc import Awaitable, Collection, Mapping
from contextlib import suppress
from typing import TypeVar

from crossfeed.cluster.coordinator.nodes.failed_links import FailedLinks
from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.coordinator.nodes.worker_pool import Worker
from crossfeed.cluster.coordinator.steps.retry_policy import is_demotion_useful
from crossfeed.cluster.runtime.health import MIN_SLOW_DELAY
from crossfeed.cluster.transport.messages import (
    NodeProbed,
    ProbeNode,
    QueryReplica,
    ReplicaActivity,
    ReplicaId,
)
from crossfeed.model.addresses import Address
from crossfeed.model.errors import TransientError

ReplyT = TypeVar("ReplyT")

_QUERY_TIMEOUT = 0.5
_PROBE_TIMEOUT, _MAX_PROBE_SECONDS = 1.5, 1.3
_CONFIRMATION_COUNT = 2
_SUSPECT_COUNT = 3
_SEARCH_INTERVAL = 2.0
_SEARCH_INTERVAL_PER_WORKER = 0.01
_RECOVERY_CHECK_INTERVAL = 4.0
_logger = logging.getLogger(__name__)


async def _await_reply(request: Awaitable[ReplyT], timeout: float) -> ReplyT | None:
    with suppress(TimeoutError, TransientError):
        async with asyncio.timeout(timeout):  # In Python 3.11, `wait_for` can discard a cancellation.
            return await request
    return None


async def query_activity(worker: Worker, replica_id: ReplicaId) -> ReplicaActivity | None:
    """Return None if `worker` does not answer within `_QUERY_TIMEOUT`."""
    return await _await_reply(
        worker.connection.request(QueryReplica(replica_id), ReplicaActivity), _QUERY_TIMEOUT
    )


async def _probe_worker(worker: Worker) -> float:
    reply = await _await_reply(
        worker.connection.request(ProbeNode(_MAX_PROBE_SECONDS), NodeProbed), _PROBE_TIMEOUT
    )
    return reply.delay_seconds if reply else _PROBE_TIMEOUT


async def _probe_workers(workers: Collection[Worker]) -> dict[Worker, float]:
    delays = dict(zip(workers, await asyncio.gather(*map(_probe_worker, workers)), strict=True))
    _logger.debug("probe delays: %s", {str(worker.address): round(delays[worker], 2) for worker in workers})
    return delays


def _select_slower(delays: Mapping[Worker, float], reference: Worker) -> dict[Worker, float]:
    return {worker: delay for worker, delay in delays.items() if is_demotion_useful(delay, delays[reference])}


class StragglerDetector:
    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        self._late_replicas: dict[Worker, ReplicaId] = {}
        self._has_late_step = asyncio.Event()
        self._failed_links = FailedLinks()
        self._probe_delays: dict[Worker, float] = {}
        self._shared_probes: dict[Worker, asyncio.Task[float]] = {}

    def is_demoted(self, worker: Worker) -> bool:
        return self._membership.is_demoted(worker)

    def get_probe_delay(self, worker: Worker) -> float:
        """Return the latest delay of a worker that probes have demoted, and the highest for any other."""
        return self._probe_delays.get(worker, _PROBE_TIMEOUT)

    def report_late_step(self, replicas: Mapping[Worker, ReplicaId]) -> None:
        self._late_replicas |= replicas
        self._has_late_step.set()

    async def attribute_lost_connection(self, worker: Worker, peer_address: Address) -> Address:
        """Return the address to quarantine. Also demote `worker` if its slowness is the likely cause."""
        peer = {item.address: item for item in self._membership.workers}.get(peer_address)
        if peer is None or not peer.is_connected:
            return peer_address
        self._failed_links.add_link(worker, peer)
        # The reports of the other ranges arrive during the probes.
        delay, peer_delay = await asyncio.gather(*map(self._join_probe, (worker, peer)))
        _logger.debug("%s (%.2f s) has lost %s (%.2f s)", worker.address, delay, peer_address, peer_delay)
        if not (worker.is_connected and peer.is_connected):
            return peer_address if worker.is_connected else worker.address
        if partitioned := self._failed_links.find_partitioned_end(worker, peer):
            for other in self._failed_links.list_peers(partitioned):
                if other.is_quarantined and self._failed_links.list_peers(other) == [partitioned]:
                    other.quarantined_until = 0.0
            return partitioned.address
        if delay > max(MIN_SLOW_DELAY, peer_delay) and not self.is_demoted(worker):
            self._start_demotion(worker)
        return peer_address

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while await self._has_late_step.wait():
                stragglers = await self._find_stragglers(dict(self._late_replicas))
                self._probe_delays |= stragglers
                for worker in stragglers:
                    self._start_demotion(worker)
                    tasks.create_task(self._demote_until_recovered(worker))
                await asyncio.sleep(_SEARCH_INTERVAL + _SEARCH_INTERVAL_PER_WORKER * len(self._late_replicas))
                self._late_replicas.clear()
                self._has_late_step.clear()

    def _join_probe(self, worker: Worker) -> Awaitable[float]:
        """Return the delay of `worker`. The reports of all views and ranges share one running probe."""
        if worker not in self._shared_probes:
            self._shared_probes[worker] = asyncio.create_task(_probe_worker(worker))
            self._shared_probes[worker].add_done_callback(lambda _: self._shared_probes.pop(worker))
        return asyncio.shield(self._shared_probes[worker])

    def _start_demotion(self, worker: Worker) -> None:
        _logger.warning("the worker at %s is slow, so its standbys run its ranges", worker.address)
        self._membership.end_other_quarantines(worker)
        self._membership.demote_worker(worker.address)

    def _list_active_workers(self) -> list[Worker]:
        return [worker for worker in self._membership.workers if not self._membership.is_demoted(worker)]

    async def _find_stragglers(self, replicas: Mapping[Worker, ReplicaId]) -> dict[Worker, float]:
        """Return the workers to demote, each with the lower of its two delays."""
        reply_seconds, busy_seconds = {}, {}

        async def query_worker(worker: Worker) -> None:
            started_at = time.monotonic()
            activity = await query_activity(worker, replicas[worker])
            reply_seconds[worker] = time.monotonic() - started_at
            busy_seconds[worker] = activity.busy_seconds - activity.cpu_seconds if activity else 0.0

        workers = self._list_active_workers()
        if len(workers) < 2 or not (queried := [worker for worker in workers if worker in replicas]):
            return {}
        await asyncio.gather(*map(query_worker, queried))
        workers.sort(key=lambda worker: reply_seconds.get(worker, 0.0) + busy_seconds.get(worker, 0.0))
        median_worker = workers[(len(workers) - 1) // 2]
        suspects = {median_worker}
        for times in (reply_seconds, busy_seconds):
            suspects.update(heapq.nlargest(_SUSPECT_COUNT, queried, key=times.__getitem__))
        delays = await _probe_workers(suspects)
        median_suspect = sorted(delays, key=delays.__getitem__)[(len(delays) - 1) // 2]
        reference = min(median_worker, median_suspect, key=delays.__getitem__)
        if not (slower := _select_slower(delays, reference)):
            return {}
        confirmed = _select_slower(await _probe_workers([reference, *slower]), reference)
        return {worker: min(delay, slower[worker]) for worker, delay in confirmed.items()}

    async def _demote_until_recovered(self, worker: Worker) -> None:
        healthy_count = 0
        while worker.is_connected and healthy_count < _CONFIRMATION_COUNT:
            self._membership.demote_worker(worker.address)
            await asyncio.sleep(_RECOVERY_CHECK_INTERVAL)
            is_slow = False
            if others := self._list_active_workers():
                delays = await _probe_workers([others[0], worker])
                is_slow, self._probe_delays[worker] = bool(_select_slower(delays, others[0])), delays[worker]
            healthy_count = 0 if is_slow else healthy_count + 1
        self._probe_delays.pop(worker, None)
