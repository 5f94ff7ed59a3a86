"""Prepares a query for planning, so that its parts keep their meaning when they are moved or rewritten."""

import copy
import itertools
import re
from collections.abc import Collection, Iterator, Mapping, Sequence

from crossfeed.model.names import fold_case
from crossfeed.model.schema import Column
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.planning.sources import SourceFinder
from crossfeed.serving.sql import syntax
from crossfeed.serving.sql.functions import CLOCK_FUNCTIONS, CLOCK_KEYWORDS
from crossfeed.serving.sql.syntax import VIEW_SCHEMA, Node

_MODIFIER_TYPES = ("DISTINCT_MODIFIER", "ORDER_MODIFIER", "LIMIT_MODIFIER")
_NEGATIVE_ZERO = re.compile(r"-[0.]+(?:[eE].*)?")


class QueryNormalizer:
    """Changes the query `root` in place."""

    def __init__(
        self, root: Node, finder: SourceFinder, view_names: Collection[str], unique_names: Iterator[str]
    ) -> None:
        self._root = root
        self._finder = finder
        self._view_names = {fold_case(name): name for name in view_names}
        self._unique_names = unique_names
        self._used_ctes: dict[str, Node] = {}
        self._resolved_nodes = syntax.NodeSet()

    def fix_expressions(self, aggregate_names: Collection[str]) -> None:
        nodes = list(syntax.walk_tree(self._root))
        queries = list(filter(syntax.is_query, nodes))
        fix_column_names(queries, self._root)
        self._remove_schema_qualifiers(nodes)
        for node, key in itertools.product(reversed(nodes), ("where_clause", "condition")):
            if node.get(key):
                node[key] = _factor_condition(node[key])
        for node in nodes if any(map(_is_negative_zero, nodes)) else ():
            # DuckDB would merge two aggregates that differ only in the sign of a constant zero.
            if syntax.get_function_name(node) in aggregate_names and any(
                map(_is_negative_zero, syntax.walk_tree(node))
            ):
                conditions = [*syntax.split_conjunction(node.get("filter")), syntax.parse_expression("true")]
                node["filter"] = syntax.build_conjunction(conditions)
        for query in queries:
            _share_grouped_subqueries(query)
            nest_repeated_modifiers(query)

    def resolve_tables(self) -> dict[str, Node]:
        """Return the entry of each remaining CTE, by its new name."""
        self._resolve_tables(self._root, {})
        return self._used_ctes

    def _remove_schema_qualifiers(self, nodes: list[Node]) -> None:
        """`public.freight.tier` would not refer to the subquery that replaces the view."""
        for node in nodes:
            path = syntax.get_column_path(node) if node.get("class") == "COLUMN_REF" else []
            if len(path) > 2 and path[0] == VIEW_SCHEMA and path[1] in self._view_names:
                table_names = (item.get("alias") or item.get("key") for item in nodes if "class" not in item)
                if any(isinstance(name, str) and fold_case(name) in path[:2] for name in table_names):
                    raise SqlError(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        f"another table of the query is also named {path[1]}",
                        f"give {VIEW_SCHEMA}.{path[1]} an alias, and use that for its columns",
                    )
                del node["column_names"][0]

    def _resolve_tables(self, node: Node, ctes: Mapping[str, Node]) -> None:
        """Qualify views, name each CTE uniquely, and inline the CTEs that are sources.

        After that, a part of the query means the same wherever it is moved. `ctes` are the entries in scope.
        """
        if not self._resolved_nodes.add_node(node):
            return
        if node.get("type") == "BASE_TABLE":
            self._resolve_table(node, ctes)
            return
        entries = node["cte_map"]["map"] if syntax.is_query(node) else []
        for entry in entries:
            name, query = fold_case(entry["key"]), entry["value"]["query_node"]
            entry["key"] = next(self._unique_names)
            if query["type"] == "RECURSIVE_CTE_NODE":
                query["own_entry"] = (name, entry)
            self._resolve_tables(query, ctes)
            ctes = {**ctes, name: entry}
        name, own_entry = node.pop("own_entry", ("", None))
        if own_entry:
            node["cte_name"] = own_entry["key"]
        for child in syntax.list_children(node | {"cte_map": None}):
            is_recursive_branch = own_entry and child is node["right"]
            self._resolve_tables(child, {**ctes, name: own_entry} if is_recursive_branch else ctes)
        entries[:] = [entry for entry in entries if entry["key"] in self._used_ctes]

    def _resolve_table(self, table: Node, ctes: Mapping[str, Node]) -> None:
        *qualifiers, name = map(fold_case, table["qualified_name"]["path"])
        alias = table["alias"] or table["table_name"]
        if not qualifiers and (entry := ctes.get(name)):
            query, names = entry["value"]["query_node"], table["column_name_alias"]
            aliases = {"alias": alias, "column_name_alias": names + entry["value"]["aliases"][len(names) :]}
            if self._finder.find_source(inlined := syntax.build_subquery_table(query, table | aliases)):
                syntax.replace_node(table, copy.deepcopy(inlined))
                return
            self._used_ctes[entry["key"]] = entry
            path = [entry["key"]]
        elif qualifiers in ([], [VIEW_SCHEMA]) and name in self._view_names:
            path = [VIEW_SCHEMA, self._view_names[name]]
        else:
            return
        table.update(alias=alias, schema_name="".join(path[:-1]), table_name=path[-1])
        table["qualified_name"]["path"] = path


def fix_column_names(queries: list[Node], root: Node | None) -> None:
    """Make explicit what depends on an expression's text, which may be rewritten. `root` gets no aliases."""
    for query in queries:
        order = syntax.find_modifier(query, "ORDER_MODIFIER")
        if order and query["type"] == "SET_OPERATION_NODE":
            for item, select in itertools.product(order["orders"], _list_operands(query)):
                outputs = [output | {"alias": ""} for output in select["select_list"]]
                if item["expression"] in outputs and _is_rewritable(item["expression"]):
                    item["expression"] = syntax.parse_expression(str(outputs.index(item["expression"]) + 1))
        for output in query.get("select_list", ()) if query is not root else ():
            if not output["alias"] and _is_rewritable(output):
                output["alias"] = syntax.format_expression(output)


def list_clock_nodes(root: Node, view_columns: Mapping[str, Sequence[Column]]) -> list[Node]:
    """Return the nodes that read the time at which the transaction began."""
    nodes = list(syntax.walk_tree(root))
    clocks = [node for node in nodes if syntax.get_function_name(node) in CLOCK_FUNCTIONS]
    references = [(".".join(syntax.get_column_path(node)), node) for node in nodes if "column_names" in node]
    for keyword in sorted(CLOCK_KEYWORDS & {name for name, _ in references}):
        uses = [node for name, node in references if name == keyword]
        # If it occurs only as a reference, no column, field or alias hides it.
        if len(re.findall(rf"(?i)\b{keyword}\b", repr([root, view_columns]))) == len(uses):
            clocks += uses
    return clocks


def _is_negative_zero(node: Node) -> bool:
    is_negation = node.get("function_name") == "-" and len(node["arguments"]) == 1
    operand = node["arguments"][0]["expression"] if is_negation else node
    text = operand.get("child", operand).get("literal", {}).get("text", "")
    return bool(_NEGATIVE_ZERO.fullmatch("-" * is_negation + text))


def _is_rewritable(expression: Node) -> bool:
    return expression["class"] not in ("COLUMN_REF", "CONSTANT", "POSITIONAL_REFERENCE") and not any(
        node.get("class") == "STAR" or syntax.get_function_name(node) in ("unlist", "unnest")
        for node in syntax.walk_tree(expression, syntax.is_query)
    )


def _factor_condition(condition: Node) -> Node | None:
    """Turn `(a AND b) OR (a AND c)` into `a AND (b OR c)`, so that `a` can be a filter or a join's key."""
    factors = []
    for conjunct in syntax.split_conjunction(condition):
        branches = list(map(syntax.split_conjunction, syntax.split_conjunction(conjunct, "OR")))
        common = [
            part
            for part in branches[0]
            if len(branches) > 1 and all(part in branch for branch in branches) and not _has_named_call(part)
        ]
        rests = [
            syntax.build_conjunction([part for part in branch if part not in common]) for branch in branches
        ]
        rest = syntax.build_conjunction(list(filter(None, rests)), "OR")
        factors += [*common, rest] if rest and all(rests) else common
    return syntax.build_conjunction(factors)


def _has_named_call(expression: Node) -> bool:
    """Such a call may be volatile, as an operator never is."""
    return any(
        "function_name" in node and not node.get("is_operator") for node in syntax.walk_tree(expression)
    )


def nest_repeated_modifiers(query: Node) -> None:
    """DuckDB would format `(... LIMIT 2) OFFSET 1` without the parentheses."""
    ranks = [_MODIFIER_TYPES.index(modifier["type"]) for modifier in query["modifiers"]]
    if start := next((index for index in range(1, len(ranks)) if ranks[index] <= ranks[index - 1]), 0):
        table = syntax.build_subquery_table(query | {"modifiers": query["modifiers"][:start]}, {})
        syntax.replace_node(query, syntax.build_select(table) | {"modifiers": query["modifiers"][start:]})
        nest_repeated_modifiers(query)


def _share_grouped_subqueries(query: Node) -> None:
    """Make equal subqueries one object. DuckDB matches them to GROUP BY only if they are rewritten alike."""

    def list_subqueries(*keys: str) -> list[Node]:
        nodes = syntax.walk_tree([query.get(key) for key in keys], syntax.is_query)
        return [node for node in nodes if node.get("class") == "SUBQUERY"]

    for grouped in list_subqueries("group_expressions"):
        for node in list_subqueries("group_expressions", "select_list", "having", "qualify", "modifiers"):
            if node["subquery"] == grouped["subquery"]:
                node["subquery"] = grouped["subquery"]


def _list_operands(query: Node) -> list[Node]:
    """Return the SELECTs of a set operation whose columns are at the positions of the result's."""
    if query["type"] != "SET_OPERATION_NODE":
        return [query]
    children = query["children"][: 1 if query["setop_type"] == "UNION_BY_NAME" else None]
    return [select for child in children for select in _list_operands(child)]
