"""Extracts from a plan's condition the part that a source can evaluate."""

import re
from collections.abc import Collection, Iterator, Mapping, Sequence

from crossfeed.model.errors import ConfigError
from crossfeed.model.plan import Expression, InputColumn
from crossfeed.model.predicates import Comparison, Operator, Predicate, unite_predicates
from crossfeed.planner.sandbox import Sandbox
from crossfeed.planner.syntax import Node, iterate_nodes

_OPERATORS: dict[str, Operator] = {
    "COMPARE_EQUAL": "IN",
    "COMPARE_IN": "IN",
    "COMPARE_NOTEQUAL": "NOT IN",
    "COMPARE_NOT_IN": "NOT IN",
    "COMPARE_LESSTHAN": "<",
    "COMPARE_LESSTHANOREQUALTO": "<=",
    "COMPARE_GREATERTHAN": ">",
    "COMPARE_GREATERTHANOREQUALTO": ">=",
    "OPERATOR_IS_NULL": "IS NULL",
    "OPERATOR_IS_NOT_NULL": "IS NOT NULL",
}
_SWAPPED: dict[Operator, Operator] = {"<": ">", "<=": ">=", ">": "<", ">=": "<="}
_NEGATED: dict[Operator, Operator] = {"IN": "NOT IN", "<": ">=", "<=": ">", "IS NULL": "IS NOT NULL"}
_NEGATED |= {negated: operator for operator, negated in _NEGATED.items()}

_INTEGER_PATTERN = re.compile(r"U?(TINYINT|SMALLINT|INTEGER|BIGINT)")
# Floats are left out, because stores disagree about NaN.
_ORDERED_PATTERN = re.compile(
    rf"{_INTEGER_PATTERN.pattern}|DECIMAL\(\d+,\d+\)|BOOLEAN|VARCHAR|DATE|TIMESTAMP( WITH TIME ZONE)?"
)
_MAX_VALUE_COUNT = 1000


def extract_predicate(
    condition: Expression, types: Mapping[InputColumn, str], padded_inputs: Collection[int], sandbox: Sandbox
) -> Predicate:
    """Return a predicate on the columns in `types` that is true wherever `condition` is.

    If rows are left out by the predicate, `padded_inputs` are NULL in further tuples, on which an expression
    can fail. So nothing is extracted from the parts of `condition` that follow one which reads those inputs.
    """
    padded_names = {
        f"a{i}" for i, item in enumerate(condition.arguments) if item.input_index in padded_inputs
    }
    columns = {
        f"a{index}": (argument.name, types[argument])
        for index, argument in enumerate(condition.arguments)
        if argument in types
    }
    try:
        [node] = sandbox.parse_query(f"SELECT {condition.sql}")["select_list"]
        return _Extractor(columns, padded_names, sandbox).convert(node, is_negated=False)
    except (ConfigError, RecursionError):
        return ()  # Inlining has made the condition larger than a view's own SQL may be.


class _Extractor:
    """`columns` has the name and the type of each argument that may appear in the predicate."""

    def __init__(
        self, columns: Mapping[str, tuple[str, str]], padded_names: set[str], sandbox: Sandbox
    ) -> None:
        self._columns = columns
        self._padded_names = padded_names
        self._sandbox = sandbox

    def convert(self, node: Node, is_negated: bool) -> Predicate:
        """Return a predicate that follows from `node` being true, or being false if `is_negated`."""
        if node["type"] == "OPERATOR_NOT":
            return self.convert(node["children"][0], not is_negated)
        if node["class"] == "CONJUNCTION":
            parts = [self.convert(child, is_negated) for child in node["children"]]
        elif node["class"] == "CASE" and not is_negated:
            parts = [self.convert(child, False) for child in _split_guards(node, self._padded_names)]
        elif node["type"] == "COMPARE_BETWEEN" and not self._build_comparison(
            node["input"], "IN", [node["lower"], node["upper"]]
        ):
            parts = []  # As in a list, the type or the collation of one bound applies to the other.
        else:
            parts = [
                self._build_comparison(operand, _NEGATED[operator] if is_negated else operator, constants)
                for operand, operator, constants in _list_comparisons(node)
            ]
        if parts and (node["type"] == "CONJUNCTION_OR") != is_negated:
            return unite_predicates(parts)
        return tuple(clause for part in parts for clause in part)

    def _build_comparison(self, operand: Node, operator: Operator, constants: Sequence[Node]) -> Predicate:
        divisors = []
        if operand.get("function_name") == "%":
            operand, *divisors = (argument["expression"] for argument in operand["arguments"])
        is_uuid = operand["class"] == "CAST" and operand["type_expr"].get("type_name") == "UUID"
        operand = operand["child"] if is_uuid else operand
        if operand["class"] != "COLUMN_REF" or operand["column_names"][0] not in self._columns:
            return ()
        name, sql_type = self._columns[operand["column_names"][0]]
        if is_uuid:
            is_supported = sql_type == "UUID" and operator not in _SWAPPED
        else:
            is_supported = bool((_INTEGER_PATTERN if divisors else _ORDERED_PATTERN).fullmatch(sql_type))
        values = self._evaluate_constants([*divisors, *constants], sql_type) if is_supported else None
        if values is None or (divisors and int(values[0]) <= 0):
            return ()
        return ((Comparison(name, operator, values[len(divisors) :], int(values[0]) if divisors else 0),),)

    def _evaluate_constants(self, nodes: Sequence[Node], sql_type: str) -> tuple[str, ...] | None:
        """Return `nodes` as text, or None unless DuckDB compares them as it would values of `sql_type`."""
        if len(nodes) > _MAX_VALUE_COUNT or not all(map(_is_constant, nodes)):
            return None
        items = [
            f"({value}::VARCHAR, typeof({sql}), {value} = ({sql}))"
            for sql in map(self._sandbox.format_expression, nodes)
            for value in [f"TRY_CAST({sql} AS {sql_type})"]
        ]
        results = self._sandbox.fetch_rows(f"SELECT {', '.join(items)}")[0] if items else ()
        types = {constant_type for _, constant_type, _ in results}
        # DuckDB would cast a text column, or the text constants of a mixed list, to the other type.
        is_mixed = "VARCHAR" in types | {sql_type} and bool(types - {"VARCHAR"})
        is_exact = all(is_equal and "\0" not in text for text, _, is_equal in results)
        if is_mixed or types & {"FLOAT", "DOUBLE"} or not is_exact:
            return None
        return tuple(text for text, _, _ in results)


def _is_constant(node: Node) -> bool:
    return all(child["type"] not in ("COLUMN_REF", "COLLATE") for child in iterate_nodes(node))


def _build_boolean(text: str) -> Node:
    return {"class": "CONSTANT", "type": "VALUE_CONSTANT", "literal": {"kind": "BOOLEAN", "text": text}}


def _is_boolean(node: Node, text: str) -> bool:
    return node.get("literal") == _build_boolean(text)["literal"]


def _list_comparisons(node: Node) -> Iterator[tuple[Node, Operator, list[Node]]]:
    """Yield the operand, the operator and the other operands of each comparison that `node` conjoins."""
    if node["class"] == "COLUMN_REF":
        yield node, "NOT IN", [_build_boolean("false")]
    elif node["type"] == "COMPARE_BETWEEN":
        yield node["input"], ">=", [node["lower"]]
        yield node["input"], "<=", [node["upper"]]
    elif operator := _OPERATORS.get(node["type"]):
        if node["class"] == "OPERATOR":
            yield node["children"][0], operator, node["children"][1:]
        elif _is_constant(node["left"]):
            yield node["right"], _SWAPPED.get(operator, operator), [node["left"]]
        else:
            yield node["left"], operator, [node["right"]]


def _split_guards(case: Node, last_names: set[str]) -> Iterator[Node]:
    """Yield the conditions that `conjoin_scalars` has combined, up to one that reads any of `last_names`."""
    for check in case["case_checks"]:
        when = check["when_expr"]
        is_guard = when["type"] == "COMPARE_DISTINCT_FROM" and _is_boolean(when["right"], "true")
        if not (is_guard and _is_boolean(check["then_expr"], "false")):
            return
        if when["left"]["class"] == "CAST" and when["left"]["type_expr"].get("type_name") == "BOOLEAN":
            yield when["left"]["child"]
        if any(last_names.intersection(node.get("column_names", ())) for node in iterate_nodes(when)):
            return
    yield case["else_expr"]
