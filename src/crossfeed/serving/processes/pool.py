"""The writer's side of a node's readers: it starts them, sends them every version, and gives them work."""

import asyncio
import itertools
import logging
import os
import signal
import socket
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import Any

import psutil

from crossfeed.cluster.runtime.node import wait_for_event
from crossfeed.model.concurrency import count_cores
from crossfeed.model.errors import TransientError
from crossfeed.serving.memory_budget import measure_private_memory
from crossfeed.serving.node_state import NodeField, NodeState, ReaderField
from crossfeed.serving.processes import messages
from crossfeed.serving.processes.channel import Channel, Failure, encode_message
from crossfeed.serving.processes.fork_server import ForkServer
from crossfeed.serving.shared_memory import get_shared_heap
from crossfeed.serving.store.instance import read_default_memory_limit, read_memory_limit
from crossfeed.serving.store.sharing import SHORT_CALLS, Publisher, Subscription, Update

_CHECK_INTERVAL = 0.25
_MAX_SILENT_CHECK_COUNT = 240
"""A silent reader keeps all versions since its last report. Unlike seconds, checks stop in a pause."""
_UNRESPONSIVE_CHECK_COUNT, _PAUSED_CHECK_COUNT = 4, 8
_MAX_IDLE_SECONDS = 300.0
_MAX_LOAD_BEFORE_WAITING = 2
"""Work waits for a reader that is starting only if each ready one has this much."""
_RESTART_DELAY, _MAX_START_WAIT_SECONDS = 1.0, 4.0
_MEMORY_TOLERANCE_BYTES = 4 * 2**30
_MAX_CALL_THREAD_COUNT = 8
_ROW_BYTES_PER_READER = 64 << 20
_logger = logging.getLogger(__name__)


class ReaderProcess:
    """The writer's handle of one reader.

    Attributes:
        load: How many connections or fragments it has.
        client_sink: Takes the sockets of clients.
        has_started: Is set once it is ready, or has ended.
        problem: Why it cannot answer queries.
        paused: Is done while it is silent and uses no CPU. With CPU use, a long call holds the GIL.
    """

    def __init__(
        self, index: int, fork_server: ForkServer, handler: Callable[["ReaderProcess", Any], Any]
    ) -> None:
        self.index = index
        self.subscription = Subscription(0)
        self.process_id = self.load = self.silent_check_count = 0
        self.heartbeat_at, self.used_at = 0.0, time.monotonic()
        self.has_started = asyncio.Event()
        self.has_ended = self.was_killed = False
        self.problem: str | None = None
        self.pending_calls: dict[int | None, Future[Any]] = {}
        self.paused: asyncio.Future[Any] = asyncio.get_running_loop().create_future()
        self._cpu_seconds, self._idle_check_count = 0.0, 0
        connection, channel_end = socket.socketpair()
        self.client_sink, client_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with channel_end, client_end:
            fork_server.start_reader(index, channel_end, client_end)
        self.client_sink.setblocking(False)
        self.channel = Channel(connection, partial(handler, self))

    @property
    def is_responsive(self) -> bool:
        has_ended = self.was_killed or self.channel.is_closed
        return self.silent_check_count < _UNRESPONSIVE_CHECK_COUNT and not has_ended

    def check_heartbeat(self, heartbeat_at: float) -> None:
        """Call it every `_CHECK_INTERVAL`."""
        self.silent_check_count = (self.silent_check_count + 1) * int(heartbeat_at == self.heartbeat_at)
        self.heartbeat_at, previous_seconds = heartbeat_at, self._cpu_seconds
        if self.silent_check_count:
            with suppress(psutil.Error, OSError):
                self._cpu_seconds = sum(psutil.Process(self.process_id).cpu_times()[:2])
        is_idle = self.silent_check_count and self._cpu_seconds == previous_seconds
        self._idle_check_count = self._idle_check_count + 1 if is_idle else 0
        if self._idle_check_count == _PAUSED_CHECK_COUNT:
            self.paused.set_result(None)
        elif self.paused.done() and not is_idle:
            self.paused = asyncio.get_running_loop().create_future()


class ReaderPool:
    """Must be created in the event loop.

    Readers start when the others all have work, and end when idle. Starting one takes about a second, so
    their minimum number follows the size of the rows. With `gateway.process_count`, all stay.

    Attributes:
        handle_message: Gets those messages of a reader that are particular to the role.
        count_row_bytes: Returns the memory of the node's rows.
        handle_exit: Is called with each reader that has ended.
    """

    def __init__(self, fork_server: ForkServer, settings: messages.ReaderSettings) -> None:
        self.handle_message: Callable[[ReaderProcess, Any], Awaitable[Any] | None] = lambda *_: None
        self.handle_exit: Callable[[ReaderProcess], None] = lambda _: None
        self.count_row_bytes: Callable[[], int] = lambda: 0
        self.state = NodeState(settings.process_count)
        Publisher.active = self.publisher = Publisher(self._broadcast_update)
        self._fork_server = fork_server
        self._max_count, self._min_count = settings.process_count, settings.gateway.process_count or 1
        memory_limit = read_memory_limit(settings.gateway)
        self._max_reader_bytes = min(
            memory_limit + _MEMORY_TOLERANCE_BYTES, max(memory_limit, read_default_memory_limit())
        )
        self._readers: dict[int, ReaderProcess] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        self._executor = ThreadPoolExecutor(min(count_cores(), _MAX_CALL_THREAD_COUNT), "reader-call")
        self._release_executor = ThreadPoolExecutor(1, "release")  # Freeing a large version takes long.
        self._released_keys: list[tuple[Subscription, list[int]]] = []
        self._update_count = 0
        self._failed_at = -_RESTART_DELAY
        self._start_problem: str | None = None
        loop = asyncio.get_running_loop()
        self._first_start: asyncio.Future[None] = loop.create_future()
        self._fatal_error: asyncio.Future[None] = loop.create_future()
        fork_server.send_settings(settings, get_shared_heap().descriptor, self.state.descriptor)

    async def run(self) -> None:
        """Raises the error of the first reader's start, or TransientError if no more can start."""
        error = TransientError("the process that starts readers has ended")
        asyncio.get_running_loop().add_reader(self._fork_server.connection, self._fail_node, error)
        while True:
            while len(self._readers) < self._min_count and self._start_reader():
                pass
            is_starting = not all(reader.has_started.is_set() for reader in self._readers.values())
            if len(self._readers) < self._count_kept_readers() and not is_starting:
                self._start_reader()
            if (await asyncio.wait([self._fatal_error], timeout=_CHECK_INTERVAL))[0]:
                self._fatal_error.result()
            self._check_readers()
            if self._released_keys:
                self._release_executor.submit(self._release_keys, self._released_keys)
                self._released_keys = []

    async def wait_until_ready(self) -> None:
        await asyncio.shield(self._first_start)

    def find_problem(self) -> str | None:
        problems = (reader.problem for reader in self._readers.values())
        return next(filter(None, problems), None if self._list_ready_readers() else self._start_problem)

    def broadcast_request(self, message: Any) -> list[Awaitable[Any]]:
        """Return the replies of the readers that are ready and responsive."""
        return [reader.channel.request(message) for reader in self._list_ready_readers()]

    async def acquire_reader(self, is_lasting: bool, affinity: int | None = None) -> ReaderProcess:
        """Return a ready reader, with 1 added to its `load`.

        A session cannot move later, so work that `is_lasting` waits a while for a reader that is starting.
        Work with an equal `affinity` gets the same reader, unless that is busier than another.
        """
        deadline = time.monotonic() + _MAX_START_WAIT_SECONDS * is_lasting
        while True:
            if (reader := self._choose_reader(can_wait=time.monotonic() < deadline)) is None:
                await asyncio.sleep(_CHECK_INTERVAL)
                continue
            if affinity is not None and (readers := self._list_ready_readers()):
                preferred = max(readers, key=lambda item: hash((affinity, item.index)))
                reader = preferred if preferred.load <= reader.load else reader
            reader.load, reader.used_at = reader.load + 1, time.monotonic()
            is_acquired = False
            try:
                has_started = reader.has_started.is_set() or await wait_for_event(
                    reader.has_started, _CHECK_INTERVAL
                )
                if is_acquired := has_started and not reader.has_ended:
                    return reader
            finally:
                reader.load -= not is_acquired

    def _count_kept_readers(self) -> int:
        return max(self._min_count, self.count_row_bytes() // _ROW_BYTES_PER_READER)

    def _choose_reader(self, can_wait: bool) -> ReaderProcess | None:
        ready = min(self._list_ready_readers(), key=_get_load, default=None)
        starting = [reader for reader in self._readers.values() if not reader.has_started.is_set()]
        if all(reader.load for reader in (*filter(None, [ready]), *starting)):
            starting += filter(None, [self._start_reader()])
        reader = min(starting, key=_get_load, default=None)
        if ready and not (
            reader and can_wait and ready.load >= max(reader.load + 1, _MAX_LOAD_BEFORE_WAITING)
        ):
            return ready
        return reader

    def _list_ready_readers(self) -> list[ReaderProcess]:
        return [item for item in self._readers.values() if item.has_started.is_set() and item.is_responsive]

    def _start_reader(self) -> ReaderProcess | None:
        if len(self._readers) == self._max_count or time.monotonic() < self._failed_at + _RESTART_DELAY:
            return None
        index = next(itertools.filterfalse(self._readers.__contains__, itertools.count()))
        try:
            reader = ReaderProcess(index, self._fork_server, self._receive_message)
        except OSError as error:
            _logger.error("cannot start a reader process: %s", error)
            self._failed_at = time.monotonic()
            return None

        self._readers[index] = reader
        self._tasks.add(task := asyncio.create_task(reader.channel.run()))
        task.add_done_callback(partial(self._remove_reader, reader))
        return reader

    def _remove_reader(self, reader: ReaderProcess, task: asyncio.Task[None]) -> None:
        self._tasks.remove(task)
        if task.cancelled():
            return
        if error := task.exception():  # The reader may still use its versions.
            self._fail_node(error)
            return
        if not reader.has_started.is_set():
            self._failed_at = time.monotonic()
        elif not reader.was_killed:
            _logger.warning("reader process %d has ended", reader.process_id)
        reader.has_ended = True
        reader.has_started.set()
        reader.client_sink.close()
        self.publisher.remove_reader(reader.subscription)
        del self._readers[reader.index]
        self.state.clear_reader(reader.index)
        self.handle_exit(reader)

    def _fail_node(self, error: BaseException) -> None:
        if not self._fatal_error.done():
            self._fatal_error.set_exception(error)

    def _broadcast_update(self, reader_mask: int, update: Update) -> None:
        """Any thread calls it, under the publisher's lock."""
        self._update_count += 1
        self.state.values[NodeField.UPDATE_COUNT] = self._update_count
        frame = encode_message(messages.Publish(self._update_count, update))
        for index, reader in self._readers.copy().items():
            if reader_mask >> index & 1:
                reader.channel.send_frame(frame)

    def _release_keys(self, reports: list[tuple[Subscription, list[int]]]) -> None:
        for subscription, keys in reports:
            self.publisher.release_keys(subscription, keys)

    def _check_readers(self) -> None:
        """A reader cancels its own queries when memory is short. This is for one that cannot."""
        for reader in self._readers.values():
            if not reader.has_started.is_set() or reader.was_killed:
                continue
            reader.check_heartbeat(self.state.readers[reader.index, ReaderField.HEARTBEAT_AT])
            with suppress(OSError):
                if self._is_surplus(reader):
                    _kill_reader(reader)
                elif reader.silent_check_count > _MAX_SILENT_CHECK_COUNT:
                    _kill_reader(reader, f"is silent for {_MAX_SILENT_CHECK_COUNT * _CHECK_INTERVAL:.0f} s")
                elif (byte_count := measure_private_memory(reader.process_id)) > self._max_reader_bytes:
                    _kill_reader(reader, f"uses {byte_count >> 20} MiB, far more than gateway.memory_limit")

    def _is_surplus(self, reader: ReaderProcess) -> bool:
        """An idle reader still takes memory, and time for each version."""
        reader.used_at = time.monotonic() if reader.load else reader.used_at
        is_idle = time.monotonic() - reader.used_at > _MAX_IDLE_SECONDS
        return is_idle and len(self._list_ready_readers()) > self._count_kept_readers()

    def _receive_message(self, reader: ReaderProcess, message: Any) -> Awaitable[Any] | None:
        match message:
            case messages.ReaderFailed(failure):
                self._start_problem = f"its reader process cannot start: {failure.build_error().message}"
                if self._first_start.done():
                    _logger.error("%s", self._start_problem)
                else:
                    self._fail_node(failure.build_error())
            case messages.ReaderReady(process_id):
                reader.process_id, self._start_problem = process_id, None
                reader.subscription = self.publisher.add_reader(
                    reader.index,
                    lambda state: reader.channel.notify(messages.Publish(self._update_count, state)),
                )
                reader.has_started.set()
                if not self._first_start.done():
                    self._first_start.set_result(None)
            case messages.ReaderReport(usages, released_keys, problem):
                reader.problem = problem
                for key, usage in usages.items():
                    self.publisher.get_original(key).add_usage(usage)
                self._released_keys.append((reader.subscription, released_keys))
            case messages.CallOwner() if message.function in SHORT_CALLS:
                self._call_function(reader, self.publisher.get_original(message.key), message)
            case messages.CallOwner():
                self._executor.submit(
                    self._call_function, reader, self.publisher.get_original(message.key), message
                )
            case messages.CancelCall(call_id):
                if future := reader.pending_calls.get(call_id):
                    future.cancel()
            case _:
                return self.handle_message(reader, message)
        return None

    def _call_function(self, reader: ReaderProcess, original: Any, call: messages.CallOwner) -> None:
        def send_result(result: Update | Failure) -> None:
            if call.call_id is not None:
                reader.channel.notify(messages.CallResult(call.call_id, result))

        def finish_call(future: Future[Any]) -> None:
            reader.pending_calls.pop(call.call_id, None)
            if future.cancelled():
                send_result(Failure.from_error(TransientError("the call was canceled")))
            else:
                send_value(future.result)

        def send_value(get_value: Callable[[], Any]) -> None:
            try:
                if isinstance(value := get_value(), Future):
                    reader.pending_calls[call.call_id] = value
                    value.add_done_callback(finish_call)
                else:
                    self.publisher.send_value(reader.subscription, value, send_result)
            except Exception as error:
                send_result(Failure.from_error(error))

        send_value(partial(call.function, original, *call.arguments))


def _get_load(reader: ReaderProcess) -> int:
    return reader.load


def _kill_reader(reader: ReaderProcess, problem: str | None = None) -> None:
    if problem:
        _logger.error("killing reader process %d, which %s", reader.process_id, problem)
    reader.was_killed = True
    os.kill(reader.process_id, signal.SIGKILL)
