"""Locates PostgreSQL's programs, and runs them without privileges."""

import ctypes
import os
import pwd
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Any

from crossfeed.installation.binaries import get_executable
from crossfeed.model.errors import ConfigError, CrossfeedError

MAJOR_VERSION = "18"
"""The format of the analyzed tree is internal to PostgreSQL, and stable only within a major version."""

_SYSTEM_DIRECTORIES = (f"/usr/lib/postgresql/{MAJOR_VERSION}/bin", f"/usr/pgsql-{MAJOR_VERSION}/bin")
INSTALLATION_HINT = (
    f"Install the PostgreSQL {MAJOR_VERSION} server with its contrib modules (postgresql-{MAJOR_VERSION} on "
    "Debian), and set gateway.postgres_directory if `postgres` is not on PATH. Or let this machine reach "
    "conda.anaconda.org once."
)
_IPC_RMID = 0
_SEGMENT_LINE_INDEX = 6  # In postmaster.pid. That line has the key and the id.
_spawners: dict[int, ThreadPoolExecutor] = {}  # By process id, since a fork copies no thread.


def _get_spawner(process_id: int) -> ThreadPoolExecutor:
    """The parent-death signal is sent when the spawning thread ends, so one thread spawns every child."""
    return _spawners.setdefault(process_id, ThreadPoolExecutor(1, "postgres-spawner"))


@cache
def locate_programs(configured_directory: Path | None) -> Path:
    """Return the directory of `postgres`: the configured one, the system's, or conda-forge's."""
    if configured_directory:
        if not _has_pinned_version(configured_directory):
            raise ConfigError(
                f"gateway.postgres_directory = {configured_directory} has no `postgres` program of version "
                f"{MAJOR_VERSION}.",
                INSTALLATION_HINT,
            )
        return configured_directory.resolve()
    candidates = list(map(Path, _SYSTEM_DIRECTORIES))
    if executable := shutil.which("postgres"):
        candidates.insert(0, Path(executable).resolve().parent)
    if directory := next(filter(_has_pinned_version, candidates), None):
        return directory
    try:
        return get_executable("postgres", MAJOR_VERSION).parent
    except (CrossfeedError, OSError) as error:
        cause = error.message if isinstance(error, CrossfeedError) else str(error)
        raise ConfigError(
            f"The gateway needs PostgreSQL {MAJOR_VERSION} to analyze queries. This machine has none, and "
            f"the installation from conda-forge failed: {cause.strip().splitlines()[-1]}",
            INSTALLATION_HINT,
        ) from error


def spawn_program(command: list[str | Path], data_directory: Path, **options: Any) -> subprocess.Popen[bytes]:
    """Start `command` in `data_directory`. It gets SIGQUIT when this process ends, however it ends."""
    launcher = [sys.executable, "-I", "-S", Path(__file__).with_name("launcher.py")]
    arguments = list(map(str, [*launcher, os.getpid(), *get_owner(), *command]))
    environment = {"LC_ALL": "C", "TZ": "UTC", "LD_LIBRARY_PATH": os.environ.get("LD_LIBRARY_PATH", "")}
    # In a session of its own, the server outlives a SIGKILL of our process group and frees its shared memory.
    options |= {"cwd": data_directory, "env": environment, "start_new_session": True}
    return _get_spawner(os.getpid()).submit(lambda: subprocess.Popen(arguments, **options)).result()


def release_segment_on_exit(data_directory: Path) -> None:
    """Make the kernel remove the running server's System V segment when its last process ends.

    After SIGKILL it would remain, and no PostgreSQL starts on a machine with `kernel.shmmni` segments. It
    only keeps a second server out of `data_directory`, which is never used twice.
    """
    with suppress(OSError, IndexError, ValueError):  # The server has ended, or the file is damaged.
        lines = (data_directory / "postmaster.pid").read_text().splitlines()
        _, segment_id = map(int, lines[_SEGMENT_LINE_INDEX].split())
        ctypes.CDLL(None).shmctl(segment_id, _IPC_RMID, None)


def get_owner() -> tuple[int, int]:
    """Return the user and group ids that the server runs with. PostgreSQL refuses to run as root."""
    if os.geteuid():
        return os.geteuid(), os.getegid()
    user = pwd.getpwnam("nobody")
    return user.pw_uid, user.pw_gid


@cache
def read_version(directory: Path) -> str:
    """Return the version of the `postgres` in `directory`, such as `18.1`, or "" if it does not run."""
    try:
        output = subprocess.run([directory / "postgres", "--version"], capture_output=True, text=True).stdout
    except OSError:
        return ""
    return match[1] if (match := re.search(r"\(PostgreSQL\) ([\d.]+)", output)) else ""


def _has_pinned_version(directory: Path) -> bool:
    return read_version(directory).partition(".")[0] == MAJOR_VERSION
