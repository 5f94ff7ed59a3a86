"""The ordered rules that decide what a view's scan computes (journal/decisions/serving/typed-plan.md).

Each rule maps a SELECT to an equivalent one. No rule reads the value of a constant or of a parameter, so the
result holds for every query of the same shape. The input tree is not modified.
"""

from collections import Counter
from collections.abc import Callable, Collection
from dataclasses import replace
from typing import Any

from crossfeed.serving.sql.analysis import tree
from crossfeed.serving.sql.analysis.traversal import (
    build_conjunction,
    copy_tree,
    is_row_function,
    split_conjunction,
    walk_tree,
)

_MAX_INLINED_NODE_COUNT = 5_000  # Each use copies a subquery's output, so nesting multiplies the copies.


class NotCoveredError(Exception):
    """The rules do not cover the query yet, so `planning.planner` must plan its text."""


def apply_rules(root: tree.Query, view_oids: Collection[int]) -> tree.Query:
    """Return `root` with a `Scan` for its view. Raises NotCoveredError."""
    parts = list(walk_tree(root))
    tables = [part for part in parts if isinstance(part, tree.TableSource)]
    if len(tables) != 1 or tables[0].oid not in view_oids:
        raise NotCoveredError("the query reads a status table, or has several references to views")
    if any(isinstance(part, tree.Cte) for part in parts):
        root = _inline_ctes(root)
    for rule in _RULES:
        root = _apply_rule(root, rule)
    _check_coverage(root)
    return root


def get_scanned_table(select: tree.Select) -> tree.TableSource | None:
    """Return the view that is the only source of `select`."""
    match select.sources:
        case [tree.TableSource() as table]:
            return table
    return None


def _apply_rule(root: tree.Query, rule: Callable[[tree.Select], tree.Select]) -> tree.Query:
    if not any(isinstance(part, tree.Select) and part is not root for part in walk_tree(root)):
        return rule(root) if isinstance(root, tree.Select) else root
    return copy_tree(root, lambda part: rule(part) if isinstance(part, tree.Select) else part)


def _find_projected_table(query: tree.Query) -> tree.TableSource | None:
    """Return the view of which `query` is only a filter and a projection."""
    if not isinstance(query, tree.Select) or not (table := get_scanned_table(query)):
        return None
    has_clauses = query.ctes or query.group_alias or query.distinct_keys or query.order
    is_plain = is_row_function((query.outputs, query.condition), table.alias)
    return table if is_plain and not (has_clauses or query.limit or query.offset) else None


def _inline_ctes(root: tree.Query) -> tree.Query:
    """Like PostgreSQL, make a subquery of a CTE that only filters and projects a view, and is read once."""
    parts = list(walk_tree(root))
    counts = Counter(part.name for part in parts if isinstance(part, tree.CteSource))
    queries = {
        part.name: part.query
        for part in parts
        if isinstance(part, tree.Cte) and counts[part.name] == 1 and _find_projected_table(part.query)
    }

    def replace_part(part: Any) -> Any:
        if isinstance(part, tree.CteSource) and part.name in queries:
            return tree.QuerySource(part.alias, queries[part.name])
        if isinstance(part, tree.Select):
            part.ctes = [cte for cte in part.ctes if cte.name not in queries]
        return part

    return copy_tree(root, replace_part) if queries else root


def _merge_subquery(select: tree.Select) -> tree.Select:
    """Let `select` read a view directly, in place of a subquery that only filters and projects it."""
    match select.sources:
        case [tree.QuerySource(alias, tree.Select() as inner)] if table := _find_projected_table(inner):
            pass
        case _:
            return select
    uses = [
        part
        for part in walk_tree(select)
        if isinstance(part, tree.ColumnReference | tree.WholeRow) and part.alias == alias
    ]
    indexes = [use.index if isinstance(use, tree.ColumnReference) else -1 for use in uses]
    if select.numbered_aliases or min(indexes, default=0) < 0:
        return select
    if sum(1 for index in indexes for _ in walk_tree(inner.outputs[index])) > _MAX_INLINED_NODE_COUNT:
        return select
    merged = _substitute_columns(replace(select, sources=[]), alias, inner.outputs)
    return replace(merged, sources=[table], condition=build_conjunction(inner.condition, merged.condition))


def _group_distinct_rows(select: tree.Select) -> tree.Select:
    """Turn DISTINCT into GROUP BY."""
    table, keys = get_scanned_table(select), select.distinct_keys
    values = {*select.outputs, *(key.value for key in select.order)}
    if (
        not (table and keys and values <= set(keys))
        or select.group_alias
        or not is_row_function(keys, table.alias)
    ):
        return select
    if any(key.type.name == "record" or key.type.category == "C" for key in keys):
        return select  # A row loses its fields in a group's key.
    alias = f"{table.alias}_groups"
    columns = {key: tree.ColumnReference(key.type, alias, index) for index, key in enumerate(keys)}
    return replace(
        select,
        group_alias=alias,
        group_keys=keys,
        distinct_keys=(),
        outputs=tuple(columns[output] for output in select.outputs),
        order=tuple(key._replace(value=columns[key.value]) for key in select.order),
    )


def _copy_key_conditions(select: tree.Select) -> tree.Select:
    """Like PostgreSQL, apply the parts of HAVING that read only keys before any aggregate can fail."""
    if not (get_scanned_table(select) and select.group_alias and select.group_keys) or select.grouping_sets:
        return select
    parts = [part for part in split_conjunction(select.having) if is_row_function(part, select.group_alias)]
    conditions = _substitute_columns(parts, select.group_alias, select.group_keys)
    return replace(select, condition=build_conjunction(select.condition, *conditions))


def _push_into_scan(select: tree.Select) -> tree.Select:
    """Move WHERE into the scan, and then the grouping or the limit."""
    if not (table := get_scanned_table(select)):
        return select
    inputs = (select.condition, select.group_keys)
    if not is_row_function(inputs, table.alias) or select.numbered_aliases:
        raise NotCoveredError("a condition or a key has a subquery, a volatile call or an outer column")
    if select.grouping_sets is not None or select.volatile_aggregates:
        raise NotCoveredError("the query has grouping sets, or an aggregate of a volatile call")
    scan = tree.Scan(select.condition)
    if select.group_alias:
        scan = scan._replace(output="groups")
    elif select.limit and not (select.distinct_keys or select.has_ties):
        is_plain = is_row_function((select.outputs, select.order, select.limit, select.offset), table.alias)
        scan = scan._replace(output="top rows" if is_plain else "rows")
    return replace(select, sources=[table._replace(scan=scan)], condition=None)


_RULES = (_merge_subquery, _group_distinct_rows, _copy_key_conditions, _push_into_scan)


def _check_coverage(root: tree.Query) -> None:
    """Rows that reach a join or a subquery's test may need the reductions that only the text planner has."""
    [table] = [part for part in walk_tree(root) if isinstance(part, tree.TableSource)]
    if table.scan and table.scan.output == "groups":
        return
    while isinstance(root, tree.Select) and len(root.sources) == 1:
        if isinstance(source := root.sources[0], tree.TableSource):
            return
        if not isinstance(source, tree.QuerySource) or _find_projected_table(source.query):
            break
        root = source.query
    raise NotCoveredError("the view's rows reach a join, a set operation or a subquery")


def _substitute_columns(root: Any, alias: str, values: tuple[tree.Scalar, ...]) -> Any:
    """Each use gets a copy of the value, since the emitter evaluates a shared node once."""

    def replace_part(part: Any) -> Any:
        if isinstance(part, tree.ColumnReference) and part.alias == alias:
            return copy_tree(values[part.index], lambda item: item)
        return part

    return copy_tree(root, replace_part)
