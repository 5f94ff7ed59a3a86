"""Counts the wildcards of each JSON path that is no literal, when DuckDB evaluates it.

DuckDB recurses for each wildcard of a path that it can fold, and a query's tree does not show which those
are. The guard is folded with its path, keeps its type, and has only functions that every query node has.
"""

from collections.abc import Iterator, Sequence

from crossfeed.model.json_depth import DEPTH_MESSAGE, MAX_DEPTH
from crossfeed.serving.errors import SqlState, limit_nesting
from crossfeed.serving.planning.normalization import fix_column_names, nest_repeated_modifiers
from crossfeed.serving.sql import syntax
from crossfeed.serving.sql.nesting import find_computed_path
from crossfeed.serving.sql.size_guards import find_size_guard, guard_size
from crossfeed.serving.sql.templates.table import build_error

_GUARD = f"""invoke(lambda path: CASE
    WHEN typeof(path) IN ('INTEGER', 'BIGINT') THEN path
    WHEN strlen(path::VARCHAR) - strlen(replace(path::VARCHAR, '*', '')) > {MAX_DEPTH}
    THEN {build_error(DEPTH_MESSAGE, SqlState.STATEMENT_TOO_COMPLEX)} ELSE path END, NULL)"""


def guard_paths(sql: str, names_outputs: bool) -> str:
    """Return the valid query `sql` with these guards and those of `size_guards`.

    `names_outputs` keeps its result's column names.
    """
    with limit_nesting():
        root = syntax.parse_query(sql)
        nodes = list(syntax.walk_tree(root))
        queries = list(filter(syntax.is_query, nodes))
        fix_column_names(queries, None if names_outputs else root)
        for output in _list_unnamed_outputs(nodes, None if names_outputs else root):
            output["alias"] = syntax.format_expression(output)
        table_calls = {id(node["function"]) for node in nodes if node.get("type") == "TABLE_FUNCTION"}
        # UNPIVOT would count a lambda's parameters as further columns of an entry.
        unpivoted = {id(part) for node in nodes for part in syntax.walk_tree(node.get("star_expr") or {})}
        for node in reversed(nodes):
            if id(node) not in table_calls and id(node) not in unpivoted:
                guard_size(node)
        for path in filter(None, map(find_computed_path, reversed(nodes))):
            guard = syntax.parse_expression(_GUARD)
            guard["arguments"][-1]["expression"] = syntax.wrap_arrow(dict(path))
            syntax.replace_expression(path, guard)
        for query in queries:
            nest_repeated_modifiers(query)
        return syntax.format_query(root)


def _list_unnamed_outputs(nodes: Sequence[syntax.Node], root: syntax.Node | None) -> Iterator[syntax.Node]:
    """Yield the outputs whose names would have a guard's text: an `unnest`, or an aggregate of a PIVOT."""
    for node in nodes:
        aggregates = node.get("aggregates", ())
        outputs = aggregates if len(aggregates) > 1 else node.get("select_list", ())
        for output in outputs if node is not root else ():
            parts = [] if output["alias"] else list(syntax.walk_tree(output))
            has_guard = any(find_computed_path(part) or find_size_guard(part) for part in parts)
            if has_guard and all(part.get("class") != "STAR" for part in parts):
                yield output
