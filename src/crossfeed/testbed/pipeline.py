"""Controls `crossfeed run` through its public contract only: the command line, signals and SQL."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Self

import psutil
import psycopg

from crossfeed.model.errors import CrossfeedError
from crossfeed.model.types import quote_identifier
from crossfeed.testbed.oracle import SourceShard
from crossfeed.testbed.record import parse_position
from crossfeed.testbed.servers.ports import LOOPBACK_HOST, PortReservation
from crossfeed.testbed.servers.process import GuardedProcess

_STOP_TIMEOUT_SECONDS = 30
_POLL_INTERVAL_SECONDS = 0.1
_LOG_TAIL_LINE_COUNT = 40


class Pipeline:
    """`crossfeed run` on a loopback port that stays the same across restarts.

    As a context manager it starts on entry and kills all processes on exit. The output of all runs goes to
    `log_path`, and their temporary files go beside it. A start adds `environment` to their variables, and
    runs the Crossfeed that is installed for `python_path`.
    """

    def __init__(self, config_path: Path, worker_count: int = 2, query_node_count: int = 0) -> None:
        self.config_path = config_path
        self.worker_count = worker_count
        self.query_node_count = query_node_count
        self.log_path = config_path.with_name("pipeline.log")
        self.environment = {"TMPDIR": str(config_path.parent)}
        self.python_path = sys.executable
        self._reservation = PortReservation()
        self.port = self._reservation.port
        self.url = f"postgresql://crossfeed@{LOOPBACK_HOST}:{self.port}/crossfeed"
        self._process: GuardedProcess | None = None

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.kill()

    def start(self) -> None:
        """Start the pipeline, or resume it from its storage, without waiting."""
        assert self._process is None, "The pipeline is already running."
        options = ["--workers", str(self.worker_count), "--listen", f"{LOOPBACK_HOST}:{self.port}"]
        options += ["--query-nodes", str(self.query_node_count)] if self.query_node_count else []
        with self.log_path.open("ab") as log_file:
            self._process = GuardedProcess(
                [self.python_path, "-P", "-m", "crossfeed", "run", self.config_path, *options],
                stdout=log_file,
                stderr=subprocess.STDOUT,
                env=os.environ | self.environment,
            )

    def stop(self) -> int:
        """Send SIGTERM to `crossfeed run` and return its exit code."""
        assert self._process is not None, "The pipeline is not running."
        process, self._process = self._process, None
        process.stop(signal.SIGTERM, _STOP_TIMEOUT_SECONDS)
        return process.child.returncode

    def kill(self) -> None:
        """Send SIGKILL to all processes. Does nothing if the pipeline is not running."""
        if self._process is not None:
            self._process.kill()
            self._process = None

    def kill_role(self, role: str) -> None:
        """Send SIGKILL to every process of `role`. `crossfeed run` restarts them."""
        processes = self.get_role_processes().get(role)
        if not processes:
            raise self._build_error(f"The pipeline has no process with the role {role}.")
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()

    def get_role_processes(self) -> dict[str, list[psutil.Process]]:
        """Return the live processes by role, with their descendants. `crossfeed run` is the `supervisor`."""
        self.check_running()
        assert self._process is not None
        supervisor = psutil.Process(self._process.child.pid)
        processes = {"supervisor": [supervisor]}
        for child in supervisor.children():
            with contextlib.suppress(psutil.NoSuchProcess):
                arguments = child.cmdline()
                if "node" in arguments:
                    role = arguments[arguments.index("node") + 1]
                    processes.setdefault(role, []).extend([child, *child.children(recursive=True)])
        return processes

    def check_running(self) -> None:
        """Raise, with the end of the log, if `crossfeed run` has exited."""
        assert self._process is not None, "The pipeline is not running."
        if (exit_code := self._process.child.poll()) is not None:
            raise self._build_error(f"crossfeed run exited with code {exit_code}.")

    def connect(self) -> psycopg.Connection:
        """Return an autocommit connection to the gateway."""
        return psycopg.connect(self.url, autocommit=True, connect_timeout=30)

    def wait_until_served(
        self,
        view_name: str,
        positions: Mapping[SourceShard, int] | None = None,
        timeout_seconds: float = 300,
        report_progress: Callable[[str], None] = lambda message: None,
    ) -> None:
        """Wait until the view can be queried, and has reached `positions` in the shards that it reads.

        `report_progress` gets the reason for each further wait, such as the backfill's progress.
        """
        deadline = time.monotonic() + timeout_seconds
        while reason := self.find_wait_reason(view_name, positions or {}):
            self.check_running()
            if time.monotonic() > deadline:
                raise self._build_error(f"{view_name} was not served after {timeout_seconds} s: {reason}")
            report_progress(reason)
            time.sleep(_POLL_INTERVAL_SECONDS)

    def find_wait_reason(self, view_name: str, positions: Mapping[SourceShard, int]) -> str | None:
        try:
            with self.connect() as connection:
                connection.execute(f"SELECT * FROM {quote_identifier(view_name)} LIMIT 1").fetchall()
                shards = connection.execute(
                    "SELECT source, shard, position FROM crossfeed.positions WHERE view_name = %s",
                    [view_name],
                ).fetchall()
        except psycopg.Error as error:
            return error.diag.message_primary or "Waiting for the gateway"
        for source, shard, text in shards:
            if (source, shard) in positions and parse_position(source, text) < positions[source, shard]:
                return f"Shard {shard} of {source} is only at {text}"
        return None

    def _build_error(self, message: str) -> CrossfeedError:
        log_tail = "\n".join(self.log_path.read_text(errors="replace").splitlines()[-_LOG_TAIL_LINE_COUNT:])
        return CrossfeedError(f"{message}\nThe end of the pipeline's log:\n{log_tail}")
