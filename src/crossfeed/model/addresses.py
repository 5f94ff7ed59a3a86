"""TCP addresses."""

import ipaddress
import resource
from typing import NamedTuple

from crossfeed.model.errors import ConfigError


class Address(NamedTuple):
    host: str
    port: int

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"

    @property
    def is_loopback(self) -> bool:
        try:
            return ipaddress.ip_address(self.host).is_loopback
        except ValueError:
            return self.host == "localhost"


def raise_connection_limit() -> None:
    """The usual soft limit of 1,024 open files is less than the connections of a large cluster."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def parse_address(text: str) -> Address:
    host, _, port = text.rpartition(":")
    if not host or not port.isdecimal() or int(port) > 65535:
        raise ConfigError(f"{text!r} is not an address", "Write HOST:PORT, for example 127.0.0.1:5433.")
    return Address(host.strip("[]"), int(port))
