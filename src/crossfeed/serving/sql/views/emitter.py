"""Emits the definition of a view, which differs from a query in three ways.

Workers have no PostgreSQL to fall back on. The time is the planner's `now()`, and not a constant. And the
emitter's values are plain text where the planner has a `SourceType`, so those are erased on input, and
assigned on output.
"""

from collections.abc import Mapping, Sequence, Set
from dataclasses import replace

import msgspec

from crossfeed.model.dialects import ASSIGN_TYPE_FUNCTION, ERASE_TYPE_FUNCTION
from crossfeed.model.types import SourceType, quote_identifier, quote_literal
from crossfeed.planner.source_types.ascii_case import ASCII_TEXT
from crossfeed.planner.source_types.numerics import NUMERIC as NUMERIC_SOURCE_TYPE
from crossfeed.planner.source_types.padding import PADDED_CHAR
from crossfeed.planner.table_names import VIEW_SCHEMA
from crossfeed.serving.sql.analysis import tree
from crossfeed.serving.sql.analysis.traversal import walk_tree
from crossfeed.serving.sql.emitter.context import Table
from crossfeed.serving.sql.emitter.queries import QueryEmitter
from crossfeed.serving.sql.emitter.translation import format_output
from crossfeed.serving.sql.templates.aggregates import get_clauses
from crossfeed.serving.sql.templates.dates import INFINITY_ERROR
from crossfeed.serving.sql.templates.fallback import reads_session
from crossfeed.serving.sql.templates.intervals import parse_interval
from crossfeed.serving.sql.values.calls import Call
from crossfeed.serving.sql.values.catalog import EnumType, Function, Volatility
from crossfeed.serving.sql.values.comparison import build_equality_key
from crossfeed.serving.sql.values.expression import NATIVE_TYPES, Expression, raise_unsupported
from crossfeed.serving.wire.pg_types import NUMERIC, PgType, ResultColumn

_TEXT_TYPES = ("text", "varchar", "name")
_SOURCE_TYPES = {"numeric": NUMERIC_SOURCE_TYPE, "bpchar": PADDED_CHAR, "citext": SourceType("citext")}
_MODIFIER_HEADER_BYTES = 4
_CLOCK_TYPES = ("timestamptz", "timestamp", "date", "time")
_INPUT_ORDER = "an aggregate, a window or a LIMIT that depends on the order of its input rows"
_TIME_SERIES = [f"generate_series({name},{name},interval)" for name in ("timestamp", "timestamptz")]
_AGES = [f"age({name},{name})" for name in ("timestamp", "timestamptz")]
_DIFFERENCES = ("date_mi", "timestamp_mi", "timestamptz_mi")


class ViewEmitter(QueryEmitter):
    def emit_view(
        self,
        root: tree.Query,
        columns: Sequence[ResultColumn],
        enums: Mapping[str, SourceType],
        ascii_names: Set[str],
    ) -> str:
        """`enums` has the types of the inputs, by the qualified name that they are declared with.

        `ascii_names` are those of the `columns` in the collation `C`.
        """
        subqueries = (part.query for part in walk_tree(root) if isinstance(part, tree.QuerySource | tree.Cte))
        for query in [root, *subqueries]:  # Where a reader needs their order, `InputOrder` has repeated it.
            if isinstance(query, tree.Select) and not (query.limit or query.offset or query.distinct_keys):
                query.order = ()
        rows = self.emit_query(root)
        if self._numbered_aliases:
            raise_unsupported(_INPUT_ORDER)
        items = (
            _format_column(column, value, enums, column.name in ascii_names)
            + f" AS {quote_identifier(column.name)}"
            for column, value in zip(columns, rows.values, strict=True)
        )
        return f"{rows.with_sql}SELECT {', '.join(items)} {rows.clauses_sql}"

    def list_aliases(self, table: Table) -> list[str]:
        return [alias for alias, source in self._sources.items() if source is table]

    def _dispatch_node(self, node: tree.Scalar) -> Expression:
        if isinstance(node, tree.ServerValue) and node.is_stable:
            raise_unsupported(node.sql)
        if isinstance(node, tree.Operation) and node.kind is tree.OperationKind.ROW_NUMBER:
            raise_unsupported(_INPUT_ORDER)
        if not isinstance(node, tree.ClockValue):
            return super()._dispatch_node(node)
        if node.type_sql not in _CLOCK_TYPES:
            raise_unsupported(f"the current time as {node.type_sql}")
        sql = "now()"
        for name in dict.fromkeys(["timestamp", node.type_sql, node.type.name]):
            sql = f"CAST({sql} AS {NATIVE_TYPES[name]})"
        return Expression("now()" if node.type_sql == "timestamptz" else sql, node.type)

    def _emit_call(
        self,
        function: Function,
        arguments: Sequence[Expression],
        result_type: PgType,
        operator: str | None,
        is_variadic: bool = False,
    ) -> Expression:
        is_contextual = function.volatility is Volatility.STABLE and (
            not arguments or reads_session(function)
        )
        if is_contextual or function.volatility is Volatility.VOLATILE:
            raise_unsupported(f"the non-deterministic function {function.signature}")
        if function.name in _DIFFERENCES and any("now()" in item.sql for item in arguments):
            return _subtract_times(arguments, result_type)
        if function.signature in _AGES:
            return _build_age(arguments, result_type)
        if function.signature in _TIME_SERIES and _is_positive_interval(arguments[2]):
            return self._build_unnest(_build_time_series(*arguments))
        return super()._emit_call(function, arguments, result_type, operator, is_variadic)

    def _translate_aggregate(self, call: Call) -> Expression:
        """The planner can subtract from its own sum of plain numerics, and not from the template's."""
        # With its origin, a quotient would be split by a function that only a gateway has.
        call.arguments = tuple(replace(x, origin=None) if x.type is NUMERIC else x for x in call.arguments)
        if call.function.signature not in ("sum(numeric)", "avg(numeric)") or call.arguments[0].precision:
            return super()._translate_aggregate(call)
        argument = f"CAST({call.arguments[0].sql} AS numeric)"
        return Expression(erase_type(get_clauses(call).build_call(call.function.name, argument)), NUMERIC)


def erase_type(sql: str) -> str:
    return f"{ERASE_TYPE_FUNCTION}({sql})"


def _assign_type(sql: str, source_type: SourceType) -> str:
    return f"{ASSIGN_TYPE_FUNCTION}({sql}, {quote_literal(msgspec.json.encode(source_type).decode())})"


def _is_positive_interval(value: Expression) -> bool:
    return value.constant is not None and min(parts := parse_interval(value.constant)) >= 0 and any(parts)


def _build_time_series(start: Expression, stop: Expression, step: Expression) -> Expression:
    """Both systems add `step` to the previous value, and not its multiples to `start`."""
    return Expression(f"generate_series({start.sql}, {stop.sql}, {step.sql})", start.type)


def _subtract_times(operands: Sequence[Expression], result_type: PgType) -> Expression:
    """Return the form that the planner solves for the row's time. In UTC, every day has 24 hours."""
    if result_type.name == "interval":
        return Expression(f"({operands[0].sql} - {operands[1].sql})", result_type)
    left, right = map(_require_finite, operands)
    return Expression(f"CAST({left} - {right} AS INTEGER)", result_type)


def _build_age(operands: Sequence[Expression], result_type: PgType) -> Expression:
    """Only DuckDB's `age` of two `TIMESTAMP` values borrows days as PostgreSQL's does. A view is in UTC."""
    left, right = (f"CAST({_require_finite(item)} AS TIMESTAMP)" for item in operands)
    return Expression(f"age({left}, {right})", result_type)


def _require_finite(time: Expression) -> str:
    return f"CASE WHEN isinf({time.sql}) THEN {INFINITY_ERROR} ELSE {time.sql} END"


def _format_column(
    column: ResultColumn, value: Expression, enums: Mapping[str, SourceType], is_ascii: bool
) -> str:
    """Return `value` in a stored type that a gateway serves as the type of `value`."""
    pg_type = value.type
    if value.precision and not value.scale_sql:
        return f"CAST({value.sql} AS {value.duckdb_type})"
    if isinstance(pg_type, EnumType):
        return _assign_type(value.sql, enums[f"{VIEW_SCHEMA}.{quote_identifier(pg_type.name)}"])
    if is_ascii and pg_type.name in _TEXT_TYPES:
        return _assign_type(value.sql, ASCII_TEXT)
    if pg_type.name == "bpchar" and (length := column.type_modifier - _MODIFIER_HEADER_BYTES) > 0:
        return _assign_type(build_equality_key(value), SourceType("char", length=length))
    if source_type := _SOURCE_TYPES.get(pg_type.name):
        return _assign_type(format_output(value), source_type)
    if pg_type.name in ("json", "jsonb"):
        return f"CAST({value.sql} AS JSON)"
    if (pg_type.element or pg_type).name not in (*NATIVE_TYPES, *_TEXT_TYPES):
        raise_unsupported(f'the type {pg_type.sql_name} of the column "{column.name}"')
    return value.sql
