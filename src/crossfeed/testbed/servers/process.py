"""Child processes that never outlive their owner.

Each child joins a new process group, so the terminal's SIGINT does not reach it. The group's leader
is a watchdog shell that reads a pipe whose only writer is the owner. However the owner exits, the
kernel closes the pipe and the watchdog kills the group. The watchdog starts first, so the child is
never unguarded. Unlike PR_SET_PDEATHSIG, this does not depend on the thread that started the child.
"""

import contextlib
import os
import signal
import subprocess
import time
import weakref
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import psutil

# The kernel sends SIGHUP to an orphaned process group that has a stopped member.
_WATCHDOG_SCRIPT = "trap '' HUP; read line; kill -s KILL 0"

_watchdogs: weakref.WeakSet[subprocess.Popen[bytes]] = weakref.WeakSet()


def _close_inherited_pipes() -> None:
    for watchdog in _watchdogs:
        assert watchdog.stdin is not None
        watchdog.stdin.close()


os.register_at_fork(after_in_child=_close_inherited_pipes)


class GuardedProcess:
    """Runs `command`, with the `subprocess.Popen` keyword arguments in `options`, under a watchdog."""

    def __init__(self, command: Sequence[str | Path], **options: Any) -> None:
        self._watchdog = subprocess.Popen(
            ["/bin/sh", "-c", _WATCHDOG_SCRIPT], stdin=subprocess.PIPE, process_group=0
        )
        _watchdogs.add(self._watchdog)
        try:
            self.child = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, process_group=self._watchdog.pid, **options
            )
        except BaseException:
            self._watchdog.communicate()
            raise

    def stop(self, stop_signal: signal.Signals, timeout_seconds: float) -> None:
        """Send `stop_signal`, resume the child if it is paused, and kill it after `timeout_seconds`."""
        try:
            self.child.send_signal(stop_signal)
            self.child.send_signal(signal.SIGCONT)
            with contextlib.suppress(subprocess.TimeoutExpired):
                self.child.wait(timeout_seconds)
        finally:
            self.kill()

    def kill(self) -> None:
        """Send SIGKILL to the child and its descendants, and wait until they have exited."""
        descendants = []
        if self.child.poll() is None:
            # Paused first, so that it cannot fork after its descendants are listed.
            self.child.send_signal(signal.SIGSTOP)
            with contextlib.suppress(psutil.NoSuchProcess):
                descendants = psutil.Process(self.child.pid).children(recursive=True)
            self.child.kill()
        for descendant in descendants:
            with contextlib.suppress(psutil.NoSuchProcess):
                descendant.kill()
        self.child.wait()
        self._watchdog.communicate()
        while any(is_process_alive(descendant) for descendant in descendants):
            time.sleep(0.01)


def is_process_alive(process: psutil.Process) -> bool:
    """Return whether `process` exists and is not a zombie, which a container's init may never reap."""
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False
