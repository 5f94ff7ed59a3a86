"""The list functions that return or compare the elements of a list, which keep their source type."""

import re
from dataclasses import replace

from crossfeed.model.schema import HIDDEN_COLUMN_PREFIX
from crossfeed.planner.source_types.comparisons import build_keys, convert_to_common_type
from crossfeed.planner.source_types.terms import (
    Term,
    TermBuilder,
    format_parameters,
    get_operator_name,
    list_operands,
    replace_operands,
)
from crossfeed.planner.syntax import Node

# Names are without the prefix `list_` or `array_`.
_TRANSFORMS = {"transform", "apply"}
_CONCATENATIONS = {"||", "concat", "cat", "append", "prepend", "push_back", "push_front"}
_EXTRACTIONS = {"ARRAY_EXTRACT", "extract", "element", "first", "last", "any_value"}
_SELECTIONS = {"ARRAY_SLICE", "slice", "filter", "reverse", "pop_back", "pop_front", "select", "where"}
_ORDERINGS = {"sort", "reverse_sort", "grade_up", "min", "max"}
_DEDUPLICATIONS = {"distinct", "unique", "intersect"}
_KEY = f"{HIDDEN_COLUMN_PREFIX}key"


def is_transform(function_name: str) -> bool:
    return _strip_list_prefix(function_name) in _TRANSFORMS


def _strip_list_prefix(function_name: str) -> str:
    return re.sub("^(list|array)_", "", function_name)


def rewrite_list_function(builder: TermBuilder, node: Node, operands: list[Term]) -> Term | None:
    """Return None unless `node` is such a function. At least one of `operands` has a source type."""
    name, first = _strip_list_prefix(get_operator_name(node)), operands[0]
    unchanged = Term(replace_operands(node, operands))
    if name in _CONCATENATIONS and builder.find_type(unchanged) == "VARCHAR[]":
        values, source_type = convert_to_common_type(builder, operands)
        return Term(replace_operands(node, values), source_type, is_list=True)
    if name in _TRANSFORMS:
        return replace(unchanged, source_type=operands[-1].source_type, is_list=True)
    if not (first.is_list and first.source_type):
        return None
    if name in ("aggregate", "aggr") and len(operands) == 2:
        name, operands = (operands[1].literal_text or "").lower(), [first]
    if name in _EXTRACTIONS | _SELECTIONS:
        return replace(unchanged, source_type=first.source_type, is_list=name in _SELECTIONS)
    if name in _ORDERINGS:
        return _rewrite_ordering(builder, name, first, operands[1:])
    return _rewrite_deduplication(builder, name, node, operands) if name in _DEDUPLICATIONS else None


def remove_comprehension_filter(builder: TermBuilder, node: Node) -> Node | None:
    """If `node` is `[value FOR ... IF condition]`, which DuckDB parses into structs, omit the condition."""
    call = node
    for name in ("list_apply", "list_filter", "list_apply"):
        if get_operator_name(call) != name or len(operands := list_operands(call)) != 2:
            return None
        call = operands[0]
    (values, function), extraction = operands, list_operands(node)[1].get("expr")
    if not extraction or builder.sandbox.format_expression(extraction) != "struct_extract(elem, 'result')":
        return None
    fields = function.get("expr", {}).get("arguments", ())
    if [item["name"] for item in fields] != ["filter", "result"]:
        return None
    function = function | {"expr": fields[1]["expression"]}
    return builder.build_term("list_apply($1, $2)", Term(values), Term(function)).node


def _rewrite_ordering(builder: TermBuilder, name: str, values: Term, options: list[Term]) -> Term:
    [keys] = build_keys(builder, [values], is_ordered=True)
    if name in ("min", "max"):
        template = f"list_extract($1, list_position($2, list_{name}($2)))"
        return builder.build_term(template, values, keys, source_type=values.source_type)
    if name == "reverse_sort":
        options = [builder.build_term("'DESC'"), *options]
    indexes = builder.build_term(f"list_grade_up({format_parameters(1 + len(options))})", keys, *options)
    return indexes if name == "grade_up" else _select_elements(builder, values, indexes)


def _rewrite_deduplication(builder: TermBuilder, name: str, node: Node, operands: list[Term]) -> Term:
    keys = build_keys(builder, operands, is_ordered=False)
    result = Term(replace_operands(node, keys))
    if name == "unique":
        return result
    if keys == operands:
        return replace(result, source_type=operands[0].source_type, is_list=True)
    # The outer lambda computes the keys once, and not for each element.
    positions = f"list_transform($1, lambda {_KEY}: list_position({_KEY}s, {_KEY}))"
    template = f"list_transform([$2], lambda {_KEY}s: {positions})[1]"
    return _select_elements(builder, operands[0], builder.build_term(template, result, keys[0]))


def _select_elements(builder: TermBuilder, values: Term, indexes: Term) -> Term:
    term = builder.build_term("list_select($1, $2)", values, indexes, source_type=values.source_type)
    return replace(term, is_list=True)
