"""All roles on one machine, as child processes that are restarted when they die."""

import logging
import os
import pickle
import secrets
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import IO

from crossfeed.cluster.configuration.reload import START_MESSAGE, SUPERVISED_VARIABLE
from crossfeed.config.pipeline import SECRET_VARIABLE, Config
from crossfeed.model.addresses import Address
from crossfeed.model.concurrency import count_cores
from crossfeed.model.errors import CONFIG_ERROR_EXIT_CODE

_MIN_RESTART_INTERVAL = 2.0
_logger = logging.getLogger(__name__)


def list_node_arguments(
    config_path: Path,
    config: Config,
    worker_count: int,
    listen: Address,
    query_node_count: int,
    has_exports: bool,
) -> list[list[str]]:
    """Return the arguments of `crossfeed node` for each process."""
    path = str(config_path.absolute())
    shard_count = config.gateway.shard_count or query_node_count
    sharding = ["--shard-count", str(shard_count)] if shard_count else []
    return [
        ["coordinator", path, "--workers", str(worker_count)],
        *(
            ["capture", path, "--source", name, "--shard", str(shard)]
            for name, source in config.sources.items()
            for shard in range(len(source.urls))
        ),
        *(["worker", path] for _ in range(worker_count)),
        *(
            ["query", path, *sharding, "--index", str(index)]
            for index in range(max(query_node_count, shard_count))
        ),
        ["gateway", path, "--listen", str(listen), *sharding],
        ["compactor", path],
        *([["exporter", path]] if has_exports else []),
        *([["verifier", path]] if config.verification else []),
    ]


class _Child:
    """A node. It gets each configuration on its standard input; see `configuration.reload`."""

    def __init__(self, arguments: Sequence[str], environment: dict[str, str], config: Config) -> None:
        self.role = arguments[0]
        # Without -P, a file in the working directory would replace the module of that name.
        self._command = [sys.executable, "-P", "-m", "crossfeed", "node", *arguments]
        self._environment = environment
        self._writer = ThreadPoolExecutor(1)  # A paused node must not block the supervisor.
        self.start(config)

    def start(self, config: Config) -> None:
        self.started_at = time.monotonic()
        self.process = subprocess.Popen(self._command, stdin=subprocess.PIPE, env=self._environment)
        self.send_message(config)

    def send_message(self, message: Config | str) -> None:
        def write_message(pipe: IO[bytes]) -> None:
            pickle.dump(message, pipe)
            pipe.flush()

        assert self.process.stdin is not None
        self._writer.submit(write_message, self.process.stdin)


def supervise(
    get_config: Callable[[], Config],
    list_nodes: Callable[[Config], list[list[str]]],
    prepare_storage: Callable[[], None],
) -> int:
    """Run the nodes until SIGINT, SIGTERM or a node's configuration error. Return the exit code.

    While `prepare_storage` runs, nodes load their code on the other cores. They do nothing else until it
    has returned.

    The nodes get each new result of `get_config`. The capture of a shard that it lacks exits by itself, once
    it has released the log, and so does an exporter that is no longer needed.

    Nodes are stopped with SIGKILL, so a clean stop tests crash recovery.
    """
    secret = os.environ.get(SECRET_VARIABLE) or secrets.token_hex(32)
    environment = {**os.environ, SECRET_VARIABLE: secret, SUPERVISED_VARIABLE: "1"}
    signals: set[int] = set()
    children: dict[tuple[tuple[str, ...], int], _Child] = {}
    config = get_config()
    try:
        for key in _number_nodes(list_nodes(config))[: count_cores() - 1]:
            children[key] = _Child(key[0], environment, config)
        prepare_storage()
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(signal_number, lambda number, frame: signals.add(number))
        for child in children.values():
            child.send_message(START_MESSAGE)
        while True:
            nodes = _number_nodes(list_nodes(config))
            for key in nodes:
                if key not in children:
                    children[key] = _Child(key[0], environment, config)
                    children[key].send_message(START_MESSAGE)
            exited = {key: child for key, child in children.items() if child.process.poll() is not None}
            time.sleep(0.1)
            if signals:
                return 0
            for key, child in exited.items():
                if key not in nodes:
                    children.pop(key).process.communicate()
                elif child.process.returncode == CONFIG_ERROR_EXIT_CODE:
                    return CONFIG_ERROR_EXIT_CODE
                elif time.monotonic() - child.started_at >= _MIN_RESTART_INTERVAL:
                    _logger.warning(
                        "restarting the %s, which exited with %d", child.role, child.process.returncode
                    )
                    child.process.communicate()
                    child.start(config)
                    child.send_message(START_MESSAGE)
            if (latest := get_config()) is not config:
                config = latest
                for child in children.values():
                    child.send_message(config)
    finally:
        for child in children.values():
            child.process.kill()
        for child in children.values():
            child.process.communicate()


def _number_nodes(nodes: list[list[str]]) -> list[tuple[tuple[str, ...], int]]:
    """Tell apart the nodes that have the same arguments."""
    counts = Counter(map(tuple, nodes))
    return [(arguments, index) for arguments, count in counts.items() for index in range(count)]
