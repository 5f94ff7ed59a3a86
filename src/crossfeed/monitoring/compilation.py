"""Progress messages while Numba compiles kernels that are not in its cache."""

import logging
import math
import time

from numba.core import event

_LOG_INTERVAL_SECONDS = 10.0
_logger = logging.getLogger(__name__)


class _CompilationListener(event.Listener):
    def __init__(self) -> None:
        self._compiled_count = 0
        self._logged_at = -math.inf

    def on_start(self, compilation: event.Event) -> None:
        if time.monotonic() - self._logged_at >= _LOG_INTERVAL_SECONDS:
            self._logged_at = time.monotonic()
            _logger.info(
                "compiling kernels for this machine, which later starts reuse: %d done", self._compiled_count
            )

    def on_end(self, compilation: event.Event) -> None:
        self._compiled_count += 1


def log_compilation_progress() -> None:
    event.register("numba:compile", _CompilationListener())
