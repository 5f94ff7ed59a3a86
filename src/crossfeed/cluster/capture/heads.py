"""Answers to gateways that ask for the head of the log, on behalf of `crossfeed.wait_for`.

An answer comes from an observation of the source that began after the request had arrived, so it covers every
commit that preceded the request, whatever the nodes' clocks show. It costs the source no query of its own.
"""

import asyncio
import math
import time

from crossfeed.cluster.transport.messages import HeadRead
from crossfeed.model.errors import TransientError

_POLL_INTERVAL = 0.02
_REQUEST_TIMEOUT = 60.0
"""Capture is not told when a caller gives up. One that still waits asks again."""


class HeadService:
    def __init__(self) -> None:
        self.is_active = False
        self._observation = (-math.inf, HeadRead(0, None))

    def add_observation(self, started_at: float, head: HeadRead) -> None:
        """`started_at` is the monotonic time before the source was asked."""
        self._observation = (started_at, head)

    async def read_head(self) -> HeadRead:
        requested_at = time.monotonic()
        while self._observation[0] <= requested_at:
            if not self.is_active:
                raise TransientError("this capture process is a standby")
            if time.monotonic() - requested_at > _REQUEST_TIMEOUT:
                raise TransientError("capture has not observed the head of the log")
            await asyncio.sleep(_POLL_INTERVAL)
        return self._observation[1]
