"""Reads of pending documents where the server has no snapshot at the log's position.

That is so for a capped collection before MongoDB 8.0, and while the log is older than the server's history.
The documents are then read as they are now, between two heads `low` and `high`. Once the log has delivered
every event up to `high`, it shows whether they changed after the earlier of `low` and the position. If not,
they were the same at the position.

Rows do not keep their documents' raw keys, so one changed document invalidates its whole query. After such a
failure the keys are divided among more queries, whose results count separately.
"""

from collections.abc import Callable, Iterable, Set
from typing import Any, NamedTuple

import pyarrow as pa

from crossfeed.sources.mongodb.client import Client, to_timestamp
from crossfeed.sources.mongodb.decoder import RowEvents

FetchEvents = Callable[[int], int]
"""Briefly tries to buffer the log up to a cluster time, and returns the time up to which it is complete."""


_GROUP_COUNT_FACTOR = 4
_MAX_GROUP_COUNT = 256


class _Read(NamedTuple):
    groups: list[tuple[set[bytes], pa.Table]]
    low: int
    high: int


class CurrentReads:
    """The pending documents of one table. The first, `keys`, have had no event after `last_event_time`."""

    def __init__(
        self,
        client: Client,
        read_rows: Callable[[Set[bytes], dict[str, Any]], pa.Table],
        keys: Iterable[bytes],
        last_event_time: int,
    ) -> None:
        self._client = client
        self._read_rows = read_rows
        self._first_times = dict.fromkeys(keys, 0)
        self._last_times = dict.fromkeys(self._first_times, last_event_time)
        self._read: _Read | None = None
        self._group_count = 1

    def add_events(self, events: RowEvents, pending_keys: Set[bytes]) -> None:
        """`pending_keys` are those of `events` that need a read."""
        for index, time in enumerate(events.times.tolist()):
            key = events.keys.get_encoded(index)
            if key in pending_keys:
                self._first_times.setdefault(key, time)
            if key in self._first_times:
                self._last_times[key] = time

    def list_due_keys(self, cluster_time: int) -> set[bytes]:
        """Return the keys whose rows at `cluster_time` are not known."""
        return {key for key, time in self._first_times.items() if time <= cluster_time}

    def take_rows(
        self, cluster_time: int, get_ddl_time: Callable[[], int], fetch_events: FetchEvents
    ) -> pa.Table | None:
        """Return rows that are proven to be as of `cluster_time`, if any. Their keys cease to be due."""
        if self._read:
            complete_time = cluster_time
        elif keys := self.list_due_keys(cluster_time):
            low = self._client.fetch_head()
            concern = {"level": "majority", "afterClusterTime": to_timestamp(low)}
            key_list, count = list(keys), min(self._group_count, len(keys))
            key_groups = (set(key_list[index::count]) for index in range(count))
            groups = [(group, self._read_rows(group, concern)) for group in key_groups]
            self._read = _Read(groups, low, self._client.fetch_head())
            complete_time = fetch_events(self._read.high)
        else:
            return None
        if complete_time < self._read.high:
            return None
        read, self._read = self._read, None
        proven_rows = []
        for group, rows in read.groups:
            if max(get_ddl_time(), *map(self._last_times.__getitem__, group)) <= min(cluster_time, read.low):
                proven_rows.append(rows)
                for key in group:
                    del self._first_times[key], self._last_times[key]
        if 2 * len(proven_rows) < len(read.groups):
            self._group_count = min(self._group_count * _GROUP_COUNT_FACTOR, _MAX_GROUP_COUNT)
        elif len(proven_rows) == len(read.groups):
            self._group_count = 1
        return pa.concat_tables(proven_rows) if proven_rows else None
