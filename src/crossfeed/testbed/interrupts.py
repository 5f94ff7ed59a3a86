"""Cleans up after a command that may be interrupted at any moment."""

import contextlib
import shutil
import signal
import tempfile
import threading
import time
import uuid
from collections.abc import Iterator
from pathlib import Path

import psutil

from crossfeed.testbed.servers.process import is_process_alive

_STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
_CLEAN_UP_SECONDS = 5  # A repeated signal within this time would only interrupt the orderly clean-up.


@contextlib.contextmanager
def create_command_directory() -> Iterator[Path]:
    """Yield a temporary directory for the rest of this process's work. Stop signals raise KeyboardInterrupt.

    The interrupt can arrive between the creation of a resource and its registration, or during a clean-up.
    So on exit this ignores further signals, kills every remaining descendant, and removes the directory.
    """
    interrupt_times: list[float] = []

    def raise_interrupt(signal_number: int, frame: object) -> None:
        if not interrupt_times or time.monotonic() > interrupt_times[-1] + _CLEAN_UP_SECONDS:
            interrupt_times.append(time.monotonic())
            raise KeyboardInterrupt

    directory = Path(tempfile.gettempdir()) / f"crossfeed-{uuid.uuid4().hex[:12]}"
    try:
        for signal_number in _STOP_SIGNALS:
            signal.signal(signal_number, raise_interrupt)
        directory.mkdir(mode=0o700)
        yield directory
    except Exception as error:
        if interrupt_times:  # Native libraries replace the KeyboardInterrupt with their own error.
            raise KeyboardInterrupt from error
        raise
    finally:
        for signal_number in _STOP_SIGNALS:
            signal.signal(signal_number, signal.SIG_IGN)
        _kill_descendants()
        for thread in threading.enumerate():
            if not thread.daemon and thread is not threading.current_thread():
                thread.join(timeout=10)
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(directory)


def _kill_descendants() -> None:
    while descendants := list(filter(is_process_alive, psutil.Process().children(recursive=True))):
        for descendant in descendants:
            with contextlib.suppress(psutil.NoSuchProcess):
                descendant.kill()
