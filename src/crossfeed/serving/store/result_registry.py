"""Which results a node keeps. The writer's process decides that from the traffic of all readers.

A result is built once its query has recurred, since one more scan is then likely to be saved. When memory is
short, the results that save the fewest scanned rows for each byte go first. A result that the change log
does not cover *pins* its version, whose replaced rows the next delta needs, and those count as memory too.
"""

import math
import threading
import time
import weakref
from collections.abc import Callable, Collection, Hashable
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import TYPE_CHECKING, Any, NamedTuple, Protocol

import numpy as np

from crossfeed.model.plan import InputColumn
from crossfeed.serving.shared_memory import allocate_shared
from crossfeed.serving.sql.sized_cache import SizedCache
from crossfeed.serving.store.buffers import BufferGroup, BufferPool
from crossfeed.serving.store.fact_table import FactChanges
from crossfeed.serving.store.sharing import SharedObject, mark_short_call, republish

if TYPE_CHECKING:
    from crossfeed.serving.store.stored_table import TableVersion

_BUDGET_SHARE = 0.125  # Of `BufferPool.max_bytes`, for results, and as much again for pinned rows.
_MAX_RESULT_SHARE = 0.1  # Of the budget.
_MAX_RESULT_BYTES = 128 << 20  # A query copies its result each time that it updates it.
_MAX_ENTRY_COUNT = 20_000
_HALF_LIFE_LOOKUP_COUNT = 20_000
_BUILD_TIMEOUT_SECONDS = 30
_RETRY_FACTOR = 4
_CHECK_INTERVAL_VERSION_COUNT = 16
_MAX_CHANGED_SHARE = 0.25
_EVICTED_SHARE = 0.05  # Of the budget, beyond the excess, so that the next results need no eviction.
_MIN_LOGGED_VERSION_COUNT = 256  # For builds that are running, readers' own copies and open transactions.
_LOG_BYTES_PER_ROW, _MIN_LOG_BYTES = 8, 1 << 20
_MAX_REPEAT_BYTES = 96 << 20
_MAX_SEEN_BYTES = 32 << 20  # As `SizedCache` counts them: 8,192 requests.

_lock = threading.RLock()
_registries: weakref.WeakKeyDictionary[BufferPool, weakref.WeakSet["ResultRegistry"]] = (
    weakref.WeakKeyDictionary()
)


class Request(NamedTuple):
    """One way to answer a scan.

    Attributes:
        signature: Identifies the rows that are grouped.
        keys: With `measures`, what a result must have. The items are digests.
        is_exact: Whether a result must have no other keys, and `measures` in this order.
        min_use_count: The number of scans from which a result is worth building.
        measure_data: The definition of each of `measures`, so that one rollup can have those of many scans.
        columns: Those that the change log must have.
        max_bytes: Reading a larger result takes longer than the scan.
    """

    signature: bytes
    keys: tuple[bytes, ...]
    measures: tuple[bytes, ...]
    is_exact: bool
    min_use_count: int
    columns: frozenset[InputColumn]
    measure_data: tuple[bytes, ...] = ()
    max_bytes: float = math.inf

    @property
    def entry_key(self) -> Hashable:
        return (self.signature, self.keys, self.measures if self.is_exact else None)


class StoredResult(NamedTuple):
    """`data` is the result at the version `sequence`, of a scan that reads `columns`.

    It `needs_pin` if the kernel cannot run its scan on the change log. In the registry, `data` is a
    `PackedValue`.
    """

    entry_key: Hashable
    sequence: int
    keys: frozenset[bytes]
    measures: frozenset[bytes]
    byte_count: int
    data: Any
    columns: frozenset[InputColumn]
    needs_pin: bool


class Advice(NamedTuple):
    """Answer the request at `request_index` from `result`, or else build it. Without an index, just scan."""

    result: StoredResult | None = None
    request_index: int | None = None
    measure_data: tuple[bytes, ...] = ()


class VersionLog(Protocol):
    """The part of `maintained.change_log.ChangeLog` that the registry uses."""

    rows: Any

    def add_version(
        self,
        version: "TableVersion",
        changes: FactChanges | None,
        columns: Collection[InputColumn],
        first_sequence: int,
        max_bytes: int,
    ) -> None: ...


LogFactory = Callable[[BufferGroup, "TableVersion"], VersionLog]


@dataclass
class _Entry:
    """`saved_row_count` decays. `retry_factor` grows each time that a result was not worth keeping."""

    use_count: int = 0
    saved_row_count: float = 0
    retry_factor: int = 1
    build_deadline: float = 0
    measure_data: dict[bytes, bytes] = field(default_factory=dict)
    result: StoredResult | None = None

    @property
    def density(self) -> float:
        return self.saved_row_count / (self.result.byte_count if self.result else 1)


class ResultExtent(SharedObject):
    """Memory for a result's `PackedValue`, which a reader fills. A replica has only `array`."""

    def __init__(self, size: int, store_result: Callable[[np.ndarray], None]) -> None:
        self.array = allocate_shared(size, np.uint8)
        self._store_result = store_result

    def __getstate__(self) -> dict[str, Any]:
        return {"array": self.array}

    @mark_short_call
    def store_result(self) -> None:
        """`array` must not change after this call."""
        self._store_result(self.array)


class ResultRegistry(SharedObject):
    """The results of one table. A replica has only the attributes, and calls methods by `call_owner`.

    Attributes:
        pinned_versions: By sequence. The mapping is replaced, and never changed.
        max_result_bytes: No larger result is kept.
        change_log: Exists while there are results.
    """

    def __init__(self, buffers: BufferGroup) -> None:
        self.change_log: VersionLog | None = None
        self._create_log: LogFactory | None = None
        self._buffers, pool = buffers, buffers.pool
        self._logged_columns: frozenset[InputColumn] | None = None
        self._first_logged_sequence = self._used_sequence = self._latest_sequence = 0
        self.pinned_versions: dict[int, TableVersion] = {}
        self.max_result_bytes = min(int(_MAX_RESULT_SHARE * self._max_bytes), _MAX_RESULT_BYTES)
        self._versions: weakref.WeakValueDictionary[int, TableVersion] = weakref.WeakValueDictionary()
        self._entries: dict[Hashable, _Entry] = {}
        self._stored: dict[Hashable, _Entry] = {}
        self._pinning: dict[Hashable, int] = {}
        self._rollups: dict[bytes, dict[Hashable, _Entry]] = {}
        self._byte_count = self._pinned_byte_count = self._lookup_count = 0
        with _lock:
            self._peers = _registries.setdefault(pool, weakref.WeakSet())
            self._peers.add(self)

    def __getstate__(self) -> dict[str, Any]:
        return {name: vars(self)[name] for name in ("pinned_versions", "max_result_bytes", "change_log")}

    @property
    def _max_bytes(self) -> int:
        """The pool's limit falls while the node's memory is short."""
        return int(_BUDGET_SHARE * self._buffers.pool.max_bytes)

    @cached_property
    def repeated_scans(self) -> SizedCache[Any]:
        """Each process has its own."""
        return SizedCache(_MAX_REPEAT_BYTES)

    @cached_property
    def seen_requests(self) -> SizedCache[bool]:
        """By the hash of their `entry_key`. Each process has its own."""
        return SizedCache(_MAX_SEEN_BYTES)

    def add_version(self, version: "TableVersion", changes: FactChanges | None) -> None:
        """The writer calls this for each version. It drops the results that have fallen too far behind."""
        with _lock:
            self._versions[version.sequence], self._latest_sequence = version, version.sequence
            if self._logged_columns is None:
                return
            if version.sequence % _CHECK_INTERVAL_VERSION_COUNT == 0:
                self._drop_outdated_results(version)
            self._used_sequence = version.sequence if self._stored else self._used_sequence
            if version.sequence - self._used_sequence > _MIN_LOGGED_VERSION_COUNT:
                self.change_log = self._logged_columns = None
                republish(self)
            elif self.change_log:
                max_bytes = min(
                    self._max_bytes // 2, _LOG_BYTES_PER_ROW * version.fact.row_count + _MIN_LOG_BYTES
                )
                self.change_log.add_version(
                    version, changes, self._logged_columns, self._first_logged_sequence, max_bytes
                )
            elif self._create_log:
                self.change_log = self._create_log(self._buffers, version)
                republish(self)

    @mark_short_call
    def get_result(self, entry_key: Hashable, saved_row_count: int) -> StoredResult | None:
        with _lock:
            if entry := self._stored.get(entry_key):
                entry.saved_row_count += saved_row_count
            return entry.result if entry else None

    @mark_short_call
    def get_advice(self, requests: list[Request], row_count: int, create_log: LogFactory) -> Advice:
        """Count a scan of `row_count` rows, which any of `requests` can answer. Earlier ones are better.

        The next version calls `create_log` if the advice is to build the table's first result.
        """
        with _lock:
            self._lookup_count += 1
            if self._lookup_count % _HALF_LIFE_LOOKUP_COUNT == 0 or len(self._entries) > _MAX_ENTRY_COUNT:
                self._decay_entries()
            for index, request in enumerate(requests):
                if (entry := self._find_stored_entry(request)) and entry.result:
                    if entry.result.byte_count > request.max_bytes:
                        requests = requests[:index]
                        break
                    entry.saved_row_count += row_count
                    return Advice(entry.result, index)
            advice, now = Advice(), time.monotonic()
            for index, request in enumerate(requests):
                entry = self._entries.setdefault(request.entry_key, _Entry())
                entry.use_count += 1
                entry.saved_row_count += row_count
                entry.measure_data.update(zip(request.measures, request.measure_data, strict=False))
                if (
                    entry.use_count >= request.min_use_count * entry.retry_factor
                    and now >= entry.build_deadline
                ):
                    advice = Advice(None, index, tuple(entry.measure_data.values()))
            if advice.request_index is not None:
                entry = self._entries[requests[advice.request_index].entry_key]
                entry.use_count, entry.build_deadline = 0, now + _BUILD_TIMEOUT_SECONDS
                self._create_log = create_log
                self._log_columns(requests[advice.request_index].columns)
            return advice

    @mark_short_call
    def allocate_extent(
        self, size: int, result: StoredResult, is_new: bool, saved_row_count: int
    ) -> ResultExtent | None:
        """Prepare `store_result` for a result that lacks its extent, unless that would refuse it."""

        def store_result(array: np.ndarray) -> None:
            self.store_result(result._replace(data=result.data._replace(extent=array)), is_new, 0)

        with _lock:
            is_accepted = self._find_replaced_entry(result, is_new, saved_row_count)
        return ResultExtent(size, store_result) if is_accepted else None

    @mark_short_call
    def store_result(self, result: StoredResult, is_new: bool, saved_row_count: int) -> None:
        """Keep `result`, unless there is a later one or its memory has a better use."""
        with _lock:
            if not (entry := self._find_replaced_entry(result, is_new, saved_row_count)):
                return
            entry.build_deadline = 0
            needs_pin = result.needs_pin or not self._is_logged(result)
            if (
                needs_pin
                and result.sequence not in self.pinned_versions
                and result.sequence not in self._versions
            ):
                return
            self._drop_result(entry)
            self._log_columns(result.columns)
            if needs_pin:
                self._pinning[result.entry_key] = result.sequence
            entry.result, self._stored[result.entry_key] = result, entry
            self._byte_count += result.byte_count
            if (signature := _get_rollup_signature(result)) is not None:
                self._rollups.setdefault(signature, {})[result.entry_key] = entry
            self._evict_results()
            self._update_pins()

    @mark_short_call
    def discard_result(self, entry_key: Hashable, is_useless: bool) -> None:
        """Forget a result or a build. If `is_useless`, wait for more scans before the next attempt."""
        with _lock:
            entry = self._entries.setdefault(entry_key, _Entry())
            self._drop_result(entry)
            entry.build_deadline = 0
            if is_useless:
                entry.retry_factor *= _RETRY_FACTOR**2
                entry.measure_data.clear()
            self._update_pins()

    def _find_replaced_entry(self, result: StoredResult, is_new: bool, saved_row_count: int) -> _Entry | None:
        """Count the saved rows. Return None for an update of a result that is dropped, or is not older."""
        entry = self._entries.setdefault(result.entry_key, _Entry())
        entry.saved_row_count += saved_row_count
        return entry if is_new or (entry.result and entry.result.sequence < result.sequence) else None

    def _log_columns(self, columns: frozenset[InputColumn]) -> None:
        self._logged_columns = columns.union(self._logged_columns or ())
        self._used_sequence = self._latest_sequence

    def _is_logged(self, result: StoredResult) -> bool:
        """Return whether the log has the columns of `result` since its version, and in its own latest."""
        if not self.change_log:
            return False
        rows = self.change_log.rows
        return rows.covers_versions(result.columns, min(result.sequence, rows.sequence - 1), rows.sequence)

    def _drop_outdated_results(self, latest: "TableVersion") -> None:
        first_pinned = self._find_first_kept_sequence(latest)
        first_logged = self.change_log.rows.first_sequence if self.change_log else latest.sequence
        self._first_logged_sequence = latest.sequence - _MIN_LOGGED_VERSION_COUNT
        for key, entry in list(self._stored.items()):
            result = entry.result
            assert result
            if key in self._pinning and not result.needs_pin and self._is_logged(result):
                del self._pinning[key]
            if result.sequence < (first_pinned if key in self._pinning else first_logged):
                self._drop_result(entry)
            else:
                self._first_logged_sequence = min(self._first_logged_sequence, result.sequence)
        self._update_pins()

    def _find_stored_entry(self, request: Request) -> _Entry | None:
        if request.is_exact:
            return self._stored.get(request.entry_key)
        entries = [
            (result.byte_count, index, entry)
            for index, entry in enumerate(self._rollups.get(request.signature, {}).values())
            if (result := entry.result)
            and result.keys.issuperset(request.keys)
            and result.measures.issuperset(request.measures)
        ]
        return min(entries)[2] if entries else None

    def _drop_result(self, entry: _Entry) -> None:
        if result := entry.result:
            entry.result = None
            del self._stored[result.entry_key]
            self._pinning.pop(result.entry_key, None)
            self._byte_count -= result.byte_count
            if (signature := _get_rollup_signature(result)) is not None:
                del self._rollups[signature][result.entry_key]
                if not self._rollups[signature]:
                    del self._rollups[signature]

    def _evict_results(self) -> None:
        peers = list(self._peers)
        if sum(peer._byte_count for peer in peers) <= self._max_bytes:
            return
        pairs = [(peer, entry) for peer in peers for entry in peer._stored.values()]
        for peer, entry in sorted(pairs, key=lambda pair: pair[1].density):
            peer._drop_result(entry)
            entry.retry_factor *= _RETRY_FACTOR
            if sum(peer._byte_count for peer in peers) <= (1 - _EVICTED_SHARE) * self._max_bytes:
                break
        for peer in peers:
            peer._update_pins()

    def _update_pins(self) -> None:
        sequences = set(self._pinning.values())
        if sequences != self.pinned_versions.keys():
            pinned = {
                key: self.pinned_versions.get(key) or self._copy_version(key) for key in sorted(sequences)
            }
            self.pinned_versions = {key: version for key, version in pinned.items() if version}
            self._pinned_byte_count *= bool(pinned)
            republish(self)

    def _copy_version(self, sequence: int) -> "TableVersion | None":
        """The copy does not refer to this registry, and merges do not take it for an open transaction."""
        version = self._versions.get(sequence)
        return version and replace(version, fact=replace(version.fact), results=None)

    def _find_first_kept_sequence(self, latest: "TableVersion") -> int:
        """Return the earliest version from which the delta is small and the pins fit the budget."""
        max_bytes = self._max_bytes - sum(peer._pinned_byte_count for peer in self._peers if peer is not self)
        segments, arrays, first_sequence = set(latest.fact.segments), _list_arrays(latest), latest.sequence
        self._pinned_byte_count = byte_count = 0
        for sequence, version in reversed(self.pinned_versions.items()):
            new_segments, new_arrays = set(version.fact.segments) - segments, _list_arrays(version)
            byte_count += sum(segment.byte_count for segment in new_segments)
            byte_count += sum(size for address, size in new_arrays.items() if address not in arrays)
            change_count = latest.change_count - version.change_count
            if byte_count > max_bytes or change_count > _MAX_CHANGED_SHARE * latest.fact.row_count:
                break
            segments |= new_segments
            arrays |= new_arrays
            first_sequence, self._pinned_byte_count = sequence, byte_count
        return first_sequence

    def _decay_entries(self) -> None:
        """Halve the counts, and forget the least useful half of too many entries."""
        if len(self._entries) > _MAX_ENTRY_COUNT:
            ranked = sorted(self._entries.items(), key=lambda item: item[1].saved_row_count)
            for key, entry in ranked[: len(ranked) // 2]:
                self._drop_result(entry)
                del self._entries[key]
            self._update_pins()
        for entry in self._entries.values():
            entry.saved_row_count /= 2
            entry.retry_factor = max(entry.retry_factor // 2, 1)


def _get_rollup_signature(result: StoredResult) -> bytes | None:
    assert isinstance(result.entry_key, tuple)
    signature, _, measures = result.entry_key
    return signature if measures is None else None


def _list_arrays(version: "TableVersion") -> dict[int, int]:
    """Return the sizes of the arrays that `version` has besides its segments, by address."""
    arrays: list[np.ndarray] = [*version.fact.deleted_rows]
    arrays += (array for dimension in version.dimensions for array in (dimension.has_row, *dimension.codes))
    return {array.ctypes.data: array.nbytes for array in arrays}
