"""Detection of a failover that leaves the session's connections to the former primary open.

Another primary ends the session. A host that neither answers nor streams from the connected server may be
one too, or just a dead standby. So the log goes on, and its lag is unknown. The same probes find the standbys
that the commit gate is to wait for.
"""

import threading
import time
from collections import deque
from collections.abc import Collection, Mapping

import psycopg

from crossfeed.model.errors import CrossfeedError, TransientError
from crossfeed.sources.postgres.client.connection import (
    OTHER_HOST_TIMEOUT_SECONDS,
    ConnectionPool,
    has_several_hosts,
    probe_server,
)
from crossfeed.sources.postgres.client.transactions import emit_barrier, fetch_flush_lsn
from crossfeed.sources.postgres.failover.reported_standbys import ReportedStandbys
from crossfeed.sources.postgres.failover.standby import Standby, StandbyState
from crossfeed.sources.postgres.failover.url_hosts import UrlHost, list_url_hosts

_PROBE_INTERVAL_SECONDS = 5.0
_CATCH_UP_PROBE_COUNT = 5
"""A standby that is at most this many probes late is within the commit gate's timeout, so it is awaited."""
_SENDER_TIMEOUT_SECONDS, _SENDER_POLL_SECONDS = 0.5, 0.05


class PrimaryMonitor:
    """Probes the URL's hosts until `pool` is closed. It has a thread, so a silent host delays no batch.

    Attributes:
        hosts: Empty if the URL has only one.
        has_probed: Set once `hosts` and the primary's WAL senders have been probed.
    """

    def __init__(
        self, pool: ConnectionPool, states: Mapping[str, StandbyState], reported: ReportedStandbys
    ) -> None:
        self.hosts = list_url_hosts(pool, states) if has_several_hosts(pool.context) else []
        self.reported = reported
        self.has_probed = threading.Event()
        self._pool = pool
        self._other_address: dict[str, str] | None = None
        self._first_error: CrossfeedError | None = None
        self._probed_lsns = deque([0], _CATCH_UP_PROBE_COUNT)  # The primary's, at the end of each probe.
        with pool.acquire_reserved() as connection:
            for host in self.hosts:
                host.is_primary = host.is_host_of(connection)
        threading.Thread(target=self._probe_periodically, name="postgres-primary", daemon=True).start()

    def check_primary(self) -> None:
        """Raise `TransientError` if a probe has found another primary than the pool's server.

        Also raise the error of a first probe, without which the standbys are unknown.
        """
        if self._first_error and not self.has_probed.is_set():
            raise self._first_error
        if address := self._other_address:
            raise TransientError(
                f"{self._pool.context.label}: both the connected server and another one at "
                f"{address['host']}:{address['port']} accept writes"
            )

    def list_other_hosts(self) -> list[UrlHost]:
        """Return the hosts that do not lead to the pool's server."""
        return [host for host in self.hosts if not host.is_primary]

    def list_standbys(self) -> list[Standby]:
        hosts = self.list_other_hosts()
        return [*hosts, *self.reported.list_standbys({host.slot_name for host in hosts})]

    def get_host_states(self) -> dict[str, StandbyState]:
        return {host.name: host.get_state() for host in self.list_other_hosts()}

    def fetch_flush_lsns(self, standbys: Collection[Standby]) -> dict[Standby, int | None]:
        """Return what each of `standbys` has flushed, or None if that is unknown. Omit the retired ones."""
        lsns: dict[Standby, int | None] = {}
        if not all(isinstance(item, UrlHost) for item in standbys):
            with self._pool.acquire_reserved() as connection:
                lsns = self.reported.fetch_flush_lsns(connection)
        for host in (item for item in standbys if isinstance(item, UrlHost)):
            lsn = None if host.is_unreachable else host.fetch_flush_lsn()
            lsns[host] = lsn or host.fetch_sender_lsn(self.list_other_hosts())
        return {item: lsns[item] for item in standbys if item in lsns}

    def rule_out_promotion(self) -> bool:
        """Return whether each of the URL's other hosts was still a standby after this call began."""
        if not self.hosts:
            return self._confirm_single_host()
        hosts = self.list_other_hosts()
        if hosts and (not self.has_probed.is_set() or self._other_address or self.describe_unknown_lag()):
            return False
        for host in hosts:
            host.is_unreachable = host.is_unreachable or host.fetch_flush_lsn() is None
        if not (unreachable_hosts := [host for host in hosts if host.is_unreachable]):
            return True
        with self._pool.acquire_reserved() as connection:
            lsn = emit_barrier(connection)
        deadline = time.monotonic() + _SENDER_TIMEOUT_SECONDS
        while any((host.fetch_sender_lsn(hosts) or 0) < lsn for host in unreachable_hosts):
            if self._pool.cancelled.wait(_SENDER_POLL_SECONDS) or time.monotonic() > deadline:
                return False
        return True

    def describe_unknown_lag(self) -> str:
        """Implements `SourceSession.describe_unknown_lag`."""
        names = ", ".join(host.name for host in self.list_other_hosts() if host.is_lost)
        return names and (
            f"{self._pool.context.label}: the lag is unknown, because {names} in the URL neither answers nor "
            "streams from the connected primary, and may have been promoted"
        )

    def _confirm_single_host(self) -> bool:
        """A standby that no longer streams may have been promoted, and the host name may lead to it."""
        if self.reported.max_streaming_count:
            with self._pool.acquire_reserved() as connection:
                self.reported.fetch_flush_lsns(connection)
            if self.reported.is_standby_missing:
                self._probe_address({})
        return not self._other_address

    def _probe_periodically(self) -> None:
        while not self._pool.cancelled.is_set():
            try:
                self._probe_standbys()
                self.has_probed.set()
            except CrossfeedError as error:  # Later, the log's thread notices a failure of the primary.
                self._first_error = None if self.has_probed.is_set() else error
            # A single host can be a proxy or a DNS name that leads to the new primary.
            if not self._pool.cancelled.wait(_PROBE_INTERVAL_SECONDS) and not self.hosts:
                self._probe_address({})
        for host in self.hosts:
            host.close()

    def _probe_standbys(self) -> None:
        for host in self.hosts:
            host.resolve_addresses()
        answering_hosts = [host for host in self.hosts if self._probe_host(host)]
        has_sender = False
        for host in self.list_other_hosts():
            lsn = host.fetch_flush_lsn() if host in answering_hosts or host.is_connected else None
            host.is_unreachable = lsn is None
            if host.is_unreachable:
                lsn = host.fetch_sender_lsn(self.list_other_hosts())
                has_sender |= lsn is not None
            is_current = lsn is not None and lsn >= max(self._probed_lsns[-1], host.missed_lsn)
            host.is_lost = host.is_unreachable and not is_current
            self._resume_waiting(host, lsn)
        with self._pool.acquire_reserved() as connection:
            for standby, lsn in self.reported.fetch_flush_lsns(connection).items():
                self._resume_waiting(standby, lsn)
            # A WAL sender outlives its standby by wal_sender_timeout. Only new WAL shows the difference.
            self._probed_lsns.append(emit_barrier(connection) if has_sender else fetch_flush_lsn(connection))

    def _resume_waiting(self, standby: Standby, flush_lsn: int | None) -> None:
        """The first probe compares only with `missed_lsn`, since a session may not last for a second one."""
        oldest_lsn = min(filter(None, self._probed_lsns), default=0)
        if (flush_lsn or -1) >= max(oldest_lsn, standby.missed_lsn):
            standby.is_awaited = True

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
