"""MySQL and MariaDB servers with a binary log of rows."""

import getpass
import os
import shutil
import signal
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from crossfeed.installation.binaries import get_executable
from crossfeed.model.errors import CrossfeedError
from crossfeed.testbed.servers.base import Server
from crossfeed.testbed.servers.ports import LOOPBACK_HOST

DATABASE_NAME = "app"


class MySqlServer(Server):
    """`settings` are options of `mysqld`, and otherwise it is stock. The user `root` needs no password."""

    @property
    def url(self) -> str:
        return f"mysql://root@{LOOPBACK_HOST}:{self.port}/{DATABASE_NAME}"

    def connect(self, **options: Any) -> Any:
        import pymysql  # An optional dependency.

        return pymysql.connect(host=self.host, port=self.port, user="root", autocommit=True, **options)

    def _list_common_options(self) -> list[str]:
        paths = [f"--datadir={self.data_directory}", f"--tmpdir={self.directory}"]
        return ["--no-defaults", f"--user={getpass.getuser()}", *paths]

    def _build_initialization_command(self) -> Sequence[str | Path]:
        options = ["--initialize-insecure", "--innodb-flush-method=nosync"]
        return [get_executable("mysqld", self.version), *self._list_common_options(), *options]

    def _get_program(self) -> Sequence[str | Path]:
        return [get_executable("mysqld", self.version), *self._list_common_options(), "--mysqlx=OFF"]

    def _prepare_data_directory(self) -> None:
        if not (self.data_directory / "mysql").exists():
            process = self._spawn_process(self._build_initialization_command())
            try:
                exit_code = process.child.wait()
            finally:
                process.stop(signal.SIGTERM, timeout_seconds=10)
            if exit_code != 0:
                raise self._build_start_error(f"its initialization exited with code {exit_code}")

    def _build_command(self) -> Sequence[str | Path]:
        settings = {"bind_address": LOOPBACK_HOST, "port": self.port, "socket": "", **self.settings}
        return [*self._get_program(), *(f"--{name}={value}" for name, value in settings.items())]

    def _probe_readiness(self) -> bool:
        import pymysql

        try:
            with self.connect(connect_timeout=2, ssl_disabled=True) as connection:
                if not connection.query(f"SHOW DATABASES LIKE '{DATABASE_NAME}'"):
                    connection.query("SET sql_log_bin = 0")
                    connection.query(f"CREATE DATABASE {DATABASE_NAME}")
        except pymysql.OperationalError:
            return False
        return True


class MariaDbServer(MySqlServer):
    """The system's MariaDB, since conda-forge has none."""

    default_settings = {"log_bin": "binlog", "binlog_format": "ROW", "server_id": 1}

    def _build_initialization_command(self) -> Sequence[str | Path]:
        options = ["--auth-root-authentication-method=normal", "--skip-test-db"]
        return [_find_program("mariadb-install-db"), *self._list_common_options(), *options]

    def _get_program(self) -> Sequence[str | Path]:
        return [_find_program("mariadbd"), *self._list_common_options()]


def _find_program(name: str) -> str:
    if path := shutil.which(name, path=f"{os.environ.get('PATH', os.defpath)}:/usr/sbin"):
        return path
    raise CrossfeedError(
        f"{name} is not installed.", "On Debian, install mariadb-server-core and mariadb-client-core."
    )
