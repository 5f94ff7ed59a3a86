"""Searches of a map, which compare in the source type of its members or of the value that they look for.

DuckDB compares bytes. So that value is first replaced by the member that equals it, if there is one.
"""

from crossfeed.planner.source_types import nesting
from crossfeed.planner.source_types.comparisons import build_keys
from crossfeed.planner.source_types.padding import strip_padding
from crossfeed.planner.source_types.terms import Term, TermBuilder, get_operator_name, list_operands

_KEY_SEARCHES = (
    "ARRAY_EXTRACT",
    "map_extract",
    "map_extract_value",
    "element_at",
    "map_contains",
    "contains",
)
# The meaning of each function's first operands.
_PARAMETERS: dict[str, tuple[str, ...]] = {
    **dict.fromkeys(_KEY_SEARCHES, ("map", "key")),
    "map_contains_value": ("map", "value"),
    "map_contains_entry": ("map", "key", "value"),
    "switch": ("key", "map"),
}


def rewrite_search_operands(builder: TermBuilder, name: str, operands: list[Term]) -> list[Term] | None:
    """Return the operands for the operator `name`, or None unless it searches a map."""
    terms = dict(zip(_PARAMETERS.get(name, ()), operands, strict=False))
    map_type = builder.find_type(terms["map"]) if "map" in terms else ""
    if not (map_type.startswith("MAP(") and map_type.endswith(")")):
        return None
    if "key" in terms:
        keys = builder.build_term("map_keys($1)", terms["map"])
        terms["key"] = _find_equal_member(builder, terms["map"], "key", keys, terms["key"])
    if "value" in terms:
        values = builder.build_term(
            "map_extract($1, $2)" if "key" in terms else "map_values($1)", *terms.values()
        )
        terms["value"] = _find_equal_member(builder, terms["map"], "value", values, terms["value"])
    return [*terms.values(), *operands[len(terms) :]]


def _find_equal_member(builder: TermBuilder, mapping: Term, field: str, members: Term, target: Term) -> Term:
    """`members` is a list of keys or values of `mapping`, as `field` says."""
    source_type = nesting.find_member_type(mapping.source_type, field)
    lists = list_operands(mapping.node) if get_operator_name(mapping.node) == "map" else []
    is_literal = bool(lists) and Term(lists[field == "value"]).is_literal
    if is_literal and target.kind != "char":
        source_type = target.source_type
    # Like a `varchar`, a literal loses its trailing spaces beside a `char`.
    members = Term(members.node, source_type, is_list=True, is_varchar=is_literal)
    nesting.check_comparison([members, target], is_ordered=False)
    if target.kind == "numeric" or builder.find_type(members) != "VARCHAR[]":
        return target
    keys = build_keys(builder, [members, target], is_ordered=False)
    if keys == [members, target]:
        return target
    template = "coalesce(list_extract($1, list_position($2, $3)), $4)"
    return builder.build_term(template, members, *keys, strip_padding(builder, target))
