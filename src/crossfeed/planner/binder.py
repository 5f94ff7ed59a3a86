"""Converts a view's query to a logical plan, inlining the views and subqueries that it reads.

DuckDB binds each `SELECT` first, over empty tables. It supplies the error messages and the output names,
and the result of this module must have the same types, except where `source_types` has rewritten it.
"""

import functools
import re
from collections import Counter
from collections.abc import Callable, Mapping, Sequence, Set
from dataclasses import dataclass, replace
from typing import Any

from crossfeed.model.errors import ConfigError
from crossfeed.model.schema import HIDDEN_COLUMN_PREFIX, Column, TableDescription
from crossfeed.planner.clauses.constants import (
    bind_constant_table,
    convert_series_to_unnest,
    is_constant_series,
    reads_columns,
)
from crossfeed.planner.clauses.derived import build_copy, build_union, check_correlation
from crossfeed.planner.clauses.joins import FromItem, JoinBinder, UnboundJoin
from crossfeed.planner.clauses.modifiers import rewrite_modifiers
from crossfeed.planner.clauses.select import EnclosingQuery, SelectBinder
from crossfeed.planner.clauses.state import NULL_TYPE, Query, QueryState
from crossfeed.planner.clock_calls import replace_clock_calls
from crossfeed.planner.expressions import bind_expression
from crossfeed.planner.logical import Block, Scan
from crossfeed.planner.references import VARCHAR_NAMES_FIELD
from crossfeed.planner.sandbox import Sandbox, build_empty_query
from crossfeed.planner.scalar import Scalar, Variable, cast_scalar
from crossfeed.planner.scope import Scope, ScopeColumn
from crossfeed.planner.source_types.ascii_case import list_typed_columns
from crossfeed.planner.source_types.comparisons import resolve_union_type
from crossfeed.planner.source_types.nesting import NestedType, merge_types
from crossfeed.planner.source_types.numerics import FIXED_SCALE_PATTERN, NUMERIC, STAND_IN_TYPE
from crossfeed.planner.source_types.padding import PADDED_CHAR, add_padding, strip_padding
from crossfeed.planner.source_types.rewriter import ExpressionRewriter
from crossfeed.planner.source_types.terms import Term, TermBuilder
from crossfeed.planner.syntax import (
    Node,
    build_column_reference,
    build_refusal,
    find_view_name,
    get_common_table_expressions,
    get_name_path,
    iterate_nodes,
    name_view_in_errors,
)

DescribeTable = Callable[[str, Sequence[str]], TableDescription]

MAX_RELATION_COUNT = 256

_TRANSLATED_TABLE_PATTERN = re.compile(r'Binder Error: Referenced table "crossfeed_t\d+"')
_UNKNOWN_NAME_PATTERN = re.compile(r'Binder Error: Referenced|".*" is not a column of')


@dataclass(frozen=True)
class _CommonTable:
    definition: Node
    visible_tables: Mapping[str, "_CommonTable"]


class Binder:
    """Binds the checked `queries`, which are keyed by view name.

    `find_read_columns(view_name)` is as in `ExpressionRewriter`. Those columns break the view's ties.
    """

    def __init__(
        self,
        queries: Mapping[str, Node],
        describe_table: DescribeTable,
        sandbox: Sandbox,
        find_read_columns: Callable[[str], Set[tuple[str, str]] | None] | None = None,
    ) -> None:
        self._find_read_columns = find_read_columns
        replace_clock_calls(queries.values(), describe_table, sandbox)
        self._queries = queries
        self._describe_table = describe_table
        self._sandbox = sandbox
        self._relation_count = 0
        self.rewriter = ExpressionRewriter(sandbox)

    def bind_view(self, view_name: str) -> Query:
        """Only a scalar is served as `character`. A list is served as text, so it loses its padding."""
        query = self._bind_named_view(view_name)
        return self._strip_outputs(
            query, [i for i, (_, v) in enumerate(query.outputs) if v.type == "VARCHAR"]
        )

    def _strip_outputs(self, query: Query, kept_indexes: Sequence[int] = ()) -> Query:
        """Return `query` without the padding of its outputs, except those at `kept_indexes`."""
        padded = [index for index, (_, value) in enumerate(query.outputs) if value.source_type == PADDED_CHAR]
        return self._convert_outputs(query, [i for i in padded if i not in kept_indexes], strip_padding)

    def _bind_named_view(self, view_name: str) -> Query:
        readers_function = self.rewriter.find_read_columns
        if self._find_read_columns:
            self.rewriter.find_read_columns = functools.partial(self._find_read_columns, view_name)
        with name_view_in_errors(view_name):
            try:
                query = self._bind_query(self._queries[view_name], {})
            except ConfigError as error:
                if not _TRANSLATED_TABLE_PATTERN.match(error.message):  # PostgreSQL has resolved that name.
                    raise
                raise build_refusal(
                    "this reference from a subquery to an enclosing query",
                    "Join to the subquery instead. A correlated one cannot be in the FROM of another, "
                    "nor have a window or DISTINCT beside GROUP BY.",
                ) from None
            finally:
                self.rewriter.find_read_columns = readers_function
            _check_distinct_names([name for name, _ in query.outputs])
            if (names := self._queries[view_name].get(VARCHAR_NAMES_FIELD)) is not None:
                outputs = tuple((n, replace(value, is_varchar=n in names)) for n, value in query.outputs)
                return replace(query, outputs=outputs)
            return query

    def _convert_outputs(
        self, query: Query, indexes: Sequence[int], convert: Callable[[TermBuilder, Term], Term]
    ) -> Query:
        """Return `query` with `convert` applied to its outputs at `indexes`."""
        if not indexes:
            return query
        self.rewriter.has_source_types = True
        names = [f"column{index}" for index in range(len(query.outputs))]
        scope = Scope(tuple(ScopeColumn((), n, v) for n, (_, v) in zip(names, query.outputs, strict=True)))
        syntax = self._sandbox.parse_query(f"SELECT {', '.join(names)} FROM (SELECT 1) t({', '.join(names)})")
        syntax["from_table"]["subquery"]["node"] = query.syntax
        outputs, items = list(query.outputs), syntax["select_list"]
        for index, (name, value) in enumerate(query.outputs):
            if index in indexes:
                term = self.rewriter.rewrite_expression(items[index], scope)
                term = convert(self.rewriter.create_builder(scope), term)
                value = replace(
                    bind_expression(term.node, scope, self._sandbox), source_type=term.source_type
                )
                outputs[index], items[index] = (name, value), term.node
            items[index] |= {"alias": name}
        return replace(query, outputs=tuple(outputs), syntax=syntax)

    def _bind_query(
        self, node: Node, common_tables: Mapping[str, _CommonTable], enclosing: EnclosingQuery | None = None
    ) -> Query:
        node = rewrite_modifiers(node, self._sandbox)
        for name, definition in get_common_table_expressions(node).items():
            common_tables = {**common_tables, name: _CommonTable(definition, common_tables)}
        node = node | {"cte_map": {"map": []}}
        if node["type"] == "SELECT_NODE":
            return self._bind_select(node, common_tables, enclosing)
        return self._bind_union(
            node, [self._bind_subquery(child, common_tables) for child in node["children"]]
        )

    def _bind_select(
        self, select: Node, common_tables: Mapping[str, _CommonTable], enclosing: EnclosingQuery | None
    ) -> Query:
        tables = self._bind_tables(select["from_table"], common_tables)
        stub, columns = select | {"from_table": tables.stub}, None
        stub |= {"qualify": None} if select["modifiers"] else {}
        has_subquery = any(node.get("class") == "SUBQUERY" for node in iterate_nodes(stub))
        if not (enclosing or has_subquery) and stub["from_table"]:
            columns = self._describe_stub(stub)
        outer = enclosing.scope if enclosing else None
        rows = JoinBinder(self._sandbox, self.rewriter).bind_joins(tables, outer)
        stub |= {"from_table": rows.stub}
        state = QueryState(rows.block, Scope(rows.scope.columns, outer), self._sandbox, self.rewriter)
        binder = SelectBinder(state, lambda node, context: self._bind_query(node, common_tables, context))
        query = binder.bind_clauses(select, enclosing)
        stub = _substitute_nodes(stub, binder.subquery_stubs) if binder.subquery_stubs else stub
        query = replace(query, stub=stub, syntax=query.syntax | {"from_table": rows.syntax})
        if not enclosing:  # Otherwise DuckDB binds it as a part of the enclosing query.
            query = self._name_outputs(query, columns or self._describe_stub(stub))
            check_correlation(query.block, [value for _, value in query.outputs])
        items = zip(query.syntax["select_list"], query.outputs, strict=True)
        return replace(
            query,
            syntax=query.syntax | {"select_list": [node | {"alias": name} for node, (name, _) in items]},
        )

    def _describe_stub(self, stub: Node) -> list[Column]:
        return self._sandbox.describe_query(self._sandbox.format_query(stub))

    def _name_outputs(self, query: Query, columns: Sequence[Column]) -> Query:
        is_consistent = len(query.outputs) == len(columns) and all(
            value.type in (column.type, NULL_TYPE) or self.rewriter.has_source_types or value.source_type
            for (_, value), column in zip(query.outputs, columns, strict=True)
        )
        if not is_consistent:
            raise build_refusal("this form of select list", "List the columns by name, with explicit casts.")
        # An expression over a constant NULL can lose its type when it is inlined.
        outputs = tuple(
            (
                column.name,
                cast_scalar(value, column.type) if column.type != value.type == NULL_TYPE else value,
            )
            for (_, value), column in zip(query.outputs, columns, strict=True)
        )
        return replace(query, outputs=outputs)

    def _bind_union(self, node: Node, branches: Sequence[Query]) -> Query:
        stub = node | {"children": [branch.stub for branch in branches]}
        columns, union_types = self._describe_stub(stub), []
        if self.rewriter.has_source_types:  # A rewritten expression can have another type than its stub.
            branches = self._convert_to_numerics(branches)
            outputs_sql = (
                build_empty_query(
                    [Column(c.name, _get_stub_type(v)) for c, (_, v) in zip(columns, b.outputs, strict=True)]
                )
                for b in branches
            )
            columns = self._sandbox.describe_query(" UNION ALL ".join(outputs_sql))
        for index, column in enumerate(columns):
            values = [branch.outputs[index][1] for branch in branches]
            source_types = {value.source_type for value in values if value.type != NULL_TYPE}
            if (NUMERIC in source_types and len(source_types) > 1) or any(
                value.is_collated for value in values
            ):
                raise build_refusal(
                    f'the UNION of "{column.name}", which has COLLATE or mixes numeric with another type,',
                    "Cast the column to one type, such as a DECIMAL, in every branch.",
                )
            terms = [_get_output_term(b, index) for b in branches if b.outputs[index][1].type != NULL_TYPE]
            if any(isinstance(item, NestedType) for item in source_types):
                source_types = {merge_types([term.source_type for term in terms])}
            source_type = source_types.pop() if len(source_types) == 1 else resolve_union_type(terms)
            # PostgreSQL resolves a pair of branches at a time. Two literals give `text`, which then stays.
            starts_as_text = all(_get_output_term(branch, index).is_literal for branch in branches[:2])
            is_text = source_type is not None and source_type.kind in ("char", "citext")
            union_types.append(None if starts_as_text and is_text else source_type)
            if len(source_types) > 1:  # The type of the union then depends on the labels.
                enums = (item for item in source_types if item and item.kind == "enum")
                self.rewriter.usage.enum_dependencies.update(item.labels for item in enums)
        padded = [index for index, source_type in enumerate(union_types) if source_type == PADDED_CHAR]
        branches = [self._convert_outputs(branch, padded, add_padding) for branch in branches]
        branches = [self._strip_outputs(branch, padded) for branch in branches]
        outputs, converted = [], []
        for index, (column, source_type) in enumerate(zip(columns, union_types, strict=True)):
            values = [branch.outputs[index][1] for branch in branches]
            sql_type = "VARCHAR" if source_type == NUMERIC else column.type
            converted.append(
                [v if v.type == sql_type else cast_scalar(v, sql_type, is_fallible=True) for v in values]
            )
            value = Scalar.from_variable(Variable(column.name, sql_type, values[0].is_varchar))
            outputs.append((column.name, replace(value, source_type=source_type)))
            source_columns = map(self.rewriter.collect_source_columns, values)
            self.rewriter.source_columns[value.variables[0]] = set().union(*source_columns)
        blocks = (branch.block for branch in branches)
        rows = build_union(
            list(zip(blocks, zip(*converted, strict=True), strict=True)), [v.variables[0] for _, v in outputs]
        )
        return Query(
            Block((rows,)), tuple(outputs), node | {"children": [item.syntax for item in branches]}, stub
        )

    def _convert_to_numerics(self, branches: Sequence[Query]) -> list[Query]:
        """Convert each integer or `DECIMAL` output that is a plain `numeric` in another of `branches`.

        Where a branch has a float, the plain `numeric` is converted instead.
        """

        def convert_to_double(builder: TermBuilder, term: Term) -> Term:
            return builder.build_term("CAST($1 AS DOUBLE)", term)

        def convert_term(builder: TermBuilder, term: Term) -> Term:
            return builder.build_term("numeric_input(CAST($1 AS VARCHAR))", term, source_type=NUMERIC)

        indexes = {i for b in branches for i, (_, v) in enumerate(b.outputs) if v.source_type == NUMERIC}
        float_indexes = {i for i in indexes for b in branches if b.outputs[i][1].type in ("FLOAT", "DOUBLE")}
        branches = [self._convert_outputs(b, list(float_indexes), convert_to_double) for b in branches]
        return [
            self._convert_outputs(
                branch,
                [i for i in indexes if FIXED_SCALE_PATTERN.fullmatch(branch.outputs[i][1].type)],
                convert_term,
            )
            for branch in branches
        ]

    def _bind_tables(self, node: Node, common_tables: Mapping[str, _CommonTable]) -> UnboundJoin | FromItem:
        if node["type"] == "JOIN":
            return self._bind_join(node, common_tables)
        self._relation_count += 1
        if self._relation_count > MAX_RELATION_COUNT:
            raise ConfigError(f"the SQL reads more than {MAX_RELATION_COUNT} tables, views and subqueries")
        if node["type"] in ("TABLE_FUNCTION", "EXPRESSION_LIST", "EMPTY"):
            return bind_constant_table(node, self._sandbox)
        if node["type"] == "SUBQUERY":
            query = self._bind_subquery(node["subquery"]["node"], common_tables)
            return self._inline_query(query, node, f"unnamed_subquery{self._relation_count}")
        path = get_name_path(node)
        if len(path) > 1:
            return self._bind_source_table(node, path)
        if table := common_tables.get(path[0].lower()):
            query = self._bind_query(table.definition["query_node"], table.visible_tables)
            return self._inline_query(query, node, path[0], table.definition["aliases"])
        return self._inline_query(
            self._bind_named_view(find_view_name(path[0], self._queries)), node, path[0]
        )

    def _bind_join(self, node: Node, common_tables: Mapping[str, _CommonTable]) -> UnboundJoin | FromItem:
        right, bound_right = node["right"], None
        if not _starts_with_unnest(right) or (right["type"] != "JOIN" and not _is_joined_unnest(node)):
            try:
                bound_right = self._bind_tables(right, common_tables)
            except ConfigError as error:
                is_lateral = right["type"] == "SUBQUERY" or (
                    node["ref_type"] == "CROSS" and _is_left_deep(right)
                )
                if not (is_lateral and _UNKNOWN_NAME_PATTERN.match(error.message)):
                    raise
        if not bound_right and right["type"] == "JOIN":
            if node["ref_type"] != "CROSS":
                return UnboundJoin(
                    node, *(self._bind_tables(node[s], common_tables) for s in ("left", "right"))
                )
            # `a, unnest(a.x) JOIN b` parses as `a, (unnest(a.x) JOIN b)`.
            cross_join = node | {"right": right["left"], "is_implicit": False}
            return self._bind_tables(right | {"left": cross_join}, common_tables)
        left = self._bind_tables(node["left"], common_tables)
        if bound_right:
            return UnboundJoin(node, left, bound_right)
        if right["type"] == "SUBQUERY":
            return UnboundJoin(node, left, functools.partial(self._bind_lateral, right, common_tables))
        return UnboundJoin(node | {"right": convert_series_to_unnest(right, self._sandbox)}, left, None)

    def _bind_lateral(
        self, node: Node, common_tables: Mapping[str, _CommonTable], left: FromItem
    ) -> tuple[FromItem, Query]:
        enclosing = EnclosingQuery(left.scope, left.block)
        select = node["subquery"]["node"]
        if select["type"] != "SELECT_NODE" or any(
            m.get("distinct_on_targets") == [] for m in select["modifiers"]
        ):
            self._bind_subquery(select, common_tables)
        query = self._bind_query(select, common_tables, enclosing)
        alias = f"{HIDDEN_COLUMN_PREFIX}lateral"
        stub = self._sandbox.parse_query(f"SELECT {alias}.* FROM t, (SELECT 1) {alias}")
        stub["from_table"]["left"], stub["from_table"]["right"]["subquery"]["node"] = left.stub, query.stub
        query = self._name_outputs(query, self._describe_stub(stub))
        if not query.block.variables.isdisjoint(left.block.variables):  # It has a domain.
            values = [*(value for _, value in query.outputs), *(key for _, key in query.correlation)]
            block, copies = build_copy(query.block, values)
            keys = zip((key for key, _ in query.correlation), copies[len(query.outputs) :], strict=True)
            outputs = zip((name for name, _ in query.outputs), copies, strict=False)
            query = replace(query, block=block, outputs=tuple(outputs), correlation=tuple(keys))
        item = self._inline_query(query, node, f"unnamed_subquery{self._relation_count}")
        return replace(item, is_single_row=False), query

    def _bind_subquery(self, select: Node, common_tables: Mapping[str, _CommonTable]) -> Query:
        try:
            return self._bind_query(select, common_tables)
        except ConfigError as error:
            if not error.message.startswith("Binder Error: Referenced"):
                raise
            hint = "A LATERAL subquery must follow a table in FROM, and have no DISTINCT or set operation."
            raise ConfigError(error.message, hint) from None

    def _bind_source_table(self, node: Node, path: list[str]) -> FromItem:
        table_name = ".".join(path)
        if len(path) > 3:
            raise ConfigError(f'the table name "{table_name}" has more than 3 parts')
        table = self._describe_table(path[0], tuple(path[1:]))
        variables = {
            c.name: Variable(c.name, c.type, c.name in table.varchar_columns) for c in table.schema.columns
        }
        self.rewriter.source_columns |= {v: {(table.schema.label, n)} for n, v in variables.items()}
        values: dict[str, Scalar | ConfigError] = {
            column.name: replace(Scalar.from_variable(variables[column.name]), source_type=column.source_type)
            for column in list_typed_columns(table)
        }
        for name, reason in table.unsupported_columns.items():
            values[name] = ConfigError(
                f'the column "{name}" of {table_name} cannot be read: {reason}',
                "Omit the column from the view; * includes it unless EXCLUDE lists it.",
            )
        values = _merge_case_variants(values, table_name)
        # An unsupported column has a stand-in, so that DuckDB accepts its name in EXCLUDE.
        columns = [
            Column(n, _get_stub_type(v) if isinstance(v, Scalar) else "VARCHAR") for n, v in values.items()
        ]
        stub = node | {"qualified_name": {"path": self._sandbox.create_table(path, columns)}}
        qualifier = tuple(name.lower() for name in ([node["alias"]] if node["alias"] else path))
        names = _rename_columns(list(values), node["column_name_alias"])
        scope = Scope(
            tuple(ScopeColumn(qualifier, n, v) for n, v in zip(names, values.values(), strict=True))
        )
        return FromItem(
            Block((Scan(node["alias"] or table_name, table, variables),)), scope, stub, dict(node)
        )

    def _inline_query(
        self, query: Query, node: Node, name: str, column_names: Sequence[str] = ()
    ) -> FromItem:
        """Return `query` as the table reference `node`, which is called `name` unless it has an alias."""
        if any(value.is_collated and "VARCHAR" in value.type for _, value in query.outputs):
            raise build_refusal("COLLATE in a text column of a subquery or of a view that another view reads")
        alias = node["alias"] or name
        names = _rename_columns([name for name, _ in query.outputs], column_names)
        stub_sql = build_empty_query(
            [Column(n, _get_stub_type(v)) for n, (_, v) in zip(names, query.outputs, strict=True)]
        )
        stub = {
            "type": "SUBQUERY",
            "alias": alias,
            "subquery": {"node": self._sandbox.parse_query(stub_sql)},
            "column_name_alias": node["column_name_alias"],
        }
        query_sql = self._sandbox.format_query(self._sandbox.parse_query("SELECT *") | {"from_table": stub})
        columns = []
        for column, (_, value) in zip(self._sandbox.describe_query(query_sql), query.outputs, strict=True):
            # A literal adapts to the type of its context, but a subquery's column does not.
            if not value.variables:
                value = replace(value, parts=cast_scalar(value, value.type).parts)
            columns.append(ScopeColumn((alias.lower(),), column.name, replace(value, is_collated=False)))
        syntax = stub | {"subquery": {"node": query.syntax}, "column_name_alias": [c.name for c in columns]}
        return FromItem(query.block, Scope(tuple(columns)), stub, syntax, query.is_single_row)


def _get_output_term(query: Query, index: int) -> Term:
    name, value = query.outputs[index]
    items = query.syntax.get("select_list")
    return Term(items[index] if items else build_column_reference(name), value.source_type)


def _is_left_deep(table: Node) -> bool:
    """Return whether `table` is a join whose left side can be joined to another table first."""
    return (
        table["type"] == "JOIN" and table["join_type"] in ("INNER", "LEFT") and table["ref_type"] != "NATURAL"
    )


def _starts_with_unnest(table: Node) -> bool:
    if _is_left_deep(table):
        return _starts_with_unnest(table["left"])
    return table["type"] == "TABLE_FUNCTION" and not is_constant_series(table)


def _is_joined_unnest(join: Node) -> bool:
    """A constant list is a table of its own if it is joined by a condition."""
    is_unconditional = join["ref_type"] == "CROSS" or (join["condition"] or {}).get("class") == "CONSTANT"
    return is_unconditional or reads_columns(join["right"])


def _substitute_nodes(value: Any, replacements: Mapping[int, Node]) -> Any:
    """Return a copy of the JSON `value`. `replacements` are by the `id` of the node that they replace."""
    if isinstance(value, list):
        return [_substitute_nodes(item, replacements) for item in value]
    if isinstance(value, dict):
        return replacements.get(id(value)) or {
            key: _substitute_nodes(item, replacements) for key, item in value.items()
        }
    return value


def _get_stub_type(value: Scalar) -> str:
    return STAND_IN_TYPE if value.source_type == NUMERIC else value.type


def _rename_columns(names: Sequence[str], aliases: Sequence[str]) -> list[str]:
    return [*aliases, *names[len(aliases) :]][: len(names)]


def _merge_case_variants(
    values: Mapping[str, Scalar | ConfigError], table_name: str
) -> dict[str, Scalar | ConfigError]:
    """Return `values` with one unreadable column in place of columns whose names differ only in case."""
    counts = Counter(name.lower() for name in values)
    merged = {}
    for name, value in values.items():
        if counts[name.lower()] > 1:
            name = name.lower()
            value = ConfigError(f'{table_name} has several columns named "{name}" that differ only in case')
        merged[name] = value
    return merged


def _check_distinct_names(names: Sequence[str]) -> None:
    name, count = Counter(name.lower() for name in names).most_common(1)[0]
    if count > 1:
        raise ConfigError(f'duplicate output column name "{name}"', "Give each column its own name with AS.")
