"""Lookups and pages as of a position.

A position is a cluster time, and a snapshot read at that time returns exactly the documents that the log has
led to, also in a sharded cluster. The server keeps such snapshots for `minSnapshotHistoryWindowInSeconds`.
"""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from bson.raw_bson import RawBSONDocument
from numpy.typing import NDArray

from crossfeed.columnar.arrays import assign_group_ids, get_array, get_arrays
from crossfeed.config.sources import MongoConfig
from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.errors import TransientError
from crossfeed.sources.hash_inputs import get_lengths
from crossfeed.sources.mongodb.backfill import MAX_BOUND, MIN_BOUND, find_rows, list_bounds, read_range
from crossfeed.sources.mongodb.candidates import build_in_condition, encode_candidates
from crossfeed.sources.mongodb.client import (
    Client,
    SnapshotUnavailableError,
    build_snapshot_concern,
    format_cluster_time,
)
from crossfeed.sources.mongodb.layout import CollectionLayout
from crossfeed.sources.mongodb.strings import has_many_spellings
from crossfeed.sources.reads import Page

_LOOKUP_THREAD_COUNT = 4
_ELEMENT_HEADER_BYTES = 7
_PAGE_SECONDS = 0.25
_MIN_PAGE_KEY_COUNT = 5_000


class _PageToken(msgspec.Struct, frozen=True, array_like=True):
    """The next page covers `key_count` entries of the `_id` index from the bound `lower`."""

    lower: bytes
    key_count: int


def look_up_rows(client: Client, layout: CollectionLayout, keys: pa.Table, cluster_time: int) -> pa.Table:
    """Implements `SourceSession.look_up_rows`."""
    read_concern = build_snapshot_concern(cluster_time)

    def run_query(query: dict[str, Any]) -> pa.Table:
        return find_rows(client, layout, {"filter": query, "readConcern": read_concern})

    with _explain_missing_history(layout, cluster_time):
        parts = list(
            map_in_threads(run_query, _build_queries(layout, keys, client.config), _LOOKUP_THREAD_COUNT)
        )
    rows = pa.concat_tables([layout.table.arrow_schema.empty_table(), *parts])
    if len(parts) == 1 or not rows.num_rows:
        return rows
    # Keys that differ here can be equal in the server, so two queries may return the same document.
    key_ids, key_count = assign_group_ids(get_arrays(rows, layout.table.primary_key))
    return rows if key_count == rows.num_rows else rows.take(np.unique(key_ids, return_index=True)[1])


def read_page(
    client: Client, layout: CollectionLayout, token: bytes, cluster_time: int, max_key_count: int
) -> Page:
    """Implements `SourceSession.read_page`.

    A page is a range of the `_id` index, because `limit` would not bound a scan with a selective filter.
    """
    start = _PageToken(MIN_BOUND, _MIN_PAGE_KEY_COUNT)
    if token:
        start = msgspec.msgpack.decode(token, type=_PageToken)
    key_count = min(start.key_count, max_key_count)
    started_at = time.monotonic()
    read_concern = build_snapshot_concern(cluster_time)
    bound_query = {
        "find": layout.table.name,
        "min": RawBSONDocument(start.lower),
        "max": RawBSONDocument(MAX_BOUND),
        "skip": key_count,
        "limit": 1,
        "readConcern": read_concern,
    } | {option: {"_id": 1} for option in ("hint", "sort", "projection")}
    with _explain_missing_history(layout, cluster_time):
        (upper,) = list_bounds(client, bound_query) or [MAX_BOUND]
        rows = read_range(client, layout, start.lower, upper, read_concern)
    if upper == MAX_BOUND:
        return Page(rows, None)
    growth = min(_PAGE_SECONDS / (time.monotonic() - started_at), 4.0)
    next_token = _PageToken(upper, max(int(key_count * growth), _MIN_PAGE_KEY_COUNT))
    return Page(rows, msgspec.msgpack.encode(next_token))


def split_requests(
    value_counts: NDArray[np.number], byte_counts: NDArray[np.number], config: MongoConfig
) -> Iterator[tuple[int, int]]:
    """Yield ranges of keys that fit in one query, given the number and size of each key's BSON values."""
    totals = np.cumsum([value_counts, byte_counts + value_counts * _ELEMENT_HEADER_BYTES], axis=1)
    limits = np.array([config.max_keys_per_query, config.max_key_bytes_per_query])
    start = 0
    while start < len(value_counts):
        bounds = limits + (totals[:, start - 1] if start else 0)
        ends = [total.searchsorted(bound, "right") for total, bound in zip(totals, bounds, strict=True)]
        end = max(int(min(ends)), start + 1)
        yield start, end
        start = end


def _build_queries(layout: CollectionLayout, keys: pa.Table, config: MongoConfig) -> Iterator[dict[str, Any]]:
    """Yield filters with one `$in` for each column. Sorted keys keep each filter to one part of an index."""
    fields = {field.path: field for name in keys.column_names if (field := layout.query_fields.get(name))}
    if fields:
        keys = keys.sort_by([(pc.field(field.column.name), "ascending") for field in fields.values()])
    candidates = {
        path: encode_candidates(
            get_array(keys, field.column.name), field.column.type, field.is_id, includes_spellings=True
        )
        for path, field in fields.items()
    }
    key_indexes = {path: table["index"].to_numpy() for path, table in candidates.items()}
    value_counts, byte_counts = np.zeros((2, keys.num_rows))
    for path, indexes in key_indexes.items():
        value_counts += np.bincount(indexes, minlength=keys.num_rows)
        byte_counts += np.bincount(indexes, get_lengths(get_array(candidates[path], "value")), keys.num_rows)
    for key_range in split_requests(value_counts, byte_counts, config):
        query: dict[str, Any] = {
            path: build_in_condition(candidates[path][slice(*np.searchsorted(indexes, key_range))])
            for path, indexes in key_indexes.items()
        }
        for path, field in fields.items():
            if has_many_spellings(field.column.type):
                alternatives = [{path: query.pop(path)}, {path: {"$type": "string"}}]
                query.setdefault("$and", []).append({"$or": alternatives})
        yield query


@contextmanager
def _explain_missing_history(layout: CollectionLayout, cluster_time: int) -> Iterator[None]:
    try:
        yield
    except SnapshotUnavailableError:
        raise TransientError(
            f"{layout.label}: position {format_cluster_time(cluster_time)} is older than the server's "
            "snapshot history (minSnapshotHistoryWindowInSeconds), or than the collection's last DDL, so a "
            "lookup cannot be exact",
            "Raise minSnapshotHistoryWindowInSeconds on every member, or raise the source's max_log_delay.",
        ) from None
