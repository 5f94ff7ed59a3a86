"""A PostgreSQL server with logical replication enabled."""

import os
import pwd
import signal
import subprocess
import weakref
from collections.abc import Sequence
from functools import cached_property
from pathlib import Path
from typing import Any

import psycopg

from crossfeed.installation.binaries import CACHE_DIRECTORY_VARIABLE, get_executable
from crossfeed.model.errors import CrossfeedError
from crossfeed.testbed.servers.base import Server
from crossfeed.testbed.servers.ports import LOOPBACK_HOST

_UNPRIVILEGED_USER = "nobody"


class PostgresServer(Server):
    """`settings` are postgresql.conf parameters. The superuser `postgres` needs no password.

    An existing cluster in `data_directory`, such as the output of pg_basebackup, is used as it is.
    PostgreSQL refuses to run as root, so root runs it as `nobody`.
    """

    default_settings = {"wal_level": "logical"}
    stop_signal = signal.SIGINT  # Fast shutdown. SIGTERM waits until all clients have disconnected.

    @property
    def url(self) -> str:
        return f"postgresql://postgres@{LOOPBACK_HOST}:{self.port}/postgres"

    def discard(self) -> None:
        self.stop_signal = signal.SIGQUIT  # Unlike SIGKILL, an immediate shutdown frees shared memory.
        self.stop()

    def enable_tls(self) -> Path:
        """Accept TLS from the next start of an initialized server. Return its self-signed certificate."""
        options = (
            f"req -x509 -subj /CN=test -addext subjectAltName=IP:{LOOPBACK_HOST} -nodes "
            "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -keyout server.key -out server.crt"
        )
        command = [get_executable("postgres", self.version).with_name("openssl"), *options.split()]
        subprocess.run(list(map(str, command)), cwd=self.data_directory, check=True, capture_output=True)
        self.settings["ssl"] = "on"
        return self.data_directory / "server.crt"

    @cached_property
    def _directory_descriptor(self) -> int:
        descriptor = os.open(self.directory, os.O_PATH)
        weakref.finalize(self, os.close, descriptor)
        return descriptor

    def _get_data_path(self) -> str:
        # This link reaches the directory without search permission on its ancestors.
        return (
            f"/proc/self/fd/{self._directory_descriptor}/data"
            if os.geteuid() == 0
            else str(self.data_directory)
        )

    def _get_process_options(self) -> dict[str, Any]:
        options = super()._get_process_options()
        if os.geteuid() == 0:
            user = pwd.getpwnam(_UNPRIVILEGED_USER)
            options.update(
                user=user.pw_uid, group=user.pw_gid, extra_groups=[], pass_fds=[self._directory_descriptor]
            )
        return options

    def _prepare_data_directory(self) -> None:
        self.data_directory.chmod(0o700)
        if os.geteuid() == 0:
            user = pwd.getpwnam(_UNPRIVILEGED_USER)
            self.directory.chmod(self.directory.stat().st_mode | 0o011)
            for path in [self.data_directory, *self.data_directory.rglob("*")]:
                os.lchown(path, user.pw_uid, user.pw_gid)
        if not (self.data_directory / "PG_VERSION").exists():
            self._run_initdb()

    def _run_initdb(self) -> None:
        executable = get_executable("initdb", self.version)
        options = ["--username=postgres", "--auth=trust", "--encoding=UTF8", "--locale=C", "--no-sync"]
        try:
            process = self._spawn_process([executable, "-D", self._get_data_path(), *options])
        except PermissionError as error:
            raise CrossfeedError(
                f"Cannot run initdb: {error}.",
                hint=f"Set {CACHE_DIRECTORY_VARIABLE} to a directory whose programs every user can run.",
            ) from error
        try:
            exit_code = process.child.wait()
        finally:
            process.stop(signal.SIGTERM, timeout_seconds=10)  # initdb removes its partial output.
        if exit_code != 0:
            raise self._build_start_error(f"initdb exited with code {exit_code}")

    def _build_command(self) -> Sequence[str | Path]:
        settings = {
            "listen_addresses": LOOPBACK_HOST,
            "port": self.port,
            "unix_socket_directories": "",
            **self.settings,
        }
        options = [f"--{name}={value}" for name, value in settings.items()]
        return [get_executable("postgres", self.version), "-D", self._get_data_path(), *options]

    def _probe_readiness(self) -> bool:
        return psycopg.pq.PGconn.ping(f"{self.url}?connect_timeout=2".encode()) == psycopg.pq.Ping.OK
