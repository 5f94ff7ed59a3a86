"""The hosts of a URL that has several, and how much of the primary's log each one has flushed.

A standby reports that itself, to any role. If capture cannot reach it, the primary may show its progress: to
any role by the slot that the standby named earlier, and with `pg_monitor` by the standby's address.
"""

import threading
from collections.abc import Mapping, Sequence
from contextlib import suppress

import psycopg
from psycopg.conninfo import conninfo_attempts, conninfo_to_dict

from crossfeed.model.errors import CrossfeedError
from crossfeed.sources.postgres.client.connection import (
    OTHER_HOST_TIMEOUT_SECONDS,
    Connection,
    ConnectionPool,
    open_connection,
)
from crossfeed.sources.postgres.failover.standby import Standby, StandbyState

_ADDRESS_KEYS = ("host", "hostaddr", "port")
# After a restart, the received LSN begins at the start of a WAL segment, and can precede the replayed one.
_STANDBY_QUERY = """
SELECT greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0',
    current_setting('primary_slot_name')
WHERE pg_is_in_recovery()
"""
# Clients that are no standbys, such as pg_receivewal, report no replay_lsn or have a logical slot.
_SENDER_QUERY = """
SELECT coalesce(
    (SELECT restart_lsn FROM pg_replication_slots WHERE slot_name = %s AND slot_type = 'physical' AND active),
    (SELECT min(flush_lsn) FROM pg_stat_replication
     WHERE host(client_addr) = ANY(%s) AND replay_lsn IS NOT NULL
       AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE active_pid = pid AND slot_type = 'logical')
     HAVING count(*) >= %s)) - '0/0'
"""


class UrlHost(Standby):
    """One entry of the URL's host list.

    Attributes:
        addresses: The libpq parameters that select each address, as of the last `resolve_addresses`.
        is_primary: Whether it has led to the pool's server.
        is_unreachable: Whether it failed to answer the last probe.
        is_lost: Whether it is unreachable and does not stream from the primary, so may have been promoted.
    """

    def __init__(
        self, pool: ConnectionPool, parameters: dict[str, str], states: Mapping[str, StandbyState]
    ) -> None:
        name = f"{parameters['host'] or parameters['hostaddr']}:{parameters['port']}".removesuffix(":")
        super().__init__(name, states.get(name))
        self.is_primary = self.is_unreachable = self.is_lost = False
        self.addresses: list[dict[str, str]] = []
        self._pool = pool
        self._parameters = parameters
        self._connection: Connection | None = None
        self._lock = threading.Lock()

    @property
    def ip_addresses(self) -> set[str]:
        return {address["hostaddr"] for address in self.addresses}

    @property
    def is_connected(self) -> bool:
        return self._connection is not None

    def is_host_of(self, connection: Connection) -> bool:
        return all(value in ("", str(getattr(connection.info, k))) for k, value in self._parameters.items())

    def resolve_addresses(self) -> None:
        try:
            attempts = conninfo_attempts(dict(self._parameters))
        except psycopg.OperationalError:
            attempts = []
        self.addresses = [{key: str(attempt[key]) for key in _ADDRESS_KEYS} for attempt in attempts]

    def fetch_flush_lsn(self) -> int | None:
        """Ask the host itself. Return None unless it answers as a standby."""
        with self._lock, suppress(CrossfeedError, psycopg.Error):
            self._connection = self._connection or open_connection(
                self._pool.context,
                self._pool.cancelled,
                connect_timeout=OTHER_HOST_TIMEOUT_SECONDS,
                target_session_attrs="standby",
                **self._parameters,
            )
            if rows := self._connection.query(_STANDBY_QUERY, timeout=OTHER_HOST_TIMEOUT_SECONDS):
                [(lsn, self.slot_name)] = rows
                return int(lsn)
        self.close()
        return None

    def fetch_sender_lsn(self, standbys: Sequence["UrlHost"]) -> int | None:
        """Ask the primary. Return None unless it shows a WAL sender for this one of the URL's `standbys`."""
        host_count = sum(bool(host.ip_addresses & self.ip_addresses) for host in standbys)
        # A cascading standby's slot is on another server, and may have the name of one on the primary.
        slot_name = self.slot_name if sum(host.slot_name == self.slot_name for host in standbys) == 1 else ""
        with self._pool.acquire_reserved() as connection:
            [(lsn,)] = connection.query(_SENDER_QUERY, [slot_name, list(self.ip_addresses), host_count])
        return None if lsn is None else int(lsn)

    def close(self) -> None:
        with self._lock:
            if self._connection:
                self._connection.close()
            self._connection = None


def list_url_hosts(pool: ConnectionPool, states: Mapping[str, StandbyState]) -> list[UrlHost]:
    """Return the URL's hosts. libpq applies a single port to all of them."""
    parameters = conninfo_to_dict(pool.context.url)
    lists = {key: str(parameters.get(key, "")).split(",") for key in _ADDRESS_KEYS}
    return [
        UrlHost(pool, {key: values[index % len(values)] for key, values in lists.items()}, states)
        for index in range(max(map(len, lists.values())))
    ]
