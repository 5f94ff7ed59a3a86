"""Converts expression trees to `Scalar`s: substitutes columns, and finds types and fallibility."""

import json
import re
from typing import Any

from crossfeed.model.errors import ConfigError
from crossfeed.model.schema import Column
from crossfeed.model.sql_functions import get_function_traits
from crossfeed.model.types import quote_identifier
from crossfeed.planner.restrictions import check_unresolved_name
from crossfeed.planner.sandbox import Sandbox, build_empty_query
from crossfeed.planner.scalar import Scalar, compose_scalar
from crossfeed.planner.scope import Scope
from crossfeed.planner.syntax import (
    Node,
    build_column_reference,
    build_refusal,
    get_name_path,
    has_receiver,
    iterate_children,
    iterate_nodes,
)

_TOTAL_OPERATORS = {
    "CONJUNCTION_AND",
    "CONJUNCTION_OR",
    "OPERATOR_NOT",
    "OPERATOR_IS_NULL",
    "OPERATOR_IS_NOT_NULL",
}
_INTEGER_TYPES = ("TINYINT", "SMALLINT", "INTEGER", "BIGINT")
_WIDENING_TYPE_PATTERN = re.compile(r"SMALLINT|INTEGER|BIGINT|DOUBLE|DECIMAL\((?!38).*\)")


def bind_expression(node: Node, scope: Scope, sandbox: Sandbox) -> Scalar:
    """Return the value of the expression `node`, whose column names refer to `scope`."""
    binder = _ExpressionBinder(node, scope, sandbox)
    resolved = binder.resolve_columns(node, frozenset())
    if operand := binder.get_operand(resolved):
        return operand
    binder.check_time_zone_conversions(resolved)
    sql = sandbox.format_expression(resolved)
    pieces = [binder.operands.get(piece, piece) for piece in re.split(f"({binder.prefix}[0-9]+)", sql)]
    # DuckDB prints these classes as a call or inside parentheses, so they can be the operand of anything.
    is_delimited = resolved["class"] in ("FUNCTION", "CAST", "CONJUNCTION", "COMPARISON", "BETWEEN")
    untyped = compose_scalar("", *pieces) if is_delimited else compose_scalar("", "(", *pieces, ")")
    is_collated = untyped.is_collated or any(child["type"] == "COLLATE" for child in iterate_nodes(node))
    return Scalar(untyped.parts, infer_type(untyped, sandbox), binder.is_fallible(resolved), is_collated)


def infer_type(scalar: Scalar, sandbox: Sandbox) -> str:
    """Return the type that DuckDB gives the SQL of `scalar`."""
    columns = {variable: Column(f"a{i}", variable.type) for i, variable in enumerate(scalar.variables)}
    sql = scalar.format_sql(lambda variable: columns[variable].name)
    return sandbox.describe_query(f"SELECT {sql} FROM ({build_empty_query(list(columns.values()))})")[0].type


class _ExpressionBinder:
    """Replaces each column reference by a placeholder identifier, which is a key of `operands`."""

    def __init__(self, root: Node, scope: Scope, sandbox: Sandbox) -> None:
        self._scope = scope
        self._sandbox = sandbox
        self.operands: dict[str, Scalar] = {}
        self._placeholders: dict[Scalar, str] = {}
        # No string literal or identifier of the expression contains the prefix.
        self.prefix = "operand_"
        text = json.dumps(root)
        while self.prefix in text:
            self.prefix += "_" * len(self.prefix)

    def get_operand(self, node: Node) -> Scalar | None:
        return self.operands.get(node["column_names"][0]) if node["type"] == "COLUMN_REF" else None

    def resolve_columns(self, value: Any, lambda_parameters: frozenset[str]) -> Any:
        """Return a copy of the JSON `value` with placeholders for its column references."""
        if isinstance(value, list):
            return [self.resolve_columns(item, lambda_parameters) for item in value]
        if not isinstance(value, dict) or value.get("class") == "TYPE":
            return value
        if value.get("class") == "STAR":
            raise build_refusal("* inside an expression")
        if value.get("class") == "COLUMN_REF":
            return self._resolve_reference(value["column_names"], lambda_parameters)
        if value.get("class") == "FUNCTION":
            value = normalize_call(value)
        elif value.get("class") == "COLLATE":
            # The engine defines an expression as a macro, and a macro's parameter has no type to collate.
            cast = self._sandbox.parse_query("SELECT CAST(NULL AS VARCHAR)")["select_list"][0]
            value = value | {"child": cast | {"child": value["child"]}}
        elif value.get("syntax_type") == "LAMBDA_KEYWORD":
            references = [node for node in iterate_nodes(value["lhs"]) if node["type"] == "COLUMN_REF"]
            lambda_parameters |= {node["column_names"][0].lower() for node in references}
        return {key: self.resolve_columns(item, lambda_parameters) for key, item in value.items()}

    def _resolve_reference(self, names: list[str], lambda_parameters: frozenset[str]) -> Node:
        is_column = len(names) > 1 and self._scope.find_column(names[:2])
        if names[0].lower() in lambda_parameters and not is_column:
            # Renamed, so that a parameter called `a0` cannot capture an argument of `plan.Expression`.
            return build_column_reference(f"lambda_{names[0].lower()}", *names[1:])
        resolution = self._scope.resolve_name(names)
        if resolution is None:
            check_unresolved_name(names[0])
            raise ConfigError(
                f'"{".".join(names)}" is not a column of the tables in this part of the FROM clause',
                "Whole-row references, rowid and references to an enclosing query are not supported.",
            )
        operand, field_names = resolution
        for name in field_names:
            untyped = compose_scalar("", "(", operand, f").{quote_identifier(name)}", is_fallible=True)
            operand = compose_scalar(infer_type(untyped, self._sandbox), untyped)
        placeholder = self._placeholders.setdefault(operand, f"{self.prefix}{len(self._placeholders)}")
        self.operands[placeholder] = operand
        return build_column_reference(placeholder)

    def is_fallible(self, node: Node) -> bool:
        """Return False only if the resolved `node` is defined for all rows, or fails for all of them."""
        if operand := self.get_operand(node):
            return operand.is_fallible
        if node["type"] == "OPERATOR_TRY" or self._is_constant(node):
            return False
        children = [child for child in iterate_children(node) if "class" in child]
        return not self._is_total(node, children) or any(self.is_fallible(child) for child in children)

    def _is_constant(self, node: Node) -> bool:
        return all(child["type"] != "COLUMN_REF" for child in iterate_nodes(node))

    def _is_total(self, node: Node, children: list[Node]) -> bool:
        """Return whether the operator of `node`, with its implicit casts, accepts all values."""
        if node["class"] == "CAST":
            type_name = node["type_expr"].get("type_name", "").upper()
            if node["try_cast"] or type_name == "VARCHAR":
                return True
            return type_name in _INTEGER_TYPES and self._is_integer_widening(node)
        if node["class"] == "FUNCTION":
            failure = get_function_traits(node["function_name"]).failure
            return failure == "never" or (failure == "pattern" and all(map(self._is_constant, children[1:])))
        if node["type"].startswith("COMPARE_") or node["type"] == "OPERATOR_COALESCE":
            return self._has_total_casts(children)
        return node["type"] in _TOTAL_OPERATORS

    def _is_integer_widening(self, cast: Node) -> bool:
        """PostgreSQL's dialect writes such a cast wherever two integer types meet."""
        types = self._find_types([cast["child"], cast])
        widths = [_INTEGER_TYPES.index(sql_type) for sql_type in types if sql_type in _INTEGER_TYPES]
        return len(widths) == 2 and widths[0] <= widths[1]

    def _has_total_casts(self, operands: list[Node]) -> bool:
        """Return whether every value of the non-constant `operands` fits the common type of all."""
        every_operand = {"class": "OPERATOR", "type": "OPERATOR_COALESCE", "children": operands}
        types = self._find_types([every_operand, *(node for node in operands if not self._is_constant(node))])
        return bool(types) and all(is_total_conversion(sql_type, types[0]) for sql_type in types[1:])

    def check_time_zone_conversions(self, root: Node) -> None:
        """Refuse `AT TIME ZONE` of a TIMETZ, which has no date and so uses the zone's offset of today."""
        for node in iterate_nodes(root):
            if node.get("function_name") == "timezone" and self._find_types([node]) == [
                "TIME WITH TIME ZONE"
            ]:
                raise build_refusal("AT TIME ZONE of a time of day, which depends on the current date,")

    def _find_types(self, nodes: list[Node]) -> list[str]:
        """Return the types of the resolved `nodes`, or an empty list if DuckDB cannot bind all of them."""
        source = build_empty_query([Column(name, operand.type) for name, operand in self.operands.items()])
        select_list = ", ".join(self._sandbox.format_expression(node) for node in nodes)
        try:
            return [
                column.type
                for column in self._sandbox.describe_query(f"SELECT {select_list} FROM ({source})")
            ]
        except ConfigError:
            return []


def is_total_conversion(source_type: str, common_type: str) -> bool:
    """Return whether every value of `source_type` fits the `common_type` that DuckDB chose for it."""
    if source_type == common_type:
        return True
    return (
        source_type != "VARCHAR"
        and source_type != "JSON"
        and bool(_WIDENING_TYPE_PATTERN.fullmatch(common_type))
    )


def normalize_call(call: Node) -> Node:
    """Rewrite `x.f(y)` to `f(x, y)`, and `struct_pack(x)` to `struct_pack(x := x)`."""
    *qualifier, name = get_name_path(call)
    arguments = call["arguments"]
    if has_receiver(call):
        arguments = [{"name": "", "expression": build_column_reference(*qualifier)}, *arguments]
    # The qualifier `system` would bypass the macro of `register_depth_checks`.
    if has_receiver(call) or (qualifier and name.lower() == "json_contains"):
        call = call | {"schema": "", "catalog": "", "qualified_name": {"path": [name]}}
    if name.lower() == "struct_pack":
        if not all(a["name"] or "column_names" in a["expression"] for a in arguments):
            raise build_refusal("a field of struct_pack without a name", "Write name := value.")
        arguments = [a | {"name": a["name"] or a["expression"]["column_names"][-1]} for a in arguments]
    return call | {"arguments": arguments}
