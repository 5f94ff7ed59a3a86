"""Pausing the processes of a pipeline."""

import sqlite3
from contextlib import ExitStack, closing, contextmanager

import psutil

from crossfeed.config.pipeline import METADATA_FILE_NAME
from tests.waiting import wait_until


@contextmanager
def pause_processes(*processes):
    """Stop `processes` while none of them holds SQLite's write lock, which would block every other role."""
    paths = {file.path for process in processes for file in process.open_files()}
    with ExitStack() as locks:
        for path in paths:
            if path.endswith(METADATA_FILE_NAME):
                locks.enter_context(closing(sqlite3.connect(path, timeout=60))).execute("BEGIN IMMEDIATE")
        for process in processes:
            process.suspend()
        wait_until(lambda: all(process.status() == psutil.STATUS_STOPPED for process in processes))
    try:
        yield
    finally:
        for process in processes:
            if process.is_running():
                process.resume()
