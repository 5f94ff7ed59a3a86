"""What all sessions of a gateway share."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

from crossfeed.cluster.transport.messages import HeadRead
from crossfeed.config.gateway import GatewayConfig
from crossfeed.model.errors import TransientError
from crossfeed.serving.administration.activity import ActivityRegistry
from crossfeed.serving.administration.egress import EgressRow
from crossfeed.serving.admission import AdmissionQueue, Cancellation
from crossfeed.serving.definitions.service import StoredDefinitions
from crossfeed.serving.execution.database import QueryDatabase
from crossfeed.serving.idle_streams import IdleStreams
from crossfeed.serving.sharding.client import QueryNodeClient
from crossfeed.serving.shortcuts import Shortcuts
from crossfeed.serving.sql.postgres.analyzer import Analyzers
from crossfeed.serving.sql.result_cache import ResultCache
from crossfeed.serving.sql.sized_cache import SizedCache
from crossfeed.serving.store.view_state import SnapshotConfirmation, SnapshotScope, ViewStates
from crossfeed.serving.subscriptions.history import SubscriptionHistory
from crossfeed.storage.records import ShardId

_METADATA_SLOT_COUNT = 4
_TRANSLATION_CACHE_BYTES = 64 * 2**20


@dataclass
class ReaderContext:
    """Must be created in the event loop.

    Attributes:
        confirm_version: Returns once a new snapshot would not be behind any that a client has seen. If it
            raises TransientError, the client's statement fails. Any result is then called with the snapshot.
            None if this is the only gateway.
        cover_snapshot: Call before a client learns of versions that `confirm_version` has not given. Every
            gateway then waits for them. It may raise TransientError.
        read_egress: Blocks, and returns the rows of `crossfeed.egress`.
        query_nodes: Set if they hold the rows. The tables of `database` are then empty.
        read_head: Asks capture for the head of a shard's log. It may raise TransientError.
        ask_writer: Sends a request to the writer process, and returns the reply.
        get_time: The clock of `ShardStatus.complete_at`.
        is_time_known: Whether `get_time` has been compared with that clock.
        metadata_queue: Admits queries that read no view, so that health checks do not wait behind scans.
        translation_queue: Admits the analysis and translation of large queries, which hold the GIL.
    """

    config: GatewayConfig
    database: QueryDatabase
    read_egress: Callable[[], Sequence[EgressRow]]
    confirm_version: Callable[[SnapshotScope], Coroutine[None, None, SnapshotConfirmation | None]] | None
    query_nodes: QueryNodeClient | None = None
    read_head: Callable[[ShardId], Awaitable[HeadRead]] = field(kw_only=True)
    ask_writer: Callable[[Any], Awaitable[Any]] = field(kw_only=True)
    cover_snapshot: Callable[[ViewStates], ViewStates] = lambda views: views
    get_time: Callable[[], float] = time.time
    is_time_known: Callable[[], bool] = lambda: True
    shortcuts: Shortcuts = field(default_factory=Shortcuts)
    result_cache: ResultCache = field(default_factory=ResultCache)
    translation_cache: SizedCache[Any] = field(default_factory=lambda: SizedCache(_TRANSLATION_CACHE_BYTES))
    loop: asyncio.AbstractEventLoop = field(default_factory=asyncio.get_running_loop)
    metadata_queue: AdmissionQueue = field(default_factory=lambda: AdmissionQueue(_METADATA_SLOT_COUNT))
    translation_queue: AdmissionQueue = field(
        default_factory=lambda: AdmissionQueue(1, max_user_query_count=1)
    )

    def __post_init__(self) -> None:
        self.analyzers = Analyzers(self.config, self.database.cache_directory)
        self.idle_streams = IdleStreams(self.database)
        self.activity = ActivityRegistry()
        self.definitions = StoredDefinitions()
        self.subscription_history: SubscriptionHistory | None = None

    def wait_for_writer(self, cancellation: Cancellation, request: Any) -> Any:
        """Like `ask_writer`, for a session's thread."""

        async def fetch_reply() -> Any:
            return await self.ask_writer(request)

        return cancellation.wait_for_coroutine(fetch_reply(), self.loop)

    def get_latest_time(self) -> float:
        """Return the time from which lags are computed. It is infinite if it is unknown."""
        return self.get_time() if self.is_time_known() else math.inf

    async def read_heads(self, shard_ids: Iterable[ShardId]) -> dict[ShardId, HeadRead]:
        """Return the heads of those shards whose capture can be reached."""
        heads = {}

        async def add_head(shard_id: ShardId) -> None:
            with suppress(TransientError):
                heads[shard_id] = await self.read_head(shard_id)

        await asyncio.gather(*map(add_head, shard_ids))
        return heads
