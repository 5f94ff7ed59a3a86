"""The check that the server's history is the one that the stored checkpoint came from.

The server refuses to resume before the start of its oplog, but it accepts any later time, even if it is
another replica set or was restored from a backup. A role that can only read sees neither a replica set's id
nor its no-ops, so the resume token holds three other facts:

- The UUID of each collection. If it differs now, the log must contain the drop or rename that explains it.
- The ids of the server processes. A restore restarts them all, so a known process has not been restored.
  They count only in the same configuration version, since a forced reconfiguration can promote a late member.
  So can voters that have lost their disks, so a former secondary counts only if no other process is new.
- The time of the last event, if it is later than everything that backfill assumed to precede the log. Unless
  the oplog has rolled over it, the log must contain an event at that time.

An unknown process must prove its history: its oplog must have that last event, and no further event up to the
checkpoint. If it cannot, because there is no such event or it is too old, that counts as a gap.
"""

import hashlib
from collections.abc import Collection, Mapping
from typing import Any

import msgspec

from crossfeed.model.errors import DataError, LogGapError
from crossfeed.sources.mongodb.client import Client, Cursor, format_cluster_time, to_timestamp
from crossfeed.sources.mongodb.decoder import DdlEvent
from crossfeed.sources.mongodb.event_window import EventCounts
from crossfeed.sources.mongodb.layout import CollectionLayout
from crossfeed.sources.mongodb.pipeline import UNKNOWN_SHARD_KEY_OPERATION
from crossfeed.sources.mongodb.shard_continuity import INTERVAL_DURATION
from crossfeed.sources.session import SessionRequest

# Under version 1, a direct write to a shard, or a post-image of a JSON column, could leave wrong rows.
_FORMAT_VERSION = 2
_URL_HINT = "Check that the URL names the same replica set as before."


class CollectionState(msgspec.Struct, frozen=True):
    """`uuid` is None while the collection does not exist. Events up to `start_time` are ignored."""

    uuid: bytes | None
    start_time: int
    shard_key_paths: tuple[str, ...] = ()


class ResumeToken(msgspec.Struct, frozen=True):
    format_version: int
    collections: dict[str, CollectionState]
    last_event_time: int | None
    process_ids: list[bytes] = []
    tables_digest: bytes = b""
    config_version: int | None = None
    primary_id: bytes = b""
    unresolved_tables: list[str] = []
    event_counts: list[EventCounts] = []
    shard_names: list[str] = []
    primary_ids_by_shard: dict[str, str] = {}
    continuity_interval: tuple[int, int] | None = None


class History:
    """Follows the identity of the server and of the captured collections through the log.

    Args:
        uuids: The UUID of each captured collection, read after the cluster time `head`.

    Attributes:
        replay_time: If set, the log must be read from this time, and have no event up to the checkpoint.
        event_counts: The log's `EventWindow.counts`, in a sharded cluster.
        shard_primary_ids: By shard name, the process that is known to have those events.
        continuity_interval: The first and last time of the interval in `shard_continuity`.
        table_gaps: The `LogBatch.table_gaps` of the events that were applied. The log clears it.
    """

    def __init__(
        self,
        client: Client,
        layouts: Mapping[str, CollectionLayout],
        uuids: Mapping[str, bytes | None],
        head: int,
        request: SessionRequest,
    ) -> None:
        self._client = client
        self._process_ids = client.list_process_ids()
        self._config_version = client.hello.get("setVersion")
        self._primary_id = client.hello["topologyVersion"]["processId"].binary
        stored = ResumeToken(_FORMAT_VERSION, {}, None)
        if request.checkpoint:
            stored = msgspec.msgpack.decode(request.checkpoint.resume_token, type=ResumeToken)
        self.collections = {
            name: stored.collections.get(name, CollectionState(uuids[name], head, layout.shard_key_paths))
            for name, layout in layouts.items()
        }
        for name, state in self.collections.items():
            if state.shard_key_paths != layouts[name].shard_key_paths:
                raise LogGapError(f"{layouts[name].label}: the shard key has changed")
        self._unexplained = {
            name: state.uuid for name, state in self.collections.items() if state.uuid != uuids[name]
        }
        self._explanation_deadline = client.fetch_head() if self._unexplained else 0
        self.table_gaps = {
            name: f"{layouts[name].label}: capture restarted before it could read some changed documents"
            for name in layouts.keys() & stored.unresolved_tables
        }
        if stored.format_version < _FORMAT_VERSION:
            self.table_gaps |= {
                name: f"{layout.label}: an earlier release may have stored wrong rows"
                for name, layout in layouts.items()
                if name in stored.collections and (layout.shard_key_paths or layout.json_paths)
            }
        self.replay_time: int | None = None
        self.event_counts = stored.event_counts
        self.shard_primary_ids = stored.primary_ids_by_shard
        self.continuity_interval = stored.continuity_interval
        client.shard_names.update(stored.shard_names)
        if request.checkpoint:
            self._check_server(stored, head)
            if client.is_sharded and not self.continuity_interval:  # An earlier release stored none.
                position_time = request.checkpoint.position.offset
                self.continuity_interval = (position_time - INTERVAL_DURATION, position_time + 1)
        self._tables_digest = hashlib.sha256(msgspec.msgpack.encode(request.tables)).digest()[:8]
        # A backfill reads writes from before `head` that had no captured event. So may a lookup, if the
        # tables or their predicates have changed.
        reads_earlier_writes = request.backfilling_tables or self._tables_digest != stored.tables_digest
        self._min_event_time = head if reads_earlier_writes else 0
        self._last_event_time = None if reads_earlier_writes else stored.last_event_time

    def encode_resume_token(self, unresolved_tables: Collection[str]) -> bytes:
        """`unresolved_tables` have pending reads, whose keys the next session will not know."""
        return msgspec.msgpack.encode(
            ResumeToken(
                _FORMAT_VERSION,
                self.collections,
                self._last_event_time,
                self._process_ids,
                self._tables_digest,
                self._config_version,
                self._primary_id,
                sorted(unresolved_tables),
                self.event_counts,
                sorted(self._client.shard_names),
                self.shard_primary_ids,
                self.continuity_interval,
            )
        )

    def record_event(self, cluster_time: int) -> None:
        """Note an event that the next checkpoint includes."""
        if cluster_time > self._min_event_time:
            self._last_event_time = max(self._last_event_time or 0, cluster_time)

    def record_processes(self, process_ids: list[bytes], config_version: int | None) -> None:
        """Both were read before the stream's last reply, so they precede any restore or forced failover."""
        self._config_version = config_version or self._config_version
        self._process_ids = process_ids

    def advance_interval(self, position_time: int, stream_time: int) -> None:
        """Set `continuity_interval`. `CommitBarrier` sent a heartbeat between the two times."""
        start_time, end_time = self.continuity_interval or (0, 0)
        end_time = max(end_time, stream_time + 1)
        # No event counts the writes that a backfill has read from before `_min_event_time`.
        start_time = max(start_time, end_time - INTERVAL_DURATION, self._min_event_time)
        self.continuity_interval = (min(start_time, position_time), end_time)

    def apply_ddl(self, event: DdlEvent) -> str | None:
        """Return the name of the table that `event` empties, if any."""
        operation = event.description["operation"]
        if name := self._get_captured_name(event.description.get("target"), event.time):
            gap = LogGapError(
                f"{self._client.label}: collection {event.description['namespace']['coll']!r} was renamed "
                f"to {name!r} at {format_cluster_time(event.time)}, and its documents are not in the log",
                "To avoid a repair, replace a collection's contents with writes or $merge, "
                "instead of renameCollection or $out.",
            )
            if self._client.is_sharded:
                raise gap
            self.table_gaps[name] = str(gap)
            self.record_event(event.time)
            self.collections[name] = CollectionState(bytes(event.description["uuid"]), event.time)
            self._unexplained.pop(name, None)
        name = self._get_captured_name(event.description["namespace"], event.time)
        if name is None:
            return None
        if self._client.is_sharded:
            # Each shard applies DDL at a time of its own, and the shard key may differ afterwards.
            cause = f"the {operation!r} event"
            if operation == UNKNOWN_SHARD_KEY_OPERATION:
                cause = (
                    "an insert that bypassed the routers, or a change of the shard key or of a field inside "
                    "one of its values,"
                )
            raise LogGapError(
                f"{self._client.label}, collection {name!r}: {cause} at {format_cluster_time(event.time)} "
                "does not say which documents it affects"
            )
        self.record_event(event.time)
        is_removed = operation in ("drop", "rename")
        is_created = operation == "create" and not event.description.keys() & {"view_on", "timeseries"}
        if not is_removed and not is_created:
            raise DataError(
                f"{self._client.label}, collection {name!r}: cannot apply the {operation!r} event at "
                f"{format_cluster_time(event.time)}",
                "Only ordinary collections can be captured.",
            )
        if is_created and event.description.get("capped"):
            self.table_gaps[name] = (
                f"{self._client.label}: the capped collection {name!r} was created at "
                f"{format_cluster_time(event.time)}. If cloneCollectionAsCapped filled it, its documents "
                "are not in the log"
            )
        uuid = bytes(event.description["uuid"])
        old_uuid, new_uuid = (uuid, None) if is_removed else (None, uuid)
        self.collections[name] = msgspec.structs.replace(self.collections[name], uuid=new_uuid)
        if name in self._unexplained and self._unexplained[name] == old_uuid:
            del self._unexplained[name]
        return name if is_removed else None

    def is_verified(self, cluster_time: int) -> bool:
        """Return whether the log, applied up to `cluster_time`, is known to continue the checkpoint."""
        if self._unexplained and cluster_time >= self._explanation_deadline:
            raise LogGapError(
                f"{self._client.label}: collection {min(self._unexplained)!r} is not the one that was "
                "captured, and the oplog has no drop of it, so this is a different replica set or database",
                _URL_HINT,
            )
        return not self._unexplained

    def _get_captured_name(self, namespace: dict[str, Any] | None, cluster_time: int) -> str | None:
        if namespace is None or namespace["db"] != self._client.database_name:
            return None
        state = self.collections.get(namespace["coll"])
        return namespace["coll"] if state and cluster_time > state.start_time else None

    def _check_server(self, stored: ResumeToken, head: int) -> None:
        label, event_time = self._client.label, stored.last_event_time
        has_event = None if event_time is None else event_time <= head and self._find_event(event_time)
        if event_time is not None and has_event is False:
            raise LogGapError(
                f"{label}: the oplog lacks the change captured at {format_cluster_time(event_time)}, "
                "so this is a different replica set or a restored backup",
                _URL_HINT,
            )
        is_known = self._primary_id in stored.process_ids
        if is_known and stored.config_version in (None, self._config_version):
            # An oplog that has the last event, or has rolled over it, is not that of a late member.
            is_current = event_time is not None or stored.primary_id == self._primary_id
            if is_current or self._client.is_sharded or self._client.has_only_members(stored.process_ids):
                return
        if not has_event:
            raise LogGapError(
                f"{label}: the server has restarted or been reconfigured, and its oplog has no captured "
                "change that would distinguish it from a different replica set or a restored backup"
            )
        self.replay_time = event_time

    def _find_event(self, event_time: int) -> bool | None:
        """Return whether the oplog has an event at `event_time`, or None if it has rolled over that time."""
        pipeline = [
            {"$changeStream": {"startAtOperationTime": to_timestamp(event_time), "showExpandedEvents": True}},
            {"$project": {"clusterTime": 1}},
        ]
        command = {"aggregate": 1, "pipeline": pipeline, "cursor": {"batchSize": 0}}
        try:
            with Cursor(self._client, command) as cursor:
                cursor.fetch_batch()
                while True:
                    batch = cursor.fetch_batch(batchSize=1, maxTimeMS=100)
                    if len(batch.documents):
                        return batch.documents.get_python(0)["clusterTime"] == to_timestamp(event_time)
                    if batch.token_time > event_time:
                        return False
        except LogGapError:
            return None
