"""How much a node's host delays it, measured so that a busy node and an idle one can be compared.

A *probe* is a fixed piece of work: a write and some reads of an object, a read of the metadata store, a write
to the disk, and some short sleeps. Its *delay* is the time in which the process neither progressed nor
computed. So a slow link, a slow disk and a stolen CPU all count, and the node's own work does not.
"""

import os
import random
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from crossfeed.model.concurrency import map_concurrently
from crossfeed.model.errors import CrossfeedError
from crossfeed.sources.base import Source
from crossfeed.sources.rate_limit import WaitTimer
from crossfeed.storage.object_store import create_directory
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import PIPELINE_KEY

MIN_SLOW_DELAY = 0.4
"""A node with a shorter delay keeps its role, however fast its standby is."""
_SLOW_FACTOR = 4
_TIMEOUT = 1.0
_WRITE_SIZE, _READ_COUNT, _OBJECT_COUNT = 256 << 10, 4, 64
_SLEEP_SECONDS, _SLEEPING_DURATION = 0.01, 0.3


def is_much_slower(delay: float, other_delay: float) -> bool:
    """Return whether a role should move from a node with `delay` to one with `other_delay`."""
    return delay >= max(MIN_SLOW_DELAY, _SLOW_FACTOR * other_delay)


def measure_delay(storage: PipelineStorage, directory: Path | None = None) -> float:
    """Run a probe, and return its delay in seconds. The disk counts only if a `directory` is given."""

    def transfer_object() -> None:
        # All nodes use one bucket, or the fault of another would seem to be that of a host.
        name = storage.objects.choose_balanced_name(f"probes/{random.randrange(_OBJECT_COUNT)}", 0)
        storage.objects.put(name, bytes(_WRITE_SIZE))
        map_concurrently(storage.objects.get, [name] * _READ_COUNT)

    def write_file(directory: Path) -> None:
        create_directory(directory)
        with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
            file.write(os.urandom(_WRITE_SIZE))
            os.fsync(file.fileno())

    delay = _measure_stall_ratio() + _time_operation(lambda: storage.metadata.get(PIPELINE_KEY))
    if directory:
        delay += _time_operation(lambda: write_file(directory))
    return delay + _time_operation(transfer_object)


def measure_source_delay(source: Source) -> float:
    """Return the delay of connecting to `source`, and of one query, without waits for the query budget."""
    return _time_operation(lambda: source.fetch_identity([]))


def _time_operation(operation: Callable[[], object]) -> float:
    """Return the delay of `operation`, which is `_TIMEOUT` if it fails. No wait for a query budget counts."""

    def get_elapsed_seconds() -> float:
        return time.monotonic() - started_at - budget_waits.get_seconds()

    started_at, cpu_seconds, budget_waits = time.monotonic(), time.process_time(), WaitTimer()
    future = ThreadPoolExecutor(1, initializer=budget_waits.start).submit(operation)
    while not future.done() and (remaining_seconds := _TIMEOUT - get_elapsed_seconds()) > 0:
        wait([future], max(remaining_seconds, _SLEEP_SECONDS))
    try:
        future.result(0)
    except TimeoutError:
        pass
    except (CrossfeedError, OSError):
        return _TIMEOUT
    return max(0.0, get_elapsed_seconds() - (time.process_time() - cpu_seconds))


def _measure_stall_ratio() -> float:
    """Return the share of time for which the process could not run, which is its delay in one second."""
    started_at, stalled_seconds = time.monotonic(), 0.0
    while (slept_at := time.monotonic()) - started_at < _SLEEPING_DURATION:
        cpu_seconds = time.process_time()
        time.sleep(_SLEEP_SECONDS)
        excused_seconds = _SLEEP_SECONDS + time.process_time() - cpu_seconds
        stalled_seconds += max(0.0, time.monotonic() - slept_at - excused_seconds)
    return stalled_seconds / (slept_at - started_at)
