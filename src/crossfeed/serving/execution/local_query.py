"""One query of the rows that this process holds. The kernel computes what it can, and DuckDB the rest."""

import itertools
from collections.abc import Callable, Hashable, Mapping
from contextlib import suppress
from functools import lru_cache, partial
from typing import NamedTuple, Self

import duckdb
import msgspec
import pyarrow as pa

from crossfeed.model.deltas import get_data_name
from crossfeed.model.plan import InputColumn
from crossfeed.model.stored_view import StoredView
from crossfeed.model.types import get_arrow_type, get_carried_type
from crossfeed.serving.errors import SqlError, translate_query_errors
from crossfeed.serving.execution.runner import DUCKDB_ROW_COST, PlanRunner
from crossfeed.serving.maintained.repeats import RepeatedScan
from crossfeed.serving.maintained.results import MaintainedScan
from crossfeed.serving.planning.plan import (
    MANY_GROUPS_STATE,
    CandidateRequest,
    JoinedRows,
    JoinRequest,
    ScanRequest,
    format_value,
)
from crossfeed.serving.scan.candidates import list_candidates
from crossfeed.serving.scan.group_hashes import build_hash_test
from crossfeed.serving.scan.joins import JoinReducer
from crossfeed.serving.scan.kernel_aggregates import (
    AggregateLowering,
    build_cast,
    build_result_column,
    count_key,
)
from crossfeed.serving.scan.operands import UnsupportedError
from crossfeed.serving.scan.plan import ScanContext
from crossfeed.serving.scan.rows import RowStream
from crossfeed.serving.scan.view_scan import ViewScan
from crossfeed.serving.scan_requests import Aggregate, Call, TopRows, Value
from crossfeed.serving.sql.functions import FunctionClasses
from crossfeed.serving.sql.sized_cache import SizedCache
from crossfeed.serving.store.stored_table import TableVersion
from crossfeed.serving.work_classes import MAX_SHORT_ROW_COUNT, admit_work

NOT_SUMMARIZED_STATE = "CF100"
# For fewer rows, compiling an expression costs more than DuckDB needs to evaluate it.
_MIN_COMPILED_ROW_COUNT = 50_000
# DuckDB assumes that any filter keeps a fifth of the rows, and may then hash the larger side of a join.
_FILTER_FACTOR = 5
_MAX_UNRESTRICTED_ROW_COUNT = 1000  # Sorting so many takes less time than finding the first ones.
_REPEAT_BYTES = 16 << 10  # Of a cached scan, besides its groups.


class _LoweredGroups(NamedTuple):
    """The `outputs` of a request, as values of the kernel's groups that pass the SQL `condition`."""

    lowering: AggregateLowering
    outputs: list[Value]
    outputs_sql: str
    condition: str


class LocalQuery(PlanRunner):
    """`versions` has the views that the query reads. `check_canceled` raises to end it.

    Attributes:
        returns_summaries: Makes distinct counts and quantiles return `summaries`, which only the kernel can.
        shard_count: Of the view, if the query is a fragment.
    """

    returns_summaries = False
    shard_count = 1
    _method = "aggregated by the kernel"

    def __init__(
        self,
        context: ScanContext,
        cursor: duckdb.DuckDBPyConnection,
        versions: Mapping[str, TableVersion],
        functions: FunctionClasses,
        time_zone: str,
        check_canceled: Callable[[], None],
    ) -> None:
        view_columns = {name: versions[name].view.columns for name in sorted(versions)}
        super().__init__(cursor, view_columns, functions, "local", check_canceled)

        def open_scan(view_name: str, conditions: tuple[Value, ...]) -> ViewScan:
            return ViewScan(context, versions[view_name], conditions, time_zone, check_canceled)

        self._open_scan = open_scan
        self._versions, self._time_zone = versions, time_zone
        self._streams: list[RowStream] = []
        self._reducer = JoinReducer(self._open_scan)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: object, error: BaseException | None, traceback: object) -> None:
        """Replace DuckDB's `error` by the exception that has ended a stream of rows, if any."""
        self.close()
        for stream in self._streams:
            if stream.error and isinstance(error, Exception):
                with translate_query_errors():
                    raise stream.error

    def _reduce_tables(self, request: JoinRequest) -> None:
        self._reducer.reduce_tables(request)

    def _run_top_groups(self, request: ScanRequest) -> str | None:
        return self._search_groups(request, self._versions[request.view_name], self._time_zone, 1)

    def _list_candidates(self, request: CandidateRequest) -> pa.Array | None:
        try:
            return list_candidates(request, self.shard_count, self._open_scan, self._read_groups)
        except UnsupportedError:
            return None

    def _read_groups(self, request: ScanRequest) -> list[pa.Array] | None:
        final_step, self._final_step = self._final_step, None  # Its LIMIT does not apply to these groups.
        try:
            return self._read_columns(sql) if (sql := self._run_scan(request)) else None
        finally:
            self._final_step = final_step

    def _run_scan(self, request: ScanRequest) -> str | None:
        if sql := self._repeat_scan(request):
            return sql
        if request.candidates is not None:
            is_candidate = build_hash_test(request.values, request.candidates)
            scan = self._open_scan(request.view_name, (*request.conditions, is_candidate))
        elif request.table_number is None:
            scan = self._open_scan(request.view_name, request.conditions)
        else:
            scan = self._reducer.get_scan(
                JoinedRows(request.table_number, request.view_name, request.conditions)
            )
        sql = None if request.kind == "rows" else self._aggregate_rows(request, scan)
        if self.returns_summaries and not (sql and request.kind == "groups"):
            raise SqlError(NOT_SUMMARIZED_STATE, "the kernel cannot compute the fragment")
        if not sql and (request.kind == "partial groups" or request.candidates is not None):
            return None
        method = self._method if sql else "read as a stream"
        if request.candidates is not None:
            method = f"of {len(request.candidates) // 8} candidate groups {method}"
        if self.explains:
            self.explanations.append(
                f"at most {scan.max_row_count} rows {method}: {request.format_select(request.view_name)}"
            )
        return sql or self._read_rows(msgspec.structs.replace(request, conditions=scan.residuals), scan)

    def _aggregate_rows(self, request: ScanRequest, scan: ViewScan) -> str | None:
        lowering = AggregateLowering(scan, scan.binder, len(request.values), self.returns_summaries)
        keys = [scan.binder.bind_value(lowering.remove_guards(value)) for value in request.values]
        try:
            outputs = [_restore_type(index, scan.get_compiled_type(key)) for index, key in enumerate(keys)]
            outputs += (
                count_key(request.values.index(call.arguments[0]))
                if request.counts_key(call)
                else lowering.lower_call(call)
                for call in request.aggregates
            )
        except UnsupportedError:
            return None
        max_count = request.max_group_count
        if max_count and scan.bound_group_count(keys) > max_count and scan.row_count > max_count:
            raise SqlError(MANY_GROUPS_STATE, f"the scan may have more than {max_count} groups")
        row_count = lowering.add_aggregate(Aggregate("count")) if not keys else Call("1")
        # Grouping below a join is optional, and pays only if it leaves far fewer rows.
        if request.kind == "partial groups" and not scan.has_few_groups(keys):
            return None
        condition = (
            f" WHERE {format_value(row_count)} > 0" if request.kind == "partial groups" and not keys else ""
        )
        outputs_sql = ", ".join(map(format_value, outputs or [row_count]))
        lowered = _LoweredGroups(lowering, outputs, outputs_sql, condition)
        filter_groups, aggregates = partial(self._filter_groups, lowered), list(lowering.aggregates)
        if self.shortcuts.maintains_results:
            maintained = MaintainedScan(
                scan, keys, aggregates, self.shortcuts.uses_rollups, self.shortcuts.uses_change_log
            )
            groups, self._method = maintained.aggregate_rows(filter_groups), maintained.method
            if (repeated := maintained.repeated_scan) and (cache := self._get_repeat_cache(request)):
                lowering.release_scan()
                entry = (scan.plan.version.view, repeated, lowered)
                cache.put(
                    self._get_repeat_key(request), entry, repeated.byte_count + _REPEAT_BYTES, replaces=True
                )
        else:
            groups = scan.aggregate_rows(keys, aggregates, filter_groups)
        return None if groups is None else self._register_groups(lowered, groups)

    def _repeat_scan(self, request: ScanRequest) -> str | None:
        """Return the result of a request that has recurred, unless its scan must be planned."""
        if (cache := self._get_repeat_cache(request)) and (entry := cache.get(self._get_repeat_key(request))):
            (view, repeated, lowered), version = entry, self._versions[request.view_name]
            with suppress(UnsupportedError):
                if (
                    view == version.view
                    and (groups := repeated.aggregate_rows(version, self._check_canceled)) is not None
                ):
                    return self._register_groups(lowered, self._filter_groups(lowered, groups))
        return None

    def _get_repeat_cache(
        self, request: ScanRequest
    ) -> SizedCache[tuple[StoredView, RepeatedScan, _LoweredGroups]] | None:
        registry, shortcuts = self._versions[request.view_name].results, self.shortcuts
        is_used = shortcuts.maintains_results and shortcuts.uses_change_log and not self.explains
        is_repeatable = request.kind != "rows" and request.table_number is None
        return registry.repeated_scans if registry and is_used and is_repeatable else None

    def _get_repeat_key(self, request: ScanRequest) -> Hashable:
        return request, self._time_zone, self.returns_summaries

    def _format_groups(self, lowered: _LoweredGroups) -> str:
        return f"SELECT {lowered.outputs_sql} FROM {self._get_next_table_name()} scanned{lowered.condition}"

    def _filter_groups(self, lowered: _LoweredGroups, groups: pa.Table) -> pa.Table:
        return self._drop_trailing_groups(
            self._format_groups(lowered), lowered.lowering.finish_groups(groups)
        )

    def _register_groups(self, lowered: _LoweredGroups, groups: pa.Table) -> str:
        sql = self._format_groups(lowered)
        groups = groups if groups.column(0).num_chunks == 1 else self._drop_trailing_groups(sql, groups)
        self._register_table(groups)
        if not lowered.condition:
            self._direct_results[sql] = (groups, lowered.outputs)
        return sql

    def _register_no_rows(self, request: ScanRequest, scan: ViewScan) -> str | None:
        """Most shards have no row for a lookup, and need not compile its columns."""
        types = [scan.binder.get_type(value) for value in request.values if isinstance(value, InputColumn)]
        if not 0 < len(types) == len(request.values):
            return None
        outputs = list(itertools.starmap(_restore_type, enumerate(types)))
        rows = _build_empty_table(tuple(types))
        select_list = ", ".join(f"{format_value(value)} AS c{index}" for index, value in enumerate(outputs))
        sql = f"SELECT {select_list} FROM {self._register_table(rows)} scanned"
        self._direct_results[sql] = (rows, outputs)
        return sql

    def _read_rows(self, request: ScanRequest, scan: ViewScan) -> str:
        """`request` has only the conditions that `scan` does not apply."""
        indexes: dict[Value, int] = {}
        is_counted = scan.is_counted_exactly and scan.is_complete and request.table_number is None
        row_count = scan.row_count if is_counted else scan.max_row_count
        if (
            is_counted
            and not row_count
            and request.kind == "rows"
            and (sql := self._register_no_rows(request, scan))
        ):
            return sql
        compiles_calls = request.limit is None and scan.max_row_count >= _MIN_COMPILED_ROW_COUNT

        def add_column(value: Value) -> int:
            return indexes.setdefault(value, len(indexes))

        def read_column(column: InputColumn) -> Value:
            return _restore_type(
                add_column(scan.binder.bind_carried_column(column)), scan.binder.get_type(column)
            )

        def format_operand(value: Value) -> str:
            if isinstance(value, InputColumn):
                return format_value(read_column(value))
            if (
                compiles_calls
                and value.arguments
                and scan.has_flat_operand(bound := scan.binder.bind_value(value))
            ):
                return format_value(build_result_column(add_column(bound)))
            return value.template.format(*map(format_operand, value.arguments))

        request.format_select("", format_operand)  # This collects the stream's columns.
        top = None
        if request.order and request.limit is not None and row_count > _MAX_UNRESTRICTED_ROW_COUNT:
            first = request.order[0]
            top = TopRows(
                scan.binder.bind_value(first.value), first.is_descending, first.has_nulls_first, request.limit
            )
        self._streams.append(scan.read_rows(list(indexes), top))
        outputs = [read_column(value) for value in request.values if isinstance(value, InputColumn)]
        is_direct = request.kind == "rows" and not request.conditions and len(outputs) == len(request.values)
        if self._has_joins:
            self._streams[-1].estimated_row_count = scan.row_count * (_FILTER_FACTOR if scan.residuals else 1)
        table_name = self._register_table(self._streams[-1], _admit_stream(request, scan))
        sql = request.format_select(table_name, format_operand)
        if is_direct:
            self._direct_results[sql] = (self._streams[-1], outputs)
        return sql


def _admit_stream(request: ScanRequest, scan: ViewScan) -> int:
    """Wait until the kernel may read the stream, and return about how many rows DuckDB gets from it."""
    is_unsorted_prefix = request.kind == "rows" and not request.order and scan.is_complete
    limit = request.limit if is_unsorted_prefix and request.limit is not None else scan.max_row_count
    if DUCKDB_ROW_COST * scan.max_row_count <= MAX_SHORT_ROW_COUNT:
        return min(scan.max_row_count, limit)
    row_count = min(scan.row_count, limit)
    admit_work(scan.max_row_count * (row_count + 1) / (scan.row_count + 1))
    return row_count


def _restore_type(index: int, sql_type: str) -> Value:
    column = build_result_column(index)
    return column if get_carried_type(sql_type) == sql_type else build_cast(column, sql_type)


@lru_cache(256)
def _build_empty_table(sql_types: tuple[str, ...]) -> pa.Table:
    fields = [(get_data_name(index), get_arrow_type(name)) for index, name in enumerate(sql_types)]
    return pa.schema(fields).empty_table()
