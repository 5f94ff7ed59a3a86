"""The replication slot, and the checks that its log continues from a checkpoint.

PostgreSQL starts a stream at the slot's `confirmed_flush_lsn` if that is past the requested LSN, and
reports no error. An LSN also identifies a state only within one cluster and one history of timelines.
`restores` detects a server that was restored from a file system snapshot, which keeps both.
"""

import time

import msgspec

from crossfeed.model.errors import LogGapError, TransientError
from crossfeed.sources.postgres.client.connection import (
    LONG_TIMEOUT_SECONDS,
    RESPONSE_TIMEOUT_SECONDS,
    Connection,
)
from crossfeed.sources.postgres.client.names import get_copy_prefix, get_object_name
from crossfeed.sources.postgres.client.transactions import format_lsn, parse_lsn

_SLOT_SELECTION = (
    "FROM pg_replication_slots WHERE slot_name = %s AND (database = current_database() OR NOT %s)"
)
_FAILOVER_SLOTS_VERSION = 170000
_FAILOVER_HINT = (
    "To survive a failover, set sync_replication_slots on the standby and "
    "synchronized_standby_slots on the primary (PostgreSQL 17 or later)."
)


class LogIdentity(msgspec.Struct, frozen=True):
    """A cluster, its timeline, and the LSN at which each ancestor of that timeline ended."""

    system_identifier: str
    timeline: int
    timeline_ends: dict[int, int]


def identify_log(replication: Connection) -> tuple[LogIdentity, int]:
    """Return the identity of the server's log, and the LSN of its end."""
    [(system_identifier, timeline, end_lsn, _)] = replication.query("IDENTIFY_SYSTEM")
    timeline_ends = {}
    if int(timeline) > 1:
        [(_, history)] = replication.query(f"TIMELINE_HISTORY {timeline}")
        entries = (line.split() for line in history.splitlines() if line[:1].isdigit())
        timeline_ends = {int(entry[0]): parse_lsn(entry[1]) for entry in entries}
    return LogIdentity(system_identifier, int(timeline), timeline_ends), parse_lsn(end_lsn)


def check_former_primary(label: str, stored: LogIdentity, current: LogIdentity) -> None:
    """Raise `TransientError` if the `stored` log's server was promoted from the `current` timeline."""
    if current.system_identifier == stored.system_identifier and current.timeline in stored.timeline_ends:
        raise TransientError(
            f"{label}: the URL leads to a former primary on timeline {current.timeline}, and the checkpoint "
            f"is on timeline {stored.timeline}",
            "Start the current primary. To repair the views from the former one, list only that in the URL.",
        )


def check_log_identity(label: str, stored: LogIdentity, lsn: int, current: LogIdentity, end_lsn: int) -> None:
    """Raise `LogGapError` unless the `current` log equals the `stored` log up to `lsn`."""
    if current.system_identifier != stored.system_identifier:
        raise LogGapError(
            f"{label}: the server has system identifier {current.system_identifier}, but the checkpoint is "
            f"from {stored.system_identifier}",
            "Check that the source's URL names the same server as before.",
        )
    current_ends = current.timeline_ends | {current.timeline: end_lsn}
    has_same_ancestors = stored.timeline_ends.items() <= current.timeline_ends.items()
    if not has_same_ancestors or current_ends.get(stored.timeline, 0) < lsn:
        raise LogGapError(
            f"{label}: the server's timeline {current.timeline} has diverged from the checkpoint "
            f"{format_lsn(lsn)} on timeline {stored.timeline}",
            _FAILOVER_HINT,
        )


def check_slot(connection: Connection, lsn: int) -> int:
    """Return the slot's confirmed LSN. Raise `LogGapError` unless it offers every transaction after `lsn`."""
    name = get_object_name(connection.context)
    prefix = f"{connection.context.label}: replication slot {name}"
    rows = connection.query(
        "SELECT to_jsonb(s) FROM pg_replication_slots s "
        "WHERE slot_name = %s AND database = current_database()",
        [name],
    )
    if not rows:
        raise LogGapError(f"{prefix} does not exist", _FAILOVER_HINT)
    slot = rows[0][0]
    if slot["wal_status"] == "lost" or slot.get("invalidation_reason"):
        raise LogGapError(
            f"{prefix} is lost ({slot.get('invalidation_reason') or 'wal_removed'})",
            "Raise max_slot_wal_keep_size and idle_replication_slot_timeout to prevent this.",
        )
    confirmed_lsn = slot["confirmed_flush_lsn"]
    if slot["plugin"] != "pgoutput" or confirmed_lsn is None or parse_lsn(confirmed_lsn) > lsn:
        raise LogGapError(
            f"{prefix} continues from {confirmed_lsn}, past the checkpoint {format_lsn(lsn)}: it was "
            "recreated, or another client has advanced it"
        )
    return parse_lsn(confirmed_lsn)


def restarts_before(connection: Connection, lsn: int) -> bool:
    """Return whether a new reader of the slot would decode WAL from before `lsn`."""
    query = "SELECT 1 FROM pg_replication_slots WHERE slot_name = %s AND restart_lsn < %s::pg_lsn"
    return bool(connection.query(query, [get_object_name(connection.context), format_lsn(lsn)]))


def build_divergence_error(label: str, lsn: int) -> LogGapError:
    return LogGapError(
        f"{label}: the server's log has diverged before the checkpoint {format_lsn(lsn)}, as it does when a "
        "snapshot is restored"
    )


def is_slot_active(connection: Connection) -> bool:
    """Return whether a server process holds the slot in this database."""
    parameters = [get_object_name(connection.context), True]
    return bool(connection.query(f"SELECT 1 {_SLOT_SELECTION} AND active", parameters))


def is_slot_in_use(connection: Connection) -> bool:
    """Return whether the slot in this database is streamed or polled."""
    query = (
        "SELECT 1 FROM pg_replication_slots WHERE starts_with(slot_name, %s) "
        "AND database = current_database()"
    )
    return is_slot_active(connection) or bool(connection.query(query, [get_copy_prefix(connection.context)]))


def try_drop_unused_slot(connection: Connection, max_lsn: int | None) -> bool:
    """Drop the slot in this database, unless it is past `max_lsn`. Return whether there is none now.

    Raise `TransientError` while it is streamed or polled. That reader may be a dead connection of this
    pipeline, or another pipeline with its id. Only the latter advances, so it gets a commit to advance past.
    """
    name = get_object_name(connection.context)
    rows = connection.query(
        "SELECT confirmed_flush_lsn::text, active OR EXISTS (SELECT FROM pg_replication_slots "
        f"WHERE starts_with(slot_name, %s) AND database = current_database()) {_SLOT_SELECTION}",
        [get_copy_prefix(connection.context), name, True],
    )
    for confirmed_lsn, is_in_use in rows:
        if max_lsn is not None and confirmed_lsn and parse_lsn(confirmed_lsn) > max_lsn:
            return False
        if is_in_use:
            connection.query("SELECT pg_current_xact_id()")
            raise TransientError(f"replication slot {name} is in use")
        connection.query("SELECT pg_drop_replication_slot(%s)", [name])
    return True


def release_slot(connection: Connection, keeps_other_databases: bool = False) -> None:
    """End the server process that holds the slot, and wait until the slot is inactive."""
    deadline = time.monotonic() + RESPONSE_TIMEOUT_SECONDS
    while connection.query(
        f"SELECT pg_terminate_backend(active_pid) {_SLOT_SELECTION} AND active",
        [get_object_name(connection.context), keeps_other_databases],
    ):
        connection.check_deadline(deadline)
        time.sleep(0.02)


def drop_slot(connection: Connection, keeps_other_databases: bool = False) -> None:
    release_slot(connection, keeps_other_databases)
    connection.query(
        f"SELECT pg_drop_replication_slot(slot_name) {_SLOT_SELECTION}",
        [get_object_name(connection.context), keeps_other_databases],
    )


def create_slot(replication: Connection) -> int:
    """Create the slot and return its first LSN. The server first waits for open transactions to end."""
    has_failover = replication.info.server_version >= _FAILOVER_SLOTS_VERSION
    options = "(SNAPSHOT 'nothing', FAILOVER true)" if has_failover else "NOEXPORT_SNAPSHOT"
    statement = f"CREATE_REPLICATION_SLOT {get_object_name(replication.context)} LOGICAL pgoutput {options}"
    subject = (
        "open write transactions to end, to create the slot (see pg_stat_activity and pg_prepared_xacts)"
    )
    with replication.context.waits.track(subject):
        return parse_lsn(replication.query(statement, timeout=LONG_TIMEOUT_SECONDS)[0][1])
