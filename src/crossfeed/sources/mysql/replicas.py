"""The replicas that the URL lists, and how much of the primary's log each has applied.

A primary reports its replicas, but not their positions, so capture has to ask each of them. It connects only
to listed hosts. What a replica has merely received does not count, since `RESET REPLICA` discards it.
"""

from contextlib import closing
from typing import NamedTuple

from crossfeed.model.errors import ConfigError, CrossfeedError
from crossfeed.sources.mysql.connection import Connection, ServerIdentity
from crossfeed.sources.mysql.log.gtids import GtidSet, MariaDbGtidSet, MySqlGtidSet
from crossfeed.sources.mysql.server import BinlogPosition, fetch_replica_status

_SOURCE_UUID_INDEX, _EXECUTED_FILE_INDEX, _EXECUTED_OFFSET_INDEX = 40, 9, 21


class Progress(NamedTuple):
    """What a replica has applied. `offset` is in the primary's log, or 0 if that is not its source."""

    gtids: GtidSet
    offset: int

    def includes(self, offset: int, gtids: GtidSet) -> bool:
        """Return whether it has the primary's log up to `offset`, whose transactions are `gtids`."""
        return self.gtids.includes(gtids) if gtids.is_complete else self.offset >= offset


def fetch_progress(connection: Connection, primary: ServerIdentity, needs_offset: bool) -> Progress:
    if connection.server.is_mariadb != primary.is_mariadb:
        raise ConfigError(f"{connection.context.label}: MySQL's and MariaDB's GTIDs cannot be compared")
    if primary.is_mariadb:
        [(applied, logged)] = connection.query("SELECT @@gtid_slave_pos, @@gtid_binlog_state")
        gtids = MariaDbGtidSet(applied)
        for key, number in MariaDbGtidSet(logged).numbers.items():
            gtids.numbers[key] = max(number, gtids.numbers.get(key, 0))
        return Progress(gtids, 0)
    if not needs_offset:
        return Progress(MySqlGtidSet(connection.query("SELECT @@global.gtid_executed")[0][0]), 0)
    offsets = (
        BinlogPosition(row[_EXECUTED_FILE_INDEX], row[_EXECUTED_OFFSET_INDEX]).offset
        for row in fetch_replica_status(connection)
        if row[_SOURCE_UUID_INDEX] == primary.origin and row[_EXECUTED_FILE_INDEX]
    )
    return Progress(MySqlGtidSet(""), max(offsets, default=0))


def list_replica_warnings(connection: Connection) -> list[str]:
    """Name each replica for which capture cannot wait."""
    warnings, listed_ids = [], set()
    for address in connection.url.replica_addresses:
        try:
            with closing(Connection(connection.context, address)) as other:
                listed_ids.add(other.query("SELECT @@server_id")[0][0])
                fetch_progress(other, connection.server, needs_offset=True)
        except CrossfeedError as error:
            warnings.append(
                f"Capture cannot wait for the replica {address}, so a failover to it can remove served rows: "
                f"{error.message}. Let the URL's user connect to it, or remove it from the URL's replicas."
            )
    fix = "add ?replicas=HOST:PORT,... to the URL, with every server that can be promoted."
    has_new_syntax = not connection.server.is_mariadb and connection.server.version >= (8, 0, 22)
    try:
        rows = connection.query("SHOW REPLICAS" if has_new_syntax else "SHOW SLAVE HOSTS")
    except ConfigError:  # MariaDB needs REPLICATION MASTER ADMIN.
        unlisted = (
            "The user may not list the server's replicas. If it has any, a failover can remove served rows"
        )
        return warnings if connection.url.replica_addresses else [f"{unlisted}. To wait for them, {fix}"]
    return warnings + [
        f"Capture cannot wait for the replica with server_id {server_id} ({host or '?'}:{port}), "
        f"so a failover to it can remove served rows. To wait for it, {fix}"
        for server_id, host, port, *_ in rows
        if server_id not in listed_ids
    ]
