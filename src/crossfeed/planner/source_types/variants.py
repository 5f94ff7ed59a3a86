"""Checks the depth of JSON that DuckDB converts to VARIANT, which it does recursively."""

from dataclasses import replace

from crossfeed.model.json_depth import DEPTH_FUNCTION
from crossfeed.planner.source_types.terms import Term, TermBuilder, replace_operands
from crossfeed.planner.syntax import Node

_GUARD = f"CASE WHEN {DEPTH_FUNCTION}(CAST(CAST($1 AS JSON) AS VARCHAR)) IS NOT NULL THEN $1 END"


def mentions_variant(node: Node) -> bool:
    """Return whether `node` may introduce the type, which no source's column has."""
    return "variant" in repr([node.get(key) for key in ("type_expr", "literal", "function_name")]).lower()


def guard_json_operands(builder: TermBuilder, node: Node, operands: list[Term]) -> list[Term]:
    """Return `operands`, with a check of each that `node` may convert from JSON to VARIANT."""
    types = [builder.find_type(term) for term in operands]
    if not any("JSON" in sql_type for sql_type in types):
        return operands
    result_type = builder.find_type(Term(replace_operands(node, operands)))
    if not any("VARIANT" in sql_type for sql_type in (*types, result_type)):
        return operands
    template = f"TRY({_GUARD})" if node.get("try_cast") else _GUARD
    return [
        replace(term, node=builder.build_term(template, term).node, json_forms=None)
        if "JSON" in sql_type
        else term
        for term, sql_type in zip(operands, types, strict=True)
    ]
