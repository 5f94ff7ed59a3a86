"""Converts a view's query to a logical plan, inlining the views and subqueries that it reads.

A subquery's select list is substituted wherever it is used, so the plan evaluates it as late as possible.
On the right of a left join that would turn `SELECT 1` or `coalesce(x, 0)` into a value for unmatched rows
too, so such expressions are guarded by a column that is NULL exactly where the row is unmatched.

DuckDB binds each `SELECT` first, over empty tables. It supplies the error messages and the output names,
and the result of this module must have the same types, except where `source_types` has rewritten it.
"""

from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace

from crossfeed.model.errors import ConfigError
from crossfeed.model.schema import HIDDEN_COLUMN_PREFIX, Column, TableDescription
from crossfeed.planner.expressions import bind_expression
from crossfeed.planner.join_keys import build_keys
from crossfeed.planner.logical import Block, LeftJoin, Predicate, Scan
from crossfeed.planner.sandbox import Sandbox, build_empty_query
from crossfeed.planner.scalar import Scalar, Variable, cast_scalar, compose_scalar, guard_scalar
from crossfeed.planner.scope import Scope, ScopeColumn
from crossfeed.planner.source_types.numerics import NUMERIC, STAND_IN_TYPE
from crossfeed.planner.source_types.rewriter import ExpressionRewriter
from crossfeed.planner.syntax import (
    Node,
    build_column_reference,
    build_refusal,
    find_view_name,
    get_common_table_expressions,
    get_name_path,
    join_conjuncts,
    name_view_in_errors,
    split_conjuncts,
)

DescribeTable = Callable[[str, Sequence[str]], TableDescription]

MAX_RELATION_COUNT = 256
NULL_TYPE = '"NULL"'


@dataclass(frozen=True)
class Query:
    """The expressions `outputs`, with their column names, over the rows of `block`.

    `syntax` is the same query for DuckDB, with views inlined and the expressions on source types rewritten.
    """

    block: Block
    outputs: tuple[tuple[str, Scalar], ...]
    syntax: Node


@dataclass(frozen=True)
class _CommonTable:
    definition: Node
    visible_tables: Mapping[str, "_CommonTable"]


@dataclass(frozen=True)
class _Table:
    """A table, view or subquery in `FROM`. `stub` is an empty relation with the same name and columns."""

    block: Block
    scope: Scope
    stub: Node
    syntax: Node


@dataclass(frozen=True)
class _Join:
    node: Node
    left: "_Join | _Table"
    right: "_Join | _Table"

    @property
    def stub(self) -> Node:
        return self.node | {"left": self.left.stub, "right": self.right.stub}


class Binder:
    """Binds the checked `queries`, which are keyed by view name."""

    def __init__(self, queries: Mapping[str, Node], describe_table: DescribeTable, sandbox: Sandbox) -> None:
        self._queries = queries
        self._describe_table = describe_table
        self._sandbox = sandbox
        self._relation_count = 0
        self.rewriter = ExpressionRewriter(sandbox)

    def bind_view(self, view_name: str) -> Query:
        with name_view_in_errors(view_name):
            query = self._bind_select(self._queries[view_name], {})
            _check_distinct_names([name for name, _ in query.outputs])
            return query

    def _bind_select(self, select: Node, common_tables: Mapping[str, _CommonTable]) -> Query:
        for name, definition in get_common_table_expressions(select).items():
            common_tables = {**common_tables, name: _CommonTable(definition, common_tables)}
        tables = self._bind_tables(select["from_table"], common_tables)
        stub = select | {"from_table": tables.stub, "cte_map": {"map": []}}
        columns = self._sandbox.describe_query(self._sandbox.format_query(stub))

        block, scope, from_table = self._bind_joins(tables)
        items = self._bind_select_list(select["select_list"], scope)
        conjuncts = self._rewrite_conjuncts(split_conjuncts(select["where_clause"]), scope)
        is_consistent = len(items) == len(columns) and all(
            value.type in (column.type, NULL_TYPE) or self.rewriter.has_source_types or value.source_type
            for (value, _), column in zip(items, columns, strict=True)
        )
        if not is_consistent:
            raise build_refusal("this form of select list", "List the columns by name, with explicit casts.")
        # An expression over a constant NULL can lose its type when it is inlined.
        outputs = tuple(
            (
                column.name,
                cast_scalar(value, column.type) if column.type != value.type == NULL_TYPE else value,
            )
            for (value, _), column in zip(items, columns, strict=True)
        )
        syntax = stub | {
            "from_table": from_table,
            "select_list": [node | {"alias": c.name} for (_, node), c in zip(items, columns, strict=True)],
            "where_clause": join_conjuncts(conjuncts),
        }
        predicates = self._bind_conjuncts(conjuncts, scope, block)
        return Query(Block(block.scans, block.steps + predicates), outputs, syntax)

    def _bind_select_list(self, select_list: Sequence[Node], scope: Scope) -> list[tuple[Scalar, Node]]:
        """Return the value and the syntax of each output column, and add the list's aliases to `scope`."""
        items = []
        for item in select_list:
            if item["class"] == "STAR":
                for column, replacement in scope.expand_star(item):
                    items.append(
                        self._bind_output(replacement, scope)
                        if replacement
                        else (column.get_scalar(), build_column_reference(*column.path))
                    )
            else:
                items.append(self._bind_output(item, scope))
                if item["alias"]:
                    scope.aliases[item["alias"].lower()] = items[-1][0]
        return items

    def _bind_output(self, node: Node, scope: Scope) -> tuple[Scalar, Node]:
        term = self.rewriter.rewrite_expression(node, scope)
        return replace(
            bind_expression(term.node, scope, self._sandbox), source_type=term.source_type
        ), term.node

    def _bind_tables(self, node: Node, common_tables: Mapping[str, _CommonTable]) -> _Join | _Table:
        if node["type"] == "JOIN":
            left = self._bind_tables(node["left"], common_tables)
            return _Join(node, left, self._bind_tables(node["right"], common_tables))
        self._relation_count += 1
        if self._relation_count > MAX_RELATION_COUNT:
            raise ConfigError(f"the SQL reads more than {MAX_RELATION_COUNT} tables, views and subqueries")
        if node["type"] == "SUBQUERY":
            query = self._bind_subquery(node["subquery"]["node"], common_tables)
            return self._inline_query(query, node, f"unnamed_subquery{self._relation_count}")
        path = get_name_path(node)
        if len(path) > 1:
            return self._bind_source_table(node, path)
        if table := common_tables.get(path[0].lower()):
            query = self._bind_select(table.definition["query_node"], table.visible_tables)
            return self._inline_query(query, node, path[0], table.definition["aliases"])
        return self._inline_query(self.bind_view(find_view_name(path[0], self._queries)), node, path[0])

    def _bind_subquery(self, select: Node, common_tables: Mapping[str, _CommonTable]) -> Query:
        try:
            return self._bind_select(select, common_tables)
        except ConfigError as error:
            if not error.message.startswith("Binder Error: Referenced"):
                raise
            hint = "A subquery in FROM cannot refer to a table outside it: LATERAL joins are not supported."
            raise ConfigError(error.message, hint) from None

    def _bind_source_table(self, node: Node, path: list[str]) -> _Table:
        table_name = ".".join(path)
        if len(path) > 3:
            raise ConfigError(f'the table name "{table_name}" has more than 3 parts')
        table = self._describe_table(path[0], tuple(path[1:]))
        variables = {
            c.name: Variable(c.name, c.type, c.name in table.varchar_columns) for c in table.schema.columns
        }
        values: dict[str, Scalar | ConfigError] = {
            column.name: replace(Scalar.from_variable(variables[column.name]), source_type=column.source_type)
            for column in table.schema.columns
            if not column.name.startswith(HIDDEN_COLUMN_PREFIX)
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
        return _Table(Block((Scan(node["alias"] or table_name, table, variables),)), scope, stub, dict(node))

    def _inline_query(self, query: Query, node: Node, name: str, column_names: Sequence[str] = ()) -> _Table:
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
            value = value if value.variables else cast_scalar(value, value.type)
            columns.append(ScopeColumn((alias.lower(),), column.name, replace(value, is_collated=False)))
        syntax = stub | {"subquery": {"node": query.syntax}, "column_name_alias": [c.name for c in columns]}
        return _Table(query.block, Scope(tuple(columns)), stub, syntax)

    def _bind_joins(self, tables: _Join | _Table, outer: Scope | None = None) -> tuple[Block, Scope, Node]:
        if isinstance(tables, _Table):
            return tables.block, Scope(tables.scope.columns), tables.syntax
        left, left_scope, left_syntax = self._bind_joins(tables.left, outer)
        right_outer = Scope(left_scope.columns, outer) if tables.node["is_implicit"] else None
        right, right_scope, right_syntax = self._bind_joins(tables.right, right_outer)
        product = Block(left.scans + right.scans, left.steps + right.steps)

        scope = Scope(left_scope.columns + right_scope.columns, outer)
        conjuncts = self._rewrite_conjuncts(split_conjuncts(tables.node["condition"]), scope)
        predicates = self._bind_conjuncts(conjuncts, scope, product)
        using_names = _get_using_names(tables.node, left_scope, right_scope)
        for name in using_names:
            pair = (_get_using_column(left_scope, name), _get_using_column(right_scope, name))
            predicate, conjunct = self._bind_equality(pair, product)
            predicates, conjuncts = (*predicates, predicate), [*conjuncts, conjunct]
        syntax = tables.node | {"left": left_syntax, "right": right_syntax}
        if conjuncts:
            syntax |= {"condition": join_conjuncts(conjuncts), "ref_type": "REGULAR", "using_columns": []}
        right_scope = right_scope.merge_columns(using_names)
        if tables.node["join_type"] == "INNER":
            block = Block(product.scans, product.steps + predicates)
        else:
            is_matched = compose_scalar("BOOLEAN", _choose_match_indicator(right, predicates), " IS NOT NULL")
            right_scope = right_scope.map_values(lambda v: v if v.variable else guard_scalar(is_matched, v))
            block = Block(left.scans, (*left.steps, LeftJoin(right, predicates)))
        return block, Scope(left_scope.columns + right_scope.columns), syntax

    def _rewrite_conjuncts(self, conjuncts: Sequence[Node], scope: Scope) -> list[Node]:
        return [self.rewriter.rewrite_expression(node, scope, is_condition=True).node for node in conjuncts]

    def _bind_conjuncts(self, conjuncts: Sequence[Node], scope: Scope, block: Block) -> tuple[Predicate, ...]:
        predicates = []
        for conjunct in conjuncts:
            condition = bind_expression(conjunct, scope, self._sandbox)
            if condition.type != "BOOLEAN":
                condition = cast_scalar(condition, "BOOLEAN", is_fallible=True)
            keys = None
            if conjunct["type"] == "COMPARE_EQUAL":
                left, right = (
                    bind_expression(conjunct[side], scope, self._sandbox) for side in ("left", "right")
                )
                keys = build_keys(left, right, self._sandbox)
            predicates.append(Predicate(condition, frozenset(block.scans), keys))
        return tuple(predicates)

    def _bind_equality(
        self, columns: tuple[ScopeColumn, ScopeColumn], block: Block
    ) -> tuple[Predicate, Node]:
        """Return the condition of `USING` for a pair of `columns`, and its syntax."""
        left, right = (build_column_reference(*column.path) for column in columns)
        scope = Scope(tuple(replace(column, qualifier=tuple(column.path[:-1])) for column in columns))
        equality = {"class": "COMPARISON", "type": "COMPARE_EQUAL", "alias": "", "left": left, "right": right}
        conjuncts = self._rewrite_conjuncts([equality], scope)
        return self._bind_conjuncts(conjuncts, scope, block)[0], conjuncts[0]


def _get_stub_type(value: Scalar) -> str:
    return STAND_IN_TYPE if value.source_type == NUMERIC else value.type


def _choose_match_indicator(right: Block, predicates: Sequence[Predicate]) -> Scalar:
    """Return a column of `right` that is not NULL in any matched row: a join key, or else a primary key."""
    variables = right.variables
    keys = [key for predicate in predicates for key in predicate.keys or () if key.variable in variables]
    return keys[0] if keys else Scalar.from_variable(right.scans[0].primary_key[0])


def _get_using_names(join: Node, left: Scope, right: Scope) -> list[str]:
    if join["ref_type"] != "NATURAL":
        return list(join["using_columns"])
    right_names = {column.name.lower() for column in right.columns}
    return list(dict.fromkeys(c.name.lower() for c in left.columns if c.name.lower() in right_names))


def _get_using_column(scope: Scope, name: str) -> ScopeColumn:
    column = scope.find_column([name])
    assert column is not None, "DuckDB has bound the USING clause"
    return column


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
