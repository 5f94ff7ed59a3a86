"""A reader process: it runs clients' sessions or gateways' fragments on replicas of the writer's versions."""

import asyncio
import concurrent.futures
import gc
import itertools
import os
import signal
import socket
import threading
import time
from collections.abc import Awaitable, Callable, Coroutine
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import duckdb

from crossfeed.cluster.transport.messages import FragmentDone, FragmentRows, ReadHead
from crossfeed.cluster.transport.network import Network
from crossfeed.columnar.allocators import release_free_memory
from crossfeed.model.errors import CrossfeedError
from crossfeed.serving.administration.messages import CollectActivity, SignalSession
from crossfeed.serving.admission import POLL_INTERVAL_SECONDS, check_cancellation, end_time_slice
from crossfeed.serving.allocation_limit import AllocationLimit
from crossfeed.serving.context import ReaderContext
from crossfeed.serving.errors import SqlError
from crossfeed.serving.execution.database import QueryDatabase
from crossfeed.serving.memory_budget import MemoryBudget
from crossfeed.serving.node_state import NodeField, NodeState, ReaderField
from crossfeed.serving.processes import messages
from crossfeed.serving.processes.channel import Channel, Failure, encode_message
from crossfeed.serving.processes.messages import ReaderSettings, Root
from crossfeed.serving.sessions.server import SessionServer
from crossfeed.serving.sharding.client import QueryNodeClient
from crossfeed.serving.sharding.fragment_server import FragmentServer
from crossfeed.serving.shared_memory import SharedMapping
from crossfeed.serving.sql.sized_cache import shrink_caches
from crossfeed.serving.store.sharing import Subscriber, Update
from crossfeed.serving.store.version_bounds import UpperBoundCache
from crossfeed.serving.store.view_state import SnapshotConfirmation, SnapshotScope
from crossfeed.serving.wire.connections import KEY_LENGTH

_REPORT_INTERVAL, _RELEASE_INTERVAL, _CHECKS_PER_RELEASE = 0.25, 2.0, 5
_IDLE_SECONDS = 0.25
_REPORTS_PER_USAGE, _RESTART_CHECK_INTERVAL = 8, 5.0


def run_reader(settings: ReaderSettings, index: int, *descriptors: int) -> None:
    """Return when the writer has ended. The caller must then exit."""
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    with suppress(OSError):  # When the machine runs out of memory, the kernel spares the writer.
        Path("/proc/self/oom_score_adj").write_text("500")

    async def run() -> None:
        await _Reader(settings, index, *descriptors).run()

    asyncio.new_event_loop().run_until_complete(run())  # `asyncio.run` would wait for blocked threads.


async def _release_memory(budget: MemoryBudget) -> None:
    """Otherwise each reader would keep the memory of its largest query, and arrays in reference cycles."""

    def release_memory(is_short: bool) -> None:
        if is_short:
            shrink_caches()
        gc.collect()
        release_free_memory()
        # Otherwise DuckDB's allocator returns freed pages only when it next allocates. The setting is for the
        # whole process, and closing any database resets it.
        database.execute("SET allocator_background_threads = true")

    database = duckdb.connect(config={"threads": 1, "async_threads": 0, "allocator_background_threads": True})
    for number in itertools.count(1):
        await asyncio.sleep(_RELEASE_INTERVAL)
        if (is_short := budget.unused_bytes < 0) or number % _CHECKS_PER_RELEASE == 0:
            await asyncio.to_thread(release_memory, is_short)


class _Reader:
    """Must be created in the event loop, which applies the writer's updates."""

    def __init__(
        self,
        settings: ReaderSettings,
        index: int,
        heap_descriptor: int,
        state_descriptor: int,
        channel_descriptor: int,
        client_descriptor: int,
    ) -> None:
        self._settings = settings
        self._state = NodeState(settings.process_count, state_descriptor, index)
        self._connection = socket.socket(fileno=channel_descriptor)
        self._channel = Channel(self._connection, self._handle_message)
        self._client_source = socket.socket(fileno=client_descriptor)
        Subscriber.active = self._subscriber = Subscriber(
            SharedMapping(heap_descriptor), self._call_writer, self._notify_writer
        )
        self._call_ids = itertools.count()
        self._calls: dict[int, Future[Any]] = {}
        self._loop = asyncio.get_running_loop()
        self._update_count = self._received_count = -1
        self._awaited_count = 0
        self._deferred_update, self._read_at = Update({}, {}), 0.0
        self._update_applied = threading.Condition()
        self._database = QueryDatabase(
            settings.gateway,
            settings.cache_directory / f"reader-{index}",
            self._state,
            self._wait_for_updates,
        )
        self._allocation_limit = self._database.allocation_limit = AllocationLimit(
            self._database.memory_budget
        )
        self._query_nodes = (
            QueryNodeClient(Network(settings.cluster, settings.pipeline_id)) if settings.is_sharded else None
        )
        self._sessions: SessionServer | None = None
        self._fragments = FragmentServer(self._database)

    async def run(self) -> None:
        try:
            services = self._start_gateway() if self._settings.serves_clients else [self._fragments.run()]
        except CrossfeedError as error:
            self._connection.sendall(encode_message(messages.ReaderFailed(Failure.from_error(error))))
            return
        self._channel.notify(messages.ReaderReady(os.getpid()))
        tasks = map(
            asyncio.ensure_future,
            [
                self._channel.run(),
                self._send_reports(),
                _release_memory(self._database.memory_budget),
                *services,
            ],
        )
        finished, _ = await asyncio.wait(list(tasks), return_when=asyncio.FIRST_COMPLETED)
        finished.pop().result()

    def open_session(self, key: bytes) -> None:
        self._channel.wait_for_reply(messages.OpenSession(key))

    def close_connection(self, key: bytes) -> None:
        self._channel.notify(messages.CloseConnection(key))

    def cancel_statement(self, key: bytes) -> None:
        self._channel.wait_for_reply(messages.CancelStatement(key))

    def _start_gateway(self) -> list[Coroutine[None, None, None]]:
        settings, channel, state = self._settings, self._channel, self._state
        upper_bounds = UpperBoundCache(lambda ranks: channel.wait_for_reply(messages.RaiseUpperBounds(ranks)))

        async def confirm_version(scope: SnapshotScope) -> SnapshotConfirmation | None:
            confirm = await channel.request(scope)
            return (
                confirm if settings.is_sharded else lambda views: upper_bounds.cover_snapshot(confirm(views))
            )

        context = ReaderContext(
            settings.gateway,
            self._database,
            partial(channel.wait_for_reply, messages.ReadEgress()),
            confirm_version if settings.needs_confirmation else None,
            self._query_nodes,
            read_head=lambda shard_id: channel.request(ReadHead(shard_id)),
            ask_writer=channel.request,
            get_time=state.get_time,
            is_time_known=lambda: bool(state.values[NodeField.IS_TIME_KNOWN]),
        )
        if settings.needs_confirmation and not settings.is_sharded:
            context.cover_snapshot = upper_bounds.cover_snapshot
        self._sessions = sessions = SessionServer(context, settings.allows_anonymous, self)
        context.analyzers.start_server()

        def receive_client() -> None:
            key, descriptors, _, _ = socket.recv_fds(self._client_source, KEY_LENGTH, 1)
            if descriptors:
                self._allocation_limit.renew_limit()
                sessions.start_connection(key, socket.socket(fileno=descriptors[0]))
            elif key:  # This process has no free descriptor.
                self.close_connection(key)

        async def accept_clients() -> None:
            while self._update_count < 0:  # The first update has the users.
                await asyncio.sleep(0.001)
            context.loop.add_reader(self._client_source, receive_client)
            await sessions.run()

        async def restart_servers() -> None:
            while True:
                await asyncio.sleep(_RESTART_CHECK_INTERVAL)
                for server in context.analyzers.list_servers():
                    await asyncio.to_thread(server.restart_if_ended)

        return [
            accept_clients(),
            restart_servers(),
            *([self._query_nodes.run()] if self._query_nodes else []),
        ]

    async def _send_reports(self) -> None:
        last_problem = None
        for number in itertools.count():
            self._state.own[ReaderField.HEARTBEAT_AT] = time.monotonic()
            if number % _REPORTS_PER_USAGE == 0:
                self._apply_updates()
            usages = {} if number % _REPORTS_PER_USAGE else self._subscriber.take_usages()
            problem = self._sessions.find_problem() if self._sessions else None
            if (keys := self._subscriber.take_released_keys()) or usages or problem != last_problem:
                self._channel.notify(messages.ReaderReport(usages, keys, last_problem := problem))
            await asyncio.sleep(_REPORT_INTERVAL)

    def _wait_for_updates(self) -> None:
        """Return once this process has every update from which another reader may have answered."""
        self._read_at = time.monotonic()
        if (update_count := self._state.values[NodeField.UPDATE_COUNT]) > self._update_count:
            with self._update_applied:
                self._awaited_count = max(self._awaited_count, int(update_count))
                self._loop.call_soon_threadsafe(self._apply_updates)
                self._update_applied.wait_for(lambda: self._update_count >= update_count)

    def _call_writer(self, key: int, function: Callable[..., Any], arguments: tuple[Any, ...]) -> Any:
        self._calls[call_id := next(self._call_ids)] = result = Future[Any]()
        self._channel.notify(messages.CallOwner(call_id, key, function, arguments))
        end_time_slice()
        try:
            while not concurrent.futures.wait([result], POLL_INTERVAL_SECONDS).done:
                check_cancellation()
        except SqlError:
            self._channel.notify(messages.CancelCall(call_id))
            raise
        return result.result()

    def _notify_writer(self, key: int, function: Callable[..., Any], arguments: tuple[Any, ...]) -> None:
        self._channel.notify(messages.CallOwner(None, key, function, arguments))

    def _handle_message(self, message: Any) -> Awaitable[Any] | None:
        match message:
            case messages.Publish(update_count, update):
                self._deferred_update.add_later_update(update)
                self._received_count = update_count
                is_read = (
                    self._update_count < self._awaited_count
                    or time.monotonic() < self._read_at + _IDLE_SECONDS
                )
                if is_read or any(isinstance(name, Root) for name in update.roots):
                    self._apply_updates()
            case messages.CallResult(call_id, Failure() as failure):
                self._calls.pop(call_id).set_exception(failure.build_error())
            case messages.CallResult(call_id, Update() as update):
                self._apply_updates()
                self._calls.pop(call_id).set_result(self._subscriber.load_value(update))
            case messages.CancelStatement(key) if self._sessions:
                self._sessions.cancel_statement(key)
            case CollectActivity() | SignalSession() if self._sessions:
                return self._sessions.answer_administration(message)
            case messages.DrainSessions() if self._sessions:
                return self._sessions.drain_sessions()
            case messages.ExecuteFragment():
                return self._execute_fragment(message)
        return None

    def _apply_updates(self) -> None:
        """An idle reader calls this only now and then, and so never decodes most versions."""
        update, self._deferred_update = self._deferred_update, Update({}, {})
        if self._update_count < self._received_count:
            self._apply_roots(self._subscriber.apply_update(update))
            with self._update_applied:
                self._update_count = self._received_count
                self._update_applied.notify_all()

    def _apply_roots(self, roots: dict[Any, Any]) -> None:
        self._database.replace_views({name: state for name, state in roots.items() if isinstance(name, str)})
        if Root.USERS in roots and self._sessions:
            self._sessions.set_users(roots[Root.USERS])
        if Root.DEFINITIONS in roots and self._sessions:
            self._sessions.set_definitions(roots[Root.DEFINITIONS])
        if Root.SUBSCRIPTION_HISTORY in roots and self._sessions:
            self._sessions.set_subscription_history(roots[Root.SUBSCRIPTION_HISTORY])
        if Root.QUERY_NODES in roots and self._query_nodes:
            self._query_nodes.set_nodes(roots[Root.QUERY_NODES])

    def _execute_fragment(self, message: messages.ExecuteFragment) -> Awaitable[FragmentDone]:
        async def send_rows(rows: FragmentRows) -> None:
            await self._channel.request(messages.SendRows(message.fragment_id, rows))

        self._read_at = time.monotonic()
        self._allocation_limit.renew_limit()
        self._apply_updates()
        version = self._subscriber.load_value(message.version)
        return self._fragments.run_fragment(message.request, version, send_rows)
