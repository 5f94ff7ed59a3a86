"""Chunks as ranges of the `_id` index.

The server picks and compares the bounds, so they follow the collection's collation. They are index bounds
(`min` and `max`), not `$gte` and `$lt`, which would match only values of the bound's own BSON type. The
ranges run from MinKey to MaxKey. `max` is exclusive, so the last chunk also reads the `_id` MaxKey, and the
chunks partition every possible `_id`.
"""

import math
from collections.abc import Iterator
from itertools import pairwise
from typing import Any

import bson
import msgspec
import pyarrow as pa
from bson.raw_bson import RawBSONDocument

from crossfeed.sources.mongodb.client import Client, to_timestamp
from crossfeed.sources.mongodb.decoder import decode_documents
from crossfeed.sources.mongodb.layout import CollectionLayout

_SAMPLES_PER_CHUNK = 32
_SIZE_SAMPLE_COUNT = 500
_UNLIMITED_BATCH_SIZE = 2**31 - 1  # The server still ends a reply at 16 MB.
MIN_BOUND = bson.encode({"_id": bson.MinKey()})
MAX_BOUND = bson.encode({"_id": bson.MaxKey()})


class ChunkDescriptor(msgspec.Struct, frozen=True):
    """The keys in `[lower, upper)`, to be read after `start_time`. A bound is the BSON of `{_id: value}`."""

    format_version: int
    start_time: int
    lower: bytes
    upper: bytes


def estimate_document_count(client: Client, collection_name: str) -> int:
    """Return the count in the collection's metadata, which takes no scan."""
    return max(int(client.run_command({"count": collection_name})["n"]), 0)


def wait_for_clone(client: Client, collection_name: str) -> None:
    """Wait while `cloneCollectionAsCapped` fills the collection. `dataSize` takes a lock, unlike a query."""
    entry = client.list_collections([collection_name]).get(collection_name)
    if entry and entry["options"].get("capped"):
        client.run_command({"dataSize": f"{client.database_name}.{collection_name}", "estimate": True})


def estimate_decoded_size(client: Client, layout: CollectionLayout) -> float:
    """Return the mean uncompressed bytes of the needed fields, in a random sample of documents."""
    pipeline = [
        {"$sample": {"size": _SIZE_SAMPLE_COUNT}},
        {"$project": layout.projection},
        {"$group": {"_id": None, "size": {"$avg": {"$bsonSize": "$$ROOT"}}}},
    ]
    command = {"aggregate": layout.table.name, "pipeline": pipeline, "allowDiskUse": True, "cursor": {}}
    return sum(group["size"] for group in client.read_documents(command))


def plan_chunks(client: Client, collection_name: str, start_time: int, chunk_row_count: int) -> list[bytes]:
    """Return encoded descriptors whose bounds are quantiles of a random sample of keys."""
    chunk_count = math.ceil(estimate_document_count(client, collection_name) / chunk_row_count)
    bounds: list[bytes] = []
    if chunk_count > 1:
        pipeline = [
            {"$sample": {"size": chunk_count * _SAMPLES_PER_CHUNK}},
            {"$match": {"_id": {"$not": {"$type": "maxKey"}}}},
            {"$bucketAuto": {"groupBy": "$_id", "buckets": chunk_count}},
            {"$project": {"_id": "$_id.min"}},
        ]
        command = {"aggregate": collection_name, "pipeline": pipeline, "allowDiskUse": True, "cursor": {}}
        bounds = list_bounds(client, command)
    return [
        msgspec.msgpack.encode(ChunkDescriptor(1, start_time, lower, upper))
        for lower, upper in pairwise([MIN_BOUND, *bounds[1:], MAX_BOUND])
    ]


def list_bounds(client: Client, command: dict[str, Any]) -> list[bytes]:
    """Return the results of `command`, which have only an `_id`, as bounds."""
    return [batch.get_bytes(index) for batch in client.read_batches(command) for index in range(len(batch))]


def read_chunk_rows(client: Client, layout: CollectionLayout, descriptor: bytes) -> pa.Table:
    """Read one range. The read concern keeps out writes that an election could roll back."""
    chunk = msgspec.msgpack.decode(descriptor, type=ChunkDescriptor)
    read_concern = {"level": "majority", "afterClusterTime": to_timestamp(chunk.start_time)}
    return read_range(client, layout, chunk.lower, chunk.upper, read_concern)


def read_range(
    client: Client, layout: CollectionLayout, lower: bytes, upper: bytes, read_concern: dict[str, Any]
) -> pa.Table:
    queries: list[dict[str, Any]] = [
        {"min": RawBSONDocument(lower), "max": RawBSONDocument(upper), "hint": {"_id": 1}}
    ]
    if upper == MAX_BOUND:
        queries.append({"filter": {"_id": bson.MaxKey()}})
    return pa.concat_tables(
        find_rows(client, layout, query | {"readConcern": read_concern}) for query in queries
    )


def find_rows(client: Client, layout: CollectionLayout, options: dict[str, Any]) -> pa.Table:
    """Return the rows of a `find` command with `options`."""
    return pa.concat_tables(stream_rows(client, layout, options))


def stream_rows(client: Client, layout: CollectionLayout, options: dict[str, Any]) -> Iterator[pa.Table]:
    """Yield the rows of each reply to a `find` command with `options` and the layout's filter."""
    command = {"find": layout.table.name, "projection": layout.projection, "batchSize": _UNLIMITED_BATCH_SIZE}
    query = options.get("filter", {})
    query = {"$and": [query, layout.filter]} if query and layout.filter else query or layout.filter
    command |= options | layout.query_options | {"filter": query}
    for batch in client.read_batches(command):
        yield decode_documents(layout, batch)
