"""Lowers the scheduling priority of a long query's thread, so that short queries get the cores first.

An unprivileged process cannot raise a priority again. So queries run in threads that can be replaced.
"""

import os
import threading
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from typing import TypeVar

_LONG_QUERY_NICENESS = 15

ResultT = TypeVar("ResultT")


class QueryThread:
    """The thread that runs one session's or one fragment's queries."""

    def __init__(self) -> None:
        self.has_low_priority = False
        self._thread_id = 0

    def run_function(self, function: Callable[[], ResultT]) -> ResultT:
        """Call `function` in a new thread, which inherits the priority of the calling one."""
        future: Future[ResultT] = Future()

        def set_result() -> None:
            self._thread_id, self.has_low_priority = threading.get_native_id(), False
            try:
                future.set_result(function())
            except BaseException as error:
                future.set_exception(error)

        threading.Thread(target=set_result, name="query", daemon=True).start()
        return future.result()

    def lower_priority(self) -> None:
        if self._thread_id and not self.has_low_priority:
            self.has_low_priority = True
            with suppress(OSError):  # The thread has ended, or its priority is lower already.
                os.setpriority(os.PRIO_PROCESS, self._thread_id, _LONG_QUERY_NICENESS)
