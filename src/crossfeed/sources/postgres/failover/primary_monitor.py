"""Detection of a failover that leaves the session's connections to the former primary open.

Another primary ends the session. A host that neither answers nor streams from the connected server may be
one too, or just a dead standby. So the log goes on, and its lag is unknown.
"""

import threading
from collections.abc import Mapping
from contextlib import suppress

import psycopg

from crossfeed.model.errors import CrossfeedError, TransientError
from crossfeed.sources.postgres.client.connection import (
    OTHER_HOST_TIMEOUT_SECONDS,
    ConnectionPool,
    has_several_hosts,
    probe_server,
)
from crossfeed.sources.postgres.client.transactions import emit_barrier, fetch_flush_lsn
from crossfeed.sources.postgres.failover.url_hosts import StandbyState, UrlHost, list_url_hosts

_PROBE_INTERVAL_SECONDS = 5.0


class PrimaryMonitor:
    """Probes the URL's hosts until `pool` is closed. It has a thread, so a silent host delays no batch.

    Attributes:
        hosts: Empty if the URL has only one.
        has_probed: Set once `hosts` have been probed.
    """

    def __init__(self, pool: ConnectionPool, states: Mapping[str, StandbyState]) -> None:
        self.hosts = list_url_hosts(pool, states) if has_several_hosts(pool.context) else []
        self.has_probed = threading.Event()
        self._pool = pool
        self._other_address: dict[str, str] | None = None
        self._previous_lsn = 0  # The primary's LSN at the end of the previous probe.
        with pool.acquire_reserved() as connection:
            for host in self.hosts:
                host.is_primary = host.is_host_of(connection)
        threading.Thread(target=self._probe_periodically, name="postgres-primary", daemon=True).start()

    def check_primary(self) -> None:
        """Raise `TransientError` if a probe has found another primary than the pool's server."""
        if address := self._other_address:
            raise TransientError(
                f"{self._pool.context.label}: both the connected server and another one at "
                f"{address['host']}:{address['port']} accept writes"
            )

    def list_standbys(self) -> list[UrlHost]:
        """Return the hosts that do not lead to the pool's server."""
        return [host for host in self.hosts if not host.is_primary]

    def get_standby_states(self) -> dict[str, StandbyState]:
        return {host.name: StandbyState(host.is_awaited, host.slot_name) for host in self.list_standbys()}

    def describe_unknown_lag(self) -> str:
        """Implements `SourceSession.describe_unknown_lag`."""
        names = ", ".join(host.name for host in self.list_standbys() if host.is_lost)
        return names and (
            f"{self._pool.context.label}: the lag is unknown, because {names} in the URL neither answers nor "
            "streams from the connected primary, and may have been promoted"
        )

    def _probe_periodically(self) -> None:
        if not self.hosts:
            self.has_probed.set()
            # A single host can be a proxy or a DNS name that leads to the new primary.
            while not self._pool.cancelled.wait(_PROBE_INTERVAL_SECONDS):
                self._probe_address({})
            return
        while not self._pool.cancelled.is_set():
            with suppress(CrossfeedError):  # The log's thread reports a failure of the primary.
                self._probe_hosts()
            self.has_probed.set()
            self._pool.cancelled.wait(_PROBE_INTERVAL_SECONDS)
        for host in self.hosts:
            host.close()

    def _probe_hosts(self) -> None:
        for host in self.hosts:
            host.resolve_addresses()
        answering_hosts = [host for host in self.hosts if self._probe_host(host)]
        has_sender = False
        for host in self.list_standbys():
            lsn = host.fetch_flush_lsn() if host in answering_hosts or host.is_connected else None
            host.is_unreachable = lsn is None
            if host.is_unreachable:
                lsn = host.fetch_sender_lsn(self.list_standbys())
                has_sender |= lsn is not None
            has_caught_up = lsn is not None and lsn >= max(self._previous_lsn, host.missed_lsn)
            host.is_lost = host.is_unreachable and not has_caught_up
            # The first probe has no LSN to compare with.
            if has_caught_up and (self._previous_lsn or host.is_new):
                host.is_awaited = True
        with self._pool.acquire_reserved() as connection:
            # A WAL sender outlives its standby by wal_sender_timeout. Only new WAL shows the difference.
            self._previous_lsn = emit_barrier(connection) if has_sender else fetch_flush_lsn(connection)

    def _probe_host(self, host: UrlHost) -> bool:
        """Return whether an address of `host` answers as a standby."""
        start_times = [self._probe_address(item | {"target_session_attrs": "any"}) for item in host.addresses]
        host.is_primary |= self._pool.server_start_time in start_times
        return None in start_times

    def _probe_address(self, overrides: dict[str, str]) -> object:
        """Return the start time of a primary, None for a standby, and False if the connection fails."""
        pool = self._pool
        try:
            start_time, address = probe_server(
                pool.context, pool.cancelled, connect_timeout=OTHER_HOST_TIMEOUT_SECONDS, **overrides
            )
        except (CrossfeedError, psycopg.Error):
            return False
        if start_time not in (None, pool.server_start_time):
            self._other_address = address
        return start_time
