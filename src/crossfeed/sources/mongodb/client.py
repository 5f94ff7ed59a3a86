"""Rate-limited commands and raw cursors on a replica set's primary or a mongos, with Crossfeed's errors.

A cluster time is an integer here: seconds in the high 32 bits, the increment in the low 32.
"""

import re
import time
from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from typing import Any, Self

import pymongo
from bson import Int64, Timestamp
from bson.binary import UUID_SUBTYPE, Binary
from bson.codec_options import CodecOptions
from bson.raw_bson import RawBSONDocument
from pymongo.client_session import ClientSession
from pymongo.errors import (
    ConfigurationError,
    OperationFailure,
    PyMongoError,
    ServerSelectionTimeoutError,
)
from pymongo.server_description import ServerDescription
from pymongo.synchronous.pool import Connection, Pool

from crossfeed.config.sources import MongoConfig
from crossfeed.model.errors import ConfigError, CrossfeedError, DataError, LogGapError, TransientError
from crossfeed.sources.context import ShardContext
from crossfeed.sources.mongodb import raw_bson
from crossfeed.sources.mongodb.raw_bson import RawValues
from crossfeed.sources.rate_limit import ThrottledError

TIMEOUT_MS = 10_000
_DISCOVERY_TIMEOUT_SECONDS = 2.0

_RAW_OPTIONS = CodecOptions(document_class=RawBSONDocument)
_CLIENT_OPTIONS: dict[str, Any] = {
    "appname": "crossfeed",
    "compressors": "zstd",
    "maxAdaptiveRetries": 0,  # The driver's own retries would bypass the query budget.
    "serverSelectionTimeoutMS": 5_000,
    # A getMore sends nothing while it scans oplog entries that the filter drops, so its own timeout must be
    # long. The driver's monitor detects a silent server instead, and interrupts the requests in progress.
    "socketTimeoutMS": 900_000,
    "heartbeatFrequencyMS": 2_000,
    "connectTimeoutMS": 8_000,
}
_URL_EXAMPLE = "mongodb://user:password@host:27017/database?authSource=admin"

_UNAUTHORIZED = 13
_AUTHENTICATION_FAILED = 18
_MAX_TIME_EXPIRED = 50
_SNAPSHOT_TOO_OLD = 239
_SNAPSHOT_UNAVAILABLE = 246
_STALE_CHUNK_HISTORY = 250
_CHANGE_STREAM_FATAL_ERROR = 280
_CHANGE_STREAM_HISTORY_LOST = 286
_CHANGE_STREAM_INVALIDATED = 346
_COLLECTION_UUID_MISMATCH = 361
_BSON_OBJECT_TOO_LARGE = 10334
_TOO_MANY_REQUESTS = 16500  # Azure Cosmos DB's code. MongoDB's own rate limiter labels its errors instead.


class CommandError(TransientError):
    """The server has answered with an error that no other type describes."""


class CommandTimeoutError(CommandError):
    """A command has exceeded its `maxTimeMS`."""


class SnapshotUnavailableError(TransientError):
    """The server cannot read at the requested cluster time."""


@dataclass(frozen=True)
class CursorBatch:
    """One reply of a cursor. `token_time` is the cluster time of a change stream's post-batch token."""

    documents: RawValues
    token_time: int

    @property
    def byte_count(self) -> int:
        return len(self.documents.data)


def to_timestamp(cluster_time: int) -> Timestamp:
    return Timestamp(*divmod(cluster_time, 2**32))


def build_snapshot_concern(cluster_time: int) -> dict[str, Any]:
    return {"level": "snapshot", "atClusterTime": to_timestamp(cluster_time)}


def format_cluster_time(cluster_time: int) -> str:
    seconds, increment = divmod(cluster_time, 2**32)
    return f"{seconds}.{increment}"


class _MeteredPool(Pool):
    """Counts the bytes that connections receive. The driver's listeners see only decompressed replies."""

    def __init__(self, context: ShardContext[MongoConfig], *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self._record_bytes = context.record_bytes

    def connect(self, handler: Any = None) -> Connection:
        connection: Any = super().connect(handler)
        receive_into = connection.conn.recv_into

        def receive_and_count(buffer: memoryview) -> int:
            self._record_bytes(byte_count := receive_into(buffer))
            return byte_count

        connection.conn.recv_into = receive_and_count
        return connection


class Client:
    """The database that a shard's URL names. Thread-safe.

    Attributes:
        snapshot_uuids: By name, the collection that a snapshot read must find. Without that, a mongos
            answers with no documents once the database has been dropped, whatever the read's time.
        has_uuid_mismatch: Whether such a read has failed since the last `check_snapshot_uuids`.
        shard_names: The replica set of every shard that a heartbeat has reached.
    """

    def __init__(self, context: ShardContext[MongoConfig]) -> None:
        self.label = context.label
        self.waits = context.waits
        self.config = context.config
        self.last_head = 0
        self.snapshot_uuids: dict[str, bytes] = {}
        self.has_uuid_mismatch = False
        self.shard_names: set[str] = set()
        self._removed_shard_names: set[str] = set()
        self._context = context
        self._hello: RawBSONDocument | None = None
        self._router_address: tuple[str, int | None] | None = None
        try:
            self._client: pymongo.MongoClient[Any] = pymongo.MongoClient(
                context.url,
                server_selector=self._select_server,
                _pool_class=partial(_MeteredPool, context),
                **_CLIENT_OPTIONS,
            )
        except OSError as error:
            raise ConfigError(f"{self.label}: cannot read a file that the URL names: {error}") from None
        except (PyMongoError, ValueError):
            # The driver's message may quote part of the password.
            raise ConfigError(
                f"{self.label}: the URL is not a valid MongoDB connection string",
                f"Write it as {_URL_EXAMPLE}, and percent-encode any of @ : / ? # % in the password.",
            ) from None
        try:
            self.database_name = self._client.get_default_database().name
        except ConfigurationError:
            self.close()
            raise ConfigError(
                f"{self.label}: the URL names no database", f"Add it after the host, as in {_URL_EXAMPLE}"
            ) from None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        with suppress(PyMongoError), pymongo.timeout(1):
            self._client.close()

    @property
    def hello(self) -> RawBSONDocument:
        """The server's description of itself, as of the first use."""
        # In Python 3.11, `cached_property` would hold one lock for the clients of all shards.
        if self._hello is None:
            self._hello = self.run_command({"hello": 1})
        return self._hello

    @property
    def is_sharded(self) -> bool:
        return self.hello.get("msg") == "isdbgrid"

    def list_process_ids(self) -> list[bytes]:
        """Return the id of each server process that the driver monitors. A restart changes it."""
        return sorted(
            server.topology_version["processId"].binary
            for server in self._client.topology_description.known_servers
            if server.topology_version and server.server_type_name not in ("RSOther", "RSGhost")
        )

    def get_config_version(self) -> int | None:
        """Return the configuration version that the driver has last seen on the primary."""
        servers = self._client.topology_description.known_servers
        return next((item.set_version for item in servers if item.server_type_name == "RSPrimary"), None)

    def has_only_members(self, process_ids: Collection[bytes]) -> bool:
        """Return whether most members answer, and each that does is one of `process_ids`."""
        deadline = time.monotonic() + _DISCOVERY_TIMEOUT_SECONDS
        while True:
            servers = self._client.topology_description.server_descriptions().values()
            if (
                all(item.is_server_type_known or item.error for item in servers)
                or time.monotonic() > deadline
            ):
                break
            time.sleep(0.01)
        current_ids = [item.topology_version["processId"].binary for item in servers if item.topology_version]
        return 2 * len(current_ids) > len(servers) and all(item in process_ids for item in current_ids)

    def run_command(
        self, command: dict[str, Any], session: ClientSession | None = None, database_name: str | None = None
    ) -> RawBSONDocument:
        """Run `command` in `database_name`, which defaults to the URL's database."""
        database = self._client[database_name or self.database_name]

        def send_command() -> RawBSONDocument:
            with self._translate_errors(database.name):
                return database.command(command, codec_options=_RAW_OPTIONS, session=session)

        return self._context.send_request(send_command)

    def start_session(self) -> ClientSession:
        with self._translate_errors(self.database_name):
            return self._client.start_session(causal_consistency=False)

    def read_batches(self, command: dict[str, Any], database_name: str | None = None) -> Iterator[RawValues]:
        """Yield the documents of each reply to the `find`, `aggregate` or `listCollections` in `command`."""
        uuid = self.snapshot_uuids.get(command.get("find", ""))
        if uuid and "atClusterTime" in command.get("readConcern", {}):
            command = command | {"collectionUUID": Binary(uuid, UUID_SUBTYPE)}
        with Cursor(self, command, database_name) as cursor:
            while not cursor.is_exhausted:
                yield cursor.fetch_batch().documents

    def read_documents(
        self, command: dict[str, Any], database_name: str | None = None
    ) -> list[dict[str, Any]]:
        """Return the few results of `command`, decoded."""
        batches = self.read_batches(command, database_name)
        return [batch.get_python(index) for batch in batches for index in range(len(batch))]

    def list_collections(self, names: Collection[str]) -> dict[str, dict[str, Any]]:
        """Return the `listCollections` entry of each of `names` that exists."""
        entries = self.read_documents({"listCollections": 1, "filter": {"name": {"$in": list(names)}}})
        return {entry["name"]: entry for entry in entries}

    def check_snapshot_uuids(self) -> None:
        """Raise `LogGapError` if reads fail because a UUID has changed. `movePrimary` logs no event."""
        if not self.has_uuid_mismatch:
            return
        self.has_uuid_mismatch = False
        for name, entry in self.list_collections(self.snapshot_uuids).items():
            if bytes(entry["info"].get("uuid", b"")) != self.snapshot_uuids[name]:
                raise LogGapError(f"{self.label}: collection {name!r} was moved to another shard or replaced")

    def check_shard_names(self) -> None:
        """Raise `LogGapError` if a heartbeat has not reached one of `shard_names`.

        A new stream lacks that shard's events, and an open one waits for its no-ops, which are 10 s apart.
        """
        if self._removed_shard_names:
            raise LogGapError(
                f"{self.label}: shard {min(self._removed_shard_names)!r} was removed from the cluster"
            )

    def fetch_head(self) -> int:
        """Return a cluster time that includes every acknowledged commit and precedes an oplog entry.

        To prove that it is still primary, the server ends a linearizable read by writing a no-op to the
        oplog and waiting for a majority. That no-op is the heartbeat, and it needs only the `find` privilege.
        A mongos would send the read to only some shards, so there `appendOplogNote` writes the no-ops.
        """
        if self.is_sharded:
            write_concern = {"w": "majority", "wtimeout": TIMEOUT_MS}
            note = {"appendOplogNote": 1, "data": {"crossfeed": "heartbeat"}, "writeConcern": write_concern}
            expected_names = self.shard_names.copy()
            reply = self.run_command(note, database_name="admin")
            names = {seed_list.partition("/")[0] for seed_list in reply["raw"]}
            self._removed_shard_names.update(expected_names - names)
            self.shard_names.update(names)
            if error := reply.get("writeConcernError"):
                raise TransientError(f"{self.label}: a shard has no majority: {error['errmsg']}")
        else:
            query = {"find": "crossfeed", "filter": {"_id": {"$in": []}}, "maxTimeMS": TIMEOUT_MS}
            reply = self.run_command(query | {"readConcern": {"level": "linearizable"}})
        no_op_time = reply["operationTime"]
        self.last_head = head = (no_op_time.time << 32 | no_op_time.inc) - 1
        return head

    def _select_server(self, servers: list[ServerDescription]) -> list[ServerDescription]:
        """Keep to one mongos while it is available, because a cursor exists only where it was opened."""
        selected = [server for server in servers if server.address == self._router_address] or servers[:1]
        if selected:
            self._router_address = selected[0].address
        return selected

    @contextmanager
    def _translate_errors(self, database_name: str) -> Iterator[None]:
        try:
            yield
        except OperationFailure as error:
            raise self._translate_failure(error, database_name) from None
        except ServerSelectionTimeoutError as error:
            raise TransientError(
                f"{self.label}: cannot reach a primary: {str(error).partition(', Timeout:')[0]}",
                "Check that the server runs, and the URL's host, port and tls options. If the replica set "
                "advertises host names that this machine cannot reach, add directConnection=true.",
            ) from None
        except ConfigurationError as error:
            raise ConfigError(f"{self.label}: {error}") from None
        except PyMongoError as error:
            raise TransientError(f"{self.label}: {error}") from None

    def _translate_failure(self, error: OperationFailure, database_name: str) -> CrossfeedError:
        reason = (error.details or {}).get("errmsg", "")
        is_overloaded = all(map(error.has_error_label, ["SystemOverloadedError", "RetryableError"]))
        if is_overloaded or error.code == _TOO_MANY_REQUESTS:
            delay = re.search(r"RetryAfterMs=(\d+)", reason)
            return ThrottledError(
                f"{self.label} is throttling requests: {reason}", int(delay[1]) / 1000 if delay else 0
            )
        if error.code == _AUTHENTICATION_FAILED:
            return ConfigError(
                f"{self.label}: authentication failed",
                "Check the URL's user and password. If the user is defined in another database than "
                f"{self.database_name!r}, name that one in the URL, as in ?authSource=admin",
            )
        if error.code == _UNAUTHORIZED and database_name != self.database_name:
            return ConfigError(
                f"{self.label}: not authorized to follow the sharded cluster's transactions and shard keys",
                'In the admin database run: db.createRole({role: "crossfeed", privileges: [{resource: '
                '{cluster: true}, actions: ["appendOplogNote", "inprog"]}, {resource: {db: "config", '
                'collection: "collections"}, actions: ["find"]}, {resource: {db: "config", collection: '
                '"chunks"}, actions: ["find"]}, {resource: {db: "config", collection: "version"}, actions: '
                '["find"]}], roles: []}), and grant that role to the URL\'s user. On Atlas, '
                "give the user the built-in roles readAnyDatabase, clusterMonitor and backup.",
            )
        if error.code == _UNAUTHORIZED:
            return ConfigError(
                f"{self.label}: not authorized to read and watch database {self.database_name!r}",
                "Put a user and password in the URL, and in that user's database run: "
                f'db.grantRolesToUser("USER", [{{role: "read", db: "{self.database_name}"}}]). '
                "On Atlas, add that role under Database Access.",
            )
        if error.code in (_CHANGE_STREAM_HISTORY_LOST, _CHANGE_STREAM_FATAL_ERROR):
            return LogGapError(
                f"{self.label}: the oplog no longer continues from the stored position: {reason}",
                "To survive longer outages, raise minRetentionHours with replSetResizeOplog, or on Atlas the "
                "cluster's minimum oplog window.",
            )
        if error.code == _CHANGE_STREAM_INVALIDATED:  # From `explain`. A cursor returns an event instead.
            return LogGapError(
                f"{self.label}: database {self.database_name!r} was dropped, which prevents the oplog scan "
                "that would rule out a shard's restore"
            )
        if error.code == _COLLECTION_UUID_MISMATCH:
            self.has_uuid_mismatch = True
        if error.code in (
            _SNAPSHOT_TOO_OLD,
            _SNAPSHOT_UNAVAILABLE,
            _STALE_CHUNK_HISTORY,
            _COLLECTION_UUID_MISMATCH,
        ):
            return SnapshotUnavailableError(f"{self.label}: {reason}")
        if error.code == _BSON_OBJECT_TOO_LARGE:
            return DataError(
                f"{self.label}: the declared fields of one change event exceed 16 MB: {reason}",
                "Remove the largest field from the table's columns.",
            )
        error_type = CommandTimeoutError if error.code == _MAX_TIME_EXPIRED else CommandError
        return error_type(f"{self.label}: server error {error.code}: {reason}")


class Cursor:
    """A server cursor whose replies stay raw. The first `fetch_batch` sends `command`.

    The driver's own raw cursors hide the post-batch resume token and cannot be rate-limited.
    """

    def __init__(
        self,
        client: Client,
        command: dict[str, Any],
        database_name: str | None = None,
    ) -> None:
        self._client = client
        self._database_name = database_name
        self._command = command
        self._session = client.start_session()
        self.is_exhausted = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Release the session. The server discards an open cursor when the client closes."""
        self._session.end_session()

    def kill(self) -> bool:
        """Discard the cursor, which has fetched a batch. Return whether the server still had it."""
        with self:
            command = {"killCursors": self._command["collection"], "cursors": [self._command["getMore"]]}
            return bool(
                self._client.run_command(command, self._session, self._database_name)["cursorsKilled"]
            )

    def fetch_batch(self, **options: int) -> CursorBatch:
        reply = self._client.run_command(self._command | options, self._session, self._database_name)
        cursor_id, namespace, first_batch, next_batch, token = RawValues.from_document(
            reply["cursor"].raw
        ).find_fields(["id", "ns", "firstBatch", "nextBatch", "postBatchResumeToken"])
        self._command = {
            "getMore": Int64(cursor_id.get_python(0)),
            "collection": namespace.get_python(0).partition(".")[2],
        }
        self.is_exhausted = self._command["getMore"] == 0
        batch = first_batch if first_batch.types[0] == raw_bson.ARRAY else next_batch
        has_token = token.types[0] == raw_bson.DOCUMENT
        token_time = self._parse_token_time(token.get_python(0)["_data"]) if has_token else 0
        return CursorBatch(batch.list_documents(), token_time)

    def _parse_token_time(self, token: str) -> int:
        """A token is a hex KeyString whose first value is a timestamp: the tag 0x82, then 8 bytes."""
        if not token.startswith("82"):
            raise ConfigError(f"{self._client.label}: this server's resume token format is not supported")
        return int(token[2:18], 16)
