"""Emits scalar expressions. Functions are the templates' job."""

import itertools
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from functools import cache, partial
from typing import cast

from crossfeed.model.types import quote_identifier
from crossfeed.serving.admission import check_cancellation
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.scan_requests import Operator as KernelOperator
from crossfeed.serving.sql.analysis import tree
from crossfeed.serving.sql.analysis.tree import OperationKind
from crossfeed.serving.sql.emitter import frames, operations, short_circuits
from crossfeed.serving.sql.emitter.columns import read_column
from crossfeed.serving.sql.emitter.context import Table, TranslationContext
from crossfeed.serving.sql.emitter.folding import ConstantFolder
from crossfeed.serving.sql.emitter.rows import DerivedTable, Grouping, TextColumns, list_stored_parts
from crossfeed.serving.sql.templates.fallback import build_fallback_call, build_fallback_cast
from crossfeed.serving.sql.templates.registry import translate_call, translate_text_cast
from crossfeed.serving.sql.templates.zoned_calls import has_instants
from crossfeed.serving.sql.values import nodes
from crossfeed.serving.sql.values.calls import AggregateClauses, Call, SortItem
from crossfeed.serving.sql.values.catalog import Catalog, Function, Operator, Volatility
from crossfeed.serving.sql.values.clock_words import contains_time
from crossfeed.serving.sql.values.comparison import (
    build_equality_key,
    convert_to_text_numeric,
    has_equal_variants,
    unify_representations,
)
from crossfeed.serving.sql.values.expression import Choice, Expression, bind_once, raise_unsupported
from crossfeed.serving.sql.values.text_format import build_constant, format_text
from crossfeed.serving.wire.pg_types import BOOL, INT8, NUMERIC, PgType

ROW_NUMBER_NAME = '"crossfeed:row"'
_STRING_TYPES = ("text", "varchar", "bpchar", "citext")


class ScalarEmitter(ABC):
    """Emits the nodes that contain no query.

    A subclass fills these, by alias: `_sources` has the columns, `_subqueries` what outputs those that are
    read, `_projections` a further subquery that they pass through, and `_groupings` the aggregates.
    `_input_tables` has the projection that evaluates each aggregate's volatile inputs, and
    `_window_inputs` the one that computes a window's frame offsets. A source in `_numbered_aliases` numbers
    its rows that pass `_source_conditions`, and of a view reads only `_table_columns`.
    """

    def __init__(self, catalog: Catalog, context: TranslationContext) -> None:
        self._catalog = catalog
        self._context = context
        self._conditions: set[tree.Scalar] = set()
        self._window_inputs: dict[tree.Window, frames.WindowInput] = {}
        self._folder = ConstantFolder(catalog, context)
        self._names = (f"{tree.ALIAS_PREFIX}s{index}" for index in itertools.count())
        self._sources: dict[str, Table | Sequence[Expression]] = {}
        self._groupings: dict[str, Grouping] = {}
        self._known_values: dict[tree.Scalar, Expression] = {}
        self._subqueries: dict[str, DerivedTable] = {}
        self._projections: dict[str, DerivedTable] = {}
        self._input_tables: dict[tree.Aggregate, DerivedTable] = {}
        self._read_aliases: list[str] = []
        self._read_values: list[tuple[str, Expression]] = []
        self._outer_aliases: frozenset[str] = frozenset()
        self._text_columns: dict[str, TextColumns] = {}
        self._numbered_aliases: set[str] = set()
        self._table_columns: dict[str, set[str]] = {}
        self._source_conditions: dict[str, list[str]] = {}
        self._volatile_call_count = 0
        self._branch_depth = 0
        self._unnest_count = 0
        self._has_one_input_row = False
        self._is_in_repeated_subquery = False
        self._order_dependency_count = 0
        self._hoisted_unnests: DerivedTable | None = None

    def get_volatility(self) -> Volatility:
        if self._volatile_call_count:
            return Volatility.VOLATILE
        return Volatility.STABLE if self._folder.has_stable_value else Volatility.IMMUTABLE

    @abstractmethod
    def _emit_subquery(self, node: tree.Subquery) -> Expression: ...

    def _emit_scalar(self, node: tree.Scalar) -> Expression:
        value = self._known_values.get(node) or self._dispatch_node(node)
        if value.type is not node.type:
            raise_unsupported(f"a value of type {value.type.sql_name} in place of {node.type.sql_name}")
        nodes.check_length(len(value.sql) + len(value.scale_sql or ""))
        return value

    def _emit_condition(self, node: tree.Scalar) -> str:
        """Emit WHERE, HAVING or ON, whose AND and OR must stay visible to the planners."""
        self._conditions.update(short_circuits.list_connectives(node))
        return self._emit_scalar(node).sql

    def _dispatch_node(self, node: tree.Scalar) -> Expression:
        check_cancellation()
        match node:
            case tree.ColumnReference():
                return self._read_column(node.alias, node.index, node.type)
            case tree.Constant():
                return build_constant(node.text, node.type)
            case tree.Application():
                return self._emit_application(node)
            case tree.Aggregate() | tree.GroupingMask():
                return self._read_groups(node)
            case tree.Parameter():
                return self._folder.read_parameter(node.index, node.type)
            case tree.ServerValue():
                return self._folder.evaluate_sql(node.sql, node.type, node.is_stable)
            case tree.ClockValue():
                return self._folder.read_clock(node.type_sql, node.type)
            case tree.WholeRow():
                values = [self._read_column(node.alias, index, None) for index in range(len(node.names))]
                return self._build_row(node.names, values, node.type)
        assert isinstance(node, tree.Subquery)
        return self._emit_subquery(node)

    def _build_row(self, names: Sequence[str], values: Sequence[Expression], pg_type: PgType) -> Expression:
        zone = self._context.time_zone
        needs_rules = any(has_instants(value.type) for value in values) and self._context.has_other_rules(
            zone
        )
        return operations.build_row(names, values, pg_type, zone if needs_rules else None)

    def _read_column(self, alias: str, index: int, pg_type: PgType | None) -> Expression:
        self._read_aliases.append(alias)
        if index == tree.ROW_NUMBER_INDEX:
            self._numbered_aliases.add(alias)
            value = Expression(f"{alias}.{ROW_NUMBER_NAME}", INT8)
        elif isinstance(source := self._sources[alias], Table):
            self._table_columns.setdefault(alias, set()).add(source.columns[index].name)
            value = read_column(alias, source.columns[index], pg_type)
        else:
            value = (
                self._subqueries[alias].add_value(source[index])
                if alias in self._subqueries
                else source[index]
            )
        return self._export_value(alias, value)

    def _export_value(self, alias: str, value: Expression) -> Expression:
        """Return `value`, which reads the columns of `alias`, as the current clause can read it."""
        projection = self._projections.get(alias)
        if alias in self._outer_aliases and has_equal_variants(value.type):
            text = self._text_columns.setdefault(alias, TextColumns(alias)).add_text(value.sql)
            text = projection.add_column(text) if projection else text
            value = value.replace_sql(f"CAST({text} AS {value.duckdb_type})")
        elif projection:
            value = projection.add_value(value)
        self._read_values.append((alias, value))
        return value

    @contextmanager
    def _enter_correlation(self, outer_aliases: Iterable[str]) -> Iterator[None]:
        previous_aliases, self._outer_aliases = self._outer_aliases, frozenset(outer_aliases)
        yield
        self._outer_aliases = previous_aliases

    def _add_hidden_columns(self, alias: str, table_sql: str) -> str:
        if alias in self._numbered_aliases:
            is_table = isinstance(self._sources[alias], Table)
            columns = map(quote_identifier, sorted(self._table_columns.get(alias, ()))) if is_table else "*"
            outputs = ", ".join([*columns, f"row_number() OVER () AS {ROW_NUMBER_NAME}"])
            condition = " AND ".join(self._source_conditions.get(alias) or ["true"])
            table_sql = f"(SELECT {outputs} FROM {table_sql} WHERE {condition}) {alias}"
        return self._text_columns[alias].extend_table(table_sql) if alias in self._text_columns else table_sql

    def _read_groups(self, node: tree.Aggregate | tree.GroupingMask) -> Expression:
        if isinstance(node, tree.Aggregate):
            value = self._emit_aggregate(node)
        else:
            mask_sql = self._groupings[node.group_alias].add_mask(node.key_indexes)
            value = Expression(f"CAST({mask_sql} AS INTEGER)", node.type)
        return self._export_value(node.group_alias, value)

    def _emit_application(self, node: tree.Application) -> Expression:
        """Templates may repeat an argument, so a volatile one is bound to a variable."""
        arguments: list[Expression] = []
        volatile_arguments = {}
        if isinstance(node, tree.Operation) and node.kind is OperationKind.CASE:
            self._conditions.update(*map(short_circuits.list_connectives, node.arguments[:-1:2]))
        while len(arguments) < len(node.arguments):
            call_count = self._volatile_call_count
            is_branch = bool(arguments) and short_circuits.is_conditional(node)
            self._branch_depth += is_branch
            value = self._emit_scalar(node.arguments[len(arguments)])
            self._branch_depth -= is_branch
            if self._volatile_call_count > call_count and not short_circuits.is_connective(node):
                value, name = convert_to_text_numeric(value), next(self._names)
                volatile_arguments[name], value = value.sql, value.replace_sql(name)
            arguments.append(value)
            for _ in range(short_circuits.count_unreachable_arguments(node, arguments)):
                arguments.append(build_constant(None, node.arguments[len(arguments)].type))
        result = self._apply_node(node, arguments)
        for name, sql in volatile_arguments.items():
            result = Expression(
                f"invoke(lambda {name}: {convert_to_text_numeric(result).sql}, {sql})", result.type
            )
        return result

    def _apply_node(self, node: tree.Application, arguments: list[Expression]) -> Expression:
        match node:
            case tree.FunctionCall():
                return self._emit_call(node.function, arguments, node.type, node.operator, node.is_variadic)
            case tree.Operation():
                return self._apply_operation(node, arguments)
            case tree.Predicate() | tree.OperatorTest() if all(map(_is_scalar_constant, arguments)):
                return self._folder.fold_test(node, arguments)
            case tree.Predicate():
                return operations.build_predicate(arguments[0], node.keywords)
            case tree.OperatorTest(kind="DISTINCT"):
                return self._emit_distinct_test(node.operator, *arguments)
            case tree.OperatorTest() if (
                short_circuits.has_subquery(node.arguments[0])
                and operations.find_elements(arguments[1]) is None
            ):
                return self._emit_bound_array_test(node, convert_to_text_numeric(arguments[0]), arguments[1])
            case tree.OperatorTest():
                return self._emit_array_test(node.operator, node.kind == "ANY", *arguments)
            case tree.Binding(is_per_element=False):
                return self._emit_body(node, arguments[0])
            case tree.Binding():
                emit_element = partial(self._emit_body, node)
                if (elements := operations.find_elements(arguments[0])) is not None:
                    return operations.build_array(list(map(emit_element, elements)), node.type)
                return Expression(self._transform_elements(arguments[0], emit_element), node.type)
            case tree.Row():
                return self._build_row(node.names, arguments, node.type)
        assert isinstance(node, tree.FieldSelection)
        return operations.select_field(arguments[0], node.index, node.type)

    def _apply_operation(self, node: tree.Operation, arguments: list[Expression]) -> Expression:
        if constant := short_circuits.fold_operation(node.kind, arguments):
            return constant
        match node.kind:
            case OperationKind.AND | OperationKind.OR if node in self._conditions:
                return operations.build_connective(node.kind.name, arguments)
            case OperationKind.AND | OperationKind.OR:
                return short_circuits.build_guarded_connective(node, arguments)
            case OperationKind.NOT:
                return Expression(nodes.build_negation(arguments[0].sql), BOOL)
            case OperationKind.CASE:
                conditions = [condition.sql for condition in arguments[:-1:2]]
                return operations.build_case(conditions, [*arguments[1::2], arguments[-1]])
            case OperationKind.COALESCE:
                return operations.build_coalesce(arguments)
            case OperationKind.GREATEST | OperationKind.LEAST:
                return operations.build_extremum(node.kind.name.lower(), arguments)
            case OperationKind.ARRAY:
                return operations.build_array(arguments, node.type)
            case OperationKind.ELEMENT | OperationKind.SLICE:
                return operations.build_subscript(arguments[0], arguments[1:], node.type)
            case OperationKind.ROW_NUMBER:
                return Expression("row_number() OVER ()", node.type)
            case OperationKind.ORDINALITY:
                return operations.build_ordinality([f"len({value.origin})" for value in arguments])
        return self._emit_cast(arguments[0], node.type, is_through_text=node.kind is OperationKind.TEXT_CAST)

    def _emit_cast(self, value: Expression, target: PgType, is_through_text: bool) -> Expression:
        if value.type is target:
            return value
        if value.type.name in _STRING_TYPES and target.name in _STRING_TYPES:
            return replace(value, type=target, origin=None)
        if value.is_constant:
            try:
                return self._folder.fold_cast(value, target)
            except SqlError as error:
                is_stable = is_through_text and (contains_time(target) or target.name == "interval")
                if not (is_stable and self._can_defer_error(error)):
                    raise
                value = value.replace_sql(value.sql)
        if not is_through_text:
            raise_unsupported(f"a cast from {value.type.sql_name} to {target.sql_name}")
        if has_instants(value.type) and self._context.has_other_rules(self._context.time_zone):
            return build_fallback_cast(value, target, self._context.time_zone, self._context.date_style)
        if target.name in _STRING_TYPES:
            return Expression(format_text(value), target)
        return translate_text_cast(value, target, self._context.time_zone, self._context.date_style)

    def _can_defer_error(self, error: SqlError) -> bool:
        """PostgreSQL folds no stable call or cast, so that fails only for a row that reaches its branch."""
        return self._branch_depth > 0 and error.state.startswith("22")

    def _emit_body(self, node: tree.Binding, value: Expression) -> Expression:
        self._known_values[node.variable] = value
        return self._emit_scalar(node.body)

    def _transform_elements(self, array: Expression, emit_element: Callable[[Expression], Expression]) -> str:
        name = next(self._names)
        element_type = array.type.element or raise_unsupported(f"type {array.type.sql_name}")
        body = convert_to_text_numeric(emit_element(Expression(name, element_type)))
        return f"list_transform({array.sql}, lambda {name}: {body.sql})"

    def _emit_call(
        self,
        function: Function,
        arguments: Sequence[Expression],
        result_type: PgType,
        operator: str | None,
        is_variadic: bool = False,
    ) -> Expression:
        call = Call(function, tuple(arguments), result_type, self._context.time_zone, operator, is_variadic)
        call.date_style, call.has_other_rules = self._context.date_style, self._context.has_other_rules
        self._volatile_call_count += function.volatility is Volatility.VOLATILE
        if function.returns_set:
            call.is_evaluated_once = self._has_one_input_row
            return self._build_unnest(translate_call(call))
        if function.is_strict and any(argument.is_null for argument in arguments):
            return build_constant(None, result_type)
        if function.volatility is not Volatility.VOLATILE and all(item.is_constant for item in arguments):
            try:
                return self._folder.fold_call(call)
            except SqlError as error:
                if not (function.volatility is Volatility.STABLE and self._can_defer_error(error)):
                    raise
                call.arguments = tuple(item.replace_sql(item.sql) for item in arguments)
                return build_fallback_call(call)
        if operator and operations.is_decided_by_keys(operator, arguments[0].type, arguments[-1].type):
            left, right = operations.build_comparison_keys(operator, arguments)
            return Expression(nodes.build_infix(left, cast(KernelOperator, operator), right), BOOL)
        return translate_call(call)

    def _emit_operator(self, operator: Operator, left: Expression, right: Expression) -> Expression:
        return self._emit_call(operator.function, (left, right), BOOL, operator.name)

    def _build_unnest(self, rows: Expression) -> Expression:
        """Both systems advance the set-returning calls of one select list together, and pad with NULL."""
        self._unnest_count += 1
        value = replace(rows.replace_sql(f"unnest({rows.sql})"), origin=rows.sql)
        return self._hoisted_unnests.add_value(value) if self._hoisted_unnests else value

    def _emit_distinct_test(self, equality: Operator, left: Expression, right: Expression) -> Expression:
        if operations.is_decided_by_keys("=", left.type, right.type):
            keys = operations.build_comparison_keys("=", (left, right))
            return Expression(f"({keys[0]} IS DISTINCT FROM {keys[1]})", BOOL)
        is_equal = self._emit_operator(equality, left, right)
        return Expression(
            f"coalesce(NOT {is_equal.sql}, ({left.sql} IS NULL) <> ({right.sql} IS NULL))", BOOL
        )

    def _emit_bound_array_test(
        self, node: tree.OperatorTest, left: Expression, array: Expression
    ) -> Expression:
        """Pass both operands as variables, since the lambda that tests an element cannot have a subquery."""
        left_name, array_name = next(self._names), next(self._names)
        test = self._emit_array_test(
            node.operator, node.kind == "ANY", left.replace_sql(left_name), array.replace_sql(array_name)
        )
        return test.replace_sql(
            f"invoke(lambda {left_name}, {array_name}: {test.sql}, {left.sql}, {array.sql})"
        )

    def _emit_array_test(
        self, operator: Operator, is_any: bool, left: Expression, array: Expression
    ) -> Expression:
        emit_test = partial(self._emit_operator, operator, left)
        if (elements := operations.find_elements(array)) is None:

            def combine_tests(tests: str) -> str:
                has_no_null = f"list_count({tests}) = len({tests})"
                is_decided = f"list_contains({tests}, {is_any})"
                return f"CASE WHEN {is_decided} THEN {is_any} WHEN {has_no_null} THEN {not is_any} END"

            return Expression(bind_once(self._transform_elements(array, emit_test), combine_tests), BOOL)
        is_membership = elements and operator.name == ("=" if is_any else "<>")
        if is_membership and operations.is_decided_by_keys("=", left.type, elements[0].type):
            key, *keys = operations.build_comparison_keys("=", [left, *elements])
            sql = self._emit_membership(left, elements, key, keys)
            return Expression(sql if is_any else nodes.build_negation(sql), BOOL)
        return operations.build_connective("OR" if is_any else "AND", list(map(emit_test, elements)))

    def _emit_membership(
        self, value: Expression, elements: Sequence[Expression], key: str, element_keys: Sequence[str]
    ) -> str:
        """Return `value IN (elements)`, given the keys by which they are compared."""
        return f"({key} IN ({', '.join(element_keys)}))"

    def _emit_aggregate(self, node: tree.Aggregate) -> Expression:
        self._read_aliases.append(node.group_alias)
        self._order_dependency_count += node.window is not None
        condition = node.filter and (self._project_input(node, node.filter) or self._emit_scalar(node.filter))
        filter_sql = condition.sql if condition else None

        @cache  # A sort key may be an argument too.
        def emit_input(input_node: tree.Scalar) -> Expression:
            """DuckDB would also evaluate it, and perhaps fail, on the rows that FILTER excludes."""
            if value := self._project_input(node, input_node):
                return value
            value = self._emit_scalar(input_node)
            if (
                not filter_sql
                or value.is_constant
                or value.fields
                or isinstance(input_node, tree.ColumnReference)
            ):
                return value
            return _filter_value(value, filter_sql)

        clauses = AggregateClauses(
            node.is_distinct,
            tuple(SortItem(emit_input(key.value), *key[1:]) for key in node.order),
            node.is_ordered_set,
            filter_sql,
            self._emit_window(node.window) if node.window else None,
            None if node.window else self._groupings[node.group_alias].add_aggregate,
        )
        # The direct arguments of an ordered-set aggregate read the group's keys, and not its rows.
        emit_argument = self._emit_scalar if node.is_ordered_set else emit_input
        arguments = tuple(map(emit_argument, node.call.arguments))
        return self._translate_aggregate(
            Call(node.call.function, arguments, node.type, self._context.time_zone, clauses=clauses)
        )

    def _translate_aggregate(self, call: Call) -> Expression:
        return translate_call(call)

    def _project_input(self, node: tree.Aggregate, input_node: tree.Scalar) -> Expression | None:
        """Return a volatile `input_node` as a column. A template may pass it to several aggregates."""
        if not (table := self._input_tables.get(node)):
            return None
        projections, call_count = self._projections, self._volatile_call_count
        self._projections = {alias: other for alias, other in projections.items() if other is not table}
        value = self._emit_scalar(input_node)
        is_projected = self._volatile_call_count > call_count and not (value.is_constant or value.fields)
        if is_projected and node.filter:
            call_count = self._volatile_call_count
            condition = self._emit_scalar(node.filter)
            if self._volatile_call_count == call_count:  # A second evaluation would select other rows.
                value = _filter_value(value, condition.sql)
        self._projections = projections
        return table.add_volatile_value(value) if is_projected else None

    def _emit_window(self, window: tree.Window) -> str:
        partition = [build_equality_key(self._emit_scalar(key)) for key in window.partition]
        order = [SortItem(self._emit_scalar(key.value), *key[1:]) for key in window.order]
        offsets = [self._emit_scalar(bound.offset) for bound in (window.start, window.end) if bound.offset]
        if not all(offset.is_constant for offset in offsets):
            raise_unsupported("a frame offset that is not constant")
        if any(offset.constant is None or offset.constant.startswith(("-", "NaN")) for offset in offsets):
            raise SqlError(SqlState.INVALID_PARAMETER_VALUE, "a frame offset must not be negative or null")
        if offsets and offsets[0].type is NUMERIC:
            key, *offsets = unify_representations([order[0].value, *offsets])
            order = [order[0]._replace(value=key)]
            if not key.precision:
                raise_unsupported("RANGE with an offset over a numeric without a fixed scale")
        if window in self._window_inputs:
            offsets = self._emit_calendar_offsets(window, partition, order[0], offsets)
            order = [order[0]._replace(value=frames.convert_to_microseconds(order[0].value))]
        elif offsets and window.unit == "RANGE" and order[0].value.type.name == "time":
            # DuckDB's sum would wrap around at midnight.
            key, *offsets = map(frames.convert_to_microseconds, [order[0].value, *offsets])
            order = [order[0]._replace(value=key)]
        elif offsets and window.unit == "RANGE" and order[0].value.type.name in ("int2", "int4", "int8"):
            offsets = frames.widen_integer_offsets(order[0].value, offsets)
        start, end = (
            f"{offsets.pop(0).sql} {bound.keywords}" if bound.offset else bound.keywords
            for bound in (window.start, window.end)
        )
        clauses = [
            _format_window_keys(partition, order),
            f"{window.unit} BETWEEN {start} AND {end}",
            f"EXCLUDE {window.exclusion}" if window.exclusion else "",
        ]
        return f"({' '.join(filter(None, clauses))})"

    def _emit_calendar_offsets(
        self, window: tree.Window, partition: Sequence[str], key: SortItem, intervals: Sequence[Expression]
    ) -> list[Expression]:
        bounds = [bound for bound in (window.start, window.end) if bound.offset]
        offsets, window_sql = [], _format_window_keys(partition, [key])
        for bound, interval in zip(bounds, intervals, strict=True):
            is_subtracted = (bound.keywords == "PRECEDING") != key.is_descending
            function = self._catalog.get_function(frames.SHIFT_FUNCTION_OIDS[key.value.type][is_subtracted])
            shifted = self._emit_call(function, (key.value, interval), key.value.type, None)
            offsets.append(self._window_inputs[window].add_offset(key, shifted, is_subtracted, window_sql))
        return offsets


def _format_window_keys(partition: Sequence[str], order: Sequence[SortItem]) -> str:
    partition_sql = f"PARTITION BY {', '.join(partition)}" if partition else ""
    order_sql = f"ORDER BY {', '.join(item.sql for item in order)}" if order else ""
    return f"{partition_sql} {order_sql}".strip()


def _filter_value(value: Expression, filter_sql: str) -> Expression:
    def apply_filter(choices: Sequence[str]) -> str:
        return nodes.build_choice([filter_sql], [choices[0], "NULL"])

    filtered = value.replace_sql(*(apply_filter([sql]) for sql in list_stored_parts([value])))
    return replace(filtered, origin=Choice([value], apply_filter))


def _is_scalar_constant(value: Expression) -> bool:
    """PostgreSQL cannot read the text of an anonymous record."""
    return value.is_constant and (value.type.element or value.type).name != "record"
