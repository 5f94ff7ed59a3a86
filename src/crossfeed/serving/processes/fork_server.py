"""The process from which readers are forked, once it has loaded the kernels and initialized PostgreSQL.

So a reader starts in under a second, and shares that memory. The server is itself forked before the writer
has opened anything. The kernel kills it when the writer ends, and the readers when it ends, so that no reader
outlives the store from which it answers.
"""

import ctypes
import gc
import logging
import os
import pickle
import signal
import socket
import threading
from collections.abc import Callable
from contextlib import closing
from functools import partial

from crossfeed.columnar.allocators import limit_free_memory
from crossfeed.model.concurrency import count_cores
from crossfeed.serving.execution.database import QueryDatabase
from crossfeed.serving.processes.memory_control import FORK_SERVER_NAME, READER_NAME
from crossfeed.serving.processes.messages import ReaderSettings
from crossfeed.serving.processes.reader import run_reader
from crossfeed.serving.sql.postgres.data_directory import prepare_image
from crossfeed.serving.warmup import compile_serving_kernels

_PR_SET_PDEATHSIG, _PR_SET_NAME = 1, 15
_MAX_SETTINGS_BYTES = 2**17
_COLLECTION_THRESHOLD = 10_000  # The fork happens while imports have a higher one.
_logger = logging.getLogger(__name__)


class ForkServer:
    """Must be created by the main thread, before any thread that takes locks.

    Attributes:
        connection: Becomes readable when the server has ended.
    """

    def __init__(self) -> None:
        limit_free_memory(count_cores())
        self.connection, server_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with server_end:
            _fork_process(FORK_SERVER_NAME, partial(_serve_requests, server_end), self.connection)

    def send_settings(self, settings: ReaderSettings, heap_descriptor: int, state_descriptor: int) -> None:
        socket.send_fds(self.connection, [pickle.dumps(settings)], [heap_descriptor, state_descriptor])

    def start_reader(self, index: int, channel_end: socket.socket, client_end: socket.socket) -> None:
        socket.send_fds(self.connection, [index.to_bytes(4)], [channel_end.fileno(), client_end.fileno()])


def _fork_process(name: str, run: Callable[[], None], parent_socket: socket.socket) -> None:
    parent_id = os.getpid()
    if os.fork():
        return
    try:
        # A service manager signals all processes. The writer drains the sessions, and its exit kills these.
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        parent_socket.close()
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        ctypes.CDLL(None).prctl(_PR_SET_NAME, name.encode())
        if os.getppid() == parent_id:
            run()
    except BaseException:
        _logger.exception("internal error")
    finally:
        os._exit(1)


def _serve_requests(connection: socket.socket) -> None:
    data, shared_descriptors, _, _ = socket.recv_fds(connection, _MAX_SETTINGS_BYTES, 2)
    if not data:
        return
    _warm_up(settings := pickle.loads(data))
    gc.set_threshold(_COLLECTION_THRESHOLD)
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # The kernel then reaps the readers.
    while True:
        data, descriptors, _, _ = socket.recv_fds(connection, 4, 2)
        if not data:
            return
        try:
            run = partial(run_reader, settings, int.from_bytes(data), *shared_descriptors, *descriptors)
            _fork_process(READER_NAME, run, connection)
        except OSError as error:
            _logger.error("cannot start a reader process: %s", error)
        for descriptor in descriptors:
            os.close(descriptor)


def _warm_up(settings: ReaderSettings) -> None:
    directory = settings.cache_directory / "warm-up"
    thread = threading.Thread(
        target=prepare_image, args=(directory / "postgres", settings.gateway.postgres_directory)
    )
    if settings.serves_clients:
        thread.start()
    with closing(QueryDatabase(settings.gateway.model_copy(update={"threads": 1}), directory)) as database:
        compile_serving_kernels(database)
    if settings.serves_clients:
        thread.join()
    del database
    gc.collect()
    gc.freeze()  # A collection in a reader would copy the pages of these objects.
