"""A table version, and its encoding as a commit and as a checkpoint of the Delta transaction protocol."""

import operator
from collections.abc import Iterable, Iterator
from typing import Any

import msgspec
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.json
import pyarrow.parquet as pq

from crossfeed.export.change_data import ChangeFile
from crossfeed.export.data_files import DataFile
from crossfeed.model.position_scopes import (
    PositionScope,
    PositionScopes,
    continue_scopes,
    get_generation_offset,
)
from crossfeed.storage.records import Cursor, ViewRecord

_APPLICATION_ID = "crossfeed"
# A client may not write a table that has a writer feature which it does not know, but may read it.
_EXCLUSIVE_WRITER_FEATURE = "crossfeedExport"

_Action = dict[str, dict[str, Any]]
_TEXT, _INTEGER, _LONG = pa.string(), pa.int32(), pa.int64()
_TEXT_LIST, _TEXT_MAP = pa.list_(_TEXT), pa.map_(_TEXT, _TEXT)
_VECTOR_TYPE = pa.struct(
    {
        "storageType": _TEXT,
        "pathOrInlineDv": _TEXT,
        "offset": _INTEGER,
        "sizeInBytes": _INTEGER,
        "cardinality": _LONG,
    }
)
_CHECKPOINT_FIELDS = {
    "txn": {"appId": _TEXT, "version": _LONG, "lastUpdated": _LONG},
    "add": {
        "path": _TEXT,
        "partitionValues": _TEXT_MAP,
        "size": _LONG,
        "modificationTime": _LONG,
        "dataChange": pa.bool_(),
        "stats": _TEXT,
        "tags": _TEXT_MAP,
        "deletionVector": _VECTOR_TYPE,
    },
    "remove": {
        "path": _TEXT,
        "deletionTimestamp": _LONG,
        "dataChange": pa.bool_(),
        "deletionVector": _VECTOR_TYPE,
    },
    "metaData": {
        "id": _TEXT,
        "name": _TEXT,
        "description": _TEXT,
        "format": pa.struct({"provider": _TEXT, "options": _TEXT_MAP}),
        "schemaString": _TEXT,
        "partitionColumns": _TEXT_LIST,
        "configuration": _TEXT_MAP,
        "createdTime": _LONG,
    },
    "protocol": {
        "minReaderVersion": _INTEGER,
        "minWriterVersion": _INTEGER,
        "readerFeatures": _TEXT_LIST,
        "writerFeatures": _TEXT_LIST,
    },
}
_CHECKPOINT_SCHEMA = pa.schema({name: pa.struct(fields) for name, fields in _CHECKPOINT_FIELDS.items()})
_TOMBSTONE_SCHEMA = pa.schema([_CHECKPOINT_SCHEMA.field("remove")])


class TableVersion(msgspec.Struct, frozen=True):
    """The whole table at one version. `timestamp` is in Unix milliseconds.

    `change_files` are those of this version's commit, or None if the change data feed is off.
    """

    table_id: str
    number: int
    timestamp: int
    schema_string: str
    files: tuple[DataFile, ...]
    view_name: str
    view_version: int
    cursors: tuple[Cursor, ...]
    retention_seconds: int
    position_scopes: PositionScopes = {}
    change_files: tuple[ChangeFile, ...] | None = None

    def continue_scopes(self, view: ViewRecord) -> PositionScopes:
        """Return the scopes of the next version. They differ from those of `view` only after a rename."""
        # A view from release 0.3.0 has no scopes, so one of another name may read other tables.
        unknown = {
            item.shard_id.source: PositionScope() for item in self.cursors if view.name != self.view_name
        }
        return continue_scopes(unknown | self.position_scopes, view.position_scopes)


def encode_commit(old: TableVersion | None, new: TableVersion, is_data_change: bool) -> bytes:
    """Return the log file that turns `old` into `new`. `is_data_change` is false for a compaction."""
    old_files, new_files = set(old.files if old else ()), set(new.files)
    positions = [
        {
            "source": cursor.shard_id.source,
            "shard": cursor.shard_id.shard,
            "generation": cursor.position.generation
            + get_generation_offset(new.position_scopes, cursor.shard_id.source),
            "position": cursor.text,
        }
        for cursor in new.cursors
    ]
    commit_info: dict[str, Any] = {
        "timestamp": new.timestamp,
        "operation": "WRITE" if is_data_change else "OPTIMIZE",
        "operationParameters": {},
        "engineInfo": "Crossfeed",
        "isBlindAppend": False,
        # Spark's DESCRIBE HISTORY shows only the keys that it knows.
        "userMetadata": msgspec.json.encode(
            {"view_name": new.view_name, "version": new.view_version, "positions": positions}
        ).decode(),
    }
    actions: list[_Action] = [{"commitInfo": commit_info}, _build_transaction(new)]
    if old is None or list(_build_definition(old)) != list(_build_definition(new)):
        actions += _build_definition(new)
    removal = {"deletionTimestamp": new.timestamp, "extendedFileMetadata": True}
    actions += ({"remove": _describe_file(f, is_data_change) | removal} for f in old_files - new_files)
    actions += (_build_addition(f, new.timestamp, is_data_change) for f in new_files - old_files)
    actions += (
        {"cdc": {"path": file.path, "partitionValues": {}, "size": file.size, "dataChange": False}}
        for file in new.change_files or ()
    )
    return msgspec.json.Encoder().encode_lines(actions)


def is_other_commit(stored: bytes, commit: bytes) -> bool:
    """Return whether the log file `stored` is another writer's, not `commit` or a damaged copy of it."""
    # The commits of two writers differ at least in two timestamps.
    if len(stored) == len(commit) and sum(map(operator.ne, stored, commit)) <= 1:
        return False
    try:
        return not commit.startswith(stored) and bool(msgspec.json.Decoder().decode_lines(stored))
    except (msgspec.DecodeError, UnicodeDecodeError):
        return False


def decode_commit_tombstones(commit: bytes) -> pa.Table:
    """Return the `remove` actions of a log file, as a table with that one column."""
    return pyarrow.json.read_json(
        pa.BufferReader(commit),
        pyarrow.json.ReadOptions(use_threads=False, block_size=len(commit)),
        pyarrow.json.ParseOptions(_TOMBSTONE_SCHEMA, unexpected_field_behavior="ignore"),
    ).drop_null()


def decode_checkpoint_tombstones(checkpoint: bytes) -> pa.Table:
    """Like `decode_commit_tombstones`, for a checkpoint file."""
    rows = pq.ParquetFile(pa.BufferReader(checkpoint)).read(["remove"], use_threads=False)
    return rows.cast(_TOMBSTONE_SCHEMA).drop_null()  # A damaged file can have another schema.


def encode_checkpoint(version: TableVersion, tombstones: Iterable[pa.Table]) -> tuple[bytes, bytes]:
    """Return the checkpoint file, and the contents of `_last_checkpoint` that point to it.

    Expired `tombstones` are left out. No later action cancels one, because a file never returns to the table
    with an earlier deletion vector. They get row groups of their own, which a query can skip.
    """
    actions = [_build_transaction(version), *_build_definition(version)]
    actions += (_build_addition(file, version.timestamp, False) for file in version.files)
    expired_until = version.timestamp - 1000 * version.retention_seconds
    retained = (
        table.filter(pc.field("remove", "deletionTimestamp") >= expired_until) for table in tombstones
    )
    rows = pa.concat_tables(
        [pa.Table.from_pylist(actions, _CHECKPOINT_SCHEMA), *retained], promote_options="default"
    )
    sink = pa.BufferOutputStream()
    with pq.ParquetWriter(sink, _CHECKPOINT_SCHEMA, store_schema=False) as writer:
        for part in filter(len, (rows[: len(actions)], rows[len(actions) :])):
            writer.write_table(part)
    pointer = msgspec.json.encode({"version": version.number, "size": rows.num_rows})
    return sink.getvalue().to_pybytes(), pointer


def _build_transaction(version: TableVersion) -> _Action:
    return {
        "txn": {"appId": _APPLICATION_ID, "version": version.view_version, "lastUpdated": version.timestamp}
    }


def _build_definition(version: TableVersion) -> Iterator[_Action]:
    # A feature cannot simply be dropped, so the protocol does not depend on the view's current columns.
    features, has_feed = ["deletionVectors", "timestampNtz"], version.change_files is not None
    yield {
        "protocol": {
            "minReaderVersion": 3,
            "minWriterVersion": 7,
            "readerFeatures": features,
            "writerFeatures": [*features, _EXCLUSIVE_WRITER_FEATURE, *["changeDataFeed"] * has_feed],
        }
    }
    yield {
        "metaData": {
            "id": version.table_id,
            "format": {"provider": "parquet", "options": {}},
            "schemaString": version.schema_string,
            "partitionColumns": [],
            "configuration": {
                "delta.enableDeletionVectors": "true",
                "delta.deletedFileRetentionDuration": f"interval {version.retention_seconds} seconds",
                **({"delta.enableChangeDataFeed": "true"} if has_feed else {}),
            },
        }
    }


def _build_addition(file: DataFile, timestamp: int, is_data_change: bool) -> _Action:
    return {
        "add": _describe_file(file, is_data_change)
        | {"modificationTime": timestamp, "stats": file.statistics}
    }


def _describe_file(file: DataFile, is_data_change: bool) -> dict[str, Any]:
    vector = {"deletionVector": msgspec.to_builtins(file.vector)} if file.vector else {}
    return {
        "path": file.path,
        "partitionValues": {},
        "size": file.size,
        "dataChange": is_data_change,
    } | vector
