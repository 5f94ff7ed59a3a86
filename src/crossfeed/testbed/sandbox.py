"""Empty databases, and a shell that can reach them, for the tutorial and for experiments."""

import ctypes
import os
import subprocess
import sys
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

from crossfeed.model.errors import ConfigError
from crossfeed.testbed.servers import MongoServer, PostgresServer, ValkeyServer, get_executable

_SERVER_CLASSES = {"ERP_URL": PostgresServer, "TMS_URL": MongoServer, "CRM_URL": ValkeyServer}
_CLIENT_NAMES = ("psql", "valkey-cli")
_PR_SET_CHILD_SUBREAPER = 36


def run_in_sandbox(command: Sequence[str], directory: Path) -> int:
    """Run `command`, or else the user's shell, in a new subdirectory of `directory`. Return its exit code."""
    # The shell's background jobs then stay descendants of this process, whose clean-up ends them.
    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1)
    environment = dict(os.environ)
    program_directory, project_directory = directory / "bin", directory / "project"
    program_directory.mkdir()
    project_directory.mkdir()
    with ExitStack() as servers:
        print("Starting PostgreSQL, MongoDB and Valkey (the first run installs them)", file=sys.stderr)
        for variable, server_class in _SERVER_CLASSES.items():
            environment[variable] = servers.enter_context(server_class(directory / variable.lower())).url
            print(f"{variable}={environment[variable]}", file=sys.stderr)
        for name in _CLIENT_NAMES:
            (program_directory / name).symlink_to(get_executable(name))
        paths = [program_directory, Path(sys.executable).parent, *os.get_exec_path()]
        environment["PATH"] = os.pathsep.join(map(str, paths))
        print(f"Exit to stop the servers and delete {project_directory}.", file=sys.stderr)
        command = command or [os.environ.get("SHELL", "sh")]
        try:
            return subprocess.call(command, cwd=project_directory, env=environment)
        except OSError as error:
            raise ConfigError(f"cannot run {command[0]!r}: {error.strerror}") from None
