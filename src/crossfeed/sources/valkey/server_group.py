"""The servers of one URL, as a session sees them: one log, with one copy of each table."""

import contextlib
import math
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial

import msgspec

from crossfeed.model.addresses import Address
from crossfeed.model.errors import CrossfeedError, TransientError
from crossfeed.model.positions import Checkpoint, LogOffset, Position
from crossfeed.sources.context import ShardContext
from crossfeed.sources.valkey.client import Client
from crossfeed.sources.valkey.connection import Connection
from crossfeed.sources.valkey.follower import Follower
from crossfeed.sources.valkey.replica_gate import ReplicaGate, ReplicaHistory
from crossfeed.sources.valkey.replica_probe import ReplicaProbe
from crossfeed.sources.valkey.replication_info import Upstream, WriteQuorum, count_replicas
from crossfeed.sources.valkey.state import ResumeToken, SentinelPrimary
from crossfeed.sources.valkey.stream import StreamStart, open_stream
from crossfeed.sources.valkey.table_copy import Difference, TableCopy
from crossfeed.sources.valkey.table_layout import TableLayout
from crossfeed.sources.valkey.topology import ReplicaStates, find_sentinel_primary, list_sentinel_replicas
from crossfeed.sources.valkey.urls import SourceUrl

CURRENT_REPLICA_LAG_SECONDS = 1
"""A replica acknowledges once a second. One that is later may have been promoted."""
_MAX_REPLICA_LAG_SECONDS = 5
_PROBE_TIMEOUT_SECONDS = 2.0
_URL_CHECK_INTERVAL_SECONDS = 5.0


class ServerGroup(ABC):
    """Continues from `position` and `token`. Other threads may only fetch and confirm the head.

    Attributes:
        copies: Each server's copy of each table, by the name of its stored state.
        gates: One for each primary whose replicas are awaited, once the streams are open.
        resync_cause: Why the streams do not continue the stored position, if they do not.
    """

    copies: dict[str, TableCopy]

    def __init__(
        self,
        context: ShardContext,
        url: SourceUrl,
        position: Position,
        resources: contextlib.ExitStack,
        sentinel_primary: SentinelPrimary | None,
        history: ReplicaHistory,
    ) -> None:
        self.gates: list[ReplicaGate] = []
        self.resync_cause = ""
        self._history = history
        self._replica_executor = ThreadPoolExecutor(16, "replica-query")
        resources.callback(self._replica_executor.shutdown, wait=False, cancel_futures=True)
        self._context = context
        self._url = url
        self._generation, self._offset = position.log_offset
        self._resources = resources
        self._sentinel_primary = sentinel_primary

    @abstractmethod
    def create_copies(
        self, client: Client, layouts: Sequence[TableLayout], token: ResumeToken | None
    ) -> None:
        """Find the servers through `client`, and fill `copies` with empty ones."""

    @abstractmethod
    def open_streams(self) -> None:
        """Start following the servers, once the copies are restored."""

    @abstractmethod
    def advance(self, duration: float) -> bool:
        """Work for about `duration` seconds. Return whether the copies together are exact."""

    @abstractmethod
    def describe_wait(self) -> str | None:
        """Return what the copies lack to be exact, if anything."""

    @abstractmethod
    def require_head(self) -> None:
        """Make the next exact state include every server's current offset."""

    @abstractmethod
    def fetch_head(self) -> LogOffset:
        """Implements `SourceSession.fetch_head`."""

    def describe_unknown_lag(self) -> str:
        """Implements `SourceSession.describe_unknown_lag`."""
        return ""

    @abstractmethod
    def confirm_head(self) -> bool:
        """Return whether the last `fetch_head` came from the primaries. It may raise `TransientError`."""

    @abstractmethod
    def merge_differences(self, table_name: str, differences: Mapping[TableCopy, Difference]) -> Difference:
        """Return a table's changes, given the uncommitted `differences` of all copies."""

    @abstractmethod
    def get_committed_values(self, table_name: str) -> dict[bytes, bytes]:
        """Return a table's keys and values at the last checkpoint."""

    @abstractmethod
    def commit_position(self) -> Checkpoint:
        """Return the checkpoint of the exact state, whose differences the copies have just committed."""

    def _add_gate(
        self,
        follower: Follower,
        list_replicas: Callable[[], ReplicaStates | None] | None,
        upstream: Upstream | None = None,
    ) -> None:
        """`list_replicas` is None without Sentinel or a cluster. Capture then connects to no replica."""
        if not (timeout_seconds := self._context.config.replica_timeout_seconds):
            return
        list_replicas, executor = list_replicas or (lambda: None), self._replica_executor

        def create_probe(address: Address) -> ReplicaProbe:
            connect = partial(Client, self._context, address, self._url.login, _PROBE_TIMEOUT_SECONDS)
            probe = ReplicaProbe(connect, follower.stream.replication_id, executor)
            return self._resources.enter_context(contextlib.closing(probe))

        self.gates.append(
            ReplicaGate(
                follower, list_replicas, create_probe, executor, self._history, timeout_seconds, upstream
            )
        )

    def _open_stream(
        self,
        client: Client,
        replication_id: str | None,
        offset: int,
        selected_database: int | None,
        inherited_offset: float = 0,
    ) -> StreamStart:
        """`inherited_offset` bounds how much of `replication_id` the primary has kept through failovers."""

        def connect() -> Connection:
            connection = Connection(self._context, client.connection.address, self._url.login)
            return self._resources.enter_context(contextlib.closing(connection))

        info = client.fetch_info("replication")
        WriteQuorum(client).check_replicas(info)
        # A server that has lost writes for good has another replication ID.
        min_offset = offset if info["master_replid"] == replication_id else min(offset, inherited_offset)
        if int(info["master_repl_offset"]) < min_offset:
            raise TransientError(
                f"{client.connection.label} is a replica that has not reached the captured offset {offset}.",
                "It may be catching up, or its primary may have lost that offset, as in a crash. Let the "
                "user run INFO on the replica's primary, or accept the loss with replica_catch_up_seconds = "
                f"1 in [sources.{self._context.source_name}]."
                if inherited_offset == math.inf and info["master_replid"] != replication_id
                else None,
            )
        start = open_stream(connect, client, replication_id, offset, selected_database)
        self._resources.callback(start.stream.rdb_channel.close)
        if replication_id and not start.is_continued:
            reason = (
                "its backlog does not reach back there"
                if info["master_replid"] == replication_id
                else "it has another replication ID, as after a failover, a crash or a replacement"
            )
            self.resync_cause = f"{client.connection.label} does not continue from offset {offset}: {reason}"
        return start


class SingleServer(ServerGroup):
    """A standalone server, or the current primary of a Sentinel service."""

    def create_copies(
        self, client: Client, layouts: Sequence[TableLayout], token: ResumeToken | None
    ) -> None:
        self.copies = {layout.schema.name: TableCopy(layout) for layout in layouts}
        self._client = client
        self._token = token or ResumeToken(None, None)
        self._upstream = Upstream(self._context, client, self._resources)
        self._is_primary_confirmed = bool(self._sentinel_primary and self._sentinel_primary.is_confirmed)
        self._replica_count = self._sentinel_primary.replica_count if self._sentinel_primary else 0
        self._is_replica_missing = False
        self._url_check_at = time.monotonic() + _URL_CHECK_INTERVAL_SECONDS
        self._sentinel_executor = ThreadPoolExecutor(1, "sentinel")
        self._sentinel_answer: Future[SentinelPrimary] | None = None
        self._resources.callback(self._sentinel_executor.shutdown, wait=False)

    def open_streams(self) -> None:
        start = self._open_stream(
            self._client,
            self._token.replication_id,
            self._offset,
            self._token.selected_database,
            self._upstream.compute_inherited_offset(
                self._token.replication_id, self._history.first_head_offsets, self._history.log_progress
            ),
        )
        self._generation += not start.is_continued
        self._follower = Follower(self._client, start, list(self.copies.values()))
        primary = self._sentinel_primary
        self._add_gate(
            self._follower,
            partial(list_sentinel_replicas, self._context, self._url, primary) if primary else None,
            self._upstream,
        )
        if (
            primary
        ):  # The caller probes only after a first checkpoint, which a replaced primary must not give.
            self.fetch_head()

    def advance(self, duration: float) -> bool:
        return self._follower.advance(duration)

    def describe_wait(self) -> str | None:
        return self._follower.describe_wait()

    def require_head(self) -> None:
        self._follower.require_head()

    def fetch_head(self) -> LogOffset:
        info = self._client.fetch_info("replication")
        self._follower.check_server(info)
        if self._url.sentinel_service:
            count = count_replicas(info, _MAX_REPLICA_LAG_SECONDS)
            self._replica_count = max(self._replica_count, count)
            self._is_replica_missing = count < self._replica_count
            self._check_primary(checks_isolation=self._is_replica_missing)
            self._check_replicas(count)
        return (self._generation, self._upstream.fetch_head_offset(info))

    def confirm_head(self) -> bool:
        """A missing replica may have been promoted since the URL or the Sentinels were last asked."""
        count = count_replicas(self._follower.info, CURRENT_REPLICA_LAG_SECONDS)
        if not self._url.sentinel_service:
            self._replica_count = max(self._replica_count, count)
            if count < self._replica_count or time.monotonic() >= self._url_check_at:
                self._check_url()
        elif count < self._replica_count:
            try:
                answer = find_sentinel_primary(self._context, self._url, self._sentinel_primary)
            except CrossfeedError:
                return False
            self._check_answer(answer)
            if not answer.is_confirmed:
                return False
        return not self.describe_unknown_lag()

    def describe_unknown_lag(self) -> str:
        if not self._upstream.has_reached_primary:
            return "the lag is unknown, because capture cannot query the replica's primary"
        if self._is_replica_missing and self._sentinel_primary and self._sentinel_primary.has_hidden_majority:
            return (
                "the lag is unknown, because a replica is missing, and capture cannot rule out its promotion "
                "without +sentinel|sentinels or the answers of half of the Sentinels"
            )
        return ""

    def merge_differences(self, table_name: str, differences: Mapping[TableCopy, Difference]) -> Difference:
        return differences[self.copies[table_name]]

    def get_committed_values(self, table_name: str) -> dict[bytes, bytes]:
        return self.copies[table_name].committed

    def commit_position(self) -> Checkpoint:
        stream = self._follower.stream
        token = ResumeToken(
            stream.replication_id,
            self._follower.interpreter.selected_database,
            url_addresses=self._url.addresses,
            sentinel_primary=self._sentinel_primary,
            has_proven_databases=True,
        )
        position = Position(self._generation, stream.offset, f"{stream.replication_id}:{stream.offset}")
        return Checkpoint(position, msgspec.msgpack.encode(token))

    def _check_primary(self, checks_isolation: bool) -> None:
        """A replaced primary may not know it. Sentinels that do not answer delay nothing."""
        if (answer := self._sentinel_answer) and not answer.done():
            return
        if answer and answer.exception():
            self._is_primary_confirmed = False
        elif answer:
            self._check_answer(answer.result())
            self._sentinel_primary = answer.result()
            self._is_primary_confirmed = answer.result().is_confirmed
        self._sentinel_answer = self._sentinel_executor.submit(
            find_sentinel_primary,
            self._context,
            self._url,
            self._sentinel_primary,
            checks_isolation=checks_isolation,
        )

    def _check_url(self) -> None:
        """A host name or a proxy can move, while established connections stay on the former server."""
        self._url_check_at = time.monotonic() + _URL_CHECK_INTERVAL_SECONDS
        address, login = self._client.connection.address, self._url.login
        try:
            with contextlib.closing(Client(self._context, address, login, _PROBE_TIMEOUT_SECONDS)) as client:
                replication_id = client.fetch_info("replication")["master_replid"]
        except CrossfeedError:  # The established connection shows whether the server works.
            return
        if replication_id != self._follower.stream.replication_id:
            raise TransientError(
                f"{client.connection.label} now leads to another server, as after a failover."
            )

    def _check_answer(self, primary: SentinelPrimary) -> None:
        if primary.address != self._client.connection.address:
            raise TransientError(f"{self._client.connection.label}: Sentinel has promoted {primary.address}.")

    def _check_replicas(self, count: int) -> None:
        """Without a Sentinel, only the `count` of following replicas shows that none has been promoted."""
        if not self._is_primary_confirmed and count < self._replica_count:
            raise TransientError(
                f"{self._client.connection.label} may have been replaced: no Sentinel that reaches its peers "
                f"answers, and only {count} of its {self._replica_count} replicas follow it."
            )
