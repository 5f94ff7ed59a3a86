"""Detection of a failover that leaves the session's connections to the former primary open."""

import threading
from contextlib import suppress

import psycopg

from crossfeed.model.errors import CrossfeedError, TransientError
from crossfeed.sources.postgres.connection import (
    OTHER_HOST_TIMEOUT_SECONDS,
    ConnectionPool,
    has_several_hosts,
    list_addresses,
    probe_server,
)

_PROBE_INTERVAL_SECONDS = 5.0


class PrimaryMonitor:
    """Probes the URL's hosts until `pool` is closed. It has a thread, so a silent host delays no batch."""

    def __init__(self, pool: ConnectionPool) -> None:
        self._pool = pool
        self._other_address: dict[str, str] | None = None
        threading.Thread(target=self._probe_periodically, name="postgres-primary", daemon=True).start()

    def check_primary(self) -> None:
        """Raise `TransientError` if a probe has found another primary than the pool's server."""
        if address := self._other_address:
            raise TransientError(
                f"{self._pool.context.label}: both the connected server and another one at "
                f"{address['host']}:{address['port']} accept writes"
            )

    def _probe_periodically(self) -> None:
        context = self._pool.context
        while not self._pool.cancelled.wait(_PROBE_INTERVAL_SECONDS):
            with suppress(psycopg.Error):  # No host name can be resolved.
                # A single host can be a proxy or a DNS name that leads to the new primary.
                for overrides in list_addresses(context) if has_several_hosts(context) else [{}]:
                    self._probe_host(overrides)

    def _probe_host(self, overrides: dict[str, str]) -> None:
        pool = self._pool
        with suppress(CrossfeedError, psycopg.Error):  # A standby, or an unreachable host.
            start_time, address = probe_server(
                pool.context, pool.cancelled, connect_timeout=OTHER_HOST_TIMEOUT_SECONDS, **overrides
            )
            if start_time not in (None, pool.server_start_time):
                self._other_address = address
