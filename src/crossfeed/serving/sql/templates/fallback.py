"""Emits a call that has no template as a call of `FALLBACK_FUNCTION`, which `fallback_runner` implements.

DuckDB passes each row's arguments as a JSON array of their text. PostgreSQL evaluates an expression that
reads this array as `item`, and its text is converted back. An aggregate's `item` has such an array for each
row of its group. Directly nested calls share one expression.
"""

from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple

import msgspec

from crossfeed.model.types import quote_identifier, quote_literal
from crossfeed.serving.sql.templates.fallback_runner import FALLBACK_FUNCTION, MAX_ROW_COUNT, FallbackRequest
from crossfeed.serving.sql.templates.table import build_error, format_sql
from crossfeed.serving.sql.values.calls import AggregateClauses, Call
from crossfeed.serving.sql.values.catalog import EnumType, Function, Volatility
from crossfeed.serving.sql.values.clock_words import (
    COMPUTED_WORD_MESSAGE,
    POSSIBLE_CLOCK_WORD,
    contains_time,
    guard_document_argument,
)
from crossfeed.serving.sql.values.expression import Expression, bind_once, get_cast_name, raise_unsupported
from crossfeed.serving.sql.values.text_format import format_text, parse_text
from crossfeed.serving.wire.pg_types import TEXT, PgType

# These read the session or the catalog, and the fallback's connection has neither the user nor the views.
_SESSION_PREFIXES = (
    "pg_",
    "_pg_",
    "has_",
    "current_",
    "to_reg",
    "enum_",
    "format_type",
    "row_security",
    "acl",
)
_PURE_FUNCTIONS = ("pg_size_pretty", "pg_size_bytes", "pg_typeof", "pg_input_is_valid")
_CLOCK_WORD_CHECK = (
    f"CASE WHEN regexp_matches({{0}}, '{POSSIBLE_CLOCK_WORD.pattern}') "
    f"THEN {build_error(COMPUTED_WORD_MESSAGE)} ELSE {{0}} END"
)


class _Arguments:
    """Collects the DuckDB SQL of the texts that a PostgreSQL expression reads."""

    def __init__(self) -> None:
        self._indexes: dict[str, int] = {}

    @property
    def list_sql(self) -> str:
        return f"[{', '.join(self._indexes)}]"

    def add_value(self, value: Expression) -> str:
        """Return PostgreSQL's expression for `value`."""
        if isinstance(value.origin, _NestedCall):
            return value.origin.build_expression(self)
        if value.fields is not None:
            outputs = ", ".join(
                f"{self.add_value(field)} AS {quote_identifier(name)}" for name, field in value.fields
            )
            is_present = self._add_text(f"CAST({value.sql} IS NOT NULL AS VARCHAR)")
            return (
                f'(SELECT "crossfeed row" FROM (SELECT {outputs}) "crossfeed row" WHERE {is_present}::bool)'
            )
        text = self._add_text(format_text(value)) if value.constant is None else quote_literal(value.constant)
        if _has_labels(value.type) or value.type.name == "unknown":
            return f"CAST({text} AS text{'[]' if value.type.element else ''})"
        return f"CAST({text} AS {get_cast_name(value.type)})"

    def _add_text(self, sql: str) -> str:
        return f"(item ->> {self._indexes.setdefault(sql, len(self._indexes))})"


class _NestedCall(NamedTuple):
    build_expression: Callable[[_Arguments], str]


def reads_session(function: Function) -> bool:
    name = function.name
    return (
        name.startswith(_SESSION_PREFIXES) or name.endswith("_description")
    ) and name not in _PURE_FUNCTIONS


def build_fallback_call(call: Call) -> Expression:
    function = call.function
    if function.volatility is Volatility.VOLATILE or reads_session(function):
        raise_unsupported(f"function {function.signature}")
    if function.name != "pg_typeof" or _has_labels(call.arguments[0].type):
        _check_result_type(call.result_type)
    name = (
        f"operator {call.operator} ({function.signature})"
        if call.operator
        else f"function {function.signature}"
    )
    if call.clauses:
        return _build_aggregate_call(call, call.clauses, name)

    def build_expression(arguments: _Arguments) -> str:
        if call.operator:  # Its function may be variadic.
            *left, right = map(arguments.add_value, call.arguments)
            return f"({''.join(left)} OPERATOR({function.schema}.{call.operator}) {right})"
        return f"{function.qualified_name}({_build_argument_list(call, arguments)})"

    if not function.returns_set:
        return _build_scalar_call(name, build_expression, call.result_type, call.time_zone, call.date_style)
    arguments = _Arguments()
    rows = f"SELECT {_build_output_text('v')} FROM (SELECT {build_expression(arguments)}) s(v)"
    texts = _build_request(
        FallbackRequest(name, f"to_json(ARRAY({rows}))", call.time_zone, call.date_style), arguments.list_sql
    )
    element = parse_text("row_text", call.result_type)
    return element.replace_sql(
        f"""list_transform(from_json({texts}, '["VARCHAR"]'), lambda row_text: {element.sql})"""
    )


def build_fallback_cast(value: Expression, target: PgType, time_zone: str, date_style: str) -> Expression:
    def build_expression(arguments: _Arguments) -> str:
        return f"CAST({_build_output_text(arguments.add_value(value))} AS {get_cast_name(target)})"

    _check_result_type(target)
    if contains_time(target):
        value = Expression(format_sql(_CLOCK_WORD_CHECK, format_text(value)), TEXT)
    return _build_scalar_call(
        f"the cast to {target.sql_name}", build_expression, target, time_zone, date_style
    )


def _build_scalar_call(
    name: str,
    build_expression: Callable[[_Arguments], str],
    result_type: PgType,
    time_zone: str,
    date_style: str,
) -> Expression:
    arguments = _Arguments()
    request = FallbackRequest(name, build_expression(arguments), time_zone, date_style)
    sql = parse_text(_build_request(request, arguments.list_sql), result_type).sql
    return Expression(sql, result_type, origin=_NestedCall(build_expression))


def _build_aggregate_call(call: Call, clauses: AggregateClauses, name: str) -> Expression:
    """DuckDB applies FILTER and OVER. It also sorts, unless the aggregate or its DISTINCT needs to."""
    if clauses.is_ordered_set and any(value.constant is None for value in call.arguments):
        raise_unsupported(f"a direct argument of {name} that is NULL or not constant")
    arguments = _Arguments()
    argument_list = _build_argument_list(call, arguments)
    if is_sorted_in_postgres := clauses.is_distinct or clauses.is_ordered_set:
        if any(
            _has_labels(value.type) for value in (*call.arguments, *(item.value for item in clauses.order))
        ):
            raise_unsupported(f"sorting an enum in {name}")
        keys = ", ".join(f"{arguments.add_value(item.value)} {item.direction_sql}" for item in clauses.order)
        order = f"ORDER BY {keys}" if keys else ""
        argument_list = (
            f"DISTINCT {argument_list} {order}"
            if clauses.is_distinct
            else f"{argument_list}) WITHIN GROUP ({order}"
        )
    expression = (
        f"(SELECT {call.function.qualified_name}({argument_list}) FROM jsonb_array_elements(item) r(item))"
    )
    list_clauses = replace(clauses, is_distinct=False)
    group = list_clauses.build_call("list", arguments.list_sql, is_ordered=not is_sorted_in_postgres)
    request = FallbackRequest(name, expression, call.time_zone, call.date_style)
    sql = bind_once(
        f"coalesce({group}, [])",
        lambda rows: _build_request(
            request, f"if(len({rows}) > {MAX_ROW_COUNT}, [], {rows})", f"len({rows})"
        ),
    )
    return parse_text(sql, call.result_type)


def _build_argument_list(call: Call, arguments: _Arguments) -> str:
    items = guard_document_argument(call, [arguments.add_value(value) for value in call.arguments])
    if call.is_variadic:
        items[-1] = f"VARIADIC {items[-1]}"
    return ", ".join(items)


def _build_request(request: FallbackRequest, item_sql: str, row_count_sql: str = "1") -> str:
    encoded_request = quote_literal(msgspec.json.encode(request).decode())
    item = f"CAST(to_json({item_sql}) AS VARCHAR)"
    ids = "current_connection_id(), current_query_id()"
    return f"{FALLBACK_FUNCTION}({encoded_request}, {ids}, {item}, {row_count_sql})"


def _build_output_text(expression: str) -> str:
    """A cast to text differs from the output function for `boolean` and `character`."""
    return f"CASE num_nulls({expression}) WHEN 0 THEN concat({expression}) END"


def _has_labels(pg_type: PgType) -> bool:
    return isinstance(pg_type.element or pg_type, EnumType)


def _check_result_type(pg_type: PgType) -> None:
    if _has_labels(pg_type) or pg_type.name.removeprefix("_").startswith(("reg", "aclitem")):
        raise_unsupported(f"computing a value of type {pg_type.sql_name}")
