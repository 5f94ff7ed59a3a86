"""What a view reads, and the text that identifies its definition. Neither needs a source's catalog."""

import functools
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from typing import TypeVar

from crossfeed.model.dialects import PostgresSql, TranslatedSql
from crossfeed.model.errors import ConfigError
from crossfeed.model.types import quote_identifier
from crossfeed.planner.postgres_tables import find_table_names, list_tokens
from crossfeed.planner.restrictions import check_query, remove_final_order
from crossfeed.planner.sandbox import Sandbox, check_sql_text, get_empty_sandbox
from crossfeed.planner.source_types.bare_casts import widen_float_types
from crossfeed.planner.source_types.exact_casts import mark_exact_casts
from crossfeed.planner.syntax import (
    Node,
    find_view_name,
    get_common_table_expressions,
    get_name_path,
    iterate_children,
    iterate_nodes,
    name_view_in_errors,
)

ValueT = TypeVar("ValueT")
_TablePaths = tuple[tuple[str, ...], ...]
_MAX_SUMMARY_COUNT = 4096
VARCHAR_NAMES_FIELD = "varchar_names"
"""In the query of a `TranslatedSql`, that attribute. DuckDB ignores the field."""


@dataclass(frozen=True)
class References:
    """The dependencies of a view, including those of the views that it reads.

    Attributes:
        canonical_sql: The tokens of all these views. Whitespace, comments, the case of keywords and a
            trailing semicolon do not change it.
        tables: `(source_name, name_parts)` of each source table, as typed.
        view_names: The view itself, and the views that it reads.
    """

    canonical_sql: str
    tables: frozenset[tuple[str, tuple[str, ...]]]
    view_names: frozenset[str] = frozenset()


def find_references(view_name: str, view_sql: Mapping[str, str]) -> References:
    """Return the references of `view_name`. Raises `ConfigError` for a cycle or an unsupported construct."""
    summaries = _walk_views(view_name, view_sql, _summarize_query)
    lines = [
        ("" if name == view_name else f"{quote_identifier(name)}: ") + text
        for name, (text, _) in summaries.items()
    ]
    tables = frozenset((p[0], p[1:]) for _, paths in summaries.values() for p in paths if len(p) > 1)
    return References("\n".join(lines), tables, frozenset(summaries))


def list_views(view_name: str, view_sql: Mapping[str, str]) -> list[str]:
    """Return the keys of `parse_views`, from cached summaries."""
    return list(_walk_views(view_name, view_sql, _summarize_query))


def parse_views(view_name: str, view_sql: Mapping[str, str], sandbox: Sandbox) -> dict[str, Node]:
    """Return the checked queries of `view_name` and of every view that it reads, in dependency order.

    The query of a `PostgresSql` has only its tables, and cannot be bound until `translate_views` has run.
    """
    parsed = _walk_views(view_name, view_sql, lambda sql: _parse_query(sql, sandbox))
    return {name: query for name, (query, _) in parsed.items()}


def _walk_views(
    view_name: str, view_sql: Mapping[str, str], parse_sql: Callable[[str], tuple[ValueT, _TablePaths]]
) -> dict[str, tuple[ValueT, _TablePaths]]:
    results: dict[str, tuple[ValueT, _TablePaths]] = {}

    def visit_view(name: str, readers: tuple[str, ...]) -> None:
        if name in readers:
            cycle = " -> ".join((*readers[readers.index(name) :], name))
            raise ConfigError(f"views read each other in a cycle: {cycle}")
        if name in results:
            return
        with name_view_in_errors(name):
            result = parse_sql(view_sql[name])
            for path in result[1]:
                if len(path) == 1:
                    visit_view(find_view_name(path[0], view_sql), (*readers, name))
        results[name] = result

    visit_view(view_name, ())
    return results


def _parse_query(sql: str, sandbox: Sandbox) -> tuple[Node, _TablePaths]:
    query = sandbox.parse_query(_build_table_list(sql) if isinstance(sql, PostgresSql) else sql)
    remove_final_order(query)
    check_query(query)
    if not isinstance(sql, PostgresSql | TranslatedSql):
        widen_float_types(query, sql)
        mark_exact_casts(query)
    if isinstance(sql, TranslatedSql):
        query[VARCHAR_NAMES_FIELD] = sorted(sql.varchar_names)
    return query, tuple(map(tuple, _find_table_paths(query, frozenset())))


@functools.lru_cache(_MAX_SUMMARY_COUNT, typed=True)
def _summarize_query(sql: str) -> tuple[str, _TablePaths]:
    """Each change of the definitions needs the references of all views, and so each text many times."""
    query, paths = _parse_query(sql, get_empty_sandbox())
    return _normalize_sql(sql, query), paths


def _build_table_list(sql: PostgresSql) -> str:
    check_sql_text(sql)
    paths = dict.fromkeys(item.path for item in find_table_names(sql))
    tables = (f"SELECT untranslated FROM {'.'.join(map(quote_identifier, path))}" for path in paths)
    return f"SELECT {', '.join(f'({item})' for item in tables) or 'untranslated'}"


def _find_table_paths(node: Node, cte_names: frozenset[str]) -> Iterator[list[str]]:
    """Yield the dotted names of the source tables and views in `node`."""
    if "cte_map" in node:
        for name, definition in get_common_table_expressions(node).items():
            yield from _find_table_paths(definition["query_node"], cte_names)
            cte_names |= {name}
    if node["type"] == "BASE_TABLE" and (
        len(path := get_name_path(node)) > 1 or path[0].lower() not in cte_names
    ):
        yield path
    for child in iterate_children(node | {"cte_map": None}):
        yield from _find_table_paths(child, cte_names)


def _normalize_sql(sql: str, query: Node) -> str:
    """Return the tokens of `sql`, in lowercase except for quoted text and names whose case is visible."""
    names = _find_case_sensitive_names(query)
    tokens = [token.text for token in list_tokens(sql)]
    if isinstance(sql, PostgresSql):
        names, tokens = set(), ["postgres:", *tokens]
    return " ".join(t.lower() if t.isidentifier() and t not in names else t for t in tokens if t != ";")


def _find_case_sensitive_names(query: Node) -> set[str]:
    """Return the names in `query` of tables, columns and fields, whose case can change a result."""
    names: set[str] = set()
    for node in iterate_nodes(query):
        names.add(node.get("alias", ""))
        names.update(node.get("column_names", ()), node.get("column_name_alias", ()))
        names.update(entry["value"] for entry in node.get("rename_list", ()))
        if node["type"] == "BASE_TABLE":
            names.update(get_name_path(node))
        elif node["type"] == "STRUCT_EXTRACT":
            names.add(node["children"][1]["literal"]["text"])
        elif node["type"] == "SELECT_NODE":
            names.update(
                name for cte in get_common_table_expressions(node).values() for name in cte["aliases"]
            )
    return names
