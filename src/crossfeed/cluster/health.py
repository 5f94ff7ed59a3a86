"""How much a node's host delays it, measured so that a busy node and an idle one can be compared.

A *probe* is a fixed piece of work: a write to the object store, a read of the metadata store, a write to the
local disk, and some short sleeps. Its *delay* is the time in which the process neither progressed nor
computed. So a slow link, a slow disk and a stolen CPU all count, and the node's own work does not.
"""

import os
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from crossfeed.model.errors import TransientError
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import PIPELINE_KEY

MIN_SLOW_DELAY = 0.4
"""A node with a shorter delay keeps its role, however fast its standby is."""
_SLOW_FACTOR = 4
_FAILURE_DELAY = 1.0
_WRITE_SIZE = 256 << 10
_SLEEP_SECONDS, _SLEEPING_DURATION = 0.01, 0.3


def is_much_slower(delay: float, other_delay: float) -> bool:
    """Return whether a role should move from a node with `delay` to one with `other_delay`."""
    return delay >= max(MIN_SLOW_DELAY, _SLOW_FACTOR * other_delay)


def measure_delay(storage: PipelineStorage, directory: Path | None = None) -> float:
    """Run a probe, and return its delay in seconds. The disk counts only if a `directory` is given."""

    def read_metadata() -> bool:
        storage.metadata.get(PIPELINE_KEY)
        return True

    def write_file() -> bool:
        with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
            file.write(os.urandom(_WRITE_SIZE))
            os.fsync(file.fileno())
        return True

    delay = _measure_stall_ratio() + _time_operation(read_metadata)
    delay += _time_operation(lambda: storage.objects.probe_writes(_WRITE_SIZE))
    return delay + (_time_operation(write_file) if directory else 0.0)


def _time_operation(operation: Callable[[], bool]) -> float:
    started_at, cpu_seconds = time.monotonic(), time.process_time()
    try:
        has_succeeded = operation()
    except (TransientError, OSError):
        has_succeeded = False
    delay = max(0.0, time.monotonic() - started_at - (time.process_time() - cpu_seconds))
    return delay if has_succeeded else delay + _FAILURE_DELAY


def _measure_stall_ratio() -> float:
    """Return the share of time for which the process could not run, which is its delay in one second."""
    started_at, stalled_seconds = time.monotonic(), 0.0
    while (slept_at := time.monotonic()) - started_at < _SLEEPING_DURATION:
        cpu_seconds = time.process_time()
        time.sleep(_SLEEP_SECONDS)
        excused_seconds = _SLEEP_SECONDS + time.process_time() - cpu_seconds
        stalled_seconds += max(0.0, time.monotonic() - slept_at - excused_seconds)
    return stalled_seconds / (slept_at - started_at)
