"""A private network namespace in which single processes can be partitioned.

The namespace has only a loopback interface, so nothing in it can reach another host. Each process that may
be partitioned runs with a group id of its own. nftables writes the ids of both ends of a TCP connection into
its conntrack mark during the handshake, and a partition drops packets by that mark and their direction.
"""

import ctypes
import os
import shutil
import subprocess
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Literal

from crossfeed.model.errors import CrossfeedError

PRIVATE_ADDRESS = "198.18.0.1"
"""A second address of the namespace's loopback interface. Distributed MinIO refuses peers on 127.0.0.1."""

Direction = Literal["sent", "received"]

_CLONE_NEWNET = 0x40000000
_FIRST_GROUP_ID = 61000


def find_missing_prerequisite() -> str | None:
    """Return why `enter_private_network` cannot work here, or None."""
    if os.geteuid() != 0:
        return "partitions need root"
    if missing := [name for name in ("ip", "nft", "unshare") if shutil.which(name) is None]:
        return f"partitions need the programs {', '.join(missing)} (packages iproute2, nftables, util-linux)"
    if subprocess.run(["unshare", "--net", "nft", "list", "ruleset"], capture_output=True).returncode:
        return "partitions need a kernel that allows network namespaces and nftables"
    return None


class PacketFilter:
    """Partitions processes of the namespace. Get one from `enter_private_network`."""

    def __init__(self) -> None:
        self._host_count = 0
        _run_nft(
            "add table inet faults",
            "add chain inet faults label { type filter hook output priority 0; }",
            "add chain inet faults partition { type filter hook input priority 0; }",
        )

    def allocate_group_id(self) -> int:
        """Return the group id with which to start one more host's process."""
        self._host_count += 1
        host, group_id = self._host_count, _FIRST_GROUP_ID + self._host_count
        rule = f"add rule inet faults label meta skgid {group_id} tcp flags & (syn | ack) =="
        _run_nft(f"{rule} syn ct mark set {host}", f"{rule} syn | ack ct mark set ct mark | {host << 16}")
        return group_id

    def drop_packets(
        self,
        group_id: int,
        directions: Collection[Direction],
        allowed_ports: Collection[int] = (),
        bytes_per_second: int = 0,
    ) -> None:
        """Drop a host's packets, except those to itself and those of connections to `allowed_ports`.

        `bytes_per_second` may pass in each direction, on the host's outgoing and on its incoming connections.
        """
        host = group_id - _FIRST_GROUP_ID
        as_client, as_server = f"ct mark & 0xffff == {host}", f"ct mark & 0xffff0000 == {host << 16}"
        matches = {
            "sent": [f"{as_client} ct direction original", f"{as_server} ct direction reply"],
            "received": [f"{as_client} ct direction reply", f"{as_server} ct direction original"],
        }
        excess = f"limit rate over {bytes_per_second} bytes/second " if bytes_per_second else ""
        rules = [f"ct mark {host | host << 16} accept"]
        rules += [
            f"{as_client} tcp {side} {port} accept" for port in allowed_ports for side in ("sport", "dport")
        ]
        rules += [f"{match} {excess}drop" for direction in directions for match in matches[direction]]
        _run_nft(*(f"add rule inet faults partition {rule}" for rule in rules))

    def drop_connections(self, group_id: int, ports: Collection[int]) -> None:
        """Drop the packets, in both directions, of a host's connections to `ports`."""
        rule = f"add rule inet faults partition ct mark & 0xffff == {group_id - _FIRST_GROUP_ID} tcp"
        _run_nft(*(f"{rule} {side} {port} drop" for port in ports for side in ("sport", "dport")))

    def heal_partitions(self) -> None:
        _run_nft("flush chain inet faults partition")


@contextmanager
def enter_private_network() -> Iterator[PacketFilter]:
    """Move this thread, and the threads and processes that it starts in the block, to a new namespace."""
    if reason := find_missing_prerequisite():
        raise CrossfeedError(f"Cannot create a private network: {reason}.")
    libc = ctypes.CDLL(None, use_errno=True)
    with Path("/proc/thread-self/ns/net").open() as original_namespace:
        if libc.unshare(_CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNET) failed")
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            subprocess.run(["ip", "address", "add", f"{PRIVATE_ADDRESS}/32", "dev", "lo"], check=True)
            packet_filter = PacketFilter()
            # Otherwise a packet outside the tracked window has no mark, and would cross a partition.
            Path("/proc/sys/net/netfilter/nf_conntrack_tcp_be_liberal").write_text("1")
            yield packet_filter
        finally:
            libc.setns(original_namespace.fileno(), _CLONE_NEWNET)


def _run_nft(*commands: str) -> None:
    subprocess.run(["nft", "--file", "-"], input="\n".join(commands), text=True, check=True)
