"""Runs the steps of a query's plan."""

import functools
import math
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from typing import Any

import duckdb
import pyarrow as pa
from duckdb._seam import submit
from duckdb._sources import ArrowStreamSource

from crossfeed.model.plan import InputColumn
from crossfeed.model.private_database import set_range_joins
from crossfeed.model.schema import Column
from crossfeed.model.types import quote_identifier, quote_literal
from crossfeed.serving.errors import SqlError, SqlState, limit_nesting
from crossfeed.serving.execution.group_search import GroupSearch
from crossfeed.serving.planning.array_functions import MAX_ROW_COUNT, normalize_type
from crossfeed.serving.planning.carried_values import build_carried_value, build_restored_value, is_carried
from crossfeed.serving.planning.finishing import compile_finish, evaluate_values
from crossfeed.serving.planning.placeholders import replace_placeholders
from crossfeed.serving.planning.plan import (
    CandidateRequest,
    Decision,
    EvaluationRequest,
    Finish,
    JoinRequest,
    Placement,
    QueryPlan,
    Request,
    ScanRequest,
)
from crossfeed.serving.planning.planner import QueryPlanner
from crossfeed.serving.planning.top_groups import MIN_GROUP_COUNT, match_top_groups
from crossfeed.serving.scan_requests import Value
from crossfeed.serving.shortcuts import Shortcuts
from crossfeed.serving.sql import syntax
from crossfeed.serving.sql.functions import FunctionClasses
from crossfeed.serving.store.stored_table import TableVersion
from crossfeed.serving.store.words import MAX_WORD
from crossfeed.serving.work_classes import admit_work

MAX_KEY_COUNT = 10_000
_MAX_CONSTANT_LENGTH = 2**20
_MAX_TABLE_BYTES = 64 * 2**20
_MAX_CACHED_LENGTH = 50_000
_PART_BYTES = 2**20
DUCKDB_ROW_COST = 16
"""In rows that the kernel reads in the same time."""
_DUCKDB_VALUE_BYTES = 16


PlanBuilder = Callable[[Placement, frozenset[Decision]], QueryPlan]
"""Plans one query for a placement, without the declined decisions."""


class StepDeclinedError(Exception):
    """The query must be planned again without the decision of the step at `step_index`."""

    def __init__(self, step_index: int) -> None:
        super().__init__(f"step {step_index} was declined")
        self.step_index = step_index


def open_arrow_reader(cursor: duckdb.DuckDBPyConnection, sql: str, batch_size: int) -> pa.RecordBatchReader:
    """Stream the rows of one SELECT. DuckDB's public calls either bind it twice or copy its whole result."""
    return submit(cursor, sql, None, "stream", batch_size).arrow_reader()


def run_with_replanning(
    build_plan: Callable[[frozenset[Decision]], QueryPlan], run_plan: Callable[[QueryPlan], str]
) -> str:
    """Return the result of `run_plan` for the first plan of which no step is declined."""
    declined: frozenset[Decision] = frozenset()
    while True:
        plan = build_plan(declined)
        try:
            return run_plan(plan)
        except StepDeclinedError as error:
            if (decision := plan.steps[error.step_index].decision) in declined:
                raise SqlError(SqlState.FEATURE_NOT_SUPPORTED, "a column has an unsupported type") from None
            declined |= {decision}


class PlanRunner(ABC):
    """Runs one query. The results of its steps are tables of `cursor`, which can be read until `close`.

    Attributes:
        explanations: A line of EXPLAIN for each scan, if `explains` is set.
    """

    explains = False
    shortcuts = Shortcuts()

    def __init__(
        self,
        cursor: duckdb.DuckDBPyConnection,
        view_columns: Mapping[str, tuple[Column, ...]],
        functions: FunctionClasses,
        placement: Placement,
        check_canceled: Callable[[], None],
    ) -> None:
        self.explanations: list[str] = []
        self._connection = cursor
        self._view_columns = tuple(view_columns.items())
        self._functions = functions
        self._placement = placement
        self._check_canceled = check_canceled
        self._results: dict[Request, str | None] = {}
        self._final_step: tuple[QueryPlan, dict[str, str]] | None = None
        self._has_joins = False
        # By the SQL of a scan's result: its rows, and its columns as values of those.
        self._direct_results: dict[str, tuple[Any, Sequence[Value]]] = {}
        self._finish: tuple[Finish, str] | None = None
        self._table_names: list[str] = []
        self._unregistered_tables: dict[str, Any] = {}
        self._input_row_counts: list[int] = []
        self._input_bytes = 0

    def plan_text(self, sql: str, placement: Placement, declined: frozenset[Decision]) -> QueryPlan:
        """With the valid query `sql`, which is in DuckDB's dialect, this is a `PlanBuilder`."""
        build_plan = _build_cached_plan if len(sql) <= _MAX_CACHED_LENGTH else _build_plan
        with limit_nesting():
            return build_plan(sql, self._view_columns, self._functions, placement, declined)

    def run_query(self, build_plan: PlanBuilder) -> str:
        """Run the steps of a query, and return SQL for its result. That needs `register_tables`."""
        return run_with_replanning(functools.partial(build_plan, self._placement), self.run_steps)

    def run_steps(self, plan: QueryPlan) -> str:
        """Like `run_query`, for one plan. Raises StepDeclinedError."""
        if plan.has_joins and not self._has_joins:
            self._has_joins = True
            set_range_joins(self._connection, is_enabled=not plan.has_semijoins)
        texts: dict[str, str] = {}
        with limit_nesting():
            for index, step in enumerate(plan.steps):
                self._final_step = (plan, texts) if step is plan.steps[-1] else None
                request = replace_placeholders(step.request, texts) if texts else step.request
                if (text := self._run_request(request)) is None:
                    raise StepDeclinedError(index)
                texts[step.placeholder] = text
        self._finish = (plan.finish, texts[plan.steps[-1].placeholder][1:-1]) if plan.finish else None
        return replace_placeholders(plan.sql, texts)

    def finish_rows(self) -> list[pa.Array] | None:
        """Return the result columns of the plan that has run, if they are small and need no DuckDB."""
        if not self._finish:
            return None
        finish, scan_sql = self._finish
        if not (scan_sql in self._direct_results and (finisher := compile_finish(finish))):
            return None
        rows, outputs = self._direct_results[scan_sql]
        if (batch := _read_small_result(rows, finisher.max_row_count)) is None:
            return None
        arrays = evaluate_values(outputs, batch)
        return arrays and finisher.evaluate_rows(dict(zip(finish.column_names, arrays, strict=True)))

    def stream_rows(self) -> Iterator[list[pa.Array]] | None:
        """Return the result columns in parts, if they are a scan's own. The first part is empty."""
        if not (self._finish and (direct_result := self._direct_results.get(self._finish[1]))):
            return None
        finish, (rows, outputs) = self._finish[0], direct_result
        if isinstance(rows, pa.Table) or finish.order or finish.merge or finish.condition:
            return None
        columns = dict(zip(finish.column_names, outputs, strict=True))
        values = [columns[value.name] for value in finish.outputs if isinstance(value, InputColumn)]
        names = [value.name for value in values if isinstance(value, InputColumn)]
        return _read_window(rows, names, finish.window) if 0 < len(names) == len(finish.outputs) else None

    def register_tables(self) -> None:
        """Also wait until DuckDB may process their rows, all of which it may sort or hash."""
        while self._unregistered_tables:
            name, (rows, row_count) = self._unregistered_tables.popitem()
            self._table_names.append(name)
            self._connection.register(name, source := _CountedSource(rows))
            self._input_row_counts.append(row_count := source.rows() if row_count is None else row_count)
            self._input_bytes += row_count * len(rows.schema) * _DUCKDB_VALUE_BYTES
        counts = self._input_row_counts
        row_count = math.prod(filter(None, counts)) if self._has_joins else sum(counts)
        admit_work(DUCKDB_ROW_COST * row_count, self._input_bytes)

    def close(self) -> None:
        # An error may have aborted the transaction, and with it the tables.
        with suppress(duckdb.Error):
            while self._table_names:
                self._connection.unregister(self._table_names.pop())

    @property
    def _cursor(self) -> duckdb.DuckDBPyConnection:
        self.register_tables()
        return self._connection

    @abstractmethod
    def _run_scan(self, request: ScanRequest) -> str | None:
        """Return a SELECT of the result, or None to decline anything but the plain columns of a view."""

    @abstractmethod
    def _list_candidates(self, request: CandidateRequest) -> pa.Array | None:
        """Return the results of all shards that this runner reads, or None to decline."""

    @abstractmethod
    def _read_groups(self, request: ScanRequest) -> list[pa.Array] | None:
        """Return the columns of a grouped scan that is no step, unless it is declined or too large."""

    @abstractmethod
    def _run_top_groups(self, request: ScanRequest) -> str | None:
        """Like `_run_scan`, for a request with `top`."""

    def _search_groups(
        self, request: ScanRequest, version: TableVersion, time_zone: str, shard_count: int
    ) -> str | None:
        if not self.shortcuts.searches_top_groups:
            return self._run_scan(request)
        functions = (self._run_scan, self._read_columns, self._read_groups, self._list_candidates)
        return GroupSearch(request, time_zone, shard_count, version.results, *functions).run_request()

    def _read_columns(self, scan_sql: str) -> list[pa.Array] | None:
        if scan_sql not in self._direct_results:
            return None
        rows, outputs = self._direct_results[scan_sql]
        if not isinstance(rows, pa.Table):
            return None
        return evaluate_values(outputs, combine_batches(rows.to_batches(), rows.schema))

    def _reduce_tables(self, request: JoinRequest) -> None:
        """Only plans for local views have such a step."""
        raise NotImplementedError

    def _get_next_table_name(self) -> str:
        return f"temp.scanned_rows_{len(self._table_names) + len(self._unregistered_tables)}"

    def _register_table(self, rows: object, row_count: int | None = None) -> str:
        """`row_count` is how many rows DuckDB will get from a stream, if its own estimate is too high."""
        name = self._get_next_table_name()
        self._unregistered_tables[name.removeprefix("temp.")] = (rows, row_count)
        return name

    def _drop_trailing_groups(self, scan_sql: str, groups: pa.Table) -> pa.Table:
        """Return the `groups` that the query can return. `scan_sql` reads them, and is the step's result."""
        if not self._final_step or len(groups) < MIN_GROUP_COUNT:
            return groups
        plan, texts = self._final_step
        placeholder = plan.steps[-1].placeholder
        sql = replace_placeholders(plan.sql, texts | {placeholder: f"({scan_sql})"})
        is_matchable = placeholder in plan.sql and " LIMIT " in sql and len(sql) <= _MAX_CACHED_LENGTH
        top = is_matchable and match_top_groups(sql, self._functions.not_row_wise)
        return top.filter_groups(groups) if top else groups

    def _bind_query(self, sql: str) -> list[Column] | None:
        """Return the columns of `sql`, or None if it is not valid outside the query that it is part of."""
        try:
            relation = self._cursor.sql(sql)
            return [
                Column(name, str(sql_type))
                for name, sql_type in zip(relation.columns, relation.types, strict=True)
            ]
        except duckdb.BinderException:
            return None

    def _run_request(self, request: Request) -> str | None:
        self._check_canceled()
        if isinstance(request, JoinRequest):
            self._reduce_tables(request)
            return ""
        if request not in self._results:
            if isinstance(request, ScanRequest):
                text = self._run_top_groups(request) if request.top else self._run_scan(request)
            elif isinstance(request, CandidateRequest):
                text = self._register_candidates(request)
            else:
                text = self._evaluate_query(request)
            self._results[request] = text and f"({text})"
        return self._results[request]

    def _register_candidates(self, request: CandidateRequest) -> str | None:
        if (hashes := self._list_candidates(request)) is None:
            return None
        sql = f"SELECT c0 FROM {self._register_table(table := pa.table({'c0': hashes}))}"
        self._direct_results[sql] = (table, [InputColumn(0, "c0")])
        return sql

    def _evaluate_query(self, request: EvaluationRequest) -> str | None:
        columns = self._bind_query(request.sql)
        if not columns or not all(is_carried(column.type) for column in columns):
            return None
        outputs = [
            f"{build_carried_value(f'#{index + 1}', column.type)} AS c{index}"
            for index, column in enumerate(columns)
        ]
        sql = f"SELECT {', '.join(outputs)} FROM ({request.sql}) LIMIT {request.max_row_count + 1}"
        if request.kind == "table":
            return self._materialize_rows(sql, columns, request.max_row_count)
        if len(columns) > 1:
            return None
        if request.kind == "constant":
            rows = self._cursor.execute(f"SELECT c0::VARCHAR FROM ({sql})").fetchall() or [(None,)]
            text, sql_type = rows[0][0], columns[0].type
            if len(rows) > 1 or len(text or "") > _MAX_CONSTANT_LENGTH or "\0" in (text or ""):
                return None
            return build_restored_value("NULL" if text is None else quote_literal(text), sql_type)
        # One JSON literal is parsed and bound much faster than a literal for each value.
        [(row_count, key_count, text)] = self._cursor.execute(
            "SELECT sum(row_count), count(*), to_json(coalesce(list(key ORDER BY key), [])) "
            f"FROM (SELECT c0::VARCHAR AS key, count(*) AS row_count FROM ({sql}) GROUP BY 1 "
            f"LIMIT {MAX_KEY_COUNT + 1})"
        ).fetchall()
        if (
            (row_count or 0) > request.max_row_count
            or key_count > MAX_KEY_COUNT
            or len(text) > _MAX_CONSTANT_LENGTH
        ):
            return None
        texts_sql = f"""from_json(CAST({quote_literal(text)} AS VARCHAR), '["VARCHAR"]')"""
        return build_restored_value(texts_sql, f"{columns[0].type}[]")

    def _materialize_rows(self, sql: str, columns: list[Column], max_row_count: int) -> str | None:
        batches, row_count, byte_count = [], 0, 0
        with open_arrow_reader(self._cursor, sql, 2**14) as reader:
            for batch in reader:
                batches.append(batch)
                row_count, byte_count = row_count + batch.num_rows, byte_count + batch.nbytes
                if row_count > max_row_count or byte_count > _MAX_TABLE_BYTES:
                    return None
            table_name = self._register_table(pa.Table.from_batches(batches, reader.schema))
        outputs = [
            f"{build_restored_value(f'r.c{index}', column.type)} AS {quote_identifier(column.name)}"
            for index, column in enumerate(columns)
        ]
        return f"SELECT {', '.join(outputs)} FROM {table_name} r"


def _read_small_result(rows: Any, limit: int | None) -> pa.RecordBatch | None:
    """Return the first `limit` rows of a step's table or stream, unless they are too many for Arrow."""
    batches, row_count, byte_count = [], 0, 0
    for batch in rows.to_batches() if isinstance(rows, pa.Table) else rows.read_batches():
        batches.append(batch if limit is None else batch[: limit - row_count])
        row_count, byte_count = row_count + batches[-1].num_rows, byte_count + batch.get_total_buffer_size()
        if row_count > MAX_ROW_COUNT or byte_count > _MAX_TABLE_BYTES:
            return None
        if row_count == limit:
            break
    return combine_batches(batches, rows.schema)


def _read_window(rows: Any, names: Sequence[str], window: slice) -> Iterator[list[pa.Array]]:
    yield [normalize_type(pa.array([], rows.schema.field(name).type)) for name in names]
    start, stop = window.start, MAX_WORD if window.stop is None else window.stop
    for batch in rows.read_batches() if start < stop else ():
        end = min(stop, batch.num_rows)
        part_row_count = max(batch.num_rows * _PART_BYTES // (batch.nbytes + 1), 1)
        for first in range(start, end, part_row_count):
            part = batch[first : min(first + part_row_count, end)]
            yield [normalize_type(part.column(name)) for name in names]
        start, stop = max(start - batch.num_rows, 0), stop - batch.num_rows
        if stop <= 0:
            return


def combine_batches(batches: Sequence[pa.RecordBatch], schema: pa.Schema) -> pa.RecordBatch:
    if len(batches) == 1:
        return batches[0]
    return pa.concat_batches(batches or [pa.RecordBatch.from_pylist([], schema)])


class _CountedSource(ArrowStreamSource):
    """DuckDB needs row counts to order joins. It has no public way to learn that of a stream."""

    schema_is_stable = True

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        return self.obj.__arrow_c_stream__()

    def rows(self) -> int:
        return len(self.obj) if isinstance(self.obj, pa.Table) else self.obj.estimated_row_count


def _build_plan(
    sql: str,
    view_columns: tuple[tuple[str, tuple[Column, ...]], ...],
    functions: FunctionClasses,
    placement: Placement,
    declined: frozenset[Decision],
) -> QueryPlan:
    return QueryPlanner(
        syntax.parse_query(sql), dict(view_columns), functions, placement, declined
    ).plan_query()


_build_cached_plan = functools.lru_cache(2048)(_build_plan)
