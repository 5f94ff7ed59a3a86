"""Concurrent work for tests."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor


@contextlib.contextmanager
def run_repeatedly(function, interval):
    """Call `function` in a thread every `interval` seconds until the block ends, then raise any error."""
    stop = threading.Event()

    def run_until_stopped():
        while not stop.wait(interval):
            function()

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_until_stopped)
        try:
            yield
        finally:
            stop.set()
        future.result()
