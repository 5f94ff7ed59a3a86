"""Reloading of the configuration by a running process.

A node that runs on its own reads the file again on SIGHUP, and a coordinator also when it takes over. The
children of `crossfeed run` never read it: they get each configuration that the supervisor has accepted on
their standard input. So one that is restarted is not affected by a file that has been edited since.
"""

import logging
import os
import pickle
import queue
import signal
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

from crossfeed.config.loader import load_config
from crossfeed.config.pipeline import Config
from crossfeed.model.errors import ConfigError, TransientError

SUPERVISED_VARIABLE = "CROSSFEED_SUPERVISED"
START_MESSAGE = "start"
"""Follows a child's first configuration, once the supervisor has accepted that."""

_RELOADABLE_SECTIONS = ("sources", "views")
_logger = logging.getLogger(__name__)


def reload_config(path: Path, running: Config) -> Config:
    """Return the configuration at `path`. Raises `ConfigError` unless a running pipeline can adopt it."""
    config = load_config(path)
    for name, section in config:
        if name not in _RELOADABLE_SECTIONS and section != getattr(running, name):
            raise ConfigError(
                f"{path}: [{name}] has changed, and only [sources] and [views] can change while running",
                "Undo that change, or restart Crossfeed.",
            )
    return config


class ConfigWatcher:
    """A supervised process exits when its supervisor does.

    Attributes:
        config: The latest configuration that has been accepted.
        check_config: Raises to refuse a file that has been read again.
    """

    def __init__(self, path: Path) -> None:
        self.check_config: Callable[[Config], None] = lambda config: None
        self._path = path
        self._is_supervised = bool(os.environ.get(SUPERVISED_VARIABLE))
        self._may_start = threading.Event()
        if self._is_supervised:
            signal.signal(signal.SIGHUP, signal.SIG_IGN)
            self._input = os.fdopen(sys.stdin.fileno(), "rb", closefd=False)
            self.config = self._receive_message()
            threading.Thread(target=self._follow_supervisor, daemon=True).start()
        else:
            self._signals: queue.SimpleQueue[int] = queue.SimpleQueue()
            signal.signal(signal.SIGHUP, lambda number, frame: self._signals.put(number))
            self.config = load_config(path)
            threading.Thread(target=self._follow_signals, daemon=True).start()

    def wait_for_start(self) -> None:
        """Wait until the supervisor, if there is one, has prepared the storage."""
        if self._is_supervised:
            self._may_start.wait()

    def read_file_again(self) -> None:
        """Adopt the file's current contents if they are valid, unless a supervisor decides that."""
        if self._is_supervised:
            return
        try:
            config = reload_config(self._path, self.config)
            with suppress(TransientError):  # The coordinator plans a new view once its source is reachable.
                self.check_config(config)
        except ConfigError as error:
            _logger.error("the configuration was not reloaded: %s", error)
        else:
            self.config = config
            _logger.info("the configuration has been reloaded")

    def _receive_message(self) -> Any:
        try:
            return pickle.load(self._input)
        except (EOFError, pickle.UnpicklingError):
            os._exit(0)

    def _follow_supervisor(self) -> None:
        message = self._receive_message()
        assert message == START_MESSAGE
        self._may_start.set()
        while True:
            self.config = self._receive_message()

    def _follow_signals(self) -> None:
        while self._signals.get():
            self.read_file_again()
