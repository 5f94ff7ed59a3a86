"""Lets the views of one worker or reader compute one after another.

Arrow and NumPy release the GIL in nearly every call, so threads that compute at the same time hand it over
thousands of times a second. That costs more than their work when steps are small
(journal/decisions/cluster/control-plane.md).
"""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

_CHECK_INTERVAL = 0.02
_MIN_CPU_SHARE = 0.2
_MAX_HOLD_SECONDS = 0.25


class ComputeLock:
    """Protects no data. A holder loses it early if it waits for I/O, or computes for long."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()

    @asynccontextmanager
    async def acquire_time_slice(self) -> AsyncIterator[None]:
        await self._lock.acquire()
        loop, deadline = asyncio.get_running_loop(), time.monotonic() + _MAX_HOLD_SECONDS
        timer: asyncio.TimerHandle | None

        def check_holder(previous_cpu_time: float) -> None:
            nonlocal timer
            is_computing = time.process_time() - previous_cpu_time >= _MIN_CPU_SHARE * _CHECK_INTERVAL
            if is_computing and time.monotonic() < deadline:
                timer = loop.call_later(_CHECK_INTERVAL, check_holder, time.process_time())
            else:
                timer = None
                self._lock.release()

        timer = loop.call_later(_CHECK_INTERVAL, check_holder, time.process_time())
        try:
            yield
        finally:
            if timer:
                timer.cancel()
                self._lock.release()
