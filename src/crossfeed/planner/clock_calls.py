"""Replaces `now()`, `current_date` and the like by expressions of one call, `CLOCK_CALL`.

The binder treats that call as a constant, which it is within a version, and the rule `join_clock` then reads
it from the clock's table. It is a macro that fails in the sandbox, so no plan can have the time of planning.
"""

from collections.abc import Callable, Iterable, Sequence, Set

from crossfeed.model.clock import CLOCK_FUNCTIONS, CLOCK_KEYWORDS
from crossfeed.model.schema import TableDescription
from crossfeed.planner.expressions import normalize_call
from crossfeed.planner.restrictions import SERIES_FUNCTIONS
from crossfeed.planner.sandbox import CLOCK_CALL, CLOCK_FUNCTION, Sandbox
from crossfeed.planner.scalar import Scalar
from crossfeed.planner.scope import Scope
from crossfeed.planner.source_types.terms import Term, TermBuilder, list_operands
from crossfeed.planner.syntax import Node, get_name_path, iterate_nodes, overwrite_node


def replace_clock_calls(
    queries: Iterable[Node],
    describe_table: Callable[[str, Sequence[str]], TableDescription],
    sandbox: Sandbox,
) -> None:
    """Edit `queries` in place. As in DuckDB, a keyword that is also the name of a column means the column."""
    nodes = [node for query in queries for node in iterate_nodes(query)]
    keywords = {_get_column_name(node) for node in nodes} & CLOCK_KEYWORDS.keys()
    for node in nodes if keywords else ():
        names = [node.get("alias", ""), *node.get("column_name_alias", ())]
        if node["type"] == "BASE_TABLE" and len(path := get_name_path(node)) > 1:
            names += describe_table(path[0], tuple(path[1:])).schema.value_names
        keywords -= {name.lower() for name in names}
    if not any(_find_template(node, keywords) for node in nodes):
        return
    for item in (item for node in nodes for item in node.get("select_list", ())):
        is_named = item["alias"] or item["class"] == "STAR"
        if not is_named and any(_find_template(part, keywords) for part in iterate_nodes(item)):
            item["alias"] = _get_column_name(item) or sandbox.format_expression(item)
    builder = TermBuilder(Scope(()), sandbox)
    for node in reversed(nodes):
        if template := _find_template(node, keywords):
            operands = list_operands(normalize_call(node)) if node["class"] == "FUNCTION" else []
            term = builder.build_term(template.format(now=CLOCK_CALL), *map(Term, operands))
            overwrite_node(node, term.node | {"alias": node["alias"]})
        elif node["type"] == "TABLE_FUNCTION" and has_clock_call(node):
            overwrite_node(node, _convert_series_to_subquery(node, builder))


def has_clock_call(node: Node) -> bool:
    return any(part.get("function_name") == CLOCK_FUNCTION for part in iterate_nodes(node))


def reads_clock(scalar: Scalar) -> bool:
    return any(isinstance(part, str) and CLOCK_CALL in part for part in scalar.parts)


def _get_column_name(node: Node) -> str:
    names = node.get("column_names", ())
    return names[0].lower() if len(names) == 1 else ""


def _find_template(node: Node, keywords: Set[str]) -> str | None:
    if node.get("class") != "FUNCTION":
        return CLOCK_KEYWORDS[name] if (name := _get_column_name(node)) in keywords else None
    template = CLOCK_FUNCTIONS.get(node["function_name"].lower())
    is_valid = template and len(list_operands(normalize_call(node))) == template.count("$")
    return template if is_valid else None


def _convert_series_to_subquery(table: Node, builder: TermBuilder) -> Node:
    """A series that reads no column, such as the days until today, is then not a constant table."""
    name = table["function"]["function_name"].lower()
    reads_columns = any("column_names" in node for node in iterate_nodes(table))
    if name not in SERIES_FUNCTIONS or reads_columns or table["with_ordinality"] == "WITH_ORDINALITY":
        return table
    subquery: Node = builder.sandbox.parse_query("FROM (SELECT 1)")["from_table"]
    element = builder.build_term("unnest($1)", Term(table["function"])).node
    subquery["subquery"]["node"]["select_list"] = [element | {"alias": name}]
    return subquery | {"alias": table["alias"] or name, "column_name_alias": table["column_name_alias"]}
