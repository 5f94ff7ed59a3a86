"""Converts the expressions of DuckDB's syntax trees to the values of a scan.

A value is deterministic and reads no other row, so it means the same in any process and on any dictionary.
Its text can be an operand without further parentheses.
"""

import functools
import json
import re
from collections.abc import Callable, Collection, Sequence

from crossfeed.model.types import quote_identifier, quote_literal
from crossfeed.serving.admission import check_cancellation
from crossfeed.serving.planning.plan import PLACEHOLDER_PREFIX, format_value
from crossfeed.serving.scan_requests import Call, Operator, Value
from crossfeed.serving.sql import syntax
from crossfeed.serving.sql.syntax import Node

MAX_REPEATED_LENGTH = 10_000
"""The longest text of a value that may be used twice. Without a limit, text could grow exponentially."""
_MAX_LOWERED_BRANCH_COUNT = 16
_CONVERTED_CLASSES = {
    "BETWEEN",
    "CASE",
    "CAST",
    "COMPARISON",
    "CONJUNCTION",
    "FUNCTION",
    "LAMBDA",
    "OPERATOR",
}
_OPERATORS_BY_TYPE: dict[str, Operator] = {
    "COMPARE_EQUAL": "=",
    "COMPARE_NOTEQUAL": "<>",
    "COMPARE_LESSTHAN": "<",
    "COMPARE_LESSTHANOREQUALTO": "<=",
    "COMPARE_GREATERTHAN": ">",
    "COMPARE_GREATERTHANOREQUALTO": ">=",
    "CONJUNCTION_AND": "AND",
    "CONJUNCTION_OR": "OR",
}
_ARITHMETIC_OPERATORS: dict[str | None, Operator] = {
    "+": "+",
    "-": "-",
    "*": "*",
    "/": "/",
    "//": "//",
    "%": "%",
}
_UNARY_OPERATORS: dict[str | None, Operator] = {
    "floor": "floor",
    "isinf": "isinf",
    "signbit": "signbit",
    "isfinite": "isfinite",
    "epoch_us": "epoch_us",
}
_OPERAND = re.compile(rf"{PLACEHOLDER_PREFIX}operand(\d+)")
_FIELD = re.compile(r"\{\{|\}\}|\{(\d+)\}")


class _NotConvertibleError(Exception):
    pass


class _OpenCall(Call, frozen=True):
    """A part of a lambda, which has no meaning outside the call that takes the lambda."""


class ValueConverter:
    """`resolve_node` returns the value of a column reference, or of another leaf that the caller knows."""

    def __init__(
        self, resolve_node: Callable[[Node], Value | None], excluded_functions: Collection[str]
    ) -> None:
        self._resolve_node = resolve_node
        self._excluded_functions = excluded_functions

    def find_value(self, node: Node) -> Value | None:
        try:
            return self._convert_node(node, frozenset())
        except _NotConvertibleError:
            return None

    def find_values(self, nodes: Sequence[Node]) -> tuple[Value, ...] | None:
        values = tuple(value for node in nodes if (value := self.find_value(node)))
        return values if len(values) == len(nodes) else None

    def _convert_node(self, node: Node, variables: frozenset[str]) -> Value:
        check_cancellation()
        node_class, name, path = node["class"], syntax.get_function_name(node), syntax.get_column_path(node)
        if node_class == "CONSTANT":
            return build_constant(_format_literal(node))
        if node_class == "COLUMN_REF" and path[0] in variables:
            return _OpenCall(escape_braces(".".join(map(quote_identifier, node["column_names"]))))
        if node_class == "COLUMN_REF" and path[0].startswith(PLACEHOLDER_PREFIX):
            return Call(path[0])
        if keys := find_constant_keys(node):
            return build_key_test(self._convert_node(node["child"], variables), keys)
        if node_class not in _CONVERTED_CLASSES:
            return self._get_leaf(node)
        if path:  # A call such as `city.upper()`, unless the receiver is a schema.
            receiver = {"name": "", "expression": syntax.build_column(*path)}
            unqualified = {"schema": "", "catalog": "", "qualified_name": {"path": [name]}}
            node = node | unqualified | {"arguments": [receiver, *node["arguments"]]}
        is_arrow = syntax.is_arrow(node)
        if is_arrow and node["expr"]["class"] != "CONSTANT":
            raise _NotConvertibleError
        if name in self._excluded_functions or node["type"] == "GROUPING_FUNCTION" or syntax.reads_text(node):
            raise _NotConvertibleError
        is_lambda = node_class == "LAMBDA" and not is_arrow
        inner_variables = variables | _list_names(node["lhs"]) if is_lambda else variables
        skeleton, children = _split_operands(node)
        operands = [self._convert_node(child, inner_variables) for child in children]
        if not any(isinstance(item, _OpenCall) for item in operands) and (
            call := _lower_node(node, operands)
        ):
            return call
        is_cast = node_class == "CAST" and not node["try_cast"]
        call = _build_call(_format_template(json.dumps(skeleton)), operands, "CAST" if is_cast else "")
        is_open = is_lambda or (variables and not variables.isdisjoint(_list_names(node)))
        return (_OpenCall if is_open else Call)(call.template, call.arguments, call.operator)

    def _get_leaf(self, node: Node) -> Value:
        if (value := self._resolve_node(node)) is None:
            raise _NotConvertibleError
        return value


def escape_braces(text: str) -> str:
    return text.replace("{", "{{").replace("}", "}}")


def build_constant(sql: str) -> Call:
    return Call(escape_braces(sql))


def is_constant(value: Value) -> bool:
    return isinstance(value, Call) and not value.arguments


def is_string_literal(value: Value) -> bool:
    """Unlike other text, it takes the type of the operands beside it."""
    return is_constant(value) and format_value(value).startswith("'")


def build_choice(*operands: Value) -> Call:
    """`operands` are pairs of a condition and a result, and then the default."""
    branches = "".join(f"WHEN {{{index}}} THEN {{{index + 1}}} " for index in range(0, len(operands) - 1, 2))
    return _build_call(f"CASE {branches}ELSE {{{len(operands) - 1}}} END", operands, "IF")


def build_key_test(value: Value, list_placeholder: str) -> Call:
    return Call("({0} IN (SELECT unnest({1})))", (value, Call(list_placeholder)), "IN")


def inline_operands(template: str, operands: Sequence[Value], is_inlined: Callable[[Value], bool]) -> Call:
    """Return a call whose template includes the templates of the operands that `is_inlined`."""
    indexes: dict[Value, int] = {}

    def add_argument(value: Value) -> str:
        return f"{{{indexes.setdefault(value, len(indexes))}}}"

    def replace_fields(text: str, texts: Sequence[str]) -> str:
        return _FIELD.sub(lambda match: texts[int(match[1])] if match[1] else match[0], text)

    texts = [
        replace_fields(item.template, list(map(add_argument, item.arguments)))
        if isinstance(item, Call) and is_inlined(item)
        else add_argument(item)
        for item in operands
    ]
    return Call(replace_fields(template, texts), tuple(indexes))


def _build_call(template: str, operands: Sequence[Value], operator: Operator) -> Call:
    """An operator keeps its constant operands as arguments, unless it has no others."""
    if operator and not all(map(is_constant, operands)) and _OpenCall not in map(type, operands):
        return Call(template, tuple(operands), operator)
    return inline_operands(template, operands, lambda item: is_constant(item) or isinstance(item, _OpenCall))


def _build_infix(operator: Operator, operands: Sequence[Value]) -> Value:
    if len(operands) == 1:
        return operands[0]
    middle = len(operands) // 2
    halves = [_build_infix(operator, operands[:middle]), _build_infix(operator, operands[middle:])]
    return _build_call(f"({{0}} {operator} {{1}})", halves, operator)


def _lower_node(node: Node, operands: list[Value]) -> Value | None:
    """Return `node` in terms of the kernel's operators."""
    node_type, name = node["type"], syntax.get_function_name(node)
    if len(operands) > 1 and (
        operator := _OPERATORS_BY_TYPE.get(node_type) or _ARITHMETIC_OPERATORS.get(name)
    ):
        return _build_infix(operator, operands)
    if node_type in ("OPERATOR_IS_NULL", "OPERATOR_IS_NOT_NULL"):
        is_null = _build_call("({0} IS NULL)", operands, "IS NULL")
        return is_null if node_type == "OPERATOR_IS_NULL" else _build_call("(NOT {0})", [is_null], "NOT")
    if name in _UNARY_OPERATORS and len(operands) == 1:
        return _build_call(f"{name}({{0}})", operands, _UNARY_OPERATORS[name])
    if node_type == "OPERATOR_NOT":
        return _build_call("(NOT {0})", operands, "NOT")
    if node_type == "COMPARE_BETWEEN" and len(format_value(operands[0])) <= MAX_REPEATED_LENGTH:
        return _build_call("({0} BETWEEN {1} AND {2})", operands, "BETWEEN")
    if node_type == "COMPARE_IN" and all(map(is_constant, operands[1:])):
        if len(set(map(is_string_literal, operands[1:]))) > 1:
            return None  # In a list, a literal would take the type of the other items alone.
        items = escape_braces(", ".join(map(format_value, operands[1:])))
        return _build_call(f"({{0}} IN ({items}))", [operands[0], Call(f"[{items}]")], "IN")
    if node_type in ("CASE_EXPR", "OPERATOR_COALESCE") or name == "if":
        return _lower_branches(operands, is_coalesce=node_type == "OPERATOR_COALESCE")
    return None


def _lower_branches(operands: list[Value], is_coalesce: bool) -> Value | None:
    if not 0 < (len(operands) - 1) // (1 if is_coalesce else 2) <= _MAX_LOWERED_BRANCH_COUNT:
        return None
    fields = ", ".join(f"{{{index}}}" for index in range(len(operands)))
    return (
        _build_call(f"coalesce({fields})", operands, "COALESCE") if is_coalesce else build_choice(*operands)
    )


def find_constant_keys(node: Node) -> str | None:
    """Return the placeholder in `x IN (SELECT unnest(placeholder))`."""
    if node.get("subquery_type") == "ANY" and node["comparison_type"] == "COMPARE_EQUAL":
        match node["subquery"]["node"].get("select_list"):
            case [{"function_name": "unnest", "arguments": [{"expression": {"column_names": [name]}}]}]:
                return name if name.startswith(PLACEHOLDER_PREFIX) else None
    return None


def _list_names(node: Node) -> frozenset[str]:
    return frozenset(name for item in syntax.walk_tree(node) for name in syntax.get_column_path(item)[:1])


def _format_literal(node: Node) -> str:
    kind, text = node.get("literal", {}).get("kind"), node.get("literal", {}).get("text", "")
    if kind in ("INTEGER", "NUMERIC", "BOOLEAN"):
        return f"({text})" if text.startswith("-") else text
    if kind == "NULL_LITERAL":
        return "NULL"
    return quote_literal(text) if kind == "STRING" else f"({syntax.format_expression(node)})"


def _is_literal(node: Node) -> bool:
    return node["class"] == "CONSTANT" or node == syntax.parse_expression("a[:]")["children"][1]


def _split_operands(node: Node) -> tuple[Node, list[Node]]:
    """Return `node` with numbered references in place of its operands, and the operands."""
    operands: list[Node] = []

    def copy_part(part: object) -> object:
        if type(part) is list:
            return list(map(copy_part, part))
        if type(part) is not dict or part.get("class") == "TYPE":
            return part
        if "class" not in part:
            return {key: copy_part(item) for key, item in part.items()}
        # DuckDB formats a field's name, and a slice's omitted bound, from these constants themselves.
        is_constant_part = (
            node["type"] in ("STRUCT_EXTRACT", "ARRAY_SLICE") and operands and _is_literal(part)
        )
        if is_constant_part:
            return part
        operands.append(part)
        return syntax.build_column(f"{PLACEHOLDER_PREFIX}operand{len(operands) - 1}")

    parameters = {"lhs": node["lhs"]} if node["class"] == "LAMBDA" and not syntax.is_arrow(node) else {}
    skeleton = {key: copy_part(item) for key, item in node.items() if key not in parameters}
    return skeleton | parameters | {"alias": ""}, operands


@functools.lru_cache(2048)
def _format_template(skeleton_text: str) -> str:
    sql = escape_braces(syntax.format_expression(json.loads(skeleton_text)))
    # A subscript binds more tightly than some operands do.
    return _OPERAND.sub(
        lambda match: f"({{{match[1]}}})" if sql.startswith("[", match.end()) else f"{{{match[1]}}}", sql
    )
