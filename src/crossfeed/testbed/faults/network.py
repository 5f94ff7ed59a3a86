"""A private network namespace in which single processes can be partitioned.

The namespace has only a loopback interface, so nothing in it can reach another host. Each process that may
be partitioned runs with a group id of its own. nftables writes the ids of both ends of a TCP connection into
its conntrack mark during the handshake, and a partition drops packets by that mark and their direction.
Delayed packets are routed through a TUN device and this process, which needs no `netem` in the kernel.
"""

import ctypes
import fcntl
import os
import select
import shutil
import struct
import subprocess
import threading
import time
from collections import deque
from collections.abc import Collection, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Literal

from crossfeed.model.errors import CrossfeedError

PRIVATE_ADDRESS = "198.18.0.1"
"""A second address of the namespace's loopback interface. Distributed MinIO refuses peers on 127.0.0.1."""

Direction = Literal["sent", "received"]

_CLONE_NEWNET = 0x40000000
_FIRST_GROUP_ID = 61000
_TUNSETIFF, _IFF_TUN, _IFF_NO_PI = 0x400454CA, 0x1, 0x1000
_MAX_PACKET_SIZE = 65535
_DELAY_RESOLUTION_SECONDS = 0.005


def find_missing_prerequisite() -> str | None:
    """Return why `enter_private_network` cannot work here, or None."""
    if os.geteuid() != 0:
        return "partitions need root"
    if missing := [name for name in ("ip", "nft", "unshare") if shutil.which(name) is None]:
        return f"partitions need the programs {', '.join(missing)} (packages iproute2, nftables, util-linux)"
    if subprocess.run(["unshare", "--net", "nft", "list", "ruleset"], capture_output=True).returncode:
        return "partitions need a kernel that allows network namespaces and nftables"
    return None


def _build_matches(group_id: int) -> dict[str, list[str]]:
    """Return nftables expressions for the packets of the host with `group_id`."""
    host = group_id - _FIRST_GROUP_ID
    as_client, as_server = f"ct mark & 0xffff == {host}", f"ct mark & 0xffff0000 == {host << 16}"
    return {
        "as client": [as_client],
        "to itself": [f"ct mark {host | host << 16}"],
        "sent": [f"{as_client} ct direction original", f"{as_server} ct direction reply"],
        "received": [f"{as_client} ct direction reply", f"{as_server} ct direction original"],
    }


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
        matches = _build_matches(group_id)
        [as_client], [to_itself] = matches["as client"], matches["to itself"]
        excess = f"limit rate over {bytes_per_second} bytes/second " if bytes_per_second else ""
        rules = [f"{to_itself} accept"]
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
def delay_sent_packets(group_ids: Collection[int], delay_seconds: float) -> Iterator[None]:
    """Delay what the hosts send to others during the block. Call it within `enter_private_network`."""
    with ExitStack() as resources:
        device = os.open("/dev/net/tun", os.O_RDWR)
        resources.callback(os.close, device)
        fcntl.ioctl(device, _TUNSETIFF, struct.pack("16sH22x", b"delay", _IFF_TUN | _IFF_NO_PI))
        for name in ("route_localnet", "accept_local"):
            Path("/proc/sys/net/ipv4/conf/delay", name).write_text("1")
        _run_ip(
            f"link set delay up mtu {_MAX_PACKET_SIZE} txqueuelen 10000",
            "route add default dev delay table 1",
        )
        stop_event = threading.Event()
        thread = threading.Thread(target=_echo_packets, args=(device, delay_seconds, stop_event))
        thread.start()
        resources.callback(thread.join)
        resources.callback(stop_event.set)
        resources.callback(_run_nft, "delete table ip delay")
        _run_nft("add table ip delay", "add chain ip delay sent { type route hook output priority 1; }")
        for matches in map(_build_matches, group_ids):
            rules = [
                f"{matches['to itself'][0]} accept",
                *(f"{match} meta mark set 1" for match in matches["sent"]),
            ]
            _run_nft(*(f"add rule ip delay sent {rule}" for rule in rules))
        # The rule for local addresses has priority 0, and must follow the one for marked packets.
        _run_ip(
            "rule add priority 1 fwmark 1 lookup 1", "rule add priority 2 lookup local", "rule del priority 0"
        )
        resources.callback(
            _run_ip, "rule add priority 0 lookup local", "rule del priority 1", "rule del priority 2"
        )
        yield


def _echo_packets(device: int, delay_seconds: float, stop_event: threading.Event) -> None:
    queue: deque[tuple[float, bytes]] = deque()
    while queue or not stop_event.is_set():
        if select.select([device], [], [], _DELAY_RESOLUTION_SECONDS)[0]:
            queue.append((time.monotonic() + delay_seconds, os.read(device, _MAX_PACKET_SIZE)))
        while queue and queue[0][0] <= time.monotonic():
            os.write(device, queue.popleft()[1])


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


def _run_ip(*commands: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def _run_nft(*commands: str) -> None:
    subprocess.run(["nft", "--file", "-"], input="\n".join(commands), text=True, check=True)
