"""Finds the equalities that a source's row must satisfy to have any effect on a query."""

import itertools
from collections.abc import Iterator, Sequence

from crossfeed.model.names import fold_case
from crossfeed.serving.planning.sources import Source
from crossfeed.serving.planning.values import is_constant
from crossfeed.serving.scan_requests import Value
from crossfeed.serving.sql import syntax
from crossfeed.serving.sql.syntax import Node


def list_equalities(select: Node, source: Source) -> Iterator[tuple[Node, Node, Node]]:
    """Yield the operands of each in both orders, with the part of FROM whose columns are in their scope."""
    clauses = [(select.get("where_clause"), select["from_table"])] if source.is_preserved else []
    for join in source.filtering_joins:
        clauses.append((join.get("condition"), join))
        aliases = [join[side]["alias"] for side in ("left", "right")]
        for name in join["using_columns"] if all(aliases) else ():
            left, right = (syntax.build_column(alias, name) for alias in aliases)
            yield from ((left, right, join), (right, left, join))
    for clause, scope in clauses:
        yield from ((own, other, scope) for own, other in _list_equal_operands(clause))


def list_correlations(subquery: Node, outer: Source) -> Iterator[tuple[Node, Value]]:
    """Yield each column of `subquery` that its WHERE clause equates with one of `outer`, and that one."""
    aliases = {fold_case(table["alias"]) for table in syntax.list_tables(subquery["from_table"])}
    for own, other in _list_equal_operands(subquery.get("where_clause")):
        if all(len(node.get("column_names", ())) == 2 for node in (own, other)):
            name = outer.find_column_name(other)
            if name and syntax.get_column_path(own)[0] in aliases:
                yield own, outer.columns[name][1]


def list_key_matches(
    select: Node, target: Source, sources: Sequence[Source], outer_sources: Sequence[Source]
) -> Iterator[tuple[Value, Source, Value]]:
    """Yield a key of `target`, another source, and a key of which one of that source's rows must equal it."""
    for own, other, scope in list_equalities(select, target):
        if not (key := target.converter.find_value(own)) or is_constant(key):
            continue
        visible_tables = set(map(id, syntax.list_tables(scope))) - {id(target.table)}
        for source in sources:
            # On a row that an outer join pads with NULLs, any other expression can have a value of no row.
            is_column = len(other.get("column_names", ())) == 2 and source.find_column_name(other)
            if id(source.table) in visible_tables and (source.is_preserved or is_column):
                other_key = source.converter.find_value(other)
                if other_key and not is_constant(other_key):
                    yield key, source, other_key
    for outer in outer_sources if target.is_preserved else ():
        # `alias.name` could also be a field of a column that is named like the alias.
        if not any(outer.alias in source.columns for source in sources):
            for own, other_key in list_correlations(select, outer):
                if key := target.converter.find_value(own):
                    yield key, outer, other_key


def _list_equal_operands(clause: Node | None) -> Iterator[tuple[Node, Node]]:
    for condition in syntax.split_conjunction(clause):
        if condition["class"] == "COMPARISON" and condition["type"] == "COMPARE_EQUAL":
            yield from itertools.permutations([condition["left"], condition["right"]], 2)
