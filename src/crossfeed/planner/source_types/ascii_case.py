"""Case conversion under PostgreSQL's collation `C`, in which only the ASCII letters have a case."""

import re
import string
from dataclasses import replace

from crossfeed.model.schema import HIDDEN_COLUMN_PREFIX, Column, TableDescription
from crossfeed.model.types import SourceType
from crossfeed.planner.source_types.padding import convert_to_output_text, strip_padding
from crossfeed.planner.source_types.terms import Term, TermBuilder, get_operator_name
from crossfeed.planner.syntax import Node, build_refusal

ASCII_TEXT = SourceType("collated", "C", case_mapping="ascii")
"""The type of a value in that collation. A `Term` is plain text that `is_ascii_cased` instead."""

_TO_LOWER = f"translate({{}}, '{string.ascii_uppercase}', '{string.ascii_lowercase}')"
_TO_UPPER = f"translate({{}}, '{string.ascii_lowercase}', '{string.ascii_uppercase}')"
_CONVERSIONS = {"lower": _TO_LOWER, "lcase": _TO_LOWER, "upper": _TO_UPPER, "ucase": _TO_UPPER}
_MATCHES = {
    "~~*": "{} LIKE {}",
    "!~~*": "{} NOT LIKE {}",
    "ilike_escape": "like_escape({}, {}, {})",
    "not_ilike_escape": "not_like_escape({}, {}, {})",
}
# The index of the operand that has the options.
_REGULAR_EXPRESSIONS = {
    **dict.fromkeys(("regexp_matches", "regexp_full_match", "regexp_split_to_array"), 2),
    **dict.fromkeys(("regexp_replace", "regexp_extract", "regexp_extract_all"), 3),
}
CASE_FUNCTIONS = frozenset({*_CONVERSIONS, *_MATCHES, *_REGULAR_EXPRESSIONS})


def list_typed_columns(table: TableDescription) -> list[Column]:
    """Return the columns that view SQL can name. A mirror does not record the collation `C`."""
    return [
        Column(item.name, item.type, ASCII_TEXT)
        if item.name in table.ascii_columns and item.type == "VARCHAR" and not item.source_type
        else item
        for item in table.schema.columns
        if not item.name.startswith(HIDDEN_COLUMN_PREFIX)
    ]


def format_ascii_lower(value: str) -> str:
    return _TO_LOWER.format(value)


def rewrite_case_function(builder: TermBuilder, node: Node, operands: list[Term]) -> Term | None:
    """Return the call `node` of `operands`, one of which `is_ascii_cased`, if it depends on letter case."""
    name, first = get_operator_name(node), operands[0]
    if name in _CONVERSIONS and len(operands) == 1:
        term = builder.build_term(_CONVERSIONS[name].format("$1"), strip_padding(builder, first))
        source_type = first.source_type if first.kind == "collated" else None
        return replace(term, source_type=source_type, has_collate_c=first.has_collate_c)
    if name in _MATCHES and len(operands) == _MATCHES[name].count("{}"):
        texts = [convert_to_output_text(builder, first), *(strip_padding(builder, t) for t in operands[1:])]
        lowered = (format_ascii_lower(f"${number}") for number in range(1, len(texts) + 1))
        return builder.build_term(_MATCHES[name].format(*lowered), *texts)
    if name in _REGULAR_EXPRESSIONS and len(operands) > 1:
        options = "".join(term.literal_text or "" for term in operands[_REGULAR_EXPRESSIONS[name] :])
        if "i" in options or re.search(r"\(\?[a-zA-Z]*i", operands[1].literal_text or ""):
            construct = 'a regular expression that ignores case under the collation "C"'
            raise build_refusal(construct, "Apply lower() to the text.")
    return None
