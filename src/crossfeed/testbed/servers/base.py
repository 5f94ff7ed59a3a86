"""The life cycle that all servers share."""

import http.client
import os
import signal
import subprocess
import time
from abc import ABC, abstractmethod
from collections.abc import Mapping, Sequence
from contextlib import closing
from pathlib import Path
from typing import Any, Self

from crossfeed.model.errors import CrossfeedError
from crossfeed.testbed.servers.ports import LOOPBACK_HOST, PortReservation
from crossfeed.testbed.servers.process import GuardedProcess

Settings = Mapping[str, str | int]

_START_TIMEOUT_SECONDS = 120
_STOP_TIMEOUT_SECONDS = 30
_LOG_TAIL_LINE_COUNT = 20


class Server(ABC):
    """One server process on a loopback port, with its data and log in `directory`.

    `settings` overrides `default_settings`, under the server's own names. Changes to the attribute
    `settings` apply at the next `start`, as do changes to `group_id`, by which a packet filter can tell
    the server's sockets from others. etcd and MinIO also accept another `host` and `port`. `version` is a
    prefix of the package's version, if not the default.
    """

    default_settings: Settings = {}
    stop_signal = signal.SIGTERM
    group_id: int | None = None
    version: str | None = None

    def __init__(self, directory: str | Path, settings: Settings | None = None) -> None:
        self.directory = Path(directory).resolve()
        self.data_directory = self.directory / "data"
        self.log_path = self.directory / "server.log"
        self.settings = {**self.default_settings, **(settings or {})}
        self._reservation = PortReservation()
        self.host, self.port = LOOPBACK_HOST, self._reservation.port
        self._process: GuardedProcess | None = None

    @property
    @abstractmethod
    def url(self) -> str:
        """The URL that clients connect to."""

    @property
    def pid(self) -> int:
        if self._process is None:
            raise CrossfeedError(f"{type(self).__name__} on port {self.port} is not running.")
        return self._process.child.pid

    def start(self) -> None:
        """Start the server, or restart it on the same port and data, and wait until it is ready."""
        try:
            self.launch()
            self.wait_until_ready()
        except BaseException:
            self.kill()
            raise

    def launch(self) -> None:
        """Start the process unless it is running, without waiting until it is ready."""
        if self._process is not None and self._process.child.poll() is None:
            return
        self.kill()
        self.data_directory.mkdir(parents=True, exist_ok=True)
        self._prepare_data_directory()
        self._process = self._spawn_process(self._build_command())

    def wait_until_ready(self) -> None:
        """Wait until the launched server answers requests."""
        assert self._process is not None
        deadline = time.monotonic() + _START_TIMEOUT_SECONDS
        while not self._probe_readiness():
            if (exit_code := self._process.child.poll()) is not None:
                raise self._build_start_error(f"it exited with code {exit_code}")
            if time.monotonic() > deadline:
                raise self._build_start_error(f"it was not ready after {_START_TIMEOUT_SECONDS} s")
            time.sleep(0.05)

    def stop(self) -> None:
        """Shut down cleanly. Does nothing if the server is not running."""
        if self._process is not None:
            self._process.stop(self.stop_signal, _STOP_TIMEOUT_SECONDS)
            self._process = None

    def kill(self) -> None:
        """Simulate a crash with SIGKILL. Does nothing if the server is not running."""
        if self._process is not None:
            self._process.kill()
            self._process = None

    def discard(self) -> None:
        """Stop at once, without saving the data."""
        self.kill()

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.stop()

    @abstractmethod
    def _build_command(self) -> Sequence[str | Path]:
        """Return the command that runs the server in the foreground, in `data_directory`."""

    @abstractmethod
    def _probe_readiness(self) -> bool:
        """Make one attempt to complete the server's set-up, and return whether it is ready."""

    def _prepare_data_directory(self) -> None:  # noqa: B027
        """Initialize `data_directory`. Called before every launch."""

    def _get_process_options(self) -> dict[str, Any]:
        """Return keyword arguments for `subprocess.Popen`. The caller's environment is not inherited."""
        return {"env": {"PATH": os.defpath, "LC_ALL": "C"}, "group": self.group_id}

    def _spawn_process(self, command: Sequence[str | Path]) -> GuardedProcess:
        with self.log_path.open("ab") as log_file:
            return GuardedProcess(
                command,
                cwd=self.data_directory,
                stdout=log_file,
                stderr=subprocess.STDOUT,
                **self._get_process_options(),
            )

    def _probe_http_path(self, path: str) -> bool:
        try:
            with closing(http.client.HTTPConnection(self.host, self.port, timeout=2)) as connection:
                connection.request("GET", path)
                return connection.getresponse().status == http.HTTPStatus.OK
        except (OSError, http.client.HTTPException):
            return False

    def _build_start_error(self, reason: str) -> CrossfeedError:
        log_tail = "\n".join(self.log_path.read_text(errors="replace").splitlines()[-_LOG_TAIL_LINE_COUNT:])
        return CrossfeedError(
            f"{type(self).__name__} did not start: {reason}. The end of {self.log_path}:\n{log_tail}"
        )
