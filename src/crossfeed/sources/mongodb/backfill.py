"""Chunks as ranges of the `_id` index.

The server picks and compares the bounds, so they follow the collection's collation. They are index bounds
(`min` and `max`), not `$gte` and `$lt`, which would match only values of the bound's own BSON type. The
first and last ranges are open, so the chunks partition every possible `_id`.
"""

import math
from itertools import pairwise
from typing import Any

import bson
import msgspec
import pyarrow as pa
from bson.raw_bson import RawBSONDocument

from crossfeed.sources.mongodb.client import Client, to_timestamp
from crossfeed.sources.mongodb.decoder import decode_documents
from crossfeed.sources.mongodb.layout import CollectionLayout
from crossfeed.sources.mongodb.raw_bson import RawValues

_SAMPLES_PER_CHUNK = 32
_UNLIMITED_BATCH_SIZE = 2**31 - 1  # The server still ends a reply at 16 MB.


class ChunkDescriptor(msgspec.Struct, frozen=True):
    """The keys in `[lower, upper)`, to be read after `start_time`. A bound is the BSON of `{_id: value}`."""

    format_version: int
    start_time: int
    lower: bytes | None
    upper: bytes | None


def estimate_document_count(client: Client, collection_name: str) -> int:
    """Return the count in the collection's metadata, which takes no scan."""
    return max(int(client.run_command({"count": collection_name})["n"]), 0)


def plan_chunks(client: Client, collection_name: str, start_time: int, chunk_row_count: int) -> list[bytes]:
    """Return encoded descriptors whose bounds are quantiles of a random sample of keys."""
    chunk_count = math.ceil(estimate_document_count(client, collection_name) / chunk_row_count)
    bounds: list[bytes] = []
    if chunk_count > 1:
        pipeline = [
            {"$sample": {"size": chunk_count * _SAMPLES_PER_CHUNK}},
            {"$bucketAuto": {"groupBy": "$_id", "buckets": chunk_count}},
            {"$project": {"_id": "$_id.min"}},
        ]
        command = {"aggregate": collection_name, "pipeline": pipeline, "allowDiskUse": True, "cursor": {}}
        for batch in client.read_batches(command):
            bounds.extend(bson.encode({"_id": key}) for key in _list_keys(batch))
    return [
        msgspec.msgpack.encode(ChunkDescriptor(1, start_time, lower, upper))
        for lower, upper in pairwise([None, *bounds[1:], None])
    ]


def _list_keys(documents: RawValues) -> list[Any]:
    (keys,) = documents.find_fields(["_id"])
    return [keys.get_python(index) for index in range(len(keys))]


def read_chunk_rows(client: Client, layout: CollectionLayout, descriptor: bytes) -> pa.Table:
    """Read one range. The read concern keeps out writes that an election could roll back."""
    chunk = msgspec.msgpack.decode(descriptor, type=ChunkDescriptor)
    options: dict[str, Any] = {
        "readConcern": {"level": "majority", "afterClusterTime": to_timestamp(chunk.start_time)}
    }
    for name, bound in (("min", chunk.lower), ("max", chunk.upper)):
        if bound is not None:
            options |= {name: RawBSONDocument(bound), "hint": {"_id": 1}}
    return find_rows(client, layout, options)


def find_rows(client: Client, layout: CollectionLayout, options: dict[str, Any]) -> pa.Table:
    """Return the rows of a `find` command with `options`."""
    command = {"find": layout.table.name, "projection": layout.projection, "batchSize": _UNLIMITED_BATCH_SIZE}
    return pa.concat_tables(
        decode_documents(layout, batch) for batch in client.read_batches(command | options)
    )
