"""JSON functions that keep the digits of numbers.

DuckDB parses a JSON number with a fraction as a double, so `19.90` becomes `19.9`. It does keep strings.
So each number of a document is turned into a string that starts with a marker, the function is applied, and
the marked strings of its result become numbers again. That is needed only if the plain result has a double.
"""

import re
from dataclasses import replace

from crossfeed.planner.source_types.terms import Term, TermBuilder, get_operator_name, replace_operands
from crossfeed.planner.syntax import Node

CONSTRUCTORS = {"to_json", "json_quote", "json_object", "json_array"}
_DOCUMENT_FUNCTIONS = {
    *CONSTRUCTORS,
    *("->", "ARRAY_EXTRACT", "STRUCT_EXTRACT", "json_extract", "json_extract_path", "json_value"),
    *("json", "json_pretty", "json_normalize", "json_strip_nulls", "json_remove"),
    *("json_merge_patch", "json_deep_merge", "json_set", "json_insert", "json_replace"),
}
_TEXT_FUNCTIONS = {"->>", "json_extract_string", "json_extract_path_text"}
_CONVERSIONS = {"OPERATOR_CAST", "from_json", "from_json_strict", "json_transform", "json_transform_strict"}

_MARKER = r"\u0000\u0001"
# Valid JSON has no raw control character. A string is followed by an empty pair of them, which is removed.
_QUOTE_NUMBERS = r"""
replace(replace(replace(
    regexp_replace(
        CAST($1 AS VARCHAR), '("(?:[^"\\]|\\.)*")|(-?\d[\d.eE+-]*)', '\1' || chr(1) || '\2' || chr(2), 'g'),
    chr(1) || chr(2), ''), chr(1), '"{marker}'), chr(2), '"')::JSON
"""
_UNQUOTE_NUMBERS = r"""
regexp_replace(
    CAST({value} AS VARCHAR), '"\\u0000\\u0001([\d.eE+-]+)"|^\x00\x01([\d.eE+-]+)$', '\1\2', 'g')
"""


def rewrite_json_function(builder: TermBuilder, node: Node, operands: list[Term]) -> Term | None:
    """Return the operator of `node` applied to `operands`, or None unless it would lose digits."""
    name = get_operator_name(node)
    if name not in _DOCUMENT_FUNCTIONS | _TEXT_FUNCTIONS | _CONVERSIONS:
        return None
    is_document = [term.reads_json and builder.find_type(term) == "JSON" for term in operands]
    result_type = builder.find_type(Term(replace_operands(node, operands))) if any(is_document) else ""
    if name in _CONVERSIONS:
        # DuckDB converts a string to a number exactly. For the other types, a string is not the same.
        has_digits = result_type != "VARCHAR" and re.search("DECIMAL|BIGINT|HUGEINT|VARCHAR", result_type)
        if not has_digits or re.search("JSON|BOOLEAN|VARIANT|UNION", result_type):
            return None
        document = builder.build_term(_QUOTE_NUMBERS.format(marker=""), operands[0])
        return Term(replace_operands(node, [document, *operands[1:]]))
    if not result_type:
        return None
    forms = [
        term.json_forms or (term, builder.build_term(_QUOTE_NUMBERS.format(marker=_MARKER), term))
        if is_quoted
        else (term, term)
        for term, is_quoted in zip(operands, is_document, strict=True)
    ]
    plain, quoted = (Term(replace_operands(node, list(terms))) for terms in zip(*forms, strict=True))
    unquoted = _UNQUOTE_NUMBERS.format(value="$2")
    if result_type.endswith("[]"):
        unquoted = f"list_transform($2, lambda element: {_UNQUOTE_NUMBERS.format(value='element')})"
    template = (
        rf"CASE WHEN regexp_matches(CAST($1 AS VARCHAR), '\d[.e]') "
        f"THEN CAST({unquoted} AS {result_type}) ELSE $1 END"
    )
    return replace(builder.build_term(template, plain, quoted), json_forms=(plain, quoted))
