"""Rewrites a query's tables, common table expressions and set operations, and finds their columns.

A query may use all of DuckDB's SQL, so it is rewritten in place, and not planned like a view. A part that
cannot be bound runs as it was written if `Relevance` shows that this is right.
Otherwise the query is refused.
"""

from collections.abc import Mapping, Sequence
from dataclasses import replace
from typing import NamedTuple

from crossfeed.model.clock import CLOCK_KEYWORDS
from crossfeed.model.errors import ConfigError
from crossfeed.model.schema import Column
from crossfeed.planner.clauses.state import NULL_TYPE, QueryState
from crossfeed.planner.logical import Block
from crossfeed.planner.queries.calls import create_result
from crossfeed.planner.queries.relevance import Relevance
from crossfeed.planner.queries.select import UNKNOWN_COLUMNS, Relation, SelectRewriter
from crossfeed.planner.restrictions import UNNEST_FUNCTIONS
from crossfeed.planner.sandbox import Sandbox, build_empty_query
from crossfeed.planner.scalar import Scalar
from crossfeed.planner.scope import Scope, ScopeColumn
from crossfeed.planner.source_types.comparisons import resolve_union_type
from crossfeed.planner.source_types.exact_casts import mark_exact_casts
from crossfeed.planner.source_types.numerics import FIXED_SCALE_PATTERN, NUMERIC, convert_fraction_literals
from crossfeed.planner.source_types.padding import PADDED_CHAR, add_padding
from crossfeed.planner.source_types.rewriter import ExpressionRewriter
from crossfeed.planner.source_types.terms import Term, list_operands, map_children
from crossfeed.planner.syntax import (
    Node,
    build_column_reference,
    build_nesting_error,
    build_refusal,
    get_name_path,
)

_KEYWORD_TYPES = dict(
    zip(
        CLOCK_KEYWORDS,
        ("TIMESTAMP WITH TIME ZONE", "DATE", "TIME WITH TIME ZONE", "TIMESTAMP", "TIME"),
        strict=True,
    )
) | dict.fromkeys(("current_user", "current_role", "session_user", "user"), "VARCHAR")

_Tables = Mapping[tuple[str, ...], Sequence[ScopeColumn]]
"""The columns of the visible tables, by their lowercase dotted names."""


class RewrittenQuery(NamedTuple):
    """`numeric_indexes` are those of the outputs that are the text of a plain `numeric`."""

    syntax: Node
    numeric_indexes: frozenset[int] = frozenset()


def rewrite_query(
    query: Node, tables: Mapping[tuple[str, ...], Sequence[Column]], relevance: Relevance, sandbox: Sandbox
) -> RewrittenQuery:
    """`tables` has the columns of each table, by all of its lowercase names. Raises `ConfigError`."""
    visible = {path: list(map(create_scope_column, columns)) for path, columns in tables.items()}
    keywords = Scope(tuple(create_scope_column(Column(*item)) for item in _KEYWORD_TYPES.items()))
    mark_exact_casts(query)
    try:
        syntax, columns = _QueryRewriter(relevance, sandbox).rewrite_query(query, visible, keywords)
    except RecursionError:
        raise build_nesting_error() from None
    known = columns[: next((i for i, item in enumerate(columns) if item.name == UNKNOWN_COLUMNS.name), None)]
    values = enumerate(item.value for item in known)
    indexes = (
        i for i, v in values if isinstance(v, Scalar) and (v.type, v.source_type) == ("VARCHAR", NUMERIC)
    )
    return RewrittenQuery(syntax, frozenset(indexes))


def create_scope_column(column: Column) -> ScopeColumn:
    return ScopeColumn((), column.name, replace(create_result(column.type), source_type=column.source_type))


def _list_typed_values(columns: Sequence[ScopeColumn]) -> list[Scalar]:
    return [item.value for item in columns if isinstance(item.value, Scalar) and item.value.source_type]


class _QueryRewriter:
    def __init__(self, relevance: Relevance, sandbox: Sandbox) -> None:
        self._relevance = relevance
        self._sandbox = sandbox
        self._rewriter = ExpressionRewriter(sandbox)

    def rewrite_query(self, node: Node, tables: _Tables, outer: Scope) -> Relation:
        original, outer_tables, entries = node, tables, []
        for entry in node["cte_map"]["map"]:
            definition = entry["value"]
            query, columns = self.rewrite_query(definition["query_node"], tables, outer)
            tables = {**tables, (entry["key"].lower(),): self._name_columns(columns, definition["aliases"])}
            entries.append(entry | {"value": definition | {"query_node": query}})
        node = node | {"cte_map": {"map": entries}}
        if node["type"] == "SELECT_NODE":
            table, columns = self._rewrite_table(node["from_table"], tables, outer)
            return self._create_select(columns, tables, outer).rewrite_clauses(node | {"from_table": table})
        if node["type"] == "RECURSIVE_CTE_NODE":
            return self._rewrite_recursion(node, tables, outer)
        branches = [self.rewrite_query(child, tables, outer) for child in node["children"]]
        node |= {"children": [branch.syntax for branch in branches]}
        if node["setop_type"] == "UNION_BY_NAME":
            return self._hide_columns(node, branches, "UNION BY NAME")
        columns = self._unite_branches(branches, can_pad=True)
        node |= {"children": [self._pad_branch(branch, columns) for branch in branches]}
        needs_keys = not (node["setop_all"] and node["setop_type"] == "UNION") and self._needs_keys(columns)
        if needs_keys and node["setop_type"] != "UNION":
            raise build_refusal(f"{node['setop_type']} of a citext or a plain numeric", "Use EXISTS.")
        if not (needs_keys or (node["modifiers"] and _list_typed_values(columns))):
            return Relation(node, columns)
        select = self._sandbox.parse_query(f"SELECT {'DISTINCT' * needs_keys} * FROM (SELECT 1) branches")
        inner: Node = original | {"modifiers": [], "setop_all": node["setop_all"] or needs_keys}
        select["from_table"]["subquery"]["node"] = inner
        select["modifiers"] += [
            map_children(item, lambda key: self._resolve_sort_key(key, original["children"], columns))
            if item["type"] == "ORDER_MODIFIER"
            else item
            for item in node["modifiers"]
        ]
        return self.rewrite_query(select, outer_tables, outer)

    def _resolve_sort_key(self, key: Node, branches: Sequence[Node], columns: Sequence[ScopeColumn]) -> Node:
        """Return the position of the output that `key` names by an alias or an expression of a branch."""
        names = [name.lower() for name in key.get("column_names", ())]
        if key["class"] in ("CONSTANT", "STAR") or any([item.name.lower()] == names for item in columns):
            return key
        format_expression = self._sandbox.format_expression
        for items in (branch.get("select_list", ()) for branch in branches):
            for position, item in enumerate(items if len(items) == len(columns) else (), 1):
                path = [name.lower() for name in item.get("column_names", ())]
                # Two qualified names can differ only in their tables, so one of them must be unqualified.
                has_name = names == [item["alias"].lower()] or (
                    names and path and (names[-1:] == path or names == path[-1:])
                )
                if has_name or format_expression(item) == format_expression(key):
                    return self._rewriter.create_builder(Scope(())).build_term(str(position)).node
        return key

    def _pad_branch(self, branch: Relation, columns: Sequence[ScopeColumn]) -> Node:
        """Return the query of `branch`, with the padding of each `char(n)` whose result has no length."""
        builder, items, is_padded = self._rewriter.create_builder(Scope(())), [], False
        names = [f"column{index}" for index in range(len(branch.columns))]
        for name, member, column in zip(names, branch.columns, columns, strict=False):
            term = Term(build_column_reference(name))
            if isinstance(column.value, Scalar) and column.value.source_type == PADDED_CHAR:
                term = add_padding(builder, replace(term, source_type=member.get_scalar().source_type))
                is_padded = True
            items.append(term.node | {"alias": member.name})
        if not is_padded:
            return branch.syntax
        select = self._sandbox.parse_query(f"SELECT 1 FROM (SELECT 1) branch({', '.join(names)})")
        select["from_table"]["subquery"]["node"] = branch.syntax
        return select | {"select_list": items}

    def _create_select(self, columns: Sequence[ScopeColumn], tables: _Tables, outer: Scope) -> SelectRewriter:
        state = QueryState(Block(()), Scope(tuple(columns), outer), self._sandbox, self._rewriter)
        return SelectRewriter(
            state, self._relevance, lambda node, scope: self.rewrite_query(node, tables, scope)
        )

    def _needs_keys(self, columns: Sequence[ScopeColumn]) -> bool:
        select = self._create_select((), {}, Scope(()))
        return not all(select.compares_as_written(value, value) for value in _list_typed_values(columns))

    def _rewrite_recursion(self, node: Node, tables: _Tables, outer: Scope) -> Relation:
        left = self.rewrite_query(node["left"], tables, outer)
        columns = self._name_columns(left.columns, node["aliases"])
        right = self.rewrite_query(node["right"], {**tables, (node["cte_name"].lower(),): columns}, outer)
        types = [
            {
                i: c.value.source_type
                for i, c in enumerate(item)
                if isinstance(c.value, Scalar) and c.value.source_type
            }
            for item in (left.columns, right.columns)
        ]
        if types[0] != types[1] or (
            (node["key_targets"] or not node["union_all"]) and self._needs_keys(columns)
        ):
            raise build_refusal("this recursion over a PostgreSQL type such as citext or numeric", "Cast it.")
        return Relation(node | {"left": left.syntax, "right": right.syntax}, left.columns)

    def _unite_branches(self, branches: Sequence[Relation], can_pad: bool = False) -> Sequence[ScopeColumn]:
        counts = {len(branch.columns) for branch in branches}
        if len(counts) > 1 or any(
            c.name == UNKNOWN_COLUMNS.name for branch in branches for c in branch.columns
        ):
            return self._hide_columns({}, branches, "this set operation").columns
        columns = []
        for index, column in enumerate(branches[0].columns):
            members = [branch.columns[index] for branch in branches]
            if all(isinstance(item.value, Scalar) for item in members) or _list_typed_values(members):
                nodes = [_find_select_item(branch, index) for branch in branches]
                values = [item.get_scalar() for item in members]
                column = replace(column, value=self._unite_values(values, nodes, can_pad))
            else:
                column = replace(column, value=UNKNOWN_COLUMNS.value)
            columns.append(column)
        return columns

    def _unite_values(self, values: Sequence[Scalar], nodes: Sequence[Node], can_pad: bool) -> Scalar:
        """Return the column that has `values`, whose expressions are `nodes`. DuckDB converts them.

        `can_pad` is whether the caller adds the padding that a `PADDED_CHAR` needs.
        """
        sql_types = dict.fromkeys(value.type for value in values)
        sql = " UNION ALL ".join(build_empty_query([Column("value", item)]) for item in sql_types)
        result = create_result(
            values[0].type if len(sql_types) == 1 else self._sandbox.describe_query(sql)[0].type
        )
        pairs = [
            (v, node)
            for v, node in zip(values, nodes, strict=True)
            if not (v.type == NULL_TYPE or Term(node).is_null)
        ]
        source_types = {value.source_type for value, _ in pairs}
        if len(source_types) <= 1:
            return replace(result, source_type=next(iter(source_types), None))
        if all(
            value.source_type == NUMERIC or FIXED_SCALE_PATTERN.fullmatch(value.type) for value, _ in pairs
        ):
            return replace(result, source_type=NUMERIC)
        source_type = resolve_union_type([Term(node, value.source_type) for value, node in pairs])
        refused_types = {NUMERIC} if can_pad and source_type == PADDED_CHAR else {NUMERIC, PADDED_CHAR}
        if refused_types & {*source_types, source_type} or set(sql_types) - {"VARCHAR", NULL_TYPE}:
            raise build_refusal(
                "a UNION of a PostgreSQL type such as numeric and another type", "Cast both to one type."
            )
        return replace(result, source_type=source_type)

    def _hide_columns(self, node: Node, inputs: Sequence[Relation], construct: str) -> Relation:
        if any(_list_typed_values(item.columns) for item in inputs):
            raise build_refusal(
                f"{construct} of rows with a PostgreSQL type such as citext or numeric",
                "Omit or cast such columns in a subquery.",
            )
        return Relation(node, [UNKNOWN_COLUMNS])

    def _name_columns(
        self, columns: Sequence[ScopeColumn], aliases: Sequence[str], qualifier: tuple[str, ...] = ()
    ) -> list[ScopeColumn]:
        """Return new values with the names that DuckDB gives them, which are distinct."""
        if aliases and any(item.name == UNKNOWN_COLUMNS.name for item in columns):
            columns, aliases = (
                self._hide_columns({}, [Relation({}, columns)], "a list of column names").columns,
                (),
            )
        names = [*aliases, *(item.name for item in columns[len(aliases) :])][: len(columns)]
        if len({name.lower() for name in names}) < len(names):
            stub = build_empty_query([Column(name, "INTEGER") for name in names])
            distinct = self._sandbox.describe_query(f"FROM ({stub})")
            names = [
                old if old == UNKNOWN_COLUMNS.name else new.name
                for old, new in zip(names, distinct, strict=True)
            ]
        renamed = [
            ScopeColumn(
                qualifier,
                name,
                create_result(c.value.type, c.value) if isinstance(c.value, Scalar) else c.value,
            )
            for name, c in zip(names, columns, strict=True)
        ]
        self._relevance.typed_names.update(
            item.name.lower() for item in renamed if _list_typed_values([item])
        )
        return renamed

    def _rewrite_table(self, node: Node, tables: _Tables, outer: Scope) -> Relation:
        if node["type"] == "EMPTY":
            return Relation(node, [])
        if node["type"] == "JOIN":
            return self._rewrite_join(node, tables, outer)
        qualifier: tuple[str, ...] = ("unnamed_subquery",)
        if node["type"] == "BASE_TABLE":
            qualifier = tuple(name.lower() for name in get_name_path(node))
            columns = tables.get(qualifier, [UNKNOWN_COLUMNS])
        elif node["type"] == "SUBQUERY":
            query, columns = self.rewrite_query(node["subquery"]["node"], tables, outer)
            node = node | {"subquery": {"node": query}}
        elif node["type"] == "TABLE_FUNCTION":
            qualifier = (node["function"]["function_name"].lower(),)
            node, columns = self._rewrite_table_function(node, self._create_select((), tables, outer))
        elif node["type"] == "EXPRESSION_LIST":
            node, columns = self._rewrite_values(node, tables, outer)
        elif node["type"] == "PIVOT":
            source = self._rewrite_table(node["source"], tables, outer)
            select = self._create_select(source.columns, tables, outer)
            clauses = map_children(
                node | {"source": None}, lambda item: select.rewrite_condition(item) or item
            )
            node, columns = self._hide_columns(
                clauses | {"source": source.syntax}, [source], "PIVOT or UNPIVOT"
            )
        elif node.get("show_type") == "SUMMARY":
            source = self.rewrite_query(node["query"], tables, outer)
            node, columns = self._hide_columns(node | {"query": source.syntax}, [source], "SUMMARIZE")
        else:  # DESCRIBE reads no row.
            columns = [UNKNOWN_COLUMNS]
        qualifier = (node["alias"].lower(),) if node["alias"] else qualifier
        return Relation(node, self._name_columns(columns, node.get("column_name_alias", ()), qualifier))

    def _rewrite_join(self, node: Node, tables: _Tables, outer: Scope) -> Relation:
        left = self._rewrite_table(node["left"], tables, outer)
        left_scope = Scope(tuple(left.columns), outer)
        right = self._rewrite_table(node["right"], tables, left_scope)
        right_scope, names = Scope(tuple(right.columns)), node["using_columns"]
        if node["ref_type"] == "NATURAL":
            names = [item.name for item in right.columns if left_scope.find_column([item.name])]
            if any(item.name == UNKNOWN_COLUMNS.name for item in (*left.columns, *right.columns)):
                return self._hide_columns(
                    node | {"left": left.syntax, "right": right.syntax}, [left, right], "this NATURAL JOIN"
                )
        columns = [*left.columns, *right_scope.merge_columns(names).columns]
        select = self._create_select(columns, tables, outer)
        for name in names:
            pair = [scope.find_column([name]) or UNKNOWN_COLUMNS for scope in (left_scope, right_scope)]
            values = [item.value for item in pair if isinstance(item.value, Scalar)]
            is_typed = bool(_list_typed_values(pair))
            if len(values) == 2 and not (is_typed and node["ref_type"] == "ASOF"):
                is_exact = select.compares_as_written(*values)
            else:
                is_exact = not is_typed
            if not is_exact:
                self._relevance.typed_names.add(name.lower())  # Text beside a `DECIMAL` would be rounded.
                raise build_refusal(f'USING for the types of "{name}"', "Write the condition with ON.")
        node = node | {
            "left": left.syntax,
            "right": right.syntax,
            "condition": select.rewrite_condition(node["condition"]),
        }
        return Relation(node, left.columns if node["join_type"] in ("SEMI", "ANTI") else columns)

    def _rewrite_table_function(self, node: Node, select: SelectRewriter) -> Relation:
        call = node["function"]
        arguments = [bound for item in list_operands(call) if (bound := select.bind_value(item))]
        if len(arguments) < len(list_operands(call)):
            return Relation(node, [UNKNOWN_COLUMNS])
        is_unnest = call["function_name"].lower() in UNNEST_FUNCTIONS
        if not is_unnest and any(item.value.source_type == NUMERIC for item in arguments):
            raise build_refusal(f"{call['function_name']}() of a plain numeric", "Cast it.")
        syntax = iter(item.syntax for item in arguments)
        builder = self._rewriter.create_builder(Scope(()))
        stubs = (builder.build_term(f"CAST(NULL AS {item.value.type})").node for item in arguments)
        stub = node | {"function": map_children(call, lambda _: next(stubs))}
        first, *others = self._describe_table(stub)
        if is_unnest and arguments[0].value.source_type:
            first = replace(first, value=create_result(first.get_scalar().type, arguments[0].value))
        return Relation(node | {"function": map_children(call, lambda _: next(syntax))}, [first, *others])

    def _rewrite_values(self, node: Node, tables: _Tables, outer: Scope) -> Relation:
        if not self._relevance.needs_rewrite(node):
            return Relation(node, self._describe_table(node))
        select, builder = self._sandbox.parse_query("SELECT 1"), self._rewriter.create_builder(outer)
        if len(set(map(len, node["values"]))) > 1:
            raise ConfigError("VALUES lists must all be the same length")
        members = (list(map(Term, items)) for items in zip(*node["values"], strict=True))
        rows = zip(*(convert_fraction_literals(builder, terms) for terms in members), strict=True)
        branches = [
            self.rewrite_query(select | {"select_list": [term.node for term in row]}, tables, outer)
            for row in rows
        ]
        columns = [
            replace(item, name=f"col{index}") for index, item in enumerate(self._unite_branches(branches))
        ]
        values = [[item | {"alias": ""} for item in branch.syntax["select_list"]] for branch in branches]
        return Relation(node | {"values": values}, columns)

    def _describe_table(self, node: Node) -> list[ScopeColumn]:
        try:
            sql = self._sandbox.format_query(self._sandbox.parse_query("SELECT *") | {"from_table": node})
            return list(map(create_scope_column, self._sandbox.describe_query(sql)))
        except ConfigError:
            if self._relevance.needs_rewrite(node):
                raise
            return [UNKNOWN_COLUMNS]


def _find_select_item(branch: Relation, index: int) -> Node:
    """Return the expression of an output if it may be a literal, and otherwise a reference."""
    items: list[Node] = branch.syntax.get("select_list", [])
    return items[index] if len(items) == len(branch.columns) else build_column_reference("output")
