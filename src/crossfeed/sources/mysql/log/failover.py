"""The position at which another server's binary log continues the captured one.

The captured rows are that server's rows at a position only if its log up to there has exactly the captured
transactions. That it has all of them is not enough. A transaction that a replica once ran itself precedes
captured ones in its log, so it can be neither applied after them nor skipped.

| Server | The position | No other transaction precedes a captured one, if |
|---|---|---|
| MySQL | The start of the first transaction that was not captured | none that was captured follows it |
| MariaDB | The end of the last captured one | `gtid_binlog_state` there equals the captured one |

The session tests MySQL's condition while it reads up to the head, before its first checkpoint.

Equal GTIDs do not prove equal rows either. Operators hide a replica's own transaction by committing an empty
one with its GTID on the primary. So a server's own transactions count only if capture has seen their rows.
"""

import struct
from collections.abc import Iterator, Set
from contextlib import suppress

from crossfeed.model.errors import LogGapError, TransientError
from crossfeed.sources.mysql.connection import Connection
from crossfeed.sources.mysql.log import event_kernels as events
from crossfeed.sources.mysql.log.event_stream import (
    FIRST_OFFSET,
    HEADER,
    EndOfStreamError,
    EventStream,
    parse_checksum_size,
    parse_file_name,
)
from crossfeed.sources.mysql.log.gtids import GtidSet, MariaDbGtidSet, MySqlGtidSet, fetch_gtid_set
from crossfeed.sources.mysql.server import BinlogPosition, fetch_head, fetch_settings

OTHER_TRANSACTIONS_CAUSE = "whose log does not begin with exactly the transactions that were captured"
_GTID_LIST, _GTID_COUNT_MASK, _UNTIL_REACHED_FLAG = 163, (1 << 28) - 1, 1 << 28


def describe_server(connection: Connection) -> str:
    return f"{connection.context.label}: the URL leads to the server {connection.server.server_id}"


def find_continuation(connection: Connection, gtids: GtidSet, unseen_origins: Set[str]) -> BinlogPosition:
    """Return the position that corresponds to the captured `gtids`. This uses up `connection`.

    `unseen_origins` are the servers of which `gtids` has a transaction whose rows capture may not have seen.
    """
    prefix, settings = describe_server(connection), fetch_settings(connection)
    if not str(gtids) or not settings.logs_replicated_changes or settings.get("gtid_mode", "ON") != "ON":
        raise LogGapError(f"{prefix}, whose log cannot be matched by GTIDs with the captured one")
    if not fetch_gtid_set(connection).includes(gtids):
        if settings["read_only"] != "OFF":
            raise TransientError(
                f"{prefix}, a read-only replica that lacks transactions which were captured",
                "Wait until it has applied them, or promote it.",
            )
        raise LogGapError(f"{prefix}, which lacks transactions that were captured")
    if connection.server.origin in unseen_origins:
        raise LogGapError(f"{prefix}, whose own earlier transactions the captured server may have skipped")
    if isinstance(gtids, MySqlGtidSet):
        return _find_first_other_transaction(connection, gtids)
    assert isinstance(gtids, MariaDbGtidSet)
    return _find_equal_state(connection, gtids)


def _find_first_other_transaction(connection: Connection, gtids: MySqlGtidSet) -> BinlogPosition:
    head, stream = fetch_head(connection), EventStream(connection)
    stream.request_other_transactions(gtids)
    for kind, event, end in _read_events(stream):
        if kind in (events.GTID, events.ANONYMOUS_GTID, events.TAGGED_GTID):
            return BinlogPosition(end.file_name, (end.file_offset - len(event)) % (1 << 32))
    return head


def _find_equal_state(connection: Connection, gtids: MariaDbGtidSet) -> BinlogPosition:
    """For `START SLAVE UNTIL`, the server sends the state of its log at the position that ends the stream."""
    text = gtids.format_position()
    connection.query(
        f"SET @slave_connect_state = '{text}', @slave_until_gtid = '{text}', @slave_gtid_strict_mode = 1"
    )
    stream = EventStream(connection)
    stream.request_events("", FIRST_OFFSET, ends_at_head=True)
    for kind, event, end in _read_events(stream):
        if (
            kind == _GTID_LIST
            and (field := struct.unpack_from("<I", event, HEADER.size)[0]) & _UNTIL_REACHED_FLAG
        ):
            entries = struct.iter_unpack("<IIQ", event[HEADER.size + 4 :][: 16 * (field & _GTID_COUNT_MASK)])
            if {(domain, server_id): number for domain, server_id, number in entries} == gtids.numbers:
                return end
    raise LogGapError(f"{describe_server(connection)}, {OTHER_TRANSACTIONS_CAUSE}")


def _read_events(stream: EventStream) -> Iterator[tuple[int, bytes, BinlogPosition]]:
    """Yield the type, the bytes and the end of each event."""
    file_name, checksum_size = "", stream.checksum_size
    with suppress(EndOfStreamError):
        while event := stream.read_event():
            _, kind, _, _, next_offset, _ = HEADER.unpack_from(event)
            if kind == events.ROTATE:
                file_name = parse_file_name(event, checksum_size)
            elif kind == events.FORMAT_DESCRIPTION:
                checksum_size = parse_checksum_size(event)
            yield kind, event, BinlogPosition(file_name, next_offset)
