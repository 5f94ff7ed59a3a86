"""Computes the first groups of very many, without computing or gathering the others.

A round aggregates only some *candidate* groups, exactly and on all shards. The last of the required groups
among them is a threshold. Each shard then lists the other groups that may reach it (`scan.candidates`). If
there is none, the result is proven. Otherwise those become candidates too.

So any candidates give the right result. Those of a query are kept for its next run, whose scans are then the
same and can be maintained. See journal/decisions/serving/top-groups.md.
"""

import hashlib
import time
import weakref
from collections.abc import Callable, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from crossfeed.columnar.arrays import sort_unique
from crossfeed.serving.errors import SqlError
from crossfeed.serving.execution import quantile_candidates
from crossfeed.serving.planning.group_ranking import rank_groups
from crossfeed.serving.planning.plan import MANY_GROUPS_STATE, CandidateRequest, ScanRequest, Threshold
from crossfeed.serving.sql.sized_cache import SizedCache
from crossfeed.serving.store.sharing import SharedObject, call_owner, mark_short_call

MIN_LOCAL_GROUP_COUNT, MIN_GATHERED_GROUP_COUNT = 2**17, 2**15
"""Fewer possible groups are all computed."""
_MAX_CANDIDATE_COUNT = 2**17
_FIRST_COUNT_FACTOR, _COUNT_FACTOR = 3, 16
_MAX_ROUND_COUNT = 3
_SUMMARY_COUNT_FACTOR = 32
_FAILURE_SECONDS = 300
_HINT_CACHE_BYTES = 64 << 20


class _Hint(NamedTuple):
    """A search starts with `candidates`. They are dropped once they have grown to `max_size` bytes.

    After a failure, there is none until `retry_time`. `counts_values` selects `quantile_candidates`.
    """

    candidates: bytes = b""
    max_size: int = 0
    retry_time: float = 0
    counts_values: bool = False


_GroupLister = Callable[[bytes, Threshold | None, int], pa.Array | None]
"""Like a `CandidateRequest` with these candidates, this threshold and this count."""

_hints: weakref.WeakKeyDictionary[SharedObject, SizedCache[_Hint]] = weakref.WeakKeyDictionary()
_large_request_keys: SizedCache[bool] = SizedCache(_HINT_CACHE_BYTES)


class GroupSearch(NamedTuple):
    """The search for `request.top`.

    Attributes:
        hint_owner: An object of the view. All readers share the hints, which its process keeps.
            Without one, no hint is kept.
        run_scan: Returns SQL for the result, or None to decline.
        read_columns: Returns the columns that such SQL reads, if Arrow has them.
        list_candidates: Returns the results of all shards, or None to decline.
    """

    request: ScanRequest
    time_zone: str
    shard_count: int
    hint_owner: SharedObject | None
    run_scan: Callable[[ScanRequest], str | None]
    read_columns: Callable[[str], Sequence[pa.Array] | None]
    read_groups: quantile_candidates.GroupReader
    list_candidates: Callable[[CandidateRequest], pa.Array | None]

    def run_request(self) -> str | None:
        """Return the result of `run_scan` for enough groups."""
        key = hashlib.blake2b(msgspec.msgpack.encode((self.request, self.time_zone)), digest_size=16).digest()
        # Most requests have few groups, and their readers need not call the writer.
        hint = self._load_hint(key) if (is_known := _large_request_keys.get(key)) else _Hint()
        if not (hint.candidates or time.monotonic() < hint.retry_time):
            try:
                return self.run_scan(replace(self.request, max_group_count=self._choose_max_group_count()))
            except SqlError as error:
                if error.state != MANY_GROUPS_STATE:
                    raise
            _large_request_keys.put(key, True, 0)
            hint = hint if is_known else self._load_hint(key)
        if time.monotonic() < hint.retry_time:
            return self.run_scan(self.request)
        result = None if hint.counts_values else self._search_groups(hint.candidates, self._bound_groups)
        if counts_values := bool(not result and quantile_candidates.find_quantile(self.request)):
            result = self._search_groups(hint.candidates if hint.counts_values else b"", self._count_values)
        if not result:
            self._store_hint(key, _Hint(retry_time=time.monotonic() + _FAILURE_SECONDS))
            return self.run_scan(self.request)
        sql, candidates = result
        if candidates != hint.candidates:
            new_hint = _Hint(candidates, hint.max_size or 3 * len(candidates), 0, counts_values)
            self._store_hint(key, new_hint if len(candidates) <= new_hint.max_size else _Hint())
        return sql

    def _load_hint(self, key: bytes) -> _Hint:
        return call_owner(self.hint_owner, _get_hint, key) if self.hint_owner else _Hint()

    def _store_hint(self, key: bytes, hint: _Hint) -> None:
        if self.hint_owner:
            call_owner(self.hint_owner, _put_hint, key, hint)

    def _choose_max_group_count(self) -> int:
        """Return how many groups cost less than a search. A summary is far larger than other aggregates."""
        request = self.request
        assert request.top
        if self.shard_count == 1:
            return MIN_LOCAL_GROUP_COUNT
        if any(map(request.has_summary, request.aggregates)):
            return min(_SUMMARY_COUNT_FACTOR * request.top.row_count, MIN_GATHERED_GROUP_COUNT)
        return MIN_GATHERED_GROUP_COUNT

    def _search_groups(self, candidates: bytes, list_groups: _GroupLister) -> tuple[str, bytes] | None:
        """Return the result and its candidates, or None if the bounds exclude too few groups."""
        assert self.request.top

        def add_candidates(threshold: Threshold | None) -> tuple[bytes, bool] | None:
            """Also return whether the result has all groups that may reach `threshold`."""
            if (hashes := list_groups(candidates, threshold, max_count)) is None:
                return None
            merged = sort_unique(
                np.append(np.frombuffer(candidates, np.int64), hashes.drop_null().to_numpy())
            )
            return (merged.tobytes(), not hashes.null_count) if len(merged) <= _MAX_CANDIDATE_COUNT else None

        max_count, is_complete = _FIRST_COUNT_FACTOR * self.request.top.row_count, False
        if not candidates:
            if not (found := add_candidates(None)):
                return None
            candidates, is_complete = found
        for round_index in range(_MAX_ROUND_COUNT + 1):
            if round_index == _MAX_ROUND_COUNT and not is_complete:
                break
            if (sql := self.run_scan(replace(self.request, candidates=candidates))) is None:
                return None
            if is_complete:
                return sql, candidates
            if not ((columns := self.read_columns(sql)) and (ranking := rank_groups(self.request, columns))):
                return None
            room = max(_MAX_CANDIDATE_COUNT - len(candidates) // 8, 0) // self.shard_count
            max_count = min(_COUNT_FACTOR * max_count, room)
            if not (found := add_candidates(ranking.threshold)):
                return None
            if found[0] == candidates:
                return (sql, candidates) if found[1] else None
            candidates, is_complete = found
            if max_count == room and not is_complete:
                break
        return None

    def _bound_groups(
        self, candidates: bytes, threshold: Threshold | None, max_count: int
    ) -> pa.Array | None:
        scan = replace(self.request, candidates=candidates)
        return self.list_candidates(CandidateRequest(scan, threshold, max_count))

    def _count_values(
        self, candidates: bytes, threshold: Threshold | None, max_count: int
    ) -> pa.Array | None:
        if self._bound_groups(b"", None, 0) is None:  # This only makes the shards' checks.
            return None
        if not candidates:
            hashes = quantile_candidates.guess_groups(self.request, max_count, self.read_groups)
            return None if hashes is None else pa.concat_arrays([pa.array(hashes), pa.nulls(1, pa.int64())])
        if not (threshold and isinstance(threshold[0], float)):
            return None
        hashes = quantile_candidates.list_groups(self.request, threshold[0], self.read_groups)
        return None if hashes is None else pa.array(hashes)


@mark_short_call
def _get_hint(owner: SharedObject, key: bytes) -> _Hint:
    return ((cache := _hints.get(owner)) and cache.get(key)) or _Hint()


@mark_short_call
def _put_hint(owner: SharedObject, key: bytes, hint: _Hint) -> None:
    cache = _hints.setdefault(owner, SizedCache(_HINT_CACHE_BYTES))
    cache.put(key, hint, len(hint.candidates), replaces=True)
