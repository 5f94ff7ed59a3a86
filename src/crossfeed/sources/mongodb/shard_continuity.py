"""The proof that no shard has lost a write that the checkpoint includes.

A restore or a forced failover removes the end of one shard's oplog, and ends the stream. The shard's later
entries follow every time that the stream had passed. The resume token has a recent *interval* that the stream
had passed, in which a heartbeat wrote to every shard. So the next session needs two facts:

1. Each shard has an oplog entry in the interval. It then has every entry before the interval.
2. The interval still has all events that were captured in it. `EventWindow` counts them.

A shard whose primary is the process that served the stream needs neither. A process never removes an entry
that it knows to be majority-committed: it exits instead of rolling that back.

A mongos shows no oplog, and its events do not name their shards. But `explain` runs a change stream to the
end of each oplog, and reports for each shard the entries that it examined and the events that it returned.
An event in the interval proves fact 1. So does a scan from the interval's start that examines more entries
than a later scan from its end. Writes between the two scans can prevent that proof, but cannot fake it.

A migrated chunk's documents have no events, so fact 2 does not cover them. `config.chunks` has the time of
each migration's commit, which follows the recipient's copy. The entry of fact 1 must not precede that time.
No entry can prove a migration after the interval, because a restored shard's new entries follow it too.
A restore can also precede the commit. So a session waits for each migration to such a shard that its present
primary is not receiving, and then for the commit, during which the donor blocks reads.
"""

import time
from collections.abc import Collection, Mapping
from typing import Any, NamedTuple

from bson.binary import UUID_SUBTYPE, Binary

from crossfeed.model.errors import ConfigError, LogGapError
from crossfeed.sources.mongodb.client import Client, CommandTimeoutError, format_cluster_time, to_timestamp

INTERVAL_DURATION = 5 << 32
CHUNKS_GRANT_HINT = (
    'In the admin database run: db.grantPrivilegesToRole("crossfeed", [{resource: {db: "config", '
    'collection: "chunks"}, actions: ["find"]}])'
)
_ATTEMPT_COUNT = 3
_MIGRATION_TIMEOUT_SECONDS = 15.0
_MIGRATION_POLL_INTERVAL_SECONDS = 0.2
_SCAN_TIMEOUT_MS = 600_000
_NO_EVENTS = {"ns.coll": "$"}  # No collection has this name.


class _OplogScan(NamedTuple):
    entry_count: int
    event_count: int


def list_changed_shards(stored_ids: Mapping[str, str], primary_ids: Mapping[str, str]) -> list[str]:
    """Return the shards whose primary may differ from that in `stored_ids`, including the added ones."""
    names = stored_ids.keys() | primary_ids.keys()
    return [name for name in names if not stored_ids.get(name) or stored_ids[name] != primary_ids.get(name)]


def check_migrations(
    client: Client, shard_names: Collection[str], uuids: Mapping[str, bytes], start_time: int, end_time: int
) -> int:
    """Return the time of the last migration since `start_time` that may involve `shard_names`, or 0.

    `uuids` are the captured collections, by name. Raises `LogGapError` if that time is after `end_time`.
    """
    _wait_for_received_migrations(client, shard_names, uuids)
    for name in uuids:
        client.run_command({"count": name})  # Waits for a migration that is committing.
    try:
        migration_time = fetch_last_migration_time(client, shard_names, uuids.values(), start_time)
    except ConfigError:
        raise LogGapError(
            f"{client.label}: shard {min(shard_names)!r} has a new primary, and without the privilege to "
            "read config.chunks, the loss of a migrated chunk in a restore cannot be ruled out",
            CHUNKS_GRANT_HINT,
        ) from None
    if migration_time > end_time:
        raise LogGapError(
            f"{client.label}: shard {min(shard_names)!r} has a new primary, and a restore may have lost the "
            f"chunk that migrated at {format_cluster_time(migration_time)}, after the stored position"
        )
    return migration_time


def _wait_for_received_migrations(
    client: Client, shard_names: Collection[str], names: Collection[str]
) -> None:
    """Raise `LogGapError` if one of `shard_names` keeps having a donor, but no receiving thread."""
    is_donor = {
        "command._shardsvrMoveRange": {"$in": [f"{client.database_name}.{name}" for name in names]},
        "command.toShard": {"$in": list(shard_names)},
    }
    pipeline = [
        {"$currentOp": {"allUsers": True, "idleConnections": True}},
        {"$match": {"$or": [is_donor, {"desc": "migrateThread"}]}},
        {"$project": {"shard": 1, "target": "$command.toShard"}},
    ]
    deadline, pending_names = time.monotonic() + _MIGRATION_TIMEOUT_SECONDS, set(shard_names)
    while True:
        operations = client.read_documents({"aggregate": 1, "pipeline": pipeline, "cursor": {}}, "admin")
        pending_names &= {item.get("target") for item in operations}
        pending_names -= {item["shard"] for item in operations if "target" not in item}
        if not pending_names:
            return
        if time.monotonic() >= deadline:
            raise LogGapError(
                f"{client.label}: shard {min(pending_names)!r} has a new primary, and a restore may have "
                "lost the chunk that migrated to it and is not committed yet"
            )
        time.sleep(_MIGRATION_POLL_INTERVAL_SECONDS)


def fetch_last_migration_time(
    client: Client, shard_names: Collection[str], uuids: Collection[bytes], start_time: int
) -> int:
    """A chunk may have left `shard_names` again, and the server trims its `history` of owners."""
    command = {
        "find": "chunks",
        "filter": {
            "uuid": {"$in": [Binary(uuid, UUID_SUBTYPE) for uuid in uuids]},
            "onCurrentShardSince": {"$gte": to_timestamp(start_time)},
            "$or": [
                {"history.shard": {"$in": list(shard_names)}},
                {"history.validAfter": {"$not": {"$lt": to_timestamp(start_time)}}},
            ],
        },
        "projection": {"onCurrentShardSince": 1},
        "sort": {"onCurrentShardSince": -1},
        "limit": 1,
        "readConcern": {"level": "majority", "afterClusterTime": to_timestamp(client.fetch_head())},
    }
    times = [chunk["onCurrentShardSince"] for chunk in client.read_documents(command, "config")]
    return times[0].time << 32 | times[0].inc if times else 0


def check_shard_oplogs(client: Client, shard_names: Collection[str], start_time: int, end_time: int) -> None:
    """Raise `LogGapError` unless each of `shard_names` has an entry from `start_time` to `end_time`."""
    unproven_names = set(shard_names)
    for _ in range(_ATTEMPT_COUNT):
        scans = _scan_oplogs(client, start_time, {"clusterTime": {"$lte": to_timestamp(end_time)}})
        # `Client.check_shard_names` reports a shard that has been removed.
        unproven_names = {name for name in unproven_names & scans.keys() if not scans[name].event_count}
        if unproven_names:
            for name, later_scan in _scan_oplogs(client, end_time + 1, _NO_EVENTS).items():
                if name in unproven_names and later_scan.entry_count < scans[name].entry_count:
                    unproven_names.remove(name)
        if not unproven_names:
            return
    raise LogGapError(
        f"{client.label}: shard {min(unproven_names)!r} has a new primary, whose oplog shows no entry from "
        f"{format_cluster_time(start_time)} to {format_cluster_time(end_time)}, as if a shard was restored "
        "from a backup or forced to fail over"
    )


def _scan_oplogs(client: Client, start_time: int, event_filter: dict[str, Any]) -> dict[str, _OplogScan]:
    """Scan each shard's oplog from `start_time` to its end. The result is by shard name."""
    pipeline = [
        {"$changeStream": {"startAtOperationTime": to_timestamp(start_time)}},
        {"$match": event_filter},
    ]
    command = {"aggregate": 1, "pipeline": pipeline, "cursor": {}}
    try:
        with client.waits.track("the shards to scan their oplogs, after a change of a primary"):
            reply = client.run_command(
                {"explain": command, "verbosity": "executionStats", "maxTimeMS": _SCAN_TIMEOUT_MS}
            )
    except CommandTimeoutError:
        raise LogGapError(
            f"{client.label}: a shard has a new primary, and the scan that would rule out a restore did not "
            f"end within {_SCAN_TIMEOUT_MS // 1000} s"
        ) from None
    return {
        name: _OplogScan(
            shard["stages"][0]["$cursor"]["executionStats"]["totalDocsExamined"],
            shard["stages"][-1]["nReturned"],
        )
        for name, shard in reply["shards"].items()
    }
