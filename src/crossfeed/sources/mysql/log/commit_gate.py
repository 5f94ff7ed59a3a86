"""When the transactions that the log has delivered are visible to queries.

A server sends a transaction as soon as it is in the binary log, and InnoDB commits it afterwards.
Semi-synchronous replication puts its whole wait between the two. A checkpoint in that time would serve a row
before its source does, and a backfill from it would miss the transaction both in its chunks and in the log.

| Server | A transaction is still committing while |
|---|---|
| MySQL with GTIDs | its GTID is in `gtid_owned` |
| MySQL without | the Performance Schema shows it as active, with a GTID assigned |
| MariaDB | `binlog_snapshot_position` precedes its end, or `XA RECOVER` lists it |
"""

from collections.abc import Collection

from crossfeed.model.errors import ConfigError
from crossfeed.sources.mysql.connection import Connection
from crossfeed.sources.mysql.log.gtids import GtidSet, MySqlGtidSet
from crossfeed.sources.mysql.log.statements import format_xid
from crossfeed.sources.mysql.server import BinlogPosition

_COMMITS_QUERY = """
SELECT concat(thread_id, '/', event_id) FROM performance_schema.events_transactions_current
WHERE state = 'ACTIVE' AND gtid <> 'AUTOMATIC' AND (xa_state IS NULL OR xa_state <> 'PREPARED')
UNION ALL SELECT concat(thread_id, '/', event_id) FROM performance_schema.events_statements_current
WHERE event_name = 'statement/sql/xa_commit' AND end_event_id IS NULL
UNION ALL SELECT 'instrumented' FROM performance_schema.events_transactions_current
WHERE thread_id = (SELECT thread_id FROM performance_schema.threads WHERE processlist_id = connection_id())
"""


class CommitBarrier:
    """The commits that were in the log when this was created.

    Args:
        commit_offset: The end of the last of them that has an XID event.
        xids: Those of them that are an `XA COMMIT`.
        gtids: Includes all of their GTIDs. None if those are unknown.
    """

    def __init__(self, commit_offset: int, xids: Collection[str], gtids: GtidSet | None) -> None:
        self._commit_offset, self._xids, self._gtids = commit_offset, set(xids), gtids
        self._committing: set[str] | None = None

    def is_passed(self, connection: Connection) -> bool:
        if connection.server.is_mariadb:
            if self._xids:
                rows = connection.query("XA RECOVER")
                self._xids &= {_format_recovered_xid(*row) for row in rows}
            return not self._xids and fetch_committed_position(connection).offset >= self._commit_offset
        committing = self._list_committing(connection)
        self._committing = committing if self._committing is None else committing & self._committing
        return not self._committing

    def _list_committing(self, connection: Connection) -> set[str]:
        [(mode, owned_text)] = connection.query("SELECT @@gtid_mode, @@global.gtid_owned")
        if mode != "ON":
            return _list_anonymous_commits(connection)
        owned = set()
        for server_uuid, *items in (item.strip().split(":") for item in owned_text.split(",") if item):
            for number in (item.partition("#")[0] for item in items if "#" in item):
                # A replica owns a GTID from the start of its transaction, which may be long.
                if not isinstance(self._gtids, MySqlGtidSet) or self._gtids.may_contain(
                    server_uuid, int(number)
                ):
                    owned.add(f"{server_uuid}:{number}")
        return owned


def fetch_committed_position(connection: Connection) -> BinlogPosition:
    """Return the end of the last transaction that MariaDB has made visible."""
    status = dict(connection.query("SHOW STATUS LIKE 'binlog_snapshot_%'"))
    return BinlogPosition(status["Binlog_snapshot_file"], int(status["Binlog_snapshot_position"]))


def _format_recovered_xid(format_id: int, global_length: int, branch_length: int, data: str | bytes) -> str:
    return format_xid(format_id, global_length, data.encode() if isinstance(data, str) else data)


def _list_anonymous_commits(connection: Connection) -> set[str]:
    try:
        # This connection's own transaction shows that the instrument and its consumer are on.
        connection.query("START TRANSACTION")
        commits = {name for (name,) in connection.query(_COMMITS_QUERY)}
        connection.query("COMMIT")
    except ConfigError:
        commits = set()
    if "instrumented" not in commits:
        raise ConfigError(
            f"{connection.context.label}: gtid_mode is not ON, and the Performance Schema's transactions "
            "cannot be read, so nothing shows when a logged transaction becomes visible",
            "Set enforce_gtid_consistency and gtid_mode to ON. Or keep performance_schema on, and run: "
            f"GRANT SELECT ON performance_schema.* TO {connection.server.account};",
        )
    return commits - {"instrumented"}
