"""Arithmetic on a plain `numeric`, whose values are text. `model.exact` evaluates it."""

import re
from collections.abc import Sequence
from decimal import Decimal

from crossfeed.model.types import SourceType, quote_literal
from crossfeed.planner.source_types.terms import Term, TermBuilder, get_operator_name, replace_operands
from crossfeed.planner.syntax import Node

NUMERIC = SourceType("numeric")
STAND_IN_TYPE = "DECIMAL(38,0)"
"""The type with which DuckDB checks and names the SQL as it was written."""
INTEGER_PATTERN = re.compile(r"U?(TINYINT|SMALLINT|INTEGER|BIGINT|HUGEINT)")
FIXED_SCALE_PATTERN = re.compile(rf"{INTEGER_PATTERN.pattern}|DECIMAL\(\d+,\d+\)")

FRACTION_PATTERN = re.compile(r"\s*[-+]?(\d*\.\d+(e[-+]?\d\d?)?|\d+e-\d\d?)\s*", re.ASCII | re.IGNORECASE)
_EXACT_TYPE_PATTERN = re.compile(rf'{FIXED_SCALE_PATTERN.pattern}|BIGNUM|VARCHAR|"NULL"')
# By the operator's name and its number of operands.
_TEMPLATES = {
    ("+", 1): "$1",
    ("+", 2): "numeric_add($1, $2)",
    ("-", 1): "numeric_subtract('0', $1)",
    ("-", 2): "numeric_subtract($1, $2)",
    ("*", 2): "numeric_multiply($1, $2)",
    ("/", 2): "numeric_divide($1, $2)",
    ("%", 2): "numeric_modulo($1, $2)",
    ("abs", 1): "ltrim($1, '-')",
    ("sign", 1): "CASE WHEN $1 = 'NaN' THEN 'NaN' ELSE numeric_compare($1, '0')::VARCHAR END",
    ("round", 1): "numeric_round($1, 0)",
    ("round", 2): "numeric_round($1, $2::INTEGER)",
    ("trunc", 1): "numeric_trunc($1, 0)",
    ("trunc", 2): "numeric_trunc($1, $2::INTEGER)",
    ("floor", 1): "numeric_floor($1)",
    ("ceil", 1): "numeric_ceil($1)",
}
_ALIASES = {"add": "+", "subtract": "-", "multiply": "*", "mod": "%", "@": "abs", "ceiling": "ceil"}
# DuckDB's cast would round. The suffix makes it fail instead, and is part of its message.
TO_DECIMAL = r"""
regexp_replace($1, '\.\d{18}0*[1-9]\d*', '\0 (over 18 decimal places; use round)')::DECIMAL(38,18)
"""
_TEXT_OPERATORS = {"OPERATOR_IS_NULL", "OPERATOR_IS_NOT_NULL", "||", "concat", "concat_ws"}


def rewrite_arithmetic(builder: TermBuilder, node: Node, operands: list[Term]) -> Term:
    """Return the operator of `node` applied to `operands`, at least one of which is a numeric."""
    name = get_operator_name(node)
    template = _TEMPLATES.get((_ALIASES.get(name, name), len(operands)))
    if template and (texts := convert_to_text(builder, operands)):
        return builder.build_term(template, *texts, source_type=NUMERIC)
    if name in _TEXT_OPERATORS:
        return Term(replace_operands(node, operands))
    stand_ins = convert_numerics(builder, operands, f"CAST($1 AS {STAND_IN_TYPE})")
    result_type = builder.find_type(Term(replace_operands(node, stand_ins)))
    if name == "OPERATOR_CAST":
        template = "CAST($1 AS DOUBLE)" if result_type == "BOOLEAN" else "$1"
    elif result_type in ("FLOAT", "DOUBLE", "INTERVAL") or name in ("isnan", "isinf", "isfinite"):
        template = "CAST($1 AS DOUBLE)"
    else:
        template = TO_DECIMAL
    return Term(replace_operands(node, convert_numerics(builder, operands, template)))


def convert_fraction_literals(builder: TermBuilder, operands: list[Term]) -> list[Term]:
    """Beside an exact number, turn a literal such as `'1.25'` into one. DuckDB rounds it to that scale."""
    texts = [FRACTION_PATTERN.fullmatch(term.literal_text or "") for term in operands]
    if not any(texts) or not any(FIXED_SCALE_PATTERN.fullmatch(builder.find_type(t)) for t in operands):
        return operands
    return [
        builder.build_term(f"{Decimal(text[0]):f}") if text else term
        for term, text in zip(operands, texts, strict=True)
    ]


def convert_texts_beside_decimal(
    builder: TermBuilder, operands: list[Term], is_join_key: bool, includes_integers: bool
) -> list[Term]:
    """Turn text that is no literal into a plain `numeric`. DuckDB rounds it to the scale of a `DECIMAL`.

    If `is_join_key`, the text gets that type instead, and is NULL where it would be rounded. So the `DECIMAL`
    stays as it is, and can still be its table's key. If `includes_integers`, an integer counts as one.
    """
    candidates = [not (term.is_literal or term.source_type) for term in operands]
    if not any(candidates) or sum(term.literal_text is None and not term.is_null for term in operands) < 2:
        return operands
    types = [builder.find_type(term) if not term.source_type else "" for term in operands]
    type_pattern = FIXED_SCALE_PATTERN if includes_integers else r"DECIMAL\(.*\)"
    if not (decimal_type := next((item for item in types if re.fullmatch(type_pattern, item)), None)):
        return operands
    template, source_type = "numeric_input($1)", NUMERIC
    if is_join_key:
        value = f"TRY_CAST($1 AS {decimal_type})"
        template = f"CASE WHEN numeric_compare({template}, CAST({value} AS VARCHAR)) = 0 THEN {value} END"
    return [
        builder.build_term(template, term, source_type=None if is_join_key else source_type)
        if is_candidate and sql_type == "VARCHAR"
        else term
        for term, is_candidate, sql_type in zip(operands, candidates, types, strict=True)
    ]


def convert_numerics(builder: TermBuilder, operands: Sequence[Term], template: str) -> list[Term]:
    return [builder.build_term(template, term) if term.kind == "numeric" else term for term in operands]


def convert_to_text(builder: TermBuilder, operands: Sequence[Term]) -> list[Term] | None:
    """Return the digits of each of `operands`, or None if one is not exact, such as a `DOUBLE`."""
    texts = []
    for term in operands:
        if term.kind == "numeric":
            texts.append(term)
        elif term.node.get("literal", {}).get("kind") in ("INTEGER", "NUMERIC"):
            texts.append(builder.build_term(f"numeric_input({quote_literal(term.node['literal']['text'])})"))
        elif _EXACT_TYPE_PATTERN.fullmatch(builder.find_type(term)):
            texts.append(builder.build_term("numeric_input(CAST($1 AS VARCHAR))", term))
        else:
            return None
    return texts
