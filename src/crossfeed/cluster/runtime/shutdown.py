"""The handover of a node's work at SIGTERM. It only saves time: the recovery is the same after any exit."""

import asyncio
import logging
import signal
from collections.abc import Awaitable, Callable
from contextlib import suppress

from crossfeed.cluster.runtime.lease import release_held_leases

HANDOVER_TIMEOUT = 25.0
"""Below the 30 seconds after which Kubernetes kills a pod."""
_logger = logging.getLogger(__name__)


class Shutdown:
    def __init__(self) -> None:
        self._handovers: list[Callable[[], Awaitable[None]]] = []

    def add_handover(self, hand_over: Callable[[], Awaitable[None]]) -> None:
        """At SIGTERM all handovers run concurrently, and the role goes on until they have returned."""
        self._handovers.append(hand_over)

    async def exit_at_signal(self) -> None:
        """A second SIGTERM ends the process at once."""
        loop, has_signal = asyncio.get_running_loop(), asyncio.Event()
        loop.add_signal_handler(signal.SIGTERM, has_signal.set)
        await has_signal.wait()
        loop.remove_signal_handler(signal.SIGTERM)
        _logger.info("stopping")
        with suppress(TimeoutError):
            async with asyncio.timeout(HANDOVER_TIMEOUT):
                handovers = [hand_over() for hand_over in self._handovers]
                await asyncio.gather(asyncio.to_thread(release_held_leases), *handovers)
        signal.raise_signal(signal.SIGTERM)
