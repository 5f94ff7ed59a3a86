"""Evaluation of a scan's expressions in DuckDB, on dictionaries or on rows."""

import threading
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Hashable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any, TypeVar

import duckdb
import pyarrow as pa

from crossfeed.columnar.arrays import get_array, get_arrays
from crossfeed.model.plan import InputColumn
from crossfeed.model.stored_view import StoredView
from crossfeed.model.types import get_arrow_type, get_carried_type
from crossfeed.serving.errors import SqlError
from crossfeed.serving.scan_requests import Call, Value
from crossfeed.serving.sql.sized_cache import SizedCache
from crossfeed.serving.sql.values.time_zones import get_duckdb_zone

ResultT = TypeVar("ResultT")

_MAX_CACHE_BYTES = 128 << 20
_ENTRY_BYTES = 12 << 10


class CursorPool:
    """Thread-safe."""

    def __init__(self, open_cursor: Callable[[], duckdb.DuckDBPyConnection]) -> None:
        self._open_cursor = open_cursor
        self._idle_cursors: dict[str, deque[duckdb.DuckDBPyConnection]] = defaultdict(deque)

    @contextmanager
    def borrow_cursor(self, time_zone: str) -> Iterator[duckdb.DuckDBPyConnection]:
        try:
            cursor = self._idle_cursors[time_zone].pop()
        except IndexError:
            cursor = self._open_cursor().execute("SET SESSION TimeZone = $1", [get_duckdb_zone(time_zone)])
        try:
            yield cursor
        finally:
            self._idle_cursors[time_zone].append(cursor)


class EvaluationContext(CursorPool):
    """The connections and the cached results that all scans of a node share. Thread-safe."""

    def __init__(self, open_cursor: Callable[[], duckdb.DuckDBPyConnection]) -> None:
        super().__init__(open_cursor)
        self._results: SizedCache[tuple[Any]] = SizedCache(_MAX_CACHE_BYTES)
        self._lock = threading.Lock()
        self._running: dict[duckdb.DuckDBPyConnection, Callable[[], None]] = {}

    def interrupt_canceled(self) -> None:
        """Interrupt each of the watched cursors whose check raises. Must be called periodically."""
        with self._lock:
            for cursor, check_canceled in self._running.copy().items():
                try:
                    check_canceled()
                except SqlError:
                    cursor.interrupt()

    @contextmanager
    def watch_cursor(
        self, cursor: duckdb.DuckDBPyConnection, check_canceled: Callable[[], None]
    ) -> Iterator[None]:
        """Raise the cause of a cancellation, so that no caller takes it for a failure of the expression."""
        self._running[cursor] = check_canceled
        try:
            yield
        finally:
            with self._lock:
                del self._running[cursor]
            check_canceled()

    def has_result(self, key: Hashable) -> bool:
        return key in self._results

    def get_or_compute(self, key: Hashable, compute: Callable[[], ResultT], byte_count: int = 0) -> ResultT:
        if (entry := self._results.get(key)) is None:
            entry = (compute(),)
            self._results.put(key, entry, byte_count + _ENTRY_BYTES)
        return entry[0]


def list_columns(values: Sequence[Value]) -> list[InputColumn]:
    """Return the distinct columns that `values` read."""
    found = ([value] if isinstance(value, InputColumn) else list_columns(value.arguments) for value in values)
    return list(dict.fromkeys(column for columns in found for column in columns))


class Evaluator:
    """Methods raise `duckdb.Error` if an expression fails."""

    def __init__(
        self, context: EvaluationContext, view: StoredView, check_canceled: Callable[[], None]
    ) -> None:
        self.context = context
        self._check_canceled = check_canceled
        self._column_types = {
            (index, column.name): column.type
            for index, relation in enumerate(view.relations)
            for column in relation.columns
        }

    def get_type(self, value: Value) -> str:
        if isinstance(value, InputColumn):
            return get_carried_type(self._column_types[value.input_index, value.name])
        if value.sql_type:
            return value.sql_type
        names: dict[Value, str] = {}
        sql = self._format_call(value, (), names)
        columns = [f"NULL::{get_carried_type(self.get_type(leaf))} AS {name}" for leaf, name in names.items()]
        sql = f"SELECT {sql} FROM (SELECT {', '.join(columns or '1')})"

        def bind_query() -> str:
            with self._borrow_cursor("UTC") as cursor:
                return str(cursor.sql(sql).types[0])

        return self.context.get_or_compute(sql, bind_query, len(sql))

    def fetch_constants(self, call: Call) -> tuple[Any, ...]:
        """Return the values of a select list that reads no column."""

        def run_query() -> tuple[Any, ...]:
            names: dict[Value, str] = {}
            sql = self._format_call(call, (), names)
            with self._borrow_cursor(call.time_zone) as cursor:
                if names:
                    return cursor.from_arrow(self._build_input(names, {}, 1)).project(sql).fetchall()[0]
                return cursor.execute(f"SELECT {sql}").fetchall()[0]

        return self.context.get_or_compute(call, run_query)

    def fetch_list(self, constant: Call, sql_type: str) -> pa.Array:
        """Return the elements of a list that equal a value of the flat `sql_type`, as such values."""

        def run_query() -> pa.Array:
            elements = f"SELECT unnest({self._format_call(constant, (), {})}) AS element"
            query = f"SELECT TRY_CAST(element AS {sql_type}) AS value FROM ({elements}) WHERE value = element"
            with self._borrow_cursor(constant.time_zone) as cursor:
                return get_array(cursor.sql(query).to_arrow_table(), "value").cast(get_arrow_type(sql_type))

        return self.context.get_or_compute((constant, sql_type), run_query, 8 * len(constant.template))

    def evaluate_values(
        self, values: Sequence[Value], inputs: Mapping[Value, pa.Array], row_count: int
    ) -> list[pa.Array]:
        """Return `values` in their carried types. `inputs` has those of enough of their subexpressions."""
        results, calls_by_zone = dict(inputs), defaultdict(list)
        for value in dict.fromkeys(values):
            if isinstance(value, Call) and value not in inputs:
                calls_by_zone[value.time_zone].append(value)
        for time_zone, calls in calls_by_zone.items():
            names: dict[Value, str] = {}
            types = [get_carried_type(self.get_type(call)) for call in calls]
            sql = ", ".join(
                f"({self._format_call(call, inputs, names)})::{types[index]} AS result{index}"
                for index, call in enumerate(calls)
            )
            rows = self._build_input(names, inputs, row_count)
            with self._borrow_cursor(time_zone) as cursor:
                table = cursor.from_arrow(rows).project(sql).to_arrow_table()
            for call, sql_type, array in zip(
                calls, types, get_arrays(table, table.column_names), strict=True
            ):
                results[call] = array.cast(get_arrow_type(sql_type))
        return [results[value] for value in values]

    @contextmanager
    def _borrow_cursor(self, time_zone: str) -> Iterator[duckdb.DuckDBPyConnection]:
        with (
            self.context.borrow_cursor(time_zone) as cursor,
            self.context.watch_cursor(cursor, self._check_canceled),
        ):
            yield cursor

    def _build_input(
        self, names: Mapping[Value, str], inputs: Mapping[Value, pa.Array], row_count: int
    ) -> pa.RecordBatchReader:
        arrays = self.evaluate_values(list(names), inputs, row_count) or [pa.nulls(row_count)]
        return pa.table(arrays, list(names.values()) or ["unused"]).to_reader()

    def _format_call(self, call: Call, inputs: Collection[Value], names: dict[Value, str]) -> str:
        """Return SQL over the columns that this adds to `names`: inputs, and calls in another time zone."""

        def format_argument(value: Value) -> str:
            if isinstance(value, Call) and value not in inputs and value.time_zone == call.time_zone:
                return f"({self._format_call(value, inputs, names)})"
            return f"({names.setdefault(value, f'crossfeed_input_{len(names)}')}::{self.get_type(value)})"

        return call.template.format(*map(format_argument, call.arguments))
