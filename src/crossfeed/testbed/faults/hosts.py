"""The processes of a local cluster that the plain test servers do not cover."""

import os
import re
import socket
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from crossfeed.installation.binaries import get_executable
from crossfeed.testbed.faults.network import PRIVATE_ADDRESS
from crossfeed.testbed.servers import MinioServer, Server
from crossfeed.testbed.servers.ports import LOOPBACK_HOST

GATEWAY_PASSWORD = "fault-test"

_LEASE_PATTERN = re.compile(r"acquired \S+ with epoch (\d+)")
_LISTENING_ROLES = ("coordinator", "worker", "gateway", "query")


class CrossfeedNode(Server):
    """`crossfeed node ROLE`, started by `entry_point`. Its configuration and caches are on its own disk."""

    def __init__(
        self, directory: Path, entry_point: Sequence[str], config_text: str, role: str, options: Sequence[str]
    ) -> None:
        super().__init__(directory)
        self._entry_point = entry_point
        self._config_text = config_text
        self._config_path = self.data_directory / "crossfeed.toml"
        self._role = role
        self._options = options

    @property
    def url(self) -> str:
        return self.format_url("crossfeed")

    def format_url(self, user_name: str) -> str:
        """A gateway without users ignores the password."""
        return f"postgresql://{user_name}:{GATEWAY_PASSWORD}@{LOOPBACK_HOST}:{self.port}/crossfeed"

    def get_exit_code(self) -> int | None:
        """Return the exit code of a process that has exited without `kill` or `stop`."""
        return self._process.child.poll() if self._process else None

    def read_lease_epoch(self) -> int:
        """Return the last epoch in which this node became active, or 0."""
        return max(map(int, _LEASE_PATTERN.findall(self.log_path.read_text(errors="replace"))), default=0)

    def _prepare_data_directory(self) -> None:
        self._config_path.write_text(self._config_text, encoding="utf-8")

    def _build_command(self) -> Sequence[str | Path]:
        listen = ["--listen", f"{LOOPBACK_HOST}:{self.port}"] if self._role in _LISTENING_ROLES else []
        return [*self._entry_point, "node", self._role, self._config_path, *listen, *self._options]

    def _get_process_options(self) -> dict[str, Any]:
        return super()._get_process_options() | {"env": {**os.environ, "TMPDIR": str(self.data_directory)}}

    def _probe_readiness(self) -> bool:
        with socket.socket() as probe:
            return self._role != "gateway" or probe.connect_ex((LOOPBACK_HOST, self.port)) == 0


class ErasureCodedMinioServer(MinioServer):
    """One of `peers`, which form a distributed MinIO. Runs only inside `enter_private_network`."""

    default_settings = {
        **MinioServer.default_settings,
        "MINIO_CI_CD": "1",  # Allows drives on the root disk.
        # With the default, large writes through every node hang for as long as one node is partitioned.
        "MINIO_CONN_USER_TIMEOUT": "3s",
        # The kernel of a paused node accepts whatever fits its buffer, and the timeout above never starts.
        "MINIO_RECV_BUF_SIZE": "32768",
    }
    peers: Sequence[MinioServer] = ()

    def _prepare_data_directory(self) -> None:
        """Leave a new drive empty, so that MinIO formats and heals it."""

    def _build_command(self) -> Sequence[str | Path]:
        drives = [f"http://{PRIVATE_ADDRESS}:{peer.port}{peer.data_directory}" for peer in self.peers]
        return [get_executable("minio"), "server", f"--address=:{self.port}", *drives]
