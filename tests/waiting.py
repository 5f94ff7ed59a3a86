"""Waiting for a condition."""

import time

from crossfeed.testbed.servers.process import is_process_alive


def wait_until(get_value, timeout=120):
    """Return the first true result of `get_value`."""
    started_at = time.monotonic()
    while not (value := get_value()):
        elapsed_seconds = time.monotonic() - started_at
        assert elapsed_seconds < timeout, f"{get_value} is still {value!r} after {timeout} s"
        time.sleep(min(max(elapsed_seconds / 20, 0.01), 0.1))
    return value


def wait_for_exit(processes):
    """`psutil.wait_procs` can raise `FileNotFoundError` for a process that is being reaped."""
    wait_until(lambda: not any(map(is_process_alive, processes)))
