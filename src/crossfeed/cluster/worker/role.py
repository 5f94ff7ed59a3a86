"""The worker process. The event loop moves messages, and each replica computes in a thread of its own."""

import asyncio
import contextvars
import functools
import os
import time
from collections.abc import Callable, Coroutine, Generator, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any, TypeVar

from msgspec.structs import replace

from crossfeed.cluster.runtime.compute_lock import ComputeLock
from crossfeed.cluster.runtime.health import measure_delay
from crossfeed.cluster.runtime.node import CoordinatorLink, Node
from crossfeed.cluster.transport.connection import Connection, PeerUnreachableError
from crossfeed.cluster.transport.messages import (
    Attempt,
    ExchangeData,
    FlushWrites,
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
    StageInputs,
    StepDone,
    SynchronizeReplica,
    WorkerHello,
)
from crossfeed.cluster.worker.exchange import Exchange, StepPeers
from crossfeed.cluster.worker.lookups import LookupBatch, Request
from crossfeed.cluster.worker.replica import Replica
from crossfeed.cluster.worker.segment_reader import SegmentReader
from crossfeed.cluster.worker.step_priority import StepPriority
from crossfeed.columnar.allocators import start_releasing_free_memory
from crossfeed.engine.distribution.routing import Received, Round
from crossfeed.engine.warmup import compile_kernels
from crossfeed.model.addresses import Address
from crossfeed.model.concurrency import map_concurrently
from crossfeed.model.errors import LocalDiskError, TransientError
from crossfeed.model.spans import record_span, record_wait
from crossfeed.storage.layers import bundle_layers
from crossfeed.storage.manifest import ManifestRef

RequestT = TypeVar("RequestT")
ResultT = TypeVar("ResultT")

_SYNCHRONIZATION_NICENESS = 10
_MAX_UNFLUSHED_ATTEMPT_COUNT = 16


class _DelayTimer:
    """It counts the whole process's CPU time, so that a worker's other replicas do not make it look slow."""

    def __init__(self) -> None:
        self._started_at, self._first_cpu_time = time.monotonic(), time.process_time()

    def read_times(self) -> tuple[float, float]:
        """Return the elapsed seconds, and those of them in which the process computed."""
        elapsed_seconds = time.monotonic() - self._started_at
        return elapsed_seconds, min(time.process_time() - self._first_cpu_time, elapsed_seconds)


class _HostedReplica:
    """A replica and its thread. The thread runs calls in order, even those of a cancelled request.

    Attributes:
        stagings: By attempt, the tasks of the `StageInputs` that no step has used yet.
        writes: By attempt, the tasks that no `FlushWrites` has awaited yet.
    """

    def __init__(self, replica: Replica) -> None:
        self.replica = replica
        self.stagings: dict[Attempt, asyncio.Task[Received]] = {}
        self.writes: dict[Attempt, list[asyncio.Task[None]]] = {}
        self._executor = ThreadPoolExecutor(1)
        self._request_task: asyncio.Task[Any] | None = None
        self._last_attempt, self._min_sequence = Attempt(0, 0), 0
        self._activity = ReplicaActivity(0.0)
        self._call_timer: _DelayTimer | None = None

    def get_activity(self) -> ReplicaActivity:
        """Return how long the current request has waited for the replica's thread."""
        if (timer := self._call_timer) is None:
            return self._activity
        elapsed_seconds, cpu_seconds = timer.read_times()
        return ReplicaActivity(
            self._activity.busy_seconds + elapsed_seconds,
            cpu_seconds=self._activity.cpu_seconds + cpu_seconds,
        )

    def reset_fence(self, head: ManifestRef) -> None:
        """Attempts and sequences can go back after a restore, but every coordinator synchronizes first."""
        self._last_attempt, self._min_sequence = Attempt(0, 0), head.sequence

    def check_fence(self, request: RunStep) -> None:
        """A forwarded step can arrive after its retry. It would cancel that, and load an older manifest."""
        if request.attempt < self._last_attempt or request.base.sequence < self._min_sequence:
            raise TransientError("the step belongs to an abandoned attempt")
        self._last_attempt = request.attempt

    def supersede_request(self) -> None:
        """Make the calling request the replica's only one."""
        if self._request_task:
            self._request_task.cancel()
        self._request_task = asyncio.current_task()
        self._activity, self._call_timer = ReplicaActivity(0.0), None

    async def call(self, lock: ComputeLock, function: Callable[..., ResultT], *arguments: object) -> ResultT:
        async with lock.acquire_time_slice():
            self._call_timer = _DelayTimer()
            future = self._executor.submit(contextvars.copy_context().run, function, *arguments)
            result = await asyncio.wrap_future(future)
        self._activity, self._call_timer = self.get_activity(), None
        return result


def _advance_step(rounds: Generator[RequestT, Any, ResultT], received: object) -> RequestT | ResultT:
    try:
        return rounds.send(received)
    except StopIteration as stop:
        return stop.value


def _start_task(coroutine: Coroutine[Any, Any, ResultT]) -> asyncio.Task[ResultT]:
    """Start a task whose error is not logged if no request awaits it."""
    task = asyncio.create_task(coroutine)
    task.add_done_callback(lambda _: task.cancelled() or task.exception())
    return task


def _format_step_key(request: RunStep) -> str:
    return f"{request.target.name}/{request.step_index}"


def _call_at_low_priority(function: Callable[[], None]) -> None:
    with ThreadPoolExecutor(1, "background", os.nice, (_SYNCHRONIZATION_NICENESS,)) as executor:
        executor.submit(function).result()


class Worker:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._compute_lock = ComputeLock()
        self._background_lock = ComputeLock()
        self._priority = StepPriority()
        self._segments = SegmentReader(node.storage.objects)
        self._exchange = Exchange(node.network)
        self._replicas: dict[ReplicaId, _HostedReplica] = {}

    async def listen(self) -> Address:
        node = self._node
        address = await node.network.listen(node.listen_address, node.advertised_host, self._handle_message)
        self._exchange.own_address = address
        return address

    async def run(self) -> None:
        node, address = self._node, await self.listen()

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
            case StageInputs():
                await self._start_staging(message)
            case FlushWrites():
                if (
                    writes := self._get_replica(message.replica_id).writes.pop(message.attempt, None)
                ) is None:
                    raise TransientError("the worker has run no step of the attempt")
                await asyncio.gather(*writes)
            case QueryReplica():
                hosted = self._replicas.get(message.replica_id)
                activity = hosted.get_activity() if hosted else ReplicaActivity(0.0)
                return replace(activity, store_wait_seconds=self._node.storage.objects.get_wait_seconds())
            case ProbeNode():
                return NodeProbed(await self._run_probe(message.max_seconds))
            case SynchronizeReplica():
                with self._report_disk_errors(), record_span("synchronize"):
                    await self._synchronize_replica(message)
            case ReleaseReplica() if hosted := self._replicas.pop(message.replica_id, None):
                hosted.supersede_request()
                self._discard_stagings(hosted, message.replica_id)
                self._exchange.discard_messages(message.replica_id)
        return None

    async def _run_probe(self, max_seconds: float) -> float:
        """A probe competes with the steps for the GIL, so one that is late need not have been delayed."""
        timer, arguments = _DelayTimer(), (self._node.storage, self._node.config.local_directory)
        try:
            async with asyncio.timeout(max_seconds):
                return await asyncio.to_thread(measure_delay, *arguments)
        except TimeoutError:
            elapsed_seconds, cpu_seconds = timer.read_times()
            return elapsed_seconds - cpu_seconds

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
        hosted.reset_fence(request.head)
        hosted.supersede_request()
        self._discard_stagings(hosted, request.replica_id)
        synchronize = functools.partial(
            hosted.replica.synchronize,
            request.head,
            request.plans,
            request.plan_revision,
            self._priority.create_pause(),
        )
        if os.cpu_count() == 1:  # A standby would otherwise take half of the core from the running ranges.
            await hosted.call(self._background_lock, _call_at_low_priority, synchronize)
        else:
            await hosted.call(self._background_lock, synchronize)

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

    def _get_replica(self, replica_id: ReplicaId) -> _HostedReplica:
        if not (hosted := self._replicas.get(replica_id)):
            raise TransientError("the worker does not hold the replica")
        return hosted

    def _start_staging(self, request: StageInputs) -> asyncio.Task[Received]:
        hosted = self._get_replica(request.replica_id)
        hosted.stagings[request.attempt] = _start_task(self._stage_inputs(hosted, request))
        return hosted.stagings[request.attempt]

    async def _stage_inputs(self, hosted: _HostedReplica, request: StageInputs) -> Received:
        rounds = hosted.replica.stage_inputs(request)
        key = request.attempt.get_object_name(request.replica_id.build, "inputs")
        with record_span("stage inputs", key), self._exchange.track_staging_peers() as peers:
            output = await asyncio.to_thread(_advance_step, rounds, None)
            while isinstance(output, Round):
                with record_wait("other workers"):
                    received = await self._exchange.run_round(request, output, peers)
                output = await asyncio.to_thread(_advance_step, rounds, received)
                del received
            await self._exchange.confirm_delivery(peers)
        return output

    def _discard_stagings(
        self, hosted: _HostedReplica, replica_id: ReplicaId, last_attempt: Attempt | None = None
    ) -> None:
        """Discard those up to `last_attempt`, or all."""
        if last_attempt := last_attempt or max(hosted.stagings, default=None):
            for attempt in [item for item in hosted.stagings if item <= last_attempt]:
                hosted.stagings.pop(attempt).cancel()
            self._exchange.discard_staged_messages(replica_id, last_attempt)

    async def _take_staged_rows(self, hosted: _HostedReplica, request: RunStep) -> Received | None:
        if not (attempt := request.staged_attempt):
            return None
        if not (task := hosted.stagings.get(attempt)):
            raise TransientError("the worker lacks the step's staged inputs")
        with record_wait("staged inputs"):
            staged = await task
        self._discard_stagings(hosted, request.replica_id, attempt)
        return staged

    async def _run_rounds(self, coordinator: Connection, request: RunStep) -> StepDone:
        hosted = self._get_replica(request.replica_id)
        hosted.check_fence(request)
        hosted.supersede_request()
        unwritten: dict[str, bytes] | None = {} if request.defers_writes else None
        rounds = hosted.replica.run_step(request, await self._take_staged_rows(hosted, request), unwritten)
        peers = StepPeers()

        async def advance_step(received: object) -> Request | StepDone:
            with self._priority.mark_computing():
                return await hosted.call(self._compute_lock, _advance_step, rounds, received)

        output = await advance_step(None)
        while not isinstance(output, StepDone):
            received: object
            if isinstance(output, LookupBatch):
                with record_wait("lookups"):
                    received = await output.send_requests(coordinator)
            else:
                with record_wait("other workers"):
                    received = await self._exchange.run_round(request, output, peers)
            output = await advance_step(received)
        if unwritten is not None:
            write = asyncio.to_thread(hosted.replica.write_objects, request.attempt, unwritten)
            hosted.writes.setdefault(request.attempt, []).append(_start_task(write))
            if len(hosted.writes) > _MAX_UNFLUSHED_ATTEMPT_COUNT:
                del hosted.writes[min(hosted.writes)]
        with record_wait("other workers"):
            await self._exchange.confirm_delivery(peers)
        return output


def prepare_worker() -> None:
    """Set up the process. Call it before `run_worker`."""
    start_releasing_free_memory()
    compile_kernels()


async def run_worker(node: Node) -> None:
    await Worker(node).run()
