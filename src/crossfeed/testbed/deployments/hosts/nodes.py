"""A member that is a `crossfeed node`. It follows the scenario's outages, and is restarted if it exits."""

import math
import re
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import Future
from datetime import datetime
from typing import NamedTuple

from crossfeed.testbed.deployments.hosts.context import HostContext
from crossfeed.testbed.deployments.hosts.layout import Layout, Member
from crossfeed.testbed.servers.ports import get_bind_host
from crossfeed.testbed.servers.process import GuardedProcess

EXIT_COUNTER_NAME = "unplanned exits"

_POLL_INTERVAL_SECONDS = 0.2
_RESTART_DELAY_SECONDS = 2.0
_BEFORE_LOAD_SECONDS = -1e9
_COMMIT_PATTERN = re.compile(r"^(\S+ \S+) .* applied (\d+) changes on (\d+) ranges in ([\d.]+) s", re.M)
_LOADED_PATTERN = re.compile(r"^(\S+ \S+) .* is loaded$", re.M)


class Commit(NamedTuple):
    """A version, as the coordinator has logged it."""

    committed_at: float
    change_count: int
    range_count: int
    duration_seconds: float


class NodeRunner:
    """`load_start` gives the Unix time from which outages count."""

    def __init__(self, context: HostContext, member: Member, load_start: Future[float]) -> None:
        self._context = context
        self._member = member
        self._load_start = load_start
        self._outages = context.layout.list_outages(member)
        self._log_path = context.directory / f"{member.name}.log"
        self._process: GuardedProcess | None = None
        self._exit_count = 0
        self._start_times: list[float] = []

    def run_node(self) -> None:
        context, member = self._context, self._member
        context.usage.counters[member.name] = self._read_counters
        if member.role == "coordinator":
            context.results.publish_function(f"{member.name}/commits", lambda _: self._read_commits(), None)
            # Standbys start last, so that an outage can name the active coordinator.
            context.fetch_start_time("load" if member.number else "backfill")
        stop_event = threading.Event()
        context.resources.callback(threading.current_thread().join)
        context.resources.callback(stop_event.set)
        try:
            previous_action = None
            while not stop_event.wait(_POLL_INTERVAL_SECONDS):
                action = self._find_action()
                if action == "kill":
                    self._kill_process()
                elif self._process is None:
                    self._start_process()
                elif (exit_code := self._process.child.poll()) is not None:
                    print(f"{member.name} exited with code {exit_code}", file=sys.stderr)
                    self._exit_count += 1
                    self._kill_process()
                    stop_event.wait(_RESTART_DELAY_SECONDS)
                elif action != previous_action:
                    self._process.child.send_signal(signal.SIGSTOP if action else signal.SIGCONT)
                previous_action = action
        finally:
            self._kill_process()

    def _read_counters(self) -> dict[str, float]:
        counters: dict[str, float] = {EXIT_COUNTER_NAME: self._exit_count}
        if len(self._start_times) > 1 and (times := _LOADED_PATTERN.findall(self._log_path.read_text())):
            seconds = datetime.fromisoformat(times[-1]).timestamp() - self._start_times[-1]
            counters |= {"seconds until ready after a restart": seconds} if seconds > 0 else {"not ready": 1}
        return counters

    def _find_action(self) -> str | None:
        seconds = time.time() - self._load_start.result() if self._load_start.done() else _BEFORE_LOAD_SECONDS
        return next((o.action for o in self._outages if o.start_seconds <= seconds < o.end_seconds), None)

    def _start_process(self) -> None:
        context, member = self._context, self._member
        arguments = ["node", member.role, str(context.config_path), *_list_options(context.layout, member)]
        self._start_times.append(time.time())
        with self._log_path.open("ab") as log_file:
            self._process = GuardedProcess(
                [sys.executable, "-P", "-m", "crossfeed", *arguments],
                stdout=log_file,
                stderr=subprocess.STDOUT,
            )
        context.usage.process_ids[member.name] = self._process.child.pid

    def _kill_process(self) -> None:
        if self._process:
            del self._context.usage.process_ids[self._member.name]  # Another process may get the id.
            self._process.kill()
            self._process = None

    def _read_commits(self) -> list[Commit]:
        matches = _COMMIT_PATTERN.findall(self._log_path.read_text()) if self._log_path.exists() else []
        return [
            Commit(datetime.fromisoformat(logged_at).timestamp(), int(changes), int(ranges), float(seconds))
            for logged_at, changes, ranges, seconds in matches
        ]


def _list_options(layout: Layout, member: Member) -> list[str]:
    host, port = member.address
    options = [f"--listen={get_bind_host(host)}:{port}", f"--advertise={host}"]
    if member.role == "capture":
        shards = layout.list_shards()
        shard = shards[member.number % len(shards)]
        options += [f"--source={shard.role}", f"--shard={shard.number}"]
    if member.role == "coordinator":
        first_worker_count = sum(
            all(outage.start_seconds > -math.inf for outage in layout.list_outages(worker))
            for worker in layout.members["worker"]
        )
        options.append(f"--workers={first_worker_count}")
    return options
