"""Runs a session's compiled queries in its snapshot, and encodes their rows."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack
from functools import partial
from typing import cast

import duckdb
import pyarrow as pa

from crossfeed.model.types import quote_literal
from crossfeed.serving.administration.row_filters import check_row_filter, get_row_filter
from crossfeed.serving.admission import Cancellation
from crossfeed.serving.context import ReaderContext
from crossfeed.serving.encoding.values import (
    build_value_expression,
    encode_data_rows,
    encode_values,
    format_values,
)
from crossfeed.serving.errors import (
    ResultChangedError,
)
from crossfeed.serving.execution.local_query import LocalQuery
from crossfeed.serving.execution.runner import PlanBuilder, PlanRunner, open_arrow_reader
from crossfeed.serving.planning.plan import ScanRequest
from crossfeed.serving.sessions import status
from crossfeed.serving.sessions.compiler import DuckDbQuery, QueryCompiler
from crossfeed.serving.sessions.lookups import Lookup
from crossfeed.serving.sessions.sharded_query import ShardedQuery
from crossfeed.serving.sessions.transaction import ReadTransaction
from crossfeed.serving.sql.access import (
    QueryReferences,
    check_column_count,
)
from crossfeed.serving.sql.analysis.node_text import selects_only_constants
from crossfeed.serving.sql.commands import Query
from crossfeed.serving.sql.postgres.analyzer import Analysis
from crossfeed.serving.sql.postgres.front_end import FrontEnd
from crossfeed.serving.subscriptions.differences import DifferenceState
from crossfeed.serving.wire import pg_types
from crossfeed.serving.wire.chunks import VECTOR_ROW_COUNT, ChunkEncoder, RowFormat, expand_format_flags
from crossfeed.serving.wire.pg_types import ResultColumn, describe_column
from crossfeed.serving.wire.results import MessageChunks, QueryResult, RowStream

PLAN_COLUMN = ResultColumn("QUERY PLAN", pg_types.TEXT)


class ColumnsChangedError(Exception):
    """A view was redefined between a query's analysis and its snapshot."""


class QueryExecution:
    """Belongs to one session."""

    def __init__(
        self,
        context: ReaderContext,
        transaction: ReadTransaction,
        compiler: QueryCompiler,
        front_end: FrontEnd,
        cancellation: Cancellation,
        write_warning: Callable[[str], None],
    ) -> None:
        self._context = context
        self._database = context.database
        self._transaction = transaction
        self._compiler = compiler
        self._front_end = front_end
        self._cancellation = cancellation
        self._write_warning = write_warning

    def describe_result(
        self, prefix: str, sql: str, references: QueryReferences, reads_rows: bool
    ) -> list[ResultColumn]:
        """Return the result columns of `sql`, which is in DuckDB's dialect."""
        with self._transaction.enter_query(references, reads_rows), self._hold_slot(QueryReferences()):
            return (
                [PLAN_COLUMN] if prefix else _describe_relation(self._transaction.cursor.sql(sql), references)
            )

    def open_postgres_result(
        self, query: Query, analysis: Analysis, row_format: RowFormat
    ) -> tuple[list[ResultColumn], RowStream]:
        columns = [PLAN_COLUMN] if query.prefix else analysis.columns
        _check_result_types(columns, row_format.expected_columns)
        cache, key = self._context.translation_cache, (analysis, *row_format.binary_flags)
        is_cached = (
            self._context.shortcuts.caches_constants
            and not query.prefix
            and row_format.encode_rows is encode_data_rows
            and not self._front_end.has_interval_style
        )
        if is_cached and (rows := cache.get((RowStream, key))) is not None:
            return columns, RowStream(rows)
        self._transaction.spool_running_stream()
        hold_slot = partial(self._hold_slot, QueryReferences())
        chunks = self._front_end.run_query(query, analysis, columns, row_format, hold_slot)
        first_chunk, is_last = next(chunks)
        if is_last:
            if is_cached and not analysis.parameter_types and selects_only_constants(analysis.tree_text):
                cache.put((RowStream, key), first_chunk, first_chunk.nbytes + len(analysis.tree_text))
            return columns, RowStream(first_chunk)

        def read_later_chunks() -> MessageChunks:
            with self._transaction.close_stream(chunks.close):
                yield None
                yield from (chunk for chunk, _ in chunks)

        next(later_chunks := read_later_chunks())
        self._transaction.running_stream = RowStream(first_chunk, later_chunks)
        return columns, self._transaction.running_stream

    def open_result(
        self, prefix: str, query: DuckDbQuery, row_format: RowFormat
    ) -> tuple[list[ResultColumn], RowStream]:
        sql, references = query.sql, query.references
        with self._transaction.enter_query(references, reads_rows=True) as views:
            for name, columns in query.view_columns:
                if (table := views[name].table) and table.view.columns != columns:
                    raise ColumnsChangedError
            for name in references.view_names if prefix else ():
                check_row_filter(views[name], explains=True)
            compute_result = partial(self._compute_result, prefix, query, row_format)
            snapshot_ids = frozenset(views[name].status.snapshot_id for name in references.view_names)
            is_partial = any(isinstance(views[name], DifferenceState) for name in references.view_names)
            if (
                references.is_deterministic
                and snapshot_ids
                and all(snapshot_ids)
                and not (prefix or is_partial)
            ):
                inputs = (
                    snapshot_ids,
                    tuple(get_row_filter(views[name]) for name in sorted(references.view_names)),
                    query.binding and (query.binding.plan.sql, *query.binding.plan.steps),
                    tuple(query.columns or ()),
                    self._transaction.time_zone,
                    tuple(row_format.binary_flags),
                    row_format.encode_rows,
                )
                cache = self._context.result_cache
                result = cache.get_or_compute((sql, inputs), compute_result, self._cancellation)
                if not result.later_chunks:  # Only a complete result can be another statement's.
                    self._check_description(query, result.columns, row_format.expected_columns)
            else:
                result = compute_result()
            stream = RowStream(result.first_chunk, result.later_chunks)
            self._transaction.running_stream = stream if result.later_chunks else None
            if result.later_chunks:
                self._context.idle_streams.wait_for_capacity(self._cancellation)
        for name in sorted(references.view_names):
            for warning in status.build_staleness_warnings(
                views[name].status, self._context.get_latest_time()
            ):
                self._write_warning(warning)
        return result.columns, stream

    def _compute_result(self, prefix: str, query: DuckDbQuery, row_format: RowFormat) -> QueryResult:
        sql, references = query.sql, query.references
        with ExitStack() as resources:
            columns = (
                [PLAN_COLUMN]
                if prefix
                else query.columns or _describe_relation(self._transaction.cursor.sql(sql), references)
            )
            self._check_description(query, columns, row_format.expected_columns)
            flags = expand_format_flags(row_format.binary_flags, len(columns))
            if not prefix and (rows := self._run_lookup(query, columns, flags, row_format)) is not None:
                return QueryResult(columns, rows, None)
            sql, batches = query.binding.plan.sql if query.binding else sql, None
            runner = self._create_runner(references, prefix, resources) if references.view_names else None
            if runner:
                runner.explains = bool(prefix)
            if isinstance(runner, ShardedQuery):  # It holds no slot while the query nodes work.
                build_plan = self._get_plan_builder(runner, query)
                forwarded_sql = (
                    query.columns
                    and references.is_deterministic
                    and runner.forward_query(build_plan, query.columns)
                )
                sql = forwarded_sql or runner.run_query(build_plan)
            with self._hold_slot(references, is_continuation=isinstance(runner, ShardedQuery)):
                if isinstance(runner, LocalQuery):
                    sql = runner.run_query(self._get_plan_builder(runner, query))
                if runner and not prefix and self._context.shortcuts.finishes_in_arrow:
                    if parts := runner.stream_rows():
                        batches = self._format_stream(parts, columns, flags)
                    batches = batches or self._format_rows(runner.finish_rows(), columns, flags)
                if runner and not batches:
                    runner.register_tables()
                if prefix:
                    [(_, plan), *_] = self._transaction.cursor.execute(f"{prefix} {sql}").fetchall()
                    plan = "\n".join([*(runner.explanations if runner else ()), plan.rstrip()])
                    sql = f"SELECT unnest(split({quote_literal(plan)}, chr(10)))"
                batches = batches or self._run_in_duckdb(sql, columns, flags, query.text_zone)
                encode = partial(encode_values, convert_to_binary=self._front_end.convert_to_binary)
                column_encoders = [
                    partial(encode, pg_type=column.type, is_binary=flag)
                    for column, flag in zip(columns, flags, strict=True)
                ]
                encoder = ChunkEncoder(resources.enter_context(batches), column_encoders, row_format)
                first_chunk, later_chunks = encoder.encode_chunk(), None
            if not encoder.is_finished:
                later_chunks = self._stream_chunks(encoder, references, resources.pop_all())
                next(later_chunks)
        return QueryResult(columns, first_chunk, later_chunks)

    def _run_lookup(
        self, query: DuckDbQuery, columns: list[ResultColumn], flags: list[bool], row_format: RowFormat
    ) -> pa.Array | None:
        binding, shortcuts = query.binding, self._context.shortcuts
        if not (binding and shortcuts.encodes_cells and row_format.encode_rows is encode_data_rows):
            return None
        if self._context.query_nodes or not (binding.key_lookup or binding.plan.is_lookup):
            return None
        request, transaction = cast(ScanRequest, binding.plan.steps[0].request), self._transaction
        version = transaction.get_views()[request.view_name].table
        assert version
        lookup = Lookup(
            self._database.scan_context,
            version,
            columns,
            flags,
            transaction.time_zone,
            self._cancellation.raise_if_canceled,
        )
        with self._hold_slot(query.references):
            if binding.key_lookup and (key := binding.parameters[binding.key_lookup.parameter_index]):
                rows = lookup.run_key_program(binding.key_lookup, int(key))
                if rows is not None:
                    return rows
            return lookup.run_plan(self._compiler.build_plan(query, "local", frozenset()))

    def _get_plan_builder(self, runner: PlanRunner, query: DuckDbQuery) -> PlanBuilder:
        return (
            partial(self._compiler.build_plan, query)
            if query.binding
            else partial(runner.plan_text, query.sql)
        )

    def _check_description(
        self, query: DuckDbQuery, columns: list[ResultColumn], expected_columns: list[ResultColumn] | None
    ) -> None:
        """DuckDB names a column by its expression, which includes the values of the parameters."""
        if (
            query.description_sql
            and expected_columns
            and _list_names(columns) != _list_names(expected_columns)
        ):
            described = _describe_relation(
                self._transaction.cursor.sql(query.description_sql), query.references
            )
            if len(described) == len(columns) == len(expected_columns):
                columns = [
                    column if column.name == other.name else column._replace(name=expected.name)
                    for column, other, expected in zip(columns, described, expected_columns, strict=True)
                ]
        _check_result_types(columns, expected_columns)

    def _create_runner(self, references: QueryReferences, prefix: str, resources: ExitStack) -> PlanRunner:
        views = self._transaction.get_views()
        if not self._context.query_nodes:
            versions = {name: table for name in references.view_names if (table := views[name].table)}
            query = self._database.create_local_query(
                self._transaction.cursor, versions, self._transaction.time_zone, self._cancellation
            )
            query.shortcuts = self._context.shortcuts
            return resources.enter_context(query)
        sharded = ShardedQuery(
            self._context,
            self._transaction.cursor,
            views,
            references.view_names,
            self._transaction.time_zone,
            self._cancellation,
            is_dry_run=prefix == "EXPLAIN",
        )
        resources.callback(sharded.close)
        return sharded

    def _format_rows(
        self, arrays: list[pa.Array] | None, columns: list[ResultColumn], flags: list[bool]
    ) -> pa.RecordBatchReader | None:
        batch = _format_batch(arrays, columns, flags, self._transaction.time_zone) if arrays else None
        return None if batch is None else pa.table(batch).to_reader()

    def _format_stream(
        self, parts: Iterator[list[pa.Array]], columns: list[ResultColumn], flags: list[bool]
    ) -> pa.RecordBatchReader | None:
        """The first of `parts` has only the types. DuckDB formats a part that has an unusual value."""
        time_zone = self._transaction.time_zone
        if (empty := _format_batch(next(parts), columns, flags, time_zone)) is None:
            return None

        def format_parts() -> Iterator[pa.RecordBatch]:
            for arrays in parts:
                if (batch := _format_batch(arrays, columns, flags, time_zone)) is not None:
                    yield batch
                else:
                    relation = self._transaction.cursor.from_arrow(pa.table(arrays, empty.schema.names))
                    table = relation.project(_list_expressions(columns, flags, None)).to_arrow_table()
                    yield from table.cast(empty.schema).to_batches()

        return pa.RecordBatchReader.from_batches(empty.schema, format_parts())

    def _run_in_duckdb(
        self, sql: str, columns: list[ResultColumn], flags: list[bool], text_zone: str | None
    ) -> pa.RecordBatchReader:
        sql = f"SELECT {_list_expressions(columns, flags, text_zone)} FROM ({sql})"
        return open_arrow_reader(self._transaction.cursor, sql, VECTOR_ROW_COUNT)

    def _hold_slot(
        self, references: QueryReferences, is_continuation: bool = False
    ) -> AbstractContextManager[None]:
        queue = self._database.query_queue if references.view_names else self._context.metadata_queue
        return queue.hold_slot(self._cancellation, is_continuation)

    def _stream_chunks(
        self, encoder: ChunkEncoder, references: QueryReferences, resources: ExitStack
    ) -> MessageChunks:
        """Hold a slot while a chunk is computed, and none while the client reads it.

        The caller discards the first item, so that closing the generator always runs its cleanup.
        """
        with self._transaction.close_stream(resources.close), resources:
            yield None
            while not encoder.is_finished:
                with self._transaction.allow_interrupt(), self._hold_slot(references, is_continuation=True):
                    chunk = encoder.encode_chunk()
                yield chunk


def _format_batch(
    arrays: list[pa.Array], columns: list[ResultColumn], flags: list[bool], time_zone: str
) -> pa.RecordBatch | None:
    """Return what `_list_expressions` selects, unless only DuckDB can compute it."""
    formatted = {
        f"c{index}": format_values(values, columns[index].type, flags[index], time_zone)
        for index, values in enumerate(arrays)
    }
    return None if any(values is None for values in formatted.values()) else pa.record_batch(formatted)


def _list_expressions(columns: list[ResultColumn], flags: list[bool], text_zone: str | None) -> str:
    return ", ".join(
        f"{build_value_expression(f'#{index + 1}', column.type, flags[index], text_zone)} AS c{index}"
        for index, column in enumerate(columns)
    )


def _describe_relation(relation: duckdb.DuckDBPyRelation, references: QueryReferences) -> list[ResultColumn]:
    names = relation.columns
    check_column_count(len(names))
    if len(references.column_names) == len(names):
        names = [name or default for name, default in zip(references.column_names, names, strict=True)]
    return [
        ResultColumn(name, pg_types.NUMERIC)
        if index in references.numeric_indexes
        else describe_column(name, duckdb_type)
        for index, (name, duckdb_type) in enumerate(zip(names, relation.types, strict=True))
    ]


def _check_result_types(columns: list[ResultColumn], expected_columns: list[ResultColumn] | None) -> None:
    """As in PostgreSQL, the names are part of a result's type."""
    if expected_columns and [(column.name, column.type.oid) for column in columns] != [
        (column.name, column.type.oid) for column in expected_columns
    ]:
        raise ResultChangedError


def _list_names(columns: list[ResultColumn]) -> list[str]:
    return [column.name for column in columns]
