"""The request for a binary log, and the events of its reply, one by one."""

import secrets
import struct

from crossfeed.model.errors import TransientError
from crossfeed.sources.mysql.connection import Connection
from crossfeed.sources.mysql.log.gtids import MySqlGtidSet
from crossfeed.sources.mysql.packets import PacketBuffer

HEADER = struct.Struct("<IBIIIH")
"""The time, the type, the server id, the size, the offset of the next event, and the flags."""
FIRST_OFFSET = 4

_COM_BINLOG_DUMP, _COM_BINLOG_DUMP_GTID = 0x12, 0x1E
_NON_BLOCK_FLAG, _THROUGH_GTID_FLAG = 1, 4
# MariaDB's capability 4 is for GTID events. The heartbeat's period is in nanoseconds.
_STREAM_SETTINGS = (
    "SET @master_binlog_checksum = @@global.binlog_checksum, @source_binlog_checksum = "
    "@@global.binlog_checksum, @master_heartbeat_period = 1000000000, @source_heartbeat_period = 1000000000, "
    "@mariadb_slave_capability = 4"
)


class EndOfStreamError(TransientError):
    """The server has ended the stream without an error."""


class EventStream:
    """Uses up `connection`, with one request. A stream begins with a file's name and its format.

    Attributes:
        checksum_size: That of the first event.
    """

    def __init__(self, connection: Connection) -> None:
        connection.query(_STREAM_SETTINGS)
        self.checksum_size = 4 * (connection.query("SELECT @source_binlog_checksum")[0][0] != "NONE")
        self.buffer = PacketBuffer(connection, connection.context.config.max_log_delay)
        self._connection = connection
        # The server ends another stream that has the same id.
        self._replica_id = 1 << 31 | secrets.randbits(31)

    def request_events(self, file_name: str, file_offset: int, ends_at_head: bool = False) -> None:
        arguments = struct.pack("<IHI", file_offset, _NON_BLOCK_FLAG * ends_at_head, self._replica_id)
        self._connection.send_command(_COM_BINLOG_DUMP, arguments + file_name.encode())

    def request_other_transactions(self, gtids: MySqlGtidSet) -> None:
        """Ask for those up to the head that `gtids` lacks. The server refuses if it has purged one."""
        encoded, flags = gtids.encode(), _THROUGH_GTID_FLAG | _NON_BLOCK_FLAG
        header = struct.pack("<HIIQI", flags, self._replica_id, 0, FIRST_OFFSET, len(encoded))
        self._connection.send_command(_COM_BINLOG_DUMP_GTID, header + encoded)

    def read_event(self) -> bytes:
        payload = self.buffer.read_payload()
        if payload[0]:
            raise EndOfStreamError(f"{self._connection.context.label} has ended the stream of its binary log")
        return payload[1:]


def parse_checksum_size(format_event: bytes) -> int:
    """Return the size of the checksum of each event that follows `format_event`."""
    return 4 * (format_event[-5] == 1)


def parse_file_name(rotation_event: bytes, checksum_size: int) -> str:
    return rotation_event[HEADER.size + 8 : len(rotation_event) - checksum_size].decode()
