"""Templates for `smallint`, `integer` and `bigint`. DuckDB also fails on overflow and on division by zero."""

import itertools

from crossfeed.serving.sql.templates.table import TemplateTable
from crossfeed.serving.sql.values.expression import NATIVE_TYPES

INTEGER_TYPES = ("int2", "int4", "int8")
_OPERATORS = {"pl": "+", "mi": "-", "mul": "*", "div": "//"}


def _build_patterns() -> dict[str, str]:
    patterns = {"int4(bool)": "CAST({0} AS INTEGER)", "bool(int4)": "({0} <> 0)"}
    for name in INTEGER_TYPES:
        patterns |= {
            f"{name}mod({name},{name}) mod({name},{name})": "({0} % {1})",
            f"{name}and({name},{name})": "({0} & {1})",
            f"{name}or({name},{name})": "({0} | {1})",
            f"{name}xor({name},{name})": "xor({0}, {1})",
            f"{name}not({name})": "(~ {0})",
            f"{name}um({name})": "(- {0})",
            f"{name}up({name})": "{0}",
            f"{name}abs({name}) abs({name})": "abs({0})",
        }
        for source in (*INTEGER_TYPES, "float4", "float8"):
            if source != name:
                # DuckDB checks a float's range before it rounds.
                operand = "CAST({0} AS BIGINT)" if source.startswith("float") else "{0}"
                patterns[f"{name}({source})"] = f"CAST({operand} AS {NATIVE_TYPES[name]})"
    for left, right in itertools.product(INTEGER_TYPES, repeat=2):
        prefix, result = left if left == right else left + right[-1], max(left, right)
        operands = [
            operand if name == result else f"CAST({operand} AS {NATIVE_TYPES[result]})"
            for operand, name in (("{0}", left), ("{1}", right))
        ]
        for suffix, operator in _OPERATORS.items():
            patterns[f"{prefix}{suffix}({left},{right})"] = f"({operands[0]} {operator} {operands[1]})"
    return patterns


TEMPLATES = TemplateTable()
TEMPLATES.add_patterns(_build_patterns())
