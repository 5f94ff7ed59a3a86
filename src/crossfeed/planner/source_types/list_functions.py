"""The list functions that return or compare the elements of a list, which keep their source type."""

import re
from collections.abc import Sequence
from dataclasses import replace

from crossfeed.model.schema import HIDDEN_COLUMN_PREFIX
from crossfeed.planner.source_types.comparisons import build_keys, convert_to_common_type
from crossfeed.planner.source_types.terms import (
    Term,
    TermBuilder,
    format_parameters,
    get_operator_name,
    replace_operands,
)
from crossfeed.planner.syntax import Node

# Names are without the prefix `list_` or `array_`.
_AGGREGATIONS = {"aggregate", "aggr"}
_TRANSFORMS = {"transform", "apply"}
CONCATENATIONS = {"||", "concat", "cat", "append", "prepend", "push_back", "push_front"}
EXTRACTIONS = {"ARRAY_EXTRACT", "extract", "element", "first", "last", "any_value"}
SELECTIONS = {"ARRAY_SLICE", "slice", "filter", "reverse", "pop_back", "pop_front", "select", "where"}
ORDERINGS = {"sort", "reverse_sort", "grade_up", "min", "max"}
DEDUPLICATIONS = {"distinct", "unique", "intersect"}
_KEY = f"{HIDDEN_COLUMN_PREFIX}key"


def is_transform(function_name: str) -> bool:
    return _strip_list_prefix(function_name) in _TRANSFORMS


def get_function_name(node: Node, operands: Sequence[Term]) -> str:
    """Return the operator's name without its prefix. For `list_aggregate`, return that of the aggregate."""
    name = _strip_list_prefix(get_operator_name(node))
    is_aggregate = name in _AGGREGATIONS and len(operands) > 1
    return (operands[1].literal_text or "").lower() if is_aggregate else name


def _strip_list_prefix(function_name: str) -> str:
    return re.sub("^(list|array)_", "", function_name)


def rewrite_list_function(builder: TermBuilder, node: Node, operands: list[Term]) -> Term | None:
    """Return None unless `node` is such a function. At least one of `operands` has a source type."""
    name, first = get_function_name(node, operands), operands[0]
    unchanged = Term(replace_operands(node, operands))
    if name in CONCATENATIONS and builder.find_type(unchanged) == "VARCHAR[]":
        values, source_type = convert_to_common_type(builder, operands)
        return Term(replace_operands(node, values), source_type, is_list=True)
    if name in _TRANSFORMS:
        return replace(unchanged, source_type=operands[-1].source_type, is_list=True)
    if not (first.is_list and first.source_type):
        return None
    if name in EXTRACTIONS | SELECTIONS:
        return replace(unchanged, source_type=first.source_type, is_list=name in SELECTIONS)
    if name in ORDERINGS:
        return _rewrite_ordering(builder, name, first, operands[1:])
    return _rewrite_deduplication(builder, name, node, operands) if name in DEDUPLICATIONS else None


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
