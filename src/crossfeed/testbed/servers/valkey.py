"""A standalone Valkey server."""

from collections.abc import Sequence
from pathlib import Path
from typing import cast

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

    def force_full_resync(self) -> None:
        """Disconnect every replica, and overflow the backlog in the same transaction."""
        with valkey.Valkey(LOOPBACK_HOST, self.port) as client, client.pipeline() as transaction:
            backlog_size = cast(dict, client.info("replication"))["repl_backlog_size"]
            transaction.execute_command("CLIENT", "KILL", "TYPE", "replica")
            for _ in range(16):
                transaction.set("crossfeed-testbed-padding", bytes(backlog_size // 8))
            transaction.delete("crossfeed-testbed-padding")
            transaction.execute()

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
