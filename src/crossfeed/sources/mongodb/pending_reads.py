"""Reads of the documents whose change events do not give a usable row.

Such a document is read at the cluster time of the next checkpoint, and upserted as the batch's last
change. That makes its row exact at the checkpoint, whatever came before. `updateLookup` would not: it reads
at an unknown later time. If the read is impossible, the keys stay pending and the log yields no checkpoint
until it succeeds at a later time. So a log that is behind the server's snapshot history still recovers.
"""

import logging
from collections import defaultdict
from collections.abc import Collection, Mapping
from typing import Any

import numpy as np
import pyarrow as pa

from crossfeed.model.changes import Changes
from crossfeed.model.errors import DataError
from crossfeed.sources.mongodb.backfill import find_rows
from crossfeed.sources.mongodb.candidates import build_candidates, build_in_condition
from crossfeed.sources.mongodb.client import Client, SnapshotUnavailableError, build_snapshot_concern
from crossfeed.sources.mongodb.decoder import RowEvents
from crossfeed.sources.mongodb.layout import CollectionLayout
from crossfeed.sources.mongodb.lookups import split_requests

_logger = logging.getLogger(__name__)


class PendingReads:
    """The documents that must be read before the next checkpoint."""

    def __init__(self, client: Client, layouts: Mapping[str, CollectionLayout]) -> None:
        self._client = client
        # A document that has ceased to pass the predicate must be read too, to replace its row.
        self._layouts = {name: layout.remove_filter() for name, layout in layouts.items()}
        self._last_event_times: dict[str, dict[bytes, int]] = defaultdict(dict)
        self._is_history_missing = False

    def add_events(self, table_name: str, events: RowEvents, is_backfilling: bool) -> None:
        """Raises `DataError` if an invalid value in `events` has not been corrected in the source since."""
        if events.invalid_keys:
            self._read_rows(table_name, events.invalid_keys, {"level": "majority"})
        keys = events.undetermined_keys | events.invalid_keys
        if is_backfilling:
            keys |= events.moved_keys  # The old key's row may be missing or newer.
        self._last_event_times[table_name].update(dict.fromkeys(keys, int(events.cluster_times[-1])))

    def try_resolve(self, cluster_time: int) -> dict[str, Changes] | None:
        """Return upserts of the pending documents as of `cluster_time`, or None if that is impossible."""
        read_concern = build_snapshot_concern(cluster_time)
        upserts = {}
        for name, keys in self._last_event_times.items():
            try:
                if keys and (rows := self._read_rows(name, keys, read_concern)).num_rows:
                    upserts[name] = Changes.from_rows(rows)
            except SnapshotUnavailableError as error:
                self._report_missing_history(name, error)
                return None
            except DataError:
                self._read_rows(name, keys, {"level": "majority"})  # Raises unless corrected since.
                return None
        self._is_history_missing = False
        self._client.waits.set_wait("history", None)
        # A key whose event may be later than `cluster_time` is read again at the next checkpoint.
        for name, keys in self._last_event_times.items():
            self._last_event_times[name] = {key: time for key, time in keys.items() if time > cluster_time}
        return upserts

    def _report_missing_history(self, table_name: str, error: SnapshotUnavailableError) -> None:
        if not self._is_history_missing:
            _logger.warning(
                "%s. Changed documents of collection %r cannot be read as of the log's position, so that "
                "position will not advance until the log is within the server's history. To avoid this, "
                "enable changeStreamPreAndPostImages on the collection, or raise "
                "minSnapshotHistoryWindowInSeconds.",
                error.message.rstrip("."),
                table_name,
            )
        self._is_history_missing = True
        self._client.waits.set_wait("history", "the log to come within minSnapshotHistoryWindowInSeconds")

    def _read_rows(self, table_name: str, keys: Collection[bytes], read_concern: dict[str, Any]) -> pa.Table:
        layout = self._layouts[table_name]
        values = build_candidates(enumerate(keys))
        ranges = split_requests(np.ones(len(keys)), np.array(list(map(len, keys))), self._client.config)
        filters = ({"_id": build_in_condition(values[start:end])} for start, end in ranges)
        return pa.concat_tables(
            find_rows(self._client, layout, {"filter": query, "readConcern": read_concern})
            for query in filters
        )
