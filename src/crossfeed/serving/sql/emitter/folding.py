"""Lets PostgreSQL evaluate the expressions that read no column.

They need no template that way, and DuckDB can push a comparison with the result into its scan.
"""

from collections.abc import Sequence

from crossfeed.model.types import quote_literal
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.sql.analysis import tree
from crossfeed.serving.sql.emitter.context import TranslationContext
from crossfeed.serving.sql.values.calls import Call
from crossfeed.serving.sql.values.catalog import Catalog, Volatility
from crossfeed.serving.sql.values.clock_words import (
    COMPUTED_WORD_MESSAGE,
    POSSIBLE_CLOCK_WORD,
    contains_time,
    guard_document_argument,
)
from crossfeed.serving.sql.values.expression import Expression, get_cast_name
from crossfeed.serving.sql.values.text_format import build_constant
from crossfeed.serving.wire.pg_types import BOOL, PgType

_MAX_CACHED_COUNT = 10_000
_MAX_CACHED_LENGTH = 1_000
_CASTS_THAT_KEEP_TEXT = {
    *("int4(int2)", "int8(int2)", "int8(int4)", "float8(int2)", "float8(int4)"),
    *("numeric(int2)", "numeric(int4)", "numeric(int8)"),
}


class ConstantFolder:
    """`has_stable_value` tells whether a result depends on the session's state other than its `settings`."""

    def __init__(self, catalog: Catalog, context: TranslationContext) -> None:
        self._cache = catalog.folded_constants
        self._context = context
        self.has_stable_value = False

    def fold_call(self, call: Call) -> Expression:
        function = call.function
        if function.signature in _CASTS_THAT_KEEP_TEXT:
            return build_constant(call.arguments[0].constant, call.result_type)
        arguments = guard_document_argument(call, list(map(format_constant, call.arguments)))
        if call.is_variadic:
            arguments[-1] = f"VARIADIC {arguments[-1]}"
        sql = f"{function.qualified_name}({', '.join(arguments)})"
        if call.operator:  # Its function may be variadic.
            sql = f"{''.join(arguments[:-1])} OPERATOR({function.schema}.{call.operator}) {arguments[-1]}"
        return self.evaluate_sql(sql, call.result_type, function.volatility is Volatility.STABLE)

    def fold_test(self, node: tree.Predicate | tree.OperatorTest, values: Sequence[Expression]) -> Expression:
        left, right = format_constant(values[0]), format_constant(values[-1])
        if isinstance(node, tree.Predicate):
            return self.evaluate_sql(f"{left} {node.keywords}", BOOL, is_stable=False)
        function = node.operator.function
        comparison = f"{left} OPERATOR({function.schema}.{node.operator.name})"
        if node.kind == "DISTINCT":
            sql = f"coalesce(NOT ({comparison} {right}), {values[0].is_null != values[1].is_null})"
        else:
            sql = f"{comparison} {node.kind} ({right})"
        return self.evaluate_sql(sql, BOOL, function.volatility is Volatility.STABLE)

    def fold_cast(self, value: Expression, target: PgType) -> Expression:
        if contains_time(target) and POSSIBLE_CLOCK_WORD.search(value.constant or ""):
            raise SqlError(SqlState.FEATURE_NOT_SUPPORTED, COMPUTED_WORD_MESSAGE)
        return self.evaluate_sql(format_constant(value), target, is_stable=False)

    def read_clock(self, type_sql: str, pg_type: PgType) -> Expression:
        sql = f"CAST(timestamptz {quote_literal(self._context.transaction_start)} AS {type_sql})"
        return self.evaluate_sql(sql, pg_type, is_stable=True)

    def read_parameter(self, index: int, pg_type: PgType) -> Expression:
        return build_constant(self._context.parameters[index], pg_type)

    def evaluate_sql(self, sql: str, pg_type: PgType, is_stable: bool) -> Expression:
        self.has_stable_value |= is_stable
        key = (sql, pg_type.oid, *self._context.settings.values())
        if (text := self._cache.get(key)) is None:
            [(text,)] = self._context.run_query(f"SELECT CAST({sql} AS {get_cast_name(pg_type)})")
            if len(self._cache) >= _MAX_CACHED_COUNT:
                self._cache.clear()
            if text is not None and not is_stable and len(sql) + len(text) <= _MAX_CACHED_LENGTH:
                self._cache[key] = text
        return build_constant(text, pg_type)


def format_constant(value: Expression) -> str:
    """Return PostgreSQL's SQL for the constant `value`."""
    literal = "NULL" if value.constant is None else quote_literal(value.constant)
    return f"CAST({literal} AS {get_cast_name(value.type)})"
