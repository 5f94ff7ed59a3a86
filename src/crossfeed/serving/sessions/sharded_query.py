"""One query of a gateway that holds no rows. Each of its scans is a *fragment*, which every shard runs."""

import time
from collections.abc import Callable, Collection, Sequence
from contextlib import ExitStack, suppress
from functools import partial

import duckdb
import msgspec
import pyarrow as pa

from crossfeed.cluster.transport.messages import RunFragment
from crossfeed.columnar.arrays import get_array
from crossfeed.model.types import quote_identifier
from crossfeed.serving.administration.row_filters import get_row_filter
from crossfeed.serving.admission import Cancellation
from crossfeed.serving.context import ReaderContext
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.execution.local_query import NOT_SUMMARIZED_STATE
from crossfeed.serving.execution.runner import (
    PlanBuilder,
    PlanRunner,
    StepDeclinedError,
    combine_batches,
    run_with_replanning,
)
from crossfeed.serving.planning.carried_values import (
    STATE_TYPE,
    build_restored_value,
    is_carried,
)
from crossfeed.serving.planning.finishing import evaluate_values
from crossfeed.serving.planning.group_ranking import list_ranked_columns, rank_groups
from crossfeed.serving.planning.placeholders import replace_placeholders
from crossfeed.serving.planning.plan import (
    CandidateRequest,
    Finish,
    Placement,
    QueryPlan,
    ScanRequest,
    format_value,
)
from crossfeed.serving.scan.kernel_aggregates import build_cast, build_result_column
from crossfeed.serving.scan.operands import UnsupportedError
from crossfeed.serving.scan_requests import Value
from crossfeed.serving.sharding.fragments import (
    DECLINED_STATE,
    Fragment,
    build_candidate_fragment,
    build_scan_fragment,
    list_queries,
)
from crossfeed.serving.sharding.merging import MERGE_MEMORY_FACTOR, merge_summaries
from crossfeed.serving.sharding.spool import ByteBudget, Spool
from crossfeed.serving.sql.values.expression import NATIVE_TYPES, get_duckdb_type
from crossfeed.serving.store.instance import create_spill_directory
from crossfeed.serving.store.view_state import ViewStates
from crossfeed.serving.subscriptions.differences import get_subtracted_id
from crossfeed.serving.wire.pg_types import ResultColumn
from crossfeed.serving.work_classes import admit_work

_DATA_EXCEPTION_CLASS = "22"
_MIN_RANKED_ROW_COUNT = 2000
# These are the same after a conversion to Arrow and back.
_FORWARDED_TYPES = {*NATIVE_TYPES.values(), "VARCHAR"} - {"INTERVAL", "TIME", "UUID"}


class ShardedQuery(PlanRunner):
    """`views` are the states in the transaction's snapshot. A dry run reads no rows.

    Planning is mostly Python, so it holds an admission slot: otherwise new queries would take the
    interpreter from those that are about to finish. The slot is released while the query nodes work.
    """

    def __init__(
        self,
        context: ReaderContext,
        cursor: duckdb.DuckDBPyConnection,
        views: ViewStates,
        view_names: Collection[str],
        time_zone: str,
        cancellation: Cancellation,
        is_dry_run: bool,
    ) -> None:
        assert context.query_nodes
        columns = {name: table.view.columns for name in sorted(view_names) if (table := views[name].table)}
        placement: Placement = "one shard" if context.query_nodes.has_one_shard() else "several shards"
        functions = context.database.system_catalog.functions
        super().__init__(cursor, columns, functions, placement, cancellation.raise_if_canceled)
        self.shortcuts = context.shortcuts
        self._context = context
        self._query_nodes = context.query_nodes
        self._views = views
        self._time_zone = time_zone
        self._cancellation = cancellation
        self._is_dry_run = is_dry_run
        self._budget = ByteBudget(context.config.max_gathered_bytes)
        self._spools: list[Spool] = []
        self._slot = ExitStack()

    def run_query(self, build_plan: PlanBuilder) -> str:
        with self._slot:
            self._acquire_slot(is_continuation=False)
            return super().run_query(build_plan)

    def forward_query(self, build_plan: PlanBuilder, columns: Sequence[ResultColumn]) -> str | None:
        """Run a whole typed plan on a node that has all rows of its view, if there is one.

        Return SQL that reads the result, or None if the query's scans must be separate fragments.
        """
        types = [get_duckdb_type(column.type) for column in columns]
        if (
            self._placement != "one shard"
            or len(self._view_columns) > 1
            or not _FORWARDED_TYPES.issuperset(types)
        ):
            return None
        outputs = tuple(map(build_result_column, range(len(columns))))
        empty_sql = f"SELECT {', '.join(f'NULL::{name} AS c{index}' for index, name in enumerate(types))}"

        def run_plan(plan: QueryPlan) -> str:
            table_name, rows = self._gather_fragment(
                self._view_columns[0][0], Fragment.from_plan(plan), "groups", lambda: empty_sql
            )
            sql = f"SELECT {', '.join(map(format_value, outputs))} FROM {table_name} scanned"
            self._finish = (Finish(tuple(item.name for item in outputs), None, (), 0, None, outputs), sql)
            if isinstance(rows, pa.Table):
                self._direct_results[sql] = (rows, outputs)
            return sql

        try:
            return run_with_replanning(partial(build_plan, "local"), run_plan)
        except SqlError as error:
            if error.state != SqlState.PROGRAM_LIMIT_EXCEEDED:
                raise
            self._budget.used_bytes = 0
            return None  # The rows that it reads may be fewer than those that it returns.
        finally:
            self._slot.close()

    def close(self) -> None:
        super().close()
        for spool in self._spools:
            spool.close()

    def _run_top_groups(self, request: ScanRequest) -> str | None:
        version = self._views[request.view_name].table
        if not version or self._is_dry_run or request.kind == "groups":  # An only shard searches by itself.
            return self._run_scan(request)
        return self._search_groups(request, version, self._time_zone, self._query_nodes.get_shard_count())

    def _list_candidates(self, request: CandidateRequest) -> pa.Array | None:
        fragment = Fragment.from_plan(build_candidate_fragment(request))
        try:
            spool = self._gather_rows(request.scan.view_name, fragment, request.kind)
        except StepDeclinedError:
            return None
        return get_array(spool.read_table(), "c0")

    def _read_groups(self, request: ScanRequest) -> list[pa.Array] | None:
        with suppress(UnsupportedError, StepDeclinedError):
            if prepared := self._prepare_scan(request):
                spool = self._gather_rows(request.view_name, prepared[0], request.kind)
                if self._fits_in_memory(spool):
                    _admit_merge(spool)
                    return _restore_columns(spool.read_table(), prepared[1])
        return None

    def _fits_in_memory(self, spool: Spool) -> bool:
        return MERGE_MEMORY_FACTOR * spool.byte_count <= self._context.database.query_limits.memory_bytes

    def _run_scan(self, request: ScanRequest) -> str | None:
        try:
            if not (prepared := self._prepare_scan(request)):
                return None
            fragment, types = prepared
            format_sql = partial(self._format_fragment, fragment.plan)
            table_name, rows = self._gather_fragment(
                request.view_name,
                fragment,
                request.kind,
                format_sql,
                partial(self._merge_rows, request, types),
            )
        except (UnsupportedError, StepDeclinedError):
            return None
        except SqlError as error:
            if error.state == NOT_SUMMARIZED_STATE:
                return None
            if request.has_extra_rows and error.state.startswith(_DATA_EXCEPTION_CLASS):
                return None
            raise
        # The type of an aggregate's state has no name, so it is taken from the fragment's own columns.
        outputs = [
            f"cast_to_type(r.c{index}, typed.c{index})"
            if sql_type == STATE_TYPE
            else build_restored_value(f"r.c{index}", sql_type)
            for index, sql_type in enumerate(types)
        ]
        sql = f"SELECT {', '.join(outputs)} FROM {table_name} r"
        if STATE_TYPE in types:
            sql += f" LEFT JOIN (FROM ({self._format_unfiltered(request)}) LIMIT 0) typed ON false"
        if isinstance(rows, pa.Table):
            self._direct_results[sql] = (rows, _restore_types(types))
        return sql

    def _prepare_scan(self, request: ScanRequest) -> tuple[Fragment, list[str]] | None:
        """Also return the types of the result. Raises UnsupportedError."""
        cache = self._context.translation_cache
        if prepared := cache.get(key := (request, self._view_columns)):
            return prepared
        if (types := cache.get(type_key := (Fragment, sql := self._format_unfiltered(request)))) is None:
            cache.put(type_key, types := list(map(str, self._cursor.sql(sql).types)), len(sql))
        if not all(sql_type == STATE_TYPE or is_carried(sql_type) for sql_type in types):
            return None
        fragment = Fragment.from_plan(build_scan_fragment(request, types))
        cache.put(key, (fragment, types), 3 * len(fragment.data))
        return fragment, types

    def _format_fragment(self, plan: QueryPlan) -> str:
        [(placeholder, request, _)] = plan.steps
        assert isinstance(request, ScanRequest)
        scan_sql = request.format_select(self._format_empty_view(request))
        return replace_placeholders(plan.sql, {placeholder: f"({scan_sql})"})

    def _format_unfiltered(self, request: ScanRequest) -> str:
        return msgspec.structs.replace(request, conditions=()).format_select(self._format_empty_view(request))

    def _format_empty_view(self, request: ScanRequest) -> str:
        """DuckDB's catalog may have the columns of a later version than the snapshot's."""
        columns = dict(self._view_columns)[request.view_name]
        outputs = (f"NULL::{item.type} AS {quote_identifier(item.name)}" for item in columns)
        return f"(SELECT {', '.join(outputs)} LIMIT 0)"

    def _merge_rows(self, request: ScanRequest, types: list[str], spool: Spool) -> pa.Table | None:
        """Return the rows that the query needs, or None to leave them in `spool`. Raises UnsupportedError."""
        if any(map(request.has_summary, request.aggregates)):
            _admit_merge(spool)
            rows = merge_summaries(request, types, spool, self._context.database.query_limits.memory_bytes)
        elif request.top and self._fits_in_memory(spool):
            _admit_merge(spool)
            rows = spool.read_table()
        else:
            return spool.small_table
        if request.top and self.shortcuts.searches_top_groups and len(rows) > _MIN_RANKED_ROW_COUNT:
            indexes = sorted(list_ranked_columns(request))
            if arrays := _restore_columns(rows.select(indexes), types):
                columns = dict(zip(indexes, arrays, strict=True))
                ranking = rank_groups(request, list(map(columns.get, range(len(types)))))
                rows = rows.filter(ranking.is_kept) if ranking else rows
        return rows.combine_chunks()

    def _gather_fragment(
        self,
        view_name: str,
        fragment: Fragment,
        kind: str,
        format_sql: Callable[[], str],
        merge_rows: Callable[[Spool], pa.Table | None] = lambda spool: spool.small_table,
    ) -> tuple[str, pa.Table | Spool]:
        """Return the name and the rows of the result. Raises StepDeclinedError.

        `kind` is as in `ScanRequest`. `format_sql` returns a query with the result's columns, for a dry run.
        """
        started_at = time.monotonic()
        if self._is_dry_run:
            rows = self._cursor.sql(format_sql()).limit(0).to_arrow_table()
        else:
            spool = self._gather_rows(view_name, fragment, kind)
            table = merge_rows(spool)
            rows = spool if table is None else table
        table_name = self._register_table(rows)
        duration = "" if self._is_dry_run else f" ({time.monotonic() - started_at:.3f} s)"
        if self.explains:
            self.explanations.append(
                f"{table_name}, from every shard{duration}: {'; '.join(list_queries(fragment.plan))}"
            )
        return table_name, rows

    def _acquire_slot(self, is_continuation: bool) -> None:
        queue = self._context.database.query_queue
        self._slot.enter_context(queue.hold_slot(self._cancellation, is_continuation))

    def _gather_rows(self, view_name: str, fragment: Fragment, kind: str) -> Spool:
        query_nodes, snapshot_id = self._query_nodes, self._views[view_name].status.snapshot_id
        assert snapshot_id is not None
        create_spill_directory(self._context.database.cache_directory)
        spool = Spool(self._context.database.cache_directory, self._budget)
        self._spools.append(spool)
        request = RunFragment(
            view_name,
            snapshot_id,
            fragment.data,
            self._time_zone,
            self._cancellation.user_name,
            returns_summaries=kind == "summarized groups",
            row_filter=get_row_filter(self._views[view_name]),
            subtracted_id=get_subtracted_id(self._views[view_name]),
            is_continuation=any(item.locations for item in self._spools),
        )
        self._slot.close()
        gathering = query_nodes.gather_rows(request, spool, kind == "groups", fragment.affinity)
        try:
            self._cancellation.wait_for_coroutine(gathering, self._context.loop)
        except SqlError as error:
            if error.state == DECLINED_STATE:
                raise StepDeclinedError(int(error.message)) from None
            raise
        self._acquire_slot(is_continuation=True)
        return spool


def _admit_merge(spool: Spool) -> None:
    admit_work(0, MERGE_MEMORY_FACTOR * spool.byte_count)


def _restore_types(types: Sequence[str]) -> list[Value]:
    return [build_cast(build_result_column(index), name) for index, name in enumerate(types)]


def _restore_columns(rows: pa.Table, types: Sequence[str]) -> list[pa.Array] | None:
    """`rows` has any of the columns of a result with `types`."""
    values = [value for index, value in enumerate(_restore_types(types)) if f"c{index}" in rows.column_names]
    return evaluate_values(values, combine_batches(rows.to_batches(), rows.schema))
