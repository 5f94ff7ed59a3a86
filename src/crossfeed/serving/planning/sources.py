"""Finds the tables of a query that one scan can compute: a view, or a filter and a projection of one."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

from crossfeed.model.names import fold_case
from crossfeed.model.plan import InputColumn
from crossfeed.model.schema import Column
from crossfeed.model.types import quote_identifier
from crossfeed.serving.planning.plan import SortValue, format_value
from crossfeed.serving.planning.values import (
    MAX_REPEATED_LENGTH,
    ValueConverter,
    build_constant,
    escape_braces,
    is_constant,
)
from crossfeed.serving.scan_requests import Call, Value
from crossfeed.serving.sql import syntax
from crossfeed.serving.sql.functions import FunctionClasses
from crossfeed.serving.sql.syntax import VIEW_SCHEMA, Node

_PRESERVING_JOIN_TYPES = {"left": ("INNER", "LEFT", "SEMI", "ANTI"), "right": ("INNER", "RIGHT")}
# The joins in which a row of this side has no effect unless it has a match.
_FILTERING_JOIN_TYPES = {"left": ("INNER", "RIGHT", "SEMI"), "right": ("INNER", "LEFT", "SEMI", "ANTI")}


@dataclass
class Source:
    """The node `table` of a FROM clause, which has the rows of the view that pass `conditions`.

    Attributes:
        columns: The name and the value of each column, by the name in folded case.
        table_aliases: Those of the whole query. A path that starts with one may be an outer table's column.
        is_preserved: Each row of the FROM clause comes from one row of the source, whatever other rows the
            source has. So it is neither sampled nor padded with NULLs by an outer join.
        foreign_names: Names that another table of the join may supply, although the source has such a column.
        filtering_joins: The joins whose condition a row must pass to have any effect.
    """

    view_name: str
    table: Node
    columns: dict[str, tuple[str, Value]]
    conditions: list[Value]
    functions: FunctionClasses
    table_aliases: frozenset[str]
    is_preserved: bool = True
    is_joined: bool = False
    foreign_names: frozenset[str] = frozenset()
    filtering_joins: list[Node] = field(default_factory=list)

    def __post_init__(self) -> None:
        self.alias = fold_case(self.table["alias"])
        self.converter = ValueConverter(self.resolve_column, self.functions.not_row_wise)

    def resolve_column(self, node: Node) -> Value | None:
        if node["class"] == "POSITIONAL_REFERENCE" and not self.is_joined:
            return list(self.columns.values())[node["index"] - 1][1]
        path = syntax.get_column_path(node) if node["class"] == "COLUMN_REF" else []
        if not path or path[0] in self.foreign_names:
            return None
        if path == [self.alias] and self.alias not in self.columns and not self.is_joined:
            names, values = zip(*self.columns.values(), strict=True)
            fields = (
                f"{escape_braces(quote_identifier(name))} := {{{index}}}" for index, name in enumerate(names)
            )
            return Call(f"struct_pack({', '.join(fields)})", values)
        index = int(len(path) > 1 and path[0] == self.alias and path[1] in self.columns)
        if path[index] not in self.columns or (not index and len(path) > 1 and path[0] in self.table_aliases):
            return None
        _, value = self.columns[path[index]]
        for name in node["column_names"][index + 1 :]:
            value = Call(f"({{0}}).{escape_braces(quote_identifier(name))}", (value,))
        return value

    def find_column_name(self, node: Node) -> str | None:
        """Return the key in `columns` of the column that `node` is a plain reference to."""
        *qualifiers, name = syntax.get_column_path(node) if node["class"] == "COLUMN_REF" else [""]
        return name if qualifiers in ([], [self.alias]) and name in self.columns else None

    def find_order(self, items: Sequence[Node], expressions: Sequence[Node]) -> tuple[SortValue, ...] | None:
        """Convert the ORDER BY `items`, with `expressions` in place of theirs."""
        if any(node["class"] == "POSITIONAL_REFERENCE" for node in expressions):
            return None  # In a query's ORDER BY, `#2` is an output and not a column of the source.
        values = self.converter.find_values(expressions)
        if values is None or any(map(is_constant, values)):
            return None
        return tuple(
            SortValue(value, item["type"] == "DESCENDING", item["null_order"].endswith("FIRST"))
            for item, value in zip(items, values, strict=True)
        )

    def find_used_names(self, tree: Any, skipped_nodes: Sequence[Node] = ()) -> list[str] | None:
        """Return the keys of the columns that `tree` may use, or None if it may use whole rows."""
        skipped = {id(self.table), *map(id, skipped_nodes)}
        for node in syntax.walk_tree(tree, lambda node: id(node) in skipped or syntax.is_query(node)):
            if node.get("class") in ("STAR", "POSITIONAL_REFERENCE") and id(node) not in skipped:
                return None
            if node.get("type") == "JOIN" and (node["ref_type"] == "NATURAL" or node["alias"]):
                return None
        names: set[str] = set()
        for node in syntax.walk_tree(tree, lambda node: id(node) in skipped):
            path = [] if id(node) in skipped else syntax.get_column_path(node)
            star_name = fold_case(node.get("relation_name", ""))
            if self._may_be_alias(star_name) or (
                path and path[-1] not in self.columns and self._may_be_alias(path[-1])
            ):
                return None
            names.update(path, [star_name], map(fold_case, node.get("using_columns", ())))
        return [name for name in self.columns if name in names]

    def _may_be_alias(self, name: str) -> bool:
        return name == self.alias if self.alias else name.startswith("unnamed_subquery")


class SourceFinder:
    """References to views must have the schema's name. `may_flatten` tells whether a subquery can be one."""

    def __init__(
        self,
        view_columns: Mapping[str, Sequence[Column]],
        functions: FunctionClasses,
        table_aliases: frozenset[str],
        may_flatten: Callable[[Node], bool],
    ) -> None:
        self._table_aliases = table_aliases
        self._view_columns = view_columns
        self._functions = functions
        self._may_flatten = may_flatten

    def list_sources(self, table: Node) -> Iterator[Source]:
        """Yield the sources that the FROM clause `table` joins."""
        if table["type"] != "JOIN":
            if source := self.find_source(table):
                yield source
            return
        is_plain = table["ref_type"] in ("REGULAR", "CROSS") and not table.get("sample")
        for side, other_side in (("left", "right"), ("right", "left")):
            others = list(syntax.walk_tree(table[other_side], syntax.is_query))
            has_natural_join = any(node.get("ref_type") == "NATURAL" for node in others)
            names = [
                name for node in others for name in (node.get("alias", ""), *node.get("using_columns", ()))
            ]
            if (side == "right") != (table["join_type"] == "RIGHT"):
                names += table["using_columns"]
            for source in self.list_sources(table[side]):
                source.is_preserved &= is_plain and not has_natural_join
                if source.is_preserved and table["join_type"] in _FILTERING_JOIN_TYPES[side]:
                    source.filtering_joins.append(table)
                source.is_preserved &= table["join_type"] in _PRESERVING_JOIN_TYPES[side]
                source.is_joined = True
                source.foreign_names |= set(map(fold_case, names))
                yield source

    def find_source(self, table: Node) -> Source | None:
        columns: list[tuple[str, Value]] | None
        if is_view(table):
            view_name, conditions = table["table_name"], []
            columns = [(column.name, InputColumn(0, column.name)) for column in self._view_columns[view_name]]
        elif table["type"] == "SUBQUERY" and _is_row_wise(query := table["subquery"]["node"]):
            inner = self.find_source(query["from_table"]) if self._may_flatten(table) else None
            if not (inner and inner.is_preserved):
                return None
            added_conditions = inner.converter.find_values(
                syntax.split_conjunction(query.get("where_clause"))
            )
            if added_conditions is None or (columns := _convert_outputs(query, inner)) is None:
                return None
            view_name, conditions = inner.view_name, [*inner.conditions, *added_conditions]
        else:
            return None
        for index, name in enumerate(table["column_name_alias"][: len(columns)]):
            columns[index] = (name, columns[index][1])
        columns_by_name = {fold_case(name): (name, value) for name, value in columns}
        if len(columns_by_name) < len(columns):
            return None
        is_preserved = not table.get("sample")
        return Source(
            view_name, table, columns_by_name, conditions, self._functions, self._table_aliases, is_preserved
        )


def is_view(table: Node) -> bool:
    return table.get("type") == "BASE_TABLE" and table["qualified_name"]["path"][:-1] == [VIEW_SCHEMA]


def _is_row_wise(query: Node) -> bool:
    return query["type"] == "SELECT_NODE" and not (
        query["modifiers"]
        or query["cte_map"]["map"]
        or syntax.is_grouped(query)
        or query.get("qualify")
        or query.get("sample")
    )


def _convert_outputs(select: Node, source: Source) -> list[tuple[str, Value]] | None:
    columns: list[tuple[str, Value]] = []
    for item in select["select_list"]:
        if syntax.is_plain_star(item):
            columns += source.columns.values()
            continue
        value, key = source.converter.find_value(item), source.find_column_name(item)
        if not value or len(format_value(value)) > MAX_REPEATED_LENGTH or not (item["alias"] or key):
            return None
        # A literal takes the type of the operand beside it, and a column does not.
        if format_value(value) == "NULL":
            return None
        if is_constant(value) and item["class"] not in ("CAST", "COLUMN_REF"):
            value = build_constant(f"coalesce({format_value(value)}, NULL)")
        columns.append((item["alias"] or source.columns[key or ""][0], value))
    return columns
