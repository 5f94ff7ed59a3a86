"""The transactions that a position includes, in the terms in which another server can continue from it."""

import re
import struct
import uuid
from abc import ABC, abstractmethod

from crossfeed.sources.mysql.connection import Connection, quote_text

_COM_BINLOG_DUMP, _COM_BINLOG_DUMP_GTID, _THROUGH_GTID_FLAG = 0x12, 0x1E, 4


class GtidSet(ABC):
    """`str` gives the server's notation. That is empty after a transaction whose GTID is not understood."""

    is_complete = True

    def add_range(self, high: int, low: int, first: int, last: int) -> None:
        """Add a row of the `gtid_ranges` of `event_kernels`."""
        if first < 0:
            self.is_complete = False
        else:
            self._add_range(high, low, first, last)

    @abstractmethod
    def is_executed(self, connection: Connection) -> bool:
        """Return whether the server may have all of these transactions."""

    @abstractmethod
    def request_later_events(self, connection: Connection, replica_id: int) -> None:
        """Ask for all transactions other than these. The server refuses if it has purged one."""

    @abstractmethod
    def _add_range(self, high: int, low: int, first: int, last: int) -> None: ...


class MySqlGtidSet(GtidSet):
    """Inclusive ranges of transaction numbers, by the UUID of the server that first ran them."""

    def __init__(self, text: str) -> None:
        self._ranges: dict[str, list[tuple[int, int]]] = {}
        for server_uuid, *ranges in (item.strip().split(":") for item in text.split(",") if item):
            self.is_complete &= all(re.fullmatch(r"[\d-]+", item) for item in ranges)  # No tags.
            bounds = (item.split("-") for item in ranges if self.is_complete)
            self._ranges[server_uuid] = [(int(item[0]), int(item[-1])) for item in bounds]

    def __str__(self) -> str:
        items = self._ranges.items() if self.is_complete else ()
        return ",".join(":".join([name, *(f"{a}-{b}" for a, b in ranges)]) for name, ranges in items)

    def may_contain(self, server_uuid: str, number: int) -> bool:
        return not self.is_complete or any(a <= number <= b for a, b in self._ranges.get(server_uuid, ()))

    def is_executed(self, connection: Connection) -> bool:
        query = f"SELECT @@gtid_mode = 'ON' AND gtid_subset({quote_text(str(self))}, @@global.gtid_executed)"
        return bool(connection.query(query)[0][0])

    def request_later_events(self, connection: Connection, replica_id: int) -> None:
        encoded = struct.pack("<Q", len(self._ranges))
        for server_uuid, ranges in self._ranges.items():
            encoded += uuid.UUID(server_uuid).bytes + struct.pack("<Q", len(ranges))
            encoded += b"".join(struct.pack("<QQ", first, last + 1) for first, last in ranges)
        header = struct.pack("<HIIQI", _THROUGH_GTID_FLAG, replica_id, 0, 4, len(encoded))
        connection.send_command(_COM_BINLOG_DUMP_GTID, header + encoded)

    def _add_range(self, high: int, low: int, first: int, last: int) -> None:
        server_uuid = str(uuid.UUID(bytes=struct.pack("<qq", high, low)))
        merged: list[tuple[int, int]] = []
        for start, end in sorted([*self._ranges.get(server_uuid, ()), (first, last)]):
            if merged and start <= merged[-1][1] + 1:
                merged[-1] = (merged[-1][0], max(end, merged[-1][1]))
            else:
                merged.append((start, end))
        self._ranges[server_uuid] = merged


class MariaDbGtidSet(GtidSet):
    """The server id and the number of the last transaction, by replication domain."""

    def __init__(self, text: str) -> None:
        parts = (map(int, item.split("-")) for item in text.split(",") if item)
        self._last_gtids = {domain: (server_id, number) for domain, server_id, number in parts}

    def __str__(self) -> str:
        items = self._last_gtids.items() if self.is_complete else ()
        return ",".join(f"{domain}-{server_id}-{number}" for domain, (server_id, number) in items)

    def is_executed(self, connection: Connection) -> bool:
        executed = MariaDbGtidSet(connection.query("SELECT @@gtid_binlog_pos")[0][0])._last_gtids
        return all(executed.get(domain, (0, -1))[1] >= gtid[1] for domain, gtid in self._last_gtids.items())

    def request_later_events(self, connection: Connection, replica_id: int) -> None:
        connection.query(f"SET @slave_connect_state = '{self}', @slave_gtid_strict_mode = 1")
        request_events(connection, replica_id, "", 4)

    def _add_range(self, high: int, low: int, first: int, last: int) -> None:
        self._last_gtids[high] = (low, last)


def parse_gtid_set(connection: Connection, text: str | None) -> GtidSet:
    """None stands for a set that is not complete."""
    gtids = (MariaDbGtidSet if connection.server.is_mariadb else MySqlGtidSet)(text or "")
    gtids.is_complete &= text is not None
    return gtids


def fetch_gtid_set(connection: Connection) -> GtidSet:
    is_mariadb = connection.server.is_mariadb
    expression = "@@gtid_binlog_pos" if is_mariadb else "if(@@gtid_mode = 'ON', @@global.gtid_executed, NULL)"
    return parse_gtid_set(connection, connection.query(f"SELECT {expression}")[0][0])


def request_events(connection: Connection, replica_id: int, file_name: str, file_offset: int) -> None:
    arguments = struct.pack("<IHI", file_offset, 0, replica_id) + file_name.encode()
    connection.send_command(_COM_BINLOG_DUMP, arguments)
