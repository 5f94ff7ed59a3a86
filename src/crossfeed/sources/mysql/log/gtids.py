"""The transactions that a position includes, in the terms in which another server can be compared with it."""

import itertools
import re
import struct
import uuid
from abc import ABC, abstractmethod
from typing import Self

from crossfeed.sources.mysql.connection import Connection


class GtidSet(ABC):
    """`str` gives the server's notation. That is empty after a transaction whose GTID is not understood.

    Attributes:
        has_repetition: Whether `add_range` has had a transaction that was already in the set.
    """

    is_complete = True
    has_repetition = False

    def add_range(self, high: int, low: int, first: int, last: int) -> None:
        """Add a row of the `gtid_ranges` of `event_kernels`."""
        if first < 0:
            self.is_complete = False
        else:
            self._add_range(high, low, first, last)

    @abstractmethod
    def includes(self, other: Self) -> bool:
        """Return whether a server with these GTIDs has applied those of `other`, which is complete."""

    @abstractmethod
    def list_origins(self) -> set[str]:
        """Return the `ServerIdentity.origin` of each server that first ran one of these transactions."""

    @abstractmethod
    def format_origin(self, high: int, low: int) -> str:
        """Return the `ServerIdentity.origin` in a GTID of `event_kernels`."""

    @abstractmethod
    def _add_range(self, high: int, low: int, first: int, last: int) -> None: ...


class MySqlGtidSet(GtidSet):
    """Inclusive ranges of transaction numbers, by the UUID of the server that first ran them."""

    def __init__(self, text: str) -> None:
        self._ranges: dict[str, list[tuple[int, int]]] = {}
        for server_uuid, *items in (item.strip().split(":") for item in text.split(",") if item):
            untagged = list(itertools.takewhile(re.compile(r"[\d-]+").fullmatch, items))
            self.is_complete &= untagged == items
            bounds = (item.split("-") for item in untagged)
            self._ranges.setdefault(server_uuid, []).extend((int(item[0]), int(item[-1])) for item in bounds)

    def __str__(self) -> str:
        items = self._ranges.items() if self.is_complete else ()
        return ",".join(":".join([name, *(f"{a}-{b}" for a, b in ranges)]) for name, ranges in items)

    def may_contain(self, server_uuid: str, number: int) -> bool:
        return not self.is_complete or any(a <= number <= b for a, b in self._ranges.get(server_uuid, ()))

    def includes(self, other: Self) -> bool:
        return all(
            any(a <= first and last <= b for a, b in self._ranges.get(server_uuid, ()))
            for server_uuid, ranges in other._ranges.items()
            for first, last in ranges
        )

    def list_origins(self) -> set[str]:
        return set(self._ranges)

    def format_origin(self, high: int, low: int) -> str:
        return str(uuid.UUID(bytes=struct.pack("<qq", high, low)))

    def encode(self) -> bytes:
        """Return the set in the format of `COM_BINLOG_DUMP_GTID`."""
        encoded = struct.pack("<Q", len(self._ranges))
        for server_uuid, ranges in self._ranges.items():
            encoded += uuid.UUID(server_uuid).bytes + struct.pack("<Q", len(ranges))
            encoded += b"".join(struct.pack("<QQ", first, last + 1) for first, last in ranges)
        return encoded

    def _add_range(self, high: int, low: int, first: int, last: int) -> None:
        ranges = self._ranges.setdefault(self.format_origin(high, low), [])
        self.has_repetition |= any(a <= last and first <= b for a, b in ranges)
        merged: list[tuple[int, int]] = []
        for start, end in sorted([*ranges, (first, last)]):
            if merged and start <= merged[-1][1] + 1:
                merged[-1] = (merged[-1][0], max(end, merged[-1][1]))
            else:
                merged.append((start, end))
        ranges[:] = merged


class MariaDbGtidSet(GtidSet):
    """As in `gtid_binlog_state`, each domain's last transaction follows the others of that domain.

    Attributes:
        numbers: By replication domain and server id, the number of the last transaction.
    """

    def __init__(self, text: str) -> None:
        parts = (map(int, item.split("-")) for item in text.split(",") if item)
        self.numbers = {(domain, server_id): number for domain, server_id, number in parts}

    def __str__(self) -> str:
        items = self.numbers.items() if self.is_complete else ()
        return ",".join(f"{domain}-{server_id}-{number}" for (domain, server_id), number in items)

    def format_position(self) -> str:
        """Return the last transaction of each domain, as in `gtid_binlog_pos`."""
        return ",".join({item.partition("-")[0]: item for item in str(self).split(",")}.values())

    def includes(self, other: Self) -> bool:
        last_numbers = MariaDbGtidSet(other.format_position()).numbers
        return all(self.numbers.get(key, -1) >= number for key, number in last_numbers.items())

    def list_origins(self) -> set[str]:
        return {str(server_id) for _, server_id in self.numbers}

    def format_origin(self, high: int, low: int) -> str:
        return str(low)

    def _add_range(self, high: int, low: int, first: int, last: int) -> None:
        self.has_repetition |= first <= self.numbers.pop((high, low), -1)
        self.numbers[high, low] = last


def parse_gtid_set(connection: Connection, text: str | None) -> GtidSet:
    """None stands for a set that is not complete."""
    gtids = (MariaDbGtidSet if connection.server.is_mariadb else MySqlGtidSet)(text or "")
    gtids.is_complete &= text is not None
    return gtids


def fetch_replicated_gtids(connection: Connection) -> str:
    """Return text that changes with each GTID that the server applies as a replica."""
    if connection.server.is_mariadb:
        return ",".join(sorted(connection.query("SELECT @@gtid_slave_pos")[0][0].split(",")))
    items = map(str.strip, connection.query("SELECT @@global.gtid_executed")[0][0].split(","))
    return ",".join(item for item in items if not item.startswith(connection.server.origin))


def fetch_gtid_set(connection: Connection) -> GtidSet:
    """Return the transactions of the server's binary log, including those of purged files."""
    is_mariadb = connection.server.is_mariadb
    expression = (
        "@@gtid_binlog_state" if is_mariadb else "if(@@gtid_mode = 'ON', @@global.gtid_executed, NULL)"
    )
    return parse_gtid_set(connection, connection.query(f"SELECT {expression}")[0][0])
