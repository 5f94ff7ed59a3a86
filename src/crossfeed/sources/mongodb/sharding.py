"""Exact positions in a sharded cluster.

A cross-shard transaction becomes visible at one commit time, but each shard logs its events later, at a
cluster time of its own. So events are assigned to positions by commit time, and the stream's progress alone
does not show that a position is complete. `CommitBarrier` proves it for a time T:

1. A heartbeat makes every shard write after T. The commit time is the latest of the shards' prepare times, so
   a transaction that commits at or before T has been prepared by then.
2. The transactions in two-phase commit are listed, until each that was in the first list has left it. Every
   shard has then logged their events.
3. The next heartbeat's time H follows those events. T is complete once the stream has passed H.

The proof needs the live cluster, so a session's position does not advance until it has read its backlog.
"""

import time
from collections import deque
from collections.abc import Collection

from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.sources.mongodb.client import Client, to_timestamp
from crossfeed.sources.mongodb.layout import ShardKey

_SAMPLE_INTERVAL_SECONDS = 0.05
_COORDINATOR = "$twoPhaseCommitCoordinator"
# A coordinator exists for the whole commit, except during its shard's election. Participants cover that time.
_IS_COMMITTING = [
    {"twoPhaseCommitCoordinator.state": {"$exists": True, "$ne": "inactive"}},
    {"transaction.timePreparedMicros": {"$exists": True}},
]
_SESSION = {"$ifNull": [f"{_COORDINATOR}.lsid", "$lsid"]}
_NUMBER = {"$ifNull": [f"{_COORDINATOR}.txnNumber", "$transaction.parameters.txnNumber"]}
_COMMITTING_PIPELINE = [
    {"$currentOp": {"allUsers": True, "idleSessions": True}},
    {"$match": {"$or": _IS_COMMITTING}},
    {"$project": {"session": _SESSION, "number": _NUMBER}},
    {"$group": {"_id": ["$session.id", "$session.txnUUID", "$number"]}},
]
_PROCESS_PIPELINE = [
    {"$currentOp": {"allUsers": True}},
    {"$group": {"_id": "$shard", "ids": {"$addToSet": "$command.topologyVersion.processId"}}},
]


def fetch_shard_keys(client: Client, names: Collection[str]) -> dict[str, ShardKey]:
    """Return the shard key of each of `names`, or nothing if the server is not a mongos."""
    if not client.is_sharded:
        return {}
    namespaces = {f"{client.database_name}.{name}": name for name in names}
    command = {
        "find": "collections",
        "filter": {"_id": {"$in": list(namespaces)}},
        "readConcern": {"level": "majority", "afterClusterTime": to_timestamp(client.fetch_head())},
    }
    keys = dict.fromkeys(names, ShardKey())
    for entry in client.read_documents(command, "config"):
        paths = tuple(path for path in entry["key"] if path.partition(".")[0] != "_id")
        keys[namespaces[entry["_id"]]] = ShardKey(bytes(entry["uuid"]), paths, tuple(entry["key"]))
    return keys


def fetch_cluster_id(client: Client) -> str:
    """Return the `clusterId`, which is empty unless the user may read `config.version`."""
    try:
        entries = client.read_documents({"find": "version"}, "config")
    except ConfigError:
        return ""
    return str(entries[0]["clusterId"]) if entries else ""


def fetch_primary_ids(client: Client) -> dict[str, str]:
    """Return the process id of each shard's primary, by shard name. An unknown id is empty.

    Each router keeps a `hello` waiting on each member. It names the process id, and a server with another
    id answers at once.
    """
    shards = client.read_documents({"aggregate": 1, "pipeline": _PROCESS_PIPELINE, "cursor": {}}, "admin")
    return {shard["_id"]: str(shard["ids"][0]) if len(shard["ids"]) == 1 else "" for shard in shards}


def list_committing_transactions(client: Client) -> set[bytes]:
    """Return an identifier of each transaction in the cluster that is in two-phase commit."""
    batches = client.read_batches({"aggregate": 1, "pipeline": _COMMITTING_PIPELINE, "cursor": {}}, "admin")
    return {batch.get_encoded(index) for batch in batches for index in range(len(batch))}


class CommitBarrier:
    """Finds the commit times up to which the change stream has delivered every event.

    Construct it before the stream is opened.
    """

    def __init__(self, client: Client) -> None:
        self._client = client
        self._shard_names = frozenset(client.shard_names)
        self._head = 0
        self._sampled_at = 0.0
        self._candidates: list[tuple[int, set[bytes]]] = []  # T, and the transactions that it waits for.
        self._proofs: deque[tuple[int, int]] = deque()  # T and H.
        self._complete_time = 0

    def advance(self, stream_time: int) -> int:
        """Return the latest complete time, given that the stream is complete up to `stream_time`."""
        if time.monotonic() - self._sampled_at >= _SAMPLE_INTERVAL_SECONDS:
            self._sample_cluster()
            self._sampled_at = time.monotonic()
        while self._proofs and self._proofs[0][1] <= stream_time:
            self._complete_time = self._proofs.popleft()[0]
        return self._complete_time

    def _sample_cluster(self) -> None:
        previous_head, self._head = self._head, self._client.fetch_head()
        self._client.check_shard_names()
        # An open stream omits the changes on a config server that has become a shard. A new one has them.
        if added_names := self._client.shard_names - self._shard_names:
            raise TransientError(
                f"{self._client.label}: shard {min(added_names)!r} was added, so the stream is reopened"
            )
        if ready_times := [candidate for candidate, awaited in self._candidates if not awaited]:
            self._proofs.append((ready_times[-1], self._head))
        committing = list_committing_transactions(self._client)
        self._candidates = [
            (candidate, awaited & committing) for candidate, awaited in self._candidates if awaited
        ]
        is_slow = bool(self._candidates) and self._head - self._candidates[0][0] > 2 << 32
        self._client.waits.set_wait("commit", "a two-phase commit in the cluster to end" if is_slow else None)
        self._candidates.append((previous_head, committing))
        # mongos merges the config server's oplog too. A read after a time makes the server log that time.
        read_concern = {"level": "local", "afterClusterTime": to_timestamp(self._head + 1)}
        self._client.run_command(
            {"find": "collections", "filter": {"_id": {"$in": []}}, "readConcern": read_concern},
            database_name="config",
        )
