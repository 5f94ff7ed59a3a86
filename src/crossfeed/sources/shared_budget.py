"""Divides the query budget of a source shard among the processes that query it.

Each is a *member*, with a key in the metadata store that it renews while it sends queries. Before a query, a
member counts the keys unless it has done so within `_READ_INTERVAL`. A new member waits that long, so all
others have slowed down before its first query. Members delete a key that they see unchanged for its timeout.
Only monotonic clocks are used, and there is no background thread.
"""

import math
import secrets
import threading
import time
from contextlib import suppress

import msgspec

from crossfeed.model.errors import CrossfeedError
from crossfeed.storage.metadata_store import ABSENT, Entry, MetadataStore

_READ_INTERVAL = 0.5
_RENEWAL_INTERVAL = 1.5
_MIN_TIMEOUT = 4.0
_TIMEOUT_QUERY_COUNT = 4


class _Member(msgspec.Struct, frozen=True):
    weight: float
    timeout_seconds: float


class SharedBudget:
    """One member's share of `queries_per_second`. It is at most `weight` of that. Thread-safe.

    While the metadata store fails, the share stays as it was.

    Attributes:
        joined_at: The monotonic time at which the other members had last made room for this one.
    """

    def __init__(self, metadata: MetadataStore, name: str, queries_per_second: float, weight: float) -> None:
        self.joined_at = -math.inf
        self._metadata = metadata
        self._prefix = f"query-budgets/{name}/"
        self._key = self._prefix + secrets.token_hex(8)
        self._total_rate = queries_per_second
        self._rate = queries_per_second * weight
        self._member = _Member(weight, _MIN_TIMEOUT + _TIMEOUT_QUERY_COUNT / self._rate)
        self._read_at = self._renewed_at = -math.inf
        self._first_seen_at: dict[tuple[str, int], float] = {}
        self._lock = threading.Lock()

    def fetch_rate(self) -> float:
        """Return the queries per second that this member may send now. Blocks while it joins."""
        with self._lock:
            if time.monotonic() - self._read_at >= _READ_INTERVAL:
                with suppress(CrossfeedError):
                    return self._update_rate()
                self._read_at = time.monotonic()
            return self._rate

    def _update_rate(self) -> float:
        has_joined = False
        while True:
            read_at, entries = time.monotonic(), self._metadata.get_prefix(self._prefix)
            own_entry = entries.pop(self._key, None)
            if own_entry is None or read_at - self._renewed_at >= _RENEWAL_INTERVAL:
                revision = own_entry.revision if own_entry else ABSENT
                if self._metadata.compare_and_swap(self._key, revision, msgspec.msgpack.encode(self._member)):
                    self._renewed_at, has_joined = read_at, has_joined or own_entry is None
            elif has_joined and entries:
                time.sleep(_READ_INTERVAL)
                self.joined_at, has_joined = time.monotonic(), False
            else:
                break
        other_weight = sum(member.weight for member in self._delete_expired_members(entries))
        rate = self._total_rate * self._member.weight / max(self._member.weight + other_weight, 1.0)
        # A second can hold the next higher whole number of each member's queries.
        self._rate, self._read_at = (math.floor(rate) or rate) if other_weight else rate, read_at
        return self._rate

    def _delete_expired_members(self, entries: dict[str, Entry]) -> list[_Member]:
        """Return the remaining ones."""
        now, members = time.monotonic(), []
        versions = [(key, entry.revision) for key, entry in entries.items()]
        self._first_seen_at = {version: self._first_seen_at.get(version, now) for version in versions}
        for (key, revision), seen_at in self._first_seen_at.items():
            member = msgspec.msgpack.decode(entries[key].value, type=_Member)
            is_expired = now - seen_at > member.timeout_seconds
            if not is_expired or self._metadata.commit_transaction({key: revision}, {key: None}) is None:
                members.append(member)
        return members
