"""Replaces each view in a query by a scan that filters, groups or limits its rows as far as possible.

Two kinds of small intermediate results are computed first, so that scans can use them as constants:
uncorrelated subqueries in WHERE, and the keys by which a small table is joined or correlated. Scans in one
process exchange their keys without SQL, as a `JoinRequest` allows. Planning binds nothing. What depends on
types or on data is a decision that a step can decline when it runs.
"""

import itertools
from collections.abc import Collection, Mapping, Sequence
from typing import Literal

import msgspec

from crossfeed.model.names import fold_case
from crossfeed.model.plan import InputColumn
from crossfeed.model.schema import Column
from crossfeed.serving.planning.equalities import list_correlations, list_equalities, list_key_matches
from crossfeed.serving.planning.grouping import GroupPusher
from crossfeed.serving.planning.having import list_key_conditions
from crossfeed.serving.planning.normalization import QueryNormalizer, list_clock_nodes
from crossfeed.serving.planning.plan import (
    PLACEHOLDER_PREFIX,
    Decision,
    EvaluationRequest,
    JoinedRows,
    JoinRequest,
    KeyMatch,
    Placement,
    QueryPlan,
    QueryStep,
    Request,
    ScanRequest,
    SortValue,
)
from crossfeed.serving.planning.sources import Source, SourceFinder, is_view
from crossfeed.serving.planning.values import ValueConverter, build_key_test, find_constant_keys, is_constant
from crossfeed.serving.scan_requests import Call, Value
from crossfeed.serving.sql import syntax
from crossfeed.serving.sql.functions import FunctionClasses
from crossfeed.serving.sql.syntax import Node

_MAX_EVALUATED_ROW_COUNT = 100_000
_MAX_EVALUATED_GROUP_COUNT = 2_000_000
_MAX_OUTER_ROW_COUNT = 5_000
_MAX_PUSHED_LIMIT = 10**9
_NULL_TESTS = ("OPERATOR_IS_NULL", "COMPARE_NOT_DISTINCT_FROM")


class QueryPlanner:
    """Plans the valid query `root`, which it modifies."""

    def __init__(
        self,
        root: Node,
        view_columns: Mapping[str, Sequence[Column]],
        functions: FunctionClasses,
        placement: Placement,
        declined: Collection[Decision],
    ) -> None:
        self._root = root
        self._view_columns = view_columns
        self._functions = functions
        self._sees_all_rows = placement != "several shards"
        self._is_local = placement == "local"
        self._declined = declined
        table_aliases = frozenset(
            fold_case(node["alias"] or node.get("table_name", ""))
            for node in syntax.walk_tree(root)
            if "alias" in node and "class" not in node
        )
        self._finder = SourceFinder(
            view_columns, functions, table_aliases, lambda table: bool(self._decide("flatten", table))
        )
        self._unique_names = (f"crossfeed:{index}" for index in itertools.count())
        self._numbered_nodes: dict[int, tuple[int, Node]] = {}
        self._ctes: dict[str, Node] = {}
        self._visited_nodes = syntax.NodeSet()
        self._steps: list[QueryStep] = []
        self._outer_sources: dict[int, list[Source]] = {}

    def plan_query(self) -> QueryPlan:
        normalizer = QueryNormalizer(self._root, self._finder, self._view_columns, self._unique_names)
        normalizer.fix_expressions(self._functions.aggregates)
        for node in list_clock_nodes(self._root, self._view_columns):
            request = EvaluationRequest("constant", f"SELECT {syntax.format_expression(node)}", 1)
            node["alias"] = node["alias"] or "".join(node.get("column_names", ()))
            syntax.replace_expression(node, syntax.build_column(self._add_step(request, ("clock", 0))))
        self._ctes = normalizer.resolve_tables()
        self._numbered_nodes = {
            id(node): (number, node) for number, node in enumerate(syntax.walk_tree(self._root))
        }
        join_types = _list_join_types([node for _, node in self._numbered_nodes.values()])
        self._visit_node(self._root)
        has_semijoins = not join_types.isdisjoint(("SEMI", "ANTI"))
        return QueryPlan(self._steps, syntax.format_query(self._root), bool(join_types), has_semijoins)

    def _decide(self, optimization: str, node: Node) -> Decision | None:
        """Return the decision to apply `optimization` to `node`, unless it has been declined."""
        decision = (optimization, self._get_number(node))
        return None if decision in self._declined else decision

    def _get_number(self, node: Node) -> int:
        return self._numbered_nodes.get(id(node), (-1, node))[0]

    def _add_step(self, request: Request, decision: Decision) -> str:
        for step in self._steps:
            if (step.request, step.decision) == (request, decision):
                return step.placeholder
        self._steps.append(QueryStep(f"{PLACEHOLDER_PREFIX}{len(self._steps)}", request, decision))
        return self._steps[-1].placeholder

    def _visit_node(self, node: Node) -> None:
        """Replace every view below `node`, inner queries first."""
        if is_view(node):  # Such as the source of a PIVOT, which uses columns without naming them.
            names = [column.name for column in self._view_columns[node["table_name"]]]
            request = ScanRequest(node["table_name"], (), tuple(InputColumn(0, name) for name in names))
            aliases = node["column_name_alias"]
            self._replace_table(node, self._add_step(request, ("scan", 0)), aliases + names[len(aliases) :])
        elif node.get("show_type") != "DESCRIBE" and self._visited_nodes.add_node(node):
            self._prepare_query(node)
            self._replace_sources(node)

    def _prepare_query(self, query: Node) -> None:
        """Replace the views below `query`, except those that are part of its sources."""
        tables = syntax.list_tables(query["from_table"]) if "from_table" in query else []
        for entry in query["cte_map"]["map"] if syntax.is_query(query) else ():
            self._visit_node(entry["value"]["query_node"])
        handled_tables = set()
        for table in tables:
            if table["type"] == "SUBQUERY":
                self._prepare_query(table["subquery"]["node"])
            if self._finder.find_source(table):
                handled_tables.add(id(table))
            elif table["type"] == "SUBQUERY":
                self._replace_sources(table["subquery"]["node"])
        conditions = syntax.walk_tree(query.get("where_clause") if handled_tables else None, syntax.is_query)
        later_subqueries = []
        for node in [node for node in conditions if node.get("class") == "SUBQUERY"]:
            if _is_correlated(list(syntax.walk_tree(node["subquery"]))):
                later_subqueries.append(node)  # It may only read a struct's field.
            else:
                self._visit_node(node["subquery"]["node"])
                self._inline_subquery(node)
        if handled_tables:
            self._reduce_correlated_subqueries(query)
        handled_tables |= {id(table) for table in tables if table["type"] == "SUBQUERY"}

        def is_boundary(node: Node) -> bool:
            return id(node) in handled_tables or syntax.is_query(node) or is_view(node) or "show_type" in node

        for child in list(syntax.walk_tree(syntax.list_children(query | {"cte_map": None}), is_boundary)):
            if is_boundary(child) and id(child) not in handled_tables:
                self._visit_node(child)
        for node in later_subqueries:
            self._inline_subquery(node)

    def _reduce_correlated_subqueries(self, select: Node) -> None:
        """Restrict each to the keys of the outer rows that pass their own conditions, if those are few."""
        nodes = list(syntax.walk_tree([select["select_list"], select.get("where_clause")]))
        inner_aliases = {
            fold_case(node["alias"]) for node in nodes if "alias" in node and "class" not in node
        }
        subqueries = [node for node in nodes if syntax.is_query(node) and node.get("where_clause")]
        # Equal subqueries in the select list and in GROUP BY must stay equal.
        if not subqueries or any(map(syntax.is_query, syntax.walk_tree(select["group_expressions"]))):
            return
        sources, conditions = self._list_sources(select), syntax.split_conjunction(select.get("where_clause"))
        for source in sources:
            if source.is_preserved:
                source.conditions += filter(None, map(source.converter.find_value, conditions))
        correlations = [
            (source, subquery, equality)
            for source, subquery in itertools.product(sources, subqueries)
            if source.alias not in inner_aliases
            and (equality := next(list_correlations(subquery, source), None))
        ]
        if self._is_local and correlations and self._add_join_step(select, sources):
            for source, subquery, _ in correlations:
                self._outer_sources.setdefault(id(subquery), []).append(source)
        for source, subquery, (column, value) in () if self._is_local else correlations:
            if source.conditions and source.is_preserved and (decision := self._decide("reduce", subquery)):
                request = ScanRequest(
                    source.view_name, tuple(source.conditions), (value,), limit=_MAX_OUTER_ROW_COUNT + 1
                )
                sql = f"FROM {self._add_step(request, decision)}"
                keys = self._add_step(EvaluationRequest("keys", sql, _MAX_OUTER_ROW_COUNT), decision)
                test = syntax.parse_expression(f"key IN (SELECT unnest({keys}))") | {"child": dict(column)}
                subquery["where_clause"] = syntax.build_conjunction([subquery["where_clause"], test])

    def _list_sources(self, select: Node) -> list[Source]:
        sources = list(self._finder.list_sources(select["from_table"])) if "from_table" in select else []
        for source in sources:
            source.is_preserved &= not select.get("sample")
        return sources

    def _add_join_step(self, select: Node, sources: Sequence[Source]) -> bool:
        """Let the scans of `sources` reduce each other. Return whether a step has been added."""
        tables = tuple(
            JoinedRows(self._get_number(source.table), source.view_name, tuple(source.conditions))
            for source in sources
        )
        if any(table.number < 0 for table in tables):
            return False
        matches = tuple(
            KeyMatch(self._get_number(target.table), target_key, self._get_number(source.table), source_key)
            for target in sources
            for target_key, source, source_key in list_key_matches(
                select, target, sources, self._outer_sources.get(id(select), ())
            )
        )
        self._add_step(JoinRequest(tables, matches), ("scan", 0))
        return True

    def _inline_subquery(self, node: Node) -> None:
        if node.get("subquery_type") == "SCALAR":
            if placeholder := self._evaluate_query(
                "constant", node["subquery"]["node"], self._decide("inline", node)
            ):
                syntax.replace_expression(node, syntax.build_column(placeholder))
        elif (
            node.get("subquery_type") == "ANY"
            and not find_constant_keys(node)
            and (
                placeholder := self._evaluate_query(
                    "keys", node["subquery"]["node"], self._decide("inline", node)
                )
            )
        ):
            node["subquery"]["node"] = syntax.parse_template(f"SELECT unnest({placeholder})")

    def _evaluate_query(
        self, kind: Literal["constant", "keys", "table"], query: Node, decision: Decision | None
    ) -> str | None:
        """Add a step that evaluates `query`, whose views have been replaced, unless it is correlated."""
        nodes = list(syntax.walk_tree(query))
        if (
            not decision
            or _is_correlated(nodes)
            or any(is_view(node) or "collation" in node for node in nodes)
        ):
            return None
        names = {node.get("table_name") for node in nodes} - {node.get("key") for node in nodes}
        entries = [entry for name, entry in self._ctes.items() if name in names]
        if not all(self._materialize_query(entry["value"]["query_node"]) for entry in entries):
            return None
        limit = 1 if kind == "constant" else _MAX_EVALUATED_ROW_COUNT
        steps = [step for step in self._steps if step.placeholder in names]
        if kind == "table" and steps and all(step.request.kind != "rows" for step in steps):
            limit = _MAX_EVALUATED_GROUP_COUNT
        if entries:
            query = syntax.build_select(syntax.build_subquery_table(query, {})) | {
                "cte_map": {"map": entries}
            }
        return self._add_step(EvaluationRequest(kind, syntax.format_query(query), limit), decision)

    def _materialize_query(self, query: Node) -> bool:
        """Make every reader of `query` see the same rows, also if ties or rounding could make them vary."""
        if query.get("from_table", {}).get("alias") == "crossfeed:materialized":
            return True
        if query["type"] == "RECURSIVE_CTE_NODE":
            return False
        if placeholder := self._evaluate_query("table", query, self._decide("materialize", query)):
            syntax.replace_node(
                query, syntax.build_select(_build_table(placeholder, "crossfeed:materialized", []))
            )
        return bool(placeholder)

    def _replace_sources(self, select: Node) -> None:
        sources = self._list_sources(select)
        large_tables = {id(source.table) for source in sources}
        for source in sources:
            self._push_conditions(select, source)
        if self._is_local:
            is_joined = id(select) in self._outer_sources or any(source.is_joined for source in sources)
            for source in sources if is_joined else ():
                self._add_key_condition(select, source, large_tables)
            has_join_step = is_joined and bool(sources) and self._add_join_step(select, sources)
            for source in sources:
                self._replace_source(
                    select, source, self._get_number(source.table) if has_join_step else None
                )
            return
        for source in sources:
            source.conditions += list_key_conditions(select, source, self._view_columns[source.view_name])
        # A source with conditions is likely to be small, and its keys then reduce the others.
        sources.sort(key=lambda source: not source.conditions)
        own_conditions = [(source.view_name, list(source.conditions)) for source in sources]
        for index, source in enumerate(sources):
            # In a self-join of the same rows, the keys would rarely exclude any.
            if source.is_joined and not (
                source.conditions and own_conditions[index] in own_conditions[:index]
            ):
                self._add_key_condition(select, source, large_tables)
            self._replace_source(select, source, None)
            if source.conditions:
                large_tables.remove(id(source.table))

    def _push_conditions(self, select: Node, source: Source) -> None:
        def resolve_alias(node: Node) -> Value | None:
            output = syntax.find_output(select, node) if node["class"] == "COLUMN_REF" else None
            return source.resolve_column(node) or (source.converter.find_value(output) if output else None)

        converter = source.converter
        if select is self._root and not source.is_joined:
            converter = ValueConverter(resolve_alias, self._functions.not_row_wise)
        clauses = [(join, "condition") for join in source.filtering_joins if join.get("condition")]
        for owner, key in [*clauses, (select, "where_clause")] if source.is_preserved else clauses:
            residual = []
            for condition in syntax.split_conjunction(owner.get(key)):
                if value := converter.find_value(condition):
                    source.conditions.append(value)
                else:
                    residual.append(condition)
                    source.conditions += _list_implied_conditions(condition, converter)
            default = None if owner is select else syntax.parse_expression("true")
            owner[key] = syntax.build_conjunction(residual) or default

    def _add_key_condition(self, select: Node, source: Source, large_tables: Collection[int]) -> None:
        """Add `value IN keys` for an equality of a value of `source` with a column of a small table.

        Each set of keys costs a query, and most of the gain is in the first.
        """
        tables = {fold_case(table["alias"]): table for table in syntax.list_tables(select["from_table"])}
        for index, (own, other, _) in enumerate(list_equalities(select, source)):
            path = syntax.get_column_path(other) if other["class"] == "COLUMN_REF" else []
            table, value = tables.get(path[0]) if len(path) == 2 else None, source.converter.find_value(own)
            decision = self._decide(f"reduce {index}", source.table)
            if not (table and value and decision) or id(table) in large_tables or is_constant(value):
                continue
            is_stable = table["type"] == "BASE_TABLE" or (
                table["type"] == "SUBQUERY" and self._materialize_query(table["subquery"]["node"])
            )
            has_key = syntax.parse_expression("key IS NOT NULL") | {"children": [other]}
            query = syntax.build_select(table, [has_key]) | {"select_list": [other]}
            if (
                is_stable
                and not table.get("sample")
                and (keys := self._evaluate_query("keys", query, decision))
            ):
                source.conditions.append(build_key_test(value, keys))
                return

    def _replace_source(self, select: Node, source: Source, table_number: int | None) -> None:
        decision = self._decide("group", source.table) if source.is_preserved else None
        summary_decision = self._decide("summarize", source.table)
        if decision and (
            groups := GroupPusher(select, source, self._unique_names).push_groups(
                self._sees_all_rows, bool(summary_decision)
            )
        ):
            request, names = groups
            if summary_decision and request.kind == "summarized groups":
                decision = summary_decision
        else:
            clauses = [syntax.list_output_clauses(select), select.get("where_clause"), select["from_table"]]
            used_names = source.find_used_names(clauses, syntax.list_output_references(select))
            columns = dict(
                source.columns[name] for name in (source.columns if used_names is None else used_names)
            )
            order, limit = self._find_top_rows(select, source) or ((), None)
            values, names = tuple(columns.values()), list(columns)
            request = ScanRequest(
                source.view_name, tuple(source.conditions), values, order=order, limit=limit
            )
            decision = self._decide("flatten", source.table) or ("scan", 0)
        request = msgspec.structs.replace(request, table_number=table_number)
        self._replace_table(source.table, self._add_step(request, decision), names)

    def _find_top_rows(self, select: Node, source: Source) -> tuple[tuple[SortValue, ...], int] | None:
        limit = syntax.find_modifier(select, "LIMIT_MODIFIER")
        if not limit or limit["limit_type"] != "ROW_COUNT" or source.is_joined or not source.is_preserved:
            return None
        if (
            select.get("where_clause")
            or syntax.is_grouped(select)
            or syntax.find_modifier(select, "DISTINCT_MODIFIER")
        ):
            return None
        excluded = self._functions.aggregates | self._functions.unnesting
        nodes = syntax.walk_tree(syntax.list_output_clauses(select))
        if any(node.get("class") == "WINDOW" or syntax.get_function_name(node) in excluded for node in nodes):
            return None
        row_count = _find_row_count(limit.get("limit"))
        offset = _find_row_count(limit["offset"]) if limit.get("offset") else 0
        if row_count is None or offset is None or row_count + offset > _MAX_PUSHED_LIMIT:
            return None
        items = (syntax.find_modifier(select, "ORDER_MODIFIER") or {"orders": []})["orders"]
        stars = [node for node in syntax.walk_tree(select["select_list"]) if node.get("class") == "STAR"]
        if items and not all(map(syntax.is_plain_star, stars)):
            return None
        expressions = [syntax.find_output(select, item["expression"]) or item["expression"] for item in items]
        if syntax.is_ordered_by_all(select):
            items, expressions = items * len(select["select_list"]), select["select_list"]
        order = source.find_order(items, expressions)
        return None if order is None else (order, row_count + offset)

    def _replace_table(self, table: Node, placeholder: str, names: Sequence[str]) -> None:
        scan = _build_table(placeholder, table["alias"] or next(self._unique_names), names)
        if not table["alias"]:  # DuckDB numbers the subqueries that have no alias.
            scan = syntax.build_subquery_table(syntax.build_select(scan), {})
        syntax.replace_node(table, scan | {"sample": table.get("sample")})


def _list_join_types(nodes: Sequence[Node]) -> set[str]:
    """Include those into which DuckDB may turn a subquery, or an outer join with a test for NULL."""
    join_types = {
        node.get("join_type", "SEMI") for node in nodes if "join_type" in node or "subquery_type" in node
    }
    if join_types - {"INNER"} and any(node.get("type") in _NULL_TESTS for node in nodes):
        join_types.add("ANTI")
    return join_types


def _build_table(name: str, alias: str, column_names: Sequence[str]) -> Node:
    return syntax.parse_template(f"FROM {name}")["from_table"] | {
        "alias": alias,
        "column_name_alias": list(column_names),
    }


def _list_implied_conditions(condition: Node, converter: ValueConverter) -> list[Value]:
    """Return `a OR c` for `(a AND b) OR (c AND d)`, if only `a` and `c` can be converted."""
    branches = [
        syntax.build_conjunction(list(filter(converter.find_value, syntax.split_conjunction(branch))))
        for branch in syntax.split_conjunction(condition, "OR")
    ]
    implied = syntax.build_conjunction(list(filter(None, branches)), "OR") if all(branches) else None
    # Anything but a comparison of plain operands could fail on a row that `b` and `d` exclude.
    is_safe = all(
        node.get("class") not in ("CAST", "FUNCTION") or is_constant(converter.find_value(node) or Call(""))
        for node in syntax.walk_tree(implied)
    )
    return list(converter.find_values([implied]) or ()) if implied and is_safe else []


def _find_row_count(node: Node | None) -> int | None:
    """Evaluate a literal, a cast of one to an integer, as for a parameter, or a sum."""
    match node:
        case {"function_name": "+", "arguments": [{"expression": left}, {"expression": right}]}:
            counts = [count for item in (left, right) if (count := _find_row_count(item)) is not None]
            return sum(counts) if len(counts) == 2 else None
        case {"class": "CAST", "child": {"literal": {"text": text}}, "type_expr": {"type_name": name}}:
            return int(text) if text.isdecimal() and "INT" in name.upper() else None
    return syntax.find_integer(node)


def _is_correlated(nodes: Sequence[Node]) -> bool:
    """A correlated query that this misses fails to bind, so that its step is declined."""
    aliases = {fold_case(node["alias"]) for node in nodes if "column_name_alias" in node}
    paths = [node["column_names"] for node in nodes if node.get("class") == "COLUMN_REF"]
    return any(len(path) > 1 and fold_case(path[0]) not in aliases for path in paths)
