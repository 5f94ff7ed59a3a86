"""Moves the grouping of a SELECT into the scan of one of its sources.

If the scan sees all rows and applies all conditions, it computes the final groups, and the SELECT stops
grouping. Otherwise it computes partial groups, by the SELECT's keys and by every other column that is used
outside an aggregate. The rest of the SELECT cannot tell the rows of such a group apart, so a join or a
residual condition keeps, drops or repeats all of them. The SELECT then merges the partial aggregates.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from crossfeed.model.names import fold_case
from crossfeed.model.types import quote_identifier
from crossfeed.serving.planning.partial_aggregates import (
    DUPLICATE_INSENSITIVE_AGGREGATES,
    needs_summaries,
    split_call,
)
from crossfeed.serving.planning.plan import AggregateCall, ScanRequest
from crossfeed.serving.planning.sources import Source
from crossfeed.serving.planning.values import is_constant
from crossfeed.serving.scan_requests import Value
from crossfeed.serving.sql import syntax
from crossfeed.serving.sql.syntax import Node


class _SplitAggregate(NamedTuple):
    """The call `node` equals `merge_template` over the columns that hold `parts`."""

    node: Node
    merge_template: str
    parts: tuple[AggregateCall, ...]


class GroupPusher:
    """`select` has only the conditions that the scan of `source` does not apply."""

    def __init__(self, select: Node, source: Source, unique_names: Iterator[str]) -> None:
        self._select = select
        self._source = source
        self._unique_names = unique_names
        self._outputs = syntax.list_output_clauses(select)
        self._nodes = list(
            syntax.walk_tree(self._outputs, lambda node: syntax.is_query(node) or self._is_call(node))
        )
        self._calls = list(filter(self._is_call, self._nodes))

    def push_groups(
        self, sees_all_rows: bool, allows_summaries: bool
    ) -> tuple[ScanRequest, list[str]] | None:
        """Rewrite the SELECT, and return the scan's request and column names. None changes nothing."""
        select, source = self._select, self._source
        if (key_nodes := self._find_key_nodes()) is None:
            return None
        key_values = [source.converter.find_value(node) for node in key_nodes]
        column_names = [name for node in key_nodes if (name := source.find_column_name(node))]
        computed_keys = {
            value: next(self._unique_names)
            for node, value in zip(key_nodes, key_values, strict=True)
            if value
            and not source.find_column_name(node)
            and (not is_constant(value) or source.find_used_names(node) != [])
        }
        key_uses = self._find_key_uses(computed_keys)
        has_extra_rows = bool(source.is_joined or select.get("where_clause"))
        # The query is valid, so any other name of a column then means something else, such as an alias.
        has_all_keys = all(key_values) and not has_extra_rows and not self._has_implicit_keys()
        has_final_keys = (
            has_all_keys
            and len(select["group_sets"]) <= 1
            and bool(key_nodes) == bool(column_names or computed_keys)
            and all(node.get("type") != "GROUPING_FUNCTION" for node in self._nodes)
        )
        is_final = sees_all_rows and has_final_keys
        is_summarized = allows_summaries and has_final_keys and not is_final and self._needs_summaries()
        if (aggregates := self._split_aggregates(is_final, is_summarized)) is None:
            return None
        if not has_all_keys:
            replaced = [*(item.node for item in aggregates), *(node for node, _ in key_uses)]
            clauses = [self._outputs, select.get("where_clause"), select["from_table"]]
            used_names = source.find_used_names(clauses, [*replaced, *syntax.list_output_references(select)])
            if used_names is None:
                return None
            column_names = used_names
        elif len(aggregates) < len(self._calls):
            if (
                used_names := source.find_used_names(self._calls, [item.node for item in aggregates])
            ) is None:
                return None
            column_names += used_names

        parts = {part: next(self._unique_names) for item in aggregates for part in item.parts}
        for node, name in key_uses:
            syntax.replace_expression(node, syntax.build_column(name))
        for node, merge_template, node_parts in aggregates:
            merge_sql = merge_template.format(*(quote_identifier(parts[part]) for part in node_parts))
            syntax.replace_expression(node, syntax.parse_expression(merge_sql))
        if is_final:
            select.update(group_expressions=[], group_sets=[], aggregate_handling="STANDARD_HANDLING")
            select.update(where_clause=select.get("having"), having=None)
        columns = dict(source.columns[name] for name in column_names)
        columns |= {name: value for value, name in computed_keys.items()}
        request = ScanRequest(
            source.view_name,
            tuple(source.conditions),
            tuple(columns.values()),
            "groups" if is_final else "summarized groups" if is_summarized else "partial groups",
            tuple(parts),
            has_extra_rows=has_extra_rows,
        )
        return request, [*columns, *parts.values()]

    def _is_call(self, node: Node) -> bool:
        return syntax.get_function_name(node) in self._source.functions.aggregates

    def _combines_rows(self, tree: object) -> bool:
        return any(self._is_call(node) or node.get("class") == "WINDOW" for node in syntax.walk_tree(tree))

    def _find_key_nodes(self) -> list[Node] | None:
        """Return the expressions that the SELECT groups by, or None if a scan cannot group for it."""
        select, source, items = self._select, self._source, self._select["select_list"]
        distinct = syntax.find_modifier(select, "DISTINCT_MODIFIER")
        if syntax.is_grouped_by_all(select):
            keys = [
                item for item in items if not self._combines_rows(item) and source.find_used_names(item) != []
            ]
            # With neither an aggregate nor a column, GROUP BY ALL leaves the rows as they are.
            if not self._calls and not any(map(source.find_column_name, items)):
                return None
        elif self._calls or syntax.is_grouped(select):
            keys = [
                node if source.find_column_name(node) else self._resolve_key(node)
                for node in select["group_expressions"]
            ]
        elif distinct and not distinct["distinct_on_targets"] and not self._combines_rows(self._outputs):
            keys = items
        else:
            return None
        return keys if self._has_plain_expressions() else None

    def _resolve_key(self, node: Node) -> Node:
        """In a join, a name may be another table's column, which takes precedence over an alias."""
        is_ambiguous = self._source.is_joined and node["class"] == "COLUMN_REF"
        return node if is_ambiguous else syntax.find_output(self._select, node) or node

    def _has_plain_expressions(self) -> bool:
        functions, references = (
            self._source.functions,
            set(map(id, syntax.list_output_references(self._select))),
        )
        for node in self._nodes:
            if node.get("class") in ("STAR", "POSITIONAL_REFERENCE") and id(node) not in references:
                return False
            if syntax.get_function_name(node) in functions.unnesting:
                return False
            if syntax.reads_text(node) and not all(
                item["name"] or item["expression"]["class"] == "COLUMN_REF" for item in node["arguments"]
            ):
                return False
            # An aggregate of outer columns in a correlated subquery belongs to this SELECT.
            inner_calls = list(filter(self._is_call, syntax.walk_tree(node))) if syntax.is_query(node) else []
            if inner_calls and self._source.find_used_names(inner_calls) != []:
                return False
        names = map(syntax.get_function_name, syntax.walk_tree(self._select | {"cte_map": None}))
        return functions.volatile.isdisjoint(names)

    def _has_implicit_keys(self) -> bool:
        """GROUP BY ALL also groups by the columns next to an aggregate, and DISTINCT can sort by others."""
        select = self._select
        if syntax.is_grouped_by_all(select):
            clauses = [select.get("having"), *filter(self._combines_rows, select["select_list"])]
        else:
            clauses = [] if self._calls or syntax.is_grouped(select) else select["modifiers"]
        return (
            self._source.find_used_names(clauses, [*self._calls, *syntax.list_output_references(select)])
            != []
        )

    def _find_key_uses(self, names_by_key: dict[Value, str]) -> list[tuple[Node, str]]:
        uses = []

        def record_use(node: Node) -> bool:
            value = self._source.converter.find_value(node) if "class" in node else None
            if value and value in names_by_key and not self._source.find_column_name(node):
                uses.append((node, names_by_key[value]))
                return True
            hides_column = node.get("class") == "LAMBDA" and self._source.find_used_names(node["lhs"]) != []
            return (
                syntax.is_query(node) or self._is_call(node) or (hides_column and not syntax.is_arrow(node))
            )

        for _ in syntax.walk_tree(self._outputs if names_by_key else [], record_use):
            pass
        return uses

    def _needs_summaries(self) -> bool:
        calls = list(filter(None, map(self._convert_call, self._calls)))
        return len(calls) == len(self._calls) and needs_summaries(calls)

    def _split_aggregates(self, is_final: bool, is_summarized: bool) -> Sequence[_SplitAggregate] | None:
        """A call that ignores duplicates may stay in the SELECT. Its columns then become keys."""
        aggregates = []
        for node in self._calls:
            call = self._convert_call(node)
            if call and is_summarized and call.is_summarized:
                aggregates.append(_SplitAggregate(node, "max({})", (call,)))
            elif call and (split := ("{}", (call,)) if is_final else split_call(call)):
                aggregates.append(_SplitAggregate(node, *split))
            elif is_final or not (node["distinct"] or (self._source.is_joined and _ignores_duplicates(node))):
                return None
        return aggregates

    def _convert_call(self, node: Node) -> AggregateCall | None:
        converter, items = self._source.converter, node["order_bys"]["orders"]
        arguments = converter.find_values([item["expression"] for item in node["arguments"]])
        condition = converter.find_value(node["filter"]) if node.get("filter") else None
        order = self._source.find_order(items, [item["expression"] for item in items])
        if arguments is None or order is None or (node.get("filter") and not condition):
            return None
        if syntax.get_column_path(node) or any(item["name"] for item in node["arguments"]):
            return None
        name = fold_case(node["function_name"])
        return AggregateCall(name, arguments, condition, node["distinct"], order, node["export_state"])


def _ignores_duplicates(node: Node) -> bool:
    return syntax.get_function_name(node) in DUPLICATE_INSENSITIVE_AGGREGATES and len(node["arguments"]) == 1
