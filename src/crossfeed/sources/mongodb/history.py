"""The check that the server's history is the one that the stored checkpoint came from.

The server refuses to resume before the start of its oplog, but it accepts any later time, even if it is
another replica set or was restored from a backup. A role that can only read cannot see a replica set's id,
so the resume token holds two other facts:

- The UUID of each collection. If it differs now, the log must contain the drop or rename that explains it.
- The time of the last event. Unless the oplog has rolled over it, the log must contain an event at that time.
"""

from collections.abc import Mapping
from typing import Any

import msgspec

from crossfeed.model.errors import DataError, LogGapError
from crossfeed.sources.mongodb.client import Client, Cursor, format_cluster_time, to_timestamp
from crossfeed.sources.mongodb.decoder import DdlEvent

_URL_HINT = "Check that the URL names the same replica set as before."


class CollectionState(msgspec.Struct, frozen=True):
    """`uuid` is None while the collection does not exist. Events up to `start_time` are ignored."""

    uuid: bytes | None
    start_time: int


class ResumeToken(msgspec.Struct, frozen=True):
    format_version: int
    collections: dict[str, CollectionState]
    last_event_time: int | None


class History:
    """Follows the identity of the captured collections through the log.

    Args:
        uuids: The UUID of each captured collection, read after the cluster time `head`.
    """

    def __init__(
        self, client: Client, uuids: Mapping[str, bytes | None], head: int, resume_token: bytes | None
    ) -> None:
        self._client = client
        stored = ResumeToken(1, {}, None)
        if resume_token is not None:
            stored = msgspec.msgpack.decode(resume_token, type=ResumeToken)
        self.collections = {
            name: stored.collections.get(name, CollectionState(uuid, head)) for name, uuid in uuids.items()
        }
        self.last_event_time = stored.last_event_time
        self._unexplained = {
            name: state.uuid for name, state in self.collections.items() if state.uuid != uuids[name]
        }
        self._explanation_deadline = client.fetch_head(min(self._unexplained)) if self._unexplained else 0
        if self.last_event_time is not None:
            self._check_event_exists(self.last_event_time, head)

    def encode_resume_token(self) -> bytes:
        return msgspec.msgpack.encode(ResumeToken(1, self.collections, self.last_event_time))

    def apply_ddl(self, event: DdlEvent) -> str | None:
        """Return the name of the table that `event` empties, if any."""
        operation = event.description["operation"]
        if name := self._get_captured_name(event.description.get("target"), event.time):
            raise LogGapError(
                f"{self._client.label}: collection {event.description['namespace']['coll']!r} was renamed "
                f"to {name!r} at {format_cluster_time(event.time)}, and its documents are not in the log",
                "To avoid a repair, replace a collection's contents with writes or $merge, "
                "instead of renameCollection or $out.",
            )
        name = self._get_captured_name(event.description["namespace"], event.time)
        if name is None:
            return None
        is_removed = operation in ("drop", "rename")
        is_created = operation == "create" and not event.description.keys() & {"view_on", "timeseries"}
        if not is_removed and not is_created:
            raise DataError(
                f"{self._client.label}, collection {name!r}: cannot apply the {operation!r} event at "
                f"{format_cluster_time(event.time)}",
                "Only ordinary, unsharded collections can be captured.",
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

    def _check_event_exists(self, event_time: int, head: int) -> None:
        if event_time > head or self._is_event_missing(event_time):
            raise LogGapError(
                f"{self._client.label}: the oplog lacks the change captured at "
                f"{format_cluster_time(event_time)}, so this is a different replica set or a restored backup",
                _URL_HINT,
            )

    def _is_event_missing(self, event_time: int) -> bool:
        pipeline = [
            {"$changeStream": {"startAtOperationTime": to_timestamp(event_time)}},
            {"$project": {"_id": 1}},
        ]
        command = {"aggregate": 1, "pipeline": pipeline, "cursor": {"batchSize": 1}}
        try:
            with Cursor(self._client, command, batchSize=1, maxTimeMS=100) as cursor:
                while True:
                    batch = cursor.fetch_batch()
                    if len(batch.documents) or batch.token_time > event_time:
                        return batch.token_time != event_time
        except LogGapError:
            return False
