"""Bucket checksums of a collection, computed by an aggregation.

`$toHashedIndexKey` of a string is the first 8 bytes of the MD5 digest of a zero seed, the canonical type of
strings, and the BSON string. The string starts with a random salt, so that a collision cannot be prepared.

The ranges are those of a backfill. `$expr` compares values of any type in the order of the `_id` index.
"""

import secrets
import statistics
import struct
from collections.abc import Sequence
from typing import Any

import bson
import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import Indexes, Mask, get_array, get_arrays
from crossfeed.columnar.hashing import Hashes
from crossfeed.sources.checksums import AddRows, TableChecksums, count_preceding_bounds
from crossfeed.sources.hash_inputs import SUM_BITS, compute_md5, get_lengths, join_bytes, pack_values
from crossfeed.sources.mongodb.backfill import ChunkDescriptor, plan_chunks, stream_rows
from crossfeed.sources.mongodb.client import Client, to_timestamp
from crossfeed.sources.mongodb.hash_inputs import Expressions, format_fields, format_keys, format_shard_keys
from crossfeed.sources.mongodb.layout import KEY_COLUMNS, SHARD_KEY_COLUMN, CollectionLayout
from crossfeed.sources.mongodb.pipeline import Expression
from crossfeed.sources.mongodb.raw_bson import RawValues, decode_value
from crossfeed.sources.mongodb.scalars import KeyType, convert_encoded_key, convert_key

_BINARY_CONVERSION_WIRE_VERSION = 25  # MongoDB 8.0.
_STRING_HEADER = struct.pack("<ii", 0, 15)
_SUM_MASK = (1 << SUM_BITS) - 1
_ID_NAMES = [column.name for column in KEY_COLUMNS]
_INDEX_ORDER = (
    KeyType.NUMBER,
    KeyType.DECIMAL,
    KeyType.STRING,
    KeyType.JSON,
    KeyType.UUID,
    KeyType.OBJECT_ID,
)


class MongoChecksums(TableChecksums):
    max_bucket_count = 1 << 19  # The sums must fit in a 16 MB command.

    def __init__(self, client: Client, layout: CollectionLayout, range_row_count: int) -> None:
        self._client = client
        self._layout = layout
        self._salt = secrets.token_hex(4)
        self._start_time = client.fetch_head()
        wire_version = client.hello["maxWireVersion"]
        expressions = Expressions(wire_version >= _BINARY_CONVERSION_WIRE_VERSION)
        self._columns = [(column, node.path) for node in layout.nodes for column in node.columns]
        fields = [expressions.build_field(path, column.type) for column, path in self._columns]
        fields += map(expressions.build_shard_key_field, layout.shard_key_paths)
        self._key_hash = self._build_hash([expressions.build_key()])
        self._row_hash = self._build_hash([*fields, expressions.build_key()])
        self._bound_type, self._bounds = self._plan_bounds(range_row_count)
        self.range_count = len(self._bounds) + 1

    def assign_ranges(self, rows: pa.Table) -> Indexes:
        texts, key_types = get_arrays(rows, _ID_NAMES)
        ranks = np.argsort(_INDEX_ORDER)[key_types.to_numpy()] - _INDEX_ORDER.index(self._bound_type)
        values = texts.filter(ranks == 0)
        bounds = pa.array([convert_key(bound)[0] for bound in self._bounds], pa.large_string())
        if self._bound_type == KeyType.NUMBER:
            values, bounds = pc.cast(values, pa.float64()), bounds.cast(pa.float64())
        ranges = np.where(ranks < 0, 0, len(bounds))
        ranges[ranks == 0] = count_preceding_bounds(values, bounds)
        return ranges

    def hash_keys(self, rows: pa.Table) -> Hashes:
        return self._hash_texts([self._format_keys(rows)])

    def hash_rows(self, rows: pa.Table) -> Hashes:
        fields = [format_fields(get_array(rows, column.name), column.type) for column, _ in self._columns]
        if SHARD_KEY_COLUMN in self._layout.table.columns:
            shard_keys = get_array(rows, SHARD_KEY_COLUMN.name)
            fields.append(format_shard_keys(shard_keys, len(self._layout.shard_key_paths)))
        return self._hash_texts([*fields, self._format_keys(rows)])

    def fetch_differing_buckets(self, range_index: int, sums: Hashes, add_rows: AddRows) -> Mask:
        lower, upper = self._bounds[:range_index][-1:], self._bounds[range_index:][:1]
        in_range = [
            {operator: ["$_id", {"$literal": bound}]}
            for operator, bounds in (("$gte", lower), ("$lt", upper))
            for bound in bounds
        ]
        bucket = {"$mod": [self._key_hash, len(sums)]}
        read_concern = {"level": "majority", "afterClusterTime": to_timestamp(self._start_time)}
        expected_sum = {"$arrayElemAt": [{"$literal": (sums & np.uint64(_SUM_MASK)).tolist()}, "$_id"]}
        # An empty bucket has no group, so the server lists those that are not equal.
        pipeline = [
            {"$match": {"$and": [{"$expr": {"$and": in_range}}, self._layout.filter]}},
            {"$group": {"_id": bucket, "sum": {"$sum": self._row_hash}}},
            {"$match": {"$expr": {"$eq": [{"$mod": ["$sum", 1 << SUM_BITS]}, expected_sum]}}},
            {"$group": {"_id": None, "equal": {"$push": "$_id"}}},
            {"$project": {"differing": {"$setDifference": [{"$range": [0, len(sums)]}, "$equal"]}}},
        ]
        command = {"aggregate": self._layout.table.name, "pipeline": pipeline, "allowDiskUse": True}
        command |= self._layout.query_options
        differs = np.ones(len(sums), np.bool_)
        for batch in self._client.read_batches(command | {"cursor": {}, "readConcern": read_concern}):
            if len(batch):
                differs[:] = False
                differs[batch.get_python(0)["differing"]] = True
        if differs.any():
            in_bucket = {"$arrayElemAt": [{"$literal": differs.tolist()}, bucket]}
            options = {"filter": {"$expr": {"$and": [*in_range, in_bucket]}}, "readConcern": read_concern}
            for rows in stream_rows(self._client, self._layout, options):
                add_rows(rows)
        return differs

    def _plan_bounds(self, range_row_count: int) -> tuple[KeyType, list[Any]]:
        """Return the bounds of the commonest key type, or none if its order is not known here."""
        name = self._layout.table.name
        descriptors = plan_chunks(self._client, name, self._start_time, range_row_count)[1:]
        documents = (msgspec.msgpack.decode(data, type=ChunkDescriptor).lower for data in descriptors)
        bounds = [RawValues.from_document(item).find_fields(["_id"])[0].get_encoded(0) for item in documents]
        key_type = statistics.mode([convert_encoded_key(bound)[1] for bound in bounds] or [KeyType.JSON])
        if key_type in (KeyType.JSON, KeyType.DECIMAL):
            return key_type, []
        if key_type == KeyType.STRING and self._layout.collation:
            return key_type, []
        return key_type, [decode_value(item) for item in bounds if convert_encoded_key(item)[1] == key_type]

    def _build_hash(self, texts: Sequence[Expression]) -> Expression:
        # Local texts always start with the salt, so the hash of null matches none of them.
        digest = {"$toHashedIndexKey": {"$concat": [self._salt, *texts]}}
        return {"$bitAnd": [digest, bson.Int64(_SUM_MASK)]}

    def _hash_texts(self, parts: Sequence[pa.Array]) -> Hashes:
        texts = join_bytes([self._salt.encode(), *parts, b"\0"])
        lengths = pack_values(get_lengths(texts).astype("<i4"))
        return compute_md5(join_bytes([_STRING_HEADER, lengths, texts])) & np.uint64(_SUM_MASK)

    def _format_keys(self, rows: pa.Table) -> pa.Array:
        return format_keys(*get_arrays(rows, _ID_NAMES))
