"""Lowers typed expressions to the values of a scan.

The templates give each call its SQL. This adds the node for it, with the type, and with the operator that
follows from the call's signature. The kernel implements an operator only on operands for which it cannot
fail, so the error checks in a template do not change which operator it is.
"""

import re
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace

from crossfeed.serving.planning.plan import AggregateCall, SortValue
from crossfeed.serving.scan_requests import Operator, Value
from crossfeed.serving.sql.analysis import tree
from crossfeed.serving.sql.analysis.traversal import build_conjunction, split_conjunction
from crossfeed.serving.sql.emitter import operations
from crossfeed.serving.sql.emitter.context import TranslationContext
from crossfeed.serving.sql.emitter.queries import QueryEmitter
from crossfeed.serving.sql.templates.date_formats import reads_minutes
from crossfeed.serving.sql.values import catalog, nodes
from crossfeed.serving.sql.values.calls import DuckDbAggregate, SortItem
from crossfeed.serving.sql.values.comparison import build_sort_key
from crossfeed.serving.sql.values.expression import NATIVE_TYPES, Expression
from crossfeed.serving.wire.pg_types import PgType

_COMPARISONS: dict[str | None, Operator] = {"=": "=", "<>": "<>", "<": "<", "<=": "<=", ">": ">", ">=": ">="}
_INTEGER_OPERATORS: dict[str | None, Operator] = {"+": "+", "-": "-", "*": "*", "/": "//", "%": "%"}
_INTEGER_TYPES = {"int2", "int4", "int8"}
# DuckDB compares the values of these types as PostgreSQL does, without a key.
_COMPARED_TYPES = {*NATIVE_TYPES, "text", "varchar"} - {"interval"}
_HOURLY_UNIT = re.compile("(?i)(year|month|week|day|hour)s?|isoyear|quarter|dow|isodow|doy")
_TIMESTAMP_TYPES = ("timestamp", "timestamptz")
_LOCAL_TIME_SIGNATURES = ("timestamp(timestamptz)", "timezone(text,timestamptz)")


class NodeEmitter(QueryEmitter):
    """Its SQL has references to `nodes`, which must be the active table."""

    def __init__(self, query_catalog: catalog.Catalog, context: TranslationContext) -> None:
        super().__init__(query_catalog, context)
        self.nodes = nodes.NodeTable()
        self._emitted_values: dict[tree.Scalar, Expression] = {}

    def lower_conditions(
        self, conditions: Sequence[tree.Scalar], table: tree.TableSource
    ) -> tuple[Value, ...]:
        """Lower the clauses `conditions` as one conjunction, in which a constant can guard later parts."""
        parts = [part for clause in conditions for part in split_conjunction(clause)]
        if not (condition := build_conjunction(parts)):
            return ()
        with self._read_scanned_rows(table), nodes.activate_table(self.nodes):
            sql = self._emit_condition(condition)
            for clause in conditions:
                if split_conjunction(clause)[0] not in self._emitted_values:
                    self._emit_condition(
                        clause
                    )  # PostgreSQL folds the constants of each clause, and may fail.
            return (self.nodes.build_value(sql, table.alias),)

    @contextmanager
    def _read_scanned_rows(self, *tables: tree.TableSource) -> Iterator[None]:
        """In the body, the columns of `tables` are read inside their scans, which need not return them."""
        aliases = {table.alias for table in tables}
        self._sources |= {table.alias: self._context.tables[table.oid] for table in tables}
        columns = {alias: set(self._table_columns.get(alias, ())) for alias in aliases}
        projections, self._projections = self._projections, {}
        with self._enter_correlation(self._outer_aliases - aliases):
            yield
        self._projections = projections
        self._table_columns |= columns

    def _lower_order(self, items: Sequence[SortItem], alias: str) -> tuple[SortValue, ...]:
        return tuple(
            SortValue(self.nodes.build_value(build_sort_key(value), alias), is_descending, has_nulls_first)
            for value, is_descending, has_nulls_first in items
            if not value.is_constant
        )

    def _lower_aggregate(self, call: DuckDbAggregate, alias: str) -> AggregateCall:
        counts_rows = call.arguments == ("*",)
        return AggregateCall(
            "count_star" if counts_rows else call.name,
            () if counts_rows else tuple(self.nodes.build_value(sql, alias) for sql in call.arguments),
            self.nodes.build_value(call.filter_sql, alias) if call.filter_sql else None,
            call.is_distinct,
            self._lower_order(call.order, alias),
        )

    def _emit_scalar(self, node: tree.Scalar) -> Expression:
        value = super()._emit_scalar(node)
        if value.is_constant:
            self._add_constant(value)
        elif (sql := self.nodes.add_expression(value.sql, _get_sql_type(value))) != value.sql:
            value = replace(value, sql=sql)
        self._emitted_values[node] = value
        return value

    def _apply_node(self, node: tree.Application, arguments: list[Expression]) -> Expression:
        value = super()._apply_node(node, arguments)
        if isinstance(node, tree.FunctionCall) and (moment := self._find_hourly_argument(node)):
            return _mark_operator(value, "HOURLY", [self._emitted_values[moment]])
        return value

    def _emit_call(
        self,
        function: catalog.Function,
        arguments: Sequence[Expression],
        result_type: PgType,
        operator: str | None,
        is_variadic: bool = False,
    ) -> Expression:
        value = super()._emit_call(function, arguments, result_type, operator, is_variadic)
        if value.is_constant:
            return value
        if operator in _COMPARISONS and _are_compared_directly(arguments):
            return _mark_operator(value, _COMPARISONS[operator], arguments)
        if {item.type.name for item in (value, *arguments)} <= _INTEGER_TYPES:
            if operator in _INTEGER_OPERATORS and len(arguments) == 2:
                return _mark_operator(value, _INTEGER_OPERATORS[operator], arguments)
            if function.name in _INTEGER_TYPES:
                return _mark_operator(value, "CAST", arguments)
        return _mark_operator(value, "CAST", arguments) if function.signature == "int4(bool)" else value

    def _emit_membership(
        self, value: Expression, elements: Sequence[Expression], key: str, element_keys: Sequence[str]
    ) -> str:
        if not all(item.is_constant for item in elements):
            return super()._emit_membership(value, elements, key, element_keys)
        texts = tuple(item.constant for item in elements if item.constant is not None)
        is_direct = len(texts) == len(elements) and all(
            _are_compared_directly([value, item]) for item in elements
        )
        key = self.nodes.add_expression(key)
        items = self.nodes.add_constant(f"[{', '.join(element_keys)}]", "", texts if is_direct else ())
        sql = super()._emit_membership(value, elements, key, element_keys)
        return nodes.mark_operator(sql, "IN", value.sql if is_direct else key, items)

    def _add_constant(self, value: Expression) -> None:
        texts = () if value.constant is None or value.type.element else (value.constant,)
        self.nodes.add_constant(value.sql, _get_sql_type(value), texts)

    def _find_hourly_argument(self, node: tree.FunctionCall) -> tree.Scalar | None:
        """Return the timestamp of which `node` reads only the date and the hour, in some time zone."""
        moment, texts = self._split_moment_arguments(node)
        if not moment or node.function.schema != "pg_catalog":
            return None
        match node.function.name, texts:
            case "date", []:
                pass
            case "date_trunc" | "date_part" | "extract", [unit, *_] if _HOURLY_UNIT.fullmatch(unit):
                pass
            case "to_char", [pattern] if not reads_minutes(pattern):
                pass
            case _:
                return None
        if isinstance(moment, tree.FunctionCall) and moment.function.signature in _LOCAL_TIME_SIGNATURES:
            return self._split_moment_arguments(moment)[0] or moment
        return moment

    def _split_moment_arguments(self, node: tree.FunctionCall) -> tuple[tree.Scalar | None, list[str]]:
        """If one argument is a timestamp and the others are constants, return it and their texts."""
        constants = {item: self._emitted_values[item].constant for item in node.arguments}
        match [item for item, text in constants.items() if text is None]:
            case [moment] if moment.type.name in _TIMESTAMP_TYPES:
                return moment, [text for text in constants.values() if text is not None]
        return None, []


def _get_sql_type(value: Expression) -> str:
    return value.duckdb_type.replace("TIMESTAMPTZ", "TIMESTAMP WITH TIME ZONE")


def _are_compared_directly(arguments: Sequence[Expression]) -> bool:
    """Return whether a comparison has the same result on `arguments` as on the keys in its SQL."""
    return (
        len(arguments) == 2
        and operations.is_decided_by_keys("=", arguments[0].type, arguments[1].type)
        and all(item.precision or item.type.name in _COMPARED_TYPES for item in arguments)
    )


def _mark_operator(value: Expression, operator: Operator, operands: Sequence[Expression]) -> Expression:
    return replace(value, sql=nodes.mark_operator(value.sql, operator, *(item.sql for item in operands)))
