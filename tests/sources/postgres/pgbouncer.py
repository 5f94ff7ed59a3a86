"""PgBouncer in front of a test server. conda-forge has no package of it."""

import os
import shutil
import signal

import psycopg
import pytest

from crossfeed.testbed.servers import Server


class PgBouncer(Server):
    """Its one database leads to `server_url`, through one server session that all clients share."""

    stop_signal = signal.SIGQUIT
    default_settings = {"auth_type": "any", "default_pool_size": 1, "unix_socket_dir": ""}

    def __init__(self, directory, server_url, **settings):
        super().__init__(directory, settings)
        self._server_parameters = psycopg.conninfo.make_conninfo(
            "", **psycopg.conninfo.conninfo_to_dict(server_url)
        )
        self._executable = shutil.which("pgbouncer", path=f"{os.environ['PATH']}:/usr/sbin")
        if not self._executable:
            pytest.skip("pgbouncer is not installed")

    @property
    def url(self):
        return f"postgresql://postgres@{self.host}:{self.port}/pooled"

    def _build_command(self):
        settings = {"listen_addr": self.host, "listen_port": self.port, **self.settings}
        lines = ["[databases]", f"pooled = {self._server_parameters}", "[pgbouncer]"]
        path = self.data_directory / "pgbouncer.ini"
        path.write_text("\n".join([*lines, *(f"{name} = {value}" for name, value in settings.items()), ""]))
        return [self._executable, *(["--user", "nobody"] if os.geteuid() == 0 else []), path]

    def _probe_readiness(self):
        return psycopg.pq.PGconn.ping(f"{self.url}?connect_timeout=2".encode()) == psycopg.pq.Ping.OK
