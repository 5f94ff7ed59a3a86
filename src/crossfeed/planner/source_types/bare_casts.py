"""Casts to `numeric` and `float` without a precision, which in DuckDB have 3 decimal places and 4 bytes."""

import re
from dataclasses import replace

from crossfeed.model.types import quote_literal
from crossfeed.planner.source_types.numerics import FIXED_SCALE_PATTERN, INTEGER_PATTERN, NUMERIC
from crossfeed.planner.source_types.terms import (
    Term,
    TermBuilder,
    get_operator_name,
    list_operands,
    replace_operands,
)
from crossfeed.planner.syntax import Node, build_refusal, iterate_nodes

PLAIN_NUMERIC_FIELD = "is_plain_numeric"
"""A cast with this field yields a plain `numeric` even if its operand has a fixed scale."""
_MAX_REAL_PRECISION_BITS = 24
# This holds any 64-bit integer. Above 18 digits, DuckDB also widens a product instead of failing.
_MIN_DECIMAL_PRECISION = 20
_STRUCTURE_FUNCTIONS = ("from_json", "from_json_strict", "json_transform", "json_transform_strict")
# In the structure of such a function, the name of a type and not of a field.
BARE_TYPE_PATTERN = re.compile(r'"\s*(decimal|dec|numeric|float)((?:\s|\[\d*])*"(?!\s*:))', re.IGNORECASE)
# The significant digits of a float are those of PostgreSQL's cast.
_TEXT_TEMPLATES = {
    "FLOAT": "printf('%.6g', $1)",
    "DOUBLE": "printf('%.15g', $1)",
    "JSON": """trim(nullif(CAST($1 AS VARCHAR), 'null'), '"')""",
    "VARCHAR": "$1",
    "BIGNUM": "CAST($1 AS VARCHAR)",
}


def widen_float_types(query: Node, sql: str) -> None:
    """Replace the type `float` in `query` by `DOUBLE`. Only its text `sql` distinguishes it from `real`."""
    encoded = sql.encode().lower()
    for node in iterate_nodes(query):
        if node.get("type_name", "").upper() != "FLOAT" or encoded.startswith(
            b"real", node["query_location"]
        ):
            continue
        bits = [child.get("literal", {}).get("text", "") for child in node["children"]]
        if all(text.isdecimal() for text in bits):
            is_real = any(int(text) <= _MAX_REAL_PRECISION_BITS for text in bits)
            name = "FLOAT" if is_real else "DOUBLE"
            node |= {"type_name": name, "children": [], "qualified_name": {"path": [name]}}


def has_bare_structure(node: Node) -> bool:
    """Return whether `node` is a call such as `from_json`, whose structure has such a type."""
    operands = list_operands(node) if get_operator_name(node) in _STRUCTURE_FUNCTIONS else []
    return any(BARE_TYPE_PATTERN.search(Term(item).literal_text or "") for item in operands[-1:])


def rewrite_bare_structure(builder: TermBuilder, structure: Term) -> Term:
    """A struct or a list cannot hold a plain `numeric`."""

    def widen_type(match: re.Match[str]) -> str:
        if match[1].lower() != "float":
            raise build_refusal(
                f"{match[1]} without a precision in the structure of from_json",
                "Write the precision and the scale, as in DECIMAL(18,6).",
            )
        return f'"DOUBLE{match[2]}'

    return builder.build_term(quote_literal(BARE_TYPE_PATTERN.sub(widen_type, structure.literal_text or "")))


def is_numeric_cast(node: Node) -> bool:
    """Return whether `node` is a cast whose target is, or contains, a `numeric` without a precision."""
    return node["class"] == "CAST" and any(map(_is_bare_numeric, iterate_nodes(node["type_expr"])))


def rewrite_numeric_cast(builder: TermBuilder, node: Node, operand: Term) -> Term:
    """Return a `DECIMAL` if the type of `operand` has a fixed scale, and otherwise a plain `numeric`."""
    target, suffix = node["type_expr"], ""
    if operand.kind == "numeric" and _is_bare_numeric(target):
        return operand
    while target["type_name"] == "list":
        target, suffix = target["children"][0], f"{suffix}[]"
    sql_type = builder.find_type(operand)
    is_exact = operand.is_null or FIXED_SCALE_PATTERN.fullmatch(sql_type)
    if is_exact and node.get(PLAIN_NUMERIC_FIELD) and not suffix:
        return builder.build_term("numeric_input(CAST($1 AS VARCHAR))", operand, source_type=NUMERIC)
    if operand.is_null or not sql_type:  # Binding reports the cause of a missing type.
        return Term(replace_operands(node, [operand]))
    if _is_bare_numeric(target) and (decimal_type := _find_decimal_type(sql_type.removesuffix(suffix))):
        cast = "TRY_CAST" if node["try_cast"] else "CAST"
        return builder.build_term(f"{cast}($1 AS {decimal_type}{suffix})", operand)
    if not _is_bare_numeric(node["type_expr"]) or sql_type not in _TEXT_TEMPLATES:
        raise build_refusal(
            f"this cast of {sql_type} to a numeric without a precision",
            "Write the precision and the scale, as in DECIMAL(18,6).",
        )
    template = f"numeric_input({_TEXT_TEMPLATES[sql_type]})"
    term = builder.build_term(f"TRY({template})" if node["try_cast"] else template, operand)
    return replace(term, source_type=NUMERIC)


def _is_bare_numeric(type_node: Node) -> bool:
    return (
        type_node.get("type_name", "").lower() in ("decimal", "dec", "numeric") and not type_node["children"]
    )


def _find_decimal_type(sql_type: str) -> str | None:
    if match := re.fullmatch(r"DECIMAL\((\d+),(\d+)\)", sql_type):
        return f"DECIMAL({max(int(match[1]), _MIN_DECIMAL_PRECISION)},{match[2]})"
    if INTEGER_PATTERN.fullmatch(sql_type) or sql_type in ("BOOLEAN", '"NULL"'):
        return f"DECIMAL({38 if 'HUGEINT' in sql_type else _MIN_DECIMAL_PRECISION},0)"
    return None
