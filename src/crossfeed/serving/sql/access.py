"""Checks what a query refers to, on the tree from DuckDB's own parser.

Everything is denied unless listed. That matters most for table names: DuckDB resolves an unknown name to
its own system views, and then to a file, and it can always read its own database file. So a name must be
a view, a `crossfeed` table, or a common table expression that is in scope at that point.
"""

import json
from collections.abc import Collection
from dataclasses import dataclass, field
from typing import Any

import duckdb

from crossfeed.model.names import fold_case
from crossfeed.model.private_database import DATE_SUB_NAMES
from crossfeed.serving.errors import SqlError, SqlState, build_sql_error
from crossfeed.serving.sql.allowed_functions import ALLOWED_FUNCTIONS
from crossfeed.serving.sql.commands import build_read_only_error
from crossfeed.serving.sql.functions import VALUE_KEYWORDS
from crossfeed.serving.sql.nesting import Aliases, add_aliases, check_nesting, find_computed_path
from crossfeed.serving.sql.size_guards import find_size_guard
from crossfeed.serving.sql.syntax import VIEW_SCHEMA
from crossfeed.serving.sql.system_catalog import STATUS_SCHEMA, SystemCatalog

Node = dict[str, Any]

MAX_COLUMN_COUNT = 1664

_TABLE_FUNCTIONS = {"generate_series", "json_each", "json_tree", "range", "unnest"}
# A gateway's fragments have its own functions too. These bind SQL, read the catalog, or have side effects.
_DENIED_FRAGMENT_FUNCTIONS = {
    *("json_serialize_plan", "get_block_size", "index_key", "pg_get_constraintdef", "pg_get_viewdef"),
    *("write_log", "nextval", "currval", "setval"),
}
_SYSTEM_QUALIFIERS = {"main", "pg_catalog", "system"}
_READ_NODE_TYPES = {"SELECT_NODE", "SET_OPERATION_NODE", "RECURSIVE_CTE_NODE"}


@dataclass
class QueryReferences:
    """What a query reads.

    Attributes:
        column_names: PostgreSQL's name for each result column, or None where DuckDB's is kept. Empty if
            the select list has a star.
        numeric_indexes: The result columns that are the text of a plain `numeric`.
        is_deterministic: The result depends only on the views' rows and the time zone.
    """

    view_names: set[str] = field(default_factory=set)
    reads_status: bool = False
    reads_egress: bool = False
    has_computed_path: bool = False
    needs_size_guard: bool = False
    is_deterministic: bool = True
    column_names: list[str | None] = field(default_factory=list)
    numeric_indexes: frozenset[int] = frozenset()

    @property
    def needs_snapshot(self) -> bool:
        return self.reads_status or bool(self.view_names)


def check_query(
    parser: duckdb.DuckDBPyConnection,
    sql: str,
    view_names: Collection[str],
    catalog: SystemCatalog,
    is_client_text: bool = False,
) -> QueryReferences:
    """Return what `sql` reads. Raises SqlError unless it is one query that uses only permitted objects."""
    [(tree_text,)] = parser.execute("SELECT json_serialize_sql($1, skip_null := true)", [sql]).fetchall()
    try:
        tree = json.loads(tree_text)
        if tree["error"] and tree["error_type"] != "not implemented":
            raise build_sql_error(tree["error_type"], tree["error_message"])
        if tree["error"] or len(tree["statements"]) != 1:
            raise SqlError(
                SqlState.READ_ONLY_SQL_TRANSACTION,
                "the statement is not a single read-only query",
                "Crossfeed's views are read-only; a PIVOT needs an IN list",
            )
        root = tree["statements"][0]["node"]
        checker = _Checker(view_names, catalog, is_client_text)
        checker.visit(root, frozenset(), {})
    except RecursionError:
        raise SqlError(SqlState.STATEMENT_TOO_COMPLEX, "the query is nested too deeply") from None
    select_list = root.get("select_list", [])
    if all(expression["class"] != "STAR" for expression in select_list):
        checker.references.column_names = [_get_column_name(expression) for expression in select_list]
    return checker.references


def _get_column_name(expression: Node) -> str | None:
    if expression.get("alias") or expression["class"] == "COLUMN_REF":
        return None
    if expression["class"] in ("FUNCTION", "WINDOW") and not expression.get("is_operator"):
        return str(expression["function_name"]).removesuffix("_star")
    if expression["class"] == "CAST":
        child = expression["child"]
        return child["column_names"][-1] if child["class"] == "COLUMN_REF" else _get_column_name(child)
    return {"CASE_EXPR": "case", "OPERATOR_COALESCE": "coalesce"}.get(expression["type"], "?column?")


class _Checker:
    def __init__(self, view_names: Collection[str], catalog: SystemCatalog, is_client_text: bool) -> None:
        self._is_client_text = is_client_text
        self._view_names = {fold_case(name): name for name in view_names}
        self._catalog = catalog
        self._table_call: Node | None = None
        self.references = QueryReferences()

    def visit(self, node: Node, cte_names: frozenset[str], aliases: Aliases) -> None:
        node_type = node.get("type")
        if self._is_client_text:
            check_nesting(node, aliases)
            self.references.has_computed_path |= bool(find_computed_path(node))
            self.references.needs_size_guard |= node is not self._table_call and bool(find_size_guard(node))
        if "cte_map" in node:
            if node_type not in _READ_NODE_TYPES:
                raise build_read_only_error(str(node_type).partition("_")[0])
            check_column_count(len(node.get("select_list", ())))
            for entry in node["cte_map"].get("map", []):
                self.visit(entry["value"], cte_names, aliases)
                cte_names |= {fold_case(entry["key"])}
        elif node_type == "BASE_TABLE":
            self._check_table(node["qualified_name"]["path"], cte_names)
        elif node_type == "TABLE_FUNCTION":
            self._table_call = node["function"]
            if fold_case(name := node["function"].get("function_name", "")) not in _TABLE_FUNCTIONS:
                raise SqlError(SqlState.INSUFFICIENT_PRIVILEGE, f"permission denied for function {name}")
        elif node_type == "SHOW_REF" and not node.get("query"):
            raise SqlError(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for DuckDB's catalog")
        elif "function_name" in node:
            self._check_function(fold_case(node["function_name"]), node["qualified_name"]["path"])
        is_keyword = node_type == "COLUMN_REF" and fold_case(node["column_names"][-1]) in VALUE_KEYWORDS
        self.references.is_deterministic &= not (is_keyword or node.get("sample"))

        own_aliases = add_aliases(aliases, node.get("select_list", ()))
        for key, value in node.items():
            # A recursive CTE is in scope in its own second branch only.
            is_recursive_branch = node_type == "RECURSIVE_CTE_NODE" and key == "right"
            scope = cte_names | {fold_case(node["cte_name"])} if is_recursive_branch else cte_names
            children = [] if key == "cte_map" else [value]
            while children:
                child = children.pop()
                if isinstance(child, dict):
                    self.visit(child, scope, aliases if key == "from_table" else own_aliases)
                elif isinstance(child, list):
                    children += child

    def _check_table(self, path: list[str], cte_names: frozenset[str]) -> None:
        *qualifiers, name = map(fold_case, path)
        if not qualifiers and name in cte_names:
            return
        schema = qualifiers[0] if len(qualifiers) == 1 else None
        if (not qualifiers or schema == VIEW_SCHEMA) and name in self._view_names:
            self.references.view_names.add(self._view_names[name])
        elif schema == STATUS_SCHEMA and name in self._catalog.status_columns:
            self.references.reads_status = True
            self.references.reads_egress |= name == "egress"
            self.references.is_deterministic = False
        else:
            raise build_undefined_table_error(".".join(path))

    def _check_function(self, name: str, path: list[str]) -> None:
        # These reach DuckDB's own function behind the catalog's macro. Any other is a method's receiver.
        has_system_qualifier = not _SYSTEM_QUALIFIERS.isdisjoint(map(fold_case, path[:-1]))
        is_shadowed = has_system_qualifier and name in self._catalog.functions.catalog_macros
        # The macros that avoid DuckDB's faults are in `main`, so that qualifier alone still reaches them.
        is_shadowed |= (
            name in DATE_SUB_NAMES and has_system_qualifier and [*map(fold_case, path)] != ["main", name]
        )
        is_allowed = name in ALLOWED_FUNCTIONS or not (
            self._is_client_text or name in _DENIED_FRAGMENT_FUNCTIONS or name.startswith("__internal")
        )
        if not is_allowed and name not in self._catalog.functions.names:
            raise SqlError(SqlState.UNDEFINED_FUNCTION, f"function {name} does not exist")
        if not is_allowed or is_shadowed:
            raise SqlError(SqlState.INSUFFICIENT_PRIVILEGE, f"permission denied for function {name}")
        self.references.is_deterministic &= name not in self._catalog.functions.unstable


def check_column_count(column_count: int) -> None:
    """DuckDB binds a select list in quadratic time, and cannot be interrupted meanwhile."""
    if column_count > MAX_COLUMN_COUNT:
        raise SqlError(SqlState.TOO_MANY_COLUMNS, f"a query can have at most {MAX_COLUMN_COUNT} columns")


def build_undefined_table_error(name: str) -> SqlError:
    return SqlError(
        SqlState.UNDEFINED_TABLE, f'relation "{name}" does not exist', "crossfeed.views lists the views"
    )
