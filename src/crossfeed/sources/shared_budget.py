"""Divides the query budget of a source shard between its active capture and the other processes.

Each other process is a *member*, with a key in the metadata store that it renews while it sends queries. The
members share at most half of the budget. Capture has no key, and may always use the other half. It uses more
only within `_VALIDITY` of reading the keys, and a new member waits that long before its first query.

So a pipeline that only captures writes nothing, and a slow or failed store does not stop capture's queries.
Any reader deletes a key that it sees unchanged for its timeout. Only monotonic clocks are used.
"""

import math
import secrets
import threading
import time
from contextlib import suppress

import msgspec

from crossfeed.model.errors import CrossfeedError
from crossfeed.storage.metadata_store import MetadataStore

QUERY_BUDGET_PREFIX = "query-budgets/"
_MAX_MEMBERS_SHARE = 0.5
_READ_INTERVAL, _VALIDITY = 0.5, 0.75
_RENEWAL_INTERVAL = 1.5
_MIN_TIMEOUT = 4.0
_TIMEOUT_QUERY_COUNT = 4


class _Member(msgspec.Struct, frozen=True):
    share: float
    timeout_seconds: float


def _round_rate(rate: float) -> float:
    """A second can hold the next higher whole number of each process's queries."""
    return math.floor(rate) or rate


class _MemberKeys:
    """One process's reader of a shard's keys."""

    def __init__(self, metadata: MetadataStore, shard_name: str) -> None:
        self._metadata = metadata
        self.prefix = f"{QUERY_BUDGET_PREFIX}{shard_name}/"
        self._first_seen_at: dict[tuple[str, int], float] = {}

    def fetch_shares(self) -> dict[str, float]:
        """Delete the expired keys, and return the share that each of the others asks for."""
        entries, shares = self._metadata.get_prefix(self.prefix), {}
        now, versions = time.monotonic(), [(key, entry.revision) for key, entry in entries.items()]
        self._first_seen_at = {version: self._first_seen_at.get(version, now) for version in versions}
        for (key, revision), seen_at in self._first_seen_at.items():
            member = msgspec.msgpack.decode(entries[key].value, type=_Member)
            is_expired = now - seen_at > member.timeout_seconds
            if not is_expired or self._metadata.commit_transaction({key: revision}, {key: None}) is None:
                shares[key] = member.share
        return shares


class CaptureBudget:
    """The active capture's part of `queries_per_second`. Thread-safe.

    Attributes:
        guaranteed_rate: The rate that needs no read of the metadata store.
    """

    def __init__(self, metadata: MetadataStore, shard_name: str, queries_per_second: float) -> None:
        self.guaranteed_rate = _round_rate(queries_per_second * (1 - _MAX_MEMBERS_SHARE))
        self._keys = _MemberKeys(metadata, shard_name)
        self._total_rate = queries_per_second
        self._rate_and_expiry = (self.guaranteed_rate, -math.inf)
        self._reader = threading.Thread()
        self._read_at = -math.inf
        self._lock = threading.Lock()

    def fetch_rate(self) -> float:
        """Return the queries per second that capture may send now. Blocks for a quarter second at most."""
        with self._lock:
            if time.monotonic() - self._read_at >= _READ_INTERVAL and not self._reader.is_alive():
                self._read_at = time.monotonic()
                self._reader = threading.Thread(target=self._update_rate, args=[self._read_at], daemon=True)
                self._reader.start()
            reader, deadline = self._reader, self._read_at + _VALIDITY - _READ_INTERVAL
        if time.monotonic() > self._rate_and_expiry[1]:
            reader.join(deadline - time.monotonic())
        rate, expires_at = self._rate_and_expiry
        return rate if time.monotonic() <= expires_at else self.guaranteed_rate

    def _update_rate(self, read_at: float) -> None:
        with suppress(CrossfeedError):
            share = min(sum(self._keys.fetch_shares().values()), _MAX_MEMBERS_SHARE)
            rate = _round_rate(self._total_rate * (1 - share)) if share else self._total_rate
            self._rate_and_expiry = (rate, read_at + _VALIDITY)


class MemberBudget:
    """Another process's part of `queries_per_second`, which is at most `share` of that. Thread-safe.

    While the metadata store fails, the rate stays as it was.

    Attributes:
        joined_at: The monotonic time at which the other processes had last made room for this one.
    """

    def __init__(
        self, metadata: MetadataStore, shard_name: str, queries_per_second: float, share: float
    ) -> None:
        self.joined_at = -math.inf
        self._metadata = metadata
        self._keys = _MemberKeys(metadata, shard_name)
        self._key = self._keys.prefix + secrets.token_hex(8)
        self._share = min(share, _MAX_MEMBERS_SHARE)
        self._rate = _round_rate(queries_per_second * self._share)
        self._total_rate = queries_per_second
        self._timeout = _MIN_TIMEOUT + _TIMEOUT_QUERY_COUNT / self._rate
        self._read_at = self._renewed_at = -math.inf
        self._lock = threading.Lock()

    def fetch_rate(self) -> float:
        """Return the queries per second that this member may send now. Blocks while it joins."""
        with self._lock:
            if time.monotonic() - self._read_at >= _READ_INTERVAL:
                with suppress(CrossfeedError):
                    self._renew_key()
                    shares = self._keys.fetch_shares() | {self._key: self._share}
                    scale = min(_MAX_MEMBERS_SHARE / sum(shares.values()), 1.0)
                    self._rate = _round_rate(self._total_rate * self._share * scale)
                self._read_at = time.monotonic()
            return self._rate

    def _renew_key(self) -> None:
        if (started_at := time.monotonic()) - self._renewed_at < _RENEWAL_INTERVAL:
            return
        value = msgspec.msgpack.encode(_Member(self._share, self._timeout))
        self._metadata.commit_transaction({}, {self._key: value})
        if time.monotonic() - self._renewed_at > self._timeout:  # Another process may have deleted the key.
            time.sleep(_VALIDITY)
            self.joined_at = time.monotonic()
        self._renewed_at = started_at
