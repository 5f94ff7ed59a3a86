"""A whole Crossfeed cluster on one machine: etcd, MinIO, and every role with its replacement."""

import json
import secrets
import subprocess
import sys
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Self

from crossfeed.installation.binaries import get_executable
from crossfeed.model.errors import CrossfeedError
from crossfeed.testbed.environment import FREIGHT_VIEW_NAME, FreightEnvironment, format_sections
from crossfeed.testbed.faults.hosts import CrossfeedNode, ErasureCodedMinioServer
from crossfeed.testbed.faults.network import PacketFilter
from crossfeed.testbed.servers import EtcdCluster, MinioServer, Server
from crossfeed.testbed.servers.etcd import EtcdMember

ENTRY_POINT = (sys.executable, "-P", "-m", "crossfeed")

_ERASURE_SET_SIZE = 4


class LocalCluster:
    """A context manager that starts etcd and MinIO on entry, and kills every process on exit.

    With a `packet_filter`, every host can be partitioned, and MinIO has four nodes unless
    `has_one_minio_node`. `users` has the settings of the gateways' users, by name.

    Attributes:
        nodes: By group: `coordinator`, `worker`, `compactor`, `gateway`, `query`, `exporter` and
            `capture-SOURCE`.
    """

    def __init__(
        self,
        environment: FreightEnvironment,
        directory: Path,
        worker_count: int,
        packet_filter: PacketFilter | None,
        entry_point: Sequence[str] = ENTRY_POINT,
        query_shard_count: int = 0,
        has_export: bool = False,
        max_resident_bytes: str = "3GB",
        has_one_minio_node: bool = False,
        users: Mapping[str, Mapping[str, object]] = {},
    ) -> None:
        self.packet_filter = packet_filter
        self.etcd = EtcdCluster(directory / "etcd", member_count=3)
        self.object_stores = _build_object_stores(
            directory, is_distributed=packet_filter is not None and not has_one_minio_node
        )
        config_text = self._build_config_text(environment, query_shard_count, max_resident_bytes)
        config_text += format_sections({f"gateway.users.{name}": values for name, values in users.items()})
        self.export_url = f"{self.object_stores[0].url}/export"
        if has_export:
            export = {"url": self.export_url, "interval_seconds": 5}
            config_text += format_sections({f"views.{FREIGHT_VIEW_NAME}.export": export})
        groups = {
            "coordinator": (2, ["--workers", str(worker_count)]),
            "worker": (worker_count, []),
            "compactor": (2, []),
            "gateway": (2, []),
            "query": (2 * query_shard_count, []),
            "exporter": (2 * has_export, []),
            **{f"capture-{source}": (2, ["--source", source]) for source in environment.shard_counts},
        }
        self.nodes = {
            group: [
                CrossfeedNode(
                    directory / f"{group}-{index}", entry_point, config_text, group.partition("-")[0], options
                )
                for index in range(count)
            ]
            for group, (count, options) in groups.items()
            if count
        }
        if packet_filter:
            for host in self.list_hosts():
                host.group_id = packet_filter.allocate_group_id()

    def __enter__(self) -> Self:
        with ExitStack() as resources:
            for host in self.list_hosts():
                resources.callback(host.kill)
            for server in self.object_stores:
                server.launch()
            self.etcd.start()
            for server in self.object_stores:
                server.wait_until_ready()
            for server in self.object_stores:
                (server.data_directory / server.bucket).mkdir(exist_ok=True)
            self._resources = resources.pop_all()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._resources.close()

    def list_nodes(self) -> list[CrossfeedNode]:
        return [node for nodes in self.nodes.values() for node in nodes]

    def list_hosts(self) -> list[Server]:
        return [*self.etcd.members, *self.object_stores, *self.list_nodes()]

    def find_etcd_leader(self) -> EtcdMember:
        for member in self.etcd.members:
            [endpoint] = json.loads(_run_etcdctl([member], "endpoint", "status", "--write-out=json"))
            if endpoint["Status"].get("leader") == endpoint["Status"]["header"]["member_id"]:
                return member
        raise CrossfeedError("etcd has no leader.")

    def register_empty_etcd_member(self, member: EtcdMember) -> None:
        """Remove `member` and add it again, which etcd requires of a member that has lost log entries."""
        others = [other for other in self.etcd.members if other is not member]
        listing = json.loads(_run_etcdctl(others, "member", "list", "--write-out=json"))["members"]
        [member_id] = [item["ID"] for item in listing if member.peer_url in item["peerURLs"]]
        _run_etcdctl(others, "member", "remove", f"{member_id:x}")
        _run_etcdctl(others, "member", "add", member.name, f"--peer-urls={member.peer_url}")
        member.settings["initial-cluster-state"] = "existing"

    def _build_config_text(
        self, environment: FreightEnvironment, query_shard_count: int, max_resident_bytes: str
    ) -> str:
        first_server = self.object_stores[0]
        text = environment.config_path.read_text(encoding="utf-8")
        text = text.replace(str(environment.storage_directory), f"{first_server.url}/pipeline")
        options = {name: value for name, value in first_server.options.items() if isinstance(value, str)}
        return text + format_sections(
            {
                "storage.options": options | {"endpoint": [server.endpoint for server in self.object_stores]},
                "metadata": {"urls": self.etcd.urls},
                "cluster": {"secret": secrets.token_hex(16)},
                "monitoring": {"log_level": "debug"},
                "gateway": {
                    "shard_count": query_shard_count,
                    "threads": 4,
                    "memory_limit": "6GB",
                    "max_resident_bytes": max_resident_bytes,
                },
            }
        )


def _build_object_stores(directory: Path, is_distributed: bool) -> list[MinioServer]:
    if not is_distributed:
        return [MinioServer(directory / "minio-0")]
    servers = [ErasureCodedMinioServer(directory / f"minio-{index}") for index in range(_ERASURE_SET_SIZE)]
    for server in servers:
        server.peers = servers
    return list(servers)


def _run_etcdctl(members: Sequence[EtcdMember], *arguments: str) -> str:
    endpoints = ",".join(member.url.removeprefix("etcd://") for member in members)
    command = [
        str(get_executable("etcdctl")),
        f"--endpoints={endpoints}",
        "--command-timeout=20s",
        *arguments,
    ]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode:
        raise CrossfeedError(f"etcdctl {' '.join(arguments)} failed: {result.stderr[-500:]}")
    return result.stdout
