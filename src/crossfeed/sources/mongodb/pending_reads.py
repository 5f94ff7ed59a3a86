"""Reads of the documents whose change events do not give a usable row.

Such a document is read at the cluster time of the next checkpoint, and upserted as the batch's last
change. That makes its row exact at the checkpoint, whatever came before. `updateLookup` would not: it reads
at an unknown later time. If the server has no such snapshot, `current_reads` takes over. Until that succeeds,
the log yields no checkpoint, and after `_MAX_HOLD_SECONDS` it yields them with an error for that table.
"""

import logging
import time
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import numpy as np
import pyarrow as pa

from crossfeed.model.changes import Changes
from crossfeed.model.errors import DataError
from crossfeed.sources.mongodb.backfill import find_rows
from crossfeed.sources.mongodb.candidates import build_candidates, build_in_condition
from crossfeed.sources.mongodb.client import Client, SnapshotUnavailableError, build_snapshot_concern
from crossfeed.sources.mongodb.current_reads import CurrentReads, FetchEvents
from crossfeed.sources.mongodb.decoder import RowEvents
from crossfeed.sources.mongodb.layout import CollectionLayout
from crossfeed.sources.mongodb.lookups import split_requests

_MAX_HOLD_SECONDS = 5.0
_HINT = (
    "To avoid this, enable changeStreamPreAndPostImages on the collection or, unless it is capped, raise "
    "minSnapshotHistoryWindowInSeconds."
)
_logger = logging.getLogger(__name__)


@dataclass
class Resolution:
    """The state of the pending documents at one cluster time.

    Attributes:
        upserts: By table name, rows as of that time.
        table_errors: The `LogBatch.table_errors` for tables that have had unread documents for long.
        allows_checkpoint: False if another table has unread documents.
    """

    upserts: dict[str, Changes] = field(default_factory=dict)
    table_errors: dict[str, str] = field(default_factory=dict)
    allows_checkpoint: bool = True


class PendingReads:
    """The documents that must be read before their table is exact.

    Attributes:
        last_ddl_time: Of the events that have been buffered. The log sets it.
    """

    def __init__(self, client: Client, layouts: Mapping[str, CollectionLayout]) -> None:
        self.last_ddl_time = 0
        self._client = client
        # A document that has ceased to pass the predicate must be read too, to replace its row.
        self._layouts = {name: layout.remove_filter() for name, layout in layouts.items()}
        self._last_event_times: dict[str, dict[bytes, int]] = {name: {} for name in layouts}
        self._last_table_times: dict[str, int] = {}
        self._current_reads: dict[str, CurrentReads] = {}
        self._unresolved_since: dict[str, float] = {}

    def add_events(self, table_name: str, events: RowEvents, is_backfilling: bool) -> None:
        """Raises `DataError` if an invalid value in `events` has not been corrected in the source since."""
        if events.invalid_keys:
            self._read_rows(table_name, events.invalid_keys, {"level": "majority"})
        keys = events.undetermined_keys | events.invalid_keys
        if is_backfilling:
            keys |= events.moved_keys  # The old key's row may be missing or newer.
        self._last_table_times[table_name] = last_time = int(events.cluster_times[-1])
        self._last_event_times[table_name].update(dict.fromkeys(keys, last_time))
        if reads := self._current_reads.get(table_name):
            reads.add_events(events, keys)

    def resolve(self, cluster_time: int, fetch_events: FetchEvents) -> Resolution:
        result = Resolution()
        for name in self._layouts:
            rows, is_exact = self._read_table(name, cluster_time, fetch_events)
            if rows:
                result.upserts[name] = Changes.from_rows(rows)
            if is_exact:
                self._last_event_times[name] = _select_later_keys(self._last_event_times[name], cluster_time)
                self._unresolved_since.pop(name, None)
            elif self._unresolved_since.setdefault(name, now := time.monotonic()) + _MAX_HOLD_SECONDS > now:
                result.allows_checkpoint = False
            else:
                result.table_errors[name] = (
                    f"{self._layouts[name].label}: changed documents cannot be read as of the log's "
                    f"position, until it has passed a read after their last change.\nHint: {_HINT}"
                )
        return result

    def _read_table(
        self, name: str, cluster_time: int, fetch_events: FetchEvents
    ) -> tuple[pa.Table | None, bool]:
        """Return rows as of `cluster_time`, and whether the table needs no others."""
        if not (keys := self._last_event_times[name]):
            return None, True
        try:
            rows = self._read_rows(name, keys, build_snapshot_concern(cluster_time))
        except SnapshotUnavailableError as error:
            if reads := self._current_reads.get(name):
                proven_rows = reads.take_rows(cluster_time, lambda: self.last_ddl_time, fetch_events)
                return proven_rows, not reads.list_due_keys(cluster_time)
            _logger.warning(
                "%s. Changed documents of collection %r are read as they are now, so its views wait until "
                "the log has passed that read. %s",
                error.message.rstrip("."),
                name,
                _HINT,
            )
            read_rows = partial(self._read_rows, name)
            self._current_reads[name] = CurrentReads(
                self._client, read_rows, keys, self._last_table_times[name]
            )
            return None, False
        except DataError:
            self._read_rows(name, keys, {"level": "majority"})  # Raises unless corrected since.
            return None, False
        self._current_reads.pop(name, None)
        return rows, True

    def _read_rows(self, table_name: str, keys: Collection[bytes], read_concern: dict[str, Any]) -> pa.Table:
        return read_rows_by_id(self._client, self._layouts[table_name], keys, read_concern)


def read_rows_by_id(
    client: Client, layout: CollectionLayout, keys: Collection[bytes], read_concern: dict[str, Any]
) -> pa.Table:
    """Return the rows whose encoded `_id` is one of the non-empty `keys`."""
    values = build_candidates(enumerate(keys))
    ranges = split_requests(np.ones(len(keys)), np.array(list(map(len, keys))), client.config)
    filters = ({"_id": build_in_condition(values[start:end])} for start, end in ranges)
    return pa.concat_tables(
        find_rows(client, layout, {"filter": query, "readConcern": read_concern}) for query in filters
    )


def _select_later_keys(event_times: Mapping[bytes, int], cluster_time: int) -> dict[bytes, int]:
    """A key whose event may be later than `cluster_time` is read again at the next checkpoint."""
    return {key: event_time for key, event_time in event_times.items() if event_time > cluster_time}
