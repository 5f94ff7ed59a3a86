"""An etcd cluster whose members are separate processes."""

from collections.abc import Sequence
from pathlib import Path
from typing import Self

from crossfeed.installation.binaries import get_executable
from crossfeed.testbed.servers.base import Server, Settings
from crossfeed.testbed.servers.ports import PortReservation, get_bind_host


class EtcdMember(Server):
    """`settings` are etcd flags without the leading dashes.

    A member is ready only while the cluster has a quorum. Without one, use `launch` instead of `start`.
    """

    def __init__(self, directory: Path, settings: Settings | None) -> None:
        super().__init__(directory, settings)
        self.name = directory.name
        self._peer_reservation = PortReservation()
        self.peer_port = self._peer_reservation.port

    @property
    def peer_url(self) -> str:
        return f"http://{self.host}:{self.peer_port}"

    @property
    def url(self) -> str:
        return f"etcd://{self.host}:{self.port}"

    def _build_command(self) -> Sequence[str | Path]:
        bind_host = get_bind_host(self.host)
        settings = {
            "name": self.name,
            "data-dir": self.data_directory,
            "listen-client-urls": f"http://{bind_host}:{self.port}",
            "advertise-client-urls": f"http://{self.host}:{self.port}",
            "listen-peer-urls": f"http://{bind_host}:{self.peer_port}",
            "initial-advertise-peer-urls": self.peer_url,
            **self.settings,
        }
        return [get_executable("etcd"), *(f"--{name}={value}" for name, value in settings.items())]

    def _prepare_data_directory(self) -> None:
        self.data_directory.chmod(0o700)

    def _probe_readiness(self) -> bool:
        return self._probe_http_path("/health")


class EtcdCluster:
    """`member_count` members in subdirectories of `directory`. Each of `members` can fail on its own."""

    def __init__(
        self, directory: str | Path, member_count: int = 1, settings: Settings | None = None
    ) -> None:
        self.members = [
            EtcdMember(Path(directory) / f"member{index}", settings) for index in range(member_count)
        ]
        initial_cluster = ",".join(f"{member.name}={member.peer_url}" for member in self.members)
        for member in self.members:
            member.settings["initial-cluster"] = initial_cluster

    @property
    def urls(self) -> list[str]:
        return [member.url for member in self.members]

    def start(self) -> None:
        """Start every member that is not running, and wait until all are ready."""
        try:
            for member in self.members:
                member.launch()
            for member in self.members:
                member.wait_until_ready()
        except BaseException:
            self.kill()
            raise

    def kill(self) -> None:
        for member in self.members:
            member.kill()

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        # Acknowledged writes are already durable, and a clean shutdown waits for a leadership transfer.
        self.kill()
