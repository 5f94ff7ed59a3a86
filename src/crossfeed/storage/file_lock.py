"""Exclusion between the processes of one machine."""

import fcntl
import os
import time
from pathlib import Path

from crossfeed.model.errors import ConfigError
from crossfeed.storage.object_store import create_directory

_EXIT_TIMEOUT = 5.0


def acquire_file_lock(
    path: Path, holder_name: str, timeout: float = _EXIT_TIMEOUT, is_shared: bool = False
) -> None:
    """Lock `path` until this process exits. Waits briefly for a killed holder, which frees memory first."""
    create_directory(path.parent)
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR, 0o600)
    deadline = time.monotonic() + timeout
    while True:
        try:
            return fcntl.flock(descriptor, (fcntl.LOCK_SH if is_shared else fcntl.LOCK_EX) | fcntl.LOCK_NB)
        except BlockingIOError:
            if time.monotonic() > deadline:
                raise ConfigError(f"{holder_name} is using {path.parent}", "Stop it first.") from None
            time.sleep(0.1)
