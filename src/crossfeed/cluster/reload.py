"""The configuration of a running process: its own file, merged with the pipeline's applied definitions.

A node that runs on its own reads the file again on SIGHUP, and for its secrets after each apply. The
children of `crossfeed run` never read it: they get each file that the supervisor has accepted on their
standard input. So one that is restarted is not affected by a file that has been edited since.
"""

import logging
import os
import pickle
import queue
import signal
import sys
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any

from crossfeed.config.definitions import Definitions, extract_definitions, merge_definitions
from crossfeed.config.loader import load_config
from crossfeed.config.pipeline import Config
from crossfeed.model.errors import ConfigError, CrossfeedError
from crossfeed.storage.definition_records import AppliedDefinitions, UnknownOutcomeError

SUPERVISED_VARIABLE = "CROSSFEED_SUPERVISED"
START_MESSAGE = "start"
"""Follows a child's first configuration, once the supervisor has accepted that."""

_RELOADABLE_SECTIONS = ("sources", "views")
_logger = logging.getLogger(__name__)


class ConfigWatcher:
    """Thread-safe. A supervised process exits when its supervisor does.

    Attributes:
        file_config: The contents of this process's file, as last accepted.
        config: `file_config` with the applied definitions, once it has been given any.
        file_definitions: Those in the file when it was last read. `file_config` may keep earlier sections.
        handle_change: Is called with each new `config`.
    """

    def __init__(self, path: Path) -> None:
        self.path = path
        self._is_supervised = bool(os.environ.get(SUPERVISED_VARIABLE))
        self.handle_change: Callable[[Config], None] = lambda config: None
        self._may_start = threading.Event()
        self._lock = threading.RLock()
        self._applied: AppliedDefinitions | None = None
        self._signals: queue.SimpleQueue[int] = queue.SimpleQueue()
        if self._is_supervised:
            signal.signal(signal.SIGHUP, signal.SIG_IGN)
            self._input = os.fdopen(sys.stdin.fileno(), "rb", closefd=False)
            self.config = self.file_config = self._receive_message()
            threading.Thread(target=self._follow_supervisor, daemon=True).start()
        else:
            signal.signal(signal.SIGHUP, lambda number, frame: self._signals.put(number))
            self.config = self.file_config = load_config(path)
        self.file_definitions = extract_definitions(self.file_config)

    def wait_for_start(self) -> None:
        """Wait until the supervisor, if there is one, has prepared the storage."""
        if self._is_supervised:
            self._may_start.wait()

    def follow_signals(self, reload_config: Callable[[], None]) -> None:
        """Call `reload_config` in the background for each SIGHUP since construction, and log the outcome."""

        def handle_signals() -> None:
            while self._signals.get():
                try:
                    reload_config()
                except UnknownOutcomeError as error:
                    _logger.error("the outcome of the reload is unknown: %s", error)
                except Exception as error:
                    trace = None if isinstance(error, CrossfeedError) else error
                    _logger.error("the configuration was not reloaded: %s", error, exc_info=trace)
                else:
                    _logger.info("the configuration has been reloaded")

        threading.Thread(target=handle_signals, daemon=True).start()

    def load_file(self) -> Config:
        """Return the file's current contents. Raises `ConfigError` unless this process can adopt them."""
        config = load_config(self.path)
        for name, section in config:
            if name not in _RELOADABLE_SECTIONS and section != getattr(self.file_config, name):
                raise ConfigError(
                    f"{self.path}: [{name}] has changed, and only [sources] and [views] can change while "
                    "running",
                    "Undo that change, or restart Crossfeed.",
                )
        return config

    def load_secrets(self, definitions: Definitions) -> Config:
        """Return `file_config` with the file's current secrets, and any others that `definitions` need."""
        if self._is_supervised:
            return self.file_config
        try:
            loaded = load_config(self.path)
        except ConfigError as error:
            _logger.warning("this node keeps the sources' previous URLs: %s", error)
            return self.file_config
        sections = {name: getattr(loaded, name) for name in _RELOADABLE_SECTIONS}
        self.file_definitions = extract_definitions(loaded)
        if self.file_definitions != definitions:
            sections = {name: getattr(self.file_config, name) | value for name, value in sections.items()}
        return self.file_config.model_copy(update=sections)

    def adopt_file(self, file_config: Config) -> None:
        with self._lock:
            self.file_config, applied = file_config, self._applied
            self.config = merge_definitions(file_config, applied.definitions) if applied else file_config
            self.handle_change(self.config)

    def adopt_definitions(self, applied: AppliedDefinitions | None) -> Config:
        """Follow the catalog's `applied` definitions, and return `config`."""
        with self._lock:
            if applied and not (self._applied and self._applied.request_id == applied.request_id):
                self._applied = applied
                self.adopt_file(self.load_secrets(applied.definitions))
            return self.config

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
            self.adopt_file(self._receive_message())
