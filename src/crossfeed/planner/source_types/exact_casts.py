"""Finds the casts to `numeric` for which a `DECIMAL` with the scale of the operand is too narrow.

DuckDB rounds an interpolated quantile, the default of `lag`, and the later rows of a recursion to the type of
one operand. So a cast that gives such an operand its type yields a plain `numeric`, which has no scale.
"""

from collections.abc import Iterator

from crossfeed.planner.source_types.bare_casts import PLAIN_NUMERIC_FIELD, is_numeric_cast
from crossfeed.planner.source_types.terms import Term, list_operands
from crossfeed.planner.syntax import Node, iterate_children, iterate_parts

_INTERPOLATIONS = ("median", "mad", "quantile_cont", "percentile_cont")


def mark_exact_casts(query: Node) -> None:
    """Set `PLAIN_NUMERIC_FIELD` in those casts. A column is traced to its expression by name."""
    parts = list(iterate_parts(query))
    pending = [operand for part in parts for operand in _list_typing_operands(part)]
    definitions: dict[str, list[Node]] = {}
    for part in parts:
        for name in (part.get("alias"), *part.get("column_name_alias", ()), *part.get("aliases", ())):
            if name and ("class" in part or name != part.get("alias")):
                definitions.setdefault(name.lower(), []).append(part)
    while pending:
        for node in _iterate_typing_nodes(pending.pop()):
            if "class" in node and is_numeric_cast(node):
                node[PLAIN_NUMERIC_FIELD] = True
            for name in node.get("column_names", ())[-1:]:
                pending += definitions.pop(name.lower(), ())


def _list_typing_operands(part: Node) -> list[Node]:
    """Return the operands of `part` to whose type DuckDB rounds other values."""
    if part.get("type") == "RECURSIVE_CTE_NODE":
        return [item for side in ("left", "right") for item in part[side].get("select_list", ())]
    name = part.get("function_name", "").lower()
    if name in _INTERPOLATIONS:
        return list_operands({key: part.get(key) for key in ("arguments", "order_bys", "arg_orders")})
    operands = list_operands({"arguments": part["arguments"]}) if name in ("lag", "lead") else []
    if len(operands) < 3 or Term(operands[2]).is_null:
        return []
    return [] if operands[2].get("literal", {}).get("kind") == "INTEGER" else operands[:1]


def _iterate_typing_nodes(root: Node) -> Iterator[Node]:
    """The type of a quotient, a cast or a comparison does not depend on the scales of its operands."""
    pending = [root]
    while pending:
        yield (node := pending.pop())
        if node.get("class") not in ("CAST", "COMPARISON") and node.get("function_name") != "/":
            pending += iterate_children(node)
