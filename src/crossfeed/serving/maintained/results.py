"""Answers a grouped scan from a kept result, or keeps its result for later ones.

A kept result has the groups of an earlier or a later version. The groups of the delta's added rows are added
to it and those of its removed rows subtracted, with the scan's own conditions, keys and kernel. Only a query
does that work, so a version never waits for it, and a result that nobody reads costs only memory. The delta
is read from the change log, or else computed from the result's pinned version.
"""

import functools
import hashlib
import pickle
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import NamedTuple

import msgspec
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.model.plan import InputColumn
from crossfeed.serving.maintained import repeats
from crossfeed.serving.maintained.change_log import ChangeLog
from crossfeed.serving.maintained.extrema import recompute_extrema
from crossfeed.serving.maintained.groups import Combination, Groups, combine_groups, scan_groups
from crossfeed.serving.maintained.log_scans import LogScan
from crossfeed.serving.maintained.measures import MeasureList
from crossfeed.serving.maintained.result_sharing import share_result, unpack_result
from crossfeed.serving.maintained.rollups import RollupUse, plan_rollup_uses
from crossfeed.serving.scan.aggregation import compute_groups
from crossfeed.serving.scan.deltas import compute_delta
from crossfeed.serving.scan.evaluation import list_columns
from crossfeed.serving.scan.operands import MemoryLimitError, UnsupportedError
from crossfeed.serving.scan.plan import ScanPlan
from crossfeed.serving.scan.scan import Scan
from crossfeed.serving.scan_requests import Aggregate, Value
from crossfeed.serving.store.result_registry import Advice, Request, ResultRegistry, StoredResult
from crossfeed.serving.store.sharing import call_owner, notify_owner
from crossfeed.serving.usage import Method, add_usage

MIN_ROW_COUNT = 500_000
"""A smaller scan takes less time than a delta's fixed cost."""
ROWS_PER_GROUP = 8
"""With fewer scanned rows for each group or multiset's word, a result saves too little."""
ROWS_PER_CHANGE = 8
"""With fewer scanned rows for each changed row, a scan is faster than the delta."""
FIRST_LOOKUP_FACTOR = 4
"""A smaller multiple of `MIN_ROW_COUNT` costs the one writer a call only once it has recurred in a reader."""
_SMALL_GROUP_COUNT = 2**16
_FIRST_USE_FACTOR = 16  # A smaller scan costs little more than keeping a result that may never be read.
_STORED_BYTES_PER_DELTA_ROW, _STORED_BYTES_PER_VERSION = 16, 2**17
"""Copying so many bytes of a result costs as much as reading a row, or a version, of a delta again."""

GroupFilter = Callable[[pa.Table], pa.Table]


class _Definition(NamedTuple):
    """`measures` of the rows of `plan`, by `keys`."""

    plan: ScanPlan
    keys: tuple[Value, ...]
    measures: tuple[Aggregate, ...]

    @property
    def columns(self) -> frozenset[InputColumn]:
        arguments = filter(None, (item.argument for item in self.measures))
        return frozenset(
            list_columns([*self.plan.conditions, *self.plan.view_filters, *self.keys, *arguments])
        )


class MaintainedScan:
    """Computes `scan.aggregate_rows(keys, aggregates)`.

    Attributes:
        method: How, in the words of EXPLAIN.
        repeated_scan: Computes the same for other versions, if the scan has recurred with a small result.
    """

    def __init__(
        self,
        scan: Scan,
        keys: Sequence[Value],
        aggregates: Sequence[Aggregate],
        uses_rollups: bool = True,
        uses_change_log: bool = True,
    ) -> None:
        self.method = "aggregated by the kernel"
        self.repeated_scan: repeats.RepeatedScan | None = None
        self._uses_change_log = uses_change_log
        self._needs_pin = not uses_change_log
        self._is_repeatable = uses_change_log
        self._reused_result: StoredResult | None = None
        self._scan = scan
        self._keys = tuple(keys)
        self._aggregates = aggregates
        self._uses_rollups = uses_rollups
        self._version = scan.plan.version

    def aggregate_rows(self, filter_groups: GroupFilter = lambda groups: groups) -> pa.Table | None:
        scan, registry = self._scan, self._version.results
        if registry and scan.max_row_count >= MIN_ROW_COUNT and scan.is_complete:
            with suppress(UnsupportedError):
                measures = MeasureList(self._aggregates, scan.get_compiled_type)
                definition = _Definition(scan.plan, self._keys, measures.measures)
                request = self._build_request(definition)
                try:
                    if (groups := self._find_groups(definition, request)) is None:
                        return self._run_counted_scan(request, filter_groups)
                    table = measures.build_table(groups)
                    if (result := self._reused_result) and result.byte_count <= repeats.MAX_BYTES:
                        self.repeated_scan = repeats.RepeatedScan(
                            LogScan(*definition), measures, result, scan.max_row_count
                        )
                except UnsupportedError:
                    self.method = "aggregated by the kernel"
                    notify_owner(registry, ResultRegistry.discard_result, request.entry_key, True)
                    raise
                try:
                    return filter_groups(table)
                except UnsupportedError:
                    return None
        return scan.aggregate_rows(self._keys, self._aggregates, filter_groups)

    @property
    def _registry(self) -> ResultRegistry:
        assert self._version.results
        return self._version.results

    def _build_request(self, definition: _Definition) -> Request:
        """A small result of plain sums costs nothing beyond its scan, so a large scan keeps it at once."""
        is_plain = all(item.function in ("count", "sum", "min", "max") for item in definition.measures)
        is_free = is_plain and self._scan.bound_group_count(self._keys) <= _SMALL_GROUP_COUNT
        is_free &= self._scan.max_row_count >= _FIRST_USE_FACTOR * MIN_ROW_COUNT
        return Request(
            _compute_signature(definition.plan.conditions),
            tuple(map(_compute_digest, definition.keys)),
            tuple(map(_compute_digest, definition.measures)),
            is_exact=True,
            min_use_count=1 if is_free else 2 if is_plain else 3,
            columns=definition.columns,
        )

    def _find_groups(self, definition: _Definition, request: Request) -> Groups | None:
        """Return None if a plain scan is best."""
        uses = plan_rollup_uses(*definition) if self._uses_rollups else []
        requests = [request, *map(_build_rollup_request, uses)]
        if self._scan.max_row_count < FIRST_LOOKUP_FACTOR * MIN_ROW_COUNT and not self._is_seen(requests):
            return None
        advice = call_owner(
            self._registry, ResultRegistry.get_advice, requests, self._scan.max_row_count, ChangeLog
        )
        advice = advice._replace(result=advice.result and unpack_result(advice.result))
        if advice.request_index:
            use, rollup_request = uses[advice.request_index - 1], requests[advice.request_index]
            try:
                groups = self._read_rollup(use, rollup_request, advice)
            except UnsupportedError:
                entry_key = advice.result.entry_key if advice.result else rollup_request.entry_key
                notify_owner(self._registry, ResultRegistry.discard_result, entry_key, True)
                return None
            if groups is None:
                return None
            self.method = "aggregated from a rollup"
            add_usage(Method.ROLLUP)
            if len(groups) <= _SMALL_GROUP_COUNT:
                self._store_groups(request, groups.add_index(), None)
            return groups
        if advice.result:
            if (updated := self._update_groups(definition, advice.result)) is not None:
                self.method = "aggregated from a maintained result"
                add_usage(Method.MAINTAINED_RESULT)
                self._reused_result = updated if self._is_repeatable else None
                return updated.data[0]
        elif advice.request_index is None:
            return None
        return self._store_groups(request, self._build_groups(definition), None)

    def _is_seen(self, requests: Sequence[Request]) -> bool:
        """Return whether this process has had one of `requests` before."""
        cache, keys = self._registry.seen_requests, [hash(item.entry_key) for item in requests]
        is_seen = any(map(cache.get, keys))
        for key in keys:
            cache.put(key, True, 0)
        return is_seen

    def _read_rollup(self, use: RollupUse, request: Request, advice: Advice) -> Groups | None:
        if result := advice.result:
            keys, measures = _load_definition(result.data[1])
            if (groups := self._read_earlier_rollup(use, result, keys, measures)) is not None:
                return use.add_edges(groups)
        else:
            keys = use.keys
            measures = tuple(dict.fromkeys([*use.measures, *map(pickle.loads, advice.measure_data)]))
        plan = self._scan.plan.replan_scan(self._version, use.conditions)
        definition = _Definition(plan, keys, measures)
        if result:
            if (updated := self._update_groups(definition, result)) is None:
                # This scan may be far smaller than a build, so further ones must ask for that.
                notify_owner(self._registry, ResultRegistry.discard_result, result.entry_key, False)
                return None
            groups = updated.data[0]
        else:
            groups = self._build_groups(definition, use.max_group_count)
            request = request._replace(
                keys=tuple(sorted(map(_compute_digest, keys))),
                measures=tuple(map(_compute_digest, measures)),
                columns=definition.columns,
            )
            self._store_groups(request, groups, pickle.dumps((keys, measures)))
        return use.add_edges(use.select_groups(groups, keys, measures))

    def _read_earlier_rollup(
        self, use: RollupUse, result: StoredResult, keys: Sequence[Value], measures: Sequence[Aggregate]
    ) -> Groups | None:
        """Update only the scan's own groups, until the log's rows cost more than an update of the rollup."""
        distance = abs(self._version.sequence - result.sequence)
        if self._needs_pin or result.needs_pin or distance * _STORED_BYTES_PER_VERSION > result.byte_count:
            return None
        groups = use.select_groups(result.data[0], keys, measures)
        if not distance:
            return groups
        with suppress(UnsupportedError):
            log_scan = LogScan(use.plan, use.scan_keys, use.measures, use.covered_range)
            if update := log_scan.update_groups(
                groups, result.sequence, self._version, use.plan.check_canceled
            ):
                return update[0].groups
        return None

    def _update_groups(self, definition: _Definition, result: StoredResult) -> StoredResult | None:
        """Return `result` at this version, or None if a scan is faster."""
        if result.sequence == self._version.sequence:
            return result
        update = None
        if self._uses_change_log:
            try:
                update = LogScan(*definition).update_groups(
                    result.data[0], result.sequence, self._version, definition.plan.check_canceled
                )
            except UnsupportedError:
                self._needs_pin = True
        self._is_repeatable = update is not None
        if not (update := update or self._apply_pinned_delta(definition, result)):
            return None
        (groups, is_stale), row_count = update
        if is_stale.any():
            groups, row_count = (
                recompute_extrema(*definition, groups),
                definition.plan.max_row_count,
            )
        updated = repeats.build_updated_result(result, groups, self._version.sequence, self._needs_pin)
        distance = self._version.sequence - result.sequence
        max_bytes = max(_STORED_BYTES_PER_DELTA_ROW * row_count, _STORED_BYTES_PER_VERSION * distance)
        if distance > 0 and result.byte_count <= max_bytes:
            share_result(self._registry, updated, is_new=False)
        return updated

    def _apply_pinned_delta(
        self, definition: _Definition, result: StoredResult
    ) -> tuple[Combination, int] | None:
        """Like `LogScan.update_groups`."""
        plan, keys, measures = definition
        old = self._registry.pinned_versions.get(result.sequence)
        if not old or old.view != self._version.view:
            return None
        if abs(self._version.change_count - old.change_count) * ROWS_PER_CHANGE > plan.max_row_count:
            return None
        old_plan = plan.replan_scan(old, plan.conditions)
        selections = old_plan.passes[0].selection, plan.passes[0].selection
        delta = compute_delta(old, self._version, definition.columns, selections)
        row_count = delta.removed.max_row_count + delta.added.max_row_count
        if row_count * min(ROWS_PER_CHANGE, 1) > plan.max_row_count:
            return None
        added, removed = (
            scan_groups(item.restrict_rows(rows), keys, measures) if rows.max_row_count else None
            for item, rows in ((plan, delta.added), (old_plan, delta.removed))
        )
        return combine_groups(measures, result.data[0], added, removed), row_count

    def _build_groups(self, definition: _Definition, max_group_count: int | None = None) -> Groups:
        """Raises MemoryLimitError, and ends the scan, once the result is too large to keep."""
        counter = self._count_groups(definition.plan.max_row_count, max_group_count)

        def count_groups(table: pa.Table) -> pa.Table:
            lists = [column for column in table.columns if pa.types.is_large_list(column.type)]
            cell_count = sum(len(chunk.values) for column in lists for chunk in column.chunks)
            if not counter(len(table) + cell_count, table.nbytes):
                raise MemoryLimitError
            return table

        table = compute_groups(*definition, count_groups)
        return Groups.from_table(table, definition.measures).add_index()

    def _run_counted_scan(self, request: Request, filter_groups: GroupFilter) -> pa.Table | None:
        """Scan as without a result. If that would be too large to keep, prevent its build."""
        counter, is_small = self._count_groups(self._scan.max_row_count, None), True

        def count_groups(table: pa.Table) -> pa.Table:
            nonlocal is_small
            cell_count = sum(
                pc.sum(table.column(index)).as_py() or 0
                for index, item in enumerate(self._aggregates, len(self._keys))
                if item.function == "count_distinct" and not item.is_summarized
            )
            is_small &= counter(len(table) + cell_count, 2 * table.nbytes + 12 * cell_count)
            return filter_groups(table)

        groups = self._scan.aggregate_rows(self._keys, self._aggregates, count_groups)
        if groups is None or not is_small:
            notify_owner(self._registry, ResultRegistry.discard_result, request.entry_key, True)
        return groups

    def _count_groups(self, row_count: int, max_group_count: int | None) -> Callable[[int, int], bool]:
        """Return a function that adds up groups and bytes, and tells whether a result may have that many."""
        limits = [max_group_count or row_count // max(ROWS_PER_GROUP, 1), self._registry.max_result_bytes]

        def add_groups(group_count: int, byte_count: int) -> bool:
            limits[:] = limits[0] - group_count, limits[1] - byte_count
            return min(limits) >= 0

        return add_groups

    def _store_groups(self, request: Request, groups: Groups, definition: bytes | None) -> Groups:
        result = StoredResult(
            request.entry_key,
            self._version.sequence,
            frozenset(request.keys),
            frozenset(request.measures),
            groups.byte_count + 1024,
            (groups, definition),
            request.columns,
            self._needs_pin,
        )
        share_result(self._registry, result, is_new=True)
        return groups


def _build_rollup_request(use: RollupUse) -> Request:
    return Request(
        _compute_signature(use.conditions),
        tuple(sorted(map(_compute_digest, use.keys))),
        tuple(map(_compute_digest, use.measures)),
        is_exact=False,
        min_use_count=use.min_use_count,
        columns=_Definition(use.plan, use.keys, use.measures).columns,
        measure_data=tuple(map(pickle.dumps, use.measures)),
        max_bytes=use.max_bytes,
    )


_load_definition = functools.lru_cache(256)(pickle.loads)


def _compute_signature(conditions: Sequence[Value]) -> bytes:
    return b"".join(sorted(set(map(_compute_digest, conditions))))


@functools.lru_cache(8192)
def _compute_digest(item: Value | Aggregate) -> bytes:
    """Equal in all processes. The fraction of a quantile is in no measure."""
    return hashlib.blake2b(msgspec.msgpack.encode(item), digest_size=16).digest()
