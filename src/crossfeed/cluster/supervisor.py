"""All roles on one machine, as child processes that are restarted when they die."""

import logging
import os
import secrets
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Sequence
from pathlib import Path

from crossfeed.cluster.network import SECRET_VARIABLE
from crossfeed.config.pipeline import Config
from crossfeed.model.addresses import Address
from crossfeed.model.errors import CONFIG_ERROR_EXIT_CODE

SUPERVISED_VARIABLE = "CROSSFEED_SUPERVISED"

_MIN_RESTART_INTERVAL = 2.0
_logger = logging.getLogger(__name__)


def list_node_arguments(
    config_path: Path, config: Config, worker_count: int, listen: Address
) -> list[list[str]]:
    """Return the arguments of `crossfeed node` for each process."""
    path = str(config_path.absolute())
    return [
        ["coordinator", path, "--workers", str(worker_count)],
        *(
            ["capture", path, "--source", name, "--shard", str(shard)]
            for name, source in config.sources.items()
            for shard in range(len(source.urls))
        ),
        *(["worker", path] for _ in range(worker_count)),
        ["gateway", path, "--listen", str(listen)],
        ["compactor", path],
    ]


def exit_with_supervisor() -> None:
    """In a supervised process, exit when the supervisor does, even if it is killed."""

    def wait_for_end_of_input() -> None:
        os.read(sys.stdin.fileno(), 1)
        os._exit(0)

    if os.environ.get(SUPERVISED_VARIABLE):
        threading.Thread(target=wait_for_end_of_input, daemon=True).start()


class _Child:
    def __init__(self, arguments: Sequence[str], environment: dict[str, str]) -> None:
        self.role = arguments[0]
        self._command = [sys.executable, "-m", "crossfeed", "node", *arguments]
        self._environment = environment
        self.start()

    def start(self) -> None:
        self.started_at = time.monotonic()
        self.process = subprocess.Popen(self._command, stdin=subprocess.PIPE, env=self._environment)


def supervise(node_arguments: Sequence[Sequence[str]]) -> int:
    """Run the nodes until SIGINT, SIGTERM or a node's configuration error. Return the exit code.

    Nodes are stopped with SIGKILL. They have no shutdown work, so a clean stop tests crash recovery.
    """
    environment = {SECRET_VARIABLE: secrets.token_hex(32), **os.environ, SUPERVISED_VARIABLE: "1"}
    stop_signals: list[int] = []
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda number, frame: stop_signals.append(number))
    children: list[_Child] = []
    try:
        children.extend(_Child(arguments, environment) for arguments in node_arguments)
        while True:
            exited = [child for child in children if child.process.poll() is not None]
            time.sleep(0.1)
            if stop_signals:
                return 0
            for child in exited:
                if child.process.returncode == CONFIG_ERROR_EXIT_CODE:
                    return CONFIG_ERROR_EXIT_CODE
                if time.monotonic() - child.started_at >= _MIN_RESTART_INTERVAL:
                    _logger.warning(
                        "restarting the %s, which exited with %d", child.role, child.process.returncode
                    )
                    child.process.communicate()
                    child.start()
    finally:
        for child in children:
            child.process.kill()
        for child in children:
            child.process.communicate()
