"""What the writer and a reader send each other."""

from collections.abc import Callable
from dataclasses import dataclass
from enum import Enum
from pathlib import Path
from typing import Any, NamedTuple

from crossfeed.cluster.transport.messages import FragmentRows, RunFragment
from crossfeed.config.gateway import GatewayConfig
from crossfeed.config.pipeline import ClusterConfig
from crossfeed.serving.processes.channel import Failure
from crossfeed.serving.store.sharing import Update
from crossfeed.storage.serving_records import VersionRanks


class Root(Enum):
    """The roots that readers use besides the views, whose names are strings."""

    USERS = 1
    QUERY_NODES = 2
    DEFINITIONS = 3
    SUBSCRIPTION_HISTORY = 9


@dataclass(frozen=True)
class ReaderSettings:
    """What all readers of a node start from.

    Attributes:
        serves_clients: The node is a gateway, and not a query node.
        is_sharded: Query nodes hold the gateway's rows.
        needs_confirmation: Another gateway may be ahead of this one.
    """

    gateway: GatewayConfig
    cluster: ClusterConfig
    pipeline_id: str
    cache_directory: Path
    process_count: int
    serves_clients: bool = False
    allows_anonymous: bool = False
    is_sharded: bool = False
    needs_confirmation: bool = False


# From the writer.


class Publish(NamedTuple):
    update_count: int
    update: Update


class CallResult(NamedTuple):
    call_id: int
    result: Update | Failure


class DrainSessions(NamedTuple):
    """A request, which returns once the reader has no session."""


class ExecuteFragment(NamedTuple):
    """A request. `version` has the table's version."""

    fragment_id: int
    request: RunFragment
    version: Update


# From a reader.


class ReaderReady(NamedTuple):
    process_id: int


class ReaderFailed(NamedTuple):
    failure: Failure


class ReaderReport(NamedTuple):
    """`problem` keeps the reader from answering queries."""

    usages: dict[int, Any]
    released_keys: list[int]
    problem: str | None


class CallOwner(NamedTuple):
    """Without a `call_id`, it gets no `CallResult`."""

    call_id: int | None
    key: int
    function: Callable[..., Any]
    arguments: tuple[Any, ...]


class CancelCall(NamedTuple):
    """Cancels the future that the call has returned, unless it has started. A `CallResult` follows."""

    call_id: int


class OpenSession(NamedTuple):
    """A request, which fails if there are too many sessions."""

    key: bytes


class CloseConnection(NamedTuple):
    key: bytes


class RaiseUpperBounds(NamedTuple):
    """A request. So are a `SnapshotScope`, which asks for a confirmation, and a `ReadHead`."""

    ranks: VersionRanks


class ReadEgress(NamedTuple):
    """A request."""


class SendRows(NamedTuple):
    """A request, which returns once the gateway has stored the rows."""

    fragment_id: int
    rows: FragmentRows


# From either.


class CancelStatement(NamedTuple):
    key: bytes
