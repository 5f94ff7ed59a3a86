"""Valkey servers that work together: a Sentinel, and the nodes of a cluster."""

from collections.abc import Sequence
from pathlib import Path

from crossfeed.installation.binaries import get_executable
from crossfeed.testbed.servers.ports import LOOPBACK_HOST, PortReservation
from crossfeed.testbed.servers.valkey import ValkeyServer


class SentinelServer(ValkeyServer):
    """Monitors `primary` as `service_name`, with a quorum of one."""

    service_name = "main"

    def __init__(self, directory: Path, primary: ValkeyServer) -> None:
        super().__init__(directory)
        self._primary_port = primary.port

    def _prepare_data_directory(self) -> None:
        if not (path := self.data_directory / "sentinel.conf").exists():
            path.write_text(f"sentinel monitor {self.service_name} {LOOPBACK_HOST} {self._primary_port} 1\n")

    def _build_command(self) -> Sequence[str | Path]:
        options = super()._build_command()[1:]
        return [get_executable(self.program, self.version), "sentinel.conf", "--sentinel", *options]


class ValkeyClusterNode(ValkeyServer):
    """A node that has no slots and knows no other, until its caller sends it CLUSTER commands."""

    def __init__(self, directory: Path) -> None:
        self._bus_reservation = PortReservation()
        self.bus_port = self._bus_reservation.port
        super().__init__(directory, {"cluster-enabled": "yes", "cluster-port": self.bus_port})
