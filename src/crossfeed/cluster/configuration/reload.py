"""The configuration of a running process: its own file, merged with the pipeline's applied definitions.

A node that runs on its own reads the file again on SIGHUP, and for secrets and users at each apply. The
children of `crossfeed run` never adopt it: they get each file that the supervisor has accepted on their
standard input. So one that is restarted is not affected by a file that has been edited since.
"""

import logging
import os
import pickle
import queue
import signal
import socket
import sys
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any

from crossfeed.config.definitions import Definitions, extract_definitions, merge_definitions
from crossfeed.config.loader import load_config
from crossfeed.config.pipeline import Config
from crossfeed.config.settings import is_used_by_role, list_settings, needs_restart
from crossfeed.config.sql_views import add_sql_views
from crossfeed.model.clock import CLOCK_SOURCE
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

    def __init__(self, path: Path, role: str = "supervisor", source_name: str = "", shard: int = 0) -> None:
        self.path = path
        self._is_supervised = bool(os.environ.get(SUPERVISED_VARIABLE))
        # The children of `crossfeed run` have one file, so each stands for those that are restarting.
        self._scope = ("supervisor" if self._is_supervised else role, source_name, shard)
        shard_name = f" of {source_name} shard {shard}" if source_name else ""
        node_name = f"the {role}{shard_name} on {socket.gethostname()}"
        self.node_name = "`crossfeed run`" if self._is_supervised else node_name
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
        self.config = self.file_config = self._add_own_source(self.file_config)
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
                    if restart_keys := self.compare_with_file()[0]:
                        _logger.error(
                            "the configuration was not reloaded in full, because this needs a restart: %s",
                            ", ".join(restart_keys),
                        )
                    else:
                        _logger.info("the configuration has been reloaded")

        threading.Thread(target=handle_signals, daemon=True).start()

    def uses_setting(self, key: str) -> bool:
        return is_used_by_role(key, *self._scope)

    def compare_with_file(self) -> tuple[list[str], str]:
        """Return the keys that differ in the file and need a restart, and why it cannot be loaded, if so."""
        try:
            loaded, running = list_settings(load_config(self.path)), list_settings(self.file_config)
        except ConfigError as error:
            return [], error.message
        keys = [key for key in running | loaded if running.get(key) != loaded.get(key)]
        return [key for key in keys if needs_restart(key) and self.uses_setting(key)], ""

    def load_file(self) -> Config:
        """Return `file_config` with the file's current sources, views and users."""
        loaded = load_config(self.path)
        if loaded.storage.url != self.file_config.storage.url:
            raise ConfigError(
                f"{self.path}: storage.url has changed, so the file may belong to another pipeline",
                "Undo that change, or restart Crossfeed.",
            )
        return self._replace_sections(loaded, {name: getattr(loaded, name) for name in _RELOADABLE_SECTIONS})

    def reload_secrets(self) -> None:
        """Adopt the file's current secrets and users."""
        with self._lock:
            config = self.load_secrets(self._applied.definitions if self._applied else None)
            if config != self.file_config:
                self.adopt_file(config)

    def subscribe(self, handle_change: Callable[[Config], None]) -> None:
        """Call `handle_change` now, and with each new `config`."""
        with self._lock:
            self.handle_change = handle_change
            handle_change(self.config)

    def _replace_sections(self, loaded: Config, sections: dict[str, Any]) -> Config:
        gateway = self.file_config.gateway.model_copy(update={"users": loaded.gateway.users})
        return self.file_config.model_copy(update=sections | {"gateway": gateway})

    def load_secrets(self, definitions: Definitions | None) -> Config:
        """Return `file_config` with the file's secrets and users, and any others that `definitions` need."""
        if self._is_supervised:
            return self.file_config
        try:
            loaded = load_config(self.path)
        except ConfigError as error:
            _logger.warning("this node keeps its previous URLs and users: %s", error)
            return self.file_config
        sections = {name: getattr(loaded, name) for name in _RELOADABLE_SECTIONS}
        self.file_definitions = extract_definitions(loaded)
        if self.file_definitions != definitions:
            sections = {name: getattr(self.file_config, name) | value for name, value in sections.items()}
        return self._replace_sections(loaded, sections)

    def adopt_file(self, file_config: Config) -> None:
        with self._lock:
            file_config = self._add_own_source(file_config)
            self.file_config, applied = file_config, self._applied
            config = merge_definitions(file_config, applied.definitions) if applied else file_config
            self.config = add_sql_views(config, applied.sql_views) if applied else config
            self.handle_change(self.config)

    def adopt_definitions(self, applied: AppliedDefinitions | None) -> Config:
        """Follow the catalog's `applied` definitions, and return `config`."""
        with self._lock:
            if applied and not (self._applied and self._applied.request_id == applied.request_id):
                self._applied = applied
                self.adopt_file(self.load_secrets(applied.definitions))
            elif applied and self._applied and self._applied.sql_views != applied.sql_views:
                self._applied = applied
                self.adopt_file(self.file_config)
            return self.config

    def _add_own_source(self, config: Config) -> Config:
        """The capture of the clock also serves views that are not in its file."""
        return config.add_clock_source(is_required=self._scope[1] == CLOCK_SOURCE)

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
