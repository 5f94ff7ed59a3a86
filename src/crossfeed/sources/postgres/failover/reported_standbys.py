"""The standbys that the primary reports, whether or not the URL lists them. Capture never connects to one.

Any role sees a physical slot's `restart_lsn`, which is what its standby has flushed. The progress of a
standby without a slot shows only with `pg_monitor`.

An archiver is never promoted, and flushes only whole WAL segments, so waiting for it would stop the views.
With `pg_monitor` it is recognized by its missing `replay_lsn`. Otherwise only its LSN shows it, so a client
counts once it has reported one inside a segment.
"""

import threading
import time
from collections.abc import Collection, Mapping
from typing import NamedTuple

from crossfeed.sources.postgres.client.connection import Connection
from crossfeed.sources.postgres.failover.standby import Standby, StandbyState

# The WAL sender of a standby has no database. A slot keeps its LSN while its standby is disconnected.
_SENDERS_QUERY = """
WITH senders AS (
    SELECT pid, r.application_name, host(r.client_addr) AS address, r.state, flush_lsn, replay_lsn
    FROM pg_stat_replication r JOIN pg_stat_activity a USING (pid) WHERE datid IS NULL
), slots AS (
    SELECT slot_name::text, active_pid, restart_lsn FROM pg_replication_slots
    WHERE slot_type = 'physical' AND NOT temporary
)
SELECT coalesce('slot ' || slot_name, concat_ws(' at ', application_name, address)), coalesce(slot_name, ''),
    coalesce(restart_lsn, flush_lsn) - '0/0',
    pid IS NOT NULL AND application_name <> ALL(%s) AND CASE
        WHEN state IS NOT NULL THEN replay_lsn IS NOT NULL
        ELSE mod(restart_lsn - '0/0', pg_size_bytes(current_setting('wal_segment_size'))) IS DISTINCT FROM 0
    END
FROM slots FULL JOIN senders ON pid = active_pid
ORDER BY 3 DESC NULLS LAST
"""
# The default names of backup tools, and of Neon's storage.
_OTHER_CLIENT_NAMES = [
    "pg_basebackup",
    "pg_receivewal",
    "barman_receive_wal",
    "barman_streaming_backup",
    "walproposer",
]
_MISSING_STANDBY_SECONDS = 300.0


class Sender(NamedTuple):
    """A physical slot or WAL sender. `flush_lsn` is None if the role may not see it."""

    slot_name: str
    flush_lsn: int | None
    is_streaming_standby: bool


def fetch_senders(connection: Connection) -> dict[str, Sender]:
    """Return them by name. Those with equal names are numbered, from the furthest one."""
    senders: dict[str, Sender] = {}
    for name, slot_name, lsn, is_streaming_standby in connection.query(_SENDERS_QUERY, [_OTHER_CLIENT_NAMES]):
        unique_name = (
            name if name not in senders else f"{name} ({sum(key.startswith(name) for key in senders) + 1})"
        )
        senders[unique_name] = Sender(slot_name, None if lsn is None else int(lsn), is_streaming_standby)
    return senders


def list_standby_warnings(connection: Connection, other_host_count: int) -> list[str]:
    """Name the standbys whose progress is hidden, unless the URL's other hosts can account for all."""
    senders = {name: item for name, item in fetch_senders(connection).items() if item.is_streaming_standby}
    names = ", ".join(name for name, item in senders.items() if item.flush_lsn is None)
    if not names or len(senders) <= other_host_count:
        return []
    return [
        f"Capture cannot wait for standby {names}, unless the URL lists it, so a failover to it can remove "
        "served rows. Add its host to the URL, give it a slot with primary_slot_name, or grant pg_monitor to "
        "this role."
    ]


class ReportedStandbys:
    """Any thread may call the methods. `states` is an earlier session's `get_states`.

    Attributes:
        max_streaming_count: The most standbys that have recently streamed, with or without a known progress.
        is_standby_missing: Whether fewer streamed at the last `fetch_flush_lsns`.
    """

    def __init__(self, states: Mapping[str, StandbyState]) -> None:
        self._standbys = {name: Standby(name, state) for name, state in states.items()}
        self._lock = threading.Lock()
        self.max_streaming_count, self.is_standby_missing = 0, False
        self._complete_at = time.monotonic()

    def list_standbys(self, excluded_slot_names: Collection[str]) -> list[Standby]:
        standbys = self._standbys.values()
        return [item for item in standbys if not (item.slot_name and item.slot_name in excluded_slot_names)]

    def get_states(self) -> dict[str, StandbyState]:
        return {name: standby.get_state() for name, standby in self._standbys.items()}

    def fetch_flush_lsns(self, connection: Connection) -> dict[Standby, int | None]:
        """Also add new standbys, and forget dropped slots and the skipped standbys that have left."""
        with self._lock:
            senders = fetch_senders(connection)
            self._count_streaming_standbys(senders.values())
            standbys = {
                name: item
                for name, item in self._standbys.items()
                if name in senders or (item.is_awaited and not item.slot_name)
            }
            for name, sender in senders.items():
                if name not in standbys and sender.is_streaming_standby and sender.flush_lsn is not None:
                    standbys[name] = Standby(name, None)
                    standbys[name].slot_name = sender.slot_name
            self._standbys = standbys
        return {item: senders[name].flush_lsn if name in senders else None for name, item in standbys.items()}

    def _count_streaming_standbys(self, senders: Collection[Sender]) -> None:
        count, now = sum(item.is_streaming_standby for item in senders), time.monotonic()
        if count >= self.max_streaming_count or now - self._complete_at > _MISSING_STANDBY_SECONDS:
            self.max_streaming_count, self._complete_at = count, now
        self.is_standby_missing = count < self.max_streaming_count
