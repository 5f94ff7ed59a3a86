"""The worker process. The event loop moves messages, and each replica computes in a thread of its own."""

import asyncio
import contextvars
import functools
import itertools
import os
import time
from collections.abc import Callable, Generator, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any, TypeVar

from msgspec.structs import replace

from crossfeed.cluster.runtime.compute_lock import ComputeLock
from crossfeed.cluster.runtime.health import measure_delay
from crossfeed.cluster.runtime.node import CoordinatorLink, Node
from crossfeed.cluster.transport.connection import Connection, PeerUnreachableError
from crossfeed.cluster.transport.messages import (
    ExchangeData,
    GroupStepDone,
    Message,
    NodeProbed,
    ProbeNode,
    QueryReplica,
    ReleaseReplica,
    ReplicaActivity,
    ReplicaId,
    RunGroupStep,
    RunStep,
    StepDone,
    SynchronizeReplica,
    WorkerHello,
)
from crossfeed.cluster.worker.exchange import Exchange, StepPeers
from crossfeed.cluster.worker.lookups import LookupBatch, Request
from crossfeed.cluster.worker.replica import Replica
from crossfeed.cluster.worker.segment_reader import SegmentReader
from crossfeed.columnar.allocators import start_releasing_free_memory
from crossfeed.engine.warmup import compile_kernels
from crossfeed.model.concurrency import map_concurrently
from crossfeed.model.errors import LocalDiskError, TransientError
from crossfeed.model.spans import record_span, record_wait
from crossfeed.storage.layers import bundle_layers

ResultT = TypeVar("ResultT")

_SYNCHRONIZATION_NICENESS = 10


class _HostedReplica:
    """A replica and its thread. The thread runs calls in order, even those of a cancelled request."""

    def __init__(self, replica: Replica) -> None:
        self.replica = replica
        self._executor = ThreadPoolExecutor(1)
        self._request_task: asyncio.Task[Any] | None = None
        self._busy_seconds = 0.0
        self._call_started_at: float | None = None

    def get_busy_seconds(self) -> float:
        """Return how long the current request has waited for the replica's thread."""
        return self._busy_seconds + (
            time.monotonic() - self._call_started_at if self._call_started_at else 0.0
        )

    def supersede_request(self) -> None:
        """Make the calling request the replica's only one."""
        if self._request_task:
            self._request_task.cancel()
        self._request_task = asyncio.current_task()
        self._busy_seconds, self._call_started_at = 0.0, None

    async def call(self, lock: ComputeLock, function: Callable[..., ResultT], *arguments: object) -> ResultT:
        async with lock.acquire_time_slice():
            self._call_started_at = time.monotonic()
            future = self._executor.submit(contextvars.copy_context().run, function, *arguments)
            result = await asyncio.wrap_future(future)
        self._busy_seconds, self._call_started_at = self.get_busy_seconds(), None
        return result


def _advance_step(rounds: Generator[Any, Any, StepDone], received: object) -> Request | StepDone:
    try:
        return rounds.send(received)
    except StopIteration as stop:
        return stop.value


def _format_step_key(request: RunStep) -> str:
    return f"{request.target.name}/{request.step_index}"


def _call_at_low_priority(function: Callable[[], None]) -> None:
    with ThreadPoolExecutor(1, "background", os.nice, (_SYNCHRONIZATION_NICENESS,)) as executor:
        executor.submit(function).result()


class _Worker:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._compute_lock = ComputeLock()
        self._background_lock = ComputeLock()
        self._segments = SegmentReader(node.storage.objects)
        self._exchange = Exchange(node.network)
        self._replicas: dict[ReplicaId, _HostedReplica] = {}

    async def run(self) -> None:
        node = self._node
        address = await node.network.listen(node.listen_address, node.advertised_host, self._handle_message)
        self._exchange.own_address = address

        def create_hello() -> WorkerHello:
            replicas = self._replicas.items()
            return WorkerHello(address, [(key, item.replica.has_run_last_version) for key, item in replicas])

        await CoordinatorLink(node, self._handle_message, create_hello, reports_partition=True).run()

    async def _handle_message(
        self, connection: Connection, message: Message, payload: bytes
    ) -> Message | None:
        match message:
            case ExchangeData():
                self._exchange.receive_data(message, payload)
            case RunStep():
                with self._report_disk_errors():
                    return await self._run_step(connection, message)
            case RunGroupStep():
                with self._report_disk_errors():
                    return await self._run_group_step(connection, message)
            case QueryReplica():
                hosted = self._replicas.get(message.replica_id)
                return ReplicaActivity(
                    hosted.get_busy_seconds() if hosted else 0.0,
                    self._node.storage.objects.get_wait_seconds(),
                )
            case ProbeNode():
                arguments = (self._node.storage, self._node.config.local_directory)
                return NodeProbed(await asyncio.to_thread(measure_delay, *arguments))
            case SynchronizeReplica():
                with self._report_disk_errors(), record_span("synchronize"):
                    await self._synchronize_replica(message)
            case ReleaseReplica() if hosted := self._replicas.pop(message.replica_id, None):
                hosted.supersede_request()
                self._exchange.discard_messages(message.replica_id)
        return None

    @contextmanager
    def _report_disk_errors(self) -> Iterator[None]:
        """Make the coordinator move this worker's ranges if its disk is full."""
        try:
            yield
        except LocalDiskError as error:
            address = self._exchange.own_address
            assert address is not None
            raise PeerUnreachableError(f"the worker at {address} {error}", address) from error

    async def _synchronize_replica(self, request: SynchronizeReplica) -> None:
        if request.replica_id not in self._replicas:
            replica = Replica(request.replica_id, (), self._node.storage.objects, self._segments)
            self._replicas[request.replica_id] = _HostedReplica(replica)
        hosted = self._replicas[request.replica_id]
        hosted.supersede_request()
        synchronize = functools.partial(
            hosted.replica.synchronize, request.head, request.plans, request.plan_revision
        )
        if os.cpu_count() == 1:  # A standby would otherwise take half of the core from the running ranges.
            await hosted.call(self._background_lock, _call_at_low_priority, synchronize)
        else:
            await hosted.call(self._compute_lock, synchronize)

    async def _run_group_step(self, coordinator: Connection, group: RunGroupStep) -> GroupStepDone:
        results = await asyncio.gather(
            *(
                self._run_step(coordinator, request)
                if address == self._exchange.own_address
                else self._exchange.forward_step(address, request)
                for address, request in group.requests
            )
        )
        _, first = group.requests[0]
        suffix = f"{first.step_index}-group{first.replica_id.range_index}"
        name_prefix = first.attempt.get_object_name(first.replica_id.build, suffix)
        layer, objects = bundle_layers(name_prefix, [(item.pieces, item.deferred_data) for item in results])
        store = self._node.storage.objects
        with record_span("write bundle", _format_step_key(first)):
            await asyncio.to_thread(map_concurrently, lambda name: store.put(name, objects[name]), objects)
        return GroupStepDone(
            [
                replace(item, pieces=() if index else layer, deferred_data=b"")
                for index, item in enumerate(results)
            ]
        )

    async def _run_step(self, coordinator: Connection, request: RunStep) -> StepDone:
        with record_span("step", _format_step_key(request)):
            return await self._run_rounds(coordinator, request)

    async def _run_rounds(self, coordinator: Connection, request: RunStep) -> StepDone:
        if not (hosted := self._replicas.get(request.replica_id)):
            raise TransientError("the worker does not hold the replica")
        hosted.supersede_request()
        rounds = hosted.replica.run_step(request)
        round_indexes, peers = itertools.count(), StepPeers()
        output = await hosted.call(self._compute_lock, _advance_step, rounds, None)
        while not isinstance(output, StepDone):
            received: object
            if isinstance(output, LookupBatch):
                with record_wait("lookups"):
                    received = await output.send_requests(coordinator)
            else:
                with record_wait("other workers"):
                    received = await self._exchange.run_round(request, next(round_indexes), output, peers)
            output = await hosted.call(self._compute_lock, _advance_step, rounds, received)
        with record_wait("other workers"):
            await self._exchange.confirm_delivery(peers)
        return output


def prepare_worker() -> None:
    """Set up the process. Call it before `run_worker`."""
    start_releasing_free_memory()
    compile_kernels()


async def run_worker(node: Node) -> None:
    await _Worker(node).run()
