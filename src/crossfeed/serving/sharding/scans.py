"""Finds the tables of a query that query nodes can compute shard by shard."""

import re
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any

from crossfeed.model.schema import Column
from crossfeed.model.types import get_carried_type
from crossfeed.serving.sharding import syntax
from crossfeed.serving.sql.access import Node
from crossfeed.serving.sql.functions import CLOCK_FUNCTIONS, CLOCK_KEYWORDS, VALUE_KEYWORDS, FunctionClasses
from crossfeed.serving.sql.lexer import fold_case
from crossfeed.serving.store.tables import VIEW_SCHEMA

STATE_TYPE = "AGGREGATE_STATE"
# A cast to text and back does not restore these.
_UNCARRIED_TYPES = ("UNION(", "VARIANT", "TUPLE(", '"NULL"', "GEOMETRY", "TYPE")
_PRESERVING_JOIN_TYPES = {"left": ("INNER", "LEFT", "SEMI", "ANTI"), "right": ("INNER", "RIGHT")}


@dataclass(frozen=True)
class Scan:
    """A view, or a filter and projection of one. Its rows are the union of its rows on each shard.

    Attributes:
        table: The node in the FROM clause.
        columns: By name in folded case.
        is_preserved: Each row of the FROM clause comes from one row of the scan, whatever other rows the
            scan has. So it is neither sampled nor padded with NULLs by an outer join.
        foreign_names: Names that another table of the join may supply, although the scan has such a column.
    """

    view_name: str
    table: Node
    columns: dict[str, Column]
    is_preserved: bool = True
    foreign_names: frozenset[str] = frozenset()

    def may_be_row_reference(self, node: Node) -> bool:
        """Return whether `node` names the scan itself, which gives its row as a struct."""
        name, alias = "".join(syntax.get_column_path(node)[-1:]), fold_case(self.table["alias"])
        return (name == alias if alias else name.startswith("unnamed_subquery")) and name not in self.columns


class ScanFinder:
    """Analyzes one query, whose references to views all have the schema's name.

    `bind_query` is that of `FragmentRunner`. `root` is the whole query.
    """

    def __init__(
        self,
        bind_query: Callable[[str], list[Column] | None],
        view_columns: Mapping[str, Sequence[Column]],
        functions: FunctionClasses,
        root: Node,
    ) -> None:
        self.functions = functions
        self.bind_query = bind_query
        self._view_columns = view_columns
        self._clock_keywords = _find_clock_keywords(root, view_columns)

    def list_scans(self, table: Node) -> Iterator[Scan]:
        """Yield the scans that the FROM clause `table` joins."""
        if table["type"] != "JOIN":
            if scan := self.find_scan(table):
                yield replace(scan, is_preserved=not table.get("sample"))
            return
        is_plain = table["ref_type"] in ("REGULAR", "CROSS") and not table.get("sample")
        for side, other_side in (("left", "right"), ("right", "left")):
            others = list(syntax.walk_tree(table[other_side], syntax.is_query))
            is_preserved = is_plain and table["join_type"] in _PRESERVING_JOIN_TYPES[side]
            is_preserved &= not any(node.get("ref_type") == "NATURAL" for node in others)
            names = [
                name for node in others for name in (node.get("alias", ""), *node.get("using_columns", ()))
            ]
            if (side == "right") != (table["join_type"] == "RIGHT"):
                names += table["using_columns"]
            for scan in self.list_scans(table[side]):
                yield replace(
                    scan,
                    is_preserved=scan.is_preserved and is_preserved,
                    foreign_names=scan.foreign_names | set(map(fold_case, names)),
                )

    def find_scan(self, table: Node) -> Scan | None:
        columns: Sequence[Column] | None = None
        if table["type"] == "BASE_TABLE" and table["qualified_name"]["path"][:-1] == [VIEW_SCHEMA]:
            view_name = table["table_name"]
            columns = None if table["column_name_alias"] else self._view_columns[view_name]
        elif table["type"] == "SUBQUERY" and self._is_row_wise(query := table["subquery"]["node"]):
            inner = self.find_scan(query["from_table"])
            expressions = [query["select_list"], query.get("where_clause")]
            if not inner or inner.table.get("sample") or not self.is_shippable(expressions, inner):
                return None
            view_name = inner.view_name
        else:
            return None
        if columns is None:
            columns = self.bind_query(syntax.format_query(syntax.build_select(table)))
            is_subquery = table["type"] == "SUBQUERY"
            if columns is None or (is_subquery and not all(is_carried(item.type) for item in columns)):
                return None
        return Scan(view_name, table, {fold_case(column.name): column for column in columns})

    def is_shippable(self, expressions: Any, scan: Scan) -> bool:
        """Return whether every query node evaluates `expressions` over `scan` as the gateway would."""
        return self.is_stable(expressions, scan) and not any(
            node.get("type") in ("BASE_TABLE", "COLLATE", "SHOW_REF")
            or node.get("export_state")
            or node.get("sample")
            or (is_query and not self._is_row_wise(node))
            or not scan.foreign_names.isdisjoint(syntax.get_column_path(node)[:1])
            # In a join, another table's column takes precedence over the scan's row.
            or (
                bool(scan.foreign_names)
                and (_depends_on_column_order(node) or scan.may_be_row_reference(node))
            )
            for node in syntax.walk_tree(expressions)
            for is_query in [syntax.is_query(node)]
        )

    def is_stable(self, tree: Any, scan: Scan) -> bool:
        """Return whether `tree` depends only on its input rows, the time zone and the transaction's clock."""
        keywords = VALUE_KEYWORDS - scan.columns.keys()
        return not any(
            syntax.get_function_name(node) in self.functions.unstable
            or not keywords.isdisjoint(syntax.get_column_path(node)[-1:])
            for node in syntax.walk_tree(tree)
            if not self.is_clock(node)
        )

    def is_clock(self, node: Node) -> bool:
        """Return whether `node` reads the time at which the transaction began."""
        if node.get("class") == "COLUMN_REF":
            return ".".join(syntax.get_column_path(node)) in self._clock_keywords
        return syntax.get_function_name(node) in CLOCK_FUNCTIONS

    def is_aggregate(self, node: Node) -> bool:
        return syntax.get_function_name(node) in self.functions.aggregates

    def combines_rows(self, tree: Any) -> bool:
        """Return whether `tree` has an aggregate or a window. One in a subquery may belong to `tree`."""
        return any(
            self.is_aggregate(node) or node.get("class") == "WINDOW" for node in syntax.walk_tree(tree)
        )

    def _is_row_wise(self, query: Node) -> bool:
        return (
            query["type"] == "SELECT_NODE"
            and not (query["modifiers"] or query["cte_map"]["map"] or is_grouped(query))
            and not (query.get("qualify") or query.get("sample"))
            and not self.combines_rows(query["select_list"])
        )


def is_grouped(query: Node) -> bool:
    """Return whether `query` has GROUP BY or HAVING."""
    return bool(query["group_sets"] or query.get("having") or is_grouped_by_all(query))


def is_grouped_by_all(query: Node) -> bool:
    return bool(query["aggregate_handling"] == "FORCE_AGGREGATES")


def is_carried(sql_type: str) -> bool:
    """Return whether the gateway can restore a value of `sql_type` from the type's name and its text."""
    return not any(name in sql_type for name in (*_UNCARRIED_TYPES, STATE_TYPE))


def build_carried_value(value_sql: str, sql_type: str) -> str:
    """Return the expression that converts a value of `sql_type` for sending as a flat Arrow column."""
    return _build_casts(value_sql, _replace_nested_json(sql_type), get_carried_type(sql_type))


def build_restored_value(value_sql: str, sql_type: str) -> str:
    return _build_casts(value_sql, _replace_nested_json(sql_type), sql_type)


def _build_casts(value_sql: str, *sql_types: str) -> str:
    return "::".join([value_sql, *dict.fromkeys(sql_types)])


def _replace_nested_json(sql_type: str) -> str:
    """DuckDB cannot read back the text of a list of JSON values that has a NULL."""
    return re.sub(r"""("[^"]*"|'[^']*')|\bJSON(?=[\[,)])""", lambda match: match[1] or "VARCHAR", sql_type)


def _find_clock_keywords(root: Node, view_columns: Mapping[str, Sequence[Column]]) -> set[str]:
    """Return the keywords that occur only as references, so that no column, field or alias shadows them."""
    reference_counts = Counter(".".join(syntax.get_column_path(node)) for node in syntax.walk_tree(root))
    return {
        keyword
        for keyword in reference_counts.keys() & CLOCK_KEYWORDS
        if len(re.findall(rf"(?i)\b{keyword}\b", repr([root, view_columns]))) == reference_counts[keyword]
    }


def _depends_on_column_order(node: Node) -> bool:
    return node.get("class") == "POSITIONAL_REFERENCE" or (node.get("class") == "STAR" and node["columns"])
