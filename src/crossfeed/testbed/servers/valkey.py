"""A standalone Valkey server."""

from collections.abc import Sequence
from pathlib import Path

import valkey

from crossfeed.installation.binaries import get_executable
from crossfeed.testbed.servers.base import Server
from crossfeed.testbed.servers.ports import LOOPBACK_HOST


class ValkeyServer(Server):
    """`settings` are valkey.conf directives. By default `stop` saves the data and `kill` does not.

    `program` may also be "redis-server".
    """

    program = "valkey-server"

    @property
    def url(self) -> str:
        return f"valkey://{LOOPBACK_HOST}:{self.port}/0"

    def _build_command(self) -> Sequence[str | Path]:
        settings = {"bind": LOOPBACK_HOST, "port": self.port, **self.settings}
        options = [argument for name, value in settings.items() for argument in (f"--{name}", str(value))]
        return [get_executable(self.program, self.version), *options]

    def _probe_readiness(self) -> bool:
        try:
            with valkey.Valkey(LOOPBACK_HOST, self.port, socket_timeout=2) as client:
                client.ping()
        except valkey.AuthenticationError:
            return True
        except valkey.ValkeyError:
            return False
        return True
