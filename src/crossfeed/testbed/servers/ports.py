"""Loopback TCP ports that stay reserved while their server is stopped."""

import random
import socket
import weakref

from crossfeed.model.addresses import Address
from crossfeed.model.errors import CrossfeedError

LOOPBACK_HOST = "127.0.0.1"

# Below the ephemeral range, which starts at 16384 on some hosts, so the kernel never assigns these ports.
_PORT_RANGE = range(12000, 16384)
_ATTEMPT_COUNT = 1000
_MINIO_CONSOLE_PORT = 13333  # MinIO refuses to serve on it, even with its console off.


def get_bind_host(host: str) -> str:
    """Return the address on which a server listens so that it is reached at this machine's name `host`."""
    return socket.gethostbyname(host) if Address(host, 0).is_loopback else "0.0.0.0"


class PortReservation:
    """A free TCP port that no other `PortReservation` on this machine gets while this object exists.

    The lock is a UDP socket bound to the same port number. It is exclusive across processes and
    users, does not conflict with a TCP listener, and is released when its process dies.
    """

    def __init__(self) -> None:
        for port in random.SystemRandom().sample(_PORT_RANGE, _ATTEMPT_COUNT):
            if port == _MINIO_CONSOLE_PORT:
                continue
            lock_socket = socket.socket(type=socket.SOCK_DGRAM)
            try:
                lock_socket.bind((LOOPBACK_HOST, port))
                with socket.socket() as tcp_socket:
                    tcp_socket.bind((LOOPBACK_HOST, port))
            except OSError:
                lock_socket.close()
            else:
                self.port = port
                weakref.finalize(self, lock_socket.close)
                return
        raise CrossfeedError(f"No free port between {_PORT_RANGE.start} and {_PORT_RANGE.stop}.")
